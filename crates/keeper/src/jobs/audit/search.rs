//! Asks storage nodes whether a chunk can be read: whether they have an undamaged copy of it, or
//! as many different pieces as it has pieces of data.
//!
//! That is enough here. Chunks that have too few show in the digests that nodes are compared by.

use std::collections::{HashMap, HashSet};

use futures::StreamExt;
use keelhaul_coding::CodedChunk;
use keelhaul_model::ErrorKind;
use keelhaul_model::chunk::{Chunk, Status};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::column::{Column, Holder};

use crate::storage_admin::{CHUNKS_PER_FIND, StorageAdmin};
use crate::survey::{GroupSurvey, Survey, holds_nothing, ids};
use crate::{Error, Keeper, quorums, roster};

/// More ends an audit sooner, and takes more of the storage nodes' CPU at once.
const PARALLEL_FINDS: usize = 32;

#[derive(Clone, PartialEq)]
pub(super) enum Presence {
    Held,
    /// Every storage node has answered, and they have too little.
    Absent,
    /// The nodes that are up have too little, and others are down, or retired and not yet empty.
    Unreachable,
    /// The search must be made again, for this reason.
    Unknown(keelhaul_model::Error),
}

/// The presence of each of `chunks`, in order.
pub(super) async fn find(keeper: &Keeper, chunks: &[Chunk]) -> Result<Vec<Presence>, Error> {
    // Nearly every chunk is on the first members that are asked, and its checksum spreads that work.
    let map = keeper.map();
    let down: HashSet<_> = map.storage_nodes.iter().filter(|it| it.down).map(|it| it.id).collect();
    let members = |chunk: &Chunk| {
        let group = map.groups.get(chunk.group.index());
        let members = group.into_iter().flat_map(|group| group.members_of(chunk.group));
        let mut nodes: Vec<_> = members.filter(|member| !down.contains(&member.node)).collect();
        let first = chunk.checksum.checked_rem(nodes.len() as u64).unwrap_or(0);
        nodes.rotate_left(first as usize);
        nodes
    };
    let mut presences = ask_in_turn(&keeper.storage, chunks, members).await;

    let doubtful: Vec<_> =
        (0..chunks.len()).filter(|&at| presences[at] != Presence::Held).collect();
    if !doubtful.is_empty() {
        let chunks: Vec<_> = doubtful.iter().map(|&at| chunks[at]).collect();
        let second_look = ask_everywhere(keeper, &chunks).await?;
        doubtful.into_iter().zip(second_look).for_each(|(at, presence)| presences[at] = presence);
    }
    Ok(presences)
}

/// Asks every node that holds anything of each chunk's group.
///
/// Any silent node may have what the others lack, whether or not the map lists it for that group: a
/// group moves on without a dead member, and that keeps its chunks until it is heard again.
///
/// A node that is [retired](roster::retired) or [presumed dead](roster::presumed_dead) is not asked,
/// so that a pass which finds every chunk has shown that the cluster can do without it.
async fn ask_everywhere(keeper: &Keeper, chunks: &[Chunk]) -> Result<Vec<Presence>, Error> {
    let digests = Status { digests: true, ..Status::default() };
    let survey = Survey::take(&keeper.storage, keeper.catalog.refresh_map().await?, &digests).await;
    // The members come last. A chunk leaves the others only when they have it, so one that moves
    // while they are asked is not missed.
    let unasked = &roster::retired(&survey.map) | &roster::presumed_dead(&survey.map);
    let members_last = |it: &GroupSurvey| {
        let holders = it.strays.iter().chain(&it.leavers).chain(&it.members);
        ids(holders.filter(|(holder, _)| !unasked.contains(&holder.node)))
    };
    let wanted = HashSet::<_>::from_iter(chunks.iter().map(|chunk| chunk.group));
    let groups = survey.groups_where(|id| wanted.contains(&id)).into_iter();
    let groups = HashMap::<_, _>::from_iter(groups.map(|group| (group.number, group)));
    let holders = |it: &Chunk| groups.get(&it.group).map(members_last).unwrap_or_default();
    let mut presences = ask_in_turn(&keeper.storage, chunks, holders).await;

    // An old disk may have the last copy, and no group's record would show that it must not be lost.
    let has_unknown_holder = |group: &GroupSurvey| {
        let occupants = quorums::occupants(&survey.map, group.number);
        group.strays.iter().any(|(stray, _)| quorums::seat_of(&occupants, *stray).is_none())
    };
    let found = chunks.iter().zip(&presences).filter(|(_, it)| **it == Presence::Held);
    if found.filter_map(|(chunk, _)| groups.get(&chunk.group)).any(has_unknown_holder) {
        let forget = keeper.edit_map(|map| {
            quorums::forget(map);
            Ok(())
        });
        forget.await?;
    }

    let (unfound, map) = (meaning_of_absence(&survey), keeper.catalog.refresh_map().await?);
    for (chunk, presence) in chunks.iter().zip(&mut presences) {
        let epoch_in = |map: &ClusterMap| map.groups.get(chunk.group.index()).map(|it| it.epoch);
        if *presence == Presence::Absent {
            *presence = match epoch_in(&map) == epoch_in(&survey.map) {
                true => unfound.clone(),
                false => Presence::Unknown(ErrorKind::Unavailable.into()),
            };
        }
    }
    Ok(presences)
}

/// What can be said of a chunk that the nodes which answered `survey` do not have. A node that has
/// only just fallen silent is waited for, since it takes a whole pass to take back a finding.
fn meaning_of_absence(survey: &Survey) -> Presence {
    let (mut presence, retired) = (Presence::Absent, roster::retired(&survey.map));
    for node in &survey.map.storage_nodes {
        match survey.statuses.get(&node.id) {
            Some(Err(_)) if node.down => presence = Presence::Unreachable,
            Some(Err(error)) => return Presence::Unknown(error.clone()),
            // It was not asked, and is about to be known as alive.
            Some(Ok(_)) if node.silent_since_drain && node.down => {
                return Presence::Unknown(ErrorKind::Unavailable.into());
            }
            Some(Ok(status)) if retired.contains(&node.id) && !holds_nothing(status) => {
                presence = Presence::Unreachable;
            }
            _ => {}
        }
    }
    presence
}

/// Asks each chunk's `nodes` one after another until they have enough. In each round, the chunks that are
/// for the same node share requests.
async fn ask_in_turn(
    storage: &StorageAdmin,
    chunks: &[Chunk],
    nodes: impl Fn(&Chunk) -> Vec<Holder>,
) -> Vec<Presence> {
    let mut presences = vec![Presence::Absent; chunks.len()];
    // A bit for each position whose piece has been found, or is empty.
    let bit = |column: Column| 1u32.unbounded_shl(column.position.unwrap_or(0).into());
    let empty = |&chunk| CodedChunk::new(chunk).map_or(0, |it| it.empty_columns().map(bit).sum());
    let mut found: Vec<u32> = chunks.iter().map(empty).collect();
    for round in 0.. {
        let mut by_node = HashMap::<_, Vec<_>>::new();
        for (at, chunk) in chunks.iter().enumerate() {
            if presences[at] != Presence::Held
                && let Some(&Holder { node, column }) = nodes(chunk).get(round)
            {
                by_node.entry(node).or_default().push((at, column));
            }
        }
        if by_node.is_empty() {
            break;
        }
        let mut requests = Vec::new();
        for (&node, places) in &by_node {
            requests.extend(places.chunks(CHUNKS_PER_FIND).map(|places| async move {
                (
                    places,
                    storage
                        .find(node, places.iter().map(|&(at, column)| (column, chunks[at])))
                        .await,
                )
            }));
        }
        let mut answers = futures::stream::iter(requests).buffer_unordered(PARALLEL_FINDS);
        while let Some((places, answer)) = answers.next().await {
            match answer {
                Ok(held) => {
                    for (&(at, column), _) in places.iter().zip(held).filter(|(_, held)| *held) {
                        found[at] |= bit(column);
                        if found[at].count_ones() as usize >= chunks[at].scheme().data() {
                            presences[at] = Presence::Held;
                        }
                    }
                }
                Err(error) => {
                    places
                        .iter()
                        .for_each(|&(at, _)| presences[at] = Presence::Unknown(error.clone()));
                }
            }
        }
    }
    presences
}

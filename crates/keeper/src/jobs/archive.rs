//! Stores a snapshot of each shard whose [archive](crate::archive) needs one, and deletes what that replaces.
//!
//! It first has each node *cut* its logs, and deletes only volumes that were listed then. All their writes
//! are in the snapshot, and no snapshot among them began later than it. So a keeper that has been deposed,
//! or that stops at any step, leaves a whole archive.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use keelhaul_catalog::Tables;
use keelhaul_model::cluster::StorageNode;
use keelhaul_model::note::archive::frame;
use keelhaul_model::note::archive_request::Step;
use keelhaul_model::note::{
    History, Label, Shelf, SnapshotPart, Standing, Volume, Witness, WitnessList,
};
use keelhaul_model::{ErrorKind, ShardId, now_ms};
use prost::Message;
use tokio::time::{Instant, sleep};

use super::watch::Observations;
use super::{Job, crash_point};
use crate::archive::Shelves;
use crate::timers::ROUND;
use crate::{Error, Keeper};

/// Two are enough, as for a note. With a third, the loss of a node meanwhile does not spoil a snapshot.
const COPIES: usize = 3;
const PARALLEL_SHARDS: usize = 2;
/// The shards whose archives have gaps go first, and so many at once. Each takes a few megabytes.
const PARALLEL_GAPS: usize = 8;
/// Smaller tables are sent together.
const PART_BYTES: usize = 1 << 20;

/// A snapshot that keeps failing is tried again after a second more each time, up to this.
const MAX_REST: Duration = Duration::from_secs(60);

pub(super) struct Archive {
    observations: Observations,
    rest: Duration,
}

impl Archive {
    pub(super) fn new(observations: Observations) -> Self {
        Self { observations, rest: Duration::ZERO }
    }
}

impl Job for Archive {
    const NAME: &str = "archive";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let seen = self.observations.next().await;
        let (shelves, map) = (Shelves::of(&seen.survey), &seen.survey.map);
        let mut standings = keeper.catalog.standings(ROUND).await;
        standings
            .retain(|(_, it)| it.archived.is_some() && it.problem.is_empty() && !it.is_changing);
        let mut due = Vec::new();
        for (id, standing) in &standings {
            if is_due(keeper, *id, standing, &shelves).await {
                due.push(*id);
            }
        }
        if !due.is_empty() {
            let cut = cut(keeper, &shelves).await;
            let all = |ids: Vec<ShardId>, parallel| {
                let snapshots = Vec::from_iter(ids.into_iter().map(|id| replace(keeper, id, &cut)));
                stream::iter(snapshots).buffer_unordered(parallel).collect::<Vec<_>>()
            };
            let has_gap = |id: &ShardId| {
                let mut its = standings.iter().filter(|it| it.0 == *id);
                its.any(|it| shelves.snapshot_of(&it.1).is_err())
            };
            let (urgent, routine) = due.into_iter().partition(has_gap);
            let mut ends = all(urgent, PARALLEL_GAPS).await;
            ends.extend(all(routine, PARALLEL_SHARDS).await);
            // The next survey must have begun after this.
            self.observations.next().await;
            let end = ends.into_iter().collect::<Result<(), _>>();
            self.rest = if end.is_ok() { Duration::ZERO } else { MAX_REST.min(self.rest + ROUND) };
            sleep(self.rest).await;
            return end.map(|()| Duration::ZERO);
        } else if standings.len() < map.shards.len() {
            return Ok(Duration::ZERO);
        }

        // Every shard's archive is whole on its witnesses, so nothing else is needed.
        let generation = keeper.config.node.generation;
        let is_spare =
            |shards: &[keelhaul_model::cluster::Shard], node: &StorageNode, it: &Volume| {
                node.draining
                    || it.generation < generation
                    || shards.iter().all(|of| of.id.0 != it.shard)
            };
        let has_spare = |(node, shelf): &(&StorageNode, Shelf)| {
            shelf.volumes.iter().any(|it| is_spare(&map.shards, node, it))
        };
        let is_witness = |node: &StorageNode| {
            standings
                .iter()
                .any(|it| crate::witnesses::listed(&it.1).any(|it| it.name == node.name))
        };
        let mut untidy = shelves;
        untidy.0.retain(|_, it| has_spare(it) && !(it.0.draining && is_witness(it.0)));
        if !untidy.0.is_empty() {
            let cut = cut(keeper, &untidy).await;
            // A shard may have been added since the survey.
            let latest = keeper.catalog.refresh_map().await?;
            if latest.shards == map.shards {
                remove(keeper, &cut, |node, volume| is_spare(&map.shards, node, volume)).await;
            }
        }
        for node in &map.storage_nodes {
            if seen.survey.status(node.id).is_some_and(|it| it.has_successions) {
                keeper.storage.tend_archive(node.id, Step::DropSuccessions(true)).await?;
            }
        }
        Ok(Duration::ZERO)
    }
}

async fn is_due(keeper: &Keeper, id: ShardId, standing: &Standing, shelves: &Shelves<'_>) -> bool {
    let Ok((volume, label)) = shelves.snapshot_of(standing) else { return true };
    let (through, own) = (label.through.unwrap_or_default(), standing.archived.unwrap_or_default());
    // It may be of other folders of the shard, which have gone another way.
    let is_of_another = match through.reign_id == own.reign_id {
        true => false,
        false => keeper.catalog.history(id).await.is_ok_and(|it| it.0.lacks(&through, own.write)),
    };
    is_of_another || shelves.has_outgrown(volume, label, now_ms())
}

/// Of those that answer.
async fn cut<'a>(keeper: &Keeper, shelves: &Shelves<'a>) -> Shelves<'a> {
    let cut = |node: &'a StorageNode| async move {
        Some((
            &*node.name,
            (node, keeper.storage.tend_archive(node.id, Step::Cut(true)).await.ok()?),
        ))
    };
    let cuts = Vec::from_iter(shelves.0.values().map(|it| cut(it.0)));
    Shelves(join_all(cuts).await.into_iter().flatten().collect())
}

/// What fails to go now goes after the next snapshot.
async fn remove(keeper: &Keeper, from: &Shelves<'_>, goes: impl Fn(&StorageNode, &Volume) -> bool) {
    let mut removals = Vec::new();
    for (node, shelf) in from.0.values() {
        let volumes = Vec::from_iter(shelf.volumes.iter().filter(|it| goes(node, it)).cloned());
        if !volumes.is_empty() {
            let step = Step::Remove(Shelf { volumes, ..Shelf::default() });
            removals.push(keeper.storage.tend_archive(node.id, step));
        }
    }
    join_all(removals).await;
}

async fn replace(keeper: &Keeper, id: ShardId, cut: &Shelves<'_>) -> Result<(), Error> {
    let start = keeper.catalog.reached(id).await?;
    let (book, list) = (start.history.book, start.history.witnesses.clone().unwrap_or_default());
    // The room of those that were never finished may be needed.
    remove(keeper, cut, |_, it| it.book == book && it.is_snapshot && it.label.is_none()).await;

    let volume = Volume { shard: id.0, book, number: rand::random(), ..Volume::default() };
    let mut writer = Writer::new(keeper, volume, &list, cut);
    let written = write_tables(keeper, id, &start.history, &mut writer).await;
    if written.is_err() {
        // It may have taken the last room on a disk, and the next attempt may be a minute away.
        let draft = Volume {
            generation: keeper.config.node.generation,
            is_snapshot: true,
            label: None,
            ..writer.volume
        };
        let step = Step::Remove(Shelf { volumes: vec![draft], ..Shelf::default() });
        let nodes = list.nodes.iter().filter_map(|it| cut.0.get(&*it.name));
        join_all(Vec::from_iter(
            nodes.map(|it| keeper.storage.tend_archive(it.0.id, step.clone())),
        ))
        .await;
    }
    let count = written?;
    crash_point("snapshot-written");

    let end = keeper.catalog.reached(id).await?;
    if end.history.book != book || end.history.lacks(&start.mark, end.mark.write) {
        return Err(keelhaul_catalog::Error::Conflict.into());
    }
    let shelf_of = |node: &Witness| Some((node.name.clone(), cut.get(&node.name)?.id));
    let label = Label {
        from: Some(start.mark),
        through: Some(end.mark),
        clock_ms: end.clock_ms,
        taken_ms: now_ms(),
        witnesses: list.epoch,
        shelves: list.nodes.iter().filter_map(shelf_of).collect(),
        frames: count,
    };
    writer.write(Vec::new(), Some(label)).await?;
    crash_point("snapshot-labelled");
    remove(keeper, cut, |_, volume| volume.book == book).await;
    tracing::info!(shard = %id, bytes = writer.volume.bytes, "a snapshot is in the archive");
    Ok(())
}

/// Says how many frames they made.
async fn write_tables(
    keeper: &Keeper,
    id: ShardId,
    history: &History,
    writer: &mut Writer<'_>,
) -> Result<u64, Error> {
    let (mut tables, mut frames, mut count) = (Tables::default(), Vec::new(), 1);
    frame(&history.encode_to_vec(), &mut frames);
    let mut asked = Instant::now();
    while let Some(table) = keeper.catalog.next_table(id, &mut tables).await? {
        if !table.is_empty() {
            frame(&table, &mut frames);
            count += 1;
        }
        if frames.len() >= PART_BYTES {
            // The shard spends half of its time on this at the most.
            let rest = sleep(asked.elapsed());
            writer.write(std::mem::take(&mut frames), None).await?;
            rest.await;
            asked = Instant::now();
        }
    }
    writer.write(frames, None).await?;
    Ok(count)
}

/// Sends one snapshot to some of a shard's witnesses.
struct Writer<'a> {
    keeper: &'a Keeper,
    volume: Volume,
    list: &'a WitnessList,
    /// Those that have all of it so far.
    holders: Vec<&'a StorageNode>,
}

impl<'a> Writer<'a> {
    /// It chooses at random, so that a later attempt gets round a node that has no room.
    fn new(keeper: &'a Keeper, volume: Volume, list: &'a WitnessList, cut: &Shelves<'a>) -> Self {
        let (mut nodes, mut domains) = (Vec::from_iter(list.by_domain()), BTreeSet::new());
        rand::seq::SliceRandom::shuffle(&mut nodes[..], &mut rand::rng());
        let mut holders = Vec::new();
        for (witness, domain) in nodes {
            if let Some((node, _)) = cut.0.get(&*witness.name)
                && holders.len() < COPIES
                && domains.insert(domain)
            {
                holders.push(*node);
            }
        }
        Self { keeper, volume, list, holders }
    }

    async fn write(&mut self, frames: Vec<u8>, label: Option<Label>) -> Result<(), Error> {
        let volume = Some(Volume { label, ..self.volume });
        self.volume.bytes += frames.len() as u64;
        let (step, storage) = (Step::Write(SnapshotPart { volume, frames }), &self.keeper.storage);
        let writes =
            Vec::from_iter(self.holders.iter().map(|it| storage.tend_archive(it.id, step.clone())));
        let mut ends = join_all(writes).await.into_iter();
        let mut why =
            keelhaul_model::Error::new(ErrorKind::Unavailable, "too few witnesses answer");
        self.holders.retain(|_| ends.next().is_some_and(|end| end.map_err(|it| why = it).is_ok()));
        let names = HashSet::<_>::from_iter(self.holders.iter().map(|it| &it.name));
        if self.list.confirms(|it| names.contains(&it.name)) { Ok(()) } else { Err(why.into()) }
    }
}

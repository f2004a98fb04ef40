//! Every storage node's status, asked for at one moment.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use futures::future::join_all;
use keelhaul_model::chunk::{GroupDigest, NodeStatus, Status};
use keelhaul_model::cluster::{ClusterMap, Group, StorageNode};
use keelhaul_model::column::{Column, Holder};
use keelhaul_model::{Epoch, Error, GroupId, NodeId};

use crate::storage_admin::StorageAdmin;
use crate::{quorums, roster};

pub(crate) struct Survey {
    pub(crate) map: Arc<ClusterMap>,
    /// One for each storage node of the map.
    pub(crate) statuses: BTreeMap<NodeId, Result<NodeStatus, Error>>,
}

/// What a survey shows of one group. It lists only nodes that answered.
#[derive(Clone, Debug)]
pub(crate) struct GroupSurvey {
    pub(crate) number: GroupId,
    pub(crate) group: Group,
    pub(crate) members: Vec<(Holder, GroupDigest)>,
    pub(crate) leavers: Vec<(Holder, GroupDigest)>,
    /// Nodes that have no part in the group, and yet hold chunks of it: they were away when it
    /// moved, or have come back with an old disk. A member is a stray too, if it still holds the
    /// pieces of a position that it had before.
    pub(crate) strays: Vec<(Holder, GroupDigest)>,
    /// How many leavers did not answer, and are [given up](roster::given_up).
    pub(crate) given_up: usize,
}

impl Survey {
    /// The nodes that drain in `map`, and have a part of the archive that the keeper has yet to do without.
    pub(crate) fn leavers_with_archive<'a>(&self, map: &'a ClusterMap) -> Vec<&'a StorageNode> {
        let owes = |id| {
            self.status(id).is_some_and(|it| {
                it.shelf.as_ref().is_some_and(|it| !it.volumes.is_empty())
                    && it.health() == keelhaul_model::chunk::Health::Good
            })
        };
        map.storage_nodes.iter().filter(|node| node.draining && owes(node.id)).collect()
    }

    pub(crate) async fn take(
        storage: &StorageAdmin,
        map: Arc<ClusterMap>,
        request: &Status,
    ) -> Self {
        let ask =
            async |node: &StorageNode| (node.id, storage.status(node.id, request.clone()).await);
        let statuses = join_all(map.storage_nodes.iter().map(ask)).await.into_iter().collect();
        Self { map, statuses }
    }

    /// `None` if the node did not answer.
    pub(crate) fn status(&self, node: NodeId) -> Option<&NodeStatus> {
        self.statuses.get(&node)?.as_ref().ok()
    }

    /// Whether every node answered both, and said nothing new that placement or repair looks at.
    pub(crate) fn repeats(&self, earlier: &Self) -> bool {
        fn gist(it: &NodeStatus) -> impl PartialEq {
            (it.incarnation, it.health, it.map_epoch, &it.digests, holds_nothing(it))
        }
        self.map.epoch == earlier.map.epoch
            && self.statuses.values().zip(earlier.statuses.values()).all(|pair| match pair {
                (Ok(now), Ok(then)) => gist(now) == gist(then),
                _ => false,
            })
    }

    /// What has happened since the last audit that could have lost chunks, or found them.
    ///
    /// A disk can be wiped or swapped for an older copy only while its node is stopped, and a node that
    /// was removed may have taken the last copy of a chunk with it. So each start and each removal
    /// counts, unless the node's groups are all [intact](quorums).
    pub(crate) fn unaudited_events(&self, map: &ClusterMap) -> Vec<String> {
        let exposed = LazyCell::new(|| {
            let steady = self.steady(map);
            let groups =
                map.groups_by_id().filter(|(id, _)| !quorums::is_intact(map, *id, &steady));
            let occupants = groups.flat_map(|(id, _)| quorums::occupants(map, id));
            (!steady.is_empty()).then(|| HashSet::<_>::from_iter(occupants.map(|it| it.node)))
        });
        let counts = |node| exposed.as_ref().is_none_or(|exposed| exposed.contains(&node));
        let started = self.started_since_audit(map).filter(|node| counts(node.id));
        let mut events: Vec<_> = started.map(|node| format!("{} has started", node.name)).collect();
        if Self::removed_since_audit(map).any(counts) {
            events.push("a storage node was removed".to_owned());
        }
        events.extend(self.holding_up_a_start(map).map(|it| format!("{} is dead", it.name)));
        if map.keeper.unreachable_chunks > 0 && self.statuses.values().all(Result::is_ok) {
            events.push("the storage nodes that were down are back".to_owned());
        }
        // Only an audit can let these go. Once it has found that it cannot, there is no more hurry.
        if map.keeper.unreachable_chunks == 0 {
            let mut waiting = &roster::retired(map) & &roster::still_needed(map);
            waiting.extend(roster::awaiting_audit(map));
            let sick = map.storage_nodes.iter().filter(|it| it.down || it.broken);
            let sick = sick.filter(|it| waiting.contains(&it.id));
            // The group audit lets a dead node go, once its moves have ended. Two silent leavers hold one up.
            let silent = |group: &Group| {
                group.leavers.iter().filter(|it| self.status(**it).is_none()).count()
            };
            let is_held_up =
                |node| map.groups.iter().any(|it| it.leavers.contains(&node) && silent(it) > 1);
            let sick = sick.filter(|it| !it.down || counts(it.id) || is_held_up(it.id));
            events.extend(sick.map(|it| format!("{} failed while it drained", it.name)));
        }
        if map.keeper.restored.is_some_and(|restored| !restored.audited) {
            events.push("the catalog was restored".to_owned());
        }
        events
    }

    /// The [departed](quorums::departed) nodes that are silent.
    pub(crate) fn departed(&self, map: &ClusterMap) -> HashSet<NodeId> {
        let mut departed = quorums::departed(map);
        departed.retain(|node| self.status(*node).is_none());
        departed
    }

    /// The departed nodes that shared a group with one that has started, and so may have the last copy of
    /// a chunk. That group cannot be counted until a pass has found every chunk without them.
    fn holding_up_a_start<'a>(&self, map: &'a ClusterMap) -> impl Iterator<Item = &'a StorageNode> {
        let mut departed = self.departed(map);
        departed.retain(|it| map.keeper.audited_incarnations.get(&it.0) != Some(&quorums::ABSENT));
        let steady = LazyCell::new(|| self.steady(map));
        let has_started = |node| self.status(node).is_some() && !steady.contains(&node);
        let former = map.keeper.former_members.iter().filter(|former| {
            departed.contains(&former.node)
                && !quorums::is_intact(map, former.group, &steady)
                && quorums::occupants(map, former.group).iter().any(|it| has_started(it.node))
        });
        let nodes = HashSet::<_>::from_iter(former.map(|it| it.node));
        map.storage_nodes.iter().filter(move |it| nodes.contains(&it.id))
    }

    pub(crate) fn started_since_audit<'a>(
        &self,
        map: &'a ClusterMap,
    ) -> impl Iterator<Item = &'a StorageNode> {
        map.storage_nodes.iter().filter(|node| {
            let audited = map.keeper.audited_incarnations.get(&node.id.0);
            self.status(node.id).is_some_and(|it| audited != Some(&it.incarnation))
        })
    }

    pub(crate) fn removed_since_audit(map: &ClusterMap) -> impl Iterator<Item = NodeId> {
        let listed = HashSet::<_>::from_iter(map.storage_nodes.iter().map(|node| node.id));
        let audited = map.keeper.audited_incarnations.keys().copied().map(NodeId);
        audited.filter(move |node| !listed.contains(node))
    }

    /// Whether what `map` records of [`quorums`] may be believed. A node that refuses an epoch shows that
    /// the map has gone back, and so may have forgotten members.
    pub(crate) fn trusts(&self, map: &ClusterMap) -> bool {
        !quorums::are_broken(map) && self.refused_epochs(map).is_empty()
    }

    /// The nodes that answer as the processes which the [`quorums`] rest on.
    pub(crate) fn steady(&self, map: &ClusterMap) -> HashSet<NodeId> {
        let is_trusted = self.trusts(map);
        let recorded = map.keeper.quorum_incarnations.iter().filter(|&(&node, &recorded)| {
            is_trusted && self.status(NodeId(node)).is_some_and(|it| it.incarnation == recorded)
        });
        recorded.map(|(&node, _)| NodeId(node)).collect()
    }

    /// The nodes that answer as other processes, each with its incarnation.
    pub(crate) fn unsteady(&self, map: &ClusterMap) -> impl Iterator<Item = (NodeId, u64)> {
        map.storage_nodes.iter().filter_map(|StorageNode { id, .. }| {
            let now = self.status(*id)?.incarnation;
            (map.keeper.quorum_incarnations.get(&id.0) != Some(&now)).then_some((*id, now))
        })
    }

    /// What the record of [`quorums`] must be told before placement acts on this survey: that the map has
    /// gone back, and which nodes are new. Several of those may be about to join one group. In turn, the
    /// record tells which dead nodes may go.
    pub(crate) fn update_quorums(&self, map: &mut ClusterMap) {
        if !self.trusts(map) {
            quorums::forget(map);
        }
        let known = &map.keeper.quorum_incarnations;
        let seated = LazyCell::new(|| quorums::seated(map));
        let new = self.unsteady(map).filter(|(node, _)| {
            !(known.is_empty() || known.contains_key(&node.0) || seated.contains(node))
        });
        for (node, incarnation) in Vec::from_iter(new) {
            quorums::record(map, node, incarnation);
        }
        // One that was given up, and was only cut off, counts for as much as before.
        let state = &mut map.keeper;
        for (node, audited) in &mut state.audited_incarnations {
            if *audited == quorums::ABSENT
                && let Some(NodeStatus { incarnation, .. }) = self.status(NodeId(*node))
                && state.quorum_incarnations.get(node) == Some(incarnation)
            {
                *audited = *incarnation;
            }
        }
        quorums::release_dead(map);
    }

    /// The groups for which some node refuses the epoch that `map` gives, each with the earliest
    /// epoch that all nodes accept.
    pub(crate) fn refused_epochs(&self, map: &ClusterMap) -> BTreeMap<GroupId, Epoch> {
        let mut refused = BTreeMap::<_, Epoch>::new();
        for digest in self.statuses.values().flatten().flat_map(|status| &status.digests) {
            let number = digest.column.group();
            if map.groups.get(number.index()).is_some_and(|it| it.epoch < digest.min_epoch) {
                let earliest = refused.entry(number).or_default();
                *earliest = digest.min_epoch.max(*earliest);
            }
        }
        refused
    }

    /// For each group, the digest of the node that has most chunks of it.
    pub(crate) fn fullest(&self) -> Vec<GroupDigest> {
        let mut fullest = vec![GroupDigest::default(); self.map.groups.len()];
        for (_, digest) in self.digests() {
            let so_far = fullest.get_mut(digest.column.group().index());
            if let Some(so_far) = so_far.filter(|it| it.chunks < digest.chunks) {
                *so_far = *digest;
            }
        }
        fullest
    }

    fn digests(&self) -> impl Iterator<Item = (Holder, &GroupDigest)> {
        self.statuses.iter().flat_map(|(&node, status)| {
            let digests = status.iter().flat_map(|status| &status.digests);
            digests.map(move |digest| (Holder { node, column: digest.column.column() }, digest))
        })
    }

    /// For each group, whether its members all answer and agree, and no other node has a part in it.
    pub(crate) fn settled(&self) -> Vec<bool> {
        let groups = &self.map.groups;
        let silent = self.map.storage_nodes.iter().filter(|node| self.status(node.id).is_none());
        let silent = BTreeSet::from_iter(silent.map(|node| node.id));
        let is_at_rest =
            |it: &Group| it.leavers.is_empty() && !it.members.iter().any(|it| silent.contains(it));
        let mut settled = Vec::from_iter(groups.iter().map(is_at_rest));
        // How many members hold anything, and what the first of them does.
        let mut held = vec![(0, None); groups.len()];
        for (holder, digest) in self.digests().filter(|(_, it)| it.chunks + it.damaged_chunks > 0) {
            let id = holder.column.group;
            let Some((count, first)) = held.get_mut(id.index()) else { continue };
            *count += 1;
            settled[id.index()] &= digest.damaged_chunks == 0
                && *first.get_or_insert(content(digest)) == content(digest)
                && groups[id.index()].members_of(id).any(|member| member == holder);
        }
        for ((is_settled, group), (count, _)) in settled.iter_mut().zip(groups).zip(held) {
            *is_settled &= count == 0 || count == group.members.len();
        }
        settled
    }

    /// The groups that are not [settled](Self::settled), in order.
    pub(crate) fn unsettled_groups(&self) -> Vec<GroupSurvey> {
        let settled = self.settled();
        self.groups_where(|id| !settled[id.index()])
    }

    /// One for each group that is `wanted`, in order.
    pub(crate) fn groups_where(&self, wanted: impl Fn(GroupId) -> bool) -> Vec<GroupSurvey> {
        let mut given_up = roster::given_up(&self.map);
        given_up.retain(|node| self.status(*node).is_none());
        let survey_group = |(number, group): (GroupId, &Group)| {
            let digest = |it: Holder| Some((it, digest_of(self.status(it.node)?, it.column)));
            let members = group.members_of(number).filter_map(digest).collect();
            let leavers = group.leavers_of(number).filter_map(digest).collect();
            let given_up = group.leavers.iter().filter(|node| given_up.contains(node)).count();
            GroupSurvey {
                number,
                group: group.clone(),
                members,
                leavers,
                strays: Vec::new(),
                given_up,
            }
        };
        let (mut group_surveys, mut places) = (Vec::new(), vec![None; self.map.groups.len()]);
        for (id, group) in self.map.groups_by_id().filter(|(id, _)| wanted(*id)) {
            places[id.index()] = Some(group_surveys.len());
            group_surveys.push(survey_group((id, group)));
        }
        for (holder, digest) in self.digests() {
            if let Some(&Some(place)) = places.get(holder.column.group.index())
                && let GroupSurvey { number, group, strays, .. } = &mut group_surveys[place]
                && digest.chunks + digest.damaged_chunks > 0
                && !group.holders_of(*number).any(|listed| listed == holder)
            {
                strays.push((holder, *digest));
            }
        }
        group_surveys
    }
}

impl GroupSurvey {
    /// How many chunks the fullest node has.
    pub(crate) fn chunks(&self) -> u64 {
        self.holders().map(|(_, digest)| digest.chunks).max().unwrap_or(0)
    }

    /// Whether no node has anything of it, damaged or not.
    pub(crate) fn is_empty(&self) -> bool {
        self.holders().all(|(_, digest)| digest.chunks + digest.damaged_chunks == 0)
    }

    /// Whether any node but the members may hold chunks of the group.
    pub(crate) fn is_moving(&self) -> bool {
        !(self.group.leavers.is_empty() && self.strays.is_empty())
    }

    /// A write is saved on two of three. So if all but one of the nodes that were members at any
    /// time since the last move ended can be heard, each saved chunk is on one that can.
    ///
    /// A coded chunk is saved on all members but one. So with as many unheard as there are pieces of
    /// parity, enough refuse old epochs to stop any write, and enough are heard to show every chunk.
    ///
    /// A node that is given up is unheard like any other, since its copies have gone with it. But if
    /// all that are unheard are given up, there is nobody left to wait for.
    pub(crate) fn can_finish_move(&self) -> bool {
        let allowed = self.group.scheme().parity().max(1);
        let unheard = self.group.leavers.len() - self.leavers.len();
        self.members.len() == self.group.members.len()
            && (unheard <= allowed || unheard == self.given_up)
    }

    /// Forgets the holders that are not `heard`, as if they had not answered.
    pub(crate) fn retain(&mut self, heard: impl Fn(Holder) -> bool) {
        for holders in [&mut self.members, &mut self.leavers, &mut self.strays] {
            holders.retain(|(holder, _)| heard(*holder));
        }
    }

    /// The members, then the leavers, then the strays.
    pub(crate) fn holders(&self) -> impl Iterator<Item = &(Holder, GroupDigest)> {
        self.members.iter().chain(&self.leavers).chain(&self.strays)
    }
}

pub(crate) fn holds_nothing(status: &NodeStatus) -> bool {
    status.chunks + status.damaged_chunks == 0
}

/// A node leaves out the columns of which it holds nothing.
pub(crate) fn digest_of(status: &NodeStatus, column: Column) -> GroupDigest {
    let found = status.digests.binary_search_by_key(&column.id(), |digest| digest.column);
    found.map(|at| status.digests[at]).unwrap_or_default()
}

/// Whether these nodes hold the same chunks, none of them damaged.
pub(crate) fn agree(digests: &[(Holder, GroupDigest)]) -> bool {
    digests.iter().all(|(_, d)| d.damaged_chunks == 0 && content(d) == content(&digests[0].1))
}

fn content(digest: &GroupDigest) -> (u64, u64, u64) {
    (digest.chunks, digest.bytes, digest.digest)
}

pub(crate) fn ids<'a>(digests: impl IntoIterator<Item = &'a (Holder, GroupDigest)>) -> Vec<Holder> {
    digests.into_iter().map(|(holder, _)| *holder).collect()
}

#[cfg(test)]
mod tests {
    use keelhaul_model::chunk::Scheme;

    use super::*;
    use crate::placement::first_map;
    use crate::roster::tests::roster;

    #[test]
    fn p1_h_a_start_or_a_removal_calls_for_an_audit_and_a_silence_does_not() {
        let mut map = first_map("c", &roster(4, 4)).unwrap();
        map.keeper.audited_incarnations = (1..=4).map(|node| (node, 7)).collect();
        // The incarnations of the nodes that answer, from node 1 on.
        let events = |map: &ClusterMap, incarnations: &[u64]| {
            let status = |&incarnation| Ok(NodeStatus { incarnation, ..NodeStatus::default() });
            let statuses = (1..).map(NodeId).zip(incarnations.iter().map(status)).collect();
            Survey { map: Arc::new(map.clone()), statuses }.unaudited_events(map)
        };
        assert!(events(&map, &[7, 7, 7]).is_empty());
        assert_eq!(events(&map, &[7, 8, 7, 7]), ["s0001 has started"]);
        map.storage_nodes.pop();
        assert_eq!(events(&map, &[7, 7, 7]), ["a storage node was removed"]);
    }

    /// Every way in which three members and one other node can be silent, or hold one of four things.
    #[test]
    fn p1_h_a_group_is_settled_only_if_its_members_alone_hold_it_and_agree() {
        let mut map = first_map("c", &roster(4, 4)).unwrap();
        map.groups = [Group { members: [1, 2, 3].map(NodeId).into(), ..Group::default() }].into();
        let map = Arc::new(map);
        for states in 0..5u32.pow(4) {
            let status = |node: u32| {
                let held = [(0, 0), (1, 0), (2, 0), (1, 1)]
                    .get((states / 5u32.pow(node - 1) % 5) as usize);
                let &(chunks, damaged_chunks) =
                    held.ok_or(keelhaul_model::ErrorKind::Unavailable)?;
                let digests =
                    vec![GroupDigest { chunks, damaged_chunks, ..GroupDigest::default() }];
                Ok(NodeStatus { digests, ..NodeStatus::default() })
            };
            let statuses = (1..=4).map(|node| (NodeId(node), status(node))).collect();
            let survey = Survey { map: map.clone(), statuses };
            let GroupSurvey { members, strays, .. } = &survey.groups_where(|_| true)[0];
            assert_eq!(
                survey.settled(),
                [members.len() == 3 && strays.is_empty() && agree(members)]
            );
        }
    }

    #[test]
    #[ignore = "it measures, and checks little"]
    fn the_cost_of_a_survey_of_4000_disks() {
        use keelhaul_model::digest_changes;
        use prost::Message;

        let mut map = first_map("c", &roster(12, 12)).unwrap();
        map.storage_nodes =
            (0..4000).map(|id| StorageNode { id: NodeId(id), ..Default::default() }).collect();
        let members = |n: u32| (0..9).map(|seat| NodeId((n * 7 + seat * 401) % 4000)).collect();
        let group =
            |n| Group { scheme: Scheme::Rs6Plus3.into(), members: members(n), ..Group::default() };
        map.groups = (0..66_000).map(group).collect();
        let mut statuses = BTreeMap::<_, NodeStatus>::new();
        for Holder { node, column } in map.groups_by_id().flat_map(|(id, it)| it.members_of(id)) {
            let (column, chunks, bytes, newest_ms) = (column.id(), 150_000, 1 << 38, 1 << 41);
            let digest =
                GroupDigest { column, chunks, bytes, digest: 1, newest_ms, ..Default::default() };
            statuses.entry(node).or_default().digests.push(digest);
        }
        let time = |what: &str, work: &dyn Fn() -> usize| {
            let (began, amount) = (std::time::Instant::now(), work());
            println!("{what}: {amount} in {:.1?}", began.elapsed());
        };
        for every in [1, 10] {
            let changes = |it: &NodeStatus| it.digests.iter().step_by(every).copied().collect();
            let answer =
                |it| NodeStatus { digests: changes(it), ..Default::default() }.encode_to_vec();
            let answers = Vec::from_iter(statuses.values().map(|it| (it, answer(it))));
            let receive = |(old, answer): &(&NodeStatus, Vec<u8>)| {
                let sent = NodeStatus::decode(&answer[..]).unwrap().digests;
                std::hint::black_box(
                    (every > 1).then(|| digest_changes::apply(&old.digests, &sent)),
                );
                answer.len()
            };
            time(&format!("bytes of 1 digest in {every}"), &|| answers.iter().map(receive).sum());
        }
        let statuses = statuses.into_iter().map(|(node, status)| (node, Ok(status))).collect();
        let survey = Survey { map: map.into(), statuses };
        time("all groups", &|| survey.groups_where(|_| true).len());
        time("unsettled groups", &|| survey.unsettled_groups().len());
        assert!(survey.unsettled_groups().is_empty());
    }

    /// Whether a move can end that has a leaver for each letter: one that is `h`eard, `s`ilent, or
    /// silent and `g`iven up.
    fn can_finish(scheme: Scheme, leavers: &str) -> bool {
        let mut map = first_map("c", &roster(12, 12)).unwrap();
        let (members, width) = ((1..).map(NodeId), (scheme.data() + scheme.parity()).max(3));
        let leavers = BTreeMap::from_iter(members.clone().skip(width).zip(leavers.chars()));
        let positions = (0..).take(if scheme == Scheme::Copies { 0 } else { leavers.len() });
        map.groups = [Group {
            scheme: scheme.into(),
            members: members.take(width).collect(),
            leavers: leavers.keys().copied().collect(),
            leaver_positions: positions.collect(),
            ..Group::default()
        }]
        .into();
        let mut statuses = BTreeMap::new();
        for node in &mut map.storage_nodes {
            let state = leavers.get(&node.id).copied().unwrap_or('h');
            (node.down, node.given_up) = (state != 'h', state == 'g');
            let status = (!node.down).then(NodeStatus::default);
            statuses.insert(node.id, status.ok_or(keelhaul_model::ErrorKind::Unavailable.into()));
        }
        Survey { map: Arc::new(map), statuses }.unsettled_groups()[0].can_finish_move()
    }

    #[test]
    fn p1_c_a_move_of_copies_waits_for_a_silent_leaver_beside_one_that_is_given_up() {
        for leavers in ["s", "sh", "gh", "gg", "ggh", "ggg"] {
            assert!(can_finish(Scheme::Copies, leavers), "{leavers}");
        }
        for leavers in ["ss", "gs", "gsh", "ggs"] {
            assert!(!can_finish(Scheme::Copies, leavers), "{leavers}");
        }
    }

    #[test]
    fn p1_c_a_leaver_that_is_given_up_counts_against_a_coded_group_s_parity() {
        for leavers in ["ss", "gs", "gsh", "ggg", "gggh"] {
            assert!(can_finish(Scheme::Rs4Plus2, leavers), "{leavers}");
        }
        for leavers in ["sss", "gss", "ggs", "gggs"] {
            assert!(!can_finish(Scheme::Rs4Plus2, leavers), "{leavers}");
        }
    }
}

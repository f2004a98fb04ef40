//! The group audit: after a start or a move, it shows that each chunk of just the groups concerned is
//! on a write quorum again, and [records](crate::quorums) that. Its cost does not grow with the catalog.
//!
//! 1. For a start, it raises the fence, as a pass does. No chunk can
//!    then still be saved on the word of the node's earlier process.
//! 2. It [counts](super::recount) the copies in each group whose nodes are known to show every chunk.
//! 3. It asks the nodes again which processes they are. A count holds only if they are the same.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use keelhaul_model::chunk::Status;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{GroupId, NodeId};
use tokio::time::Instant;

use super::recount::{Verdict, recount};
use crate::jobs::watch::Observations;
use crate::jobs::{Job, pause_point};
use crate::quorums::{self, Occupant, occupants};
use crate::survey::{GroupSurvey, Survey};
use crate::timers::ROUND;
use crate::{Error, Keeper};

/// More ends sooner, and asks more of the nodes at once.
const PARALLEL_GROUPS: usize = 64;

/// So often it counts the groups that have moved meanwhile, before it leaves them for next time.
const ROUNDS: usize = 4;

pub(in crate::jobs) struct GroupAudit {
    observations: Observations,
    /// The processes for which step 1 has been done.
    fenced: BTreeMap<NodeId, u64>,
}

/// The count of one group, and what it rests on.
struct Count {
    verdict: Verdict,
    survey: Arc<Survey>,
    /// The occupants and the strays.
    nodes: Vec<NodeId>,
}

impl Job for GroupAudit {
    const NAME: &str = "audit_groups";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (before, mut maps) = (keeper.map(), keeper.maps.clone());
        let audited = &before.keeper.audited_incarnations;
        let is_due = tokio::select! {
            seen = self.observations.next() => is_due(&seen.survey, &keeper.map()),
            _ = maps.wait_for(|map| map.keeper.audited_incarnations != *audited) => true,
        };
        if !is_due {
            return Ok(Duration::ZERO);
        }
        pause_point("AuditBegun").await;
        let survey = Survey::take(&keeper.storage, keeper.map(), &Status::default()).await;
        if doubtful_groups(&survey, &survey.map).is_none() {
            return Ok(Duration::ZERO);
        }
        let started = BTreeMap::from_iter(survey.unsteady(&survey.map));
        self.fence(keeper, &started).await?;

        let began = Instant::now();
        let counts = count_groups(keeper, &started).await;
        let record = keeper.edit_map(|map| {
            if has_same_record(map, &survey.map) {
                conclude(map, &started, &counts);
            }
            Ok(())
        });
        record.await?;
        // A group that waits for repair is listed again and again, so that gets a share of the time.
        let waits = counts.values().any(|it| it.verdict == Verdict::Short);
        Ok(if waits { (4 * began.elapsed()).min(10 * ROUND) } else { Duration::ZERO })
    }
}

impl GroupAudit {
    pub(in crate::jobs) fn new(observations: Observations) -> Self {
        Self { observations, fenced: BTreeMap::new() }
    }

    /// Turns back every write that the predecessors of the `started` processes took part in.
    async fn fence(
        &mut self,
        keeper: &Keeper,
        started: &BTreeMap<NodeId, u64>,
    ) -> Result<(), Error> {
        if started.iter().any(|(node, incarnation)| self.fenced.get(node) != Some(incarnation)) {
            let map = keeper.renew_map().await?;
            keeper.catalog.raise_audit_fence(&map).await?;
            self.fenced.clone_from(started);
        }
        Ok(())
    }
}

fn is_due(survey: &Survey, map: &ClusterMap) -> bool {
    let is_any_removed = || {
        let removed = HashSet::from_iter(Survey::removed_since_audit(map));
        !(removed.is_empty() || removed.is_subset(&quorums::seated(map)))
    };
    survey.unsteady(map).next().is_some()
        || is_any_removed()
        || !map.keeper.former_members.is_empty()
            && doubtful_groups(survey, map).is_some_and(|groups| !groups.is_empty())
}

/// The groups with a former member or a node that has started, if their nodes show every chunk: because
/// the group is intact, or a pass has found each on these very processes. `None` if nothing could be recorded just now.
fn doubtful_groups(survey: &Survey, map: &ClusterMap) -> Option<BTreeSet<GroupId>> {
    let departed = survey.departed(map);
    let is_audited = |node: NodeId| {
        let now = survey.status(node).map(|status| status.incarnation);
        let now = now.or(departed.contains(&node).then_some(quorums::ABSENT));
        // One that is off the map and off the record was removed before the last pass.
        now == map.keeper.audited_incarnations.get(&node.0).copied()
    };
    // With no record of former members, any node may have a group's last copies.
    let is_unfounded = map.keeper.quorum_incarnations.is_empty()
        && (Survey::removed_since_audit(map).next().is_some()
            || !map.storage_nodes.iter().all(|node| is_audited(node.id)));
    if is_unfounded || !survey.trusts(map) {
        return None;
    }
    let (steady, started) = (survey.steady(map), BTreeMap::from_iter(survey.unsteady(map)));
    let doubtful = map.groups_by_id().filter_map(|(id, group)| {
        let occupants = occupants(map, id);
        let has_moved = group.leavers.is_empty() && occupants.len() > group.members.len();
        let is_doubtful = has_moved || occupants.iter().any(|it| started.contains_key(&it.node));
        let shows_all = || {
            quorums::is_intact(map, id, &steady) || occupants.iter().all(|it| is_audited(it.node))
        };
        (is_doubtful && shows_all()).then_some(id)
    });
    Some(doubtful.collect())
}

/// Steps 2 and 3. Of the groups with a node that has started, it takes those of the `fenced` ones.
async fn count_groups(keeper: &Keeper, fenced: &BTreeMap<NodeId, u64>) -> BTreeMap<GroupId, Count> {
    let mut counts = BTreeMap::<_, Count>::new();
    for round in 0..=ROUNDS {
        let digests = Status { digests: true, ..Status::default() };
        let survey = Arc::new(Survey::take(&keeper.storage, keeper.map(), &digests).await);
        let (map, steady) = (&*survey.map, survey.steady(&survey.map));
        counts.retain(|&id, count| count.has_same_nodes(&survey) && count.is_for(map, id));
        let mut wanted = doubtful_groups(&survey, map).unwrap_or_default();
        wanted.retain(|&id| {
            let (occupants, group) = (occupants(map, id), &map.groups[id.index()]);
            let is_of_use = occupants.iter().any(|it| fenced.contains_key(&it.node))
                || group.leavers.is_empty() && group.members.iter().all(|it| steady.contains(it));
            is_of_use && !counts.contains_key(&id)
        });
        if wanted.is_empty() || round == ROUNDS {
            break;
        }
        let count = async |group: GroupSurvey| {
            let verdict = recount(keeper, map, &group, &steady).await;
            let warn = |error: &_| tracing::warn!(%group.number, %error, "a group was not audited");
            let verdict = verdict.inspect_err(warn).unwrap_or(Verdict::Short);
            let nodes = occupants(map, group.number).into_iter().map(|it| it.node);
            let nodes = nodes.chain(group.strays.iter().map(|(it, _)| it.node)).collect();
            (group.number, Count { verdict, survey: survey.clone(), nodes })
        };
        let groups = survey.groups_where(|id| wanted.contains(&id));
        let found = stream::iter(groups).map(count).buffer_unordered(PARALLEL_GROUPS);
        counts.extend(found.collect::<Vec<_>>().await);
    }
    counts
}

impl Count {
    fn has_same_nodes(&self, later: &Survey) -> bool {
        let process = |survey: &Survey, node| survey.status(node).map(|it| it.incarnation);
        self.nodes.iter().all(|&node| process(&self.survey, node) == process(later, node))
    }

    fn is_for(&self, map: &ClusterMap, id: GroupId) -> bool {
        let then = &self.survey.map;
        then.groups[id.index()] == map.groups[id.index()]
            && occupants(then, id) == occupants(map, id)
    }
}

fn has_same_record(one: &ClusterMap, other: &ClusterMap) -> bool {
    one.keeper.quorum_incarnations == other.keeper.quorum_incarnations
}

/// Records the `started` processes all of whose groups have their quorums, and forgets the former members
/// and the removed nodes that no chunk depends on.
fn conclude(
    map: &mut ClusterMap,
    started: &BTreeMap<NodeId, u64>,
    counts: &BTreeMap<GroupId, Count>,
) {
    let counts = BTreeMap::from_iter(counts.iter().filter(|(id, count)| count.is_for(map, **id)));
    if counts.values().any(|count| count.verdict == Verdict::Unreadable) {
        // Only a pass can say which objects are lost.
        return quorums::forget(map);
    }
    let mut cleared = started.clone();
    for (id, _) in map.groups_by_id() {
        if counts.get(&id).is_none_or(|count| count.verdict == Verdict::Short) {
            if map.keeper.quorum_incarnations.is_empty() {
                return;
            }
            occupants(map, id).iter().for_each(|Occupant { node, .. }| _ = cleared.remove(node));
        }
    }
    cleared.iter().for_each(|(&node, &incarnation)| quorums::record(map, node, incarnation));
    // A move must not end on the strength of what it gave to a member's earlier process.
    for group in map.groups.iter_mut().filter(|group| !group.leavers.is_empty()) {
        if group.members.iter().any(|member| cleared.contains_key(member)) {
            group.epoch = group.epoch.next();
        }
    }

    let (groups, recorded) = (&map.topology.groups, &map.keeper.quorum_incarnations);
    let members_suffice = |id: GroupId| {
        let (Some(count), group) = (counts.get(&id), &groups[id.index()]) else { return false };
        let was_steady = |node: &NodeId| {
            count
                .survey
                .status(*node)
                .is_some_and(|it| recorded.get(&node.0) == Some(&it.incarnation))
        };
        count.verdict == Verdict::Whole
            && group.leavers.is_empty()
            && group.members.iter().all(was_steady)
    };
    map.keeper.former_members.retain(|former| !members_suffice(former.group));
    forget_removed(map);
}

fn forget_removed(map: &mut ClusterMap) {
    let unneeded = &HashSet::from_iter(Survey::removed_since_audit(map)) - &quorums::seated(map);
    map.keeper.audited_incarnations.retain(|&node, _| !unneeded.contains(&NodeId(node)));
    let nodes = &map.topology.storage_nodes;
    let listed = HashSet::<_>::from_iter(nodes.iter().map(|node| node.id.0));
    map.keeper.quorum_incarnations.retain(|node, _| listed.contains(node));
    if Survey::removed_since_audit(map).next().is_none() {
        map.keeper.left_out.retain(|name| nodes.iter().any(|node| node.name == *name));
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::Epoch;
    use keelhaul_model::chunk::{GroupDigest, NodeStatus};
    use keelhaul_model::cluster::{FormerMember, Group, Restored};

    use super::*;
    use crate::placement::first_map;
    use crate::roster::tests::roster;

    /// Nodes 1 to 3 are the members of the one group, and 4 is its leaver. Node 1 has restarted.
    fn after_a_restart() -> Survey {
        let mut map = first_map("c", &roster(4, 4)).unwrap();
        let (members, leavers) = ([1, 2, 3].map(NodeId).into(), vec![NodeId(4)]);
        map.groups = [Group { epoch: Epoch(2), members, leavers, ..Group::default() }].into();
        (1..=4).for_each(|node| quorums::record(&mut map, NodeId(node), 7));
        let status = |incarnation| Ok(NodeStatus { incarnation, ..NodeStatus::default() });
        Survey {
            map: map.into(),
            statuses: (1..).map(NodeId).zip([8, 7, 7, 7].map(status)).collect(),
        }
    }

    fn concluded(verdict: Verdict, meanwhile: impl Fn(&mut Group)) -> ClusterMap {
        let survey = Arc::new(after_a_restart());
        let mut map = ClusterMap::clone(&survey.map);
        meanwhile(&mut map.groups[0]);
        let counts = [(GroupId(0), Count { verdict, survey, nodes: Vec::new() })];
        conclude(&mut map, &[(NodeId(1), 8)].into(), &counts.into());
        map
    }

    #[test]
    fn p1_h_a_move_begins_again_when_a_member_is_recorded_anew() {
        let map = concluded(Verdict::Whole, |_| {});
        assert_eq!((map.keeper.quorum_incarnations[&1], map.groups[0].epoch), (8, Epoch(3)));
    }

    #[test]
    fn p1_h_a_count_that_may_rest_on_a_leaver_does_not_outlast_the_move() {
        let map = concluded(Verdict::Whole, |group| group.leavers.clear());
        assert_eq!(map.keeper.quorum_incarnations[&1], 7);
    }

    #[test]
    fn p1_h_a_start_calls_for_a_pass_after_damage_a_restore_or_a_map_that_has_gone_back() {
        let mut survey = after_a_restart();
        let needs_pass = |map: &ClusterMap| !after_a_restart().unaudited_events(map).is_empty();
        assert!(!needs_pass(&survey.map));
        assert!(needs_pass(&concluded(Verdict::Unreadable, |_| {})));

        let [mut restored, mut audited, mut old] = [(); 3].map(|()| ClusterMap::clone(&survey.map));
        restored.keeper.restored = Some(Restored::default());
        quorums::follow(&restored, &mut audited);
        assert!(needs_pass(&audited));

        let later = GroupDigest { min_epoch: Epoch(3), ..GroupDigest::default() };
        survey.statuses.values_mut().flatten().for_each(|status| status.digests = vec![later]);
        survey.update_quorums(&mut old);
        assert!(needs_pass(&old));
    }

    #[test]
    fn p1_h_a_start_beside_a_dead_former_member_is_counted_only_after_a_pass_without_that_one() {
        let mut survey = after_a_restart();
        survey.statuses.remove(&NodeId(4));
        let mut map = ClusterMap::clone(&survey.map);
        map.groups[0].leavers.clear();
        map.storage_nodes.iter_mut().for_each(|it| it.down = it.id == NodeId(4));
        map.keeper.former_members =
            vec![FormerMember { node: NodeId(4), seat: 2, ..Default::default() }];
        // This pass may have found a chunk only on the node that has died since.
        map.keeper.audited_incarnations.insert(1, 8);
        assert_eq!(doubtful_groups(&survey, &map), Some([].into()));
        assert_eq!(survey.unaudited_events(&map).len(), 1);

        map.keeper.audited_incarnations.insert(4, quorums::ABSENT);
        assert_eq!(doubtful_groups(&survey, &map), Some([GroupId(0)].into()));
        assert!(survey.unaudited_events(&map).is_empty());
    }

    #[test]
    fn p1_h_a_former_member_is_kept_until_its_group_has_been_counted() {
        let mut map = ClusterMap::clone(&after_a_restart().map);
        map.groups[0].leavers.clear();
        map.keeper.former_members = vec![FormerMember { node: NodeId(4), ..Default::default() }];
        conclude(&mut map, &BTreeMap::new(), &BTreeMap::new());
        assert_eq!(map.keeper.former_members.len(), 1);
    }
}

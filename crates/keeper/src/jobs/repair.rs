//! Chooses which groups to restore, worst first.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::{Epoch, GroupId, NodeId};
use tokio::task::{self, AbortHandle, JoinSet};
use tokio::time::Instant;

use super::Job;
use super::group_repair::GroupRepair;
use super::watch::{Observation, Observations};
use crate::per_node::PerNode;
use crate::survey::{GroupSurvey, agree};
use crate::timers::RETRY_AFTER;
use crate::walk::distinct;
use crate::{Error, Keeper};

/// Groups restored at once: this many, or one for each storage node if that is more. As many again may be
/// rebuilding a lost member, since the others may be moves that take hours.
const MIN_PARALLEL: usize = 16;

pub(super) struct Repair {
    observations: Observations,
    /// Groups that need work and have none under way, the worst last.
    waiting: Vec<GroupSurvey>,
    /// The nodes that the map of their survey takes for dead.
    returning: Arc<HashSet<NodeId>>,
    /// Each says whether it made its group whole.
    tasks: JoinSet<bool>,
    /// The group and the epoch that each task is for.
    running: HashMap<task::Id, (GroupId, Epoch, AbortHandle)>,
    /// Groups to leave alone, and until when.
    resting: HashMap<GroupId, Instant>,
    /// The groups that needed work by the last observation.
    sighted: HashSet<GroupId>,
    /// The edition of the last observation, if no group needed work.
    settled: Option<u64>,
}

impl Repair {
    pub(super) fn new(observations: Observations) -> Self {
        let (waiting, returning, tasks, running, resting, sighted) = Default::default();
        Self { observations, waiting, returning, tasks, running, resting, sighted, settled: None }
    }

    /// Each observation replaces the queue, so a group that has just lost a second copy goes to
    /// the front at once.
    fn requeue(&mut self, keeper: &Keeper, seen: &Observation) {
        // Such a task may be waiting for the very member that has been replaced.
        self.running.retain(|_, (group, epoch, task)| {
            let now = seen.survey.map.groups.get(group.index());
            let is_outdated = now.is_some_and(|now| now.epoch > *epoch);
            if is_outdated {
                task.abort();
            }
            !is_outdated
        });
        if self.settled == Some(seen.edition) {
            return;
        }
        self.waiting =
            seen.unsettled_groups().iter().filter(|it| needs_work(it)).cloned().collect();
        let returning = seen.survey.map.storage_nodes.iter().filter(|node| node.taken_for_dead);
        self.returning = Arc::new(returning.map(|node| node.id).collect());
        self.settled = self.waiting.is_empty().then_some(seen.edition);
        keeper.metrics.groups_to_repair.set(self.waiting.len() as i64);
        let sighted = self.waiting.iter().map(|it| it.number).collect();
        let earlier = std::mem::replace(&mut self.sighted, sighted);
        let spinning =
            seen.survey.map.storage_nodes.iter().map(|it| (it.id, it.spinning)).collect();
        self.waiting.retain(|it| earlier.contains(&it.number) || !may_be_sealing(it, &spinning));
        self.resting.retain(|_, until| *until > Instant::now());
        let running = self.running.values().map(|(group, ..)| group);
        let busy: HashSet<_> = self.resting.keys().chain(running).collect();
        self.waiting.retain(|group_survey| !busy.contains(&group_survey.number));
        self.waiting.sort_by_cached_key(|it| (Reverse(spares(it)), has_lost_a_member(it)));
    }
}

impl Job for Repair {
    const NAME: &str = "repair";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        tokio::select! {
            seen = self.observations.next() => self.requeue(keeper, &seen),
            Some(ended) = self.tasks.join_next_with_id() => {
                let (task, whole) = ended.unwrap_or_else(|panic| (panic.id(), false));
                if let Some((group, ..)) = self.running.remove(&task).filter(|_| !whole) {
                    self.resting.insert(group, Instant::now() + RETRY_AFTER);
                }
            }
        }
        let most = keeper.map().storage_nodes.len().max(MIN_PARALLEL);
        let limit = |next: &GroupSurvey| if has_lost_a_member(next) { 2 * most } else { most };
        while let Some(group_survey) = self.waiting.pop_if(|next| self.running.len() < limit(next))
        {
            let (group, epoch) = (group_survey.number, group_survey.group.epoch);
            let returning = self.returning.clone();
            let repair = GroupRepair { keeper: keeper.clone(), group_survey, returning };
            let task = self.tasks.spawn(async move {
                let whole = repair.run().await;
                whole
                    .inspect_err(|error| tracing::warn!(%group, %error, "repair failed"))
                    .unwrap_or(false)
            });
            self.running.insert(task.id(), (group, epoch, task));
        }
        Ok(Duration::ZERO)
    }
}

fn needs_work(group_survey: &GroupSurvey) -> bool {
    let holders: Vec<_> = group_survey.holders().copied().collect();
    !agree(&holders) || group_survey.is_moving() && group_survey.can_finish_move()
}

/// Spinning disks end the seals of one chunk up to half a second apart, so every survey of a busy cluster
/// finds many of their groups unequal. Few of those are in the next.
fn may_be_sealing(group_survey: &GroupSurvey, spinning: &PerNode<bool>) -> bool {
    !group_survey.is_moving() && group_survey.group.members.iter().any(|&it| spinning[it])
}

/// How many more copies or pieces the group seems to have than it needs to be read. Only nodes that
/// hold as many chunks as the fullest count.
fn spares(group_survey: &GroupSurvey) -> usize {
    let full = group_survey.holders().filter(|(_, digest)| digest.chunks == group_survey.chunks());
    distinct(full.map(|(holder, _)| *holder)).saturating_sub(group_survey.group.scheme().data())
}

/// Whether some copy or position has no holder with even half of the chunks.
fn has_lost_a_member(group_survey: &GroupSurvey) -> bool {
    let half = group_survey.chunks().div_ceil(2);
    let filled = group_survey.holders().filter(|(_, digest)| digest.chunks >= half);
    distinct(filled.map(|(holder, _)| *holder)) < group_survey.group.members.len()
}

#[cfg(test)]
mod tests {
    use keelhaul_model::chunk::GroupDigest;
    use keelhaul_model::cluster::Group;
    use keelhaul_model::{Epoch, NodeId};

    use super::*;
    use crate::walk::tests::copies_on;

    /// Members 1 to 3 and then leavers, each with its count of chunks, or `None` if it is silent.
    fn group_survey(nodes: &[Option<u64>]) -> GroupSurvey {
        let ids: Vec<_> = (1..).map(NodeId).take(nodes.len()).collect();
        let digest = |chunks| GroupDigest { chunks, digest: chunks, ..GroupDigest::default() };
        let seen = ids
            .iter()
            .zip(nodes)
            .filter_map(|(&id, &chunks)| Some((copies_on(id.0), digest(chunks?))));
        let (members, leavers) = seen.partition(|(holder, _)| holder.node <= NodeId(3));
        let group = Group {
            epoch: Epoch(2),
            members: ids[..3].into(),
            leavers: ids[3..].into(),
            ..Group::default()
        };
        GroupSurvey { number: GroupId(0), group, members, leavers, strays: Vec::new(), given_up: 0 }
    }

    #[test]
    fn a_group_with_one_copy_left_is_worse_than_one_with_two() {
        let worse = group_survey(&[Some(9), Some(0), None]);
        assert!(spares(&worse) < spares(&group_survey(&[Some(9), Some(9), Some(0)])));
        assert!(needs_work(&worse));
        assert!(!needs_work(&group_survey(&[Some(9), Some(9), None])));
    }

    #[test]
    fn p1_c_a_move_cannot_finish_while_two_holders_are_unheard() {
        let full = Some(9);
        assert!(needs_work(&group_survey(&[full, full, full, None])));
        // A write may have been saved on just those two.
        assert!(!group_survey(&[full, full, full, None, None]).can_finish_move());
        assert!(!group_survey(&[full, None, full, full]).can_finish_move());
    }
}

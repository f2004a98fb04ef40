//! Works out how far each repair, move and audit has got, and how long it will take.
//!
//! What a member still lacks shows in its digest, so the jobs that copy need keep no accounts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::NodeId;
use keelhaul_model::column::Holder;
use tokio::time::Instant;

use super::Job;
use super::watch::{Observation, Observations};
use crate::own_status::PassProgress;
use crate::status::{Work, WorkKind, percent};
use crate::survey::{GroupSurvey, Survey};
use crate::{Error, Keeper};

/// Of each kind, besides the sum of all. The list must fit in a keeper's welcome.
const MAX_NODES_LISTED: usize = 12;

/// A rate is that of about the last eighth of the work's time, or of this much if that is more.
const SHORTEST_MEMORY: Duration = Duration::from_secs(20);

pub(super) struct Progress {
    observations: Observations,
    last_round: Instant,
    copying: Copying,
    /// With the time at which its pass began.
    audit: Option<(Instant, Meter)>,
}

/// A kind of work, and the node that it is for. With none, it is the sum of that kind.
type Subject = (WorkKind, Option<NodeId>);

#[derive(Default)]
struct Copying {
    /// The bytes that each member lacked in the last survey, and whether it had in the one before.
    lacks: HashMap<Holder, (Subject, u64, bool)>,
    meters: BTreeMap<Subject, Meter>,
}

#[derive(Default)]
struct Meter {
    done: u64,
    left: u64,
    age: Duration,
    idle: Duration,
    /// What was done lately, and in how many seconds. Both fade alike.
    lately: (f64, f64),
}

impl Progress {
    pub(super) fn new(observations: Observations) -> Self {
        Self { observations, last_round: Instant::now(), copying: Copying::default(), audit: None }
    }

    fn follow_audit(&mut self, pass: PassProgress, step: Duration) -> Work {
        self.audit.take_if(|(began, _)| *began != pass.began);
        let new = || (pass.began, Meter { done: pass.checked_chunks, ..Meter::default() });
        let (_, meter) = self.audit.get_or_insert_with(new);
        let left = pass.chunks.saturating_sub(pass.checked_chunks);
        meter.advance(pass.checked_chunks.saturating_sub(meter.done), left, step);
        Work { chunks_left: Some(left), ..meter.work(pass.kind) }
    }
}

impl Job for Progress {
    const NAME: &str = "progress";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let seen = self.observations.next().await;
        let step = std::mem::replace(&mut self.last_round, Instant::now()).elapsed();
        let mut work = self.copying.follow(&seen, step);
        let pass = *keeper.pass_progress.lock();
        work.extend(pass.map(|pass| self.follow_audit(pass, step)));
        *keeper.work.lock() = work;
        Ok(Duration::ZERO)
    }
}

impl Copying {
    /// Takes in a survey that is one `step` later than the last.
    fn follow(&mut self, seen: &Observation, step: Duration) -> Vec<Work> {
        let survey = &seen.survey;
        let mut amounts = BTreeMap::<Subject, (u64, u64)>::new();
        let mut add = |subject: Subject, done, left| {
            for subject in [subject, (subject.0, None)] {
                let sums = amounts.entry(subject).or_default();
                *sums = (sums.0 + done, sums.1 + left);
            }
        };
        let before = std::mem::take(&mut self.lacks);
        for (member, subject, bytes) in seen.unsettled_groups().iter().flat_map(lacks) {
            // Writes and deletes that are under way make differences too, but only for a moment.
            let lasts = before.contains_key(&member) || self.meters.contains_key(&subject);
            self.lacks.insert(member, (subject, bytes, lasts));
            add(subject, 0, if lasts { bytes } else { 0 });
        }
        for (member, (subject, bytes, lasted)) in before {
            let group = survey.map.groups.get(member.column.group.index());
            let goes_on = group.is_some_and(|it| it.members.contains(&member.node));
            if lasted && goes_on && survey.status(member.node).is_some() {
                add(subject, bytes.saturating_sub(self.lacks.get(&member).map_or(0, |it| it.1)), 0);
            }
        }
        for node in survey.map.storage_nodes.iter().filter(|node| node.draining) {
            add((WorkKind::Move, Some(node.id)), 0, bytes_as_member(survey, node.id));
        }

        amounts.retain(|_, (_, left)| *left > 0);
        self.meters.retain(|subject, _| amounts.contains_key(subject));
        for (subject, (done, left)) in amounts {
            self.meters.entry(subject).or_default().advance(done, left, step);
        }
        [WorkKind::Repair, WorkKind::Move].map(|kind| self.list(survey, kind)).concat()
    }

    /// The sum, and then the nodes with the most left.
    fn list(&self, survey: &Survey, kind: WorkKind) -> Vec<Work> {
        let mut meters =
            Vec::from_iter(self.meters.iter().filter(|(subject, _)| subject.0 == kind));
        meters.sort_by_key(|(_, meter)| Reverse(meter.left));
        let work = |(&(_, id), meter): (&Subject, &Meter)| {
            let node = survey.map.storage_nodes.iter().find(|node| Some(node.id) == id);
            let node = node.map(|node| node.name.clone());
            Work { node, bytes_left: Some(meter.left), ..meter.work(kind) }
        };
        meters.into_iter().take(1 + MAX_NODES_LISTED).map(work).collect()
    }
}

/// Each member that lacks anything, whose data that is, and how many bytes.
fn lacks(survey: &GroupSurvey) -> impl Iterator<Item = (Holder, Subject, u64)> {
    let most = survey.holders().map(|(_, digest)| digest.bytes).max().unwrap_or(0);
    let mut members = survey.members.clone();
    members.retain(|(_, digest)| digest.bytes < most);
    members.sort_by_key(|(_, digest)| digest.bytes);
    let mut leavers = Vec::from_iter(survey.group.leavers_of(survey.number));
    members.into_iter().map(move |(member, digest)| {
        let leaver = leavers.iter().position(|it| it.column == member.column);
        let leaver = leaver.map(|at| leavers.remove(at));
        let is_move =
            survey.leavers.iter().any(|(it, its)| Some(*it) == leaver && its.bytes >= most / 2);
        let kind = if is_move { WorkKind::Move } else { WorkKind::Repair };
        let bytes = (most - digest.bytes) / survey.group.scheme().data() as u64;
        (member, (kind, Some(leaver.unwrap_or(member).node)), bytes)
    })
}

/// What a node holds of the groups that have yet to begin to leave it.
fn bytes_as_member(survey: &Survey, node: NodeId) -> u64 {
    let digests = survey.status(node).into_iter().flat_map(|status| &status.digests);
    let bytes = digests.filter_map(|digest| {
        let group = survey.map.groups.get(digest.column.group().index())?;
        group.members.contains(&node).then(|| digest.bytes / group.scheme().data() as u64)
    });
    bytes.sum()
}

impl Meter {
    /// So much was `done` in the last `step`.
    fn advance(&mut self, done: u64, left: u64, step: Duration) {
        // Its first step only shows what there is to do.
        let step = if self.left == 0 { Duration::ZERO } else { step };
        (self.done, self.left, self.age) = (self.done + done, left, self.age + step);
        self.idle = if done == 0 { self.idle + step } else { Duration::ZERO };
        let fade = (-step.div_duration_f64(self.memory())).exp();
        self.lately =
            (self.lately.0 * fade + done as f64, self.lately.1 * fade + step.as_secs_f64());
    }

    fn memory(&self) -> Duration {
        (self.age / 8).max(SHORTEST_MEMORY)
    }

    fn work(&self, kind: WorkKind) -> Work {
        let (amount, seconds) = self.lately;
        let is_moving = amount > 0.0 && self.idle < 3 * SHORTEST_MEMORY;
        Work {
            kind,
            node: None,
            percent_done: percent(self.done, self.done + self.left),
            bytes_left: None,
            chunks_left: None,
            seconds_left: is_moving.then(|| (self.left as f64 * seconds / amount).round() as u64),
        }
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::ErrorKind;
    use keelhaul_model::chunk::{GroupDigest, NodeStatus};
    use keelhaul_model::cluster::Group;

    use super::*;
    use crate::placement::first_map;
    use crate::roster::tests::roster;

    /// The work for node 4, after surveys a second apart in which its successor has so many of 1,000 bytes.
    fn work_after(leaver_is_up: bool, copied: &[u64]) -> Option<(WorkKind, f64, Option<u64>)> {
        let mut map = first_map("c", &roster(4, 4)).unwrap();
        let (members, leavers) = ([1, 2, 3].map(NodeId).into(), vec![NodeId(4)]);
        map.groups = [Group { members, leavers, ..Group::default() }].into();
        let (map, mut copying, mut work) = (Arc::new(map), Copying::default(), Vec::new());
        for &copied in copied {
            let holding = |bytes| {
                let digests = vec![GroupDigest { chunks: bytes, bytes, ..GroupDigest::default() }];
                Ok(NodeStatus { digests, ..NodeStatus::default() })
            };
            let leaver =
                if leaver_is_up { holding(1000) } else { Err(ErrorKind::Unavailable.into()) };
            let statuses =
                (1..).map(NodeId).zip([holding(1000), holding(1000), holding(copied), leaver]);
            let survey = Survey { map: map.clone(), statuses: statuses.collect() };
            work = copying
                .follow(&Observation::new(survey, HashMap::new(), 0), Duration::from_secs(1));
        }
        let work = work.into_iter().find(|it| it.node.as_deref() == Some("s0003"))?;
        Some((work.kind, work.percent_done, work.seconds_left))
    }

    #[test]
    fn the_time_left_follows_the_rate_and_is_unknown_while_nothing_moves() {
        let steadily = [0, 0, 100, 200, 300];
        assert_eq!(work_after(true, &steadily), Some((WorkKind::Move, 30.0, Some(7))));
        assert_eq!(work_after(false, &steadily), Some((WorkKind::Repair, 30.0, Some(7))));
        let stalled = [&steadily[..], &[300; 60]].concat();
        assert_eq!(work_after(true, &stalled), Some((WorkKind::Move, 30.0, None)));
        assert_eq!(work_after(true, &[0, 0, 500, 1000]), None);
        assert_eq!(work_after(true, &[1000, 999]), None);
    }
}

//! How long a member's machine keeps it waiting, and when a leader leaves its machine for that.
//!
//! A host that takes half of a machine's time adds a few milliseconds to every step of every call. That is too little
//! for a trial to show, and doubles the slowest calls of the whole shard.

use std::time::{Duration, Instant};

use super::health::micros;
use super::{MemberId, Pong};

/// The mean covers about this long.
const SPAN: Duration = Duration::from_secs(4);
/// One late wake-up counts for no more than this, and has no more weight than that. So one pause moves no leader.
const MOST_OF_ONE: (Duration, f64) = (Duration::from_millis(30), 1.0 / 16.0);
/// A machine is slow if it wakes a member this late on average, and so many times as late as another does.
const SLOW: (Duration, u64) = (Duration::from_millis(3), 3);
/// The leader's own work may be what slows a machine. So for this long, one that has left reports no less than the
/// drag that it left for, and the lead does not go round.
const MEMORY: Duration = Duration::from_secs(600);
/// The lead may come back, if callers like its successor less.
const LEAVES_EVERY: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct Drag {
    machine: u64,
    mean: Duration,
    sampled: Instant,
    /// When it last left, and the mean then.
    left: Option<(Instant, Duration)>,
}

impl Drag {
    pub(super) fn new(machine: u64, now: Instant) -> Self {
        Self { machine, mean: Duration::ZERO, sampled: now, left: None }
    }

    pub(super) fn woke(&mut self, late: Duration, now: Instant) {
        let weight = (now - self.sampled).div_duration_f64(SPAN).min(MOST_OF_ONE.1);
        self.mean = self.mean.mul_f64(1.0 - weight) + late.min(MOST_OF_ONE.0).mul_f64(weight);
        self.sampled = now;
    }

    /// What the other members are told.
    pub(super) fn reported(&self, now: Instant) -> Duration {
        self.left.filter(|(at, _)| now < *at + MEMORY).map_or(self.mean, |it| it.1.max(self.mean))
    }

    /// For a leader: the one of `followers` to which it is to hand over now, if any. `commit_time` is its own.
    pub(super) fn successor<'a>(
        &mut self,
        followers: impl Iterator<Item = (MemberId, &'a Pong)>,
        commit_time: impl FnOnce() -> Option<Duration>,
        now: Instant,
    ) -> Option<MemberId> {
        if self.mean < SLOW.0 || self.left.is_some_and(|(at, _)| now < at + LEAVES_EVERY) {
            return None;
        }
        // One that is far from the others would be no better.
        let most_commit_us = micros(commit_time()? + self.mean);
        let is_fit = |pong: &Pong| {
            pong.machine != self.machine && pong.commit_us.is_some_and(|it| it <= most_commit_us)
        };
        let drags =
            followers.filter(|it| is_fit(it.1)).filter_map(|(id, it)| Some((it.drag_us?, id)));
        let (_, id) = drags.min().filter(|it| it.0.saturating_mul(SLOW.1) <= micros(self.mean))?;
        tracing::warn!(drag = ?self.mean, "handing over, since this machine is slow");
        self.left = Some((now, self.mean));
        Some(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const NEVER: [usize; 0] = [];
    const QUICK: Pong = Pong {
        machine: 2,
        drag_us: Some(1000),
        commit_us: Some(1000),
        sent_us: 0,
        sync_us: 0,
        is_full: false,
        own_us: 0,
        applied: 0,
        late_us: 0,
        held_us: 0,
        vouches: false,
        adrift: None,
        has_word: false,
    };

    /// At which of these wake-ups, 50 ms apart, it hands over.
    fn leaves(drag: &mut Drag, follower: Pong, late_ms: impl Iterator<Item = u32>) -> Vec<usize> {
        let leaves = |(at, late): (usize, u32)| {
            let now = drag.sampled + (50 + late) * MS;
            drag.woke(late * MS, now);
            drag.successor([(MemberId(2), &follower)].into_iter(), || Some(MS), now).map(|_| at)
        };
        late_ms.enumerate().filter_map(leaves).collect()
    }

    fn stalls(count: usize) -> impl Iterator<Item = u32> {
        [0, 14].into_iter().cycle().take(count)
    }

    #[test]
    fn a_leader_leaves_a_machine_that_keeps_stalling_and_not_one_that_pauses_once() {
        let drag = &mut Drag::new(1, Instant::now());
        assert_eq!(leaves(drag, QUICK, (0..400).map(|at| if at == 200 { 9000 } else { 1 })), NEVER);
        assert!(matches!(leaves(drag, QUICK, stalls(1000))[..], [10..=60]));
    }

    #[test]
    fn a_leader_stays_unless_a_follower_would_do_far_better() {
        for follower in [
            Pong { machine: 1, ..QUICK },
            Pong { drag_us: Some(3000), ..QUICK },
            Pong { drag_us: None, ..QUICK },
            Pong { commit_us: Some(30_000), ..QUICK },
            Pong { commit_us: None, ..QUICK },
        ] {
            assert_eq!(leaves(&mut Drag::new(1, Instant::now()), follower, stalls(1000)), NEVER);
        }
    }

    #[test]
    fn the_lead_does_not_return_to_a_machine_that_leading_made_slow() {
        let [former, present] = &mut [2, 1].map(|machine| Drag::new(machine, Instant::now()));
        assert_eq!(leaves(former, Pong { machine: 1, ..QUICK }, stalls(100)).len(), 1);
        leaves(former, QUICK, std::iter::repeat_n(0, 1000));
        let rested = Pong { drag_us: Some(micros(former.reported(former.sampled))), ..QUICK };
        assert_eq!(leaves(present, rested, stalls(1000)), NEVER);
        assert!(former.reported(former.sampled + MEMORY) < MS);
    }
}

//! When a follower claims the lead from a leader that is alive.
//!
//! A caller whose requests are late puts the members on trial, and tells one that has passed for how long
//! the leader has been failing. That member asks the leader to hand over. If nothing comes of that, it stands
//! for election, which succeeds only if a majority has been told the same.

use std::time::{Duration, Instant};

use keelhaul_catalog::transport::remote::protocol::Complaint;

/// The leader may fail its trial for one part in so many of the election timeout. Less replaces a bad
/// leader sooner, and also one that has stalled for a moment.
const PATIENCE_PARTS: u32 = 6;
/// And for so many times as long as the claimant takes to sync, or any member has lately been held up.
const TIMES_THE_DELAY: u32 = 4;
/// The greatest patience of any caller counts for so many election timeouts. One that asks for little cannot
/// see that the leader is busy with the others.
const PATIENT_TIMEOUTS: u32 = 10;
/// A member that has led within so many election timeouts waits for the second number of them. That keeps
/// the lead from going round when some caller finds fault with every member.
const RESTING_TIMEOUTS: (u32, u32) = (20, 4);
/// The leader is given one part in so many of the timeout to hand over, beside the time that this must take.
const GRACE_PARTS: u32 = 25;

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Wait,
    Ask,
    Stand,
}

pub(super) struct Claim {
    timeout: Duration,
    /// When this member last led.
    pub(super) led: Option<Instant>,
    /// The term whose leader it has asked, and when.
    asked: Option<(u64, Instant)>,
    /// The greatest that a caller has had, and until when that counts.
    patience: Option<(Duration, Instant)>,
}

impl Claim {
    pub(super) fn new(timeout: Duration) -> Self {
        Self { timeout, led: None, asked: None, patience: None }
    }

    /// `delay` is this member's time for a sync, or any member's hold-up if that is longer.
    pub(super) fn hear(&mut self, complaint: Complaint, delay: Duration, now: Instant) -> Step {
        let Complaint { term, failing_ms, patience_ms } = complaint;
        let [failing, patience] =
            [failing_ms, patience_ms].map(|it| Duration::from_millis(it.into()));
        self.patience.take_if(|(greatest, until)| *greatest <= patience || *until <= now);
        let (patience, _) =
            *self.patience.get_or_insert((patience, now + self.timeout * PATIENT_TIMEOUTS));
        let is_resting = self.led.is_some_and(|at| now < at + self.timeout * RESTING_TIMEOUTS.0);
        let least = match is_resting {
            true => self.timeout * RESTING_TIMEOUTS.1,
            false => self.timeout / PATIENCE_PARTS,
        };
        if failing < patience.max(least + delay * TIMES_THE_DELAY) {
            return Step::Wait;
        }
        let grace = self.timeout / GRACE_PARTS + delay * TIMES_THE_DELAY;
        match self.asked.filter(|(then, at)| *then == term && now < *at + grace + self.timeout) {
            Some((_, at)) if now < at + grace => Step::Wait,
            Some(_) => {
                self.asked = None;
                Step::Stand
            }
            None => {
                self.asked = Some((term, now));
                Step::Ask
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn complaint(term: u64, failing_ms: u32) -> Complaint {
        Complaint { term, failing_ms, patience_ms: 0 }
    }

    #[test]
    fn a_member_asks_first_and_stands_only_if_that_is_ignored() {
        let (mut claim, now) = (Claim::new(500 * MS), Instant::now());
        let steps =
            [50, 90, 100, 120, 130].map(|ms| claim.hear(complaint(1, ms), MS, now + ms * MS));
        assert_eq!(steps, [Step::Wait, Step::Ask, Step::Wait, Step::Stand, Step::Ask]);
        assert_eq!(claim.hear(complaint(2, 200), MS, now + 200 * MS), Step::Ask, "of a new leader");
    }

    #[test]
    fn a_member_that_is_slow_itself_or_has_just_led_is_patient() {
        let (mut claim, now) = (Claim::new(500 * MS), Instant::now());
        assert_eq!(claim.hear(complaint(1, 400), 100 * MS, now), Step::Wait);
        claim.led = Some(now);
        assert_eq!(claim.hear(complaint(1, 1900), MS, now), Step::Wait);
        assert_eq!(claim.hear(complaint(1, 2100), MS, now), Step::Ask);
    }

    #[test]
    fn a_caller_that_sees_load_overrules_one_that_does_not() {
        let (mut claim, now) = (Claim::new(500 * MS), Instant::now());
        claim.hear(Complaint { patience_ms: 4000, ..complaint(1, 30) }, MS, now);
        assert_eq!(claim.hear(complaint(1, 900), MS, now + 900 * MS), Step::Wait);
        assert_eq!(claim.hear(complaint(1, 900), MS, now + 6000 * MS), Step::Ask);
    }
}

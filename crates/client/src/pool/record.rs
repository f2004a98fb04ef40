//! What races and [trials](super::trial) have shown of one connection's gateway. No I/O and no clock.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use keelhaul_model::object::Trial;
use tokio::time::Instant;

use crate::timing::{ANSWER_TIME, SETTLE_TIME};

/// The time between two trials. It doubles while they clear the gateway, so that slow disks and full links
/// cause few. Longer meets a fault later that begins meanwhile.
const RESTS: RangeInclusive<Duration> = ANSWER_TIME.checked_div(4).unwrap()..=SETTLE_TIME;

/// The pool's judgement of a connection. Better is less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Status {
    #[default]
    Good,
    /// Its gateway has lately lost a race, so new calls avoid it.
    Ejected,
    /// It has lost every trial for a while. It is replaced, and its downloads move.
    Slow,
    /// The same, and it could not serve at all. Its uploads move too.
    CutOff,
    Silent,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    /// There was no slot for the trial.
    NotHeld,
    /// No other gateway did far better. They may all be slow, or have lost the same part of the cluster.
    Cleared,
    Outrun,
    /// It was outrun, and could not serve though its link is well.
    Failed,
}

/// What became of an attempt that has lost a race by far. Worse is more.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Loss {
    Late,
    /// It has been given up, or has had long enough.
    Unanswered,
    /// It is a trial, and the gateway could not serve it though its link is well.
    Failed,
}

#[derive(Default)]
pub(super) struct Record {
    outrun_at: Option<Instant>,
    unanswered_at: Option<Instant>,
    failed_at: Option<Instant>,
    /// When an unbroken run of lost trials began, and the status that it has earned.
    losing: Option<(Instant, Status)>,
    wanted: Option<Trial>,
    is_due: bool,
    is_on_trial: bool,
    /// When the last trial ended, and the rest that follows it.
    rest: Option<(Instant, Duration)>,
}

impl Record {
    pub(super) fn status(&self, now: Instant) -> Status {
        let is_outrun = self.outrun_at.is_some_and(|at| now < at + SETTLE_TIME);
        match self.losing {
            Some((_, status)) => status,
            None if is_outrun => Status::Ejected,
            None => Status::Good,
        }
    }

    pub(super) fn was_outrun(&mut self, loss: Loss, now: Instant) {
        self.outrun_at = Some(now);
        self.unanswered_at = (loss >= Loss::Unanswered).then_some(now).or(self.unanswered_at);
        self.failed_at = (loss == Loss::Failed).then_some(now).or(self.failed_at);
    }

    /// Whether the gateway has lately left a call unanswered that another has answered. One that `is_busy` does
    /// that now and then, so it must have failed a trial.
    pub(super) fn holds_calls(&self, is_busy: bool, now: Instant) -> bool {
        let at = if is_busy { self.failed_at } else { self.unanswered_at };
        at.is_some_and(|at| now < at + SETTLE_TIME)
    }

    /// Says whether a trial is now due. One about a name goes before one about none.
    pub(super) fn doubt(&mut self, subject: impl FnOnce() -> Trial, now: Instant) -> bool {
        if self.wanted.as_ref().is_none_or(|it| it.bucket.is_empty()) {
            self.wanted = Some(subject());
        }
        let is_rested = self.rest.is_none_or(|(since, rest)| now >= since + rest);
        self.is_due = is_rested && !self.is_on_trial;
        self.is_due
    }

    pub(super) fn begin_trial(&mut self) -> Option<Trial> {
        let subject = std::mem::take(&mut self.is_due).then(|| self.wanted.take())??;
        self.is_on_trial = true;
        Some(subject)
    }

    /// Only trials that are `general`, and so about no name, can cost a gateway its connection.
    pub(super) fn end_trial(&mut self, verdict: Verdict, general: bool, time: Range<Instant>) {
        let is_lost = matches!(verdict, Verdict::Outrun | Verdict::Failed);
        let last = self.rest.filter(|(at, _)| !is_lost && time.start < *at + 2 * *RESTS.end());
        let rest = last.map_or(*RESTS.start(), |(_, rest)| (2 * rest).min(*RESTS.end()));
        (self.rest, self.is_on_trial) = (Some((time.end, rest)), false);
        if general && verdict != Verdict::NotHeld {
            let since = self.losing.map_or(time.start, |(since, _)| since);
            // Gateways that all lose the catalog do so at different moments, so one trial is never enough.
            let is_settled = since < time.start && time.end >= since + SETTLE_TIME;
            let status = match verdict {
                Verdict::Failed if is_settled => Status::CutOff,
                _ if is_settled => Status::Slow,
                _ => Status::Ejected,
            };
            self.losing = is_lost.then_some((since, status));
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn o_81_the_shared_cases_of_uploads() {
        let table = include_str!("../../../../docs/spec/vectors/hedges.json");
        for case in serde_json::from_str::<Value>(table).unwrap()["uploads"].as_array().unwrap() {
            let loss = match case["loss"].as_str().unwrap() {
                "late" => Loss::Late,
                "unanswered" => Loss::Unanswered,
                "failed" => Loss::Failed,
                other => panic!("{other} is no loss"),
            };
            let (mut record, lost_at) = (Record::default(), Instant::now());
            record.was_outrun(loss, lost_at);
            let now = lost_at + Duration::from_millis(case["ago_ms"].as_u64().unwrap());
            let leaves = record.holds_calls(case["busy"] == true, now);
            assert_eq!(case["leaves"], leaves, "{}", case["why"]);
        }
    }

    #[test]
    fn o_81_the_shared_cases_of_trials() {
        let table = include_str!("../../../../docs/spec/vectors/hedges.json");
        let table: Value = serde_json::from_str(table).unwrap();
        let ms = |value: &Value| Duration::from_millis(value.as_u64().unwrap());
        for case in table["trials"].as_array().unwrap() {
            let (mut record, mut now) = (Record::default(), Instant::now());
            let mut rest = Duration::ZERO;
            for trial in case["trials"].as_array().unwrap() {
                let verdict = match trial["verdict"].as_str().unwrap() {
                    "not held" => Verdict::NotHeld,
                    "cleared" => Verdict::Cleared,
                    "outrun" => Verdict::Outrun,
                    "failed" => Verdict::Failed,
                    other => panic!("{other} is no verdict"),
                };
                for _ in 0..trial["count"].as_u64().unwrap_or(1) {
                    now += rest;
                    assert!(record.doubt(Trial::default, now) && record.begin_trial().is_some());
                    assert!(!record.doubt(Trial::default, now), "two at once");
                    let began = now;
                    now += ms(&trial["ms"]);
                    record.end_trial(verdict, trial["named"] != true, began..now);
                    rest = record.rest.unwrap().1;
                    assert!(!record.doubt(Trial::default, now + rest / 2), "it has had no rest");
                }
            }
            let status = format!("{:?}", record.status(now));
            let expected = (case["status"].as_str().unwrap(), ms(&case["rest_ms"]));
            assert_eq!((&*status, rest), expected, "{}", case["why"]);
        }
    }
}

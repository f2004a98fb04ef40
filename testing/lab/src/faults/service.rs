//! How much of what the clients asked for was answered (P1.f).

use std::collections::BTreeMap;
use std::fmt;

use crate::faults::load::Verdict;

/// The calls of a whole run, in pools that must each reach the rate of success by themselves. So
/// failures of one kind cannot hide among the successes of another.
#[derive(Clone, Debug, Default)]
pub(crate) struct Service(BTreeMap<String, Tally>);

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    calls: u64,
    answered: u64,
}

impl Service {
    /// The `feed` and `live` workloads have pools of their own, and all others share theirs.
    pub(crate) fn count(&mut self, workload: &str, verdict: &Verdict) {
        let load = match workload {
            "feed" => "the feed's load",
            "live" => "the live load",
            _ => "the main load",
        };
        for (what, calls, answered) in [
            ("calls", verdict.calls, verdict.answered),
            ("reads", verdict.reads, verdict.reads_answered),
            ("requests for changes", verdict.feed_reads, verdict.feed_reads_answered),
        ] {
            if calls > 0 {
                let tally = self.0.entry(format!("{what} of {load}")).or_default();
                (tally.calls, tally.answered) = (tally.calls + calls, tally.answered + answered);
            }
        }
    }

    pub(crate) fn reaches(&self, share: f64) -> bool {
        self.0.values().all(|tally| tally.answered as f64 >= share * tally.calls as f64)
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let line =
            |(pool, Tally { calls, answered }): (_, &_)| format!("{answered} of {calls} {pool}");
        f.write_str(&Vec::from_iter(self.0.iter().map(line)).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_pool_is_helped_by_another() {
        let good = Verdict { calls: 100_000, answered: 100_000, ..Verdict::default() };
        for bad in [
            Verdict { calls: 1000, answered: 998, ..Verdict::default() },
            Verdict { reads: 1000, reads_answered: 998, ..good },
            Verdict { feed_reads: 1000, feed_reads_answered: 998, ..good },
        ] {
            for (good_load, bad_load) in [("mixed", "feed"), ("feed", "mixed")] {
                let mut service = Service::default();
                service.count(good_load, &good);
                assert!(service.reaches(0.999));
                service.count(bad_load, &bad);
                assert!(!service.reaches(0.999), "{service}");
            }
        }
    }
}

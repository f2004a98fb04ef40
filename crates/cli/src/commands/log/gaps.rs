//! Finds the times that no batch of an access log covers (O-184).

use std::collections::BTreeMap;

use keelhaul_model::log_batch::{HEARTBEAT, LogBatch, timestamp};
use serde_json::{Value, json};

/// A gateway whose latest batch is older than this has stopped saving them.
pub(super) const OVERDUE_MS: u64 = 2 * HEARTBEAT.as_millis() as u64;

/// It is to be given the batches in the order of their names.
///
/// Each process of a gateway leaves a chain of batches. Two chains overlap if its clock has been set back.
#[derive(Default)]
pub(super) struct Gaps {
    /// Those that ended by then are not wanted.
    pub(super) since_ms: u64,
    /// From when every gateway should have batches, if that is known.
    pub(super) expected_from_ms: Option<u64>,
    /// For each gateway, the latest batch of each chain that no other has followed, oldest first.
    pub(super) latest: BTreeMap<String, Vec<LogBatch>>,
}

impl Gaps {
    /// The gap that `batch` ends, if there is one.
    pub(super) fn before(&mut self, batch: &LogBatch) -> Option<Value> {
        if batch.from_ms == batch.until_ms {
            // It has requests that outlasted their chain.
            return None;
        }
        let ends = self.latest.entry(batch.gateway.clone()).or_default();
        let begins = if let Some(at) = ends.iter().position(|it| it.until_ms == batch.from_ms) {
            ends.remove(at);
            None
        } else if ends.is_empty() {
            self.expected_from_ms.map(|ms| (ms, false))
        } else {
            let ended = Vec::from_iter(ends.extract_if(.., |it| it.until_ms < batch.from_ms));
            ended.first().map(|first| (first.until_ms, ended.iter().all(|it| it.is_last)))
        };
        ends.push(batch.clone());
        let (covered_ms, was_stopped) = begins?;
        let is_wanted = batch.from_ms > covered_ms.max(self.since_ms);
        is_wanted.then(|| gap(&batch.gateway, covered_ms, Some(batch.from_ms), was_stopped))
    }

    /// The gaps that have no known end by `end_ms`. A last batch begins one only if the log `is_on`.
    pub(super) fn at_end(&self, end_ms: u64, is_on: bool) -> impl Iterator<Item = Value> {
        let is_overdue = move |ms: u64| ms + OVERDUE_MS < end_ms;
        let open = self.latest.values().flat_map(move |ends| {
            ends.iter().filter(move |it| match (it.is_last, ends.last() == Some(it)) {
                (true, is_newest) => is_on && is_newest,
                (false, is_newest) => !is_newest || is_overdue(it.until_ms),
            })
        });
        let of_all = self.expected_from_ms.filter(|&ms| self.latest.is_empty() && is_overdue(ms));
        let open = open.map(|it| gap(&it.gateway, it.until_ms, None, it.is_last));
        open.chain(of_all.map(|ms| gap("every gateway", ms, None, false)))
    }
}

fn gap(gateway: &str, from_ms: u64, until_ms: Option<u64>, was_stopped: bool) -> Value {
    json!({
        "time": timestamp(from_ms).to_string(),
        "until": until_ms.map(|ms| timestamp(ms).to_string()),
        "subject": "",
        "operation": "gap",
        "name": "",
        "result": if was_stopped { "stopped" } else { "missing" },
        "gateway": gateway,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn o_184_a_gateway_that_falls_silent_leaves_a_gap_and_so_does_a_log_with_no_batch() {
        let mut gaps = Gaps { expected_from_ms: Some(1000), ..Gaps::default() };
        assert_eq!(gaps.at_end(1000 + OVERDUE_MS, true).count(), 0);
        assert_eq!(gaps.at_end(1001 + OVERDUE_MS, true).count(), 1);
        let batch = LogBatch { gateway: "a".into(), from_ms: 1000, until_ms: 2000, is_last: false };
        assert_eq!(gaps.before(&batch), None);
        assert_eq!(gaps.at_end(2000 + OVERDUE_MS, true).count(), 0);
        let open = Vec::from_iter(gaps.at_end(2001 + OVERDUE_MS, false));
        assert_eq!(open, [gap("a", 2000, None, false)]);
    }

    #[test]
    fn o_184_a_crash_shows_though_the_gateway_returns_with_its_clock_behind() {
        let mut gaps = Gaps { expected_from_ms: Some(0), ..Gaps::default() };
        for (from_ms, until_ms) in [(0, 10), (500, 501), (10, 4000), (501, 4500)] {
            gaps.before(&LogBatch { gateway: "a".into(), from_ms, until_ms, is_last: false });
        }
        assert_eq!(Vec::from_iter(gaps.at_end(5000, true)), [gap("a", 4000, None, false)]);
    }
}

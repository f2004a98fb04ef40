//! Finds the times that no batch of an access log covers (O-184).

use std::collections::BTreeMap;

use keelhaul_model::log_batch::{HEARTBEAT, LogBatch, timestamp};
use serde_json::{Value, json};

/// A gateway whose latest batch is older than this has stopped saving them.
pub(super) const OVERDUE_MS: u64 = 2 * HEARTBEAT.as_millis() as u64;

/// It is to be given the batches in the order of their names.
pub(super) struct Gaps {
    /// From when every gateway should have batches, if that is known.
    pub(super) expected_from_ms: Option<u64>,
    pub(super) latest: BTreeMap<String, LogBatch>,
}

impl Gaps {
    /// The gap that `batch` ends, if there is one.
    pub(super) fn before(&mut self, batch: &LogBatch) -> Option<Value> {
        let previous = self.latest.insert(batch.gateway.clone(), batch.clone());
        let covered_ms = previous.as_ref().map(|it| it.until_ms).or(self.expected_from_ms)?;
        let is_wanted = batch.from_ms > covered_ms.max(self.expected_from_ms.unwrap_or(0));
        let was_stopped = previous.is_some_and(|it| it.is_last);
        is_wanted.then(|| gap(&batch.gateway, covered_ms, Some(batch.from_ms), was_stopped))
    }

    /// The gaps that have not ended by `end_ms`. A last batch begins one only if the log `is_on`.
    pub(super) fn at_end(&self, end_ms: u64, is_on: bool) -> impl Iterator<Item = Value> {
        let is_overdue = move |ms: u64| ms + OVERDUE_MS < end_ms;
        let is_open =
            move |it: &&LogBatch| if it.is_last { is_on } else { is_overdue(it.until_ms) };
        let open = self.latest.values().filter(is_open);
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
        let mut gaps = Gaps { expected_from_ms: Some(1000), latest: BTreeMap::new() };
        assert_eq!(gaps.at_end(1000 + OVERDUE_MS, true).count(), 0);
        assert_eq!(gaps.at_end(1001 + OVERDUE_MS, true).count(), 1);
        let batch = LogBatch { gateway: "a".into(), from_ms: 1000, until_ms: 2000, is_last: false };
        assert_eq!(gaps.before(&batch), None);
        assert_eq!(gaps.at_end(2000 + OVERDUE_MS, true).count(), 0);
        let open = Vec::from_iter(gaps.at_end(2001 + OVERDUE_MS, false));
        assert_eq!(open, [gap("a", 2000, None, false)]);
    }
}

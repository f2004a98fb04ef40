//! The dates that gateways give to keys and uploads.
//!
//! The catalog refuses for ever the dates of the receipts that it has purged. Those are in the past,
//! unless clocks have been ahead. Refused dates that are still to come are listed in the cluster
//! map, and gateways skip them. Safety does not depend on that list: it only keeps new writes from
//! being refused.

use crate::cluster::{ClusterMap, DateSpan};

/// A gateway begins to skip a span this much before it, and ends this much after. Its clients learn
/// of each step within about two seconds, and give dates on either side of its own meanwhile.
const MARGIN_MS: u64 = 10_000;

/// While a span is skipped, dates count on from its end, and go back there after this long. So they
/// stay near that end however long the span is. Shorter has clients connect again more often, and
/// longer keeps the receipts of that time for longer.
const CYCLE_MS: u64 = 600_000;

/// The map lists only the earliest spans. The others are listed as those pass.
const MAX_SPANS: usize = 16;

impl DateSpan {
    /// Both ends are in it.
    pub fn contains(self, date_ms: u64) -> bool {
        (self.first_ms..=self.last_ms).contains(&date_ms)
    }

    /// Sorts `spans`, and joins those that overlap.
    pub fn merge(spans: &mut Vec<Self>) {
        spans.sort_by_key(|span| span.first_ms);
        spans.dedup_by(|next, span| {
            let overlaps = next.first_ms <= span.last_ms;
            if overlaps {
                span.last_ms = span.last_ms.max(next.last_ms);
            }
            overlaps
        });
    }
}

impl ClusterMap {
    /// The date to give when the wall clock shows `wall_ms`. It is `wall_ms`, unless that is skipped.
    pub fn date_ms(&self, wall_ms: u64) -> u64 {
        self.keeper.skipped_dates.iter().fold(wall_ms, |date_ms, span| {
            match span.contains(date_ms) {
                true => span.last_ms.saturating_add(1 + wall_ms % CYCLE_MS),
                false => date_ms,
            }
        })
    }

    /// Lists those of the `refused` spans that end after `wall_ms`, and forgets spans that are over.
    pub fn skip_dates(&mut self, refused: &[DateSpan], wall_ms: u64) {
        let widen = |span: &DateSpan| DateSpan {
            first_ms: span.first_ms.saturating_sub(MARGIN_MS),
            last_ms: span.last_ms.saturating_add(MARGIN_MS),
        };
        let spans = &mut self.keeper.skipped_dates;
        spans.retain(|span| span.last_ms > wall_ms);
        spans.extend(refused.iter().filter(|span| span.last_ms > wall_ms).map(widen));
        DateSpan::merge(spans);
        spans.truncate(MAX_SPANS);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn p3_g_no_refused_date_is_given_and_the_true_time_is_unless_it_is_near_one(
            spans in prop::collection::vec((0..40 * CYCLE_MS, 0..3 * CYCLE_MS), 0..MAX_SPANS),
            (listed_ms, since_ms) in (0..20 * CYCLE_MS, 1..20 * CYCLE_MS),
        ) {
            let span = |(first_ms, length_ms)| DateSpan { first_ms, last_ms: first_ms + length_ms };
            let (refused, wall_ms) = (Vec::from_iter(spans.into_iter().map(span)), listed_ms + since_ms);
            let mut map = ClusterMap::default();
            map.skip_dates(&refused, listed_ms);

            let date_ms = map.date_ms(wall_ms);
            prop_assert!(!refused.iter().any(|span| span.contains(date_ms)));
            let is_near = |span: &DateSpan| {
                span.first_ms <= wall_ms + MARGIN_MS && wall_ms <= span.last_ms + MARGIN_MS
            };
            prop_assert!(date_ms == wall_ms || refused.iter().any(is_near));
        }
    }

    #[test]
    fn the_map_changes_only_when_a_span_is_found_and_when_it_is_over() {
        let span = |first_ms, last_ms| DateSpan { first_ms, last_ms };
        let (past, future) = (span(0, 99_999), span(200_000, 300_000));
        let mut map = ClusterMap::default();
        let mut listed = |refused: &[DateSpan], wall_ms| {
            map.skip_dates(refused, wall_ms);
            map.keeper.skipped_dates.clone()
        };
        assert_eq!(listed(&[past], 100_000), []);
        for wall_ms in [100_000, 250_000, 305_000] {
            assert_eq!(listed(&[past, future], wall_ms), [span(190_000, 310_000)]);
        }
        assert_eq!(listed(&[past, future], 310_000), []);
    }
}

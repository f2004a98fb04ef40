//! When the maintenance that an operator has announced is over.

use std::collections::HashMap;
use std::time::Duration;

use keelhaul_model::cluster::Maintenance;
use keelhaul_model::now_ms;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct Announcements {
    /// When this keeper first saw each, by the date of its end.
    seen: HashMap<u64, Instant>,
    /// The dates of those that were there when it began to lead.
    inherited: Option<Vec<u64>>,
}

impl Announcements {
    pub(crate) fn observe(&mut self, announced: &[Maintenance]) {
        let since =
            |it: &Maintenance| self.seen.get(&it.until_ms).copied().unwrap_or_else(Instant::now);
        self.seen = announced.iter().map(|it| (it.until_ms, since(it))).collect();
        self.inherited.get_or_insert_with(|| announced.iter().map(|it| it.until_ms).collect());
    }

    /// The date is by a gateway's clock, which may be wrong. So the time is counted here, and the date
    /// serves only for an announcement whose beginning this keeper has not seen.
    pub(crate) fn is_over(&self, it: &Maintenance) -> bool {
        let seen_for = self.seen.get(&it.until_ms).map(Instant::elapsed).unwrap_or_default();
        let is_inherited = self.inherited.as_ref().is_none_or(|dates| dates.contains(&it.until_ms));
        is_inherited && now_ms() >= it.until_ms || seen_for >= Duration::from_millis(it.for_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn maintenance_ends_on_time_though_a_wrong_clock_has_dated_it() {
        let late = Maintenance { until_ms: u64::MAX, for_ms: 60_000, ..Maintenance::default() };
        let mut announcements = Announcements::default();
        for is_over in [false, false, true] {
            announcements.observe(std::slice::from_ref(&late));
            assert_eq!(announcements.is_over(&late), is_over);
            tokio::time::sleep(Duration::from_secs(40)).await;
        }
        assert!(Announcements::default().is_over(&Maintenance { until_ms: 1, ..late }));
    }

    #[tokio::test(start_paused = true)]
    async fn maintenance_lasts_though_a_slow_clock_has_dated_it() {
        let early = Maintenance { until_ms: 1, for_ms: 60_000, ..Maintenance::default() };
        let mut announcements = Announcements::default();
        announcements.observe(&[]);
        for is_over in [false, false, true] {
            announcements.observe(std::slice::from_ref(&early));
            assert_eq!(announcements.is_over(&early), is_over);
            tokio::time::sleep(Duration::from_secs(40)).await;
        }
    }
}

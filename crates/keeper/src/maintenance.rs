//! When the maintenance that an operator has announced is over.

use std::collections::HashMap;
use std::time::Duration;

use keelhaul_model::cluster::Maintenance;
use keelhaul_model::now_ms;
use tokio::time::Instant;

/// When this keeper first saw each announcement, by the date of its end.
#[derive(Default)]
pub(crate) struct Announcements(HashMap<u64, Instant>);

impl Announcements {
    pub(crate) fn observe(&mut self, announced: &[Maintenance]) {
        let since =
            |it: &Maintenance| self.0.get(&it.until_ms).copied().unwrap_or_else(Instant::now);
        self.0 = announced.iter().map(|it| (it.until_ms, since(it))).collect();
    }

    /// The date is by a gateway's clock, which may be far ahead. So the time is also counted here.
    pub(crate) fn is_over(&self, it: &Maintenance) -> bool {
        let seen_for = self.0.get(&it.until_ms).map(Instant::elapsed).unwrap_or_default();
        now_ms() >= it.until_ms || seen_for >= Duration::from_millis(it.for_ms)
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
}

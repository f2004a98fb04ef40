//! The dates that the gateway gives: its wall clock's, but for those that the cluster map skips.
//! If that clock is behind the storage nodes' or ahead of them, it gives theirs, so one machine decides no date.
//!
//! A client dates its idempotency keys by the time in its connection's welcome, and counts on from
//! there. So when the gateway's dates jump, it has its clients connect again (O-2). Otherwise their
//! keys could be refused for as long as their connections lasted. The same goes for the origin,
//! which a restore changes (O-73).

use std::time::Instant;

use keelhaul_model::{Error, now_ms};
use keelhaul_mux::Probe;
use keelhaul_node::token::{Claims, Rejected};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::access::unauthenticated;
use crate::state::Gateway;
use crate::timers::CHECK_EVERY;

/// How far off a client's idea of the time may be. Less would have every client dial again for a
/// step that harms no key, and more would take that much from a short `retry_window`.
const TOLERANCE_MS: u64 = 1000;

/// The date for a key or an upload that is made now.
pub(crate) fn date_ms(gateway: &Gateway) -> u64 {
    gateway.maps.borrow().date_ms(wall_ms(gateway))
}

/// Its own clock's time, or the storage nodes' if they agree on another.
pub(crate) fn wall_ms(gateway: &Gateway) -> u64 {
    gateway.catalog.wall_clock().now_ms()
}

/// A date in Unix seconds, such that what had expired by then may be forgotten. It is a day behind both this
/// gateway's clock and the storage nodes', for the sake of other gateways, whose clocks may be slow.
pub(crate) fn long_past(gateway: &Gateway) -> u64 {
    (now_ms().min(gateway.catalog.wall_clock().least_ms()) / 1000).saturating_sub(86_400)
}

/// Fails if the token has expired by the storage nodes' clocks.
pub(crate) fn check_unexpired(gateway: &Gateway, claims: &Claims) -> Result<(), Error> {
    if claims.expires <= least_ms(gateway) / 1000 {
        Err(unauthenticated(Rejected::Expired))
    } else {
        Ok(())
    }
}

/// The date by the storage nodes' clocks, at the least.
fn least_ms(gateway: &Gateway) -> u64 {
    gateway.catalog.wall_clock().least_ms().saturating_sub(TOLERANCE_MS)
}

/// The date, as of one instant.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub(crate) date_ms: u64,
    /// How far the skipped dates have put that ahead.
    pub(crate) skipped_ms: u64,
    /// The cluster map's.
    pub(crate) origin: u64,
    at: Instant,
}

impl Reading {
    pub(crate) fn now(gateway: &Gateway) -> Self {
        let (wall_ms, map) = (wall_ms(gateway), gateway.maps.borrow());
        let (date_ms, origin) = (map.date_ms(wall_ms), map.origin);
        Self { date_ms, skipped_ms: date_ms.saturating_sub(wall_ms), origin, at: Instant::now() }
    }

    /// Whether someone who has counted on from this reading makes keys as by a `later` one.
    fn leads_to(self, later: Self) -> bool {
        let counted_ms = self.date_ms + (later.at - self.at).as_millis() as u64;
        counted_ms.abs_diff(later.date_ms) <= TOLERANCE_MS && self.origin == later.origin
    }
}

/// Each connection, with the time that its client was told.
#[derive(Default)]
pub(crate) struct Welcomes(Mutex<Vec<(Reading, Probe)>>);

impl Welcomes {
    pub(crate) fn add(&self, told: Reading, connection: Probe) {
        self.0.lock().push((told, connection));
    }

    /// Never returns.
    pub(crate) async fn watch(&self, gateway: &Gateway) {
        loop {
            gateway.access.expire_until(least_ms(gateway) / 1000);
            sleep(CHECK_EVERY).await;
            let mut welcomes = self.0.lock();
            welcomes.retain(|(_, connection)| !connection.is_dead());
            let now = Reading::now(gateway);
            let misled = Vec::from_iter(welcomes.extract_if(.., |(told, _)| !told.leads_to(now)));
            misled.iter().for_each(|(_, connection)| connection.go_away());
            if let connections @ 1.. = misled.len() {
                tracing::warn!(
                    connections,
                    "the clock has been set or the catalog restored, so clients must connect again"
                );
            }
        }
    }
}

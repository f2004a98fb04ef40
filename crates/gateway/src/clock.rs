//! Has clients connect again after the gateway's wall clock has been set (O-2).
//!
//! A client dates its idempotency keys by the time in its connection's welcome, and counts on from
//! there. If that time was wrong, its keys would be refused for as long as the connection lasted.

use std::time::Instant;

use keelhaul_model::now_ms;
use keelhaul_mux::Probe;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::timers::CHECK_EVERY;

/// How far off a client's idea of the time may be. Less would have every client dial again for a
/// step that harms no key, and more would take that much from a short `retry_window`.
const TOLERANCE_MS: u64 = 1000;

/// The wall clock, as of one instant.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub(crate) wall_ms: u64,
    at: Instant,
}

impl Reading {
    pub(crate) fn now() -> Self {
        Self { wall_ms: now_ms(), at: Instant::now() }
    }

    /// Whether someone who has counted on from this reading has about the time of a `later` one.
    fn leads_to(self, later: Self) -> bool {
        let counted_ms = self.wall_ms + (later.at - self.at).as_millis() as u64;
        counted_ms.abs_diff(later.wall_ms) <= TOLERANCE_MS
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
    pub(crate) async fn watch(&self) {
        loop {
            sleep(CHECK_EVERY).await;
            let mut welcomes = self.0.lock();
            welcomes.retain(|(_, connection)| !connection.is_dead());
            let now = Reading::now();
            let misled = Vec::from_iter(welcomes.extract_if(.., |(told, _)| !told.leads_to(now)));
            misled.iter().for_each(|(_, connection)| connection.go_away());
            if let connections @ 1.. = misled.len() {
                tracing::warn!(
                    connections,
                    "the clock has been set, so clients must connect again"
                );
            }
        }
    }
}

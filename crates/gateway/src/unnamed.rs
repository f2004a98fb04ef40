//! Keeps track of the writes whose chunks are sealed, and not yet named by the catalog.
//!
//! The audit finds a lost chunk by the record that names it. So after disks may have been lost, a pass
//! counts only if it began once such writes had ended (P1.h).

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::timers::PEER_TIMEOUT;

#[derive(Default)]
pub(crate) struct UnnamedChunks(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    current: Arc<()>,
    /// Each with the probe that ended it. Only those are kept that writes still belong to.
    earlier: Vec<(u64, Weak<()>)>,
}

/// Held from before a seal until the catalog has answered. No client may be able to prolong that.
#[must_use]
pub(crate) struct Naming {
    _generation: Arc<()>,
}

impl UnnamedChunks {
    pub(crate) fn begin(&self) -> Naming {
        Naming { _generation: self.0.lock().current.clone() }
    }

    /// Waits a little for the writes that began before this `probe`. If any is still under way, it gives
    /// the number of the first probe that waited for the oldest.
    pub(crate) async fn await_named(&self, probe: u64) -> Option<u64> {
        {
            let Generations { current, earlier } = &mut *self.0.lock();
            earlier.push((probe, Arc::downgrade(&std::mem::take(current))));
        }
        let deadline = Instant::now() + PEER_TIMEOUT / 3;
        loop {
            let oldest = {
                let earlier = &mut self.0.lock().earlier;
                earlier.retain(|(_, generation)| generation.strong_count() > 0);
                earlier.first().map(|(probe, _)| *probe)
            };
            if oldest.is_none() || Instant::now() >= deadline {
                return oldest;
            }
            sleep(PEER_TIMEOUT / 300).await;
        }
    }
}

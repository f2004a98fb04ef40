//! The writers' part in a move: logging their changes, and waiting out the freeze.

use std::time::Duration;

use tokio::time::Instant;

use crate::Result;
use crate::engine::Transaction;
use crate::keys::{self, Space};
use crate::records::{self, Changes, Departure, Guard};
use crate::routes::Range;
use crate::transact::Patience;

/// How long a writer waits for the mover before it lifts the freeze. Each further freeze of one
/// move gets this much more, so that a slow mover gets through in the end.
pub(crate) const FREEZE_ALLOWANCE: Duration = Duration::from_millis(500);
const LONGEST_FREEZE: Duration = Duration::from_secs(4);

/// Adds to `transaction` an entry that names the departing keys which it changes.
pub(crate) fn record(transaction: &mut Transaction, departure: &Departure) {
    let departs = |key: &&bytes::Bytes| match key.split_first() {
        Some((&letter, at)) if keys::is_by_position(letter) => *at >= *departure.start,
        _ => key.first() == Some(&(Space::Closure as u8)),
    };
    let changed = transaction.writes.iter().map(|(key, _)| key);
    let changes = Changes { keys: changed.filter(departs).cloned().collect() };
    if !changes.keys.is_empty() {
        let entry = Space::Log.key(&rand::random::<[u8; 16]>());
        transaction.writes.push((entry, Some(records::encode(&changes))));
    }
}

/// One writer's wait for a frozen range.
#[derive(Default)]
pub(crate) struct Wait(Option<(Guard, Instant)>);

impl Wait {
    /// Pauses, or lifts a freeze that has gone on too long: its mover may be dead, or the
    /// destination down. That is always safe, since the release checks the frozen guard.
    pub(crate) async fn bear(
        &mut self,
        range: &Range,
        frozen: Guard,
        patience: &mut Patience,
    ) -> Result<()> {
        self.0.take_if(|(seen, _)| *seen != frozen);
        let (_, since) = self.0.get_or_insert_with(|| (frozen.clone(), Instant::now()));
        let departure = frozen.departure.clone().unwrap_or_default();
        if since.elapsed() >= FREEZE_ALLOWANCE.saturating_mul(departure.freezes).min(LONGEST_FREEZE)
        {
            let departure = Some(Departure { frozen: false, ..departure });
            let thawed = Guard { departure, ..frozen.clone() };
            let entry = |guard| vec![(range.guard_key.clone(), Some(records::encode(guard)))];
            let thaw = Transaction {
                checks: entry(&frozen),
                writes: entry(&thawed),
                ..Transaction::default()
            };
            if let Ok(true) = patience.attempt(range.engine.commit(thaw)).await {
                tracing::warn!("lifted the freeze of a range move that was taking too long");
                return Ok(());
            }
        }
        patience.retry("a key range is moving").await
    }
}

//! Waiting for a key of some range to change, with no polling.

use std::sync::Arc;

use bytes::Bytes;

use crate::format::keys::MoveKeys;
use crate::map::routes::Range;
use crate::transport::Subscription;
use crate::{Error, Result};

/// Tells a caller when a read that found nothing is worth repeating.
///
/// It only ever says "read again", and may say so needlessly. So no answer rests on it, and all
/// that it must do is not stay silent after a change.
#[derive(Default)]
pub struct Waiter {
    /// Where the last read went, and the key that it wanted.
    target: Option<(Arc<Range>, Bytes)>,
    /// To that key, and to the key that changes when its shard gives any range away.
    subscriptions: Option<[Subscription; 2]>,
    /// Whether the caller has been told to read again since the shard confirmed them.
    is_confirmed: bool,
}

impl Waiter {
    /// What one holds while it waits: in this process, and at the shard.
    pub const BYTES: u64 = 1536;

    /// Notes that `key` has just been read from `range`. It costs nothing until the caller waits.
    pub(super) fn follow(&mut self, range: &Arc<Range>, key: Bytes) {
        let is_same =
            |(old, old_key): &(Arc<Range>, Bytes)| old.epoch == range.epoch && *old_key == key;
        let is_lost = self.subscriptions.iter().flatten().any(Subscription::is_lost);
        if is_lost || !self.target.as_ref().is_some_and(is_same) {
            *self = Self { target: Some((range.clone(), key)), ..Self::default() };
        }
    }

    /// Returns when the last read may be out of date. It is safe to cancel.
    pub async fn changed(&mut self) -> Result<()> {
        let Some((range, key)) = &self.target else { return Ok(()) };
        let subscribe = || [key, &MoveKeys::RELEASED].map(|key| range.shard.0.subscribe(key));
        let [own, released] = self.subscriptions.get_or_insert_with(subscribe);
        if self.is_confirmed {
            tokio::select! {
                () = own.changed() => {}
                () = released.changed() => {}
            }
        } else if own.confirmed().await && released.confirmed().await {
            // The key may have changed between the read and the confirmation.
            self.is_confirmed = true;
        } else {
            return Err(Error::Unavailable("a shard cannot report changes just now".into()));
        }
        own.mark_seen();
        released.mark_seen();
        Ok(())
    }
}

//! Waiting for a key of some range to change, with no polling.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::select_all;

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
    /// Where the last read went, and the keys that it wanted.
    target: Option<(Arc<Range>, Vec<Bytes>)>,
    /// To those keys, and to the key that changes when its shard gives any range away.
    subscriptions: Vec<Subscription>,
    /// Whether the caller has been told to read again since the shard confirmed them.
    is_confirmed: bool,
}

impl Waiter {
    /// What one holds while it waits: in this process, and at the shard.
    pub const BYTES: u64 = 1536;

    /// Notes that `key` has just been read from `range`. It costs nothing until the caller waits.
    pub(super) fn follow(&mut self, range: &Arc<Range>, key: Bytes) {
        self.follow_all(range, vec![key]);
    }

    /// The same for several keys, of which any may change.
    pub(super) fn follow_all(&mut self, range: &Arc<Range>, keys: Vec<Bytes>) {
        let is_same =
            |(old, old_keys): &(Arc<Range>, _)| old.epoch == range.epoch && *old_keys == keys;
        let is_lost = self.subscriptions.iter().any(Subscription::is_lost);
        if is_lost || !self.target.as_ref().is_some_and(is_same) {
            *self = Self { target: Some((range.clone(), keys)), ..Self::default() };
        }
    }

    /// Returns when the last read may be out of date. It is safe to cancel.
    pub async fn changed(&mut self) -> Result<()> {
        let Some((range, keys)) = &self.target else { return Ok(()) };
        if self.subscriptions.is_empty() {
            let subscribe = |key: &Bytes| range.shard.0.subscribe(key);
            self.subscriptions = keys.iter().chain([&MoveKeys::RELEASED]).map(subscribe).collect();
        }
        if self.is_confirmed {
            select_all(self.subscriptions.iter_mut().map(|it| Box::pin(it.changed()))).await;
        } else {
            for subscription in &mut self.subscriptions {
                if !subscription.confirmed().await {
                    return Err(Error::Unavailable(
                        "a shard cannot report changes just now".into(),
                    ));
                }
            }
            // A key may have changed between the read and the confirmation.
            self.is_confirmed = true;
        }
        self.subscriptions.iter_mut().for_each(Subscription::mark_seen);
        Ok(())
    }
}

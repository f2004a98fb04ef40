//! Keeps any one access key or URL from holding all of a front's connections.
//!
//! A connection that has shown its rights is never closed to make room. So one that would take too
//! much of what is left is refused at its first request, before that has done anything.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keelhaul_mux::Permit;
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use tokio::sync::Notify;
use tokio::time::timeout;

#[derive(Clone, PartialEq, Eq, Hash)]
enum Holder {
    Key(String),
    Url(u64),
}

impl Holder {
    /// How many places it may hold for each that is free. A URL leaves room for its key's other users.
    fn share(&self) -> u32 {
        match self {
            Self::Key(_) => 31,
            Self::Url(_) => 15,
        }
    }
}

/// Who holds a front's places.
pub(crate) struct Places {
    /// How many access keys there are now.
    keys: Box<dyn Fn() -> usize + Send + Sync>,
    tally: Mutex<Tally>,
    /// With no more free than this, places are short. No share is used up sooner.
    few: u32,
    shortage: Notify,
}

struct Tally {
    free: u32,
    held: HashMap<Holder, u32>,
}

/// One connection's place.
pub(crate) struct Place {
    permit: Permit,
    cut: Notify,
    places: Arc<Places>,
    holders: OnceLock<Vec<Holder>>,
}

impl Places {
    pub(crate) fn new(count: u32, keys: impl Fn() -> usize + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            keys: Box::new(keys),
            tally: Mutex::new(Tally { free: count, held: HashMap::new() }),
            few: count / 4 + 1,
            shortage: Notify::new(),
        })
    }

    pub(crate) fn enter(self: &Arc<Self>, permit: Permit) -> Arc<Place> {
        Arc::new(Place {
            permit,
            cut: Notify::new(),
            places: self.clone(),
            holders: OnceLock::new(),
        })
    }
}

impl Place {
    /// Ends its connection.
    pub(crate) fn cut(&self) {
        self.cut.notify_one();
    }

    /// Waits until it has been cut, or must make room for a newer connection.
    pub(crate) async fn lost(&self) {
        tokio::select! {
            biased;
            () = self.permit.evicted() => {}
            () = self.cut.notified() => {}
        }
    }

    /// Waits for `time`, after which its viewer counts as having left, or only until places are short.
    pub(crate) async fn vacate_in(&self, time: Duration) {
        let shortage = self.places.shortage.notified();
        if self.places.tally.lock().free > self.places.few {
            _ = timeout(time, shortage).await;
        }
    }

    /// Keeps it from making room for a newer connection, unless that key or `url` has its share.
    pub(crate) fn keep_for(&self, access_key: &str, url: Option<u64>) -> S3Result<()> {
        let refusal = || s3_error!(SlowDown, "This key or URL has its share of the connections.");
        self.try_keep_for(access_key, url).then_some(()).ok_or_else(refusal)
    }

    fn try_keep_for(&self, access_key: &str, url: Option<u64>) -> bool {
        if self.holders.get().is_some() {
            return true;
        }
        let key = Holder::Key(access_key.to_owned());
        let holders = Vec::from_iter(url.map(Holder::Url).into_iter().chain([key]));
        let has_other_keys = (self.places.keys)() > 1;
        let Tally { free, held } = &mut *self.places.tally.lock();
        let has_share = |it: &Holder| {
            (has_other_keys || matches!(it, Holder::Url(_)))
                && held.get(it).is_some_and(|count| *count >= it.share() * *free)
        };
        if holders.iter().any(has_share) {
            return false;
        }
        *free -= 1;
        if *free <= self.places.few {
            self.places.shortage.notify_waiters();
        }
        for holder in self.holders.get_or_init(|| holders) {
            *held.entry(holder.clone()).or_default() += 1;
        }
        self.permit.confirm();
        true
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Some(holders) = self.holders.take() else { return };
        let Tally { free, held } = &mut *self.places.tally.lock();
        *free += 1;
        for holder in holders {
            if let Some(count @ 2..) = held.remove(&holder) {
                held.insert(holder, count - 1);
            }
        }
    }
}

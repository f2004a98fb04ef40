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
use tokio::time::{Instant, sleep, timeout_at};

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
    /// By when the viewers that have left so far should have given up their places.
    vacated_by: Mutex<Instant>,
    freed: Notify,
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
            vacated_by: Mutex::new(Instant::now()),
            freed: Notify::new(),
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

    /// Waits for `time`, after which its viewer counts as having left. Others wait for its place meanwhile.
    pub(crate) async fn vacate_in(&self, time: Duration) {
        // As long again, since that timer may be late.
        *self.places.vacated_by.lock() = Instant::now() + 2 * time;
        sleep(time).await;
    }

    /// Keeps it from making room for a newer connection, unless that key or `url` has its share
    /// even without the viewers that have left.
    pub(crate) async fn keep_for(&self, access_key: &str, url: Option<u64>) -> S3Result<()> {
        let vacated_by = *self.places.vacated_by.lock();
        loop {
            let freed = self.places.freed.notified();
            if self.try_keep_for(access_key, url) {
                return Ok(());
            } else if Instant::now() >= vacated_by {
                return Err(s3_error!(
                    SlowDown,
                    "This key or URL has its share of the connections."
                ));
            }
            _ = timeout_at(vacated_by, freed).await;
        }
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
        self.places.freed.notify_waiters();
    }
}

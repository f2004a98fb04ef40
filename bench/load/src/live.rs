//! Live channels: which upload each follower follows, and how late each flush reaches it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::sync::watch;

use crate::content::OpId;
use crate::meter::Meter;

/// The streams of this process's live classes, by their numbers.
#[derive(Default)]
pub(crate) struct Channels(BTreeMap<u32, Channel>);

/// One stream, which writes one live upload after another.
struct Channel {
    set: usize,
    gateway: String,
    followers: AtomicU32,
    latest: watch::Sender<Option<Arc<Broadcast>>>,
}

/// A live upload that is beginning.
pub(crate) struct Broadcast {
    pub name: String,
    pub write: OpId,
    pub flushes: Option<Flushes>,
}

/// When a live upload's application flushes.
#[derive(Clone, Copy)]
pub(crate) struct Flushes {
    pub start: Instant,
    pub bytes_per_second: f64,
    pub bytes_each: u64,
    pub length: u64,
}

/// A follower's place in its channel.
pub(crate) struct Viewer(watch::Receiver<Option<Arc<Broadcast>>>);

impl Channels {
    pub(crate) fn add(&mut self, stream: u32, set: usize, gateway: String) {
        let (followers, latest) = Default::default();
        self.0.insert(stream, Channel { set, gateway, followers, latest });
    }

    pub(crate) fn announce(&self, stream: u32, broadcast: Broadcast) {
        self.0[&stream].latest.send_replace(Some(Arc::new(broadcast)));
    }

    /// Joins the least followed of the set's channels: one that is written through another gateway,
    /// if there is any.
    pub(crate) fn join(&self, set: usize, gateway: &str) -> Option<Viewer> {
        let channels = self.0.values().filter(|it| it.set == set);
        let channel =
            channels.min_by_key(|it| (it.gateway == gateway, it.followers.load(Relaxed)))?;
        channel.followers.fetch_add(1, Relaxed);
        Some(Viewer(channel.latest.subscribe()))
    }
}

impl Viewer {
    /// The channel's latest upload, once that is one which this has not had.
    pub(crate) async fn next(&mut self) -> Option<Arc<Broadcast>> {
        self.0.changed().await.ok()?;
        self.0.borrow_and_update().clone()
    }
}

/// Records, for one follow, the time from when each flush was due until all of it had come.
pub(crate) struct Delays<'a> {
    flushes: Flushes,
    meter: &'a Meter,
    /// Where the last flush that has been recorded ends.
    recorded: u64,
}

impl<'a> Delays<'a> {
    pub(crate) fn new(flushes: Flushes, meter: &'a Meter) -> Self {
        Self { flushes, meter, recorded: 0 }
    }

    /// The first `size` bytes have come.
    pub(crate) fn reached(&mut self, size: u64) {
        let (Flushes { start, bytes_per_second, bytes_each, length }, now) =
            (self.flushes, Instant::now());
        while self.recorded < length {
            let end = length.min(self.recorded.saturating_add(bytes_each));
            let due = start + Duration::from_secs_f64(end as f64 / bytes_per_second);
            if end > size || due > now {
                return;
            }
            self.meter.delayed(now, now - due);
            self.recorded = end;
        }
    }

    /// The follow has stopped short. The flushes that are due have taken at least until now.
    pub(crate) fn give_up(&mut self) {
        self.reached(u64::MAX);
    }
}

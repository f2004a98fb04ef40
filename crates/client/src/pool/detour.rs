//! One more connection, when all the others lead to one gateway: for the retries that it has refused,
//! for the rivals of calls that are late there, or to compare it with.
//!
//! A gateway may have lost one shard, or a few storage nodes, and serve everything else. It does not
//! count as cut off for that (O-79), and nor is it left: if that part is down for all, the transfers
//! that moved could not resume.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::gateways::Address;
use super::record::Status;
use super::{Link, Pool};
use crate::retry::at_least;
use crate::timing::{ANSWER_TIME, POLL_PERIOD, SETTLE_TIME};

/// How long a retry waits for another gateway: a slow one's handshake and its welcome. Longer would
/// delay every retry while the others are down.
const PATIENCE: Duration = ANSWER_TIME.saturating_mul(2);

#[derive(Default)]
pub(super) struct Detour {
    link: Mutex<Option<Arc<Link>>>,
    /// The subchannel whose gateway has last refused an attempt that had nowhere else to go.
    wanted: watch::Sender<usize>,
}

impl Detour {
    pub(super) fn link(&self) -> Option<Arc<Link>> {
        self.link.lock().clone().filter(|link| link.connection.is_usable())
    }
}

impl Pool {
    /// `gateway` could not reach what an attempt needed. Unless its retry has another gateway to go
    /// to, this waits a moment for one to be heard from, and asks for a connection if there is none.
    pub(crate) async fn look_beyond(&self, gateway: &str) {
        let limit = Instant::now() + PATIENCE;
        loop {
            let changed = self.changed.notified();
            let Some(others) = self.links_beyond(gateway) else { return };
            if others.iter().any(|link| link.status() != Status::Silent)
                || timeout_at(limit, changed).await.is_err()
            {
                return;
            }
        }
    }

    /// Waits until a retry would be given a slot at another gateway than `gateway`.
    pub(crate) async fn until_room_beyond(&self, gateway: &str) {
        let has_room =
            |link: &Arc<Link>| link.status() <= Status::Slow && link.connection.free_slots() > 0;
        // One that has to queue cannot choose its gateway.
        let is_queue_empty = || [&self.queue, &self.small_queue].iter().all(|it| it.is_empty());
        while !(self.links_beyond(gateway).iter().flatten().any(has_room) && is_queue_empty()) {
            sleep(POLL_PERIOD).await;
        }
    }

    /// The connections to other gateways than `gateway`, unless it is the only one that is known. If
    /// there is none yet, this asks for one.
    pub(super) fn links_beyond(&self, gateway: &str) -> Option<Vec<Arc<Link>>> {
        let links = self.links().chain(self.detour.link());
        let (own, others): (Vec<_>, Vec<_>) = links.partition(|it| *it.gateway == *gateway);
        if others.is_empty() {
            let own = own.first()?;
            self.directory.gateways.lock().any_but(&own.address, None)?;
            self.detour.wanted.send_replace(own.subchannel);
        }
        Some(others)
    }
}

/// An unbroken run of dials that have given no detour.
struct Search {
    refused: Option<Address>,
    pause: Duration,
    /// When the last pause ended.
    since: Instant,
}

impl Search {
    fn new() -> Self {
        Self { refused: None, pause: Duration::ZERO, since: Instant::now() }
    }

    /// Calls are waiting, and one gateway says little of the next, so the first pause is none. They then
    /// double, since all may be down.
    async fn pause_after(&mut self, refused: Address) {
        sleep(at_least(self.pause)).await;
        let pause = (2 * self.pause).clamp(POLL_PERIOD, SETTLE_TIME);
        *self = Self { refused: Some(refused), pause, since: Instant::now() };
    }
}

pub(super) fn run(pool: Arc<Pool>) -> impl Future<Output = ()> {
    let mut wanted = pool.detour.wanted.subscribe();
    async move {
        let mut search = Search::new();
        while wanted.changed().await.is_ok() {
            if search.since.elapsed() > SETTLE_TIME {
                search = Search::new();
            }
            let subchannel = *wanted.borrow_and_update();
            let Some(own) = pool.link(subchannel) else { continue };
            let address =
                pool.directory.gateways.lock().any_but(&own.address, search.refused.as_ref());
            let Some(address) = address else { continue };
            drop(own);
            // It is kept for a limited time, so that the next may lead elsewhere.
            match timeout(SETTLE_TIME, pool.directory.dial(subchannel, address.clone())).await {
                Ok(Ok(link)) if !link.was_cut_off => {
                    search = Search::new();
                    *pool.detour.link.lock() = Some(link.clone());
                    pool.changed.notify_waiters();
                    wanted.mark_unchanged();
                    tokio::select! {
                        _ = timeout(at_least(5 * SETTLE_TIME), link.connection.unusable()) => {}
                        // The other connections have followed it, and now its own gateway is in trouble.
                        _ = wanted.changed() => wanted.mark_changed(),
                    }
                    *pool.detour.link.lock() = None;
                    // The monitor watches over the streams that it still has.
                    pool.subchannels[subchannel].retiring.lock().push(link);
                }
                _ => search.pause_after(address).await,
            }
        }
    }
}

//! The pool of connections, and how an attempt finds a slot in it.
//!
//! The pool has a fixed number of *subchannels*, known by their index. Each has at most one connection
//! that takes new streams, and replaces it when it is lost or its gateway turns bad.

mod connector;
mod credentials;
mod delivery;
mod detour;
mod dial;
mod gateways;
mod keeping;
mod link;
mod load;
mod membership;
mod monitor;
mod pacing;
mod record;
mod rivals;
mod route;
mod spares;
mod trial;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{FuturesUnordered, StreamExt};
use keelhaul_model::ErrorKind;
use keelhaul_mux::{Budget, ClientStream, Open};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::delivery::{Delivery, Wait, Way};
use self::detour::Detour;
use self::dial::Directory;
use self::keeping::Keeping;
pub(crate) use self::link::Link;
pub(crate) use self::load::Outstanding;
use self::pacing::Turns;
use self::record::Status;
use self::route::Candidate;
pub(crate) use self::route::Route;
use self::spares::Spares;
pub(crate) use self::spares::{Presence, Transfer};
use crate::clock::Clock;
use crate::hedge::Hedges;
use crate::stripe::StripeSize;
use crate::timing::SETTLE_TIME;
use crate::{Config, Error, Observer, Result};

/// While the pool makes its first connections, each takes only so many streams. A burst that all went
/// to the first would have one connection's rate, which on a lossy link is far less than the link's.
const EARLY_STREAMS: usize = 2;

pub(crate) struct Pool {
    subchannels: Box<[Subchannel]>,
    detour: Detour,
    spares: Spares,
    pub(crate) turns: Turns,
    pub(crate) hedges: Hedges,
    pub(crate) budget: Budget,
    directory: Directory,
    observer: Option<Arc<dyn Observer>>,
    /// Wakes waiters when a subchannel gets a connection or fails to, or a connection's status changes.
    changed: Notify,
    /// Set when the subchannels have been assigned their gateways.
    assigned: SetOnce<()>,
    started_at: Instant,
    /// Until then the other subchannels are expected to follow the first that has connected.
    early_until: OnceLock<Instant>,
    /// Why the last round of dials failed, unless a dial has succeeded since.
    dial_error: Mutex<Option<Error>>,
    /// Some connection is due for a trial.
    doubted: Notify,
    /// Small operations wait apart from the rest, since they may take slots that those may not.
    queue: Queue,
    small_queue: Queue,
}

/// The attempts that wait for any free slot.
#[derive(Default)]
struct Queue {
    /// Held by the first of them. It is fair, so the rest keep their order.
    head: tokio::sync::Mutex<()>,
    waiting: AtomicUsize,
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.waiting.load(Relaxed) == 0
    }
}

/// One of the pool's connections, over time: a task keeps it connected, to one gateway after another.
#[derive(Default)]
struct Subchannel {
    link: Mutex<Option<Arc<Link>>>,
    /// Earlier connections, which take no new streams but are finishing those they have.
    retiring: Mutex<Vec<Arc<Link>>>,
}

impl Pool {
    pub(crate) fn start(
        config: &Config,
        budget: Budget,
        observer: Option<Arc<dyn Observer>>,
        tasks: &mut JoinSet<()>,
    ) -> Result<Arc<Self>> {
        let pool = Arc::new(Self {
            subchannels: (0..config.connections).map(|_| Subchannel::default()).collect(),
            detour: Detour::default(),
            spares: Spares::default(),
            turns: Turns::new(),
            hedges: Hedges::new(),
            budget: budget.clone(),
            directory: Directory::new(config, budget)?,
            observer,
            changed: Notify::new(),
            assigned: SetOnce::new(),
            started_at: Instant::now(),
            early_until: OnceLock::new(),
            dial_error: Mutex::new(None),
            doubted: Notify::new(),
            queue: Queue::default(),
            small_queue: Queue::default(),
        });
        for subchannel in 0..pool.size() {
            tasks.spawn(connector::keep_connected(pool.clone(), subchannel));
        }
        tasks.spawn(monitor::run(pool.clone()));
        tasks.spawn(trial::run(pool.clone()));
        tasks.spawn(pacing::run(pool.clone()));
        tasks.spawn(detour::run(pool.clone()));
        if config.discover {
            tasks.spawn(membership::run(pool.clone()));
        }
        Ok(pool)
    }

    pub(crate) fn stripe_size(&self) -> &StripeSize {
        &self.directory.stripe_size
    }

    pub(crate) fn keeping(&self) -> &Keeping {
        &self.directory.keeping
    }

    pub(crate) fn max_streams(&self) -> u32 {
        self.directory.max_streams.load(std::sync::atomic::Ordering::Relaxed)
    }

    pub(crate) fn gateways(&self) -> Vec<String> {
        self.directory.gateways.lock().sound()
    }

    pub(crate) fn learn(&self, gateways: Vec<String>) {
        if self.directory.discover {
            self.directory.gateways.lock().learn("", gateways);
        }
    }

    pub(crate) fn size(&self) -> usize {
        self.subchannels.len()
    }

    /// The connection at `subchannel`, if it takes new streams.
    pub(crate) fn link(&self, subchannel: usize) -> Option<Arc<Link>> {
        let link = self.subchannels[subchannel].link.lock().clone();
        link.filter(|link| link.connection.is_usable())
    }

    /// The connections that take new streams, from a random one on so that ties spread.
    fn links(&self) -> impl Iterator<Item = Arc<Link>> {
        let first = rand::random_range(..self.size());
        (first..self.size()).chain(0..first).filter_map(|subchannel| self.link(subchannel))
    }

    /// Those, and the others that have streams.
    fn all_links(&self) -> Vec<Arc<Link>> {
        let retiring = self.subchannels.iter().flat_map(|it| it.retiring.lock().clone());
        self.links().chain(retiring).chain(self.detour.link()).collect()
    }

    /// When a block last crossed any connection.
    pub(crate) fn moved_at(&self) -> Option<Instant> {
        self.all_links().iter().filter_map(|link| link.connection.moved_at()).max()
    }

    pub(crate) fn has_streams(&self) -> bool {
        self.all_links().iter().any(|link| link.connection.open_streams() > 0)
    }

    /// Whether any attempt is waiting for a slot.
    pub(crate) fn has_waiters(&self) -> bool {
        self.links().any(|link| link.connection.waiting() > 0)
    }

    /// Returns once that has been so after a while, and before any [spare](spares) is dialled.
    pub(crate) async fn until_crowded(&self) {
        loop {
            tokio::time::sleep(SETTLE_TIME / 2).await;
            if self.has_waiters() {
                return;
            }
        }
    }

    /// Brings `link`'s status up to date.
    fn judge(&self, link: &Link) {
        let by_races = link.record.lock().status(Instant::now());
        let status = if link.is_silent() { Status::Silent } else { by_races };
        if link.status.send_if_modified(|old| std::mem::replace(old, status) != status) {
            tracing::debug!(gateway = %link.gateway, ?status, "a connection's status changed");
            self.changed.notify_waiters();
        }
    }

    pub(crate) fn abort_all(&self) {
        for subchannel in &self.subchannels {
            subchannel.link.lock().iter().for_each(|link| link.connection.abort());
            subchannel.retiring.lock().drain(..).for_each(|link| link.connection.abort());
        }
    }

    /// Waits until `count` subchannels have a connection, and returns one of them.
    pub(crate) async fn connected(&self, count: usize, clock: Clock) -> Result<Arc<Link>> {
        loop {
            let changed = self.changed.notified();
            if let Some(link) = self.links().nth(count - 1) {
                return Ok(link);
            }
            self.check_welcome()?;
            clock.wait(changed, || None).await.ok_or_else(|| self.unreachable())?;
        }
    }

    /// Opens a stream with the frame that `open` makes, if a slot is free and nobody is ahead.
    pub(crate) fn try_open(
        &self,
        route: Route<'_>,
        open: impl FnOnce(&Link) -> Open,
    ) -> Option<(ClientStream, Arc<Link>)> {
        let link = self.best_link(route)?;
        let stream = link.open(|| open(&link), route.is_small).now_or_never()?.ok()?;
        Some((stream, link))
    }

    /// Waits for a slot, and opens a stream in it. An error means that nothing was sent.
    ///
    /// A task does the waiting. The caller's future may never be polled again, and would keep its
    /// place at the head of the queue, and any slot that it had been given (P5.d).
    pub(crate) async fn open(
        self: Arc<Self>,
        route: Route<'_>,
        transfer: Option<Transfer>,
        open: impl Fn(&Link) -> Open + Send + Sync + 'static,
        clock: Clock,
    ) -> Result<(ClientStream, Arc<Link>)> {
        let Route { subchannel, is_small, .. } = route;
        let [avoid, lacking] = [route.avoid, route.lacking].map(|it| it.map(Box::<str>::from));
        // Its type is erased, or its callers' would be too deep for the compiler.
        let mut waiting: BoxFuture<_> = Box::pin(async move {
            let (avoid, lacking) = (avoid.as_deref(), lacking.as_deref());
            let route = Route { subchannel, is_small, avoid, lacking };
            let opening = async {
                let spare = transfer.filter(|_| !is_small);
                // Boxed, so that small operations do not carry room for a dial.
                let spare = spare.map(|it| Box::pin(self.open_on_spare(it, &open)));
                tokio::select! {
                    biased;
                    opened = self.wait_and_open(route, &open) => opened,
                    Some(opened) = OptionFuture::from(spare) => Ok(opened),
                }
            };
            // A transfer only waits its turn while those that have the slots are moving.
            let moved_at = || if is_small { None } else { self.moved_at() };
            let opened = clock.wait(opening, moved_at).await;
            clock.end_attempt(false, moved_at);
            opened.unwrap_or_else(|| Err(self.why_no_slot(subchannel)))
        });
        // It joins the queue here, since tasks do not start in the order in which they are spawned.
        if let Some(opened) = (&mut waiting).now_or_never() {
            return opened;
        }
        match AbortOnDropHandle::new(tokio::spawn(waiting)).await {
            Ok(opened) => opened,
            // Nobody can tell how far it had got.
            Err(stopped) => Err(Error::new(ErrorKind::OutcomeUnknown, stopped.to_string())),
        }
    }

    pub(crate) fn count_open(&self, transfer: Transfer, is_small: bool) -> Presence {
        self.spares.count_open(transfer, is_small)
    }

    async fn open_on_spare(
        &self,
        transfer: Transfer,
        open: impl Fn(&Link) -> Open,
    ) -> (ClientStream, Arc<Link>) {
        let good_link = || self.links().find(|it| it.is_good());
        let (stream, link) = self.spares.open(transfer, &self.directory, good_link, open).await;
        // The monitor watches over the streams of these.
        let mut watched = self.subchannels[link.subchannel].retiring.lock();
        if !watched.iter().any(|it| Arc::ptr_eq(it, &link)) {
            watched.push(link.clone());
        }
        (stream, link)
    }

    /// The connection to try without waiting, if that would pass nobody in the queue.
    fn best_link(&self, route: Route<'_>) -> Option<Arc<Link>> {
        if route.subchannel.is_none() && (!self.queue(route).is_empty() || self.early().is_some()) {
            return None;
        }
        let links = self.links_for(route).filter(|(_, delay)| delay.is_zero());
        links.map(|(link, _)| link).min_by_key(|link| {
            let connection = &link.connection;
            let is_away = route.subchannel != Some(link.subchannel);
            (connection.free_slots() == 0, is_away, connection.open_streams())
        })
    }

    /// Until when an attempt should wait for the pool's first connections, if it should.
    fn early(&self) -> Option<Instant> {
        let until = *self.early_until.get().filter(|until| Instant::now() < **until)?;
        let is_taken = |link: Arc<Link>| link.connection.open_streams() >= EARLY_STREAMS;
        (self.links().count() < self.size() && self.links().all(is_taken)).then_some(until)
    }

    /// The connections that an attempt may ask for a slot, each after its delay.
    fn links_for(&self, route: Route<'_>) -> impl Iterator<Item = (Arc<Link>, Duration)> {
        let now = Instant::now();
        let describe = |link: Arc<Link>| {
            let is_lacking = route.lacking == Some(&link.gateway);
            let candidate = Candidate {
                status: link.status(),
                is_avoided: is_lacking || route.avoid == Some(&link.gateway),
                is_lacking,
                is_own: route.subchannel == Some(link.subchannel),
                cost: link.load.cost(now),
            };
            (link, candidate)
        };
        let detour = self.detour.link().filter(|_| {
            route.avoid.or(route.lacking).is_some()
                || route.is_small && self.links().any(|it| it.is_in_trouble())
        });
        let (links, candidates): (Vec<_>, Vec<_>) =
            self.links().chain(detour).map(describe).unzip();
        let delay = route.delays(&candidates);
        links.into_iter().zip(candidates).filter_map(move |(link, it)| Some((link, delay(it)?)))
    }

    fn queue(&self, route: Route<'_>) -> &Queue {
        if route.is_small { &self.small_queue } else { &self.queue }
    }

    async fn wait_and_open(
        &self,
        route: Route<'_>,
        open: impl Fn(&Link) -> Open,
    ) -> Result<(ClientStream, Arc<Link>)> {
        let (subchannel, queue, began) = (route.subchannel, self.queue(route), Instant::now());
        // An attempt that has a connection of its own waits in that connection's queue. So does one
        // that would rather wait than go back to a gateway, if it passes nobody by that.
        let waits_apart = subchannel.is_some() || (route.lacking.is_some() && queue.is_empty());
        let _waiting = (!waits_apart).then(|| Waiting::join(&queue.waiting));
        let _head = if waits_apart { None } else { Some(queue.head.lock().await) };
        // The queue's first attempt does not hold up the rest for a reason that they do not share.
        let route = if waits_apart { route } else { Route { avoid: None, lacking: None, ..route } };
        loop {
            let changed = self.changed.notified();
            if let Some(until) = self.early().filter(|_| subchannel.is_none()) {
                _ = timeout_at(until, changed).await;
                continue;
            }
            // Time spent with no connection does not count, or after an outage the transfers of all
            // subchannels would race for the slots of each.
            let own = subchannel.and_then(|subchannel| self.link(subchannel));
            let began = own.map_or(began, |own| began.max(own.welcomed_at));
            // Stalled streams may hold one connection's slots for ever, so wait on them all.
            // Only the future that completes has sent anything.
            let mut opens = FuturesUnordered::new();
            // Were slots asked for one at a time, each few would cost a round trip behind the bodies.
            let behind = if waits_apart { 0 } else { queue.waiting.load(Relaxed) - 1 };
            let behind = u16::try_from(behind / self.size()).unwrap_or(u16::MAX);
            for (link, delay) in self.links_for(route) {
                let open = &open;
                opens.push(async move {
                    if !delay.is_zero() {
                        sleep_until(began + delay).await;
                    }
                    let opened = {
                        let _others = link.connection.expect(behind);
                        link.open(|| open(&link), route.is_small).await
                    };
                    (opened, link)
                });
            }
            if opens.is_empty() {
                self.check_welcome()?;
            }
            tokio::select! {
                biased;
                Some((opened, link)) = opens.next() => if let Ok(stream) = opened {
                    return Ok((stream, link));
                },
                () = changed => {}
            }
        }
    }

    /// Fails if the cluster has turned this client away, so that waiting would not help.
    fn check_welcome(&self) -> Result<()> {
        match self.dial_error.lock().as_ref() {
            Some(error) if error.is_lasting() => Err(error.clone()),
            _ => Ok(()),
        }
    }

    fn why_no_slot(&self, subchannel: Option<usize>) -> Error {
        match subchannel.map_or_else(|| self.links().next(), |subchannel| self.link(subchannel)) {
            Some(_) => Error::new(ErrorKind::Busy, "timed out while every stream slot was taken"),
            None => self.unreachable(),
        }
    }

    fn unreachable(&self) -> Error {
        let error = self.dial_error.lock().clone();
        error.unwrap_or_else(|| Error::new(ErrorKind::Unavailable, "no gateway answered in time"))
    }
}

/// Counts an attempt as waiting for as long as it lives.
struct Waiting<'a>(&'a AtomicUsize);

impl<'a> Waiting<'a> {
    fn join(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

//! One reader at the end of each watched log, for all of a process's watchers.
//!
//! A watcher that has come to the end of a log takes a *seat* at its *tail*. The tail reads on, moves
//! each seat past the changes to other names, and wakes its watcher only for one under its prefix.
//! It judges nothing: at anything odd it ends, and each watcher reads for itself from where its seat was.
//!
//! A log that keeps changing is read once in each [`REST`]. But a *bell* for each watched folder, which
//! the shard rings at a write there, has it read at once. A bell that fails thus costs only that time.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::{BucketId, Epoch};
use keelhaul_mux::task;
use keelhaul_queue::RequestContext;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use super::log::{self, Fetched, Place};
use crate::client::buckets::Known;
use crate::client::router::Router;
use crate::format::keys;
use crate::format::records::BucketState;
use crate::map::routes::Range;
use crate::{Result, Waiter};

/// Shorter reads a busy log more often. Longer leaves more to be read when a bell rings.
const REST: Duration = Duration::from_millis(200);

/// The entries and bytes of one read. A tail keeps its last, until the log is quiet.
const READ_LIMITS: [u32; 2] = [255, 32 << 10];

/// A bucket, and the start and the epoch of a range.
type LogId = (BucketId, Bytes, Epoch);

/// A process's tails. One lasts for as long as it has a seat.
#[derive(Default)]
pub(crate) struct Tails(Mutex<HashMap<LogId, Weak<Tail>>>);

struct Tail {
    all: Arc<Tails>,
    id: LogId,
    shared: Arc<Shared>,
    _task: Running,
}

/// What a tail's seats and tasks share.
struct Shared {
    range: Arc<Range>,
    bucket: Known,
    state: Mutex<State>,
    /// A bell has rung.
    hurry: Notify,
}

struct State {
    /// How far it has read.
    place: Place,
    /// The read that ended there.
    last: Option<Fetched>,
    /// As of its last read.
    terms: Terms,
    seats: BTreeMap<u64, Sitter>,
    last_seat: u64,
    bells: HashMap<Bytes, Weak<Running>>,
    has_ended: bool,
}

struct Sitter {
    prefix: String,
    place: Place,
    terms: Terms,
    /// It is taken when the watcher is to read again, and the seat then moves no further.
    wake: Option<oneshot::Sender<Result<()>>>,
}

/// What a watcher must hear of, besides entries.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Terms {
    has_feed: bool,
    is_closed: bool,
}

impl From<&BucketState> for Terms {
    fn from(state: &BucketState) -> Self {
        Self { has_feed: state.has_feed, is_closed: state.is_closed() }
    }
}

/// One watcher's.
pub(super) struct Seat {
    tail: Arc<Tail>,
    id: u64,
    woken: oneshot::Receiver<Result<()>>,
    bell: Option<(Bytes, Arc<Running>)>,
}

/// A task, which ends when this is dropped.
struct Running {
    _stop: oneshot::Sender<()>,
}

impl Running {
    fn start(work: impl Future<Output = ()> + Send + 'static) -> Self {
        let (_stop, stopped) = oneshot::channel();
        task::spawn(async move {
            tokio::select! {
                biased;
                _ = stopped => {}
                () = work => {}
            }
        });
        Self { _stop }
    }
}

impl Tails {
    /// Seats a watcher that has itself read the log up to `place`, and found these `terms`.
    pub(super) fn seat(
        self: &Arc<Self>,
        router: &Router,
        (range, bucket): (&Arc<Range>, &Known),
        prefix: &str,
        place: Place,
        terms: Terms,
    ) -> Seat {
        let tail = self.tail(router, (range, bucket), place, terms);
        let (wake, woken) = oneshot::channel();
        let mut sitter = Sitter { prefix: prefix.into(), place, terms, wake: Some(wake) };
        let mut state = tail.shared.state.lock();
        match state.last_from(place.number) {
            _ if state.has_ended => sitter.wake(Ok(())),
            Some((last, skipped)) => sitter.pass(last, skipped),
            None if place.number < state.place.number => sitter.wake(Ok(())),
            None => {}
        }
        // Either of the two may be the older.
        if state.terms != terms {
            tail.shared.hurry.notify_one();
        }
        state.last_seat += 1;
        let id = state.last_seat;
        state.seats.insert(id, sitter);

        let key = keys::folder_of(bucket.id, prefix).unwrap_or(log::state_key(range, bucket));
        let known = state.bells.entry(key.clone()).or_default();
        let bell = known.upgrade().unwrap_or_else(|| {
            let bell = Arc::new(Running::start(tail.shared.clone().ring_at(key.clone())));
            *known = Arc::downgrade(&bell);
            bell
        });
        drop(state);
        Seat { tail, id, woken, bell: Some((key, bell)) }
    }

    fn tail(
        self: &Arc<Self>,
        router: &Router,
        (range, bucket): (&Arc<Range>, &Known),
        place: Place,
        terms: Terms,
    ) -> Arc<Tail> {
        let id = (bucket.id, range.start.clone(), range.epoch);
        // Dropping a tail takes the lock, so this outlives that.
        let old;
        let mut all = self.0.lock();
        old = all.get(&id).and_then(Weak::upgrade);
        if let Some(tail) = old.as_ref().filter(|it| !it.shared.state.lock().has_ended) {
            return tail.clone();
        }
        let (seats, bells, hurry) = Default::default();
        let state =
            State { place, last: None, terms, seats, last_seat: 0, bells, has_ended: false };
        let (range, bucket) = (range.clone(), bucket.clone());
        let shared = Arc::new(Shared { range, bucket, state: Mutex::new(state), hurry });
        // It outlives the request, and its reads are still those of the bucket's tenant.
        let context = RequestContext { tenant: router.context.tenant, ..RequestContext::default() };
        let _task = Running::start(shared.clone().run(Router { context, ..router.clone() }));
        let tail = Arc::new(Tail { all: self.clone(), id: id.clone(), shared, _task });
        all.insert(id, Arc::downgrade(&tail));
        tail
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        let mut all = self.all.0.lock();
        if all.get(&self.id).is_some_and(|it| it.strong_count() == 0) {
            all.remove(&self.id);
        }
    }
}

impl Shared {
    async fn run(self: Arc<Self>, router: Router) {
        let ended = self.follow(&router).await;
        let mut state = self.state.lock();
        (state.has_ended, state.last) = (true, None);
        state.seats.values_mut().for_each(|it| it.wake(ended.clone()));
    }

    /// Fails if the shard cannot report changes, since watchers would then do nothing but read.
    async fn follow(&self, router: &Router) -> Result<()> {
        let (log, mut waiter) = ((&self.range, &self.bucket), Waiter::default());
        let (mut is_quiet, mut has_more) = (true, false);
        loop {
            if is_quiet {
                waiter.follow(&self.range, log::state_key(&self.range, &self.bucket));
                tokio::select! {
                    biased;
                    changed = waiter.changed() => changed?,
                    () = self.hurry.notified() => {}
                }
            } else if !has_more {
                // The shard would otherwise report each write.
                waiter = Waiter::default();
                let _ = timeout(REST, self.hurry.notified()).await;
            }
            let place = self.state.lock().place;
            // A tail that waits has no need of this room.
            let read = Box::pin(self.range.shard.unless_unreached(
                true,
                log::fetch(router, log, place.number, READ_LIMITS, router.retry()),
            ));
            let Ok(Some(Some(fetched))) = read.await else { return Ok(()) };
            if fetched.went_back(place) || place.number < fetched.state.feed_start {
                return Ok(());
            }
            is_quiet = fetched.entries.is_empty();
            has_more = place.number + (fetched.entries.len() as u64) < fetched.state.feed_end;
            self.state.lock().hand_out(fetched);
        }
    }

    /// Also rings when it may have missed a write.
    async fn ring_at(self: Arc<Self>, key: Bytes) {
        let mut waiter = Waiter::default();
        loop {
            waiter.follow(&self.range, key.clone());
            match waiter.changed().await {
                Ok(()) => self.hurry.notify_one(),
                Err(_) => sleep(REST).await,
            }
        }
    }
}

impl State {
    /// The last read, and how many of its entries come before `number`, if it has that entry.
    fn last_from(&self, number: u64) -> Option<(&Fetched, usize)> {
        let last = self.last.as_ref()?;
        let ahead = self.place.number.checked_sub(number).filter(|it| *it > 0)?;
        Some((last, last.entries.len().checked_sub(usize::try_from(ahead).ok()?)?))
    }

    /// `fetched` was read from [`Self::place`].
    fn hand_out(&mut self, fetched: Fetched) {
        let (start, count) = (self.place.number, fetched.entries.len());
        let passed = fetched.passed_at(count).unwrap_or(self.place.passed);
        self.place = Place { number: start + count as u64, passed };
        let mut names = Vec::from_iter(fetched.entries.iter().map(|it| &*it.name));
        names.sort_unstable();
        let terms = Terms::from(&fetched.state);
        for sitter in self.seats.values_mut().filter(|it| it.wake.is_some()) {
            let prefix = &*sitter.prefix;
            let first = names.get(names.partition_point(|name| *name < prefix));
            let skipped = sitter.place.number - start;
            if sitter.terms != terms {
                sitter.wake(Ok(()));
            } else if skipped == 0 && !first.is_some_and(|name| name.starts_with(prefix)) {
                sitter.place = self.place;
            } else if skipped < count as u64 {
                sitter.pass(&fetched, skipped as usize);
            }
        }
        (self.last, self.terms) = ((count > 0).then_some(fetched), terms);
    }
}

impl Sitter {
    fn wake(&mut self, result: Result<()>) {
        // Its watcher may have gone.
        let _ = self.wake.take().map(|it| it.send(result));
    }

    /// Goes through the entries after the first `skipped`, up to one that is under its prefix.
    fn pass(&mut self, fetched: &Fetched, skipped: usize) {
        let (own, found) = (self.place.passed, fetched.passed_at(skipped));
        if own != 0 && found.is_some_and(|it| it != own) || self.terms != (&fetched.state).into() {
            return self.wake(Ok(()));
        }
        let rest = fetched.entries.range(skipped..);
        let others = rest.take_while(|it| !it.name.starts_with(&self.prefix)).count();
        let passed = fetched.passed_at(skipped + others).unwrap_or(own);
        self.place = Place { number: self.place.number + others as u64, passed };
        if skipped + others < fetched.entries.len() {
            self.wake(Ok(()));
        }
    }
}

impl Seat {
    /// What one holds besides its prefix, even if it has the tail and the bell to itself.
    pub(super) const BYTES: u64 = 2 * Waiter::BYTES + 1024;

    /// Returns when its watcher is to [leave](Self::leave) and read. It is safe to cancel.
    pub(super) async fn woken(&mut self) -> Result<()> {
        (&mut self.woken).await.unwrap_or(Ok(()))
    }

    /// Where it has been moved to, and whether its watcher has been woken.
    pub(super) fn place(&self) -> (Place, bool) {
        let sitter = &self.tail.shared.state.lock().seats[&self.id];
        (sitter.place, sitter.wake.is_none())
    }

    /// What a read of up to `limit` entries from `number` found, if the tail still has that.
    pub(super) fn leave(self, number: u64, limit: u32) -> Option<Fetched> {
        let state = self.tail.shared.state.lock();
        let (last, skipped) = state.last_from(number)?;
        let entries = last.entries.range(skipped..).take(limit as usize).cloned().collect();
        Some(Fetched { state: last.state, passed: last.passed_at(skipped), entries })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut state = self.tail.shared.state.lock();
        state.seats.remove(&self.id);
        if let Some((key, bell)) = self.bell.take()
            && Arc::into_inner(bell).is_some()
        {
            state.bells.remove(&key);
        }
    }
}

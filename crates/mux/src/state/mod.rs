//! One connection's state, shared by its driver and its streams under one lock.
//!
//! Nothing slow happens under that lock: no I/O, no cryptography, no copying of blocks, and no
//! waking of tasks. [`calls`] has what streams ask of it, and [`turn`] what the driver does.

mod admission;
mod calls;
mod entry;
mod liveness;
mod look;
mod turn;
mod window;

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_wire::{Balance, Code, Side, StreamId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

use self::admission::{Allowance, Slots};
use self::entry::Entry;
use self::liveness::Liveness;
use self::window::Bounds;
use crate::budget::{Account, Block, Budget, Class, PAGE_BYTES, QueueEntry};
use crate::{Config, Error, Loss, Repeatable};

type Wire = keelhaul_wire::Connection<Block>;

/// The largest window for a stream that is slow, in blocks: a stripe of 1 MiB, and some to read while
/// the next is on its way.
const BURST_WINDOW: u64 = 72;

/// It is given only while so many times as much is free, since it makes the stream no faster.
const SPARE_FOR_BURST: u64 = 48;

/// A connection's state, and the few things about it that need no lock.
#[derive(Debug)]
pub(crate) struct Shared {
    state: Mutex<State>,
    pub(crate) account: Account,
    /// For streams that the application knows to be small.
    pub(crate) small_account: Account,
    /// A client's unused slots. Callers wait here in order.
    pub(crate) slots: Arc<Semaphore>,
    /// Those that are only for small operations.
    pub(crate) reserved_slots: Arc<Semaphore>,
    /// Signalled when the connection is lost, and when a client gets GOAWAY.
    pub(crate) on_loss: Arc<Notify>,
}

#[derive(Debug)]
pub(crate) struct State {
    wire: Wire,
    config: Config,
    account: Account,
    /// Boxed, because half of a table's places may be empty.
    streams: FxHashMap<StreamId, Box<Entry>>,
    role: Role,
    liveness: Liveness,

    /// Streams waiting for a page from the reserve, each at most once, and their place in line.
    starving: VecDeque<StreamId>,
    ticket: Option<QueueEntry>,
    wake_list: Arc<WakeList>,
    swept_at: Instant,
    /// The budget's count of refusals at the last sweep.
    refusals: u64,

    /// What the peer said in its GOAWAY.
    farewell: Option<Loss>,
    loss: Option<Loss>,
    driver: Option<Waker>,
    /// To be woken once the lock is released.
    wakes: Vec<Waker>,
}

#[derive(Debug)]
enum Role {
    Client {
        slots: Arc<Semaphore>,
        reserved_slots: Arc<Semaphore>,
        on_loss: Arc<Notify>,
        callers: u32,
        is_leaving: bool,
    },
    Server {
        slots: Slots,
        allowance: Allowance,
    },
}

/// How short of memory the process has been since the last sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shortage {
    None,
    /// Someone got less surplus than they asked for.
    Surplus,
    /// Someone is waiting for what they cannot do without.
    Reserve,
}

impl Shortage {
    /// For how many sweeps credit may lie idle. The first sweep may come at once, so two is the
    /// least that gives a sender any time.
    fn idle_sweeps_allowed(self) -> u8 {
        if self == Self::None { 8 } else { 2 }
    }
}

impl Shared {
    pub(crate) fn new(side: Side, budget: &Budget, tenant: &str, config: Config) -> Arc<Self> {
        let [account, small_account] =
            [Class::Ordinary, Class::Small].map(|class| budget.account_of(tenant, class));
        let (slots, on_loss) = (Arc::new(Semaphore::new(0)), Arc::new(Notify::new()));
        let reserved_slots = Arc::new(Semaphore::new(0));
        let role = match side {
            Side::Client => Role::Client {
                slots: slots.clone(),
                reserved_slots: reserved_slots.clone(),
                on_loss: on_loss.clone(),
                callers: 0,
                is_leaving: false,
            },
            Side::Server => Role::Server {
                slots: Slots::new(&account, &config),
                allowance: Allowance::new(&account, &config),
            },
        };
        let now = Instant::now();
        let mut state = State {
            wire: Wire::new(side),
            config,
            account: account.clone(),
            streams: FxHashMap::default(),
            role,
            liveness: Liveness::new(now),
            starving: VecDeque::new(),
            ticket: None,
            wake_list: Arc::default(),
            swept_at: now,
            refusals: budget.refusals(),
            farewell: None,
            loss: None,
            driver: None,
            wakes: Vec::new(),
        };
        // Measures the round trip while the connection is still quiet.
        state.ping(now);
        Arc::new(Self {
            state: Mutex::new(state),
            account,
            small_account,
            slots,
            reserved_slots,
            on_loss,
        })
    }

    /// Runs `action` under the lock, and then wakes whoever it has news for.
    pub(crate) fn with<T>(&self, action: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = action(&mut state);
        match state.wakes.len() {
            0 => {}
            1 => {
                let waker = state.wakes.pop();
                drop(state);
                waker.into_iter().for_each(Waker::wake);
            }
            _ => {
                let wakes = mem::take(&mut state.wakes);
                drop(state);
                wakes.into_iter().for_each(Waker::wake);
            }
        }
        result
    }

    /// Ends the connection and every stream on it. Only the first cause counts.
    pub(crate) fn lose(&self, loss: Loss) {
        self.with(|state| state.lose(loss));
        self.slots.close();
        self.on_loss.notify_waiters();
    }
}

impl State {
    /// Stops new streams; the connection closes when the open ones have ended.
    pub(crate) fn leave(&mut self) {
        match &mut self.role {
            // Its GOAWAY would overtake OPENs that are still queued, so it comes last (T-57).
            Role::Client { is_leaving, .. } => *is_leaving = true,
            Role::Server { .. } => self.wire.go_away(Code::OK, Bytes::new()),
        }
        self.wake_driver();
    }

    /// Lets a server grant so many reserved slots at once.
    pub(crate) fn reserve_slots(&mut self, most: u32) {
        if let Role::Server { slots, .. } = &mut self.role {
            slots.reserved.most = most;
        }
    }

    pub(crate) fn loss(&self) -> Option<Loss> {
        self.loss.clone()
    }

    /// Why no more streams can be opened, if that is so.
    pub(crate) fn refusal(&self) -> Option<Loss> {
        let cause = self.loss.as_ref().or(self.farewell.as_ref()).cloned();
        cause.or_else(|| self.wire.is_going_away().then_some(Loss::Closed))
    }

    pub(crate) fn open_streams(&self) -> usize {
        self.wire.open_streams()
    }

    pub(crate) fn silence(&self) -> Duration {
        self.liveness.silence(Instant::now())
    }

    pub(crate) fn lag(&self, within: Duration) -> Option<Duration> {
        self.liveness.lag(within, Instant::now())
    }

    pub(crate) fn is_cut_off(&self) -> bool {
        self.wire.is_cut_off()
    }

    pub(crate) fn set_cut_off(&mut self, is_cut_off: bool) {
        self.wire.set_cut_off(is_cut_off);
        self.wake_driver();
    }

    pub(crate) fn give_up(&mut self, which: Repeatable) {
        let mut has_closed = false;
        for (&id, entry) in &mut self.streams {
            if entry.repeatable.is_some_and(|it| it <= which) && entry.ending.is_none() {
                has_closed = true;
                entry.end(Error::Lost(Loss::Closed), true, &mut self.wakes);
                self.wire.close(id, Code::CANCELLED, Bytes::new());
            }
        }
        if has_closed {
            self.wake_driver();
        }
    }

    pub(crate) fn balance(&self) -> Balance {
        self.wire.balance()
    }

    fn lose(&mut self, loss: Loss) {
        if self.loss.is_some() {
            return;
        }
        // A peer that said why it was leaving has given a better reason than its closed socket.
        let loss = self.farewell.clone().unwrap_or(loss);
        self.loss = Some(loss.clone());
        let is_client = self.is_client();
        let ids: Vec<_> = self.streams.keys().copied().collect();
        for id in ids {
            let error = match is_client && self.wire.is_unprocessed(id) {
                true => Error::Unsent(loss.clone()),
                false => Error::Lost(loss.clone()),
            };
            self.wire.abandon(id);
            self.end_stream(id, error);
        }
        self.ticket = None;
        if let Role::Server { slots, allowance } = &mut self.role {
            slots.close();
            allowance.close();
        }
        self.wake_driver();
    }

    /// Records how a stream ended. A client may still read what came before; on a server, a body
    /// that was cut off is of no use.
    fn end_stream(&mut self, id: StreamId, ending: Error) {
        let keep_unread = self.is_client();
        if let Some(entry) = self.streams.get_mut(&id) {
            entry.end(ending, keep_unread, &mut self.wakes);
        }
        self.retire(id);
    }

    /// Forgets a stream, and frees its slot, once both its work and its frames are done (T-14).
    fn retire(&mut self, id: StreamId) {
        if self.streams.get(&id).is_some_and(|entry| entry.holders == 0) && !self.wire.is_open(id) {
            let is_reserved = self.streams.remove(&id).is_some_and(|entry| entry.is_reserved);
            if let Role::Server { slots, .. } = &mut self.role {
                slots.vacate(is_reserved);
                self.wake_driver();
            }
        }
    }

    /// Gives a stream the credit that it is due, and arranges to do so again.
    fn renew(&mut self, id: StreamId) {
        let bounds = self.bounds();
        let Some(entry) = self.streams.get_mut(&id) else { return };
        let Some(window) = &mut entry.window else { return };
        let mut granted = window.renew(bounds);
        while let Some(alarm) = window.alarm() {
            let wake_list = &self.wake_list;
            let stream_waker = (entry.stream_waker).get_or_insert_with(|| {
                Arc::new(StreamWaker { id, wake_list: wake_list.clone() }).into()
            });
            if window.account().watch(alarm, stream_waker) {
                break;
            }
            granted += window.renew(bounds);
        }

        // The reserve is only for streams whose reader is waiting, and so will free the page soon.
        // That is why stalled streams cannot use it up, although none has a floor.
        let joins_line =
            window.is_starving() && entry.is_awaited(entry::Interest::Read) && !entry.is_starving;
        if joins_line {
            entry.is_starving = true;
            self.starving.push_back(id);
        }
        if granted > 0 {
            self.wire.grant(id, granted);
        }
        if granted > 0 || joins_line {
            self.wake_driver();
        }
    }

    /// A window of 2 MiB hides the delays within two machines. A download's must cover the read
    /// from storage as well. The rest is for the distance between them, at 400 MB/s.
    fn bounds(&self) -> Bounds {
        let millis = self.liveness.round_trip.map_or(0, |time| time.as_millis().min(1000) as u32);
        let local = if self.is_client() { 256 } else { 128 };
        let largest = (local + 24 * millis).min(self.config.max_window).max(1);
        let first = self.config.first_window.clamp(1, largest);
        let spare = self.account.budget().surplus() / PAGE_BYTES / SPARE_FOR_BURST;
        let burst = (spare.min(BURST_WINDOW) as u32).clamp(first, largest);
        Bounds { first, largest, burst, reads_in_bursts: self.is_client() }
    }

    fn ping(&mut self, now: Instant) {
        self.wire.ping();
        self.liveness.pinged(now);
    }

    fn is_client(&self) -> bool {
        matches!(self.role, Role::Client { .. })
    }

    fn wake_driver(&mut self) {
        self.wakes.extend(self.driver.take());
    }
}

/// The streams whose pages have been freed. Blocks are dropped anywhere, under other connections'
/// locks too, so this has a lock of its own, under which no other is taken.
#[derive(Debug, Default)]
struct WakeList(Mutex<(Vec<StreamId>, Option<Waker>)>);

impl WakeList {
    fn collect(&self, driver: &Waker) -> Vec<StreamId> {
        let (ids, waker) = &mut *self.0.lock();
        waker.get_or_insert_with(|| driver.clone());
        mem::take(ids)
    }
}

/// Wakes once each time it is set, so the list holds a stream at most once for each renewal.
struct StreamWaker {
    id: StreamId,
    wake_list: Arc<WakeList>,
}

impl Wake for StreamWaker {
    fn wake(self: Arc<Self>) {
        let driver = {
            let (ids, waker) = &mut *self.wake_list.0.lock();
            ids.push(self.id);
            waker.take()
        };
        driver.into_iter().for_each(Waker::wake);
    }
}

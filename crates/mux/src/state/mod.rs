//! One connection's state, shared by its driver and its streams under one lock.
//!
//! Nothing slow happens under that lock: no I/O, no cryptography, no copying of blocks, and no
//! waking of tasks. This file has what concerns the whole connection, [`frames`] has what the driver
//! does, and [`StreamState`] has what concerns one stream.
//!
//! The protocol's rules and the credit policy are `keelhaul-wire`'s. What is here joins them to the
//! budget, and to the tasks that wait.

mod backlog;
mod end;
mod entry;
mod flow;
mod frames;
mod held_back;
mod intake;
mod liveness;
mod pace;
mod pacing;
mod receiver;
mod server;
mod stream;
mod supply;
#[cfg(test)]
mod tests;
mod times;

use std::mem;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_wire::policy::WindowController;
use keelhaul_wire::{Code, Connection, Side, StreamId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use self::backlog::Backlog;
pub(crate) use self::end::Signals;
use self::end::{ClientEnd, End};
use self::entry::{Entry, Interest};
use self::flow::Flow;
pub(crate) use self::frames::Arrival;
pub use self::held_back::Delay;
use self::liveness::Liveness;
use self::pace::Pace;
use self::receiver::Receiver;
use self::server::ServerEnd;
pub(crate) use self::stream::StreamState;
use self::supply::Supply;
use self::times::Times;
use crate::budget::{Account, Block, Budget, Charge, Class, OwnPage};
use crate::{Config, Credit, Error, Loss, Open, StreamSnapshot};

/// A connection's state, and its accounts, which need no lock.
#[derive(Debug)]
pub(crate) struct Shared {
    state: Mutex<State>,
    pub(crate) account: Account,
    /// For streams that the application knows to be small.
    pub(crate) small_account: Account,
}

#[derive(Debug)]
pub(crate) struct State {
    wire: End,
    /// Boxed, because half of a table's buckets may be empty.
    streams: FxHashMap<StreamId, Box<Entry>>,
    supply: Supply,
    backlog: Backlog,
    pub(crate) liveness: Liveness,
    flow: Flow,
    pub(crate) times: Times,
    /// `None` unless this end paces bulk.
    pub(crate) pace: Option<Box<Pace>>,
    /// Since when blocks that have credit have been waiting to leave.
    queued_since: Option<Instant>,
    ticked_at: Instant,
    /// See [`Probe::set_held`](crate::Probe::set_held).
    is_held: bool,
    /// What the peer said in its GOAWAY.
    peer_goaway: Option<Loss>,
    loss: Option<Loss>,
    wakers: Wakers,
}

/// The tasks that there is news for, or may be.
#[derive(Debug, Default)]
struct Wakers {
    /// Set while the driver waits.
    driver: Option<Waker>,
    /// To be woken once the lock is released.
    due: Vec<Waker>,
}

impl Wakers {
    fn wake_driver(&mut self) {
        self.due.extend(self.driver.take());
    }
}

impl Shared {
    pub(crate) fn client(budget: &Budget, config: &Config, signals: Arc<Signals>) -> Arc<Self> {
        Self::new(budget, "", config, None, |_| End::Client(ClientEnd::new(signals)))
    }

    /// It may grant `reserved_slots` for small operations, beside its ordinary ones.
    pub(crate) fn server(
        budget: &Budget,
        tenant: &str,
        config: &Config,
        reserved_slots: u32,
        own_page: Option<Arc<OwnPage>>,
    ) -> Arc<Self> {
        let end = |account: &Account| End::Server(ServerEnd::new(account, config, reserved_slots));
        Self::new(budget, tenant, config, own_page, end)
    }

    fn new(
        budget: &Budget,
        tenant: &str,
        config: &Config,
        own_page: Option<Arc<OwnPage>>,
        end: impl FnOnce(&Account) -> End,
    ) -> Arc<Self> {
        let [account, small_account] = [Class::Ordinary, Class::Small]
            .map(|class| budget.account_of(tenant, class, own_page.clone()));
        let (wire, now) = (end(&account), Instant::now());
        let mut state = State {
            supply: Supply::new(wire.side(), account.clone(), config),
            backlog: Backlog::new(config),
            wire,
            streams: FxHashMap::default(),
            liveness: Liveness::new(config, now),
            flow: Flow::new(now),
            times: Times::default(),
            pace: None,
            queued_since: None,
            ticked_at: now,
            is_held: false,
            peer_goaway: None,
            loss: None,
            wakers: Wakers::default(),
        };
        // Measures the round trip while the connection is still quiet.
        state.ping(now);
        Arc::new(Self { state: Mutex::new(state), account, small_account })
    }

    /// Runs `action` under the lock, and then wakes whoever it has news for.
    pub(crate) fn with<T>(&self, action: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = action(&mut state);
        match state.wakers.due.len() {
            0 => {}
            1 => {
                let waker = state.wakers.due.pop();
                drop(state);
                waker.into_iter().for_each(Waker::wake);
            }
            _ => {
                let wakers = mem::take(&mut state.wakers.due);
                drop(state);
                wakers.into_iter().for_each(Waker::wake);
            }
        }
        result
    }

    /// The same, for a stream that the caller holds.
    pub(crate) fn with_stream<T>(
        &self,
        id: StreamId,
        action: impl FnOnce(&mut StreamState) -> T,
    ) -> T {
        self.with(|state| action(&mut state.held_stream(id)))
    }

    /// Ends the connection and every stream on it. Only the first cause counts.
    pub(crate) fn lose(&self, loss: Loss) {
        let signals = self.with(|state| {
            state.lose(loss);
            let End::Client(client) = &state.wire else { return None };
            Some(client.signals.clone())
        });
        signals.inspect(|signals| signals.close());
    }
}

impl State {
    /// The state machine, to read.
    pub(crate) fn wire(&self) -> &Connection<Block> {
        &self.wire
    }

    pub(crate) fn loss(&self) -> Option<Loss> {
        self.loss.clone()
    }

    /// Why no more streams can be opened, if that is so.
    pub(crate) fn refusal(&self) -> Option<Loss> {
        let cause = self.loss.as_ref().or(self.peer_goaway.as_ref()).cloned();
        cause.or_else(|| self.wire.is_going_away().then_some(Loss::Closed))
    }

    /// Opens a stream on a client, for which the caller has a slot.
    pub(crate) fn open(
        &mut self,
        open: Open,
        is_reserved: bool,
        charge: Charge,
    ) -> Result<StreamId, Error> {
        if let Some(loss) = self.refusal() {
            return Err(Error::Unsent(loss));
        }
        let id = match &mut self.wire {
            End::Client(client) if is_reserved => client.wire.open_reserved(open.request),
            End::Client(client) => client.wire.open(open.request),
            End::Server(_) => None,
        };
        let id = id.ok_or(Error::Unsent(Loss::Closed))?;
        if open.end.is_none() {
            self.wire.mark_bulk(id);
        }
        let following = |limit| {
            let first =
                self.supply.bounds().first_among(self.streams.len(), self.supply.lone_window);
            let window = WindowController::following(first).limited(limit);
            Receiver::new(self.supply.account.child().empty_lease(), window)
        };
        let receiver = match open.credit {
            Credit::None => None,
            Credit::Window => Some(following(u32::MAX)),
            Credit::Within(blocks) => Some(following(blocks)),
            Credit::Exactly(lease) => {
                self.wire.grant(id, lease.pages());
                Some(Receiver::new(lease, WindowController::fixed()))
            }
        };
        self.streams.insert(id, Entry::new(receiver, is_reserved, 1, Some(charge)));
        self.held_stream(id).start(open.body, open.end);
        Ok(id)
    }

    /// Counts a client's callers that start or stop waiting for a slot, and returns how many there are.
    pub(crate) fn count_callers(&mut self, change: i32) -> u32 {
        let End::Client(client) = &mut self.wire else { return 0 };
        client.callers = client.callers.saturating_add_signed(change);
        if change > 0 {
            self.wakers.wake_driver();
        }
        client.callers
    }

    /// The bytes of its last second or two, if its blocks are moving now.
    pub(crate) fn moving_bytes(&self, now: Instant) -> Option<u64> {
        self.flow.recent_bytes(self.liveness.slack(), now).filter(|_| self.liveness.is_talking(now))
    }

    pub(crate) fn moved_at(&self) -> Option<Instant> {
        self.flow.moved_at
    }

    pub(crate) fn turn_wait(&self) -> Option<Duration> {
        self.flow.turn_wait(Instant::now())
    }

    /// See [`Connection::give_up`](crate::Connection::give_up).
    pub(crate) fn give_up(&mut self) {
        for (&id, entry) in &mut self.streams {
            if entry.is_repeatable && entry.ending.is_none() {
                entry.end(Error::Lost(Loss::Closed), true, &mut self.wakers.due);
                self.wire.close(id, Code::MOVING, Bytes::new());
                self.wakers.wake_driver();
            }
        }
    }

    /// Stops new streams; the connection closes when the open ones have ended.
    pub(crate) fn leave(&mut self) {
        match &mut self.wire {
            // Its GOAWAY would overtake OPENs that are still queued, so it comes last (T-57).
            End::Client(client) => client.is_leaving = true,
            End::Server(server) => server.wire.go_away(Code::OK, Bytes::new()),
        }
        self.wakers.wake_driver();
    }

    pub(crate) fn set_cut_off(&mut self, is_cut_off: bool) {
        if let End::Server(server) = &mut self.wire {
            server.wire.set_cut_off(is_cut_off);
            self.wakers.wake_driver();
        }
    }

    pub(crate) fn set_held(&mut self, is_held: bool) {
        if mem::replace(&mut self.is_held, is_held) && !is_held {
            for entry in self.streams.values_mut() {
                entry.wake(Interest::Read, &mut self.wakers.due);
                entry.wake(Interest::Write, &mut self.wakers.due);
            }
        }
    }

    /// The streams that have a label, unless the connection has ended.
    pub(crate) fn snapshot(&self) -> Option<Vec<StreamSnapshot>> {
        let streams = self.streams.iter().filter_map(|(id, entry)| entry.snapshot(*id, &self.wire));
        self.loss.is_none().then(|| streams.collect())
    }

    /// One of the stream's holders has let go.
    pub(crate) fn release(&mut self, id: StreamId) {
        let holders = &mut self.held_stream(id).entry.holders;
        *holders = holders.checked_sub(1).expect("each holder lets go once");
        self.retire(id);
        if let (Some(_), End::Server(server)) = (&self.loss, &mut self.wire) {
            server.close();
        }
    }

    pub(crate) fn held_stream(&mut self, id: StreamId) -> StreamState<'_> {
        self.stream(id).expect("an entry lasts as long as its holders")
    }

    pub(crate) fn stream(&mut self, id: StreamId) -> Option<StreamState<'_>> {
        let is_held = self.is_held;
        let Self { wire, streams, supply, backlog, flow, wakers, .. } = self;
        let (neighbours, entry) = (streams.len(), streams.get_mut(&id)?);
        Some(StreamState { id, entry, wire, supply, backlog, flow, neighbours, is_held, wakers })
    }

    fn lose(&mut self, loss: Loss) {
        if self.loss.is_some() {
            return;
        }
        // A peer that said why it was leaving has given a better reason than its closed socket.
        let loss = self.peer_goaway.clone().unwrap_or(loss);
        self.loss = Some(loss.clone());
        let ids: Vec<_> = self.streams.keys().copied().collect();
        for id in ids {
            let error = match &self.wire {
                End::Client(client) if client.wire.is_unprocessed(id) => {
                    Error::Unsent(loss.clone())
                }
                _ => Error::Lost(loss.clone()),
            };
            self.wire.abandon(id);
            self.end_stream(id, error);
        }
        (self.supply.queue_entry, self.supply.intake) = (None, None);
        self.end_pacing();
        if let End::Server(server) = &mut self.wire {
            server.close();
        }
        self.wakers.wake_driver();
    }

    /// Records how a stream ended. A client may still read what came before; on a server, a body
    /// that was cut off is of no use.
    fn end_stream(&mut self, id: StreamId, ending: Error) {
        let keep_unread = self.wire.side() == Side::Client;
        if let Some(entry) = self.streams.get_mut(&id) {
            entry.end(ending, keep_unread, &mut self.wakers.due);
        }
        self.retire(id);
    }

    /// Forgets a stream, and frees its slot, once both its work and its frames are done (T-14).
    fn retire(&mut self, id: StreamId) {
        if self.streams.get(&id).is_some_and(|entry| entry.holders == 0) && !self.wire.is_open(id) {
            let is_reserved = self.streams.remove(&id).is_some_and(|entry| entry.is_reserved);
            self.backlog.forget(id);
            if let End::Server(server) = &mut self.wire {
                server.slots.vacate(is_reserved);
                self.wakers.wake_driver();
            }
        }
    }

    fn ping(&mut self, now: Instant) {
        self.wire.ping();
        self.liveness.pinged(now);
    }
}

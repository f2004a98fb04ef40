//! The connection after its handshake: what the application may ask of it at either end.
//!
//! [`client`] and [`server`] have what only one end may ask, [`receive`] has what the peer may ask,
//! [`transmit`] what is written when, and [`hold`] what waits for the network.

mod client;
mod hold;
mod receive;
mod server;
mod transmit;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;

pub use self::client::ClientConnection;
use self::hold::Hold;
pub use self::receive::Event;
pub use self::server::ServerConnection;
use crate::credit::Reclaim;
use crate::schedule::Scheduler;
use crate::stream::{Last, Stream};
use crate::{Balance, Code, MAX_MESSAGE, MAX_NOTE, StreamId};

/// How many frames that make no progress a peer may send between two ticks (T-62). An honest
/// peer sends a few for each stream, and earns more with every block, so it never comes close.
const MAX_UNPRODUCTIVE_FRAMES: u32 = 16 * 1024;

/// What each block or new stream adds to that.
const UNPRODUCTIVE_FRAMES_EARNED: u32 = 8;

/// Which end of a connection this is. Only the client opens streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Side {
    /// The end that dialled.
    Client,
    /// The end that listened.
    Server,
}

/// What the two ends of a connection have in common. A [`ClientConnection`] and a
/// [`ServerConnection`] each dereference to it. `B` is a block waiting to be sent.
///
/// Calls about a stream that has ended do nothing, since the peer can end one at any time.
/// Messages that are over their limit are the caller's bug, and panic.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Connection<B> {
    side: Side,
    /// Stream 0 is always here: its upload credit is the opening allowance.
    streams: BTreeMap<StreamId, Box<Stream<B>>>,
    balance: Balance,
    slots: Slots,
    reserved: ReservedSlots,
    pings: Pings,
    cut_off: CutOff,
    /// Streams that may have a control frame due, each at most once.
    control: VecDeque<StreamId>,
    scheduler: Scheduler,
    /// Streams that have been sent a take-back which no PONG has judged yet.
    reclaiming: BTreeSet<StreamId>,
    /// A GOAWAY that is still to be written.
    goaway: Option<(Code, Bytes)>,
    /// Set when either side goes away: no later stream is processed.
    last_stream: Option<StreamId>,
    frame_allowance: u32,
    /// `None` unless this end paces bulk.
    hold: Option<Box<Hold>>,
}

/// Stream slots are credit too, counted by stream number, less the streams in reserved slots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Slots {
    /// The newest stream.
    opened: u32,
    /// The newest stream whose OPEN has been written or read.
    on_wire: u32,
    /// The limit that has been written or read.
    limit: u32,
    /// The limit that the server has decided on, or that the client would like.
    target: u32,
    /// The last limit that the client asked for.
    asked: u32,
    /// How many the client has given up.
    returned: u32,
    is_reclaim_due: bool,
    return_due: Option<u32>,
}

/// Slots that are counted apart, so that a client can keep them for small operations (T-19).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct ReservedSlots {
    used: u32,
    /// The limit that has been written or read.
    limit: u32,
    /// The limit that the server has decided on.
    target: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Pings {
    due: bool,
    sent: u64,
    answered: u64,
    /// Only the peer's latest ping is answered (T-51).
    to_answer: Option<u64>,
}

/// Whether the server is cut off from what it needs for its work (T-53).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct CutOff {
    now: bool,
    /// What has been written or read.
    on_wire: bool,
}

impl<B> Connection<B> {
    fn new(side: Side) -> Self {
        Self {
            side,
            streams: BTreeMap::from([(StreamId::CONNECTION, Box::new(Stream::new()))]),
            balance: Balance::default(),
            slots: Slots::default(),
            reserved: ReservedSlots::default(),
            pings: Pings::default(),
            cut_off: CutOff::default(),
            control: VecDeque::new(),
            reclaiming: BTreeSet::new(),
            scheduler: Scheduler::default(),
            goaway: None,
            last_stream: None,
            frame_allowance: MAX_UNPRODUCTIVE_FRAMES,
            hold: None,
        }
    }

    /// Sends a note, in place of any that has not left yet.
    pub fn send_note(&mut self, id: StreamId, note: Bytes) {
        assert!(note.len() <= MAX_NOTE);
        self.change(id, |stream| stream.note = Some(Box::new(note)));
    }

    /// Queues a block, which must not be empty. Returns false if the body has ended.
    pub fn send(&mut self, id: StreamId, checksum: u32, block: B) -> bool {
        let accepted = self.change(id, |stream| {
            stream.expected = stream.expected.saturating_sub(1);
            stream.is_shed &= !stream.blocks.is_empty();
            stream.accepts_blocks().then(|| stream.blocks.push_back((checksum, block)))
        });
        accepted.flatten().is_some()
    }

    /// Says that `blocks` more would be queued, given the credit. Returns whether that is more
    /// than there is, so that a frame may be due.
    pub fn expect(&mut self, id: StreamId, blocks: u32) -> bool {
        let short = self.change(id, |stream| {
            stream.expected = blocks;
            stream.blocks.len() as u64 + u64::from(blocks) > stream.credit()
        });
        short.unwrap_or(false)
    }

    /// Has the blocks that are queued count as having no credit, because the socket is too slow for
    /// them. They still leave if it gets to them before they are [retracted](Self::retract).
    pub fn shed(&mut self, id: StreamId) {
        self.streams.entry(id).and_modify(|stream| stream.is_shed = true);
    }

    /// Whether some of the stream's queued blocks have no credit.
    pub fn is_stranded(&self, id: StreamId) -> bool {
        self.streams.get(&id).is_some_and(|stream| stream.is_stranded())
    }

    /// Takes back the queued blocks that there is no credit for.
    pub fn retract(&mut self, id: StreamId) -> impl Iterator<Item = B> + use<B> {
        let uncovered = self.change(id, |stream| {
            // With the last frame queued, a shorter body would pass for the whole.
            let kept = if stream.accepts_blocks() { stream.covered() } else { stream.blocks.len() };
            stream.blocks.split_off(kept)
        });
        uncovered.into_iter().flatten().map(|(_, block)| block)
    }

    /// Ends a stream. [`Code::OK`] follows the queued blocks; any other code drops them, along
    /// with an end mark that has not left (T-17). Only the first call counts.
    ///
    /// No more blocks will be reported, so the memory behind its credit is free at once.
    pub fn close(&mut self, id: StreamId, code: Code, payload: Bytes) {
        assert!(id != StreamId::CONNECTION && payload.len() <= MAX_MESSAGE);
        let inflow = self.change(id, |stream| {
            if !stream.is_closing() {
                if code != Code::OK {
                    stream.blocks.clear();
                }
                stream.expected = 0;
                stream.last = Some(Last::Close(code, payload));
            }
            stream.inflow.take()
        });
        self.balance.close_inflow(inflow.flatten());
    }

    /// If a stream's CLOSE waits behind blocks that lack credit, drops its blocks, and closes with
    /// the error `code` instead. Returns whether it did.
    pub fn give_up_stranded(&mut self, id: StreamId, code: Code) -> bool {
        assert!(code != Code::OK, "a body that has lost blocks must not pass for whole");
        let gives_up = self.streams.get(&id).is_some_and(|it| it.is_closing() && it.is_stranded());
        if gives_up {
            self.change(id, |stream| {
                stream.blocks.clear();
                stream.last = Some(Last::Close(code, Bytes::new()));
            });
        }
        gives_up
    }

    /// Forgets a stream and its queued blocks without telling the peer, because the connection
    /// has been lost.
    pub fn abandon(&mut self, id: StreamId) {
        assert!(id != StreamId::CONNECTION);
        self.remove(id);
    }

    /// Lets the peer send `blocks` more, for which the caller has memory. On
    /// [`StreamId::CONNECTION`], a server adds to the opening allowance.
    pub fn grant(&mut self, id: StreamId, blocks: u32) {
        if self.withhold(id, blocks) {
            return;
        }
        self.change(id, |stream| {
            stream.inflow.as_mut().map(|flow| flow.unannounced += u64::from(blocks))
        });
    }

    /// Frees the memory of a stream's queue, if that is empty.
    pub fn shrink(&mut self, id: StreamId) {
        if let Some(stream) = self.streams.get_mut(&id).filter(|it| it.blocks.is_empty()) {
            stream.blocks.shrink_to_fit();
        }
    }

    /// Asks for a stream's unspent credit back, and pings to find out whether it came (T-25).
    pub fn reclaim(&mut self, id: StreamId) {
        let asked = self.change(id, |stream| {
            let flow = stream.inflow.as_mut().filter(|flow| flow.reclaim == Reclaim::None);
            flow.map(|flow| flow.reclaim = Reclaim::Due)
        });
        self.pings.due |= asked.flatten().is_some();
    }

    /// Asks the peer for a sign of life.
    pub fn ping(&mut self) {
        self.pings.due = true;
    }

    /// Whether the server says that it is cut off.
    pub fn is_cut_off(&self) -> bool {
        self.cut_off.now
    }

    /// Stops new streams, and tells the peer why (T-55).
    pub fn go_away(&mut self, code: Code, payload: Bytes) {
        assert!(payload.len() <= MAX_MESSAGE);
        self.last_stream.get_or_insert(StreamId(self.slots.opened));
        self.goaway = Some((code, payload));
    }

    /// Notes that a [`TICK`](crate::policy::TICK) has passed, which renews the peer's right to send idle frames.
    pub fn tick(&mut self) {
        self.release_overdue_credit();
        self.frame_allowance = MAX_UNPRODUCTIVE_FRAMES;
    }

    /// Which end this is.
    pub fn side(&self) -> Side {
        self.side
    }

    /// Whether the stream's last frame is still to be written or read.
    pub fn is_open(&self, id: StreamId) -> bool {
        self.streams.contains_key(&id)
    }

    /// How many streams are open.
    pub fn open_streams(&self) -> usize {
        self.streams.len() - 1
    }

    /// How many streams are waiting for the socket.
    pub fn sending_streams(&self) -> usize {
        self.scheduler.len()
    }

    /// The stream that was opened last.
    pub fn newest(&self) -> StreamId {
        StreamId(self.slots.opened)
    }

    /// Whether either side has decided to go away.
    pub fn is_going_away(&self) -> bool {
        self.last_stream.is_some()
    }

    /// Whether a ping is due or unanswered.
    pub fn is_pinging(&self) -> bool {
        self.pings.due || self.pings.answered < self.pings.sent
    }

    /// Slots that are granted and not yet used.
    pub fn spare_slots(&self) -> u32 {
        let limit = if self.side == Side::Server { self.slots.target } else { self.slots.limit };
        limit - self.used_slots()
    }

    /// How many ordinary slots have had a stream, or have been given up.
    pub fn used_slots(&self) -> u32 {
        self.slots.opened - self.reserved.used + self.slots.returned
    }

    /// Reserved slots that are granted and not yet used.
    pub fn spare_reserved_slots(&self) -> u32 {
        self.reserved.target.max(self.reserved.limit) - self.reserved.used
    }

    /// How many blocks the stream may send, queued ones included.
    pub fn credit(&self, id: StreamId) -> u64 {
        self.streams.get(&id).map_or(0, |stream| stream.credit())
    }

    /// How many of the stream's blocks are waiting to leave.
    pub fn queued(&self, id: StreamId) -> u32 {
        self.streams.get(&id).map_or(0, |stream| stream.blocks.len() as u32)
    }

    /// How many more blocks may be reported for the stream: what memory must stand behind.
    pub fn promised(&self, id: StreamId) -> u64 {
        let flow = self.streams.get(&id).and_then(|stream| stream.inflow.as_ref());
        flow.map_or(0, |flow| flow.window.available() + flow.unannounced + flow.withheld)
    }

    /// The connection's own windows.
    pub fn balance(&self) -> Balance {
        self.balance
    }

    /// Changes a stream, if it is still open, and queues it for whatever is then due.
    fn change<T>(&mut self, id: StreamId, change: impl FnOnce(&mut Stream<B>) -> T) -> Option<T> {
        let stream = self.streams.get_mut(&id)?;
        let result = change(stream);
        if !stream.in_control_queue {
            stream.in_control_queue = true;
            self.control.push_back(id);
        }
        if !stream.is_scheduled && stream.can_send() {
            stream.is_scheduled = true;
            self.scheduler.join(id, stream.sent(), stream.is_bulk);
        }
        Some(result)
    }

    fn remove(&mut self, id: StreamId) -> Option<Box<Stream<B>>> {
        self.reclaiming.remove(&id);
        self.streams.remove(&id)
    }

    fn note_progress(&mut self) {
        self.frame_allowance =
            (self.frame_allowance + UNPRODUCTIVE_FRAMES_EARNED).min(MAX_UNPRODUCTIVE_FRAMES);
    }
}

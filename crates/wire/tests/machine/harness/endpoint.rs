//! The real state machine under an application that keeps books of its own.
//!
//! The application knows only what the machine's events tell it, as `mux` does. Whenever its books
//! and the machine's ledger disagree, or the two ends do, that is a [`Fault`].

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use keelhaul_wire::{
    ClientConnection, Code, Connection, Event, ServerConnection, Side, StreamId, Violation,
};

pub(crate) type Frame = keelhaul_wire::Frame<Vec<u8>>;

pub(crate) const ALLOWANCE: StreamId = StreamId::CONNECTION;

/// Either end, for tests that treat the two alike.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum End {
    Client(ClientConnection<Vec<u8>>),
    Server(ServerConnection<Vec<u8>>),
}

impl End {
    pub(crate) fn new(side: Side) -> Self {
        match side {
            Side::Client => Self::Client(ClientConnection::default()),
            Side::Server => Self::Server(ServerConnection::default()),
        }
    }
}

impl Deref for End {
    type Target = Connection<Vec<u8>>;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Client(wire) => wire,
            Self::Server(wire) => wire,
        }
    }
}

impl DerefMut for End {
    fn deref_mut(&mut self) -> &mut Self::Target {
        match self {
            Self::Client(wire) => wire,
            Self::Server(wire) => wire,
        }
    }
}

/// Something that must never happen between honest peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Fault {
    /// A frame was refused.
    Violation(Violation),
    /// A stream was closed for ignoring a take-back.
    CreditKept,
    /// Credit and the memory behind it differ. Not even a hostile peer may bring this about.
    Unbacked,
    /// A block was lost, repeated or misplaced, or a short body passed for whole.
    WrongBody,
    /// With nothing in flight, the two ends disagree about credit or about what is open.
    Leak,
    /// With nothing in flight, a sender is waiting and its receiver does not know.
    Deadlock,
}

/// What an application can do. One that makes no sense at the time does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Action {
    /// With credit for the server, and perhaps a whole body of so many blocks.
    Open {
        credit: u8,
        whole: Option<u8>,
    },
    Send(StreamId),
    Grant(StreamId, u8),
    Reclaim(StreamId),
    /// Ends the body: with END on the client, and with a successful answer on the server.
    Finish(StreamId),
    Cancel(StreamId),
    Head(StreamId),
    Note(StreamId),
    Expect(StreamId, u8),
    Retract(StreamId),
    Slots(u8),
    Ping,
    GoAway,
}

/// What the application knows of one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Books {
    /// Pages set aside for the peer's blocks.
    pub(crate) pages: u64,
    /// The peer has asked for credit since the last grant.
    pub(crate) is_wanted: bool,
    pub(crate) has_finished: bool,
    pub(crate) peer_has_finished: bool,
    has_begun: bool,
    sent: u32,
    received: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Endpoint {
    pub(crate) side: Side,
    pub(crate) wire: End,
    /// The streams that the application has not let go of. A server's allowance is among them.
    pub(crate) streams: BTreeMap<StreamId, Books>,
}

impl Endpoint {
    pub(crate) fn new(side: Side) -> Self {
        let allowance = (side == Side::Server).then(|| (ALLOWANCE, Books::default()));
        Self { side, wire: End::new(side), streams: allowance.into_iter().collect() }
    }

    pub(crate) fn act(&mut self, action: Action) {
        match (action, &mut self.wire) {
            (Action::Open { credit, whole }, _) => self.open(credit, whole),
            (Action::Grant(id, blocks), _) => {
                if let Some(books) = self.streams.get_mut(&id).filter(|b| !b.peer_has_finished) {
                    books.pages += u64::from(blocks);
                    books.is_wanted &= blocks == 0;
                    self.wire.grant(id, blocks.into());
                }
            }
            (Action::Reclaim(id), _) if self.streams.contains_key(&id) => self.wire.reclaim(id),
            (Action::Cancel(id), _) if id != ALLOWANCE => {
                self.streams.remove(&id);
                self.wire.close(id, Code::CANCELLED, Bytes::new());
            }
            (Action::Note(id), _) if id != ALLOWANCE => self.wire.send_note(id, "note".into()),
            (Action::Slots(slots), End::Server(wire)) => wire.grant_slots(slots.into()),
            (Action::Slots(callers), End::Client(wire)) => wire.want_slots(callers.into()),
            (Action::Ping, _) => self.wire.ping(),
            (Action::GoAway, End::Server(wire)) => wire.go_away(Code::OK, Bytes::new()),
            (Action::Send(id) | Action::Finish(id) | Action::Head(id), _)
            | (Action::Expect(id, _) | Action::Retract(id), _) => self.act_on_body(id, action),
            _ => {}
        }
    }

    fn open(&mut self, credit: u8, whole: Option<u8>) {
        let End::Client(wire) = &mut self.wire else { return };
        let Some(id) = wire.open("request".into()) else { return };
        self.streams.insert(id, Books::default());
        self.act(Action::Grant(id, credit));
        if let Some(blocks) = whole {
            (0..blocks).for_each(|_| self.act(Action::Send(id)));
            self.act(Action::Finish(id));
        }
    }

    /// Each block carries its number, and a body's last frame says how many there were.
    fn act_on_body(&mut self, id: StreamId, action: Action) {
        let books = self.streams.get_mut(&id).filter(|b| id != ALLOWANCE && !b.has_finished);
        let Some(books) = books else { return };
        let length = Bytes::copy_from_slice(&books.sent.to_be_bytes());
        match (action, &mut self.wire) {
            (Action::Send(_), _) => {
                assert!(self.wire.send(id, books.sent, block(books.sent)));
                books.sent += 1;
                books.has_begun = true;
            }
            (Action::Head(_), End::Server(wire)) if !books.has_begun => {
                books.has_begun = true;
                wire.send_head(id, "head".into());
            }
            (Action::Expect(_, blocks), _) => _ = self.wire.expect(id, blocks.into()),
            (Action::Retract(_), _) => books.sent -= self.wire.retract(id).count() as u32,
            (Action::Finish(_), End::Client(wire)) => {
                books.has_finished = true;
                wire.end(id, length);
            }
            (Action::Finish(_), End::Server(_)) => {
                self.streams.remove(&id);
                self.wire.close(id, Code::OK, length);
            }
            _ => {}
        }
    }

    /// Takes a frame from the peer, and keeps the books even when it finds a fault.
    pub(crate) fn receive(&mut self, frame: Frame) -> Result<(), Fault> {
        let Some(event) = self.wire.handle(frame).map_err(Fault::Violation)? else { return Ok(()) };
        match event {
            Event::Opened { id, drawn, .. } => {
                self.free(ALLOWANCE, drawn)?;
                self.streams.insert(id, Books { pages: drawn.into(), ..Books::default() });
            }
            Event::Refused { drawn, .. } => _ = self.free(ALLOWANCE, drawn)?,
            Event::Forfeited { id, blocks } => _ = self.free(id, blocks)?,
            Event::Block { id, checksum, block: bytes } => {
                let books = self.free(id, 1)?;
                books.received += 1;
                let is_next = checksum == books.received - 1 && bytes == block(checksum);
                require(is_next, Fault::WrongBody)?;
            }
            Event::Wanted { id, answered, .. } => self.free(id, 0)?.is_wanted |= !answered,
            Event::Ended { id, trailer } => {
                let books = self.free(id, 0)?;
                (books.pages, books.is_wanted, books.peer_has_finished) = (0, false, true);
                require(*trailer == books.received.to_be_bytes(), Fault::WrongBody)?;
            }
            Event::Closed { id, code, payload } => {
                if let (Some(books), Code::OK) = (self.streams.remove(&id), code) {
                    require(*payload == books.received.to_be_bytes(), Fault::WrongBody)?;
                }
            }
            Event::Pong { kept } => {
                self.streams.retain(|id, _| !kept.contains(id));
                require(kept.is_empty(), Fault::CreditKept)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn free(&mut self, id: StreamId, pages: u32) -> Result<&mut Books, Fault> {
        let books = self.streams.get_mut(&id).ok_or(Fault::Unbacked)?;
        books.pages = books.pages.checked_sub(pages.into()).ok_or(Fault::Unbacked)?;
        Ok(books)
    }

    /// T-24: at every moment, a stream's pages are exactly the blocks that it could still be given.
    pub(crate) fn check_backing(&self) -> Result<(), Fault> {
        let is_backed = self.ids().all(|id| self.wire.promised(id) == self.pages(id));
        let balance = self.wire.balance();
        let live = balance.incoming.available().checked_sub(balance.unsettled);
        require(is_backed && live.is_some_and(|live| live <= self.all_pages()), Fault::Unbacked)
    }

    /// What must hold of the blocks that go to `receiver`, once no frame is due or in flight.
    pub(crate) fn check_at_rest(&self, receiver: &Self) -> Result<(), Fault> {
        // T-28.
        let (ours, theirs) = (self.wire.balance(), receiver.wire.balance());
        require(ours.outgoing == theirs.incoming, Fault::Leak)?;
        require(ours.unreported == 0 && theirs.unsettled <= self.unwanted(receiver), Fault::Leak)?;
        let backed = theirs.incoming.available() - theirs.unsettled;
        require(backed == receiver.all_pages(), Fault::Leak)?;
        require(self.wire.spare_slots() == receiver.wire.spare_slots(), Fault::Leak)?;
        require(!self.wire.is_pinging(), Fault::Deadlock)?;

        for id in self.ids() {
            require(self.wire.is_open(id) == receiver.wire.is_open(id), Fault::Leak)?;
            let Some(books) = receiver.streams.get(&id) else { continue };
            require(self.wire.credit(id) == books.pages, Fault::Leak)?;
            // T-23.
            let is_known = books.pages == 0 && books.is_wanted;
            require(self.wire.queued(id) == 0 || is_known, Fault::Deadlock)?;
        }
        Ok(())
    }

    /// Credit on streams that `receiver` has answered, with the answer still behind its blocks.
    fn unwanted(&self, receiver: &Self) -> u64 {
        let ids = self.ids().filter(|id| !receiver.streams.contains_key(id));
        ids.map(|id| self.wire.credit(id)).sum()
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = StreamId> + use<> {
        (0..=self.wire.newest().0).map(StreamId)
    }

    fn pages(&self, id: StreamId) -> u64 {
        self.streams.get(&id).map_or(0, |books| books.pages)
    }

    fn all_pages(&self) -> u64 {
        self.streams.values().map(|books| books.pages).sum()
    }
}

fn block(number: u32) -> Vec<u8> {
    vec![number as u8; 1 + number as usize % 5]
}

fn require(holds: bool, fault: Fault) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(fault) }
}

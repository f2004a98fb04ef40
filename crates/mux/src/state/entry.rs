//! What has arrived for one stream, and who is waiting for it.

use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use keelhaul_wire::{Connection, StreamId};

use super::receiver::Receiver;
use crate::budget::{Account, Block, Charge};
use crate::{Error, Label, StreamSnapshot};

/// What a task can wait for. The end of the stream wakes all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Interest {
    /// A head, a block or the end mark.
    Read,
    /// Credit, or a shorter queue.
    Write,
    Note,
    Trailer,
    End,
}

/// Where a stream is in the backlog's turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    /// It has sent nothing yet, and so goes first, as its blocks would.
    First,
    Awaited,
    Given,
    /// It has queued a block since it was last given one.
    Used,
}

/// It lasts until the stream is closed on the wire and the application has let go of it.
#[derive(Debug)]
pub(crate) struct Entry {
    /// Made when first needed: half of all streams never receive a block.
    pub(super) receiver: Option<Receiver>,
    /// Tells the driver that pages of `receiver` have been freed.
    pub(super) on_freed: Option<Waker>,
    /// It is in the connection's queue for a page from the reserve.
    pub(super) is_starving: bool,
    /// Nobody will read a body, so the peer gets no credit for one.
    pub(super) declines_body: bool,
    /// It has been answered, and ends as busy if its queued blocks lose their credit.
    pub(super) yields_blocks: bool,
    /// Its server has said that it moves no more than a small body.
    pub(super) is_small: bool,
    /// Its server has a place for so many more blocks, beyond what it can pass on soon.
    pub(super) placed: u8,
    pub(super) turn: Turn,
    /// A head or a block has crossed.
    pub(super) has_begun: bool,
    /// How many blocks the connection had received when this stream last got one, or had no credit out.
    pub(super) served_at: u32,

    /// These four are boxed, since a stream that is parked has none of them.
    pub(super) head: Option<Box<Bytes>>,
    pub(super) note: Option<Box<Bytes>>,
    pub(super) trailer: Option<Box<Bytes>>,
    /// How the stream ended; a successful answer is `Closed` with the code OK.
    pub(crate) ending: Option<Box<Error>>,
    pub(crate) end_sent: bool,
    pub(crate) is_repeatable: bool,
    pub(crate) is_reserved: bool,
    pub(crate) label: Option<Label>,

    /// Writers are woken when no more than this many blocks are queued.
    pub(super) low_water: u32,
    waiters: Vec<(Interest, Waker)>,
    /// The stream's handle, and on a server, the task that serves it.
    pub(super) holders: u8,
    /// A client's charge for the stream. A server charges for its slot.
    _charge: Option<Charge>,
}

impl Entry {
    pub(super) fn new(
        receiver: Option<Receiver>,
        is_reserved: bool,
        holders: u8,
        charge: Option<Charge>,
    ) -> Box<Self> {
        Box::new(Self {
            receiver,
            on_freed: None,
            is_starving: false,
            declines_body: false,
            yields_blocks: false,
            is_small: false,
            placed: 0,
            turn: Turn::First,
            has_begun: false,
            served_at: 0,
            head: None,
            note: None,
            trailer: None,
            ending: None,
            end_sent: false,
            is_repeatable: false,
            is_reserved,
            label: None,
            low_water: 0,
            // One task is the rule, and it waits for two things at most.
            waiters: Vec::with_capacity(2),
            holders,
            _charge: charge,
        })
    }

    /// Its receiver, which is made under the connection's `account` if there is none yet.
    pub(super) fn receiver_under(&mut self, account: &Account) -> &mut Receiver {
        self.receiver.get_or_insert_with(|| Receiver::on_demand(account))
    }

    /// The most pages that it may hold, if its tenant's windows have this `ceiling`.
    pub(super) fn ceiling(&self, ceiling: Option<u32>) -> u32 {
        ceiling.filter(|_| !self.is_small).map_or(u32::MAX, |it| it + u32::from(self.placed))
    }

    pub(super) fn expects_blocks(&self) -> bool {
        self.ending.is_none() && self.trailer.is_none()
    }

    /// Whether the peer may send it a block.
    pub(super) fn has_credit_out(&self) -> bool {
        self.receiver.as_ref().is_some_and(|receiver| receiver.occupancy().credit > 0)
    }

    pub(crate) fn unread(&self) -> u32 {
        self.receiver.as_ref().map_or(0, |receiver| receiver.unread.len() as u32)
    }

    pub(crate) fn peer_wants(&self) -> u32 {
        self.receiver.as_ref().map_or(0, |receiver| receiver.window.wanted())
    }

    pub(crate) fn peer_credit(&self) -> u32 {
        self.receiver.as_ref().map_or(0, |receiver| receiver.occupancy().credit)
    }

    /// The client's end mark, once every block before it has been taken.
    pub(crate) fn trailer(&self) -> Option<Bytes> {
        self.trailer.as_deref().filter(|_| self.unread() == 0).cloned()
    }

    pub(crate) fn poll_arrived(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if !self.expects_blocks() {
            return Poll::Ready(());
        }
        self.wait(Interest::Trailer, cx.waker());
        Poll::Pending
    }

    pub(crate) fn poll_note(&mut self, cx: &mut Context<'_>) -> Poll<Result<Bytes, Error>> {
        if let Some(note) = self.note.take() {
            return Poll::Ready(Ok(*note));
        }
        self.check_open()?;
        self.wait(Interest::Note, cx.waker());
        Poll::Pending
    }

    pub(crate) fn poll_ending(&mut self, cx: &mut Context<'_>) -> Poll<Error> {
        if let Err(ending) = self.check_open() {
            return Poll::Ready(ending);
        }
        self.wait(Interest::End, cx.waker());
        Poll::Pending
    }

    /// `None` unless it has a label.
    pub(super) fn snapshot(
        &self,
        id: StreamId,
        wire: &Connection<Block>,
    ) -> Option<StreamSnapshot> {
        Some(StreamSnapshot {
            label: self.label.clone()?,
            receiving_pages: self.receiver.as_ref().map_or(0, |it| it.account().held()),
            unread: self.unread(),
            peer_lacks_credit: self.peer_wants() > 0 && wire.promised(id) == 0,
            peer_has_ended: self.trailer.is_some(),
            credit: wire.credit(id),
            queued: wire.queued(id),
        })
    }

    pub(super) fn check_open(&self) -> Result<(), Error> {
        self.ending.as_deref().cloned().map_or(Ok(()), Err)
    }

    pub(super) fn wait(&mut self, interest: Interest, waker: &Waker) {
        if !self.waiters.iter().any(|(kind, known)| *kind == interest && known.will_wake(waker)) {
            self.waiters.push((interest, waker.clone()));
        }
    }

    pub(super) fn is_awaited(&self, interest: Interest) -> bool {
        self.waiters.iter().any(|(kind, _)| *kind == interest)
    }

    pub(super) fn wake(&mut self, interest: Interest, wakers: &mut Vec<Waker>) {
        let woken = self.waiters.extract_if(.., |(kind, _)| *kind == interest);
        wakers.extend(woken.map(|(_, waker)| waker));
    }

    /// Ends the stream, unless it has ended. Blocks that have arrived stay if `keep_unread`.
    pub(super) fn end(&mut self, ending: Error, keep_unread: bool, wakers: &mut Vec<Waker>) {
        self.ending.get_or_insert_with(|| Box::new(ending));
        if !keep_unread {
            (self.receiver, self.trailer) = (None, None);
        }
        self.receiver.as_mut().map(Receiver::close);
        wakers.extend(self.waiters.drain(..).map(|(_, waker)| waker));
    }
}

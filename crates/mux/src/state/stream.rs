//! What the application and the peer can do to one stream.

use std::task::{Context, Poll, ready};

use bytes::Bytes;
use keelhaul_wire::{Code, Event, Side, StreamId};
use tokio::time::Instant;

use super::Wakers;
use super::backlog::Backlog;
use super::end::End;
use super::entry::{Entry, Interest};
use super::flow::Flow;
use super::receiver::Receiver;
use super::supply::Supply;
use crate::Error;
use crate::budget::{Account, Block, Buffer};

/// How many blocks may be waiting for a connection's socket, shared among the streams that have
/// any. However much credit a peer grants, it gets no more read ahead for it than this (P5.a). With
/// fewer, a fast socket would run dry while the next blocks are fetched.
const BACKLOG: u32 = 256;

/// A stream's part of the backlog stays between these: large enough to be worth a disk read.
const STREAM_BACKLOG: (u32, u32) = (8, 128);

/// One stream, and the parts of its connection that it acts on, while the lock is held.
pub(crate) struct StreamState<'a> {
    pub(super) id: StreamId,
    pub(crate) entry: &'a mut Entry,
    pub(super) wire: &'a mut End,
    pub(super) supply: &'a mut Supply,
    pub(super) backlog: &'a mut Backlog,
    pub(super) flow: &'a Flow,
    /// How many streams the connection has.
    pub(super) neighbours: usize,
    pub(super) is_held: bool,
    pub(super) wakers: &'a mut Wakers,
}

impl StreamState<'_> {
    /// Is ready unless the stream is open, and its connection is held.
    fn poll_released(&mut self, interest: Interest, cx: &mut Context<'_>) -> Poll<()> {
        if !self.is_held || self.entry.ending.is_some() {
            return Poll::Ready(());
        }
        self.entry.wait(interest, cx.waker());
        Poll::Pending
    }
}

/// The incoming half.
impl StreamState<'_> {
    pub(super) fn on_event(&mut self, event: Event<Buffer>) {
        let entry = &mut *self.entry;
        let news = match event {
            Event::Block { checksum, block, .. } => {
                let receiver =
                    entry.receiver.as_mut().expect("a stream with credit has a receiver");
                receiver.receive(block, checksum);
                (entry.has_begun, entry.served_at) = (true, self.flow.received);
                Interest::Read
            }
            Event::Head { head, .. } => {
                entry.head = Some(Box::new(head));
                (entry.has_begun, entry.served_at) = (true, self.flow.received);
                Interest::Read
            }
            Event::Ended { trailer, .. } => {
                entry.trailer = Some(Box::new(trailer));
                entry.receiver.as_mut().map(Receiver::close);
                entry.wake(Interest::Trailer, &mut self.wakers.due);
                Interest::Read
            }
            Event::Note { note, .. } => {
                entry.note = Some(Box::new(note));
                Interest::Note
            }
            Event::CreditChanged { .. } => return self.on_credit_changed(),
            Event::Wanted { .. } if entry.declines_body => return,
            Event::Wanted { blocks, answered, .. } => {
                let receiver = entry.receiver_under(&self.supply.account);
                receiver.window.on_sender_waiting(blocks, answered, self.supply.bounds());
                return self.renew();
            }
            Event::Forfeited { blocks, .. } => {
                let receiver =
                    entry.receiver.as_mut().expect("a stream with credit has a receiver");
                receiver.forfeit(blocks);
                return self.renew();
            }
            _ => return,
        };
        entry.wake(news, &mut self.wakers.due);
    }

    /// Grants the credit that is due, and arranges to do so again.
    pub(super) fn renew(&mut self) {
        if !self.entry.has_credit_out() {
            self.entry.served_at = self.flow.received;
        }
        let pages = self.supply.renew(self.id, self.entry);
        if pages > 0 {
            self.wire.grant(self.id, pages);
        }
        if self.supply.enqueue_if_starving(self.id, self.entry) || pages > 0 {
            self.wakers.wake_driver();
        }
    }

    /// Grants one page from the reserve, if the stream is still starving.
    pub(super) fn poll_reserve(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if let Some(receiver) = self.entry.receiver.as_mut().filter(|it| it.is_starving()) {
            let Some(page) = self.supply.poll_reserve(receiver.account(), cx) else {
                return Poll::Pending;
            };
            self.wire.grant(self.id, receiver.add(page));
        }
        self.entry.is_starving = false;
        self.renew();
        Poll::Ready(())
    }

    /// Has the stream's credit come from under `small`, if it has had none yet.
    pub(crate) fn treat_as_small(&mut self, small: &Account) {
        self.entry.is_small = true;
        if self.wire.expect_small(self.id) {
            self.wakers.wake_driver();
        }
        if self.entry.expects_blocks() {
            match &mut self.entry.receiver {
                Some(receiver) => receiver.move_under(small),
                None => self.entry.receiver = Some(Receiver::on_demand(small)),
            }
            self.renew();
        }
    }

    /// Returns false if the peer has been given credit for a body already, or has asked for some.
    pub(crate) fn decline_body(&mut self) -> bool {
        self.entry.declines_body = self.entry.receiver.is_none();
        self.entry.declines_body
    }

    pub(crate) fn peer_wants(&self) -> u32 {
        self.entry.peer_wants().max(self.wire.kept_waiting(self.id))
    }

    pub(crate) fn keep_credit(&mut self, blocks: u32) {
        if self.entry.expects_blocks() {
            self.entry.receiver_under(&self.supply.account).window.keep_open(blocks);
            self.renew();
        }
    }

    /// Hands over up to `most` blocks, and says how many. None means that the body is whole.
    pub(crate) fn poll_recv(
        &mut self,
        cx: &mut Context<'_>,
        most: usize,
        deliver: impl FnMut(Block),
    ) -> Poll<Result<usize, Error>> {
        ready!(self.poll_released(Interest::Read, cx));
        if let Some(receiver) = self.entry.receiver.as_mut().filter(|it| !it.unread.is_empty()) {
            let count = receiver.unread.len().min(most.max(1));
            receiver.unread.drain(..count).for_each(deliver);
            return Poll::Ready(Ok(count));
        }
        let is_client = self.wire.side() == Side::Client;
        match self.entry.ending.as_deref() {
            Some(Error::Closed { code: Code::OK, .. }) if is_client => Poll::Ready(Ok(0)),
            Some(error) => Poll::Ready(Err(error.clone())),
            None if self.entry.trailer.is_some() => Poll::Ready(Ok(0)),
            None => self.wait_to_read(cx),
        }
    }

    pub(crate) fn poll_head(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, Error>> {
        if self.entry.head.is_some() || self.entry.unread() > 0 {
            return Poll::Ready(Ok(self.entry.head.take().map(|head| *head)));
        }
        match self.entry.ending.as_deref() {
            Some(Error::Closed { code: Code::OK, .. }) => Poll::Ready(Ok(None)),
            Some(error) => Poll::Ready(Err(error.clone())),
            None => self.wait_to_read(cx),
        }
    }

    /// A reader that waits is what entitles a stream to a page from the reserve.
    fn wait_to_read<T>(&mut self, cx: &mut Context<'_>) -> Poll<T> {
        self.entry.wait(Interest::Read, cx.waker());
        if let Some(receiver) = &mut self.entry.receiver {
            receiver.window.on_reader_waiting();
            if receiver.window.wanted() > 0 {
                self.renew();
            }
        }
        Poll::Pending
    }
}

/// The outgoing half.
impl StreamState<'_> {
    /// Queues all that leaves with a client's request.
    pub(super) fn start(&mut self, body: Vec<Block>, end: Option<Bytes>) {
        self.entry.served_at = self.flow.received;
        self.renew();
        for block in body.into_iter().filter(|block| !block.is_empty()) {
            let is_queued = self.wire.send(self.id, block.checksum(), block);
            assert!(is_queued, "a new stream takes its body");
        }
        match end {
            Some(trailer) => self.end(trailer),
            None => self.wakers.wake_driver(),
        }
    }

    pub(crate) fn mark_bulk(&mut self) {
        self.wire.mark_bulk(self.id);
    }

    pub(crate) fn send(&mut self, block: Block) -> Result<(), Error> {
        self.entry.check_open()?;
        if !block.is_empty() && !self.wire.send(self.id, block.checksum(), block) {
            return Err(Error::Finished);
        }
        self.use_turn();
        self.wakers.wake_driver();
        Ok(())
    }

    pub(super) fn on_credit_changed(&mut self) {
        match self.entry.yields_blocks {
            true => self.yield_stranded(),
            false => self.entry.wake(Interest::Write, &mut self.wakers.due),
        }
    }

    pub(super) fn on_block_sent(&mut self) {
        self.backlog.on_sent();
        self.entry.has_begun = true;
        if self.entry.is_awaited(Interest::Write) && self.queued() <= self.entry.low_water {
            self.entry.wake(Interest::Write, &mut self.wakers.due);
        }
    }

    pub(crate) fn queued(&self) -> u32 {
        self.wire.queued(self.id)
    }

    /// When the connection last moved a block, if this stream's body is under way, or is a large download's.
    pub(crate) fn connection_moved_at(&self) -> Option<Instant> {
        let takes_turns = self.entry.has_begun || self.entry.is_repeatable || self.queued() > 0;
        self.flow.moved_at.filter(|_| takes_turns)
    }

    /// When the connection last moved a block, if this stream's next one is only waiting its turn.
    pub(crate) fn turn_came_nearer_at(&self) -> Option<Instant> {
        if self.queued() > 0 {
            return self.flow.sent_at.filter(|_| self.wire.credit(self.id) > 0);
        }
        self.flow.received_at.filter(|_| self.is_within_turn())
    }

    pub(crate) fn is_within_turn(&self) -> bool {
        let is_expecting = self.entry.has_begun && self.entry.receiver.is_some();
        is_expecting && self.flow.is_within_turn(self.entry.served_at, self.neighbours)
    }

    /// How many more blocks are worth having ready, beyond `promised`. `ahead` of them may be
    /// ahead of the credit; with none allowed, blocks that are ahead of it give zero.
    pub(crate) fn poll_room(
        &mut self,
        cx: &mut Context<'_>,
        promised: u32,
        ahead: u32,
    ) -> Poll<Result<u32, Error>> {
        self.entry.check_open()?;
        let credit = u32::try_from(self.wire.credit(self.id)).unwrap_or(u32::MAX);
        let queued = self.queued();
        if queued > 0 && ahead == 0 && self.wire.is_stranded(self.id) {
            return Poll::Ready(Ok(0));
        }
        ready!(self.poll_released(Interest::Write, cx));
        let senders = self.wire.sending_streams().max(1) as u32;
        let share = if self.backlog.has_turns() { 0 } else { BACKLOG / senders };
        let backlog = share.clamp(STREAM_BACKLOG.0, STREAM_BACKLOG.1);
        let taken = queued.saturating_add(promised);
        let room = credit.saturating_add(ahead).min(backlog).saturating_sub(taken);
        // Waiting until half the backlog has gone keeps the pieces large.
        if room > 0 && queued <= backlog / 2 && self.ask_for_turn() {
            return Poll::Ready(Ok(room));
        }
        if credit == 0 {
            // It may now be parked for long, and does not keep the room that it needed when it was fast.
            self.wire.shrink(self.id);
        }
        // If the credit is for blocks that are still being fetched, the WANT travels with the first of them.
        let can_wait = credit > 0 && queued == 0 && promised > 0;
        if taken >= credit && !can_wait && self.wire.expect(self.id, promised.saturating_add(1)) {
            self.wakers.wake_driver();
        }
        self.entry.low_water = backlog / 2;
        self.entry.wait(Interest::Write, cx.waker());
        Poll::Pending
    }

    pub(crate) fn poll_stranded(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Error>> {
        self.entry.check_open()?;
        if self.wire.is_stranded(self.id) {
            return Poll::Ready(Ok(()));
        }
        self.wait_until_empty(cx)
    }

    pub(crate) fn poll_flushed(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Error>> {
        match self.entry.ending.as_deref() {
            // An answer can come before the waiter has seen the queue empty.
            Some(Error::Closed { code: Code::OK, .. }) if self.entry.end_sent => {
                Poll::Ready(Ok(()))
            }
            Some(error) => Poll::Ready(Err(error.clone())),
            None if self.queued() == 0 => Poll::Ready(Ok(())),
            None => self.wait_until_empty(cx),
        }
    }

    /// The task is woken sooner if the credit changes, or if another waits for a longer queue.
    fn wait_until_empty<T>(&mut self, cx: &mut Context<'_>) -> Poll<T> {
        if !self.entry.is_awaited(Interest::Write) {
            self.entry.low_water = 0;
        }
        self.entry.wait(Interest::Write, cx.waker());
        Poll::Pending
    }

    pub(crate) fn retract(&mut self) -> u64 {
        let bytes = self.wire.retract(self.id).map(|block| block.len() as u64).sum();
        if bytes > 0 {
            self.entry.wake(Interest::Write, &mut self.wakers.due);
        }
        bytes
    }

    pub(crate) fn send_note(&mut self, note: Bytes) {
        self.wire.send_note(self.id, note);
        self.wakers.wake_driver();
    }

    /// Only a [`ServerStream`](crate::ServerStream) calls this.
    pub(crate) fn send_head(&mut self, head: Bytes) {
        if let End::Server(server) = self.wire {
            server.wire.send_head(self.id, head);
            self.wakers.wake_driver();
        }
    }

    /// Only a client's stream calls this.
    pub(crate) fn end(&mut self, trailer: Bytes) {
        if let End::Client(client) = self.wire {
            client.wire.end(self.id, trailer);
            self.wakers.wake_driver();
        }
    }

    /// Ends the body in the way that this side does: with an end mark, or with an empty answer.
    pub(crate) fn poll_shut_down(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Error>> {
        if self.wire.side() == Side::Client {
            self.end(Bytes::new());
            return self.poll_flushed(cx);
        }
        self.poll_flushed(cx).map_ok(|()| self.close(Code::OK, Bytes::new()))
    }

    /// Closes a server's stream whose request can be repeated.
    pub(crate) fn close_repeatable(&mut self, code: Code, payload: Bytes) {
        self.close(code, payload);
        (self.entry.yields_blocks, self.entry.is_small) = (true, true);
        self.yield_stranded();
    }

    /// The task that served the stream has ended, so nobody else could free these pages.
    fn yield_stranded(&mut self) {
        if self.wire.give_up_stranded(self.id, Code::BUSY) {
            self.wakers.wake_driver();
        }
    }

    pub(crate) fn close(&mut self, code: Code, payload: Bytes) {
        let was_open = self.entry.ending.is_none();
        if self.entry.unread() > 0 {
            // Even after a successful answer: a body that loses blocks must not pass for whole.
            self.entry.ending = None;
        }
        self.entry.end(Error::Finished, false, &mut self.wakers.due);
        if was_open {
            self.wire.close(self.id, code, payload);
            self.wakers.wake_driver();
        }
    }
}

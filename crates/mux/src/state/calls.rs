//! What the application asks of a connection and its streams.

use std::task::{Context, Poll};

use bytes::Bytes;
use keelhaul_wire::{Code, StreamId};

use super::entry::{Entry, Interest};
use super::window::Window;
use super::{Role, State};
use crate::budget::{Account, Block, Charge};
use crate::{Credit, Error, Loss, Open};

/// How many blocks may be waiting for a connection's socket, shared among the streams that have
/// any. However much credit a peer grants, it gets no more read ahead for it than this (P5.a).
const BACKLOG: u32 = 256;

/// A stream's part of the backlog stays between these: large enough to be worth a disk read.
const STREAM_BACKLOG: (u32, u32) = (8, 128);

impl State {
    /// Opens a stream, for which the caller has a slot.
    pub(crate) fn open(
        &mut self,
        open: Open,
        is_reserved: bool,
        charge: Charge,
    ) -> Result<StreamId, Error> {
        if let Some(loss) = self.refusal() {
            return Err(Error::Unsent(loss));
        }
        let id = match is_reserved {
            true => self.wire.open_reserved(open.request),
            false => self.wire.open(open.request),
        };
        let id = id.ok_or(Error::Unsent(Loss::Closed))?;
        let following =
            || Window::following(self.account.child().empty_lease(), self.bounds().first);
        let window = match open.credit {
            Credit::None => None,
            Credit::Window => Some(following()),
            Credit::Within(blocks) => Some(following().limited(blocks)),
            Credit::Exactly(lease) => {
                self.wire.grant(id, lease.pages());
                Some(Window::fixed(lease))
            }
        };
        self.streams.insert(id, Entry::new(window, 1, Some(charge)));
        self.entry(id).is_reserved = is_reserved;
        self.renew(id);
        for block in open.body.into_iter().filter(|block| !block.is_empty()) {
            self.wire.send(id, block.checksum(), block);
        }
        if let Some(trailer) = open.end {
            self.wire.end(id, trailer);
        }
        self.wake_driver();
        Ok(id)
    }

    pub(crate) fn set_repeatable(&mut self, id: StreamId, repeatable: crate::Repeatable) {
        self.entry(id).repeatable = Some(repeatable);
    }

    /// Counts callers that start or stop waiting for a slot, and returns how many there are.
    pub(crate) fn count_callers(&mut self, change: i32) -> u32 {
        let Role::Client { callers, .. } = &mut self.role else { return 0 };
        *callers = callers.saturating_add_signed(change);
        let callers = *callers;
        if change > 0 {
            self.wake_driver();
        }
        callers
    }

    /// Hands over up to `most` blocks, and says how many. None means that the body is whole.
    pub(crate) fn poll_recv(
        &mut self,
        id: StreamId,
        cx: &mut Context<'_>,
        most: usize,
        deliver: impl FnMut(Block),
    ) -> Poll<Result<usize, Error>> {
        let is_client = self.is_client();
        let entry = self.entry(id);
        if let Some(window) = entry.window.as_mut().filter(|window| !window.unread.is_empty()) {
            let count = window.unread.len().min(most.max(1));
            window.unread.drain(..count).for_each(deliver);
            return Poll::Ready(Ok(count));
        }
        match &entry.ending {
            Some(Error::Closed { code: Code::OK, .. }) if is_client => return Poll::Ready(Ok(0)),
            Some(error) => return Poll::Ready(Err(error.clone())),
            None if entry.trailer.is_some() => return Poll::Ready(Ok(0)),
            None => self.wait_to_read(id, cx),
        }
        Poll::Pending
    }

    /// A reader that waits is what entitles a stream to a page from the reserve.
    fn wait_to_read(&mut self, id: StreamId, cx: &mut Context<'_>) {
        let entry = self.entry(id);
        entry.wait(Interest::Read, cx.waker());
        if let Some(window) = &mut entry.window {
            window.reader_waits();
            if window.wanted > 0 {
                self.renew(id);
            }
        }
    }

    pub(crate) fn poll_head(
        &mut self,
        id: StreamId,
        cx: &mut Context<'_>,
    ) -> Poll<Result<Option<Bytes>, Error>> {
        let entry = self.entry(id);
        if entry.head.is_some() || entry.unread() > 0 {
            return Poll::Ready(Ok(entry.head.take().map(|head| *head)));
        }
        match &entry.ending {
            Some(Error::Closed { code: Code::OK, .. }) => Poll::Ready(Ok(None)),
            Some(error) => Poll::Ready(Err(error.clone())),
            None => {
                self.wait_to_read(id, cx);
                Poll::Pending
            }
        }
    }

    pub(crate) fn poll_note(
        &mut self,
        id: StreamId,
        cx: &mut Context<'_>,
    ) -> Poll<Result<Bytes, Error>> {
        let entry = self.entry(id);
        if let Some(note) = entry.note.take() {
            return Poll::Ready(Ok(*note));
        }
        entry.check_open()?;
        entry.wait(Interest::Note, cx.waker());
        Poll::Pending
    }

    pub(crate) fn poll_ending(&mut self, id: StreamId, cx: &mut Context<'_>) -> Poll<Error> {
        let entry = self.entry(id);
        if let Err(ending) = entry.check_open() {
            return Poll::Ready(ending);
        }
        entry.wait(Interest::End, cx.waker());
        Poll::Pending
    }

    /// How many more blocks are worth having ready, beyond `promised`. `on_spec` of them may be
    /// ahead of the credit; with none allowed, blocks that are ahead of it give zero.
    pub(crate) fn poll_room(
        &mut self,
        id: StreamId,
        cx: &mut Context<'_>,
        promised: u32,
        on_spec: u32,
    ) -> Poll<Result<u32, Error>> {
        self.entry(id).check_open()?;
        let credit = u32::try_from(self.wire.credit(id)).unwrap_or(u32::MAX);
        let queued = self.wire.queued(id);
        if queued > credit && on_spec == 0 {
            return Poll::Ready(Ok(0));
        }
        let senders = self.wire.sending_streams().max(1) as u32;
        let backlog = (BACKLOG / senders).clamp(STREAM_BACKLOG.0, STREAM_BACKLOG.1);
        let taken = queued.saturating_add(promised);
        let room = credit.saturating_add(on_spec).min(backlog).saturating_sub(taken);
        // Waiting until half the backlog has gone keeps the pieces large.
        if room > 0 && queued <= backlog / 2 {
            return Poll::Ready(Ok(room));
        }
        if credit == 0 {
            // It may now be parked for long, and does not keep the room that it needed when it was fast.
            self.wire.shrink(id);
        }
        if taken >= credit && self.wire.expect(id, promised.saturating_add(1)) {
            self.wake_driver();
        }
        let entry = self.entry(id);
        entry.low_water = backlog / 2;
        entry.wait(Interest::Write, cx.waker());
        Poll::Pending
    }

    pub(crate) fn poll_stranded(
        &mut self,
        id: StreamId,
        cx: &mut Context<'_>,
    ) -> Poll<Result<(), Error>> {
        let is_stranded = u64::from(self.wire.queued(id)) > self.wire.credit(id);
        let entry = self.entry(id);
        entry.check_open()?;
        if is_stranded {
            return Poll::Ready(Ok(()));
        }
        if !entry.is_awaited(Interest::Write) {
            entry.low_water = 0;
        }
        entry.wait(Interest::Write, cx.waker());
        Poll::Pending
    }

    pub(crate) fn poll_flushed(
        &mut self,
        id: StreamId,
        cx: &mut Context<'_>,
    ) -> Poll<Result<(), Error>> {
        let queued = self.wire.queued(id);
        let entry = self.entry(id);
        match &entry.ending {
            // An answer can come before the waiter has seen the queue empty.
            Some(Error::Closed { code: Code::OK, .. }) if entry.end_sent => Poll::Ready(Ok(())),
            Some(error) => Poll::Ready(Err(error.clone())),
            None if queued == 0 => Poll::Ready(Ok(())),
            None => {
                if !entry.is_awaited(Interest::Write) {
                    entry.low_water = 0;
                }
                entry.wait(Interest::Write, cx.waker());
                Poll::Pending
            }
        }
    }

    pub(crate) fn send(&mut self, id: StreamId, block: Block) -> Result<(), Error> {
        self.entry(id).check_open()?;
        if !block.is_empty() && !self.wire.send(id, block.checksum(), block) {
            return Err(Error::Finished);
        }
        self.wake_driver();
        Ok(())
    }

    /// Has the stream's credit come from `small`, if it has had none yet.
    pub(crate) fn treat_as_small(&mut self, id: StreamId, small: &Account) {
        let entry = self.entry(id);
        if entry.ending.is_none() && entry.trailer.is_none() {
            let account = small.child();
            let window = || Window::following(account.empty_lease(), 0);
            entry.window.get_or_insert_with(window).move_to(&account);
            self.renew(id);
        }
    }

    pub(crate) fn keep_credit(&mut self, id: StreamId, blocks: u32) {
        let window = Window::following(self.account.child().empty_lease(), 0);
        let entry = self.entry(id);
        if entry.ending.is_none() && entry.trailer.is_none() {
            entry.window.get_or_insert(window).keep_open(blocks);
            self.renew(id);
        }
    }

    pub(crate) fn retract(&mut self, id: StreamId) -> u64 {
        let bytes = self.wire.retract(id).map(|block| block.len() as u64).sum();
        if let Some(entry) = self.streams.get_mut(&id).filter(|_| bytes > 0) {
            entry.wake(Interest::Write, &mut self.wakes);
        }
        bytes
    }

    pub(crate) fn send_head(&mut self, id: StreamId, head: Bytes) {
        self.wire.send_head(id, head);
        self.wake_driver();
    }

    pub(crate) fn send_note(&mut self, id: StreamId, note: Bytes) {
        self.wire.send_note(id, note);
        self.wake_driver();
    }

    pub(crate) fn end(&mut self, id: StreamId, trailer: Bytes) {
        self.wire.end(id, trailer);
        self.wake_driver();
    }

    /// Ends the body in the way that this side does: with an end mark, or with an empty answer.
    pub(crate) fn poll_shut_down(
        &mut self,
        id: StreamId,
        cx: &mut Context<'_>,
    ) -> Poll<Result<(), Error>> {
        if self.is_client() {
            self.end(id, Bytes::new());
            return self.poll_flushed(id, cx);
        }
        self.poll_flushed(id, cx).map_ok(|()| self.close(id, Code::OK, Bytes::new()))
    }

    pub(crate) fn close(&mut self, id: StreamId, code: Code, payload: Bytes) {
        let Some(entry) = self.streams.get_mut(&id) else { return };
        let was_open = entry.ending.is_none();
        if entry.unread() > 0 {
            // Even after a successful answer: a body that loses blocks must not pass for whole.
            entry.ending = None;
        }
        entry.end(Error::Finished, false, &mut self.wakes);
        if was_open {
            self.wire.close(id, code, payload);
            self.wake_driver();
        }
    }

    /// One of the stream's holders has let go.
    pub(crate) fn release(&mut self, id: StreamId) {
        self.entry(id).holders -= 1;
        self.retire(id);
        if let (Some(_), Role::Server { slots, .. }) = (&self.loss, &mut self.role) {
            slots.close();
        }
    }

    pub(crate) fn trailer(&mut self, id: StreamId) -> Option<Bytes> {
        let entry = self.entry(id);
        entry.trailer.as_deref().filter(|_| entry.unread() == 0).cloned()
    }

    pub(crate) fn unread(&mut self, id: StreamId) -> u32 {
        self.entry(id).unread()
    }

    pub(crate) fn peer_wants(&mut self, id: StreamId) -> u32 {
        self.entry(id).window.as_ref().map_or(0, |window| window.wanted)
    }

    pub(crate) fn queued(&self, id: StreamId) -> u32 {
        self.wire.queued(id)
    }

    pub(crate) fn is_reserved(&mut self, id: StreamId) -> bool {
        self.entry(id).is_reserved
    }

    pub(crate) fn end_sent(&mut self, id: StreamId) -> bool {
        self.entry(id).end_sent
    }

    fn entry(&mut self, id: StreamId) -> &mut Entry {
        self.streams.get_mut(&id).expect("an entry lasts as long as its holders")
    }
}

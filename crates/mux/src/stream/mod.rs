//! One request, as its two ends see it.

mod client;
mod forward;
mod io;
mod server;

use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use bytes::Bytes;
use keelhaul_wire::{Code, StreamId};

pub use self::client::{ClientStream, Place};
use self::io::Adapter;
pub use self::server::ServerStream;
use crate::Error;
use crate::budget::{Account, Block};
use crate::state::{Delay, Shared, StreamState};

/// What both ends of a request can do: send a body, receive one, and exchange notes.
///
/// A [`ClientStream`] and a [`ServerStream`] each dereference to this, and add the messages that
/// only their end may send or receive. Dropping a stream before it has been answered cancels it.
///
/// Every method takes `&self` and is cancel-safe, so one task can wait for several things at once.
/// A stream is also an [`AsyncRead`](tokio::io::AsyncRead) and an
/// [`AsyncWrite`](tokio::io::AsyncWrite), at the price of a copy.
///
/// Messages must keep to [`MAX_MESSAGE`](crate::MAX_MESSAGE), and trailers and notes to
/// [`MAX_NOTE`](crate::MAX_NOTE); a longer one panics.
#[derive(Debug)]
pub struct Stream {
    shared: Arc<Shared>,
    id: StreamId,
    account: OnceLock<Account>,
    adapter: Option<Box<Adapter>>,
}

impl Stream {
    fn new(shared: Arc<Shared>, id: StreamId) -> Self {
        Self { shared, id, account: OnceLock::new(), adapter: None }
    }

    fn with<T>(&self, action: impl FnOnce(&mut StreamState) -> T) -> T {
        self.shared.with_stream(self.id, action)
    }

    /// The account for pages that this stream will send. What it receives is counted apart, so
    /// that neither direction can keep the other from its first page.
    pub fn account(&self) -> &Account {
        self.account.get_or_init(|| self.shared.account.child())
    }

    /// Says, before any block is queued, that this end will send more than a small body.
    pub fn mark_bulk(&self) {
        self.with(|state| state.mark_bulk());
    }

    /// Whether it was opened in a slot that is reserved for small operations (T-19).
    pub fn is_in_reserved_slot(&self) -> bool {
        self.with(|state| state.entry.is_reserved)
    }

    /// The next block, or `None` after the last of a body that is whole.
    pub async fn recv(&self) -> Result<Option<Block>, Error> {
        poll_fn(|cx| self.poll_recv(cx)).await
    }

    /// [`recv`](Self::recv), for a caller that cannot keep a future.
    pub fn poll_recv(&self, cx: &mut Context<'_>) -> Poll<Result<Option<Block>, Error>> {
        let mut next = None;
        let polled = self.with(|state| state.poll_recv(cx, 1, |b| next = Some(b)));
        polled.map_ok(|_| next)
    }

    /// Waits for a block, and adds up to `most` that have arrived to `blocks`. Returns how many,
    /// which is zero after the last of a body that is whole.
    pub async fn recv_many(&self, blocks: &mut Vec<Block>, most: usize) -> Result<usize, Error> {
        poll_fn(|cx| self.with(|state| state.poll_recv(cx, most, |block| blocks.push(block)))).await
    }

    /// Gives the peer a window of `blocks` that is never taken back. It is for a trusted peer's long
    /// stream of short messages: a window that followed their rate would be renewed after each.
    pub fn keep_credit(&self, blocks: u32) {
        self.with(|state| state.keep_credit(blocks));
    }

    /// How many blocks have arrived and not been taken.
    pub fn unread(&self) -> u32 {
        self.with(|state| state.entry.unread())
    }

    /// How many blocks the peer says that it has ready, and lacks credit for.
    pub fn peer_wants(&self) -> u32 {
        self.with(|state| state.peer_wants())
    }

    /// Why its next block has not been taken.
    pub fn delay(&self) -> Delay {
        self.with(|state| state.delay())
    }

    /// How many blocks the peer has been given credit for, that have yet to arrive.
    pub fn peer_credit(&self) -> u32 {
        self.with(|state| state.entry.peer_credit())
    }

    /// Queues a block. It leaves when there is credit for it and the socket has room.
    ///
    /// The queue is bounded by the budget, which every block is charged to. To keep it short,
    /// wait for [`room`](Self::room) or [`ready`](Self::ready) first.
    pub fn send(&self, block: Block) -> Result<(), Error> {
        self.with(|state| state.send(block))
    }

    /// Queues several blocks at once, so that they can share a write.
    pub fn send_all(&self, blocks: Vec<Block>) -> Result<(), Error> {
        self.with(|state| blocks.into_iter().try_for_each(|b| state.send(b)))
    }

    /// Waits until more blocks could leave soon, and says how many: the lesser of the peer's
    /// credit and this stream's part of the socket, less `promised` blocks that the caller is
    /// already fetching. If credit is what is missing, the peer is asked for it, but not before
    /// the first of those is queued, if that has credit.
    ///
    /// Returns zero only when queued blocks lack credit, as they do after a take-back or when they
    /// are [shed](crate::Config::sheds_backlog). Then either
    /// [`retract`](Self::retract) them, or wait until they are [`flushed`](Self::flushed).
    pub async fn room(&self, promised: u32) -> Result<u32, Error> {
        poll_fn(|cx| self.with(|state| state.poll_room(cx, promised, 0))).await
    }

    /// Like [`room`](Self::room), for a sender that cannot fetch its blocks again and does not
    /// mind holding `ahead` of them, at least one, while it waits for credit. Never zero.
    pub async fn ready(&self, ahead: u32) -> Result<u32, Error> {
        poll_fn(|cx| self.with(|state| state.poll_room(cx, 0, ahead.max(1)))).await
    }

    /// Waits until queued blocks lack credit, which is when [`room`](Self::room) would return
    /// zero. It does not ask the peer for any.
    pub async fn stranded(&self) -> Result<(), Error> {
        poll_fn(|cx| self.with(|state| state.poll_stranded(cx))).await
    }

    /// Drops the last queued blocks, those that there is no credit for. Returns their bytes.
    pub fn retract(&self) -> u64 {
        self.with(|state| state.retract())
    }

    /// How many blocks have yet to leave.
    pub fn queued(&self) -> u32 {
        self.with(|state| state.queued())
    }

    /// Waits until every queued block has left.
    pub async fn flushed(&self) -> Result<(), Error> {
        poll_fn(|cx| self.with(|state| state.poll_flushed(cx))).await
    }

    /// Sends a note, which needs no credit and may overtake blocks. A later note replaces one
    /// that has not been read.
    pub fn send_note(&self, note: Bytes) {
        self.with(|state| state.send_note(note));
    }

    /// The peer's latest note, once there is one that has not been taken.
    pub async fn note(&self) -> Result<Bytes, Error> {
        poll_fn(|cx| self.with(|state| state.entry.poll_note(cx))).await
    }

    /// Cancels the stream, as dropping it does. Nothing that is still queued will be sent.
    pub fn cancel(&self) {
        self.with(|state| state.close(Code::CANCELLED, Bytes::new()));
    }

    /// Waits until the stream has ended, and says how.
    pub async fn closed(&self) -> Error {
        poll_fn(|cx| self.with(|state| state.entry.poll_ending(cx))).await
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.shared.with(|state| {
            state.held_stream(self.id).close(Code::CANCELLED, Bytes::new());
            state.release(self.id);
        });
    }
}

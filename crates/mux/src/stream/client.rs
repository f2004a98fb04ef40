//! The end of a stream that opened it.

use std::future::poll_fn;
use std::ops::Deref;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use keelhaul_wire::{Code, StreamId};
use tokio::time::Instant;

use super::Stream;
use crate::state::{Shared, State};
use crate::{Error, Turn};

/// A request, as its client holds it. The client sends blocks and an [`end`](Self::end) mark, and
/// receives an optional [`head`](Self::head), blocks and an [`answer`](Self::answer).
#[derive(Debug)]
pub struct ClientStream(pub(super) Stream);

impl ClientStream {
    pub(crate) fn new(shared: Arc<Shared>, id: StreamId) -> Self {
        Self(Stream::new(shared, id))
    }

    /// Sends the end mark, after the queued blocks.
    pub fn end(&self, trailer: Bytes) {
        self.with(|state| state.end(trailer));
    }

    /// Cancels the stream, and tells the server that its request will be made again (T-17).
    pub fn cancel_to_repeat(&self) {
        self.with(|state| state.close(Code::MOVING, Bytes::new()));
    }

    /// Whether the end mark has left. Until the stream has ended, false can still become true:
    /// to be sure, [`cancel`](Stream::cancel) first.
    pub fn end_sent(&self) -> bool {
        self.with(|state| state.entry.end_sent)
    }

    /// Whether it has ended, though its blocks may be unread.
    pub fn has_ended(&self) -> bool {
        self.with(|state| state.entry.ending.is_some())
    }

    /// Whether it has ended in any way but with an answer.
    pub fn has_failed(&self) -> bool {
        self.with(|state| {
            let ending = state.entry.ending.as_ref();
            ending.is_some_and(|it| !matches!(**it, Error::Closed { code: Code::OK, .. }))
        })
    }

    /// Lets [`Connection::give_up`](crate::Connection::give_up) cancel the stream.
    pub fn set_repeatable(&self) {
        self.with(|state| state.entry.is_repeatable = true);
    }

    /// Gives what tells whose turn it is, since it was last asked. It is ours while blocks or credit have yet
    /// to leave, and while blocks are arriving.
    pub fn turns(&self) -> impl FnMut() -> Turn {
        let mut unread = 0;
        move || {
            let (waits_here, now) = self.with(|state| (state.waits_here(), state.entry.unread()));
            Turn::ours_if(std::mem::replace(&mut unread, now) != now || waits_here)
        }
    }

    /// Its place among the streams that share its connection.
    pub fn place(&self) -> Place {
        Place(Arc::downgrade(&self.0.shared), self.0.id)
    }

    /// The server's head, or `None` if its body or its answer came without one.
    pub async fn head(&self) -> Result<Option<Bytes>, Error> {
        poll_fn(|cx| self.with(|state| state.poll_head(cx))).await
    }

    /// The server's answer. It follows the body, so a body must be read for it to come.
    pub async fn answer(&self) -> Result<Bytes, Error> {
        match self.closed().await {
            Error::Closed { code: Code::OK, payload } => Ok(payload),
            error => Err(error),
        }
    }
}

/// A stream's place in the queue for its connection's link. It keeps neither of them open.
#[derive(Debug, Default)]
pub struct Place(Weak<Shared>, StreamId);

impl Place {
    /// When a block last crossed the connection, if the stream has had its head, has had blocks to send, or is
    /// [repeatable](ClientStream::set_repeatable), as a large download is (T-41).
    pub fn moved_at(&self) -> Option<Instant> {
        self.0.upgrade()?.with(|state| state.stream(self.1)?.connection_moved_at())
    }

    /// When the queue last moved, if the stream's body is only waiting its turn in it.
    pub fn advanced_at(&self) -> Option<Instant> {
        self.0.upgrade()?.with(|state| state.stream(self.1)?.turn_came_nearer_at())
    }

    /// Whether the answer has begun, and so few blocks have come for others that its next may be behind them.
    pub fn is_within_turn(&self) -> bool {
        let ask = |state: &mut State| state.stream(self.1).is_some_and(|it| it.is_within_turn());
        self.0.upgrade().is_some_and(|shared| shared.with(ask))
    }
}

impl Deref for ClientStream {
    type Target = Stream;

    fn deref(&self) -> &Stream {
        &self.0
    }
}

impl From<ClientStream> for Stream {
    fn from(stream: ClientStream) -> Self {
        stream.0
    }
}

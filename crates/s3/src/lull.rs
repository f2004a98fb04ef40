//! Finds the times in which a connection does nothing for anyone.
//!
//! hyper cannot say. Its graceful end drops the requests that wait behind the present one, and once
//! it lets uploads close their side early, it sees no viewer leave.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::io::ReadBuf;

use crate::layer::{Layer, Socket};

/// Why nothing moves. All that there was to send has been sent.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Lull {
    /// Every request has been answered, and the head of another has not come.
    Idle,
    /// A viewer has closed its side, and its answer waits for more to say.
    Parted,
    /// The client of a request that must not outlive it has closed its side.
    Abandoned,
}

/// What one connection is doing.
#[derive(Default)]
pub(crate) struct Activity(Mutex<State>);

#[derive(Default)]
struct State {
    has_request: bool,
    /// What it means if the client closes its side during this request, unless that means nothing.
    on_parting: Option<Lull>,
    has_parted: bool,
    is_sending: bool,
    /// The answer's body waits until that has ended.
    is_held_back: bool,
    /// The last request is a get whose answer has a length.
    is_download: bool,
    /// Counts requests and writes, each of which ends a lull.
    moves: u64,
}

/// Stands for a request, until the last byte of its answer has been made.
pub(crate) struct UnderWay(Arc<Activity>);

impl UnderWay {
    pub(crate) fn until_end_of(self, body: s3s::Body) -> Answer {
        Answer { body, request: self }
    }
}

pub(crate) struct Answer {
    body: s3s::Body,
    request: UnderWay,
}

impl Body for Answer {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        // Otherwise hyper would hold a second write behind the one that a stalled client has left.
        if self.request.0.hold_back_if_sending() {
            return Poll::Pending;
        }
        Pin::new(&mut self.body).poll_frame(cx).map_err(io::Error::other)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        let state = &mut *self.0.0.lock();
        (state.has_request, state.on_parting) = (false, None);
    }
}

impl Activity {
    pub(crate) fn begin_request(self: &Arc<Self>, is_viewer: bool) -> UnderWay {
        let state = &mut *self.0.lock();
        (state.has_request, state.on_parting) = (true, is_viewer.then_some(Lull::Parted));
        state.is_download = false;
        state.moves += 1;
        UnderWay(self.clone())
    }

    /// The last request has turned out to be the download of a saved version.
    pub(crate) fn note_download(&self) {
        self.0.lock().is_download = true;
    }

    fn hold_back_if_sending(&self) -> bool {
        let state = &mut *self.0.lock();
        state.is_held_back = state.is_sending;
        state.is_held_back
    }

    pub(crate) fn is_download(&self) -> bool {
        self.0.lock().is_download
    }

    /// Has the present request dropped as soon as its client leaves.
    pub(crate) fn tie_to_client(&self) {
        self.0.lock().on_parting = Some(Lull::Abandoned);
    }

    pub(crate) fn watch(&self) -> Watch<'_> {
        Watch { activity: self, early: None }
    }

    /// Runs `connection` to its end, unless a lull outlasts the `patience` for it.
    pub(crate) async fn run<T, F: Future<Output = ()>>(
        &self,
        connection: impl Future<Output = T>,
        patience: impl Fn(Lull) -> F,
    ) -> Result<T, Lull> {
        let (mut connection, mut timer, mut timed) = (pin!(connection), pin!(None), None);
        poll_fn(|cx| {
            if let Poll::Ready(end) = connection.as_mut().poll(cx) {
                return Poll::Ready(Ok(end));
            }
            let present = self.lull();
            if present != timed {
                timed = present;
                timer.set(present.map(|(lull, _)| patience(lull)));
            }
            match timer.as_mut().as_pin_mut().zip(present) {
                Some((timer, (lull, _))) => timer.poll(cx).map(|()| Err(lull)),
                None => Poll::Pending,
            }
        })
        .await
    }

    /// The present lull, and what tells it from earlier ones.
    fn lull(&self) -> Option<(Lull, u64)> {
        let state = self.0.lock();
        let lull = match *state {
            State { is_sending: false, has_request: false, .. } => Lull::Idle,
            State { is_sending: false, on_parting: Some(lull), has_parted: true, .. } => lull,
            _ => return None,
        };
        Some((lull, state.moves))
    }
}

pub(crate) struct Watch<'a> {
    activity: &'a Activity,
    /// The first byte of the next request, which was found by looking for the connection's end.
    early: Option<u8>,
}

impl Watch<'_> {
    fn look_for_end(&mut self, socket: Pin<&mut impl Socket>, cx: &mut Context<'_>) {
        let state = &mut *self.activity.0.lock();
        if state.on_parting.is_none() || state.has_parted || self.early.is_some() {
            return;
        }
        let mut byte = [0];
        let mut buffer = ReadBuf::new(&mut byte);
        if socket.poll_read(cx, &mut buffer).is_ready() {
            self.early = buffer.filled().first().copied();
            state.has_parted = self.early.is_none();
            // hyper may be waiting for what this has found.
            cx.waker().wake_by_ref();
        }
    }
}

impl Layer for Watch<'_> {
    fn read(
        &mut self,
        socket: Pin<&mut impl Socket>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Some(byte) = self.early.take_if(|_| buffer.remaining() > 0) else {
            return socket.poll_read(cx, buffer);
        };
        buffer.put_slice(&[byte]);
        Poll::Ready(Ok(()))
    }

    fn write(
        &mut self,
        socket: Pin<&mut impl Socket>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.activity.0.lock();
        state.is_sending = true;
        state.moves += 1;
        socket.poll_write_vectored(cx, slices)
    }

    /// hyper calls this after each poll of a request or of its answer.
    fn flush(
        &mut self,
        mut socket: Pin<&mut impl Socket>,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        self.look_for_end(socket.as_mut(), cx);
        let flushed = socket.poll_flush(cx);
        let state = &mut *self.activity.0.lock();
        state.is_sending = flushed.is_pending();
        if !state.is_sending && mem::take(&mut state.is_held_back) {
            cx.waker().wake_by_ref();
        }
        flushed
    }
}

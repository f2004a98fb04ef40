//! Calls: small requests between servers, which need no stream, credit or timer of their own.
//!
//! A [`Line`] is a TLS socket that carries only calls. A call and its [`Answer`] are one message each: some
//! bytes, and up to [`MAX_CALL_BLOCKS`] blocks. The caller brings the pages for the answer. The server takes
//! the memory for a call before it reads it, and stops reading while it has none, so TCP is the only flow
//! control. That is why a line is only for peers that have a certificate, and for work that ends by itself.

mod driver;
mod format;
mod room;
mod state;

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_wire::Code;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::driver::Driver;
#[cfg(fuzzing)]
pub use self::format::fuzz;
use self::format::{Kind, Outgoing};
pub use self::format::{MAX_CALL_BLOCKS, MAX_CALL_BYTES};
use self::room::{Place, Room};
use self::state::State;
use crate::budget::{Block, Budget, Charge, Lease, OpenLink};
use crate::carrier::Carrier;
use crate::socket::Socket;
use crate::{Config, Dialer, Error, Loss, task};

/// What the hello of a line begins with. No protobuf message does.
pub(crate) const GREETING: &[u8] = b"\xffcalls";

struct Shared {
    state: Mutex<State>,
    on_end: Notify,
    /// Only a server has it.
    room: Option<Arc<Room>>,
}

impl Shared {
    fn new(config: &Config, room: Option<Arc<Room>>) -> Arc<Self> {
        let state = Mutex::new(State::new(config, room.clone()));
        Arc::new(Self { state, on_end: Notify::new(), room })
    }

    fn lose(&self, loss: Loss) {
        self.state.lock().lose(loss);
        self.on_end.notify_waiters();
    }
}

impl Dialer {
    /// Like [`dial`](Self::dial), for a line.
    pub async fn dial_line(
        &self,
        address: &str,
        server_name: &str,
        hello: Bytes,
    ) -> Result<Line, Error> {
        let exchange =
            || self.exchange_hello(address, server_name, [GREETING, &hello].concat().into());
        let (charge, Carrier::Socket(socket), _) = self.handshake(exchange).await? else {
            unreachable!("an address leads to a socket");
        };
        let (shared, charge) = (Shared::new(&self.config, None), Arc::new(Mutex::new(charge)));
        let line = Line(Arc::new(Handle { shared: shared.clone(), link: Arc::downgrade(&charge) }));
        task::spawn(Driver::new(shared, *socket, charge).run(drop));
        Ok(line)
    }

    /// Waits for the memory with which a line that [rests](Line::rest) can be used again.
    pub async fn wake_line(&self, line: &Line) {
        let working = self.budget.open_link().await;
        if let Some(link) = line.0.link.upgrade() {
            *link.lock() = working;
        }
    }
}

/// A line to a server. It closes when its last clone and its last call have gone.
#[derive(Clone)]
pub struct Line(Arc<Handle>);

struct Handle {
    shared: Arc<Shared>,
    /// Its charge, which the driver owns.
    link: Weak<Mutex<OpenLink>>,
}

/// What a server says to a call that has succeeded.
#[derive(Debug, Default)]
pub struct Answer {
    /// Up to [`MAX_CALL_BYTES`].
    pub bytes: Bytes,
    /// In the pages that the caller brought.
    pub blocks: Vec<Block>,
}

impl Line {
    /// Sends a call, whether or not the result is polled. Each block is let go as the socket takes it.
    /// The answer may have a block for each page of `pages`.
    pub fn call(&self, request: Bytes, blocks: Vec<Block>, pages: Option<Lease>) -> Asked {
        let tag = self.0.shared.state.lock().ask(request, blocks, pages);
        Asked { line: self.clone(), tag: Some(tag) }
    }

    /// How many calls are waiting for their answers.
    pub fn open_calls(&self) -> usize {
        self.0.shared.state.lock().open_calls()
    }

    /// Whether it takes new calls: it has not ended, and its server is not going away.
    pub fn is_usable(&self) -> bool {
        self.0.shared.state.lock().refusal().is_none()
    }

    /// How long a ping has gone unanswered with nothing else heard.
    pub fn silence(&self) -> Duration {
        self.0.shared.state.lock().silence.length(Instant::now())
    }

    /// Gives back most of its memory. It must have no call until [`Dialer::wake_line`].
    pub fn rest(&self) {
        self.0.shared.state.lock().shrink();
        if let Some(link) = self.0.link.upgrade() {
            link.lock().rest();
        }
    }

    /// Waits until the line has ended, and says why.
    pub async fn closed(&self) -> Error {
        loop {
            let ended = self.0.shared.on_end.notified();
            if let Some(loss) = self.0.shared.state.lock().loss() {
                return Error::Lost(loss);
            }
            ended.await;
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.shared.lose(Loss::Closed);
    }
}

impl std::fmt::Debug for Line {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Line").field("open_calls", &self.open_calls()).finish()
    }
}

/// A call, as its caller holds it. Dropping it frees its pages at once. What has not been sent by then
/// never is, and what has goes on at the server.
#[derive(Debug)]
#[must_use = "the call is given up when this is dropped"]
pub struct Asked {
    line: Line,
    /// Until it has given its outcome.
    tag: Option<u32>,
}

impl Asked {
    /// The server's latest [note](Call::send_note). `None` once the call has ended.
    pub async fn note(&mut self) -> Option<Bytes> {
        let tag = self.tag?;
        poll_fn(|cx| self.line.0.shared.state.lock().poll_note(tag, cx)).await
    }
}

impl Future for Asked {
    type Output = Result<Answer, Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let Some(tag) = self.tag else { return Poll::Ready(Err(Error::Finished)) };
        let outcome = self.line.0.shared.state.lock().poll_outcome(tag, cx);
        self.tag.take_if(|_| outcome.is_ready());
        outcome
    }
}

impl Drop for Asked {
    fn drop(&mut self) {
        if let Some(tag) = self.tag {
            self.line.0.shared.state.lock().give_up(tag);
        }
    }
}

/// A call, as its server holds it. Dropping it answers with [`Code::CANCELLED`].
pub struct Call {
    shared: Arc<Shared>,
    tag: u32,
    /// The caller's at first, and then the answer's.
    pub blocks: Vec<Block>,
    /// It goes with the answer, and is free again when the socket has taken that.
    place: Option<Place>,
}

impl Call {
    /// Waits for exactly so many pages for the answer. It must not hold others of them meanwhile.
    pub async fn pages(&self, count: u32) -> Lease {
        self.shared.room.as_ref().expect("a server has room").for_answer(count).await
    }

    /// Tells the caller something ahead of the answer. A note that has not been read is replaced by the next.
    pub fn send_note(&self, note: Bytes) {
        self.shared.state.lock().send_note(self.tag, note);
    }

    /// Answers. [`Code::OK`] comes with the [`blocks`](Self::blocks), and any other code drops them.
    pub fn finish(mut self, code: Code, answer: Bytes) {
        self.answer(code, answer);
    }

    fn answer(&mut self, code: Code, answer: Bytes) {
        let Some(place) = self.place.take() else { return };
        let blocks = if code == Code::OK { std::mem::take(&mut self.blocks) } else { Vec::new() };
        let message = Outgoing::new(Kind::Answer, self.tag, code, answer, blocks);
        self.shared.state.lock().answer(message, place);
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.answer(Code::CANCELLED, Bytes::new());
    }
}

impl std::fmt::Debug for Call {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Call").field("tag", &self.tag).finish()
    }
}

/// A server's end of a line, for shutting it down.
pub(crate) struct Served(Weak<Shared>);

impl Served {
    /// Also gives what runs the line to its end, and hands each call to `serve`.
    pub(crate) fn new<F: FnMut((Bytes, Call))>(
        socket: Socket,
        (budget, tenant, charge): (&Budget, &str, Charge),
        config: &Config,
        serve: F,
    ) -> (Self, impl Future<Output = ()> + use<F>) {
        let shared = Shared::new(config, Some(Room::new(budget, tenant, config.max_streams)));
        (Self(Arc::downgrade(&shared)), Driver::new(shared, socket, charge).run(serve))
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.0.strong_count() == 0
    }

    /// Refuses new calls, and closes once the others have been answered.
    pub(crate) fn leave(&self) {
        self.0.upgrade().inspect(|shared| shared.state.lock().leave());
    }
}

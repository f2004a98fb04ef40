//! Paces the bulk of a socket that does not speak our protocol, in turn with the process's connections.
//!
//! Such a peer sends no times and answers no pings. So a block counts for one round trip, and the queue is
//! what TCP says it is. Of the way in TCP says little, so that is paced only while other connections see a
//! queue which its own round trip has room for: bytes are then read in turn, and the peer's window is kept as narrow as that.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use keelhaul_env::net::TcpStream;
use keelhaul_wire::policy::Direction::{self, In, Out};
use keelhaul_wire::policy::Pacer;
use keelhaul_wire::{BLOCK_SIZE, SMALL_BLOCKS};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::Budget;
use crate::pace_clock::{PaceClock, PaceTimer};

const SMALL_BYTES: usize = SMALL_BLOCKS as usize * BLOCK_SIZE;

/// What a small body's head and framing may add to it.
const FRAMING_BYTES: usize = 2 * BLOCK_SIZE;

/// All such sockets take their turns as one tenant.
const TENANT: u64 = u64::MAX;

/// Seconds between readings of TCP's figures, while bulk moves freely.
const MEASURE_EVERY: f64 = 0.01;

/// A peer that has not been reading acknowledges late, which shows in the round trip for up to this long.
const LATE_ACKS_FOR: f64 = 0.25;

/// One socket's pacer. [`keep_time`](Self::keep_time) must be polled by the task that uses the socket, after it.
#[derive(Debug)]
pub struct Gate(Mutex<State>);

#[derive(Debug)]
struct State {
    pacer: Pacer,
    clock: PaceClock,
    /// In each direction, the bytes that may still pass without asking.
    paid: [usize; 2],
    measured_at: f64,
    /// For how long the peer's window has held TCP up in all, and when that last grew.
    unread: (u64, f64),
    is_clamped: bool,
    paces: bool,
}

impl Gate {
    /// For a socket of the process that has this budget.
    pub fn new(budget: &Budget) -> Self {
        Self(Mutex::new(State {
            pacer: Pacer::new(budget.crowds().clone(), TENANT),
            clock: budget.pace_clock(),
            paid: [SMALL_BYTES; 2],
            measured_at: 0.0,
            unread: (0, 0.0),
            is_clamped: false,
            paces: budget.paces(),
        }))
    }

    /// The socket, paced.
    pub fn over<'a>(&'a self, tcp: &'a mut TcpStream) -> impl AsyncRead + AsyncWrite + Unpin + 'a {
        Paced(self, tcp)
    }

    /// A body is about to be read. One of unknown size counts as small until it is not.
    pub fn expect_in(&self, size: Option<u64>) {
        self.0.lock().paid[In as usize] = free_bytes(size);
    }

    /// The same for one that is about to be written.
    pub fn expect_out(&self, size: Option<u64>) {
        self.0.lock().paid[Out as usize] = free_bytes(size);
    }

    /// Gives back the socket's turns as they end.
    pub async fn keep_time(&self) -> Infallible {
        let mut timer = PaceTimer::default();
        poll_fn(|cx| {
            let mut state = self.0.lock();
            let State { pacer, clock, .. } = &mut *state;
            if pacer.is_holding(Out) || pacer.is_holding(In) {
                let (now, was_due) = (clock.now(), pacer.due());
                pacer.settle(|_| 0, now);
                [Out, In].into_iter().for_each(|direction| pacer.end_turn(direction, now));
                if was_due.is_some_and(|due| due <= now) {
                    cx.waker().wake_by_ref();
                }
            }
            pacer.woken().for_each(Waker::wake);
            timer.set(pacer.due().and_then(|due| clock.instant(due)), cx);
            Poll::Pending
        })
        .await
    }
}

impl Drop for Gate {
    fn drop(&mut self) {
        let State { pacer, clock, .. } = self.0.get_mut();
        pacer.end(clock.now());
        pacer.woken().for_each(Waker::wake);
    }
}

fn free_bytes(size: Option<u64>) -> usize {
    if size > Some(SMALL_BYTES as u64) { 0 } else { SMALL_BYTES + FRAMING_BYTES }
}

impl State {
    /// How many of the `wanted` bytes may pass now.
    fn poll_leave(
        &mut self,
        (direction, wanted): (Direction, usize),
        tcp: &TcpStream,
        cx: &Context<'_>,
    ) -> Poll<usize> {
        if !self.paces {
            return Poll::Ready(wanted);
        }
        if self.paid[direction as usize] == 0 && wanted > 0 {
            let (now, blocks) = (self.clock.now(), wanted.div_ceil(BLOCK_SIZE) as u32);
            if self.pacer.is_holding(direction) || now - self.measured_at > MEASURE_EVERY {
                self.measure(tcp, (direction, wanted), now);
            }
            self.pacer.settle(|_| 0, now);
            let leave = self.pacer.ask(direction, cx.waker(), now);
            if leave == Some(0) {
                return Poll::Pending;
            }
            let blocks = blocks.min(leave.unwrap_or(blocks));
            self.pacer.on_moved(direction, blocks, now);
            self.pacer.spend(direction, blocks, None, now);
            self.paid[direction as usize] = blocks as usize * BLOCK_SIZE;
            if direction == In && (leave.is_some() || self.is_clamped) {
                let window = self.pacer.window(In);
                self.is_clamped = window.is_some();
                tcp.limit_window(window.map(|it| it.max(2) as usize * BLOCK_SIZE));
            }
        }
        Poll::Ready(wanted.min(self.paid[direction as usize]))
    }

    /// Only whole segments that the peer reads are acknowledged at once, and so time the path.
    fn measure(&mut self, tcp: &TcpStream, (direction, wanted): (Direction, usize), now: f64) {
        self.measured_at = now;
        let Some(figures) = tcp.figures() else { return };
        self.pacer.on_kernel(Some(figures.round_trips()), now);
        self.pacer.on_packets(figures.segment_bytes, figures.losses, now);
        if figures.unread_micros > self.unread.0 {
            self.unread = (figures.unread_micros, now);
        }
        if direction == In {
            self.pacer.bound(In, figures.longer_round_trip(), now);
        } else if figures.segment_bytes >= BLOCK_SIZE {
            // A lone block is then acknowledged late, which would pass for the crowd's queue.
            self.pacer.bound(Out, 0.0, now);
        } else if wanted >= BLOCK_SIZE {
            self.pacer.go_by_kernel(now - self.unread.1 > LATE_ACKS_FOR, now);
        }
    }

    fn on_passed(&mut self, direction: Direction, bytes: usize) {
        self.paid[direction as usize] = self.paid[direction as usize].saturating_sub(bytes);
    }
}

struct Paced<'a>(&'a Gate, &'a mut TcpStream);

impl AsyncRead for Paced<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self(gate, tcp) = self.get_mut();
        ready!(tcp.poll_read_ready(cx))?;
        let (mut state, before) = (gate.0.lock(), buffer.filled().len());
        let most = ready!(state.poll_leave((In, buffer.remaining()), tcp, cx));
        if most == buffer.remaining() || !state.pacer.is_holding(In) {
            ready!(Pin::new(tcp).poll_read(cx, buffer))?;
        } else {
            let mut part = ReadBuf::new(buffer.initialize_unfilled_to(most));
            ready!(Pin::new(tcp).poll_read(cx, &mut part))?;
            let length = part.filled().len();
            buffer.advance(length);
        }
        state.on_passed(In, buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Paced<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self(gate, tcp) = self.get_mut();
        let (mut state, wanted) = (gate.0.lock(), pieces.iter().map(|it| it.len()).sum());
        let mut most = ready!(state.poll_leave((Out, wanted), tcp, cx));
        let written = if most == wanted || !state.pacer.is_holding(Out) {
            ready!(Pin::new(tcp).poll_write_vectored(cx, pieces))?
        } else {
            let first = Vec::from_iter(pieces.iter().map(|piece| {
                let length = piece.len().min(most);
                most -= length;
                IoSlice::new(&piece[..length])
            }));
            ready!(Pin::new(tcp).poll_write_vectored(cx, &first))?
        };
        state.on_passed(Out, written);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        self.1.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.get_mut().1).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.get_mut().1).poll_shutdown(cx)
    }
}

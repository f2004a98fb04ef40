//! The task that owns a line's socket.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use keelhaul_env::net::TcpStream;
use keelhaul_tls::{MAX_OVERHEAD, MAX_PLAINTEXT, Records};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::format::{Header, Kind, Outgoing};
use super::room::Admission;
use super::state::Event;
use super::{Call, Shared};
use crate::Loss;
use crate::config::PEER_GRACE;
use crate::socket::Socket;

/// The most that one system call moves. A line that has to wait keeps up to so much in each direction, which
/// its [charge](crate::CONNECTION_BYTES) pays for.
const READ_BYTES: usize = 48 << 10;
const WRITE_BYTES: usize = 48 << 10;

thread_local! {
    /// Every line of a thread works in the same memory, which so stays in the cache.
    static SCRATCH: RefCell<[Vec<u8>; 2]> = const { RefCell::new([Vec::new(), Vec::new()]) };
}

/// `M` is what pays for the line's memory, for as long as it runs.
pub(super) struct Driver<M> {
    shared: Arc<Shared>,
    tcp: TcpStream,
    records: Records,
    /// What has been read and not taken: most often the start of a record, or nothing.
    kept: Vec<u8>,
    /// So many bytes at the start of that are decrypted already.
    kept_plaintext: usize,
    /// The wait for room for the next call.
    stall: Option<(Header, BoxFuture<'static, Admission>)>,
    /// What has been encrypted, and how much of that the kernel has taken.
    unsent: (Vec<u8>, usize),
    timer: Pin<Box<Sleep>>,
    period: Duration,
    _charge: M,
}

impl<M> Driver<M> {
    pub(super) fn new(shared: Arc<Shared>, socket: Socket, charge: M) -> Self {
        let ((tcp, records), period) = (socket.into_parts(), shared.state.lock().period());
        // If this fails, long messages only take more turns.
        _ = tcp.limit_unsent(WRITE_BYTES);
        let (kept, kept_plaintext, stall, unsent) = Default::default();
        let timer = Box::pin(sleep(period));
        Self {
            shared,
            tcp,
            records,
            kept,
            kept_plaintext,
            stall,
            unsent,
            timer,
            period,
            _charge: charge,
        }
    }

    /// Runs the line to its end, giving each call to `serve`.
    pub(super) async fn run(mut self, mut serve: impl FnMut((Bytes, Call))) {
        let ended = poll_fn(|cx| self.poll_once(cx, &mut serve)).await;
        if let Err(Loss::Violation(violation)) = &ended {
            tracing::warn!(%violation, "closing a line");
        }
        self.shared.lose(ended.clone().err().unwrap_or(Loss::Closed));
        if ended.is_ok() {
            _ = Box::pin(timeout(PEER_GRACE, self.say_goodbye())).await;
        }
    }

    /// Reads a little and writes a little. If there is more to do, it asks to be polled again, behind the
    /// tasks that it has just woken. It is ready when a server has drained.
    fn poll_once(
        &mut self,
        cx: &mut Context<'_>,
        serve: &mut impl FnMut((Bytes, Call)),
    ) -> Poll<Result<(), Loss>> {
        let more_to_read = self.poll_read(cx, serve)?.is_ready();
        let has_fired = self.timer.as_mut().poll(cx).is_ready();
        let can_write = self.poll_flush(cx)?.is_ready();
        let (more_to_write, is_drained, period) =
            SCRATCH.with_borrow_mut(|[plaintext, sealed]| {
                let mut state = self.shared.state.lock();
                state.loss().map_or(Ok(()), Err)?;
                if has_fired {
                    state.tick(Instant::now())?;
                }
                plaintext.clear();
                state.transmit(plaintext, if can_write { WRITE_BYTES } else { 0 });
                state.park(cx);
                let next = (state.has_more_to_send(), state.is_drained(), state.period());
                drop(state);
                self.write(plaintext, sealed)?;
                Ok::<_, Loss>(next)
            })?;
        let is_flushed = can_write && self.poll_flush(cx)?.is_ready();
        if is_drained && is_flushed {
            return Poll::Ready(Ok(()));
        }
        let mut is_due = false;
        if has_fired || period < self.period {
            self.period = period;
            let now = Instant::now();
            self.timer.as_mut().reset(now + period);
            self.shared.state.lock().silence.on_look(now, now + period);
            is_due = self.timer.as_mut().poll(cx).is_ready();
        }
        if more_to_read || more_to_write && is_flushed || is_due {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Is ready if more may be waiting.
    fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        serve: &mut impl FnMut((Bytes, Call)),
    ) -> Poll<Result<(), Loss>> {
        if let Some((header, room)) = &mut self.stall {
            let room = ready!(room.poll_unpin(cx));
            self.shared.state.lock().admit(*header, room);
            self.stall = None;
            let mut kept = std::mem::take(&mut self.kept);
            return Poll::Ready(self.take(&mut kept, serve));
        }
        ready!(self.tcp.poll_read_ready(cx))?;
        SCRATCH.with_borrow_mut(|[_, scratch]| {
            let (start, most) = (self.kept.len(), self.kept.len() + READ_BYTES);
            scratch.resize(scratch.len().max(most), 0);
            let mut read = ReadBuf::new(&mut scratch[start..most]);
            ready!(Pin::new(&mut self.tcp).poll_read(cx, &mut read))?;
            let end = start + read.filled().len();
            if end == start {
                return Poll::Ready(Err(Loss::HungUp));
            }
            self.shared.state.lock().heard(Instant::now());
            scratch[..start].copy_from_slice(&self.kept);
            self.take(&mut scratch[..end], serve)?;
            match self.stall {
                Some(_) => Poll::Ready(Ok(())),
                // After a short read this makes no system call, and only asks to be woken.
                None => self.tcp.poll_read_ready(cx).map_err(Loss::from),
            }
        })
    }

    /// Acts on `bytes`, which begin with those that were kept, and keeps what it cannot act on yet.
    fn take(
        &mut self,
        bytes: &mut [u8],
        serve: &mut impl FnMut((Bytes, Call)),
    ) -> Result<(), Loss> {
        let (mut plaintext, mut next_record) = (0..self.kept_plaintext, self.kept_plaintext);
        loop {
            self.decode(bytes, &mut plaintext, serve)?;
            let record = match self.stall {
                None => self.records.open(&mut bytes[next_record..])?,
                Some(_) => None,
            };
            let Some(record) = record else { break };
            plaintext = next_record + record.plaintext.start..next_record + record.plaintext.end;
            next_record += record.size;
        }
        self.kept_plaintext = plaintext.len();
        self.kept = [&bytes[plaintext], &bytes[next_record..]].concat();
        Ok(())
    }

    fn decode(
        &mut self,
        bytes: &[u8],
        plaintext: &mut Range<usize>,
        serve: &mut impl FnMut((Bytes, Call)),
    ) -> Result<(), Loss> {
        let mut rest = &bytes[plaintext.clone()];
        while self.stall.is_none() {
            let event = self.shared.state.lock().receive(&mut rest)?;
            match event {
                Some(Event::Call { tag, request, blocks, place }) => {
                    serve((
                        request,
                        Call { shared: self.shared.clone(), tag, blocks, place: Some(place) },
                    ));
                }
                Some(Event::NoRoom(header)) => {
                    self.stall =
                        self.shared.room.clone().map(|room| (header, room.admit(header).boxed()));
                }
                None => break,
            }
        }
        plaintext.start = plaintext.end - rest.len();
        Ok(())
    }

    /// Nothing may be unsent. What the kernel does not take at once waits for [`poll_flush`](Self::poll_flush).
    fn write(&mut self, plaintext: &[u8], sealed: &mut Vec<u8>) -> io::Result<()> {
        if plaintext.is_empty() {
            return Ok(());
        }
        let mut size = 0;
        for record in plaintext.chunks(MAX_PLAINTEXT) {
            sealed.resize(sealed.len().max(size + record.len() + MAX_OVERHEAD), 0);
            size += self.records.seal(record, &mut sealed[size..])?;
        }
        let taken = match self.tcp.try_write(&sealed[..size]) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            taken => taken?,
        };
        self.unsent = (sealed[taken..size].to_vec(), 0);
        Ok(())
    }

    /// Is ready when all that was written is with the kernel.
    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (bytes, taken) = &mut self.unsent;
        while *taken < bytes.len() {
            match ready!(Pin::new(&mut self.tcp).poll_write(cx, &bytes[*taken..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => *taken += count,
            }
        }
        self.unsent = Default::default();
        Poll::Ready(Ok(()))
    }

    /// Reads on until the peer closes. Closing with unread data would reset the connection, and could lose
    /// the last answers.
    async fn say_goodbye(&mut self) -> io::Result<()> {
        let mut bye = Vec::new();
        Outgoing::signal(Kind::Bye).write(&mut bye, usize::MAX);
        self.write(&bye, &mut Vec::new())?;
        poll_fn(|cx| self.poll_flush(cx)).await?;
        self.tcp.shutdown().await?;
        let mut unwanted = vec![0; MAX_PLAINTEXT];
        while self.tcp.read(&mut unwanted).await? > 0 {}
        Ok(())
    }
}

impl<M> Drop for Driver<M> {
    /// The runtime may drop the task at any await; its calls must not be left waiting.
    fn drop(&mut self) {
        self.shared.lose(Loss::Closed);
    }
}

//! The task that owns a connection's socket.

use std::future::poll_fn;
use std::hash::{BuildHasher, RandomState};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use std::{io, mem};

use keelhaul_wire::{Code, Frame};
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::Loss;
use crate::batch_size::BatchSize;
use crate::budget::Buffer;
use crate::carrier::Carrier;
use crate::config::PEER_GRACE;
use crate::pace_clock::PaceTimer;
use crate::socket::{Batch, Socket};
use crate::state::{Arrival, Shared};

/// More would spread the timers of connections further, and make pings and take-backs less punctual.
const MAX_SKEW_MS: u64 = 32;

/// `M` is what pays for the connection's memory, for as long as it runs.
pub(crate) struct Driver<M> {
    shared: Arc<Shared>,
    carrier: Carrier,
    timer: Pin<Box<Sleep>>,
    pace_timer: PaceTimer,
    /// The pacer would like TCP's own round trips with the next frames.
    wants_kernel: bool,
    frames: Vec<Frame<Buffer>>,
    /// How many blocks the peer could send, as of the last poll.
    peer_credit: u64,
    batch: Batch,
    batch_size: BatchSize,
    /// The socket has refused bytes, and the state has yet to hear of it.
    was_blocked: bool,
    /// Added to every wait for the timer. Connections that were dialled together would otherwise
    /// wake together for ever, and small requests would queue behind each burst.
    skew: Duration,
    _charge: M,
}

impl<M> Driver<M> {
    pub(crate) fn new(shared: Arc<Shared>, carrier: Carrier, charge: M) -> Self {
        let batch_size = BatchSize::new(shared.account.budget().clone());
        let (timer, frames) = (Box::pin(sleep(Duration::ZERO)), Vec::new());
        let skew = Duration::from_millis(RandomState::new().hash_one(()) % MAX_SKEW_MS);
        Self {
            shared,
            batch: carrier.batch(),
            carrier,
            timer,
            pace_timer: PaceTimer::default(),
            wants_kernel: false,
            frames,
            peer_credit: 0,
            batch_size,
            was_blocked: false,
            skew,
            _charge: charge,
        }
    }

    /// Runs the connection to its end, giving each new request to `on_open`.
    pub(crate) async fn run(mut self, mut on_open: impl FnMut(Arrival)) {
        let loss = poll_fn(|cx| match self.poll_once(cx, &mut on_open) {
            Ok(()) => Poll::Pending,
            Err(loss) => Poll::Ready(loss),
        })
        .await;
        let was_aborted = self.shared.with(|state| state.loss().is_some());
        self.shared.lose(loss.clone());

        let code = match loss {
            Loss::Violation(violation) => {
                tracing::warn!(%violation, "closing a connection");
                violation.code()
            }
            Loss::Silent => Code::TIMED_OUT,
            Loss::Dismissed(code) => code,
            Loss::Closed if !was_aborted => Code::OK,
            _ => return,
        };
        if let Some(last) = self.shared.with(|state| state.last_frame(code)) {
            let _ = timeout(PEER_GRACE, self.carrier.close(last)).await;
        }
    }

    /// Reads a little and writes a little. If there is more to do, it asks to be polled again,
    /// behind the tasks that it has just woken.
    fn poll_once(
        &mut self,
        cx: &mut Context<'_>,
        on_open: &mut impl FnMut(Arrival),
    ) -> Result<(), Loss> {
        let read = self.carrier.poll_read(cx, &mut self.frames, self.peer_credit);
        let has_heard = self.carrier.has_heard();
        let flushed = self.poll_flush(cx);
        let has_fired = self.timer.as_mut().poll(cx).is_ready();

        let arrived = self.carrier.socket().and_then(Socket::take_arrival);
        let kernel = (self.wants_kernel && has_heard).then(|| self.carrier.socket()?.figures());

        let (mut opened, mut pace_due, mut wants_times) = (Vec::new(), None, false);
        let outcome = self.shared.with(|state| {
            state.loss().map_or(Ok(()), Err)?;
            if !self.frames.is_empty() {
                state.receive(self.frames.drain(..), &mut opened)?;
            } else if has_heard {
                state.receive_part();
            }
            state.pace.as_mut().zip(kernel).into_iter().for_each(|(pace, it)| pace.on_kernel(it));
            state.measure(arrived);
            // What came before the end of the socket still counts: it may be an answer.
            let more_to_read = read?.is_ready();
            let can_write = flushed?.is_ready();
            if mem::take(&mut self.was_blocked) {
                state.on_blocked();
            }
            if has_fired {
                state.on_timer(Instant::now())?;
            }
            state.transmit(can_write.then_some(&mut self.batch), cx);
            wants_times = state.times.is_wanted();
            if let Some(pace) = &state.pace {
                (pace_due, self.wants_kernel) = (pace.due(), pace.wants_kernel());
            }
            let balance = state.wire().balance();
            self.peer_credit = balance.incoming.available().saturating_sub(balance.unsettled);
            Ok::<_, Loss>((more_to_read, state.is_done(), state.timer_period()))
        });
        opened.into_iter().for_each(on_open);
        let (more_to_read, is_done, timer_period) = outcome?;

        let more_to_write = self.write(cx)?;
        if wants_times {
            let is_possible = self.carrier.socket().is_some_and(Socket::note_arrivals);
            self.shared.with(|state| state.times.begin(is_possible));
        }
        self.pace_timer.set(pace_due, cx);
        if is_done {
            return Err(Loss::Closed);
        }
        self.set_timer(has_fired, timer_period, cx);
        if more_to_read || more_to_write {
            cx.waker().wake_by_ref();
        }
        Ok(())
    }

    /// Writes the batch, and returns whether another could follow at once.
    fn write(&mut self, cx: &mut Context<'_>) -> Result<bool, Loss> {
        if self.batch.is_empty() {
            self.carrier.socket().map(Socket::push).transpose()?;
            return Ok(false);
        }
        let was_full = self.batch.is_full();
        if was_full {
            self.batch_size.start_full_batch();
        }
        self.carrier.write(&mut self.batch)?;
        Ok(self.poll_flush(cx)?.is_ready() && was_full)
    }

    /// Is ready when the last batch has gone to the kernel, and the next has been given its size.
    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = self.carrier.poll_flush(cx);
        self.was_blocked |= flushed.is_pending();
        ready!(flushed)?;
        self.batch_size.flushed();
        if self.batch.limit != self.batch_size.bytes() {
            self.batch.limit = self.batch_size.bytes();
            self.carrier.fit_batches(self.batch.limit)?;
        }
        Poll::Ready(Ok(()))
    }

    fn set_timer(&mut self, has_fired: bool, period: Duration, cx: &mut Context<'_>) {
        if has_fired {
            self.batch_size.on_timer();
        }
        let now = Instant::now();
        let due = now + period + self.skew;
        if has_fired || self.timer.deadline() > due {
            self.timer.as_mut().reset(due);
            self.shared.with(|state| state.liveness.silence.on_look(now, due));
            if self.timer.as_mut().poll(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
        }
    }
}

impl<M> Drop for Driver<M> {
    /// The runtime may drop the task at any await; its streams must not be left waiting.
    fn drop(&mut self) {
        self.shared.lose(Loss::Closed);
    }
}

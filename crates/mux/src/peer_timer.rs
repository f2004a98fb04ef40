//! The timer by which a server judges a peer's speed.
//!
//! Time counts against a peer only while the next move is the peer's, and this process is running. So the timer
//! goes in steps. One that ends while the wait is for our own queue costs the peer nothing. One that ends late has
//! met a pause of ours, and costs only half of its length, so the sockets are read again before the verdict.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// More count less of a pause, and wake a request that waits more often.
const STEPS: u32 = 4;
/// A timer that is shorter than this is one step.
const LEAST_STEP: Duration = Duration::from_millis(25);
/// A step that ends so much too late has met a pause.
const LATE: Duration = Duration::from_millis(10);
/// For a limit that stands for "never".
const LONGEST_STEP: Duration = Duration::from_secs(3600);

/// Whose move it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// The peer lacks something that waits in a queue of ours, such as our last block, or credit.
    Ours,
    /// It has all that it needs.
    Peers,
}

impl Turn {
    /// [`Ours`](Self::Ours) if that `is_so`.
    pub fn ours_if(is_so: bool) -> Self {
        if is_so { Self::Ours } else { Self::Peers }
    }
}

/// Shows that a peer has used up its time. Only a [`PeerTimer`] makes one, so whatever blames a peer for being
/// late asks for it.
#[derive(Clone, Copy, Debug)]
pub struct Overdue(());

/// The time that a peer has left.
#[derive(Debug)]
pub struct PeerTimer {
    limit: Duration,
    /// By the steps that have ended.
    spent: Duration,
    step_began: Instant,
    step: Pin<Box<Sleep>>,
}

impl PeerTimer {
    /// Gives a peer `limit`, from now.
    pub fn new(limit: Duration) -> Self {
        let now = Instant::now();
        let step = Box::pin(sleep_until(now + step_of(limit).min(limit)));
        Self { limit, spent: Duration::ZERO, step_began: now, step }
    }

    /// Is ready once the peer has had all its time. It asks whose `turn` it is only at the end of a step.
    pub fn poll(&mut self, cx: &mut Context<'_>, mut turn: impl FnMut() -> Turn) -> Poll<Overdue> {
        while self.spent < self.limit {
            ready!(self.step.as_mut().poll(cx));
            let mut next = step_of(self.limit);
            if turn() == Turn::Peers {
                self.spent = self.spent();
                next = next.min(self.limit.saturating_sub(self.spent));
            }
            self.step_began = Instant::now();
            self.step.as_mut().reset(self.step_began + next);
        }
        Poll::Ready(Overdue(()))
    }

    /// Gives it `limit` in all, if that is more.
    pub fn raise_limit(&mut self, limit: Duration) {
        self.limit = self.limit.max(limit);
    }

    /// How much the peer has had, if the present step is its own.
    pub fn spent(&self) -> Duration {
        let now = Instant::now();
        let was_paused = now > self.step.deadline() + LATE;
        let (ran, half_step) = (now - self.step_began, step_of(self.limit).min(self.limit) / 2);
        self.spent + if was_paused { half_step.min(ran) } else { ran }
    }

    /// Waits for `future`, unless the peer's time runs out first. Cancel-safe.
    pub fn wait<F: Future + Unpin>(
        mut self,
        mut turn: impl FnMut() -> Turn,
        mut future: F,
    ) -> impl Future<Output = Result<F::Output, Overdue>> {
        poll_fn(move |cx| match Pin::new(&mut future).poll(cx) {
            Poll::Ready(output) => Poll::Ready(Ok(output)),
            Poll::Pending => self.poll(cx, &mut turn).map(Err),
        })
    }
}

/// Gives a peer `limit` to answer a small request, which waits in no queue of ours.
pub fn await_peer<F: Future + Unpin>(
    limit: Duration,
    answer: F,
) -> impl Future<Output = Result<F::Output, Overdue>> {
    PeerTimer::new(limit).wait(|| Turn::Peers, answer)
}

fn step_of(limit: Duration) -> Duration {
    (limit / STEPS).clamp(LEAST_STEP, LONGEST_STEP)
}

/// The silence of a peer that has been pinged, less the time for which the task that reads its socket was late.
#[derive(Debug, Default)]
pub(crate) struct Silence {
    /// When it began, or later by the pauses since.
    since: Option<Instant>,
    /// When that task will next look.
    look_at: Option<Instant>,
}

impl Silence {
    pub(crate) fn begin(&mut self, now: Instant) {
        self.since = Some(now);
    }

    pub(crate) fn end(&mut self) {
        self.since = None;
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.since.is_some()
    }

    /// The task has read the socket, and will again by `next`.
    pub(crate) fn on_look(&mut self, now: Instant, next: Instant) {
        self.since = self.since.map(|_| now - self.length(now));
        self.look_at = Some(next);
    }

    pub(crate) fn length(&self, now: Instant) -> Duration {
        let until = self.look_at.map_or(now, |at| at.min(now));
        self.since.map_or(Duration::ZERO, |since| until - since)
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::pin::pin;

    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_silent_peer_gets_its_limit_and_no_more() {
        for limit in [0, 2, 30, 500, 20_000].map(Duration::from_millis) {
            let began = Instant::now();
            await_peer(limit, pending::<()>()).await.unwrap_err();
            assert!((limit..limit + LATE).contains(&began.elapsed()), "{limit:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn it_starts_when_our_last_byte_has_left() {
        let began = Instant::now();
        let turn = || Turn::ours_if(began.elapsed() <= 60 * SECOND);
        PeerTimer::new(4 * SECOND).wait(turn, pending::<()>()).await.unwrap_err();
        assert_eq!(began.elapsed(), 64 * SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn our_own_pause_is_not_the_peers_but_pauses_without_end_do_not_save_it() {
        for (limit, pauses) in [(SECOND / 200, 1), (SECOND, 7)] {
            let mut waiting = pin!(await_peer(limit, pending::<()>()));
            for _ in 0..pauses {
                advance(60 * SECOND).await;
                assert!(waiting.as_mut().now_or_never().is_none());
            }
            advance(60 * SECOND).await;
            assert!(waiting.now_or_never().is_some());
        }
    }

    #[test]
    fn silence_stands_still_while_nobody_reads_the_socket() {
        let (mut silence, began) = (Silence::default(), Instant::now());
        silence.begin(began);
        silence.on_look(began, began + SECOND);
        assert_eq!(silence.length(began + 60 * SECOND), SECOND);
        silence.on_look(began + 60 * SECOND, began + 62 * SECOND);
        assert_eq!(silence.length(began + 61 * SECOND), 2 * SECOND);
    }
}

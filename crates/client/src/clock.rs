//! An operation's timeout (O-82).
//!
//! An operation has time *left*, and spends it only inside [`Clock::wait`]. So whatever else takes time, such as a
//! source, a reader or a future that nobody polls, needs no excuse.
//!
//! `docs/spec/vectors/clock.json` has the cases, for this and for every other client.

use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::poll_immediate;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// A wait is made of *naps* of at most this long. One that ends so much too late has met a pause of the process,
/// and costs nothing. Shorter counts less of a pause, and wakes each waiting operation more often.
const NAP: Duration = Duration::from_secs(1);

/// Stands for "never" where a timeout is too long to add to the time of day.
const FOREVER: Duration = Duration::from_secs(30 * 365 * 24 * 3600);

/// The times that bound an operation.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// How long it may wait for gateways without getting further.
    pub(crate) timeout: Duration,
    /// When it must end.
    pub(crate) deadline: Option<Instant>,
}

/// Its clones are the same clock.
#[derive(Clone)]
pub(crate) struct Clock(Arc<Mutex<State>>);

struct State {
    limits: Limits,
    /// Until then the operation has asked to wait for a write (O-101).
    starts_at: Option<Instant>,
    /// By earlier attempts, since the operation last got further.
    spent: Duration,
    /// By this attempt, since its connection last moved.
    still: Duration,
    /// By this attempt before that. It has been given back.
    refilled: Duration,
    /// When the present nap began, and how long it is meant to be.
    nap: Option<(Instant, Duration)>,
    /// When the last one began, and what it cost.
    last_nap: Option<(Instant, Duration)>,
    /// The operation is waiting for its application as well.
    is_stopped: bool,
}

impl Clock {
    pub(crate) fn new(limits: Limits) -> Self {
        Self::starting_at(limits, None)
    }

    pub(crate) fn starting_at(limits: Limits, starts_at: Option<Instant>) -> Self {
        let limits = Limits { timeout: limits.timeout.min(FOREVER), ..limits };
        let (spent, still, refilled, nap, last_nap, is_stopped) = Default::default();
        let state = State { limits, starts_at, spent, still, refilled, nap, last_nap, is_stopped };
        Self(Arc::new(Mutex::new(state)))
    }

    pub(crate) fn limits(&self) -> Limits {
        self.0.lock().limits
    }

    /// What remains of the wait for a write, if the operation has asked for one and has not yet got further.
    pub(crate) fn wait_left(&self) -> Option<Duration> {
        self.0.lock().starts_at.map(|at| at - Instant::now())
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.0.lock().is_stopped
    }

    /// How long the operation will still wait, if nothing moves.
    pub(crate) fn left(&self) -> Duration {
        let (state, now) = (self.0.lock(), Instant::now());
        let left = state.left().saturating_sub(state.cost_of_nap(now))
            + state.starts_at.map_or(Duration::ZERO, |at| at - now);
        state.limits.deadline.map_or(left, |deadline| left.min(deadline - now))
    }

    /// Whether a pause of `time` would leave some for another attempt.
    pub(crate) fn allows(&self, time: Duration) -> bool {
        match self.is_stopped() {
            true => self.limits().deadline.is_none_or(|it| Instant::now() + time < it),
            false => time < self.left(),
        }
    }

    /// Spends time on `future`, and gives `None` once there is none left. `moved_at` tells when a block last
    /// crossed the connection on which it takes turns.
    pub(crate) async fn wait<T>(
        &self,
        future: impl Future<Output = T>,
        moved_at: impl Fn() -> Option<Instant>,
    ) -> Option<T> {
        let mut future = pin!(future);
        if let Some(output) = poll_immediate(&mut future).await {
            return Some(output);
        }
        let _guard = OnDrop(self, State::end_nap);
        loop {
            self.look(&moved_at);
            let until = self.0.lock().begin_nap()?;
            if let Ok(output) = timeout_at(until, &mut future).await {
                return Some(output);
            }
            self.0.lock().end_nap();
        }
    }

    /// While the result lives, the operation is waiting for its application, and its other waits cost nothing.
    pub(crate) fn stop(&self) -> impl Sized + '_ {
        self.0.lock().is_stopped = true;
        OnDrop(self, |state| state.is_stopped = false)
    }

    /// The operation has got further than ever before, and has its whole timeout again.
    pub(crate) fn got_further(&self) {
        let state = &mut *self.0.lock();
        (state.spent, state.still, state.refilled, state.starts_at) = Default::default();
        state.nap.iter_mut().for_each(|(began, _)| *began = Instant::now());
    }

    /// An attempt, or a wait for a slot, has ended. One that the gateway has refused was not waiting its turn, and
    /// pays for all of its time. Otherwise a call that can never succeed would last as long as its neighbours move.
    pub(crate) fn end_attempt(&self, was_refused: bool, moved_at: impl Fn() -> Option<Instant>) {
        self.look(moved_at);
        let state = &mut *self.0.lock();
        let refilled = mem::take(&mut state.refilled);
        state.spent += mem::take(&mut state.still) + refilled * u32::from(was_refused);
    }

    /// Gives back what this attempt has spent before its connection last moved.
    fn look(&self, moved_at: impl Fn() -> Option<Instant>) {
        if self.0.lock().still.is_zero() {
            return;
        }
        // That takes the connection's lock, under which a frame may ask for the time that is left.
        let moved_at = moved_at();
        let state = &mut *self.0.lock();
        if let Some((at, (began, cost))) = moved_at.zip(state.last_nap)
            && at >= began
        {
            let still = cost.saturating_sub(at - began).min(state.still);
            state.refilled += mem::replace(&mut state.still, still) - still;
        }
    }
}

impl State {
    fn left(&self) -> Duration {
        self.limits.timeout.saturating_sub(self.spent + self.still)
    }

    /// Says when it is to end, unless there is no time left.
    fn begin_nap(&mut self) -> Option<Instant> {
        let now = Instant::now();
        let until = match self.starts_at.filter(|at| now < *at) {
            Some(starts_at) => starts_at,
            None => {
                let length = if self.is_stopped { NAP } else { self.left().min(NAP) };
                self.nap = Some((now, length));
                now + length
            }
        };
        Some(self.limits.deadline.map_or(until, |it| it.min(until))).filter(|until| now < *until)
    }

    fn cost_of_nap(&self, now: Instant) -> Duration {
        match self.nap {
            Some((began, length)) if !self.is_stopped && now < began + length + NAP => {
                length.min(now - began)
            }
            _ => Duration::ZERO,
        }
    }

    fn end_nap(&mut self) {
        let cost = self.cost_of_nap(Instant::now());
        self.still += cost;
        self.last_nap = self.nap.take().map(|(began, _)| (began, cost)).or(self.last_nap);
    }
}

struct OnDrop<'a>(&'a Clock, fn(&mut State));

impl Drop for OnDrop<'_> {
    fn drop(&mut self) {
        self.1(&mut self.0.0.lock());
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use serde_json::Value;
    use tokio::time::{sleep, timeout};

    use super::*;

    fn ms(value: &Value) -> Duration {
        Duration::from_millis(value.as_u64().unwrap_or(0))
    }

    /// Says whether the operation goes on.
    async fn take(clock: &Clock, step: &Value) -> bool {
        let (began, time) = (Instant::now(), ms(&step["ms"]));
        let moved_at = || {
            let moves = step["moves_at_ms"].as_array()?.iter().map(|it| began + ms(it));
            moves.filter(|at| *at <= Instant::now()).max()
        };
        let mut wait = pin!(clock.wait(sleep(time), moved_at));
        let goes_on = match step["do"].as_str().unwrap() {
            "wait" => {
                if let Some(pause) = step.get("paused_ms") {
                    assert!(timeout(ms(&pause[0]), &mut wait).await.is_err());
                    sleep(ms(&pause[1]) - ms(&pause[0])).await;
                }
                wait.await.is_some()
            }
            "rest" => {
                let _stop = clock.stop();
                wait.await.is_some()
            }
            "be away" => {
                sleep(time).await;
                true
            }
            other => panic!("{other} is no step"),
        };
        match step["then"].as_str() {
            Some("further") => clock.got_further(),
            Some(ending @ ("refused" | "lost")) => clock.end_attempt(ending == "refused", moved_at),
            other => assert_eq!(other, None),
        }
        goes_on
    }

    #[tokio::test(start_paused = true)]
    async fn o_82_the_shared_cases_of_the_clock() {
        let table = include_str!("../../../docs/spec/vectors/clock.json");
        for case in serde_json::from_str::<Value>(table).unwrap()["cases"].as_array().unwrap() {
            let began = Instant::now();
            let starts_at = case.get("waits_for_a_write_ms").map(|it| began + ms(it));
            let limits = Limits { timeout: ms(&case["timeout_ms"]), deadline: None };
            let clock = Clock::starting_at(limits, starts_at);
            for step in case["steps"].as_array().unwrap() {
                assert!(take(&clock, step).await, "it has ended early: {}", case["why"]);
            }
            let steps_ended = Instant::now();
            clock.wait(pending::<()>(), || None).await;
            assert_eq!(steps_ended.elapsed(), ms(&case["left_ms"]), "{}", case["why"]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_deadline_ends_a_wait_that_would_cost_nothing() {
        let deadline = Instant::now() + 5 * NAP / 2;
        let clock = Clock::new(Limits { timeout: NAP, deadline: Some(deadline) });
        let _stop = clock.stop();
        assert!(clock.wait(pending::<()>(), || None).await.is_none());
        assert_eq!(Instant::now(), deadline);
    }

    #[tokio::test(start_paused = true)]
    async fn waits_that_are_dropped_add_up() {
        let clock = Clock::new(Limits { timeout: 3 * NAP, deadline: None });
        for _ in 0..10 {
            assert!(timeout(NAP / 4, clock.wait(pending::<()>(), || None)).await.is_err());
        }
        assert_eq!(clock.left(), NAP / 2);
    }
}

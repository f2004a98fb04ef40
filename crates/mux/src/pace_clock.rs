//! Time as a pacer counts it: seconds of the wall clock, by which machines pause their bulk together.

use std::pin::Pin;
use std::task::Context;
use std::time::{Duration, UNIX_EPOCH};

use tokio::time::{Instant, Sleep, sleep_until};

/// One moment by both clocks. It counts on from there, so it never steps.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PaceClock(Instant, f64);

impl PaceClock {
    pub(crate) fn new() -> Self {
        Self(Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64())
    }

    pub(crate) fn now(self) -> f64 {
        self.1 + self.0.elapsed().as_secs_f64()
    }

    /// An instant by which `seconds` have surely passed, though they are less exact.
    pub(crate) fn instant(self, seconds: f64) -> Option<Instant> {
        self.0.checked_add(Duration::try_from_secs_f64((seconds - self.1).max(0.0) + 2e-6).ok()?)
    }
}

/// A timer that costs nothing while it is not set.
#[derive(Debug, Default)]
pub(crate) struct PaceTimer(Option<Pin<Box<Sleep>>>);

impl PaceTimer {
    /// Has the task woken when it is `due`, if ever.
    pub(crate) fn set(&mut self, due: Option<Instant>, cx: &mut Context<'_>) {
        let Some(due) = due else { return self.0 = None };
        let timer = self.0.get_or_insert_with(|| Box::pin(sleep_until(due)));
        if timer.deadline() != due {
            timer.as_mut().reset(due);
        }
        if timer.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }
}

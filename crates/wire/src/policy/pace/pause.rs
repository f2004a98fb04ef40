//! Finds how much of a delay is not ours, by sending no bulk for a moment and timing pings.
//!
//! Every machine pauses at the same moments by the wall clock, so the delay that remains is no bulk's of ours.

/// Seconds from the start of one pause to that of the next.
const EVERY: f64 = 2.0;

/// The least and the most seconds for which pings are timed, once the queue has drained.
const TIMED_FOR: (f64, f64) = (0.006, 0.03);

/// How many pings a connection sends in that time.
const PINGS: f64 = 3.0;

/// The delay that remains with no bulk.
#[derive(Clone, Copy, Debug)]
pub(super) struct Rest {
    /// The part that is always there: somebody else's queue, or a longer route.
    pub(super) standing: f64,
    /// The mean of the part that comes and goes: jitter, and machines that stall.
    pub(super) noise: f64,
}

impl Default for Rest {
    fn default() -> Self {
        Self { standing: 0.0, noise: 0.00025 }
    }
}

#[derive(Debug, Default)]
pub(super) struct Pause {
    pub(super) rest: Rest,
    period: u64,
    /// Of the latest pause: when its pings begin, and when it ends.
    timed: (f64, f64),
    /// The noise before it, and the sum and count of its pings' noise.
    before: f64,
    pings: (f64, f64),
}

impl Pause {
    pub(super) fn new(rest: Rest, now: f64) -> Self {
        Self { rest, period: (now / EVERY) as u64, before: rest.noise, ..Self::default() }
    }

    /// Begins a pause if it is time to, for blocks that usually `take` so long beyond the empty path.
    /// It then gives whether the one before went by with no ping.
    pub(super) fn keep_time(&mut self, take: f64, now: f64) -> Option<bool> {
        let period = Some((now / EVERY) as u64).filter(|it| *it != self.period)?;
        let from = period as f64 * EVERY + (2.0 * take + 0.002).min(EVERY / 2.0);
        let until = from + take.clamp(TIMED_FOR.0, TIMED_FOR.1);
        let was_blind = self.timed.1 > 0.0 && self.pings.1 == 0.0;
        let timed = if now < until { (from, until) } else { (0.0, 0.0) };
        *self = Self { timed, ..Self::new(self.rest, now) };
        Some(was_blind)
    }

    pub(super) fn is_on(&self, now: f64) -> bool {
        now < self.timed.1
    }

    /// When a connection that last pinged at that time should again, or else when the pause ends.
    pub(super) fn next(&self, pinged_at: f64) -> f64 {
        let (from, until) = self.timed;
        (pinged_at + (until - from) / PINGS).clamp(from, until)
    }

    /// Whether a ping that was `sent` then tells what remains.
    pub(super) fn times(&self, sent: f64) -> bool {
        (self.timed.0..self.timed.1).contains(&sent)
    }

    /// Such a ping has met that `delay`, where blocks have lately met the `least`. Gives the noise that it shows. A
    /// crowd is told that by its member, since paths that differ would otherwise pass for noise.
    pub(super) fn on_ping(&mut self, delay: f64, least: f64, told: Option<f64>) -> f64 {
        let (sum, count) = self.pings;
        let standing = delay.min(if count > 0.0 { self.rest.standing } else { 1.5 * least });
        // A new least shows that the earlier pings had that much noise too.
        let shown = delay - standing + count * (self.rest.standing - standing).max(0.0);
        self.pings = (sum + told.unwrap_or(shown), count + 1.0);
        // One pause is too short to meet every stall, and may meet a queue that has not drained.
        let mean = self.pings.0 / self.pings.1;
        let most = (2.0 * self.before + 0.0005).min(4.0 * (standing + mean));
        self.rest = Rest { standing, noise: self.before.midpoint(mean).min(most) };
        shown
    }
}

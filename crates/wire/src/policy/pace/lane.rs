//! A window of blocks that follows the delay which they meet.
//!
//! It is steady when the delay is as long as it [aims](Lane::take_aim) at, plus half a block of its own. Windows that
//! share a queue thus each keep as many blocks in it, and get like rates.

use std::mem;

use super::pause::{Pause, Rest};

/// The most that a window ever is, in blocks. The least is one, so bulk always moves.
const WIDEST: f64 = 8192.0;

/// The most blocks in one turn, which fill one write.
pub(super) const LONGEST_TURN: u32 = 16;

/// A window over this has many samples, of which some are spikes.
pub(super) const WIDE: f64 = 8.0;

/// Bulk stops being paced when it has met no queue for this long.
pub(super) const CALM_FOR: f64 = 5.0;

/// The part of its error that a window makes up in one round trip. More follows changes sooner, and swings more.
const GAIN: f64 = 0.25;

/// After so many round trips with little queue, a window grows faster and faster.
const CALM_ROUNDS: f64 = 3.0;

/// The queue that each second of the path's noise calls for, and each of this process's lateness. Every busy link and
/// process has a little of those, which calls for none.
const FOR_NOISE: (f64, f64) = (3.0, 0.0003);
pub(super) const FOR_LATENESS: (f64, f64) = (6.0, 0.00025);

/// The longest queue that is kept for those. More carries more on a noisy path, and makes small operations wait longer.
const LONGEST_QUEUE: f64 = 0.008;

/// The queue that is always allowed, on a path whose round trip is `base`. Less idles more of the link.
pub(super) fn target(base: f64) -> f64 {
    (5.0 * base - 0.0008).clamp(0.0002, 0.005) + 0.1 * base
}

/// What has been learnt from some blocks that have arrived.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub(super) blocks: u32,
    /// For how long they counted against the window.
    pub(super) took: f64,
    pub(super) delay: f64,
    pub(super) base: f64,
    /// How late this process usually is in reading what has come.
    pub(super) late: f64,
    pub(super) is_lossy: bool,
}

#[derive(Debug, Default)]
pub(super) struct Lane {
    pub(super) window: f64,
    /// Blocks that are on their way or have leave to go, and the most of the last few round trips.
    pub(super) flight: u32,
    used: f64,
    /// The usual time for which a block counts, and the least that it could.
    pub(super) round: f64,
    base: f64,
    /// Its last delays, the usual one, and about the least of the last moments.
    recent: [f64; 3],
    pub(super) level: f64,
    pub(super) least: f64,
    /// The delay that it aims at, and the queue that its noise calls for.
    pub(super) aim: f64,
    pub(super) margin: f64,
    pub(super) pause: Pause,
    /// The blocks a second that it carries now, and the most that it has lately.
    carries: f64,
    carried: f64,
    /// When it last met a queue that was worth holding back for, and the part of its latest delays that were such.
    pub(super) queued_at: f64,
    pressure: f64,
    pub(super) sampled_at: f64,
    /// When it last kept blocks waiting, and so had a reason to grow.
    pub(super) limited_at: f64,
    /// When its next turn may begin.
    next_at: f64,
    calm_rounds: f64,
}

impl Lane {
    /// For bulk that has been moving at so many blocks a second, with that `delay` on a path of that `base`.
    pub(super) fn new(rate: f64, [base, delay]: [f64; 2], rest: Rest, now: f64) -> Self {
        let mut lane = Self { base, pause: Pause::new(rest, now), ..Self::default() };
        lane.window = (rate * (base + target(base) + rest.noise)).clamp(2.0, WIDEST);
        (lane.round, lane.least, lane.recent) = ((base + delay).max(1e-4), delay, [delay; 3]);
        Self { carries: rate, carried: rate, sampled_at: now, ..lane }
    }

    /// Whether bulk now pauses.
    pub(super) fn is_paused(&mut self, now: f64) -> bool {
        if let Some(was_blind) = self.pause.keep_time((self.round - self.base).max(0.0), now) {
            // The pause will show whether a lower rate is the path's. Only on a noisy one can it be far out.
            self.carried *= (2.0 * self.margin / LONGEST_QUEUE).min(1.0);
            if was_blind {
                // Where nothing answers pings, what remains at the narrowest window must do.
                let Rest { standing, noise } = &mut self.pause.rest;
                *standing = if self.window < 2.0 { self.level } else { 0.8 * *standing };
                *noise *= 0.9;
            }
        }
        self.pause.is_on(now)
    }

    /// How many blocks may go now, if a turn of `wanted` fits or the whole window is free.
    pub(super) fn room(&mut self, wanted: u32, now: f64) -> u32 {
        let room = (self.window.round() as u32).saturating_sub(self.flight);
        if self.is_paused(now) || room < wanted && self.flight > 0 { 0 } else { room }
    }

    /// A quarter of the window, or up to half if it takes that to make the `least` that is worth a turn.
    pub(super) fn turn(&self, least: u32) -> u32 {
        let window = self.window as u32;
        (window / 4).min(self.burst()).max(least.min(window / 2)).clamp(1, LONGEST_TURN)
    }

    /// The blocks that may leave together.
    pub(super) fn burst(&self) -> u32 {
        (0.002 / self.spacing()) as u32
    }

    /// Turns are spread over the round trip. In clumps they would make a queue on a link that has room.
    fn spacing(&self) -> f64 {
        0.9 * self.round.min(1.0) / self.window.max(WIDE)
    }

    /// When a turn of so many blocks may begin.
    pub(super) fn book(&mut self, blocks: u32, now: f64) -> f64 {
        // Timers are up to a millisecond late, which is made up for.
        let start = self.next_at.clamp(now - 0.001, now + self.round);
        self.next_at = start + f64::from(blocks) * self.spacing();
        self.limited_at = if start > now { now } else { self.limited_at };
        start - 0.001
    }

    /// Resizes the window, by the least of its last `count` delays. A crowd's member gives that one's margin.
    pub(super) fn adjust(&mut self, sample: Sample, count: usize, shared: Option<f64>, now: f64) {
        let delay = self.observe(sample, count, now);
        if self.is_paused(now) {
            return;
        }
        // If the queue is the crowd's, that window must be the narrower.
        let stretch = if shared.is_some() { 1.25 } else { 1.0 };
        let margin = self.take_aim(sample, delay, (shared.unwrap_or(0.0), stretch));
        let slack = ((self.aim - delay) / self.round).clamp(-2.0, 1.0);
        let mut change = GAIN * (stretch / 2.0 + self.window * slack);
        let is_starved = self.carries < self.carried / 2.0 && now - self.limited_at < 0.25;
        if is_starved && shared.is_none() && delay < self.aim + 0.025 + 4.0 * margin {
            change = change.max(GAIN * self.window);
        }
        let rounds = (f64::from(sample.blocks) / self.window).min(1.0);
        let is_calm = delay - self.pause.rest.standing < self.aim / 4.0 + self.base / 40.0;
        self.calm_rounds = if is_calm { self.calm_rounds + rounds } else { 0.0 };
        if self.calm_rounds > CALM_ROUNDS {
            // The path has room, and the longer it has had, the more there probably is.
            let part = (self.calm_rounds - CALM_ROUNDS).exp2() / 32.0;
            change = change.max(self.window * part.min(1.0));
        }
        if change < 0.0 {
            // What it has not been using is no part of the queue.
            self.window = self.window.min(1.25 * self.used + WIDE);
        }
        if change < 0.0 || now - self.limited_at < 2.0 * self.round {
            self.window = (self.window + rounds * change).clamp(1.0, WIDEST);
        } else {
            self.calm_rounds = self.calm_rounds.min(CALM_ROUNDS);
        }
    }

    /// Brings its figures up to date, and gives the least of its last `count` delays.
    fn observe(&mut self, sample: Sample, count: usize, now: f64) -> f64 {
        self.recent = [sample.delay, self.recent[0], self.recent[1]];
        let delay = self.recent[..count].iter().copied().fold(sample.delay, f64::min);
        let since = now - mem::replace(&mut self.sampled_at, now);
        let least =
            |old: f64, new: f64, life: f64| new.min(old + (new - old) * (since / life).min(1.0));
        // A connection that was dialled through a queue takes that for distance.
        (self.base, self.least) =
            (least(self.base, sample.base, CALM_FOR), least(self.least, delay, 0.2));
        // Among thousands of connections, each has a sample so seldom that only its last counts.
        let weight = (since / (0.2 + 8.0 * self.round)).clamp(0.125, 1.0);
        self.round += (sample.took.max(1e-5) - self.round) * weight;
        self.level += (delay - self.level) * weight;
        let faded = |old: f64, life: f64| old * (-since / life).exp();
        self.used = faded(self.used, 4.0 * self.round).max(f64::from(self.flight + sample.blocks));
        self.carries = faded(self.carries, 0.25) + f64::from(sample.blocks) / 0.25;
        self.carried = faded(self.carried, 30.0).max(self.carries);
        let is_queued = f64::from(u8::from(delay > target(self.base) / 2.0));
        self.pressure += (is_queued - self.pressure) * (since / 0.1).clamp(1.0 / 16.0, 0.25);
        self.queued_at = if self.pressure > 0.4 { now } else { self.queued_at };
        delay
    }

    /// Aims at the delay that is not ours, and a queue that keeps the path busy. Gives the part that is for noise.
    fn take_aim(&mut self, sample: Sample, delay: f64, (shared, stretch): (f64, f64)) -> f64 {
        let (rest, target) = (&mut self.pause.rest, target(self.base));
        rest.standing = rest.standing.min(self.level.max(delay));
        let Rest { standing, noise } = *rest;
        let queue = FOR_NOISE.0 * (noise - FOR_NOISE.1).max(0.0) + FOR_LATENESS.0 * sample.late;
        self.margin = noise.min(0.002)
            + (sample.late + queue)
                .min(LONGEST_QUEUE - target.min(0.005) + sample.late.min(LONGEST_QUEUE));
        // A queue that never runs dry is long enough. Where packets are lost, a longer one would only lose more.
        let spare = 1.5 * (self.least - standing - noise).max(0.0);
        let margin = if sample.is_lossy { 0.0 } else { (self.margin.max(shared) - spare).max(0.0) };
        // Beside somebody else's queue, we may keep one as long, which claims half of the link.
        self.aim = 2.0 * standing + stretch * (target + margin);
        margin
    }
}

//! A window of blocks that follows the delay which they meet.
//!
//! It is steady when the queue is as long as [`target`], plus a [reserve](Reserve) of its own blocks. Windows that
//! share a queue thus each keep as many blocks in it, and get equal rates.

use std::mem;

use super::reserve::{Reserve, Standing};

/// The most that a window ever is, in blocks. The least is one, so bulk always moves.
pub(super) const WIDEST: f64 = 8192.0;

/// The most blocks in one turn, which fill one write.
pub(super) const LONGEST_TURN: u32 = 16;

/// A window over this goes by the least of its last delays, since it has many and some are spikes.
pub(super) const WIDE: f64 = 8.0;

/// If a queue has not emptied for this long, every machine narrows its windows to one block, at the same
/// moment by the wall clock. The queue that remains is somebody else's.
const PAUSE_EVERY: f64 = 2.0;
const LONGEST_PAUSE: f64 = 3.0;

/// A longer pause than this is taken less often.
const USUAL_PAUSE: f64 = 0.6;

/// A short pause is always taken, and one long one in so many. A queue that never emptied would in time pass
/// for the path itself, or for the drift of a clock.
const ROUTINE_PAUSE: u64 = 16;

/// Bulk stops being paced when it has met no queue for this long.
pub(super) const CALM_FOR: f64 = 5.0;

/// The part of its error that a window makes up in one round trip. More follows changes sooner, and swings more.
const GAIN: f64 = 0.25;

/// After so many round trips with little queue, a window grows faster and faster.
const CALM_ROUNDS: f64 = 3.0;

/// A shorter wait, beyond a few round trips, is that of one burst.
const BACKED_UP_AFTER: f64 = 0.02;

/// The most of a round trip that is put down to the hosts.
const HOST_TIME: f64 = 0.01;

/// The queue that is always allowed, on a path whose round trip is `base`. Less idles more of the link.
pub(super) fn target(base: f64) -> f64 {
    least_target(base).max(least_target(0.0) + 5.5 * software_time(base))
}

/// The same if the path is only wires and switches.
pub(super) fn least_target(base: f64) -> f64 {
    0.0002 + 0.1 * base
}

/// How much of a round trip may be the work of programs, such as tunnels. Switches take less than 0.2 ms. Behind
/// programs, delay rises long before the path is full.
pub(super) fn software_time(base: f64) -> f64 {
    (base.min(0.0015) - 0.0002).max(0.0)
}

/// Whether a path is short, and yet mostly the work of programs. Its delay then varies by its mean however long the
/// queue is, so no dip shows that the queue has run dry, and no one sample shows a queue.
pub(super) fn is_tunnel(base: f64) -> bool {
    (0.0005..0.003).contains(&base)
}

/// What has been learnt from some blocks that have arrived.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub(super) blocks: u32,
    /// For how long they counted against the window.
    pub(super) took: f64,
    pub(super) delay: f64,
    pub(super) base: f64,
    /// What `took` would have been with no queue.
    pub(super) unqueued: f64,
    /// The part of `took` that neither the path nor its queues explain.
    pub(super) hosts: f64,
    /// See [`Usual::compare`](super::reserve::Usual::compare).
    pub(super) usual: f64,
    pub(super) dip: f64,
}

#[derive(Debug)]
pub(super) struct Lane {
    pub(super) window: f64,
    /// Blocks that are on their way, or have leave to go.
    pub(super) flight: u32,
    /// The usual time for which a block counts.
    pub(super) round: f64,
    /// The usual delay.
    pub(super) level: f64,
    /// The queue that others keep.
    pub(super) foreign: f64,
    pub(super) reserve: Reserve,
    /// When it last met a queue that was worth holding back for.
    pub(super) queued_at: f64,
    /// The part of its latest delays that were such.
    pressure: f64,
    pub(super) sampled_at: f64,
    /// When the latest block that has arrived was let go.
    launched_at: f64,
    /// Since when it has kept blocks waiting with no break, and when it last did.
    limited_since: f64,
    limited_at: f64,
    calm_rounds: f64,
    recent: [f64; 3],
    period: u64,
    /// The least delay of this period, or of this pause.
    least: Option<f64>,
    paused_until: Option<f64>,
}

impl Lane {
    pub(super) fn new(window: f64, round: f64, reserve: Reserve, now: f64) -> Self {
        Self {
            window: window.clamp(2.0, WIDEST),
            flight: 0,
            round,
            level: 0.0,
            foreign: 0.0,
            reserve,
            queued_at: 0.0,
            pressure: 0.0,
            sampled_at: now,
            launched_at: now,
            limited_since: now,
            limited_at: 0.0,
            calm_rounds: 0.0,
            recent: [0.0; 3],
            period: (now / PAUSE_EVERY) as u64,
            least: None,
            paused_until: None,
        }
    }

    /// How many more blocks may go.
    pub(super) fn room(&self) -> u32 {
        let window = if self.is_paused() { 1 } else { self.window.round() as u32 };
        window.saturating_sub(self.flight)
    }

    /// A quarter of the window, or up to half if it takes that to make the `least` that is worth a turn.
    pub(super) fn turn(&self, least: u32) -> u32 {
        let window = self.window as u32;
        (window / 4).max(least.min(window / 2)).clamp(1, LONGEST_TURN)
    }

    /// Whether a turn of so many blocks fits, or else the whole window is free.
    pub(super) fn has_room_for(&self, blocks: u32) -> bool {
        self.room() >= blocks || self.flight == 0
    }

    /// It has kept blocks waiting, and so has a reason to grow.
    pub(super) fn on_limited(&mut self, now: f64) {
        self.limited_at = now;
    }

    pub(super) fn is_paused(&self) -> bool {
        self.paused_until.is_some()
    }

    /// Another lane is measuring the foreign queue for this one.
    pub(super) fn skip_pause(&mut self, now: f64) {
        (self.period, self.foreign) = ((now / PAUSE_EVERY) as u64, 0.0);
        (self.least, self.paused_until) = (None, None);
    }

    /// The least of the last `count` delays, of which `delay` is the newest.
    fn filtered(&mut self, delay: f64, count: usize) -> f64 {
        self.recent.rotate_right(1);
        self.recent[0] = delay;
        self.recent[..count].iter().copied().fold(delay, f64::min)
    }

    /// Resizes the window, by the least of its last `count` delays. Others keep a queue of at least `foreign`.
    pub(super) fn adjust(&mut self, sample: Sample, count: usize, foreign: f64, now: f64) {
        let Sample { blocks, took, base, unqueued, .. } = sample;
        let delay = self.filtered(sample.delay, count);
        if self.sampled_at - self.limited_at >= 2.0 * self.round || self.is_paused() {
            self.limited_since = now;
        }
        let gap = (now - self.sampled_at).max(now - took - self.launched_at);
        self.launched_at = self.launched_at.max(now - took);
        self.round += (took.max(1e-5) - self.round) / 8.0;
        self.level += (delay - self.level) / 8.0;
        self.foreign = self.foreign.min(self.level.max(delay));
        self.keep_pause(delay, base, now);
        // Beside hosts that are slow to answer, a short queue does no harm, and is most often theirs.
        let target = target(base) + 0.1 * (unqueued - base).clamp(0.0, HOST_TIME);
        let weight =
            ((now - mem::replace(&mut self.sampled_at, now)) / 0.1).clamp(1.0 / 16.0, 0.25);
        self.pressure += (f64::from(u8::from(delay > target / 2.0)) - self.pressure) * weight;
        if self.pressure > 0.4 {
            self.queued_at = now;
        }
        if self.is_paused() {
            return;
        }
        // Beside somebody else's queue, we may keep one as long, which claims half of the link.
        let foreign = foreign.max(self.foreign);
        let (allowed, ours) = (target + foreign, delay - foreign);
        let Self { window, level, .. } = *self;
        let is_backed_up = now - self.limited_since > BACKED_UP_AFTER + 4.0 * self.round;
        let is_restrained = is_backed_up && level - foreign > allowed / 2.0;
        let standing = Standing { window, level, allowed, is_backed_up, is_restrained, gap };
        self.reserve.adjust(sample, standing);
        let rounds = (f64::from(blocks) / self.window).min(1.0);
        // A long path has more noise, and takes longer to fill.
        let is_calm = ours < (allowed + foreign) / 4.0 + base / 40.0;
        self.calm_rounds = if is_calm { self.calm_rounds + rounds } else { 0.0 };
        let slack = ((allowed - ours) / self.round).clamp(-2.0, 1.0);
        let mut change = GAIN * (self.reserve.blocks + self.window * slack);
        if self.calm_rounds > CALM_ROUNDS {
            // The path has room, and the longer it has had, the more there probably is.
            change =
                change.max(self.window * ((self.calm_rounds - CALM_ROUNDS).exp2() / 32.0).min(1.0));
        }
        if change < 0.0 || now - self.limited_at < 2.0 * self.round {
            self.window = (self.window + rounds * change).clamp(1.0, WIDEST);
        } else {
            self.calm_rounds = self.calm_rounds.min(CALM_ROUNDS);
        }
    }

    /// Begins or ends a pause, if it is time to.
    fn keep_pause(&mut self, delay: f64, base: f64, now: f64) {
        let least = *self.least.insert(self.least.map_or(delay, |it| it.min(delay)));
        let (period, standing) = ((now / PAUSE_EVERY) as u64, 2.0 * target(base) + 0.002);
        if self.paused_until.take_if(|until| now >= *until).is_some() {
            let foreign = if least > standing { least.min(LONGEST_PAUSE / 3.0) } else { 0.0 };
            if foreign > 2.0 * self.foreign {
                self.calm_rounds = 8.0;
            }
            (self.foreign, self.reserve.floor, self.least) = (foreign, least.min(standing), None);
        }
        if mem::replace(&mut self.period, period) != period && !self.is_paused() {
            (self.least, self.reserve.floor) = (None, self.reserve.floor.min(least));
            if least <= standing {
                self.foreign = 0.0;
            }
            // Our own blocks must have left the sockets too, or they would pass for somebody else's.
            let drains_in = if least > standing { self.round } else { 0.0 };
            let length =
                (2.5 * (base + self.level.max(delay)).max(drains_in) + 0.01).min(LONGEST_PAUSE);
            let until = period as f64 * PAUSE_EVERY + length;
            let is_cheap = length < PAUSE_EVERY / 100.0 || period.is_multiple_of(ROUTINE_PAUSE);
            let is_routine = is_cheap && self.level > target(base) / 2.0;
            let every = ((length / USUAL_PAUSE).ceil() as u64).next_power_of_two();
            let is_due = least > standing && period.is_multiple_of(every) || is_routine;
            self.paused_until = (is_due && now < until).then_some(until);
        }
    }
}

//! How much bulk may be in the network, so that its queues stay short.
//!
//! One end of a connection paces both directions: it holds back its own blocks, and the credit for its
//! peer's. A direction is free until its [`gauge`] has shown a standing queue. From then on it has a
//! [window](lane) of its own, and takes turns in one that it [shares](crowd) with the process's other
//! connections that meet that queue. Times are seconds of the wall clock, which decides only speed.

mod crowd;
mod gauge;
mod lane;
mod pause;
mod terms;
mod way;

use std::mem;
use std::task::Waker;

pub use self::crowd::Crowds;
use self::gauge::Gauge;
use self::lane::{LONGEST_TURN, WIDE, target};
pub use self::terms::{Direction, Mark, PaceReport};
use self::way::{Setting, Way};
use crate::BLOCK_SIZE;

/// A queue counts as standing once it has been this much over the target, for so long and so many samples.
const STANDING: (f64, f64, u32) = (0.0008, 0.02, 4);

/// A connection that has not found its path clear for this long goes by the crowd's, at which it looks so often.
const STALE_AFTER: f64 = 2.0;
const LOOK_EVERY: f64 = 0.01;

/// Behind a longer queue than this, one connection's samples come too slowly to wait for several.
const LONG_QUEUE: f64 = 0.02;

/// While bulk moves freely, the peer is pinged if there has been no sample for this long.
const PROBE_AFTER: f64 = 0.02;

/// A turn fills so many packets at least, since it brings a ping, its answer and their acknowledgements.
const PACKETS_IN_TURN: usize = 4;

/// TCP may overstate a round trip by so much, where it only receives.
const COARSE: f64 = 0.001;

/// For how long a lost packet shows that the queue is too long.
const LOSSY_FOR: f64 = 1.0;

/// For how long a wait here explains that something is late.
const LATELY: f64 = 0.5;

/// How often TCP's figures are worth reading again.
const KERNEL_EVERY: f64 = 0.01;

/// What is known of a direction, whether or not it is paced.
#[derive(Clone, Copy, Debug, Default)]
struct Watch {
    sampled_at: f64,
    /// When it last had a sample that gave no reason to begin pacing, and when it last looked at the crowd.
    clear_at: f64,
    looked_at: f64,
    moved_at: f64,
    held_at: f64,
    /// Since when every sample has shown a queue, how many have, and how many blocks have moved.
    queue: Option<(f64, u32, u32)>,
}

/// Decides when one connection's bulk may move.
#[derive(Debug, Default)]
pub struct Pacer {
    crowds: Crowds,
    tenant: u64,
    is_dialled: bool,
    gauge: Gauge,
    watches: [Watch; 2],
    ways: [Option<Box<Way>>; 2],
    pinged_at: f64,
    wants_ping: bool,
    kernel_at: f64,
    /// For how long the bytes of this read had waited in the kernel.
    late: Option<f64>,
    least_turn: u32,
    /// TCP's count, and when it last changed.
    losses: (u32, f64),
    woken: Vec<Waker>,
}

impl Pacer {
    /// For a connection that takes its turns among those of `tenant`.
    pub fn new(crowds: Crowds, tenant: u64) -> Self {
        Self { crowds, tenant, least_turn: 1, ..Self::default() }
    }

    /// The same for a link that this process has dialled, to serve its clients.
    pub fn dialled(crowds: Crowds, tenant: u64) -> Self {
        Self { is_dialled: true, ..Self::new(crowds, tenant) }
    }

    /// Whether bulk needs leave to move that way.
    pub fn is_holding(&self, direction: Direction) -> bool {
        self.ways[direction as usize].is_some()
    }

    /// Whether bulk has had to wait here lately, and goes on moving.
    pub fn is_delaying(&self, direction: Direction, now: f64) -> bool {
        let watch = self.watches[direction as usize];
        self.is_holding(direction) && now - watch.held_at.min(watch.moved_at) < LATELY
    }

    /// The window of a direction that is held, in blocks.
    pub fn window(&self, direction: Direction) -> Option<u32> {
        self.ways[direction as usize].as_ref().map(|it| it.lane.window.round() as u32)
    }

    /// How much credit a stream may get beyond what its sender has asked for. Asking takes a round trip.
    pub fn credit_ahead(&self) -> u32 {
        self.window(Direction::In).filter(|it| f64::from(*it) > WIDE).unwrap_or(0)
    }

    /// Says that bulk is waiting, and gives how many blocks may go, if there is a limit. With none, it is
    /// worth asking again when a frame has come, when `waker` is woken, or when it is [`due`](Self::due).
    pub fn ask(&mut self, direction: Direction, waker: &Waker, now: f64) -> Option<u32> {
        let (way, watch, mut at) = self.parts(direction, now);
        let is_stale = now - watch.clear_at > STALE_AFTER && now - watch.looked_at > LOOK_EVERY;
        if way.is_none() && is_stale && !at.is_exempt() {
            watch.looked_at = now;
            if now - watch.sampled_at > STALE_AFTER {
                watch.sampled_at = now;
            }
            if at.crowds.lock(direction, Crowds::class_of(at.base)).was_pressed(now) {
                *way = Some(Box::new(Way::new(direction, 0.0, None, &at)));
            }
        }
        let way = way.as_mut()?;
        let (has_waited, leave) = (way.ticket.is_some(), way.ask(waker, &mut at));
        if has_waited || leave == 0 {
            watch.held_at = now;
        }
        Some(leave)
    }

    /// So many blocks that had leave have gone, or have been given credit. With no `mark` to show that they have
    /// arrived, they count for a round trip.
    pub fn spend(&mut self, direction: Direction, blocks: u32, mark: Option<Mark>, now: f64) {
        self.ways[direction as usize].iter_mut().for_each(|way| way.spend(blocks, mark, now));
    }

    /// Whether blocks that go now need a ping to show that they have arrived.
    pub fn needs_pong(&self, now: f64) -> bool {
        let way = self.ways[Direction::Out as usize].as_ref();
        way.is_some_and(|it| !(self.has_times() && it.is_informed(now)))
    }

    /// For a peer that does not even answer pings, takes the outward queue from TCP's figures, if they are `sound`.
    pub fn go_by_kernel(&mut self, is_sound: bool, now: f64) {
        let delay = if is_sound { self.gauge.kernel_delay() / 2.0 } else { 0.0 };
        self.on_delays([Some(delay), None], now);
    }

    /// Nothing measures that direction's queue, but it is within TCP's round `trip`. So it follows the crowd only
    /// if that is about as long as the crowd's delay.
    pub fn bound(&mut self, direction: Direction, trip: f64, now: f64) {
        let (way, watch, mut at) = self.parts(direction, now);
        let crowd = at.crowds.lock(direction, Crowds::class_of(at.base));
        let is_apart = match way {
            Some(_) => crowd.is_far_above(trip, now),
            None => trip - COARSE < crowd.lane.level / 2.0,
        };
        drop(crowd);
        watch.clear_at = if is_apart { now } else { 0.0 };
        way.take_if(|_| is_apart).into_iter().for_each(|way| way.end(&mut at));
    }

    /// So many blocks of bulk have left or arrived. Returns whether to ping, to learn of the queue.
    pub fn on_moved(&mut self, direction: Direction, blocks: u32, now: f64) -> bool {
        let (_, watch, at) = self.parts(direction, now);
        watch.moved_at = now;
        if now - watch.held_at < LATELY {
            at.crowds.on_delayed(now);
        }
        watch.queue.iter_mut().for_each(|it| it.2 = it.2.saturating_add(blocks));
        now - watch.sampled_at.max(self.pinged_at) > PROBE_AFTER && !self.is_holding(direction)
    }

    /// Whether the peer sends times. If not, only pings can measure the queue.
    pub fn has_times(&self) -> bool {
        self.gauge.has_transits()
    }

    /// No more can go for now, whatever leave there is.
    pub fn give_back(&mut self, direction: Direction, now: f64) {
        let (way, _, mut at) = self.parts(direction, now);
        way.iter_mut().for_each(|way| way.give_back(&mut at));
    }

    /// Gives back the leave that has not been used, though bulk may still be waiting.
    pub fn end_turn(&mut self, direction: Direction, now: f64) {
        let (way, _, mut at) = self.parts(direction, now);
        way.iter_mut().for_each(|way| way.end_turn(&mut at));
    }

    /// Counts off what has arrived. `missing` says how many blocks before a mark have not.
    pub fn settle(&mut self, missing: impl Fn(Mark) -> u64, now: f64) {
        for direction in [Direction::Out, Direction::In] {
            let (way, watch, mut at) = self.parts(direction, now);
            way.iter_mut().for_each(|way| way.settle(&missing, &mut at));
            if let Some(way) = way.take_if(|way| way.class != Crowds::class_of(at.base)) {
                // It was dialled through a queue, which passed for distance.
                way.end(&mut at);
                *watch = Watch::default();
            }
            way.take_if(|way| way.is_calm(at.base, now) || at.is_exempt())
                .into_iter()
                .for_each(|way| way.end(&mut at));
        }
        self.late = None;
    }

    /// When to [settle](Self::settle) and [ask](Self::ask) again, though nothing has happened.
    pub fn due(&self) -> Option<f64> {
        let times = self.ways.iter().flatten().filter_map(|way| way.due(self.gauge.base()));
        times.reduce(f64::min)
    }

    /// Other connections whose turn has come. The caller must wake them.
    pub fn woken(&mut self) -> impl Iterator<Item = Waker> {
        self.woken.drain(..)
    }

    /// Whether the caller must now ping, after it has asked and settled.
    pub fn wants_ping(&mut self) -> bool {
        mem::take(&mut self.wants_ping)
    }

    /// The connection has ended.
    pub fn end(&mut self, now: f64) {
        for direction in [Direction::Out, Direction::In] {
            let (way, _, mut at) = self.parts(direction, now);
            way.take().into_iter().for_each(|way| way.end(&mut at));
        }
    }

    /// Whether TCP's figures should be [given](Self::on_kernel) before the next frames.
    pub fn wants_kernel(&self, now: f64) -> bool {
        let is_pinged = |it: &Watch| !self.has_times() && now - it.moved_at < STALE_AFTER;
        let is_needed = self.ways.iter().any(Option::is_some)
            || self.watches.iter().any(|it| it.queue.is_some() || is_pinged(it));
        is_needed && now - self.kernel_at > KERNEL_EVERY || self.kernel_at == 0.0
    }

    /// TCP's smoothed round trip and its shortest, if the system tells.
    pub fn on_kernel(&mut self, round_trips: Option<(f64, f64)>, now: f64) {
        round_trips.inspect(|it| self.gauge.on_kernel(it.0, it.1));
        self.kernel_at = now;
    }

    /// The most bytes that one packet carries, and a count that changes when any is lost.
    pub fn on_packets(&mut self, bytes: usize, losses: u32, now: f64) {
        let blocks = PACKETS_IN_TURN * bytes / BLOCK_SIZE;
        self.least_turn = blocks.clamp(1, LONGEST_TURN as usize) as u32;
        if mem::replace(&mut self.losses.0, losses) != losses {
            self.losses.1 = now;
        }
    }

    /// What has just been read had waited in the kernel for so many seconds.
    pub fn on_read(&mut self, late: f64) {
        self.late = Some(late);
    }

    /// The seconds for which its bulk must now wait for each turn, unless none of the process's has waited lately.
    pub fn turn_wait(&self, now: f64) -> Option<f64> {
        let waits = self.ways.iter().flatten().map(|way| way.turn_wait(now));
        (now - self.crowds.delayed_at() < LATELY).then(|| waits.fold(0.0, f64::max))
    }

    /// A ping is leaving, for whatever reason.
    pub fn on_ping(&mut self, number: u64, now: f64) {
        self.gauge.on_ping(number, now);
        self.pinged_at = now;
    }

    /// The pings up to `number` have been answered.
    pub fn on_pong(&mut self, number: u64, now: f64) {
        let Some((sent, delay)) = self.gauge.on_pong(number, now) else { return };
        self.on_delays([delay; 2], now);
        for direction in [Direction::Out, Direction::In] {
            let (way, _, at) = self.parts(direction, now);
            way.iter_mut().for_each(|way| way.on_pong(sent, &at));
        }
    }

    /// The transit of a write has been learnt, outward or inward or both (T-70).
    pub fn on_transits(&mut self, transits: [Option<f64>; 2], now: f64) {
        let delays = self.gauge.on_transits(transits, now);
        self.on_delays(delays, now);
    }

    fn on_delays(&mut self, delays: [Option<f64>; 2], now: f64) {
        for (direction, delay) in [Direction::Out, Direction::In].into_iter().zip(delays) {
            let Some(delay) = delay else { continue };
            let by_kernel = self.gauge.kernel_delay();
            let (way, watch, mut at) = self.parts(direction, now);
            if let Some(way) = way {
                (watch.sampled_at, watch.clear_at) = (now, now);
                way.on_delay(delay, by_kernel, &mut at);
                continue;
            }
            let (over, span, samples) = STANDING;
            let least = target(at.base) + over;
            let is_moving = now - watch.moved_at < 2.0 * (at.base + delay) + span;
            if is_moving {
                watch.sampled_at = now;
            }
            let crowd = || at.crowds.lock(direction, Crowds::class_of(at.base));
            if !is_moving
                || at.is_exempt()
                || delay < target(at.base)
                || delay < least && !crowd().is_pressed(now)
            {
                watch.queue = None;
                watch.clear_at = if is_moving { now } else { watch.clear_at };
                continue;
            }
            let (since, count, blocks) = watch.queue.get_or_insert((now, 0, 0));
            *count += 1;
            let is_long = delay > LONG_QUEUE.max(at.base) && by_kernel >= least;
            let is_standing = now - *since >= span.max(at.base) && by_kernel >= least;
            if is_long && crowd().confirms_queue(now)
                || *count >= samples
                    && (is_standing || by_kernel >= target(at.base) && crowd().is_pressed(now))
            {
                let rate = f64::from(*blocks) / (now - *since).max(span);
                (*way, watch.queue) =
                    (Some(Way::new(direction, rate, Some(delay.min(by_kernel)), &at).into()), None);
            }
        }
    }

    fn parts(
        &mut self,
        direction: Direction,
        now: f64,
    ) -> (&mut Option<Box<Way>>, &mut Watch, Setting<'_>) {
        let Self { crowds, tenant, gauge, watches, ways, least_turn, wants_ping, woken, .. } = self;
        let setting = Setting {
            crowds,
            tenant: *tenant,
            base: gauge.base(),
            least_turn: *least_turn,
            is_lossy: now - self.losses.1 < LOSSY_FOR,
            late: self.late,
            is_dialled: self.is_dialled,
            has_times: gauge.has_transits(),
            pinged_at: self.pinged_at,
            wants_ping,
            woken,
            now,
        };
        (&mut ways[direction as usize], &mut watches[direction as usize], setting)
    }
}

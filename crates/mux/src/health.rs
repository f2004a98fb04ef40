//! The one measure of a peer's health: how long it takes, how much of our waiting it accounts for,
//! and whether it is ejected as an outlier.
//!
//! Clients keep a [`Health`] for each gateway, and gateways for each storage node and shard member.
//! It only steers requests, so no promise depends on it. It does no I/O and reads no clock.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A late answer counts this many strikes, and a timely one takes one away. So strikes pile up only
/// on a peer that is late more than one time in five. More would eject peers for rarer lateness.
const STRIKES_IF_LATE: u32 = 4;
/// Three late answers in a row. Fewer would eject a peer sooner, but also for a single hiccup.
const STRIKE_LIMIT: u32 = 3 * STRIKES_IF_LATE;

/// Longer gives a steadier load, but remembers a peer's bad moment for longer.
const LOAD_HALF_LIFE: Duration = Duration::from_secs(2);
/// A peer is overloaded when it has this many times another's load, and this many requests more.
/// Less spreads requests more evenly. More keeps them where their bytes are already cached.
const LOAD_RATIO: f32 = 1.25;
const LOAD_SLACK_REQUESTS: f32 = 16.0;

/// A latency estimate, like TCP's of a round trip: moving averages of the samples, and of their
/// distance from that average. Each sample has a weight of one in `SAMPLES`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latency<const SAMPLES: u32 = 8> {
    mean: Duration,
    deviation: Duration,
}

impl<const SAMPLES: u32> Latency<SAMPLES> {
    /// An estimate that starts at a first `sample`, and not at zero.
    pub(crate) fn of(sample: Duration) -> Self {
        Self { mean: sample, deviation: Duration::ZERO }
    }

    /// Adds a sample.
    pub fn record(&mut self, sample: Duration) {
        let blend = |old: Duration, new: Duration| old - old / SAMPLES + new / SAMPLES;
        self.deviation = blend(self.deviation, sample.abs_diff(self.mean));
        self.mean = blend(self.mean, sample);
    }

    /// The usual latency.
    pub fn mean(&self) -> Duration {
        self.mean
    }

    /// A time that few healthy requests exceed, after which it is worth asking another peer too.
    pub fn hedge_delay(&self) -> Duration {
        2 * self.mean + 6 * self.deviation
    }
}

/// A time for which a peer is avoided. It doubles while the trouble keeps coming back.
#[derive(Debug, Default)]
pub struct Cooldown {
    /// When the last one began, and its length.
    last: Mutex<Option<(Instant, Duration)>>,
    /// False once that has been seen to be over. Every request asks about several peers, and while
    /// they are healthy it then writes to no memory that other threads use.
    may_be_active: AtomicBool,
}

impl Cooldown {
    /// Whether the peer is being avoided.
    pub fn is_active(&self, now: Instant) -> bool {
        if !self.may_be_active.load(Relaxed) {
            return false;
        }
        let last = self.last.lock();
        let is_active = last.is_some_and(|(began, length)| now < began + length);
        self.may_be_active.store(is_active, Relaxed);
        is_active
    }

    /// Begins one of the shortest of `lengths`, or of twice the last one's length if that ended
    /// less than its own length ago. One that is still active starts again, without doubling.
    pub fn begin(&self, lengths: RangeInclusive<Duration>, now: Instant) {
        let (mut last, (shortest, longest)) = (self.last.lock(), lengths.into_inner());
        self.may_be_active.store(true, Relaxed);
        *last = Some(match *last {
            Some((began, length)) if now < began + length => (now, length.max(shortest)),
            Some((began, length)) if now < began + 2 * length => {
                (now, (2 * length).clamp(shortest, longest))
            }
            _ => (now, shortest),
        });
    }
}

/// What one peer's answers to one kind of request have shown.
#[derive(Debug)]
pub struct Health {
    samples: Mutex<Samples>,
    ejection: Cooldown,
    cooldowns: RangeInclusive<Duration>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Samples {
    latency: Latency,
    /// The seconds spent waiting for the peer, with older ones fading, as of `last_at`.
    load: f32,
    last_at: Option<Instant>,
    strikes: u32,
    struck_at: Option<Instant>,
}

impl Health {
    /// An ejection lasts for one of `cooldowns`. Only requests can show that a peer has mended, so
    /// shorter ones bring it back sooner, and delay more requests if it has not.
    pub fn new(cooldowns: RangeInclusive<Duration>) -> Self {
        Self { samples: Mutex::default(), ejection: Cooldown::default(), cooldowns }
    }

    /// Notes how long a request took. One that is given up must be noted too, with the time that it
    /// had taken by then, or a peer that never answers would look idle.
    pub fn record(&self, took: Duration, now: Instant) {
        let mut samples = self.samples.lock();
        if samples.last_at.is_none() {
            samples.latency = Latency::of(took);
        }
        samples.latency.record(took);
        samples.load = samples.load(now) + took.as_secs_f32();
        samples.last_at = Some(now);
    }

    /// The latency estimate, if there has been a sample within `max_age`.
    pub fn latency(&self, max_age: Duration, now: Instant) -> Option<Duration> {
        let samples = self.samples.lock();
        samples.last_at.filter(|at| now <= *at + max_age).map(|_| samples.latency.mean())
    }

    /// Notes that the peer answered about as soon as others do.
    pub fn was_timely(&self) {
        let mut samples = self.samples.lock();
        samples.strikes = samples.strikes.saturating_sub(1);
    }

    /// Notes that others were much sooner. Lateness is always by comparison: when all peers are
    /// slow, the trouble is at this end, or it is an overload that avoiding one would add to.
    pub fn was_late(&self, now: Instant) {
        self.was_late_since(now, now);
    }

    /// The same, for a request that `began` then. Those that were under way together are late together, as for one
    /// sync, and count as one. Otherwise a single hiccup would eject any peer that is busy.
    pub fn was_late_since(&self, began: Instant, now: Instant) {
        let mut samples = self.samples.lock();
        if samples.struck_at > Some(began) {
            return;
        }
        samples.struck_at = Some(now);
        samples.strikes = (samples.strikes + STRIKES_IF_LATE).min(STRIKE_LIMIT);
        if samples.strikes == STRIKE_LIMIT {
            self.eject(Duration::ZERO, now);
        }
    }

    /// Ejects the peer now, with a cooldown of `at_least` if that is more than the usual.
    pub fn eject(&self, at_least: Duration, now: Instant) {
        let (&shortest, &longest) = (self.cooldowns.start(), self.cooldowns.end());
        self.ejection.begin(at_least.clamp(shortest, longest)..=longest, now);
    }

    /// Whether to use another peer, if there is one.
    pub fn is_ejected(&self, now: Instant) -> bool {
        self.ejection.is_active(now)
    }

    /// The index of the peer to ask, of some that would all do: the first that is not overloaded.
    ///
    /// Load is time spent waiting. So a popular peer passes on its excess, and one that takes five
    /// times as long gets about a fifth of the requests. No peer ever gets all that another sheds.
    pub fn choose<'a>(peers: impl Iterator<Item = &'a Self> + Clone, now: Instant) -> usize {
        let limit = |peer: &Self| {
            let samples = *peer.samples.lock();
            let slack = LOAD_SLACK_REQUESTS * samples.latency.mean().as_secs_f32();
            LOAD_RATIO * samples.load(now) + slack
        };
        let limit = peers.clone().map(limit).fold(f32::INFINITY, f32::min);
        peers.into_iter().position(|peer| peer.samples.lock().load(now) <= limit).unwrap_or(0)
    }
}

impl Samples {
    fn load(&self, now: Instant) -> f32 {
        let age = self.last_at.map_or(Duration::ZERO, |at| now.saturating_duration_since(at));
        self.load * (-age.div_duration_f32(LOAD_HALF_LIFE)).exp2()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn health() -> Health {
        Health::new(SECOND..=4 * SECOND)
    }

    #[test]
    fn a_peer_is_ejected_only_if_it_is_late_more_than_one_time_in_five() {
        for (timely_between, is_ejected) in [(5, false), (2, true)] {
            let (health, now) = (health(), Instant::now());
            for _ in 0..100 {
                health.was_late(now);
                (0..timely_between).for_each(|_| health.was_timely());
            }
            assert_eq!(health.is_ejected(now), is_ejected);
        }
    }

    #[test]
    fn requests_that_are_late_together_count_as_one() {
        let (health, began) = (health(), Instant::now());
        for round in 0..3 {
            let [began, now] = [round, round + 1].map(|it| began + it * SECOND / 100);
            assert!(!health.is_ejected(began));
            (0..100).for_each(|_| health.was_late_since(began, now));
        }
        assert!(health.is_ejected(began + SECOND / 2));
    }

    #[test]
    fn a_cooldown_doubles_only_while_the_trouble_keeps_coming_back() {
        let (health, mut now) = (health(), Instant::now());
        for (healthy_ms, cooldown_s) in [(0, 1), (900, 2), (0, 4), (3000, 4), (4000, 1)] {
            now += Duration::from_millis(healthy_ms);
            (0..10).for_each(|_| health.was_late(now));
            now += cooldown_s * SECOND;
            assert!(health.is_ejected(now - SECOND / 100) && !health.is_ejected(now));
        }
    }

    /// How many of `requests`, spread over a minute, go to each of three peers with these latencies.
    /// Every request would rather have the first.
    fn spread(requests: u32, latencies_ms: [u64; 3]) -> [u32; 3] {
        let (peers, mut now, mut counts) = ([(); 3].map(|()| health()), Instant::now(), [0; 3]);
        for _ in 0..requests {
            now += 60 * SECOND / requests;
            let chosen = Health::choose(peers.iter(), now);
            peers[chosen].record(Duration::from_millis(latencies_ms[chosen]), now);
            counts[chosen] += 1;
        }
        counts
    }

    #[test]
    fn requests_stay_with_their_first_choice_unless_it_is_popular_or_slow() {
        assert!(spread(100, [1, 1, 1])[0] >= 95);
        assert!(spread(60_000, [1, 1, 1]).iter().all(|count| (16_000..22_000).contains(count)));
        let [slow, second, third] = spread(60_000, [10, 1, 1]);
        assert!((2000..4000).contains(&slow) && second < third * 4 / 3, "{slow} {second} {third}");
    }

    #[test]
    fn the_hedge_delay_is_above_the_usual_scatter_and_follows_the_load() {
        let mut latency = Latency::<32>::default();
        for scale in [1, 100, 1] {
            let samples = [1, 1, 2, 1, 5].map(|millis| scale * Duration::from_millis(millis));
            samples.iter().cycle().take(1000).for_each(|sample| latency.record(*sample));
            assert!((samples[4]..3 * samples[4]).contains(&latency.hedge_delay()));
        }
    }
}

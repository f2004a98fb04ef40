//! How long the network's queues are, in each direction of one connection.
//!
//! A *transit* is a write's time of arrival by one machine's clock, less its time of departure by the
//! other's. So it includes the difference of the clocks, which is unknown and drifts. But the two
//! directions' transits add up to a round trip, and neither direction's queue can be negative. That
//! confines the difference, and settles it each time that either queue is empty.

use std::collections::VecDeque;

use super::Direction::{self, In, Out};

/// Transits of the two directions are added only if they are this close in time.
const PAIR_WITHIN: f64 = 1.0;

/// More pings than this are not timed while they are out.
const MOST_PINGS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Gauge {
    /// When each direction's latest transit was learnt, and what it was.
    transits: [Option<(f64, f64)>; 2],
    least_sum: Option<f64>,
    /// The outward transit of an empty path.
    empty_transit: Option<f64>,
    pings: VecDeque<(u64, f64)>,
    least_ping: Option<f64>,
    /// TCP's smoothed round trip, and its shortest of the last minutes.
    kernel: Option<(f64, f64)>,
}

impl Gauge {
    /// The round trip of the empty path.
    pub(super) fn base(&self) -> f64 {
        self.kernel.map(|it| it.1).or(self.least_ping).unwrap_or(0.0).min(1.0)
    }

    pub(super) fn has_transits(&self) -> bool {
        self.transits.iter().any(Option::is_some)
    }

    pub(super) fn on_kernel(&mut self, smoothed: f64, shortest: f64) {
        self.kernel = Some((smoothed, shortest));
    }

    /// The queues of both directions, as TCP sees them.
    pub(super) fn kernel_delay(&self) -> f64 {
        self.kernel.map_or(f64::INFINITY, |(smoothed, shortest)| (smoothed - shortest).max(0.0))
    }

    /// Takes the transits that have just been learnt, and gives the queues that they show.
    pub(super) fn on_transits(&mut self, new: [Option<f64>; 2], now: f64) -> [Option<f64>; 2] {
        for (kept, new) in self.transits.iter_mut().zip(new) {
            *kept = new.map(|it| (now, it)).or(kept.filter(|it| now - it.0 < PAIR_WITHIN));
        }
        let [Some((_, out)), Some((_, back))] = self.transits else { return [None; 2] };
        let sum = out + back;
        if sum < 0.0 {
            // A clock was set between the two.
            return [None; 2];
        }
        let least = self.least_sum.or(self.least_ping).unwrap_or(sum).min(sum).max(self.shortest());
        let both = (sum - *self.least_sum.insert(least)).max(0.0);
        let empty = self.empty_transit.unwrap_or(least / 2.0).clamp(out - both, out);
        let outward = out - *self.empty_transit.insert(empty);
        let of = |direction: Direction, delay: f64| new[direction as usize].map(|_| delay.max(0.0));
        [of(Out, outward), of(In, both - outward)]
    }

    pub(super) fn on_ping(&mut self, number: u64, now: f64) {
        if self.pings.len() < MOST_PINGS {
            self.pings.push_back((number, now));
        }
    }

    /// Gives when the ping was sent, and the queue of each direction if the peer sends no times. A busy peer delays
    /// a pong, and a late acknowledgement lengthens TCP's figure. Only a queue does both.
    pub(super) fn on_pong(&mut self, number: u64, now: f64) -> Option<(f64, Option<f64>)> {
        let answered = self.pings.partition_point(|it| it.0 <= number);
        let sent = self.pings.drain(..answered).next_back()?.1;
        self.least_ping = Some(self.least_ping.unwrap_or(f64::MAX).min(now - sent));
        let delay = (now - sent - self.base()).clamp(0.0, self.kernel_delay()) / 2.0;
        Some((sent, (!self.has_transits()).then_some(delay)))
    }

    fn shortest(&self) -> f64 {
        self.kernel.map_or(0.0, |it| it.1)
    }
}

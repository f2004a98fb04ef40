//! What a connection delivers to its transfers, and by how much that falls short of another's. No I/O and no clock.
//!
//! Bytes alone say little, since most transfers go at their application's pace. A connection is *behind* only if
//! its transfers also spend much of their time waiting for it, and another gateway's do not.
//! `docs/spec/vectors/shares.json` has the cases, for this and for every other client.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use parking_lot::Mutex;

use super::link::QUEUE_BYTES;

/// The means are of about so many samples, which the [monitor](super::monitor) takes in two seconds.
const SAMPLES: f64 = 20.0;

/// Another gateway must be so many times as quick. Connections that share one full link differ by less.
const LEAST_RATIO: f64 = 2.0;

/// A shortfall that is less than this is not worth a move.
const LEAST_SHORTFALL: f64 = 0.1;

/// A gateway that delivers less than this of what another does is taken for broken, if it also loses its trials.
const FAIR_PART: f64 = 0.1;

/// The two are compared apart, since a client's own link may be much narrower one way.
#[derive(Clone, Copy)]
pub(crate) enum Way {
    Down,
    Up,
}

#[derive(Default)]
pub(crate) struct Delivery {
    /// By [`Way`], since the last sample.
    bytes: [AtomicU64; 2],
    waiting: [AtomicU32; 2],
    means: Mutex<Means>,
}

/// For each sample.
#[derive(Clone, Copy, Default)]
pub(super) struct Means {
    bytes: [f64; 2],
    waiting: [f64; 2],
    streams: f64,
}

impl Delivery {
    pub(crate) fn add(&self, way: Way, bytes: u64) {
        self.bytes[way as usize].fetch_add(bytes, Relaxed);
    }

    /// Counts a transfer as waiting for its gateway, until the result is dropped.
    pub(crate) fn wait(self: &Arc<Self>, way: Way) -> Wait {
        self.waiting[way as usize].fetch_add(1, Relaxed);
        Wait(self.clone(), way)
    }

    /// The connection has so many `streams` open.
    pub(super) fn sample(&self, streams: usize) {
        let blend = |mean: &mut f64, sample: f64| *mean += (sample - *mean) / SAMPLES;
        let means = &mut *self.means.lock();
        blend(&mut means.streams, streams as f64);
        for way in 0..2 {
            blend(&mut means.bytes[way], self.bytes[way].swap(0, Relaxed) as f64);
            blend(&mut means.waiting[way], self.waiting[way].load(Relaxed).into());
        }
    }

    pub(super) fn means(&self) -> Means {
        *self.means.lock()
    }
}

impl Means {
    /// Its shortfall beside the middle one of those `others` that have as much to do. The best of several
    /// is often far ahead by chance.
    pub(super) fn shortfall_among(&self, others: &[Self]) -> f64 {
        let comparable = others.iter().filter(|it| LEAST_RATIO * it.total() > self.total());
        let mut shortfalls = Vec::from_iter(comparable.map(|it| self.shortfall(it)));
        shortfalls.sort_by(f64::total_cmp);
        shortfalls.get(shortfalls.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
    }

    /// Whether it does a fair part of what the busiest of `others` does, and that is enough to tell. Its gateway is
    /// then only busy, however late its answers are, and would do for some of its clients.
    pub(super) fn does_its_part(&self, others: &[Self]) -> bool {
        let most = others.iter().map(Self::total).fold(0.0, f64::max);
        let least = (self.total().min(most) * SAMPLES) as u64;
        least >= QUEUE_BYTES && self.total() >= FAIR_PART * most
    }

    fn total(&self) -> f64 {
        self.bytes[0] + self.bytes[1]
    }

    /// The share of its streams' time that they would have saved at `other`'s gateway, or 0 if that is little.
    ///
    /// It is no more than the share of bytes that it lacks. Connections that share a full link get the same
    /// bytes, and the one with more streams only seems slower.
    fn shortfall(&self, other: &Self) -> f64 {
        let of_way = |way: usize| {
            let (part, waiting) = (self.bytes[way] / other.bytes[way], self.waiting[way]);
            let waiting_there = part * other.waiting[way];
            match part < 1.0 && waiting >= LEAST_RATIO * waiting_there {
                true => ((waiting - waiting_there) / self.streams.max(1.0)).min(1.0 - part),
                false => 0.0,
            }
        };
        let shortfall = of_way(0) + of_way(1);
        if shortfall < LEAST_SHORTFALL { 0.0 } else { shortfall.min(1.0) }
    }
}

/// Whether a connection that is behind is one of those that leave.
///
/// All of a slow gateway's clients see the same shortfall, and it has room for the rest once that share of them has
/// gone. A quarter of that share goes at each look, since the effect takes a few to show. With half, too many went.
#[derive(Default)]
pub(super) struct Lot {
    last_shortfall: f64,
    /// The share that has gone, in this unbroken run of looks.
    gone: f64,
}

impl Lot {
    /// The chance that it leaves at this look. One look is never enough.
    pub(super) fn chance(&mut self, shortfall: f64) -> f64 {
        let share = mem::replace(&mut self.last_shortfall, shortfall).min(shortfall) / 4.0;
        let chance = if share > 0.0 { share / (1.0 - self.gone).max(share) } else { 0.0 };
        self.gone = if share > 0.0 { self.gone + share } else { 0.0 };
        chance
    }
}

pub(crate) struct Wait(Arc<Delivery>, Way);

impl Drop for Wait {
    fn drop(&mut self) {
        self.0.waiting[self.1 as usize].fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    fn means(of: &Value) -> Means {
        let delivery = Arc::new(Delivery::default());
        let number = |way: &str, name: &str| of[way][name].as_u64().unwrap_or(0);
        let ways = [(Way::Down, "down"), (Way::Up, "up")];
        let _waits = ways.map(|(way, name)| {
            Vec::from_iter((0..number(name, "waiting")).map(|_| delivery.wait(way)))
        });
        for _ in 0..200 {
            ways.iter().for_each(|(way, name)| delivery.add(*way, number(name, "bytes")));
            delivery.sample(of["streams"].as_u64().unwrap() as usize);
        }
        delivery.means()
    }

    #[test]
    fn as_many_leave_at_each_look_until_the_rest_are_served_or_none_is_left() {
        let (mut lot, mut staying) = (Lot::default(), 1.0);
        let mut look = |shortfall| {
            staying *= 1.0 - lot.chance(shortfall);
            (staying * 800.0_f64).round()
        };
        assert_eq!([0.5, 0.0, 0.5, 0.5, 0.5].map(&mut look), [800.0, 800.0, 800.0, 700.0, 600.0]);
        assert_eq!([1.0; 4].map(&mut look), [500.0, 300.0, 100.0, 0.0]);
    }

    #[test]
    fn o_80_the_shared_cases_of_shortfalls() {
        let table = include_str!("../../../../docs/spec/vectors/shares.json");
        for case in serde_json::from_str::<Value>(table).unwrap()["shortfalls"].as_array().unwrap()
        {
            let others = Vec::from_iter(case["others"].as_array().unwrap().iter().map(means));
            let own = means(&case["own"]);
            let shortfall = own.shortfall_among(&others);
            assert_eq!(case["busy"], own.does_its_part(&others), "{}", case["why"]);
            let error = shortfall - case["shortfall"].as_f64().unwrap();
            assert!(error.abs() < 0.01, "{shortfall}: {}", case["why"]);
        }
    }
}

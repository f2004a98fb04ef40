//! Chooses a move that evens out the shards' measured loads. It does no I/O.
//!
//! A shard's *strain* is the sum of the squares of what it has above the mean size, and above the mean rate. A move takes the
//! end of one range from a shard that has much of either, and must lower the strain of the two. So moves come to an end.

use std::collections::BTreeMap;
use std::ops::{Add, Mul};

use keelhaul_model::ShardId;
use keelhaul_model::cluster::ClusterMap;

use super::gauge::{Load, Loads, Piece};
use super::median::Seam;

/// A shard that has no more than so many times the mean is left alone. Less makes more moves, and more ranges.
const TOLERATED: f64 = 1.3;
const LEAST_GAIN: f64 = 0.03;
/// What share of the gain is given up for each step to a better [`Seam`].
const SEAM_PRICE: f64 = 0.05;
/// Ranges never merge, and a feed's cursor has room for so many. After that only whole ones move.
const MAX_RANGES: usize = 256;

#[derive(Debug, PartialEq)]
pub(super) struct Choice {
    pub(super) range: usize,
    pub(super) destination: ShardId,
    /// The first piece that moves.
    pub(super) piece: usize,
    /// If only the end of that piece moves, the share of it that stays.
    pub(super) staying: Option<f64>,
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, rate: self.rate + other.rate }
    }
}

impl Mul<f64> for Load {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { bytes: self.bytes * factor, rate: self.rate * factor }
    }
}

/// A mean that is less than `least` counts as that. Only the shards that are `able` are given anything.
pub(super) fn choose(
    map: &ClusterMap,
    Loads(pieces): &Loads,
    least: Load,
    able: &[ShardId],
) -> Option<Choice> {
    // A piece that has been split has to be measured again.
    let first = |start: &Vec<u8>| pieces.binary_search_by(|it| it.start.cmp(start)).ok();
    let mut firsts = map.ranges.iter().map(|it| first(&it.start)).collect::<Option<Vec<_>>>()?;
    firsts.push(pieces.len());
    let sum = |pieces: &[Piece]| pieces.iter().fold(Load::default(), |sum, it| sum + it.load);
    let mut shards = BTreeMap::from_iter(map.shards.iter().map(|it| (it.id, Load::default())));
    for (range, ends) in map.ranges.iter().zip(firsts.windows(2)) {
        let load = shards.get_mut(&range.shard)?;
        *load = *load + sum(&pieces[ends[0]..ends[1]]);
    }
    let mean = sum(pieces) * (1.0 / shards.len() as f64);
    let unit = Load { bytes: mean.bytes.max(least.bytes), rate: mean.rate.max(least.rate) };
    // With a unit of 0 the quotient is no number, which `max` passes over.
    let score = |it: Load| (it.bytes / unit.bytes).max(it.rate / unit.rate);
    let strain = |it: Load| {
        let excess = [it.bytes / unit.bytes, it.rate / unit.rate].map(|it| (it - 1.0).max(0.0));
        excess[0].powi(2) + excess[1].powi(2)
    };

    let best_for = |(&source, &heavy): (&ShardId, &Load)| {
        let (mut best, mut to_beat) = (None, LEAST_GAIN);
        let ranges = (0..map.ranges.len()).filter(|&at| map.ranges[at].shard == source);
        let lights = || able.iter().filter_map(|id| shards.get_key_value(id));
        for (range, (&destination, &light)) in
            ranges.flat_map(|at| lights().map(move |it| (at, it)))
        {
            let mut offer = |piece, staying, moved: Load, seam: Option<Seam>| {
                let price = seam.map_or(0.0, |it| SEAM_PRICE * f64::from(it as u8 + 1));
                let after = strain(heavy + moved * -1.0) + strain(light + moved);
                let gain = (strain(heavy) + strain(light) - after) * (1.0 - price);
                // The first range stays with the root.
                let is_allowed =
                    if seam.is_some() { map.ranges.len() < MAX_RANGES } else { range > 0 };
                if gain > to_beat && is_allowed {
                    (best, to_beat) = (Some(Choice { range, destination, piece, staying }), gain);
                }
            };
            let mut moved = Load::default();
            for at in (firsts[range]..firsts[range + 1]).rev() {
                let Piece { start, load } = &pieces[at];
                // Only size calls for a cut among names. New ones may all come after it.
                let share = ((heavy.bytes - light.bytes) / 2.0 - moved.bytes) / load.bytes;
                if share > 0.0 && share < 1.0 && heavy.bytes > TOLERATED * unit.bytes {
                    offer(at, Some(1.0 - share), moved + *load * share, Some(Seam::Name));
                }
                moved = moved + *load;
                offer(at, None, moved, (at > firsts[range]).then(|| Seam::at(start)));
            }
        }
        best
    };
    let mut heavy = Vec::from_iter(shards.iter().filter(|it| score(*it.1) > TOLERATED));
    heavy.sort_by(|a, b| score(*b.1).total_cmp(&score(*a.1)));
    heavy.into_iter().find_map(best_for)
}

#[cfg(test)]
mod tests {
    use keelhaul_model::cluster::{KeyRange, Shard, Topology};

    use super::*;
    use crate::transport::remote::protocol::Gauge;

    /// The first four of so many shards have a quarter each of 256 cells. Makes moves until there are none,
    /// and gives the greatest size and rate beside their means, and the map.
    fn settle(shards: u32, least: Load, cell: impl Fn(usize) -> Load) -> ([f64; 2], ClusterMap) {
        let start = |at| if at == 0 { Vec::new() } else { Gauge::start_of_cell(at) };
        let mut loads =
            Loads((0..256).map(|at| Piece { start: start(at), load: cell(at) }).collect());
        let able = Vec::from_iter((0..shards).map(ShardId));
        let range =
            |at: usize| KeyRange { start: start(64 * at), shard: able[at], ..Default::default() };
        let mut map = ClusterMap::from(Topology {
            shards: able.iter().map(|&id| Shard { id, ..Shard::default() }).collect(),
            ranges: (0..4).map(range).collect(),
            ..Topology::default()
        });
        let mut moves = 0;
        while let Some(choice) = choose(&map, &loads, least, &able) {
            moves += 1;
            assert!(moves < 1000, "the moves do not end");
            let mut start = loads.0[choice.piece].start.clone();
            if let Some(staying) = choice.staying {
                let Piece { load, .. } = loads.0[choice.piece];
                // Any position will do that is before the next piece.
                let next = loads.0.get(choice.piece + 1).map(|it| &it.start);
                start.resize(start.len().max(2) + 1, 0);
                start.resize(start.len().max(next.map_or(0, Vec::len)), 0);
                start.push(1);
                loads.0[choice.piece].load = load * staying;
                let rest = Piece { start: start.clone(), load: load * (1.0 - staying) };
                loads.0.insert(choice.piece + 1, rest);
            }
            let moved = KeyRange { start, shard: choice.destination, ..Default::default() };
            map.ranges.retain(|it| it.start != moved.start);
            map.ranges.push(moved);
            map.ranges.sort_by(|a, b| a.start.cmp(&b.start));
        }
        let mut sums = vec![Load::default(); shards as usize];
        for Piece { start, load } in &loads.0 {
            let owner = map.ranges.iter().rfind(|it| it.start <= *start).unwrap().shard.0 as usize;
            sums[owner] = sums[owner] + *load;
        }
        let worst = |of: fn(&Load) -> f64| {
            let all = sums.iter().map(of);
            all.clone().fold(0.0, f64::max) * f64::from(shards) / all.sum::<f64>()
        };
        ([worst(|it| it.bytes), worst(|it| it.rate)], map)
    }

    #[test]
    fn no_shard_is_left_with_over_one_and_a_half_times_the_mean() {
        let uneven = |at: usize| 1.0 + (at * at % 7) as f64;
        let layouts: [&dyn Fn(usize) -> Load; 4] = [
            &|_| Load { bytes: 1.0, rate: 1.0 },
            // Buckets from before there were lanes, and one huge folder.
            &|at| Load { bytes: 1.0, rate: 1.0 } * f64::from(at % 16 == 0),
            &|at| Load { bytes: 1.0, rate: 1.0 } * if at == 77 { 500.0 } else { 1.0 },
            &|at| Load { bytes: uneven(at), rate: uneven(at / 3) },
        ];
        for (number, layout) in layouts.into_iter().enumerate() {
            for shards in [5, 24, 31, 32, 64] {
                let (worst, map) = settle(shards, Load::default(), layout);
                let ranges = map.ranges.len();
                assert!(worst.iter().all(|it| *it < 1.5), "{number}, {shards}: {worst:?}");
                assert!(ranges <= 3 * shards as usize, "{number}, {shards}: {ranges} ranges");
            }
        }
    }

    #[test]
    fn a_busy_stem_is_spread_by_its_lanes_and_never_by_names() {
        let cell = |at| Load { bytes: 1.0, rate: if (8..12).contains(&at) { 1000.0 } else { 0.0 } };
        let ([size, rate], map) = settle(4, Load::default(), cell);
        assert!(size < 1.5 && rate < 1.5, "{size}, {rate}");
        assert!(map.ranges.iter().all(|it| it.start.len() <= 2));
    }

    #[test]
    fn shards_that_are_small_and_idle_are_left_alone() {
        let cell = |at| Load { bytes: 1.0, rate: 1.0 } * f64::from(at < 64);
        assert_eq!(settle(4, Load { bytes: 50.0, rate: 50.0 }, cell).1.ranges.len(), 4);
    }
}

//! Which of its bucket's *runs* a name is in.
//!
//! A run is the positions that share their first nine bytes, its [`Head`], so its names are in order.
//!
//! ```text
//! partition (8 bits) | lane (4) | depth + 1 (4) | the rest of the bucket's id (56)
//! ```
//!
//! A name's *stem* is its first `depth` folders. The stem chooses a partition and [`STEM_LANES`] lanes
//! side by side, and the whole name one of those. So one range holds a stem, and yet a split between
//! its lanes divides even names that count upwards. A name with no stem may be in any run.
//!
//! The depth is part of the bucket's id, so whoever has a record or a chunk can find its place. The
//! ids from before catalog format 5 have none, and their buckets have only lane 0.

use std::ops::Range;

use keelhaul_model::BucketId;
use keelhaul_model::checksum::crc32c;

/// What the positions of one run begin with.
pub type Head = [u8; 9];

/// More let one stem's writes go to more shards. Fewer make its lists cheaper.
pub const STEM_LANES: u32 = 4;

/// The most lanes that a partition has.
pub const MAX_LANES: u32 = 16;

const DEPTH_SHIFT: u32 = 56;
const LANE_SHIFT: u32 = 60;

/// How many lanes each partition has: enough for 256 runs, where that is possible.
pub fn lanes(partitions: u32) -> u32 {
    (STEM_LANES * (256 / STEM_LANES).div_ceil(partitions)).min(MAX_LANES)
}

/// The id of a new bucket with this `number` and `depth`, unless they are too large.
pub fn new_id(number: u64, depth: u32) -> Option<BucketId> {
    let fits = number >> DEPTH_SHIFT == 0 && depth < (1 << (LANE_SHIFT - DEPTH_SHIFT)) - 1;
    fits.then(|| BucketId(number | u64::from(depth + 1) << DEPTH_SHIFT))
}

/// How many folders the bucket's stems have. With 0 or none, no name has a stem.
pub fn depth_of(bucket_id: BucketId) -> Option<u32> {
    ((bucket_id.0 >> DEPTH_SHIFT) as u32).checked_sub(1)
}

/// The bucket that a run with this head is of.
pub fn bucket_of([_, rest @ ..]: Head) -> BucketId {
    BucketId(u64::from_be_bytes(rest) & ((1 << LANE_SHIFT) - 1))
}

/// Some of one bucket's runs: each of these lanes, in each of these partitions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Runs {
    pub bucket_id: BucketId,
    partitions: Range<u32>,
    lanes: Range<u32>,
}

impl Runs {
    /// Those that can have a name which begins with `prefix`, in a map with so many `partitions`.
    pub fn under(partitions: u32, bucket_id: BucketId, prefix: &str) -> Self {
        let Some(depth) = depth_of(bucket_id) else {
            return Self { bucket_id, partitions: 0..partitions, lanes: 0..1 };
        };
        let lanes = lanes(partitions);
        let last = (depth as usize).checked_sub(1);
        let Some((end, _)) = last.and_then(|it| prefix.match_indices('/').nth(it)) else {
            return Self { bucket_id, partitions: 0..partitions, lanes: 0..lanes };
        };
        // Many buckets have the same stems, so the id's last byte sends those to different places.
        let mut hash = Hash::of(&prefix[..=end]).turned(bucket_id.0 as u8);
        let (partition, lane) = (hash.pick(partitions), STEM_LANES * hash.pick(lanes / STEM_LANES));
        Self { bucket_id, partitions: partition..partition + 1, lanes: lane..lane + STEM_LANES }
    }

    /// The one that has `name`.
    pub fn of(partitions: u32, bucket_id: BucketId, name: &str) -> Self {
        let (all, mut hash) = (Self::under(partitions, bucket_id, name), Hash::of(name));
        let [partitions, lanes] = [all.partitions, all.lanes].map(|among| {
            let only = among.start + hash.pick(among.len() as u32);
            only..only + 1
        });
        Self { bucket_id, partitions, lanes }
    }

    /// For each lane, what follows the partition in a head.
    pub fn middles(&self) -> impl Iterator<Item = u64> + use<> {
        let id = self.bucket_id.0;
        self.lanes.clone().map(move |lane| id | u64::from(lane) << LANE_SHIFT)
    }

    /// In the order of positions.
    pub fn heads(&self) -> impl Iterator<Item = Head> {
        let lanes = |partition| self.middles().map(move |middle| head(partition as u8, middle));
        self.partitions.clone().flat_map(lanes)
    }
}

pub fn head(partition: u8, middle: u64) -> Head {
    let mut head = [partition; 9];
    head[1..].copy_from_slice(&middle.to_be_bytes());
    head
}

/// A fraction, from which one choice after another is made.
struct Hash(u32);

impl Hash {
    /// A CRC is linear, so similar names could share its low bits. The multiplication mixes them.
    fn of(name: &str) -> Self {
        Self((u64::from(crc32c(name.as_bytes())).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32)
    }

    fn turned(self, by: u8) -> Self {
        Self(self.0.wrapping_add(u32::from(by) << 24))
    }

    fn pick(&mut self, count: u32) -> u32 {
        let product = u64::from(self.0) * u64::from(count);
        self.0 = product as u32;
        (product >> 32) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn head_of(partitions: u32, bucket_id: BucketId, name: &str) -> Head {
        Runs::of(partitions, bucket_id, name).heads().next().unwrap()
    }

    /// How many of 64,000 names each run has.
    fn counts(bucket_id: BucketId, name: impl Fn(u32) -> String) -> Vec<u32> {
        let mut counts = BTreeMap::new();
        for number in 0..64_000 {
            *counts.entry(head_of(16, bucket_id, &name(number))).or_default() += 1;
        }
        counts.into_values().collect()
    }

    proptest! {
        #[test]
        fn a_name_is_in_a_run_of_each_of_its_prefixes(
            name in "[ab/]{0,12}", partitions in 1..=256u32, number in 0..1u64 << 56, depth in prop::option::of(0..15u32),
        ) {
            let id = depth.map_or(BucketId(number), |it| new_id(number, it).unwrap());
            let head = head_of(partitions, id, &name);
            prop_assert_eq!((bucket_of(head), depth_of(id)), (id, depth));
            for end in 0..=name.len() {
                prop_assert!(Runs::under(partitions, id, &name[..end]).heads().any(|it| it == head));
            }
        }
    }

    #[test]
    fn names_that_count_upwards_spread_evenly_over_the_runs_that_they_may_use() {
        let (old, new) = (BucketId(7), |depth| new_id(7, depth).unwrap());
        let segment = |number| format!("job/7/segment-{number:06}.ts");
        for (counts, runs) in [
            (counts(old, segment), 16),
            (counts(new(0), segment), 256),
            (counts(new(2), segment), 4),
            (counts(new(3), segment), 256),
            (counts(new(2), |number| format!("jobs/{number:07}/index.m3u8")), 256),
        ] {
            let even = 64_000 / runs;
            assert_eq!(counts.len() as u32, runs);
            assert!(counts.iter().all(|it| it.abs_diff(even) < even / 4), "{counts:?}");
        }
    }
}

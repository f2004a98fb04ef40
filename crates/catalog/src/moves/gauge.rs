//! Measures how large and how busy each part of the catalog is.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::ShardId;
use keelhaul_model::cluster::{ClusterMap, KeyRange};
use tokio::time::Instant;

use crate::Result;
use crate::client::router::Router;
use crate::format::keys::Space;
use crate::transport::Query;
use crate::transport::remote::protocol::Gauge;

const PARALLEL_READS: usize = 64;

/// What the shards said at one time. Two of these make [`Loads`].
pub struct Reading {
    at: Instant,
    ranges: Vec<KeyRange>,
    /// In order, by their starts.
    pieces: Vec<(Vec<u8>, ShardId, Gauge)>,
}

/// The size of each piece of the catalog, and how busy it has been.
pub struct Loads(pub(super) Vec<Piece>);

/// The part of one [cell](Gauge::cell) that is in one range.
pub(super) struct Piece {
    pub(super) start: Vec<u8>,
    pub(super) load: Load,
}

/// How much a shard, or a part of one, holds and does.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// Of its objects' and kept versions' records, on disk.
    pub bytes: f64,
    /// Writes a second. Some reads count as one.
    pub rate: f64,
}

pub(super) async fn read(router: &Router, map: &ClusterMap) -> Result<Reading> {
    let routes = router.maps.plan(map)?;
    let cells = (0..map.partitions as usize * Gauge::LANES).skip(1).map(Gauge::start_of_cell);
    let mut starts = Vec::from_iter(map.ranges.iter().map(|it| it.start.clone()).chain(cells));
    starts.sort();
    starts.dedup();
    let gauge = async |at: usize| {
        let (start, end) = (&starts[at], starts.get(at + 1));
        let index = map.ranges.partition_point(|range| range.start <= *start) - 1;
        let mut sum = Gauge::default();
        for space in [Space::Kept, Space::Object] {
            let end = end.map_or(space.end(), |end| space.key(end));
            let query = Query::span(space.key(start), end, Some(0));
            let gauge = routes.ranges[index].shard.read(query, &mut router.retry()).await?.gauge;
            let gauge = *gauge.unwrap_or_default();
            sum = Gauge { bytes: sum.bytes + gauge.bytes, ..gauge };
        }
        Result::<_>::Ok((start.clone(), map.ranges[index].shard, sum))
    };
    let reads = Vec::from_iter((0..starts.len()).map(gauge));
    let pieces = stream::iter(reads).buffered(PARALLEL_READS).try_collect().await?;
    Ok(Reading { at: Instant::now(), ranges: map.ranges.clone(), pieces })
}

impl Reading {
    /// There are none if a range has moved since the `earlier`, or a shard has got another leader.
    pub fn loads_since(&self, earlier: &Self) -> Option<Loads> {
        // A shard counts by cell, so its pieces of one cell share that count.
        let mut sharers = HashMap::<_, f64>::new();
        for (start, shard, _) in &self.pieces {
            *sharers.entry((Gauge::cell(start), *shard)).or_default() += 1.0;
        }
        let seconds = (self.at - earlier.at).as_secs_f64().max(f64::EPSILON);
        let pieces =
            self.pieces.iter().zip(&earlier.pieces).map(|((start, shard, now), (.., then))| {
                let reads =
                    now.reads.checked_sub(then.reads).filter(|_| now.counter == then.counter)?;
                let writes = (reads as f64 / Gauge::READS_PER_WRITE as f64)
                    / sharers[&(Gauge::cell(start), *shard)];
                Some(Piece {
                    start: start.clone(),
                    load: Load { bytes: now.bytes as f64, rate: writes / seconds },
                })
            });
        pieces.collect::<Option<_>>().filter(|_| self.ranges == earlier.ranges).map(Loads)
    }
}

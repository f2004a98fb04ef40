//! Which shard owns which position, by one cluster map.

use std::sync::Arc;

use bytes::Bytes;
use keelhaul_model::cluster::{ClusterMap, KeyRange};
use keelhaul_model::{Epoch, ShardId};

use crate::format::commands::{Action, Command};
use crate::format::keys::{self, KeySpan, Space};
use crate::shard::{self, Shard};
use crate::transport::{Proof, Query};
use crate::{Error, Result};

pub(crate) struct Routes {
    pub(crate) partitions: u32,
    /// In order. The first starts at the empty position.
    pub(crate) ranges: Vec<Arc<Range>>,
    shards: Vec<(ShardId, Shard)>,
}

impl Routes {
    /// Checks `map`. `shards` are its shards, by id.
    pub(crate) fn new(map: &ClusterMap, shards: Vec<(ShardId, Shard)>) -> Result<Self> {
        let invalid = |what| Error::Invalid(format!("a cluster map must have {what}"));
        if !(1..=256).contains(&map.partitions) {
            return Err(invalid("1 to 256 partitions"));
        }
        if map.ranges.first().is_none_or(|first| !first.start.is_empty())
            || !map.ranges.is_sorted_by(|a, b| a.start < b.start)
        {
            return Err(invalid("key ranges in order, from the empty key"));
        }
        let range = |(index, range): (usize, &KeyRange)| {
            let owner = shards.iter().find(|(id, _)| *id == range.shard && range.epoch > Epoch(0));
            let (_, shard) = owner.ok_or_else(|| invalid("a shard and an epoch for each range"))?;
            let end = map.ranges.get(index + 1).map(|next| next.start.clone());
            Ok(Arc::new(Range::new(shard.clone(), range.start.clone().into(), end, range.epoch)))
        };
        let ranges = map.ranges.iter().enumerate().map(range).collect::<Result<_>>()?;
        Ok(Self { partitions: map.partitions, ranges, shards })
    }

    pub(crate) fn range_at(&self, position: &[u8]) -> &Arc<Range> {
        &self.ranges[self.ranges.partition_point(|range| *range.start <= *position) - 1]
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = &Shard> {
        self.shards.iter().map(|(_, shard)| shard)
    }

    pub(crate) fn shard(&self, id: ShardId) -> Option<&Shard> {
        self.shards.iter().find(|(known, _)| *known == id).map(|(_, shard)| shard)
    }
}

/// A run of positions, and the shard that the map says owns it. The guard says whether it does.
#[derive(Debug)]
pub(crate) struct Range {
    pub(crate) shard: Shard,
    pub(crate) start: Bytes,
    pub(crate) end: Option<Vec<u8>>,
    pub(crate) epoch: Epoch,
    pub(crate) guard_key: Bytes,
}

impl Range {
    pub(crate) fn new(shard: Shard, start: Bytes, end: Option<Vec<u8>>, epoch: Epoch) -> Self {
        Self { guard_key: keys::guard(&start, epoch), shard, start, end, epoch }
    }

    /// The same range, for calls that need another proof.
    pub(crate) fn with(&self, proof: Proof) -> Self {
        Self::new(self.shard.with(proof), self.start.clone(), self.end.clone(), self.epoch)
    }

    pub(crate) fn contains(&self, position: &[u8]) -> bool {
        *self.start <= *position && self.end.as_deref().is_none_or(|end| position < end)
    }

    /// Its keys in a space that is keyed by position.
    pub(crate) fn keys_in(&self, space: Space) -> KeySpan {
        let end = self.end.as_ref().map_or(space.end(), |end| space.key(end));
        KeySpan { start: space.key(&self.start), end }
    }

    /// `query`, with the range's guard as its last key.
    pub(crate) fn guarded(&self, mut query: Query) -> Query {
        let place = query.keys.len();
        query.keys.push(self.guard_key.clone());
        query.with_incidental(place)
    }

    pub(crate) fn command(&self, action: Action) -> Command {
        shard::command(self.start.clone(), self.epoch, action)
    }
}

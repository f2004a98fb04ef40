//! Which shard owns which position, by the latest map that this process has seen.

use std::sync::Arc;

use bytes::Bytes;
use keelhaul_model::cluster::{ClusterMap, KeyRange, Shard};
use parking_lot::{Mutex, RwLock};

use crate::engine::{Cluster, Engine};
use crate::keys::{self, Space};
use crate::records::{self, Guard};
use crate::{Error, Result};

/// Where a read or a transaction is to go.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Place<'a> {
    /// The root shard's own records, which never move.
    Root,
    /// The range that holds this position.
    At(&'a [u8]),
}

pub(crate) struct Router {
    cluster: Arc<dyn Cluster>,
    pub(crate) root: Arc<Range>,
    current: RwLock<Option<Arc<Routes>>>,
}

impl Router {
    pub(crate) fn new(cluster: Arc<dyn Cluster>) -> Self {
        // With no guard stored it reads as epoch 0, so the root works before there is a map.
        let root = Range {
            engine: cluster.root(),
            start: Vec::new(),
            end: None,
            epoch: 0,
            guard_key: Space::Single.key(b"guard"),
            last_guard: Mutex::default(),
        };
        Self { cluster, root: Arc::new(root), current: RwLock::default() }
    }

    pub(crate) fn current(&self) -> Option<Arc<Routes>> {
        self.current.read().clone()
    }

    pub(crate) fn install(&self, map: &ClusterMap, routes: Routes) {
        map.shards.iter().take(1).for_each(|root| self.cluster.follow_root(root));
        *self.current.write() = Some(Arc::new(routes));
    }

    /// The engine of each of the map's shards.
    pub(crate) fn engines(&self, map: &ClusterMap) -> Vec<(u32, Arc<dyn Engine>)> {
        let engine = |index, shard| match index {
            0 => self.root.engine.clone(),
            _ => self.as_listed(shard),
        };
        map.shards.iter().enumerate().map(|(n, shard)| (shard.id, engine(n, shard))).collect()
    }

    /// The engine that has exactly the members which the map lists.
    pub(crate) fn as_listed(&self, shard: &Shard) -> Arc<dyn Engine> {
        self.cluster.shard(shard)
    }

    /// Checks `map`, and works out its routes.
    pub(crate) fn plan(&self, map: &ClusterMap) -> Result<Routes> {
        let invalid = |what| Error::Invalid(format!("a cluster map must have {what}"));
        if !(1..=256).contains(&map.stripes) {
            return Err(invalid("1 to 256 stripes"));
        }
        if map.ranges.first().is_none_or(|first| !first.start.is_empty())
            || !map.ranges.is_sorted_by(|a, b| a.start < b.start)
        {
            return Err(invalid("key ranges in order, from the empty key"));
        }
        let engines = self.engines(map);
        let range = |(index, range): (usize, &KeyRange)| {
            let owner = engines.iter().find(|(id, _)| *id == range.shard && range.epoch > 0);
            let (_, engine) =
                owner.ok_or_else(|| invalid("a shard and an epoch for each range"))?;
            Ok(Arc::new(Range {
                engine: engine.clone(),
                start: range.start.clone(),
                end: map.ranges.get(index + 1).map(|next| next.start.clone()),
                epoch: range.epoch,
                guard_key: Space::Guard.key(&range.start),
                last_guard: Mutex::default(),
            }))
        };
        let ranges = map.ranges.iter().enumerate().map(range).collect::<Result<_>>()?;
        Ok(Routes { stripes: map.stripes, ranges })
    }
}

pub(crate) struct Routes {
    pub(crate) stripes: u32,
    /// In order. The first starts at the empty position.
    pub(crate) ranges: Vec<Arc<Range>>,
}

impl Routes {
    pub(crate) fn range_at(&self, position: &[u8]) -> &Arc<Range> {
        &self.ranges[self.ranges.partition_point(|range| *range.start <= *position) - 1]
    }
}

/// A run of positions, and the shard that the map says owns it. The guard says whether it does.
pub(crate) struct Range {
    pub(crate) engine: Arc<dyn Engine>,
    pub(crate) start: Vec<u8>,
    pub(crate) end: Option<Vec<u8>>,
    pub(crate) epoch: u64,
    pub(crate) guard_key: Bytes,
    /// Lets a commit check the guard without reading it first.
    last_guard: Mutex<Option<Bytes>>,
}

impl Range {
    /// How many of `items` are its own, if their keys are in order and the first is. It may have
    /// been split since they were scanned.
    pub(crate) fn share_of<T>(&self, items: &[T], key: impl Fn(&T) -> &[u8]) -> usize {
        items.partition_point(|it| self.end.as_deref().is_none_or(|end| key(it)[1..] < *end))
    }

    pub(crate) fn closure_key(&self, bucket_id: u64) -> Bytes {
        Space::Closure.suffixed(&keys::tuple(&[&self.start]), &bucket_id.to_be_bytes())
    }

    /// It lies beside the closure's key, so that a move carries both.
    pub(crate) fn generation_key(&self, bucket_id: u64) -> Bytes {
        [&self.closure_key(bucket_id)[..], b"g"].concat().into()
    }

    /// The guard as last seen, at a time when it confirmed the map.
    pub(crate) fn last_guard(&self) -> Option<Bytes> {
        self.last_guard.lock().clone()
    }

    /// Whether `stored`, just read from the guard's key, shows that the shard owns this range.
    pub(crate) fn confirm(&self, stored: Option<&[u8]>) -> Result<bool> {
        let guard: Guard = stored.map(records::decode).transpose()?.unwrap_or_default();
        let confirmed = guard.epoch == self.epoch;
        let seen = stored.filter(|_| confirmed);
        let mut last = self.last_guard.lock();
        if last.as_deref() != seen {
            *last = seen.map(Bytes::copy_from_slice);
        }
        Ok(confirmed)
    }
}

//! The chunks that one pass could not find, and how they get into the cluster map.

use std::collections::{BTreeMap, HashSet};

use keelhaul_model::BucketId;
use keelhaul_model::chunk::Owner;
use keelhaul_model::cluster::{ClusterMap, LostObject};
use parking_lot::Mutex;
use prost::Message;

use crate::jobs::crew::Found;
use crate::{Error, Keeper};

/// Every node holds the cluster map, so each list of objects in it is bounded.
const MAX_LISTED: usize = 1000;
const MAX_LISTED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Findings {
    /// Every storage node has said that it does not have them.
    pub(super) lost: Tally,
    /// A node that is down may have them.
    pub(super) unreachable: Tally,
}

impl Findings {
    pub(super) fn is_empty(&self) -> bool {
        self.lost.chunks() + self.unreachable.chunks() == 0
    }

    /// Replaces the findings in the map with these, and makes `edit` in the same change.
    pub(super) async fn publish(
        &self,
        keeper: &Keeper,
        edit: impl Fn(&mut ClusterMap),
    ) -> Result<(), Error> {
        let (lost, unreachable) =
            (self.lost.list(keeper).await?, self.unreachable.list(keeper).await?);
        let record = keeper.edit_map(|map| {
            (map.keeper.lost_chunks, map.keeper.lost_objects, map.keeper.lists_every_loss) =
                lost.clone();
            (map.keeper.unreachable_chunks, map.keeper.unreachable_objects, _) =
                unreachable.clone();
            edit(map);
            Ok(())
        });
        record.await
    }

    /// For a pass that has not ended. It replaces only a list that it has outgrown.
    pub(super) async fn publish_so_far(&self, keeper: &Keeper) -> Result<(), Error> {
        let map = keeper.map();
        let outgrown = async |tally: &Tally, published| match tally.chunks() > published {
            true => tally.list(keeper).await.map(Some),
            false => Ok(None),
        };
        let lost = outgrown(&self.lost, map.keeper.lost_chunks).await?;
        let unreachable = outgrown(&self.unreachable, map.keeper.unreachable_chunks).await?;
        if lost.is_none() && unreachable.is_none() {
            return Ok(());
        }
        let record = keeper.edit_map(|map| {
            if let Some(lost) = &lost {
                (map.keeper.lost_chunks, map.keeper.lost_objects, map.keeper.lists_every_loss) =
                    lost.clone();
            }
            if let Some(unreachable) = &unreachable {
                (map.keeper.unreachable_chunks, map.keeper.unreachable_objects, _) =
                    unreachable.clone();
            }
            Ok(())
        });
        record.await
    }
}

/// A count of chunks, and the first of their objects.
#[derive(Default)]
pub(super) struct Tally(Mutex<Counted>);

#[derive(Clone, Default)]
struct Counted {
    chunks: u64,
    /// By bucket id and name. Keeping the first in that order, and not the first that were found,
    /// gives each pass the same list, so that the map does not change for nothing.
    /// Each says whether its current version is affected.
    objects: BTreeMap<(BucketId, String), bool>,
    has_dropped_any: bool,
}

impl Counted {
    fn add(&mut self, owner: &Owner, is_current: bool) {
        *self.objects.entry((owner.bucket_id, owner.name.clone())).or_default() |= is_current;
        if self.objects.len() > MAX_LISTED {
            self.objects.pop_last();
            self.has_dropped_any = true;
        }
    }
}

impl Tally {
    pub(super) fn add_chunk_of(&self, owner: &Owner, is_current: bool) {
        let mut counted = self.0.lock();
        counted.chunks += 1;
        counted.add(owner, is_current);
    }

    /// For the leader to [take in](Self::take_in).
    pub(super) fn found(&self) -> Found {
        let Counted { chunks, objects, has_dropped_any } = self.0.lock().clone();
        let mut found = Found { chunks, has_dropped_any, ..Found::default() };
        for ((bucket_id, name), is_current) in objects {
            let list = if is_current { &mut found.current } else { &mut found.others };
            list.push(Owner { bucket_id, name });
        }
        found
    }

    pub(super) fn take_in(&self, found: &Found) {
        let mut counted = self.0.lock();
        counted.chunks += found.chunks;
        counted.has_dropped_any |= found.has_dropped_any;
        found.current.iter().for_each(|owner| counted.add(owner, true));
        found.others.iter().for_each(|owner| counted.add(owner, false));
    }

    fn chunks(&self) -> u64 {
        self.0.lock().chunks
    }

    /// The count and the objects, as the map has them, and whether those are all. With none, the map stays as it is.
    async fn list(&self, keeper: &Keeper) -> Result<(u64, Vec<LostObject>, bool), Error> {
        let Counted { chunks, objects, has_dropped_any } = self.0.lock().clone();
        if objects.is_empty() {
            return Ok((chunks, Vec::new(), false));
        }
        let ids: HashSet<_> = objects.keys().map(|(id, _)| *id).collect();
        let buckets = keeper.catalog.buckets().names(|id| ids.contains(&id)).await?;
        let count = objects.len();
        let named = objects.into_iter().map(|((id, name), is_current)| {
            let (tenant, bucket) = buckets.get(&id).cloned().unwrap_or_default();
            LostObject { tenant, bucket, name, spares_current: !is_current }
        });
        let mut bytes = 0;
        let fits = |object: &LostObject| {
            bytes += object.encoded_len();
            bytes <= MAX_LISTED_BYTES
        };
        let listed = Vec::from_iter(named.take_while(fits));
        let is_whole = listed.len() == count && !has_dropped_any;
        Ok((chunks, listed, is_whole))
    }
}

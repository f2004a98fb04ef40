//! What one pass has found to be lost, and how that gets into the cluster map.

use std::collections::{BTreeSet, HashSet};

use keelhaul_model::BucketId;
use keelhaul_model::chunk::Owner;
use keelhaul_model::cluster::{ClusterMap, LostObject};
use parking_lot::Mutex;
use prost::Message;

use crate::{Error, Keeper};

/// Every node holds the cluster map, so the list of lost objects in it is bounded.
const MAX_LISTED: usize = 1000;
const MAX_LISTED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Findings(Mutex<Lost>);

#[derive(Clone, Default)]
struct Lost {
    chunks: u64,
    /// By bucket id and name. Keeping the first in that order, and not the first that were found,
    /// gives each pass the same list, so that the map does not change for nothing.
    objects: BTreeSet<(BucketId, String)>,
}

impl Findings {
    pub(super) fn add_chunk_of(&self, owner: &Owner) {
        let mut lost = self.0.lock();
        lost.chunks += 1;
        lost.objects.insert((owner.bucket_id, owner.name.clone()));
        if lost.objects.len() > MAX_LISTED {
            lost.objects.pop_last();
        }
    }

    pub(super) fn chunks(&self) -> u64 {
        self.0.lock().chunks
    }

    /// Replaces the losses that the map lists with these, and makes `edit` in the same change.
    pub(super) async fn publish(
        &self,
        keeper: &Keeper,
        edit: impl Fn(&mut ClusterMap),
    ) -> Result<(), Error> {
        let Lost { chunks, objects } = self.0.lock().clone();
        let listed = if objects.is_empty() { Vec::new() } else { list(keeper, objects).await? };
        let record = keeper.edit_map(|map| {
            (map.lost_chunks, map.lost_objects) = (chunks, listed.clone());
            edit(map);
            Ok(())
        });
        record.await
    }
}

async fn list(
    keeper: &Keeper,
    objects: BTreeSet<(BucketId, String)>,
) -> Result<Vec<LostObject>, Error> {
    let ids: HashSet<_> = objects.iter().map(|(id, _)| *id).collect();
    let buckets = keeper.catalog.buckets().names(|id| ids.contains(&id)).await?;
    let named = objects.into_iter().map(|(id, name)| {
        let (tenant, bucket) = buckets.get(&id).cloned().unwrap_or_default();
        LostObject { tenant, bucket, name }
    });
    let mut bytes = 0;
    let fits = |object: &LostObject| {
        bytes += object.encoded_len();
        bytes <= MAX_LISTED_BYTES
    };
    Ok(named.take_while(fits).collect())
}

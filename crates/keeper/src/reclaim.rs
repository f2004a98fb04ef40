//! The only way in which a chunk is ever deleted.
//!
//! A garbage note, an old age or a missing copy makes a chunk a candidate, and no more. It is
//! deleted when its upload has been fenced, and the references that were read after that do not
//! name it. Such a proof never expires, so it does not matter how late the deletion arrives.

use std::collections::{BTreeMap, HashSet};

use futures::StreamExt;
use keelhaul_catalog::Garbage;
use keelhaul_model::chunk::{ChunkId, Layout};
use parking_lot::Mutex;

use crate::walk::{Copies, Key};
use crate::{Error, Keeper};

/// Catalog calls in flight. They are batched, so many cost little more than one.
pub(crate) const PARALLEL_PROOFS: usize = 64;
const PARALLEL_REMOVES: usize = 32;

/// A chunk that nothing names, or ever will.
pub(crate) struct Condemned {
    group: u32,
    key: Key,
    /// Nodes on which it was seen. They may have no part in the group.
    seen_on: Vec<u32>,
}

/// The chunks that are being deleted just now. Their copies go one by one, and repair would take
/// that for a loss.
#[derive(Default)]
pub(crate) struct Deleting(Mutex<HashSet<Key>>);

impl Deleting {
    pub(crate) fn contains(&self, key: Key) -> bool {
        self.0.lock().contains(&key)
    }

    fn add(&self, keys: Vec<Key>) -> Listed<'_> {
        self.0.lock().extend(&keys);
        Listed(self, keys)
    }
}

/// Takes its chunks off the list when it is dropped.
struct Listed<'a>(&'a Deleting, Vec<Key>);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let mut deleting = self.0.0.lock();
        self.1.iter().for_each(|key| _ = deleting.remove(key));
    }
}

impl Keeper {
    /// Removes a garbage note, and gives those of its chunks that can go.
    pub(crate) async fn condemn_note(&self, note: &Garbage) -> Result<Vec<Condemned>, Error> {
        // A manifest that cannot be read must not keep its note for ever. The sweep finds the rest.
        let chunks = self.fleet.known_chunks(&note.layout).await;
        let mut uploads: Vec<_> = chunks.iter().map(|chunk| Key::of(chunk).upload()).collect();
        uploads.sort_by_key(|upload| (upload.started_ms, upload.random));
        uploads.dedup();
        let named = self.named_by(&self.catalog.collect(note, &uploads).await?).await?;
        let unnamed = chunks.iter().filter(|chunk| !named.contains(&Key::of(chunk)));
        Ok(unnamed
            .map(|it| Condemned { group: it.group, key: Key::of(it), seen_on: Vec::new() })
            .collect())
    }

    /// Deletes the orphans among `candidates`, and gives back the others.
    ///
    /// Fencing ends an upload. So a chunk is looked into only if its upload is fenced already, or
    /// is said to be `abandoned`.
    pub(crate) async fn delete_orphans(
        &self,
        group: u32,
        candidates: Vec<Copies>,
        abandoned: impl Fn(Key) -> bool,
    ) -> Vec<Copies> {
        // After a restore, these are all that is left of whatever was saved since the backup.
        if self.map().restored.is_some() {
            return candidates;
        }
        let judge = async |copies: Copies| {
            let verdict = self.is_orphan(&copies, abandoned(copies.key)).await;
            (copies, verdict)
        };
        let mut verdicts = futures::stream::iter(candidates).map(judge).buffered(PARALLEL_PROOFS);
        let (mut orphans, mut others) = (Vec::new(), Vec::new());
        while let Some((copies, verdict)) = verdicts.next().await {
            let verdict = verdict.inspect_err(|error| tracing::debug!(%error, "sparing a chunk"));
            if verdict.unwrap_or(false) {
                let seen_on = copies.held.iter().map(|(node, _)| *node).collect();
                orphans.push(Condemned { group, key: copies.key, seen_on });
            } else {
                others.push(copies);
            }
        }
        self.metrics.orphan_chunks.inc_by(orphans.len() as u64);
        self.delete(orphans).await;
        others
    }

    async fn is_orphan(&self, copies: &Copies, abandoned: bool) -> Result<bool, Error> {
        let Some(owner) = copies.owner() else { return Ok(false) };
        let upload = copies.key.upload();
        if !abandoned && !self.catalog.is_fenced(owner, &upload).await? {
            return Ok(false);
        }
        let references = self.catalog.fence(owner, &[upload]).await?;
        Ok(!self.named_by(&references).await?.contains(&copies.key))
    }

    async fn named_by(&self, layouts: &[Layout]) -> Result<HashSet<Key>, Error> {
        let mut named = HashSet::new();
        for layout in layouts {
            named.extend(self.fleet.chunks(layout).await?.iter().map(Key::of));
        }
        Ok(named)
    }

    /// Deletes chunks from the nodes that are up. What a node misses is an orphan when it returns.
    pub(crate) async fn delete(&self, chunks: Vec<Condemned>) {
        let _listed = self.deleting.add(chunks.iter().map(|chunk| chunk.key).collect());
        let map = self.map();
        let down: Vec<_> = map.storage_nodes.iter().filter(|n| n.down).map(|n| n.id).collect();
        let mut orders = BTreeMap::<_, Vec<_>>::new();
        for Condemned { group, key, seen_on: mut nodes } in chunks {
            let listed = map.groups.get(group as usize).into_iter();
            nodes.extend(listed.flat_map(|group| group.members.iter().chain(&group.leavers)));
            nodes.sort_unstable();
            nodes.dedup();
            for node in nodes.into_iter().filter(|node| !down.contains(node)) {
                // By group first, so that a chunk's copies go at nearly the same moment.
                orders.entry((group, node)).or_default().push(key.id());
            }
        }
        let remove = async |((group, node), ids): ((u32, u32), Vec<ChunkId>)| {
            if let Err(error) = self.fleet.remove(node, group, &ids).await {
                tracing::debug!(node, group, %error, "chunks are left for later");
            }
        };
        futures::stream::iter(orders).for_each_concurrent(PARALLEL_REMOVES, remove).await;
    }
}

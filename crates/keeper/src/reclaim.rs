//! The only way in which a chunk is ever deleted.
//!
//! A garbage note, an old age or a missing copy makes a chunk a candidate, and no more. It is
//! deleted when its upload can commit no more, and the references that were read after that do not
//! name it. Such a proof never expires, so it does not matter how late the deletion arrives. The one
//! exception is [a copy too damaged to name its owner](Reclaimer::delete_nameless).

use std::collections::{BTreeMap, HashSet};
use std::future::ready;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use keelhaul_catalog::Garbage;
use keelhaul_model::GroupId;
use keelhaul_model::chunk::{Chunk, ChunkId, Layout, Owner, UploadId};
use keelhaul_model::column::Holder;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::storage_admin::IDS_PER_REMOVE;
use crate::timers::{REQUEST_TIMEOUT, ROUND};
use crate::walk::{ChunkKey, Copies};
use crate::{Error, Keeper};

/// Catalog calls in flight. They are batched, so many cost little more than one.
pub(crate) const PARALLEL_PROOFS: usize = 64;
/// A shard takes about a millisecond to remove so many, and clients' commands wait behind that.
pub(crate) const NOTES_PER_COMMAND: usize = 1024;
/// The requests that wait at a storage node share their syncs, so many cost little more than one.
const PARALLEL_REMOVES: usize = 256;
/// These two are for each proof.
const PARALLEL_MANIFESTS: usize = 8;
const PARALLEL_FENCE_READS: usize = 8;

/// A chunk that nothing names, or ever will.
pub(crate) struct Condemned {
    group: GroupId,
    key: ChunkKey,
    /// Nodes on which it was seen. They may have no part in the group.
    seen_on: Vec<Holder>,
}

impl From<&Chunk> for Condemned {
    fn from(chunk: &Chunk) -> Self {
        Self { group: chunk.group, key: ChunkKey::of(chunk), seen_on: Vec::new() }
    }
}

/// The chunks that are being deleted just now. Their copies go one by one, and repair would take
/// that for a loss.
#[derive(Default)]
pub(crate) struct Deleting(Mutex<HashSet<ChunkKey>>);

impl Deleting {
    pub(crate) fn contains(&self, key: ChunkKey) -> bool {
        self.0.lock().contains(&key)
    }

    fn add(&self, keys: Vec<ChunkKey>) -> Listed<'_> {
        self.0.lock().extend(&keys);
        Listed(self, keys)
    }
}

/// Takes its chunks off the list when it is dropped.
struct Listed<'a>(&'a Deleting, Vec<ChunkKey>);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let mut deleting = self.0.0.lock();
        self.1.iter().for_each(|key| _ = deleting.remove(key));
    }
}

/// Proves that chunks are garbage, and deletes them. Get it from [`Keeper::reclaimer`].
#[derive(Clone, Copy)]
pub(crate) struct Reclaimer<'a>(pub(crate) &'a Keeper);

impl Keeper {
    pub(crate) fn reclaimer(&self) -> Reclaimer<'_> {
        Reclaimer(self)
    }
}

impl Reclaimer<'_> {
    /// Removes the garbage notes of some attempts at one name, and gives those of their chunks
    /// that can go.
    pub(crate) async fn condemn_notes(self, notes: &[Garbage]) -> Result<Vec<Condemned>, Error> {
        // A manifest that cannot be read must not keep its note for ever. The sweep finds the rest.
        let reads = Vec::from_iter(notes.iter().map(|it| self.0.storage.known_chunks(&it.layout)));
        let chunks =
            futures::stream::iter(reads).buffer_unordered(PARALLEL_MANIFESTS).concat().await;
        let uploads = uploads_of(chunks.iter().map(ChunkKey::of));
        let collector = self.0.catalog.collector();
        Ok(unnamed(&chunks, &self.named_by(&collector.collect(notes, &uploads).await?).await?))
    }

    /// The same for the notes of replaced and deleted versions, all of whose chunks can go.
    pub(crate) async fn condemn_versions(self, notes: &[Garbage]) -> Result<Vec<Condemned>, Error> {
        self.0.catalog.collector().remove_notes(notes).await?;
        let mut condemned = Vec::with_capacity(notes.len());
        for note in notes {
            condemned.extend(
                self.0.storage.known_chunks(&note.layout).await.iter().map(Condemned::from),
            );
        }
        Ok(condemned)
    }

    /// Notes that these chunks seem to be orphans.
    pub(crate) async fn note_suspects(self, chunks: &[Copies]) -> Result<(), Error> {
        if self.spares_orphans() {
            return Ok(());
        }
        let known = chunks.iter().filter_map(|it| Some((it.owner()?, it.model()?.chunk?)));
        let notes = futures::stream::iter(known)
            .map(|(at, chunk)| self.0.catalog.collector().suspect(at, chunk));
        Ok(notes.buffer_unordered(PARALLEL_PROOFS).try_collect().await?)
    }

    /// Removes the notes of suspects that have had their time, and gives the orphans among them.
    pub(crate) async fn condemn_suspects(self, notes: &[Garbage]) -> Result<Vec<Condemned>, Error> {
        let suspects: Vec<_> = (notes.iter())
            .filter_map(|note| Some((&note.owner, note.layout.extents.first()?.chunk?)))
            .collect();
        let keys = suspects.iter().map(|(owner, chunk)| (*owner, ChunkKey::of(chunk))).collect();
        let proven = self.prove_orphans(keys, |_| true, false).await;
        // Whatever could not be proved, the sweep finds again.
        for batch in notes.chunks(NOTES_PER_COMMAND) {
            self.0.catalog.collector().remove_notes(batch).await?;
        }
        let chunks = suspects.iter().map(|(_, chunk)| chunk);
        Ok(chunks
            .filter(|chunk| proven.contains(&ChunkKey::of(chunk)))
            .map(Condemned::from)
            .collect())
    }

    /// Deletes the [orphans](Self::prove_orphans) among `candidates`, and gives back the others.
    pub(crate) async fn delete_orphans(
        self,
        group: GroupId,
        candidates: Vec<Copies>,
        abandoned: impl Fn(ChunkKey) -> bool,
        is_urgent: bool,
    ) -> Vec<Copies> {
        let keys = candidates.iter().filter_map(|it| Some((it.owner()?, it.key))).collect();
        let proven = self.prove_orphans(keys, abandoned, is_urgent).await;
        let (orphans, others): (Vec<_>, _) =
            candidates.into_iter().partition(|copies| proven.contains(&copies.key));
        self.0.metrics.orphan_chunks.inc_by(orphans.len() as u64);
        let condemn = |Copies { key, held }| Condemned {
            group,
            key,
            seen_on: held.iter().map(|(holder, _)| *holder).collect(),
        };
        self.delete(orphans.into_iter().map(condemn).collect()).await;
        others
    }

    /// Those of `chunks` that nothing saved needs just now. That is no proof that they may be deleted,
    /// since an upload may be about to name them.
    pub(crate) async fn needless_among(self, chunks: &[Copies]) -> Result<Vec<ChunkKey>, Error> {
        let keys = chunks.iter().filter_map(|it| Some((it.owner()?, it.key))).collect();
        let needless = async |(owner, mut keys): (Owner, Vec<ChunkKey>)| {
            let uploads = uploads_of(keys.iter().copied());
            let layouts = self.0.catalog.collector().live_references(&owner, &uploads).await?;
            let named = self.named_by(&layouts).await?;
            keys.retain(|key| !named.contains(key));
            Ok(keys)
        };
        let answers = futures::stream::iter(by_name(keys)).map(needless);
        answers.buffer_unordered(PARALLEL_PROOFS).try_concat().await
    }

    /// Deletes those of `unnamed` that no copy is well enough to name the owner of. The caller must
    /// have found no record of them in the whole catalog.
    ///
    /// With no owner there is no upload to fence, so it may yet commit. A node therefore deletes only
    /// a copy that is still damaged, which counts for nothing.
    pub(crate) async fn delete_nameless(self, unnamed: &[Copies]) -> Result<(), Error> {
        if self.spares_orphans() {
            return Ok(());
        }
        let mut orders = BTreeMap::<_, Vec<_>>::new();
        for Copies { key, held } in unnamed {
            if held.iter().all(|(_, it)| it.damaged && it.owner.is_none()) {
                held.iter()
                    .for_each(|(holder, _)| orders.entry(*holder).or_default().push(key.id()));
                self.0.metrics.orphan_chunks.inc();
            }
        }
        if !orders.is_empty() {
            self.0.catalog.collector().confirm_reads().await?;
        }
        for (holder, ids) in orders {
            for ids in ids.chunks(IDS_PER_REMOVE) {
                if let Err(error) = self.0.storage.remove_damaged(holder, ids.to_vec()).await {
                    tracing::warn!(%holder.node, %error, "damaged copies were not deleted");
                    break;
                }
            }
        }
        Ok(())
    }

    /// After a restore, they are all that is left of whatever was saved since the backup.
    pub(crate) fn spares_orphans(self) -> bool {
        self.0.map().keeper.restored.is_some()
    }

    /// Those of `candidates` that nothing names, or ever will.
    ///
    /// Fencing ends an upload. So a chunk is looked into only if its upload is fenced already, or
    /// is said to be `abandoned` and has no checkpoint to say otherwise. If it `is_urgent`, the rest
    /// are spared as soon as one name's proof fails.
    async fn prove_orphans(
        self,
        candidates: Vec<(&Owner, ChunkKey)>,
        abandoned: impl Fn(ChunkKey) -> bool,
        is_urgent: bool,
    ) -> HashSet<ChunkKey> {
        if self.spares_orphans() {
            return HashSet::new();
        }
        let has_failed =
            self.0.proof_failed_at.lock().is_some_and(|it| it.elapsed() < REQUEST_TIMEOUT);
        let patience = if is_urgent && has_failed { ROUND } else { Duration::MAX };
        // A proof reads all of a name's records, so it is made once for all of its chunks.
        let prove = async |(owner, keys)| {
            let owner = &owner;
            let orphans = async {
                self.orphans_among(owner, self.over(owner, keys, &abandoned).await?).await
            };
            let spare = |error: &Error| tracing::debug!(%error, "sparing a name's chunks");
            let proof =
                timeout(patience, orphans).await.ok().and_then(|it| it.inspect_err(spare).ok());
            if proof.is_none() {
                *self.0.proof_failed_at.lock() = Some(Instant::now());
            }
            proof.or((!is_urgent).then(Default::default))
        };
        let proofs =
            futures::stream::iter(by_name(candidates)).map(prove).buffer_unordered(PARALLEL_PROOFS);
        proofs.scan((), |(), proof| ready(proof)).flat_map(futures::stream::iter).collect().await
    }

    /// Those of `keys` whose uploads are fenced, or are `abandoned` and hold no checkpoint.
    async fn over(
        self,
        owner: &Owner,
        keys: Vec<ChunkKey>,
        abandoned: impl Fn(ChunkKey) -> bool,
    ) -> Result<Vec<ChunkKey>, Error> {
        let holders = match keys.iter().any(|key| abandoned(*key)) {
            true => self.0.catalog.collector().checkpoint_holders(owner).await?,
            false => Vec::new(),
        };
        let holders: HashSet<_> = holders.iter().map(|it| (it.started_ms, it.random)).collect();
        let examine = async |key: ChunkKey| {
            let is_over = abandoned(key) && !holders.contains(&(key.started_ms, key.random))
                || self.0.catalog.collector().is_fenced(owner, &key.upload()).await?;
            Ok(Vec::from_iter(is_over.then_some(key)))
        };
        futures::stream::iter(keys).map(examine).buffered(PARALLEL_FENCE_READS).try_concat().await
    }

    async fn orphans_among(
        self,
        owner: &Owner,
        mut keys: Vec<ChunkKey>,
    ) -> Result<Vec<ChunkKey>, Error> {
        if keys.is_empty() {
            return Ok(keys);
        }
        // This proves nothing, but saves making a fence for each live object that repair asks about.
        let uploads = uploads_of(keys.iter().copied());
        let named =
            self.named_by(&self.0.catalog.collector().references(owner, &uploads).await?).await?;
        keys.retain(|key| !named.contains(key));
        if !keys.is_empty() {
            let uploads = uploads_of(keys.iter().copied());
            let named =
                self.named_by(&self.0.catalog.collector().fence(owner, &uploads).await?).await?;
            keys.retain(|key| !named.contains(key));
        }
        Ok(keys)
    }

    async fn named_by(self, layouts: &[Layout]) -> Result<HashSet<ChunkKey>, Error> {
        let mut named = HashSet::new();
        for layout in layouts {
            named.extend(self.0.storage.chunks(layout).await?.iter().map(ChunkKey::of));
        }
        Ok(named)
    }

    /// Deletes chunks from the nodes that are up. What a node misses is an orphan when it returns.
    pub(crate) async fn delete(self, chunks: Vec<Condemned>) {
        let _listed = self.0.deleting.add(chunks.iter().map(|chunk| chunk.key).collect());
        let map = self.0.map();
        let down: Vec<_> = map.storage_nodes.iter().filter(|n| n.down).map(|n| n.id).collect();
        let mut orders = BTreeMap::<_, Vec<_>>::new();
        for Condemned { group, key, seen_on: mut holders } in chunks {
            let listed = map.groups.get(group.index()).into_iter();
            holders.extend(listed.flat_map(|listed| listed.holders_of(group)));
            holders.sort_unstable();
            holders.dedup();
            for holder in holders.into_iter().filter(|holder| !down.contains(&holder.node)) {
                // By group first, so that a chunk's copies go at nearly the same moment.
                orders.entry((group, holder)).or_default().push(key.id());
            }
        }
        let mut requests = Vec::new();
        for (&(_, holder), ids) in &orders {
            requests.extend(ids.chunks(IDS_PER_REMOVE).map(|ids| (holder, ids.to_vec())));
        }
        let remove = async |(holder, ids): (Holder, Vec<ChunkId>)| {
            if let Err(error) = self.0.storage.remove(holder, ids).await {
                tracing::debug!(?holder, %error, "chunks are left for later");
            }
        };
        futures::stream::iter(requests).for_each_concurrent(PARALLEL_REMOVES, remove).await;
    }
}

fn by_name(chunks: Vec<(&Owner, ChunkKey)>) -> Vec<(Owner, Vec<ChunkKey>)> {
    let mut names = BTreeMap::<_, Vec<_>>::new();
    for (owner, key) in chunks {
        names.entry((owner.bucket_id, owner.name.clone())).or_default().push(key);
    }
    names.into_iter().map(|((bucket_id, name), keys)| (Owner { bucket_id, name }, keys)).collect()
}

fn uploads_of(keys: impl Iterator<Item = ChunkKey>) -> Vec<UploadId> {
    let mut uploads: Vec<_> = keys.map(|key| key.upload()).collect();
    uploads.sort_by_key(|upload| (upload.started_ms, upload.random));
    uploads.dedup();
    uploads
}

fn unnamed(chunks: &[Chunk], named: &HashSet<ChunkKey>) -> Vec<Condemned> {
    chunks
        .iter()
        .filter(|chunk| !named.contains(&ChunkKey::of(chunk)))
        .map(Condemned::from)
        .collect()
}

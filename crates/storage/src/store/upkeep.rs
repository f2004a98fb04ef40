//! What the keeper asks of a store: to report, list, raise minimum epochs and delete.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_coding::chunk_salt;
use keelhaul_model::chunk::Program;
use keelhaul_model::chunk::{Chunk, GroupDigest, Health, Holding, InventoryPage, NodeStatus};
use keelhaul_model::column::Column;
use keelhaul_model::level;
use keelhaul_model::{ColumnId, Epoch, GroupId};
use parking_lot::MutexGuard;

use super::chunk::ChunkKey;
use super::files::FileId;
use super::heap::HeapSlot;
use super::read::mismatch;
use super::record::{self, Head};
use super::sealed::Sealed;
use super::{Core, Error, SUPERBLOCK, Store, Superblock};

const MAX_DAMAGE_LISTED: usize = 1000;

/// How long a node calls itself failing after a write or a sync has failed. Longer keeps new groups
/// off a disk that fails now and then, and the cluster unhealthy after a single failure.
const FAILURE_MEMORY: Duration = Duration::from_secs(30);

/// How many chunks of a dropped group go in one step.
const DROP_BATCH: usize = 4096;

/// How many chunks are taken out of the index before reads get a turn at its lock.
const INDEX_BATCH: usize = 64;

/// The keeper's requests to one store. Get it from [`Store::upkeep`].
#[derive(Clone, Copy)]
pub(crate) struct Upkeep<'a>(pub(super) &'a Store);

impl Store {
    pub(crate) fn upkeep(&self) -> Upkeep<'_> {
        Upkeep(self)
    }
}

impl Upkeep<'_> {
    /// The store's part of a node's status, but for the digests.
    pub(crate) fn status(self) -> NodeStatus {
        let (core, has_forgotten_damage) = (&self.0.core, self.0.has_forgotten_damage());
        let (digests, damage, live_bytes): (Vec<_>, _, _) = {
            let index = core.index.read();
            let digests = index.columns().into_iter().map(|column| index.digest(column, 0..0));
            (digests.collect(), index.damage(MAX_DAMAGE_LISTED), index.live_bytes())
        };
        let index_is_full = core.index_memory.is_full(core.index.read().bytes());
        let keeps_losing_chunks = core.relapses.lock().are_too_many();
        let has_failed = core.failed_at.lock().is_some_and(|at| at.elapsed() < FAILURE_MEMORY)
            || keeps_losing_chunks;
        let health = if has_failed || core.is_hung() || core.is_read_only() {
            Health::Failing
        } else if core.space.is_full() || index_is_full {
            Health::Full
        } else {
            Health::Good
        };
        let Superblock { has_served, watermarks, last_moves, floor, .. } =
            core.superblock.lock().clone();
        NodeStatus {
            disk_id: core.disk_id,
            has_served,
            program: Some(Program { floor, ..Program::own() }),
            watermarks,
            last_moves,
            marks: core.notes.marks_of_format_2.clone(),
            notes: core.notes.without_entries(),
            map_epoch: core.epochs.map_epoch().unwrap_or_default(),
            capacity_bytes: core.space.limit(),
            used_bytes: core.space.used(),
            live_bytes,
            chunks: digests.iter().map(|digest| digest.chunks).sum(),
            open_chunks: core.open.count() as u64,
            damaged_chunks: digests.iter().map(|digest| digest.damaged_chunks).sum(),
            damage,
            health: health.into(),
            index_is_full,
            has_forgotten_damage,
            has_successions: core.has_successions.load(std::sync::atomic::Ordering::SeqCst),
            shelf: Some(core.shelf()),
            keeps_losing_chunks,
            scrubbed_ms: *core.scrubbed_ms.lock(),
            scrub_passes: core.metrics.scrub_passes.get(),
            unreadable_files: core.metrics.unreadable_files.get(),
            ..NodeStatus::default()
        }
    }

    /// The digests of `columns`, or of all if it is empty, less the chunks whose uploads began
    /// within `skipped_ms`.
    pub(crate) async fn digests(
        self,
        columns: BTreeSet<ColumnId>,
        skipped_ms: Range<u64>,
    ) -> Result<Vec<GroupDigest>, Error> {
        let core = Arc::clone(&self.0.core);
        let digests = self.0.status_blocking_pool.run(move || {
            let min_epochs = core.superblock.lock().min_epochs();
            let mut numbers = BTreeSet::from_iter(core.index.read().columns());
            numbers.extend(min_epochs.keys().map(|&group| Column { group, position: None }.id()));
            numbers.retain(|column| columns.is_empty() || columns.contains(column));
            let digest = |column: ColumnId| GroupDigest {
                min_epoch: min_epochs.get(&column.group()).copied().unwrap_or_default(),
                ..core.index.read().digest(column, skipped_ms.clone())
            };
            numbers.into_iter().map(digest).collect()
        });
        digests.await.ok_or(Error::Closed)
    }

    pub(crate) async fn inventory(
        self,
        column: ColumnId,
        after: Option<ChunkKey>,
        limit: usize,
    ) -> Result<InventoryPage, Error> {
        let core = Arc::clone(&self.0.core);
        let page = self.0.inventory_blocking_pool.run(move || core.inventory(column, after, limit));
        page.await.unwrap_or(Err(Error::Closed))
    }

    /// An inventory of what the index alone knows.
    pub(crate) fn brief_inventory(
        self,
        column: ColumnId,
        after: Option<ChunkKey>,
        limit: usize,
    ) -> InventoryPage {
        let index = self.0.core.index.read();
        let page = index.page(column, after, limit + 1);
        let holding = |sealed: &Sealed| Holding {
            chunk: Some(sealed.chunk(column)),
            owner: None,
            damaged: index.is_damaged(column, sealed.key),
        };
        InventoryPage {
            sum: None,
            holdings: page.iter().take(limit).map(holding).collect(),
            more: page.len() > limit,
        }
    }

    /// Whether each of `chunks` is here, with that size and checksum, and not known to be damaged.
    pub(crate) fn find(self, chunks: &[Chunk]) -> Vec<bool> {
        let index = self.0.core.index.read();
        let holds = |chunk: &Chunk| {
            let sealed =
                ChunkKey::try_from(chunk.id).ok().and_then(|key| index.get(chunk.column_id(), key));
            sealed.is_some_and(|Sealed { key, size, checksum, .. }| {
                (size, checksum) == (chunk.size, chunk.checksum)
                    && !index.is_damaged(chunk.column_id(), key)
            })
        };
        chunks.iter().map(holds).collect()
    }

    /// Durably refuses seals from before each group's epoch, and waits for those under way.
    pub(crate) async fn raise_min_epochs(
        self,
        min_epochs: impl IntoIterator<Item = (GroupId, Epoch)>,
    ) -> Result<(), Error> {
        let mut by_group = BTreeMap::new();
        for (group, epoch) in min_epochs {
            let min_epoch = by_group.entry(group).or_default();
            *min_epoch = epoch.max(*min_epoch);
        }
        self.0.blocking(move |core| core.raise_min_epochs(&by_group)).await
    }

    /// Has every seal from before each group's epoch fail, for as long as this process lasts. It needs
    /// nothing of the disk.
    pub(crate) fn disown_seals(self, min_epochs: impl IntoIterator<Item = (GroupId, Epoch)>) {
        min_epochs.into_iter().for_each(|(group, epoch)| self.0.core.epochs.disown(group, epoch));
    }

    /// Durably records that this disk has served under a cluster map.
    pub(crate) async fn mark_served(self) -> Result<(), Error> {
        let floor = level::known().floor;
        let is_recorded = |it: &Superblock| it.has_served && it.floor >= floor;
        if is_recorded(&self.0.core.superblock.lock()) {
            return Ok(());
        }
        let mark = move |next: &mut Superblock| {
            (next.has_served, next.floor) = (true, floor.max(next.floor))
        };
        self.0.blocking(move |core| core.edit_superblock(mark)).await
    }

    /// Raises a group's minimum epoch and deletes its chunks, for as long as `epoch` is its latest.
    pub(crate) async fn drop_group(self, column: ColumnId, epoch: Epoch) -> Result<(), Error> {
        self.0.core.epochs.check(column.group(), epoch)?;
        self.raise_min_epochs([(column.group(), epoch)]).await?;
        while self.0.blocking(move |core| core.drop_some(column, epoch)).await? {}
        Ok(())
    }
}

impl Core {
    fn inventory(
        &self,
        column: ColumnId,
        mut after: Option<ChunkKey>,
        limit: usize,
    ) -> Result<InventoryPage, Error> {
        let mut holdings = Vec::new();
        // If a whole page is removed while it is being read, the caller would have no id to go on from.
        loop {
            let page = self.index.read().page(column, after, limit + 1);
            for sealed in page.iter().take(limit) {
                self.load_records_from(sealed);
                holdings.extend(self.holding(column, sealed)?);
                after = Some(sealed.key);
            }
            let more = page.len() > limit;
            if !more || !holdings.is_empty() {
                return Ok(InventoryPage { sum: None, holdings, more });
            }
        }
    }

    /// `None` if the chunk has just been removed.
    pub(super) fn holding(
        &self,
        column: ColumnId,
        sealed: &Sealed,
    ) -> Result<Option<Holding>, Error> {
        let (key, mut chunk) = (sealed.key, sealed.chunk(column));
        let owner = self.with_chunk(column, key, |sealed| {
            let bytes = self.read_record(sealed, sealed.head_length.into())?;
            let head = Head::parse(sealed, &bytes).ok_or_else(mismatch)?;
            (chunk.salt, chunk.origin) = (head.position.salt, head.position.offset);
            if !sealed.role.is_copy() {
                chunk.salt = chunk_salt(chunk.salt, sealed.role.index());
            }
            Ok(head.owner())
        })?;
        if matches!(owner, Err(Error::Missing)) {
            return Ok(None);
        }
        let damaged = owner.is_err() || self.index.read().is_damaged(column, key);
        Ok(Some(Holding { chunk: Some(chunk), owner: owner.ok(), damaged }))
    }

    fn raise_min_epochs(&self, min_epochs: &BTreeMap<GroupId, Epoch>) -> Result<(), Error> {
        self.check_writable()?;
        self.epochs.shut_out(min_epochs);
        self.edit_superblock(|next| {
            for (&group, &epoch) in min_epochs {
                next.raise_min_epoch(group, epoch);
            }
        })
    }

    pub(super) fn edit_superblock(&self, edit: impl FnOnce(&mut Superblock)) -> Result<(), Error> {
        let alone = self.alone()?;
        let current = self.superblock.lock().clone();
        let mut next = current.clone();
        edit(&mut next);
        if next != current {
            // A folder that has been emptied or put back must stay so, for the node to notice.
            if self.noting_failure(self.is_superblock_replaced(&alone))? {
                return Err(Error::Closed);
            }
            let saved = next.save(&*self.files.disk);
            *self.superblock_stamp.lock() = self.files.disk.stamp(SUPERBLOCK).ok();
            self.noting_failure(saved)?;
            *self.superblock.lock() = next;
        }
        Ok(())
    }

    /// Whoever copies an old folder over this one writes the superblock too, even if every file
    /// keeps its inode.
    pub(super) fn is_superblock_replaced(&self, _alone: &MutexGuard<'_, bool>) -> io::Result<bool> {
        let found = self.files.disk.stamp(SUPERBLOCK)?;
        Ok(*self.superblock_stamp.lock().get_or_insert(found) != found)
    }

    /// Returns whether there may be more.
    fn drop_some(&self, column: ColumnId, epoch: Epoch) -> Result<bool, Error> {
        let _alone = self.alone()?;
        let page = self.index.read().page(column, None, DROP_BATCH);
        // A later seal raises the epoch before its chunk is listed, so none of these is from one.
        self.epochs.check(column.group(), epoch)?;
        self.delete(page.iter().map(|&sealed| (column, sealed)))?;
        Ok(!page.is_empty())
    }

    /// Has `commit` put a good record in the place of a chunk's damaged one, and only then lets the
    /// damaged one go. It may be the last copy, and the error that marked it may have passed.
    pub(super) fn replace(
        &self,
        chunk: (ColumnId, ChunkKey),
        commit: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let _alone = self.alone()?;
        self.remove_empty_segments()?;
        self.kill_superseded(chunk)?;
        let damaged = self.index.read().get(chunk.0, chunk.1);
        commit()?;
        self.relapses.lock().note_mended(chunk);
        self.superseded.lock().extend(damaged.map(|damaged| (chunk, damaged)));
        // The good record is durable whatever comes of this, and a restart would choose it.
        let _ = self.kill_superseded(chunk);
        Ok(())
    }

    /// Left alone, a second record would bring its chunk back after it had been deleted.
    fn kill_superseded(&self, chunk: (ColumnId, ChunkKey)) -> Result<(), Error> {
        let Some(old) = self.superseded.lock().get(&chunk).copied() else { return Ok(()) };
        let slots = self.noting_failure(self.kill(old.file(), &[(chunk.0, old)]))?;
        self.superseded.lock().remove(&chunk);
        self.heap.release(&slots);
        Ok(())
    }

    /// Deletes those of the chunks that are here, by group and key. The caller must be [alone](Self::alone).
    pub(super) fn delete_present(
        &self,
        chunks: BTreeSet<(ColumnId, ChunkKey)>,
    ) -> Result<(), Error> {
        let find = |(column, key)| Some((column, self.index.read().get(column, key)?));
        self.delete(chunks.into_iter().filter_map(find))
    }

    fn delete(&self, chunks: impl Iterator<Item = (ColumnId, Sealed)>) -> Result<(), Error> {
        // A compaction that failed half way may have left second records of these chunks.
        self.remove_empty_segments()?;
        let mut by_segment: BTreeMap<FileId, Vec<(ColumnId, Sealed)>> = BTreeMap::new();
        for (column, sealed) in chunks {
            self.kill_superseded((column, sealed.key))?;
            by_segment.entry(sealed.file()).or_default().push((column, sealed));
        }
        for (id, mut chunks) in by_segment {
            chunks.sort_unstable_by_key(|(_, sealed)| sealed.entry);
            let slots = self.noting_failure(self.kill(id, &chunks)).inspect_err(|_| {
                // They may or may not be there after a restart, so they no longer count as copies.
                let mut index = self.index.write();
                chunks.iter().for_each(|(column, sealed)| _ = index.mark_damaged(*column, sealed));
            })?;
            for batch in chunks.chunks(INDEX_BATCH) {
                let mut index = self.index.write();
                batch.iter().for_each(|(column, sealed)| index.remove(*column, sealed.key));
            }
            self.heap.release(&slots);
            self.metrics.removed_chunks.inc_by(chunks.len() as u64);
        }
        // This gives memory back. Whether there is room for more does not matter here.
        let _ = self.charge_index();
        Ok(())
    }

    /// None if the table is damaged, for it might name another chunk's.
    pub(super) fn slots_of(&self, sealed: &Sealed) -> Vec<HeapSlot> {
        if sealed.is_small() {
            return Vec::new();
        }
        match self.read_record(sealed, record::length(sealed)) {
            Ok(bytes) if record::is_intact(sealed, &bytes) => record::slots(sealed, &bytes),
            _ => Vec::new(),
        }
    }
}

//! The store, in RocksDB.
//!
//! RocksDB's own write-ahead log is off, since the Raft log is one. Every batch also writes how far
//! the store has got, so after a crash it says where in the Raft log to go on.

use std::collections::hash_map::{Entry, HashMap};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use keelhaul_catalog::evaluate::Effect;
use keelhaul_catalog::transport::remote::protocol::{Found, Gauge, Query, Row, Span, Value};
use keelhaul_mux::{ClientStream, ServerStream};
use prost::Message;
use rocksdb::checkpoint::Checkpoint;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, Cache, DB,
    DBCompressionType, DBRawIterator, ErrorKind, LogLevel, Options, ReadOptions, ReadTier,
    SstFileWriter, WriteBatch, WriteOptions,
};

use super::store_files::StoreFiles;
use super::{Folder, transfer};
use crate::config::STORE_BUFFERS;
use crate::engine::{Database, Figures, Files, ReadError, Tier};
use crate::member::{Applied, DiskError, Store};
use crate::timers::RETRY_AFTER;

/// It sorts after the catalog's keys, all of which begin with an ASCII character.
const APPLIED_KEY: &[u8] = b"\xffapplied";

/// Ingested files fill the log and not the memtable, so the store is flushed after this much of them.
/// Otherwise the log would grow for as long as a move lasts, and a restart would replay all of it.
const FLUSH_AFTER_INGESTING: usize = 32 << 20;

/// How much memory a store may use.
#[derive(Clone, Copy)]
pub(crate) struct Memory {
    /// For blocks that were read.
    pub(crate) cache_bytes: u64,
    /// For each of its memtables.
    pub(crate) buffer_bytes: u64,
}

impl Memory {
    /// For a store that serves nobody.
    pub(crate) const UNSERVED: Self = Self { cache_bytes: 1 << 20, buffer_bytes: 16 << 20 };

    /// An exported file is one log entry on the shard that ingests it. Other commits wait behind it,
    /// and its leader holds several copies of it. Smaller files would stay as more open files.
    fn export_bytes(self) -> u64 {
        (self.buffer_bytes / 8 * 3).min(4 << 20)
    }
}

/// A shard's keys. Clones share them.
#[derive(Clone)]
pub struct RocksStore {
    db: Arc<DB>,
    options: Arc<Options>,
    memory: Memory,
    files: Arc<StoreFiles>,
    folder: Arc<Folder>,
    /// Kept up to date only in the clone that applies entries.
    applied: Applied,
    /// Likewise: the size of the files that were ingested since a flush was last asked for.
    ingested_bytes: usize,
}

impl From<rocksdb::Error> for DiskError {
    fn from(error: rocksdb::Error) -> Self {
        let message = format!("the store: {error}");
        // RocksDB passes some errors on inside others, so the text says more than the kind. A
        // damaged file's name or header shows as a missing file or a wrong argument.
        let says = |words: &[&str]| words.iter().any(|word| message.contains(word));
        let is_damage = says(&["No such file"])
            || !says(&["IO error"])
                && says(&["Corruption", "Invalid argument", "Not implemented", "NotFound"]);
        if is_damage { Self::Damaged(message) } else { Self::Failed(message) }
    }
}

impl From<rocksdb::Error> for ReadError {
    fn from(error: rocksdb::Error) -> Self {
        match error.kind() {
            ErrorKind::Incomplete => Self::NotInMemory,
            _ => Self::Disk(error.into()),
        }
    }
}

impl RocksStore {
    /// Opens the store that `folder` has in use, or makes an empty one. `is_needed` says that the
    /// log could not fill an empty one.
    pub(crate) fn open_current(
        folder: &Arc<Folder>,
        memory: Memory,
        is_needed: bool,
    ) -> Result<Self, DiskError> {
        if let Some(path) = folder.store(is_needed)? {
            return Self::open(folder, &path, options(memory), memory);
        }
        let (path, mut options) = (folder.new_store(), options(memory));
        options.create_if_missing(true);
        let store = Self::open(folder, &path, options, memory)?;
        folder.use_store(&path)?;
        Ok(store)
    }

    /// Opens a copy of another member's store, with this one's options.
    pub(crate) fn open_copy(&self, path: &Path) -> Result<Self, DiskError> {
        let mut options = Options::clone(&self.options);
        options.create_if_missing(false);
        Self::open(&self.folder, path, options, self.memory)
    }

    /// Opens one that nobody writes, and changes none of its files.
    pub(crate) fn open_to_read(folder: &Arc<Folder>, path: &Path) -> Result<Self, DiskError> {
        let (memory, options) = (Memory::UNSERVED, options(Memory::UNSERVED));
        Self::new(folder, DB::open_for_read_only(&options, path, false)?, options, memory)
    }

    fn open(
        folder: &Arc<Folder>,
        path: &Path,
        options: Options,
        memory: Memory,
    ) -> Result<Self, DiskError> {
        Self::new(folder, DB::open(&options, path)?, options, memory)
    }

    fn new(
        folder: &Arc<Folder>,
        db: DB,
        options: Options,
        memory: Memory,
    ) -> Result<Self, DiskError> {
        let db = Arc::new(db);
        let applied = read_applied(&db, ReadTier::All)?;
        Ok(Self {
            db,
            options: Arc::new(options),
            memory,
            files: Arc::default(),
            folder: folder.clone(),
            applied,
            ingested_bytes: 0,
        })
    }

    pub(crate) fn path(&self) -> PathBuf {
        self.db.path().to_owned()
    }

    fn get_with(
        &self,
        tier: Tier,
        options: &ReadOptions,
        key: &[u8],
    ) -> Result<Option<Bytes>, ReadError> {
        match self.db.get_opt(key, options)? {
            // On some of its paths, RocksDB gives an empty value for a key that *may* be on the disk.
            Some(value) if value.is_empty() && tier == Tier::Memory => Err(ReadError::NotInMemory),
            value => Ok(value.map(Bytes::from)),
        }
    }

    fn scan(&self, span: &Span, mut options: ReadOptions) -> Result<Found, ReadError> {
        let (Span { start, end, limit, max_bytes }, mut found) = (span, Found::default());
        options.set_iterate_upper_bound(APPLIED_KEY.min(end));
        // The keeper's scans pass over everything, and would push out what clients read.
        options.fill_cache(limit.is_some_and(|limit| limit < 256));
        let mut rows = self.db.raw_iterator_opt(options);
        rows.seek(start);
        match limit {
            Some(0) => {
                let bytes = self.db.get_approximate_sizes(&[rocksdb::Range::new(start, end)])[0];
                found.gauge = Some(Gauge { bytes, ..Gauge::default() }.into());
            }
            Some(limit) => found.rows = take_rows(&mut rows, *limit as usize, *max_bytes),
            None => {
                let own = self.memory.export_bytes() as u32;
                let file = self.take_file(&mut rows, max_bytes.unwrap_or(own).min(own).max(1));
                (found.file, found.max_file_bytes) = (file.map_err(ReadError::Disk)?, Some(own));
            }
        }
        rows.status()?;
        found.next = rows.key().map(Bytes::copy_from_slice);
        Ok(found)
    }

    fn take_file(&self, rows: &mut DBRawIterator<'_>, max_bytes: u32) -> Result<Bytes, DiskError> {
        if !rows.valid() {
            return Ok(Bytes::new());
        }
        let (path, mut writer) = (self.folder.scratch()?, SstFileWriter::create(&self.options));
        writer.open(&path)?;
        let max_bytes = u64::from(max_bytes);
        while let Some((key, value)) = rows.item().filter(|_| writer.file_size() < max_bytes) {
            writer.put(key, value)?;
            rows.next();
        }
        writer.finish()?;
        take(&path)
    }

    /// Adds the keys of a table file, and takes the file.
    fn ingest(&self, path: &Path) -> Result<(), DiskError> {
        let mut options = rocksdb::IngestExternalFileOptions::default();
        options.set_move_files(true);
        Ok(self.db.ingest_external_file_opts(&options, vec![path])?)
    }

    /// Makes a copy of the store at `path`. Its table files are hard links, so this is quick.
    pub(crate) fn checkpoint(&self, path: &Path) -> Result<(), DiskError> {
        Ok(Checkpoint::new(&self.db)?.create_checkpoint(path)?)
    }

    /// Puts all that has been applied into the store's files.
    pub(crate) fn flush(&self) -> Result<(), DiskError> {
        Ok(self.db.flush()?)
    }

    /// The index of the last entry whose effects are in the store's files.
    pub(crate) fn flushed(&self) -> Result<u64, DiskError> {
        Ok(read_applied(&self.db, ReadTier::Persisted)?.position.index)
    }

    pub(crate) fn has_no_key_but(&self, own: &[u8]) -> Result<bool, DiskError> {
        let mut rows = self.db.iterator(rocksdb::IteratorMode::Start);
        let other =
            rows.find(|row| !row.as_ref().is_ok_and(|it| [own, APPLIED_KEY].contains(&&*it.0)));
        Ok(other.transpose()?.is_none())
    }

    /// Adds `rows`, which must be in order, as one table file and not through the log. It is for
    /// filling the store of a member that has never run, so that a large shard can be measured.
    pub fn load(&self, rows: impl IntoIterator<Item = (Bytes, Bytes)>) -> Result<(), DiskError> {
        self.ingest(&write_table(&self.folder, &self.options, rows)?)
    }

    /// A table file of `rows`, which must be in order.
    pub(crate) fn table(folder: &Folder, rows: Vec<(Bytes, Bytes)>) -> Result<Bytes, DiskError> {
        take(&write_table(folder, &options(Memory::UNSERVED), rows)?)
    }

    /// The memory in which its files' blocks are kept, in the cache or outside it.
    #[cfg(test)]
    pub(super) fn reading_bytes(&self) -> u64 {
        let figure = |name| self.db.property_int_value(name).ok().flatten().unwrap_or(0);
        figure("rocksdb.block-cache-usage") + figure("rocksdb.estimate-table-readers-mem")
    }

    fn write(&self, batch: WriteBatch) -> Result<(), DiskError> {
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        Ok(self.db.write_opt(batch, &options)?)
    }
}

impl Files for RocksStore {
    fn check_names(&self) -> Result<(), DiskError> {
        self.files.check_names(&self.db)
    }

    fn paths(&self) -> Result<Vec<PathBuf>, DiskError> {
        self.files.paths(&self.db)
    }

    fn verify_file(&self, path: &Path) -> Result<(), DiskError> {
        self.files.verify(path)
    }
}

impl Database for RocksStore {
    fn get_from(&self, tier: Tier, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.get_with(tier, &tier.options(), key)
    }

    fn query(&self, tier: Tier, queries: &[Query]) -> Result<Vec<Found>, ReadError> {
        let snapshot = self.db.snapshot();
        let options = || {
            let mut options = tier.options();
            options.set_snapshot(&snapshot);
            options
        };
        // A get's incidental keys are those of its range, which most of a batch shares.
        let (for_keys, mut known) = (options(), HashMap::<&[u8], Value>::new());
        let read = |key: &[u8]| self.get_with(tier, &for_keys, key).map(|bytes| Value { bytes });
        let mut found = Vec::with_capacity(queries.len());
        for query in queries {
            let mut values = Vec::with_capacity(query.keys.len());
            for (place, key) in query.keys.iter().enumerate() {
                values.push(match query.is_incidental(place).then(|| known.entry(key)) {
                    Some(Entry::Occupied(entry)) => entry.get().clone(),
                    Some(Entry::Vacant(entry)) => entry.insert(read(key)?).clone(),
                    None => read(key)?,
                });
            }
            found.push(Found { values, ..query.rows(|span| self.scan(span, options()))? });
        }
        Ok(found)
    }

    fn can_ingest(&self, file: &[u8]) -> Result<bool, DiskError> {
        // RocksDB's C interface can read a table only as part of a database.
        let (path, table) = (self.folder.scratch()?, self.folder.scratch()?);
        let mut options = Options::clone(&self.options);
        options.create_if_missing(true);
        let result = Self::open(&self.folder, &path, options, self.memory).and_then(|trial| {
            std::fs::write(&table, file)?;
            trial.ingest(&table)?;
            trial.verify(b"", None)
        });
        // The next start removes whatever is left.
        let _ = (std::fs::remove_dir_all(path), std::fs::remove_file(table));
        match result {
            Err(DiskError::Damaged(_)) => Ok(false),
            result => result.map(|()| true),
        }
    }

    fn figures(&self) -> Result<Figures, DiskError> {
        let figure = |name| self.db.property_int_value(name).ok().flatten().unwrap_or(0);
        Ok(Figures {
            flushed: self.flushed()?,
            bytes: figure("rocksdb.live-sst-files-size")
                + figure("rocksdb.cur-size-all-mem-tables"),
            keys: figure("rocksdb.estimate-num-keys"),
            compaction_backlog_bytes: figure("rocksdb.estimate-pending-compaction-bytes"),
        })
    }

    fn boundaries(&self) -> Result<Vec<Vec<u8>>, DiskError> {
        let starts = self.db.live_files()?.into_iter().filter_map(|file| file.start_key);
        let mut keys: Vec<_> = starts.chain([Vec::new()]).collect();
        keys.sort_unstable();
        keys.dedup();
        Ok(keys)
    }

    fn verify(&self, start: &[u8], end: Option<&[u8]>) -> Result<(), DiskError> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        options.set_readahead_size(1 << 20);
        end.into_iter().for_each(|end| options.set_iterate_upper_bound(end));
        let mut rows = self.db.raw_iterator_opt(options);
        rows.seek(start);
        while rows.valid() {
            rows.next();
        }
        Ok(rows.status()?)
    }

    fn compact(&self, start: &[u8], end: Option<&[u8]>) {
        self.db.compact_range(Some(start), end);
    }

    fn fork(&self) -> Result<Self, DiskError> {
        let path = self.folder.scratch()?;
        self.checkpoint(&path)?;
        self.open_copy(&path)
    }

    fn delete(self) {
        let (path, mut db) = (self.path(), self.db);
        while let Err(shared) = Arc::try_unwrap(db) {
            std::thread::sleep(RETRY_AFTER / 2);
            db = shared;
        }
        // The next start removes whatever is left.
        let _ = std::fs::remove_dir_all(path);
    }

    async fn send_copy(&self, stream: &ServerStream, bytes_per_second: u64) -> io::Result<()> {
        transfer::send(self.clone(), self.folder.scratch()?, stream, bytes_per_second).await
    }

    async fn receive_copy(&self, stream: ClientStream) -> io::Result<Self> {
        transfer::receive(self.clone(), self.folder.new_store(), stream).await
    }
}

impl Store for RocksStore {
    fn applied(&self) -> Applied {
        self.applied
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(self.db.get(key)?.map(Bytes::from))
    }

    fn apply(&mut self, effects: Vec<Effect>, applied: Applied) -> Result<(), DiskError> {
        let mut batch = WriteBatch::default();
        for effect in effects {
            match effect {
                Effect::Put(key, value) => batch.put(key, value),
                Effect::Delete(key) => batch.delete(key),
                Effect::DeleteSpan(start, end) if start < end => batch.delete_range(start, end),
                Effect::DeleteSpan(..) => {}
                // A crash can leave the store with effects beyond its `applied`. They are all
                // applied again in order, and nothing is read from it until they have been.
                Effect::Ingest(file) if !file.is_empty() => {
                    self.write(std::mem::take(&mut batch))?;
                    let path = self.folder.scratch()?;
                    self.ingested_bytes += file.len();
                    std::fs::write(&path, file)?;
                    self.ingest(&path)?;
                }
                Effect::Ingest(_) => {}
            }
        }
        batch.put(APPLIED_KEY, applied.encode_to_vec());
        self.write(batch)?;
        self.applied = applied;
        if self.ingested_bytes >= FLUSH_AFTER_INGESTING {
            let mut options = rocksdb::FlushOptions::default();
            options.set_wait(false);
            self.db.flush_opt(&options)?;
            self.ingested_bytes = 0;
        }
        Ok(())
    }
}

impl Tier {
    fn options(self) -> ReadOptions {
        let mut options = ReadOptions::default();
        if self == Self::Memory {
            options.set_read_tier(ReadTier::BlockCache);
        }
        options
    }
}

fn write_table(
    folder: &Folder,
    options: &Options,
    rows: impl IntoIterator<Item = (Bytes, Bytes)>,
) -> Result<PathBuf, DiskError> {
    let (path, mut writer) = (folder.scratch()?, SstFileWriter::create(options));
    writer.open(&path)?;
    rows.into_iter().try_for_each(|(key, value)| writer.put(key, value))?;
    writer.finish()?;
    Ok(path)
}

/// Reads a scratch file, and removes it.
fn take(path: &Path) -> Result<Bytes, DiskError> {
    let file = std::fs::read(path)?;
    std::fs::remove_file(path)?;
    Ok(file.into())
}

fn take_rows(rows: &mut DBRawIterator<'_>, limit: usize, max_bytes: Option<u32>) -> Vec<Row> {
    let max_bytes = max_bytes.map_or(usize::MAX, |it| it as usize);
    let (mut taken, mut bytes) = (Vec::new(), 0);
    while let Some((key, value)) = rows.item().filter(|_| taken.len() < limit && bytes < max_bytes)
    {
        bytes += key.len() + value.len();
        taken.push(Row { key: Bytes::copy_from_slice(key), value: Bytes::copy_from_slice(value) });
        rows.next();
    }
    taken
}

fn read_applied(db: &DB, tier: ReadTier) -> Result<Applied, DiskError> {
    let mut options = ReadOptions::default();
    options.set_read_tier(tier);
    Applied::decode(&*db.get_opt(APPLIED_KEY, &options)?.unwrap_or_default())
        .map_err(|error| DiskError::Damaged(format!("the store's place in the log: {error}")))
}

fn options(memory: Memory) -> Options {
    let mut tables = BlockBasedOptions::default();
    tables.set_block_cache(&Cache::new_lru_cache(memory.cache_bytes as usize));
    tables.set_block_size(8 << 10);
    // Indexes and filters grow with the store, so they are in the cache too (P5.l), in parts that
    // are cheap to read again. A file's list of parts stays there. So do the index and filter of an
    // older file that has no parts, which would be read whole for every key.
    tables.set_cache_index_and_filter_blocks(true);
    tables.set_cache_index_and_filter_blocks_with_high_priority(true);
    tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    tables.set_partition_filters(true);
    tables.set_top_level_index_pinning_tier(BlockBasedTablePinningTier::All);
    tables.set_unpartitioned_pinning_tier(BlockBasedTablePinningTier::All);
    // A commit looks for several keys that are nearly always absent. Ribbon filters take less
    // memory than Bloom filters and more time to build, so they are for the files that last.
    tables.set_hybrid_ribbon_filter(10.0, 3);

    let mut options = Options::default();
    options.set_block_based_table_factory(&tables);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_write_buffer_size(memory.buffer_bytes as usize);
    options.set_max_write_buffer_number(STORE_BUFFERS.into());
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.05);
    options.set_allow_concurrent_memtable_write(false);
    options.set_max_bytes_for_level_base(8 * memory.buffer_bytes);
    options.set_max_background_jobs(4);
    // More would open a large store sooner. But RocksDB starts them with a lock held, and then waits
    // for that lock for ever if the first cannot be started.
    options.set_max_file_opening_threads(1);
    // Dirty pages go to the disk a little at a time, so that no sync of the log waits behind many.
    options.set_bytes_per_sync(1 << 20);
    // Garbage notes and receipts are deleted in masses, and a scan must step over each deleted key.
    options.add_compact_on_deletion_collector_factory(16_384, 8192, 0.5);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_manifest_file_size(4 << 20);
    options
}

//! The disk engine: sealed chunks, kept safe through crashes and given back when deleted.
//!
//! A data folder holds a [`superblock`], the catalog's [`notes`] and [`archive`], and four kinds of numbered file:
//!
//! | | holds | written by | space comes back by |
//! |---|---|---|---|
//! | `.small` | [`record`]s with the chunk inside, up to 256 KiB | its own [`commit_queue`] | compaction |
//! | `.large` | records that list heap slots | its own commit queue | compaction |
//! | `.heap` | bare blocks of open and large chunks | the [`appender`] | punching holes |
//! | `.summary` | what a restart needs of one `.large` file | [`summaries`] | going with that file |
//!
//! The first two are [`segment`]s, whose tables are all that a restart needs to rebuild the
//! [`index`]. A chunk is sealed exactly when a live entry for it is durable in one of them.
//!
//! A chunk may be a whole copy, or a [`piece`] of a coded one.
//!
//! The store's memory is bounded term by term. The [`write_buffers`], and the [index](index_memory) at
//! about 28 bytes for each sealed chunk, are charged to the node's budget, and may have half of it or more between
//! them. Then there are 16 bytes for each block of an open chunk, and a bit for each heap slot. One
//! batch of each commit queue is dirty in the page cache.

mod appender;
mod archive;
mod blocking_pool;
mod chunk;
mod commit_queue;
mod contents;
mod damage;
mod epochs;
mod error;
mod files;
mod heap;
mod holes;
mod index;
mod index_memory;
mod live;
mod metrics;
mod note_keeping;
mod note_saver;
mod notes;
mod open;
mod packed;
mod piece;
mod piece_role;
mod read;
mod read_back;
mod readers;
mod recent_reads;
mod reclaim;
mod record;
mod recover;
mod relapses;
mod removals;
mod run;
mod salvage;
mod scrub;
mod sealed;
mod segment;
mod shared;
mod slot_set;
mod small_traffic;
mod sorted_index;
mod space;
mod successions;
mod summaries;
mod summary;
mod superblock;
mod tampering;
mod tenure;
#[cfg(test)]
mod tests;
mod upkeep;
mod witnesses;
mod write;
mod write_buffers;

#[cfg(fuzzing)]
pub use segment::fuzzing::disk as fuzz_disk;
#[cfg(fuzzing)]
pub use summary::fuzz as fuzz_summary;

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;

use keelhaul_model::cluster::ClusterMap;
use keelhaul_mux::Budget;
use keelhaul_queue::FairQueue;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::timeout;

use self::appender::Appender;
use self::blocking_pool::BlockingPool;
pub(crate) use self::chunk::{Blocks, ChunkKey, Label, block_count, verify};
use self::commit_queue::CommitQueue;
use self::epochs::Epochs;
pub(crate) use self::error::Error;
pub use self::error::OpenError;
pub(crate) use self::files::is_data_file;
use self::files::{FileId, Files, Kind};
use self::heap::Heap;
use self::index_memory::IndexMemory;
use self::metrics::Metrics;
use self::note_saver::NoteSaver;
use self::notes::Notes;
pub(crate) use self::open::Draft;
use self::open::OpenChunks;
pub(crate) use self::read::{Buffer, Filled};
use self::readers::Readers;
use self::shared::Core;
pub use self::shared::Tuning;
use self::small_traffic::SmallTraffic;
use self::space::Space;
pub(crate) use self::superblock::NAME as SUPERBLOCK;
use self::superblock::Superblock;
pub(crate) use self::write::Staged;
use self::write_buffers::WriteBuffers;
use crate::disk::{Activity, Disk, Mode, ReadOnlyDisk, TimedDisk};
use crate::timers::HUNG_AFTER;

/// How many of the keeper's requests and background steps may have a thread at once.
const UPKEEP_THREADS: u32 = 16;
const INVENTORY_THREADS: u32 = 16;
const STATUS_THREADS: u32 = 4;

/// Whose store it is, and how much it may hold.
pub(crate) struct Options<'a> {
    pub(crate) cluster_id: &'a str,
    pub(crate) node_name: &'a str,
    pub(crate) generation: u64,
    pub(crate) capacity_bytes: u64,
    pub(crate) budget: &'a Budget,
    pub(crate) tuning: Tuning,
}

/// One node's chunks.
pub(crate) struct Store {
    core: Arc<Core>,
    small_commits: Arc<CommitQueue>,
    large_commits: Arc<CommitQueue>,
    appender: Arc<Appender>,
    readers: Readers,
    /// Bytes of small chunks that are arriving with their seals.
    staging: FairQueue,
    /// Bytes of small chunks that are being copied from the heap. This one is waited for, so it is
    /// kept apart from `staging`, whose holders wait for the network.
    gathering: FairQueue,
    upkeep_blocking_pool: BlockingPool,
    /// Inventories only read. They must not wait behind syncs, so that a disk whose syncs hang can still
    /// be copied from.
    inventory_blocking_pool: BlockingPool,
    /// For the keeper's questions, which need no disk. Behind upkeep, a busy node would seem dead.
    status_blocking_pool: BlockingPool,
    note_saver: Arc<NoteSaver>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Store {
    #[cfg(test)]
    fn open(disk: Arc<dyn Disk>, options: &Options<'_>) -> Result<Self, OpenError> {
        Self::open_timed(&Arc::new(TimedDisk::new(disk)), options)
    }

    /// Formats or recovers a folder. This blocks.
    ///
    /// A disk that takes no writes may have the last copy of a chunk, so it is opened to be read.
    pub(crate) fn open_timed(
        timed: &Arc<TimedDisk>,
        options: &Options<'_>,
    ) -> Result<Self, OpenError> {
        let open = |disk: Arc<dyn Disk>, access| {
            patiently(|is_last| Self::try_open(timed, Arc::clone(&disk), access, options, is_last))
        };
        match open(timed.clone(), Mode::Existing) {
            Err(OpenError::Io(error)) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                tracing::error!(
                    "the disk is read-only, so this node only reads until it is restarted"
                );
                open(Arc::new(ReadOnlyDisk(timed.clone())), Mode::ReadOnly)
            }
            opened => opened,
        }
    }

    /// What cannot be read is written off only in the last attempt.
    fn try_open(
        timed_disk: &Arc<TimedDisk>,
        disk: Arc<dyn Disk>,
        access: Mode,
        options: &Options<'_>,
        is_last: bool,
    ) -> Result<Self, OpenError> {
        let mut files: Vec<_> =
            disk.names()?.iter().filter_map(|name| FileId::parse(name)).collect();
        // That is the order in which they were made, and so about that of their inodes on the disk.
        files.sort_unstable();
        let mut superblock =
            Superblock::claim(&*disk, access, options.cluster_id, options.node_name)?;
        superblock.enter(&*disk, options.generation);
        let write_buffers = WriteBuffers::set_aside(options.budget)?;
        let core = Arc::new(Core {
            tuning: options.tuning,
            disk_id: superblock.disk_id,
            access,
            epochs: Arc::new(Epochs::new(&superblock.min_epochs())),
            notes: Notes::load(
                &*disk,
                superblock.seal_of_notes(),
                superblock.tenure.unwrap_or_default().generation,
            ),
            has_successions: (!successions::files(&*disk)?.is_empty()).into(),
            has_forgotten_damage: superblock.has_unlisted_damage.into(),
            scrub_place: Mutex::new(superblock.scrub_place),
            scrubbed_ms: Mutex::new(superblock.scrubbed_ms),
            is_spinning: false.into(),
            revoked_in: 0.into(),
            superblock: Mutex::new(superblock),
            superblock_stamp: Mutex::new(Some(disk.stamp(SUPERBLOCK)?)),
            files: Files::new(disk, &files)?,
            timed_disk: Arc::clone(timed_disk),
            space: Space::new(options.capacity_bytes),
            index: RwLock::default(),
            index_memory: IndexMemory::new(options.budget, &write_buffers),
            write_buffers,
            damage_found: Notify::new(),
            superseded: Mutex::default(),
            read_backs: Mutex::default(),
            relapses: Mutex::default(),
            witnesses: Mutex::default(),
            heap: Heap::default(),
            open: OpenChunks::new(options.budget)?,
            upkeep: Mutex::new(true),
            removals: Default::default(),
            failed_at: Mutex::default(),
            small_traffic: SmallTraffic::default(),
            metrics: Metrics::default(),
        });
        recover::recover(&core, &files, is_last)?;
        core.check_known_damage()?;
        // What is there may be the last copies, so it is kept in any case.
        if let Err(error) = core.charge_index() {
            tracing::error!(%error, "this node takes no new chunks");
        }
        Self::start_threads(core)
    }

    fn start_threads(core: Arc<Core>) -> Result<Self, OpenError> {
        let (small_commits, small_thread) = CommitQueue::start(&core, Kind::Small)?;
        let (large_commits, large_thread) =
            CommitQueue::start(&core, Kind::Large).inspect_err(|_| small_commits.close())?;
        let (appender, heap_thread) = Appender::start(&core).inspect_err(|_| {
            small_commits.close();
            large_commits.close();
        })?;
        let (note_saver, notes_thread) = NoteSaver::start(&core).inspect_err(|_| {
            small_commits.close();
            large_commits.close();
            appender.close();
        })?;
        Ok(Self {
            readers: Readers::new(core.metrics.cache_misses.clone(), core.small_traffic.clone()),
            staging: FairQueue::new([core.write_buffers.staging_bytes]),
            gathering: FairQueue::new([core.write_buffers.gathering_bytes]),
            core,
            small_commits,
            large_commits,
            appender,
            upkeep_blocking_pool: BlockingPool::new(UPKEEP_THREADS),
            inventory_blocking_pool: BlockingPool::new(INVENTORY_THREADS),
            status_blocking_pool: BlockingPool::new(STATUS_THREADS),
            note_saver,
            threads: Mutex::new(vec![small_thread, large_thread, heap_thread, notes_thread]),
        })
    }

    /// Takes the groups' epochs from a map, and the disk's class. No seal is accepted before the first.
    pub(crate) fn learn(&self, map: &ClusterMap) {
        self.core.epochs.learn(map);
        let name = self.core.superblock.lock().node_name.clone();
        let is_spinning = map.storage_nodes.iter().any(|node| node.spinning && node.name == name);
        self.core.is_spinning.store(is_spinning, Ordering::Relaxed);
        self.core.revoked_in.store(map.policy.revoked_in, Ordering::Relaxed);
    }

    /// Tells a gateway that has lost the root shard whether it has missed a revocation.
    pub(crate) fn revoked_in(&self) -> u64 {
        self.core.revoked_in.load(Ordering::Relaxed)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.core.space.is_full()
    }

    pub(crate) fn disk_activity(&self) -> Activity {
        self.core.timed_disk.activity()
    }

    /// Whether small requests have lately had to wait for the device.
    pub(crate) fn has_small_traffic(&self) -> bool {
        self.core.small_traffic.is_present()
    }

    pub(crate) fn is_spinning(&self) -> bool {
        self.core.is_spinning()
    }

    pub(crate) fn metrics(&self) -> &Metrics {
        &self.core.metrics
    }

    /// Blocks until nothing is writing to the folder, and nothing will.
    pub(crate) fn close(&self) {
        self.appender.close();
        self.small_commits.close();
        self.large_commits.close();
        *self.core.upkeep.lock() = false;
        self.note_saver.close();
        self.core.notes.close();
        for thread in std::mem::take(&mut *self.threads.lock()) {
            // A commit queue's thread also runs requests, and one of those may drop the store.
            if thread.thread().id() != std::thread::current().id() {
                let _ = thread.join();
            }
        }
    }

    /// Runs `work` on another thread, to its end even if the caller gives up.
    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Arc<Core>) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let core = Arc::clone(&self.core);
        if core.is_hung() {
            return Err(Error::Hung);
        }
        self.upkeep_blocking_pool.run(move || work(&core)).await.unwrap_or(Err(Error::Closed))
    }

    /// Gives `work` up once the disk is known to hang, so that the keeper can go on without this node.
    pub(crate) async fn unless_hung<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let mut work = pin!(work);
        loop {
            match timeout(HUNG_AFTER / 10, &mut work).await {
                Ok(done) => return Ok(done),
                Err(_) if self.core.is_hung() => return Err(Error::Hung),
                Err(_) => {}
            }
        }
    }
}

/// Makes an attempt to open a data folder, and two more if the system fails it, since a single error
/// says little. Each attempt is told whether it is the last.
pub(crate) fn patiently<T>(
    mut attempt: impl FnMut(bool) -> Result<T, OpenError>,
) -> Result<T, OpenError> {
    for _ in 0..2 {
        match attempt(false) {
            Err(OpenError::Io(error)) => tracing::warn!(%error, "trying the data folder again"),
            outcome => return outcome,
        }
    }
    attempt(true)
}

impl Drop for Store {
    fn drop(&mut self) {
        self.close();
    }
}

//! What all parts of the store, and its threads, work on.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use keelhaul_model::{ColumnId, Epoch};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tokio::sync::{Notify, oneshot};

use super::chunk::ChunkKey;
use super::epochs::Epochs;
use super::error::Error;
use super::files::{FileId, Files, Kind};
use super::heap::{self, Heap};
use super::index::{Index, SegmentUse};
use super::index_memory::IndexMemory;
use super::metrics::Metrics;
use super::notes::Notes;
use super::open::OpenChunks;
use super::relapses::Relapses;
use super::sealed::Sealed;
use super::small_traffic::SmallTraffic;
use super::space::Space;
use super::superblock::{ScrubPlace, Superblock};
use super::witnesses::Witnesses;
use super::write_buffers::WriteBuffers;
use crate::disk::{Mode, Stamp, TimedDisk};
use crate::timers::HUNG_AFTER;

/// Choices that do not affect the format. Tests shrink the sizes, to reach every boundary soon.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How many blocks a heap file takes.
    pub heap_file_slots: u32,
    /// The size of a commit queue's first segment. Each next one is twice as large.
    pub first_segment_bytes: u64,
    /// The size at which they stop growing.
    pub max_segment_bytes: u64,
    /// Garbage that is let lie however little is live, in the heap and in segments each.
    pub garbage_slack_bytes: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heap_file_slots: heap::FILE_SLOTS,
            first_segment_bytes: 1 << 20,
            max_segment_bytes: 32 << 20,
            garbage_slack_bytes: 24 << 20,
        }
    }
}

/// The state that the store's threads share. Only `upkeep` is ever held across I/O.
pub(super) struct Core {
    pub(super) tuning: Tuning,
    pub(super) disk_id: u64,
    /// How the files that were there at the start are opened: [`Mode::ReadOnly`] if the disk took no
    /// writes then.
    pub(super) access: Mode,
    pub(super) superblock: Mutex<Superblock>,
    /// Of the superblock's file, as this process left it. It is unknown after a save has failed.
    pub(super) superblock_stamp: Mutex<Option<Stamp>>,
    pub(super) notes: Notes,
    pub(super) files: Files,
    pub(super) timed_disk: Arc<TimedDisk>,
    pub(super) space: Space,
    pub(super) index: RwLock<Index>,
    pub(super) index_memory: IndexMemory,
    pub(super) write_buffers: WriteBuffers,
    /// Told when a chunk is marked as damaged.
    pub(super) damage_found: Notify,
    /// An earlier process knew of more [damage](super::damage) than it could list, and no scrub has ended since.
    pub(super) has_forgotten_damage: AtomicBool,
    /// The damaged records that have been replaced, and whose entries could not yet be killed.
    pub(super) superseded: Mutex<BTreeMap<(ColumnId, ChunkKey), Sealed>>,
    /// How far the scrubber's pass has got, if one is under way.
    pub(super) scrub_place: Mutex<Option<ScrubPlace>>,
    /// As in the superblock, which gets it a little later.
    pub(super) scrubbed_ms: Mutex<u64>,
    /// As in its status.
    pub(super) has_successions: AtomicBool,
    pub(super) read_backs: Mutex<BTreeMap<ColumnId, ReadBack>>,
    pub(super) relapses: Mutex<Relapses>,
    /// The cluster map says that each seek is dear.
    pub(super) is_spinning: AtomicBool,
    /// That of the latest map's policy.
    pub(super) revoked_in: std::sync::atomic::AtomicU64,
    pub(super) witnesses: Mutex<Witnesses>,
    pub(super) heap: Heap,
    pub(super) open: OpenChunks,
    pub(super) epochs: Arc<Epochs>,
    /// Held to delete, move or raise an epoch, so that none of them meets another half way. It holds
    /// whether they are still allowed.
    pub(super) upkeep: Mutex<bool>,
    pub(super) removals: Removals,
    pub(super) failed_at: Mutex<Option<Instant>>,
    pub(super) small_traffic: SmallTraffic,
    pub(super) metrics: Metrics,
}

/// How far a column has been [read back](super::read_back).
#[derive(Clone, Copy, Default)]
pub(super) struct ReadBack {
    pub(super) epoch: Epoch,
    /// The last chunk that has been read.
    pub(super) read: Option<ChunkKey>,
    /// No chunk beyond this was there at the start.
    pub(super) last: Option<ChunkKey>,
}

/// As long as its callers make it: each is a request that holds a stream.
pub(super) type Removals = Mutex<VecDeque<Removal>>;

pub(super) struct Removal {
    pub(super) column: ColumnId,
    pub(super) keys: Vec<ChunkKey>,
    pub(super) done: oneshot::Sender<Result<(), Error>>,
}

impl Core {
    pub(super) fn alone(&self) -> Result<MutexGuard<'_, bool>, Error> {
        Some(self.upkeep.lock()).filter(|is_allowed| **is_allowed).ok_or(Error::Closed)
    }

    /// Fails unless the index may take another chunk.
    pub(super) fn charge_index(&self) -> Result<(), Error> {
        let bytes = self.index.read().bytes();
        self.index_memory.follow(bytes)
    }

    pub(super) fn edit_usage<T>(&self, id: FileId, edit: impl FnOnce(&mut SegmentUse) -> T) -> T {
        edit(self.index.write().segments.entry(id).or_default())
    }

    pub(super) fn is_spinning(&self) -> bool {
        self.is_spinning.load(Ordering::Relaxed)
    }

    pub(super) fn is_read_only(&self) -> bool {
        self.access == Mode::ReadOnly
    }

    /// Guards the answers that vouch for the disk, even where they would need no write.
    pub(super) fn check_writable(&self) -> Result<(), Error> {
        if self.is_read_only() { Err(Error::ReadOnly) } else { Ok(()) }
    }

    pub(super) fn is_hung(&self) -> bool {
        self.timed_disk.longest_wait() >= HUNG_AFTER
    }

    /// A small disk gets small segments, since the unused end of one is lost to the others.
    pub(super) fn max_segment_bytes(&self, kind: Kind) -> u64 {
        let Tuning { first_segment_bytes, max_segment_bytes, .. } = self.tuning;
        // A start seeks to each large segment's summary, which is slow on a disk that holds terabytes.
        let is_doubled = kind == Kind::Large && self.space.used() > max_segment_bytes << 12;
        (self.space.limit() / 32)
            .clamp(first_segment_bytes, max_segment_bytes << u32::from(is_doubled))
    }

    /// Lets a failure to write show in the node's health.
    pub(super) fn note_failure(&self, error: &Error) {
        if matches!(error, Error::Full) {
            self.space.note_refusal();
        } else if let Error::Busy(reason) = error {
            tracing::warn!(reason, "cannot write to the disk just now");
        } else {
            tracing::error!(%error, "cannot write to the disk");
            self.metrics.disk_failures.inc();
            *self.failed_at.lock() = Some(Instant::now());
        }
    }

    pub(super) fn noting_failure<T>(&self, outcome: io::Result<T>) -> Result<T, Error> {
        outcome.map_err(Error::from).inspect_err(|error| self.note_failure(error))
    }
}

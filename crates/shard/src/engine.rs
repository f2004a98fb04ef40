//! What a member needs of its disk. `disk` provides it with raft-engine and RocksDB, and the simulator
//! in memory.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
pub use keelhaul_catalog::transport::recovery::Tenure;
use keelhaul_catalog::transport::remote::protocol::{Found, Query};
use keelhaul_model::note::KeptNote;
use keelhaul_mux::{ClientStream, ServerStream};

use crate::member::{DiskError, LogReader, LogWrite, Store, StoredLog};
use crate::{Config, Error};

/// A member's data folder. Its methods may block.
pub trait Engine: Send + Sync + 'static {
    /// Its Raft log.
    type Log: Log;
    /// Its store.
    type Database: Database;

    /// Opens both. They keep a reference to the engine until their files are closed.
    fn open_files(self: &Arc<Self>, config: &Config) -> Result<(Self::Log, Self::Database), Error>;

    /// All that have been kept. They outlast a log or a store that is damaged.
    fn marks(&self) -> io::Result<Marks>;

    /// Makes `marks` durable.
    fn keep_marks(&self, marks: &Marks) -> io::Result<()>;

    /// The generation that its files belong to. It stays when they are set aside.
    fn tenure(&self) -> io::Result<Tenure>;

    /// Makes that durable.
    fn keep_tenure(&self, tenure: Tenure) -> io::Result<()>;

    /// The [floor](keelhaul_model::level::floor) that the folder has recorded, or 0.
    fn floor(&self) -> io::Result<u32>;

    /// Raises it, durably.
    fn keep_floor(&self, floor: u32) -> io::Result<()>;

    /// Makes a [copy](Database::receive_copy) the store that is opened from now on.
    fn adopt(&self, copy: &Self::Database) -> io::Result<()>;

    /// Whether the folder, or the log or the store that is open, has been removed or replaced. Such
    /// files can still be written and synced, but no later start would find them.
    fn is_gone(&self) -> bool;

    /// Leaves the member with an empty disk, and keeps the damaged files for an operator.
    fn set_aside(&self) -> io::Result<()>;

    /// The same for files that are [sound](DiskError::OtherCreation). Only an operator removes those.
    fn set_aside_for_good(&self) -> io::Result<()>;

    /// Keeps `store` as it is now under `number`, durably, whatever becomes of the member's own files. Only an
    /// operator removes it.
    fn keep_salvage(&self, store: &Self::Database, number: u64) -> Result<(), DiskError>;

    /// Opens such a store to be read, unless it is not here. Several readers may have it open.
    fn salvage(self: &Arc<Self>, number: u64) -> Result<Option<Self::Database>, DiskError>;

    /// A file of `rows`, which are in order, that any member can ingest.
    fn table(&self, rows: Vec<(Bytes, Bytes)>) -> Result<Bytes, DiskError>;

    /// Gives the only member of a shard an empty log, and keeps the damaged one for an operator.
    /// `store` must have applied every write that was answered.
    fn renew_log(
        self: &Arc<Self>,
        config: &Config,
        store: &Self::Database,
    ) -> Result<(), DiskError>;

    /// Removes the files that were set aside.
    fn remove_damaged(&self) -> io::Result<()>;

    /// Whether an operator has said to stop waiting for the other members. It counts once.
    fn take_override(&self) -> bool;

    /// The room that is left on the disk.
    fn free_bytes(&self) -> io::Result<u64>;
}

/// The files of a log or a store that is open. A member can go on for days without those that its
/// next start will need, so it looks at them meanwhile. The defaults are for what has no files.
pub trait Files: Clone + Send + Sync + 'static {
    /// Fails if one of them has been removed or replaced.
    fn check_names(&self) -> Result<(), DiskError> {
        Ok(())
    }

    /// Where they are just now.
    fn paths(&self) -> Result<Vec<PathBuf>, DiskError> {
        Ok(Vec::new())
    }

    /// Reads one from the disk, past every cache, and fails if it is not as it was written.
    fn verify_file(&self, _path: &Path) -> Result<(), DiskError> {
        Ok(())
    }
}

/// A durable Raft log. Clones share it.
pub trait Log: LogReader + Files {
    /// What it held when it was opened.
    fn stored(&self) -> Result<StoredLog, DiskError>;

    /// Makes `writes` durable together, with one sync.
    fn write(&self, writes: &[LogWrite]) -> Result<(), DiskError>;

    /// How many writes it has synced in all its life.
    fn count(&self) -> u64;

    /// Those that it keeps for other shards.
    fn notes(&self) -> Vec<KeptNote>;

    /// Replaces them all, durably.
    fn keep_notes(&self, notes: Vec<KeptNote>) -> Result<(), DiskError>;

    /// Frees the files that hold only trimmed entries.
    fn recycle(&self) -> Result<(), DiskError>;

    /// The size of its files.
    fn bytes(&self) -> u64;
}

/// A [`Store`] that many threads read while the member writes it. Clones share the keys.
pub trait Database: Store + Files {
    /// The value of `key`.
    fn get_from(&self, tier: Tier, key: &[u8]) -> Result<Option<Bytes>, ReadError>;

    /// Answers `queries` as of one instant.
    fn query(&self, tier: Tier, queries: &[Query]) -> Result<Vec<Found>, ReadError>;

    /// Whether `file` is a table that can be ingested and then read. Every member would take one
    /// that is not for damage to its own disk, so such a file must never enter the log.
    fn can_ingest(&self, file: &[u8]) -> Result<bool, DiskError>;

    /// How it stands.
    fn figures(&self) -> Result<Figures, DiskError>;

    /// Keys that divide the store into parts of about one file each, from the empty key on.
    fn boundaries(&self) -> Result<Vec<Vec<u8>>, DiskError>;

    /// Reads every block that holds a key from `start` up to `end`, which verifies its checksum.
    fn verify(&self, start: &[u8], end: Option<&[u8]>) -> Result<(), DiskError>;

    /// Frees the room of the keys from `start` up to `end` that have been removed or replaced.
    fn compact(&self, _start: &[u8], _end: Option<&[u8]>) {}

    /// A second store with the keys that this one has now. No start would open it.
    fn fork(&self) -> Result<Self, DiskError>;

    /// Closes the store and deletes its files, once its readers have ended. It blocks until then.
    fn delete(self);

    /// Sends all of the store as the body of `stream`.
    fn send_copy(
        &self,
        stream: &ServerStream,
        bytes_per_second: u64,
    ) -> impl Future<Output = io::Result<()>> + Send;

    /// Makes a second store, durable and verified, of what another member sends.
    fn receive_copy(&self, stream: ClientStream) -> impl Future<Output = io::Result<Self>> + Send;
}

/// The marks of its shard's creation that a member knows, by the number of the member that drew each.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Marks {
    #[prost(btree_map = "uint64, fixed64", tag = "1")]
    pub(crate) by_member: BTreeMap<u64, u64>,
}

/// How a store stands.
#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    /// The index of the last entry whose effects are in its files.
    pub flushed: u64,
    /// Its size, in files and in memory.
    pub bytes: u64,
    /// An estimate of the number of its keys.
    pub keys: u64,
    /// An estimate of what compaction has yet to rewrite.
    pub compaction_backlog_bytes: u64,
}

/// Where a read may look.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tier {
    /// Such a read never blocks.
    Memory,
    /// Such a read may wait for the disk.
    Disk,
}

/// Why a read has no result.
pub enum ReadError {
    /// It must be tried again with [`Tier::Disk`].
    NotInMemory,
    /// The disk has failed.
    Disk(DiskError),
}

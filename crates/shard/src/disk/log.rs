//! The Raft log, in raft-engine.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use keelhaul_model::note::KeptNote;
use parking_lot::Mutex;
use prost::Message;
use raft::eraftpb::Entry;
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize};

use super::log_files::LogFiles;
use super::sync_count::SyncCount;
use crate::engine::{Files, Log};
use crate::member::{DiskError, LogPosition, LogReader, LogState, LogWrite, StoredLog};

/// raft-engine holds the logs of many Raft groups, and this is the only one.
const GROUP: u64 = 1;
const STATE_KEY: &[u8] = b"state";
const OWNER_KEY: &[u8] = b"owner";
const SECRET_KEY: &[u8] = b"secret";
const NOTES_KEY: &[u8] = b"notes";
/// How many writes the log has had.
const COUNT_KEY: &[u8] = b"count";

/// Files are used again once they have been trimmed. A sync is far cheaper in a file that need not
/// grow, so smaller files reach that state sooner, and larger ones are switched less often.
const FILE_SIZE: ReadableSize = ReadableSize::mb(8);
/// Above this, trimmed files are recycled. It is more than the store ever leaves unflushed, because
/// raft-engine copies the live entries out of files that stay for long beyond it.
const RECYCLE_ABOVE: ReadableSize = ReadableSize::mb(64);

/// Clones share the log.
#[derive(Clone)]
pub(crate) struct DiskLog(Arc<Shared>);

struct Shared {
    engine: Engine<LogFiles>,
    files: LogFiles,
    sync_count: Mutex<SyncCount>,
    /// Held while files are recycled.
    recycling: Mutex<()>,
    /// Last, so that the folder counts as in use until the engine has closed.
    _folder: Arc<dyn Send + Sync>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.files.stop_syncing();
    }
}

#[derive(prost::Message)]
struct Notes {
    #[prost(message, repeated, tag = "1")]
    notes: Vec<KeptNote>,
}

struct RaftEntries;

impl MessageExt for RaftEntries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

impl DiskLog {
    pub(super) fn open_at(folder: Arc<dyn Send + Sync>, path: &Path) -> Result<Self, DiskError> {
        let files = LogFiles::new(path, !SyncCount::exists(path)?)?;
        let config = raft_engine::Config {
            dir: path.to_string_lossy().into_owned(),
            target_file_size: FILE_SIZE,
            purge_threshold: RECYCLE_ABOVE,
            // Effects are mostly digests and checksums.
            batch_compression_threshold: ReadableSize(0),
            ..raft_engine::Config::default()
        };
        let engine = guarded(|| Engine::open_with_file_system(config, Arc::new(files.clone())));
        let count = files.end_opening().and(engine.as_ref().map(count_of).map_err(Clone::clone));
        let sync_count = count.and_then(|count| SyncCount::open(path, count));
        let sync_count = sync_count.inspect_err(|_| files.stop_syncing())?.into();
        let shared = Shared {
            engine: engine?,
            files,
            sync_count,
            recycling: Mutex::new(()),
            _folder: folder,
        };
        let log = Self(Arc::new(shared));
        // raft-engine syncs the folder when it moves on to a new file, but not for its first one.
        File::open(path)?.sync_all()?;
        if log.owner().is_none() && !log.0.engine.is_empty() {
            return Err(DiskError::Damaged("the log's owner is missing".into()));
        }
        Ok(log)
    }

    /// From now on, not even the last write can be damaged without the next start noticing. Each
    /// write then takes two syncs.
    pub(super) fn sync_count_too(&self) {
        self.0.sync_count.lock().is_synced = true;
    }

    /// The member whose log this is, unless it is new.
    pub(crate) fn owner(&self) -> Option<String> {
        self.0
            .engine
            .get(GROUP, OWNER_KEY)
            .map(|owner| String::from_utf8_lossy(&owner).into_owned())
    }

    /// Gives a new log its owner. `is_intact` says that the owner has never promised anything.
    pub(crate) fn claim(&self, owner: &str, is_intact: bool) -> Result<(), DiskError> {
        let state = LogState { is_intact, ..LogState::default() };
        self.write_batch(|batch| {
            // This trims nothing. But if raft-engine opens a log that has no such command, it does
            // not count the garbage among the entries that it moves, and never frees their files.
            batch.add_command(GROUP, Command::Compact { index: 0 });
            batch.put(GROUP, OWNER_KEY.to_vec(), owner.as_bytes().to_vec())?;
            batch.put(GROUP, STATE_KEY.to_vec(), state.encode_to_vec())
        })
    }

    /// Changes only the words by which its owner is known.
    pub(super) fn rename_owner(&self, owner: &str) -> Result<(), DiskError> {
        self.write_batch(|batch| batch.put(GROUP, OWNER_KEY.to_vec(), owner.as_bytes().to_vec()))
    }

    fn write_batch(
        &self,
        fill: impl FnOnce(&mut LogBatch) -> raft_engine::Result<()>,
    ) -> Result<(), DiskError> {
        let (mut sync_count, mut batch) = (self.0.sync_count.lock(), LogBatch::default());
        guarded(|| {
            fill(&mut batch)?;
            batch.put(GROUP, SECRET_KEY.to_vec(), self.0.files.secret().to_vec())?;
            batch.put(GROUP, COUNT_KEY.to_vec(), sync_count.next().to_be_bytes().to_vec())?;
            self.0.engine.write(&mut batch, true)
        })?;
        Ok(sync_count.advance()?)
    }
}

impl Files for DiskLog {
    fn check_names(&self) -> Result<(), DiskError> {
        self.0.files.check_names()
    }

    fn paths(&self) -> Result<Vec<PathBuf>, DiskError> {
        Ok(self.0.files.paths())
    }

    fn verify_file(&self, path: &Path) -> Result<(), DiskError> {
        self.0.files.verify(path)
    }
}

impl Log for DiskLog {
    fn stored(&self) -> Result<StoredLog, DiskError> {
        let state = LogState::decode(&*self.0.engine.get(GROUP, STATE_KEY).unwrap_or_default())
            .map_err(|error| DiskError::Damaged(format!("the log's state: {error}")))?;
        if self.0.engine.first_index(GROUP).is_some_and(|first| first > state.trimmed.index + 1) {
            return Err(DiskError::Damaged("the start of the log is missing".into()));
        }
        let last_index = self.0.engine.last_index(GROUP).unwrap_or(0);
        // The state and the entries can be in different files, and damage can cut either short.
        let last_start = state.term_starts.last().unwrap_or(&state.trimmed);
        if last_index < last_start.index
            || last_index > 0
                && self.read(last_index, last_index + 1, 0)?[0].term != last_start.term.0
        {
            return Err(DiskError::Damaged("the log's state does not match its entries".into()));
        }
        Ok(StoredLog { state, last_index, bytes: self.0.engine.get_used_size() as u64 })
    }

    fn write(&self, writes: &[LogWrite]) -> Result<(), DiskError> {
        self.write_batch(|batch| {
            for LogWrite { clear, state, entries, .. } in writes {
                if let Some(state) = state {
                    // The last trimmed entry stays. raft-engine recovers several files at once, and
                    // forgets that entries were replaced if their replacements are all trimmed.
                    let LogPosition { term, index } = state.trimmed;
                    batch.add_command(GROUP, Command::Compact { index });
                    if *clear {
                        // raft-engine removes later entries only when an earlier one is replaced.
                        let filler = Entry { term: term.0, index, ..Entry::default() };
                        batch.add_entries::<RaftEntries>(GROUP, &[filler])?;
                    }
                    batch.put(GROUP, STATE_KEY.to_vec(), state.encode_to_vec())?;
                }
                if !entries.is_empty() {
                    batch.add_entries::<RaftEntries>(GROUP, entries)?;
                }
            }
            Ok(())
        })
    }

    fn count(&self) -> u64 {
        count_of(&self.0.engine)
    }

    fn notes(&self) -> Vec<KeptNote> {
        let saved = self.0.engine.get(GROUP, NOTES_KEY).unwrap_or_default();
        Notes::decode(&*saved).unwrap_or_default().notes
    }

    fn keep_notes(&self, notes: Vec<KeptNote>) -> Result<(), DiskError> {
        let notes = Notes { notes }.encode_to_vec();
        self.write_batch(|batch| batch.put(GROUP, NOTES_KEY.to_vec(), notes))
    }

    fn recycle(&self) -> Result<(), DiskError> {
        let _recycling = self.0.recycling.lock();
        guarded(|| self.0.engine.purge_expired_files().map(drop))
    }

    fn bytes(&self) -> u64 {
        self.0.engine.get_used_size() as u64
    }
}

impl LogReader for DiskLog {
    fn read(&self, first: u64, end: u64, max_bytes: u64) -> Result<Vec<Entry>, DiskError> {
        let (engine, max_bytes) = (&self.0.engine, usize::try_from(max_bytes).ok());
        let fetch = || {
            let mut entries = Vec::new();
            engine.fetch_entries_to::<RaftEntries>(GROUP, first, end, max_bytes, &mut entries)?;
            if entries.is_empty() { Err(raft_engine::Error::EntryNotFound) } else { Ok(entries) }
        };
        // A read can fail because its entries were moved to another file meanwhile.
        guarded(fetch).or_else(|_| {
            let _recycling = self.0.recycling.lock();
            guarded(fetch).map_err(|error| match error {
                DiskError::Failed(reason) => {
                    DiskError::unreadable(Path::new("the log"), &std::io::Error::other(reason))
                }
                error => error,
            })
        })
    }
}

/// The engine shows a write only once it has been synced.
fn count_of(engine: &Engine<LogFiles>) -> u64 {
    engine.get(GROUP, COUNT_KEY).and_then(|it| it.try_into().ok()).map_or(0, u64::from_be_bytes)
}

/// raft-engine panics when a sync fails or a thread cannot be started, and also on some kinds of
/// damage. Only what it is known to say about damage counts as that.
fn guarded<T>(call: impl FnOnce() -> raft_engine::Result<T>) -> Result<T, DiskError> {
    const DAMAGE: [&str; 2] = ["has a hole", "attempt to overwrite compacted entries"];
    use raft_engine::Error::{Full, Io, Other, TryAgain};
    match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Ok(value)) => Ok(value),
        // `Other` is a lock that could not be taken, or a batch that is wrongly marked as compressed.
        Ok(Err(error @ (Io(_) | Full | TryAgain(_) | Other(_))))
            if !error.to_string().contains("Decompression failed") =>
        {
            Err(DiskError::Failed(format!("the log: {error}")))
        }
        Ok(Err(error)) => Err(DiskError::Damaged(format!("the log: {error}"))),
        Err(panic) => {
            let said = panic.downcast_ref::<String>().map_or("", String::as_str);
            let message = format!("the log's engine panicked: {said}");
            let is_damage = DAMAGE.iter().any(|words| said.contains(words));
            Err(if is_damage { DiskError::Damaged(message) } else { DiskError::Failed(message) })
        }
    }
}

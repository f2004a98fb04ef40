//! What is where in a member's data folder.
//!
//! ```text
//! log-N/      the Raft log
//! store-N/    a store; the one in use is the last that holds a file named `complete`
//! marks/      an empty file for each of its [`Marks`], named for a member and that one's mark
//! generation-N, retired-N    empty files; the highest number is the folder's generation, or else 0
//! scratch/    files on their way in or out, which no start needs
//! damaged/    a log and a store that failed their checksums, until the member has caught up
//! kept/       a log and a store from another creation or generation, and the `salvage-N` that a recovery
//!             loads from, until an operator removes them
//! ```
//!
//! Only the names of files matter here, so there is no content that a flipped bit could change. No
//! number is used twice, so a database that is still being closed never touches its successor.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use keelhaul_catalog::OVERRIDE;
use parking_lot::Mutex;

use super::{DiskLog, Memory, RocksStore, has_lost_name};
use crate::engine::{Engine, Files, Log, Marks, Tenure};
use crate::member::DiskError;
use crate::{Config, Error};

const COMPLETE: &str = "complete";
/// raft-engine makes it.
const LOG_LOCK: &str = "LOCK";
const SCRATCH: &str = "scratch";
const DAMAGED: &str = "damaged";
const MARKS: &str = "marks";
const KEPT: &str = "kept";
const GENERATION: &str = "generation";
const RETIRED: &str = "retired";
const LEVEL: &str = "level";

#[derive(Debug)]
pub(crate) struct Folder {
    path: PathBuf,
    /// Where its salvages are.
    pub(crate) kept: PathBuf,
    last_number: AtomicU64,
    /// Keeps a second process out.
    lock: File,
    /// The log and the store that are in use, each as one file of it that never changes.
    landmarks: Mutex<BTreeMap<&'static str, (PathBuf, File)>>,
}

impl Folder {
    /// Fails with [`io::ErrorKind::WouldBlock`] if another process has it open.
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        create_durably(path)?;
        let lock = File::open(path)?;
        lock.try_lock()?;
        let mut last_number = 0;
        for folder in [path, &path.join(DAMAGED), &path.join(KEPT)] {
            if !folder.try_exists()? {
                continue;
            }
            for (number, _) in
                [numbered(folder, "log")?, numbered(folder, "store")?, numbered(folder, MARKS)?]
                    .concat()
            {
                last_number = last_number.max(number);
            }
        }
        let (path, kept, last_number) = (path.to_owned(), path.join(KEPT), last_number.into());
        let folder = Self { path, kept, last_number, lock, landmarks: Mutex::default() };
        // One that was left from earlier was not meant for this start.
        folder.take_override();
        Ok(folder)
    }

    /// The name of a file that shows this to be some other program's folder, if there is one.
    pub(crate) fn foreign_file(&self) -> io::Result<Option<String>> {
        let numbered = |kind| numbered(&self.path, kind);
        if !numbered("log")?.is_empty() {
            return Ok(None);
        }
        let own = [numbered("store")?, numbered(GENERATION)?, numbered(RETIRED)?, numbered(LEVEL)?]
            .concat();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_known = [SCRATCH, DAMAGED, KEPT, MARKS, OVERRIDE, "lost+found"]
                .contains(&&*name)
                || own.iter().any(|(_, path)| *path == entry.path());
            if !is_known && !name.starts_with('.') {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// The log's folder, which is made if there is none.
    pub(crate) fn log(&self) -> io::Result<PathBuf> {
        let path = numbered(&self.path, "log")?.pop().map_or_else(|| self.fresh("log"), |it| it.1);
        fs::create_dir_all(&path)?;
        // Even if it was there, since the process that made it may have died before its own sync.
        sync(&self.path)?;
        Ok(path)
    }

    /// The store that is in use, if there is one. All others are removed, and all scratch files.
    /// But if there is none, and one `is_needed`, any of them may have the only copy of the keys.
    pub(crate) fn store(&self, is_needed: bool) -> Result<Option<PathBuf>, DiskError> {
        let (mut current, mut others) = (None, vec![self.path.join(SCRATCH)]);
        for (_, store) in numbered(&self.path, "store")? {
            let is_complete = store.join(COMPLETE).try_exists()?;
            others.extend(if is_complete { current.replace(store) } else { Some(store) });
        }
        match &current {
            // The process that chose it may have died before that choice was on the disk.
            Some(store) => sync(store)?,
            None if is_needed => {
                return Err(DiskError::Damaged(format!("no store has a file named `{COMPLETE}`")));
            }
            None => {}
        }
        others.iter().try_for_each(|path| remove(path))?;
        fs::create_dir(self.path.join(SCRATCH))?;
        Ok(current)
    }

    /// Forgets whatever marks it had.
    pub(crate) fn replace_marks(&self, marks: &Marks) -> io::Result<()> {
        let (draft, path) = (self.scratch()?, self.path.join(MARKS));
        remove(&draft)?;
        fs::create_dir_all(&draft)?;
        write_marks(&draft, marks)?;
        remove(&path)?;
        fs::rename(draft, path)?;
        sync(&self.path)
    }

    /// A path for a new store.
    pub(crate) fn new_store(&self) -> PathBuf {
        self.fresh("store")
    }

    /// Makes a store, whose files have been synced, the one that the next start opens.
    pub(crate) fn use_store(&self, store: &Path) -> io::Result<()> {
        sync(store)?;
        sync(&self.path)?;
        File::create(store.join(COMPLETE))?.sync_all()?;
        sync(store)
    }

    /// A path for a file or a folder that is needed only for a while.
    pub(crate) fn scratch(&self) -> io::Result<PathBuf> {
        // It is usually empty, so a clean-up may remove it at any time.
        match fs::create_dir(self.path.join(SCRATCH)) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => Ok(self.path.join(SCRATCH).join(self.next_number().to_string())),
        }
    }

    fn try_open_files(self: &Arc<Self>, config: &Config) -> Result<(DiskLog, RocksStore), Error> {
        let log = DiskLog::open(self)?;
        // A log that has lost its last write unnoticed is an old copy. A shard of three survives one
        // such disk, which is all that it promises. One of five must survive two damaged disks.
        if config.members.len() != 3 {
            log.sync_count_too();
        }
        let founders = config.founders().filter(|_| config.may_grow);
        if founders.zip(log.owner()).is_some_and(|(founders, owner)| founders.owns(&owner)) {
            // It only adds marks, so that a crash leaves it with those of its creation.
            let grow = || {
                create_durably(&self.path.join(MARKS))?;
                self.keep_marks(&Marks::default().with_newcomers(config.members.len()))
            };
            grow().map_err(DiskError::from)?;
            log.rename_owner(&config.identity())?;
        }
        if config.earlier_identities().any(|it| log.owner() == Some(it)) {
            log.rename_owner(&config.identity())?;
        }
        match log.owner() {
            Some(owner) if owner == config.identity() => {
                // Nobody gets an entry before its sender's marks, so these have been removed. With none,
                // it would be a stranger to nobody.
                create_durably(&self.path.join(MARKS)).map_err(DiskError::from)?;
                let has_none = self.marks().map_err(DiskError::from)? == Marks::default();
                if has_none && log.stored()?.last_index > 0 {
                    let marks = Marks::of_no_creation(config.members.len());
                    self.replace_marks(&marks).map_err(DiskError::from)?;
                }
            }
            Some(owner) => return Err(Error::OtherOwner(owner)),
            None if config.members.len() == 1 => return Err(Error::NotCreated),
            None => {
                create_durably(&self.path.join(MARKS)).map_err(DiskError::from)?;
                log.claim(&config.identity(), false)?;
            }
        }
        let memory =
            Memory { cache_bytes: config.cache_bytes(), buffer_bytes: config.buffer_bytes() };
        let store = RocksStore::open_current(self, memory, log.stored()?.state.trimmed.index > 0)?;
        let set_landmarks = || {
            self.set_landmark("log", self.log()?.join(LOG_LOCK))?;
            self.set_landmark("marks", self.path.join(MARKS))?;
            self.set_landmark("store", store.path().join(COMPLETE))
        };
        set_landmarks().map_err(DiskError::from)?;
        Ok((log, store))
    }

    /// If another member's disk is lost too, an operator may still want the files. The first of
    /// each kind to be set aside are the ones that had the data, so later ones need not be kept.
    fn keep_damaged(&self, kind: &str, folders: Vec<(u64, PathBuf)>) -> io::Result<()> {
        let damaged = self.path.join(DAMAGED);
        create_durably(&damaged)?;
        let is_first = numbered(&damaged, kind)?.is_empty();
        for (_, path) in folders {
            match path.file_name().filter(|_| is_first) {
                Some(name) => fs::rename(&path, damaged.join(name))?,
                None => remove(&path)?,
            }
            sync(&self.path)?;
        }
        Ok(())
    }

    fn set_landmark(&self, kind: &'static str, path: PathBuf) -> io::Result<()> {
        let file = File::open(&path)?;
        self.landmarks.lock().insert(kind, (path, file));
        Ok(())
    }

    fn salvage_path(&self, number: u64) -> PathBuf {
        self.kept.join(format!("salvage-{number}"))
    }

    fn fresh(&self, kind: &str) -> PathBuf {
        self.path.join(format!("{kind}-{}", self.next_number()))
    }

    fn next_number(&self) -> u64 {
        self.last_number.fetch_add(1, Ordering::Relaxed) + 1
    }
}

impl DiskLog {
    pub(crate) fn open(folder: &Arc<Folder>) -> Result<Self, DiskError> {
        Self::open_at(folder.clone(), &folder.log()?)
    }
}

impl Engine for Folder {
    type Log = DiskLog;
    type Database = RocksStore;

    /// The engines take some errors of the system for damage. Real damage is found a second time.
    fn open_files(self: &Arc<Self>, config: &Config) -> Result<(DiskLog, RocksStore), Error> {
        match self.try_open_files(config) {
            Err(Error::Disk(DiskError::Damaged(_))) => self.try_open_files(config),
            result => result,
        }
    }

    fn marks(&self) -> io::Result<Marks> {
        let parse = |name: &str| {
            let (member, mark) = name.split_once('-')?;
            Some((member.parse().ok()?, u64::from_str_radix(mark, 16).ok()?))
        };
        let mut marks = Marks::default();
        if !self.path.join(MARKS).try_exists()? {
            return Ok(marks);
        }
        for entry in fs::read_dir(self.path.join(MARKS))? {
            if let Some((member, mark)) = entry?.file_name().to_str().and_then(parse) {
                // A folder that was copied over one of another creation belongs to neither.
                marks.by_member.entry(member).and_modify(|it| *it = !(*it ^ mark)).or_insert(mark);
            }
        }
        Ok(marks)
    }

    fn keep_marks(&self, marks: &Marks) -> io::Result<()> {
        write_marks(&self.path.join(MARKS), marks)
    }

    fn tenure(&self) -> io::Result<Tenure> {
        let last = |kind| numbered(&self.path, kind).map(|mut all| all.pop().map(|it| it.0));
        let (entered, retired) = (last(GENERATION)?.unwrap_or(0), last(RETIRED)?);
        Ok(Tenure {
            generation: entered.max(retired.unwrap_or(0)),
            has_ended: retired >= Some(entered),
        })
    }

    fn keep_tenure(&self, Tenure { generation, has_ended }: Tenure) -> io::Result<()> {
        let kind = if has_ended { RETIRED } else { GENERATION };
        File::create(self.path.join(format!("{kind}-{generation}")))?.sync_all()?;
        sync(&self.path)
    }

    fn floor(&self) -> io::Result<u32> {
        let last = numbered(&self.path, LEVEL)?.pop();
        Ok(last.map_or(0, |(level, _)| level.try_into().unwrap_or(u32::MAX)))
    }

    fn keep_floor(&self, floor: u32) -> io::Result<()> {
        File::create(self.path.join(format!("{LEVEL}-{floor}")))?.sync_all()?;
        sync(&self.path)
    }

    fn adopt(&self, copy: &RocksStore) -> io::Result<()> {
        // The old store is about to be deleted, whether or not the new one can be marked.
        self.landmarks.lock().remove("store");
        self.use_store(&copy.path())?;
        self.set_landmark("store", copy.path().join(COMPLETE))
    }

    fn is_gone(&self) -> bool {
        let landmarks = self.landmarks.lock();
        has_lost_name(&self.lock, &self.path)
            || landmarks.values().any(|(path, file)| has_lost_name(file, path))
    }

    fn set_aside(&self) -> io::Result<()> {
        self.landmarks.lock().clear();
        // The log goes first: a member with a store and no log knows that its disk is lost.
        for kind in ["log", "store"] {
            self.keep_damaged(kind, numbered(&self.path, kind)?)?;
        }
        Ok(())
    }

    fn set_aside_for_good(&self) -> io::Result<()> {
        self.landmarks.lock().clear();
        let (kept, marks) = (self.path.join(KEPT), self.path.join(MARKS));
        let of = |kind| {
            Ok::<_, io::Error>(numbered(&self.path, kind)?.into_iter().map(move |it| (kind, it.1)))
        };
        // The marks go last, since only they say which creation the rest is from.
        let marks = marks.try_exists()?.then_some((MARKS, marks));
        for (kind, path) in of("log")?.chain(of("store")?).chain(marks) {
            create_durably(&kept)?;
            fs::rename(path, kept.join(format!("{kind}-{}", self.next_number())))?;
            sync(&self.path)?;
        }
        Ok(())
    }

    fn keep_salvage(&self, store: &RocksStore, number: u64) -> Result<(), DiskError> {
        create_durably(&self.kept)?;
        // RocksDB gives a checkpoint its name only when it is whole and synced.
        store.checkpoint(&self.salvage_path(number))?;
        Ok(sync(&self.kept)?)
    }

    fn salvage(self: &Arc<Self>, number: u64) -> Result<Option<RocksStore>, DiskError> {
        let path = self.salvage_path(number);
        path.try_exists()?.then(|| RocksStore::open_to_read(self, &path)).transpose()
    }

    fn table(&self, rows: Vec<(Bytes, Bytes)>) -> Result<Bytes, DiskError> {
        RocksStore::table(self, rows)
    }

    fn renew_log(self: &Arc<Self>, config: &Config, store: &RocksStore) -> Result<(), DiskError> {
        store.flush()?;
        store.check_names()?;
        // The next start takes the last log, so the new one gets its name only when it is ready.
        let (draft, old) = (self.scratch()?, numbered(&self.path, "log")?);
        fs::create_dir(&draft)?;
        DiskLog::open_at(self.clone(), &draft)?.claim(&config.identity(), true)?;
        self.landmarks.lock().remove("log");
        fs::rename(draft, self.fresh("log"))?;
        sync(&self.path)?;
        Ok(self.keep_damaged("log", old)?)
    }

    fn remove_damaged(&self) -> io::Result<()> {
        remove(&self.path.join(DAMAGED))
    }

    fn take_override(&self) -> bool {
        fs::remove_file(self.path.join(OVERRIDE)).is_ok()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(&self.path)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }
}

/// The entries of `folder` that are named `kind` and a number, like `log-7`, in order of number.
fn numbered(folder: &Path, kind: &str) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let rest = path.file_name().and_then(|name| name.to_str()?.strip_prefix(kind));
        if let Some(number) = rest.and_then(|rest| rest.strip_prefix('-')?.parse().ok()) {
            found.push((number, path));
        }
    }
    found.sort();
    Ok(found)
}

fn write_marks(folder: &Path, marks: &Marks) -> io::Result<()> {
    for (member, mark) in &marks.by_member {
        File::create(folder.join(format!("{member}-{mark:x}")))?;
    }
    sync(folder)
}

fn create_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let exists = path.try_exists()?;
    let Some(parent) = path.parent().filter(|_| !exists) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(&path)?;
    sync(parent)
}

fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

fn remove(folder: &Path) -> io::Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

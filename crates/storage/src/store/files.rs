//! The names of the data files, and a bounded cache of handles for reading them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use rustix::process::{Resource, getrlimit};

use super::salvage::is_damage;
use crate::disk::{Disk, File, Mode, Reach};

/// More spares reads the opening of a file, and leaves fewer descriptors for links.
const MAX_HANDLES: u64 = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Kind {
    /// A segment whose records hold small chunks.
    Small,
    /// A segment whose records point into the heap.
    Large,
    Heap,
    /// It has the number of the large segment that it sums up.
    Summary,
}

impl Kind {
    pub(super) fn extension(self) -> &'static str {
        match self {
            Self::Small => "small",
            Self::Large => "large",
            Self::Heap => "heap",
            Self::Summary => "summary",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct FileId {
    /// Later files have higher numbers, whatever their kind.
    pub(super) number: u32,
    pub(super) kind: Kind,
}

impl FileId {
    pub(super) fn parse(name: &str) -> Option<Self> {
        let number = name.split_once('.')?.0.parse().ok()?;
        [Kind::Small, Kind::Large, Kind::Heap, Kind::Summary]
            .map(|kind| Self { number, kind })
            .into_iter()
            .find(|id| id.name() == name)
    }

    pub(super) fn summary(self) -> Self {
        Self { kind: Kind::Summary, ..self }
    }

    pub(super) fn name(self) -> String {
        format!("{:010}.{}", self.number, self.kind.extension())
    }
}

/// Whether a file of this name is for chunks.
pub(crate) fn is_data_file(name: &str) -> bool {
    FileId::parse(name).is_some()
}

/// Whether `name` no longer stands for that inode.
pub(super) fn is_gone(disk: &dyn Disk, name: &str, inode: u64) -> io::Result<bool> {
    match disk.stamp(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
        stamp => Ok(stamp?.inode() != inode),
    }
}

pub(super) struct Files {
    pub(super) disk: Arc<dyn Disk>,
    next_number: AtomicU32,
    /// The files that the folder should have, with their inodes.
    expected: Mutex<FxHashMap<FileId, u64>>,
    handles: RwLock<FxHashMap<FileId, Arc<dyn File>>>,
    max_handles: usize,
    /// Held to open or remove a file, so that the cache never keeps a removed file's space in use.
    turnover: Mutex<()>,
}

impl Files {
    /// `found` are the files that are there.
    pub(super) fn new(disk: Arc<dyn Disk>, found: &[FileId]) -> io::Result<Self> {
        let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let mut expected = FxHashMap::default();
        // Nothing is lost with a summary.
        for &id in found.iter().filter(|id| id.kind != Kind::Summary) {
            match disk.stamp(&id.name()) {
                Ok(stamp) => drop(expected.insert(id, stamp.inode())),
                // Recovery will find that it cannot be read.
                Err(error) if is_damage(&error) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(Self {
            disk,
            next_number: AtomicU32::new(1),
            expected: Mutex::new(expected),
            handles: RwLock::default(),
            // Each may have two descriptors.
            max_handles: (allowed / 8).min(MAX_HANDLES) as usize,
            turnover: Mutex::default(),
        })
    }

    /// Keeps new files from taking `number`, or any below it.
    pub(super) fn skip_past(&self, number: u32) {
        // A start's threads call it for every record, and a mere load keeps them out of each other's way.
        if number >= self.next_number.load(Ordering::Relaxed) {
            self.next_number.fetch_max(number.saturating_add(1), Ordering::Relaxed);
        }
    }

    pub(super) fn next_id(&self, kind: Kind) -> FileId {
        FileId { number: self.next_number.fetch_add(1, Ordering::Relaxed), kind }
    }

    /// Makes a file whose name is durable. The handle is the caller's own.
    pub(super) fn create(&self, id: FileId, mode: Mode) -> io::Result<Arc<dyn File>> {
        let file = self.disk.open(&id.name(), mode)?;
        self.disk.sync()?;
        let inode = self.disk.stamp(&id.name())?.inode();
        self.expected.lock().insert(id, inode);
        Ok(file)
    }

    /// Whether somebody else has removed a file, or put another in its place. Its handles would
    /// still work, until a restart.
    pub(super) fn is_any_gone(&self) -> io::Result<bool> {
        let mut doubtful = self.expected.lock().clone();
        for (name, inode) in self.disk.listed_inodes()? {
            if let Some(id) = FileId::parse(&name).filter(|id| doubtful.get(id) == Some(&inode)) {
                doubtful.remove(&id);
            }
        }
        for (id, inode) in doubtful {
            // This process may have removed it meanwhile.
            if is_gone(&*self.disk, &id.name(), inode)? && self.expected.lock().contains_key(&id) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A handle of the caller's own, which it may sync.
    pub(super) fn writer(&self, id: FileId) -> io::Result<Arc<dyn File>> {
        self.disk.open(&id.name(), Mode::Existing)
    }

    /// A shared handle, which nobody may sync.
    pub(super) fn reader(&self, id: FileId, reach: Reach) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.handles.read().get(&id) {
            return Ok(Arc::clone(file));
        }
        if reach == Reach::Cache {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let _turnover = self.turnover.lock();
        let file = self.disk.open(&id.name(), Mode::ReadOnly)?;
        if let Some(unlucky) = self.handle_to_evict() {
            self.replace_handle(unlucky, None);
        }
        self.replace_handle(id, Some(Arc::clone(&file)));
        Ok(file)
    }

    /// A miss costs only an open, so chance chooses as well as a ranking would.
    fn handle_to_evict(&self) -> Option<FileId> {
        let handles = Some(self.handles.read()).filter(|it| it.len() >= self.max_handles)?;
        handles.keys().nth(rand::random_range(0..=handles.len().saturating_sub(1))).copied()
    }

    /// Closes the old one outside the lock. Closing can wait for the disk, and the threads that
    /// serve links take this lock for every read (P5.e).
    fn replace_handle(&self, id: FileId, new: Option<Arc<dyn File>>) {
        let _old = match new {
            Some(new) => self.handles.write().insert(id, new),
            None => self.handles.write().remove(&id),
        };
    }

    /// Removes a file, if it is there. Reads that are under way carry on.
    pub(super) fn remove(&self, id: FileId) -> io::Result<()> {
        // The filesystem frees a file when its last handle closes. That can take milliseconds,
        // and with this one held it happens outside the locks.
        let _last_handle = self.writer(id);
        let _turnover = self.turnover.lock();
        self.replace_handle(id, None);
        self.expected.lock().remove(&id);
        match self.disk.remove(&id.name()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use super::*;
    use crate::disk::simulated::SimulatedDisk;

    #[test]
    fn p5_e_a_cached_read_does_not_wait_for_another_file_to_close() {
        let disk = SimulatedDisk::new(0);
        let files = Files { max_handles: 1, ..Files::new(Arc::new(disk.clone()), &[]).unwrap() };
        let ids = [(); 2].map(|()| files.next_id(Kind::Small));
        ids.iter().for_each(|&id| drop(files.create(id, Mode::Create).unwrap()));
        let evict = || files.reader(ids[1], Reach::Device).map(drop);
        let remove = || files.remove(ids[0]);
        for close in [&evict as &(dyn Fn() -> _ + Sync), &remove] {
            files.reader(ids[0], Reach::Device).unwrap();
            disk.stall_closes(true);
            let is_free = thread::scope(|scope| {
                scope.spawn(|| close().unwrap());
                while disk.stalled_syncs() == 0 {
                    thread::sleep(Duration::from_millis(1));
                }
                let is_free = files.handles.try_read().is_some();
                disk.stall_closes(false);
                is_free
            });
            assert!(is_free);
        }
    }
}

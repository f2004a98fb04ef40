//! Serves an [`Image`] to the kernel, with whatever faults are set.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use fuser::{
    BsdFileFlags, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, LockOwner, OpenAccMode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate,
    ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, Request,
    TimeOrNow, WriteFlags,
};
use parking_lot::Mutex;
use rustix::fs::FallocateFlags;

use super::file::{File, PAGE};
use super::image::{Folder, Image, Inode};

/// Only the kernel changes names and sizes, so what it remembers of them stays true.
const TTL: Duration = Duration::from_secs(3600);
const KEEP_CACHE: FopenFlags = FopenFlags::FOPEN_KEEP_CACHE;
const CAPACITY: u64 = 64 << 30;
/// Even a good disk takes a while, and that is when a power cut finds things out.
const SYNC_TIME: Duration = Duration::from_millis(1);
const QUEUE_DEPTH: usize = 1024;

#[derive(Default)]
pub(super) struct State {
    pub(super) image: Image,
    pub(super) faults: Faults,
    pub(super) is_unplugged: bool,
    /// Bytes that no read gets past, each as an inode and an offset.
    pub(super) unreadable: Vec<(u64, u64)>,
    /// How often each inode has been given to the kernel, and not yet forgotten.
    references: HashMap<u64, u64>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Faults {
    pub(super) delay: Duration,
    pub(super) is_full: bool,
    pub(super) is_read_only: bool,
    pub(super) syncs_fail: bool,
}

impl State {
    pub(super) fn new(image: Image, faults: Faults) -> Self {
        Self { image, faults, ..Self::default() }
    }

    fn read(&mut self, inode: u64, offset: u64, length: u64) -> Result<Vec<u8>, Errno> {
        let is_hit =
            |&(file, at): &(u64, u64)| file == inode && (offset..offset + length).contains(&at);
        if self.unreadable.iter().any(is_hit) {
            return Err(Errno::EIO);
        }
        Ok(self.image.file(inode)?.read(offset, length))
    }

    fn attributes(&mut self, number: u64) -> Result<FileAttr, Errno> {
        let (kind, size, footprint) = match self.image.inode(number)? {
            Inode::File(file) => (FileType::RegularFile, file.size(), file.footprint()),
            Inode::Folder(_) => (FileType::Directory, 0, 0),
        };
        Ok(FileAttr {
            ino: INodeNo(number),
            size,
            blocks: footprint / 512,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind,
            perm: 0o700,
            // The kernel refuses to link to a file that it believes to have no name.
            nlink: if kind == FileType::Directory { 1 } else { self.image.links(number) },
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: PAGE as u32,
            flags: 0,
        })
    }

    fn hand_out(&mut self, number: u64) -> Result<FileAttr, Errno> {
        *self.references.entry(number).or_default() += 1;
        self.attributes(number)
    }

    fn create(&mut self, parent: INodeNo, name: &OsStr, new: Inode) -> Result<FileAttr, Errno> {
        self.allow_change()?;
        self.find_space()?;
        let number = self.image.create(parent.0, name, new)?;
        self.hand_out(number)
    }

    fn write(&mut self, number: u64, offset: u64, bytes: &[u8]) -> Result<(), Errno> {
        self.allow_change()?;
        if !self.image.file(number)?.is_allocated(offset..offset + bytes.len() as u64) {
            self.find_space()?;
        }
        self.image.file(number).map(|file| file.write(offset, bytes))
    }

    fn allow_change(&self) -> Result<(), Errno> {
        if self.faults.is_read_only { Err(Errno::EROFS) } else { Ok(()) }
    }

    fn find_space(&self) -> Result<(), Errno> {
        if self.faults.is_full { Err(Errno::ENOSPC) } else { Ok(()) }
    }

    fn collect(&mut self) {
        self.image.collect(self.references.keys().copied());
    }
}

type Job = Box<dyn FnOnce() + Send>;

pub(super) struct Server {
    state: Arc<Mutex<State>>,
    /// Jobs and when they are due. They finish in order.
    queue: SyncSender<(Instant, Job)>,
}

impl Server {
    pub(super) fn new(state: Arc<Mutex<State>>) -> Self {
        let (queue, jobs) = sync_channel::<(Instant, Job)>(QUEUE_DEPTH);
        let watched = state.clone();
        thread::spawn(move || {
            for (due, job) in jobs {
                // A process cannot die while it waits for its disk, so a power cut ends the wait.
                while let Some(left) = due.checked_duration_since(Instant::now())
                    && !watched.lock().is_unplugged
                {
                    thread::sleep(left.min(Duration::from_millis(50)));
                }
                job();
            }
        });
        Self { state, queue }
    }

    /// Does `job` after `time` and the disk's delay.
    fn after(&self, time: Duration, job: impl FnOnce() + Send + 'static) {
        let time = time + self.state.lock().faults.delay;
        if time.is_zero() {
            return job();
        }
        self.queue.send((Instant::now() + time, Box::new(job))).expect("the disk's thread");
    }

    /// `finish` is told whether the sync has worked.
    fn sync(&self, reply: ReplyEmpty, finish: impl FnOnce(&mut State, bool) + Send + 'static) {
        let state = self.state.clone();
        self.after(SYNC_TIME, move || {
            let mut state = state.lock();
            if let Err(error) = state.allow_change() {
                return reply.error(error);
            }
            let works = !state.is_unplugged && !state.faults.syncs_fail;
            if !state.is_unplugged {
                finish(&mut state, works);
            }
            answer(reply, if works { Ok(()) } else { Err(Errno::EIO) });
        });
    }
}

fn answer(reply: ReplyEmpty, result: Result<(), Errno>) {
    match result {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error),
    }
}

fn answer_entry(reply: ReplyEntry, result: Result<FileAttr, Errno>) {
    match result {
        Ok(attributes) => reply.entry(&TTL, &attributes, Generation(0)),
        Err(error) => reply.error(error),
    }
}

#[rustfmt::skip] // It would give each of these many unused parameters a line.
impl Filesystem for Server {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let mut state = self.state.lock();
        answer_entry(reply, state.image.find(parent.0, name).and_then(|n| state.hand_out(n)));
    }

    fn forget(&self, _: &Request, inode: INodeNo, count: u64) {
        let mut state = self.state.lock();
        let left = state.references.remove(&inode.0).unwrap_or(0).saturating_sub(count);
        state.references.extend((left > 0).then_some((inode.0, left)));
        state.collect();
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.state.lock().attributes(inode.0) {
            Ok(attributes) => reply.attr(&TTL, &attributes),
            Err(error) => reply.error(error),
        }
    }

    fn setattr(
        &self, request: &Request, inode: INodeNo, _: Option<u32>, _: Option<u32>, _: Option<u32>,
        size: Option<u64>, _: Option<TimeOrNow>, _: Option<TimeOrNow>, _: Option<SystemTime>,
        _: Option<FileHandle>, _: Option<SystemTime>, _: Option<SystemTime>, _: Option<SystemTime>,
        _: Option<BsdFileFlags>, _: bool, reply: ReplyAttr,
    ) {
        if let (Some(size), Ok(file)) = (size, self.state.lock().image.file(inode.0)) {
            file.resize(size);
        }
        self.getattr(request, inode, None, reply);
    }

    fn mkdir(
        &self, _: &Request, parent: INodeNo, name: &OsStr, _: u32, _: u32, _: Owner,
        reply: ReplyEntry,
    ) {
        let folder = Inode::Folder(Folder::default());
        answer_entry(reply, self.state.lock().create(parent, name, folder));
    }

    fn create(
        &self, _: &Request, parent: INodeNo, name: &OsStr, _: u32, _: u32, _: i32, _: bool,
        _: Owner, reply: ReplyCreate,
    ) {
        match self.state.lock().create(parent, name, Inode::File(File::default())) {
            Ok(new) => reply.created(&TTL, &new, Generation(0), FileHandle(0), KEEP_CACHE),
            Err(error) => reply.error(error),
        }
    }

    fn open(&self, _: &Request, _: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        match self.state.lock().allow_change() {
            Err(error) if flags.acc_mode() != OpenAccMode::O_RDONLY => reply.error(error),
            _ => reply.opened(FileHandle(0), KEEP_CACHE),
        }
    }

    fn link(&self, _: &Request, inode: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let mut state = self.state.lock();
        let linked = state.find_space().and_then(|()| state.image.link(inode.0, parent.0, name));
        answer_entry(reply, linked.and_then(|()| state.hand_out(inode.0)));
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let mut state = self.state.lock();
        answer(reply, state.allow_change().and_then(|()| state.image.remove(parent.0, name)));
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, parent, name, reply);
    }

    fn rename(
        &self, _: &Request, parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr,
        _: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let (mut state, from, to) = (self.state.lock(), (parent.0, name), (new_parent.0, new_name));
        answer(reply, state.allow_change().and_then(|()| state.image.rename(from, to)));
    }

    fn readdir(
        &self, _: &Request, inode: INodeNo, _: FileHandle, after: u64, mut reply: ReplyDirectory,
    ) {
        let mut state = self.state.lock();
        let names = state.image.folder(inode.0).map(|folder| folder.visible.clone());
        // Inode numbers are the offsets, which thus stay valid while names are removed.
        let mut entries: Vec<_> = names.into_iter().flatten().map(|(name, n)| (n, name)).collect();
        entries.sort();
        for (number, name) in entries.into_iter().filter(|&(number, _)| number > after) {
            let Ok(entry) = state.attributes(number) else { continue };
            if reply.add(entry.ino, number, entry.kind, name) {
                break;
            }
        }
        reply.ok();
    }

    fn read(
        &self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, length: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData,
    ) {
        let read = self.state.lock().read(inode.0, offset, length.into());
        self.after(Duration::ZERO, move || match read {
            Ok(bytes) => reply.data(&bytes),
            Err(error) => reply.error(error),
        });
    }

    fn write(
        &self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, bytes: &[u8],
        _: WriteFlags, _: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        // A write goes only as far as the cache, so a slow disk does not delay it.
        match self.state.lock().write(inode.0, offset, bytes) {
            Ok(()) => reply.written(bytes.len() as u32),
            Err(error) => reply.error(error),
        }
    }

    fn fallocate(
        &self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, length: u64, mode: i32,
        reply: ReplyEmpty,
    ) {
        let mode = FallocateFlags::from_bits_retain(mode.cast_unsigned());
        let mut state = self.state.lock();
        let space = state.find_space();
        answer(reply, state.allow_change().and_then(|()| state.image.file(inode.0)).and_then(|file| {
            if mode.contains(FallocateFlags::PUNCH_HOLE) {
                file.punch(offset..offset + length);
                return Ok(());
            }
            // Nothing is reserved, as on a filesystem that copies on write.
            if space.is_ok() && !mode.contains(FallocateFlags::KEEP_SIZE) {
                file.resize(file.size().max(offset + length));
            }
            space
        }));
    }

    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let changes = self.state.lock().image.file(inode.0).map(File::begin_sync);
        self.sync(reply, move |state, works| {
            if let (Ok(changes), Ok(file)) = (changes, state.image.file(inode.0)) {
                if works { file.finish_sync(changes) } else { file.fail_sync(changes) }
            }
        });
    }

    fn fsyncdir(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let names = self.state.lock().image.folder(inode.0).map(|folder| folder.visible.clone());
        self.sync(reply, move |state, works| {
            if let (true, Ok(names), Ok(folder)) = (works, names, state.image.folder(inode.0)) {
                folder.durable = names;
            }
            state.collect();
        });
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let state = self.state.lock();
        let free = state.find_space().map_or(0, |()| CAPACITY - state.image.used()) / PAGE;
        reply.statfs(CAPACITY / PAGE, free, free, 0, 0, PAGE as u32, 255, PAGE as u32);
    }
}

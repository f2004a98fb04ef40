//! Hands the kernel's calls to a [`Volume`].

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use fuser::{
    AccessFlags, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, InitFlags, KernelConfig, LockOwner, LockType, Mode, OpenAccMode, OpenFlags, Owner,
    RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry,
    ReplyLock, ReplyOpen, ReplyStatfs, ReplyWrite, Request, SecurityContext, SetAttr, WriteFlags,
};
use keelhaul_mux::task;
use rustix::fs::OFlags;
use rustix::process::{getegid, geteuid};

use crate::{Access, Attributes, Claim, Error, Handle, Inode, Kind, Result, Volume, exit};

/// What programs are told to read and write at a time, and the most that the kernel passes on.
const BLOCK_BYTES: u32 = 1 << 20;

/// How many of the kernel's own reads ahead may be under way. With few, slow files would hold up the rest.
const MOST_BACKGROUND: u16 = 256;

/// For a name in a list, which has no inode until it is looked up.
const UNKNOWN_INODE: INodeNo = INodeNo(0xffff_ffff);

const NEVER: Duration = Duration::ZERO;
const BRIEFLY: Duration = Duration::from_secs(1);
const LONG: Duration = Duration::from_secs(3600);

pub(crate) struct Binding {
    volume: Arc<Volume>,
    runtime: tokio::runtime::Handle,
    /// Is told when the volume has too many inodes.
    crowded: mpsc::SyncSender<()>,
}

impl Binding {
    pub(crate) fn new(volume: Arc<Volume>, crowded: mpsc::SyncSender<()>) -> Self {
        Self { volume, runtime: tokio::runtime::Handle::current(), crowded }
    }

    /// Runs a call on this thread until it has to wait, and sends its requests from here too. The thread
    /// that reads their answers finishes it. So no other is woken.
    fn serve<F: Future<Output = ()> + Send + 'static>(&self, call: impl FnOnce(Arc<Volume>) -> F) {
        let call = call(self.volume.clone());
        task::run_woken(|| task::spawn_on(self.runtime.clone(), call).detach());
    }

    /// Runs a call on an inode that needs nothing from the cluster.
    fn call<T>(&self, inode: INodeNo, call: impl FnOnce(&Volume) -> Result<T>) -> Result<T, Errno> {
        self.call_in(inode, OsStr::new(""), |volume, _| call(volume))
    }

    /// A failure spoils the job, and leaves the handle to be released as any other.
    fn allow_mapping(
        &self,
        request: &Request,
        (inode, handle): (INodeNo, Handle),
        flags: OpenFlags,
    ) {
        if flags.acc_mode() == OpenAccMode::O_RDWR {
            _ = self.call(inode, |it| it.allow_mapping(request.pid(), handle));
        }
    }

    /// The same on a name in a folder.
    fn call_in<T>(
        &self,
        folder: INodeNo,
        name: &OsStr,
        call: impl FnOnce(&Volume, &str) -> Result<T>,
    ) -> Result<T, Errno> {
        let _context = self.runtime.enter();
        let outcome = text(name).and_then(|name| call(&self.volume, name));
        outcome.map_err(|error| report(&self.volume, (folder.0, &name.to_string_lossy()), &error))
    }
}

fn report(volume: &Volume, subject: (Inode, &str), error: &Error) -> Errno {
    Errno::from_i32(volume.report(subject, error).raw_os_error())
}

fn text(name: &OsStr) -> Result<&str> {
    name.to_str().ok_or(Error::Refused(rustix::io::Errno::ILSEQ, "a name must be UTF-8"))
}

fn answer(reply: ReplyEmpty, outcome: Result<(), Errno>) {
    match outcome {
        Ok(()) => reply.ok(),
        Err(errno) => reply.error(errno),
    }
}

fn answer_entry(reply: ReplyEntry, found: Result<Attributes, Errno>) {
    match found {
        Ok(it) => {
            // A file's name is never cached, so that each open sees the latest write.
            let name_lasts = if it.kind == Kind::Folder { BRIEFLY } else { NEVER };
            reply.entry_with_ttls(&lasts(&it), &name_lasts, &to_kernel(&it), Generation(0));
        }
        Err(errno) => reply.error(errno),
    }
}

fn answer_attributes(reply: ReplyAttr, found: Result<Attributes, Errno>) {
    match found {
        Ok(it) => reply.attr(&lasts(&it), &to_kernel(&it)),
        Err(errno) => reply.error(errno),
    }
}

fn lasts(attributes: &Attributes) -> Duration {
    if attributes.kind == Kind::Draft { NEVER } else { LONG }
}

fn file_type(kind: Kind) -> FileType {
    if kind == Kind::Folder { FileType::Directory } else { FileType::RegularFile }
}

fn to_kernel(&Attributes { inode, kind, size, modified }: &Attributes) -> FileAttr {
    FileAttr {
        ino: INodeNo(inode),
        size,
        blocks: size.div_ceil(512),
        atime: modified,
        mtime: modified,
        ctime: modified,
        crtime: modified,
        kind: file_type(kind),
        perm: if kind == Kind::Folder { 0o755 } else { 0o644 },
        nlink: 1,
        uid: geteuid().as_raw(),
        gid: getegid().as_raw(),
        rdev: 0,
        blksize: BLOCK_BYTES,
        flags: 0,
    }
}

fn open_flags(kind: Kind) -> FopenFlags {
    match kind {
        Kind::Draft => FopenFlags::FOPEN_DIRECT_IO,
        _ => FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH,
    }
}

fn has(flags: OpenFlags, flag: OFlags) -> bool {
    OFlags::from_bits_retain(flags.0.cast_unsigned()).contains(flag)
}

impl Filesystem for Binding {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Without the locks, the kernel would grant some that hold only on this machine.
        let needed = InitFlags::FUSE_ATOMIC_O_TRUNC
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_POSIX_LOCKS
            | InitFlags::FUSE_FLOCK_LOCKS;
        let lacks = |it| io::Error::other(format!("the kernel's FUSE lacks {it:?}"));
        config.add_capabilities(needed).map_err(lacks)?;
        // Otherwise nothing would show that a process was killed while it wrote through a mapping.
        if *exit::IS_KEPT {
            _ = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        }
        _ = config.set_max_write(BLOCK_BYTES);
        _ = config.set_max_background(MOST_BACKGROUND);
        Ok(())
    }

    fn lookup(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if self.volume.is_crowded() {
            _ = self.crowded.try_send(());
        }
        let (thread, name) = (request.pid(), name.to_owned());
        self.serve(|volume| async move {
            let found = async { volume.look_up(thread, folder.0, text(&name)?).await }.await;
            let failed = |error| report(&volume, (folder.0, &name.to_string_lossy()), &error);
            answer_entry(reply, found.map_err(failed));
        });
    }

    fn forget(&self, _: &Request, inode: INodeNo, count: u64) {
        self.volume.forget(inode.0, count);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        answer_attributes(reply, self.call(inode, |it| it.attributes(inode.0)));
    }

    /// Objects have no mode, owner or date to set. Those are ignored, so that `cp -p` works.
    fn setattr(
        &self,
        request: &Request,
        inode: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let change = |volume: &Volume| {
            volume.job()?;
            changes.size.map_or(Ok(()), |size| {
                volume.resize(request.pid(), inode.0, handle.map(|it| it.0), size)
            })?;
            volume.attributes(inode.0)
        };
        answer_attributes(reply, self.call(inode, change));
    }

    fn mknod(
        &self,
        _: &Request,
        _: INodeNo,
        _: &OsStr,
        _: FileType,
        _: Mode,
        _: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        reply.error(Errno::EPERM);
    }

    fn symlink(
        &self,
        _: &Request,
        _: INodeNo,
        _: &OsStr,
        _: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        reply.error(Errno::EPERM);
    }

    fn link(&self, _: &Request, _: INodeNo, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        reply.error(Errno::EPERM);
    }

    fn mkdir(
        &self,
        request: &Request,
        folder: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let make = |it: &Volume, name: &str| it.make_folder(request.pid(), folder.0, name);
        answer_entry(reply, self.call_in(folder, name, make));
    }

    fn unlink(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        answer(
            reply,
            self.call_in(folder, name, |it, name| it.remove(request.pid(), folder.0, name)),
        );
    }

    fn rmdir(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (thread, name) = (request.pid(), name.to_string_lossy().into_owned());
        self.serve(|volume| async move {
            let removed = volume.remove_folder(thread, folder.0, &name).await;
            answer(reply, removed.map_err(|error| report(&volume, (folder.0, &name), &error)));
        });
    }

    fn rename(
        &self,
        request: &Request,
        folder: INodeNo,
        name: &OsStr,
        new_folder: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let rename = |volume: &Volume, name: &str| {
            let to = (new_folder.0, text(new_name)?);
            volume.rename(request.pid(), (folder.0, name), to, flags.is_empty())
        };
        answer(reply, self.call_in(folder, name, rename));
    }

    /// After `ENOSYS` the kernel asks no more, and says yes.
    fn access(&self, _: &Request, _: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        match self.volume.job() {
            Ok(_) => reply.error(Errno::ENOSYS),
            Err(_) if mask.contains(AccessFlags::W_OK) => reply.error(Errno::EROFS),
            Err(_) => reply.ok(),
        }
    }

    fn open(&self, request: &Request, inode: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        let access = match flags.acc_mode() {
            _ if has(flags, OFlags::TRUNC) => Access::Replace,
            OpenAccMode::O_RDONLY => Access::Read,
            _ if has(flags, OFlags::APPEND) => Access::Append,
            OpenAccMode::O_WRONLY => Access::Write,
            OpenAccMode::O_RDWR => Access::Edit,
        };
        match self.call(inode, |it| it.open(request.pid(), inode.0, access)) {
            Ok((handle, kind)) => {
                self.allow_mapping(request, (inode, handle), flags);
                reply.opened(FileHandle(handle), open_flags(kind));
            }
            Err(errno) => reply.error(errno),
        }
    }

    fn create(
        &self,
        request: &Request,
        folder: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        // Only a writer that would have emptied an existing file may replace one that appears meanwhile.
        let claim = match (has(flags, OFlags::EXCL), has(flags, OFlags::TRUNC)) {
            (true, _) => Claim::Exclusive,
            (false, true) => Claim::Replace,
            (false, false) => Claim::Yield,
        };
        match self
            .call_in(folder, name, |it, name| it.create(request.pid(), (folder.0, name), claim))
        {
            Ok((it, handle)) => {
                self.allow_mapping(request, (INodeNo(it.inode), handle), flags);
                let (handle, flags) = (FileHandle(handle), open_flags(it.kind));
                reply.created(&NEVER, &to_kernel(&it), Generation(0), handle, flags);
            }
            Err(errno) => reply.error(errno),
        }
    }

    fn read(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        // Only the kernel's own reads, for its cache, have no owner.
        if owner.is_none()
            && let Err(errno) = self.call(inode, |it| it.fault(request.pid(), handle.0))
        {
            return reply.error(errno);
        }
        self.serve(|volume| async move {
            match volume.read(handle.0, offset, len).await {
                Ok(slices) => {
                    reply.data_vectored(&Vec::from_iter(slices.iter().map(|it| IoSlice::new(it))));
                }
                Err(error) => reply.error(report(&volume, (inode.0, ""), &error)),
            }
        });
    }

    fn write(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.call(inode, |it| it.write(request.pid(), handle.0, offset, bytes)) {
            Ok(()) => reply.written(bytes.len() as u32),
            Err(errno) => reply.error(errno),
        }
    }

    fn flush(
        &self,
        request: &Request,
        inode: INodeNo,
        handle: FileHandle,
        _: LockOwner,
        reply: ReplyEmpty,
    ) {
        answer(reply, self.call(inode, |it| it.flush(request.pid(), handle.0)));
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let _context = self.runtime.enter();
        self.volume.release(handle.0);
        reply.ok();
    }

    fn fsync(&self, _: &Request, inode: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        answer(reply, self.call(inode, |it| it.sync(handle.0)));
    }

    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        match self.call(inode, |it| it.open_folder(request.pid(), inode.0)) {
            Ok(handle) => reply.opened(FileHandle(handle), FopenFlags::empty()),
            Err(errno) => reply.error(errno),
        }
    }

    fn readdir(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        from: u64,
        mut reply: ReplyDirectory,
    ) {
        self.serve(|volume| async move {
            let entries = match volume.list(handle.0, from).await {
                Ok(entries) => entries,
                Err(error) => return reply.error(report(&volume, (inode.0, ""), &error)),
            };
            for (next, (name, kind)) in (from + 1..).zip(entries) {
                if reply.add(UNKNOWN_INODE, next, file_type(kind), name) {
                    break;
                }
            }
            reply.ok();
        });
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.volume.release(handle.0);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        const UNIT: u32 = 4096;
        let blocks = self.volume.room() / u64::from(UNIT);
        reply.statfs(blocks, blocks, blocks, 0, 0, UNIT, 255, UNIT);
    }

    fn getlk(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: LockOwner,
        _: u64,
        _: u64,
        _: LockType,
        reply: ReplyLock,
    ) {
        reply.error(Errno::ENOLCK);
    }

    fn setlk(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: LockOwner,
        _: u64,
        _: u64,
        _: LockType,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        reply.error(Errno::ENOLCK);
    }
}

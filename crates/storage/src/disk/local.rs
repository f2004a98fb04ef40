//! A folder on a Linux filesystem.

use std::fs;
use std::io::{self, IoSlice, IoSliceMut, Read};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::fs::{Advice, AtFlags, Dir, DirEntry, FallocateFlags, OFlags, SeekFrom};
use rustix::io::{Errno, ReadWriteFlags};

use super::{Disk, File, Mode, Reach, Stamp};

/// How often the data folder is looked for. Shorter stops a node whose disk was taken away sooner,
/// and wakes an idle one more often.
const GONE_POLL: Duration = Duration::from_secs(1);

/// What a direct read's memory, offset and length must be multiples of.
const DIRECT_GRAIN: usize = 4096;

/// `BTRFS_SUPER_MAGIC`. That file system frees no part of an extent.
const BTRFS: u32 = 0x9123_683e;

/// `TMPFS_MAGIC`. That file system refuses `RWF_NOWAIT`, though it has no device to wait for.
const TMPFS: u32 = 0x0102_1994;

/// `RWF_DONTCACHE`, which kernels before 6.14 and some filesystems refuse.
const DONT_CACHE: ReadWriteFlags = ReadWriteFlags::from_bits_retain(0x80);

/// Keeps other processes out of a data folder until it is dropped.
pub(crate) struct FolderLock {
    _folder: fs::File,
    identity: (u64, u64),
}

/// An inode's number is not enough: the root of every ext4 file system has the same.
fn identity(folder: &fs::Metadata) -> (u64, u64) {
    (folder.dev(), folder.ino())
}

impl FolderLock {
    /// Makes the folder if need be, and locks it. `None` means that somebody else has.
    pub(crate) fn take(path: &Path) -> io::Result<Option<Self>> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(&path)?;
        // A folder's own name must be as durable as what is in it.
        for parent in path.ancestors().skip(1).take(missing) {
            fs::File::open(parent)?.sync_all()?;
        }
        let folder = fs::File::open(&path)?;
        match folder.try_lock() {
            Ok(()) => Ok(Some(Self { identity: identity(&folder.metadata()?), _folder: folder })),
            Err(fs::TryLockError::WouldBlock) => Ok(None),
            Err(fs::TryLockError::Error(error)) => Err(error),
        }
    }

    /// Resolves once `path` is no longer the locked folder, or has no file called `landmark`.
    pub(crate) fn until_gone(
        &self,
        path: &Path,
        landmark: &str,
    ) -> impl Future<Output = ()> + use<> {
        let (own, landmark, path) = (self.identity, path.join(landmark), path.to_owned());
        async move {
            loop {
                tokio::time::sleep(GONE_POLL).await;
                let is_replaced =
                    tokio::fs::metadata(&path).await.is_ok_and(|it| identity(&it) != own);
                if is_replaced || matches!(tokio::fs::try_exists(&landmark).await, Ok(false)) {
                    return;
                }
            }
        }
    }
}

/// Works through a handle on the folder, so a folder that is swapped for another while the node
/// runs never gets any of this one's files.
pub(crate) struct LocalDisk {
    folder: OwnedFd,
    is_in_memory: bool,
}

impl LocalDisk {
    pub(crate) fn new(path: &Path) -> io::Result<Self> {
        let folder = OwnedFd::from(fs::File::open(path)?);
        let is_in_memory = rustix::fs::fstatfs(&folder).is_ok_and(|it| it.f_type as u32 == TMPFS);
        Ok(Self { folder, is_in_memory })
    }
}

impl Disk for LocalDisk {
    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.listed_inodes()?.into_iter().map(|(name, _)| name).collect())
    }

    fn listed_inodes(&self) -> io::Result<Vec<(String, u64)>> {
        let listed = |it: DirEntry| (it.file_name().to_string_lossy().into_owned(), it.ino());
        Dir::read_from(&self.folder)?.map(|entry| Ok(listed(entry?))).collect()
    }

    #[allow(clippy::useless_conversion, reason = "the fields' types differ between platforms")]
    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        let stat = rustix::fs::statat(&self.folder, name, AtFlags::empty())?;
        let modified = (stat.st_mtime.into(), stat.st_mtime_nsec.into());
        Ok(Stamp { inode: stat.st_ino.into(), modified })
    }

    fn open(&self, name: &str, mode: Mode) -> io::Result<Arc<dyn File>> {
        let flags = match mode {
            Mode::ReadOnly => OFlags::RDONLY,
            Mode::Existing => OFlags::RDWR,
            Mode::Create => OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC,
            Mode::CreateDirect => OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC | OFlags::DIRECT,
        };
        let flags = flags | OFlags::CLOEXEC;
        let file = match rustix::fs::openat(&self.folder, name, flags, 0o600.into()) {
            // Not every filesystem has direct I/O, and nothing but speed depends on it.
            Err(Errno::INVAL) if mode == Mode::CreateDirect => {
                return self.open(name, Mode::Create);
            }
            opened => opened?,
        };
        // What follows a chunk in a file is some other chunk, so read-ahead is wasted.
        let _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
        Ok(Arc::new(LocalFile {
            file: file.into(),
            direct: OnceLock::new(),
            is_in_memory: self.is_in_memory,
        }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.folder, from, &self.folder, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.folder, name, AtFlags::empty())?)
    }

    fn sync(&self) -> io::Result<()> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        let own_handle = rustix::fs::openat(&self.folder, ".", flags, 0.into())?;
        Ok(rustix::fs::fsync(own_handle)?)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let stats = rustix::fs::fstatvfs(&self.folder)?;
        Ok(stats.f_bavail.saturating_mul(stats.f_frsize))
    }
}

struct LocalFile {
    file: fs::File,
    /// A second handle for direct reads, from the first of those on.
    direct: OnceLock<OwnedFd>,
    is_in_memory: bool,
}

impl LocalFile {
    fn direct(&self) -> Result<&OwnedFd, Errno> {
        if let Some(direct) = self.direct.get() {
            return Ok(direct);
        }
        // The file may have lost its name by now.
        let path = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        let flags = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
        let direct = rustix::fs::open(path, flags, 0.into())?;
        Ok(self.direct.get_or_init(|| direct))
    }

    /// To evict a range first would not do: the kernel keeps a folio that the range covers only in part.
    fn read_past_cache(&self, buffers: &mut [IoSliceMut<'_>], offset: u64) -> io::Result<()> {
        let skipped = offset as usize % DIRECT_GRAIN;
        let wanted: usize = buffers.iter().map(|buffer| buffer.len()).sum();
        let length = (skipped + wanted).next_multiple_of(DIRECT_GRAIN);
        let mut memory = vec![0u8; length + DIRECT_GRAIN];
        let start = memory.as_ptr().align_offset(DIRECT_GRAIN);
        let (pages, mut read) = (&mut memory[start..start + length], 0);
        // A failure to open it says nothing of its bytes.
        let direct = self.direct().map_err(|_| Errno::INVAL)?;
        while read < skipped + wanted {
            let at = offset + read as u64 - skipped as u64;
            let more =
                rustix::io::retry_on_intr(|| rustix::io::pread(direct, &mut pages[read..], at))?;
            read += more;
            if more == 0 || !more.is_multiple_of(DIRECT_GRAIN) {
                break;
            }
        }
        let mut bytes = pages.get(skipped..read).unwrap_or_default();
        buffers.iter_mut().try_for_each(|buffer| bytes.read_exact(buffer))
    }
}

impl File for LocalFile {
    fn read(
        &self,
        mut buffers: &mut [IoSliceMut<'_>],
        mut offset: u64,
        reach: Reach,
    ) -> io::Result<()> {
        if reach == Reach::PastCache {
            match self.read_past_cache(buffers, offset) {
                // This file system has no direct reads.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => self.evict()?,
                outcome => return outcome,
            }
        }
        IoSliceMut::advance_slices(&mut buffers, 0);
        while !buffers.is_empty() {
            let outcome = match reach {
                Reach::Once => rustix::io::preadv2(&self.file, buffers, offset, DONT_CACHE)
                    .or_else(|_| rustix::io::preadv(&self.file, buffers, offset)),
                Reach::Direct => (self.direct())
                    .and_then(|direct| rustix::io::preadv(direct, buffers, offset))
                    .or_else(|_| rustix::io::preadv(&self.file, buffers, offset)),
                Reach::Cache if self.is_in_memory => {
                    rustix::io::preadv(&self.file, buffers, offset)
                }
                Reach::Cache => {
                    rustix::io::preadv2(&self.file, buffers, offset, ReadWriteFlags::NOWAIT)
                }
                Reach::Device | Reach::PastCache => rustix::io::preadv(&self.file, buffers, offset),
            };
            match outcome {
                Ok(read @ 1..) => {
                    IoSliceMut::advance_slices(&mut buffers, read);
                    offset += read as u64;
                }
                Err(Errno::INTR) => {}
                // Filesystems decline such a read in several ways. One that may wait finds out why.
                _ if reach == Reach::Cache => return Err(io::ErrorKind::WouldBlock.into()),
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn write(&self, mut buffers: &mut [IoSlice<'_>], mut offset: u64) -> io::Result<()> {
        IoSlice::advance_slices(&mut buffers, 0);
        while !buffers.is_empty() {
            match rustix::io::pwritev(&self.file, buffers, offset) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => {
                    IoSlice::advance_slices(&mut buffers, written);
                    offset += written as u64;
                }
                Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn evict(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?)
    }

    fn forget(&self, Range { start, end }: Range<u64>) {
        let _ =
            rustix::fs::fadvise(&self.file, start, NonZeroU64::new(end - start), Advice::DontNeed);
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn footprint(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.blocks() * 512)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<bool> {
        let stays_taken = rustix::fs::fstatfs(&self.file)?.f_type as u32 == BTRFS
            && rustix::fs::seek(&self.file, SeekFrom::Data(range.start))
                .is_ok_and(|at| at < range.end);
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        match rustix::fs::fallocate(&self.file, flags, range.start, range.end - range.start) {
            // Then the space comes back only when the whole file is removed.
            Err(Errno::OPNOTSUPP) => Ok(false),
            outcome => Ok(outcome.map(|()| stays_taken)?),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{FileExt, OpenOptionsExt};

    use super::*;

    /// How many bytes `read` fetches from the device.
    fn fetched_by(read: impl FnOnce()) -> u64 {
        let count = || -> Option<u64> {
            let counts = fs::read_to_string("/proc/thread-self/io").ok()?;
            counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok())
        };
        let before = count().unwrap_or(0);
        read();
        count().unwrap_or(0) - before
    }

    /// A large write may leave one folio in the cache, which no eviction of a part of it drops.
    #[test]
    fn p4_f_a_read_past_the_cache_reaches_the_device_after_a_large_write() {
        const PAGE: usize = DIRECT_GRAIN;
        let folder = tempfile::tempdir().unwrap();
        let file = LocalDisk::new(folder.path()).unwrap().open("file", Mode::Create).unwrap();
        file.write_slice(&vec![7; 1 << 20], 0).unwrap();
        file.sync().unwrap();
        let read = || assert_eq!(file.read_vec(5, 9, Reach::PastCache).unwrap(), [7; 9]);
        let fetched = fetched_by(read);

        // Not every file system has a device, or counts its reads.
        let (mut options, mut memory) = (fs::File::options(), vec![0u8; 2 * PAGE]);
        options.read(true).custom_flags(OFlags::DIRECT.bits().cast_signed());
        let start = memory.as_ptr().align_offset(PAGE);
        let direct = options.open(folder.path().join("file"));
        let read = || drop(direct.and_then(|it| it.read_at(&mut memory[start..][..PAGE], 0)));
        assert!(fetched >= fetched_by(read).min(PAGE as u64));
    }
}

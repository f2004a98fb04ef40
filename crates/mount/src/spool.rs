//! Where a file's bytes wait until it is saved.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use keelhaul_client::{Pages, Source};
use keelhaul_model::limits::SMALL_BYTES;

/// Makes spools.
pub trait Spools: Send + Sync {
    /// An empty one, which leaves nothing behind when it is dropped.
    fn create(&self) -> io::Result<Arc<dyn Spool>>;

    /// How many bytes there is room for.
    fn room(&self) -> io::Result<u64>;
}

/// The bytes of one file that is being written.
pub trait Spool: Send + Sync {
    /// Fills all of `bytes`.
    fn read(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;

    /// Writes all of `bytes`. A gap before them reads as zeros.
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Cuts it short, or adds zeros.
    fn resize(&self, size: u64) -> io::Result<()>;

    /// Whether a long read must be kept off the runtime's threads.
    fn may_block(&self) -> bool {
        true
    }
}

/// Keeps spools in a folder, as files with no name. So not even a crash leaves one behind.
pub struct SpoolFolder(pub PathBuf);

impl Spools for SpoolFolder {
    fn create(&self) -> io::Result<Arc<dyn Spool>> {
        Ok(Arc::new(tempfile::tempfile_in(&self.0)?))
    }

    fn room(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(&self.0)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }
}

impl Spool for File {
    fn read(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(bytes, offset)
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }
}

/// Some of a spool's bytes, as the body of an upload.
pub(crate) struct Span {
    pub(crate) spool: Arc<dyn Spool>,
    pub(crate) range: Range<u64>,
}

impl Span {
    fn len(&self) -> u64 {
        self.range.end - self.range.start
    }
}

impl Source for Span {
    fn size(&self) -> Option<u64> {
        Some(self.len())
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        Ok(self.len().saturating_sub(offset))
    }

    async fn fill(&mut self, offset: u64, mut pages: Pages) -> io::Result<Pages> {
        let (spool, mut offset) = (self.spool.clone(), self.range.start + offset);
        let read = move || {
            for slice in pages.slices() {
                spool.read(slice, offset)?;
                offset += slice.len() as u64;
            }
            Ok(pages)
        };
        // A small file takes less time to read than another thread does to wake.
        if self.len() > SMALL_BYTES && self.spool.may_block() {
            tokio::task::spawn_blocking(read).await?
        } else {
            read()
        }
    }
}

//! Where an upload's bytes come from.

use std::fmt;
use std::fs::{File, Metadata};
use std::io::{self, Seek};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::object::Tag;
use keelhaul_mux::Page;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::task::spawn_blocking;

/// The body of an upload.
///
/// Reading has two steps, so that a source that is slow holds no memory while it waits, and one
/// that is ready writes straight into the pages that go to the socket. An error from either step
/// aborts the upload. One of the kind `InvalidData` also throws away its checkpoint, so that no later
/// call with the same key goes on from bytes that are damaged.
///
/// [`Bytes`], [`FileSource`] and [`ReaderSource`] are sources.
pub trait Source: Send {
    /// The body's size, if it is known. A body that turns out longer or shorter is not saved.
    fn size(&self) -> Option<u64>;

    /// Whether the same bytes can be read again, from any offset.
    ///
    /// If not, offsets only go forward, and the library keeps what it has sent until a
    /// checkpoint covers it, within its memory budget.
    fn is_replayable(&self) -> bool;

    /// Waits until there are bytes at `offset`, and says how many can be had without waiting for
    /// more. 0 means that the body ends there.
    ///
    /// This future may be dropped and asked for again, and must lose nothing by it: no bytes, and if the
    /// source cannot be read again, no work that takes long.
    fn ready(&mut self, offset: u64) -> impl Future<Output = io::Result<u64>> + Send;

    /// Fills all of `pages` with the bytes from `offset` on, which `ready` has said are there.
    fn fill(&mut self, offset: u64, pages: Pages)
    -> impl Future<Output = io::Result<Pages>> + Send;

    /// Fails unless the body is still the one that was read, which has this CRC-64/NVME. It is asked
    /// once the body has ended, and before anything is committed.
    ///
    /// Only a source that can change while it is read needs this. One that wraps another must pass it on.
    fn confirm(&mut self, _checksum: u64) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }

    /// What to store about the body, such as an ETag. It is asked for once the body has ended.
    fn tag(&self) -> Option<Tag> {
        None
    }
}

/// Memory for a [`Source`] to fill. It can be moved to another thread.
pub struct Pages {
    pages: Vec<Page>,
    /// How much of the first page is filled already.
    skip: usize,
    len: usize,
}

impl Pages {
    /// Room for up to `len` more bytes in `pages`, of which only the first may hold any yet.
    pub(crate) fn new(pages: Vec<Page>, len: u64) -> Self {
        let skip = pages.first().map_or(0, |page| page.len());
        let len = len.min((pages.len() * BLOCK_SIZE - skip) as u64) as usize;
        Self { pages, skip, len }
    }

    /// How many bytes to fill.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there is nothing to fill.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The memory to fill, in order.
    pub fn slices(&mut self) -> impl Iterator<Item = &mut [u8]> {
        let (mut skip, mut left) = (self.skip, self.len);
        self.pages.iter_mut().map(move |page| {
            let start = std::mem::take(&mut skip);
            let len = left.min(BLOCK_SIZE - start);
            left -= len;
            &mut page.buffer()[start..start + len]
        })
    }

    /// Fills the pages from the front of `bytes`.
    #[must_use]
    pub fn copy_from(mut self, mut bytes: impl Buf) -> Self {
        self.slices().for_each(|slice| bytes.copy_to_slice(slice));
        self
    }

    pub(crate) fn into_filled(mut self) -> Vec<Page> {
        let total = self.skip + self.len;
        self.pages.truncate(total.div_ceil(BLOCK_SIZE));
        for (index, page) in self.pages.iter_mut().enumerate() {
            page.set_len(BLOCK_SIZE.min(total - index * BLOCK_SIZE));
        }
        self.pages
    }
}

impl Source for Bytes {
    fn size(&self) -> Option<u64> {
        Some(self.len() as u64)
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        Ok((self.len() as u64).saturating_sub(offset))
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        Ok(pages.copy_from(&self[offset as usize..]))
    }
}

/// A regular file. If it changes during the upload, the upload fails with [`FileChanged`].
///
/// No time of a file proves that it is unchanged, so it is read a second time before the commit. A
/// change of its inode fails the upload too, such as a new mode or a renaming, but not a new link.
#[derive(Clone)]
pub struct FileSource {
    file: Arc<File>,
    before: Arc<Metadata>,
    /// Where the body begins in the file.
    origin: u64,
}

/// The cause inside the error of a [`FileSource`] whose file has changed.
#[derive(Debug)]
pub struct FileChanged;

impl fmt::Display for FileChanged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the file changed while it was being read")
    }
}

impl std::error::Error for FileChanged {}

/// How much one blocking call reads of a file that is being confirmed. It cannot be cancelled.
const CONFIRM_STEP_BYTES: u64 = 8 << 20;

impl FileSource {
    /// Opens the file at `path`.
    pub async fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref().to_owned();
        spawn_blocking(move || Self::new(File::open(path)?)).await?
    }

    /// The whole of an open file, wherever its cursor is.
    pub fn new(file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        if !metadata.is_file() {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "not a regular file"));
        }
        Ok(Self { file: Arc::new(file), before: Arc::new(metadata), origin: 0 })
    }

    /// An open file from its cursor on. The cursor is not moved.
    pub fn rest_of(mut file: File) -> io::Result<Self> {
        Ok(Self { origin: file.stream_position()?, ..Self::new(file)? })
    }

    fn len(&self) -> u64 {
        self.before.len().saturating_sub(self.origin)
    }

    fn read(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(into, self.origin + offset).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => io::Error::other(FileChanged),
            _ => error,
        })
    }

    /// Extends `sum` by one step.
    fn sum_more(&self, mut sum: BodySum) -> io::Result<BodySum> {
        let end = self.len().min(sum.size + CONFIRM_STEP_BYTES);
        let mut block = vec![0; BLOCK_SIZE.min((end - sum.size) as usize)];
        while sum.size < end {
            block.truncate((end - sum.size) as usize);
            self.read(&mut block, sum.size)?;
            sum.update(&block);
        }
        Ok(sum)
    }

    /// This finds most changes with no reading, and those that have yet to be finished.
    fn expect_whole(&self) -> io::Result<()> {
        let (before, now) = (&self.before, self.file.metadata()?);
        let changed_at = |it: &Metadata| (it.ctime(), it.ctime_nsec());
        let was_touched = changed_at(before) != changed_at(&now) && before.nlink() == now.nlink();
        if was_touched || (before.len(), before.modified()?) != (now.len(), now.modified()?) {
            return Err(io::Error::other(FileChanged));
        }
        // What is in /proc says that it is empty.
        match self.file.read_at(&mut [0], before.len())? {
            0 => Ok(()),
            _ => Err(io::Error::other("the file has more bytes than its size says")),
        }
    }
}

impl Source for FileSource {
    fn size(&self) -> Option<u64> {
        Some(self.len())
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        let left = self.len().saturating_sub(offset);
        if left == 0 {
            self.expect_whole()?;
        }
        Ok(left)
    }

    async fn fill(&mut self, mut offset: u64, mut pages: Pages) -> io::Result<Pages> {
        let source = self.clone();
        let read = move || {
            for slice in pages.slices() {
                source.read(slice, offset)?;
                offset += slice.len() as u64;
            }
            Ok(pages)
        };
        spawn_blocking(read).await?
    }

    /// If two passes agree, they show the file as it was at the moment between them.
    async fn confirm(&mut self, checksum: u64) -> io::Result<()> {
        let mut sum = BodySum::default();
        while sum.size < self.len() {
            let source = self.clone();
            sum = spawn_blocking(move || source.sum_more(sum)).await??;
        }
        if sum.checksum == checksum { Ok(()) } else { Err(io::Error::other(FileChanged)) }
    }
}

/// Anything that can be read once, such as a pipe.
///
/// The body ends where the reader does. If a reader can end early without an error, as a pipe
/// does when its writer dies, give the size.
pub struct ReaderSource<R> {
    reader: R,
    size: Option<u64>,
    buffer: BytesMut,
    /// Grows while reads fill it, so that only a fast reader has a large buffer.
    read_size: usize,
}

const MAX_READ_SIZE: usize = 16 * BLOCK_SIZE;

impl<R> ReaderSource<R> {
    /// Reads `reader` to its end, which must come after exactly `size` bytes if that is given.
    pub fn new(reader: R, size: Option<u64>) -> Self {
        Self { reader, size, buffer: BytesMut::new(), read_size: BLOCK_SIZE }
    }
}

impl<R: AsyncRead + Unpin + Send> Source for ReaderSource<R> {
    fn size(&self) -> Option<u64> {
        self.size
    }

    fn is_replayable(&self) -> bool {
        false
    }

    async fn ready(&mut self, _offset: u64) -> io::Result<u64> {
        if self.buffer.is_empty() {
            self.buffer.reserve(self.read_size);
            if self.reader.read_buf(&mut self.buffer).await? >= self.read_size {
                self.read_size = MAX_READ_SIZE.min(2 * self.read_size);
            }
        }
        Ok(self.buffer.len() as u64)
    }

    async fn fill(&mut self, _offset: u64, pages: Pages) -> io::Result<Pages> {
        Ok(pages.copy_from(&mut self.buffer))
    }
}

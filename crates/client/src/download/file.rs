//! A download into a file.

use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::Arc;

use rustix::io::{pwritev, retry_on_intr};
use tokio::task::spawn_blocking;

use super::ranges::Sink;
use super::{Chunk, Download};
use crate::Result;

/// The disk is set to work on each run of so many bytes, or the caller's sync would find them all
/// unwritten.
const WRITE_BEHIND_BYTES: u64 = 8 << 20;

impl Download {
    /// Writes the remaining bytes to the start of a regular file, as
    /// [`write_ranges`](Self::write_ranges) does, and tells `progress` the size of each write.
    ///
    /// Until it succeeds the file has gaps. So write to a new one, sync it, and then rename it.
    pub async fn write_to_file(
        &mut self,
        file: &File,
        progress: impl Fn(u64) + Clone + Send + 'static,
    ) -> Result<io::Result<()>> {
        let file = match file.try_clone() {
            Ok(file) => Arc::new(file),
            Err(error) => return Ok(Err(error)),
        };
        self.write_ranges(move |Range { start, .. }| FileSink {
            file: file.clone(),
            dirty: start..start,
            progress: progress.clone(),
        })
        .await
    }
}

struct FileSink<P> {
    file: Arc<File>,
    /// What the disk has not been told of. The next write follows it.
    dirty: Range<u64>,
    progress: P,
}

impl<P: Fn(u64) + Send + 'static> Sink for FileSink<P> {
    async fn write(&mut self, chunks: Vec<Chunk>) -> io::Result<()> {
        let (file, offset) = (self.file.clone(), self.dirty.end);
        let end = offset + chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
        self.dirty.end = end;
        let is_due = end - self.dirty.start >= WRITE_BEHIND_BYTES;
        let due = is_due.then(|| std::mem::replace(&mut self.dirty, end..end));
        let write = move || {
            write_all_at(&file, &chunks, offset)?;
            due.into_iter().for_each(|range| start_writeback(&file, range));
            io::Result::Ok(())
        };
        spawn_blocking(write).await??;
        (self.progress)(end - offset);
        Ok(())
    }
}

fn write_all_at(file: &File, chunks: &[Chunk], mut offset: u64) -> io::Result<()> {
    let mut slices: Vec<_> = chunks.iter().map(|chunk| IoSlice::new(chunk)).collect();
    let mut slices = &mut slices[..];
    while !slices.is_empty() {
        let written = retry_on_intr(|| pwritev(file, slices, offset))?;
        if written == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut slices, written);
        offset += written as u64;
    }
    Ok(())
}

/// On this advice Linux starts to write a range's dirty pages. It drops only those that are clean.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
fn start_writeback(file: &File, Range { start, end }: Range<u64>) {
    #[cfg(target_os = "linux")]
    {
        let length = std::num::NonZero::new(end - start);
        _ = rustix::fs::fadvise(file, start, length, rustix::fs::Advice::DontNeed);
    }
}

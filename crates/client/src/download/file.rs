//! A download into a file.

use std::fs::File;
use std::io::{self, IoSlice};
use std::iter;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use keelhaul_model::checksum::BodySum;
use rustix::io::{pwritev, retry_on_intr};
use tokio::task::spawn_blocking;

use super::ranges::{Parts, Sink};
use super::{Chunk, Download};
use crate::{Error, ErrorKind, Result};

/// The disk is set to work on each run of so many bytes, or the caller's sync would find them all
/// unwritten.
const WRITE_BEHIND_BYTES: u64 = 8 << 20;

const READ_BYTES: u64 = 1 << 20;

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
        let written = move |range: Range<u64>| progress(range.end - range.start);
        self.finish_file(file, &[], written).await
    }

    /// Like [`write_to_file`](Self::write_to_file), for a file that `has` some ranges of the object from
    /// an earlier download, in order. Each range that this one writes is told to `written`, which may block.
    ///
    /// Those that the file has are read, and not fetched. If they are not the object's bytes after all,
    /// it ends with `ChecksumMismatch`. The download must be of a whole object, and unread.
    pub async fn finish_file(
        &mut self,
        file: &File,
        has: &[Range<u64>],
        written: impl Fn(Range<u64>) + Clone + Send + 'static,
    ) -> Result<io::Result<()>> {
        let missing = gaps(has, self.remaining())
            .filter(|_| has.is_empty() || self.cursor.has_all_to_come())
            .ok_or_else(|| Error::new(ErrorKind::Invalid, "the ranges do not fit the download"))?;
        let file = match file.try_clone() {
            Ok(file) => Arc::new(file),
            Err(error) => return Ok(Err(error)),
        };
        let mut parts = Parts::new();
        for range in has.iter().cloned() {
            let (file, cursor) = (file.clone(), self.cursor.part(range.clone()));
            parts.spawn(async move {
                match sum_of(file, range).await {
                    Ok(sum) => (Ok(Ok(())), cursor.having(sum)),
                    Err(error) => (Ok(Err(error)), cursor),
                }
            });
        }
        let sink_for = move |Range { start, .. }| FileSink {
            file: file.clone(),
            dirty: start..start,
            written: written.clone(),
        };
        self.write_missing(missing, parts, sink_for).await
    }
}

/// What `ranges` leave of `size` bytes, unless one is empty, out of order or beyond those.
fn gaps(ranges: &[Range<u64>], size: u64) -> Option<Vec<Range<u64>>> {
    let starts = iter::once(0).chain(ranges.iter().map(|it| it.end));
    let ends = ranges.iter().map(|it| it.start).chain([size]);
    let gaps = Vec::from_iter(starts.zip(ends).map(|(start, end)| start..end));
    let fit = gaps.iter().all(|it| it.start <= it.end) && !ranges.iter().any(Range::is_empty);
    fit.then(|| gaps.into_iter().filter(|it| !it.is_empty()).collect())
}

async fn sum_of(file: Arc<File>, range: Range<u64>) -> io::Result<BodySum> {
    let mut sum = BodySum::default();
    while range.start + sum.size < range.end {
        let (file, offset) = (file.clone(), range.start + sum.size);
        let mut bytes = vec![0; (range.end - offset).min(READ_BYTES) as usize];
        let read = move || {
            file.read_exact_at(&mut bytes, offset)?;
            sum.update(&bytes);
            io::Result::Ok(sum)
        };
        sum = spawn_blocking(read).await??;
    }
    Ok(sum)
}

struct FileSink<W> {
    file: Arc<File>,
    /// What the disk has not been told of. The next write follows it.
    dirty: Range<u64>,
    written: W,
}

impl<W: Fn(Range<u64>) + Clone + Send + 'static> Sink for FileSink<W> {
    async fn write(&mut self, chunks: Vec<Chunk>) -> io::Result<()> {
        let (file, offset, written) = (self.file.clone(), self.dirty.end, self.written.clone());
        let end = offset + chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
        self.dirty.end = end;
        let is_due = end - self.dirty.start >= WRITE_BEHIND_BYTES;
        let due = is_due.then(|| std::mem::replace(&mut self.dirty, end..end));
        let write = move || {
            write_all_at(&file, &chunks, offset)?;
            due.into_iter().for_each(|range| start_writeback(&file, range));
            written(offset..end);
            io::Result::Ok(())
        };
        spawn_blocking(write).await?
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ranges_that_lie_in_order_within_the_object_leave_gaps() {
        assert_eq!(gaps(&[2..4, 4..5, 7..9], 10), Some(vec![0..2, 5..7, 9..10]));
        assert_eq!(gaps(&[0..4, 4..10], 10), Some(vec![]));
        for bad in [[4..6, 0..2], [0..5, 4..6], [0..2, 8..11], [0..2, 5..5]] {
            assert_eq!(gaps(&bad, 10), None);
        }
    }
}

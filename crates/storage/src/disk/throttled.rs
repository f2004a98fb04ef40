//! Slows a disk to the pace of a spinning one, for tests and benchmarks.
//!
//! The device does one operation at a time, in order of arrival. Each costs a seek, even if it follows on
//! from the last, and then the time of its bytes. These are the operations:
//!
//! | Call | Operations |
//! |---|---|
//! | A read | One, unless the page cache would have all of it |
//! | A direct write | One |
//! | A file's sync | One for each stretch of dirty pages, one for the journal if the file has grown, and one for the flush. None if nothing has been written. |
//! | The folder's sync | Two: the journal, and the flush |
//! | Removing a file, or punching a hole | One |
//!
//! The page cache is modelled too, and starts empty, so the real files may be in memory. Inodes count as cached.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::io::{self, IoSlice, IoSliceMut};
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelhaul_model::units::{Rate, Size};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashSet};
use serde::Deserialize;

use super::{Disk, File, Mode, Reach, Stamp};

const PAGE_BYTES: u64 = 4096;

/// The disk that a node is to behave as if it had.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Throttle {
    /// How many operations it would do in a second, if they moved no bytes.
    pub operations: NonZeroU32,
    /// How fast it moves bytes. Zero is no limit.
    #[serde(default = "default_rate")]
    pub rate: Rate,
    /// The page cache in front of it.
    #[serde(default = "default_cache")]
    pub cache: Size,
}

fn default_rate() -> Rate {
    Rate(200_000_000)
}

fn default_cache() -> Size {
    Size::mib(256)
}

pub(crate) struct ThrottledDisk {
    disk: Arc<dyn Disk>,
    device: Arc<Device>,
}

impl ThrottledDisk {
    pub(crate) fn new(disk: Arc<dyn Disk>, throttle: Throttle) -> Self {
        let device = Device { throttle, free_at: Instant::now().into(), cache: Mutex::default() };
        Self { disk, device: Arc::new(device) }
    }
}

struct Device {
    throttle: Throttle,
    /// When it will have done all that it has been asked.
    free_at: Mutex<Instant>,
    /// The pages that were last used, and those before them, by file and number. Each holds half of it.
    cache: Mutex<[FxHashSet<(u64, u64)>; 2]>,
}

impl Device {
    fn work(&self, (call, file): (&str, &str), operations: usize, bytes: u64) {
        tracing::debug!(call, file, operations, bytes, "the throttled disk works");
        let Throttle { operations: per_second, rate, .. } = self.throttle;
        let seeking = Duration::from_secs(operations as u64) / per_second.get();
        let moving = Duration::from_nanos((bytes * 1_000_000_000).checked_div(rate.0).unwrap_or(0));
        let done_at = {
            let mut free_at = self.free_at.lock();
            *free_at = Instant::now().max(*free_at) + seeking + moving;
            *free_at
        };
        std::thread::sleep(done_at.saturating_duration_since(Instant::now()));
    }

    fn is_cached(&self, file: u64, mut pages: Range<u64>) -> bool {
        let cache = self.cache.lock();
        pages.all(|page| cache.iter().any(|half| half.contains(&(file, page))))
    }

    fn keep(&self, file: u64, pages: Range<u64>) {
        let [latest, earlier] = &mut *self.cache.lock();
        if latest.len() as u64 * PAGE_BYTES >= self.throttle.cache.0 / 2 {
            *earlier = std::mem::take(latest);
        }
        latest.extend(pages.map(|page| (file, page)));
    }
}

impl Disk for ThrottledDisk {
    fn open(&self, name: &str, mode: Mode) -> io::Result<Arc<dyn File>> {
        let file = self.disk.open(name, mode)?;
        Ok(Arc::new(ThrottledFile {
            unsynced: Mutex::new(None),
            file,
            name: name.to_owned(),
            number: FxBuildHasher.hash_one(name),
            is_direct: mode == Mode::CreateDirect,
            device: Arc::clone(&self.device),
        }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.device.work(("remove", name), 1, 0);
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.device.work(("sync", "folder"), 2, 0);
        self.disk.sync()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.disk.names()
    }

    fn listed_inodes(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.listed_inodes()
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        self.disk.stamp(name)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

struct ThrottledFile {
    file: Arc<dyn File>,
    name: String,
    /// Names it in the cache.
    number: u64,
    is_direct: bool,
    unsynced: Mutex<Option<Unsynced>>,
    device: Arc<Device>,
}

#[derive(Default)]
struct Unsynced {
    dirty_pages: BTreeSet<u64>,
    has_grown: bool,
}

fn pages(offset: u64, length: u64) -> Range<u64> {
    offset / PAGE_BYTES..(offset + length).div_ceil(PAGE_BYTES)
}

impl File for ThrottledFile {
    fn read(&self, buffers: &mut [IoSliceMut<'_>], offset: u64, reach: Reach) -> io::Result<()> {
        let length = buffers.iter().map(|buffer| buffer.len() as u64).sum();
        let is_cached = || self.device.is_cached(self.number, pages(offset, length));
        match reach {
            _ if length == 0 => {}
            Reach::Cache | Reach::Device | Reach::Once if is_cached() => {}
            Reach::Cache => return Err(io::ErrorKind::WouldBlock.into()),
            Reach::PastCache => self.device.work(("reread", &self.name), 1, length),
            Reach::Device | Reach::Once | Reach::Direct => {
                self.device.work(("read", &self.name), 1, length)
            }
        }
        if !matches!(reach, Reach::Once | Reach::Direct) {
            self.device.keep(self.number, pages(offset, length));
        }
        self.file.read(buffers, offset, if reach == Reach::Cache { Reach::Device } else { reach })
    }

    fn write(&self, buffers: &mut [IoSlice<'_>], offset: u64) -> io::Result<()> {
        let length: u64 = buffers.iter().map(|buffer| buffer.len() as u64).sum();
        let grows = offset + length > self.file.size()?;
        let dirtied = if self.is_direct {
            self.device.work(("write", &self.name), 1, length);
            0..0
        } else {
            pages(offset, length)
        };
        self.device.keep(self.number, dirtied.clone());
        let mut unsynced = self.unsynced.lock();
        let unsynced = unsynced.get_or_insert_default();
        unsynced.dirty_pages.extend(dirtied);
        unsynced.has_grown |= grows;
        self.file.write(buffers, offset)
    }

    fn sync(&self) -> io::Result<()> {
        let unsynced = self.unsynced.lock().take();
        if let Some(Unsynced { dirty_pages, has_grown }) = unsynced {
            let ends = dirty_pages.iter().filter(|&page| !dirty_pages.contains(&(page + 1)));
            let bytes = dirty_pages.len() as u64 * PAGE_BYTES;
            self.device.work(
                ("sync", &self.name),
                ends.count() + usize::from(has_grown) + 1,
                bytes,
            );
        }
        self.file.sync()
    }

    fn punch(&self, range: Range<u64>) -> io::Result<bool> {
        self.device.work(("punch", &self.name), 1, 0);
        self.file.punch(range)
    }

    fn evict(&self) -> io::Result<()> {
        let mut cache = self.device.cache.lock();
        cache.iter_mut().for_each(|half| half.retain(|&(file, _)| file != self.number));
        self.file.evict()
    }

    fn forget(&self, Range { start, end }: Range<u64>) {
        for half in self.device.cache.lock().iter_mut() {
            pages(start, end - start).for_each(|page| _ = half.remove(&(self.number, page)));
        }
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn footprint(&self) -> io::Result<u64> {
        self.file.footprint()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::simulated::SimulatedDisk;

    #[test]
    fn syncs_and_misses_take_their_time_and_only_direct_writes_pass_the_cache() {
        let operations = NonZeroU32::new(100).unwrap();
        let throttle = Throttle { operations, rate: Rate(0), cache: default_cache() };
        let disk = ThrottledDisk::new(Arc::new(SimulatedDisk::new(0)), throttle);
        for (name, mode, least_ms) in [("a", Mode::Create, 40), ("b", Mode::CreateDirect, 50)] {
            let (file, started) = (disk.open(name, mode).unwrap(), Instant::now());
            file.write_slice(&[1; 4096], 0).unwrap();
            file.write_slice(&[1; 4096], 65536).unwrap();
            file.sync().unwrap();
            assert_eq!(file.read_vec(0, 10, Reach::Cache).is_ok(), mode == Mode::Create);
            file.read_vec(0, 10, Reach::Device).unwrap();
            file.read_vec(20, 10, Reach::Cache).unwrap();
            assert!(started.elapsed() >= Duration::from_millis(least_ms));
        }
    }
}

//! Notices how busy a disk is, and if it has stopped answering, whichever thread is waiting for it.

use std::collections::BTreeSet;
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Disk, File, Mode, Reach, Stamp};

/// A disk that knows how long its oldest call has been waiting for the device.
pub(crate) struct TimedDisk {
    disk: Arc<dyn Disk>,
    calls: Arc<Calls>,
}

impl TimedDisk {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, calls: Arc::default() }
    }

    pub(crate) fn longest_wait(&self) -> Duration {
        self.calls.0.lock().waiting.first().map_or(Duration::ZERO, |(since, _)| since.elapsed())
    }

    pub(crate) fn activity(&self) -> Activity {
        let State { busy, busy_since, usual_call, .. } = *self.calls.0.lock();
        let busy = busy + busy_since.map_or(Duration::ZERO, |since| since.elapsed());
        Activity { busy, is_idle: busy_since.is_none(), usual_call }
    }
}

/// How much a disk has to do.
#[derive(Clone, Copy)]
pub(crate) struct Activity {
    /// For how long, in all, some call has been waiting for it.
    pub(crate) busy: Duration,
    pub(crate) is_idle: bool,
    /// The mean time of its last calls.
    pub(crate) usual_call: Duration,
}

#[derive(Default)]
struct Calls(Mutex<State>);

#[derive(Default)]
struct State {
    begun: u64,
    /// When each call began, and its number. There is at most one for each thread.
    waiting: BTreeSet<(Instant, u64)>,
    /// Since when there has always been a call waiting, and the lengths of earlier such spells.
    busy_since: Option<Instant>,
    busy: Duration,
    usual_call: Duration,
}

impl Calls {
    fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let key = {
            let mut state = self.0.lock();
            state.begun += 1;
            let key = (Instant::now(), state.begun);
            state.waiting.insert(key);
            state.busy_since.get_or_insert(key.0);
            key
        };
        let result = call();
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        state.waiting.remove(&key);
        state.usual_call = (state.usual_call * 15 + (now - key.0)) / 16;
        if let Some(since) = state.busy_since.take_if(|_| state.waiting.is_empty()) {
            state.busy += now - since;
        }
        result
    }
}

impl Disk for TimedDisk {
    fn names(&self) -> io::Result<Vec<String>> {
        self.disk.names()
    }

    fn listed_inodes(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.listed_inodes()
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        self.calls.time(|| self.disk.stamp(name))
    }

    fn open(&self, name: &str, mode: Mode) -> io::Result<Arc<dyn File>> {
        let file = self.calls.time(|| self.disk.open(name, mode))?;
        Ok(Arc::new(TimedFile { file, calls: Arc::clone(&self.calls) }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.calls.time(|| self.disk.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.calls.time(|| self.disk.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.calls.time(|| self.disk.sync())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

struct TimedFile {
    file: Arc<dyn File>,
    calls: Arc<Calls>,
}

impl File for TimedFile {
    fn read(&self, buffers: &mut [IoSliceMut<'_>], offset: u64, reach: Reach) -> io::Result<()> {
        match reach {
            Reach::Cache => self.file.read(buffers, offset, reach),
            _ => self.calls.time(|| self.file.read(buffers, offset, reach)),
        }
    }

    fn write(&self, buffers: &mut [IoSlice<'_>], offset: u64) -> io::Result<()> {
        self.calls.time(|| self.file.write(buffers, offset))
    }

    fn sync(&self) -> io::Result<()> {
        self.calls.time(|| self.file.sync())
    }

    fn evict(&self) -> io::Result<()> {
        self.file.evict()
    }

    fn forget(&self, range: Range<u64>) {
        self.file.forget(range);
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn footprint(&self) -> io::Result<u64> {
        self.file.footprint()
    }

    fn punch(&self, range: Range<u64>) -> io::Result<bool> {
        self.calls.time(|| self.file.punch(range))
    }
}

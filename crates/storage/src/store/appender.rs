//! The way into the heap: a write-behind buffer that all open chunks share, and the thread that
//! empties it.
//!
//! An append copies its blocks into the buffer and is done. It wakes nobody, and its caller's
//! pages are free at once. The thread is woken only by a full run or by a seal, so a thousand slow
//! uploads cost the same few large writes as one fast one. Only a seal promises durability, so
//! only a seal hears of a write that failed.
//!
//! The writes go past the page cache: filling fresh pages cost more than all else that a node does
//! with a byte, and two of a chunk's three copies are seldom read.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::{BLOCK_SIZE, Priority};
use keelhaul_queue::{FairQueue, Permit, RequestContext};
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;

use super::chunk::Blocks;
use super::files::Kind;
use super::heap::{self, HeapSlot, SLOT_BYTES};
use super::open::{Draft, HeapBlock};
use super::run::{RUN_BYTES, Run};
use super::{Core, Error};
use crate::disk::{File, Mode};

/// The heap is synced at this much even if no seal is waiting, so that a small chunk's sync never
/// finds much more than this in the device's cache.
const SYNC_AFTER_BYTES: u64 = 4 << 20;
/// On a spinning disk a sync takes as long as writing those would.
const SPINNING_SYNC_AFTER_BYTES: u64 = 32 << 20;

/// So many waiting runs go in one write, unless small requests would have to wait behind it.
pub(super) const MAX_JOINED_RUNS: usize = 4;

/// A write and its seals cost a spinning disk six seeks. So beside reads or repair, it is given them no more
/// often than this, unless the buffer is filling. Longer leaves more seeks for reads, and delays seals.
const SPINNING_ROUND: Duration = Duration::from_millis(500);

pub(super) struct Appender {
    core: Arc<Core>,
    state: Mutex<State>,
    wake_writer: Condvar,
    /// A permit for each block in the buffer.
    room: FairQueue,
    /// Every slot below this is durable, or else marked in the heap as lost.
    synced: watch::Sender<HeapSlot>,
}

#[derive(Default)]
struct State {
    /// The heap file that slots are being handed out from.
    file: Option<u32>,
    filling: Option<Run>,
    /// Oldest first. Each stays here until it has been written, so that it can still be read.
    full: VecDeque<Arc<Run>>,
    /// Each is given back once the slots below its own have been written.
    permits: VecDeque<(HeapSlot, Permit)>,
    /// One past the last slot that has been handed out.
    end: HeapSlot,
    /// A seal is waiting for the slots below this.
    wanted: HeapSlot,
    /// Repair has appended since the writer last looked.
    has_repair: bool,
    closed: bool,
}

impl Appender {
    pub(super) fn start(core: &Arc<Core>) -> io::Result<(Arc<Self>, JoinHandle<()>)> {
        let appender = Arc::new(Self {
            core: Arc::clone(core),
            state: Mutex::default(),
            wake_writer: Condvar::new(),
            room: FairQueue::new([core.write_buffers.small_blocks, core.write_buffers.bulk_blocks]),
            synced: watch::Sender::default(),
        });
        let writer = Writer::new(Arc::clone(&appender));
        let thread = thread::Builder::new().name("heap-write".into()).spawn(|| {
            keelhaul_env::scheduling::give_way();
            writer.run();
        })?;
        Ok((appender, thread))
    }

    /// Adds verified blocks to an open chunk. They are not yet durable, nor even written.
    pub(super) async fn append(
        &self,
        draft: Draft,
        position: BlockPosition,
        first_block: u32,
        blocks: &impl Blocks,
        context: &RequestContext,
    ) -> Result<(), Error> {
        let count = blocks.count() as u32;
        let permit = self.room.acquire(context, count).await;
        let Core { space, open, heap, .. } = &*self.core;
        let bytes = u64::from(count) * SLOT_BYTES;
        space.take(bytes).inspect_err(|error| self.core.note_failure(error))?;
        // First, or each try of an append that waits for room in the table would write its blocks.
        let reserved = open.reserve(draft, context.tenant, position, count as usize);
        reserved.inspect_err(|_| space.release(bytes))?;

        let first = self.buffer(blocks, permit, context.priority)?;
        let slots = (0..count).map(|index| HeapSlot(first.0 + u64::from(index)));
        let in_heap = slots.clone().enumerate().map(|(index, slot)| {
            let (bytes, checksum) = blocks.block(index);
            let number = first_block as u16 + index as u16;
            HeapBlock { slot, checksum, number, length: bytes.len() as u16 }
        });
        open.add(heap, draft, context.tenant, position, in_heap).inspect_err(|_| heap.free(slots))
    }

    /// Copies blocks into consecutive slots, and returns the first.
    fn buffer(
        &self,
        blocks: &impl Blocks,
        permit: Permit,
        priority: Priority,
    ) -> Result<HeapSlot, Error> {
        let state = &mut *self.state.lock();
        if state.closed {
            return Err(Error::Closed);
        }
        state.has_repair |= priority == Priority::Background;
        let was_idle = state.full.is_empty();
        let first = self.allocate(state, blocks.count() as u32);
        state.end = HeapSlot(first.0 + blocks.count() as u64);
        state.permits.push_back((state.end, permit));
        for index in 0..blocks.count() {
            let slot = HeapSlot(first.0 + index as u64);
            let run = state.filling.get_or_insert_with(|| Run::starting_at(slot));
            run.push(blocks.block(index).0);
            if run.is_full() {
                state.end_run();
            }
        }
        if was_idle && !state.full.is_empty() || self.core.is_spinning() && self.is_half_full(state)
        {
            self.wake_writer.notify_one();
        }
        Ok(first)
    }

    fn allocate(&self, state: &mut State, count: u32) -> HeapSlot {
        let Core { heap, files, tuning, .. } = &*self.core;
        let limit = tuning.heap_file_slots.max(count);
        loop {
            if let Some(first) = state.file.and_then(|file| heap.extend(file, count, limit)) {
                return first;
            }
            state.end_run();
            heap.begin(*state.file.insert(files.next_id(Kind::Heap).number));
        }
    }

    /// Copies the start of a slot, unless it has left the buffer.
    pub(super) fn read(&self, slot: HeapSlot, into: &mut [u8]) -> bool {
        let state = self.state.lock();
        let mut runs = state.filling.iter().chain(state.full.iter().map(Arc::as_ref));
        let block: Option<&[u8; BLOCK_SIZE]> = runs.find_map(|run| run.block(slot));
        block.inspect(|block| into.copy_from_slice(&block[..into.len()])).is_some()
    }

    /// Waits until slots that have been appended are durable.
    pub(super) async fn sync(&self, slots: &[HeapSlot]) -> Result<(), Error> {
        let Some(&last) = slots.iter().max() else { return Ok(()) };
        {
            let mut state = self.state.lock();
            if state.closed {
                return Err(Error::Closed);
            }
            state.wanted = state.wanted.max(HeapSlot(last.0 + 1));
        }
        self.wake_writer.notify_one();
        let mut synced = self.synced.subscribe();
        synced.wait_for(|&synced| synced > last).await.map_err(|_| Error::Closed)?;
        self.core.heap.check(slots)
    }

    /// Waits until all that has been appended so far is synced, and does nothing to bring that about.
    pub(super) async fn synced_anyway(&self) {
        let end = self.state.lock().end;
        _ = self.synced.subscribe().wait_for(|&synced| synced >= end).await;
    }

    /// Has what is in the buffer written without waiting for more.
    pub(super) fn flush(&self) {
        self.state.lock().end_run();
        self.wake_writer.notify_one();
    }

    /// Fails the appends that are waiting. The thread ends once no seal is.
    pub(super) fn close(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.permits.clear();
        self.wake_writer.notify_one();
    }

    fn is_half_full(&self, state: &State) -> bool {
        state.full.len() * RUN_BYTES
            >= self.core.write_buffers.bulk_blocks as usize * BLOCK_SIZE / 2
    }

    /// Lets appends and seals gather.
    fn linger(&self, until: Instant) {
        let may_wait = |state: &mut State| !state.closed && !self.is_half_full(state);
        self.wake_writer.wait_while_until(&mut self.state.lock(), may_wait, until);
    }

    /// Waits for runs to write, or for a seal that wants more than `synced`. Returns the runs'
    /// number and the slot that seals are waiting for, which those runs reach.
    fn await_work(&self, synced: HeapSlot) -> Option<(usize, HeapSlot)> {
        let mut state = self.state.lock();
        loop {
            let wanted = state.wanted;
            if state.filling.as_ref().is_some_and(|run| run.first() < wanted) {
                state.end_run();
            }
            if state.closed && wanted <= synced {
                return None;
            }
            if wanted > synced || !state.full.is_empty() {
                return Some((state.full.len(), wanted));
            }
            self.wake_writer.wait(&mut state);
        }
    }

    /// Hands up to `most` of the oldest runs to `write`, as far as they adjoin, and then makes
    /// room for as much again. Returns how many there were.
    fn retire_runs(&self, most: usize, write: impl FnOnce(&[Arc<Run>])) -> usize {
        let oldest: Vec<_> = self.state.lock().full.iter().take(most).cloned().collect();
        let Some(runs) = oldest.chunk_by(|run, next| run.adjoins(next)).next() else { return 0 };
        write(runs);
        let mut state = self.state.lock();
        let retired = state.full.drain(..runs.len()).count();
        let written = runs.iter().map(|run| run.end()).max();
        let due = state.permits.partition_point(|(end, _)| Some(*end) <= written);
        let permits: Vec<_> = state.permits.drain(..due).collect();
        // The runs' memory is free before those who get the permits ask for more.
        drop((state, oldest, permits));
        retired
    }
}

impl State {
    fn end_run(&mut self) {
        self.full.extend(self.filling.take().map(Arc::new));
    }
}

/// The thread's own state.
struct Writer {
    appender: Arc<Appender>,
    /// The file that is being written. The ones before it have been synced.
    tail: Option<(u32, Arc<dyn File>)>,
    /// One past the last slot written.
    written: HeapSlot,
    synced: HeapSlot,
    unsynced_bytes: u64,
}

impl Writer {
    fn new(appender: Arc<Appender>) -> Self {
        Self { appender, tail: None, written: HeapSlot(0), synced: HeapSlot(0), unsynced_bytes: 0 }
    }

    fn run(mut self) {
        let appender = Arc::clone(&self.appender);
        let (core, mut misses) = (&appender.core, 0);
        while let Some((mut waiting, wanted)) = appender.await_work(self.synced) {
            let started = Instant::now();
            let (most, sync_after) = match (core.is_spinning(), core.small_traffic.is_present()) {
                (true, _) => (usize::MAX, SPINNING_SYNC_AFTER_BYTES),
                (false, true) => (1, SYNC_AFTER_BYTES),
                (false, false) => (MAX_JOINED_RUNS, SYNC_AFTER_BYTES),
            };
            while waiting > 0 {
                // A long write must not carry the heap further past its sync than a single run would.
                let until_sync = sync_after.saturating_sub(self.unsynced_bytes).max(1) as usize;
                let most = most.min(waiting).min(until_sync.div_ceil(RUN_BYTES));
                waiting -= appender.retire_runs(most, |runs| self.write(runs));
                if self.unsynced_bytes >= sync_after {
                    self.sync();
                }
            }
            if wanted > self.synced {
                self.sync();
            }
            let earlier_misses = std::mem::replace(&mut misses, core.metrics.cache_misses.get());
            let has_repair = || std::mem::take(&mut appender.state.lock().has_repair);
            if core.is_spinning() && (has_repair() || misses > earlier_misses) {
                appender.linger(started + SPINNING_ROUND);
            }
        }
    }

    fn write(&mut self, runs: &[Arc<Run>]) {
        let (first, blocks) = (runs[0].first(), runs.iter().map(|run| run.blocks()).sum());
        let mut buffers: Vec<_> = runs.iter().map(|run| IoSlice::new(run.bytes())).collect();
        let outcome =
            self.file(first.file()).and_then(|file| file.write(&mut buffers, first.offset()));
        if let Err(error) = outcome {
            self.lose(first.file(), first, error.into());
        }
        self.appender.core.heap.note_written(first, blocks);
        self.written = HeapSlot(first.0 + u64::from(blocks));
        self.unsynced_bytes += u64::from(blocks) * SLOT_BYTES;
    }

    fn file(&mut self, number: u32) -> io::Result<Arc<dyn File>> {
        match &self.tail {
            Some((current, file)) if *current == number => return Ok(Arc::clone(file)),
            Some(_) => self.sync(),
            None => {}
        }
        self.tail = None;
        let file = self.appender.core.files.create(heap::file_id(number), Mode::CreateDirect)?;
        self.tail = Some((number, Arc::clone(&file)));
        Ok(file)
    }

    fn sync(&mut self) {
        if let Some((number, file)) = self.tail.as_ref().filter(|_| self.unsynced_bytes > 0) {
            let started = Instant::now();
            if let Err(error) = file.sync() {
                self.lose(*number, self.synced, error.into());
            }
            let seconds = self.appender.core.metrics.commit_seconds(Kind::Heap);
            seconds.observe(started.elapsed().as_secs_f64());
        }
        (self.synced, self.unsynced_bytes) = (self.written, 0);
        self.appender.synced.send_replace(self.synced);
    }

    /// Gives up on a file's slots from `first` on.
    fn lose(&self, file: u32, first: HeapSlot, error: Error) {
        let core = &self.appender.core;
        core.note_failure(&error);
        let reason = if matches!(error, Error::Full) { error } else { Error::Unsynced };
        core.heap.spoil(file, first, reason);
    }
}

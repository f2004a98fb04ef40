//! The two threads behind the heap: one writes the blocks of all open chunks, and one syncs them.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::Position;
use parking_lot::{Condvar, Mutex};
use tokio::sync::{oneshot, watch};

use super::chunk::{Blocks, SMALL_BLOCKS};
use super::files::Kind;
use super::heap::{SLOT_BYTES, Slot};
use super::open::{Draft, Piece};
use super::{Core, Error, HeapWrites};
use crate::disk::{DIRECT_ALIGNMENT, File, Mode};

/// A write takes appends from each queue until it has this many blocks from it.
const BATCH_BLOCKS: usize = 64;

/// A sync starts at this much even if no seal is waiting. A small chunk's commit queues at the
/// device behind one such sync at most.
const SYNC_AFTER_BYTES: u64 = 2 << 20;

/// At this much, writing stops until a sync ends. Blocks then stay in memory and credit is withheld.
const MAX_UNSYNCED_BYTES: u64 = 16 << 20;

/// Short blocks are padded, so that a batch is one write.
static PADDING: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

struct Append {
    draft: Draft,
    position: Position,
    first_block: u32,
    blocks: Box<dyn Blocks>,
    done: oneshot::Sender<Result<(), Error>>,
}

pub(super) struct Appender {
    core: Arc<Core>,
    state: Mutex<State>,
    wake_writer: Condvar,
    wake_syncer: Condvar,
    /// Every slot below this is durable, or else marked in the heap as lost.
    synced: watch::Sender<Slot>,
}

/// The queues are bounded by the memory that their blocks hold.
#[derive(Default)]
struct State {
    /// Appends to chunks that may yet turn out to be small. They pass the others, and have an
    /// allowance of unsynced bytes beyond theirs.
    early: VecDeque<Append>,
    late: VecDeque<Append>,
    /// One past the last slot written.
    written: Slot,
    /// A seal is waiting for the slots below this.
    wanted: Slot,
    unsynced_bytes: u64,
    unsynced_files: Vec<Tail>,
    closed: bool,
}

/// A heap file that is being written.
#[derive(Clone)]
struct Tail {
    number: u32,
    file: Arc<dyn File>,
}

impl Appender {
    pub(super) fn start(core: &Arc<Core>) -> io::Result<(Arc<Self>, [JoinHandle<()>; 2])> {
        let appender = Arc::new(Self {
            core: Arc::clone(core),
            state: Mutex::default(),
            wake_writer: Condvar::new(),
            wake_syncer: Condvar::new(),
            synced: watch::Sender::default(),
        });
        let spawn = |name: &str, work: fn(&Self)| {
            let appender = Arc::clone(&appender);
            thread::Builder::new().name(name.into()).spawn(move || work(&appender))
        };
        let threads = [spawn("heap-write", Self::write_all)?, spawn("heap-sync", Self::sync_all)?];
        Ok((appender, threads))
    }

    /// Writes verified blocks and adds them to an open chunk. They are not yet durable.
    pub(super) async fn append(
        &self,
        draft: Draft,
        position: Position,
        first_block: u32,
        blocks: Box<dyn Blocks>,
    ) -> Result<(), Error> {
        let is_early = first_block + blocks.count() as u32 <= SMALL_BLOCKS;
        let (done, outcome) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if state.closed {
                return Err(Error::Closed);
            }
            let queue = if is_early { &mut state.early } else { &mut state.late };
            queue.push_back(Append { draft, position, first_block, blocks, done });
        }
        self.wake_writer.notify_one();
        outcome.await.unwrap_or(Err(Error::Closed))
    }

    /// Waits until slots that have been written are durable.
    pub(super) async fn sync(&self, slots: &[Slot]) -> Result<(), Error> {
        let Some(&last) = slots.iter().max() else { return Ok(()) };
        {
            let mut state = self.state.lock();
            if state.closed {
                return Err(Error::Closed);
            }
            state.wanted = state.wanted.max(Slot(last.0 + 1));
        }
        self.wake_syncer.notify_one();
        let mut synced = self.synced.subscribe();
        synced.wait_for(|&synced| synced > last).await.map_err(|_| Error::Closed)?;
        if self.core.heap.has_lost_any(slots) { Err(Error::Unsynced) } else { Ok(()) }
    }

    /// Fails the appends that are queued. The threads end once no seal is waiting.
    pub(super) fn close(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.early.clear();
        state.late.clear();
        self.wake_writer.notify_one();
        self.wake_syncer.notify_one();
    }

    fn write_all(&self) {
        let mut writer = Writer { core: &self.core, tail: None, aligned: Vec::new() };
        while let Some(batch) = self.next_batch() {
            match writer.write(&batch) {
                Ok((tail, first)) => self.finish(batch, tail, first),
                Err(error) => {
                    self.core.note_failure(&error);
                    for append in batch {
                        let _ = append.done.send(Err(error.clone()));
                    }
                }
            }
        }
    }

    fn next_batch(&self) -> Option<Vec<Append>> {
        let mut state = self.state.lock();
        while !state.closed {
            let mut batch = Vec::new();
            if state.unsynced_bytes < 2 * MAX_UNSYNCED_BYTES {
                take_some(&mut state.early, &mut batch);
            }
            if state.unsynced_bytes < MAX_UNSYNCED_BYTES {
                take_some(&mut state.late, &mut batch);
            }
            if !batch.is_empty() {
                return Some(batch);
            }
            self.wake_writer.wait(&mut state);
        }
        None
    }

    /// Accounts for a batch that was written from slot `first` on, and answers it.
    fn finish(&self, batch: Vec<Append>, tail: Tail, first: Slot) {
        let count = block_total(&batch) as u64;
        {
            let mut state = self.state.lock();
            state.written = Slot(first.0 + count);
            state.unsynced_bytes += count * SLOT_BYTES;
            if state.unsynced_files.last().is_none_or(|last| last.number != tail.number) {
                state.unsynced_files.push(tail);
            }
            if state.unsynced_bytes >= SYNC_AFTER_BYTES {
                self.wake_syncer.notify_one();
            }
        }
        let mut next = first.0;
        for Append { draft, position, first_block, blocks, done } in batch {
            let slots = (next..next + blocks.count() as u64).map(Slot);
            next += blocks.count() as u64;
            let pieces = slots.clone().enumerate().map(|(index, slot)| {
                let (bytes, checksum) = blocks.block(index);
                let number = first_block as u16 + index as u16;
                Piece { slot, checksum, number, length: bytes.len() as u16 }
            });
            let outcome = self.core.open.add(&self.core.heap, draft, position, pieces);
            if outcome.is_err() {
                self.core.heap.free(slots);
            }
            drop(blocks);
            let _ = done.send(outcome);
        }
    }

    fn sync_all(&self) {
        let mut synced = Slot::default();
        let mut state = self.state.lock();
        loop {
            while state.wanted <= synced && state.unsynced_bytes < SYNC_AFTER_BYTES {
                if state.closed {
                    return;
                }
                self.wake_syncer.wait(&mut state);
            }
            let (target, bytes) = (state.written, state.unsynced_bytes);
            let tails = std::mem::take(&mut state.unsynced_files);
            drop(state);

            let started = Instant::now();
            for Tail { number, file } in tails {
                if let Err(error) = file.sync() {
                    self.core.heap.spoil(number, synced);
                    self.core.note_failure(&error.into());
                }
            }
            self.core.metrics.commit_seconds(Kind::Heap).observe(started.elapsed().as_secs_f64());
            synced = target;
            self.synced.send_replace(synced);

            state = self.state.lock();
            state.unsynced_bytes -= bytes;
            self.wake_writer.notify_one();
        }
    }
}

fn take_some(queue: &mut VecDeque<Append>, batch: &mut Vec<Append>) {
    let mut blocks = 0;
    while blocks < BATCH_BLOCKS
        && let Some(append) = queue.pop_front()
    {
        blocks += append.blocks.count();
        batch.push(append);
    }
}

fn block_total(batch: &[Append]) -> usize {
    batch.iter().map(|append| append.blocks.count()).sum()
}

struct Writer<'a> {
    core: &'a Core,
    tail: Option<Tail>,
    /// Where direct writes are gathered.
    aligned: Vec<u8>,
}

impl Writer<'_> {
    /// Writes a batch into consecutive slots, and returns the first.
    fn write(&mut self, batch: &[Append]) -> Result<(Tail, Slot), Error> {
        let count = block_total(batch) as u32;
        let bytes = u64::from(count) * SLOT_BYTES;
        self.core.space.take(bytes)?;
        let (tail, first) = self.allocate(count).inspect_err(|_| self.core.space.release(bytes))?;

        let mut slices = Vec::with_capacity(count as usize + batch.len());
        for append in batch {
            for (block, _) in (0..append.blocks.count()).map(|index| append.blocks.block(index)) {
                slices.push(IoSlice::new(block));
                if block.len() < BLOCK_SIZE {
                    slices.push(IoSlice::new(&PADDING[block.len()..]));
                }
            }
        }
        let outcome = match self.core.tuning.heap_writes {
            HeapWrites::Buffered => tail.file.write(&mut slices, first.offset()),
            HeapWrites::Direct => tail.file.write_slice(self.gather(&slices), first.offset()),
        };
        if outcome.is_err() {
            self.core.heap.free((first.0..first.0 + u64::from(count)).map(Slot));
        }
        outcome?;
        Ok((tail, first))
    }

    fn allocate(&mut self, count: u32) -> Result<(Tail, Slot), Error> {
        let Core { heap, files, tuning, .. } = self.core;
        loop {
            if let Some(tail) = &self.tail
                && let Some(first) =
                    heap.extend(tail.number, count, tuning.heap_file_slots.max(count))
            {
                return Ok((tail.clone(), first));
            }
            let mode = match tuning.heap_writes {
                HeapWrites::Buffered => Mode::Create,
                HeapWrites::Direct => Mode::CreateDirect,
            };
            let id = files.next_id(Kind::Heap);
            self.tail = None;
            heap.begin(id.number);
            self.tail = Some(Tail { number: id.number, file: files.create(id, mode)? });
        }
    }

    fn gather(&mut self, slices: &[IoSlice<'_>]) -> &[u8] {
        self.aligned.clear();
        self.aligned.reserve(DIRECT_ALIGNMENT + slices.iter().map(|s| s.len()).sum::<usize>());
        let start = self.aligned.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT;
        self.aligned.resize(start, 0);
        slices.iter().for_each(|slice| self.aligned.extend_from_slice(slice));
        &self.aligned[start..]
    }
}

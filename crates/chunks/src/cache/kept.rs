//! The blocks that are kept, and the choice of them.
//!
//! A span gets in only when it is read for a second time, and it pushes out the least recently used
//! one only if it is clearly the more popular. This is TinyLFU.

use std::hash::BuildHasher;
use std::ops::Range;

use keelhaul_coding::CELL_BLOCKS;
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::chunk::Chunk;
use keelhaul_mux::{Block, Loan, SharedBlock};
use lru::LruCache;
use rustc_hash::FxBuildHasher;

use super::demand::{Demand, History, MOST_PASSES};

/// Blocks are counted and dropped so many at a time. Any of a span's blocks may be missing.
const SPAN_BLOCKS: u32 = CELL_BLOCKS;

/// A page and its count of references.
const BLOCK_BYTES: u64 = BLOCK_SIZE as u64 + 48;
/// An entry, with the allocator's rounding.
const SPAN_BYTES: u64 = 512;

/// The history and the hash table take one byte for so many of the cache, however little it holds.
pub(super) const TABLE_DIVISOR: u64 = 256;

/// A period ends after so many reads for each span that fits, unless the clock ends it sooner. Longer
/// tells popular spans apart better, but a loop over more than fits could then bring all of its counts
/// to the top.
const PERIOD_READS_PER_SPAN: u64 = MOST_PASSES as u64 / 2 - 1;

/// All that the catalog says of a chunk, and the number of a span in it.
type Key = (Chunk, u32);

#[derive(Default)]
struct Span {
    blocks: [Option<SharedBlock>; SPAN_BLOCKS as usize],
    demand: Demand,
}

impl Span {
    fn bytes(&self) -> u64 {
        SPAN_BYTES + self.blocks.iter().flatten().count() as u64 * BLOCK_BYTES
    }
}

pub(super) struct Kept {
    spans: LruCache<Key, Span, FxBuildHasher>,
    history: History,
    loan: Loan,
    bytes: u64,
    most_bytes: u64,
    period: u32,
    reads_in_period: u64,
}

impl Kept {
    pub(super) fn new(loan: Loan, most_bytes: u64) -> Self {
        Self {
            spans: LruCache::unbounded_with_hasher(FxBuildHasher),
            history: History::new((most_bytes / BLOCK_BYTES) as usize),
            loan,
            bytes: 0,
            most_bytes,
            period: 0,
            reads_in_period: 0,
        }
    }

    /// The first of `blocks` that is kept.
    pub(super) fn first_of(&self, chunk: &Chunk, blocks: Range<u32>) -> Option<u32> {
        spans_of(chunk, blocks).find_map(|(key, mut blocks)| {
            let span = self.spans.peek(&key)?;
            blocks.find(|block| span.blocks[place(*block)].is_some())
        })
    }

    /// As many of the first of `blocks` as are kept.
    pub(super) fn get(&self, chunk: &Chunk, blocks: Range<u32>) -> Vec<SharedBlock> {
        let each = spans_of(chunk, blocks).flat_map(|(key, blocks)| {
            let span = self.spans.peek(&key);
            blocks.map(move |block| span?.blocks[place(block)].clone())
        });
        each.map_while(|block| block).collect()
    }

    /// Counts a read of `blocks`, wherever they come from.
    pub(super) fn note(&mut self, chunk: &Chunk, blocks: Range<u32>) {
        for (key, blocks) in spans_of(chunk, blocks) {
            let demand = match self.spans.get_mut(&key) {
                Some(span) => &mut span.demand,
                None => self.history.of(hash(&key)),
            };
            demand.note(blocks.map(|block| 1 << place(block)).sum(), self.period);
            self.reads_in_period += 1;
        }
        let whole_spans = self.most_bytes / (u64::from(SPAN_BLOCKS) * BLOCK_BYTES);
        if self.reads_in_period
            > PERIOD_READS_PER_SPAN * whole_spans.max(self.spans.len() as u64 + 1)
        {
            self.end_period();
        }
    }

    /// Keeps those of `blocks` that are worth it. They are numbered from `first`.
    pub(super) fn offer(&mut self, chunk: &Chunk, first: u32, blocks: &[Block]) {
        let share = |number: u32| Some(blocks[(number - first) as usize].share());
        for (key, blocks) in spans_of(chunk, first..first + blocks.len() as u32) {
            let Some(mut span) = self.remove(&key).or_else(|| self.admit(&key, blocks.len()))
            else {
                continue;
            };
            blocks.for_each(|block| span.blocks[place(block)] = share(block));
            self.bytes += span.bytes();
            self.spans.put(key, span);
            self.shrink_to_fit();
        }
    }

    fn admit(&mut self, key: &Key, blocks: usize) -> Option<Span> {
        let demand = *self.history.of(hash(key));
        let room = self.most_bytes.min(self.loan.limit());
        let is_full = self.bytes + SPAN_BYTES + blocks as u64 * BLOCK_BYTES > room;
        let rival = match is_full {
            true => self.spans.peek_lru()?.1.demand.passes(self.period),
            false => 0,
        };
        // The read that brings it is not counted. In a loop over more than fits, each span would
        // otherwise push out the one whose turn is next.
        let needed = MOST_PASSES.min(rival + 2);
        (demand.passes(self.period) >= needed).then(|| Span { demand, ..Span::default() })
    }

    /// Drops the spans that have any of `blocks`.
    pub(super) fn forget(&mut self, chunk: &Chunk, blocks: Range<u32>) {
        spans_of(chunk, blocks).for_each(|(key, _)| drop(self.remove(&key)));
        self.shrink_to_fit();
    }

    pub(super) fn end_period(&mut self) {
        (self.period, self.reads_in_period) = (self.period.wrapping_add(1), 0);
    }

    /// Drops the least recently used span if nobody wants it any more, and says whether it did.
    pub(super) fn drop_unwanted(&mut self) -> bool {
        let oldest = self.spans.peek_lru();
        let is_unwanted = oldest.is_some_and(|(_, span)| span.demand.passes(self.period) == 0);
        if is_unwanted {
            self.drop_oldest();
            self.shrink_to_fit();
        }
        is_unwanted
    }

    pub(super) fn shrink_to_fit(&mut self) {
        while (self.bytes > self.most_bytes || !self.loan.fits(self.bytes)) && self.drop_oldest() {}
    }

    fn drop_oldest(&mut self) -> bool {
        let Some((key, span)) = self.spans.pop_lru() else { return false };
        self.bytes -= span.bytes();
        *self.history.of(hash(&key)) = span.demand;
        true
    }

    fn remove(&mut self, key: &Key) -> Option<Span> {
        self.spans.pop(key).inspect(|span| self.bytes -= span.bytes())
    }
}

/// Each span that has some of `blocks`, and which those are.
fn spans_of(chunk: &Chunk, blocks: Range<u32>) -> impl Iterator<Item = (Key, Range<u32>)> {
    (blocks.start / SPAN_BLOCKS..blocks.end.div_ceil(SPAN_BLOCKS)).map(move |number| {
        let start = number * SPAN_BLOCKS;
        ((*chunk, number), blocks.start.max(start)..blocks.end.min(start + SPAN_BLOCKS))
    })
}

fn place(block: u32) -> usize {
    (block % SPAN_BLOCKS) as usize
}

fn hash(key: &Key) -> u64 {
    FxBuildHasher.hash_one(key)
}

//! Reads a popular chunk once: readers share the reads that are in flight, and blocks that are asked for
//! again are kept.
//!
//! Blocks are found by the catalog's description of their chunk, whose bytes never change, so nothing
//! here can be stale (P4.h). They are kept in memory that the budget has only lent.
//!
//! A reader pays a page of its own for each block, wherever that comes from. So a stream holds as much
//! as it would with no cache, and whatever the cache drops is either freed or paid for.

mod demand;
mod flights;
mod kept;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keelhaul_mux::{Block, Borrower, Budget, Lease, Loan, SharedBlock};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::sync::oneshot;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep, timeout_at};

use self::flights::{Flight, FlightId, Flights};
use self::kept::Kept;
use crate::timers::SUSPECT_AFTER;
use crate::wanted::Wanted;

/// Demand halves at least this often, so blocks that nobody reads are freed within a minute.
const LONGEST_PERIOD: Duration = Duration::from_secs(15);

/// One process's shared reads and kept blocks.
pub struct Cache {
    state: Mutex<State>,
    hit_bytes: Counter,
    shared_bytes: Counter,
    missed_bytes: Counter,
}

struct State {
    kept: Kept,
    flights: Flights,
}

/// Where the blocks of one read come from.
pub(crate) enum Source {
    Kept(Vec<SharedBlock>),
    /// Another reader's read, unless that fails or becomes overdue.
    Shared(oneshot::Receiver<Vec<SharedBlock>>, Instant),
    Storage(OwnRead),
}

/// A read that others may wait for. If it is dropped, they read for themselves.
pub(crate) struct OwnRead {
    cache: Arc<Cache>,
    id: Option<FlightId>,
}

impl Cache {
    /// A cache that keeps up to `most_bytes`, of those that `budget` has to spare.
    pub fn new(budget: &Budget, most_bytes: u64) -> Arc<Self> {
        Arc::new_cyclic(|cache: &Weak<Self>| {
            let kept = Kept::new(Loan::new(budget, cache.clone()), most_bytes);
            let (flights, hit_bytes, shared_bytes, missed_bytes) = Default::default();
            Self {
                state: Mutex::new(State { kept, flights }),
                hit_bytes,
                shared_bytes,
                missed_bytes,
            }
        })
    }

    /// What such a cache needs for its tables, and cannot give back.
    pub fn table_bytes(most_bytes: u64) -> u64 {
        most_bytes / kept::TABLE_DIVISOR
    }

    /// Exports how many bytes came from where.
    pub(crate) fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("cache_hit_bytes", "Bytes that were read from the cache", &self.hit_bytes),
            ("cache_shared_bytes", "Bytes that another request was reading", &self.shared_bytes),
            ("cache_missed_bytes", "Bytes that were read from storage nodes", &self.missed_bytes),
        ] {
            registry.register(name, help, counter.clone());
        }
    }

    /// Frees the blocks that are no longer read. Never returns.
    pub async fn expire(&self) {
        loop {
            sleep(LONGEST_PERIOD).await;
            self.state.lock().kept.end_period();
            while self.state.lock().kept.drop_unwanted() {
                consume_budget().await;
            }
        }
    }

    /// Whether the first block could be had without asking a storage node.
    pub(crate) fn has(&self, wanted: Wanted<'_>) -> bool {
        let State { kept, flights } = &mut *self.state.lock();
        kept.first_of(wanted.chunk, wanted.blocks(1)).is_some()
            || flights.first_of(wanted.chunk, wanted.blocks(1), wanted.is_small()).is_some()
    }

    /// Finds a source for the first of `most` blocks, and says how many it has. A read that `is_repeat`
    /// is of blocks which the same reader has dropped, and so does not show that they are popular.
    pub(crate) fn find(
        self: &Arc<Self>,
        wanted: Wanted<'_>,
        most: u32,
        is_repeat: bool,
    ) -> (Source, u32) {
        let (chunk, Range { start, mut end }) = (wanted.chunk, wanted.blocks(most));
        let State { kept, flights } = &mut *self.state.lock();
        let found = kept.get(chunk, start..end);
        let source = if found.is_empty() {
            end = kept.first_of(chunk, start..end).unwrap_or(end);
            match flights.first_of(chunk, start..end, wanted.is_small()) {
                Some(flight) if flight.blocks.start <= start => {
                    let (sender, receiver) = oneshot::channel();
                    end = end.min(flight.blocks.end);
                    flight.waiters.retain(|(_, waiter)| !waiter.is_closed());
                    flight.waiters.push((start..end, sender));
                    Source::Shared(receiver, flight.overdue_at)
                }
                later => {
                    end = later.map_or(end, |flight| flight.blocks.start);
                    let id = flights.begin(Flight {
                        chunk: *chunk,
                        blocks: start..end,
                        is_small: wanted.is_small(),
                        overdue_at: Instant::now() + SUSPECT_AFTER,
                        waiters: Vec::new(),
                    });
                    Source::Storage(OwnRead { cache: self.clone(), id: Some(id) })
                }
            }
        } else {
            end = start + found.len() as u32;
            Source::Kept(found)
        };
        if !is_repeat {
            kept.note(chunk, start..end);
        }
        (source, end - start)
    }

    /// Gets verified blocks from `source` into `lease`, which has a page for each. If that fails,
    /// it gets at least one `from_storage`.
    pub(crate) async fn read<E, F: Future<Output = Result<Vec<Block>, E>>>(
        self: &Arc<Self>,
        wanted: Wanted<'_>,
        (mut source, mut lease): (Source, Lease),
        from_storage: impl FnOnce(Lease) -> F,
    ) -> Result<Vec<Block>, E> {
        // When a read is given up, one of its waiters makes the next. They do not wait for a third,
        // or on a chunk that cannot be read they would fail one after another.
        let mut may_wait_again = true;
        let own = loop {
            let (found, counter) = match source {
                Source::Storage(own) => break Some(own),
                Source::Kept(found) => (found, &self.hit_bytes),
                Source::Shared(receiver, overdue_at) => {
                    let deadline = wanted.scope.context.deadline.unwrap_or(overdue_at);
                    let found = timeout_at(deadline.min(overdue_at), receiver).await;
                    (found.ok().and_then(Result::ok).unwrap_or_default(), &self.shared_bytes)
                }
            };
            if !found.is_empty() && self.verify(wanted, &found) {
                let blocks = Vec::from_iter(found.into_iter().map_while(|it| lease.show(it)));
                counter.inc_by(bytes_of(&blocks));
                return Ok(blocks);
            }
            if !std::mem::take(&mut may_wait_again) {
                break None;
            }
            let count;
            (source, count) = self.find(wanted, lease.pages(), true);
            lease = lease.split(count);
        };
        let blocks = from_storage(lease).await?;
        self.missed_bytes.inc_by(bytes_of(&blocks));
        own.into_iter().for_each(|own| own.publish(&blocks));
        Ok(blocks)
    }

    /// A popular block that was damaged in memory would otherwise fail every download for ever (P4.f).
    fn verify(&self, wanted: Wanted<'_>, blocks: &[SharedBlock]) -> bool {
        let is_sound = wanted.matches(blocks.iter().map(|block| (&**block, block.checksum())));
        if !is_sound {
            tracing::warn!(chunk = ?wanted.chunk, "a block was damaged in this process's memory");
            self.state.lock().kept.forget(wanted.chunk, wanted.blocks(blocks.len() as u32));
        }
        is_sound
    }
}

impl Borrower for Cache {
    fn give_back(&self) {
        self.state.lock().kept.shrink_to_fit();
    }
}

impl std::fmt::Debug for Cache {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Cache").finish_non_exhaustive()
    }
}

impl OwnRead {
    /// `blocks` have been verified. They may be fewer than were asked for.
    fn publish(mut self, blocks: &[Block]) {
        let mut state = self.cache.state.lock();
        let Some(flight) = self.id.take().and_then(|id| state.flights.end(id)) else { return };
        let first = flight.blocks.start;
        state.kept.offer(&flight.chunk, first, blocks);
        drop(state);
        let share = |number: u32| blocks.get((number - first) as usize).map(Block::share);
        for (numbers, waiter) in flight.waiters {
            let _ = waiter.send(numbers.map_while(share).collect());
        }
    }
}

impl Drop for OwnRead {
    fn drop(&mut self) {
        // Its waiters are woken once the lock has been released.
        drop(self.id.and_then(|id| self.cache.state.lock().flights.end(id)));
    }
}

fn bytes_of(blocks: &[Block]) -> u64 {
    blocks.iter().map(|block| block.len() as u64).sum()
}

//! The reads that are in flight, and who else is waiting for their blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use keelhaul_model::chunk::Chunk;
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_mux::SharedBlock;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The chunk's checksum, the first block, and a serial number.
pub(super) type FlightId = (u64, u32, u64);

#[derive(Default)]
pub(super) struct Flights {
    flights: BTreeMap<FlightId, Box<Flight>>,
    serial: u64,
}

pub(super) struct Flight {
    pub(super) chunk: Chunk,
    pub(super) blocks: Range<u32>,
    pub(super) is_small: bool,
    /// Nobody waits for it beyond this. Its owner may be waiting for memory that a client holds (P5.e).
    pub(super) overdue_at: Instant,
    /// Each is sent only the blocks for which it has pages.
    pub(super) waiters: Vec<(Range<u32>, oneshot::Sender<Vec<SharedBlock>>)>,
}

impl Flights {
    pub(super) fn begin(&mut self, flight: Flight) -> FlightId {
        self.serial += 1;
        let id = (flight.chunk.checksum, flight.blocks.start, self.serial);
        self.flights.insert(id, Box::new(flight));
        id
    }

    pub(super) fn end(&mut self, id: FlightId) -> Option<Box<Flight>> {
        self.flights.remove(&id)
    }

    /// The first flight that brings any of `blocks`, and is worth waiting for. A small read does not
    /// wait for a bulk one.
    pub(super) fn first_of(
        &mut self,
        chunk: &Chunk,
        blocks: Range<u32>,
        is_small: bool,
    ) -> Option<&mut Flight> {
        let from = (chunk.checksum, blocks.start.saturating_sub(MAX_TRANSFER_BLOCKS), 0);
        let near = self.flights.range_mut(from..(chunk.checksum, blocks.end, 0));
        near.map(|(_, flight)| &mut **flight).find(|it| {
            it.blocks.end > blocks.start
                && it.chunk == *chunk
                && (it.is_small || !is_small)
                && it.overdue_at > Instant::now()
        })
    }
}

//! Counts the reads and writes of names by where they lie, so that the keeper can move the busy ones apart.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use keelhaul_catalog::Referrer;
use keelhaul_catalog::transport::remote::protocol::Gauge;

pub(super) struct Heat {
    /// See [`Gauge::counter`].
    id: u64,
    cells: Box<[AtomicU64]>,
}

impl Default for Heat {
    fn default() -> Self {
        let cells = (0..256 * Gauge::LANES).map(|_| AtomicU64::new(0)).collect();
        Self { id: rand::random(), cells }
    }
}

impl Heat {
    /// Each of `keys` that is an object's counts as so many `reads`.
    pub(super) fn add<'a>(&self, keys: impl Iterator<Item = &'a Bytes>, reads: u64) {
        for key in keys.filter(|key| Referrer::of_key(key) == Some(Referrer::Object)) {
            self.cells[Gauge::cell(&key[1..])].fetch_add(reads, Relaxed);
        }
    }

    /// Fills in the count of the cell that has the key `start`.
    pub(super) fn read(&self, start: &[u8], gauge: &mut Gauge) {
        let cell = &self.cells[Gauge::cell(start.get(1..).unwrap_or_default())];
        (gauge.reads, gauge.counter) = (cell.load(Relaxed), self.id);
    }
}

//! One storage node, as its callers see it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_model::cluster::StorageNode;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Block, Credit, Open, Stream};
use keelhaul_turns::Line;
use parking_lot::Mutex;

use crate::health::{Conduct, Health};
use crate::link::{Lane, Link, Linker};
use crate::waits::{Call, Latency};

/// For writes in each lane. This is a part of a link's 1,024 slots: when the disk is behind, writes
/// would otherwise take them all, and reads that the cache could serve would wait for the disk too.
const WRITE_TURNS: u32 = 256;

/// A write weighs one turn more for each so many blocks. So about 30 MB at most are on their way
/// to a node, and another tenant's write waits for no more than those.
const BLOCKS_PER_TURN: u32 = 8;

/// Enough to keep a node busy. More would only hold memory while they queued, until every stream's
/// share was a page or two and each byte cost twice as much to read.
const BULK_READ_TURNS: u32 = 48;
const SMALL_READ_TURNS: u32 = 128;

/// How long a node counts as full after it has refused a write for lack of room.
const FULL_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Node {
    pub(crate) id: u32,
    pub(crate) name: String,
    pub(crate) address: String,
    pub(crate) reads: Conduct,
    pub(crate) writes: Conduct,
    pub(crate) read_latency: Arc<Latency>,
    pub(crate) seal_latency: Arc<Latency>,
    /// The keeper cannot reach it. That may be the keeper's trouble, or old news.
    pub(crate) reported_down: AtomicBool,
    links: [Arc<Link>; 2],
    writes_in_flight: AtomicU32,
    /// For the bulk reads that will ask this node first. They wait before they take memory.
    pub(crate) bulk_reads: Line,
    /// For each attempt at a small read, which can thus be hedged while it waits.
    pub(crate) small_reads: Line,
    write_lines: [Line; 2],
    /// A bulk seal with no blocks ends work that has been done, and need not wait behind more of it.
    seal_line: Line,
    bulk_write_us: AtomicU64,
    last_full: Mutex<Option<Instant>>,
}

impl Node {
    pub(crate) fn new(entry: &StorageNode, linker: &Arc<Linker>) -> Self {
        let link = |lane| Link::new(linker.clone(), lane, &entry.name, &entry.address);
        Self {
            id: entry.id,
            name: entry.name.clone(),
            address: entry.address.clone(),
            reads: Conduct::default(),
            writes: Conduct::default(),
            read_latency: Arc::default(),
            seal_latency: Arc::default(),
            reported_down: AtomicBool::new(false),
            links: [Lane::Small, Lane::Bulk].map(link),
            writes_in_flight: AtomicU32::new(0),
            bulk_reads: Line::new(BULK_READ_TURNS),
            small_reads: Line::new(SMALL_READ_TURNS),
            write_lines: [WRITE_TURNS; 2].map(Line::new),
            seal_line: Line::new(WRITE_TURNS),
            bulk_write_us: AtomicU64::new(0),
            last_full: Mutex::default(),
        }
    }

    pub(crate) fn read_health(&self) -> Health {
        self.reachability().max(self.reads.health())
    }

    pub(crate) fn write_health(&self) -> Health {
        self.reachability().max(self.writes.health())
    }

    /// How many of this process's appends and seals the node has yet to answer.
    pub(crate) fn write_load(&self) -> u32 {
        self.writes_in_flight.load(Relaxed)
    }

    /// How long its bulk writes have taken of late, queueing included.
    pub(crate) fn write_time(&self) -> Duration {
        Duration::from_micros(self.bulk_write_us.load(Relaxed))
    }

    pub(crate) fn had_no_room(&self) {
        *self.last_full.lock() = Some(Instant::now());
        self.writes.failed();
    }

    pub(crate) fn is_full(&self) -> bool {
        self.last_full.lock().is_some_and(|at| at.elapsed() < FULL_FOR)
    }

    fn reachability(&self) -> Health {
        if self.links.iter().any(|link| link.is_down()) {
            Health::Down
        } else if self.reported_down.load(Relaxed) {
            Health::Slow
        } else {
            Health::Good
        }
    }

    pub(crate) async fn open(&self, lane: Lane, open: Open) -> Result<Stream, Error> {
        let connection = self.links[lane as usize].connection().await?;
        connection.open(open).await.map_err(|error| self.error(error))
    }

    /// Sends a request with its whole body, and waits for the answer. Each block is let go as
    /// soon as the socket has taken it.
    pub(crate) async fn call(
        &self,
        lane: Lane,
        request: Bytes,
        body: Vec<Block>,
    ) -> Result<Bytes, Error> {
        let open = Open { request, body, end: Some(Bytes::new()), credit: Credit::None };
        let stream = self.open(lane, open).await?;
        stream.answer().await.map_err(|error| self.error(error))
    }

    /// A [`call`](Self::call) that counts towards the node's load.
    pub(crate) async fn write(
        &self,
        lane: Lane,
        request: Bytes,
        body: Vec<Block>,
    ) -> Result<(), Error> {
        struct InFlight<'a>(&'a AtomicU32);
        impl Drop for InFlight<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Relaxed);
            }
        }

        let _call = Call::to(self.id);
        self.writes_in_flight.fetch_add(1, Relaxed);
        let _in_flight = InFlight(&self.writes_in_flight);
        let started = Instant::now();
        let weight = 1 + body.len() as u32 / BLOCKS_PER_TURN;
        let line = match lane {
            Lane::Bulk if body.is_empty() => &self.seal_line,
            lane => &self.write_lines[lane as usize],
        };
        let _turn = line.heavy_turn(weight).await;
        self.call(lane, request, body).await?;
        if lane == Lane::Bulk {
            let took_us = started.elapsed().as_micros() as u64;
            self.bulk_write_us
                .store((self.bulk_write_us.load(Relaxed) * 15 + took_us) / 16, Relaxed);
        }
        Ok(())
    }

    /// Says what went wrong on a stream to this node, and names the node.
    pub(crate) fn error(&self, error: keelhaul_mux::Error) -> Error {
        let error = match error {
            keelhaul_mux::Error::Closed { code, payload } => Error::decode(code, &payload),
            lost => Error::new(ErrorKind::Unavailable, lost.to_string()),
        };
        Error { reason: format!("{}: {}", self.name, error.reason), ..error }
    }

    pub(crate) fn timed_out(&self) -> Error {
        Error::new(ErrorKind::Unavailable, format!("{} did not answer in time", self.name))
    }
}

//! One storage node, as its callers see it.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::chunk::Appended;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::cluster::StorageNode;
use keelhaul_model::{Error, ErrorKind, NodeId};
use keelhaul_mux::{
    Answer, Block, ClientStream, Connection, Cooldown, Credit, Health, Latency, Lease, Line, Open,
};
use keelhaul_queue::{FairQueue, Permit};
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use crate::link::{Link, Linker};
use crate::live::GrowthWaits;
use crate::scope::RequestScope;
use crate::timers::{POLL, RECHECK, REQUEST_TIMEOUT, STALL};
use crate::waits::Call;

/// For writes on each link. This is only a part of a link's slots: when the disk is behind, writes
/// would otherwise take them all, and reads that the cache could serve would wait for the disk too.
const WRITE_PERMITS: u32 = 256;

/// A write weighs one permit more for each so many blocks. So about 30 MB at most are on their way
/// to a node, and another tenant's write waits for no more than those.
const BLOCKS_PER_PERMIT: u32 = 8;

/// Enough to keep a node busy. More would only hold memory while they queued, until every stream's
/// share was a page or two and each byte cost twice as much to read.
const BULK_READ_PERMITS: u32 = 48;
const SMALL_READ_PERMITS: u32 = 128;

/// Trying a node again costs only a hedged read or a late copy, so its cooldowns are short.
const COOLDOWNS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(4);

/// A chunk's place in a node's queue of those that are opening. All the appends that begin before the
/// node's first answer share one: with a place each, a chunk that had got into a full table would wait
/// behind those that wait for its room.
pub(crate) type Opening = Arc<OnceCell<Permit>>;

/// How willing we are to use a storage node. Better is less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Preference {
    Good,
    /// Another node is preferred, if there is one.
    Ejected,
    /// Unreachable, silent or failing. It is used only when there is no other way.
    Down,
}

pub(crate) struct Node {
    pub(crate) id: NodeId,
    pub(crate) name: String,
    pub(crate) address: String,
    /// Reads and seals are judged apart, because a disk that is slow to sync may still read well.
    pub(crate) reads: Health,
    pub(crate) seals: Health,
    unwritable: Cooldown,
    full: Cooldown,
    /// The keeper cannot reach it. That may be the keeper's trouble, or old news.
    pub(crate) reported_down: AtomicBool,
    /// Repair cannot fill it, so a chunk that it misses stays short until its group has moved.
    pub(crate) reported_stalled: AtomicBool,
    /// By its latest answer, its table of open chunks is short of room.
    is_crowded: AtomicBool,
    /// Small requests have a socket to themselves, so they never wait behind bulk in either end's buffers.
    pub(crate) line: Arc<Link<Line>>,
    bulk_link: Arc<Link<Connection>>,
    writes_in_flight: AtomicU32,
    /// A bulk read waits here before it takes memory, and only for the node that it will ask first.
    /// A small read waits in each attempt, and can thus be hedged meanwhile.
    pub(crate) read_queue: FairQueue,
    pub(crate) write_queue: FairQueue,
    pub(crate) growth_waits: GrowthWaits,
    /// A bulk seal with no blocks ends work that has been done, and need not wait behind more of it.
    seal_queue: FairQueue,
    /// An append that opens a chunk keeps its place here while the node has no room for it. So every
    /// node lets chunks in in much the same order, and none fills up with chunks that the others lack.
    opening_queue: FairQueue,
    bulk_writes: Mutex<BulkWrites>,
}

/// This process's bulk appends and seals to one node.
#[derive(Default)]
struct BulkWrites {
    latency: Latency<16>,
    in_flight: u32,
    /// For how long there had been none, in all, when the latest began.
    idle_time: Duration,
    idle_since: Option<Instant>,
}

impl Node {
    pub(crate) fn new(entry: &StorageNode, linker: &Arc<Linker>) -> Self {
        Self {
            id: entry.id,
            name: entry.name.clone(),
            address: entry.address.clone(),
            reads: Health::new(COOLDOWNS),
            seals: Health::new(COOLDOWNS),
            unwritable: Cooldown::default(),
            full: Cooldown::default(),
            reported_down: AtomicBool::new(false),
            reported_stalled: AtomicBool::new(false),
            is_crowded: AtomicBool::new(false),
            line: Link::new(linker.clone(), &entry.name, &entry.address),
            bulk_link: Link::new(linker.clone(), &entry.name, &entry.address),
            writes_in_flight: AtomicU32::new(0),
            read_queue: FairQueue::new([SMALL_READ_PERMITS, BULK_READ_PERMITS]),
            write_queue: FairQueue::new([WRITE_PERMITS; 2]),
            growth_waits: GrowthWaits::default(),
            seal_queue: FairQueue::new([WRITE_PERMITS]),
            opening_queue: FairQueue::new([WRITE_PERMITS; 2]),
            bulk_writes: Mutex::default(),
        }
    }

    pub(crate) fn read_preference(&self, now: Instant) -> Preference {
        self.preference(&self.reads, now)
    }

    pub(crate) fn write_preference(&self, now: Instant) -> Preference {
        if self.unwritable.is_active(now) {
            Preference::Down
        } else if self.reported_stalled.load(Relaxed) {
            self.preference(&self.seals, now).max(Preference::Ejected)
        } else {
            self.preference(&self.seals, now)
        }
    }

    /// How many of this process's appends and seals the node has yet to answer.
    pub(crate) fn write_load(&self) -> u32 {
        self.writes_in_flight.load(Relaxed)
    }

    /// How long its bulk writes have taken of late, queueing included.
    pub(crate) fn write_time(&self) -> Duration {
        self.bulk_writes.lock().latency.mean()
    }

    /// A clock that runs only while the node has none of this process's bulk writes to answer.
    pub(crate) fn idle_time(&self, now: Instant) -> Duration {
        let writes = self.bulk_writes.lock();
        writes.idle_time + writes.idle_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub(crate) fn failed_a_write(&self) {
        self.unwritable.begin(STALL..=STALL, Instant::now());
    }

    pub(crate) fn had_no_room(&self) {
        self.full.begin(RECHECK..=RECHECK, Instant::now());
        self.failed_a_write();
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.is_crowded.load(Relaxed)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.full.is_active(Instant::now())
    }

    /// Whether its links work. `None` if it has none to go by.
    pub(crate) fn is_reachable(&self) -> Option<bool> {
        let is_down = self.is_down();
        (is_down || self.line.is_open() || self.bulk_link.is_open()).then_some(!is_down)
    }

    fn is_down(&self) -> bool {
        self.line.is_down() || self.bulk_link.is_down()
    }

    /// Whether its bulk is slow because we hold that back, for a network that is full.
    pub(crate) fn is_held_back(&self) -> bool {
        self.bulk_link.peek().is_some_and(|it| it.is_held_back())
    }

    fn preference(&self, health: &Health, now: Instant) -> Preference {
        if self.is_down() {
            Preference::Down
        } else if self.reported_down.load(Relaxed) || health.is_ejected(now) {
            Preference::Ejected
        } else {
            Preference::Good
        }
    }

    pub(crate) async fn open(&self, open: Open) -> Result<ClientStream, Error> {
        let connection = self.bulk_link.connection().await?;
        connection.open(open).await.map_err(|error| self.error(error))
    }

    /// Sends a request with its whole body, and waits for the answer. Each block is let go as
    /// soon as the socket has taken it.
    pub(crate) async fn call(
        &self,
        scope: &RequestScope,
        operation: Operation,
        body: Vec<Block>,
    ) -> Result<Bytes, Error> {
        Ok(self.exchange(scope, scope.request(operation), body, None).await?.bytes)
    }

    /// The node may send a block for each of `pages` at once, so it never waits for our client.
    pub(crate) async fn read(
        &self,
        scope: &RequestScope,
        operation: Operation,
        pages: Lease,
    ) -> Result<Answer, Error> {
        self.exchange(scope, scope.request(operation), Vec::new(), Some(pages)).await
    }

    async fn exchange(
        &self,
        scope: &RequestScope,
        request: Bytes,
        body: Vec<Block>,
        pages: Option<Lease>,
    ) -> Result<Answer, Error> {
        if scope.context.priority.is_small() {
            let asked = self.line.connection().await?.call(request, body, pages);
            return asked.await.map_err(|error| self.error(error));
        }
        let most = pages.as_ref().map_or(0, Lease::pages) as usize;
        let credit = pages.map_or(Credit::None, Credit::Exactly);
        Box::pin(async {
            let stream = self.open(Open { request, body, end: Some(Bytes::new()), credit }).await?;
            let bytes = stream.answer().await.map_err(|error| self.error(error))?;
            let mut blocks = Vec::with_capacity(most);
            if most > 0 {
                stream.recv_many(&mut blocks, most).await.map_err(|error| self.error(error))?;
            }
            Ok(Answer { bytes, blocks })
        })
        .await
    }

    /// Sends a seal that has no blocks.
    pub(crate) async fn seal(
        &self,
        scope: &RequestScope,
        operation: Operation,
    ) -> Result<(), Error> {
        let write = Write::begin(self, scope);
        let _permit = self.queue_write(scope, &[]).await?;
        self.send_write(scope, operation, Vec::new()).await.map(|()| write.succeed())
    }

    /// Sends blocks, and waits if the node has no room in its table of open chunks. It keeps them until
    /// the answer only if a refusal is likely: if the node is crowded, or if the chunk is `opening` and
    /// so has yet to hear.
    pub(crate) async fn append(
        &self,
        scope: &RequestScope,
        operation: Operation,
        body: Vec<Block>,
        opening: Option<Opening>,
    ) -> Result<(), Error> {
        let write = Write::begin(self, scope);
        if let Some(place) = &opening {
            place.get_or_init(|| self.opening_queue.acquire(&scope.context, weight(&body))).await;
        }
        let mut give_up_at = None;
        loop {
            let permit = self.queue_write(scope, &body).await?;
            if opening.is_none() && !self.is_crowded() && give_up_at.is_none() {
                return self.send_write(scope, operation, body).await.map(|()| write.succeed());
            }
            match self.send_write(scope, operation.clone(), body.clone()).await {
                Err(error) if error.kind == ErrorKind::Busy => {
                    self.is_crowded.store(true, Relaxed);
                    let now = Instant::now();
                    if now >= *give_up_at.get_or_insert(now + REQUEST_TIMEOUT) {
                        return Err(error);
                    }
                }
                answer => return answer.map(|()| write.succeed()),
            }
            // The appends that pass meanwhile let their chunks be sealed, which makes the room.
            drop(permit);
            sleep(POLL).await;
        }
    }

    async fn queue_write(&self, scope: &RequestScope, body: &[Block]) -> Result<Permit, Error> {
        let is_bulk_seal = body.is_empty() && !scope.context.priority.is_small();
        let queue = if is_bulk_seal { &self.seal_queue } else { &self.write_queue };
        let permit = queue.acquire(&scope.context, weight(body)).await;
        if scope.context.is_expired() {
            return Err(Error::new(ErrorKind::TimedOut, format!("in the queue for {}", self.name)));
        }
        Ok(permit)
    }

    async fn send_write(
        &self,
        scope: &RequestScope,
        operation: Operation,
        body: Vec<Block>,
    ) -> Result<(), Error> {
        let answer = self.call(scope, operation, body).await?;
        let is_crowded = Appended::decode(answer).is_ok_and(|answer| answer.is_crowded);
        self.is_crowded.store(is_crowded, Relaxed);
        Ok(())
    }

    /// Says what went wrong with a request to this node, and names the node.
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

fn weight(body: &[Block]) -> u32 {
    1 + body.len() as u32 / BLOCKS_PER_PERMIT
}

/// Counts a write towards its node's load, until it ends or is given up.
struct Write<'a> {
    node: &'a Node,
    is_bulk: bool,
    started: Instant,
    _call: Call<'a>,
}

impl<'a> Write<'a> {
    fn begin(node: &'a Node, scope: &'a RequestScope) -> Self {
        node.writes_in_flight.fetch_add(1, Relaxed);
        let is_bulk = !scope.context.priority.is_small();
        if is_bulk {
            let writes = &mut *node.bulk_writes.lock();
            writes.in_flight += 1;
            writes.idle_time += writes.idle_since.take().map_or(Duration::ZERO, |it| it.elapsed());
        }
        Self { node, is_bulk, started: Instant::now(), _call: scope.waits.call(node.id) }
    }

    fn succeed(self) {
        if self.is_bulk {
            self.node.bulk_writes.lock().latency.record(self.started.elapsed());
        }
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        self.node.writes_in_flight.fetch_sub(1, Relaxed);
        if self.is_bulk {
            let writes = &mut *self.node.bulk_writes.lock();
            writes.in_flight -= 1;
            writes.idle_since = (writes.in_flight == 0).then(Instant::now);
        }
    }
}

/// A latency estimate, unless it is stale.
pub(crate) fn recent_latency(health: &Health) -> Option<Duration> {
    // A node that has answered nothing for this long has no latency to go by.
    health.latency(REQUEST_TIMEOUT, Instant::now())
}

/// Records in a node's health how long a request took, whether it ends or is given up.
pub(crate) struct Timer<'a>(&'a Health, Instant);

impl<'a> Timer<'a> {
    pub(crate) fn start(health: &'a Health) -> Self {
        Self(health, Instant::now())
    }
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        self.0.record(now - self.1, now);
    }
}

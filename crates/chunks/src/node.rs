//! One storage node, as its callers see it.

use std::mem;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, poll_immediate};
use keelhaul_coding::CELL_BLOCKS;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Append, Appended};
use keelhaul_model::cluster::StorageNode;
use keelhaul_model::{Error, ErrorKind, NodeId};
use keelhaul_mux::{
    Answer, Block, ClientStream, Connection, Cooldown, Credit, Health, Latency, Lease, Line, Open,
    Overdue, PeerTimer, Turn, await_peer,
};
use keelhaul_queue::{FairQueue, Permit, RequestContext};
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

/// Enough to keep a node busy, at one for each 256 KiB. More would only hold memory while they queued, until every stream's
/// share was a page or two and each byte cost twice as much to read.
const BULK_READ_PERMITS: u32 = 48;
const SMALL_READ_PERMITS: u32 = 128;

/// Trying a node again costs only a hedged read or a late copy, so its cooldowns are short.
const COOLDOWNS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(4);

/// A chunk's place in a node's queue of those that are opening. All the appends that begin before the
/// node's first answer share one: with a place each, a chunk that had got into a full table would wait
/// behind those that wait for its room.
pub(crate) type Opening = Arc<OnceCell<Permit>>;

/// Resolves when a replica has answered all its appends.
pub(crate) type CaughtUp = Shared<BoxFuture<'static, Result<(), Error>>>;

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
    /// Reads and seals are judged apart, because a disk that is slow to sync may still read well. Lateness is
    /// noted through the methods that take an [`Overdue`].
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
    /// How many bulk writes it has taken. It wraps.
    bulk_answers: AtomicU32,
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
    latest: Duration,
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
            bulk_answers: AtomicU32::new(0),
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

    /// The same for small ones alone, which wait behind no others at this end.
    pub(crate) fn small_write_load(&self) -> u32 {
        self.write_load().saturating_sub(self.bulk_writes.lock().in_flight)
    }

    /// How long its bulk writes have taken of late, queueing included. The mean is slow to show a queue that has
    /// just formed, so the latest counts too.
    pub(crate) fn write_time(&self) -> Duration {
        let writes = self.bulk_writes.lock();
        writes.latency.mean().max(writes.latest / 4)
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

    /// The bytes that its bulk link has lately carried, if that waits at this end, and is moving.
    pub(crate) fn held_back_bytes(&self) -> Option<u64> {
        self.bulk_link.peek().filter(Connection::is_held_back)?.moving_bytes()
    }

    /// A hedge of so many `blocks` of bulk waits its turn like any read. If every node has its fill of ours, they
    /// are late for our own link, and hedges would only make them later.
    pub(crate) async fn place_for_hedge(
        &self,
        context: &RequestContext,
        blocks: u32,
    ) -> Option<Permit> {
        match context.priority.is_small() {
            true => None,
            false => Some(self.read_queue.acquire(context, blocks.div_ceil(CELL_BLOCKS)).await),
        }
    }

    /// Another node has served a read that this one had been given its time for.
    pub(crate) fn read_was_late(&self, _: Overdue) {
        self.reads.was_late(Instant::now());
    }

    /// A chunk has been sealed without it. Its seal `began` then.
    pub(crate) fn seal_was_late(&self, _: Overdue, began: Instant) {
        self.seals.was_late_since(began, Instant::now());
    }

    /// An upload goes on without it.
    pub(crate) fn was_left_behind(&self, _: Overdue) {
        self.seals.eject(Duration::MAX, Instant::now());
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
        let request = scope.request(operation);
        if scope.context.priority.is_small() {
            return Ok(self.ask(request, body, None).await?.bytes);
        }
        Ok(Box::pin(self.transfer(request, body, None)).await?.bytes)
    }

    /// The node may send a block for each of `pages` at once, so it never waits for our client.
    pub(crate) async fn read(
        &self,
        scope: &RequestScope,
        operation: Operation,
        pages: Lease,
    ) -> Result<Answer, Error> {
        self.exchange(scope, operation, Vec::new(), Some(pages)).await
    }

    /// One read or write, for which the node has [`REQUEST_TIMEOUT`].
    async fn exchange(
        &self,
        scope: &RequestScope,
        operation: Operation,
        body: Vec<Block>,
        pages: Option<Lease>,
    ) -> Result<Answer, Error> {
        if !scope.context.priority.is_small() {
            // It is told of no deadline, since blocks and credit may follow much later. It hears if we give up.
            return Box::pin(self.transfer(scope.request(operation), body, pages)).await;
        }
        let asked = pin!(self.ask(scope.for_step().request(operation), body, pages));
        await_peer(REQUEST_TIMEOUT, asked).await.map_err(|late| self.timed_out(late))?
    }

    async fn ask(
        &self,
        request: Bytes,
        body: Vec<Block>,
        pages: Option<Lease>,
    ) -> Result<Answer, Error> {
        let asked = self.line.connection().await?.call(request, body, pages);
        asked.await.map_err(|error| self.error(error))
    }

    async fn transfer(
        &self,
        request: Bytes,
        body: Vec<Block>,
        pages: Option<Lease>,
    ) -> Result<Answer, Error> {
        let (has_body, most) = (!body.is_empty(), pages.as_ref().map_or(0, Lease::pages) as usize);
        let credit = pages.map_or(Credit::None, Credit::Exactly);
        let open = Open { request, body, end: Some(Bytes::new()), credit };
        let stream = self.in_queue(pin!(self.open(open))).await??;
        // A node that is behind takes blocks in turn, and may keep these waiting for their credit.
        let (mut turn, mut is_working) = (stream.turns(), self.watch_work());
        let turn = || if has_body && is_working() { Turn::Ours } else { turn() };
        let answer = PeerTimer::new(REQUEST_TIMEOUT).wait(turn, pin!(stream.answer())).await;
        let bytes =
            answer.map_err(|late| self.timed_out(late))?.map_err(|error| self.error(error))?;
        self.bulk_answers.fetch_add(u32::from(most == 0), Relaxed);
        let mut blocks = Vec::with_capacity(most);
        if most > 0 {
            stream.recv_many(&mut blocks, most).await.map_err(|error| self.error(error))?;
        }
        Ok(Answer { bytes, blocks })
    }

    /// Waits behind our other requests to the node, for as long as it is getting through those.
    pub(crate) async fn in_queue<F: Future + Unpin>(
        &self,
        mut place: F,
    ) -> Result<F::Output, Error> {
        if let Some(place) = poll_immediate(&mut place).await {
            return Ok(place);
        }
        let mut is_working = self.watch_work();
        let turn = || Turn::ours_if(is_working() || self.held_back_bytes().is_some());
        Box::pin(PeerTimer::new(REQUEST_TIMEOUT).wait(turn, place))
            .await
            .map_err(|it| self.timed_out(it))
    }

    /// Gives what tells whether the node has taken a bulk write, since it was last asked.
    fn watch_work(&self) -> impl FnMut() -> bool {
        let mut seen = self.bulk_answers.load(Relaxed);
        move || mem::replace(&mut seen, self.bulk_answers.load(Relaxed)) != seen
    }

    /// Sends a seal that has no blocks. Says how long it lingered.
    pub(crate) async fn seal(
        &self,
        scope: &RequestScope,
        operation: Operation,
    ) -> Result<Duration, Error> {
        let write = Write::begin(self, scope, &operation);
        let _permit = self.queue_write(scope, &[]).await?;
        self.send_write(scope, operation, Vec::new()).await.map(|it| write.succeed(it))
    }

    /// Sends blocks, and waits if the node has no room in its table of open chunks. It keeps them until
    /// the answer only if a refusal is likely: if the node is crowded, or if the chunk is `opening` and
    /// so has yet to hear. Says how long its seal lingered.
    pub(crate) async fn append(
        &self,
        scope: &RequestScope,
        operation: Operation,
        body: Vec<Block>,
        opening: Option<Opening>,
    ) -> Result<Duration, Error> {
        let write = Write::begin(self, scope, &operation);
        if let Some(place) = &opening {
            let acquire = || self.opening_queue.acquire(&scope.context, weight(&body));
            self.in_queue(pin!(place.get_or_init(acquire))).await?;
        }
        let mut give_up_at = None;
        loop {
            let permit = self.queue_write(scope, &body).await?;
            if opening.is_none() && !self.is_crowded() && give_up_at.is_none() {
                return self.send_write(scope, operation, body).await.map(|it| write.succeed(it));
            }
            match self.send_write(scope, operation.clone(), body.clone()).await {
                Err(error) if error.kind == ErrorKind::Busy => {
                    self.is_crowded.store(true, Relaxed);
                    let now = Instant::now();
                    if now >= *give_up_at.get_or_insert(now + REQUEST_TIMEOUT) {
                        return Err(error);
                    }
                }
                answer => return answer.map(|it| write.succeed(it)),
            }
            // The appends that pass meanwhile let their chunks be sealed, which makes the room.
            drop(permit);
            sleep(POLL).await;
        }
    }

    async fn queue_write(&self, scope: &RequestScope, body: &[Block]) -> Result<Permit, Error> {
        let is_bulk_seal = body.is_empty() && !scope.context.priority.is_small();
        let queue = if is_bulk_seal { &self.seal_queue } else { &self.write_queue };
        let permit = self.in_queue(pin!(queue.acquire(&scope.context, weight(body)))).await?;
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
    ) -> Result<Duration, Error> {
        let answer = self.exchange(scope, operation, body, None).await?.bytes;
        let Appended { is_crowded, lingered_us } = Appended::decode(answer).unwrap_or_default();
        self.is_crowded.store(is_crowded, Relaxed);
        Ok(Duration::from_micros(lingered_us.into()))
    }

    /// Says what went wrong with a request to this node, and names the node.
    pub(crate) fn error(&self, error: keelhaul_mux::Error) -> Error {
        let error = match error {
            keelhaul_mux::Error::Closed { code, payload } => Error::decode(code, &payload),
            lost => Error::new(ErrorKind::Unavailable, lost.to_string()),
        };
        Error { reason: format!("{}: {}", self.name, error.reason), ..error }
    }

    pub(crate) fn timed_out(&self, _: Overdue) -> Error {
        Error::new(ErrorKind::TimedOut, format!("{} did not answer in time", self.name))
    }
}

fn weight(body: &[Block]) -> u32 {
    1 + body.len() as u32 / BLOCKS_PER_PERMIT
}

/// Counts a write towards its node's load, until it ends or is given up.
struct Write<'a> {
    node: &'a Node,
    is_bulk: bool,
    /// It is then no load, since the node mostly waits.
    lingers: bool,
    started: Instant,
    _call: Call<'a>,
}

impl<'a> Write<'a> {
    fn begin(node: &'a Node, scope: &'a RequestScope, operation: &Operation) -> Self {
        let is_bulk = !scope.context.priority.is_small();
        let lingers = matches!(operation, Operation::Append(Append { seal: Some(it), .. }) if it.linger_ms > 0);
        node.writes_in_flight.fetch_add(u32::from(!lingers), Relaxed);
        if is_bulk && !lingers {
            let writes = &mut *node.bulk_writes.lock();
            writes.in_flight += 1;
            writes.idle_time += writes.idle_since.take().map_or(Duration::ZERO, |it| it.elapsed());
        }
        Self { node, is_bulk, lingers, started: Instant::now(), _call: scope.waits.call(node.id) }
    }

    fn succeed(self, lingered: Duration) -> Duration {
        if self.is_bulk {
            let writes = &mut *self.node.bulk_writes.lock();
            writes.latest = self.started.elapsed().saturating_sub(lingered);
            writes.latency.record(writes.latest);
        }
        lingered
    }
}

impl Drop for Write<'_> {
    fn drop(&mut self) {
        self.node.writes_in_flight.fetch_sub(u32::from(!self.lingers), Relaxed);
        if self.is_bulk && !self.lingers {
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

    /// Ends it, and leaves out a time for which the node was asked to wait.
    pub(crate) fn end_without(mut self, lingered: Duration) {
        self.1 += lingered.min(self.1.elapsed());
    }
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        self.0.record(now - self.1, now);
    }
}

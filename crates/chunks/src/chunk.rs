//! Writing one chunk: whole, if all its blocks are at hand, or else as they come.

use std::mem;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32};
use std::task::Context;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use keelhaul_coding::{CodedChunk, stripe_blocks};
use keelhaul_model::checksum::{BlockPosition, ChunkSum};
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Abandon, Append, Chunk, ChunkId, Owner, Scheme, Seal, UploadId};
use keelhaul_model::cluster::Group;
use keelhaul_model::defect::Defect;
use keelhaul_model::limits::{MAX_CHUNK_BYTES, MAX_TRANSFER_BLOCKS};
use keelhaul_model::{
    BLOCK_SIZE, Epoch, Error, ErrorKind, GroupId, NameHash, NodeId, Priority, now_ms,
};
use keelhaul_mux::{Block, Lease, await_peer};
use keelhaul_queue::{RequestContext, overloaded};
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep};

use crate::client::StorageClient;
use crate::coded::{Pieces, Reservation};
use crate::copies::Copies;
use crate::held_back::{are_backed_up, are_behind, await_together, is_network_full};
use crate::linger::{LINGER, is_slow};
use crate::node::{CaughtUp, Node, recent_latency};
use crate::patience::Patience;
use crate::quorum::{LastCopies, SealRule};
use crate::scope::RequestScope;
use crate::timers::{DEAD_AFTER, POLL, STALL, SUSPECT_AFTER};
use crate::topology::Topology;

const BLOCK_BYTES: u32 = BLOCK_SIZE as u32;

/// Enough appends in flight to keep a link busy. Beyond that, blocks wait and make larger ones.
const MAX_APPENDS: usize = 4;

/// The same for a coded chunk, whose appends are of one cell, and so a quarter as long.
const MAX_STRIPES: usize = 8;

/// While an append is in flight, fewer blocks than this wait for company. So the further behind
/// storage is, the larger its requests are, and an idle stream's blocks still leave at once.
const WORTH_AN_APPEND: usize = 32;

/// A chunk is sealed so soon after one of its nodes has been short of room for open chunks. Longer
/// makes fewer small chunks, and keeps the uploads that wait for that room waiting.
const CROWDED_CHUNK_AGE: Duration = Duration::from_millis(250);

/// A node whose seals take less than this, with the way there and back, has a disk that is neither spinning
/// nor behind, and a link that is not full.
const QUICK_SEAL: Duration = Duration::from_millis(20);

/// How many groups a whole chunk is offered to, and how often a seal is tried.
const MAX_TRIES: usize = 3;

/// One attempt to write a body.
#[derive(Clone, Debug)]
pub struct Upload {
    /// Names its chunks. It must never be used again.
    pub id: UploadId,
    /// The object that the chunks are for.
    pub owner: Owner,
    /// What the blocks' checksums are bound to, with their offsets in the body.
    pub salt: u64,
}

/// Where an upload's chunks go, and what names them.
pub(crate) struct Destination {
    pub(crate) storage: StorageClient,
    pub(crate) upload: Upload,
    next_sequence: AtomicU32,
    /// The most extents that the layout of its durable chunks may have.
    pub(crate) most_extents: AtomicU8,
    /// Most uploads never need it, and every parked one pays for this field.
    patience: Mutex<Option<Box<Patience>>>,
}

impl Destination {
    pub(crate) fn new(storage: StorageClient, upload: Upload) -> Self {
        let most_extents = AtomicU8::new(u8::MAX);
        Self {
            storage,
            upload,
            next_sequence: AtomicU32::new(0),
            most_extents,
            patience: Mutex::default(),
        }
    }

    /// Writes and seals a chunk in one request to each replica. The blocks are kept until that
    /// has worked, so if it fails they are simply written somewhere else.
    ///
    /// If the chunk `is_new_work`, no other work is lost with it, and an overloaded group refuses it.
    pub(crate) async fn write_whole(
        &self,
        origin: BlockPosition,
        blocks: Vec<Block>,
        priority: Priority,
        is_new_work: bool,
    ) -> Result<(Chunk, LastCopies), Error> {
        let (mut tries, StorageClient { shared, scope, .. }) = (0, &self.storage);
        loop {
            let topology = self.storage.topology();
            let group = self.choose_group(&topology, priority, is_new_work && tries == 0)?;
            let nodes = topology.writers(topology.group(group)?);
            if is_new_work && is_overloaded(&nodes, topology.quorum(), &scope.context, priority) {
                return Err(overloaded("storage"));
            }
            let offer =
                |group, nodes| self.offer((&topology, group, nodes), origin, &blocks, priority);
            let written = match priority {
                Priority::Small => {
                    self.hedged((&topology, group), pin!(offer(group, nodes)), offer).await
                }
                _ => Box::pin(offer(group, nodes)).await,
            };
            let Err(error) = written else {
                shared.rewrites.earn();
                return written;
            };
            tries += 1;
            // A new map makes many writes fail at once, and is no sign of overload.
            let is_stale = error.kind == ErrorKind::StaleEpoch;
            let is_allowed = || is_stale || shared.rewrites.try_spend();
            if tries == MAX_TRIES || scope.context.is_expired() || !is_allowed() {
                return Err(topology.explain(group, error));
            }
            if is_stale {
                Box::pin(self.storage.await_map_after(topology.map.epoch)).await;
            }
            shared.metrics.rewrites.inc();
        }
    }

    /// Sends a new chunk to `nodes` of one group.
    async fn offer(
        &self,
        (topology, group, nodes): (&Topology, GroupId, Vec<Arc<Node>>),
        origin: BlockPosition,
        blocks: &[Block],
        priority: Priority,
    ) -> Result<(Chunk, LastCopies), Error> {
        let mut chunk = self.new_chunk(group, Scheme::Copies, origin);
        grow(&mut chunk, blocks);
        let (group, step) =
            (topology.group(group)?, self.storage.scope.clone().with_priority(priority));
        let append = append_request(&chunk, 0, Some(self.seal_request(&chunk, group.epoch)));
        let seals = nodes.into_iter().map(|node| {
            let (step, append, blocks) = (step.clone(), append.clone(), blocks.to_vec());
            (node.clone(), async move { node.append(&step, append, blocks, None).await })
        });
        let is_bulk = !priority.is_small();
        let rule = SealRule {
            group,
            quorum: topology.quorum(),
            late_timeout: STALL,
            is_bulk,
            linger: Duration::ZERO,
        };
        self.storage.seal(rule, seals).await.map(|last| (chunk, last))
    }

    /// Waits for the `first` offer. If that is late, it makes another to a group that can do without the late
    /// nodes, and takes whichever succeeds. The other chunk is never named, and so is collected.
    async fn hedged<T, F: Future<Output = Result<T, Error>>>(
        &self,
        (topology, first_group): (&Topology, GroupId),
        mut first: Pin<&mut F>,
        offer: impl Fn(GroupId, Vec<Arc<Node>>) -> F,
    ) -> Result<T, Error> {
        let (StorageClient { shared, scope, .. }, began) = (&self.storage, Instant::now());
        let hedging = &shared.write_hedging;
        let (late, overdue, group) = loop {
            let overdue = match await_peer(hedging.delay(), &mut first).await {
                Ok(written) => return written.inspect(|_| hedging.record(began.elapsed())),
                Err(overdue) => overdue,
            };
            let late = scope.waits.nodes();
            if let Some(group) =
                topology.choose_group_instead(first_group, &late).filter(|_| hedging.permits())
            {
                break (late, overdue, group);
            }
        };
        shared.metrics.hedged_writes.inc();
        let second = Box::pin(offer(group, topology.writers(topology.group(group)?)));
        match select(first, second).await {
            Either::Left((Ok(chunk), _)) => {
                hedging.record(began.elapsed());
                Ok(chunk)
            }
            Either::Right((Ok(chunk), _)) => {
                let late = late.into_iter().filter_map(|id| topology.node(id).ok());
                late.for_each(|node| node.seal_was_late(overdue, began));
                Ok(chunk)
            }
            Either::Left((Err(_), second)) => second.await,
            Either::Right((Err(_), first)) => first.await,
        }
    }

    pub(crate) fn new_chunk(&self, group: GroupId, scheme: Scheme, origin: BlockPosition) -> Chunk {
        let sequence = self.next_sequence.fetch_add(1, Relaxed);
        let id = Some(ChunkId { upload: Some(self.upload.id), sequence });
        Chunk {
            id,
            group,
            size: 0,
            checksum: 0,
            salt: origin.salt,
            origin: origin.offset,
            scheme: scheme.into(),
        }
    }

    /// Frees what `nodes` have of a chunk, unless they have sealed it.
    pub(crate) fn abandon(&self, chunk: &Chunk, nodes: Box<[Arc<Node>]>) {
        let request = Operation::Abandon(Abandon { id: chunk.id });
        let scope = self.storage.scope.clone().with_priority(Priority::Background);
        self.storage.run_in_background(async move {
            let abandon = |node| Node::call(node, &scope, request.clone(), Vec::new());
            _ = await_peer(STALL, join_all(nodes.iter().map(Arc::as_ref).map(abandon))).await;
        });
    }

    /// A small object's `is_first` chunk prefers its name's home, where a [guess](crate::guess) looks.
    fn choose_group(
        &self,
        topology: &Topology,
        priority: Priority,
        is_first: bool,
    ) -> Result<GroupId, Error> {
        if !(priority.is_small() && is_first) {
            return topology.choose_group(priority.is_small());
        }
        let name = NameHash::from(&self.upload.owner);
        self.storage.shared.guessing.set_cached(name, false);
        topology.choose_group_for(name)
    }

    fn seal_request(&self, chunk: &Chunk, epoch: Epoch) -> Seal {
        Seal {
            chunk: Some(*chunk),
            owner: Some(self.upload.owner.clone()),
            epoch,
            ..Seal::default()
        }
    }
}

/// Whether a small write would have to wait in a standing queue to reach its quorum. One slow node
/// does not make it so, since the others are enough (P5.e).
fn is_overloaded(
    nodes: &[Arc<Node>],
    quorum: usize,
    context: &RequestContext,
    priority: Priority,
) -> bool {
    let context = &RequestContext { priority, ..*context };
    let overloaded = nodes.iter().filter(|node| node.write_queue.is_overloaded(context));
    overloaded.count() > nodes.len().saturating_sub(quorum)
}

/// A chunk that is being written as its blocks arrive. Between appends it holds no blocks, and
/// nothing on any link. Dropping it unsealed abandons it.
pub(crate) struct OpenChunk {
    destination: Arc<Destination>,
    /// Every node that has been sent any of it.
    nodes: Box<[Arc<Node>]>,
    copies: Copies,
    /// Of a coded chunk, whose `nodes` are in order of position.
    pieces: Option<Box<Pieces>>,
    /// Describes what has been appended so far.
    chunk: Chunk,
    /// The last blocks of that, which have not been sent. There are none unless an append is in
    /// flight, so they never wait for the client (P5.g).
    held: Vec<Block>,
    /// Set once, so that a slow upload does not pay for a timer with every block.
    too_old: Pin<Box<Sleep>>,
    cut_short: bool,
    sealed: bool,
    is_live: bool,
}

impl OpenChunk {
    pub(crate) fn new(destination: Arc<Destination>, origin: BlockPosition) -> Result<Self, Error> {
        let topology = destination.storage.topology();
        let priority = destination.storage.scope.context.priority;
        let group = destination.choose_group(&topology, priority, origin.offset == 0)?;
        let chunk = destination.new_chunk(group, Scheme::Copies, origin);
        let nodes = topology.writers(topology.group(chunk.group)?);
        Ok(Self::on(destination, chunk, nodes, topology.quorum()))
    }

    /// Opens a chunk of copies that a live upload has planned.
    pub(crate) fn live(destination: Arc<Destination>, chunk: Chunk) -> Result<Self, Error> {
        let topology = destination.storage.topology();
        let nodes = topology.writers(topology.group(chunk.group)?);
        let mut open = Self::on(destination, chunk, nodes, topology.quorum());
        open.is_live = true;
        Ok(open)
    }

    /// A chunk that takes stripes. `None` if no coded group can take it.
    pub(crate) fn coded(
        destination: Arc<Destination>,
        scheme: Scheme,
        origin: BlockPosition,
    ) -> Option<Self> {
        let topology = destination.storage.topology();
        let chunk = destination.new_chunk(topology.choose_coded_group(scheme)?, scheme, origin);
        let members = topology.group(chunk.group).ok()?.members.iter();
        let nodes = members.map(|&id| topology.node(id).ok()).collect::<Option<_>>()?;
        Some(Self::on(destination, chunk, nodes, coded_quorum(scheme)))
    }

    fn on(
        destination: Arc<Destination>,
        chunk: Chunk,
        nodes: Vec<Arc<Node>>,
        quorum: usize,
    ) -> Self {
        Self {
            copies: Copies::new(&nodes, quorum),
            pieces: chunk.scheme().is_coded().then(|| Box::new(Pieces::new(chunk.scheme()))),
            nodes: nodes.into(),
            chunk,
            held: Vec::new(),
            too_old: Box::pin(sleep(destination.storage.shared.config.max_chunk_age)),
            cut_short: false,
            sealed: false,
            is_live: false,
            destination,
        }
    }

    pub(crate) fn scheme(&self) -> Scheme {
        self.chunk.scheme()
    }

    /// The offset in the body at which the chunk starts.
    pub(crate) fn origin(&self) -> u64 {
        self.chunk.origin
    }

    /// How many blocks the next append may have.
    pub(crate) fn room(&self) -> u32 {
        let most = if self.pieces.is_some() { MAX_STRIPES } else { MAX_APPENDS };
        let is_backed_up = || self.copies.has_waited(SUSPECT_AFTER) && are_backed_up(&self.nodes);
        if self.is_due() || self.copies.in_flight() >= most || is_backed_up() {
            return 0;
        }
        let in_request = MAX_TRANSFER_BLOCKS - self.held.len() as u32;
        ((MAX_CHUNK_BYTES - self.chunk.size) / BLOCK_BYTES).min(in_request)
    }

    /// Whether it is time to seal. A chunk that has lost a replica is sealed at once: its blocks
    /// are gone from memory, so losing another would fail the upload (P5.e).
    pub(crate) fn is_due(&self) -> bool {
        // What it grows by. Nothing can follow less than that.
        let step =
            BLOCK_BYTES * if self.pieces.is_some() { stripe_blocks(self.scheme()) } else { 1 };
        self.cut_short
            || self.chunk.size + step > MAX_CHUNK_BYTES
            || !self.chunk.size.is_multiple_of(step)
            || self.copies.is_degraded()
    }

    /// Its nodes and what each has taken, unless some blocks are on their way.
    pub(crate) fn taken(&self) -> Option<(&[Arc<Node>], Chunk)> {
        (self.copies.in_flight() == 0 && self.held.is_empty()).then_some((&self.nodes, self.chunk))
    }

    pub(crate) fn cut_short(&mut self) {
        self.cut_short = true;
    }

    /// Adds a stripe to a coded chunk, and sends each node its cell. `lease` is for the parity, and
    /// `reservation` is kept until the nodes have answered.
    ///
    /// The cells of one that `is_last` go with the seals, which saves a request to each node. That keeps their
    /// memory until the sync, so it is done only where syncs are quick and others do not need it. Nor is it where they would wait at our
    /// pacer, for longer on one link than on the next: the keeper would repair the last piece.
    pub(crate) fn append_stripe(
        &mut self,
        blocks: Vec<Block>,
        lease: Lease,
        reservation: Option<Reservation>,
        is_last: bool,
    ) {
        let before = self.chunk.size;
        let stripe_bytes = stripe_blocks(self.scheme()) * BLOCK_BYTES;
        assert!(before.is_multiple_of(stripe_bytes), "nothing can follow a short stripe");
        grow(&mut self.chunk, &blocks);
        let is_sealed_next =
            is_last && !reservation.as_ref().is_some_and(Reservation::is_in_demand);
        let coded = CodedChunk::new(self.chunk).zip(self.pieces.as_mut());
        let (coded, pieces) = coded.expect("only a coded chunk is given stripes");
        let mut cells = pieces.add(&coded, blocks, lease);
        let StorageClient { shared, scope, .. } = &self.destination.storage;
        shared.metrics.coded_bytes.inc_by((self.chunk.size - before).into());
        let is_quick = |node: &Arc<Node>| {
            recent_latency(&node.seals).is_some_and(|it| it < QUICK_SEAL)
                && node.held_back_bytes().is_none()
        };
        // Just after a pause of ours, no link seems to be held back.
        let are_quick = || self.nodes.iter().all(is_quick) && !are_behind(&self.nodes);
        if is_sealed_next && self.copies.in_flight() == 0 && are_quick() {
            pieces.last = Some(Arc::new((cells, reservation)));
            return;
        }
        self.copies.append(scope, Arc::new(reservation), |node| {
            let index = coded.index_at(position_of(&self.nodes, node));
            let append = append_request(&coded.piece(index), cells.first_row, None);
            (append, mem::take(&mut cells.blocks[index]))
        });
    }

    /// Adds blocks to a chunk of copies.
    pub(crate) fn append(&mut self, blocks: Vec<Block>) {
        assert!(self.pieces.is_none() || blocks.is_empty(), "a coded chunk takes only stripes");
        grow(&mut self.chunk, &blocks);
        self.held.extend(blocks);
        if self.held.len() >= WORTH_AN_APPEND || self.copies.in_flight() == 0 {
            self.send_held();
        }
    }

    fn send_held(&mut self) {
        let blocks = mem::take(&mut self.held);
        if blocks.is_empty() {
            return;
        }
        let first_block = self.chunk.size.div_ceil(BLOCK_BYTES) - blocks.len() as u32;
        let append = |_| (append_request(&self.chunk, first_block, None), blocks.clone());
        let scope = &self.destination.storage.scope;
        // Followers are waiting for a trickle, so it does not queue behind bulk.
        if self.is_live && self.copies.in_flight() == 0 {
            let priority = Priority::of_size((blocks.len() * BLOCK_SIZE) as u64);
            self.copies.append(&scope.clone().with_priority(priority), (), append);
        } else {
            self.copies.append(scope, (), append);
        }
    }

    /// Drives the appends. Returns whether that has made room for another. `is_blocked` says whether
    /// the upload can take no more blocks until they have moved.
    pub(crate) fn drive(
        &mut self,
        is_blocked: impl FnOnce() -> bool,
        context: &mut Context<'_>,
    ) -> Result<bool, Error> {
        let Destination { storage, patience, .. } = &*self.destination;
        let explain = |error| storage.topology().explain(self.chunk.group, error);
        // On a full network it would be no faster without its last replica, which repair would have to fill.
        let is_blocked = || is_blocked() && !is_network_full(&self.nodes);
        let progressed =
            self.copies.drive(storage, patience, is_blocked, context).map_err(explain)?;
        if self.nodes.iter().any(|node| node.is_crowded()) {
            let soon = Instant::now() + CROWDED_CHUNK_AGE;
            if soon < self.too_old.deadline() {
                self.too_old.as_mut().reset(soon);
            }
        }
        self.cut_short |= self.too_old.as_mut().poll(context).is_ready();
        // Blocks wait for company only while some can come.
        let in_flight = self.copies.in_flight();
        let is_futile = self.copies.is_held_up() && in_flight < MAX_APPENDS;
        if !self.held.is_empty() && (in_flight == 0 || is_futile) {
            self.send_held();
            return Ok(true);
        }
        Ok(progressed)
    }

    /// Makes the chunk durable. Each replica is sent the seal when it has answered its appends.
    pub(crate) async fn seal(mut self) -> Result<Chunk, Error> {
        self.send_held();
        let (storage, linger) = (&self.destination.storage, self.linger());
        // A late replica's appends hold the client's credit, so it gets one lag in all (P5.f).
        let lag = self.copies.lag(storage.shared.config.replica_lag);
        let (usual_lag, members) = (self.copies.lag(Duration::ZERO), self.copies.close());
        let mut late_timeout = if self.copies.is_degraded() { Duration::ZERO } else { lag };
        let is_bulk = !storage.scope.context.priority.is_small();
        if is_bulk && !self.copies.is_degraded() {
            let together = await_together(&members, self.copies.quorum(), usual_lag);
            late_timeout = lag.saturating_sub(Box::pin(together).await);
        }
        let (mut tries, began) = (0, Instant::now());
        let last_copies = loop {
            // The group may have changed since the chunk was opened.
            let topology = storage.topology();
            let group = topology.group(self.chunk.group)?;
            let seals = members.iter().cloned().filter_map(|(node, caught_up)| {
                let (request, scope) =
                    (self.seal_for(node.id, group, linger)?, storage.scope.clone());
                let last = self.pieces.as_ref().and_then(|it| it.last.clone());
                Some((node.clone(), seal_after(caught_up, node, scope, request, last)))
            });
            let quorum =
                if self.pieces.is_some() { coded_quorum(self.scheme()) } else { topology.quorum() };
            let rule = SealRule { group, quorum, late_timeout, is_bulk, linger };
            match storage.seal(rule, Vec::from_iter(seals).into_iter()).await {
                Ok(last_copies) => break last_copies,
                Err(error) if error.kind == ErrorKind::StaleEpoch && tries + 1 < MAX_TRIES => {
                    tries += 1;
                    storage.await_map_after(topology.map.epoch).await;
                }
                // Repair may be copying this very chunk from a replica that sealed it first.
                // That seal waits for the node's disk. Giving up would have the client send it all again.
                Err(error) if error.kind == ErrorKind::Busy && began.elapsed() < DEAD_AFTER => {
                    sleep(POLL).await;
                }
                Err(error) => return Err(topology.explain(self.chunk.group, error)),
            }
        };
        last_copies.wait().await;
        self.sealed = true;
        Ok(self.chunk)
    }

    /// How long its nodes may wait with their syncs. They may not if one is lost, since that leaves none to spare.
    fn linger(&self) -> Duration {
        let bytes = self.chunk.origin + u64::from(self.chunk.size);
        let is_slow = is_slow(self.destination.upload.id.started_ms, bytes, now_ms());
        if is_slow && self.pieces.is_some() && !self.copies.is_degraded() {
            LINGER
        } else {
            Duration::ZERO
        }
    }

    /// The request that seals a node's copy or piece. There is none for a node that has lost the
    /// position whose piece it was sent, even if it now has another. It comes with the blocks that go with it.
    fn seal_for(
        &self,
        node: NodeId,
        group: &Group,
        linger: Duration,
    ) -> Option<(Operation, Vec<Block>)> {
        let mut cell = Vec::new();
        let (kept, piece) = match CodedChunk::new(self.chunk).zip(self.pieces.as_ref()) {
            None => (self.chunk, None),
            Some((coded, pieces)) => {
                let position = position_of(&self.nodes, node);
                group.members.get(usize::from(position)).filter(|member| **member == node)?;
                let index = coded.index_at(position);
                cell.extend(
                    pieces.last.iter().flat_map(|last| last.0.blocks[index].iter().cloned()),
                );
                (coded.piece(index), Some(pieces.describe(&coded, index)))
            }
        };
        let linger_ms = linger.as_millis() as u32;
        let seal =
            Seal { piece, linger_ms, ..self.destination.seal_request(&self.chunk, group.epoch) };
        let first_block = kept.size.div_ceil(BLOCK_BYTES) - cell.len() as u32;
        Some((append_request(&kept, first_block, Some(seal)), cell))
    }
}

/// How many of a coded chunk's pieces must be synced: all but one, which leaves one to spare at
/// least (P1.c).
pub(crate) fn coded_quorum(scheme: Scheme) -> usize {
    if Defect::NoSparePiece.is_planted() { scheme.data() } else { scheme.pieces() - 1 }
}

fn position_of(nodes: &[Arc<Node>], id: NodeId) -> u8 {
    nodes.iter().position(|node| node.id == id).expect("a replica is one of the chunk's nodes")
        as u8
}

/// An append to a copy or a piece, at `first_block`.
fn append_request(kept: &Chunk, first_block: u32, seal: Option<Seal>) -> Operation {
    let Chunk { id, salt, origin, .. } = *kept;
    Operation::Append(Append { id, first_block, salt, origin, seal })
}

impl Drop for OpenChunk {
    /// Frees the copies that will never be sealed. An Abandon leaves the others alone.
    fn drop(&mut self) {
        if self.sealed && !self.copies.is_degraded() {
            return;
        }
        self.destination.abandon(&self.chunk, mem::take(&mut self.nodes));
    }
}

async fn seal_after(
    caught_up: CaughtUp,
    node: Arc<Node>,
    scope: RequestScope,
    (request, cell): (Operation, Vec<Block>),
    _memory: impl Send,
) -> Result<Duration, Error> {
    caught_up.await?;
    match &request {
        Operation::Append(append) if !cell.is_empty() => {
            let opening = (append.first_block == 0).then(Default::default);
            Box::pin(node.append(&scope, request, cell, opening)).await
        }
        _ => node.seal(&scope, request).await,
    }
}

fn grow(chunk: &mut Chunk, blocks: &[Block]) {
    let mut sum = ChunkSum(chunk.checksum);
    for block in blocks {
        sum.update(block.checksum());
        chunk.size += block.len() as u32;
    }
    chunk.checksum = sum.0;
}

//! One bounded read of a chunk, from whichever replica gives good blocks first.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use keelhaul_coding::CodedChunk;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Chunk, Read, RowSums};
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind, NodeId, Priority};
use keelhaul_mux::{Account, Answer, Block, Lease, Overdue, SmallUnordered};
use prost::Message;
use tokio::time::Instant;

use crate::client::{StorageClient, for_client};
use crate::coded::Rows;
use crate::held_back::is_network_full;
use crate::node::{Node, Timer};
use crate::wanted::Wanted;

impl StorageClient {
    /// Reads verified blocks of `chunk`: at least one, and at most one for each page of `lease`.
    ///
    /// A replica that is slow, lacks the chunk or sends a bad block is passed over, and the pages
    /// for asking another come from `account`. If none can serve, the error is `Unavailable`:
    /// only the catalog can say that something does not exist.
    pub async fn read(
        &self,
        chunk: &Chunk,
        first_block: u32,
        lease: Lease,
        account: &Account,
    ) -> Result<Vec<Block>, Error> {
        let scope = &self.scope.clone().with_priority(Priority::of_size(chunk.size.into()));
        self.read_any(Wanted { chunk, first_block, scope }, lease, account).await
    }

    pub(crate) async fn read_any(
        &self,
        wanted: Wanted<'_>,
        lease: Lease,
        account: &Account,
    ) -> Result<Vec<Block>, Error> {
        if let Some(coded) = CodedChunk::new(*wanted.chunk) {
            return Box::pin(self.read_coded(coded, wanted, lease, account))
                .await
                .map_err(for_client);
        }
        let (nodes, several) = (self.topology().readers(wanted.chunk)?, lease.pages() > 1);
        match self.race(wanted, &nodes, lease, account).await {
            // The copies may be damaged in different places, and each block still good on one.
            Err(error) if error.kind == ErrorKind::ChunkDamaged && several => {
                Box::pin(async {
                    self.race(wanted, &nodes, account.child().lease(1).await, account).await
                })
                .await
            }
            result => result,
        }
        .map_err(for_client)
    }

    /// Like [`read`](Self::read), but asks only the node with this id, and returns its own error.
    pub async fn read_from(
        &self,
        node: NodeId,
        chunk: &Chunk,
        first_block: u32,
        lease: Lease,
    ) -> Result<Vec<Block>, Error> {
        let node = self.topology().node(node)?;
        let scope = &self.scope.clone().with_priority(Priority::Background);
        Ok(Wanted { chunk, first_block, scope }.read(&node, lease).await?.blocks)
    }

    /// Asks the replicas in turn: the next one as soon as one fails, or takes unusually long.
    pub(crate) async fn race(
        &self,
        wanted: Wanted<'_>,
        nodes: &[Arc<Node>],
        lease: Lease,
        account: &Account,
    ) -> Result<Vec<Block>, Error> {
        let context = &wanted.scope.context;
        let hedging = self.hedging(context.priority);
        let pages = lease.pages();
        let (mut lease, mut places) = (Some(lease), Vec::new());
        let (mut untried, mut attempts) = (nodes.iter(), SmallUnordered::default());
        let (mut overdue, mut failure): (Option<(&Node, Overdue)>, Option<Box<Error>>) =
            (None, None);
        loop {
            let asked = untried.next();
            if let Some(node) = asked {
                attempts.push(wanted.attempt(node, lease.take().ok_or(pages), account));
            }
            let next = async {
                if untried.len() == 0 {
                    return Ok(attempts.next().await);
                }
                let is_full = || !context.priority.is_small() && is_network_full(nodes);
                let next = &nodes[nodes.len() - untried.len()];
                let answer =
                    hedging.wait(attempts.next(), is_full, 1, next.place_for_hedge(context, pages));
                answer.await.map_err(|(late, place)| {
                    places.extend(place);
                    late
                })
            };
            let expired = || Error::new(ErrorKind::TimedOut, "waiting for a replica");
            let next = wanted.scope.unless_expired(pin!(next)).await.ok_or_else(expired)?;
            match next {
                Ok(Some((node, took, Ok(blocks)))) => {
                    hedging.record(took);
                    node.reads.was_timely();
                    if let Some((beaten, late)) = overdue.filter(|it| it.0.id != node.id) {
                        beaten.read_was_late(late);
                    }
                    return Ok(blocks);
                }
                _ if context.is_expired() => return Err(expired()),
                Ok(Some((_, _, Err(error)))) => {
                    tracing::debug!(%error, "a replica failed a read");
                    self.shared.metrics.failed_reads.inc();
                    if failure.as_ref().is_none_or(|worst| worst.kind != ErrorKind::ChunkDamaged) {
                        failure = Some(Box::new(error));
                    }
                }
                Err(late) => {
                    self.shared.metrics.hedges.inc();
                    overdue = overdue.or(asked.map(|node| (&**node, late)));
                }
                Ok(None) => break,
            }
        }
        // The chunk may have moved.
        self.shared.map_doubted.notify_one();
        let silence = || Error::new(ErrorKind::Unavailable, "no replica answered in time");
        Err(failure.map_or_else(silence, |error| *error))
    }
}

impl Wanted<'_> {
    /// Reads from `node` into a lease, or else into up to so many new pages.
    async fn attempt<'n>(
        self,
        node: &'n Node,
        memory: Result<Lease, u32>,
        account: &Account,
    ) -> (&'n Node, Duration, Result<Vec<Block>, Error>) {
        let lease = match memory {
            Ok(lease) => lease,
            // The stream's later reads may be holding pages until this one ends. A new account
            // holds none, so it is sure to be given one (P5.g).
            Err(pages) => Box::pin(async { account.child().lease(pages).await }).await,
        };
        let started = Instant::now();
        let result = self.read(node, lease).await.map(|rows| rows.blocks);
        (node, started.elapsed(), result)
    }

    pub(crate) async fn read(self, node: &Node, lease: Lease) -> Result<Rows, Error> {
        let Self { chunk, first_block, scope } = self;
        let remaining = chunk.size.div_ceil(BLOCK_SIZE as u32).saturating_sub(first_block);
        let count = lease.pages().min(remaining).min(MAX_TRANSFER_BLOCKS);
        if count == 0 {
            return Err(Error::new(ErrorKind::Internal, "a read of no blocks"));
        }
        let read = Read {
            id: chunk.id,
            column: chunk.column_id(),
            first_block,
            blocks: count,
            urgent: false,
        };
        let priority = scope.context.priority;
        let _watched = (scope.waits.call(node.id), Timer::start(&node.reads));
        let _permit = match priority {
            Priority::Small => {
                Some(node.in_queue(pin!(node.read_queue.acquire(&scope.context, 1))).await?)
            }
            _ => None,
        };
        let Answer { bytes, blocks } = node.read(scope, Operation::Read(read), lease).await?;
        let contents = blocks.iter().map(|block| (&**block, block.checksum()));
        if blocks.len() != count as usize || !self.matches(contents) {
            tracing::warn!(node = node.name, ?chunk, first_block, "a replica sent bad blocks");
            return Err(Error::new(
                ErrorKind::ChunkDamaged,
                format!("{} sent bad blocks", node.name),
            ));
        }
        Ok(Rows { blocks, sums: RowSums::decode(bytes).unwrap_or_default().sums })
    }
}

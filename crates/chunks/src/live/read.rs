//! Waiting for a chunk to grow, and reading one that may still be open.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Chunk, Read};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind, NodeId};
use keelhaul_mux::{Account, Block, Lease, await_peer};
use parking_lot::Mutex;

use super::growth::await_growth;
use crate::client::{StorageClient, for_client};
use crate::node::Node;

/// How long one replica is waited for before the next is asked too. Shorter gets round a node that has
/// stopped sooner, and has all three asked between the flushes of more writers.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(250);

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

/// Reads the chunks of a live upload that are not in its layout yet. All offsets are in the body.
///
/// Replicas get an append at slightly different times, so it keeps to the one that last had bytes.
pub struct Tail {
    storage: StorageClient,
    preferred: Option<NodeId>,
}

impl Tail {
    /// It holds nothing between calls.
    pub fn new(storage: StorageClient) -> Self {
        Self { storage, preferred: None }
    }

    /// Waits until a replica of `chunk` has the byte at `offset`, and says where its bytes end.
    pub async fn grown(&mut self, chunk: &Chunk, offset: u64) -> Result<u64, Error> {
        let storage = &self.storage.clone();
        let size = u32::try_from(offset - chunk.origin).unwrap_or(u32::MAX);
        let ask = |node: Arc<Node>| async move {
            loop {
                let grown = await_growth(&node, chunk, size).await?;
                if grown > size {
                    return Ok(Some(chunk.origin + u64::from(grown)));
                }
            }
        };
        let mut maps = storage.shared.maps.clone();
        let epoch_in = |map: &ClusterMap| map.groups.get(chunk.group.index()).map(|it| it.epoch);
        loop {
            // The chunk may yet be opened, on other nodes than are asked now.
            let epoch = epoch_in(&maps.borrow());
            let moved = async { maps.wait_for(|map| epoch_in(map) != epoch).await.map(drop) };
            tokio::select! {
                biased;
                grown = self.ask_in_turn(chunk, ask) => {
                    return Ok(grown?.expect("each replica is asked until it has it"));
                }
                Ok(()) = moved => {}
            }
        }
    }

    /// Up to `most` verified blocks of `chunk`, of which the first has the byte at `offset`. Only the
    /// last may be short. `None` if no replica has that byte just now, as while the chunk is being sealed.
    pub async fn read(
        &mut self,
        chunk: &Chunk,
        offset: u64,
        most: u32,
        account: &Account,
    ) -> Result<Option<Vec<Block>>, Error> {
        let storage = &self.storage.clone();
        let first = &Mutex::new(Some(account.lease(most.min(MAX_TRANSFER_BLOCKS)).await));
        let ask = |node: Arc<Node>| async move {
            let first = first.lock().take();
            let lease = match first {
                Some(lease) => lease,
                // The first replica may never answer. A new account is sure to be given a page (P5.g).
                None => account.child().lease(most.min(MAX_TRANSFER_BLOCKS)).await,
            };
            match read_from(storage, &node, (chunk, offset), lease).await {
                Err(Error { kind: ErrorKind::ChunkMissing | ErrorKind::BadRange, .. }) => Ok(None),
                result => result,
            }
        };
        self.ask_in_turn(chunk, ask).await
    }

    /// The first thing that a replica finds. It fails only if every one does.
    async fn ask_in_turn<T, F: Future<Output = Result<Option<T>, Error>>>(
        &mut self,
        chunk: &Chunk,
        ask: impl Fn(Arc<Node>) -> F,
    ) -> Result<Option<T>, Error> {
        // An open chunk has no checksum by which to spread its readers.
        let mut nodes =
            self.storage.topology().readers(&Chunk { checksum: chunk.salt, ..*chunk })?;
        nodes.sort_by_key(|node| Some(node.id) != self.preferred);
        let (mut untried, mut asked) = (nodes.into_iter(), FuturesUnordered::new());
        let mut outcome = Err(Error::new(ErrorKind::Unavailable, "the chunk has no replica"));
        loop {
            asked.extend(untried.next().map(|node| {
                let (id, answer) = (node.id, ask(node));
                async move { (id, answer.await) }
            }));
            let next = match untried.len() {
                0 => Ok(asked.next().await),
                _ => await_peer(ASK_NEXT_AFTER, asked.next()).await,
            };
            match next {
                Ok(Some((node, Ok(Some(found))))) => {
                    self.preferred = Some(node);
                    return Ok(Some(found));
                }
                Ok(Some((_, nothing))) => outcome = outcome.or(nothing),
                Ok(None) => return outcome.map_err(for_client),
                Err(_) => {}
            }
        }
    }
}

async fn read_from(
    StorageClient { scope, .. }: &StorageClient,
    node: &Node,
    (chunk, offset): (&Chunk, u64),
    lease: Lease,
) -> Result<Option<Vec<Block>>, Error> {
    let (first_block, count) = (((offset - chunk.origin) / BLOCK_BYTES) as u32, lease.pages());
    let read =
        Read { id: chunk.id, column: chunk.column_id(), first_block, blocks: count, urgent: false };
    let _watched = scope.waits.call(node.id);
    let _permit = node.in_queue(pin!(node.read_queue.acquire(&scope.context, 1))).await?;
    let blocks = node.read(scope, Operation::ReadOpen(read), lease).await?.blocks;

    let start = chunk.origin + u64::from(first_block) * BLOCK_BYTES;
    let mut next = BlockPosition { salt: chunk.salt, offset: start };
    for block in &blocks {
        if next.checksum(block) != block.checksum() {
            return Err(Error::new(
                ErrorKind::ChunkDamaged,
                format!("{} sent bad blocks", node.name),
            ));
        }
        next = next.advance(block.len() as u64);
    }
    Ok((next.offset > offset).then_some(blocks))
}

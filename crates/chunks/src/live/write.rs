//! What the writer of a live upload does besides: it names each chunk before it has bytes for it, and
//! sends previews of the block that is unfinished.

use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{BoxFuture, ready};
use futures::stream::FuturesUnordered;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Append, Chunk, Scheme};
use keelhaul_model::limits::MAX_CHUNK_BYTES;
use keelhaul_model::{BLOCK_SIZE, Error, Priority};
use keelhaul_mux::Account;
use keelhaul_mux::await_peer;
use tokio::time::{Instant, Sleep, sleep};

use super::check::ReplicaCheck;
use crate::chunk::{Destination, OpenChunk};
use crate::client::StorageClient;
use crate::node::Node;
use crate::timers::{POLL, STALL, SUSPECT_AFTER};

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

pub(crate) struct LiveChunks {
    destination: Arc<Destination>,
    /// For the pages of previews.
    account: Account,
    /// Never empty. The next block goes to the last.
    unsaved: Vec<Chunk>,
    /// There is one if the last has been opened.
    check: Option<ReplicaCheck>,
    /// The start of the next block, and where that belongs.
    preview: Option<(BlockPosition, Bytes)>,
    /// The last chunk's nodes have been sent it.
    is_sent: bool,
    /// One preview travels at a time, so a fast writer's are merged.
    sending: Option<BoxFuture<'static, ()>>,
    /// A preview may be lost, and no other may follow it for hours.
    send_again: Pin<Box<Sleep>>,
}

impl LiveChunks {
    pub(crate) fn new(
        destination: Arc<Destination>,
        account: Account,
        next: BlockPosition,
    ) -> Result<Self, Error> {
        let (unsaved, check, preview, is_sent, sending) = Default::default();
        let send_again = Box::pin(sleep(STALL));
        let mut live =
            Self { destination, account, unsaved, check, preview, is_sent, sending, send_again };
        live.plan(next)?;
        Ok(live)
    }

    pub(crate) fn unsaved(&self) -> &[Chunk] {
        &self.unsaved
    }

    /// Chooses the chunk that is to begin at `origin`.
    pub(crate) fn plan(&mut self, origin: BlockPosition) -> Result<(), Error> {
        let group = self.destination.storage.topology().choose_group(false)?;
        self.unsaved.push(self.destination.new_chunk(group, Scheme::Copies, origin));
        (self.check, self.is_sent) = (None, false);
        Ok(())
    }

    /// Opens the chunk that was planned last.
    pub(crate) fn open(&mut self) -> Result<OpenChunk, Error> {
        let planned = *self.unsaved.last().expect("a chunk is planned from the start");
        self.check = Some(ReplicaCheck::new());
        OpenChunk::live(self.destination.clone(), planned)
    }

    /// Has the `open` chunk sealed if a replica has lost it. If too few have it for that, the attempt fails,
    /// and the client sends its bytes again.
    pub(crate) fn check(&mut self, open: &mut OpenChunk, context: &mut Context<'_>) {
        let storage = &self.destination.storage;
        if self.check.as_mut().is_some_and(|it| it.poll_loss(storage, open, context).is_ready()) {
            open.cut_short();
        }
    }

    /// Forgets the chunks that a checkpoint of `size` bytes covers. None can end within a block.
    pub(crate) fn note_saved(&mut self, size: u64) {
        if size.is_multiple_of(BLOCK_BYTES) {
            self.unsaved.retain(|chunk| chunk.origin >= size);
        }
    }

    pub(crate) fn preview(&mut self, position: BlockPosition, bytes: Bytes) {
        (self.preview, self.is_sent) = ((!bytes.is_empty()).then_some((position, bytes)), false);
    }

    /// Lets the preview that is on its way arrive by itself.
    pub(crate) fn end_previews(&mut self) {
        if let Some(sending) = self.sending.take() {
            self.destination.storage.run_in_background(await_peer(SUSPECT_AFTER, sending));
        }
    }

    pub(crate) fn drive(&mut self, context: &mut Context<'_>) {
        while self.sending.as_mut().is_none_or(|it| it.as_mut().poll(context).is_ready()) {
            self.sending = None;
            let Some((preview, chunk)) = self.preview.as_ref().zip(self.unsaved.last()) else {
                return;
            };
            let fits = preview.0.offset - chunk.origin < MAX_CHUNK_BYTES.into();
            if !fits || self.is_sent && self.send_again.as_mut().poll(context).is_pending() {
                return;
            }
            self.is_sent = true;
            self.send_again.as_mut().reset(Instant::now() + STALL);
            let (storage, account) = (self.destination.storage.clone(), self.account.child());
            self.sending = Some(Box::pin(send_preview(storage, *chunk, preview.clone(), account)));
        }
    }
}

impl Drop for LiveChunks {
    /// Frees the previews of a chunk that never had a block.
    fn drop(&mut self) {
        if let Some(chunk) = self.unsaved.last().filter(|_| self.check.is_none()) {
            self.destination.abandon(chunk, nodes_of(&self.destination.storage, chunk).into());
        }
    }
}

fn nodes_of(storage: &StorageClient, chunk: &Chunk) -> Vec<Arc<Node>> {
    let topology = storage.topology();
    topology.group(chunk.group).map(|group| topology.writers(group)).unwrap_or_default()
}

/// Returns soon after the first node has taken the preview. The upload does not depend on it.
async fn send_preview(
    storage: StorageClient,
    chunk: Chunk,
    (position, bytes): (BlockPosition, Bytes),
    account: Account,
) {
    let mut page = account.lease(1).await.page().expect("a new lease has a page");
    page.extend(&bytes);
    let block = page.into_block(position.checksum(&bytes));
    let Chunk { id, salt, origin, .. } = chunk;
    let first_block = ((position.offset - origin) / BLOCK_BYTES) as u32;
    let scope = storage.scope.clone().with_priority(Priority::Small);
    let send = move |node: Arc<Node>| {
        let preview = Operation::Preview(Append { id, first_block, salt, origin, seal: None });
        let (scope, block) = (scope.clone(), block.clone());
        async move {
            let _permit = node.write_queue.acquire(&scope.context, 1).await;
            node.call(&scope, preview, vec![block]).await.is_ok()
        }
    };
    let mut calls = FuturesUnordered::from_iter(nodes_of(&storage, &chunk).into_iter().map(send));
    _ = await_peer(STALL, calls.by_ref().any(ready)).await;
    if await_peer(POLL, calls.by_ref().count()).await.is_err() {
        storage.run_in_background(await_peer(SUSPECT_AFTER, calls.count()));
    }
}

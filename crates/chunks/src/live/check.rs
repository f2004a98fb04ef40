//! Finding out that a replica has lost a live upload's open chunk.
//!
//! A node that restarts between two appends refuses neither. Other uploads learn of it at the seal, but
//! followers need the bytes before then.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::StreamExt;
use futures::future::{self, BoxFuture};
use futures::stream::FuturesUnordered;
use keelhaul_model::chunk::Chunk;
use keelhaul_model::cluster::Group;
use tokio::time::{Instant, Sleep, sleep};

use super::growth::await_growth;
use crate::chunk::OpenChunk;
use crate::client::StorageClient;
use crate::node::Node;
use crate::timers::STALL;

pub(super) struct ReplicaCheck {
    due: Pin<Box<Sleep>>,
    asking: Option<BoxFuture<'static, bool>>,
}

impl ReplicaCheck {
    pub(super) fn new() -> Self {
        Self { due: Box::pin(sleep(STALL)), asking: None }
    }

    /// Ready when a replica cannot show all that it has taken, or has left the group, and enough nodes answer
    /// to take the bytes again. Sooner would only start the client's timeout.
    pub(super) fn poll_loss(
        &mut self,
        storage: &StorageClient,
        open: &OpenChunk,
        context: &mut Context<'_>,
    ) -> Poll<()> {
        loop {
            if let Some(asking) = &mut self.asking {
                let is_due = ready!(asking.as_mut().poll(context));
                self.asking = None;
                if is_due {
                    return Poll::Ready(());
                }
            }
            ready!(self.due.as_mut().poll(context));
            // Otherwise the end of an append wakes the writer.
            let Some((nodes, chunk)) = open.taken() else { return Poll::Pending };
            self.due.as_mut().reset(Instant::now() + STALL);
            let (storage, nodes) = (storage.clone(), nodes.to_vec());
            self.asking = Some(Box::pin(async move {
                !all_have(&storage, &nodes, &chunk).await && can_write(&storage, &chunk).await
            }));
        }
    }
}

async fn all_have(storage: &StorageClient, nodes: &[Arc<Node>], chunk: &Chunk) -> bool {
    // Followers ask only the group's present nodes, and a move copies no open chunk.
    let are_members = |group: &Group| nodes.iter().all(|node| group.members.contains(&node.id));
    if !storage.topology().group(chunk.group).is_ok_and(are_members) {
        return false;
    }
    let has_all = |size: Option<u32>| future::ready(size >= Some(chunk.size));
    sizes(nodes, chunk).all(has_all).await
}

/// Whether a quorum answers, of a group that a new chunk could go to.
async fn can_write(storage: &StorageClient, chunk: &Chunk) -> bool {
    let topology = storage.topology();
    let Ok(group) = topology.choose_group(false).and_then(|it| topology.group(it)) else {
        return false;
    };
    let (nodes, quorum) = (topology.writers(group), topology.quorum());
    sizes(&nodes, chunk).filter_map(future::ready).take(quorum).count().await == quorum
}

/// How much of `chunk` each node has, if it answers.
fn sizes(
    nodes: &[Arc<Node>],
    chunk: &Chunk,
) -> FuturesUnordered<impl Future<Output = Option<u32>>> {
    let sizes = FuturesUnordered::new();
    for node in nodes {
        sizes.push(async move { await_growth(node, chunk, 0).await.ok() });
    }
    sizes
}

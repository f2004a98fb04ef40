//! Whether chunks that were written a while ago are still there, before more is built on them.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keelhaul_coding::CodedChunk;
use keelhaul_model::NodeId;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Chunk, Extent, Find, Found};
use keelhaul_model::column::{Column, Holder};
use keelhaul_mux::Account;
use keelhaul_mux::await_peer;
use prost::Message;
use std::pin::pin;
use tokio::time::Instant;

use crate::chunk::coded_quorum;
use crate::client::StorageClient;
use crate::node::Preference;
use crate::timers::{DEAD_AFTER, STALL};

/// More would not fit in one request.
const CHUNKS_PER_QUESTION: usize = crate::MAX_EXTENTS;

/// What is asked of each chunk.
#[derive(Clone, Copy, PartialEq)]
enum Standard {
    /// Enough nodes to read it do not deny having it.
    MayBeReadable,
    /// A write quorum of its group's members say that they have it.
    IsDurable,
}

impl StorageClient {
    /// Whether, for some chunk of `extents`, so many nodes say that they have no sound copy or piece that it
    /// cannot be read. A node that does not answer, or a group that the map lacks, may have one.
    /// It is only as true as the map is new.
    pub async fn has_lost_any(&self, extents: &[Extent], account: &Account) -> bool {
        !self.all_meet(Standard::MayBeReadable, extents, &|_| true, account).await
    }

    /// Whether the nodes show that each of `extents` that `matters` is as safe as when it was sealed, and so
    /// each that matters in those manifests. A node that does not answer has none.
    pub async fn has_quorums(
        &self,
        extents: &[Extent],
        matters: &(dyn Fn(&Extent) -> bool + Sync),
        account: &Account,
    ) -> bool {
        self.all_meet(Standard::IsDurable, extents, matters, account).await
    }

    async fn all_meet(
        &self,
        standard: Standard,
        extents: &[Extent],
        matters: &(dyn Fn(&Extent) -> bool + Sync),
        account: &Account,
    ) -> bool {
        let chunks =
            Vec::from_iter(extents.iter().filter(|it| matters(it)).flat_map(|it| it.chunk));
        for chunks in chunks.chunks(CHUNKS_PER_QUESTION) {
            if !self.are_held(standard, chunks).await {
                return false;
            }
        }
        for manifest in extents {
            if manifest.depth == 0 || !matters(manifest) {
                continue;
            }
            let do_all = match self.read_manifest(manifest, account).await {
                Ok(listed) => Box::pin(self.all_meet(standard, &listed, matters, account)).await,
                Err(_) => standard == Standard::MayBeReadable,
            };
            if !do_all {
                return false;
            }
        }
        true
    }

    /// It waits for no more answers than it needs.
    async fn are_held(&self, standard: Standard, chunks: &[Chunk]) -> bool {
        let (topology, mut questions) = (self.topology(), BTreeMap::<_, Vec<_>>::new());
        for (at, chunk) in chunks.iter().enumerate() {
            let Ok(group) = topology.group(chunk.group) else { continue };
            for Holder { node, column } in group.holders_of(chunk.group) {
                if standard == Standard::MayBeReadable || group.members.contains(&node) {
                    questions.entry(node).or_default().push((at, column));
                }
            }
        }
        let suffice = |(chunk, holders): (&Chunk, &BTreeSet<(NodeId, Column)>)| {
            let mut columns = BTreeSet::from_iter(holders.iter().map(|it| it.1));
            match (standard, CodedChunk::new(*chunk)) {
                (Standard::IsDurable, None) => holders.len() >= topology.quorum(),
                (Standard::IsDurable, Some(_)) => columns.len() >= coded_quorum(chunk.scheme()),
                (Standard::MayBeReadable, coded) => {
                    coded.iter().for_each(|coded| columns.extend(coded.empty_columns()));
                    topology.group(chunk.group).is_err() || columns.len() >= chunk.scheme().data()
                }
            }
        };
        let mut answers = FuturesUnordered::new();
        for (node, asked) in questions {
            answers.push(async move { (node, self.held_at(node, standard, chunks, asked).await) });
        }
        let mut holders = vec![BTreeSet::new(); chunks.len()];
        while !chunks.iter().zip(&holders).all(suffice) {
            let Some((node, held)) = answers.next().await else { return false };
            held.into_iter().for_each(|(at, column)| _ = holders[at].insert((node, column)));
        }
        true
    }

    /// Those of `asked` that count as held by `node`. Each is a place in `chunks`, and a column.
    async fn held_at(
        &self,
        node: NodeId,
        standard: Standard,
        chunks: &[Chunk],
        mut asked: Vec<(usize, Column)>,
    ) -> Vec<(usize, Column)> {
        let brief = |&(at, column): &(usize, Column)| {
            let Chunk { id, size, checksum, .. } = chunks[at];
            Chunk { id, size, checksum, ..Chunk::default() }.in_column(column.id())
        };
        let find = Operation::Find(Find { chunks: asked.iter().map(brief).collect() });
        // Where silence counts against a chunk, it fails an upload, so the node gets longer.
        let silence_is_yes = standard == Standard::MayBeReadable;
        let patience = if silence_is_yes { STALL } else { DEAD_AFTER };
        let mut held = Vec::new().into_iter();
        if let Ok(node) = self.topology().node(node)
            && (!silence_is_yes || node.read_preference(Instant::now()) < Preference::Down)
            && let Ok(Ok(answer)) =
                await_peer(patience, pin!(node.call(&self.scope, find, Vec::new()))).await
        {
            held = Found::decode(answer).unwrap_or_default().held.into_iter();
        }
        asked.retain(|_| held.next().unwrap_or(silence_is_yes));
        asked
    }
}

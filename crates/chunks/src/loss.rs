//! Whether chunks that were written a while ago are known to be lost, before more is built on them.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use keelhaul_coding::CodedChunk;
use keelhaul_model::NodeId;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Chunk, Extent, Find, Found};
use keelhaul_model::column::{Column, Holder};
use keelhaul_mux::Account;
use prost::Message;
use tokio::time::{Instant, timeout};

use crate::client::StorageClient;
use crate::node::Preference;
use crate::timers::STALL;

impl StorageClient {
    /// Whether, for some chunk of `extents`, so many nodes say that they have no sound copy or piece that it
    /// cannot be read. A node that does not answer, or a group that the map lacks, may have one.
    /// It is only as true as the map is new.
    pub async fn has_lost_any(&self, extents: &[Extent], account: &Account) -> bool {
        if self.lacks_any(&Vec::from_iter(extents.iter().filter_map(|it| it.chunk))).await {
            return true;
        }
        for manifest in extents.iter().filter(|it| it.depth > 0) {
            if let Ok(listed) = self.read_manifest(manifest, account).await
                && Box::pin(self.has_lost_any(&listed, account)).await
            {
                return true;
            }
        }
        false
    }

    async fn lacks_any(&self, chunks: &[Chunk]) -> bool {
        let (topology, mut questions) = (self.topology(), BTreeMap::<_, Vec<_>>::new());
        for (at, chunk) in chunks.iter().enumerate() {
            let group = topology.group(chunk.group).into_iter();
            for Holder { node, column } in group.flat_map(|it| it.holders_of(chunk.group)) {
                questions.entry(node).or_default().push((at, column));
            }
        }
        let asking = questions.into_iter().map(|(node, asked)| self.may_hold(node, chunks, asked));
        let held =
            BTreeSet::from_iter(join_all(Vec::from_iter(asking)).await.into_iter().flatten());
        chunks.iter().enumerate().any(|(at, &chunk)| {
            let mut columns =
                BTreeSet::from_iter(held.iter().filter(|it| it.0 == at).map(|it| it.1));
            CodedChunk::new(chunk).iter().for_each(|coded| columns.extend(coded.empty_columns()));
            topology.group(chunk.group).is_ok() && columns.len() < chunk.scheme().data()
        })
    }

    /// Those of `asked` that `node` does not deny. Each is a place in `chunks`, and a column.
    async fn may_hold(
        &self,
        node: NodeId,
        chunks: &[Chunk],
        mut asked: Vec<(usize, Column)>,
    ) -> Vec<(usize, Column)> {
        let brief = |&(at, column): &(usize, Column)| {
            let Chunk { id, size, checksum, .. } = chunks[at];
            Chunk { id, size, checksum, ..Chunk::default() }.in_column(column.id())
        };
        let find = Operation::Find(Find { chunks: asked.iter().map(brief).collect() });
        if let Ok(node) = self.topology().node(node)
            && node.read_preference(Instant::now()) < Preference::Down
            && let Ok(Ok(answer)) = timeout(STALL, node.call(&self.scope, find, Vec::new())).await
        {
            let mut held = Found::decode(answer).unwrap_or_default().held.into_iter();
            asked.retain(|_| held.next() != Some(false));
        }
        asked
    }
}

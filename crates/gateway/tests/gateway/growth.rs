//! One wait at a storage node for the growth of many chunks.

use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{AwaitGrowth, Awaited, Growth};
use keelhaul_model::limits::MAX_AWAITED_CHUNKS;
use keelhaul_model::{ErrorKind, NodeId};
use prost::Message;

use crate::cluster::{Cluster, Plan};
use crate::peer::random_bytes;

const SIZE: u32 = 100_000;

#[tokio::test(flavor = "multi_thread")]
async fn l_d_one_wait_tells_of_each_chunk_however_many_have_grown() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    peer.put("a", &random_bytes(SIZE as usize)).await.unwrap();
    let (chunk, storage) = (cluster.chunks("a").await[0], cluster.storage().await);
    let node = NodeId(u32::from(!cluster.has(0, &chunk).await));
    let wait = async |grown: usize, all: usize| {
        let known = |at| if at < grown { 0 } else { SIZE };
        let awaited = |at| Awaited { id: chunk.id, column: chunk.column_id(), size: known(at) };
        let wait = Operation::AwaitGrowth(AwaitGrowth { chunks: (0..all).map(awaited).collect() });
        storage
            .call(node, wait)
            .await
            .map(|it| Growth::decode(it).unwrap().chunks)
            .map_err(|it| it.kind)
    };
    // No note has room for the second.
    for grown in [2, MAX_AWAITED_CHUNKS - 1, MAX_AWAITED_CHUNKS] {
        let told = wait(grown, MAX_AWAITED_CHUNKS).await.unwrap();
        let told = told.iter().map(|it| (it.place as usize, it.size));
        assert!(told.eq((0..MAX_AWAITED_CHUNKS).map(|at| (at, SIZE))));
    }
    assert_eq!(wait(0, MAX_AWAITED_CHUNKS + 1).await, Err(ErrorKind::Invalid));
}

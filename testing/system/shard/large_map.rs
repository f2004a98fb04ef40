//! After a power cut, every storage node asks the root for the whole cluster map.

use futures::future::join_all;
use keelhaul_catalog::Catalog;
use keelhaul_catalog::transport::remote::protocol::MANY_KEYS;
use keelhaul_catalog::transport::{Query, ShardSet};
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::cluster::{ClusterMap, Group};
use keelhaul_node::Role;

use crate::calls::{Swap, noise, soon};
use crate::harness::Shard;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn storage_nodes_take_turns_at_a_large_map_and_all_get_it() {
    let shard = Shard::start(1, "").await;
    shard
        .client()
        .execute(Swap::set("page", Some(noise(4 << 10))).command(), soon())
        .await
        .unwrap();
    let put_off = async |role| {
        let callers = Vec::from_iter((0..48).map(|_| shard.connect(role).root()));
        // So that each has its line, and they all ask at once.
        join_all(callers.iter().map(|it| it.read(Query::keys(["page".into()]), soon()))).await;
        let pages = Query::keys(vec!["page".into(); MANY_KEYS + 1]);
        let answers = join_all(callers.iter().map(|it| it.read(pages.clone(), soon()))).await;
        answers
            .iter()
            .any(|it| it.as_ref().is_err_and(|why| why.to_string().contains("other nodes")))
    };
    eventually("a storage node is put off", async || put_off(Role::Storage).await).await;
    assert!(!put_off(Role::Gateway).await, "a gateway has waited behind storage nodes");

    let catalog = shard.catalog();
    let mut map = ClusterMap::clone(&*catalog.map().await);
    (0..64 * MANY_KEYS).for_each(|_| map.groups.push(Group::default()));
    let map = catalog.update_map(map).await.unwrap();
    let node =
        |_| Catalog::new(std::sync::Arc::new(shard.connect(Role::Storage)), Default::default());
    let nodes = Vec::from_iter((0..48).map(node));
    assert!(join_all(nodes.iter().map(Catalog::map)).await.iter().all(|it| *it == map));
}

//! Which writes the audit's fence refuses.

use keelhaul_catalog::Error;
use keelhaul_catalog::transport::ShardSet;
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::cluster::{self, ClusterMap, Topology};

use crate::harness::{Gateway, World, attempt, key};
use crate::uploads::checkpointed;

/// Puts a roster with these gateways in force, and fences the catalog as an audit does.
async fn audit(keeper: &Gateway, roster_revision: u64, names: &[&str]) {
    let entry = |name: &&str| cluster::Gateway { name: (*name).to_owned(), address: String::new() };
    let (gateways, map) = (names.iter().map(entry).collect(), keeper.refresh_map().await.unwrap());
    let next = ClusterMap::from(Topology {
        gateways,
        roster_revision,
        ..ClusterMap::clone(&map).topology
    });
    keeper.raise_audit_fence(&keeper.update_map(next).await.unwrap()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_the_fence_refuses_only_the_earlier_attempts_that_the_audit_does_not_wait_for() {
    let world = World::start().await;
    let keeper = world.gateway();
    audit(&keeper, 1, &["stays", "goes"]).await;
    let first_map = keeper.map().await;
    let [stays, goes, unlisted] = ["stays", "goes", "unlisted"].map(|name| {
        let gateway = world.gateway_that_never_polls();
        gateway.write_as_gateway(name);
        gateway
    });
    let holder = checkpointed(&stays, "long", key("k")).await;
    let other = stays.upload("long", key("k"), "front").await;
    assert_eq!(other.write.checkpoint(other.progress()).await, Ok(false));
    let removed = goes.upload("removed", key("k"), "bytes").await;
    let unasked = unlisted.upload("unasked", key("k"), "bytes").await;

    audit(&keeper, 2, &["stays"]).await;
    // A former leader's fence may arrive late.
    keeper.raise_audit_fence(&first_map).await.unwrap();
    keeper.mend_audit_fence(&first_map).await.unwrap();
    stays.refresh_map().await.unwrap();
    unlisted.refresh_map().await.unwrap();
    assert_eq!(removed.write.checkpoint(removed.progress()).await, Err(Error::Superseded));
    for refused in [other, removed, unasked] {
        assert_eq!(refused.finish().await, Err(Error::Superseded));
    }
    holder.finish().await.unwrap();
    unlisted.put("unasked", key("k"), "bytes").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_commit_that_outlives_its_gateway_does_not_pass_the_fence() {
    let world = World::start().await;
    let keeper = world.gateway();
    audit(&keeper, 1, &["dies"]).await;
    // In the second round, the gateway lives to send it again after one fence, but not after the next.
    for (name, sent_before) in [("first", 0), ("second", 1)] {
        let gateway = world.gateway();
        gateway.refresh_map().await.unwrap();
        gateway.write_as_gateway("dies");
        let upload = gateway.upload(name, key("k"), "bytes").await;
        if sent_before > 0 {
            audit(&keeper, 1, &["dies"]).await;
        }
        let mut pause = gateway.tap.pause_after(sent_before);
        tokio::select! {
            result = upload.finish() => panic!("it was not held up: {result:?}"),
            () = pause.reached() => {}
        }
        audit(&keeper, 1, &["dies"]).await;

        for shard in world.shards.map() {
            let (shard, command) =
                (world.shards.connect().shard(&shard), gateway.tap.last_command());
            let arrive = async || shard.execute(command.clone(), attempt()).await.ok();
            eventually_some("the shard answers", arrive).await;
        }
        assert_eq!(keeper.version(name).await, None, "it was committed behind the audit");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fence_whose_map_was_lost_is_replaced() {
    let world = World::start().await;
    let (keeper, gateway) = (world.gateway(), world.gateway());
    gateway.write_as_gateway("stays");
    audit(&keeper, 1, &["stays"]).await;
    let map = keeper.map().await;
    let lost = ClusterMap::from(Topology {
        epoch: map.epoch.next(),
        roster_revision: 2,
        ..ClusterMap::clone(&map).topology
    });
    keeper.raise_audit_fence(&lost).await.unwrap();
    assert_eq!(gateway.put("a", key("k"), "bytes").await, Err(Error::Superseded));
    keeper.mend_audit_fence(&map).await.unwrap();
    gateway.put("a", key("k"), "bytes").await.unwrap();
}

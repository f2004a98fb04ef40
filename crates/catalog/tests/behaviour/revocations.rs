//! Which commands a revocation stops.

use std::time::Duration;

use keelhaul_catalog::transport::ShardSet;
use keelhaul_catalog::{Author, Error};
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::cluster::{ClusterMap, Revocation};
use tokio::time::Instant;

use crate::harness::{World, attempt, key};

struct Token(&'static str);

impl Author for Token {
    fn is_revoked_in(&self, map: &ClusterMap) -> bool {
        map.policy.revocations.iter().any(|it| it.token_id == self.0)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn s_6_a_commit_that_arrives_after_its_tokens_revocation_is_refused_and_no_other_is() {
    let world = World::start().await;
    let (operator, stale) = (world.gateway(), world.gateway_that_never_polls());
    let (thief, owner) = (stale.for_author(Token("stolen")), stale.for_author(Token("good")));
    let (late, later) =
        (thief.upload("late", key("a"), "x").await, thief.upload("later", key("b"), "x").await);
    let innocent = world.gateway_that_never_polls().for_author(Token("good"));
    let innocent = innocent.upload("innocent", key("c"), "x").await;
    let mut pause = thief.tap.pause_after(0);
    tokio::select! {
        result = late.finish() => panic!("it was not held up: {result:?}"),
        () = pause.reached() => {}
    }

    let mut map = ClusterMap::clone(&operator.refresh_map().await.unwrap());
    map.policy.revocations.push(Revocation { token_id: "stolen".into(), ..Default::default() });
    map.policy.revoked_in += 1;
    operator.update_map(map).await.unwrap();
    operator.fence_revoked(Instant::now() + Duration::from_secs(60)).await.unwrap();

    for shard in world.shards.map() {
        let (shard, command) = (world.shards.connect().shard(&shard), thief.tap.last_command());
        let arrive = async || shard.execute(command.clone(), attempt()).await.ok();
        eventually_some("the shard answers", arrive).await;
    }
    assert_eq!(operator.version("late").await, None, "it was committed after the revocation");
    assert_eq!(later.finish().await, Err(Error::Revoked));
    innocent.finish().await.unwrap();
    owner.put("late", key("d"), "x").await.unwrap();
}

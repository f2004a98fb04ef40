//! Which commands a revocation stops.

use std::time::Duration;

use keelhaul_catalog::transport::ShardSet;
use keelhaul_catalog::{Author, BucketName, Error};
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::cluster::{ClusterMap, Revocation};
use keelhaul_model::object::{List, ListVersions, MirrorPlace};
use tokio::time::Instant;

use crate::harness::{BUCKET, World, attempt, key};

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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn s_6_no_change_of_the_root_commits_after_its_tokens_revocation() {
    let world = World::start().await;
    let operator = world.gateway();
    let thief = world.gateway_that_never_polls().for_author(Token("stolen"));
    let mut settings = thief.buckets().settings(BUCKET).await.unwrap();
    settings.documents.insert("policy".into(), b"public".into());
    let mut pause = thief.tap.pause_after(0);
    let revoke = async {
        pause.reached().await;
        let mut map = ClusterMap::clone(&operator.refresh_map().await.unwrap());
        map.policy.revocations.push(Revocation { token_id: "stolen".into(), ..Default::default() });
        map.policy.revoked_in += 1;
        operator.update_map(map).await.unwrap();
        operator.fence_revoked(Instant::now() + Duration::from_secs(60)).await.unwrap();
        pause.wake();
    };
    let (changed, ()) = tokio::join!(thief.buckets().replace_settings(BUCKET, settings), revoke);
    assert_eq!(changed, Err(Error::Revoked));
    assert!(operator.buckets().settings(BUCKET).await.unwrap().documents.is_empty());

    let before = world.rows(0, b'A'..b'[').await;
    let (absent, map) =
        (BucketName { name: "absent", ..BUCKET }, thief.refresh_map().await.unwrap());
    let place = MirrorPlace { route: "a".into(), content: b"here".into() };
    let list = Some(List { bucket: BUCKET.name.into(), limit: 1, ..List::default() });
    let undo = ListVersions { list, begins_undo: true, ..ListVersions::default() };
    for refused in [
        thief.buckets().save_place(BUCKET, place, &[]).await.map(drop),
        thief.buckets().refuse_change(absent, key("e")).await.map(drop),
        thief.objects().list_versions(BUCKET.tenant, &undo).await.map(drop),
        thief.update_map(ClusterMap::clone(&map)).await.map(drop),
    ] {
        assert_eq!(refused, Err(Error::Revoked));
    }
    assert_eq!(world.rows(0, b'A'..b'[').await, before);
}

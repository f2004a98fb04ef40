//! A shard that is nearly full.

use std::time::Duration;

use futures::future::try_join_all;
use keelhaul_catalog::{BucketName, Error};
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::chunk::{Chunk, ChunkId};
use keelhaul_model::object::condition::Test;
use keelhaul_model::units::Size;
use keelhaul_model::{ErrorKind, Outcome};

use crate::harness::{BUCKET, Shards, World, key, new_key};
use crate::multipart::{create_as, named, part, try_create};
use crate::uploads::checkpointed;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_e_a_full_shard_refuses_new_objects_and_takes_what_frees_room() {
    let world = World::on(Shards::start(1, 1)).await;
    let gateway = world.gateway();
    let saved = gateway.put("saved", key("k"), "bytes").await;
    let id = create_as(&gateway, "a", new_key(), false).await.unwrap();
    let slow = checkpointed(&gateway, "slow", new_key()).await;
    world.shards.restart(0, |config| config.quota = Some(Size(1)));
    let gateway = world.gateway();
    let refusal = async || gateway.put("filler", new_key(), "bytes").await.err();
    assert_eq!(eventually_some("the shard is full", refusal).await, Error::Full);
    let told = keelhaul_model::Error::from(Error::Full);
    assert_eq!((told.kind, told.outcome()), (ErrorKind::StorageFull, Outcome::Failed));

    assert_eq!(gateway.put("new", key("new"), "bytes").await, Err(Error::Full));
    assert_eq!(part(&gateway, &id, 1, new_key(), "part").await.finish().await, Err(Error::Full));
    assert_eq!(try_create(&gateway, "b", new_key(), false).await, Err(Error::Full));
    let other = BucketName { name: "other", ..BUCKET };
    assert_eq!(gateway.buckets().create(other, new_key()).await, Err(Error::Full));
    assert_eq!(gateway.version("new").await, None);

    assert_eq!(gateway.put("saved", key("k"), "bytes").await, saved);
    assert_eq!(gateway.remove("saved", new_key()).await, Ok(Some(1)));
    gateway.multiparts().abort(named(&id), new_key()).await.unwrap();
    gateway.collector().remove_notes(&gateway.notes().await).await.unwrap();
    assert!(gateway.notes().await.is_empty() && gateway.purge_brief().await.receipts > 0);
    gateway.update_map(gateway.map().await.as_ref().clone()).await.unwrap();
    gateway.lead("keeper", "a", Duration::from_secs(60)).await;

    world.shards.restart(0, |_| {});
    assert_eq!(gateway.put("new", key("new"), "bytes").await.unwrap().size, 5);
    slow.finish().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_e_nothing_that_a_tenant_sends_makes_a_full_shard_fuller() {
    let world = World::on(Shards::start(1, 1)).await;
    let saved = world.gateway().put("saved", key("k"), "bytes").await;
    world.shards.restart(0, |config| config.quota = Some(Size(1)));
    let gateway = world.gateway();
    eventually_some("it is full", async || gateway.put("filler", new_key(), "x").await.err()).await;
    let before = world.rows(0, 0..0x7f).await;

    assert_eq!(gateway.remove("absent", new_key()).await, Err(Error::Full));
    assert_eq!(gateway.put_if("saved", new_key(), Test::Absent(true)).await, Err(Error::Full));
    assert_eq!(
        gateway.upload("slow", new_key(), "x").await.write.reserve().await,
        Err(Error::Full)
    );
    assert_eq!(gateway.buckets().create(BUCKET, new_key()).await, Err(Error::Full));
    let absent = BucketName { name: "absent", ..BUCKET };
    assert_eq!(gateway.buckets().delete(absent, new_key()).await, Err(Error::Full));
    let mut settings = gateway.buckets().settings(BUCKET).await.unwrap();
    settings.documents.insert("policy".into(), b"public".into());
    assert_eq!(gateway.buckets().replace_settings(BUCKET, settings).await, Err(Error::Full));
    assert_eq!(gateway.put("saved", key("k"), "bytes").await, saved);
    assert_eq!(world.rows(0, 0..0x7f).await, before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_e_a_full_shard_notes_a_fixed_number_of_orphans_and_more_once_their_fences_are_purged() {
    let world = World::on(Shards::start(1, 1)).await;
    world.shards.restart(0, |config| config.quota = Some(Size(1)));
    let gateway = world.gateway();
    eventually_some("it is full", async || gateway.put("filler", new_key(), "x").await.err()).await;
    let orphan = gateway.upload("refused", new_key(), "bytes").await;
    let (owner, chunk) = (orphan.write.owner(), orphan.layout.extents[0].chunk.unwrap());
    let (collector, id) = (gateway.collector(), chunk.id.unwrap());
    let suspect = async |sequences: std::ops::Range<u32>, size| {
        let chunk = |sequence| Chunk { id: Some(ChunkId { sequence, ..id }), size, ..chunk };
        try_join_all(sequences.map(|it| collector.suspect(&owner, chunk(it)))).await.unwrap();
        gateway.notes().await.len()
    };
    assert_eq!(suspect(0..600, 5).await, 512);
    assert_eq!(suspect(600..1200, 1 << 20).await, 1024);

    collector.collect(&gateway.notes().await, &[id.upload.unwrap()]).await.unwrap();
    let before = world.rows(0, 0..0x7f).await;
    assert_eq!(suspect(1200..1300, 1 << 20).await, 0);
    assert_eq!(world.rows(0, 0..0x7f).await, before);
    let is_purged = async || (gateway.purge_brief().await.fences > 0).then_some(());
    eventually_some("the fence is purged", is_purged).await;
    assert_eq!(suspect(1200..1300, 5).await, 100);
}

//! Checkpoints, and attempts that take over from each other.

use std::time::Duration;

use keelhaul_catalog::{Body, Error, Resume, WriteKey};
use keelhaul_lab::one_minute::eventually_some;

use crate::harness::{BUCKET, Gateway, Upload, World, key, new_key, request};

pub(crate) async fn resumed(gateway: &Gateway, name: &str, key: WriteKey) -> Upload {
    let upload = gateway.start(request(name, key)).await;
    let Ok(Resume::From(saved)) = upload.write.resume().await else { panic!("no checkpoint") };
    Upload { sum: saved.sum, layout: saved.layout, ..upload }
}

pub(crate) async fn checkpointed(gateway: &Gateway, name: &str, key: WriteKey) -> Upload {
    let upload = gateway.upload(name, key, "front").await;
    assert_eq!(upload.write.checkpoint(upload.progress()).await, Ok(true));
    upload
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_d_an_upload_goes_on_from_its_checkpoint() {
    let world = World::start().await;
    let (a, b) = (world.gateway(), world.gateway());
    assert_eq!(a.start(request("a", key("k"))).await.write.resume().await, Ok(Resume::Afresh));
    let first = checkpointed(&a, "a", key("k")).await;
    let further = first.clone().with("middle");
    assert_eq!(first.write.checkpoint(further.progress()).await, Ok(true));
    assert_eq!(first.write.checkpoint(first.progress()).await, Ok(true));
    assert_eq!(b.version("a").await, None);

    b.tap.lose_next_answer();
    let second = resumed(&b, "a", key("k")).await;
    assert_eq!(second.progress(), further.progress());
    let second = second.with("back");
    let written = second.clone().finish().await.unwrap();
    assert_eq!(
        a.collector().references(&second.write.owner(), &[second.id]).await,
        Ok(vec![second.layout])
    );

    let third = a.start(request("a", key("k"))).await.write;
    assert_eq!(third.resume().await, Ok(Resume::Committed(written)));
    assert_eq!(third.commit(Body { sum: second.sum, ..Body::default() }).await, Ok(written));
    assert_eq!(third.commit(Body::default()).await, Err(Error::KeyReused));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_c_an_overtaken_attempt_reports_its_successors_result() {
    let world = World::start().await;
    let (a, b) = (world.gateway(), world.gateway());
    let original = checkpointed(&a, "a", key("k")).await.with("back");
    let retry = resumed(&b, "a", key("k")).await.with("back");
    assert_eq!(original.write.checkpoint(original.progress()).await, Ok(false));

    a.tap.counts();
    let waiting = tokio::spawn(original.finish());
    let mut asked = 0;
    let has_asked_again = async || {
        asked += a.tap.counts().commits;
        (asked >= 2).then_some(())
    };
    eventually_some("the original waits for its successor", has_asked_again).await;
    let written = retry.clone().finish().await.unwrap();
    assert_eq!(waiting.await.unwrap(), Ok(written));
    assert_eq!(a.objects().get(BUCKET, "a").await.unwrap().unwrap().layout, retry.layout);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_d_an_overtaken_attempt_never_commits() {
    let world = World::start().await;
    let (a, b) = (world.gateway_with_timeout(Duration::from_secs(3)), world.gateway());
    let original = checkpointed(&a, "a", key("k")).await.with("back");
    resumed(&b, "a", key("k")).await;
    assert!(matches!(original.finish().await, Err(Error::Superseded | Error::Unavailable(_))));
    assert_eq!(b.version("a").await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_d_an_attempt_that_starts_afresh_leaves_the_checkpoint_alone() {
    let world = World::start().await;
    let gateway = world.gateway();
    let holder = checkpointed(&gateway, "a", key("k")).await;
    let rival = gateway.upload("a", key("k"), "front").await.with("back");
    assert_eq!(rival.write.checkpoint(rival.progress()).await, Ok(false));
    let written = rival.clone().finish().await.unwrap();

    assert_eq!(gateway.notes().await[0].layout, holder.layout);
    assert_eq!(
        gateway.collector().references(&rival.write.owner(), &[rival.id]).await,
        Ok(vec![rival.layout])
    );
    assert_eq!(holder.with("back").finish().await, Ok(written));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_d_starting_over_frees_the_checkpoint_and_fences_its_holder() {
    let world = World::start().await;
    let gateway = world.gateway();
    let holder = checkpointed(&gateway, "a", key("k")).await;
    let other = gateway.upload("a", key("k"), "other").await;
    other.write.start_over().await.unwrap();

    assert_eq!(gateway.notes().await[0].layout, holder.layout);
    assert_eq!(holder.with("back").finish().await, Err(Error::Superseded));
    assert_eq!(other.write.checkpoint(other.progress()).await, Ok(true));
    assert_eq!(resumed(&gateway, "a", key("k")).await.layout, other.layout);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_a_checkpoint_keeps_an_old_key_alive() {
    let world = World::start().await;
    let (gateway, key) = (world.gateway(), new_key());
    let first = checkpointed(&gateway, "a", key).await;
    // Purging the result of a later upload that had an application's key refuses the first one.
    gateway.put("a", self::key("later"), "bytes").await.unwrap();
    gateway.remove("a", new_key()).await.unwrap();
    gateway.purge_all().await;
    assert_eq!(first.finish().await, Err(Error::Superseded));
    assert_eq!(resumed(&gateway, "a", key).await.with("back").finish().await.unwrap().size, 9);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_a_checkpoint_ends_with_its_bucket() {
    let world = World::start().await;
    let (gateway, admin) = (world.gateway(), world.gateway());
    let holder = checkpointed(&gateway, "a", key("k")).await;
    admin.buckets().delete(BUCKET, new_key()).await.unwrap();
    admin.buckets().create(BUCKET, new_key()).await.unwrap();
    assert_eq!(holder.clone().with("back").finish().await, Err(Error::Superseded));

    let retry = gateway.upload("a", key("k"), "again").await;
    assert_eq!(retry.write.resume().await, Ok(Resume::Afresh));
    assert_eq!(gateway.notes().await[0].layout, holder.layout);
    assert_eq!(retry.write.checkpoint(retry.progress()).await, Ok(true));
    assert_eq!(resumed(&gateway, "a", key("k")).await.finish().await.unwrap().size, 5);
}

//! What a restore leaves behind it.

use std::time::Duration;

use keelhaul_catalog::{Backup, BucketName, Error, Progress, WriteKey, WriteRequest};
use keelhaul_model::object::IdempotencyKey;

use crate::harness::{BUCKET, Gateway, World, key, new_key, now_ms, request};

const LATE: BucketName<'static> = BucketName { name: "late", ..BUCKET };
/// The first letters of these kinds of key.
const STATES: u8 = b'x';
const FORMER_BUCKETS: u8 = b'F';

async fn put_late(gateway: &Gateway, name: &str) -> Result<(), Error> {
    let request = WriteRequest { bucket: LATE, ..request(name, new_key()) };
    gateway.objects().begin(request).await?.commit(Default::default()).await.map(drop)
}

/// Each sleeper meets the restore in the middle of its first call.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_h_a_gateway_that_missed_a_restore_uses_no_bucket_id_from_before_it() {
    let (world, mut backup) = (World::start().await, Vec::new());
    let [reader, writer] = [(); 2].map(|()| world.gateway_that_never_polls());
    reader.back_up(&mut backup).await.unwrap();
    reader.buckets().create(LATE, new_key()).await.unwrap();
    for sleeper in [&reader, &writer] {
        put_late(sleeper, "lost").await.unwrap();
    }
    let (fresh, _) = world.restore(backup).await;
    fresh.buckets().create(LATE, new_key()).await.unwrap();
    put_late(&fresh, "a").await.unwrap();

    let [reader, writer] = [reader, writer].map(|it| it.with_time_left(Duration::from_secs(6)));
    let objects = reader.objects();
    let (read, write) = tokio::join!(objects.get(LATE, "a"), put_late(&writer, "b"));
    assert!(read.is_err_and(|it| it.to_string().contains("generation")) && write.is_err());
    assert!(fresh.objects().get(LATE, "b").await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_that_came_and_went_during_a_backup_leaves_no_record() {
    let world = World::start().await;
    let (gateway, copier) = (world.gateway(), world.gateway());
    copier.map().await;
    let mut before_objects = copier.tap.pause_at_scan_of(b'o');
    let backup = tokio::spawn({
        let copier = copier.clone();
        async move {
            let mut backup = Vec::new();
            (copier.back_up(&mut backup).await.unwrap(), backup)
        }
    });
    before_objects.reached().await;
    gateway.buckets().create(LATE, new_key()).await.unwrap();
    put_late(&gateway, "a").await.unwrap();
    let mut after_objects = copier.tap.pause_at_scan_of(b'B');
    before_objects.wake();
    after_objects.reached().await;
    gateway.objects().delete(LATE, "a", new_key(), None).await.unwrap();
    gateway.buckets().delete(LATE, new_key()).await.unwrap();
    after_objects.wake();

    let (objects, backup) = backup.await.unwrap();
    assert_eq!((objects, world.restore(backup).await.1), (1, 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_delete_of_a_bucket_that_slept_through_a_restore_closes_nothing() {
    let (world, mut backup) = (World::start().await, Vec::new());
    let sleeper = world.gateway_with_timeout(Duration::from_secs(5));
    sleeper.back_up(&mut backup).await.unwrap();
    // Its commits are two to mark the bucket, and then one to close each range.
    let pauses = [sleeper.tap.pause_after(2), sleeper.tap.pause_after(0)];
    let delete = tokio::spawn(async move { sleeper.buckets().delete(BUCKET, new_key()).await });
    let [mut first, mut second] = pauses;
    tokio::join!(first.reached(), second.reached());
    let (fresh, _) = world.restore(backup).await;
    fresh.put("a", new_key(), "bytes").await.unwrap();
    let before = world.rows(0, STATES..STATES + 1).await;
    first.wake();
    second.wake();
    assert!(delete.await.unwrap().is_err());
    assert_eq!(world.rows(0, STATES..STATES + 1).await, before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_that_a_backup_missed_leaves_no_policy_to_the_next_of_its_name() {
    let world = World::start().await;
    let (gateway, copier) = (world.gateway(), world.gateway());
    let mut before_settings = copier.tap.pause_at_scan_of(FORMER_BUCKETS);
    let backup = tokio::spawn(async move {
        let mut backup = Vec::new();
        copier.back_up(&mut backup).await.map(|_| backup).unwrap()
    });
    before_settings.reached().await;
    gateway.buckets().create(LATE, new_key()).await.unwrap();
    let mut settings = gateway.buckets().settings(LATE).await.unwrap();
    settings.documents.insert("policy".into(), b"public".into());
    gateway.buckets().replace_settings(LATE, settings).await.unwrap();
    before_settings.wake();

    let (fresh, _) = world.restore(backup.await.unwrap()).await;
    fresh.buckets().create(LATE, new_key()).await.unwrap();
    assert!(fresh.buckets().settings(LATE).await.unwrap().documents.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_does_not_publish_what_it_read_while_that_was_private() {
    let world = World::start().await;
    let (gateway, copier) = (world.gateway(), world.gateway());
    gateway.put("a", new_key(), "secret").await.unwrap();
    let mut at_versions = copier.tap.pause_at_scan_of(b'v');
    let backup = tokio::spawn(async move {
        let mut backup = Vec::new();
        copier.back_up(&mut backup).await.map(|_| backup).unwrap()
    });
    at_versions.reached().await;
    let mut settings = gateway.buckets().settings(BUCKET).await.unwrap();
    settings.documents.insert("s3:acl".into(), b"public-read".into());
    gateway.buckets().replace_settings(BUCKET, settings).await.unwrap();
    at_versions.wake();

    let (fresh, _) = world.restore(backup.await.unwrap()).await;
    assert!(fresh.buckets().settings(BUCKET).await.unwrap().documents.is_empty());
}

/// A key that a library made under `origin`, at a gateway whose clock is ahead by `lead_ms`.
fn made(origin: Option<u64>, lead_ms: i64) -> WriteKey {
    let (id, issued_ms) =
        (rand::random::<[u8; 16]>().into(), now_ms().saturating_add_signed(lead_ms));
    WriteKey::new(&["encoder"], &IdempotencyKey { id, issued_ms, origin, ..Default::default() })
        .unwrap()
}

/// To the restore, a gateway that is ahead is the same as its own clocks' all being slow.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_73_no_clock_lets_a_key_or_an_upload_from_before_a_restore_take_effect() {
    let (world, mut backup) = (World::start().await, Vec::new());
    let gateway = world.gateway_with_timeout(Duration::from_secs(5));
    gateway.back_up(&mut backup).await.unwrap();
    let ahead = made(Some(gateway.map().await.origin), 600_000);
    gateway.put("a", ahead, "lost").await.unwrap();
    gateway.buckets().create(LATE, ahead).await.unwrap();
    let upload = gateway.upload("a", key("chosen"), "unfinished").await;

    let (fresh, _) = world.restore(backup).await;
    let later = fresh.put("a", key("later"), "later").await.unwrap();
    assert_eq!(fresh.put("a", ahead, "lost").await, Err(Error::KeyExpired));
    assert_eq!(fresh.buckets().create(LATE, ahead).await, Err(Error::KeyExpired));
    assert_eq!(fresh.put("a", made(None, -60_000), "old").await, Err(Error::KeyExpired));
    assert!(upload.finish().await.is_err());
    assert_eq!(fresh.version("a").await, Some(later.version));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_remembers_the_key_of_a_put_that_is_replaced_while_it_runs() {
    let world = World::start().await;
    let (gateway, copier) = (world.gateway(), world.gateway());
    let first = gateway.put("a", key("job"), "first").await.unwrap();
    let mut before_receipts = copier.tap.pause_at_scan_of(b'r');
    let backup = tokio::spawn({
        let copier = copier.clone();
        async move {
            let mut backup = Vec::new();
            copier.back_up(&mut backup).await.map(|_| backup).unwrap()
        }
    });
    before_receipts.reached().await;
    let mut before_objects = copier.tap.pause_at_scan_of(b'o');
    before_receipts.wake();
    before_objects.reached().await;
    gateway.put("a", new_key(), "newer").await.unwrap();
    before_objects.wake();

    let (fresh, _) = world.restore(backup.await.unwrap()).await;
    assert_eq!(fresh.put("a", key("job"), "first").await.unwrap(), first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_refuses_a_key_that_its_salvage_shows_though_that_is_dated_ahead() {
    let (world, mut backup, mut salvage) = (World::start().await, Vec::new(), Vec::new());
    let ahead =
        IdempotencyKey { id: "job".into(), issued_ms: now_ms() + 3_000_000, ..Default::default() };
    let (gateway, ahead) = (world.gateway(), WriteKey::new(&["encoder"], &ahead).unwrap());
    gateway.back_up(&mut backup).await.unwrap();
    gateway.put("a", ahead, "first").await.unwrap();
    gateway.back_up(&mut salvage).await.unwrap();

    let mut backup = Backup::inspect(std::io::Cursor::new(backup)).unwrap();
    backup.heed(&salvage[..]).unwrap();
    let generation = now_ms() * 1000;
    world.shards.renew(generation);
    backup.map.shards = world.shards.map();
    let fresh = world.gateway();
    fresh.restore(backup, generation, &Progress::default()).await.unwrap();
    assert!(matches!(fresh.put("a", ahead, "first").await, Err(Error::KeyExpired)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_remembers_the_key_that_deleted_a_bucket() {
    let (world, mut backup) = (World::start().await, Vec::new());
    let gateway = world.gateway();
    gateway.buckets().delete(BUCKET, key("job")).await.unwrap();
    gateway.buckets().create(BUCKET, new_key()).await.unwrap();
    gateway.back_up(&mut backup).await.unwrap();
    let (fresh, _) = world.restore(backup).await;
    fresh.buckets().delete(BUCKET, key("job")).await.unwrap();
    fresh.put("a", new_key(), "bytes").await.unwrap();
}

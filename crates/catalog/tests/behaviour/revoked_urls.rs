//! A bucket's log of revoked URLs.

use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_catalog::{BucketName, Error};
use keelhaul_model::object::{RevokedUrl, UrlCursor};

use crate::harness::{BUCKET, Gateway, World, new_key};
use crate::salvage::salvage;

fn url(id: u64) -> RevokedUrl {
    RevokedUrl { id, expires: 1000 + id }
}

/// The ids that follow `after`, which moves on.
async fn read(gateway: &Gateway, after: &mut UrlCursor) -> Vec<u64> {
    let (mut ids, mut more) = (Vec::new(), true);
    while more {
        let page = gateway.buckets().revoked_urls(BUCKET, *after).await.unwrap();
        ids.extend(page.urls.iter().map(|it| it.id));
        (*after, more) = (page.next, page.more);
    }
    ids.sort();
    ids.dedup();
    ids
}

async fn all(gateway: &Gateway) -> Vec<u64> {
    read(gateway, &mut UrlCursor::default()).await
}

/// As catalog format 4 kept them.
async fn store_in_settings(gateway: &Gateway, ids: std::ops::Range<u64>) {
    let mut settings = gateway.buckets().settings(BUCKET).await.unwrap();
    settings.revoked_urls = ids.map(url).collect();
    gateway.buckets().replace_settings(BUCKET, settings).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_126_a_bucket_whose_settings_are_full_of_revocations_takes_more_and_loses_none() {
    let world = World::start().await;
    let (gateway, mut cursor) = (world.gateway(), UrlCursor::default());
    store_in_settings(&gateway, 0..3854).await;
    assert_eq!(read(&gateway, &mut cursor).await, Vec::from_iter(0..3854));
    let stale = gateway.buckets().settings(BUCKET).await.unwrap();

    let revocations =
        stream::iter(3854..4200).map(|id| gateway.buckets().revoke_url(BUCKET, url(id), 0));
    revocations.buffer_unordered(64).try_collect::<()>().await.unwrap();
    assert_eq!(gateway.buckets().settings(BUCKET).await.unwrap().revoked_urls, []);
    assert_eq!(
        gateway.buckets().replace_settings(BUCKET, stale).await,
        Err(Error::ConditionFailed)
    );
    assert_eq!(read(&gateway, &mut cursor).await, Vec::from_iter(0..4200));

    gateway.buckets().delete(BUCKET, new_key()).await.unwrap();
    let refused = gateway.buckets().revoke_url(BUCKET, url(1), 0).await;
    assert_eq!(refused, Err(Error::BucketNotFound));
    gateway.buckets().create(BUCKET, new_key()).await.unwrap();
    gateway.buckets().revoke_url(BUCKET, url(4200), url(10).expires).await.unwrap();
    assert_eq!(read(&gateway, &mut cursor).await, [4200]);
    assert_eq!(all(&gateway).await, Vec::from_iter(10..=4200));
    let other = BucketName { name: "medi", ..BUCKET };
    assert_eq!(gateway.buckets().revoked_urls(other, UrlCursor::default()).await.unwrap().urls, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_126_a_restore_keeps_the_revocations_of_its_backup_and_of_what_it_replaces() {
    let world = World::start().await;
    let (gateway, mut cursor, mut file) = (world.gateway(), UrlCursor::default(), Vec::new());
    store_in_settings(&gateway, 0..2).await;
    gateway.back_up(&mut file).await.unwrap();
    gateway.buckets().revoke_url(BUCKET, url(2), 0).await.unwrap();
    assert_eq!(read(&gateway, &mut cursor).await, [0, 1, 2]);

    let later = salvage(&world).await;
    let mut backup = keelhaul_catalog::Backup::inspect(std::io::Cursor::new(file)).unwrap();
    backup.heed(&later[..]).unwrap();
    let generation = keelhaul_model::now_ms() * 1000;
    world.shards.renew(generation);
    backup.map.shards = world.shards.map();
    let restored = world.gateway();
    restored.restore(backup, generation, &Default::default()).await.unwrap();
    restored.buckets().revoke_url(BUCKET, url(3), 0).await.unwrap();
    assert_eq!(read(&restored, &mut cursor).await, [0, 1, 2, 3]);

    let mut file = Vec::new();
    restored.back_up(&mut file).await.unwrap();
    assert_eq!(all(&world.restore(file).await.0).await, [0, 1, 2, 3]);
}

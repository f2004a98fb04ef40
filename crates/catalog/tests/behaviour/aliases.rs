//! An alias stands for one version of its name, for ever.

use keelhaul_catalog::{Error, Source, WriteRequest};
use keelhaul_model::limits::ALIASES;
use keelhaul_model::object::Edit;
use keelhaul_model::{Version, alias};

use crate::harness::{BUCKET, Gateway, Upload, World, new_key, now_ms, request, take_newest_level};

async fn begin_copy(gateway: &Gateway, alias: u64) -> Upload {
    let source = Source {
        bucket: "media",
        name: "draft",
        version_id: None,
        condition: None,
        purpose: None,
        alias,
    };
    gateway.start(WriteRequest { source: Some(source), ..request("film", new_key()) }).await
}

async fn alias_of_film(gateway: &Gateway) -> Option<u64> {
    gateway.objects().get(BUCKET, "film").await.unwrap().unwrap().info.alias()
}

/// The alias that a copy gets, if it asks for this one.
async fn copy(gateway: &Gateway, alias: u64) -> Option<u64> {
    begin_copy(gateway, alias).await.with("frames").finish().await.unwrap();
    alias_of_film(gateway).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_139_no_alias_is_given_twice_even_after_its_version_or_its_receipt_has_gone() {
    take_newest_level();
    let world = World::start().await;
    let (gateway, first) = (world.gateway(), alias::draw(now_ms(), 1));
    assert_eq!(copy(&gateway, first).await, Some(first));
    assert_eq!(copy(&gateway, first).await, None);
    begin_copy(&gateway, first).await.write.set(Edit::default(), true).await.unwrap();
    assert_eq!(alias_of_film(&gateway).await, None, "a copy onto itself has taken it");

    gateway.remove("film", new_key()).await.unwrap();
    gateway.purge_all().await;
    assert!(
        world.rows(0, b'r'..b's').await.is_empty() && world.rows(1, b'r'..b's').await.is_empty()
    );
    assert_eq!(copy(&gateway, first).await, None);
    let second = alias::draw(now_ms(), 2);
    assert_eq!(copy(&gateway, second).await, Some(second));

    let mut backup = Vec::new();
    gateway.back_up(&mut backup).await.unwrap();
    assert_eq!(copy(&world.restore(backup).await.0, first).await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_139_an_alias_from_level_7_keeps_its_meaning_and_cannot_be_taken() {
    let world = World::start().await;
    let (gateway, undated) = (world.gateway(), ALIASES.start + 0x1234_5678_9abc_def0);
    assert_eq!(copy(&gateway, undated).await, Some(undated));
    take_newest_level();
    let find = async || gateway.objects().get_version(BUCKET, "film", Version(undated)).await;
    let owner = find().await.unwrap().info.version;
    assert_eq!(copy(&gateway, undated).await, None);
    assert_eq!(find().await.unwrap().info.version, owner);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_139_an_alias_selects_a_replaced_version_until_that_is_collected() {
    let world = World::start().await;
    let (gateway, alias) = (world.gateway(), alias::draw(now_ms(), 1));
    // More than two reads pass over.
    for _ in 0..40 {
        gateway.put("film", new_key(), "earlier").await.unwrap();
    }
    copy(&gateway, alias).await;
    gateway.put("film", new_key(), "later").await.unwrap();
    let find = async |alias| gateway.objects().get_version(BUCKET, "film", Version(alias)).await;
    assert_eq!(find(alias).await.unwrap().info.version, 41);
    assert_eq!(find(alias + 1).await, Err(Error::VersionGone));
}

//! Mirrors' places, across an upgrade and a restore.

use keelhaul_model::mirror::Place;
use keelhaul_model::object::MirrorPlace;
use prost::Message;

use crate::harness::{BUCKET, Gateway, World};

fn vouching(route: &str) -> MirrorPlace {
    let place = Place { cursor: "here".into(), complete_ms: Some(7), ..Place::default() };
    MirrorPlace { route: route.into(), content: place.encode_to_vec() }
}

/// As catalog format 4 stored it.
async fn store_as_document(gateway: &Gateway, MirrorPlace { route, content }: MirrorPlace) {
    let mut settings = gateway.buckets().settings(BUCKET).await.unwrap();
    settings.documents.insert(format!("mirror-1:{route}"), content);
    settings.documents.insert("other".into(), b"stays".into());
    gateway.buckets().replace_settings(BUCKET, settings).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_111_a_place_that_was_a_document_gets_its_row_from_a_keeper_or_its_first_reader() {
    let world = World::start().await;
    let (gateway, mut all) = (world.gateway(), Vec::new());
    store_as_document(&gateway, vouching("a")).await;
    gateway.buckets().move_all_old_places().await.unwrap();
    gateway
        .buckets()
        .each_place(|bucket, it| all.push((bucket.name.to_owned(), it)))
        .await
        .unwrap();
    assert_eq!(all, [(BUCKET.name.into(), vouching("a"))]);

    store_as_document(&gateway, vouching("b")).await;
    let places = gateway.buckets().places(BUCKET, "").await.unwrap().places;
    assert_eq!(places, [vouching("a"), vouching("b")]);
    let documents = gateway.buckets().settings(BUCKET).await.unwrap().documents;
    assert!(documents.keys().eq(["other"]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_111_a_restore_keeps_places_of_either_form_and_lets_none_vouch() {
    let (world, mut backup) = (World::start().await, Vec::new());
    let gateway = world.gateway();
    gateway.buckets().save_place(BUCKET, vouching("row"), &[]).await.unwrap();
    store_as_document(&gateway, vouching("document")).await;
    gateway.back_up(&mut backup).await.unwrap();

    let (fresh, _) = world.restore(backup).await;
    let places = fresh.buckets().places(BUCKET, "").await.unwrap().places;
    let summary = |MirrorPlace { route, content }| {
        let place = Place::decode(&content[..]).unwrap();
        (route, place.cursor, place.complete_ms)
    };
    let expected = ["document", "row"].map(|route| (route.into(), "here".into(), None));
    assert_eq!(Vec::from_iter(places.into_iter().map(summary)), expected);
}

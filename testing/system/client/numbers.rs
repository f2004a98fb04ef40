//! Versions that are tagged, or become the latest again: their numbers, and what an undo makes of them.

use futures::TryStreamExt;
use keelhaul_client::{
    ErrorKind, GetOptions, SetOptions, TAGS_ATTRIBUTE, UndoOptions, UndoOutcome, UndoTo,
    VersionOptions,
};
use keelhaul_lab::eventually;
use keelhaul_lab::farm::{BUCKET, Farm};

use crate::versions::{keeping, moment, read_version, under, undo, with_attribute};

async fn tag(farm: &Farm, version_id: Option<u64>, tags: &str) -> u64 {
    let options = SetOptions { in_place: true, version_id, ..with_attribute(TAGS_ATTRIBUTE, tags) };
    farm.client.set(BUCKET, "a", options).await.unwrap().version
}

async fn remove(farm: &Farm, number: u64) -> bool {
    farm.client.remove_version(BUCKET, "a", number, None).await.unwrap().found
}

fn pinned(version: u64) -> GetOptions {
    GetOptions { version: Some(version), ..GetOptions::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_131_each_number_that_a_version_has_had_selects_it_as_it_is_now_and_no_other_does() {
    let farm = keeping(Farm::single().await).await;
    let id = farm.put("a", &"first".into()).await.version;
    let between = tag(&farm, None, "n=1").await;
    tag(&farm, None, "n=2").await;
    let other = farm.put("a", &"other".into()).await.version;
    assert!(remove(&farm, other).await);
    let returned = farm.client.head(BUCKET, "a", None).await.unwrap().version;
    tag(&farm, None, "n=3").await;
    for _ in ["current", "kept"] {
        for number in [id, between, returned] {
            assert_eq!(read_version(&farm, "a", number).await.unwrap(), "first");
            let download = farm.client.get(BUCKET, "a", pinned(number)).await.unwrap();
            let metadata = download.info().metadata.as_ref().unwrap();
            assert_eq!(metadata.attributes.get(TAGS_ATTRIBUTE), Some("n=3"));
        }
        assert!(!remove(&farm, other).await);
        farm.put("a", &"later".into()).await;
    }
    assert!(remove(&farm, between).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_133_a_marker_that_becomes_the_latest_between_two_pages_is_listed_and_can_expire() {
    let farm = keeping(Farm::single().await).await;
    let oldest = farm.put("a", &"first".into()).await.version;
    farm.client.delete(BUCKET, "a", Default::default()).await.unwrap();
    let newest = farm.put("a", &"second".into()).await.version;
    let list = async |limit, cursor: Vec<u8>| {
        let options = VersionOptions { limit, cursor: cursor.into(), ..VersionOptions::default() };
        farm.client.list_versions_page(BUCKET, &options).await.unwrap()
    };
    let cursor = list(1, Vec::new()).await.next;
    remove(&farm, newest).await;
    for cursor in [cursor, Vec::new()] {
        let options = VersionOptions { cursor: cursor.into(), ..VersionOptions::default() };
        let markers = farm.client.list_versions(BUCKET, options).map_ok(|it| it.marker);
        assert_eq!(markers.try_collect::<Vec<_>>().await.unwrap(), [true, false]);
    }
    remove(&farm, oldest).await;
    farm.client.set_versioning(BUCKET, |it| it.keep_ms = 1000).await.unwrap();
    eventually("it goes", async || list(0, Vec::new()).await.entries.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_137_an_undo_leaves_alone_a_name_whose_version_was_away_at_that_time() {
    let farm = keeping(Farm::single().await).await;
    farm.put("a", &"draft".into()).await;
    let before = moment().await;
    let second = farm.put("a", &"second".into()).await.version;
    let meanwhile = moment().await;
    remove(&farm, second).await;
    let between = moment().await;
    remove(&farm, farm.put("a", &"third".into()).await.version).await;
    for then in [before, between] {
        farm.put("a", &"final".into()).await;
        assert_eq!(undo(&farm.client, under("", meanwhile)).await, []);
        undo(&farm.client, under("", then)).await;
        farm.assert_holds("a", b"draft").await;
        remove(&farm, farm.client.head(BUCKET, "a", None).await.unwrap().version).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_137_a_name_is_unchanged_only_if_it_has_the_versions_tags_too() {
    let farm = keeping(Farm::single().await).await;
    let good = farm.put("a", &"good".into()).await.version;
    farm.put("a", &"bad".into()).await;
    let options = UndoOptions { recursive: false, ..under("a", UndoTo::Version(good)) };
    undo(&farm.client, options.clone()).await;
    for tagged in [None, Some(good)] {
        assert_eq!(undo(&farm.client, options.clone()).await, [UndoOutcome::Unchanged]);
        tag(&farm, tagged, "qc=failed").await;
        let outcomes = undo(&farm.client, options.clone()).await;
        assert!(matches!(outcomes[..], [UndoOutcome::Restored(_)]), "{outcomes:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_bucket_has_no_version_of_the_old_ones() {
    let farm = Farm::single().await;
    for _ in 0..2 {
        let version = farm.put("a", &"secret".into()).await.version;
        farm.client.delete(BUCKET, "a", Default::default()).await.unwrap();
        assert_eq!(farm.read_with("a", pinned(version)).await.unwrap(), "secret");
        farm.client.delete_bucket(BUCKET).await.unwrap();
        farm.client.create_bucket(BUCKET).await.unwrap();
        assert_eq!(farm.read_with("a", pinned(version)).await, Err(ErrorKind::VersionGone));
    }
}

//! The rows in which a bucket keeps its mirrors' places.

use keelhaul_client::ErrorKind;
use keelhaul_lab::eventually;
use keelhaul_model::object::MirrorPlace;

use crate::sites::{BUCKET, Running, Site, mirror, single};

fn place(route: &str, content: &[u8]) -> MirrorPlace {
    MirrorPlace { route: route.into(), content: content.into() }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_111_a_busy_mirror_never_changes_the_revision_of_the_settings() {
    let [east, west] = Site::pair();
    east.put("a", 1).await;
    let _running = Running::start(mirror(&east.config(), &west.config(), BUCKET, ""));
    west.await_equal(&east).await;
    let (settings, saves) = (west.client.bucket_settings(BUCKET).await, west.place().await.1.saves);
    eventually("it has saved its place many times", async || {
        east.put("a", 2).await;
        west.place().await.1.saves >= saves + 12
    })
    .await;
    assert_eq!(west.client.bucket_settings(BUCKET).await.unwrap(), settings.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn o_111_a_place_replaces_only_what_it_names_and_ends_with_its_bucket() {
    let [site] = Site::several([single]);
    site.run("mb kh://masters2");
    let save = async |bucket, content: &[u8], replaces: &[u8]| {
        site.client.save_mirror_place(bucket, place("route", content), replaces.into()).await
    };
    assert_eq!(save(BUCKET, b"1", b"").await.unwrap(), b"1");
    assert_eq!(save(BUCKET, b"2", b"0").await.unwrap(), b"1");
    assert_eq!(save(BUCKET, b"2", b"1").await.unwrap(), b"2");
    assert_eq!(save(BUCKET, b"1", b"").await.unwrap(), b"2");
    save("masters2", b"other", b"").await.unwrap();
    assert_eq!(site.client.mirror_places(BUCKET).await.unwrap(), [place("route", b"2")]);

    site.run("rb kh://masters");
    assert_eq!(save(BUCKET, b"3", b"").await.unwrap_err().kind(), ErrorKind::BucketNotFound);
    site.run("mb kh://masters");
    assert_eq!(site.client.mirror_places(BUCKET).await.unwrap(), []);
    assert_eq!(site.client.mirror_places("masters2").await.unwrap(), [place("route", b"other")]);
    let old_way = site.client.set_document(BUCKET, "mirror-1:route", b"1".into()).await;
    assert_eq!(old_way.unwrap_err().kind(), ErrorKind::Invalid);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_111_a_bucket_lists_all_its_places_and_has_only_so_many() {
    let [site] = Site::several([single]);
    let all = Vec::from_iter((0..512).map(|it| place(&format!("{it:03}"), &[7; 200])));
    let save = async |place, replaces: &[u8]| {
        site.client.save_mirror_place(BUCKET, place, replaces.into()).await
    };
    for some in all.chunks(32) {
        futures::future::try_join_all(some.iter().map(|it| save(it.clone(), b""))).await.unwrap();
    }
    assert_eq!(site.client.mirror_places(BUCKET).await.unwrap(), all);
    assert_eq!(save(place("more", b"1"), b"").await.unwrap_err().kind(), ErrorKind::Invalid);
    assert_eq!(save(place("000", b""), &[7; 200]).await.unwrap(), b"");
    assert_eq!(save(place("more", b"1"), b"").await.unwrap(), b"1");
}

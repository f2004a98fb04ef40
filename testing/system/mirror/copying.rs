//! What one mirror copies, and where it goes on from.

use std::time::Duration;

use keelhaul_client::{ErrorKind, SetOptions, Tag, WatchFrom};
use keelhaul_lab::{Cluster, KIB, MIB, eventually};
use rustix::process::Signal;

use crate::sites::{BUCKET, Running, Site, body, mirror, single, small};

/// Gives an object a content type, an attribute and an ETag.
pub(crate) async fn label(site: &Site, name: &str, text: &str) {
    let options = SetOptions {
        clear: true,
        content_type: Some(format!("video/{text}")),
        attributes: [(text.into(), "yes".into())].into(),
        tag: Some(Tag { etag: text.into(), ..Tag::default() }),
        ..SetOptions::default()
    };
    site.client.set(BUCKET, name, options).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_copies_what_there_is_and_then_each_change_but_deletes_only_on_request() {
    let [east, west] = Site::pair();
    for (name, size) in [("show", 0), ("show/1.ts", 300 * KIB), ("../x", 9), ("master", 70 * MIB)] {
        east.put(name, size).await;
        label(&east, name, "first").await;
    }
    west.client.put(BUCKET, "../x", body(10).slice(1..), Default::default()).await.unwrap();
    let running = Running::start(mirror(&east.config(), &west.config(), BUCKET, ""));
    east.await_equal(&west).await;

    label(&east, "master", "second").await;
    east.put("show/1.ts", 300 * KIB).await;
    east.put("new", 20).await;
    east.await_equal(&west).await;
    let sent = west.cluster.metric("serve", "keelhaul_uploaded_bytes_total") as usize;
    assert!((70 * MIB..71 * MIB).contains(&sent), "new metadata needs no bytes, but {sent} came");

    drop(running);
    east.delete("show").await;
    west.put("extra", 1).await;
    assert!(mirror(&east.config(), &west.config(), BUCKET, "--forget").status().unwrap().success());
    east.mirror_once(&west, "");
    assert_eq!(west.names().await, ["../x", "extra", "master", "new", "show", "show/1.ts"]);
    east.mirror_once(&west, "--delete");
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_share_the_names_and_each_keeps_its_place() {
    let [east, west] = Site::pair();
    for number in 0..40 {
        east.put(&number.to_string(), number).await;
    }
    east.mirror_once(&west, "--part 1/2 --delete");
    let first = west.names().await;
    assert!((10..30).contains(&first.len()), "{first:?}");
    east.mirror_once(&west, "--part 2/2 --delete");
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);

    east.delete(&first[0]).await;
    east.mirror_once(&west, "--part 1/2 --delete");
    west.put(&first[0], 1).await;
    east.put(&first[1], 100).await;
    // A comparison would never get past that foreign name, so this one has gone on from its place.
    let (began_ms, options) = (keelhaul_model::now_ms(), "--part 1/2 --delete");
    let running = Running::start(mirror(&east.config(), &west.config(), BUCKET, options));
    eventually("it has caught up", async || {
        west.reports(BUCKET).await.iter().any(|it| it.complete_ms > Some(began_ms))
    })
    .await;
    drop(running);
    let mut found = west.contents(BUCKET).await;
    found.remove(&first[0]).unwrap();
    assert_eq!(found, east.contents(BUCKET).await);

    west.delete(&first[0]).await;
    west.delete(&first[1]).await;
    east.mirror_once(&west, "--part 1/2 --delete");
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);
    assert_eq!(west.run("bucket show kh://masters").matches(", part ").count(), 2);
    east.mirror_fails(&west, "--forget", 1, "no place to forget");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_whose_cursor_has_expired_compares_everything() {
    let [east, west] =
        Site::several([|| Cluster::builder().set("keeper.feed_retention=2s").serve(), single]);
    east.put("deleted", 1).await;
    east.put("labelled", 2).await;
    east.mirror_once(&west, "--delete");

    east.delete("deleted").await;
    label(&east, "labelled", "late").await;
    let changes = async |from| east.client.changes(BUCKET, "", &from, Duration::ZERO).await;
    let last = WatchFrom::Cursor(changes(WatchFrom::Now).await.unwrap().cursor);
    east.put("new", 3).await;
    let has_expired =
        async || changes(last.clone()).await.is_err_and(|it| it.kind() == ErrorKind::CursorExpired);
    eventually("the feed has lost those changes", has_expired).await;
    east.mirror_once(&west, "--delete");
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovered_destination_is_filled_again_and_a_recovered_source_destroys_nothing() {
    let [east, mut west] = Site::several([single, small]);
    east.put("early", 1).await;
    east.put("lost", 2).await;
    east.mirror_once(&west, "");
    // A backup is no snapshot, so it can have a mirror's place and lack what that speaks of.
    west.delete("lost").await;
    let (backup, keeper) =
        ["backup", "nodes/keeper-0/config.toml"].map(|it| west.cluster.dir().join(it)).into();
    west.run(&format!("catalog backup {} --keeper-config {}", backup.display(), keeper.display()));
    west.put("lost", 2).await;
    west.mirror_once(&east, "--delete");

    west.cluster.kill_all();
    west.cluster.names("catalog").iter().for_each(|name| west.cluster.wipe(name));
    west.cluster.recover(&["--backup", backup.to_str().unwrap()]);
    west.client = keelhaul_lab::farm::connect(&west.cluster, |_| {}).0;
    assert_eq!(west.names().await, ["early"]);
    west.mirror_fails(&east, "--delete", 1, "has been recovered");
    east.mirror_once(&west, "");
    assert_eq!(west.names().await, ["early", "lost"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_or_empty_source_does_not_empty_the_destination() {
    let [east, west, rebuilt] = Site::several([single; 3]);
    east.put("master", 1).await;
    west.mirror_fails(&east, "--delete", 1, "would empty the destination");
    east.mirror_fails(&east, "", 1, "overlap");
    east.mirror_once(&west, "--delete");
    rebuilt.put("other", 1).await;
    rebuilt.mirror_fails(&west, "--delete", 1, "recovered or replaced");
    assert_eq!([east.names().await, west.names().await], [["master"]; 2]);

    assert!(
        mirror(&rebuilt.config(), &west.config(), BUCKET, "--forget").status().unwrap().success()
    );
    rebuilt.mirror_once(&west, "--delete");
    assert_eq!(west.names().await, ["other"]);

    east.delete("master").await;
    east.run("rb kh://masters");
    west.mirror_fails(&east, "", 3, "at the destination");
    east.run("mb kh://masters");
    east.mirror_fails(&west, "", 1, "bucket set URL --feed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_that_is_made_again_behind_a_mirrors_back_is_filled_again() {
    let [east, west] = Site::pair();
    east.put("master", 1).await;
    let running = Running::start(mirror(&east.config(), &west.config(), BUCKET, ""));
    east.await_equal(&west).await;

    running.signal(Signal::STOP);
    west.delete("master").await;
    west.run("rb kh://masters");
    west.run("mb kh://masters");
    running.signal(Signal::CONT);
    east.await_equal(&west).await;
}

//! A mirror destroys nothing, and vouches for nothing, that it cannot account for.

use std::process::Command;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelhaul_client::{ErrorKind, SetOptions, TAGS_ATTRIBUTE, WatchFrom};
use keelhaul_lab::{Cluster, KIB, damage_every, eventually, keelhaul};
use keelhaul_model::mirror::Place;
use keelhaul_model::now_ms;
use rustix::process::Signal;

use crate::copying::label;
use crate::sites::{BUCKET, Running, Site, body, mirror, single};

/// Copies the folder of a single-process server, and gives what puts that back.
fn back_up(site: &Site) -> impl Fn() {
    let (data, copy) = (site.cluster.node("serve").data_dir, site.cluster.dir().join("copy"));
    let replace = |from: &std::path::Path, to: &std::path::Path| {
        site.cluster.terminate("serve");
        _ = std::fs::remove_dir_all(to);
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
        site.cluster.start_server(&[]);
    };
    replace(&data, &copy);
    move || replace(&copy, &data)
}

async fn is_vouched_for(site: &Site) -> bool {
    site.reports(BUCKET).await.iter().any(|it| it.complete_ms.is_some())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_is_put_back_from_a_copy_is_refused_however_it_has_grown_and_in_parts_too() {
    let [east, west] = Site::pair();
    east.put("film", 1).await;
    let put_back = back_up(&east);
    east.put("film", 2).await;
    east.put("trailer", 3).await;
    east.mirror_once(&west, "--delete");
    let copies = west.contents(BUCKET).await;
    put_back();
    for size in 10..14 {
        for part in ["", "--part 1/2"] {
            east.mirror_fails(
                &west,
                &format!("--once --delete {part}"),
                1,
                "recovered or replaced",
            );
        }
        east.put("film", size).await;
    }
    assert_eq!(west.contents(BUCKET).await, copies);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_is_not_taken_back_even_if_the_feed_has_forgotten_that_the_source_was() {
    let [east, west] =
        Site::several([|| Cluster::builder().set("keeper.feed_retention=2s").serve(), single]);
    east.put("film", 1).await;
    let put_back = back_up(&east);
    east.put("film", 2).await;
    east.put("trailer", 3).await;
    east.mirror_once(&west, "--delete");
    put_back();
    for size in 0..3 {
        east.put("other", size).await;
    }
    let changes = async |from| east.client.changes(BUCKET, "", &from, Duration::ZERO).await;
    let is_trimmed = async || changes(WatchFrom::Start).await.unwrap().changes.is_empty();
    eventually("the feed has lost those changes", is_trimmed).await;
    east.mirror_fails(&west, "--once --delete", 1, "recovered or replaced");
    let copies = west.contents(BUCKET).await;
    assert_eq!((copies["film"].0, copies["trailer"].0), (2, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_others_write_at_the_destination_is_kept_and_what_they_delete_is_sent_again() {
    let [east, west] = Site::pair();
    let names = ["deleted", "labelled", "replaced"];
    for name in names {
        east.put(name, 1).await;
    }
    east.mirror_once(&west, "--delete");
    east.delete("deleted").await;
    east.put("replaced", 2).await;
    west.put("deleted", 3).await;
    west.put("replaced", 3).await;
    west.run("set kh://masters/labelled --attribute qc=passed");
    let confirmed = west.contents(BUCKET).await;
    east.mirror_fails(&west, "--once --delete", 1, "someone else has written");
    assert_eq!(west.contents(BUCKET).await, confirmed);

    for name in names {
        west.delete(name).await;
    }
    for text in ["first", "second", "third"] {
        east.mirror_once(&west, "--delete");
        assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);
        label(&east, "labelled", text).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_does_not_take_anothers_place_in_a_new_bucket_for_its_own() {
    let [east, west] = Site::pair();
    east.put("master", 1).await;
    let running = Running::start(mirror(&east.config(), &west.config(), BUCKET, ""));
    eventually("the first copy has ended", async || is_vouched_for(&west).await).await;
    running.signal(Signal::STOP);
    let (route, old) = west.place().await;
    west.delete("master").await;
    west.run("rb kh://masters");
    west.run("mb kh://masters");

    // As a second mirror leaves it, if that is killed as it begins to compare.
    let cursor = old.cursor;
    let place = Place { cursor, compared_to: Some(String::new()), saves: 1000, ..Place::default() };
    west.set_place(route, &place).await;
    running.signal(Signal::CONT);
    east.await_equal(&west).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_destination_is_vouched_for_only_once_its_copies_have_been_read() {
    let quick = || Cluster::builder().gateways(1).storage(3).set("keeper.grace=1s").start();
    let [east, west] = Site::several([single, quick]);
    east.put("film", 300 * KIB).await;
    east.put("kept", 1).await;
    east.mirror_once(&west, "");
    let dir = west.cluster.dir().display();
    west.run(&format!(
        "catalog backup {dir}/backup --keeper-config {dir}/nodes/keeper-0/config.toml"
    ));
    west.delete("film").await;
    west.cluster
        .wait_status("its bytes are freed", |it| it["chunks"] == 1 && it["healthy"] == true);
    west.run("mb kh://later --feed");
    let changes = async |from| west.client.changes("later", "", &from, Duration::ZERO).await;
    let cursor = changes(WatchFrom::Now).await.unwrap().cursor;

    west.cluster.recover(&["--backup", &format!("{dir}/backup")]);
    assert!(!is_vouched_for(&west).await);
    east.mirror_once(&west, "");
    let download = west.client.get(BUCKET, "film", Default::default()).await.unwrap();
    assert!(download.bytes().await.unwrap() == body(300 * KIB) && is_vouched_for(&west).await);
    east.put("kept", 2).await;
    east.mirror_once(&west, "");
    west.run("mb kh://later --feed");
    assert_eq!(
        changes(WatchFrom::Cursor(cursor)).await.unwrap_err().kind(),
        ErrorKind::CursorExpired
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn one_run_passes_over_a_folders_marker_and_fails_for_a_folder_that_is_not_there() {
    let [east, west] = Site::pair();
    east.put("show/", 0).await;
    east.put("show/pilot", 1).await;
    for (source, code) in [("kh://masters/show/*", 3), ("kh://masters/show", 0)] {
        let mut command = Command::new(keelhaul());
        command.args(["mirror", source, "kh://masters", "--once", "--config"]).arg(east.config());
        assert_eq!(
            command.arg("--dest-config").arg(west.config()).status().unwrap().code(),
            Some(code)
        );
    }
    assert_eq!(west.names().await, ["pilot"]);
    let back = "mirror kh://masters kh://masters/show --once --delete --dest-config";
    west.run(&format!("{back} {}", east.config().display()));
    assert_eq!(east.names().await, ["show/", "show/pilot"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_is_written_again_with_the_same_bytes_begins_its_age_again_once() {
    let [east, west] = Site::pair();
    let written =
        async |site: &Site| site.client.head(BUCKET, "a", None).await.unwrap().modified_ms;
    for _ in 0..2 {
        east.put("a", 1).await;
        east.mirror_once(&west, "");
    }
    let dates = (written(&east).await, written(&west).await);
    assert!(dates.0 <= dates.1);
    east.mirror_once(&west, "");
    west.mirror_once(&east, "");
    assert_eq!((written(&east).await, written(&west).await), dates);

    west.client.copy(BUCKET, "a", BUCKET, "a", Default::default()).await.unwrap();
    assert!(mirror(&west.config(), &east.config(), BUCKET, "--forget").status().unwrap().success());
    west.mirror_once(&east, "");
    assert!(written(&east).await >= written(&west).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trial_without_deletes_does_not_let_an_empty_source_empty_the_destination() {
    let [east, west] = Site::pair();
    west.put("master", 1).await;
    east.mirror_once(&west, "");
    east.mirror_fails(&west, "--once --delete", 1, "would empty the destination");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_document_is_saved_in_one_round_though_another_is_saved_meanwhile() {
    let [west] = Site::several([single]);
    let (rounds, runtime) = (AtomicU8::new(0), tokio::runtime::Handle::current());
    for (rival, expected) in [("other", &b"own"[..]), ("own", b"rivalown")] {
        rounds.store(0, Relaxed);
        let edit = |content: Vec<u8>| {
            if rounds.fetch_add(1, Relaxed) == 0 {
                let change = west.client.set_document(BUCKET, rival, b"rival".into());
                tokio::task::block_in_place(|| runtime.block_on(change)).unwrap();
            }
            [content, b"own".into()].concat()
        };
        west.client.edit_document(BUCKET, "own", edit).await.unwrap();
        assert_eq!(west.client.bucket_settings(BUCKET).await.unwrap().documents["own"], expected);
        assert_eq!(rounds.load(Relaxed), 1 + u8::from(rival == "own"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_place_from_before_marks_adopts_no_later_write_until_it_is_forgotten() {
    let [east, west] = Site::pair();
    east.put("film", 1).await;
    east.mirror_once(&west, "");
    let (route, mut place) = west.place().await;
    (place.adopted_ms, place.complete_ms) = (None, Some(place.complete_ms() - 60_000));
    west.set_place(route, &place).await;
    east.mirror_once(&west, "--part 1/2");
    west.put("film", 2).await;
    east.mirror_fails(&west, "--once", 1, "someone else has written");
    assert!(mirror(&east.config(), &west.config(), BUCKET, "--forget").status().unwrap().success());
    east.mirror_once(&west, "");
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_others_make_of_copies_is_not_taken_for_a_copy() {
    let [east, west] = Site::pair();
    west.run("bucket set kh://masters --keep-old 1d");
    west.run("mb kh://archive");
    east.run("mb kh://north --feed");
    east.client.put("north", "film", body(9), Default::default()).await.unwrap();
    let from_north = |bucket| {
        let config = west.config();
        east.run(&format!(
            "mirror kh://north kh://{bucket} --once --dest-config {}",
            config.display()
        ))
    };
    let undo = || west.run("undo kh://masters/film --version 1");
    let move_in = || from_north("archive") + &west.run("mv kh://archive/film kh://masters/film");
    for write in [&undo as &dyn Fn() -> String, &move_in, &|| from_north("masters")] {
        for size in [1, 2] {
            east.put("film", size).await;
            east.mirror_once(&west, "");
        }
        write();
        let confirmed = west.contents(BUCKET).await;
        east.mirror_fails(&west, "--once", 1, "someone else has written");
        assert_eq!(west.contents(BUCKET).await, confirmed);
        west.delete("film").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_deleted_at_the_destination_is_sent_again_though_the_mirror_was_stopped_then() {
    let forgetful = || Cluster::builder().set("keeper.feed_retention=2s").serve();
    let [east, west] = Site::several([single, forgetful]);
    west.run("rb kh://masters");
    west.run("mb kh://masters");
    east.put("film", 1).await;
    let start = || Running::start(mirror(&east.config(), &west.config(), BUCKET, ""));
    let running = start();
    eventually("the first copy has ended", async || is_vouched_for(&west).await).await;
    west.delete("film").await;
    east.await_equal(&west).await;

    drop(running);
    west.delete("film").await;
    let changes = async || west.client.changes(BUCKET, "", &WatchFrom::Start, Duration::ZERO).await;
    eventually("the feed has lost that", async || changes().await.unwrap().changes.is_empty())
        .await;
    let _running = start();
    east.await_equal(&west).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_mirror_vouches_beside_others_names_but_not_for_a_copy_that_they_have_replaced() {
    let [east, west] = Site::pair();
    east.put("film", 1).await;
    let _running = Running::start(mirror(&east.config(), &west.config(), BUCKET, "--delete"));
    eventually("the first copy has ended", async || is_vouched_for(&west).await).await;
    let place = async || west.place().await.1;
    west.put("notes", 2).await;
    let written_ms = now_ms();
    eventually("it goes on", async || place().await.complete_ms() > written_ms).await;

    west.put("film", 2).await;
    let (written_ms, saves) = (now_ms(), place().await.saves);
    eventually("it has saved its place", async || place().await.saves > saves + 2).await;
    assert!(place().await.complete_ms() <= written_ms);
    assert!(west.contents(BUCKET).await.into_values().map(|it| it.0).eq([2, 2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_was_put_back_is_refused_though_its_feed_and_its_versions_have_gone_past() {
    let [east, west] =
        Site::several([|| Cluster::builder().set("keeper.feed_retention=2s").serve(), single]);
    let put_back = back_up(&east);
    east.put("film", 9).await;
    east.mirror_once(&west, "");
    put_back();
    for size in 0..3 {
        east.put("film", size).await;
    }
    let changes = async || east.client.changes(BUCKET, "", &WatchFrom::Start, Duration::ZERO).await;
    eventually("the feed has lost those", async || changes().await.unwrap().changes.is_empty())
        .await;
    east.mirror_fails(&west, "--once", 1, "recovered or replaced");
    assert_eq!(west.contents(BUCKET).await["film"].0, 9);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_the_destination_knows_to_be_lost_is_sent_again() {
    let [east, west] = Site::pair();
    let read = async |name| west.client.get(BUCKET, name, Default::default()).await?.bytes().await;
    let lose = async |name, size| {
        east.put(name, size).await;
        east.mirror_once(&west, "");
        damage_every(&west.cluster.node("serve").data_dir, &body(size)[1000..1032]);
        west.cluster.terminate("serve");
        west.cluster.start_server(&[]);
        _ = tokio::time::timeout(Duration::from_secs(20), read(name)).await;
        west.cluster.wait_status("it is lost", |it| it["lost_objects"][0]["name"] == name);
    };
    lose("film", 2000).await;
    let running = Running::start(mirror(&east.config(), &west.config(), BUCKET, ""));
    eventually("it is mended", async || read("film").await.is_ok_and(|it| it == body(2000))).await;
    drop(running);

    lose("cut", 3000).await;
    east.mirror_once(&west, "");
    assert!(read("cut").await.unwrap() == body(3000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_is_known_though_its_id_is_that_of_an_earlier_recovery() {
    let [east, west] = Site::pair();
    let recover = || {
        west.cluster.terminate("serve");
        west.cluster.recover(&[]);
        west.cluster.start_server(&[]);
    };
    east.put("film", 1).await;
    east.mirror_once(&west, "");
    recover();
    east.mirror_once(&west, "");
    west.run("bucket set kh://masters --keep-old 1d");
    recover();
    east.put("film", 2).await;
    east.mirror_once(&west, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_is_known_after_recoveries_that_no_mirror_has_seen() {
    let [east, west] = Site::pair();
    east.put("film", 1).await;
    east.mirror_once(&west, "");
    for _ in 0..2 {
        west.cluster.terminate("serve");
        west.cluster.recover(&[]);
        west.cluster.start_server(&[]);
        west.run("bucket set kh://masters --keep-old 1d");
    }
    east.put("film", 2).await;
    east.mirror_once(&west, "");
    assert_eq!(west.contents(BUCKET).await, east.contents(BUCKET).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn tags_that_are_given_to_an_adopted_object_are_not_erased() {
    let [east, west] = Site::pair();
    for site in [&east, &west] {
        site.put("film", 1).await;
    }
    east.mirror_once(&west, "");
    let attributes = [(TAGS_ATTRIBUTE.into(), "hold=legal".into())].into_iter().collect();
    let tagging = SetOptions { attributes, in_place: true, ..SetOptions::default() };
    west.client.set(BUCKET, "film", tagging).await.unwrap();
    let tagged = west.contents(BUCKET).await;
    east.mirror_fails(&west, "--once", 1, "someone else has written");
    assert_eq!(west.contents(BUCKET).await, tagged);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_whose_delete_marker_is_removed_is_not_deleted_again() {
    let [east, west] = Site::pair();
    west.run("bucket set kh://masters --keep-old=30d");
    east.put("film", 1).await;
    east.mirror_once(&west, "--delete");
    east.delete("film").await;
    east.mirror_once(&west, "--delete");
    let marker = west.client.probe_with_version(BUCKET, "film").await.unwrap().2;
    assert!(west.client.remove_version(BUCKET, "film", marker, None).await.unwrap().was_marker);
    east.mirror_fails(&west, "--once --delete", 1, "someone else has written");
    assert_eq!(west.names().await, ["film"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_date_makes_a_later_write_pass_for_an_adopted_object() {
    let [east, west] = Site::pair();
    east.mirror_once(&west, "");
    // As if the destination's clocks had all been an hour ahead at that first run.
    let (route, place) = west.place().await;
    west.set_place(route, &Place { adopted_ms: Some(now_ms() + 3_600_000), ..place }).await;
    west.put("film", 1).await;
    east.put("film", 2).await;
    east.mirror_fails(&west, "--once", 1, "someone else has written");
    assert_eq!(west.contents(BUCKET).await["film"].0, 1);
}

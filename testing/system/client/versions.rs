//! Kept versions, sets, undo and locks.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use keelhaul_client::{
    Client, Condition, CopyOptions, ErrorKind, GetOptions, Key, SetOptions, TAGS_ATTRIBUTE,
    UndoOptions, UndoOutcome, UndoTo, Undone, VersionOptions, Versioning,
};
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::{Cluster, MIB, random_bytes};

pub(crate) async fn keeping(farm: Farm) -> Farm {
    farm.client.set_versioning(BUCKET, |it| it.keep_ms = Versioning::FOREVER).await.unwrap();
    farm
}

pub(crate) async fn read_version(farm: &Farm, name: &str, id: u64) -> Result<Bytes, ErrorKind> {
    farm.read_with(name, GetOptions { version_id: Some(id), ..GetOptions::default() }).await
}

/// A time that is after every earlier write, and before every later one.
pub(crate) async fn moment() -> UndoTo {
    let time_ms = keelhaul_model::now_ms();
    tokio::time::sleep(Duration::from_millis(2)).await;
    UndoTo::Time(time_ms)
}

pub(crate) fn under(prefix: &str, to: UndoTo) -> UndoOptions {
    UndoOptions { name: prefix.into(), recursive: true, to, dry_run: false }
}

pub(crate) async fn undo(client: &Client, options: UndoOptions) -> Vec<UndoOutcome> {
    let mut steps: Vec<Undone> = client.undo(BUCKET, options).try_collect().await.unwrap();
    steps.sort_by(|a, b| a.name.cmp(&b.name));
    steps.iter().map(|step| step.outcome).collect()
}

pub(crate) fn with_attribute(name: &str, value: &str) -> SetOptions {
    SetOptions { attributes: [(name.into(), value.into())].into(), ..SetOptions::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_137_an_undo_puts_a_prefix_back_deletes_nothing_and_can_be_repeated() {
    use UndoOutcome::{Restored, Unchanged, WouldRestore};
    let (farm, old, new) = (Farm::single().await, Bytes::from("old"), Bytes::from("new"));
    for name in ["show/deleted", "show/replaced", "show/same", "other"] {
        farm.put(name, &old).await;
    }
    let refused = farm.client.undo(BUCKET, under("", moment().await)).try_collect::<Vec<_>>().await;
    assert_eq!(refused.unwrap_err().kind(), ErrorKind::Invalid);
    let (farm, then) = (keeping(farm).await, moment().await);
    farm.client.delete(BUCKET, "show/deleted", Default::default()).await.unwrap();
    for name in ["show/replaced", "show/newer", "other"] {
        farm.put(name, &new).await;
    }

    let dry_run = UndoOptions { dry_run: true, ..under("show/", then) };
    assert_eq!(undo(&farm.client, dry_run).await, [WouldRestore, WouldRestore, Unchanged]);
    assert_eq!(farm.read("show/deleted").await, Err(ErrorKind::NotFound));
    assert_eq!(
        undo(&farm.client, under("show/", then)).await,
        [Restored(3), Restored(3), Unchanged]
    );
    assert_eq!(undo(&farm.client, under("show/", then)).await, [Unchanged; 3]);
    for (name, body) in
        [("show/deleted", &old), ("show/replaced", &old), ("show/newer", &new), ("other", &new)]
    {
        farm.assert_holds(name, body).await;
    }

    let redo = UndoOptions { recursive: false, ..under("show/replaced", UndoTo::Version(2)) };
    assert_eq!(undo(&farm.client, redo.clone()).await, [Restored(4)]);
    farm.assert_holds("show/replaced", &new).await;
    let missing = farm.client.undo(BUCKET, UndoOptions { to: UndoTo::Version(9), ..redo });
    assert_eq!(missing.try_collect::<Vec<_>>().await.unwrap_err().kind(), ErrorKind::VersionGone);
}

#[tokio::test(flavor = "multi_thread")]
async fn v_d_an_undo_never_overwrites_a_write_that_is_made_meanwhile() {
    let farm = &keeping(Farm::single().await).await;
    // More than an undo has in flight.
    let names = futures::stream::iter((0..400).map(|number| format!("{number:03}")));
    let put_all = async |body: &'static str| {
        let put = async |name: String| _ = farm.put(&name, &body.into()).await;
        names.clone().for_each_concurrent(64, put).await;
    };
    put_all("old").await;
    let then = moment().await;
    put_all("mistake").await;

    let mut undo = farm.client.undo(BUCKET, under("", then)).boxed();
    undo.try_next().await.unwrap();
    let other = farm.client_with(&farm.token(&["--grant=all:*"]));
    other.put(BUCKET, "399", Bytes::from("meanwhile"), Default::default()).await.unwrap();
    let mut rest: Vec<Undone> = undo.try_collect().await.unwrap();
    rest.retain(|step| !matches!(step.outcome, UndoOutcome::Restored(_)));
    assert_eq!(
        Vec::from_iter(rest.iter().map(|it| (&*it.name, it.outcome))),
        [("399", UndoOutcome::Changed)]
    );
    farm.assert_holds("399", b"meanwhile").await;
    farm.assert_holds("398", b"old").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn v_d_an_undo_spares_a_write_that_comes_before_its_first_page() {
    let farm = &keeping(Farm::single().await).await;
    farm.put("a", &"old".into()).await;
    let then = moment().await;
    farm.put("a", &"mistake".into()).await;
    let undo = farm.client.undo(BUCKET, under("", then));
    // It can date its start only to within a page's round trip.
    tokio::time::sleep(Duration::from_secs(3)).await;
    farm.put("a", &"meanwhile".into()).await;
    let steps: Vec<Undone> = undo.try_collect().await.unwrap();
    assert_eq!(steps[0].outcome, UndoOutcome::Changed);
    farm.assert_holds("a", b"meanwhile").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_134_a_set_changes_only_what_it_is_given_and_takes_effect_once() {
    let (farm, body) = (Farm::single().await, random_bytes(1, MIB));
    let (client, written) = (&farm.client, farm.put("a", &body).await);
    let set = async |options| client.set(BUCKET, "a", options).await.map_err(|it| it.kind());
    let first = SetOptions {
        key: Some(Key::new("k")),
        content_type: Some("video/mp4".into()),
        ..with_attribute("x", "1")
    };
    let answer = set(first.clone()).await.unwrap();
    assert_eq!((answer.version, answer.checksum), (2, written.checksum));
    set(with_attribute("y", &"y".repeat(3000))).await.unwrap();
    assert_eq!(set(with_attribute("z", &"z".repeat(3000))).await, Err(ErrorKind::Invalid));
    let last = set(SetOptions { remove_attributes: vec!["y".into()], ..with_attribute("z", "3") })
        .await
        .unwrap();
    assert_eq!(set(first).await, Ok(answer));
    let stale =
        SetOptions { condition: Some(Condition::Version(2)), ..with_attribute("x", "stale") };
    assert_eq!(set(stale).await, Err(ErrorKind::ConditionFailed));
    assert_eq!(
        set(SetOptions { in_place: true, ..with_attribute("x", "2") }).await,
        Err(ErrorKind::Invalid)
    );
    let tagged =
        set(SetOptions { in_place: true, ..with_attribute(TAGS_ATTRIBUTE, "t") }).await.unwrap();
    assert_eq!((tagged.version, tagged.id(), tagged.modified_ms), (5, 4, last.modified_ms));

    let metadata = client.head(BUCKET, "a", None).await.unwrap().metadata.unwrap();
    assert_eq!(metadata.content_type, "video/mp4");
    assert_eq!(
        Vec::from_iter(metadata.attributes.iter()),
        [(TAGS_ATTRIBUTE, "t"), ("x", "1"), ("z", "3")]
    );
    // A download that began before the sets can go on, though the bucket keeps no versions.
    assert!(
        farm.read_with("a", GetOptions { version: Some(1), ..GetOptions::default() }).await
            == Ok(body)
    );
    assert_eq!(read_version(&farm, "a", 1).await, Err(ErrorKind::VersionGone));
    assert_eq!(
        client.set(BUCKET, "b", SetOptions::default()).await.unwrap_err().kind(),
        ErrorKind::NotFound
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn v_b_chunks_that_versions_share_are_stored_once_and_go_with_the_last_of_them() {
    let builder = Cluster::builder().storage(3).catalog_shards(1);
    let cluster = builder.set("keeper.grace=1s").set("keeper.abandon_after=2s").start();
    let (farm, body) = (keeping(Farm::on(cluster, |_| {}).await).await, random_bytes(1, 100_000));
    let client = &farm.client;
    // A name that is removed after the others shows when the keeper has dealt with their notes.
    let await_chunks = async |count: u64| {
        let last = farm.put("last", &body).await.version;
        client.remove_version(BUCKET, "last", last, None).await.unwrap();
        let pinned =
            || farm.read_with("last", GetOptions { version: Some(last), ..GetOptions::default() });
        keelhaul_lab::eventually("it is collected", async || {
            pinned().await == Err(ErrorKind::VersionGone)
        })
        .await;
        farm.cluster.wait_status("so many chunks are left", |it| {
            it["healthy"] == true && it["chunks"] == count
        });
    };
    farm.put("a", &body).await;
    client.copy(BUCKET, "a", BUCKET, "a", CopyOptions::default()).await.unwrap();
    let marker =
        client.delete_and_describe(BUCKET, "a", Default::default()).await.unwrap().marker.unwrap();
    assert_eq!(read_version(&farm, "a", marker.version).await, Err(ErrorKind::NotFound));
    client
        .copy(
            BUCKET,
            "a",
            BUCKET,
            "b",
            CopyOptions { source_version_id: Some(1), ..CopyOptions::default() },
        )
        .await
        .unwrap();
    await_chunks(2).await;
    farm.assert_holds("b", &body).await;

    for name in ["a", "b"] {
        client.remove_version(BUCKET, name, 1, None).await.unwrap();
    }
    assert!(client.remove_version(BUCKET, "a", marker.version, None).await.unwrap().was_marker);
    await_chunks(1).await;
    farm.assert_holds("a", &body).await;
    assert_eq!(client.head_version(BUCKET, "a", 2, None).await.unwrap().version, 4);

    client.remove_version(BUCKET, "a", 2, None).await.unwrap();
    await_chunks(0).await;
    assert_eq!(client.list_versions(BUCKET, VersionOptions::default()).count().await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn v_c_the_right_to_delete_removes_no_version_and_under_a_lock_no_token_does() {
    let farm = keeping(Farm::single().await).await;
    for body in ["old", "new"] {
        farm.put("a", &body.into()).await;
    }
    let refusals = async |client: &Client| {
        let results = [
            client.remove_version(BUCKET, "a", 1, None).await.map(drop),
            client.remove_version(BUCKET, "a", 2, None).await.map(drop),
            client.set_versioning(BUCKET, |it| it.keep_ms = 1).await,
            client.set_versioning(BUCKET, |it| it.locked = false).await,
            client.set_versioning(BUCKET, |it| it.suspended = true).await,
        ];
        assert_eq!(results.map(|it| it.unwrap_err().kind()), [ErrorKind::Forbidden; 5]);
    };
    refusals(&farm.client_with(&farm.token(&["--grant=read,write,delete,list:*"]))).await;
    farm.client.set_versioning(BUCKET, |it| it.locked = true).await.unwrap();
    refusals(&farm.client).await;
    farm.client.delete(BUCKET, "a", Default::default()).await.unwrap();
    refusals(&farm.client).await;
    assert_eq!(
        farm.client.delete_bucket(BUCKET).await.unwrap_err().kind(),
        ErrorKind::BucketNotEmpty
    );
    assert_eq!(read_version(&farm, "a", 1).await.unwrap(), "old");
}

#[tokio::test(flavor = "multi_thread")]
async fn v_d_an_undo_is_refused_while_what_it_replaces_would_not_be_kept() {
    let farm = keeping(Farm::single().await).await;
    farm.put("a", &"old".into()).await;
    let then = moment().await;
    farm.client.set_versioning(BUCKET, |it| it.suspended = true).await.unwrap();
    farm.put("a", &"new".into()).await;
    let refused = farm.client.undo(BUCKET, under("", then)).try_collect::<Vec<_>>().await;
    assert_eq!(refused.unwrap_err().kind(), ErrorKind::Invalid);
    farm.assert_holds("a", b"new").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_131_a_version_that_is_current_again_answers_only_to_its_own_numbers() {
    let farm = keeping(Farm::single().await).await;
    let remove = async |id| farm.client.remove_version(BUCKET, "a", id, None).await.unwrap().found;
    farm.put("a", &"old".into()).await;
    farm.client.delete(BUCKET, "a", Default::default()).await.unwrap();
    assert!(remove(2).await);
    let tag = SetOptions { in_place: true, ..with_attribute(TAGS_ATTRIBUTE, "t") };
    assert_eq!(farm.client.set(BUCKET, "a", tag).await.unwrap().version, 4);
    assert_eq!(read_version(&farm, "a", 2).await, Err(ErrorKind::VersionGone));
    // Not the row that it left among the kept ones, which has the number 3 and no tags.
    assert_eq!(farm.client.head_version(BUCKET, "a", 3, None).await.unwrap().version, 4);
    assert_eq!((remove(2).await, remove(4).await), (false, true));
}

/// A slow commit leaves the same doubt as a wrong clock.
#[test]
fn o_137_a_doubtful_date_stops_an_undo_only_where_it_decides() {
    keelhaul_lab::Lab::run(Cluster::builder().gateways(1).storage(3).catalog_shards(1), |lab| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let right = keelhaul_lab::farm::client_at(lab, "gateway-0");
            let skew_shard = |ms| lab.names("catalog").iter().for_each(|it| lab.skew_clock(it, ms));
            right.create_bucket(BUCKET).await.unwrap();
            right.set_versioning(BUCKET, |it| it.keep_ms = Versioning::FOREVER).await.unwrap();
            let put = async |client: &Client, name| {
                client.put(BUCKET, name, Bytes::new(), Default::default()).await.unwrap()
            };
            put(&right, "film").await;
            let then = moment().await;
            skew_shard(-120_000);
            put(&right, "log").await;
            skew_shard(0);
            put(&right, "film").await;
            assert!(matches!(undo(&right, under("", then)).await[..], [UndoOutcome::Restored(_)]));
            put(&right, "log").await;
            let refused = right.undo(BUCKET, under("", then)).try_collect::<Vec<_>>().await;
            assert_eq!(refused.unwrap_err().kind(), ErrorKind::Invalid);
        });
    });
}

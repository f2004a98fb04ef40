//! Versions, conditions and replays.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::{Body, Error, Purged, Refusal, Retention, Source, WriteKey, WriteRequest};
use keelhaul_model::Version;
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{IdempotencyKey, Metadata};

use crate::harness::{BUCKET, Counts, Gateway, World, key, new_key, request};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_object_reads_back_as_it_was_committed() {
    let world = World::start().await;
    let (a, b) = (world.gateway(), world.gateway());
    let name = "\0odd\u{1}/名前";
    let attributes = [("codec".into(), "av1".into())].into();
    let metadata = Some(Metadata { content_type: "video/mp4".into(), attributes });
    let upload = a.upload(name, key("k"), "two").await.with("chunks");
    let body = Body {
        copied_from: 0,
        sum: upload.sum,
        layout: upload.layout.clone(),
        metadata: metadata.clone(),
        tag: None,
    };

    let short = Body { layout: Default::default(), ..body.clone() };
    assert!(matches!(upload.write.commit(short).await, Err(Error::Invalid(_))));
    assert_eq!(b.version(name).await, None);

    let written = upload.write.commit(body).await.unwrap();
    let object = b.objects().get(BUCKET, name).await.unwrap().unwrap();
    assert_eq!((written.size, written.checksum), (9, upload.sum.checksum));
    assert_eq!((object.info.version, object.info.metadata), (written.version, metadata));
    assert_eq!(object.layout, upload.layout);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fresh_upload_is_one_commit_of_one_key_and_a_get_is_one_read() {
    let world = World::start().await;
    let gateway = world.gateway();
    let names: Vec<_> = (0..20).map(|n| n.to_string()).collect();
    join_all(names.iter().map(|name| gateway.version(name))).await;
    let rows =
        async |from, to| world.rows(0, from..to).await.len() + world.rows(1, from..to).await.len();
    let keys = || rows(0, b'z');
    gateway.tap.counts();
    for name in &names {
        let before = keys().await;
        gateway.put(name, new_key(), "bytes").await.unwrap();
        assert_eq!(gateway.tap.counts(), Counts { commits: 1, ..Counts::default() });
        assert_eq!(keys().await, before + 1);
        assert_eq!(gateway.version(name).await, Some(1));
        assert_eq!(gateway.tap.counts(), Counts { reads: 1, ..Counts::default() });
    }
    assert_eq!(rows(b'z', 0x80).await, 4, "each range has one tally, which is listed once");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_small_objects_record_is_small() {
    let world = World::start().await;
    let name = "jobs/000123/1080p/segment-00000001.ts";
    world.gateway().put(name, new_key(), &"x".repeat(4096)).await.unwrap();
    let mut sizes = Vec::new();
    for shard in 0..2 {
        let rows = world.rows(shard, b'o'..b'p').await;
        sizes.extend(rows.iter().map(|(key, value)| (key.len() - name.len(), value.len())));
    }
    assert!(sizes[0].0 + sizes[0].1 <= 120, "{sizes:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_overwrite_a_failed_condition_and_a_delete_are_each_one_commit_and_no_read() {
    let world = World::start().await;
    let (gateway, other) = (world.gateway(), world.gateway());
    gateway.put("playlist", new_key(), "old").await.unwrap();
    other.put("playlist", new_key(), "unseen").await.unwrap();
    gateway.tap.counts();
    assert_eq!(gateway.put("playlist", new_key(), "new").await.unwrap().version, 3);
    gateway.put_if("playlist", new_key(), Test::Version(1)).await.unwrap_err();
    assert_eq!(gateway.remove("playlist", new_key()).await, Ok(Some(3)));
    assert_eq!(gateway.tap.counts(), Counts { commits: 3, ..Counts::default() });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_b_conditions_hold_among_many_writers() {
    let world = World::start().await;
    let gateways = [(); 12].map(|()| world.gateway());
    gateways[0].put("hot", new_key(), "first").await.unwrap();
    let count = async |gateway: &Gateway| {
        let mut versions = Vec::new();
        for _ in 0..10 {
            let seen = gateway.put("hot", new_key(), "plain").await.unwrap().version;
            versions.push(seen);
            match gateway.put_if("hot", new_key(), Test::Version(seen)).await {
                Ok(written) => {
                    assert_eq!(written.version, seen + 1);
                    versions.push(written.version);
                }
                Err(error) => assert_eq!(error, Error::ConditionFailed),
            }
        }
        versions
    };
    let mut versions = join_all(gateways.iter().map(count)).await.concat();
    versions.sort_unstable();
    let last = gateways[0].version("hot").await.unwrap();
    assert_eq!(versions, Vec::from_iter(2..=last));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conditions_decide_at_the_commit() {
    let world = World::start().await;
    let gateway = world.gateway();
    let cases = [
        (Test::Present(true), None),
        (Test::Version(0), None),
        (Test::Absent(true), Some(1)),
        (Test::Absent(true), None),
        (Test::Version(2), None),
        (Test::Version(1), Some(2)),
        (Test::NotVersion(2), None),
        (Test::NotVersion(1), Some(3)),
        (Test::Present(true), Some(4)),
    ];
    for (test, version) in cases {
        let result = gateway.put_if("a", new_key(), test).await.map(|written| written.version);
        let exists = gateway.version("a").await.is_some();
        let failure = if exists { Error::ConditionFailed } else { Error::NothingToTest };
        assert_eq!(result, version.ok_or(failure), "{test:?}");
    }
    let racers =
        (0..8).map(|_| async { world.gateway().put_if("a", new_key(), Test::Version(4)).await });
    assert_eq!(join_all(racers).await.iter().flatten().count(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hot_name_gets_every_version_once() {
    let world = World::start().await;
    let gateways = [(); 4].map(|()| world.gateway());
    let puts = gateways.iter().cycle().take(400).map(|it| it.put("hot", new_key(), "bytes"));
    let mut versions: Vec<_> =
        join_all(puts).await.into_iter().map(|w| w.unwrap().version).collect();
    versions.sort_unstable();
    assert_eq!(versions, Vec::from_iter(1..=400));
    assert_eq!(gateways[0].notes().await.len(), 399);
    let commits: usize = gateways.iter().map(|gateway| gateway.tap.counts().commits).sum();
    assert_eq!(commits, 400, "no write is tried twice");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refused_copy_stays_refused() {
    let world = World::start().await;
    let gateway = world.gateway();
    let copy = |key| {
        let source = Some(Source {
            bucket: "media",
            name: "source",
            version_id: None,
            condition: None,
            purpose: None,
            alias: 0,
        });
        gateway.start(WriteRequest { source, ..request("copy", key) })
    };
    let refused = copy(key("a")).await.write.refuse(Refusal::SourceNotFound).await;
    assert_eq!(refused, Err(Error::SourceNotFound));
    assert_eq!(copy(key("a")).await.write.lookup().await, Err(Error::SourceNotFound));
    assert_eq!(copy(key("a")).await.with("now there").finish().await, Err(Error::SourceNotFound));

    // A client takes a refusal to settle an attempt in doubt, so that attempt must meet it too (P2.e).
    for (id, refusal, error) in [
        ("c", Refusal::SourceNotFound, Error::SourceNotFound),
        ("d", Refusal::ConditionFailed, Error::ConditionFailed),
    ] {
        let late = copy(key(id)).await.with("read before the source changed");
        assert_eq!(copy(key(id)).await.write.refuse(refusal).await, Err(error.clone()));
        assert_eq!(late.finish().await, Err(error));
    }

    let first = copy(key("b")).await.with("source then").finish().await.unwrap();
    assert_eq!(copy(key("b")).await.write.lookup().await, Ok(Some(first)));
    assert_eq!(copy(key("b")).await.with("source now").finish().await, Ok(first));
    assert_eq!(copy(key("b")).await.write.refuse(Refusal::SourceNotFound).await, Ok(first));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_e_a_paused_gateway_cannot_commit_what_was_reported_failed() {
    let world = World::start().await;
    let (sleeper, other) = (world.gateway(), world.gateway());
    let mut pause = sleeper.tap.pause_after(0);
    let slow = tokio::spawn(async move { sleeper.put_if("a", key("k"), Test::Absent(true)).await });
    pause.reached().await;

    other.put("a", new_key(), "in the way").await.unwrap();
    assert_eq!(other.put_if("a", key("k"), Test::Absent(true)).await, Err(Error::ConditionFailed));
    other.remove("a", new_key()).await.unwrap();
    pause.wake();
    assert_eq!(slow.await.unwrap(), Err(Error::ConditionFailed));
    assert_eq!(other.version("a").await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_a_a_replayed_put_leaves_the_newer_object() {
    let world = World::start().await;
    let (a, b) = (world.gateway(), world.gateway());
    let first = a.put("a", key("first"), "A").await.unwrap();
    assert_eq!(b.put("a", key("first"), "A").await, Ok(first));
    let second = a.put("a", key("second"), "B").await.unwrap();
    assert_eq!(b.put("a", key("first"), "A").await, Ok(first));
    assert_eq!(b.version("a").await, Some(second.version));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_b_replays_around_a_delete_change_nothing() {
    let world = World::start().await;
    let gateway = world.gateway();
    assert_eq!(gateway.remove("a", key("of nothing")).await, Ok(None));
    let first = gateway.put("a", key("A"), "A").await.unwrap();
    assert_eq!(gateway.remove("a", key("delete")).await, Ok(Some(first.version)));
    assert_eq!(gateway.put("a", key("A"), "A").await, Ok(first));
    assert_eq!(gateway.version("a").await, None);

    let second = gateway.put("a", key("B"), "B").await.unwrap();
    assert!(second.version > first.version);
    assert_eq!(gateway.remove("a", key("delete")).await, Ok(Some(first.version)));
    assert_eq!(gateway.remove("a", key("of nothing")).await, Ok(None));
    assert_eq!(gateway.version("a").await, Some(second.version));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_c_racing_attempts_report_one_result() {
    let world = World::start().await;
    let gateways = [(); 3].map(|()| world.gateway());
    for version in 1..=20 {
        let key = new_key();
        let attempts = gateways.iter().cycle().take(6).map(|it| it.put("a", key, "bytes"));
        let results = join_all(attempts).await;
        assert!(results.iter().all(|result| *result == results[0]), "{results:?}");
        assert_eq!(results[0].as_ref().unwrap().version, version);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_e_a_commit_whose_answer_is_lost_is_found_by_its_receipt() {
    let world = World::start().await;
    let gateway = world.gateway();
    gateway.tap.lose_next_answer();
    assert_eq!(gateway.put_if("a", new_key(), Test::Absent(true)).await.unwrap().version, 1);
    gateway.tap.lose_next_answer();
    assert_eq!(gateway.remove("a", new_key()).await, Ok(Some(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_f_a_key_vouches_only_for_its_own_request() {
    let world = World::start().await;
    let gateway = world.gateway();
    let reused = Err(Error::KeyReused);
    // First with the receipt in the object's record, then with it on its own.
    for _ in 0..2 {
        gateway.put("a", key("k"), "if").await.unwrap();
        assert_eq!(gateway.put("a", key("k"), "fi").await, reused);
        assert_eq!(gateway.put_if("a", key("k"), Test::Absent(true)).await, reused);
        assert_eq!(gateway.remove("a", key("k")).await, Err(Error::KeyReused));
        let typed = Metadata { content_type: "text/plain".into(), ..Metadata::default() };
        let typed = WriteRequest { metadata: Some(&typed), ..request("a", key("k")) };
        assert_eq!(gateway.start(typed).await.with("if").finish().await, reused);
        gateway.put("a", new_key(), "next").await.unwrap();
    }
    assert_eq!(gateway.put("another name", key("k"), "other").await.unwrap().size, 5);
    let theirs = WriteKey::new(
        &["other"],
        &IdempotencyKey { id: "k".into(), issued_ms: 0, ..Default::default() },
    );
    assert_eq!(gateway.put("a", theirs.unwrap(), "if").await.unwrap().version, 4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_an_expired_key_is_refused_not_applied_again() {
    let world = World::start().await;
    let gateway = world.gateway();
    let (put, delete, live) = (new_key(), new_key(), new_key());
    let kept = gateway.put("kept", live, "bytes").await.unwrap();
    gateway.put("a", put, "bytes").await.unwrap();
    gateway.remove("a", delete).await.unwrap();
    let an_hour = Duration::from_secs(3600);
    let purged = gateway.purge(Retention { brief: an_hour, lasting: an_hour }).await;
    assert_eq!(purged, Ok(Purged { brief: 3, lasting: 1, ..Purged::default() }));

    // The bucket's receipt is the third.
    assert_eq!(world.gateway().purge_all().await.receipts, 3);
    assert_eq!(gateway.put("a", put, "bytes").await, Err(Error::KeyExpired));
    gateway.put("a", new_key(), "later").await.unwrap();
    assert_eq!(gateway.remove("a", delete).await, Err(Error::KeyExpired));
    assert_eq!(gateway.put("kept", live, "bytes").await, Ok(kept));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_c_versions_never_repeat_even_for_a_paused_gateway() {
    let world = World::start().await;
    let (sleeper, other) = (world.gateway(), world.gateway());
    let mut pause = sleeper.tap.pause_after(0);
    // Its clock is ahead, so the horizon will not stop it: only the floor can.
    let mut ahead = request("a", key("slow"));
    ahead.upload.started_ms += 600_000;
    let slow = tokio::spawn(sleeper.start(ahead).await.with("bytes").finish());
    pause.reached().await;

    assert_eq!(other.put("a", new_key(), "bytes").await.unwrap().version, 1);
    other.remove("a", new_key()).await.unwrap();
    assert_eq!(other.purge_all().await.tombstones, 1);
    pause.wake();
    assert_eq!(slow.await.unwrap().unwrap().version, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_d_a_replaced_version_is_readable_until_collected() {
    let world = World::start().await;
    let gateway = world.gateway();
    gateway.put("a", new_key(), "first").await.unwrap();
    let first = gateway.objects().get_version(BUCKET, "a", Version(1)).await.unwrap();
    gateway.put("a", new_key(), "second").await.unwrap();
    gateway.remove("a", new_key()).await.unwrap();
    assert_eq!(gateway.objects().get_version(BUCKET, "a", Version(1)).await, Ok(first));
    assert_eq!(
        gateway.objects().get_version(BUCKET, "a", Version(3)).await,
        Err(Error::VersionGone)
    );

    let notes = gateway.notes().await;
    assert_eq!(
        notes.iter().map(|note| note.version).collect::<Vec<_>>(),
        [1, 2].map(|it| Some(Version(it)))
    );
    gateway.collector().remove_notes(&notes[..1]).await.unwrap();
    assert_eq!(
        gateway.objects().get_version(BUCKET, "a", Version(1)).await,
        Err(Error::VersionGone)
    );
    assert_eq!(gateway.objects().get_version(BUCKET, "a", Version(2)).await.unwrap().info.size, 6);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_a_chosen_key_outlives_every_purge_and_a_restore_unless_it_is_to_be_forgotten() {
    let world = World::start().await;
    let gateway = world.gateway();
    let none = Retention { brief: Duration::ZERO, lasting: Duration::ZERO };
    let mut passing = key("passing");
    passing.passing = true;
    let put = gateway.put("a", key("put"), "first").await.unwrap();
    gateway.remove("b", passing).await.unwrap();
    // The put's receipt is still in its object, and is now behind any horizon.
    gateway.remove("b", key("other")).await.unwrap();
    gateway.purge(none).await.unwrap();
    let deleted = gateway.remove("a", key("delete")).await;
    let later = gateway.put("a", new_key(), "later").await.unwrap();
    gateway.put("b", new_key(), "later").await.unwrap();
    gateway.purge(none).await.unwrap();
    assert_eq!(gateway.put("a", key("put"), "first").await, Ok(put));
    assert_eq!(gateway.remove("a", key("delete")).await, deleted);
    assert_eq!(gateway.version("a").await, Some(later.version));
    assert!(gateway.remove("b", passing).await.unwrap().is_some());

    let (mut backup, empty) = (Vec::new(), World::empty());
    gateway.back_up(&mut backup).await.unwrap();
    let restored = empty.restore(backup).await.0;
    assert_eq!(restored.remove("a", key("delete")).await, deleted);
    assert!(restored.version("a").await.is_some());

    gateway.purge_forgetting(none, Some(Duration::ZERO)).await.unwrap();
    assert_eq!(gateway.remove("a", key("delete")).await, Ok(Some(later.version)));
}

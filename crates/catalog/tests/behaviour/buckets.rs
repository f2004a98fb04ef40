//! Making and deleting buckets, with stale caches, races and crashes.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::{BucketName, Catalog, Error, WriteKey};
use keelhaul_model::limits::{FIRST_QUESTION, MAX_BUCKET_NAMES, SECOND_QUESTION};
use keelhaul_model::object::{IdempotencyKey, List};

use crate::harness::{BUCKET, Shards, World, key, new_key, request};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn buckets_belong_to_tenants() {
    let world = World::start().await;
    let gateway = world.gateway();
    for (tenant, name) in [("farm", "logs"), ("farm", "logs2"), ("farmer", "media")] {
        gateway.buckets().create(BucketName { tenant, name }, new_key()).await.unwrap();
    }
    let names = async |after| {
        let page = gateway.buckets().list("farm", after).await.unwrap();
        page.buckets.into_iter().map(|bucket| bucket.name).collect::<Vec<_>>()
    };
    assert_eq!(names("").await, ["logs", "logs2", "media"]);
    assert_eq!(names("logs").await, ["logs2", "media"]);

    gateway.put("a", new_key(), "bytes").await.unwrap();
    assert_eq!(
        gateway.objects().get(BucketName { tenant: "farmer", ..BUCKET }, "a").await,
        Ok(None)
    );
    let missing = gateway.objects().get(BucketName { tenant: "nobody", ..BUCKET }, "a").await;
    assert_eq!(missing, Err(Error::BucketNotFound));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_b_bucket_replays_change_nothing() {
    let world = World::start().await;
    let gateway = world.gateway();
    let made = gateway.buckets().create(BUCKET, key("first")).await.unwrap();
    assert_eq!(gateway.buckets().create(BUCKET, key("second")).await, Err(Error::BucketExists));
    gateway.put("a", new_key(), "bytes").await.unwrap();
    assert_eq!(gateway.buckets().delete(BUCKET, key("early")).await, Err(Error::BucketNotEmpty));
    gateway.remove("a", new_key()).await.unwrap();
    assert_eq!(gateway.buckets().delete(BUCKET, key("early")).await, Err(Error::BucketNotEmpty));
    assert_eq!(gateway.buckets().delete(BUCKET, key("delete")).await, Ok(()));

    assert_eq!(gateway.buckets().create(BUCKET, key("first")).await, Ok(made));
    assert_eq!(gateway.buckets().delete(BUCKET, new_key()).await, Err(Error::BucketNotFound));
    gateway.buckets().create(BUCKET, key("third")).await.unwrap();
    assert_eq!(gateway.buckets().delete(BUCKET, key("delete")).await, Ok(()));
    assert_eq!(gateway.objects().get(BUCKET, "a").await, Ok(None));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_e_receipts_and_versions_outlive_their_bucket() {
    let world = World::start().await;
    let gateway = world.gateway();
    let (put, delete) = (new_key(), new_key());
    let first = gateway.put("a", put, "old").await.unwrap();
    assert_eq!(gateway.remove("a", delete).await, Ok(Some(1)));
    for _ in 0..2 {
        gateway.buckets().delete(BUCKET, new_key()).await.unwrap();
        gateway.buckets().create(BUCKET, new_key()).await.unwrap();
        assert_eq!(gateway.put("a", put, "old").await, Ok(first));
        assert_eq!(gateway.version("a").await, None);
    }
    assert_eq!(gateway.put("a", new_key(), "new").await.unwrap().version, 2);
    assert_eq!(gateway.remove("a", delete).await, Ok(Some(1)));
    assert_eq!(gateway.version("a").await, Some(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_h_a_stale_bucket_cache_never_gives_a_wrong_answer() {
    let world = World::start().await;
    let stale = [(); 6].map(|()| world.gateway());
    for gateway in &stale {
        assert_eq!(gateway.version("a").await, None);
    }
    let admin = world.gateway();
    admin.buckets().delete(BUCKET, new_key()).await.unwrap();
    assert_eq!(stale[0].objects().get(BUCKET, "a").await, Err(Error::BucketNotFound));
    assert_eq!(stale[1].put("a", new_key(), "bytes").await, Err(Error::BucketNotFound));

    admin.buckets().create(BUCKET, new_key()).await.unwrap();
    admin.put("a", new_key(), "bytes").await.unwrap();
    assert_eq!(stale[2].version("a").await, Some(1));
    let all = List { bucket: BUCKET.name.into(), ..List::default() };
    assert_eq!(stale[3].objects().list(BUCKET.tenant, &all).await.unwrap().entries.len(), 1);
    assert_eq!(stale[4].put("a", key("k"), "bytes").await.unwrap().version, 2);
    assert_eq!(stale[5].remove("a", new_key()).await, Ok(Some(2)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_a_bucket_is_never_deleted_from_under_a_saved_object() {
    let world = World::start().await;
    let (writer, admin) = (world.gateway(), world.gateway());
    // The put is later after it has won and sooner after it has lost, so the race stays close.
    let (mut saved, mut deleted, mut delay) = (0, 0, std::time::Duration::ZERO);
    while saved + deleted < 20 || saved.min(deleted) < 3 {
        assert!(saved + deleted < 200, "{saved} puts won, and {deleted} deletes");
        let name = (saved + deleted).to_string();
        let upload = writer.upload(&name, new_key(), "bytes").await;
        let put = async {
            tokio::time::sleep(delay).await;
            upload.finish().await
        };
        match tokio::join!(put, admin.buckets().delete(BUCKET, new_key())) {
            (Ok(_), Err(Error::BucketNotEmpty)) => {
                (saved, delay) = (saved + 1, delay * 3 / 2 + std::time::Duration::from_micros(500));
                assert_eq!(writer.remove(&name, new_key()).await, Ok(Some(1)));
            }
            (Err(Error::BucketNotFound), Ok(())) => {
                (deleted, delay) = (deleted + 1, delay / 2);
                admin.buckets().create(BUCKET, new_key()).await.unwrap();
            }
            outcomes => panic!("{outcomes:?}"),
        }
    }
}

/// The commits are: look for a receipt, mark, close one range, close the other, remove.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_a_delete_may_stop_at_any_step_and_wake_later() {
    let world = World::start().await;
    for (step, name) in (0..5).flat_map(|step| ["a", "b", "c", "d"].map(|name| (step, name))) {
        let (sleeper, other) = (world.gateway(), world.gateway());
        let mut pause = sleeper.tap.pause_after(step);
        let delete = tokio::spawn(async move { sleeper.buckets().delete(BUCKET, new_key()).await });
        pause.reached().await;

        let put = other.put(name, new_key(), "bytes").await;
        if put.is_err() {
            assert_eq!(put, Err(Error::BucketNotFound));
            other.buckets().create(BUCKET, new_key()).await.unwrap();
        }
        pause.wake();
        assert_eq!(
            delete.await.unwrap(),
            put.as_ref().map_or(Ok(()), |_| Err(Error::BucketNotEmpty))
        );
        assert_eq!(other.remove(name, new_key()).await.unwrap().is_some(), put.is_ok());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_a_late_closure_does_not_block_a_bucket_that_survived() {
    let world = World::start().await;
    let (sleeper, other) = (world.gateway(), world.gateway());
    let [mut first, mut second] = [2, 0].map(|commits| sleeper.tap.pause_after(commits));
    // It will learn that its delete has failed, and die before it can lift its closures.
    let deaths = [1, 0].map(|commits| sleeper.tap.pause_after(commits));
    tokio::spawn(async move { sleeper.buckets().delete(BUCKET, new_key()).await });
    tokio::join!(first.reached(), second.reached());

    other.put("a", new_key(), "bytes").await.unwrap();
    assert_eq!(other.buckets().delete(BUCKET, new_key()).await, Err(Error::BucketNotEmpty));
    first.wake();
    second.wake();
    for mut death in deaths {
        death.reached().await;
    }
    assert_eq!(other.version("a").await, Some(1));
    for name in 0..10 {
        other.put(&name.to_string(), new_key(), "bytes").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_e_a_delete_in_doubt_stays_unknown_when_its_bucket_goes() {
    let world = World::start().await;
    let (gateway, admin) = (world.gateway(), world.gateway());
    gateway.tap.lose_next_commit();
    let mut second_try = gateway.tap.pause_after(0);
    let delete = tokio::spawn(async move { gateway.remove("a", new_key()).await });
    second_try.reached().await;
    admin.buckets().delete(BUCKET, new_key()).await.unwrap();
    second_try.wake();
    let outcome = delete.await.unwrap();
    assert!(matches!(&outcome, Err(Error::Unknown(why)) if why.contains("bucket")), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_e_a_gateway_that_never_knew_a_deleted_bucket_replays_its_writes() {
    let world = World::start().await;
    let (gateway, [put, delete, begin, abort]) = (world.gateway(), [(); 4].map(|()| new_key()));
    let saved = gateway.put("a", put, "bytes").await;
    let removed = gateway.remove("a", delete).await;
    let id = crate::multipart::create_as(&gateway, "a", begin, false).await.unwrap();
    gateway.multiparts().abort(crate::multipart::named(&id), abort).await.unwrap();
    gateway.buckets().delete(BUCKET, new_key()).await.unwrap();

    let other = world.gateway();
    assert_eq!(other.remove("a", delete).await, removed);
    assert_eq!(other.put("a", put, "bytes").await, saved);
    assert_eq!(crate::multipart::create_as(&other, "a", begin, false).await.as_ref(), Some(&id));
    assert_eq!(other.multiparts().abort(crate::multipart::named(&id), abort).await, Ok(()));
    assert_eq!(other.remove("a", new_key()).await, Err(Error::BucketNotFound));
    let new = other.objects().begin(crate::harness::request("a", new_key())).await;
    assert_eq!(new.err(), Some(Error::BucketNotFound));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_e_a_change_of_settings_whose_answer_was_lost_is_not_told_that_it_failed() {
    let world = World::start().await;
    let gateway = world.gateway();
    let mut settings = gateway.buckets().settings(BUCKET).await.unwrap();
    settings.documents.insert("policy".into(), b"public".into());
    gateway.tap.lose_next_answer();
    assert_eq!(gateway.buckets().replace_settings(BUCKET, settings).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_e_a_key_is_looked_up_after_its_bucket_has_been_seen_to_be_gone() {
    let world = World::start().await;
    let (gateway, slow) = (world.gateway(), world.gateway());
    assert_eq!(slow.version("a").await, None);
    gateway.buckets().delete(BUCKET, new_key()).await.unwrap();

    let mut closed = slow.tap.pause_at_next_answer();
    let (resend, first) = tokio::join!(slow.remove("a", key("k")), async {
        closed.reached().await;
        gateway.buckets().create(BUCKET, new_key()).await.unwrap();
        gateway.put("a", new_key(), "bytes").await.unwrap();
        let first = gateway.remove("a", key("k")).await;
        gateway.buckets().delete(BUCKET, new_key()).await.unwrap();
        closed.wake();
        first
    });
    // On a slow machine, its time may have run out.
    assert!(
        resend == first || matches!(resend, Err(Error::Unavailable(_) | Error::Unknown(_))),
        "{resend:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_50_the_rows_that_a_tenants_deleted_buckets_leave_are_bounded() {
    // The stored count of a tenant that has two names left: format 1, and field 1.
    let mut count = vec![1];
    prost::encoding::uint64::encode(1, &(MAX_BUCKET_NAMES - 2), &mut count);
    let mut shards = Shards::start(0, 1);
    shards.add(|store| store.load([("Nrude\0".into(), count.clone().into())]).unwrap());
    let world = World::on(shards).await;
    let gateway = world.gateway();
    let make = async |tenant, name| {
        gateway.buckets().create(BucketName { tenant, name }, new_key()).await.map(drop)
    };
    for name in ["a", "b", "a"] {
        make("rude", name).await.unwrap();
        gateway.buckets().delete(BucketName { tenant: "rude", name }, new_key()).await.unwrap();
    }
    let before = world.rows(0, b'A'..b'[').await;
    let refused = make("rude", "c").await;
    assert!(matches!(refused, Err(Error::Invalid(_))), "one more name gave {refused:?}");
    assert_eq!(world.rows(0, b'A'..b'[').await, before);
    make("rude", "b").await.unwrap();
    make("ruder", "c").await.unwrap();
}

/// Asks for a bucket's generation, and gives the age that comes with it.
async fn ask(
    gateway: &Catalog,
    bucket: &str,
    id: u32,
    question: u64,
) -> Result<Option<u32>, Error> {
    let id = id.to_string().into();
    let key = IdempotencyKey { id, generation: Some(question), ..Default::default() };
    let (bucket, key) = (BucketName { name: bucket, ..BUCKET }, WriteKey::new(&["encoder"], &key)?);
    match gateway.objects().delete(bucket, "a", key, None).await.unwrap_err() {
        Error::OtherGeneration { since_refusal_ms, .. } => Ok(since_refusal_ms),
        error => Err(error),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_74_a_gateway_binds_a_key_only_in_a_bucket_that_has_refused_nothing() {
    let world = World::start().await;
    let (stale, other) = (world.gateway(), world.gateway());
    let asking = |id| {
        let mut key = key(id);
        (key.generation, key.keeps_refusal, key.may_bind) = (Some(FIRST_QUESTION), true, true);
        key
    };
    assert_eq!(stale.put("a", asking("first"), "1").await.unwrap().version, 1);
    assert_eq!(stale.remove("a", asking("second")).await, Ok(Some(1)));

    other.buckets().delete(BUCKET, new_key()).await.unwrap();
    let delayed = stale.upload("a", asking("refused"), "2").await;
    assert_eq!(other.remove("a", asking("refused")).await, Err(Error::BucketNotFound));
    other.buckets().create(BUCKET, new_key()).await.unwrap();
    // One attempt was bound by a stale cache, and the other finds the refusal in a fresh one.
    assert_eq!(delayed.finish().await, Err(Error::BucketNotFound));
    let begin = async |id| stale.objects().begin(request("a", asking(id))).await.err();
    assert_eq!(begin("refused").await, Some(Error::BucketNotFound));
    assert_eq!(
        begin("new").await,
        Some(Error::OtherGeneration { found: 1, since_refusal_ms: None })
    );
    assert_eq!(other.version("a").await, None);
}

/// Otherwise any call that is older than the cached age would need the root.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_74_the_age_that_a_gateway_has_cached_grows() {
    let world = World::start().await;
    let gateway = world.gateway();
    assert_eq!(ask(&gateway, "late", 0, FIRST_QUESTION).await, Err(Error::BucketNotFound));
    gateway.buckets().create(BucketName { name: "late", ..BUCKET }, new_key()).await.unwrap();
    let age_ms = async || ask(&gateway, "late", 1, FIRST_QUESTION).await.unwrap().unwrap();
    let first_ms = age_ms().await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(age_ms().await >= first_ms + 100);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_74_refusals_in_one_bucket_stop_no_call_in_another() {
    let world = World::start().await;
    let gateway = &world.gateway();
    // With so many, some of them share a row.
    for ids in Vec::from_iter(0..1000).chunks(50) {
        let refused = ids.iter().map(|id| ask(gateway, "nowhere", *id, FIRST_QUESTION));
        assert!(join_all(refused).await.iter().all(|it| *it == Err(Error::BucketNotFound)));
    }
    for id in 0..500 {
        assert_eq!(ask(gateway, BUCKET.name, id, SECOND_QUESTION).await, Ok(None));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_120_a_first_change_of_settings_does_not_fit_a_later_bucket_of_the_name() {
    let world = World::start().await;
    let gateway = world.gateway();
    let (buckets, first) = (gateway.buckets(), gateway.buckets().settings(BUCKET).await.unwrap());
    buckets.delete(BUCKET, new_key()).await.unwrap();
    buckets.create(BUCKET, new_key()).await.unwrap();
    assert_eq!(buckets.replace_settings(BUCKET, first).await, Err(Error::ConditionFailed));
}

//! Making and deleting buckets, with stale caches, races and crashes.

use keelhaul_catalog::{BucketName, Error};
use keelhaul_model::object::List;

use crate::harness::{BUCKET, World, key, new_key};

on_both_engines!(
    buckets_belong_to_tenants,
    p3_b_bucket_replays_change_nothing,
    p3_e_receipts_and_versions_outlive_their_bucket,
    p4_h_a_stale_bucket_cache_never_gives_a_wrong_answer,
    p1_a_bucket_is_never_deleted_from_under_a_saved_object,
    p1_a_delete_may_stop_at_any_step_and_wake_later,
    p1_a_late_closure_does_not_block_a_bucket_that_survived,
    p2_e_a_delete_in_doubt_stays_unknown_when_its_bucket_goes,
);

async fn buckets_belong_to_tenants(world: World) {
    let gateway = world.gateway();
    for (tenant, name) in [("farm", "logs"), ("farm", "logs2"), ("farmer", "media")] {
        gateway.create_bucket(BucketName { tenant, name }, new_key()).await.unwrap();
    }
    let names = async |after| {
        let page = gateway.list_buckets("farm", after).await.unwrap();
        page.buckets.into_iter().map(|bucket| bucket.name).collect::<Vec<_>>()
    };
    assert_eq!(names("").await, ["logs", "logs2", "media"]);
    assert_eq!(names("logs").await, ["logs2", "media"]);

    gateway.put("a", new_key(), "bytes").await.unwrap();
    assert_eq!(gateway.get(BucketName { tenant: "farmer", ..BUCKET }, "a").await, Ok(None));
    let missing = gateway.get(BucketName { tenant: "nobody", ..BUCKET }, "a").await;
    assert_eq!(missing, Err(Error::BucketNotFound));
}

async fn p3_b_bucket_replays_change_nothing(world: World) {
    let gateway = world.gateway();
    let made = gateway.create_bucket(BUCKET, key("first")).await.unwrap();
    assert_eq!(gateway.create_bucket(BUCKET, key("second")).await, Err(Error::BucketExists));
    gateway.put("a", new_key(), "bytes").await.unwrap();
    assert_eq!(gateway.delete_bucket(BUCKET, key("early")).await, Err(Error::BucketNotEmpty));
    gateway.remove("a", new_key()).await.unwrap();
    assert_eq!(gateway.delete_bucket(BUCKET, key("early")).await, Err(Error::BucketNotEmpty));
    assert_eq!(gateway.delete_bucket(BUCKET, key("delete")).await, Ok(()));

    assert_eq!(gateway.create_bucket(BUCKET, key("first")).await, Ok(made));
    assert_eq!(gateway.delete_bucket(BUCKET, new_key()).await, Err(Error::BucketNotFound));
    gateway.create_bucket(BUCKET, key("third")).await.unwrap();
    assert_eq!(gateway.delete_bucket(BUCKET, key("delete")).await, Ok(()));
    assert_eq!(gateway.get(BUCKET, "a").await, Ok(None));
}

async fn p3_e_receipts_and_versions_outlive_their_bucket(world: World) {
    let gateway = world.gateway();
    let (put, delete) = (new_key(), new_key());
    let first = gateway.put("a", put, "old").await.unwrap();
    assert_eq!(gateway.remove("a", delete).await, Ok(Some(1)));
    for _ in 0..2 {
        gateway.delete_bucket(BUCKET, new_key()).await.unwrap();
        gateway.create_bucket(BUCKET, new_key()).await.unwrap();
        assert_eq!(gateway.put("a", put, "old").await, Ok(first));
        assert_eq!(gateway.version("a").await, None);
    }
    assert_eq!(gateway.put("a", new_key(), "new").await.unwrap().version, 2);
    assert_eq!(gateway.remove("a", delete).await, Ok(Some(1)));
    assert_eq!(gateway.version("a").await, Some(2));
}

async fn p4_h_a_stale_bucket_cache_never_gives_a_wrong_answer(world: World) {
    let stale = [(); 6].map(|()| world.gateway());
    for gateway in &stale {
        assert_eq!(gateway.version("a").await, None);
    }
    let admin = world.gateway();
    admin.delete_bucket(BUCKET, new_key()).await.unwrap();
    assert_eq!(stale[0].get(BUCKET, "a").await, Err(Error::BucketNotFound));
    assert_eq!(stale[1].put("a", new_key(), "bytes").await, Err(Error::BucketNotFound));

    admin.create_bucket(BUCKET, new_key()).await.unwrap();
    admin.put("a", new_key(), "bytes").await.unwrap();
    assert_eq!(stale[2].version("a").await, Some(1));
    let all = List { bucket: BUCKET.name.into(), ..List::default() };
    assert_eq!(stale[3].list(BUCKET.tenant, &all).await.unwrap().entries.len(), 1);
    assert_eq!(stale[4].put("a", key("k"), "bytes").await.unwrap().version, 2);
    assert_eq!(stale[5].remove("a", new_key()).await, Ok(Some(2)));
}

async fn p1_a_bucket_is_never_deleted_from_under_a_saved_object(world: World) {
    let (writer, admin) = (world.gateway(), world.gateway());
    for round in 0..20 {
        let name = round.to_string();
        let upload = writer.upload(&name, new_key(), "bytes").await;
        let put = async {
            tokio::time::sleep(std::time::Duration::from_micros(500 * round)).await;
            upload.finish().await
        };
        match tokio::join!(put, admin.delete_bucket(BUCKET, new_key())) {
            (Ok(_), Err(Error::BucketNotEmpty)) => {
                assert_eq!(writer.remove(&name, new_key()).await, Ok(Some(1)));
            }
            (Err(Error::BucketNotFound), Ok(())) => {
                admin.create_bucket(BUCKET, new_key()).await.unwrap();
            }
            outcomes => panic!("{outcomes:?}"),
        }
    }
}

/// The commits are: mark, close one range, close the other, remove.
async fn p1_a_delete_may_stop_at_any_step_and_wake_later(world: World) {
    for (step, name) in (0..4).flat_map(|step| ["a", "b", "c", "d"].map(|name| (step, name))) {
        let (sleeper, other) = (world.gateway(), world.gateway());
        let mut pause = sleeper.tap.pause_after(step);
        let delete = tokio::spawn(async move { sleeper.delete_bucket(BUCKET, new_key()).await });
        pause.reached().await;

        let put = other.put(name, new_key(), "bytes").await;
        if put.is_err() {
            assert_eq!(put, Err(Error::BucketNotFound));
            other.create_bucket(BUCKET, new_key()).await.unwrap();
        }
        pause.wake();
        assert_eq!(
            delete.await.unwrap(),
            put.as_ref().map_or(Ok(()), |_| Err(Error::BucketNotEmpty))
        );
        assert_eq!(other.remove(name, new_key()).await.unwrap().is_some(), put.is_ok());
    }
}

async fn p1_a_late_closure_does_not_block_a_bucket_that_survived(world: World) {
    let (sleeper, other) = (world.gateway(), world.gateway());
    let [mut first, mut second] = [1, 0].map(|commits| sleeper.tap.pause_after(commits));
    // It will die before it can lift its closures.
    let deaths = [0, 0].map(|commits| sleeper.tap.pause_after(commits));
    tokio::spawn(async move { sleeper.delete_bucket(BUCKET, new_key()).await });
    tokio::join!(first.reached(), second.reached());

    other.put("a", new_key(), "bytes").await.unwrap();
    assert_eq!(other.delete_bucket(BUCKET, new_key()).await, Err(Error::BucketNotEmpty));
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

async fn p2_e_a_delete_in_doubt_stays_unknown_when_its_bucket_goes(world: World) {
    let (gateway, admin) = (world.gateway(), world.gateway());
    gateway.tap.lose_next_commit();
    let mut second_try = gateway.tap.pause_after(0);
    let delete = tokio::spawn(async move { gateway.remove("a", new_key()).await });
    second_try.reached().await;
    admin.delete_bucket(BUCKET, new_key()).await.unwrap();
    second_try.wake();
    let outcome = delete.await.unwrap();
    assert!(matches!(&outcome, Err(Error::Unknown(why)) if why.contains("bucket")), "{outcome:?}");
}

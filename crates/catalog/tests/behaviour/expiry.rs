//! A dated key's result is purged soon. That must end nothing but that key's late retries.

use keelhaul_catalog::{BucketName, Cutoffs, Error, Purged, Resume, WriteKey};
use keelhaul_model::object::IdempotencyKey;
use keelhaul_model::object::condition::Test;

use crate::collection::only_checkpoint;
use crate::harness::{BUCKET, Gateway, Upload, World, key, new_key, now_ms};
use crate::multipart::{create_as, named, try_create};
use crate::uploads::checkpointed;

on_both_engines!(
    p3_g_a_dated_keys_result_goes_early_and_an_applications_stays,
    p3_g_a_slow_upload_outlives_the_horizon_and_takes_effect_once,
    p3_g_a_key_outlives_its_checkpoint,
    p3_g_a_reservation_does_not_outlive_its_keys_commit,
    p3_g_a_put_in_parts_keeps_its_key_until_it_has_a_result,
    p3_c_a_slow_replay_gets_the_result_that_it_once_saw,
    overwrites_deletes_and_replays_leave_nothing_that_lasts,
    a_keeper_whose_clock_is_fast_expires_no_fresh_key,
    receipts_go_although_the_newest_comes_pages_later,
    p1_d_a_fence_goes_early_and_its_upload_stays_refused,
    p1_d_a_fence_stays_while_an_older_upload_has_a_checkpoint,
    p3_g_a_slow_upload_that_a_purged_fence_refuses_keeps_its_key,
);

/// Takes the horizon of `name`'s range past every key made so far.
async fn pass_horizon(gateway: &Gateway, name: &str) {
    let key = new_key();
    gateway.remove(name, key).await.unwrap();
    gateway.purge_brief().await;
    assert_eq!(gateway.remove(name, key).await, Err(Error::KeyExpired));
}

async fn p3_g_a_dated_keys_result_goes_early_and_an_applications_stays(world: World) {
    let (gateway, dated) = (world.gateway(), new_key());
    let slow = gateway.upload("a", key("slow"), "slow").await;
    gateway.put("a", dated, "dated").await.unwrap();
    let own_receipt = gateway.put("a", key("moved"), "chosen").await;
    let in_record = gateway.put("a", key("current"), "chosen").await;
    assert_eq!(gateway.purge_brief().await.receipts, 1);
    gateway.put_if("a", new_key(), Test::Absent(true)).await.unwrap_err();
    gateway.purge_brief().await;

    assert_eq!(gateway.put("a", dated, "dated").await, Err(Error::KeyExpired));
    assert_eq!(slow.finish().await.unwrap().version, 4);
    assert_eq!(gateway.put("a", key("moved"), "chosen").await, own_receipt);
    assert_eq!(gateway.put("a", key("current"), "chosen").await, in_record);
}

async fn p3_g_a_slow_upload_outlives_the_horizon_and_takes_effect_once(world: World) {
    let (gateway, reserved, saved) = (world.gateway(), new_key(), new_key());
    let idle = gateway.upload("a", reserved, "front").await;
    idle.write.reserve().await.unwrap();
    let uploads = [idle, checkpointed(&gateway, "a", saved).await];
    pass_horizon(&gateway, "a").await;
    for upload in uploads {
        upload.finish().await.unwrap();
    }
    pass_horizon(&gateway, "a").await;
    for key in [reserved, saved] {
        let retry = gateway.upload("a", key, "front").await;
        assert_eq!(retry.write.reserve().await, Err(Error::KeyExpired));
        assert_eq!(retry.finish().await, Err(Error::KeyExpired));
    }
}

async fn p3_g_a_key_outlives_its_checkpoint(world: World) {
    let gateway = world.gateway();
    for expires in [false, true] {
        let key = new_key();
        checkpointed(&gateway, "a", key).await;
        pass_horizon(&gateway, "a").await;
        let retry = gateway.upload("a", key, "other bytes").await;
        if expires {
            assert_eq!(gateway.expire_checkpoint(&only_checkpoint(&gateway).await).await, Ok(true));
        } else {
            retry.write.start_over().await.unwrap();
        }
        pass_horizon(&gateway, "a").await;
        retry.finish().await.unwrap();
    }
}

async fn p3_g_a_put_in_parts_keeps_its_key_until_it_has_a_result(world: World) {
    let (gateway, key) = (world.gateway(), new_key());
    let id = create_as(&gateway, "a", key, true).await.unwrap();
    pass_horizon(&gateway, "a").await;
    assert_eq!(create_as(&gateway, "a", key, true).await, Some(id));
    gateway.put("a", key, "to its key, a completion is a put").await.unwrap();

    gateway.abort_multipart(named(&id), new_key()).await.unwrap();
    pass_horizon(&gateway, "a").await;
    assert_eq!(try_create(&gateway, "a", key, true).await, Err(Error::KeyExpired));
    assert_eq!(gateway.put("a", key, "again").await, Err(Error::KeyExpired));
}

async fn p3_c_a_slow_replay_gets_the_result_that_it_once_saw(world: World) {
    let (gateway, key) = (world.gateway(), new_key());
    let written = gateway.put("a", key, "bytes").await;
    let replay = gateway.upload("a", key, "bytes").await;
    replay.write.reserve().await.unwrap();
    pass_horizon(&gateway, "a").await;
    assert_eq!(replay.write.checkpoint(replay.progress()).await, Ok(false));
    assert_eq!(replay.finish().await, written);
}

async fn overwrites_deletes_and_replays_leave_nothing_that_lasts(world: World) {
    let gateway = world.gateway();
    gateway.purge_all().await;
    let key = new_key();
    gateway.put("a", key, "first").await.unwrap();
    let replay = gateway.upload("a", key, "first").await;
    replay.clone().finish().await.unwrap();
    gateway.put("a", new_key(), "second").await.unwrap();
    gateway.remove("a", new_key()).await.unwrap();

    let notes = gateway.notes().await;
    gateway.collect(&notes[..1], &[replay.id]).await.unwrap();
    gateway.drop_versions(&notes[1..]).await.unwrap();
    let all = Purged { receipts: 3, tombstones: 1, fences: 1, ..Purged::default() };
    assert_eq!(gateway.purge_brief().await, all);
}

async fn a_keeper_whose_clock_is_fast_expires_no_fresh_key(world: World) {
    let gateway = world.gateway();
    let under_way = gateway.upload("a", new_key(), "bytes").await;
    gateway.remove("a", new_key()).await.unwrap();
    let cutoffs = Cutoffs { brief_ms: u64::MAX, lead_ms: 900_000, long_ms: 0 };
    assert_eq!(gateway.purge(cutoffs).await.unwrap().receipts, 0);
    under_way.finish().await.unwrap();
}

async fn receipts_go_although_the_newest_comes_pages_later(world: World) {
    let gateway = world.gateway();
    for _ in 0..11 {
        let deletes = [(); 100].map(|()| gateway.remove("a", new_key()));
        futures::future::try_join_all(deletes).await.unwrap();
    }
    // The same name has the same stripe, and there the later bucket comes last.
    let later = BucketName { name: "later", ..BUCKET };
    gateway.create_bucket(later, new_key()).await.unwrap();
    let in_half_an_hour = IdempotencyKey { id: vec![1], issued_ms: now_ms() + 1_800_000 };
    let key = WriteKey::new(&["encoder"], &in_half_an_hour).unwrap();
    gateway.delete(later, "a", key, None).await.unwrap();

    let cutoffs = Cutoffs { brief_ms: u64::MAX, lead_ms: 900_000, long_ms: 0 };
    let Purged { receipts, old, .. } = gateway.purge(cutoffs).await.unwrap();
    assert_eq!((receipts, old), (1100, 3), "the newest is left, and those of the two buckets");
}

/// A record that is replaced behind the horizon leaves no receipt to take a reservation's place.
async fn p3_g_a_reservation_does_not_outlive_its_keys_commit(world: World) {
    let (gateway, key) = (world.gateway(), new_key());
    let slow = gateway.upload("a", key, "once").await;
    slow.write.reserve().await.unwrap();
    slow.finish().await.unwrap();
    gateway.put_if("a", new_key(), Test::Absent(true)).await.unwrap_err();
    gateway.purge_brief().await;
    gateway.put("a", new_key(), "newer").await.unwrap();
    assert_eq!(gateway.put("a", key, "once").await, Err(Error::KeyExpired));
}

/// An upload that the collector has given up on. It began after any earlier one.
async fn fenced(gateway: &Gateway, name: &str) -> Upload {
    tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    let upload = gateway.upload(name, key("paused"), "collected").await;
    gateway.fence(&upload.write.owner(), &[upload.id]).await.unwrap();
    upload
}

async fn p1_d_a_fence_goes_early_and_its_upload_stays_refused(world: World) {
    let gateway = world.gateway();
    let chosen = gateway.put("a", key("chosen"), "bytes").await;
    let paused = fenced(&gateway, "a").await;
    assert_eq!(gateway.purge_brief().await.fences, 0, "keys of its age are still good");
    gateway.remove("a", new_key()).await.unwrap();
    assert_eq!(gateway.purge_brief().await.fences, 1);

    assert_eq!(paused.write.checkpoint(paused.progress()).await, Err(Error::Superseded));
    assert_eq!(paused.finish().await, Err(Error::Superseded));
    assert_eq!(gateway.put("a", key("paused"), "again").await.unwrap().version, 2);
    assert_eq!(gateway.put("a", key("chosen"), "bytes").await, chosen);
}

async fn p1_d_a_fence_stays_while_an_older_upload_has_a_checkpoint(world: World) {
    let gateway = world.gateway();
    let slow = checkpointed(&gateway, "a", new_key()).await;
    fenced(&gateway, "a").await;
    pass_horizon(&gateway, "a").await;
    slow.finish().await.unwrap();
    assert_eq!(gateway.purge_brief().await.fences, 1);
}

async fn p3_g_a_slow_upload_that_a_purged_fence_refuses_keeps_its_key(world: World) {
    let (gateway, key) = (world.gateway(), new_key());
    let idle = gateway.upload("a", key, "bytes").await;
    idle.write.reserve().await.unwrap();
    fenced(&gateway, "a").await;
    pass_horizon(&gateway, "a").await;
    assert_eq!(idle.finish().await, Err(Error::Superseded));
    let retry = gateway.upload("a", key, "bytes").await;
    assert_eq!(retry.write.resume().await, Ok(Resume::Afresh));
    retry.finish().await.unwrap();
}

//! A dated key's result is purged soon. That must end nothing but that key's late retries.

use std::time::Duration;

use keelhaul_catalog::{Error, Purged, Resume, Retention};
use keelhaul_model::object::condition::Test;

use crate::collection::only_checkpoint;
use crate::harness::{Gateway, Upload, World, key, new_key};
use crate::multipart::{create_as, named, try_create};
use crate::uploads::checkpointed;

/// Makes `name`'s range refuse every key made so far.
async fn pass_horizon(gateway: &Gateway, name: &str) {
    let key = new_key();
    gateway.remove(name, key).await.unwrap();
    gateway.purge_brief().await;
    assert_eq!(gateway.remove(name, key).await, Err(Error::KeyExpired));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_a_dated_keys_result_goes_early_and_an_applications_stays() {
    let world = World::start().await;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_a_slow_upload_outlives_the_horizon_and_takes_effect_once() {
    let world = World::start().await;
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_a_key_outlives_its_checkpoint() {
    let world = World::start().await;
    let gateway = world.gateway();
    for expires in [false, true] {
        let key = new_key();
        checkpointed(&gateway, "a", key).await;
        pass_horizon(&gateway, "a").await;
        let retry = gateway.upload("a", key, "other bytes").await;
        if expires {
            assert_eq!(
                gateway.collector().expire_checkpoint(&only_checkpoint(&gateway).await).await,
                Ok(true)
            );
        } else {
            retry.write.start_over().await.unwrap();
        }
        pass_horizon(&gateway, "a").await;
        retry.finish().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_a_put_in_parts_keeps_its_key_until_it_has_a_result() {
    let world = World::start().await;
    let (gateway, key) = (world.gateway(), new_key());
    let id = create_as(&gateway, "a", key, true).await.unwrap();
    pass_horizon(&gateway, "a").await;
    assert_eq!(create_as(&gateway, "a", key, true).await, Some(id));
    gateway.put("a", key, "to its key, a completion is a put").await.unwrap();

    gateway.multiparts().abort(named(&id), new_key()).await.unwrap();
    pass_horizon(&gateway, "a").await;
    assert_eq!(try_create(&gateway, "a", key, true).await, Err(Error::KeyExpired));
    assert_eq!(gateway.put("a", key, "again").await, Err(Error::KeyExpired));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_c_a_slow_replay_gets_the_result_that_it_once_saw() {
    let world = World::start().await;
    let (gateway, key) = (world.gateway(), new_key());
    let written = gateway.put("a", key, "bytes").await;
    let replay = gateway.upload("a", key, "bytes").await;
    replay.write.reserve().await.unwrap();
    pass_horizon(&gateway, "a").await;
    assert_eq!(replay.write.checkpoint(replay.progress()).await, Ok(false));
    assert_eq!(replay.finish().await, written);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overwrites_deletes_and_replays_leave_nothing_that_lasts() {
    let world = World::start().await;
    let gateway = world.gateway();
    gateway.purge_all().await;
    let key = new_key();
    gateway.put("a", key, "first").await.unwrap();
    let replay = gateway.upload("a", key, "first").await;
    replay.clone().finish().await.unwrap();
    gateway.put("a", new_key(), "second").await.unwrap();
    gateway.remove("a", new_key()).await.unwrap();

    let notes = gateway.notes().await;
    gateway.collector().collect(&notes[..1], &[replay.id]).await.unwrap();
    gateway.collector().remove_notes(&notes[1..]).await.unwrap();
    let all = Purged { receipts: 3, tombstones: 1, fences: 1, ..Purged::default() };
    assert_eq!(gateway.purge_brief().await, all);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_pages_of_receipts_go_in_few_commits() {
    let world = World::start().await;
    let (gateway, keeper, brief) = (world.gateway(), world.gateway(), Duration::from_millis(200));
    for _ in 0..25 {
        let deletes = (0..100).map(|_| gateway.remove("a", new_key()));
        futures::future::try_join_all(deletes).await.unwrap();
    }
    world.pass(2 * brief).await;

    let purged = keeper.purge(Retention { brief, lasting: Duration::MAX }).await;
    // The one that is lasting and old is the bucket's.
    let expected = Purged { receipts: 2500, lasting: 1, old: 1, ..Purged::default() };
    assert_eq!((purged, keeper.tap.counts().commits), (Ok(expected), 3));
}

/// A record that is replaced behind the horizon leaves no receipt to take a reservation's place.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_a_reservation_does_not_outlive_its_keys_commit() {
    let world = World::start().await;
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
    tokio::time::sleep(Duration::from_millis(2)).await;
    let upload = gateway.upload(name, key("paused"), "collected").await;
    gateway.collector().fence(&upload.write.owner(), &[upload.id]).await.unwrap();
    upload
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_d_a_fence_goes_early_and_its_upload_stays_refused() {
    let world = World::start().await;
    let gateway = world.gateway();
    let chosen = gateway.put("a", key("chosen"), "bytes").await;
    let paused = fenced(&gateway, "a").await;
    let within_window = Retention { brief: Duration::from_secs(3600), lasting: Duration::MAX };
    assert_eq!(gateway.purge(within_window).await.unwrap().fences, 0);
    gateway.remove("a", new_key()).await.unwrap();
    assert_eq!(gateway.purge_brief().await.fences, 1);

    assert_eq!(paused.write.checkpoint(paused.progress()).await, Err(Error::Superseded));
    assert_eq!(paused.finish().await, Err(Error::Superseded));
    assert_eq!(gateway.put("a", key("paused"), "again").await.unwrap().version, 2);
    assert_eq!(gateway.put("a", key("chosen"), "bytes").await, chosen);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_d_a_fence_stays_while_an_older_upload_has_a_checkpoint() {
    let world = World::start().await;
    let gateway = world.gateway();
    let slow = checkpointed(&gateway, "a", new_key()).await;
    fenced(&gateway, "a").await;
    pass_horizon(&gateway, "a").await;
    slow.finish().await.unwrap();
    assert_eq!(gateway.purge_brief().await.fences, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_g_a_slow_upload_that_a_purged_fence_refuses_keeps_its_key() {
    let world = World::start().await;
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

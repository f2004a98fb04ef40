//! The collector against uploads that are slow, paused or retried.

use std::time::{Duration, Instant};

use keelhaul_catalog::{Cursor, Error, Resume, Unfinished};

use crate::harness::{Counts, Gateway, World, key, new_key, request};
use crate::uploads::{checkpointed, resumed};

/// Several ticks of a shard's clock.
pub(crate) const A_WHILE: Duration = Duration::from_millis(500);

pub(crate) async fn only_checkpoint(keeper: &Gateway) -> Unfinished {
    let mut cursor = Cursor::default();
    loop {
        let mut page = keeper.scanner().checkpoints(&cursor).await.unwrap();
        match page.items.pop() {
            Some(checkpoint) => return checkpoint,
            None => cursor = page.next.unwrap(),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_d_a_paused_commit_cannot_name_collected_chunks() {
    let world = World::start().await;
    for purge_the_fence in [false, true] {
        let (sleeper, keeper) = (world.gateway(), world.gateway());
        let upload = sleeper.upload("a", key("k"), "bytes").await;
        let (owner, id) = (upload.write.owner(), upload.id);
        let mut pause = sleeper.tap.pause_after(0);
        let slow = tokio::spawn(upload.finish());
        pause.reached().await;

        assert_eq!(keeper.collector().is_fenced(&owner, &id).await, Ok(false));
        assert_eq!(keeper.collector().fence(&owner, &[id]).await, Ok(vec![]));
        if purge_the_fence {
            assert_eq!(keeper.purge_all().await.fences, 2);
        }
        assert_eq!(keeper.collector().is_fenced(&owner, &id).await, Ok(true));
        pause.wake();
        assert_eq!(slow.await.unwrap(), Err(Error::Superseded));
        assert_eq!(keeper.version("a").await, None);
    }
    world.gateway().put("a", key("k"), "bytes").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_d_an_upload_that_races_the_collector_fails_or_is_whole() {
    let world = World::start().await;
    let (gateway, keeper) = (world.gateway(), world.gateway());
    for round in 0..40 {
        // Odd rounds: the chunk moves from checkpoint to record while the collector looks.
        let (first, upload) = if round % 2 == 0 {
            let upload = gateway.upload("a", new_key(), "bytes").await;
            (upload.clone(), upload)
        } else {
            let key = new_key();
            (checkpointed(&gateway, "a", key).await, resumed(&gateway, "a", key).await)
        };
        let (owner, uploads) = (first.write.owner(), [first.id]);
        let (result, named) =
            tokio::join!(upload.finish(), keeper.collector().fence(&owner, &uploads));
        match named.unwrap().contains(&first.layout) {
            true => assert!(result.is_ok(), "{result:?}"),
            false => assert_eq!(result, Err(Error::Superseded)),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_d_an_expired_checkpoint_takes_its_holder_with_it() {
    let world = World::start().await;
    let (gateway, keeper) = (world.gateway(), world.gateway());
    let first = checkpointed(&gateway, "a", key("k")).await;
    let before_resuming = only_checkpoint(&keeper).await;
    let second = resumed(&gateway, "a", key("k")).await;
    assert_eq!(keeper.collector().expire_checkpoint(&before_resuming).await, Ok(false));

    let before_heartbeat = only_checkpoint(&keeper).await;
    world.pass(Duration::ZERO).await;
    assert_eq!(second.write.checkpoint(second.progress()).await, Ok(true));
    assert_eq!(keeper.collector().expire_checkpoint(&before_heartbeat).await, Ok(false));

    assert_eq!(
        keeper.collector().expire_checkpoint(&only_checkpoint(&keeper).await).await,
        Ok(true)
    );
    assert_eq!(
        keeper.collector().collect(&keeper.notes().await[..1], &[first.id]).await,
        Ok(vec![])
    );
    assert_eq!(second.with("back").finish().await, Err(Error::Superseded));
    assert_eq!(
        gateway.start(request("a", key("k"))).await.write.resume().await,
        Ok(Resume::Afresh)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_f_cleaning_up_a_dead_attempt_spares_what_its_retry_inherited() {
    let world = World::start().await;
    let (gateway, keeper) = (world.gateway(), world.gateway());
    let saved = checkpointed(&gateway, "a", key("k")).await;
    let dead = saved.clone().with("never saved");
    keeper
        .collector()
        .suspect(&dead.write.owner(), dead.layout.extents[1].chunk.unwrap())
        .await
        .unwrap();
    let note = [keeper.notes().await.remove(0)];
    assert_eq!(keeper.collector().collect(&note, &[dead.id]).await, Ok(vec![saved.layout]));
    assert!(keeper.notes().await.is_empty());

    let retry = resumed(&gateway, "a", key("k")).await.with("back");
    retry.clone().finish().await.unwrap();
    assert_eq!(keeper.collector().collect(&note, &[dead.id]).await, Ok(vec![retry.layout.clone()]));
    gateway.remove("a", new_key()).await.unwrap();
    assert_eq!(keeper.collector().collect(&note, &[dead.id]).await, Ok(vec![retry.layout]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_f_chunks_that_lose_are_noted() {
    let world = World::start().await;
    let gateway = world.gateway();
    gateway.put("a", key("k"), "bytes").await.unwrap();
    assert!(gateway.notes().await.is_empty());
    let replay = gateway.upload("a", key("k"), "bytes").await;
    replay.clone().finish().await.unwrap();
    let note = gateway.notes().await.remove(0);
    assert_eq!(
        (note.owner, note.layout, note.version),
        (replay.write.owner(), replay.layout, None)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_d_a_collected_version_needs_no_fence_to_stay_gone() {
    let world = World::start().await;
    let gateway = world.gateway();
    for (name, key, refusal) in
        [("dated", new_key(), Error::KeyExpired), ("chosen", key("k"), Error::Superseded)]
    {
        let first = gateway.upload(name, key, "collected").await;
        let written = first.clone().finish().await.unwrap();
        gateway.put(name, new_key(), "current").await.unwrap();
        let mut notes = gateway.notes().await;
        notes.retain(|note| note.version.is_some());
        assert_eq!(notes.len(), 1);
        gateway.collector().remove_notes(&notes).await.unwrap();

        assert_eq!(first.clone().finish().await, Ok(written));
        assert_eq!(gateway.purge_brief().await.fences, 0);
        if name == "chosen" {
            assert_eq!(first.clone().finish().await, Ok(written));
            gateway.purge_all().await;
        }
        assert_eq!(first.finish().await, Err(refusal));
        assert_eq!(gateway.version(name).await, Some(2));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_versions_are_collected_by_one_commit_for_each_range_and_no_read() {
    let world = World::start().await;
    let gateway = world.gateway();
    for name in ["a", "b", "c", "d", "e", "f"].repeat(6) {
        gateway.put(name, new_key(), "bytes").await.unwrap();
    }
    let notes = gateway.notes().await;
    gateway.tap.counts();
    gateway.collector().remove_notes(&notes).await.unwrap();
    assert_eq!(
        (notes.len(), gateway.tap.counts()),
        (30, Counts { commits: 2, ..Counts::default() })
    );
    assert!(gateway.notes().await.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_d_garbage_is_never_said_to_be_older_than_it_is() {
    let world = World::start().await;
    let (gateway, mut replaced_after) = (world.gateway(), Vec::new());
    gateway.put("a", new_key(), "first").await.unwrap();
    // The overwrites fall at every point between two ticks.
    for _ in 0..40 {
        replaced_after.push(Instant::now());
        gateway.put("a", new_key(), "next").await.unwrap();
        for (note, since) in gateway.notes().await.iter().zip(&replaced_after) {
            assert!(note.age <= since.elapsed());
        }
        tokio::time::sleep(Duration::from_millis(7)).await;
    }
    world.pass(A_WHILE).await;
    assert!(gateway.notes().await.iter().all(|note| note.age >= A_WHILE));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_f_a_checkpoint_ages_from_its_last_sign_of_life() {
    let world = World::start().await;
    let gateway = world.gateway();
    let age = async || only_checkpoint(&gateway).await.age;
    let first = checkpointed(&gateway, "a", key("k")).await;
    for by_resuming in [false, true] {
        world.pass(A_WHILE).await;
        assert!(age().await >= A_WHILE);
        let since = Instant::now();
        if by_resuming {
            resumed(&gateway, "a", key("k")).await;
        } else {
            assert_eq!(first.write.checkpoint(first.progress()).await, Ok(true));
        }
        assert!(age().await <= since.elapsed());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_f_a_suspect_ages_from_its_first_sighting_and_ends_no_upload() {
    let world = World::start().await;
    let gateway = world.gateway();
    let upload = gateway.upload("a", new_key(), "front").await.with("back");
    for sighted in [&upload.layout.extents[..1], &upload.layout.extents] {
        for extent in sighted {
            gateway
                .collector()
                .suspect(&upload.write.owner(), extent.chunk.unwrap())
                .await
                .unwrap();
        }
        world.pass(A_WHILE).await;
    }
    let notes = gateway.notes().await;
    assert!(notes.iter().all(|note| note.is_suspect && note.age >= A_WHILE));
    assert!(notes[0].age >= notes[1].age + A_WHILE);
    gateway.collector().remove_notes(&notes[..1]).await.unwrap();
    assert_eq!(gateway.notes().await.len(), 1);
    upload.finish().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_d_a_lost_answers_note_spares_its_version_without_reading_the_others() {
    let world = World::start().await;
    let gateway = world.gateway();
    let first = gateway.upload("a", new_key(), "first").await;
    gateway.tap.lose_next_answer();
    first.clone().finish().await.unwrap();
    for _ in 0..20 {
        gateway.put("a", new_key(), "later").await.unwrap();
    }
    let note = gateway.notes().await.remove(0);
    assert_eq!((note.version, &note.layout), (None, &first.layout));
    gateway.tap.counts();
    assert!(
        gateway.collector().collect(&[note], &[first.id]).await.unwrap().contains(&first.layout)
    );
    assert_eq!(gateway.tap.counts().rows, 1);
}

//! The collector against uploads that are slow, paused or retried.

use std::time::Duration;

use keelhaul_catalog::{Cursor, Error, Resume, Ticks, Unfinished};

use crate::harness::{Gateway, World, key, new_key, request};
use crate::uploads::{checkpointed, resumed};

on_both_engines!(
    p1_d_a_paused_commit_cannot_name_collected_chunks,
    p1_d_an_upload_that_races_the_collector_fails_or_is_whole,
    p1_d_an_expired_checkpoint_takes_its_holder_with_it,
    p2_f_cleaning_up_a_dead_attempt_spares_what_its_retry_inherited,
    p2_f_chunks_that_lose_are_noted,
    p1_d_a_collected_version_needs_no_fence_to_stay_gone,
    many_versions_are_collected_by_one_commit_and_one_read,
    p4_d_garbage_ages_by_whole_periods_whoever_counts_them,
    p2_f_a_checkpoint_ages_from_its_last_sign_of_life,
    p2_f_a_suspect_ages_from_its_first_sighting_and_ends_no_upload,
    p4_d_a_lost_answers_note_spares_its_version_without_reading_the_others,
);

pub(crate) async fn only_checkpoint(keeper: &Gateway) -> Unfinished {
    let mut cursor = Cursor::default();
    loop {
        let mut page = keeper.checkpoints(&cursor).await.unwrap();
        match page.items.pop() {
            Some(checkpoint) => return checkpoint,
            None => cursor = page.next.unwrap(),
        }
    }
}

async fn p1_d_a_paused_commit_cannot_name_collected_chunks(world: World) {
    for purge_the_fence in [false, true] {
        let (sleeper, keeper) = (world.gateway(), world.gateway());
        let upload = sleeper.upload("a", key("k"), "bytes").await;
        let (owner, id) = (upload.write.owner(), upload.id);
        let mut pause = sleeper.tap.pause_after(0);
        let slow = tokio::spawn(upload.finish());
        pause.reached().await;

        assert_eq!(keeper.is_fenced(&owner, &id).await, Ok(false));
        assert_eq!(keeper.fence(&owner, &[id]).await, Ok(vec![]));
        if purge_the_fence {
            assert_eq!(keeper.purge_all().await.fences, 2);
        }
        assert_eq!(keeper.is_fenced(&owner, &id).await, Ok(true));
        pause.wake();
        assert_eq!(slow.await.unwrap(), Err(Error::Superseded));
        assert_eq!(keeper.version("a").await, None);
    }
    world.gateway().put("a", key("k"), "bytes").await.unwrap();
}

async fn p1_d_an_upload_that_races_the_collector_fails_or_is_whole(world: World) {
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
        let (result, named) = tokio::join!(upload.finish(), keeper.fence(&owner, &uploads));
        match named.unwrap().contains(&first.layout) {
            true => assert!(result.is_ok(), "{result:?}"),
            false => assert_eq!(result, Err(Error::Superseded)),
        }
    }
}

async fn p1_d_an_expired_checkpoint_takes_its_holder_with_it(world: World) {
    let (gateway, keeper) = (world.gateway(), world.gateway());
    let first = checkpointed(&gateway, "a", key("k")).await;
    let before_resuming = only_checkpoint(&keeper).await;
    let second = resumed(&gateway, "a", key("k")).await;
    assert_eq!(keeper.expire_checkpoint(&before_resuming).await, Ok(false));

    let before_heartbeat = only_checkpoint(&keeper).await;
    tokio::time::sleep(Duration::from_millis(3)).await;
    assert_eq!(second.write.checkpoint(second.progress()).await, Ok(true));
    assert_eq!(keeper.expire_checkpoint(&before_heartbeat).await, Ok(false));

    assert_eq!(keeper.expire_checkpoint(&only_checkpoint(&keeper).await).await, Ok(true));
    assert_eq!(keeper.collect(&keeper.notes().await[..1], &[first.id]).await, Ok(vec![]));
    assert_eq!(second.with("back").finish().await, Err(Error::Superseded));
    assert_eq!(
        gateway.start(request("a", key("k"))).await.write.resume().await,
        Ok(Resume::Afresh)
    );
}

async fn p2_f_cleaning_up_a_dead_attempt_spares_what_its_retry_inherited(world: World) {
    let (gateway, keeper) = (world.gateway(), world.gateway());
    let saved = checkpointed(&gateway, "a", key("k")).await;
    let dead = saved.clone().with("never saved");
    keeper.suspect(&dead.write.owner(), dead.layout.extents[1].chunk.unwrap()).await.unwrap();
    let note = [keeper.notes().await.remove(0)];
    assert_eq!(keeper.collect(&note, &[dead.id]).await, Ok(vec![saved.layout]));
    assert!(keeper.notes().await.is_empty());

    let retry = resumed(&gateway, "a", key("k")).await.with("back");
    retry.clone().finish().await.unwrap();
    assert_eq!(keeper.collect(&note, &[dead.id]).await, Ok(vec![retry.layout.clone()]));
    gateway.remove("a", new_key()).await.unwrap();
    assert_eq!(keeper.collect(&note, &[dead.id]).await, Ok(vec![retry.layout]));
}

async fn p2_f_chunks_that_lose_are_noted(world: World) {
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

async fn p1_d_a_collected_version_needs_no_fence_to_stay_gone(world: World) {
    let gateway = world.gateway();
    for (name, key, refusal) in
        [("dated", new_key(), Error::KeyExpired), ("chosen", key("k"), Error::Superseded)]
    {
        let first = gateway.upload(name, key, "collected").await;
        let written = first.clone().finish().await.unwrap();
        let second = gateway.upload(name, new_key(), "current").await;
        second.clone().finish().await.unwrap();
        let mut notes = gateway.notes().await;
        notes.retain(|note| note.version.is_some());
        assert_eq!(gateway.drop_versions(&notes).await, Ok((1, vec![second.layout])));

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

async fn many_versions_are_collected_by_one_commit_and_one_read(world: World) {
    let gateway = world.gateway();
    for name in ["a", "b", "c", "d", "e", "f"].repeat(6) {
        gateway.put(name, new_key(), "bytes").await.unwrap();
    }
    let (mut notes, mut calls) = (gateway.notes().await, 0);
    gateway.tap.counts();
    while !notes.is_empty() {
        let (taken, _) = gateway.drop_versions(&notes).await.unwrap();
        notes.drain(..taken);
        calls += 1;
    }
    let counts = gateway.tap.counts();
    assert_eq!((calls, counts.commits, counts.reads, counts.writes), (2, 2, 2, 30));
    assert!(gateway.notes().await.is_empty());
}

async fn p4_d_garbage_ages_by_whole_periods_whoever_counts_them(world: World) {
    let gateway = world.gateway();
    let ages = async || gateway.notes().await.iter().map(|note| note.ticks).collect::<Vec<_>>();
    let watch = async |keeper: &mut Ticks, period| gateway.tick(keeper, period).await.unwrap();
    let [mut first, mut second, mut third] = [(); 3].map(|()| Ticks::default());
    gateway.put("a", new_key(), "1").await.unwrap();
    gateway.put("a", new_key(), "2").await.unwrap();

    watch(&mut first, Duration::ZERO).await;
    watch(&mut second, Duration::ZERO).await;
    watch(&mut first, Duration::from_secs(3600)).await;
    assert_eq!(ages().await, [0], "nobody has watched for a period");
    watch(&mut first, Duration::ZERO).await;
    watch(&mut second, Duration::ZERO).await;
    assert_eq!(ages().await, [1], "two keepers saw the same period");

    gateway.put("a", new_key(), "3").await.unwrap();
    watch(&mut third, Duration::ZERO).await;
    watch(&mut third, Duration::ZERO).await;
    assert_eq!(ages().await, [2, 1]);
}

/// A new keeper counts one tick, and is gone.
pub(crate) async fn tick_once(keeper: &Gateway) {
    let mut ticks = Ticks::default();
    for _ in 0..2 {
        keeper.tick(&mut ticks, Duration::ZERO).await.unwrap();
    }
}

async fn p2_f_a_checkpoint_ages_from_its_last_sign_of_life(world: World) {
    let gateway = world.gateway();
    let age = async || only_checkpoint(&gateway).await.ticks;
    let first = checkpointed(&gateway, "a", key("k")).await;
    tick_once(&gateway).await;
    tick_once(&gateway).await;
    assert_eq!(age().await, 2);
    assert_eq!(first.write.checkpoint(first.progress()).await, Ok(true));
    assert_eq!(age().await, 0);
    tick_once(&gateway).await;
    assert_eq!(age().await, 1);
    resumed(&gateway, "a", key("k")).await;
    assert_eq!(age().await, 0);
}

async fn p2_f_a_suspect_ages_from_its_first_sighting_and_ends_no_upload(world: World) {
    let gateway = world.gateway();
    let upload = gateway.upload("a", new_key(), "front").await.with("back");
    for sighted in [&upload.layout.extents[..1], &upload.layout.extents] {
        for extent in sighted {
            gateway.suspect(&upload.write.owner(), extent.chunk.unwrap()).await.unwrap();
        }
        tick_once(&gateway).await;
    }
    let notes = gateway.notes().await;
    let ages = Vec::from_iter(notes.iter().map(|note| (note.is_suspect, note.ticks)));
    assert_eq!(ages, [(true, 2), (true, 1)]);
    gateway.dismiss(&notes[0]).await.unwrap();
    assert_eq!(gateway.notes().await.len(), 1);
    upload.finish().await.unwrap();
}

async fn p4_d_a_lost_answers_note_spares_its_version_without_reading_the_others(world: World) {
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
    assert!(gateway.collect(&[note], &[first.id]).await.unwrap().contains(&first.layout));
    assert_eq!(gateway.tap.counts().rows, 1);
}

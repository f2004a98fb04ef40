//! The collector against uploads that are slow, paused or retried.

use keelhaul_catalog::{Cursor, Error, Resume, Unfinished};

use crate::harness::{Gateway, World, key, new_key, request};
use crate::uploads::{checkpointed, resumed};

on_both_engines!(
    p1_d_a_paused_commit_cannot_name_collected_chunks,
    p1_d_an_upload_that_races_the_collector_fails_or_is_whole,
    p1_d_an_expired_checkpoint_takes_its_holder_with_it,
    p2_f_cleaning_up_a_dead_attempt_spares_what_its_retry_inherited,
    p2_f_chunks_that_lose_are_noted,
);

async fn only_checkpoint(keeper: &Gateway) -> Unfinished {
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
    tokio::time::sleep(std::time::Duration::from_millis(3)).await;
    assert_eq!(second.write.checkpoint(second.progress()).await, Ok(true));
    assert_eq!(keeper.expire_checkpoint(&before_heartbeat).await, Ok(false));

    assert_eq!(keeper.expire_checkpoint(&only_checkpoint(&keeper).await).await, Ok(true));
    assert_eq!(keeper.collect(&keeper.notes().await[0], &[first.id]).await, Ok(vec![]));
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
    dead.write.abandon(dead.layout.clone()).await.unwrap();
    let note = keeper.notes().await.remove(0);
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

//! Counts of usage stay exact, through uploads of every kind, splits, moves, restores and a census.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::{BucketName, Step, Totals, WriteRequest};
use keelhaul_model::object::Usage;

use crate::harness::{BUCKET, Gateway, Shards, World, key, new_key, request, sample_rows};
use crate::moves::{advance_to, begin, edit_map, finish, names};
use crate::multipart::{completion, create_as, part, standings};
use crate::uploads::checkpointed;

/// It also holds the tallies against a recount, and `totals` against the tallies.
async fn usage(gateway: &Gateway, totals: &mut Totals) -> Usage {
    assert_eq!(gateway.recount().await, Ok(Vec::new()));
    let page = gateway.usage(BUCKET.tenant, "").await.unwrap();
    totals.update(gateway).await.unwrap();
    assert!(totals.is_counted() && !page.counting);
    assert_eq!(Some(totals.of(BUCKET.tenant, BUCKET.name)), page.buckets[0].usage);
    totals.of(BUCKET.tenant, "")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_140_parts_and_checkpoints_count_once_and_only_while_they_last() {
    let world = World::start().await;
    let (gateway, mut totals) = (world.gateway(), Totals::default());
    let mut held = async || {
        let Usage { objects, object_bytes, uploads, upload_bytes, .. } =
            usage(&gateway, &mut totals).await;
        [objects, object_bytes, uploads, upload_bytes]
    };
    let slow = checkpointed(&gateway, "slow", new_key()).await;
    let size = slow.sum.size;
    assert_eq!(held().await, [0, 0, 0, size]);
    slow.with("!").finish().await.unwrap();
    assert_eq!(held().await, [1, size + 1, 0, 0]);
    gateway.remove("slow", new_key()).await.unwrap();

    let id = create_as(&gateway, "a", new_key(), false).await.unwrap();
    for number in (1..=100).chain([1]) {
        part(&gateway, &id, number, new_key(), "ab").await.finish().await.unwrap();
    }
    assert_eq!(held().await, [0, 0, 1, 200]);
    completion(&gateway, &id, &Vec::from_iter(2..=100)).await.await.unwrap();
    assert_eq!(held().await, [1, 198, 0, 2]);
    // The parts are cleared in two commands.
    let (keeper, ended) = (world.gateway(), standings(&gateway).await.remove(0));
    let mut pause = keeper.tap.pause_after(1);
    let (cleared, ()) = tokio::join!(keeper.collector().clear_multipart(&ended), async {
        pause.reached().await;
        assert_eq!(held().await, [1, 198, 0, 0]);
        pause.wake();
    });
    assert_eq!((cleared, held().await), (Ok(true), [1, 198, 0, 0]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_140_usage_is_exact_after_a_split_a_move_and_a_restore() {
    let world = World::start().await;
    let (keeper, mut totals, names) = (world.gateway(), Totals::default(), names("name"));
    let mut size = 0;
    let mut grow = async || {
        size += 1;
        for name in &names {
            keeper.put(name, new_key(), &"x".repeat(size)).await.unwrap();
        }
        Usage { objects: 40, object_bytes: 40 * size as u64, ..Usage::default() }
    };
    // A split, and then all of the new range goes back, and there again.
    for _ in 0..3 {
        begin(&keeper, 2).await;
        for step in [Step::Marked, Step::Copied, Step::Published] {
            advance_to(&keeper, step).await;
            assert_eq!(grow().await, usage(&keeper, &mut totals).await);
        }
        finish(&keeper).await;
    }
    let (saved, mut backup) = (grow().await, Vec::new());
    keeper.back_up(&mut backup).await.unwrap();
    for name in &names {
        keeper.remove(name, new_key()).await.unwrap();
    }
    assert_eq!(usage(&keeper, &mut totals).await, Usage::default());
    assert_eq!(usage(&world.restore(backup).await.0, &mut totals).await, saved);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_totals_read_only_the_buckets_that_have_changed() {
    let world = World::start().await;
    let (gateway, keeper, mut totals) = (world.gateway(), world.gateway(), Totals::default());
    let fill = async |number| {
        let bucket = BucketName { name: &format!("still-{number}"), ..BUCKET };
        gateway.buckets().create(bucket, new_key()).await.unwrap();
        let put = gateway.start(WriteRequest { bucket, ..request("a", new_key()) }).await;
        put.with("x").finish().await.unwrap();
    };
    join_all((0..300).map(fill)).await;
    world.pass(Duration::ZERO).await;
    totals.update(&keeper).await.unwrap();
    keeper.tap.counts();

    fill(300).await;
    totals.update(&keeper).await.unwrap();
    assert_eq!((totals.of(BUCKET.tenant, "").objects, keeper.tap.counts().rows), (301, 1));
    assert!(gateway.usage(BUCKET.tenant, "").await.unwrap().more);
}

/// Names are changed on both sides of each of the census's reads: behind its window, in it, and ahead.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_140_a_census_is_exact_beside_writes_a_split_and_a_rival() {
    const COUNT: usize = 24_000;
    let name = |n: usize| format!("segment-{n:06}");
    let mut shards = Shards::start(0, 1);
    shards.add(|store| store.load(sample_rows(1, (0..COUNT).map(name))).unwrap());
    shards.add(|_| {});
    let world = World { shards };
    let [keeper, rival, writer] = [(); 3].map(|()| world.gateway());
    assert!(writer.usage(BUCKET.tenant, "").await.unwrap().counting);
    let mut round = 0;
    let mut write = async || {
        round += 2;
        let change = async |n| {
            writer.put(&name(n), new_key(), "again").await.unwrap();
            writer.remove(&name(n + 1), new_key()).await.unwrap();
            checkpointed(&writer, &format!("{}+", name(n)), key("long")).await;
        };
        join_all((round..COUNT).step_by(1000).map(change)).await;
    };

    let mut late = rival.tap.pause_after(2);
    let mut late_census = std::pin::pin!(rival.count_usage());
    tokio::select! {
        _ = &mut late_census => unreachable!("it is paused"),
        () = late.reached() => {}
    }
    let mut pauses = Vec::from_iter(
        (0..3).map(|_| (keeper.tap.pause_at_next_answer(), keeper.tap.pause_after(0))),
    );
    let disturb = async {
        for (index, (mut after, mut before)) in pauses.drain(..).enumerate() {
            after.reached().await;
            write().await;
            if index == 0 {
                // The first window becomes too large for one read.
                for batch in Vec::from_iter((0..5000).map(|n| format!("new-{n}"))).chunks(500) {
                    join_all(
                        batch.iter().map(async |it| writer.put(it, new_key(), "x").await.unwrap()),
                    )
                    .await;
                }
            }
            after.wake();
            before.reached().await;
            write().await;
            before.wake();
        }
    };
    tokio::select! {
        ended = keeper.count_usage() => panic!("it has ended too soon: {ended:?}"),
        () = disturb => {}
    }
    let mut stopped = rival.tap.pause_after(0);
    late.wake();
    tokio::select! {
        ended = &mut late_census => panic!("it has ended too soon: {ended:?}"),
        () = stopped.reached() => {}
    }
    write().await;
    edit_map(&writer, |map| map.shards = world.shards.map()).await;
    assert_eq!(writer.moves().plan().await, Ok(true));
    finish(&writer).await;
    write().await;
    writer.count_usage().await.unwrap();
    let objects = usage(&writer, &mut Totals::default()).await.objects as usize;
    assert_eq!(objects, COUNT + 5000 - 8 * COUNT / 1000);
}

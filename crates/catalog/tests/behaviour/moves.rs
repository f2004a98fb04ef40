//! Ranges that move between shards, against writers, stale maps and movers that stop anywhere.

use std::time::Duration;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join_all;
use keelhaul_catalog::{BucketName, Error, Step, WriteRequest};
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::cluster::{ClusterMap, RangeMove, Shard, Topology};
use keelhaul_model::object::List;
use keelhaul_model::units::Size;
use keelhaul_model::{ShardId, Version};

use crate::harness::{BUCKET, Gateway, Shards, World, key, new_key, request, sample_rows};
use crate::uploads::{checkpointed, resumed};

/// Enough that some are on each side of every boundary here.
const NAMES: usize = 40;

pub(crate) fn names(prefix: &str) -> Vec<String> {
    (0..NAMES).map(|n| format!("{prefix} {n}")).collect()
}

pub(crate) async fn edit_map(keeper: &Gateway, edit: impl FnOnce(&mut ClusterMap)) {
    let mut map = keeper.refresh_map().await.unwrap().as_ref().clone();
    edit(&mut map);
    keeper.update_map(map).await.unwrap();
}

/// Begins to move the range that holds `partition`, from there on, to the other of the two shards.
pub(crate) async fn begin(keeper: &Gateway, partition: u8) {
    begin_at(keeper, vec![partition]).await;
}

/// The same from any position.
pub(crate) async fn begin_at(keeper: &Gateway, start: Vec<u8>) {
    let begin = |map: &mut ClusterMap| {
        let source = map.ranges.iter().rfind(|range| range.start <= start).cloned();
        let (destination, epoch) =
            (ShardId(1 - source.as_ref().unwrap().shard.0), map.epoch.next());
        map.range_move = Some(RangeMove { source, start, destination, epoch });
    };
    edit_map(keeper, begin).await;
}

pub(crate) async fn advance_to(keeper: &Gateway, step: Step) {
    while keeper.moves().advance().await.unwrap().expect("a move") != step {}
}

pub(crate) async fn finish(keeper: &Gateway) {
    while keeper.moves().advance().await.unwrap().is_some() {}
}

/// How many records of this space the two shards hold, whether they own them or not.
pub(crate) async fn stored(world: &World, space: u8) -> [usize; 2] {
    [world.rows(0, space..space + 1).await.len(), world.rows(1, space..space + 1).await.len()]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_e_all_that_a_name_has_moves_with_it_and_a_stale_map_costs_a_retry() {
    let world = World::start().await;
    let (writer, reader, keeper) = (world.gateway(), world.gateway(), world.gateway());
    let gone = BucketName { name: "gone", ..BUCKET };
    keeper.buckets().create(gone, new_key()).await.unwrap();
    let mut before = Vec::new();
    for name in names("purged") {
        let old_key = new_key();
        writer.put(&name, old_key, "old").await.unwrap();
        writer.remove(&name, new_key()).await.unwrap();
        before.push((name, old_key));
    }
    keeper.purge_all().await;
    let mut attempts = Vec::new();
    for name in names("kept") {
        let first = writer.put(&name, key("first"), "first").await.unwrap();
        writer.put(&name, key("second"), "second").await.unwrap();
        assert_eq!(reader.version(&name).await, Some(first.version + 1));
        let saved = checkpointed(&writer, &name, key("long")).await;
        let fenced = writer.upload(&name, key("fenced"), "collected").await;
        keeper.collector().fence(&fenced.write.owner(), &[fenced.id]).await.unwrap();
        let late = writer.start(WriteRequest { bucket: gone, ..request(&name, new_key()) }).await;
        attempts.push((name, first, saved, fenced, late));
    }
    keeper.buckets().delete(gone, new_key()).await.unwrap();
    let objects = stored(&world, b'o').await;

    // The source keeps its stale copy for now.
    begin(&keeper, 2).await;
    advance_to(&keeper, Step::Published).await;
    for (name, first, saved, fenced, late) in attempts {
        assert_eq!(writer.put(&name, key("first"), "first").await, Ok(first));
        assert_eq!(
            keeper
                .objects()
                .get_version(BUCKET, &name, Version(first.version))
                .await
                .unwrap()
                .info
                .size,
            5
        );
        assert_eq!(fenced.finish().await, Err(Error::Superseded));
        assert_eq!(late.with("late").finish().await, Err(Error::BucketNotFound));
        let retry = resumed(&keeper, &name, key("long")).await;
        assert_eq!(retry.progress(), saved.progress());
        retry.finish().await.unwrap();
        assert_eq!(reader.version(&name).await, Some(first.version + 2));
    }
    for (name, old_key) in before {
        assert_eq!(writer.put(&name, old_key, "old").await, Err(Error::KeyExpired));
        assert!(writer.put(&name, new_key(), "new").await.unwrap().version > 1);
        writer.remove(&name, new_key()).await.unwrap();
    }

    finish(&keeper).await;
    let after = stored(&world, b'o').await;
    assert!(after[0] < objects[0] && after[0] + after[1] == NAMES, "{objects:?} {after:?}");
    assert_eq!(stored(&world, b'+').await, [0, 0]);
}

/// A mover is paused before each of its commits in turn. Meanwhile every name changes, and another
/// mover takes the range away and brings it back. The first wakes both during and after that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_e_a_mover_may_sleep_before_any_commit_and_wake_at_any_time() {
    let world = World::start().await;
    let (writer, keeper, names) = (world.gateway(), world.gateway(), names("name"));
    let mut version = 0;
    let mut overwrite = async || {
        version += 1;
        let put = async |name: &String| writer.put(name, new_key(), "bytes").await.unwrap().version;
        assert_eq!(join_all(names.iter().map(put)).await, [version; NAMES]);
    };
    overwrite().await;
    // Mark, copy, log, freeze, release, activate, publish, sweep, finish.
    for (commits, wake_early) in (0..9).flat_map(|commits| [(commits, true), (commits, false)]) {
        begin(&keeper, 8).await;
        let sleeper = world.gateway();
        let mut pause = sleeper.tap.pause_after(commits);
        let (marked, has_marked) = tokio::sync::oneshot::channel();
        let (written, has_written) = tokio::sync::oneshot::channel::<()>();
        let slow = tokio::spawn(async move {
            sleeper.moves().advance().await.unwrap();
            let _ = (marked.send(()), has_written.await);
            // It stops with its own move, or it would help with the next.
            while !matches!(
                sleeper.moves().advance().await.unwrap(),
                None | Some(Step::Finished | Step::Overtaken)
            ) {}
        });
        if commits > 0 {
            has_marked.await.unwrap();
            overwrite().await;
        }
        drop(written);
        pause.reached().await;

        // Writers lift its freeze, or finish its hand-over.
        overwrite().await;
        if wake_early && commits < 5 {
            advance_to(&keeper, Step::Frozen).await;
        }
        if !wake_early {
            finish(&keeper).await;
            overwrite().await;
            begin(&keeper, 8).await;
            finish(&keeper).await;
        }
        pause.wake();
        slow.await.unwrap();
        finish(&keeper).await;
        overwrite().await;
        assert_eq!(stored(&world, b'o').await.iter().sum::<usize>(), NAMES);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_a_range_is_not_released_with_writes_that_came_after_its_freeze_was_lifted() {
    let world = World::start().await;
    let (writer, mover, names) = (world.gateway(), world.gateway(), names("name"));
    begin(&mover, 8).await;
    advance_to(&mover, Step::Frozen).await;
    let mut pause = mover.tap.pause_after(0);
    let write = async {
        pause.reached().await;
        join_all(names.iter().map(async |it| writer.put(it, new_key(), "x").await.unwrap())).await;
        pause.wake();
    };
    let (release, ()) = tokio::join!(mover.moves().advance(), write);
    assert_eq!(release, Ok(Some(Step::Overtaken)));
    finish(&mover).await;
    assert_eq!(join_all(names.iter().map(|name| writer.version(name))).await, [Some(1); NAMES]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_e_rival_movers_under_load_lose_no_write_and_bring_back_no_deleted_object() {
    let world = World::start().await;
    let (keeper, rival, lister) = (world.gateway(), world.gateway(), world.gateway());
    let still: Vec<_> = (0..1500).map(|n| format!("still {n:04}")).collect();
    join_all(still.iter().map(async |name| keeper.put(name, new_key(), "x").await.unwrap())).await;

    let stop = Arc::new(AtomicBool::new(false));
    let churn = |(gateway, name): (Gateway, String)| {
        let stop = stop.clone();
        tokio::spawn(async move {
            let mut last = 0;
            while !stop.load(Relaxed) {
                let key = new_key();
                let written = gateway.put(&name, key, "bytes").await.unwrap();
                assert!(written.version > std::mem::replace(&mut last, written.version));
                assert_eq!(gateway.version(&name).await, Some(last));
                assert_eq!(gateway.remove(&name, new_key()).await, Ok(Some(last)));
                assert_eq!(gateway.put(&name, key, "bytes").await, Ok(written));
                assert_eq!(gateway.version(&name).await, None);
            }
        })
    };
    let gateways = [world.gateway(), world.gateway()].into_iter().cycle();
    let writers: Vec<_> = gateways.zip(names("busy")).map(churn).collect();
    for partition in [4, 12, 8, 4, 1] {
        begin(&keeper, partition).await;
        rival.refresh_map().await.unwrap();
        let request =
            List { bucket: BUCKET.name.into(), prefix: "still".into(), ..List::default() };
        let (.., page) =
            tokio::join!(finish(&keeper), finish(&rival), lister.objects().list("farm", &request));
        assert!(page.unwrap().entries.iter().map(|entry| &entry.name).eq(&still[..1000]));
    }
    stop.store(true, Relaxed);
    join_all(writers).await.into_iter().for_each(Result::unwrap);
    assert_eq!(stored(&world, b'o').await.iter().sum::<usize>(), still.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shard_that_leaves_gives_up_its_ranges_and_an_empty_one_gets_half_of_one() {
    // With a single partition, the split has to be found among the names.
    let world = World::empty();
    let keeper = world.gateway();
    let mut map = ClusterMap::from(Topology { partitions: 1, ..world.map().topology });
    let second = map.shards.pop().unwrap();
    keeper.create_map(map).await.unwrap();
    keeper.buckets().create(BUCKET, new_key()).await.unwrap();
    edit_map(&keeper, |map| map.shards.push(second)).await;
    assert_eq!(keeper.moves().plan().await, Ok(false));
    for name in names("name") {
        keeper.put(&name, new_key(), "bytes").await.unwrap();
    }

    for (leaving, expected) in [(false, [NAMES / 2; 2]), (true, [NAMES, 0])] {
        edit_map(&keeper, |map| map.shards[1].leaving = leaving).await;
        assert_eq!(keeper.moves().plan().await, Ok(true));
        finish(&keeper).await;
        assert_eq!(keeper.moves().plan().await, Ok(false));
        assert_eq!(stored(&world, b'o').await, expected);
    }
}

/// A world whose second shard has just been added, and is about to get half of the keys.
async fn growing(world: World) -> (World, Gateway) {
    let (keeper, mut map) = (world.gateway(), world.map());
    let second = map.shards.split_off(1).remove(0);
    keeper.create_map(map).await.unwrap();
    keeper.buckets().create(BUCKET, new_key()).await.unwrap();
    edit_map(&keeper, |map| map.shards.push(second)).await;
    assert_eq!(keeper.moves().plan().await, Ok(true));
    (world, keeper)
}

/// A mover is paused before each of its commits in turn. Its move is called off, names are deleted,
/// and the mover wakes in the middle of a second move of the same range to the same shard.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_e_a_move_that_is_called_off_leaves_nothing_for_a_later_one_to_trip_over() {
    let names = names("name");
    let (deleted, kept) = names.split_at(NAMES / 2);
    // Mark, copy, log, freeze, release.
    for commits in 0..5 {
        let (world, keeper) = growing(World::empty()).await;
        let write = async |names: &[String]| {
            let put = async |name: &String| keeper.put(name, new_key(), "x").await.unwrap().version;
            join_all(names.iter().map(put)).await
        };
        write(&names).await;
        let (sleeper, is_late) = (world.gateway(), AtomicBool::new(false));
        let mut pause = sleeper.tap.pause_after(commits);
        let sleep = async {
            sleeper.moves().advance().await.unwrap();
            if commits > 0 {
                write(&names).await;
            }
            while !is_late.load(Relaxed) {
                sleeper.moves().advance().await.unwrap();
            }
        };
        let call_off = async {
            pause.reached().await;
            write(&names).await;
            edit_map(&keeper, |map| map.shards[1].leaving = true).await;
            assert_eq!(keeper.moves().advance().await, Ok(Some(Step::CalledOff)));
            // It is too late to think better of it.
            edit_map(&keeper, |map| map.shards[1].leaving = false).await;
            finish(&keeper).await;
            for name in deleted {
                keeper.remove(name, new_key()).await.unwrap();
            }
            assert_eq!(keeper.map().await.ranges.len(), 1);
            assert_eq!(stored(&world, b'+').await, [0, 0]);

            assert_eq!(keeper.moves().plan().await, Ok(true));
            advance_to(&keeper, Step::Marked).await;
            if commits > 1 {
                assert!(matches!(keeper.moves().advance().await, Err(Error::Invalid(_))));
                world.shards.wipe(1);
            }
            advance_to(&keeper, if commits == 4 { Step::Frozen } else { Step::Copied }).await;
            let versions = if commits == 4 { None } else { Some(write(kept).await) };
            is_late.store(true, Relaxed);
            pause.wake();
            versions
        };
        let ((), versions) = tokio::join!(sleep, call_off);

        finish(&keeper).await;
        let found = join_all(kept.iter().map(|name| keeper.version(name))).await;
        assert!(found.into_iter().flatten().eq(versions.unwrap_or(vec![3; kept.len()])));
        let objects = stored(&world, b'o').await;
        assert!(objects[1] > 0 && objects[0] + objects[1] == kept.len(), "{commits}: {objects:?}");
    }
}

/// The second shard is added on folders that have its rows from an earlier use.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_nothing_is_moved_to_a_shard_whose_rows_would_bring_deleted_objects_back() {
    let mut shards = Shards::start(1, 1);
    let rows = || sample_rows(16, names("deleted").into_iter()).into_iter();
    shards.add(|store| store.load(rows().filter(|(key, _)| key[0] == b'o')).unwrap());
    let (world, keeper) = growing(World { shards }).await;
    advance_to(&keeper, Step::Marked).await;
    assert!(matches!(keeper.moves().advance().await, Err(Error::Invalid(_))));
    assert!(matches!(keeper.moves().check_destination().await, Err(Error::Invalid(_))));
    assert_eq!(stored(&world, b'o').await, [0, NAMES], "they may be somebody's only copy");

    world.shards.wipe(1);
    finish(&keeper).await;
    assert_eq!(keeper.map().await.ranges.len(), 2);
}

/// A read can see a first delivery's files before the rest of it. Here those are rows that were
/// loaded, and the whole delivery takes their place before any command is answered.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shard_is_not_called_used_for_a_delivery_that_is_half_applied() {
    let mut shards = Shards::start(1, 1);
    let rows = || sample_rows(16, names("arriving").into_iter()).into_iter();
    shards.add(|store| store.load(rows().filter(|(key, _)| key[0] == b'o')).unwrap());
    let (world, keeper) = growing(World { shards }).await;
    advance_to(&keeper, Step::Marked).await;
    let reporter = world.gateway();
    let mut pause = reporter.tap.pause_after(0);
    let mut verdict = std::pin::pin!(reporter.moves().check_destination());
    tokio::select! {
        verdict = &mut verdict => panic!("from reads alone, it says {verdict:?}"),
        () = pause.reached() => {}
    }
    world.shards.wipe(1);
    advance_to(&keeper, Step::Copied).await;
    pause.wake();
    assert_eq!(verdict.await, Ok(()));
}

/// The mover's own destination still takes its pages, so only the source can tell it to stop.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_e_a_move_that_is_called_off_does_not_carry_off_the_log_of_one_to_another_shard() {
    let (world, keeper) = growing(World { shards: Shards::start(3, 1) }).await;
    let names = names("name");
    let put = async |name: &String| keeper.put(name, new_key(), "x").await.unwrap().version;
    advance_to(&keeper, Step::Copied).await;
    // A log so long that a mover goes over it a second time before it freezes the range.
    for name in names.iter().cycle().take(4 * NAMES) {
        put(name).await;
    }
    assert!(stored(&world, b'+').await[0] > NAMES);

    let sleeper = world.gateway();
    let mut pause = sleeper.tap.pause_after(0);
    let move_elsewhere = async {
        pause.reached().await;
        edit_map(&keeper, |map| map.shards[1].leaving = true).await;
        finish(&keeper).await;
        edit_map(&keeper, |map| map.shards.push(world.shards.map().remove(2))).await;
        assert_eq!(keeper.moves().plan().await, Ok(true));
        advance_to(&keeper, Step::Copied).await;
        let versions = join_all(names.iter().map(put)).await;
        pause.wake();
        versions
    };
    let (step, versions) = tokio::join!(sleeper.moves().advance(), move_elsewhere);
    assert_eq!(step, Ok(Some(Step::Overtaken)));

    finish(&keeper).await;
    assert_eq!(keeper.map().await.ranges[1].shard, ShardId(2));
    let found = join_all(names.iter().map(|name| keeper.version(name))).await;
    assert_eq!(found, Vec::from_iter(versions.into_iter().map(Some)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_goes_on_once_its_source_has_given_the_range_up() {
    let (_world, keeper) = growing(World::empty()).await;
    advance_to(&keeper, Step::Released).await;
    edit_map(&keeper, |map| map.shards[1].leaving = true).await;
    assert_eq!(keeper.moves().advance().await, Ok(Some(Step::Activated)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_names_that_stay_are_served_though_the_destination_is_lost_after_the_release() {
    let (world, keeper) = growing(World::empty()).await;
    let names = names("name");
    for name in &names {
        keeper.put(name, new_key(), "bytes").await.unwrap();
    }
    advance_to(&keeper, Step::Released).await;
    let endpoints = keeper.map().await.shards[1].endpoints.clone();
    edit_map(&keeper, |map| map.shards[1].endpoints = vec!["127.0.0.1:1".into()]).await;
    let hasty = world.gateway_with_timeout(Duration::from_secs(2));
    eventually("the map changes", async || {
        hasty.moves().advance().await == Ok(Some(Step::Published))
    })
    .await;
    let served = async || {
        let gets = join_all(names.iter().map(|name| hasty.objects().get(BUCKET, name))).await;
        gets.into_iter().flatten().inspect(|found| assert!(found.is_some())).count()
    };
    eventually("some names are served", async || served().await > 0).await;

    // A reader takes the step that is left.
    edit_map(&keeper, |map| map.shards[1].endpoints = endpoints).await;
    assert_eq!(join_all(names.iter().map(|name| keeper.version(name))).await, [Some(1); NAMES]);
    finish(&keeper).await;
    assert_eq!(stored(&world, b'o').await.iter().sum::<usize>(), NAMES);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_moves_between_two_names_for_one_database() {
    let world = World::empty();
    let (keeper, mut map) = (world.gateway(), world.map());
    let twin = Shard { endpoints: map.shards[0].endpoints.clone(), ..map.shards.remove(1) };
    keeper.create_map(map).await.unwrap();
    edit_map(&keeper, |map| map.shards.push(twin)).await;
    begin(&keeper, 4).await;
    // Were it to go on, the sweep would delete the only copy.
    let mover = world.gateway_with_timeout(Duration::from_secs(5));
    let error = mover.moves().advance().await.unwrap_err();
    assert!(error.to_string().contains("this is a member of shard 0"), "{error}");
}

/// Its records fill several files, and the changes that are made meanwhile several pages of log.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_e_a_large_range_is_copied_in_files_and_split_near_its_middle() {
    const COUNT: usize = 200_000;
    // One job has most of the names, so the middle is not where the names first differ.
    let name = |n: usize| format!("job-{}/segment-{n:06}", (n % 20).min(4));
    let mut shards = Shards::start(0, 1);
    shards.add(|store| store.load(sample_rows(1, (0..COUNT).map(name))).unwrap());
    shards.add(|_| {});
    let world = World { shards };
    let (keeper, writer) = (world.gateway(), world.gateway());
    edit_map(&keeper, |map| map.shards = world.shards.map()).await;
    assert_eq!(keeper.moves().plan().await, Ok(true));
    assert!(keeper.tap.counts().rows < COUNT / 4);

    advance_to(&keeper, Step::Copied).await;
    let changed = Vec::from_iter((0..COUNT).step_by(23).map(name));
    for batch in changed.chunks(500) {
        join_all(batch.iter().map(async |it| writer.put(it, new_key(), "x").await.unwrap())).await;
    }
    assert_eq!(keeper.moves().advance().await, Ok(Some(Step::Copied)));
    finish(&keeper).await;
    let [kept, moved] = stored(&world, b'o').await;
    assert!(kept + moved == COUNT && kept.abs_diff(moved) < COUNT / 5, "{kept} and {moved}");
    for batch in changed.chunks(500) {
        let versions = join_all(batch.iter().map(|name| writer.version(name))).await;
        assert!(versions.iter().all(|version| *version == Some(2)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p5_l_a_move_delivers_files_that_its_destination_has_the_memory_for() {
    let world = World::start().await;
    world.shards.restart(1, |config| config.node.memory = Some(Size::mib(32)));
    let keeper = world.gateway();
    for batch in 0..40 {
        let put = async |name: String| {
            let upload = keeper.upload(&name, new_key(), "first").await;
            (0..100).fold(upload, |upload, _| upload.with("more")).finish().await.unwrap();
        };
        join_all(names(&batch.to_string()).into_iter().map(put)).await;
    }
    begin(&keeper, 2).await;
    let mut largest = 0;
    while keeper.moves().advance().await.unwrap().is_some() {
        largest = largest.max(keeper.tap.last_command().len() >> 10);
    }
    assert!((512..1024).contains(&largest), "the largest delivery has {largest} KiB");
    let [stayed, moved] = stored(&world, b'o').await;
    assert_eq!(stayed + moved, 40 * NAMES);
}

//! The source of a move is put on a copy from before that. It stops, and the catalog is recovered.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::Step;
use keelhaul_model::ShardId;
use keelhaul_model::cluster::{ClusterMap, RangeMove};

use crate::harness::{BUCKET, Gateway, Pause, Shards, World, is_refused, new_key, sample_rows};
use crate::moves::{advance_to, edit_map, finish, names};
use crate::salvage::{salvage, survivors};

/// It begins with the partitions from 8 on.
const SOURCE: usize = 1;
/// It begins with none.
const SPARE: usize = 2;

/// Three shards, and a first version of each name.
async fn start() -> (World, Gateway) {
    let world = World { shards: Shards::start(3, 1) };
    let (keeper, mut map) = (world.gateway(), world.map());
    map.shards.pop();
    keeper.create_map(map).await.unwrap();
    keeper.buckets().create(BUCKET, new_key()).await.unwrap();
    edit_map(&keeper, |map| map.shards = world.shards.map()).await;
    put_all(&keeper, "name").await;
    (world, keeper)
}

async fn put_all(gateway: &Gateway, prefix: &str) {
    let put = async |name: String| gateway.put(&name, new_key(), "x").await.unwrap();
    join_all(names(prefix).into_iter().map(put)).await;
}

/// How many of the names a new process finds.
async fn found(world: &World, prefix: &str) -> usize {
    let (reader, names) = (world.gateway(), names(prefix));
    join_all(names.iter().map(|name| reader.version(name))).await.iter().flatten().count()
}

/// A loss is reported first, since it is worse than a name that is out of reach.
async fn assert_nothing_is_lost(world: &World, prefix: &str) {
    let (reader, names) = (world.gateway(), names(prefix));
    let found = join_all(names.iter().map(|name| reader.objects().get(BUCKET, name))).await;
    let lost = found.iter().filter(|it| matches!(it, Ok(None))).count();
    assert_eq!(lost, 0, "confirmed puts cannot be read");
    assert_eq!(found.into_iter().find_map(Result::err), None);
}

async fn stored(world: &World, shard: usize) -> usize {
    world.rows(shard, b'o'..b'p').await.len()
}

/// Plans a move of the range that holds `partition`, from there on.
async fn plan(keeper: &Gateway, partition: u8, destination: usize) {
    let plan = |map: &mut ClusterMap| {
        let (start, destination) = (vec![partition], ShardId(destination as u32));
        let source = map.ranges.iter().rfind(|range| range.start <= start).cloned();
        map.range_move = Some(RangeMove { source, start, destination, epoch: map.epoch.next() });
    };
    edit_map(keeper, plan).await;
}

async fn carry_out(keeper: &Gateway, partition: u8, destination: usize) {
    plan(keeper, partition, destination).await;
    finish(keeper).await;
}

/// No shard here has witnesses, so it is the keeper's mark that stops the source.
async fn put_old_source_in_place(world: &World) {
    world.shards.exchange_with_copy(SOURCE);
    world.until_stopped(SOURCE).await;
}

/// Gives a keeper of the new generation, in which the source has the partitions from 5 to 9.
async fn recover(world: &World) -> Gateway {
    world.restore(salvage(world).await).await.0
}

/// The mover sleeps at `pause` through `meanwhile`, and wakes once the source is on its copy.
async fn wake_to_an_old_source(
    world: &World,
    mover: &Gateway,
    mut pause: Pause,
    meanwhile: impl Future,
) {
    let mut step = std::pin::pin!(mover.moves().advance());
    let asleep = async {
        pause.reached().await;
        meanwhile.await;
        put_old_source_in_place(world).await;
    };
    tokio::select! {
        step = &mut step => panic!("it has not slept: {step:?}"),
        () = asleep => {}
    }
    pause.wake();
    is_refused(step).await;
}

/// The new generation has every name, and keeps them through a move.
async fn assert_recovery_loses_nothing(world: &World) {
    let keeper = recover(world).await;
    assert_nothing_is_lost(world, "name").await;
    put_all(&keeper, "later").await;
    carry_out(&keeper, 12, SOURCE).await;
    assert_nothing_is_lost(world, "name").await;
    assert_nothing_is_lost(world, "later").await;
}

/// No name is said not to exist, and a recovery would first tell of the loss.
async fn assert_loss_is_reported(world: &World, prefix: &str) {
    let (reader, names) = (world.gateway_with_timeout(Duration::from_secs(3)), names(prefix));
    let found = join_all(names.iter().map(|name| reader.objects().get(BUCKET, name))).await;
    assert!(!found.contains(&Ok(None)), "objects from before the copy are denied");
    assert!(found.iter().any(Result::is_err));
    assert!(survivors(world).await.shards_that_lack_ranges().any(|it| it == ShardId(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_an_old_source_gives_back_the_keys_that_it_kept_and_never_those_that_left() {
    let (world, keeper) = start().await;
    let before = stored(&world, SOURCE).await;
    world.shards.take_copy(SOURCE);
    let stale = world.gateway_that_never_polls();
    stale.version("any").await;
    carry_out(&keeper, 12, SPARE).await;
    let kept = stored(&world, SOURCE).await;
    assert!(0 < kept && kept < before);
    for name in names("name") {
        keeper.remove(&name, new_key()).await.unwrap();
    }

    put_old_source_in_place(&world).await;
    let keeper = recover(&world).await;
    assert_eq!(found(&world, "name").await, kept, "only the source has lost its deletes");
    let put = async |name: String| is_refused(stale.put(&name, new_key(), "x")).await;
    assert!(!join_all(names("stale").into_iter().map(put)).await.contains(&false));

    put_all(&keeper, "later").await;
    carry_out(&keeper, 12, SOURCE).await;
    assert_eq!(found(&world, "name").await, kept, "deleted objects have come back");
    assert_nothing_is_lost(&world, "later").await;
}

/// The mover was about to call off an earlier move of the same range.
async fn wake_a_mover_when_the_next_move_is(step: Step) {
    let (world, keeper) = start().await;
    world.shards.take_copy(SOURCE);
    plan(&keeper, 12, SPARE).await;
    edit_map(&keeper, |map| map.shards[SPARE].leaving = true).await;
    let sleeper = world.gateway();
    let meanwhile = async {
        finish(&keeper).await;
        edit_map(&keeper, |map| map.shards[SPARE].leaving = false).await;
        plan(&keeper, 12, SPARE).await;
        advance_to(&keeper, step).await;
    };
    wake_to_an_old_source(&world, &sleeper, sleeper.tap.pause_after(0), meanwhile).await;
    assert_recovery_loses_nothing(&world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_mover_that_wakes_does_not_give_an_old_source_its_keys_back() {
    wake_a_mover_when_the_next_move_is(Step::Finished).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_mover_that_wakes_does_not_call_off_a_later_move_on_an_old_source() {
    wake_a_mover_when_the_next_move_is(Step::Activated).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_an_old_source_has_all_its_keys_once_the_move_is_given_up_and_another_is_planned() {
    let (world, keeper) = start().await;
    [0, SOURCE, SPARE].into_iter().for_each(|shard| world.shards.take_copy(shard));
    carry_out(&keeper, 12, SPARE).await;
    put_old_source_in_place(&world).await;

    // With nobody to remember the move, that gives it up.
    drop(keeper);
    [0, SPARE].into_iter().for_each(|shard| world.shards.exchange_with_copy(shard));
    // The keeper's last poll may yet have stopped the root.
    let _ = tokio::time::timeout(Duration::from_secs(2), plan(&world.gateway(), 10, SPARE)).await;
    assert_recovery_loses_nothing(&world).await;
}

/// The copy is from after the source gave a range up, and before it removed its rows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_mover_that_wakes_does_not_sweep_a_range_that_has_come_back_to_an_old_source() {
    let (world, keeper) = start().await;
    plan(&keeper, 12, SPARE).await;
    advance_to(&keeper, Step::Published).await;
    world.shards.take_copy(SOURCE);
    let sleeper = world.gateway();
    let mut pause = sleeper.tap.pause_after(0);
    let meanwhile = async {
        pause.reached().await;
        finish(&keeper).await;
        put_old_source_in_place(&world).await;
        carry_out(&recover(&world).await, 12, SOURCE).await;
        pause.wake();
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    let wake = async {
        let _ = sleeper.moves().advance().await;
        std::future::pending().await
    };
    tokio::select! { () = meanwhile => {}, () = wake => {} }
    assert_nothing_is_lost(&world, "name").await;
}

/// To serve it empty would have the collector delete chunks that a backup still names.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_copy_from_while_a_range_was_away_does_not_serve_it_empty() {
    let (world, keeper) = start().await;
    carry_out(&keeper, 8, SPARE).await;
    world.shards.take_copy(SOURCE);
    carry_out(&keeper, 8, SOURCE).await;
    put_old_source_in_place(&world).await;
    assert!(keeper.probe_ranges(ShardId(1), Duration::from_secs(1)).await.is_err());
    assert_loss_is_reported(&world, "name").await;
}

/// The source has forgotten that it gave the range up, so it would let the move be called off.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_an_old_source_does_not_call_off_a_move_that_a_sleeping_mover_publishes() {
    let (world, keeper) = start().await;
    world.shards.take_copy(SOURCE);
    plan(&keeper, 12, SPARE).await;
    advance_to(&keeper, Step::Activated).await;
    edit_map(&keeper, |map| map.shards[SPARE].leaving = true).await;
    let sleeper = world.gateway();
    let mut pause = sleeper.tap.pause_after(0);
    let meanwhile = async {
        pause.reached().await;
        put_old_source_in_place(&world).await;
        assert!(is_refused(world.gateway().moves().advance()).await);
        pause.wake();
    };
    tokio::join!(sleeper.moves().advance(), meanwhile).0.unwrap();
    assert_recovery_loses_nothing(&world).await;
}

/// The mover was about to make the first delivery of the move that brought the range back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_mover_that_wakes_does_not_clear_the_rows_of_an_old_copy() {
    let (world, keeper) = start().await;
    carry_out(&keeper, 12, SPARE).await;
    carry_out(&keeper, 12, SOURCE).await;
    world.shards.take_copy(SOURCE);
    carry_out(&keeper, 12, SPARE).await;
    plan(&keeper, 12, SOURCE).await;
    advance_to(&keeper, Step::Marked).await;
    let sleeper = world.gateway();
    let pause = sleeper.tap.pause_at_scan_of(b'c');
    wake_to_an_old_source(&world, &sleeper, pause, finish(&keeper)).await;
    assert_recovery_loses_nothing(&world).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_copy_from_before_a_sweep_does_not_deny_objects_that_are_older_than_it() {
    let (world, keeper) = start().await;
    plan(&keeper, 8, SPARE).await;
    advance_to(&keeper, Step::Published).await;
    put_all(&keeper, "away").await;
    world.shards.take_copy(SOURCE);
    finish(&keeper).await;
    carry_out(&keeper, 8, SOURCE).await;
    put_old_source_in_place(&world).await;
    assert_loss_is_reported(&world, "away").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_copy_from_after_a_recovery_does_not_deny_objects_that_are_older_than_it() {
    let (world, keeper) = start().await;
    carry_out(&keeper, 12, SPARE).await;
    carry_out(&keeper, 12, SOURCE).await;
    world.shards.take_copy(SOURCE);
    carry_out(&keeper, 12, SPARE).await;
    put_old_source_in_place(&world).await;
    let keeper = recover(&world).await;
    put_all(&keeper, "away").await;
    world.shards.take_copy(SOURCE);
    carry_out(&keeper, 12, SOURCE).await;
    put_old_source_in_place(&world).await;
    assert_loss_is_reported(&world, "away").await;
}

/// A source of format 1 whose loss was accepted kept the rows of the keys that had left.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_stale_rows_on_a_shard_that_has_ranges_make_way_for_the_keys_that_arrive() {
    let mut shards = Shards::start(1, 1);
    let rows = || sample_rows(16, names("deleted").into_iter()).into_iter();
    // Those of the partitions that the root begins with.
    shards.add(|store| store.load(rows().filter(|(key, _)| key[0] == b'o' && key[1] < 8)).unwrap());
    let world = World::on(shards).await;
    let keeper = world.gateway();
    assert!(stored(&world, SOURCE).await > 0);
    put_all(&keeper, "name").await;
    carry_out(&keeper, 0, SOURCE).await;
    assert_eq!(stored(&world, SOURCE).await, names("name").len());
    assert_nothing_is_lost(&world, "name").await;
}

//! The source of a move is put on a copy from before that, and is accepted as it is.

use std::fs;
use std::process::Command;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::{Error, Step};
use keelhaul_model::ShardId;
use keelhaul_model::cluster::{ClusterMap, RangeMove};

use crate::harness::{BUCKET, Gateway, Shards, World, new_key};
use crate::moves::{advance_to, edit_map, finish, names};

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

fn take_copy(world: &World, shard: usize) {
    world.shards.change_folder(shard, |folder| {
        let copy =
            Command::new("cp").arg("-a").arg(folder).arg(folder.with_extension("copy")).status();
        assert!(copy.unwrap().success());
    });
}

fn put_copy_back(world: &World, shard: usize) {
    world.shards.change_folder(shard, |folder| {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(folder.with_extension("copy"), folder).unwrap();
    });
}

/// Pardons the source, and waits until a gateway has checked it against the map.
async fn accept_source(world: &World) {
    let (keeper, gateway, id) = (world.gateway(), world.gateway_with_marks(), ShardId(1));
    let reign = keeper.watermarks().reign(id).await.unwrap();
    // If the answer is lost, the repeat only pardons it once more.
    keeper.watermarks().accept(id, reign, 0, 1, &[]).await.unwrap();
    gateway.map().await;
    gateway.watermarks().read(id, &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_an_old_source_serves_the_keys_that_it_kept_and_never_those_that_left() {
    let (world, keeper) = start().await;
    let before = stored(&world, SOURCE).await;
    take_copy(&world, SOURCE);
    let stale = world.gateway_that_never_polls();
    stale.map().await;
    carry_out(&keeper, 12, SPARE).await;
    let kept = stored(&world, SOURCE).await;
    assert!(0 < kept && kept < before);
    for name in names("name") {
        keeper.remove(&name, new_key()).await.unwrap();
    }

    put_copy_back(&world, SOURCE);
    accept_source(&world).await;
    assert_eq!(found(&world, "name").await, kept, "only the source has lost its deletes");
    assert_eq!(stored(&world, SOURCE).await, before, "they may be the last copy");
    put_all(&stale, "later").await;

    carry_out(&keeper, 12, SOURCE).await;
    assert_eq!(found(&world, "name").await, kept, "deleted objects have come back");
    assert_nothing_is_lost(&world, "later").await;
}

/// The mover was about to call off an earlier move of the same range.
async fn wake_a_mover_when_the_next_move_is(step: Step) {
    let (world, keeper) = start().await;
    take_copy(&world, SOURCE);
    plan(&keeper, 12, SPARE).await;
    edit_map(&keeper, |map| map.shards[SPARE].leaving = true).await;
    let (sleeper, stale) = (world.gateway(), world.gateway_that_never_polls());
    stale.map().await;
    let mut pause = sleeper.tap.pause_after(0);
    let meanwhile = async {
        pause.reached().await;
        finish(&keeper).await;
        edit_map(&keeper, |map| map.shards[SPARE].leaving = false).await;
        plan(&keeper, 12, SPARE).await;
        advance_to(&keeper, step).await;
        put_copy_back(&world, SOURCE);
        accept_source(&world).await;
        pause.wake();
    };
    tokio::join!(sleeper.moves().advance(), meanwhile).0.unwrap();

    put_all(&stale, "later").await;
    finish(&keeper).await;
    assert_nothing_is_lost(&world, "later").await;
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
    [0, SOURCE, SPARE].into_iter().for_each(|shard| take_copy(&world, shard));
    carry_out(&keeper, 12, SPARE).await;
    put_copy_back(&world, SOURCE);
    accept_source(&world).await;

    // With no storage node to remember the move, that gives it up.
    [0, SPARE].into_iter().for_each(|shard| put_copy_back(&world, shard));
    let keeper = world.gateway();
    plan(&keeper, 10, SPARE).await;
    accept_source(&world).await;
    assert_nothing_is_lost(&world, "name").await;
    finish(&keeper).await;
    assert_nothing_is_lost(&world, "name").await;
}

/// The copy is from after the source gave a range up, and before it removed its rows.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_mover_that_wakes_does_not_sweep_a_range_that_has_come_back_to_an_old_source() {
    let (world, keeper) = start().await;
    plan(&keeper, 12, SPARE).await;
    advance_to(&keeper, Step::Published).await;
    take_copy(&world, SOURCE);
    let sleeper = world.gateway();
    let mut pause = sleeper.tap.pause_after(0);
    let meanwhile = async {
        pause.reached().await;
        finish(&keeper).await;
        put_copy_back(&world, SOURCE);
        accept_source(&world).await;
        carry_out(&keeper, 12, SOURCE).await;
        pause.wake();
    };
    tokio::join!(sleeper.moves().advance(), meanwhile).0.unwrap();
    assert_nothing_is_lost(&world, "name").await;
}

/// To serve it empty would have the collector delete chunks that a backup still names.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_copy_from_while_a_range_was_away_does_not_serve_it_empty() {
    let (world, keeper) = start().await;
    carry_out(&keeper, 8, SPARE).await;
    take_copy(&world, SOURCE);
    carry_out(&keeper, 8, SOURCE).await;
    put_copy_back(&world, SOURCE);
    accept_source(&world).await;
    let probe = keeper.probe_ranges(ShardId(1), Duration::from_secs(1)).await;
    assert!(matches!(probe, Err(Error::Unavailable(_))), "{probe:?}");
}

/// The source has forgotten that it gave the range up, so it lets the move be called off.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_mover_that_wakes_does_not_publish_a_move_that_an_old_source_has_called_off() {
    let (world, keeper) = start().await;
    take_copy(&world, SOURCE);
    plan(&keeper, 12, SPARE).await;
    advance_to(&keeper, Step::Activated).await;
    edit_map(&keeper, |map| map.shards[SPARE].leaving = true).await;
    let sleeper = world.gateway();
    let mut pause = sleeper.tap.pause_after(0);
    let meanwhile = async {
        pause.reached().await;
        put_copy_back(&world, SOURCE);
        accept_source(&world).await;
        advance_to(&keeper, Step::CalledOff).await;
        put_all(&keeper, "later").await;
        pause.wake();
    };
    tokio::join!(sleeper.moves().advance(), meanwhile).0.unwrap();
    finish(&keeper).await;
    assert_nothing_is_lost(&world, "later").await;
}

/// The mover was about to make the first delivery of the move that brought the range back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_mover_that_wakes_does_not_clear_the_rows_of_an_old_copy() {
    let (world, keeper) = start().await;
    carry_out(&keeper, 12, SPARE).await;
    carry_out(&keeper, 12, SOURCE).await;
    take_copy(&world, SOURCE);
    carry_out(&keeper, 12, SPARE).await;
    plan(&keeper, 12, SOURCE).await;
    advance_to(&keeper, Step::Marked).await;
    let sleeper = world.gateway();
    let mut pause = sleeper.tap.pause_at_scan_of(b'c');
    let mut before = 0;
    let meanwhile = async {
        pause.reached().await;
        finish(&keeper).await;
        put_copy_back(&world, SOURCE);
        accept_source(&world).await;
        before = stored(&world, SOURCE).await;
        pause.wake();
    };
    let step = tokio::join!(sleeper.moves().advance(), meanwhile).0;
    assert_eq!(stored(&world, SOURCE).await, before, "rows are gone after {step:?}");
}

/// How many of the names are said not to exist. The others may be out of reach.
async fn denied(world: &World, prefix: &str) -> usize {
    let (reader, names) = (world.gateway_with_timeout(Duration::from_secs(3)), names(prefix));
    let found = join_all(names.iter().map(|name| reader.objects().get(BUCKET, name))).await;
    found.iter().filter(|it| matches!(it, Ok(None))).count()
}

/// The sweep waits for as long as a member of the destination is down.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_copy_from_before_a_sweep_does_not_deny_objects_that_are_older_than_it() {
    let (world, keeper) = start().await;
    plan(&keeper, 8, SPARE).await;
    advance_to(&keeper, Step::Published).await;
    put_all(&keeper, "away").await;
    take_copy(&world, SOURCE);
    finish(&keeper).await;
    carry_out(&keeper, 8, SOURCE).await;
    put_copy_back(&world, SOURCE);
    accept_source(&world).await;
    assert_eq!(denied(&world, "away").await, 0, "objects from before the copy are denied");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_a_copy_with_a_vacated_guard_does_not_deny_objects_that_are_older_than_it() {
    let (world, keeper) = start().await;
    carry_out(&keeper, 12, SPARE).await;
    carry_out(&keeper, 12, SOURCE).await;
    take_copy(&world, SOURCE);
    carry_out(&keeper, 12, SPARE).await;
    put_copy_back(&world, SOURCE);
    accept_source(&world).await;
    put_all(&keeper, "away").await;
    take_copy(&world, SOURCE);
    carry_out(&keeper, 12, SOURCE).await;
    put_copy_back(&world, SOURCE);
    accept_source(&world).await;
    assert_eq!(denied(&world, "away").await, 0, "objects from before the copy are denied");
}

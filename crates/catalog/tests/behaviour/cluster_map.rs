//! The cluster map, and choosing a keeper.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelhaul_catalog::{Error, Options};
use keelhaul_model::cluster::{ClusterMap, Group, Topology};
use keelhaul_model::{Epoch, NodeId};
use tokio::time::timeout;

use crate::harness::{BUCKET, TIMEOUT, World, is_refused, new_key};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_map_changes_only_by_compare_and_swap() {
    let world = World::start().await;
    let (keeper, rival) = (world.gateway(), world.gateway());
    let mut maps = world.gateway().watch_map().await.borrow().as_ref().clone();
    let follower = world.gateway();
    let mut watcher = follower.watch_map().await;
    maps.write_quorum = 2;
    keeper.tap.lose_next_answer();
    assert_eq!(keeper.update_map(maps.clone()).await.unwrap().epoch, Epoch(2));
    assert_eq!(
        rival.update_map(ClusterMap::from(Topology { write_quorum: 3, ..maps.topology })).await,
        Err(Error::Conflict)
    );
    assert_eq!(watcher.wait_for(|map| map.epoch == Epoch(2)).await.unwrap().write_quorum, 2);
    assert_eq!(rival.create_map(world.map()).await.unwrap().epoch, Epoch(2));
}

/// The commits are: draft, two guards, publish.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn making_the_map_may_stop_at_any_step() {
    for step in 0..4 {
        let world = World::empty();
        let (sleeper, other) = (world.gateway(), world.gateway());
        let mut pause = sleeper.tap.pause_after(step);
        let proposal = ClusterMap::from(Topology { partitions: 6, ..world.map().topology });
        let slow = tokio::spawn(async move { sleeper.create_map(proposal).await });
        pause.reached().await;
        assert!(matches!(other.refresh_map().await, Err(Error::Unavailable(_))));

        let map = other.create_map(world.map()).await.unwrap();
        assert_eq!(map.partitions, if step == 0 { 16 } else { 6 });
        other.buckets().create(BUCKET, new_key()).await.unwrap();
        pause.wake();
        assert_eq!(slow.await.unwrap(), Ok(map));
        for name in 0..10 {
            other.put(&name.to_string(), new_key(), "bytes").await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_reads_only_the_changes_unless_it_is_far_behind() {
    let world = World::start().await;
    let (keeper, follower) = (world.gateway(), world.gateway());
    let mut map = keeper.refresh_map().await.unwrap().as_ref().clone();
    map.groups = (0..2000).map(Epoch).map(|epoch| Group { epoch, ..Group::default() }).collect();
    for (changes, whole) in [(1, true), (1, false), (10, false), (70, true)] {
        for group in 0..changes {
            map.groups[group].members.push(NodeId(1));
            map = keeper.update_map(map).await.unwrap().as_ref().clone();
        }
        assert_eq!(*follower.refresh_map().await.unwrap(), map);
        assert_eq!(
            follower.tap.bytes_read.swap(0, Relaxed) > 4000,
            whole,
            "after {changes} changes"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_takes_over_only_from_a_silent_leader() {
    let world = World::start().await;
    const TERM: Duration = Duration::from_secs(3);
    let (a, b) = (world.gateway(), world.gateway());
    let first = a.lead("keeper", "a", TERM).await;
    let mut standby = std::pin::pin!(b.lead("keeper", "b", TERM));
    assert!(timeout(TERM * 3 / 2, &mut standby).await.is_err());

    let _paused = a.tap.pause_after(0);
    tokio::join!(standby, first.lost());

    let forever = Duration::from_secs(3600);
    b.lead("scrubber", "b", forever).await.resign().await;
    timeout(10 * TERM, world.gateway().lead("scrubber", "c", forever)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_map_that_the_root_has_lost_neither_hides_nor_replaces_a_later_change() {
    let world = World::start().await;
    let with_quorum = |map: &ClusterMap, write_quorum| {
        ClusterMap::from(Topology { write_quorum, ..map.clone().topology })
    };
    let options = Options { timeout: TIMEOUT, map_poll: 100 * TIMEOUT, takes_older_maps: true };
    let (keeper, gateway) = (world.gateway_that_never_polls(), world.gateway_with(options));
    world.shards.take_copy(0);
    let first = keeper.refresh_map().await.unwrap();
    let lost = keeper.update_map(with_quorum(&first, 7)).await.unwrap();
    gateway.refresh_map().await.unwrap();
    gateway.update_map(with_quorum(&lost, 8)).await.unwrap();
    let latest = gateway.refresh_map().await.unwrap();

    world.shards.exchange_with_copy(0);
    world.gateway().update_map(with_quorum(&first, 2)).await.unwrap();
    assert!(is_refused(keeper.update_map(with_quorum(&lost, 9))).await, "the change is erased");
    world.until_stopped(0).await;
    assert!(is_refused(gateway.refresh_map()).await);
    assert!(is_refused(world.gateway().refresh_map()).await);
    world.shards.exchange_with_copy(0);
    assert_eq!(keeper.refresh_map().await.unwrap(), latest);

    // No mark says anything of a root that is created anew.
    world.shards.wipe(0);
    let founder = world.gateway();
    let first = founder.create_map(world.map()).await.unwrap();
    let real = founder.update_map(with_quorum(&first, 2)).await.unwrap();
    assert!(keeper.update_map(with_quorum(&latest, 9)).await.is_err(), "the change is erased");
    assert_eq!(gateway.refresh_map().await.unwrap(), real);
}

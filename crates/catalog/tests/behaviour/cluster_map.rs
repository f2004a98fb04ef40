//! The cluster map, guards, and choosing a keeper.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::engine::{Checked, Engine, Query, Span, Transaction};
use keelhaul_catalog::{Catalog, Error};
use keelhaul_model::cluster::ClusterMap;
use tokio::time::timeout;

use crate::harness::{BUCKET, World, key, new_key};

on_both_engines!(
    the_map_changes_only_by_compare_and_swap,
    making_the_map_may_stop_at_any_step,
    p3_e_receipts_move_with_their_range_and_a_stale_map_costs_a_retry,
    a_standby_takes_over_only_from_a_silent_leader,
);

async fn the_map_changes_only_by_compare_and_swap(world: World) {
    let (keeper, rival) = (world.gateway(), world.gateway());
    let mut maps = world.gateway().watch_map().await.borrow().as_ref().clone();
    let follower = world.gateway();
    let mut watcher = follower.watch_map().await;
    maps.write_quorum = 2;
    keeper.tap.lose_next_answer();
    assert_eq!(keeper.update_map(maps.clone()).await.unwrap().epoch, 2);
    assert_eq!(
        rival.update_map(ClusterMap { write_quorum: 3, ..maps }).await,
        Err(Error::Conflict)
    );
    assert_eq!(watcher.wait_for(|map| map.epoch == 2).await.unwrap().write_quorum, 2);
    assert_eq!(rival.create_map(world.map()).await.unwrap().epoch, 2);
}

/// The commits are: draft, two guards, publish.
async fn making_the_map_may_stop_at_any_step(mut world: World) {
    for step in 0..4 {
        world = world.emptied();
        let (sleeper, other) = (world.gateway(), world.gateway());
        let mut pause = sleeper.tap.pause_after(step);
        let proposal = ClusterMap { stripes: 6, ..world.map() };
        let slow = tokio::spawn(async move { sleeper.create_map(proposal).await });
        pause.reached().await;
        assert!(matches!(other.refresh_map().await, Err(Error::Unavailable(_))));

        let map = other.create_map(world.map()).await.unwrap();
        assert_eq!(map.stripes, if step == 0 { 16 } else { 6 });
        other.create_bucket(BUCKET, new_key()).await.unwrap();
        pause.wake();
        assert_eq!(slow.await.unwrap(), Ok(map));
        for name in 0..10 {
            other.put(&name.to_string(), new_key(), "bytes").await.unwrap();
        }
    }
}

async fn p3_e_receipts_move_with_their_range_and_a_stale_map_costs_a_retry(world: World) {
    let (writer, reader, keeper) = (world.gateway(), world.gateway(), world.gateway());
    let names: Vec<_> = (0..20).map(|n| n.to_string()).collect();
    for name in &names {
        writer.put(name, key("first"), "first").await.unwrap();
        writer.put(name, key("second"), "second").await.unwrap();
        assert_eq!(reader.version(name).await, Some(2));
    }

    // Moves the second range to the first shard by hand, leaving a stale copy behind.
    let mut map = keeper.refresh_map().await.unwrap().as_ref().clone();
    let cluster = world.cluster(Default::default());
    let (from, to) = (Checked(cluster.shard(&map.shards[1])), Checked(cluster.root()));
    let everything = Span { start: "f".into(), end: "u".into(), limit: 1000 };
    let rows = from.read(Query { keys: vec![], span: Some(everything) }).await.unwrap().rows;
    let guard_at_epoch = |epoch| (Bytes::from("e\x08"), Some(vec![1, 0x08, epoch].into()));
    from.commit(Transaction { checks: vec![], writes: vec![guard_at_epoch(9)] }).await.unwrap();
    let writes = rows.into_iter().map(|(key, value)| (key, Some(value))).chain([guard_at_epoch(2)]);
    to.commit(Transaction { checks: vec![], writes: writes.collect() }).await.unwrap();
    (map.ranges[1].shard, map.ranges[1].epoch) = (0, 2);
    keeper.update_map(map).await.unwrap();

    for name in &names {
        writer.put(&format!("new {name}"), new_key(), "fresh").await.unwrap();
        assert_eq!(keeper.version(&format!("new {name}")).await, Some(1));
        assert_eq!(writer.put(name, key("first"), "first").await.unwrap().version, 1);
        keeper.put(name, key("third"), "third").await.unwrap();
        assert_eq!(reader.version(name).await, Some(3));
    }
}

async fn a_standby_takes_over_only_from_a_silent_leader(world: World) {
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

#[tokio::test]
async fn the_embedded_catalog_has_one_user_and_outlives_it() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("catalog");
    let catalog = Catalog::embedded(&file).unwrap();
    let map = catalog.create_map(ClusterMap::default()).await.unwrap();
    assert!(Catalog::embedded(&file).is_err());
    drop(catalog);
    assert_eq!(Catalog::embedded(&file).unwrap().refresh_map().await, Ok(map));
}

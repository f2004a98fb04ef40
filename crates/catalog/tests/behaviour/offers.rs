//! Names that many processes write at once.

use futures::future::join_all;
use keelhaul_catalog::Error;
use keelhaul_catalog::engine::{Checked, Engine, Span, Transaction};
use keelhaul_model::object::Written;
use keelhaul_model::object::condition::Test;
use tokio::task::JoinHandle;

use crate::harness::{Gateway, Pause, Upload, World, key, new_key, rows};

on_both_engines!(
    a_writer_that_is_stuck_is_committed_by_another,
    p3_a_an_offer_that_is_taken_up_late_does_not_take_effect_again,
    p4_b_conditions_hold_among_many_writers,
    p1_d_an_offer_cannot_name_collected_chunks,
    a_long_queue_does_not_hide_that_an_offer_was_taken,
);

/// Makes a put of "hot" lose races to `rival` until it is about to make an offer. It stops there,
/// and again at its next commit.
async fn drive_to_offer(
    world: &World,
    rival: &Gateway,
    id: &'static str,
) -> (JoinHandle<Result<Written, Error>>, [Pause; 2]) {
    let loser = world.gateway();
    let upload = loser.upload("hot", key(id), id).await;
    drive(&loser, rival, upload).await
}

async fn drive(
    loser: &Gateway,
    rival: &Gateway,
    upload: Upload,
) -> (JoinHandle<Result<Written, Error>>, [Pause; 2]) {
    rival.put("hot", new_key(), "first").await.unwrap();
    let races = [(); 2].map(|()| loser.tap.pause_after(0));
    let mut stops = [(); 2].map(|()| loser.tap.pause_after(0));
    let put = tokio::spawn(upload.finish());
    for mut race in races {
        race.reached().await;
        rival.put("hot", new_key(), "in the way").await.unwrap();
        race.wake();
    }
    stops[0].reached().await;
    (put, stops)
}

async fn a_writer_that_is_stuck_is_committed_by_another(world: World) {
    let rival = world.gateway();
    let (stuck, [stuck_offer, mut stuck_commit]) = drive_to_offer(&world, &rival, "stuck").await;
    let (helper, [helper_offer, helper_commit]) = drive_to_offer(&world, &rival, "helper").await;
    stuck_offer.wake();
    stuck_commit.reached().await;
    helper_offer.wake();
    helper_commit.wake();
    helper.await.unwrap().unwrap();
    assert_eq!(rival.version("hot").await, Some(8));

    stuck_commit.wake();
    assert_eq!(stuck.await.unwrap().unwrap().version, 7);
    assert_eq!(rival.version("hot").await, Some(8));
}

async fn p3_a_an_offer_that_is_taken_up_late_does_not_take_effect_again(world: World) {
    let rival = world.gateway();
    let (late, [offer, commit]) = drive_to_offer(&world, &rival, "once").await;
    let retried = rival.put("hot", key("once"), "once").await.unwrap();
    let newer = rival.put("hot", new_key(), "newer").await.unwrap();
    offer.wake();
    commit.wake();
    assert_eq!(late.await.unwrap(), Ok(retried));
    assert_eq!(rival.version("hot").await, Some(newer.version));
}

async fn p4_b_conditions_hold_among_many_writers(world: World) {
    let gateways = [(); 12].map(|()| world.gateway());
    gateways[0].put("hot", new_key(), "first").await.unwrap();
    let count = async |gateway: &Gateway| {
        let mut versions = Vec::new();
        for _ in 0..10 {
            let seen = gateway.put("hot", new_key(), "plain").await.unwrap().version;
            versions.push(seen);
            match gateway.put_if("hot", new_key(), Test::Version(seen)).await {
                Ok(written) => {
                    assert_eq!(written.version, seen + 1);
                    versions.push(written.version);
                }
                Err(error) => assert_eq!(error, Error::ConditionFailed),
            }
        }
        versions
    };
    let mut versions = join_all(gateways.iter().map(count)).await.concat();
    versions.sort_unstable();
    let last = gateways[0].version("hot").await.unwrap();
    assert_eq!(versions, Vec::from_iter(2..=last));
}

async fn p1_d_an_offer_cannot_name_collected_chunks(world: World) {
    let (rival, victim) = (world.gateway(), world.gateway());
    let upload = victim.upload("hot", key("victim"), "collected").await;
    let (stuck, [offer, mut commit]) = drive(&victim, &rival, upload.clone()).await;
    let (helper, helper_stops) = drive_to_offer(&world, &rival, "helper").await;
    offer.wake();
    commit.reached().await;
    assert!(
        !rival.fence(&upload.write.owner(), &[upload.id]).await.unwrap().contains(&upload.layout)
    );

    helper_stops.into_iter().for_each(Pause::wake);
    assert_eq!(helper.await.unwrap().unwrap().version, 7);
    commit.wake();
    // Its offer may have been taken up, for all that it knows, so it may not say that it failed.
    assert!(matches!(stuck.await.unwrap(), Err(Error::Unknown(_))));
    assert_eq!(rival.version("hot").await, Some(7));
}

async fn a_long_queue_does_not_hide_that_an_offer_was_taken(world: World) {
    let (rival, waiter) = (world.gateway(), world.gateway());
    let upload = waiter.upload("hot", key("waiter"), "bytes").await;
    let (put, [offer, mut commit]) = drive(&waiter, &rival, upload).await;
    offer.wake();
    commit.reached().await;

    let cluster = world.cluster(Default::default());
    for shard in &world.map().shards {
        let engine = Checked(cluster.shard(shard));
        let span = Span { start: "q".into(), end: "r".into(), limit: 1 };
        let rows = rows(&engine, span).await;
        if let Some((own, _)) = rows.first() {
            // The format byte alone is an offer of nothing.
            let other = |n| ([&own[..], &[n]].concat().into(), Some(vec![1].into()));
            let writes = (0..60).map(other).chain([(own.clone(), None)]).collect();
            engine.commit(Transaction { writes, ..Transaction::default() }).await.unwrap();
            break;
        }
    }
    let written = rival.put("hot", key("waiter"), "bytes").await;
    commit.wake();
    assert_eq!(put.await.unwrap(), written);
    assert_eq!(rival.purge_brief().await.offers, 60, "it waited for a turn that it did not need");
}

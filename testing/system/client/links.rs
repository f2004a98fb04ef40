//! A transfer whose bytes are moving is never failed, cancelled or starved, and a connection is not
//! blamed for its own queue.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use keelhaul_client::{Client, ErrorKind, GetOptions, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm, Log, connect, keyed};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, KIB, MIB, SlowLink, random_bytes};
use tokio::time::sleep;

use crate::pace::at_the_pace_of;

const SECOND: Duration = Duration::from_secs(1);

/// A client whose `connections` share a link of `rate` bytes a second.
async fn far_client(farm: &Farm, rate: usize, connections: usize) -> (Client, Arc<Log>) {
    let link = SlowLink::new(rate as u32);
    let (client, log) = connect(&farm.cluster, |config| {
        config.gateways = config.gateways.iter().map(|it| link.to(it)).collect();
        (config.discover, config.connections) = (false, connections);
    });
    client.ready().await.unwrap();
    (client, log)
}

/// Each of `count` operations has made one attempt, over the `connections` that were made first.
fn assert_undisturbed(log: &Log, count: usize, connections: usize) {
    assert_eq!((log.take_attempts().len(), log.connections_made()), (count, connections));
}

#[tokio::test]
async fn p5_j_an_upload_that_is_interrupted_while_it_catches_up_goes_on() {
    let farm = Farm::single().await;
    let (client, body) = (far_client(&farm, 500 * KIB, 1).await.0, random_bytes(1, 3 * MIB));
    let hasty = client.with_timeout(3 * SECOND);
    // The second attempt spends more than the timeout on bytes that the first had sent.
    let losses = async {
        for time in [9 * SECOND / 2, 4 * SECOND] {
            sleep(time).await;
            client.drop_connections();
        }
    };
    at_the_pace_of(&farm, async {
        let put = hasty.put(BUCKET, "film", body.clone(), PutOptions::default());
        tokio::join!(put, losses).0.unwrap();
    })
    .await;
    farm.assert_holds("film", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_26_a_draining_gateway_makes_a_checkpoint_of_an_upload_that_is_moving() {
    let builder = Cluster::builder().gateways(2).storage(3).catalog_shards(1);
    let farm = Farm::on(builder.set("gateway.drain_timeout=3s").start(), |_| {}).await;
    let ((client, log), body) = (far_client(&farm, 500 * KIB, 1).await, random_bytes(2, 4 * MIB));
    let first = log.gateway_at(0);
    let restart = async {
        let uploaded = || farm.cluster.metric(&first, "keelhaul_uploaded_bytes_total");
        eventually("a part has come", async || uploaded() >= MIB as f64).await;
        tokio::task::block_in_place(|| farm.cluster.terminate(&first));
    };
    let (sender, source) = (client.clone(), body.clone());
    let put = tokio::spawn(async move { sender.put(BUCKET, "film", source, keyed("k")).await });
    tokio::join!(put, restart).0.unwrap().unwrap();
    let attempts = log.take_attempts();
    assert!(attempts.last().unwrap().bytes_sent <= 3 * MIB as u64, "{attempts:?}");
    farm.assert_holds("film", &body).await;
}

#[tokio::test]
async fn p5_j_downloads_that_wait_their_turn_keep_their_credit_and_do_not_time_out() {
    let farm = Farm::single().await;
    let body = random_bytes(3, 32 * KIB);
    farm.put("thumb", &body).await;
    at_the_pace_of(&farm, async {
        // One block for each takes four seconds.
        let (client, log) = far_client(&farm, 400 * KIB, 1).await;
        let hasty = client.with_timeout(3 * SECOND);
        let get = async |_| hasty.get(BUCKET, "thumb", GetOptions::default()).await?.bytes().await;
        assert!(try_join_all((0..100).map(get)).await.unwrap().iter().all(|it| *it == body));
        assert_undisturbed(&log, 100, 1);
    })
    .await;
}

#[tokio::test]
async fn o_75_small_puts_that_share_a_slow_link_are_each_sent_once() {
    let farm = Farm::replicated(|_| {}).await;
    at_the_pace_of(&farm, async {
        let (client, log) = far_client(&farm, MIB, 2).await;
        let hasty = client.with_timeout(4 * SECOND);
        let put = async |n: u64| {
            hasty
                .put(BUCKET, &n.to_string(), random_bytes(n, 200 * KIB), PutOptions::default())
                .await
        };
        try_join_all((0..40).map(put)).await.unwrap();
        assert_undisturbed(&log, 40, 2);
    })
    .await;
}

#[tokio::test]
async fn t_54_an_upload_does_not_take_its_own_queue_for_a_slow_or_silent_gateway() {
    let farm = Farm::replicated(|_| {}).await;
    at_the_pace_of(&farm, async {
        let (client, log) = far_client(&farm, 200 * KIB, 2).await;
        client
            .put(BUCKET, "film", random_bytes(4, 3 * MIB / 2), PutOptions::default())
            .await
            .unwrap();
        assert_undisturbed(&log, 1, 2);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_44_a_copy_that_gets_no_further_ends_at_its_timeout() {
    let farm = Farm::replicated(|_| {}).await;
    let body = random_bytes(5, MIB);
    farm.put("film", &body).await;
    let hasty = farm.client.with_timeout(2 * SECOND);
    let within = |call| tokio::time::timeout(6 * SECOND, call);
    let copy = || hasty.copy(BUCKET, "film", BUCKET, "copy", Default::default());
    for (role, kinds) in [
        ("catalog", [ErrorKind::Unavailable, ErrorKind::TimedOut]),
        ("storage", [ErrorKind::OutcomeUnknown, ErrorKind::Unavailable]),
    ] {
        let nodes = farm.cluster.names(role);
        nodes.iter().for_each(|name| farm.cluster.pause(name));
        let error = within(copy()).await.expect("it has outlasted its timeout").unwrap_err();
        assert!(kinds.contains(&error.kind()), "{error}");
        nodes.iter().for_each(|name| farm.cluster.resume(name));
        farm.put("other", &body).await;
    }
}

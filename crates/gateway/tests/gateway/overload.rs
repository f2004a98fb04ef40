//! Deadlines, and the refusal of new work.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::object::ConfigureBucket;
use keelhaul_model::object::configure_bucket::{Change, Document};
use keelhaul_model::object::request::Operation;
use keelhaul_model::{BLOCK_SIZE, ErrorKind};
use keelhaul_node::token::Claims;
use tokio::time::sleep;

use crate::cluster::{Cluster, HOUR, Plan, TENANT};
use crate::peer::{BUCKET, MIB, get, put, random_bytes, sum};
use crate::relay::State;

const TIME_LEFT_MS: u32 = 1000;

/// Waits until the deadlines of the requests that have been sent are well past.
async fn outwait_deadlines() {
    sleep(Duration::from_millis(3 * u64::from(TIME_LEFT_MS))).await;
}

fn set_storage(cluster: &Cluster, state: State) {
    cluster.relays.iter().for_each(|relay| relay.set(state));
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_d_o_75_small_work_is_dropped_once_its_time_has_run_out() {
    let (cluster, mut peer) = Cluster::start(Plan::default()).await;
    peer.put("a", b"old").await.unwrap();
    peer.time_left_ms = TIME_LEFT_MS;
    set_storage(&cluster, State::Paused);
    let resume = async {
        outwait_deadlines().await;
        set_storage(&cluster, State::Running);
    };
    let (written, read, ()) = tokio::join!(peer.put("a", b"new"), peer.get("a"), resume);
    assert_eq!([written.map(drop), read.map(drop)], [Err(ErrorKind::Unavailable); 2]);
    peer.time_left_ms = 0;
    peer.expect("a", b"old").await;
    assert_eq!(cluster.metric("request_failures_total").await, 2.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_d_o_75_a_deadline_never_ends_a_transfer_that_waits_for_its_client() {
    let (_cluster, mut peer) = Cluster::start(Plan::default()).await;
    let body = random_bytes(16 * MIB);
    peer.put("master", &body).await.unwrap();
    peer.time_left_ms = TIME_LEFT_MS;
    let download = peer.start(get("master")).await.unwrap();
    let mut upload = peer.begin(put("slow")).await;
    upload.send(&body[..BLOCK_SIZE]).await;
    outwait_deadlines().await;
    upload.send(&body[BLOCK_SIZE..MIB]).await;
    upload.end().await.unwrap();
    assert_eq!(download.read().await.map(|got| sum(&got)), Ok(sum(&body)));
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_d_o_76_a_standing_queue_refuses_its_tenants_new_work_and_finishes_the_old() {
    let (cluster, greedy) = Cluster::start(Plan::default()).await;
    let modest = cluster.connect(&Claims::unrestricted("modest", "test", HOUR)).await;
    modest.create_bucket().await;
    let claims = Claims::unrestricted(TENANT, "test", HOUR);
    let crowd = join_all((0..4).map(|_| cluster.connect(&claims))).await;
    greedy.put("first", b"x").await.unwrap();

    // More puts than a storage node is sent at once, so that the rest queue in the gateway.
    set_storage(&cluster, State::Paused);
    let backlog = join_all(crowd.iter().cycle().take(400).map(|peer| peer.put("old", b"x")));
    let newcomers = async {
        cluster.await_uploaded(401).await;
        // Longer than a queue may stand, and shorter than a link may be silent.
        sleep(Duration::from_secs(4)).await;
        let resume = async {
            cluster.await_uploaded(403).await;
            let is_refused = async || cluster.metric("request_refusals_total").await > 0.0;
            eventually("one newcomer is refused", is_refused).await;
            cluster.await_waiting_for_storage(401).await;
            set_storage(&cluster, State::Running);
        };
        tokio::join!(greedy.put("new", b"x"), modest.put("new", b"x"), resume)
    };
    let (backlog, (refused, served, ())) = tokio::join!(backlog, newcomers);
    assert_eq!([refused.map(drop), served.map(drop)], [Err(ErrorKind::Busy), Ok(())]);
    assert!(backlog.iter().all(Result::is_ok));
    assert_eq!(cluster.metric("request_refusals_total").await, 1.0);
    greedy.put("new", b"x").await.unwrap();
}

/// The gateway waits for longer than this after the commit (O-122).
#[tokio::test(flavor = "multi_thread")]
async fn o_12_a_change_of_settings_that_runs_out_of_time_after_its_commit_is_unknown() {
    let (_cluster, mut peer) = Cluster::start(Plan::default()).await;
    let change = Change::Document(Document {
        name: "policy".into(),
        content: b"public".into(),
        replaces: None,
    });
    let read = ConfigureBucket { bucket: BUCKET.into(), ..ConfigureBucket::default() };
    let write = ConfigureBucket { revision: Some(0), change: Some(change), ..read.clone() };
    peer.time_left_ms = 450;
    let answer = peer.page(Operation::ConfigureBucket(write)).await;
    peer.time_left_ms = 0;
    let settings = peer.page(Operation::ConfigureBucket(read)).await.unwrap();
    let is_in_force = settings.windows(6).any(|it| it == b"public");
    assert!(!is_in_force || matches!(answer, Ok(_) | Err(ErrorKind::OutcomeUnknown)), "{answer:?}");
}

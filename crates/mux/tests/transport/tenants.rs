//! Tenants' shares of connections and stream slots.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_mux::{Budget, ClientStream, Code, Config, Connection, Error, Open, Quota};

use crate::support::{MIB, PAGE, Peak, Peer, eventually, used, within};

/// A server whose streams stall until their clients cancel them.
async fn stalling(budget: u64) -> Peer {
    // With larger slots, fewer streams fill it.
    let config = Config { stream_charge: 12 << 10, reclaims_slots: true, ..Config::default() };
    let mut peer = Peer::start(budget, config).await;
    peer.serve(|_, stream| async move { stream.closed().await });
    peer
}

async fn connect(peer: &Peer, tenant: &'static str) -> Result<Connection, Error> {
    let dialer = peer.dialer(&Budget::new(1024 * MIB), Config::default());
    Ok(within(dialer.dial(&peer.address, "test", tenant.into())).await?.0)
}

async fn open(connection: &Connection) -> ClientStream {
    within(connection.open(Open::new(Bytes::new()))).await.unwrap()
}

/// Asks for every slot of `connection` and never lets one go, counting those that it gets.
fn hoard(connection: Connection, count: &Arc<AtomicUsize>) {
    for _ in 0..128 {
        let (connection, count) = (connection.clone(), count.clone());
        tokio::spawn(async move {
            let stream = connection.open(Open::new(Bytes::new())).await;
            count.fetch_add(stream.is_ok().into(), Relaxed);
            std::future::pending::<()>().await;
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_i_a_tenant_that_fills_the_server_with_stalled_streams_shuts_no_other_out() {
    let peer = stalling(64 * MIB).await;
    let (hoarded, mut idle) = (Arc::default(), Vec::new());
    for _ in 0..40 {
        hoard(connect(&peer, "greedy").await.unwrap(), &hoarded);
    }
    eventually(|| peer.budget.usage().waiting >= 5).await;
    while let Ok(connection) = connect(&peer, "greedy").await {
        idle.push(connection);
    }

    let mut streams = Vec::new();
    for (tenant, count) in [("second", 32), ("third", 8)] {
        let connection = connect(&peer, tenant).await.unwrap();
        for _ in 0..count {
            streams.push(open(&connection).await);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quota_limits_connections_and_streams_until_it_is_lifted() {
    let peer = stalling(1024 * MIB).await;
    let quota = Quota { connections: Some(2), streams: Some(10), memory: None };
    peer.budget.set_quotas([("farm".to_owned(), quota)].into());
    let hoarded = Arc::default();
    for _ in 0..2 {
        hoard(connect(&peer, "farm").await.unwrap(), &hoarded);
    }
    assert!(matches!(connect(&peer, "farm").await, Err(Error::Closed { code: Code::BUSY, .. })));
    eventually(|| hoarded.load(Relaxed) >= 12).await;

    let other = Arc::default();
    hoard(connect(&peer, "other").await.unwrap(), &other);
    eventually(|| other.load(Relaxed) == 128).await;
    assert_eq!(hoarded.load(Relaxed), 12);

    peer.budget.set_quotas(Default::default());
    eventually(|| hoarded.load(Relaxed) == 256).await;
    connect(&peer, "farm").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_c_an_idle_client_does_not_keep_the_slots_of_callers_that_have_gone() {
    let peer = stalling(1024 * MIB).await;
    let quota = Quota { streams: Some(40), ..Quota::default() };
    peer.budget.set_quotas([("farm".to_owned(), quota)].into());
    let first = connect(&peer, "farm").await.unwrap();
    let second = connect(&peer, "farm").await.unwrap();
    for connection in [&first, &second, &first] {
        let _callers = connection.expect(120);
        join_all((0..35).map(|_| open(connection))).await;
    }
}

#[tokio::test]
async fn a_quota_limits_pages_but_leaves_each_stream_a_way_forward() {
    let budget = Budget::new(1024 * MIB);
    let quota = Quota { memory: Some(4 * MIB), ..Quota::default() };
    budget.set_quotas([("farm".to_owned(), quota)].into());
    let take_all = |tenant| {
        let leases = (0..1000).filter_map(|_| budget.account(tenant).child().try_lease(16));
        leases.collect::<Vec<_>>()
    };
    let leases = take_all("farm");
    let held: u64 = leases.iter().map(|lease| u64::from(lease.pages()) * PAGE).sum();
    assert!((2 * MIB..=4 * MIB).contains(&held), "{held}");
    assert_eq!(within(budget.account("farm").child().lease(16)).await.pages(), 1);
    assert_eq!(take_all("other").len(), 1000);
}

/// A server whose streams each take all the pages that they can, and keep them, as downloads do
/// when their client has stopped reading its socket.
async fn holding_pages(budget: u64) -> Peer {
    let mut peer = Peer::start(budget, Config::default()).await;
    peer.serve(|_, stream| async move {
        let _lease = stream.account().lease(16).await;
        stream.send_head(Bytes::new());
        stream.closed().await
    });
    peer
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_a_quota_covers_slots_and_pages_together() {
    let peer = holding_pages(1024 * MIB).await;
    let quota = Quota { memory: Some(8 * MIB), ..Quota::default() };
    peer.budget.set_quotas([("farm".to_owned(), quota)].into());
    let hoarded = Arc::default();
    for connection in join_all([(); 8].map(|()| connect(&peer, "farm"))).await {
        hoard(connection.unwrap(), &hoarded);
    }
    let peak = Peak::watch(&peer.budget, used);
    eventually(|| hoarded.load(Relaxed) >= 16).await;
    // Slots and their first pages stop at three quarters of the quota. Once the tenant is there, it is
    // watched for eight of the server's ticks, at each of which it asks for more.
    eventually(|| peak.bytes() >= 5 * MIB).await;
    tokio::time::sleep(8 * keelhaul_wire::policy::TICK).await;
    assert!(peak.bytes() <= 8 * MIB, "the tenant held {} bytes", peak.bytes());
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_a_tenant_that_holds_every_first_page_shuts_no_other_out() {
    let (peer, hoarded) = (holding_pages(64 * MIB).await, Arc::default());
    for connection in join_all([(); 40].map(|()| connect(&peer, "greedy"))).await {
        hoard(connection.unwrap(), &hoarded);
    }
    eventually(|| peer.budget.usage().waiting >= 100).await;
    let stream = open(&connect(&peer, "second").await.unwrap()).await;
    within(stream.head()).await.unwrap();
}

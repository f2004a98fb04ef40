//! What an application sees when both ends behave.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use keelhaul_mux::{Budget, Code, Config, Credit, Error, Open, Outcome};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::{MIB, Peer, block, eventually, pair, pattern, within};

#[tokio::test]
async fn a_request_carries_messages_and_blocks_both_ways() {
    let (peer, connection, budget) = pair().await;
    let body = vec![block(&budget, b"up").await];
    let open = Open { body, end: Some("sum".into()), credit: Credit::Window, ..Open::new("put") };
    let client = connection.open(open).await.unwrap();

    let (request, server) = peer.accept().await;
    let received = server.recv().await.unwrap().unwrap();
    assert_eq!((&*request, &*received, received.checksum()), (&b"put"[..], &b"up"[..], 2));
    assert!(server.recv().await.unwrap().is_none());
    assert_eq!(server.trailer().unwrap(), "sum");
    server.send_note("saved".into());
    assert_eq!(client.note().await.unwrap(), "saved");

    server.send_head("head".into());
    server.send(block(&peer.budget, b"down").await).unwrap();
    server.finish(Code::OK, "done".into());
    assert_eq!(client.head().await.unwrap().unwrap(), "head");
    assert_eq!(&*client.recv().await.unwrap().unwrap(), b"down");
    assert!(client.recv().await.unwrap().is_none());
    assert_eq!(client.answer().await.unwrap(), "done");
}

/// A pong passes the blocks that a pacer holds (T-71), and so does not show that no stream is waiting.
#[tokio::test]
async fn t_41_a_stream_that_has_begun_hears_of_every_block_of_its_connection() {
    let (peer, connection, _budget) = pair().await;
    let get = || connection.open(Open { credit: Credit::Window, ..Open::new("get") });
    let (moving, (_, server)) = (get().await.unwrap(), peer.accept().await);
    let (waiting, (_, waited_for)) = (get().await.unwrap(), peer.accept().await);
    let moves_with = async |bytes| {
        let before = tokio::time::Instant::now();
        connection.ping();
        tokio::time::sleep(Duration::from_millis(20)).await;
        server.send(block(&peer.budget, &pattern(bytes)).await).unwrap();
        moving.recv().await.unwrap();
        waiting.place().moved_at() > Some(before)
    };
    let large = get().await.unwrap();
    large.set_repeatable();
    assert!(!moves_with(16 << 10).await, "a small call's head waits behind no blocks");
    assert!(large.place().moved_at().is_some(), "a large download's may");
    waited_for.send_head("head".into());
    waiting.head().await.unwrap();
    assert!(moves_with(16 << 10).await);
    assert!(!moves_with(100).await, "nothing waits behind so little");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_is_an_ordinary_reader_and_writer_under_any_budget() {
    let sent = pattern(20_000_003);
    // The smallest has no surplus at all: every page comes from the reserve.
    for limit in [1024 * MIB, 2 * MIB, 240 * 1024] {
        let peer = Peer::start(limit, Config::default()).await;
        let connection = peer.connect(&Budget::new(limit)).await;
        let client = connection.open(Open::new("echo")).await.unwrap();
        let (_, mut server) = peer.accept().await;
        let (mut from_server, mut to_server) = tokio::io::split(client);

        let mut echoed = Vec::new();
        let echo = async {
            let mut body = Vec::new();
            server.read_to_end(&mut body).await?;
            server.write_all(&body).await?;
            server.shutdown().await
        };
        let write = async {
            to_server.write_all(&sent).await?;
            to_server.shutdown().await
        };
        let all = async { tokio::try_join!(echo, write, from_server.read_to_end(&mut echoed)) };
        within(all).await.unwrap();
        assert!(echoed == sent);
    }
}

#[tokio::test]
async fn p2_c_a_dropped_upload_is_an_error_and_not_an_end() {
    let (peer, connection, _budget) = pair().await;
    let mut client = connection.open(Open::new("put")).await.unwrap();
    let (_, mut server) = peer.accept().await;
    client.write_all(b"half").await.unwrap();
    client.flush().await.unwrap();
    drop(client);
    assert!(server.read_to_end(&mut Vec::new()).await.is_err());
    assert!(matches!(server.closed().await, Error::Closed { code: Code::CANCELLED, .. }));
}

#[tokio::test]
async fn p4_g_a_download_that_is_cut_off_is_an_error_and_not_an_end() {
    let (peer, connection, _budget) = pair().await;
    let mut client = connection.open(Open::new("get")).await.unwrap();
    let (_, mut server) = peer.accept().await;
    let mut received = Vec::new();
    let send = async move {
        server.write_all(b"half").await.unwrap();
        server.flush().await.unwrap();
    };
    let ((), result) =
        within(async { tokio::join!(send, client.read_to_end(&mut received)) }).await;
    assert!(result.is_err());
    assert_eq!(received, b"half");
}

#[tokio::test]
async fn t_3_a_refused_hello_says_why() {
    let peer = Peer::start(64 * MIB, Config::default()).await;
    let dialer = peer.dialer(&Budget::new(64 * MIB), Config::default());
    let error = dialer.dial(&peer.address, "test", "stranger".into()).await.unwrap_err();
    assert!(
        matches!(error, Error::Closed { code: Code::UNAUTHENTICATED, payload } if payload == "who?")
    );
    let error = dialer.dial(&peer.address, "impostor", "farm".into()).await.unwrap_err();
    assert_eq!(error.outcome(), Outcome::Refused);
}

#[tokio::test]
async fn t_55_a_draining_server_finishes_open_streams_and_takes_no_more() {
    let (mut peer, connection, budget) = pair().await;
    let client = connection.open(Open::new("old")).await.unwrap();
    let (_, server) = peer.accept().await;
    peer.begin_shutdown();
    eventually(|| !connection.is_usable()).await;
    let refused = connection.open(Open::new("new")).await.unwrap_err();
    assert_eq!(refused.outcome(), Outcome::Refused);

    server.finish(Code::OK, "in time".into());
    assert_eq!(client.answer().await.unwrap(), "in time");
    peer.stopped().await;
    drop((client, server, connection));
    for budget in [&budget, &peer.budget] {
        eventually(|| budget.usage().overhead + budget.usage().granted == 0).await;
    }
}

#[tokio::test]
async fn p5_j_callers_wait_in_order_for_a_slot() {
    let peer = Peer::start(64 * MIB, Config { max_streams: 1, ..Config::default() }).await;
    let connection = peer.connect(&Budget::new(64 * MIB)).await;
    let _first = connection.open(Open::new("first")).await.unwrap();
    let (_, serving) = peer.accept().await;
    for (waiting, name) in [(1, "second"), (2, "third")] {
        let caller = connection.clone();
        tokio::spawn(async move { caller.open(Open::new(name)).await.unwrap().closed().await });
        eventually(|| connection.waiting() == waiting).await;
    }
    drop(serving);
    assert_eq!(peer.accept().await.0, "second");
    assert_eq!(peer.accept().await.0, "third");
}

#[tokio::test]
async fn small_requests_get_memory_when_bulk_has_taken_all_that_it_may() {
    let peer = Peer::start(100 * MIB, Config { opening_allowance: 0, ..Config::default() }).await;
    let budget = Budget::new(64 * MIB);
    let connection = peer.connect(&budget).await;
    let body = vec![block(&budget, b"thumbnail").await; 4];
    let open = Open { body, end: Some("".into()), ..Open::new("put") };
    let mut bulk = Vec::new();
    while let Some(lease) = peer.budget.account("farm").lease(64).now_or_never() {
        bulk.push(lease);
    }
    let _client = connection.open(open).await.unwrap();
    let (_, server) = peer.accept().await;

    assert!(server.account().lease(16).now_or_never().is_none());
    assert_eq!(server.small_account().try_lease(16).unwrap().pages(), 16);
    server.expect_small_body();
    assert_eq!(&*within(server.recv()).await.unwrap().unwrap(), b"thumbnail");
}

#[tokio::test]
async fn t_41_a_neighbours_block_on_an_idle_link_is_no_queue_to_wait_in() {
    let (peer, budget) = (Peer::start(64 * MIB, Config::default()).await, Budget::new(64 * MIB));
    let period = Duration::from_millis(100);
    let config = Config { ping_after: period, ping_every: period, ..Config::default() };
    let dialer = peer.dialer(&budget, config);
    let connection = dialer.dial(&peer.address, "test", "farm".into()).await.unwrap().0;
    let download = || connection.open(Open { credit: Credit::Window, ..Open::new("get") });
    let stuck = download().await.unwrap();
    let (_, silent) = peer.accept().await;
    silent.send_head("head".into());
    stuck.head().await.unwrap();
    tokio::time::sleep(10 * period).await;

    let neighbour = download().await.unwrap();
    let (_, serving) = peer.accept().await;
    serving.send(block(&peer.budget, b"small").await).unwrap();
    serving.finish(Code::OK, Bytes::new());
    neighbour.answer().await.unwrap();
    eventually(|| stuck.place().moved_at().is_none()).await;
}

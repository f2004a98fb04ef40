//! Peers that have not said who they are, and peers that are leaving.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_mux::{Budget, Code, Config, Error, Loss, Violation, tls};
use keelhaul_wire::{Content, StreamId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::raw::{Frames, Raw, encode, open};
use crate::support::{MIB, Peak, Peer, eventually, used, within};
use crate::workload::{self, exercise};

/// The start of a TLS record that never ends.
const HALF_A_HELLO: &[u8] = &[0x16, 0x03, 0x01, 0x10, 0x00, 0x01];

#[tokio::test]
async fn p6_b_t_4_unfinished_handshakes_shut_nobody_out() {
    // With no timeout to help, only giving way can make room.
    let config = Config { handshake_timeout: Duration::from_secs(3600), ..Config::default() };
    let mut peer = Peer::start(16 * MIB, config.clone()).await;
    peer.serve(workload::serve);
    let peak = Peak::watch(&peer.budget, |usage| usage.overhead);
    let mut loiterers = Vec::new();
    for number in 0..60 {
        let mut tcp = TcpStream::connect(&peer.address).await.unwrap();
        tcp.write_all(if number % 4 == 0 { &[] } else { HALF_A_HELLO }).await.unwrap();
        loiterers.push(tcp);
    }
    let dialer = peer.dialer(&Budget::new(64 * MIB), config);
    let (connection, _) = within(dialer.dial(&peer.address, "test", "farm".into())).await.unwrap();
    assert!(peak.bytes() < 3 * MIB / 2, "handshakes took {} bytes", peak.bytes());
    exercise(&connection).await;
}

#[tokio::test]
async fn p6_b_t_4_a_handshake_that_stops_at_any_stage_is_dropped() {
    let config = Config { handshake_timeout: Duration::from_secs(3), ..Config::default() };
    let peer = Peer::start(64 * MIB, config).await;
    let mut anonymous = Frames::new(crate::raw::connect_tls(&peer).await);
    let mut silent = TcpStream::connect(&peer.address).await.unwrap();
    let mut halfway = TcpStream::connect(&peer.address).await.unwrap();
    halfway.write_all(HALF_A_HELLO).await.unwrap();

    assert_eq!(within(anonymous.next()).await, None, "no credit comes before HELLO");
    for tcp in [&mut silent, &mut halfway] {
        assert_eq!(within(tcp.read(&mut [0; 64])).await.unwrap_or(0), 0);
    }
    eventually(|| used(peer.budget.usage()) == 0).await;
}

#[tokio::test]
async fn p6_b_t_3_nothing_may_come_before_hello() {
    let peer = Peer::start(64 * MIB, Config::default()).await;
    let mut raw = Raw::anonymous(&peer).await;
    raw.send([(1, open("put"))]).await;
    assert_eq!(raw.verdict().await, Violation::UnexpectedFrame.code());
}

#[tokio::test]
async fn p6_b_t_2_a_client_that_would_send_early_data_is_not_let() {
    let peer = Peer::start(64 * MIB, Config::default()).await;
    let mut config = Arc::unwrap_or_clone(tls::client_config(&peer.trust, None).unwrap());
    assert!(!config.enable_early_data);
    config.enable_early_data = true;
    let mut dialer = peer.dialer(&Budget::new(64 * MIB), Config::default());
    dialer.tls = Arc::new(config);
    // Whatever tickets the server gives are now in the client's store.
    dialer.dial(&peer.address, "test", "farm".into()).await.unwrap();
    let mut resumed =
        rustls::ClientConnection::new(dialer.tls, "test".try_into().unwrap()).unwrap();
    assert!(resumed.early_data().is_none());
}

#[tokio::test]
async fn t_1_a_client_without_our_version_is_not_served() {
    let peer = Peer::start(64 * MIB, Config::default()).await;
    for offered in [vec![], vec![b"keelhaul/0".to_vec()], vec![b"keelhaul/2".to_vec()]] {
        let mut config = Arc::unwrap_or_clone(tls::client_config(&peer.trust, None).unwrap());
        config.alpn_protocols = offered;
        let tcp = TcpStream::connect(&peer.address).await.unwrap();
        let connector = TlsConnector::from(Arc::new(config));
        if let Ok(mut tls) = connector.connect("test".try_into().unwrap(), tcp).await {
            let _ = tls.write_all(&encode([(0, Content::Hello("farm".into()))])).await;
            assert_eq!(within(Frames::new(tls).next()).await, None);
        }
    }
}

#[tokio::test]
async fn a_full_server_says_so_and_admits_again_when_there_is_room() {
    let peer = Peer::start(2 * MIB, Config::default()).await;
    let dialer = peer.dialer(&Budget::new(64 * MIB), Config::default());
    let mut connections = Vec::new();
    let refusal = loop {
        match dialer.dial(&peer.address, "test", "farm".into()).await {
            Ok(connection) => connections.push(connection),
            Err(error) => break error,
        }
    };
    assert!(matches!(refusal, Error::Closed { code: Code::BUSY, .. }), "{refusal}");
    connections.clear();
    eventually(|| used(peer.budget.usage()) == 0).await;
    dialer.dial(&peer.address, "test", "farm".into()).await.unwrap();
}

#[tokio::test]
async fn t_55_a_goaway_with_an_error_ends_the_connection_at_once() {
    let config = Config { dead_after: Duration::from_secs(3600), ..Config::default() };
    let peer = Peer::start(64 * MIB, config).await;
    let mut raw = Raw::connect(&peer, 1).await;
    let goaway =
        Content::GoAway { last: StreamId(0), code: Code::TIMED_OUT, payload: Bytes::new() };
    raw.send([(1, open("put")), (0, goaway)]).await;
    let error = within(peer.accept().await.1.closed()).await;
    assert!(matches!(error, Error::Lost(Loss::WentAway { code: Code::TIMED_OUT, .. })), "{error}");
}

#[tokio::test]
async fn t_57_a_server_that_is_going_away_lets_its_client_close_first() {
    let config = Config { drain_timeout: Duration::from_secs(3600), ..Config::default() };
    let mut peer = Peer::start(64 * MIB, config).await;
    let mut raw = Raw::connect(&peer, 1).await;
    peer.begin_shutdown();
    while !matches!(raw.next().await.content, Content::GoAway { code: Code::OK, .. }) {}
    raw.sync().await;
    drop(raw);
    peer.stopped().await;
}

//! What the frames between a real client and a real server show.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_mux::{BLOCK_SIZE, Budget, Code, Config, Connection, Credit, Open, ServerStream};
use keelhaul_wire::{Content, Side, StreamId};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, split};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use crate::raw::{Frame, Frames, connect_tls, encode};
use crate::support::{MIB, PAGE, Peer, block, eventually, within};
use crate::workload::upload;

/// A connection to `peer` through a relay that shows each frame, and its sender, to `observe`.
async fn tapped(peer: &Peer, observe: impl FnMut(Side, &Frame) + Send + 'static) -> Connection {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (acceptor, server) = (TlsAcceptor::from(peer.tls.clone()), connect_tls(peer).await);
    tokio::spawn(async move {
        let (tcp, _) = listener.accept().await.unwrap();
        tcp.set_nodelay(true).unwrap();
        let (client, server) = (split(acceptor.accept(tcp).await.unwrap()), split(server));
        let observe = Mutex::new(observe);
        tokio::select! {
            _ = relay(client.0, server.1, |frame| observe.lock()(Side::Client, frame)) => {}
            _ = relay(server.0, client.1, |frame| observe.lock()(Side::Server, frame)) => {}
        }
    });
    let dialer = peer.dialer(&Budget::new(256 * MIB), Config::default());
    dialer.dial(&address, "test", "farm".into()).await.unwrap().0
}

async fn relay(
    from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    observe: impl Fn(&Frame),
) -> Option<()> {
    let mut frames = Frames::new(from);
    loop {
        let frame = frames.next().await?;
        observe(&frame);
        to.write_all(&encode([(frame.stream.0, frame.content)])).await.ok()?;
        to.flush().await.ok()?;
    }
}

/// Who sent each frame of a 256 KiB request on a new connection.
async fn senders(up: usize, down: usize) -> Vec<Side> {
    let peer = Peer::start(1024 * MIB, Config::default()).await;
    let senders = Arc::new(Mutex::new(Vec::new()));
    let seen = senders.clone();
    let observe =
        move |side, frame: &Frame| seen.lock().extend((frame.stream.0 == 1).then_some(side));
    let connection = tapped(&peer, observe).await;
    eventually(|| connection.balance().outgoing.granted > 0).await;

    let block = block(&peer.budget, &[0; BLOCK_SIZE]).await;
    let (body, end) = (vec![block.clone(); up], (up > 0).then(Bytes::new));
    let credit = if down > 0 { Credit::Window } else { Credit::None };
    let client = connection.open(Open { body, end, credit, ..Open::new("small") }).await.unwrap();
    let (_, server) = peer.accept().await;
    while up > 0 && server.recv().await.unwrap().is_some() {}
    (0..down).for_each(|_| server.send(block.clone()).unwrap());
    server.finish(Code::OK, Bytes::new());
    within(client.answer()).await.unwrap();
    senders.lock().clone()
}

#[tokio::test]
async fn t_30_a_small_upload_takes_one_round_trip() {
    assert_eq!(senders(16, 0).await, [[Side::Client; 18].as_slice(), &[Side::Server]].concat());
}

#[tokio::test]
async fn t_22_a_small_download_takes_one_round_trip() {
    assert_eq!(senders(0, 16).await, [[Side::Client].as_slice(), &[Side::Server; 17]].concat());
}

/// Upload credit by the frames alone, over all connections, in blocks.
#[derive(Default)]
struct Audit {
    /// Granted, and not yet forfeited, left over at END, or dropped by the application.
    outstanding: u64,
    peak: u64,
    peak_held: u64,
    /// The first frame at which the promise did not hold.
    breach: Option<String>,
}

/// The counters of one connection's streams that are still uploading.
struct Ledger(HashMap<StreamId, keelhaul_wire::Window>);

impl Ledger {
    /// Enters a frame, and returns the change in outstanding credit.
    fn enter(&mut self, side: Side, frame: &Frame) -> i64 {
        if let Content::Open { drawn, .. } = frame.content {
            self.0.entry(frame.stream).or_default().granted = drawn.into();
        }
        let Some(window) = self.0.get_mut(&frame.stream) else { return 0 };
        let before = window.granted - window.forfeited;
        match (side, &frame.content) {
            (Side::Server, Content::WindowUpdate { granted, .. }) => window.granted = *granted,
            (Side::Client, Content::Forfeit { forfeited, .. }) => window.forfeited = *forfeited,
            (Side::Client, Content::Data { .. }) => window.spent += 1,
            (Side::Client, Content::End(_)) => {
                return self.0.remove(&frame.stream).map_or(0, |ended| -(ended.available() as i64));
            }
            _ => {}
        }
        (window.granted - window.forfeited) as i64 - before as i64
    }
}

/// Holds each batch of blocks for a while, as a gateway with slow disks does.
async fn store_slowly(stream: ServerStream, audit: Arc<Mutex<Audit>>) {
    let (mut blocks, mut count) = (Vec::new(), 0);
    while stream.recv_many(&mut blocks, 8).await.unwrap() > 0 {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        count += blocks.len();
        audit.lock().outstanding -= blocks.drain(..).count() as u64;
    }
    stream.finish(Code::OK, count.to_string().into());
}

/// On one thread, so that the trace and the budget are read at the same instant.
#[tokio::test]
async fn p5_k_t_24_bytes_held_stay_within_the_credit_and_credit_within_the_budget() {
    let mut peer = Peer::start(16 * MIB, Config::default()).await;
    let audit = Arc::new(Mutex::new(Audit::default()));
    let shared = audit.clone();
    peer.serve(move |_, stream| store_slowly(stream, shared.clone()));

    let mut connections = Vec::new();
    for _ in 0..4 {
        let (audit, budget) = (audit.clone(), peer.budget.clone());
        let mut ledger = Ledger(HashMap::from([(StreamId::CONNECTION, Default::default())]));
        let observe = move |side, frame: &Frame| {
            let (audit, usage) = (&mut *audit.lock(), budget.usage());
            audit.outstanding = audit.outstanding.wrapping_add_signed(ledger.enter(side, frame));
            let credit = audit.outstanding * PAGE;
            if usage.held > credit || credit + usage.overhead > usage.limit {
                audit.breach.get_or_insert(format!("{credit} bytes of credit, and {usage:?}"));
            }
            (audit.peak, audit.peak_held) =
                (audit.peak.max(credit), audit.peak_held.max(usage.held));
        };
        connections.push(tapped(&peer, observe).await);
    }
    let uploads = connections.iter().cycle().take(512).map(|connection| upload(connection, 30));
    within(join_all(uploads)).await;

    let audit = audit.lock();
    assert_eq!(audit.breach, None);
    assert!(audit.peak > 4 * MIB && audit.peak_held > MIB / 4, "the server was not loaded");
}

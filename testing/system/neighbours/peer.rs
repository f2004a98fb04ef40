//! A tenant that makes each request by hand, and never tries one again.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::{MIB, random_bytes};
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::{BlockPosition, BodySum};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{
    CheckpointWanted, Get, Hello, IdempotencyKey, Progress, Put, PutEnd, PutStart, Request,
};
use keelhaul_mux::tls::{self, Trust};
use keelhaul_mux::{Block, Budget, ClientStream, Connection, Credit, Dialer, Error, Open};
use keelhaul_node::{Role, files};
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// The objects that a tenant's bucket has: one that is bulk, and one that is small enough to be
/// queued whole on a busy connection.
pub(crate) const LARGE: &str = "large";
pub(crate) const SMALL: &str = "small";
pub(crate) const SMALL_BLOCKS: usize = 4;

pub(crate) struct Peer {
    dialer: Dialer,
    gateway: String,
    hello: Bytes,
}

impl Peer {
    /// A peer with `token`, whose tenant is given a bucket with two objects.
    pub(crate) async fn new(farm: &Farm, token: String) -> Self {
        let client = farm.client_with(&token);
        if client.list_page(BUCKET, &Default::default()).await.is_err() {
            client.create_bucket(BUCKET).await.unwrap();
        }
        for name in [LARGE, SMALL] {
            client.put(BUCKET, name, stored(name), Default::default()).await.unwrap();
        }
        let authority = files::read(&farm.cluster.dir().join("ca.pem")).unwrap();
        let tls = tls::client_config(&Trust::from_pem(authority.as_bytes()).unwrap(), None);
        // It must not give up on a connection that it has stopped reading.
        let config =
            keelhaul_mux::Config { dead_after: Duration::from_secs(3600), ..Default::default() };
        Self {
            dialer: Dialer { tls: tls.unwrap(), budget: Budget::new(16 << 30), config },
            gateway: farm.cluster.node("gateway-0").address,
            hello: Hello { token, ..Hello::default() }.encode_to_vec().into(),
        }
    }

    /// `None` if the gateway has no room for it.
    pub(crate) async fn dial(&self) -> Option<Connection> {
        self.dial_at(&self.gateway).await
    }

    pub(crate) async fn dial_at(&self, address: &str) -> Option<Connection> {
        let name = Role::Gateway.dns_name();
        Some(self.dialer.dial(address, &name, self.hello.clone()).await.ok()?.0)
    }

    /// A connection whose socket can be left unread.
    pub(crate) async fn dial_with_valve(&self) -> Option<(Connection, Valve)> {
        let (valve, address) = Valve::before(self.gateway.parse().unwrap()).await;
        Some((self.dial_at(&address.to_string()).await?, valve))
    }

    /// The block at `offset` of the one body that all of these uploads have.
    pub(crate) fn block(&self, offset: u64) -> Block {
        let mut page = self.dialer.budget.account("").try_lease(1).unwrap().page().unwrap();
        page.extend(&body_at(offset));
        let checksum = BlockPosition { salt: 0, offset }.checksum(&page);
        page.into_block(checksum)
    }
}

/// What one of the two objects holds.
pub(crate) fn stored(name: &str) -> Bytes {
    random_bytes(1, if name == LARGE { MIB } else { SMALL_BLOCKS * BLOCK_SIZE })
}

fn body_at(offset: u64) -> [u8; BLOCK_SIZE] {
    [(offset / BLOCK_SIZE as u64) as u8; BLOCK_SIZE]
}

/// What an upload of so many blocks saves.
pub(crate) fn body(blocks: usize) -> Vec<u8> {
    (0..blocks).flat_map(|block| body_at((block * BLOCK_SIZE) as u64)).collect()
}

pub(crate) fn request(operation: Operation, credit: Credit) -> Open {
    let request = Request { id: 1, time_left_ms: 0, via: None, operation: Some(operation) };
    Open { credit, ..Open::new(request.encode_to_vec()) }
}

pub(crate) fn get(name: &str) -> Get {
    Get { bucket: BUCKET.into(), name: name.into(), ..Get::default() }
}

pub(crate) fn new_key() -> Option<IdempotencyKey> {
    Some(IdempotencyKey {
        id: random_bytes(rand::random(), 16).into(),
        issued_ms: 0,
        ..Default::default()
    })
}

/// A put of unknown size. Each attempt at it goes on from the last checkpoint.
pub(crate) fn put(name: &str) -> Put {
    Put { bucket: BUCKET.into(), name: name.into(), key: new_key(), resume: true, ..Put::default() }
}

pub(crate) struct Upload {
    pub(crate) stream: ClientStream,
    sum: BodySum,
}

impl Upload {
    /// Returns once the gateway has admitted it, and has said where it goes on.
    pub(crate) async fn begin(connection: &Connection, put: Put) -> Result<Self, Error> {
        let stream = connection.open(request(Operation::Put(put), Credit::None)).await?;
        let start = PutStart::decode(stream.head().await?.unwrap()).unwrap();
        let Progress { size, checksum, .. } = start.saved.unwrap();
        Ok(Self { stream, sum: BodySum { size, checksum } })
    }

    /// Queues the next block. If the gateway has ended the stream, the next wait says why.
    pub(crate) fn send(&mut self, peer: &Peer) {
        let block = peer.block(self.sum.size);
        self.sum.update(&block);
        let _ = self.stream.send(block);
    }

    pub(crate) fn ask_for_checkpoint(&self) {
        self.stream.send_note(CheckpointWanted { size: self.sum.size }.encode_to_vec().into());
    }

    /// Sends so many blocks, each of which becomes a chunk, and so an extent of the layout.
    pub(crate) async fn save_chunks(&mut self, peer: &Peer, chunks: usize) -> Result<(), Error> {
        for _ in 0..chunks {
            self.send(peer);
            self.ask_for_checkpoint();
            while Progress::decode(self.stream.note().await?).unwrap().size < self.sum.size {}
        }
        Ok(())
    }

    pub(crate) fn end(&self) {
        let BodySum { size, checksum } = self.sum;
        self.stream.end(PutEnd { size, checksum, tag: None }.encode_to_vec().into());
    }
}

/// Relays one connection, and can slow or stop passing on what the gateway sends.
pub(crate) struct Valve {
    /// How long each block's worth takes, or `None` while nothing passes.
    pace: watch::Sender<Option<Duration>>,
    _relay: JoinSet<()>,
}

impl Valve {
    async fn before(gateway: SocketAddr) -> (Self, SocketAddr) {
        let listener = TcpListener::bind(("127.0.0.1", 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        let ((pace, mut paced), mut relay) = (watch::channel(Some(Duration::ZERO)), JoinSet::new());
        relay.spawn(async move {
            let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_recv_buffer_size(64 << 10).unwrap();
            let (mut from_gateway, mut to_gateway) =
                socket.connect(gateway).await.unwrap().into_split();
            let down = async {
                let mut buffer = vec![0; BLOCK_SIZE];
                while let Ok(read @ 1..) = from_gateway.read(&mut buffer).await
                    && let Ok(Some(pace)) = paced.wait_for(Option::is_some).await.map(|it| *it)
                    && to_client.write_all(&buffer[..read]).await.is_ok()
                {
                    if !pace.is_zero() {
                        tokio::time::sleep(pace * read as u32 / BLOCK_SIZE as u32).await;
                    }
                }
            };
            tokio::select! {
                () = down => {}
                _ = tokio::io::copy(&mut from_client, &mut to_gateway) => {}
            }
        });
        (Self { pace, _relay: relay }, address)
    }

    pub(crate) fn set_open(&self, is_open: bool) {
        self.pace.send_replace(is_open.then_some(Duration::ZERO));
    }

    pub(crate) fn pass_a_block_every(&self, time: Duration) {
        self.pace.send_replace(Some(time));
    }
}

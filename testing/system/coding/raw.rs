//! A client that sends exactly what it is told to, when it is told to, and never retries.

use std::ops::Range;

use futures::FutureExt;
use keelhaul_client::Config;
use keelhaul_lab::Cluster;
use keelhaul_lab::harness::BUCKET;
use keelhaul_model::checksum::{BlockPosition, BodySum};
use keelhaul_model::object::range::{Bounded, Kind};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{
    self, CheckpointWanted, Get, Hello, IdempotencyKey, Progress, Put, PutEnd, Request, Welcome,
};
use keelhaul_mux::tls::{self, Trust};
use keelhaul_mux::{Account, Block, Budget, ClientStream, Connection, Credit, Dialer, Open};
use keelhaul_node::{Role, files};
use prost::Message;

use crate::BLOCK;

const SALT: u64 = 7;

#[derive(Clone)]
pub(crate) struct Raw {
    connection: Connection,
    account: Account,
    pub(crate) welcome: Welcome,
}

impl Raw {
    pub(crate) async fn connect(cluster: &Cluster) -> Self {
        Self::connect_with(cluster, Config::load(cluster.client_config()).unwrap()).await
    }

    /// Connects to the first gateway of `config`, with its token.
    pub(crate) async fn connect_with(cluster: &Cluster, config: Config) -> Self {
        let authority = files::read(&cluster.dir().join("ca.pem")).unwrap();
        let tls = tls::client_config(&Trust::from_pem(authority.as_bytes()).unwrap(), None);
        let dialer =
            Dialer { tls: tls.unwrap(), budget: Budget::new(4 << 30), config: Default::default() };
        let hello = Hello { token: config.token, ..Hello::default() }.encode_to_vec().into();
        let dialled = dialer.dial(&config.gateways[0], &Role::Gateway.dns_name(), hello).await;
        let (connection, welcome) = dialled.unwrap();
        Self {
            connection,
            account: dialer.budget.account(""),
            welcome: Welcome::decode(welcome).unwrap(),
        }
    }

    /// The blocks of a whole body. Any number of uploads can share them.
    pub(crate) fn blocks(&self, body: &[u8]) -> Vec<Block> {
        let block = |(bytes, offset): (&[u8], u64)| {
            let mut page = self.account.try_lease(1).unwrap().page().unwrap();
            page.extend(bytes);
            page.into_block(BlockPosition { salt: SALT, offset }.checksum(bytes))
        };
        body.chunks(BLOCK).zip((0..).step_by(BLOCK)).map(block).collect()
    }

    /// Begins an upload of unknown size.
    pub(crate) async fn put(&self, name: &str) -> Upload {
        self.put_of_size(name, None).await
    }

    pub(crate) async fn put_of_size(&self, name: &str, size: Option<u64>) -> Upload {
        let key = Some(IdempotencyKey {
            id: rand::random::<[u8; 16]>().into(),
            issued_ms: 0,
            ..Default::default()
        });
        let put = Put {
            bucket: BUCKET.into(),
            name: name.into(),
            key,
            size,
            salt: SALT,
            ..Put::default()
        };
        self.open_put(put).await
    }

    /// Begins another attempt of `earlier`, which goes on from its checkpoint.
    pub(crate) async fn resume(&self, earlier: Upload) -> Upload {
        let upload = self.open_put(Put { resume: true, ..earlier.1 }).await;
        upload.0.head().await.unwrap();
        upload
    }

    async fn open_put(&self, put: Put) -> Upload {
        let operation = Some(Operation::Put(put.clone()));
        let request = Request { operation, ..Request::default() };
        Upload(self.connection.open(Open::new(request.encode_to_vec())).await.unwrap(), put)
    }

    /// Asks for a range of whole blocks, with credit for all of them.
    pub(crate) async fn get(&self, name: &str, range: Range<usize>) -> ClientStream {
        let lease = self.account.try_lease((range.len() / BLOCK) as u32).unwrap();
        let bounded = Bounded { start: range.start as u64, end: range.end as u64 };
        let range = Some(object::Range { kind: Some(Kind::Bounded(bounded)) });
        let get = Get { bucket: BUCKET.into(), name: name.into(), range, ..Get::default() };
        let request = Request { operation: Some(Operation::Get(get)), ..Request::default() };
        let (end, credit) = (Some(Default::default()), Credit::Exactly(lease));
        let open = Open { end, credit, ..Open::new(request.encode_to_vec()) };
        self.connection.open(open).await.unwrap()
    }
}

pub(crate) struct Upload(ClientStream, Put);

impl Upload {
    /// Queues them all at once, and waits until they have left.
    pub(crate) async fn send(&self, blocks: &[Block]) {
        self.0.send_all(blocks.to_vec()).unwrap();
        self.0.flushed().await.unwrap();
    }

    /// Says in a WANT that it has a whole stripe ready, whether or not it has.
    pub(crate) fn announce_stripe(&self) {
        assert!(self.0.room(63).now_or_never().is_none());
    }

    pub(crate) fn want_checkpoint(&self, size: usize) {
        self.0.send_note(CheckpointWanted { size: size as u64 }.encode_to_vec().into());
    }

    pub(crate) async fn checkpoint(&self) -> Progress {
        Progress::decode(self.0.note().await.unwrap()).unwrap()
    }

    /// Ends the upload, which must succeed.
    pub(crate) async fn end(&self, body: &[u8]) {
        let mut sum = BodySum::default();
        sum.update(body);
        self.0.end(
            PutEnd { size: sum.size, checksum: sum.checksum, tag: None }.encode_to_vec().into(),
        );
        self.0.answer().await.unwrap();
    }
}

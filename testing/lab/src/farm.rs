//! A cluster with a client, for tests that are asynchronous.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use keelhaul_client::{
    Attempt, Client, Config, ErrorKind, GetOptions, Key, Observer, Pages, PutOptions, Source,
    Written,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Cluster;

/// The bucket that a [`Farm`] has.
pub const BUCKET: &str = "farm";

/// A cluster with a bucket, and a client of it.
pub struct Farm {
    /// It has the owner's token.
    pub client: Client,
    /// What that client has done.
    pub log: Arc<Log>,
    /// It ends when this is dropped.
    pub cluster: Cluster,
}

impl Farm {
    /// One process, for tests in which nothing fails.
    pub async fn single() -> Self {
        Self::on(Cluster::builder().serve(), |_| {}).await
    }

    /// Two gateways over three storage nodes.
    pub async fn replicated(tune: impl FnOnce(&mut Config)) -> Self {
        Self::on(Cluster::builder().gateways(2).storage(3).catalog_shards(1).start(), tune).await
    }

    /// `tune` changes the client's config.
    pub async fn on(cluster: Cluster, tune: impl FnOnce(&mut Config)) -> Self {
        let (client, log) = connect(&cluster, tune);
        client.ready().await.unwrap();
        client.create_bucket(BUCKET).await.unwrap();
        Self { client, log, cluster }
    }

    /// Saves an object, or panics.
    pub async fn put(&self, name: &str, body: &Bytes) -> Written {
        self.client.put(BUCKET, name, body.clone(), PutOptions::default()).await.unwrap()
    }

    /// A whole object.
    pub async fn read(&self, name: &str) -> Result<Bytes, ErrorKind> {
        self.read_with(name, GetOptions::default()).await
    }

    /// The bytes that a get with `options` gives.
    pub async fn read_with(&self, name: &str, options: GetOptions) -> Result<Bytes, ErrorKind> {
        let read = async { self.client.get(BUCKET, name, options).await?.bytes().await };
        read.await.map_err(|error| error.kind())
    }

    /// Unlike `assert_eq!`, it does not print megabytes when it fails.
    pub async fn assert_holds(&self, name: &str, body: &[u8]) {
        let found = self.read(name).await.unwrap();
        assert!(found == body, "{name} has {} bytes, not the {} expected", found.len(), body.len());
    }

    /// A token from the `token` command.
    pub fn token(&self, options: &[&str]) -> String {
        self.cluster.run(&[&["token", self.dir()], options].concat()).trim().to_owned()
    }

    /// The cluster's folder.
    pub fn dir(&self) -> &str {
        self.cluster.dir().to_str().unwrap()
    }

    /// What `keelhaul admin` prints.
    pub fn admin(&self, arguments: &[&str]) -> String {
        self.cluster.run(&[&["admin"], arguments].concat())
    }

    /// Another client, which shows `token`.
    pub fn client_with(&self, token: &str) -> Client {
        connect(&self.cluster, |config| config.token = token.into()).0
    }
}

/// A client whose config `tune` has changed, and its log.
pub fn connect(cluster: &Cluster, tune: impl FnOnce(&mut Config)) -> (Client, Arc<Log>) {
    let mut config = Config::load(cluster.client_config()).unwrap();
    tune(&mut config);
    let log = Arc::new(Log::default());
    (Client::builder(config).observer(log.clone()).build().unwrap(), log)
}

/// A client that uses only this gateway.
pub fn client_at(cluster: &Cluster, gateway: &str) -> Client {
    let address = cluster.node(gateway).address;
    connect(cluster, |it| (it.gateways, it.discover) = (vec![address], false)).0
}

/// What a client has done.
#[derive(Default)]
pub struct Log {
    attempts: Mutex<Vec<Attempt>>,
    /// Each connection's place and gateway, in the order in which they were made.
    connections: Mutex<Vec<(usize, String)>>,
}

impl Log {
    /// Those that have ended since the last call.
    pub fn take_attempts(&self) -> Vec<Attempt> {
        std::mem::take(&mut self.attempts.lock())
    }

    /// Including those that have since been lost.
    pub fn connections_made(&self) -> usize {
        self.connections.lock().len()
    }

    /// The gateway that a place in the pool last connected to.
    pub fn gateway_at(&self, place: usize) -> String {
        self.connections.lock().iter().rfind(|(at, _)| *at == place).unwrap().1.clone()
    }
}

impl Observer for Log {
    fn attempt_ended(&self, attempt: &Attempt) {
        self.attempts.lock().push(attempt.clone());
    }

    fn connected(&self, connection: usize, gateway: &str) {
        self.connections.lock().push((connection, gateway.to_owned()));
    }
}

/// For a put with a key that the application chose.
pub fn keyed(key: &'static str) -> PutOptions {
    PutOptions { key: Some(Key::new(key)), ..PutOptions::default() }
}

/// A body that stops at a gate until the test opens it.
pub struct Gated {
    body: Bytes,
    is_replayable: bool,
    /// How much may be read, or `None` for the source to fail.
    limit: watch::Receiver<Option<u64>>,
    reached: watch::Sender<u64>,
    next: u64,
}

/// The test's end of a [`Gated`] body.
pub struct Gate {
    limit: watch::Sender<Option<u64>>,
    reached: watch::Receiver<u64>,
}

impl Gated {
    /// The gate is at byte `stop_at`.
    pub fn new(body: &Bytes, is_replayable: bool, stop_at: usize) -> (Self, Gate) {
        let (limit, reached) = (watch::Sender::new(Some(stop_at as u64)), watch::Sender::new(0));
        let gate = Gate { limit: limit.clone(), reached: reached.subscribe() };
        (
            Self { body: body.clone(), is_replayable, limit: limit.subscribe(), reached, next: 0 },
            gate,
        )
    }
}

impl Gate {
    /// Waits until the body has been read up to the gate.
    pub async fn reached(&mut self) {
        let limit = self.limit.borrow().unwrap();
        self.reached.wait_for(|&reached| reached >= limit).await.unwrap();
    }

    /// Lets the rest be read.
    pub fn open(&self) {
        self.limit.send_replace(Some(u64::MAX));
    }

    /// Makes the next read fail.
    pub fn fail(&self) {
        self.limit.send_replace(None);
    }
}

impl Source for Gated {
    fn size(&self) -> Option<u64> {
        self.is_replayable.then_some(self.body.len() as u64)
    }

    fn is_replayable(&self) -> bool {
        self.is_replayable
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        self.reached.send_replace(offset);
        let limit = *self.limit.wait_for(|limit| limit.is_none_or(|l| offset < l)).await.unwrap();
        let limit = limit.ok_or(io::Error::other("the encoder crashed"))?;
        Ok(limit.min(self.body.len() as u64) - offset)
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        assert!(self.is_replayable || offset == self.next, "a pipe was asked to seek");
        self.next = offset + pages.len() as u64;
        self.body.fill(offset, pages).await
    }
}

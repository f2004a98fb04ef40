//! What the tests share.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_client::{
    Attempt, Client, Config, ErrorKind, GetOptions, Key, Observer, Pages, PutOptions, Source,
    Written,
};
use keelhaul_lab::Cluster;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tokio::sync::watch;

pub(crate) const BUCKET: &str = "farm";
pub(crate) const KIB: usize = 1 << 10;
pub(crate) const MIB: usize = 1 << 20;

/// A cluster with a bucket, and a client of it.
pub(crate) struct Farm {
    pub(crate) client: Client,
    pub(crate) log: Arc<Log>,
    pub(crate) cluster: Cluster,
}

impl Farm {
    /// One process, for tests in which nothing fails.
    pub(crate) async fn single() -> Self {
        Self::on(Cluster::builder().serve(), |_| {}).await
    }

    /// Two gateways over three storage nodes.
    pub(crate) async fn replicated(tune: impl FnOnce(&mut Config)) -> Self {
        Self::on(Cluster::builder().gateways(2).storage(3).catalog_shards(1).start(), tune).await
    }

    pub(crate) async fn on(cluster: Cluster, tune: impl FnOnce(&mut Config)) -> Self {
        let (client, log) = connect(&cluster, tune);
        client.ready().await.unwrap();
        client.create_bucket(BUCKET).await.unwrap();
        Self { client, log, cluster }
    }

    pub(crate) async fn put(&self, name: &str, body: &Bytes) -> Written {
        self.client.put(BUCKET, name, body.clone(), PutOptions::default()).await.unwrap()
    }

    pub(crate) async fn read(&self, name: &str) -> Result<Bytes, ErrorKind> {
        self.read_with(name, GetOptions::default()).await
    }

    pub(crate) async fn read_with(
        &self,
        name: &str,
        options: GetOptions,
    ) -> Result<Bytes, ErrorKind> {
        let read = async { self.client.get(BUCKET, name, options).await?.bytes().await };
        read.await.map_err(|error| error.kind())
    }

    /// Unlike `assert_eq!`, it does not print megabytes when it fails.
    pub(crate) async fn assert_holds(&self, name: &str, body: &[u8]) {
        let found = self.read(name).await.unwrap();
        assert!(found == body, "{name} has {} bytes, not the {} expected", found.len(), body.len());
    }

    /// A token from the `token` command.
    pub(crate) fn token(&self, options: &[&str]) -> String {
        let dir = self.cluster.dir().to_str().unwrap().to_owned();
        self.cluster.run(&[&["token", &dir], options].concat()).trim().to_owned()
    }
}

pub(crate) fn connect(cluster: &Cluster, tune: impl FnOnce(&mut Config)) -> (Client, Arc<Log>) {
    let mut config = Config::load(cluster.client_config()).unwrap();
    tune(&mut config);
    let log = Arc::new(Log::default());
    (Client::builder(config).observer(log.clone()).build().unwrap(), log)
}

/// What a client has done.
#[derive(Default)]
pub(crate) struct Log {
    attempts: Mutex<Vec<Attempt>>,
    /// Each connection's place and gateway, in the order in which they were made.
    connections: Mutex<Vec<(usize, String)>>,
}

impl Log {
    pub(crate) fn take_attempts(&self) -> Vec<Attempt> {
        std::mem::take(&mut self.attempts.lock())
    }

    pub(crate) fn connections_made(&self) -> usize {
        self.connections.lock().len()
    }

    /// The gateway that a place in the pool last connected to.
    pub(crate) fn gateway_at(&self, place: usize) -> String {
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

pub(crate) fn random_bytes(seed: u64, size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

pub(crate) fn keyed(key: &'static str) -> PutOptions {
    PutOptions { key: Some(Key::new(key)), ..PutOptions::default() }
}

/// Polls, since the runtime must go on running the client meanwhile.
pub(crate) async fn eventually(what: &str, mut is_so: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_so() {
        assert!(start.elapsed() < Duration::from_secs(60), "still waiting until {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// A body that stops at a gate until the test opens it.
pub(crate) struct Gated {
    body: Bytes,
    is_replayable: bool,
    /// How much may be read, or `None` for the source to fail.
    limit: watch::Receiver<Option<u64>>,
    reached: watch::Sender<u64>,
    next: u64,
}

pub(crate) struct Gate {
    limit: watch::Sender<Option<u64>>,
    reached: watch::Receiver<u64>,
}

impl Gated {
    pub(crate) fn new(body: &Bytes, is_replayable: bool, stop_at: usize) -> (Self, Gate) {
        let (limit, reached) = (watch::Sender::new(Some(stop_at as u64)), watch::Sender::new(0));
        let gate = Gate { limit: limit.clone(), reached: reached.subscribe() };
        (
            Self { body: body.clone(), is_replayable, limit: limit.subscribe(), reached, next: 0 },
            gate,
        )
    }
}

impl Gate {
    pub(crate) async fn reached(&mut self) {
        let limit = self.limit.borrow().unwrap();
        self.reached.wait_for(|&reached| reached >= limit).await.unwrap();
    }

    pub(crate) fn open(&self) {
        self.limit.send_replace(Some(u64::MAX));
    }

    pub(crate) fn fail(&self) {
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

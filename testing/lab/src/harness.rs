//! A cluster, a client, and a record of what the client was told is saved.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures::StreamExt;
use keelhaul_client::{Client, Config, ErrorKind, PutOptions};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::{Builder, Cluster, MIB, random_bytes, wait_until};

/// The bucket that a [`Harness`] has.
pub const BUCKET: &str = "media";

/// The file that its client takes its token from.
const TOKEN: &str = "harness.token";

fn copy_token(cluster: &Cluster) -> std::path::PathBuf {
    let config = Config::load(cluster.client_config()).expect("client.toml");
    let file = cluster.dir().join(TOKEN);
    keelhaul_node::files::write_private(&file, &config.token).expect("a token file");
    file
}

/// A cluster with one gateway and a client, for tests that block.
pub struct Harness<C = Cluster> {
    /// It has the owner's token.
    pub client: Client,
    /// On which the client runs.
    pub runtime: Runtime,
    cluster: C,
    /// Each object's seed and size.
    saved: Mutex<BTreeMap<String, (u64, usize)>>,
    seeds: AtomicU64,
}

impl<C: Borrow<Cluster>> Deref for Harness<C> {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        self.cluster.borrow()
    }
}

impl Harness {
    /// Starts the cluster, and makes the bucket.
    pub fn start(builder: Builder) -> Self {
        Self::on(builder.gateways(1).start())
    }

    /// The same, for a test that counts what more than three storage nodes hold or repair. On busy cores, a
    /// write that is hedged would leave them a chunk of no object.
    pub fn start_unhedged(builder: Builder) -> Self {
        Self::start(builder.set("gateway.hedge_writes_after=1h"))
    }
}

impl<C: Borrow<Cluster> + Sync> Harness<C> {
    /// Makes the bucket in a cluster that runs already, such as a [`Lab`](crate::Lab)'s.
    pub fn on(cluster: C) -> Self {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(2).enable_all().build().expect("a runtime");
        let client = runtime.block_on(async {
            let config = Config::load(cluster.borrow().client_config()).expect("client.toml");
            let token_file = Some(copy_token(cluster.borrow()));
            let client = Client::new(Config { token_file, ..config }).expect("a client");
            client.create_bucket(BUCKET).await.expect("a bucket");
            client
        });
        Self { client, runtime, cluster, saved: Mutex::default(), seeds: AtomicU64::new(1) }
    }

    /// [Recovers](Cluster::recover) the cluster, and keeps the client's token good.
    #[track_caller]
    pub fn recover(&self, options: &[&str]) -> String {
        let plan = self.cluster.borrow().recover(options);
        self.renew_token();
        plan
    }

    /// Gives the client the owner's token, if a recovery has replaced that.
    pub fn renew_token(&self) {
        let read = || std::fs::read(self.dir().join(TOKEN)).expect("a token file");
        let old = read();
        copy_token(self);
        if read() != old {
            wait_until("the client has its new token", || {
                self.runtime.block_on(self.client.list_buckets()).is_ok()
            });
        }
    }

    /// Reads the client's config again, as after a change of the token key.
    #[must_use]
    pub fn with_new_client(self) -> Self {
        let config = Config::load(self.client_config()).expect("client.toml");
        let client = self.runtime.block_on(async { Client::new(config) }).expect("a client");
        Self { client, ..self }
    }

    /// Saves so many objects under `prefix`: mostly small, and every sixteenth of 1 MiB.
    pub fn fill(&self, prefix: &str, count: usize) {
        let put = async |n: usize| {
            let size = if n.is_multiple_of(16) { MIB } else { 1 + n * 977 % 40_000 };
            let (name, seed) =
                (format!("{prefix}/{n}"), self.seeds.fetch_add(1, Ordering::Relaxed));
            let put =
                self.client.put(BUCKET, &name, random_bytes(seed, size), PutOptions::default());
            put.await.unwrap_or_else(|error| panic!("put {name}: {error}"));
            self.record(&name, seed, size);
        };
        self.runtime.block_on(futures::stream::iter(0..count).for_each_concurrent(16, put));
    }

    /// The same with objects of one byte, for a test that needs very many.
    pub fn fill_with_bytes(&self, prefix: &str, count: usize) {
        let put = async |n: usize| {
            let name = format!("{prefix}/{n}");
            let put = self.client.put(BUCKET, &name, random_bytes(0, 1), PutOptions::default());
            put.await.unwrap_or_else(|error| panic!("put {name}: {error}"));
            self.record(&name, 0, 1);
        };
        self.runtime.block_on(futures::stream::iter(0..count).for_each_concurrent(128, put));
    }

    /// Notes that an object is saved, with the [`random_bytes`] of `seed`.
    pub fn record(&self, name: &str, seed: u64, size: usize) {
        self.saved.lock().expect("no panic").insert(name.to_owned(), (seed, size));
    }

    /// Deletes the saved objects under `prefix`.
    pub fn delete(&self, prefix: &str) {
        let mut saved = self.saved.lock().expect("no panic");
        for (name, _) in saved.extract_if(.., |name, _| name.starts_with(prefix)) {
            let delete = self.client.delete(BUCKET, &name, Default::default());
            assert!(self.runtime.block_on(delete).expect("a delete").is_some());
        }
    }

    /// The saved objects under `prefix` must have been given up. They count as saved no longer.
    pub fn expect_lost(&self, prefix: &str) {
        let mut saved = self.saved.lock().expect("no panic");
        for (name, _) in saved.extract_if(.., |name, _| name.starts_with(prefix)) {
            let head = self.runtime.block_on(self.client.head(BUCKET, &name, None));
            assert_eq!(head.map(drop).map_err(|it| it.kind()), Err(ErrorKind::NotFound), "{name}");
        }
    }

    /// Deletes one object.
    pub fn forget(&self, name: &str) {
        self.saved.lock().expect("no panic").remove(name);
        let delete = self.client.delete(BUCKET, name, Default::default());
        assert!(self.runtime.block_on(delete).expect("a delete").is_some());
    }

    /// Runs `faults` while new objects are saved without a break. Every write must succeed.
    pub fn under_load<T>(&self, faults: impl FnOnce() -> T) -> T {
        /// Ends the load even if `faults` panics.
        struct Stop<'a>(&'a AtomicBool);
        impl Drop for Stop<'_> {
            fn drop(&mut self) {
                self.0.store(true, Ordering::Relaxed);
            }
        }
        let stopped = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !stopped.load(Ordering::Relaxed) {
                    self.fill(&format!("load-{}", self.seeds.load(Ordering::Relaxed)), 16);
                    // So that a fast machine does not fill its disk.
                    std::thread::sleep(std::time::Duration::from_millis(100));
                }
            });
            let _stop = Stop(&stopped);
            faults()
        })
    }

    /// Reads back all that was saved.
    pub fn verify(&self) {
        let check = async |(name, (seed, size)): (String, (u64, usize))| {
            let read =
                async { self.client.get(BUCKET, &name, Default::default()).await?.bytes().await };
            let bytes = read.await.unwrap_or_else(|error| panic!("get {name}: {error}"));
            assert!(bytes == random_bytes(seed, size), "{name} came back wrong");
        };
        let saved = self.saved.lock().expect("no panic").clone();
        self.runtime.block_on(futures::stream::iter(saved).for_each_concurrent(16, check));
    }

    /// Waits until the nodes hold three copies of the saved bytes, and not a byte more.
    pub fn wait_exact(&self) {
        let what = format!("the nodes hold three copies of {} bytes", self.saved_bytes());
        self.wait_status(&what, |status| self.is_exact(status));
    }

    /// Whether `status` shows what [`Self::wait_exact`] waits for.
    pub fn is_exact(&self, status: &Value) -> bool {
        held_bytes(status) == 3 * self.saved_bytes() && is_whole(status)
    }

    fn saved_bytes(&self) -> u64 {
        self.saved.lock().expect("no panic").values().map(|(_, size)| *size as u64).sum()
    }

    /// A keeper metric, added up over the keepers that run.
    pub fn keeper_metric(&self, name: &str) -> f64 {
        let keepers = self.nodes().into_iter().filter(|n| n.role == "keeper" && n.pid.is_some());
        keepers.map(|node| self.metric(&node.name, &format!("keelhaul_keeper_{name}"))).sum()
    }

    /// A metric of the gateway's.
    pub fn gateway_metric(&self, name: &str) -> usize {
        self.metric("gateway-0", &format!("keelhaul_{name}")) as usize
    }

    /// How many uploaded bytes have been erasure-coded.
    pub fn coded_bytes(&self) -> usize {
        self.gateway_metric("coded_bytes_total")
    }

    /// The keeper that leads, and the one that stands by.
    pub fn keepers(&self) -> (&'static str, &'static str) {
        wait_until("one keeper leads", || self.keeper_metric("leading") == 1.0);
        let first_leads = self.metric("keeper-0", "keelhaul_keeper_leading") == 1.0;
        if first_leads { ("keeper-0", "keeper-1") } else { ("keeper-1", "keeper-0") }
    }
}

/// Every chunk has its copies on nodes that are up, and no group is moving.
pub fn is_whole(status: &Value) -> bool {
    status["under_replicated_chunks"] == 0 && status["moving_groups"] == 0
}

/// On the storage nodes that are up.
pub fn held_bytes(status: &Value) -> u64 {
    let nodes = status["nodes"].as_array().into_iter().flatten();
    nodes.filter_map(|node| node["live_bytes"].as_u64()).sum()
}

/// Whether the status is unhealthy, with a problem that has these words in it.
pub fn has_problem(status: &Value, words: &str) -> bool {
    let mut problems = status["problems"].as_array().into_iter().flatten();
    status["healthy"] == false
        && problems.any(|it| it.as_str().is_some_and(|it| it.contains(words)))
}

/// The variable that has a debug build play the release of so many levels later.
pub const REHEARSE: &str = "KEELHAUL_REHEARSE";

/// The levels of the programs that a status shows, in order.
pub fn levels_of_nodes(status: &serde_json::Value) -> Vec<u32> {
    let programs = status["upgrade"]["programs"].as_array().into_iter().flatten();
    programs.filter_map(|it| it["level"].as_u64()?.try_into().ok()).collect()
}

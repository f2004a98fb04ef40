//! Cases that need real power cuts, disks, links or clocks, each staged by itself.

use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_client::{Client, Config, ErrorKind, GetOptions, PutOptions};
use keelhaul_lab::{CLIENTS, Cluster, Lab, Loss, MIB, TIMEOUT, random_bytes, wait_until};
use tokio::runtime::Runtime;

use crate::trial::{BUCKET, Trial, assert_passes, small};

const CONTENTION: &str = include_str!("../../../bench/workloads/contention.toml");

/// A client with one connection, for a test that blocks.
pub(crate) struct User {
    pub(crate) client: Client,
    pub(crate) runtime: Runtime,
}

impl User {
    pub(crate) fn of(cluster: &Cluster) -> Self {
        let runtime = Runtime::new().unwrap();
        let config = Config { connections: 1, ..Config::load(cluster.client_config()).unwrap() };
        let client = runtime.block_on(async { Client::builder(config).build().unwrap() });
        runtime.block_on(client.create_bucket(BUCKET)).unwrap();
        Self { client, runtime }
    }

    pub(crate) fn put(&self, name: &str, body: &Bytes, limit: Duration) -> Result<(), ErrorKind> {
        let client = self.client.with_deadline(Instant::now() + limit);
        let put = client.put(BUCKET, name, body.clone(), PutOptions::default());
        self.runtime.block_on(put).map(drop).map_err(|error| error.kind())
    }

    pub(crate) fn holds(&self, name: &str, body: &Bytes) -> bool {
        let get =
            async { self.client.get(BUCKET, name, GetOptions::default()).await?.bytes().await };
        self.runtime.block_on(get).unwrap() == body
    }
}

#[test]
fn p1_e_a_write_that_too_few_disks_can_sync_fails_and_one_that_enough_can_is_kept() {
    Lab::run(small(1), |lab| {
        let user = User::of(lab);
        let objects = [
            ("small", random_bytes(rand::random(), 1000)),
            ("large", random_bytes(rand::random(), 3 * MIB)),
        ];
        lab.disk("storage-0").fail_syncs(true);
        objects.iter().for_each(|(name, body)| user.put(name, body, TIMEOUT).unwrap());

        lab.disk("storage-1").fail_syncs(true);
        for (name, body) in &objects {
            user.put(name, &random_bytes(rand::random(), body.len()), Duration::from_secs(2))
                .unwrap_err();
        }
        lab.cut_all_power(Loss::All);
        lab.disk("storage-0").fail_syncs(false);
        lab.disk("storage-1").fail_syncs(false);
        // Only what the failing disks had saved is left.
        lab.lose_disk("storage-2");
        lab.start_all();
        assert!(objects.iter().all(|(name, body)| user.holds(name, body)));
    });
}

#[test]
fn p4_d_a_wrong_clock_does_not_shorten_the_grace_time() {
    Lab::run(small(1).set("keeper.grace=1h"), |lab| {
        let (user, first) = (User::of(lab), random_bytes(rand::random(), 1000));
        user.put("name", &first, TIMEOUT).unwrap();
        user.put("name", &random_bytes(rand::random(), 1000), TIMEOUT).unwrap();

        // A new leader begins with a pass.
        lab.names("keeper").iter().for_each(|keeper| lab.terminate(keeper));
        lab.skew_clock("keeper-0", 2 * 3600 * 1000);
        lab.start_node("keeper-0");
        let passes = r#"keelhaul_keeper_passes_total{task="collect"}"#;
        wait_until("it has made one", || lab.metric("keeper-0", passes) > 0.0);

        let pinned = GetOptions { version: Some(1), ..GetOptions::default() };
        let read = async { user.client.get(BUCKET, "name", pinned).await?.bytes().await };
        assert_eq!(user.runtime.block_on(read).map_err(|error| error.kind()), Ok(first));
    });
}

#[test]
fn p1_f_reads_go_on_while_any_one_node_is_dead() {
    const READS: &str = r#"
        name = "reads"
        duration = "300ms"
        connections_per_client = 2
        keys = [{ name = "k", count = 16, prefill = true, size = { uniform = ["0B", "300KB"] } }]
        class = [{ name = "get", keys = "k", op = "get", streams = 4 }]
    "#;
    let cluster = small(2).start();
    let mut trial = Trial::on(&cluster);
    trial.run(READS);
    for role in ["gateway", "storage", "catalog"] {
        // Whichever member leads the shard, its turn comes.
        for node in cluster.names(role) {
            cluster.kill(&node);
            trial.read_back();
            cluster.start_all();
        }
    }
    assert_passes(&trial.judge());
}

#[test]
fn p4_b_c_each_key_is_linearizable_though_the_gateways_clocks_disagree() {
    Lab::run(small(2), |lab| {
        // The two that are left disagree, and so correct neither gateway.
        ["storage-2", "gateway-0", "gateway-1"].into_iter().for_each(|node| lab.kill(node));
        for (number, skew_ms) in [(0, 600_000), (1, -600_000)] {
            lab.skew_clock(&format!("storage-{number}"), skew_ms);
            lab.skew_clock(&format!("gateway-{number}"), skew_ms);
        }
        ["gateway-0", "gateway-1"].into_iter().for_each(|node| lab.start_node(node));
        let runtime = Runtime::new().unwrap();
        let date_at = |gateway| {
            runtime.block_on(async { keelhaul_lab::farm::client_at(lab, gateway).date_ms().await })
        };
        keelhaul_lab::wait_until("their dates disagree", || {
            date_at("gateway-0").unwrap() > date_at("gateway-1").unwrap() + 1_000_000
        });
        let mut trial = Trial::on(lab);
        trial.run(&CONTENTION.replace(r#"duration = "10s""#, r#"duration = "3s""#));
        assert_passes(&trial.judge());
    });
}

#[test]
fn p4_c_the_upload_that_began_first_and_commits_last_is_the_newer() {
    let cluster = Cluster::builder().serve();
    let (user, early) = (User::of(&cluster), random_bytes(rand::random(), 8 * MIB));
    let options = PutOptions::default();
    let mut upload =
        user.runtime.block_on(async { user.client.upload(BUCKET, "a", None, options) });
    user.runtime.block_on(upload.write(early.clone())).unwrap();
    user.put("a", &random_bytes(rand::random(), 10), TIMEOUT).unwrap();
    assert_eq!(user.runtime.block_on(upload.finish()).unwrap().version, 2);
    assert!(user.holds("a", &early));
}

#[test]
fn p5_e_f_a_disk_that_never_answers_holds_up_no_stream_and_no_memory() {
    Lab::run(small(1).gateway_memory("32MiB"), |lab| {
        let user = User::of(lab);
        lab.disk("storage-0").set_delay(10 * TIMEOUT);
        // Far more than the budget, so a queue that grew behind the disk would stop them all.
        let (large, small) =
            (random_bytes(rand::random(), 8 * MIB), random_bytes(rand::random(), 1000));
        std::thread::scope(|scope| {
            for (name, body) in (0..24).map(|n| (n.to_string(), [&large, &small][n % 2])) {
                let user = &user;
                scope.spawn(move || {
                    user.put(&name, body, TIMEOUT).unwrap();
                    assert!(user.holds(&name, body));
                });
            }
        });
        let held = || lab.metric("gateway-0", "keelhaul_memory_held_bytes");
        keelhaul_lab::wait_until("the gateway holds no page", || held() == 0.0);
        lab.cut_power(&["storage-0"], Loss::All);
    });
}

/// It counts bytes, not time: how much of a download arrives while a small answer is awaited.
#[test]
fn p5_h_on_a_slow_link_a_small_answer_does_not_wait_behind_megabytes() {
    Lab::run(small(1), |lab| {
        let user = User::of(lab);
        user.put("bulk", &random_bytes(rand::random(), 32 * MIB), TIMEOUT).unwrap();
        lab.network().throttle(CLIENTS, 2_000_000);
        let mut overtaken_by = user.runtime.block_on(async {
            let mut bulk = user.client.get(BUCKET, "bulk", GetOptions::default()).await.unwrap();
            let mut next = async || bulk.next().await.unwrap().unwrap().len();
            // By now the windows have grown as far as they will.
            let mut received = 0;
            while received < 4 * MIB {
                received += next().await;
            }
            let mut counts = Vec::new();
            for _ in 0..5 {
                let (mut head, mut count) = (Box::pin(user.client.head(BUCKET, "bulk", None)), 0);
                loop {
                    tokio::select! {
                        biased;
                        found = &mut head => break drop(found.unwrap()),
                        bytes = next() => count += bytes,
                    }
                }
                counts.push(count);
            }
            counts
        });
        // A busy machine can only add to a count, so the least is the link's own.
        overtaken_by.sort_unstable();
        assert!(overtaken_by[0] < MIB, "{overtaken_by:?}");
    });
}

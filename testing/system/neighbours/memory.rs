//! Real memory, read from outside the process, against the budget and the tenant's limit (P5.l).

use std::fs;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use keelhaul_client::{ListOptions, MultipartId, MultipartInfo, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Builder, Cluster, KIB, MIB, eventually_within, random_bytes};

use crate::rude::{OBJECTS, Rude, Stalled, TENANT, UPLOADS};

/// A client can stall these by itself: it does not end its body, or does not read the answer's.
const STALLED_BY_THE_CLIENT: &[&str] = &[
    "put",
    "put-part",
    "get",
    "waiting-get",
    "watch",
    "waiting-watch",
    "list",
    "list-parts",
    "list-multiparts",
    "list-buckets",
    "admin-status",
    "admin-view",
    "admin-policy",
    "admin-apply",
];

/// These pile up only while the catalog does not answer.
const STALLED_BY_THE_CATALOG: &[&str] = &[
    "head",
    "delete",
    "copy",
    "create-multipart",
    "complete-multipart",
    "abort-multipart",
    "create-bucket",
    "delete-bucket",
];

/// Their answers fit the one block of credit that they come with, so they may hold nothing for long.
const SHORT_ANSWERS: &[&str] =
    &["list-parts", "list-buckets", "admin-status", "admin-view", "admin-policy"];

/// Any other verb that costs the gateway less than this has not been stalled.
const LEAST_CHARGE: usize = 4 * MIB;

/// The allocator gives freed memory back to the kernel within this time.
pub(crate) const ALLOCATOR_DECAY: Duration = Duration::from_millis(1200);

const STORAGE_BUDGET: usize = 64 * MIB;
const PROGRAM: usize = keelhaul_node::machine::PROGRAM_MEMORY.0 as usize;

async fn farm(gateway_budget: usize) -> Farm {
    farm_of(Cluster::builder().caching(), gateway_budget).await
}

async fn farm_of(cluster: Builder, gateway_budget: usize) -> Farm {
    let cluster = cluster.gateways(1).storage(3).catalog_shards(1);
    let cluster = cluster.set(&format!("storage.node.memory={}B", STORAGE_BUDGET + PROGRAM));
    Farm::on(cluster.gateway_memory(&format!("{gateway_budget}B")).start(), |_| {}).await
}

/// A process's resident memory, without the pages of the program's own file: no request makes more
/// of those.
pub(crate) fn resident(pid: i32) -> Option<usize> {
    status_bytes(pid, "RssAnon:")
}

fn status_bytes(pid: i32, field: &str) -> Option<usize> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find(|line| line.starts_with(field))?;
    Some(line.split_whitespace().nth(1)?.parse::<usize>().ok()? * KIB)
}

/// How far a node's resident memory has risen since this was made.
struct Growth {
    idle: usize,
    peak: Arc<AtomicUsize>,
}

impl Growth {
    fn watch(cluster: &Cluster, node: &str) -> Self {
        let pid = cluster.node(node).pid.unwrap();
        let resident = move || resident(pid);
        let (idle, peak) = (resident().unwrap(), Arc::new(AtomicUsize::new(0)));
        let watched = Arc::downgrade(&peak);
        std::thread::spawn(move || {
            while let Some((peak, now)) = watched.upgrade().zip(resident()) {
                peak.fetch_max(now, Relaxed);
                std::thread::sleep(Duration::from_millis(5));
            }
        });
        Self { idle, peak }
    }

    /// The most since the last call.
    fn take_peak(&self) -> usize {
        self.peak.swap(0, Relaxed).saturating_sub(self.idle)
    }
}

/// Stalls each of `verbs` in turn on more streams than fit, and holds each node to its allowance.
async fn stall_each(farm: &Farm, verbs: &[&str], connections: usize, gateway_allowance: usize) {
    let nodes = [("gateway-0", gateway_allowance), ("storage-0", STORAGE_BUDGET)];
    let rude = Rude::prepare(farm).await;
    // Threads' stacks and caches are in use by now. They are the program's, and not a tenant's.
    tokio::time::sleep(ALLOCATOR_DECAY).await;
    let growths = nodes.map(|(node, _)| Growth::watch(&farm.cluster, node));
    let (members, mut excesses) = (farm.cluster.names("catalog"), Vec::new());
    for verb in verbs {
        tokio::time::sleep(ALLOCATOR_DECAY).await;
        growths.iter().for_each(|growth| _ = growth.take_peak());
        let paused = if STALLED_BY_THE_CATALOG.contains(verb) { &members[..] } else { &[] };
        paused.iter().for_each(|member| farm.cluster.pause(member));
        let Stalled { opened: streams, answered, charged_bytes, .. } =
            rude.stall(verb, connections).await;
        assert!(
            charged_bytes >= LEAST_CHARGE || (SHORT_ANSWERS.contains(verb) && answered >= 500),
            "{streams} of {verb} took only {charged_bytes} bytes, and got {answered} answers"
        );
        paused.iter().for_each(|member| farm.cluster.resume(member));
        let open = || farm.cluster.metric("gateway-0", "keelhaul_open_requests");
        eventually("the requests have ended", async || open() == 0.0).await;

        for ((node, allowance), growth) in nodes.iter().zip(&growths) {
            let peak = growth.take_peak();
            let finding = format!("{streams} of {verb}: {node} grew by {} MiB", peak / MIB);
            println!("{finding}");
            excesses.extend((peak > *allowance).then_some(finding));
        }
    }
    assert!(excesses.is_empty(), "{excesses:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_requests_that_their_client_stalls_stay_within_the_budgets() {
    let budget = 128 * MIB;
    stall_each(&farm(budget).await, STALLED_BY_THE_CLIENT, 64, budget).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_stalled_gets_that_all_reach_storage_stay_within_the_budgets() {
    let budget = 128 * MIB;
    stall_each(&farm_of(Cluster::builder(), budget).await, &["get"], 64, budget).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_requests_that_wait_for_the_catalog_stay_within_the_budgets() {
    let budget = 128 * MIB;
    stall_each(&farm(budget).await, STALLED_BY_THE_CATALOG, 64, budget).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_a_gateways_whole_process_stays_within_its_memory() {
    let memory = 80 * MIB;
    let cluster = Cluster::builder().caching().gateways(1).storage(3).catalog_shards(1);
    let cluster = cluster.set(&format!("gateway.node.memory={memory}B"));
    let farm = Farm::on(cluster.start(), |config| config.connections = 8).await;
    let body = random_bytes(1, MIB);
    let put_and_read = async |n: usize| {
        farm.put(&n.to_string(), &body).await;
        for _ in 0..4 {
            farm.assert_holds(&n.to_string(), &body).await;
        }
    };
    stream::iter(0..256).for_each_concurrent(128, put_and_read).await;
    let peak = status_bytes(farm.cluster.node("gateway-0").pid.unwrap(), "VmHWM:").unwrap();
    println!("it has held {} MiB", peak / MIB);
    // It is about 58 MiB, so a smaller excess than the promise allows is noticed too.
    assert!(peak <= memory - 8 * MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_completion_does_not_keep_the_memory_for_its_parts_through_its_commit() {
    let farm = farm(128 * MIB).await;
    let (client, cluster) = (&farm.client, &farm.cluster);
    let mut uploads = Vec::new();
    for name in 0..16 {
        let client = client.with_timeout(Duration::from_secs(300));
        let upload =
            client.create_multipart(BUCKET, &name.to_string(), Default::default()).await.unwrap();
        uploads.push(([upload.put_part(1, random_bytes(1, KIB), None).await.unwrap()], upload));
    }
    let held = || cluster.metric("gateway-0", "keelhaul_memory_overhead_bytes") as usize;
    let before = held();
    // No commit can be confirmed.
    ["storage-1", "storage-2"].iter().for_each(|node| cluster.pause(node));
    let complete = uploads.iter().map(|(parts, it)| it.complete(parts, Default::default()));
    let watch = async {
        // Time for them to take it. If they are slower, the test only proves less.
        tokio::time::sleep(Duration::from_secs(3)).await;
        // After longer, they would have given up their first attempts.
        let is_free = async || held() < before + 8 * MIB;
        eventually_within(Duration::from_secs(15), "their memory is free", is_free).await;
    };
    tokio::select! {
        completed = join_all(complete) => panic!("they are answered: {completed:?}"),
        () = watch => {}
    }
}

#[test]
fn p5_l_a_budget_that_could_not_be_kept_is_refused() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1).start();
    for role in ["gateway", "storage", "keeper"] {
        let mut command = cluster.command();
        command.args([role, "--check", "--set=node.memory=8MiB", "--config"]);
        let output =
            command.arg(cluster.dir().join(format!("nodes/{role}-0/config.toml"))).output();
        let said = String::from_utf8(output.unwrap().stderr).unwrap();
        assert!(said.contains("`node.memory` is too small"), "{role}: {said}");
    }
}

#[test]
fn more_memory_never_gives_a_gateway_a_smaller_budget() {
    let budget_of = |memory: usize| {
        let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1);
        let cluster = cluster.set(&format!("gateway.node.memory={memory}MiB")).start();
        cluster.metric("gateway-0", "keelhaul_memory_limit_bytes") as usize / MIB
    };
    assert_eq!([63, 64, 111, 113].map(budget_of), [32, 32, 63, 65]);
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_a_storage_nodes_write_buffers_stay_within_its_budget() {
    let budget = 32 * MIB;
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1);
    let cluster =
        cluster.set(&format!("storage.node.memory={}B", budget + PROGRAM)).gateway_memory("1GiB");
    let farm = Farm::on(cluster.start(), |config| config.connections = 4).await;
    let growth = Growth::watch(&farm.cluster, "storage-0");

    // Those up to 256 KiB wait in memory for their sync, and the others go through the heap.
    let bodies = [250, 250, 600].map(|size| random_bytes(1, size * KIB));
    let put = async |n: usize| {
        let (name, body) = (n.to_string(), bodies[n % bodies.len()].clone());
        farm.client.put(BUCKET, &name, body, PutOptions::default()).await.unwrap();
    };
    stream::iter(0..1000).for_each_concurrent(480, put).await;
    let peak = growth.take_peak();
    println!("it grew by {} MiB", peak / MIB);
    assert!(peak <= budget, "it grew by {} MiB", peak / MIB);
    let whole = status_bytes(farm.cluster.node("storage-0").pid.unwrap(), "VmHWM:").unwrap();
    println!("it has held {} MiB", whole / MIB);
    assert!(whole <= budget + PROGRAM);
    assert_eq!(farm.cluster.metric("storage-0", "keelhaul_memory_limit_bytes") as usize, budget);
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_stalled_requests_stay_within_their_tenants_limit() {
    let farm = farm(1024 * MIB).await;
    farm.cluster.run(&["admin", "limit", TENANT, "--memory=64MiB"]);
    stall_each(&farm, STALLED_BY_THE_CLIENT, 16, 64 * MIB).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_l_lists_that_nobody_reads_stop_no_other_tenant_no_dial_and_no_operator() {
    let farm = farm(128 * MIB).await;
    let rude = Rude::prepare(&farm).await;
    let _stalled = rude.stall("list", 64).await;

    let body = random_bytes(1, MIB);
    for _ in 0..8 {
        let (newcomer, log) = connect(&farm.cluster, |config| config.connections = 1);
        newcomer.put(BUCKET, "clip", body.clone(), PutOptions::default()).await.unwrap();
        let page = newcomer.list_page(BUCKET, &ListOptions::default()).await.unwrap();
        assert_eq!(page.entries.len(), 1);
        assert_eq!(log.take_attempts().len(), 2, "an attempt was refused");
    }
    farm.assert_holds("clip", &body).await;
    farm.cluster.run(&["admin", "revoke", "--tenant", TENANT, "--subject=someone"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_47_lists_that_are_cut_short_by_a_tenants_limit_leave_nothing_out() {
    let farm = farm(128 * MIB).await;
    farm.cluster.run(&["admin", "limit", TENANT, "--memory=4MiB"]);
    let client = Rude::prepare(&farm).await.client;

    let (mut objects, mut options) = (0, ListOptions::default());
    loop {
        let page = client.list_page(BUCKET, &options).await.unwrap();
        assert!(page.entries.len() < OBJECTS, "the page was not cut short");
        objects += page.entries.len();
        options.cursor = page.next.into();
        if options.cursor.is_empty() {
            break;
        }
    }
    let (mut uploads, mut after) = (0, Some(MultipartInfo::default()));
    while let Some(MultipartInfo { name, id, .. }) = after {
        let page = client.list_multiparts(BUCKET, "", (&name, MultipartId::from_bytes(&id)));
        let page = page.await.unwrap();
        (uploads, after) = (uploads + page.uploads.len(), page.next);
    }
    assert_eq!((objects, uploads), (OBJECTS, UPLOADS));
}

//! Stalled streams, slots and the client's own budget.

use std::process::Command;
use std::time::{Duration, Instant};

use futures::future::join_all;
use keelhaul_client::{
    AttemptOutcome, Client, Config, Download, ErrorKind, GetOptions, PutOptions, ReaderSource,
};
use keelhaul_lab::farm::{BUCKET, Farm, Gated, keyed};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, KIB, MIB, random_bytes};

use crate::pace::at_the_pace_of;

const SLOTS: usize = 128;

async fn one_connection(memory: usize) -> Farm {
    let tune = |config: &mut Config| (config.connections, config.memory) = (1, memory as u64);
    Farm::on(Cluster::builder().serve(), tune).await
}

/// Reads at least `size` bytes as fast as they come, and leaves the rest.
async fn stall_after(client: &Client, name: &str, size: usize) -> (Download, usize) {
    let mut download = client.get(BUCKET, name, GetOptions::default()).await.unwrap();
    let mut read = 0;
    while read < size {
        read += download.next().await.unwrap().unwrap().len();
    }
    (download, read)
}

/// This process's resident memory, without the pages of its program's file.
fn resident() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() * KIB
}

/// The budget's own counters cannot exceed it, so this goes by the kernel's count. That needs a process
/// in which no other test runs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p5_d_stalled_downloads_keep_real_memory_within_the_budget() {
    const ALONE: &str = "KEELHAUL_TEST_ALONE";
    if std::env::var_os(ALONE).is_none() {
        let name = "memory::p5_d_stalled_downloads_keep_real_memory_within_the_budget";
        let mut again = Command::new(std::env::current_exe().unwrap());
        let output = again.args(["--exact", name]).env(ALONE, "1").output().unwrap();
        let report = String::from_utf8_lossy(&output.stdout);
        return assert!(report.contains("ok. 1 passed"), "{report}");
    }
    // The threads' buffers and the allocator's free lists are outside the budget.
    let (budget, outside) = (16 * MIB, 4 * MIB);
    let farm = one_connection(budget).await;
    let body = random_bytes(1, 4 * MIB);
    farm.put("master", &body).await;
    let (before, mut stalled) = (resident(), Vec::new());
    for _ in 1..SLOTS {
        stalled.push(stall_after(&farm.client, "master", MIB).await);
        let growth = resident().saturating_sub(before);
        assert!(growth <= budget + outside, "{growth} bytes for {} downloads", stalled.len());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_d_the_last_stream_works_with_127_stalled_after_running_fast() {
    one_stream_among_stalled(64 * MIB).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_d_the_last_stream_works_with_less_memory_than_a_block_for_each() {
    one_stream_among_stalled(2 * MIB).await;
}

async fn one_stream_among_stalled(memory: usize) {
    let farm = one_connection(memory).await;
    let body = random_bytes(1, 4 * MIB);
    farm.put("master", &body).await;
    let mut stalled = Vec::new();
    for _ in 1..SLOTS {
        stalled.push(stall_after(&farm.client, "master", memory.min(32 * MIB) / 16).await);
    }
    let other = random_bytes(2, 8 * MIB);
    farm.put("other", &other).await;
    farm.assert_holds("other", &other).await;

    // Though nobody polls them, stalled downloads make way for one that wants their memory.
    let (start, dropped) = (Instant::now(), AttemptOutcome::Failed(ErrorKind::Cancelled));
    while !farm.log.take_attempts().iter().any(|attempt| attempt.outcome == dropped) {
        assert!(start.elapsed() < Duration::from_secs(60), "no stalled download was dropped");
        farm.assert_holds("other", &other).await;
    }

    // What was dropped comes again, from the version that the download began with (P4.d).
    farm.put("master", &other).await;
    for (download, read) in stalled.into_iter().step_by(3) {
        assert!(download.bytes().await.unwrap() == body[read..]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_j_with_every_slot_taken_callers_wait_in_order_or_are_told() {
    let farm = one_connection(256 * MIB).await;
    farm.put("master", &random_bytes(3, 4 * MIB)).await;
    // These stop at once. While any read ahead, the time of those that wait would not count.
    let slow = farm.client.with_read_ahead(16 << 10);
    let mut stalled = join_all((0..SLOTS).map(|_| stall_after(&slow, "master", 1))).await;

    // These are too large for the slots that are reserved for small operations (P5.m).
    let size = 257 * KIB;
    let impatient = farm.client.with_timeout(Duration::from_millis(200));
    let error =
        impatient.put(BUCKET, "x", random_bytes(4, size), Default::default()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Busy);
    assert!(error.to_string().contains("slot"), "{error}");

    let bodies: Vec<_> = (0..10).map(|seed| random_bytes(seed, size)).collect();
    let waiting = join_all(bodies.iter().map(|body| farm.put("queue", body)));
    let (written, _) = tokio::join!(biased; waiting, async { drop(stalled.pop()) });
    assert!(written.is_sorted_by_key(|written| written.version));
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_j_a_transfer_whose_own_connection_is_full_takes_a_slot_on_another() {
    let farm = Farm::on(Cluster::builder().serve(), |config| config.connections = 2).await;
    let master = random_bytes(3, 4 * MIB);
    farm.put("master", &master).await;
    let own = farm.client.on_connection(0);
    // One at a time, so that none waits for its slot long enough to go elsewhere.
    let (slow, mut stalled) = (own.with_read_ahead(16 << 10), Vec::new());
    for _ in 0..SLOTS {
        stalled.push(stall_after(&slow, "master", 1).await);
    }

    farm.log.take_attempts();
    let download = own.get(BUCKET, "master", Default::default()).await.unwrap();
    assert!(download.bytes().await.unwrap() == master);
    own.put(BUCKET, "copy", master, keyed("k")).await.unwrap();
    assert_eq!(farm.log.take_attempts().last().unwrap().connection, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_j_with_the_reserved_slots_taken_too_small_callers_wait_or_are_told() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1).start();
    let farm = Farm::on(cluster, |config| config.connections = 1).await;
    farm.put("master", &random_bytes(3, 4 * MIB)).await;
    let _stalled = join_all((0..SLOTS).map(|_| stall_after(&farm.client, "master", 1))).await;
    let body = random_bytes(4, KIB);
    farm.put("first", &body).await;

    // These keep their reserved slots until the storage nodes wake. A head would not need those.
    let storage = farm.cluster.names("storage");
    storage.iter().for_each(|node| farm.cluster.pause(node));
    let waiting = join_all((0..50).map(|_| farm.put("queue", &body)));
    let impatient = async {
        let client = farm.client.with_timeout(Duration::from_millis(200));
        let error = client.head(BUCKET, "first", None).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Busy);
        assert!(error.to_string().contains("slot"), "{error}");
        storage.iter().for_each(|node| farm.cluster.resume(node));
    };
    tokio::join!(biased; waiting, impatient);
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_c_thousands_of_cancels_leak_no_credit_and_no_slot() {
    let farm = one_connection(8 * MIB).await;
    let body = random_bytes(5, 2 * MIB);
    farm.put("master", &body).await;
    let cancel = async || {
        for _ in 0..50 {
            drop(stall_after(&farm.client, "master", 1).await);
            let (source, mut gate) = Gated::new(&body, true, 20 * KIB);
            let put = farm.client.put(BUCKET, "master", source, PutOptions::default());
            tokio::select! {
                put = put => panic!("{put:?}"),
                () = gate.reached() => {}
            }
        }
    };
    join_all((0..32).map(|_| cancel())).await;
    farm.assert_holds("master", &body).await;
    assert_eq!(farm.log.connections_made(), 1);
    let usage = || farm.client.budget().usage();
    eventually("all memory is back", async || usage().held + usage().granted == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_pipes_far_larger_than_the_budget_do_not_deadlock() {
    let farm = one_connection(2 * MIB).await;
    let body = random_bytes(6, 3 * MIB + 1);
    let names: Vec<_> = (0..24).map(|n| format!("pipe-{n}")).collect();
    let put = async |name| {
        let pipe = ReaderSource::new(&body[..], None);
        farm.client.put(BUCKET, name, pipe, keyed("k")).await.unwrap()
    };
    let written = join_all(names.iter().map(|name| put(name))).await;
    // A replay saves nothing, but its pipe needs checkpoints all the same.
    assert_eq!(put(&names[0]).await, written[0]);
    join_all(names.iter().map(|name| farm.assert_holds(name, &body))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_d_idle_pipes_give_their_memory_back() {
    let farm = one_connection(8 * MIB).await;
    let body = random_bytes(7, 16 * MIB);
    let mut idle = Vec::new();
    for name in (0..12).map(|n| format!("idle-{n}")) {
        let (source, mut gate) = Gated::new(&body.slice(..2 * MIB), false, MIB + 5);
        let client = farm.client.clone();
        let put = async move { client.put(BUCKET, &name, source, PutOptions::default()).await };
        let put = tokio::spawn(put);
        gate.reached().await;
        idle.push((gate, put));
    }
    farm.put("busy", &body).await;
    farm.assert_holds("busy", &body).await;
    for (gate, put) in idle {
        gate.open();
        assert_eq!(put.await.unwrap().unwrap().size, 2 * MIB as u64);
    }
}

#[tokio::test]
async fn a_timeout_spares_a_slow_application_but_a_deadline_does_not() {
    let farm = Farm::single().await;
    let (body, timeout) = (random_bytes(8, 8 * MIB), Duration::from_secs(3));
    farm.put("master", &body).await;
    at_the_pace_of(&farm, async {
        let client = farm.client.with_timeout(timeout);
        let (download, read) = stall_after(&client, "master", 1).await;
        let (slow, gate) = Gated::new(&body, true, MIB);
        let (late, _shut) = Gated::new(&body, true, MIB);
        let hurried = client.with_deadline(
            tokio::time::Instant::now().into_std() + timeout + Duration::from_millis(500),
        );
        let miss_deadline = async {
            let missed = hurried.put(BUCKET, "late", late, PutOptions::default()).await;
            gate.open();
            missed.unwrap_err().kind()
        };
        let (slow, missed) =
            tokio::join!(client.put(BUCKET, "slow", slow, keyed("k")), miss_deadline);
        assert_eq!((slow.unwrap().size, missed), (body.len() as u64, ErrorKind::TimedOut));
        assert!(download.bytes().await.unwrap() == body[read..]);
    })
    .await;
}

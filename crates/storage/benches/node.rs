//! One storage node on this machine's disk, driven over TLS with no gateway in between.
//!
//! `cargo bench -p keelhaul-storage -- [SCENARIO...]`. CPU is that of the node's threads.

#![allow(clippy::unwrap_used, reason = "a benchmark that fails should stop")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/node/harness.rs"]
mod harness;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use hdrhistogram::Histogram;
use keelhaul_model::units::{Rate, Size};
use keelhaul_model::{BLOCK_SIZE, Epoch};
use keelhaul_node::Role;
use keelhaul_storage::Config;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, sleep_until};

use crate::harness::{Caller, Running, Sample, Site};

const KIB: usize = 1024;
const RUN: Duration = Duration::from_secs(4);
const CALLER_THREAD: &str = "caller";

fn main() {
    let words: Vec<_> = std::env::args().skip(1).filter(|word| !word.starts_with('-')).collect();
    let has = |word: &str| words.iter().any(|given| given == word);
    let callers = runtime(CALLER_THREAD, 4);
    for scenario in ["small", "bulk", "mixed", "swamped", "slow", "restart"] {
        if words.is_empty() || has(scenario) {
            println!("{scenario}");
            let rig = callers.block_on(Rig::start(if scenario == "swamped" { 1 } else { 4 }));
            callers.block_on(async {
                match scenario {
                    "small" => small(rig).await,
                    "bulk" => bulk(rig).await,
                    "mixed" => mixed(rig).await,
                    "swamped" => swamped(rig).await,
                    "slow" => slow(rig).await,
                    _ => restart(rig).await,
                }
            });
        }
    }
}

/// The cost of 4 KiB chunks, 128 at a time.
async fn small(rig: Rig) {
    let cpu = node_cpu();
    let count = rig.put_many(4 * KIB, 128, 200_000).await;
    println!("  put: {}", rates(count, cpu, "chunk"));
    let (cpu, bytes) = (node_cpu(), bytes(4 * KIB));
    join_all((0..128).map(async |first| {
        for number in (first..count).step_by(128) {
            rig.small.get(&Sample::of(number, Arc::clone(&bytes))).await.unwrap();
        }
    }))
    .await;
    println!("  get: {}", rates(count, cpu, "chunk"));
    rig.stop().await;
}

/// The cost of 4 MB chunks, written flat out and then read.
async fn bulk(rig: Rig) {
    let cpu = node_cpu();
    let count = rig.put_many(4_000_000, 16, 500).await;
    println!("  put: {}", rates(count * 4, cpu, "MB"));
    let (cpu, bytes) = (node_cpu(), bytes(4_000_000));
    join_all((0..16).map(async |first| {
        for number in (first..count).step_by(16) {
            rig.bulk.get(&Sample::of(number, Arc::clone(&bytes))).await.unwrap();
        }
    }))
    .await;
    println!("  get: {}", rates(count * 4, cpu, "MB"));
    rig.stop().await;
}

/// The waits of small chunks, alone and beside 300 MB/s of 1 MB chunks.
async fn mixed(rig: Rig) {
    println!("  alone:       {}", rig.probe().await);
    let bytes = bytes(1_000_000);
    let heavy = paced(300, async || rig.bulk.put(&rig.sample(&bytes)).await.unwrap());
    let (probe, heavy) = tokio::join!(rig.probe(), heavy);
    println!("  beside bulk: {probe}\n  the bulk:    {heavy}");
    rig.stop().await;
}

/// The same on a node with one worker, beside 32 streams that read or write 4 MB chunks flat out.
async fn swamped(rig: Rig) {
    let bytes = bytes(4_000_000);
    let stored = Arc::new(rig.sample(&bytes));
    rig.bulk.put(&stored).await.unwrap();
    for (name, writes) in [("reads", false), ("writes", true)] {
        let (cpu, end) = (node_cpu(), Instant::now() + RUN);
        let streams = (1..=32).map(|stream| {
            let (caller, stored) = (Arc::clone(&rig.bulk), Arc::clone(&stored));
            rig.bulk_callers.spawn(async move {
                let mut count = 0;
                while Instant::now() < end {
                    count += 1;
                    let fresh = || Sample::of(stream << 32 | count, Arc::clone(&stored.bytes));
                    if writes { caller.put(&fresh()).await } else { caller.get(&stored).await }
                        .unwrap();
                }
                count
            })
        });
        let (probe, counts) = tokio::join!(rig.probe(), join_all(streams));
        let count: u64 = counts.into_iter().map(Result::unwrap).sum();
        println!("  beside {name}: {probe}; {}", rates(count * 4, cpu, "MB"));
    }
    rig.stop().await;
}

/// The same beside 4,000 uploads that each send 20 blocks, one at a time: 330 MB/s.
async fn slow(rig: Rig) {
    let (bytes, start, cpu) = (bytes(20 * BLOCK_SIZE), Instant::now(), node_cpu());
    let samples: Vec<_> = (0..4000).map(|_| rig.sample(&bytes)).collect();
    let uploads = samples.into_iter().zip(0..).map(|(sample, upload)| {
        let caller = Arc::clone(&rig.bulk);
        tokio::spawn(async move {
            for block in 0..20 {
                sleep_until(start + RUN * (block * 4000 + upload) / 80_000).await;
                caller
                    .append(&sample, block..block + 1, (block == 19).then_some(Epoch(1)))
                    .await
                    .unwrap();
            }
        })
    });
    let (probe, uploads) = tokio::join!(rig.probe(), join_all(uploads));
    assert!(uploads.iter().all(Result::is_ok));
    println!("  beside them: {probe}\n  the uploads: {}", rates(1310, cpu, "MB"));
    rig.stop().await;
}

/// How long two million chunks of 100 bytes take to recover, and what they take of the disk.
async fn restart(rig: Rig) {
    let count = rig.put_many(100, 512, 2_000_000).await;
    let used = rig.site.call(Role::Keeper, &rig.node).await.status().await.used_bytes;
    rig.node.stop().await;
    let started = Instant::now();
    let node = rig.site.start(rig.config).await;
    println!(
        "  {count} chunks: {:.2?} to start, {} bytes of disk each",
        started.elapsed(),
        used / count
    );
    node.stop().await;
    rig.runtime.shutdown_background();
    rig.bulk_callers.shutdown_background();
}

struct Rig {
    site: Arc<Site>,
    config: Config,
    runtime: Runtime,
    bulk_callers: Runtime,
    node: Running,
    small: Arc<Caller>,
    bulk: Arc<Caller>,
    next_chunk: AtomicU64,
}

impl Rig {
    async fn start(threads: usize) -> Self {
        let (site, runtime) = (Arc::new(Site::new()), runtime("node", threads));
        let mut config = Config { scrub_rate: Rate(0), ..site.config("node") };
        config.node.memory = Some(Size::mib(256));
        let starting = runtime.spawn({
            let (site, config) = (Arc::clone(&site), config.clone());
            async move { site.start(config).await }
        });
        let node = starting.await.unwrap();
        let small = Arc::new(site.call(Role::Gateway, &node).await);
        // On threads of its own, so that small requests wait for nothing at the callers' end.
        let bulk_callers = self::runtime(CALLER_THREAD, 2);
        let calling = bulk_callers.spawn({
            let site = Arc::clone(&site);
            async move { (Arc::new(site.call_in_bulk(&node).await), node) }
        });
        let (bulk, node) = calling.await.unwrap();
        Self {
            site,
            config,
            runtime,
            bulk_callers,
            node,
            small,
            bulk,
            next_chunk: AtomicU64::new(0),
        }
    }

    async fn stop(self) {
        self.node.stop().await;
        self.runtime.shutdown_background();
        self.bulk_callers.shutdown_background();
    }

    fn sample(&self, bytes: &Arc<[u8]>) -> Sample {
        Sample::of(self.next_chunk.fetch_add(1, Ordering::Relaxed), Arc::clone(bytes))
    }

    async fn put_many(&self, size: usize, at_once: u64, count: u64) -> u64 {
        let bytes = bytes(size);
        let writers = (0..at_once).map(|first| {
            let (caller, bytes) = (Arc::clone(&self.small), Arc::clone(&bytes));
            tokio::spawn(async move {
                for number in (first..count).step_by(at_once as usize) {
                    caller.put(&Sample::of(number, Arc::clone(&bytes))).await.unwrap();
                }
            })
        });
        assert!(join_all(writers).await.iter().all(Result::is_ok));
        count
    }

    /// Writes 500 chunks of 12 KiB a second, and reads as many.
    async fn probe(&self) -> String {
        let bytes = bytes(12 * KIB);
        let stored = self.sample(&bytes);
        self.small.put(&stored).await.unwrap();
        let puts = paced(500, async || self.small.put(&self.sample(&bytes)).await.unwrap());
        let gets = paced(500, async || self.small.get(&stored).await.unwrap());
        let (puts, gets) = tokio::join!(puts, gets);
        format!("put {puts}; get {gets}")
    }
}

/// Starts operations at a steady rate however slow they are, and sums up how long they took.
async fn paced(per_second: u32, operation: impl AsyncFn()) -> String {
    let start = Instant::now();
    let timed = (0..per_second * RUN.as_secs() as u32).map(async |number| {
        sleep_until(start + Duration::from_secs(1) * number / per_second).await;
        // The timer's grain is a millisecond, which is more than there is to measure.
        let began = Instant::now();
        operation().await;
        began.elapsed().as_micros() as u64
    });
    let mut waits = Histogram::<u64>::new(3).unwrap();
    join_all(timed).await.into_iter().for_each(|wait| waits.record(wait).unwrap());
    let [p50, p99] = [0.5, 0.99].map(|share| waits.value_at_quantile(share) as f64 / 1000.0);
    format!("p50 {p50:.2} p99 {p99:.2} ms")
}

fn rates(count: u64, (since, cpu_then): (Instant, Duration), unit: &str) -> String {
    let (now, cpu) = node_cpu();
    let (seconds, count) = ((now - since).as_secs_f64(), count as f64);
    let cost = cpu.saturating_sub(cpu_then).as_secs_f64() * 1e6 / count;
    format!("{:.0} {unit}/s in {seconds:.1} s, {cost:.1} us of CPU a {unit}", count / seconds)
}

/// The time, and the CPU that the process has used other than as a caller.
fn node_cpu() -> (Instant, Duration) {
    let ticks = |path: std::path::PathBuf| {
        let stat = std::fs::read_to_string(path.join("stat")).ok()?;
        let (front, fields) = stat.rsplit_once(") ")?;
        let times = fields.split(' ').skip(11).take(2).map(|field| field.parse::<u64>().unwrap());
        let is_caller =
            front.ends_with(CALLER_THREAD) || path.ends_with(std::process::id().to_string());
        Some((is_caller, times.sum::<u64>()))
    };
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let threads = threads.filter_map(|thread| ticks(thread.unwrap().path()));
    let callers: u64 = threads.filter(|(is_caller, _)| *is_caller).map(|(_, ticks)| ticks).sum();
    let total = ticks("/proc/self".into()).unwrap().1;
    (Instant::now(), Duration::from_millis(total.saturating_sub(callers) * 10))
}

fn runtime(name: &str, threads: usize) -> Runtime {
    Builder::new_multi_thread()
        .worker_threads(threads)
        .thread_name(name)
        .enable_all()
        .build()
        .unwrap()
}

fn bytes(size: usize) -> Arc<[u8]> {
    Sample::new(0, size).bytes
}

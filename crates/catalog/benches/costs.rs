//! What each catalog operation costs, and how long a failing member holds up its shard.
//!
//! `cargo bench -p keelhaul-catalog [-- costs | batching | embedded | hot | list | move | failover]`

#![allow(clippy::unwrap_used)]

#[allow(dead_code, unused_imports)]
#[path = "../tests/behaviour/harness/mod.rs"]
mod harness;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::join_all;
use harness::{BUCKET, Gateway, Shards, World, new_key};
use keelhaul_model::cluster::RangeMove;
use keelhaul_model::object::List;
use rustix::process::Signal;

const RUN: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
enum Operation {
    Put,
    Get,
    Overwrite,
    Delete,
    HotPut,
    List(u32),
}

#[derive(Clone, Copy, Debug)]
enum Load {
    /// This many at a time.
    Closed(usize),
    /// This many a second, evenly spaced.
    Rate(u32),
}

#[derive(Clone)]
struct Bench {
    gateways: Vec<Gateway>,
    servers: Vec<u32>,
    /// How many objects have been put, and deleted.
    counts: Arc<[AtomicU64; 2]>,
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let parts: Vec<_> = std::env::args().skip(1).filter(|arg| !arg.starts_with('-')).collect();
    let wanted = |part: &str| parts.is_empty() || parts.iter().any(|it| it == part);
    let all = [Operation::Put, Operation::Get, Operation::Overwrite, Operation::Delete];
    println!("| operation | load | a second | p50 ms | p99 ms | max ms | caller us | etcd us |");
    if wanted("embedded") {
        let world = World::embedded().await;
        Bench::new(&world, &[], 1).table(&all, &[Load::Closed(1), Load::Closed(128)]).await;
    }
    let shards = Arc::new(Shards::start(2));
    let world = World::etcd(shards.clone()).await;
    let servers: Vec<_> = shards.members.iter().map(|member| member.process.id()).collect();
    let bench = Bench::new(&world, &servers, 1);
    if wanted("costs") {
        let loads = [Load::Closed(1), Load::Rate(2000), Load::Closed(32), Load::Closed(256)];
        bench.table(&all, &loads).await;
    }
    if wanted("batching") {
        let loads = [Load::Rate(2000), Load::Rate(8000), Load::Closed(32), Load::Closed(128)];
        bench.table(&[Operation::Put, Operation::Get], &loads).await;
    }
    if wanted("hot") {
        let loads = [Load::Closed(8), Load::Closed(64), Load::Closed(512)];
        Bench::new(&world, &servers, 8).table(&[Operation::HotPut], &loads).await;
        println!("from 40 gateways:");
        let loads = [Load::Rate(200), Load::Rate(650), Load::Rate(3000)];
        Bench::new(&world, &servers, 40).table(&[Operation::HotPut], &loads).await;
    }
    if wanted("list") {
        for objects in [20_000, 1_000_000] {
            while bench.counts[0].load(Relaxed) < objects {
                let batch = (0..1024).map(|_| bench.perform(Operation::Put, 0));
                join_all(batch).await;
            }
            println!("with {objects} objects:");
            bench.table(&[Operation::List(10), Operation::List(1000)], &[Load::Closed(1)]).await;
        }
    }
    if wanted("move") {
        while bench.counts[0].load(Relaxed) < 200_000 {
            join_all((0..1024).map(|_| bench.perform(Operation::Put, 0))).await;
        }
        for load in [Load::Rate(2000), Load::Closed(64)] {
            println!("no move:");
            bench.measure(Operation::Overwrite, load).await;
            let moving = tokio::spawn(move_half(world.gateway()));
            println!("a move:");
            while !moving.is_finished() {
                bench.measure(Operation::Overwrite, load).await;
            }
            println!("{}", moving.await.unwrap());
        }
    }
    if wanted("failover") {
        let faults = [("follower paused", 1), ("leader paused", 0)].repeat(3);
        for (fault, rank) in faults.into_iter().chain([("leader killed", 0)]) {
            let member = shards.leader_first(1)[rank];
            let strike = async {
                tokio::time::sleep(RUN / 6).await;
                member.signal(if fault.ends_with("killed") { Signal::KILL } else { Signal::STOP });
            };
            println!("{fault}:");
            tokio::join!(bench.measure(Operation::Put, Load::Rate(1000)), strike);
            member.signal(Signal::CONT);
            tokio::time::sleep(RUN).await;
        }
    }
}

/// Moves the second of the two ranges to the other shard, and says when each step last ended.
async fn move_half(keeper: Gateway) -> String {
    let mut map = keeper.refresh_map().await.unwrap().as_ref().clone();
    let source = map.ranges[1].clone();
    let (start, destination, epoch) = (source.start.clone(), 1 - source.shard, map.epoch + 1);
    map.range_move = Some(RangeMove { source: Some(source), start, destination, epoch });
    keeper.update_map(map).await.unwrap();
    let (began, mut steps) = (Instant::now(), Vec::new());
    while let Some(step) = keeper.advance_move().await.unwrap() {
        steps.pop_if(|(last, _)| *last == step);
        steps.push((step, began.elapsed()));
    }
    format!("{steps:.3?}")
}

impl Bench {
    fn new(world: &World, servers: &[u32], gateways: usize) -> Self {
        let gateways = (0..gateways).map(|_| world.gateway()).collect();
        Self { gateways, servers: servers.to_vec(), counts: Arc::default() }
    }

    async fn table(&self, operations: &[Operation], loads: &[Load]) {
        for operation in operations {
            for load in loads {
                self.measure(*operation, *load).await;
            }
        }
    }

    async fn measure(&self, operation: Operation, load: Load) {
        let cpu = || [cpu_us(&[std::process::id()]), cpu_us(&self.servers)];
        let (before, start) = (cpu(), Instant::now());
        let tasks = match load {
            Load::Closed(tasks) => tasks as u32,
            Load::Rate(rate) => rate * RUN.as_secs() as u32,
        };
        let task = |index: u32| {
            let bench = self.clone();
            tokio::spawn(async move {
                if let Load::Rate(_) = load {
                    tokio::time::sleep_until((start + RUN * index / tasks).into()).await;
                    return vec![bench.perform(operation, index).await];
                }
                let mut waits = Vec::new();
                while start.elapsed() < RUN {
                    waits.push(bench.perform(operation, index).await);
                }
                waits
            })
        };
        let waits = join_all((0..tasks).map(task)).await;
        let mut waits: Vec<_> = waits.into_iter().flat_map(Result::unwrap).collect();
        let (after, count) = (cpu(), waits.len());
        let rate = count as f64 / start.elapsed().as_secs_f64();
        waits.sort_unstable();
        let [p50, p99, max] =
            [50, 99, 100].map(|p| waits[(count - 1) * p / 100].as_secs_f64() * 1e3);
        let [caller, servers] = [0, 1].map(|side| (after[side] - before[side]) / count as u64);
        println!(
            "| {operation:?} | {load:?} | {rate:.0} | {p50:.1} | {p99:.1} | {max:.0} | {caller} | {servers} |"
        );
    }

    async fn perform(&self, operation: Operation, task: u32) -> Duration {
        let gateway = &self.gateways[task as usize % self.gateways.len()];
        let [put, deleted] = &*self.counts;
        let number = match operation {
            Operation::Put => put.fetch_add(1, Relaxed),
            Operation::Delete => deleted.fetch_add(1, Relaxed),
            Operation::Get | Operation::Overwrite => {
                rand::random_range(deleted.load(Relaxed)..put.load(Relaxed))
            }
            Operation::HotPut | Operation::List(_) => u64::MAX,
        };
        let name = format!("jobs/{:06}/1080p/segment-{number:08}.ts", number / 1000);
        let start = Instant::now();
        match operation {
            Operation::Put | Operation::Overwrite | Operation::HotPut => {
                let upload = gateway.upload(&name, new_key(), "bytes").await;
                upload.write.prepare().await;
                upload.finish().await.unwrap();
            }
            Operation::Get => assert!(gateway.version(&name).await.is_some()),
            Operation::Delete => drop(gateway.remove(&name, new_key()).await.unwrap()),
            Operation::List(limit) => {
                let request = List { bucket: BUCKET.name.into(), limit, ..List::default() };
                gateway.list(BUCKET.tenant, &request).await.unwrap();
            }
        }
        start.elapsed()
    }
}

/// User and system time.
fn cpu_us(processes: &[u32]) -> u64 {
    let ticks = processes.iter().map(|id| {
        let stat = std::fs::read_to_string(format!("/proc/{id}/stat")).unwrap();
        let fields = stat.rsplit(") ").next().unwrap().split(' ');
        fields.skip(11).take(2).map(|field| field.parse::<u64>().unwrap()).sum::<u64>()
    });
    ticks.sum::<u64>() * 1_000_000 / rustix::param::clock_ticks_per_second()
}

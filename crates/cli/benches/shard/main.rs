//! One catalog shard alone, with TLS and syncs: what its operations cost, and how long it takes to
//! recover. The members are real processes, and keep their data under `TMPDIR`.
//!
//! ```text
//! cargo bench -p keelhaul --bench shard -- --objects 30000000 overwrite@10000 get one-name restart
//! ```

#![allow(clippy::unwrap_used)]

#[allow(dead_code)]
#[path = "../../../../testing/system/shard/harness.rs"]
mod harness;

mod fill;
mod load;
mod machine;
mod upkeep;

use std::str::FromStr;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use keelhaul_catalog::Catalog;
use keelhaul_model::units::Time;
use rustix::process::Signal;
use tokio::time::sleep;

use self::harness::Shard;
use self::load::{Load, Operation};
use self::machine::SyncProbe;
use self::upkeep::Upkeep;

/// The overwrites a second that go on while a member fails and recovers.
const BACKGROUND_RATE: f64 = 5000.0;

#[derive(Parser)]
struct Args {
    /// In order: `OPERATION` flat out, `OPERATION@RATE`, `evict` (empty the page cache), `restart`,
    /// `failover`, `refill` or `copy` (the leader's files, to compare a refill with). The operations
    /// are overwrite, new, one-name, get and list
    steps: Vec<Step>,
    /// How many objects the shard is filled with
    #[arg(long, default_value_t = 5_000_000)]
    objects: u64,
    #[arg(long, default_value_t = 3)]
    members: usize,
    /// How many clients, each with its own connections
    #[arg(long, default_value_t = 40)]
    gateways: usize,
    /// Of each load
    #[arg(long, default_value = "10s")]
    duration: Time,
    /// How long replaced versions, and their receipts, are kept before they are removed
    #[arg(long, default_value = "60s")]
    grace: Time,
    /// Lines for each member's config
    #[arg(long, default_value = "")]
    settings: String,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Load(Operation, Option<f64>),
    Evict,
    Copy,
    Restart,
    Failover,
    Refill,
}

impl FromStr for Step {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, rate) = text.split_once('@').map_or((text, None), |(it, rate)| (it, Some(rate)));
        let rate = rate.map(f64::from_str).transpose().map_err(|error| error.to_string())?;
        Ok(match name {
            "evict" => Self::Evict,
            "copy" => Self::Copy,
            "restart" => Self::Restart,
            "failover" => Self::Failover,
            "refill" => Self::Refill,
            name => Self::Load(Operation::from_str(name, true)?, rate),
        })
    }
}

struct Bench {
    args: Args,
    shard: Shard,
    gateways: Vec<Catalog>,
}

#[tokio::main(worker_threads = 8)]
async fn main() {
    let args = Args::parse();
    let shard = fill::start_filled(args.members, &args.settings, args.objects).await;
    let gateways: Vec<_> = (0..args.gateways).map(|_| shard.catalog()).collect();
    for gateway in &gateways {
        gateway.objects().get(harness::BUCKET, &load::name(0)).await.unwrap().unwrap();
    }
    let upkeep = Upkeep::start(shard.catalog(), args.grace.0);
    let mut bench = Bench { args, shard, gateways };
    for step in bench.args.steps.clone() {
        bench.take(step).await;
    }
    println!("{}", upkeep.lock().report());
    for member in &bench.shard.members {
        let mib = |name| member.metric(name).unwrap_or(0.0) as u64 >> 20;
        println!(
            "{}: store {} MiB, log {} MiB, waiting for compaction {} MiB, peak memory {} MiB",
            member.name,
            mib("catalog_store_bytes"),
            mib("catalog_log_bytes"),
            mib("catalog_compaction_backlog_bytes"),
            machine::peak_memory_mib(member.pid()),
        );
    }
    // The upkeep's thread must not outlive the runtime.
    drop(bench);
    std::process::exit(0);
}

impl Bench {
    async fn take(&mut self, step: Step) {
        let leader = self.shard.wait_until_healthy().await;
        let follower = (leader + 1) % self.shard.members.len();
        let (operation, rate) = match step {
            Step::Load(operation, rate) => (operation, rate),
            Step::Evict => {
                self.shard.members.iter().for_each(|member| machine::evict(&member.data_dir));
                let folder = &self.shard.members[leader].data_dir;
                return println!("a read of the disk: p99 {:.2?}", machine::cold_read_p99(folder));
            }
            Step::Copy => {
                let folder = &self.shard.members[leader].data_dir;
                machine::evict(folder);
                return println!("a copy of the store took {:.2?}", fill::time_copy(folder));
            }
            _ => (Operation::Overwrite, Some(BACKGROUND_RATE)),
        };
        let (before, probe) = (self.cpu_times(), SyncProbe::start());
        let load = Load::start(operation, rate, &self.gateways, self.args.objects);
        match step {
            Step::Restart => self.restart(follower).await,
            Step::Failover => self.fail_over(leader).await,
            Step::Refill => self.refill(follower, leader).await,
            _ => sleep(self.args.duration.0).await,
        }
        let (outcome, after) = (load.stop().await, self.cpu_times());

        let count = outcome.waits_us.len();
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|it| outcome.waits_us.value_at_quantile(it) as f64 / 1e3);
        // A member that was killed took its count with it, so those steps report less.
        let [members, clients] =
            [0, 1].map(|it| after[it].saturating_sub(before[it]).as_micros() / u128::from(count));
        println!(
            "{step:?}: {:.0}/s, {} failed; p50 {p50:.2}, p99 {p99:.2}, p99.9 {p999:.1}, max {max:.0} ms; \
             CPU {members} us in members, {clients} in clients; plain sync p99 {:.2?}",
            count as f64 / outcome.took.as_secs_f64(),
            outcome.failures,
            probe.p99(),
        );
    }

    /// Of the members together, and of this process.
    fn cpu_times(&self) -> [Duration; 2] {
        let members = self.shard.members.iter().map(|member| machine::cpu_time(member.pid()));
        [members.sum(), machine::cpu_time(std::process::id())]
    }

    async fn restart(&mut self, member: usize) {
        sleep(self.args.duration.0 / 2).await;
        self.shard.members[member].stop(Signal::KILL);
        machine::evict(&self.shard.members[member].data_dir);
        println!("a killed follower has caught up in {:.2?}", self.start(member).await);
    }

    /// The leader is paused, which closes no connection. The load's longest wait is the result.
    async fn fail_over(&mut self, leader: usize) {
        sleep(Duration::from_secs(1)).await;
        self.shard.members[leader].signal(Signal::STOP);
        sleep(Duration::from_secs(3)).await;
        self.shard.members[leader].signal(Signal::CONT);
    }

    async fn refill(&mut self, member: usize, leader: usize) {
        // The objects were never in the log, so the log must have been trimmed.
        sleep(self.args.duration.0).await;
        self.shard.members[member].stop(Signal::KILL);
        std::fs::remove_dir_all(&self.shard.members[member].data_dir).unwrap();
        machine::evict(&self.shard.members[leader].data_dir);
        let refilling = self.start(member).await;
        assert_eq!(self.shard.members[member].metric("catalog_refills_total"), Some(1.0));
        println!("an empty follower has caught up in {refilling:.2?}");
    }

    /// Starts a member, and returns how long it takes to catch up.
    async fn start(&mut self, member: usize) -> Duration {
        let began = Instant::now();
        self.shard.members[member].start();
        let client = self.shard.client();
        while client.members().await[member].state.is_err() {
            sleep(Duration::from_millis(20)).await;
        }
        began.elapsed()
    }
}

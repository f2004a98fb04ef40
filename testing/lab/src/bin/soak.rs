//! The long run of the fault suite, behind `make soak`.

use std::collections::BTreeMap;
use std::path::{self, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use keelhaul_lab::faults::{Kind, Plan, Schedule, Suite, Trend};

/// The disks are pages on the heap, and each mount has a new thread. The C library's allocator keeps
/// what every one of them has freed, which came to 26 GiB in twenty minutes.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Pages that one thread has freed must serve the next, and go back even when their arena is idle.
#[allow(unsafe_code, reason = "jemalloc declares this symbol weak, as a pointer to a C string")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &b"narenas:1,background_thread:true,dirty_decay_ms:1000\0"[0];

const SHARDS: usize = 2;
const HANDS_BETWEEN_CHANGES: usize = 10;
const HANDS_BETWEEN_MOVES: usize = 3;

/// Runs a cluster under load and seeded faults, and checks every promise
#[derive(Parser)]
struct Args {
    /// Decides the faults and the load [default: a random one]
    #[arg(long)]
    seed: Option<u32>,
    /// Stop after this long [default: 10m, unless --faults is given]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Stop after so many faults
    #[arg(long, value_name = "N")]
    faults: Option<usize>,
    /// Faults at a time. Over 1, calls may fail, and blackouts join in. 0 shows creep best
    #[arg(long, value_name = "N", default_value_t = 1)]
    together: usize,
    /// Wait for health after every fault, so that no later restart can hide a repair that is stuck
    #[arg(long)]
    settle: bool,
    /// Only these kinds
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    only: Vec<Kind>,
    /// Grow and shrink only by a catalog shard, and more often, so that ranges keep moving
    #[arg(long)]
    reshard: bool,
    /// Do not grow or shrink. --together=0 implies it
    #[arg(long, conflicts_with = "reshard")]
    fixed: bool,
    /// Workloads by name, or recorders by their full path [default: contention,mixed,feed]
    #[arg(long, value_name = "LOAD,...", value_delimiter = ',')]
    load: Vec<String>,
    /// How long each round of load lasts
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
    round: Duration,
    /// How many gateways the cluster begins with
    #[arg(long, value_name = "N", default_value_t = 2)]
    gateways: usize,
    /// How many storage nodes it begins with. From 7 it erasure-codes
    #[arg(long, value_name = "N", default_value_t = 4)]
    storage: usize,
    /// How many members each catalog shard has
    #[arg(long, value_name = "3|5", default_value_t = 3)]
    catalog_members: usize,
    /// Set a config field, such as `keeper.retention=2m`; may be repeated
    #[arg(long, value_name = "ROLE.FIELD=VALUE")]
    set: Vec<String>,
    /// Where to leave the records, in a folder named after the seed
    #[arg(long, value_name = "DIR", default_value = "target/soak")]
    out: PathBuf,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let seed = args.seed.unwrap_or_else(rand::random).into();
    let out = path::absolute(args.out.join(format!("seed-{seed}"))).expect("a path");
    println!("seed {seed}; records are in {}", out.display());

    let mut plan = Plan { seed, out: Some(out), round: args.round, ..Plan::default() };
    plan.loads.push("live".into());
    let cluster = plan.cluster.catalog_shards(SHARDS).gateways(args.gateways);
    let cluster = cluster.catalog_members(args.catalog_members).storage(args.storage);
    plan.cluster = args.set.iter().fold(cluster, |cluster, setting| cluster.set(setting));
    if !args.load.is_empty() {
        plan.loads = args.load.clone();
    }
    let mut kinds = args.only.clone();
    if kinds.is_empty() {
        kinds.extend(
            Kind::all().iter().filter(|&&kind| kind != Kind::Blackout || args.together > 1),
        );
    }
    if args.together > 1 {
        plan.min_success = 0.0;
    }
    let usual = if args.faults.is_some() { Duration::MAX } else { Duration::from_secs(600) };
    let (duration, faults) = (args.duration.unwrap_or(usual), args.faults.unwrap_or(usize::MAX));

    let (hands_between, parts) = match args.reshard {
        true => (HANDS_BETWEEN_MOVES, &["shard"][..]),
        false if args.fixed || args.together == 0 => (usize::MAX, &[][..]),
        false => (HANDS_BETWEEN_CHANGES, &["storage", "gateway", "shard"][..]),
    };

    let mut trends = Vec::new();
    let summary = Suite::run(&plan, |suite| {
        let (start, mut schedule) = (Instant::now(), Schedule::new(suite.lab(), &kinds, seed));
        let (mut hands, mut parts, mut extras) = (0, parts.iter().cycle(), Extras::default());
        while start.elapsed() < duration && suite.summary().faults.values().sum::<usize>() < faults
        {
            suite.endure(&schedule.draw_together(args.together));
            if args.settle {
                suite.lab().wait_healthy();
            }
            hands += 1;
            if hands % hands_between == 0
                && let Some(part) = parts.next()
            {
                extras.add_or_remove(suite, part);
            }
        }
        trends = suite.trends().judge();
    });
    let Some(summary) = summary else { return ExitCode::FAILURE };
    println!("{:?}\nno violation: {summary}", summary.faults);
    trends.iter().for_each(|trend| println!("{trend}"));
    // Other loads may have keys of their own, whose results are rightly kept for a day.
    let creeps = args.load.is_empty() && trends.iter().any(Trend::creeps);
    if creeps { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

/// What has been added to the cluster, by its kind. Only these are ever removed, because the lab's
/// disks and links, and so the faults, belong to the nodes that it began with.
#[derive(Default)]
struct Extras(BTreeMap<&'static str, String>);

impl Extras {
    fn add_or_remove(&mut self, suite: &mut Suite, part: &'static str) {
        if let Some(name) = self.0.remove(part) {
            return suite.change(&["remove", &name]);
        }
        let before = suite.lab().nodes();
        suite.change(&["add", part]);
        let mut names = suite.lab().nodes().into_iter().map(|node| node.name);
        let name =
            names.find(|name| before.iter().all(|old| old.name != *name)).expect("a new node");
        // Members are called catalog-SHARD-N.
        let shard = name.strip_prefix("catalog-").and_then(|rest| rest.split_once('-'));
        self.0.insert(part, shard.map_or(name.clone(), |(shard, _)| format!("shard-{shard}")));
    }
}

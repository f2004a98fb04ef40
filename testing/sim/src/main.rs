//! The program behind `make sim`.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use keelhaul_sim::for_each_seed;
use keelhaul_sim::shard::{self, BadDisks, Counts, Options, Report, Violation};

/// A run of so many seeds fails if some kind of event never happened in it.
const LARGE_RUN: u64 = 2000;

/// Simulates a catalog shard under faults, once for each seed.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run. With one, its trace is printed.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// Default: one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Which disks may be bad at the same time. Only the default is promised to be safe.
    #[arg(long, value_enum, default_value_t)]
    bad_disks: BadDisks,
}

/// The histories that broke one check.
struct Failures {
    count: u64,
    first: (u64, Violation),
}

fn main() -> ExitCode {
    let Arguments { seed, seeds, threads, bad_disks } = Arguments::parse();
    let threads = threads.unwrap_or(std::thread::available_parallelism().map_or(1, usize::from));
    let options = Options { bad_disks, keeps_trace: seeds == 1 };
    if seeds > 1 {
        // A panic is reported as a violation, like any other.
        std::panic::set_hook(Box::new(|_| {}));
    }

    let (began, mut counts, mut failures) = (Instant::now(), Counts::default(), BTreeMap::new());
    let run = |seed| shard::run(seed, options);
    for_each_seed(seed..seed.saturating_add(seeds), threads, run, |seed, report: Report| {
        print!("{}", report.trace);
        counts.add(&report.counts);
        if let Some(violation) = report.violation {
            let new = Failures { count: 0, first: (seed, violation.clone()) };
            let known = failures.entry(violation.check).or_insert(new);
            known.count += 1;
            if seed < known.first.0 {
                known.first = (seed, violation);
            }
        }
    });

    print!("{counts}");
    for (check, Failures { count, first: (seed, violation) }) in &failures {
        println!("FAILED {check:?} in {count} histories. The first: {}", violation.what);
        println!("  replay it with: make sim SEEDS=1 SEED={seed}{}", bad_disks.as_make_argument());
    }
    let missing = if seeds >= LARGE_RUN { counts.missing() } else { Vec::new() };
    if !missing.is_empty() {
        println!("These never happened, so the run proves too little: {missing:?}");
    }
    let failed: u64 = failures.values().map(|it| it.count).sum();
    println!("{failed} of {seeds} histories failed, in {:.1?}", began.elapsed());
    if failed == 0 && missing.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

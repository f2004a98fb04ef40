//! Runs many seeds side by side, and sums up what came of them.

pub(crate) mod cluster;
pub(crate) mod proof;
pub(crate) mod shard;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::Instant;

/// A run of so many seeds fails if some kind of event never happened in it.
const LARGE_RUN: u64 = 2000;
/// The same for histories of the model, whose pairs of features are far less rare.
const LARGE_RUN_OF_MODEL: u64 = 200;

#[derive(clap::Args)]
struct Seeds {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run. With one, its trace is printed.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Default: one for each core.
    #[arg(long)]
    threads: Option<usize>,
}

impl Seeds {
    fn for_each<T>(&self, run: impl Fn(u64) -> T + Sync, collect: impl FnMut(u64, T) + Send) {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let seeds = self.seed..self.seed.saturating_add(self.seeds);
        keelhaul_sim::for_each_seed(seeds, self.threads.unwrap_or(cores), run, collect);
    }
}

/// For each check, the seeds that broke it, and how.
struct Failures<Check> {
    began: Instant,
    large_run: u64,
    by_check: BTreeMap<Check, BTreeMap<u64, String>>,
}

impl<Check: Debug + Ord> Failures<Check> {
    fn new() -> Self {
        Self { began: Instant::now(), large_run: LARGE_RUN, by_check: BTreeMap::new() }
    }

    fn add(&mut self, seed: u64, check: Check, what: String) {
        self.by_check.entry(check).or_default().insert(seed, what);
    }

    /// Prints them, and says whether the run has passed. `missing` are the events that never happened.
    fn conclude(
        &self,
        seeds: &Seeds,
        missing: &[impl Debug],
        replay: impl Fn(u64) -> String,
    ) -> bool {
        for (check, failed) in &self.by_check {
            println!("FAILED {check:?} in {} histories:", failed.len());
            failed.iter().for_each(|(seed, what)| println!("  {}\n    {what}", replay(*seed)));
        }
        let proves_enough = missing.is_empty() || seeds.seeds < self.large_run;
        if !proves_enough {
            println!("These never happened, so the run proves too little: {missing:?}");
        }
        let failed: usize = self.by_check.values().map(BTreeMap::len).sum();
        println!("{failed} of {} histories failed, in {:.1?}", seeds.seeds, self.began.elapsed());
        failed == 0 && proves_enough
    }
}

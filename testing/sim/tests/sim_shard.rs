//! A short run of the simulations of one shard. `make sim-shard` and `make sim-proof` are the long ones.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use keelhaul_sim::shard::{self, Counts, Options};
use keelhaul_sim::{for_each_seed, proof};

/// Every seed that has ever failed. A change to the simulator gives a seed another history, so a bug
/// that one found should also get a mutant.
const ONCE_FAILED: &[u64] = &[51, 984, 2185];

fn require_pass(seed: u64, report: &shard::Report) {
    assert_eq!(report.violation, None, "replay it with: make sim-shard SEEDS=1 SEED={seed}");
}

#[test]
fn a_shard_is_safe_under_faults_and_recovers_after_them() {
    let mut counts = Counts::default();
    let run = |seed| shard::run(seed, Options::default());
    for_each_seed(0..720, 2, run, |seed, report| {
        require_pass(seed, &report);
        counts.add(&report.counts);
    });
    assert_eq!(counts.missing(), [], "these never happened");
}

#[test]
fn seeds_that_once_failed_pass() {
    for &seed in ONCE_FAILED {
        require_pass(seed, &shard::run(seed, Options::default()));
    }
}

#[test]
fn a_seed_always_gives_the_same_history() {
    for seed in 0..10 {
        let traced = || shard::run(seed, Options { keeps_trace: true, ..Options::default() });
        let (first, second) = (traced(), traced());
        assert!(!first.trace.is_empty() && first.trace == second.trace, "seed {seed}");
        assert_eq!(first.counts, shard::run(seed, Options::default()).counts, "seed {seed}");
    }
}

#[test]
fn a_shard_on_old_disks_has_every_confirmed_write_or_serves_nobody() {
    let mut events = BTreeSet::new();
    for_each_seed(
        // 400 of these have no neighbours, which would cover for the witnesses.
        0..533,
        2,
        |seed| proof::run(seed, false),
        |seed, report| {
            assert_eq!(
                report.violation, None,
                "replay it with: make sim-proof SEEDS=1 SEED={seed}"
            );
            events.extend(report.events);
        },
    );
    assert!(events.contains("a write was back") && events.contains("a shard stopped"));
    assert_eq!(proof::run(0, true).trace, proof::run(0, true).trace);
}

#[test]
fn every_mutant_matches_the_source() {
    #[derive(serde::Deserialize)]
    struct Mutant {
        file: Option<String>,
        #[serde(default)]
        from: String,
    }

    let mutants: BTreeMap<String, Mutant> =
        toml::from_str(include_str!("../mutants.toml")).unwrap();
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    for (name, Mutant { file, from }) in mutants {
        let Some(file) = file else { continue };
        let source = std::fs::read_to_string(root.join(&file)).unwrap();
        assert_eq!(source.matches(&from).count(), 1, "{name} must match {file} exactly once");
    }
}

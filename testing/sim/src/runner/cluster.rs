//! Histories of a whole cluster, each in a process of its own.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_sim::model::Feature;

use super::{Failures, LARGE_RUN_OF_MODEL, Seeds};
use crate::cluster::{self, Check, FAULT, Report};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    seeds: Seeds,
    /// How much a trace shows. `debug` adds every call and every health report.
    #[arg(long, default_value = "info")]
    level: tracing::Level,
    /// Begins no more histories once one has failed.
    #[arg(long)]
    fail_fast: bool,
    #[command(flatten)]
    focus: cluster::Focus,
}

pub(crate) fn run(Arguments { seeds, level, fail_fast, focus }: &Arguments) -> bool {
    let features = focus.features();
    let program = std::env::current_exe().expect("its own path");
    let (expected, focus) = (cluster::expected_counts(*focus).into_iter(), focus.flag());
    let trace = (seeds.seeds == 1).then_some(*level);
    let (mut counts, mut simulated_ms) = (BTreeMap::<_, u64>::new(), 0);
    let mut failures = Failures::new();
    if !features.is_empty() {
        failures.large_run = LARGE_RUN_OF_MODEL;
    }
    let is_over = AtomicBool::new(false);
    let collect = |seed, report: Report| {
        simulated_ms += report.simulated_ms;
        report
            .counts
            .into_iter()
            .for_each(|(what, count)| *counts.entry(what).or_default() += count);
        if let Some((check, what)) = report.violation {
            // At once, since a long run takes hours.
            println!("seed {seed}: {check:?}: {}", what.lines().next().unwrap_or_default());
            is_over.store(*fail_fast, Relaxed);
            failures.add(seed, check, what);
        }
    };
    let run = |seed| (!is_over.load(Relaxed)).then(|| run_history(&program, seed, focus, trace));
    seeds.for_each(|seed| run(seed).unwrap_or_default(), collect);

    let events = counts.iter().filter(|(what, _)| !what.starts_with("pair: "));
    events.for_each(|(what, count)| println!("{count:12}  {what}"));
    if !features.is_empty() {
        println!("{}", Feature::table(features, |pair| counts.get(pair).map_or(0, |it| *it)));
    }
    let faults: u64 =
        counts.iter().filter(|(what, _)| what.starts_with(FAULT)).map(|it| it.1).sum();
    println!("{faults} faults, in {:.1} simulated hours", simulated_ms as f64 / 3.6e6);
    let missing = Vec::from_iter(expected.filter(|it| !counts.contains_key(it)));
    let defect = std::env::var("KEELHAUL_DEFECT").map(|name| format!("KEELHAUL_DEFECT={name} "));
    let defect = defect.unwrap_or_default();
    let focus = focus.map(|flag| format!(" SIM={flag}")).unwrap_or_default();
    let replay = |seed| format!("{defect}make sim SEEDS=1 SEED={seed}{focus}");
    failures.conclude(seeds, &missing, replay)
}

fn run_history(
    program: &Path,
    seed: u64,
    focus: Option<&str>,
    trace: Option<tracing::Level>,
) -> Report {
    let mut command = Command::new(program);
    command
        .args(["history", &seed.to_string()])
        .args(focus)
        .args(trace.map(|level| format!("--trace={level}")));
    command.envs([keelhaul_sim::TUNABLES]);
    let mut child = command.stdout(Stdio::piped()).spawn().expect("a process");
    let mut report = None;
    for line in BufReader::new(child.stdout.take().expect("a pipe")).lines().map_while(Result::ok) {
        report = serde_json::from_str(&line).inspect_err(|_| println!("{line}")).ok();
    }
    let status = child.wait().expect("its own child");
    let violation = Some((Check::NoPanic, format!("the process ended with no report: {status}")));
    report.unwrap_or(Report { violation, ..Report::default() })
}

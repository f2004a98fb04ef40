//! Histories of one shard with its storage nodes' notes, each on a thread of this process.

use std::collections::BTreeMap;

use keelhaul_sim::proof::{self, EVENTS, Report};

use super::{Failures, Seeds};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    seeds: Seeds,
}

pub(crate) fn run(Arguments { seeds }: &Arguments) -> bool {
    if seeds.seeds > 1 {
        // A panic is reported as a violation, like any other.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let (mut counts, mut failures) = (BTreeMap::<_, u64>::new(), Failures::new());
    let collect = |seed, report: Report| {
        print!("{}", report.trace);
        report.events.into_iter().for_each(|event| *counts.entry(event).or_default() += 1);
        report.violation.into_iter().for_each(|(check, what)| failures.add(seed, check, what));
    };
    seeds.for_each(|seed| proof::run(seed, seeds.seeds == 1), collect);

    counts.iter().for_each(|(event, count)| println!("{count:12}  {event}"));
    let missing = Vec::from_iter(EVENTS.into_iter().filter(|it| !counts.contains_key(it)));
    failures.conclude(seeds, &missing, |seed| format!("make sim-proof SEEDS=1 SEED={seed}"))
}

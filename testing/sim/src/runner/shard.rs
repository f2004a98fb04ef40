//! Histories of one catalog shard, each on a thread of this process.

use keelhaul_sim::shard::{self, BadDisks, Counts, Options, Report, Violation};

use super::{Failures, Seeds};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    seeds: Seeds,
    /// Which disks may be bad at the same time. Only the default is promised to be safe.
    #[arg(long, value_enum, default_value_t)]
    bad_disks: BadDisks,
}

pub(crate) fn run(Arguments { seeds, bad_disks }: &Arguments) -> bool {
    let options = Options { bad_disks: *bad_disks, keeps_trace: seeds.seeds == 1 };
    if seeds.seeds > 1 {
        // A panic is reported as a violation, like any other.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let (mut counts, mut failures) = (Counts::default(), Failures::new());
    let collect = |seed, report: Report| {
        print!("{}", report.trace);
        counts.add(&report.counts);
        if let Some(Violation { check, what }) = report.violation {
            failures.add(seed, check, what);
        }
    };
    seeds.for_each(|seed| shard::run(seed, options), collect);

    print!("{counts}");
    let replay =
        |seed| format!("make sim-shard SEEDS=1 SEED={seed}{}", bad_disks.as_make_argument());
    failures.conclude(seeds, &counts.missing(), replay)
}

//! The program behind `make sim`, `make sim-shard` and `make sim-proof`.
//!
//! The simulation of a cluster is here and not in the library, because its `kernel` replaces parts of
//! the C library in whatever program it is linked into.

mod cluster;
mod kernel;
mod runner;

use std::process::ExitCode;

use clap::Parser;

/// Runs Keelhaul's code on simulated time, under faults that a seed chooses.
#[derive(Parser)]
enum Command {
    /// Simulates a whole cluster, once for each seed.
    Cluster(runner::cluster::Arguments),
    /// Simulates one catalog shard, once for each seed.
    Shard(runner::shard::Arguments),
    /// Simulates one shard on old disks, with the storage nodes that keep its notes.
    Proof(runner::proof::Arguments),
    /// Prints what a seed draws for a history of a cluster.
    Plan {
        seed: u64,
        #[command(flatten)]
        focus: cluster::Focus,
    },
    /// Runs one history of a cluster. Its last line is a report in JSON.
    History {
        seed: u64,
        #[command(flatten)]
        focus: cluster::Focus,
        /// Prints what is logged at this level or above.
        #[arg(long, value_name = "LEVEL")]
        trace: Option<tracing::Level>,
    },
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Cluster(arguments) => runner::cluster::run(&arguments),
        Command::Shard(arguments) => runner::shard::run(&arguments),
        Command::Proof(arguments) => runner::proof::run(&arguments),
        Command::Plan { seed, focus } => {
            println!("{}", cluster::describe(seed, focus));
            true
        }
        Command::History { seed, focus, trace } => cluster::run(seed, focus, trace),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

//! A whole cluster: the production clients, gateways, catalog members, storage nodes and keepers, on
//! the simulated [`kernel`].
//!
//! - `plan` is what the seed draws. `world` sets up its `machine`s, each with one of the `servers` or
//!   with a client that makes the `load`.
//! - `network` and `disk` are what those run on.
//! - `scenario` is the course of a history, up to its `ending`. It calls on `faults` and on the `operator`.
//! - `rollback` is its last part but one, in which the catalog loses disks.
//! - `verdict` lists the checks, and `trace` shows what happened.
//!
//! A real process runs one history, since nothing that a killed node held is ever freed.

mod absence;
mod credentials;
mod disk;
mod ending;
mod faults;
mod ledger;
mod load;
mod machine;
mod network;
mod operator;
mod plan;
mod rollback;
mod scenario;
mod servers;
mod trace;
mod verdict;
mod world;

use self::credentials::Credentials;
use self::faults::Kind;
use self::load::Neighbour;
use self::operator::Change;
use self::plan::Plan;
pub(crate) use self::verdict::{Check, FAULT, Report};
use self::world::World;
use crate::kernel::{self, Pid};

/// Runs the history that `seed` stands for, prints its [`Report`], and ends the process.
pub(crate) fn run(seed: u64, only_rollbacks: bool, trace: Option<tracing::Level>) -> ! {
    let folder = tempfile::tempdir().expect("a temporary folder").keep();
    let folder = verdict::TEMPORARY_FOLDER.get_or_init(|| folder).clone();
    let credentials = Box::new(Credentials::generate(folder));
    tracing::subscriber::set_global_default(trace::Trace(trace)).expect("there is no other");
    std::panic::set_hook(Box::new(move |panic| {
        if trace.is_some() {
            eprintln!("{}", std::backtrace::Backtrace::capture());
        }
        verdict::end(Some((Check::NoPanic, panic.to_string())));
    }));

    let plan = Plan::draw(seed);
    // A thread begins with 1 KiB at most.
    let plan = Box::new(if only_rollbacks { plan.only_rollbacks() } else { plan });
    network::install(plan.network);
    let scheduling_delay = plan.scheduling_delay;
    let direct = move || {
        tracing::info!("{plan:#?}");
        network::network().place(Pid::current(), operator::ADDRESS);
        let runtime =
            keelhaul_env::runtime::build(&mut tokio::runtime::Builder::new_current_thread());
        let (runtime, world) = (runtime.expect("a runtime"), World::new(*plan, *credentials));
        runtime.block_on(scenario::play(&world));
        verdict::end(None)
    };
    kernel::run(seed, scheduling_delay, direct, machine::check_budget)
}

/// The counts that any long run must have.
pub(crate) fn expected_counts() -> impl Iterator<Item = String> {
    let faults = Kind::PASSING.into_iter().chain(Kind::DESTRUCTIVE).map(Kind::counted_as);
    let events = faults
        .chain(Change::ALL.map(Change::counted_as))
        .chain(Neighbour::ALL.map(Neighbour::counted_as));
    events.chain(trace::MILESTONES.into_iter().chain(rollback::EVENTS).map(String::from))
}

//! A whole cluster: the production clients, gateways, catalog members, storage nodes and keepers, on
//! the simulated [`kernel`].
//!
//! - `plan` is what the seed draws. `world` sets up its `machine`s, each with one of the `servers` or
//!   with a client that makes the `load`.
//! - `network` and `disk` are what those run on.
//! - `scenario` is the course of a history, up to its `ending`. It calls on `faults` and on the `operator`.
//! - `upgrade` goes on among the faults of some.
//! - `siege` is a part of it in which one fault lasts.
//! - `rollback` is its last part but one, in which the catalog loses disks.
//! - `restarts` is a history of its own, which tries the audit's rules.
//! - `grey` is one of gateways that half work.
//! - `crowded` is one of full links, with no fault.
//! - `shares` is one in which connections leave a slow gateway.
//! - `rules` is another, which has no servers, but only the catalog's rules.
//! - `verdict` lists the checks, and `trace` shows what happened.
//!
//! A real process runs one history, since nothing that a killed node held is ever freed.

mod absence;
mod credentials;
mod crowded;
mod disk;
mod ending;
mod faults;
mod grey;
mod ledger;
mod load;
mod lost_notes;
mod machine;
mod network;
mod operator;
mod plan;
mod restarts;
mod rollback;
mod rules;
mod scenario;
mod servers;
mod shares;
mod siege;
mod trace;
mod upgrade;
mod verdict;
mod world;
mod zones;

use keelhaul_sim::model::Feature;

use self::credentials::Credentials;
use self::faults::Kind;
use self::load::Neighbour;
use self::operator::Change;
use self::plan::Plan;
use self::siege::Siege;
pub(crate) use self::verdict::{Check, FAULT, Report};
use self::world::World;
use crate::kernel::{self, Pid};

/// What a history is limited to, so that it has more of that in the same time.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[group(multiple = false)]
pub(crate) struct Focus {
    /// Leaves out the rounds of other faults, and has six rollbacks of the catalog in each history.
    #[arg(long)]
    only_rollbacks: bool,
    /// Has one disaster of the catalog, of those that a drawn rollback reaches too seldom.
    #[arg(long)]
    only_traps: bool,
    /// Has only restarts of storage nodes, in turn and in haste, on wiped and old disks.
    #[arg(long)]
    only_restarts: bool,
    /// Has only gateways that half work, one at a time, and times the calls that meet them.
    #[arg(long)]
    only_grey: bool,
    /// Has only full links and gateways that stall, and allows no failure, move or repair.
    #[arg(long)]
    only_load: bool,
    /// Has many clients share five gateways, of which one is slow, and counts how their connections move.
    #[arg(long)]
    only_shares: bool,
    /// Mixes features on the same names, and holds every answer against the model of a bucket.
    #[arg(long)]
    only_model: bool,
    /// The same, against the catalog's rules alone.
    #[arg(long)]
    only_rules: bool,
    /// Has each client also use mounts, jobs and a notifier, and leaves out the rollbacks.
    #[arg(long)]
    with_folders: bool,
    /// Has twelve storage nodes in three, four or six failure domains, which their pieces share.
    #[arg(long)]
    in_zones: bool,
}

impl Focus {
    /// Those that must meet in pairs.
    pub(crate) fn features(self) -> &'static [Feature] {
        match (self.only_model, self.only_rules) {
            (true, _) => &Feature::ALL,
            (_, true) => &rules::FEATURES,
            _ => &[],
        }
    }

    pub(crate) fn flag(self) -> Option<&'static str> {
        let rollbacks = self.only_rollbacks.then_some("--only-rollbacks");
        let model = self.only_model.then_some("--only-model");
        rollbacks
            .or(model)
            .or(self.only_traps.then_some("--only-traps"))
            .or(self.with_folders.then_some("--with-folders"))
            .or(self.in_zones.then_some("--in-zones"))
            .or(self.only_grey.then_some("--only-grey"))
            .or(self.only_load.then_some("--only-load"))
            .or(self.only_shares.then_some("--only-shares"))
            .or(self.only_rules.then_some("--only-rules"))
            .or(self.only_restarts.then_some("--only-restarts"))
    }
}

/// What `seed` draws before its history begins.
pub(crate) fn describe(seed: u64, focus: Focus) -> String {
    format!("{:?}", Plan::draw(seed, focus))
}

/// Runs the history that `seed` stands for, prints its [`Report`], and ends the process.
pub(crate) fn run(seed: u64, focus: Focus, trace: Option<tracing::Level>) -> ! {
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

    // A thread begins with 1 KiB at most.
    let plan = Box::new(Plan::draw(seed, focus));
    network::install(plan.network);
    let scheduling_delay = plan.scheduling_delay;
    let direct = move || {
        tracing::info!("{plan:#?}");
        upgrade::begin_process(plan.upgrades);
        network::network().place(Pid::current(), operator::ADDRESS);
        let runtime =
            keelhaul_env::runtime::build(&mut tokio::runtime::Builder::new_current_thread());
        let runtime = runtime.expect("a runtime");
        match focus.only_rules {
            true => runtime.block_on(Box::pin(rules::play())),
            false => runtime.block_on(scenario::play(&World::new(*plan, *credentials))),
        }
        verdict::end(None)
    };
    kernel::run(seed, scheduling_delay, direct, machine::check_budget)
}

/// The counts that any long run must have.
pub(crate) fn expected_counts(focus: Focus) -> Vec<String> {
    if focus.only_restarts {
        return restarts::EVENTS.map(String::from).into();
    } else if focus.with_folders {
        return load::FOLDER_EVENTS.map(String::from).into();
    } else if focus.in_zones {
        return zones::EVENTS.map(String::from).into();
    } else if focus.only_grey {
        return load::RACES.map(String::from).into();
    } else if focus.only_load {
        return crowded::EVENTS.map(String::from).into();
    } else if focus.only_shares {
        return shares::EVENTS.map(String::from).into();
    } else if focus.only_rules {
        return Feature::pairs(&rules::FEATURES);
    } else if focus.only_model {
        return [
            Feature::pairs(&Feature::ALL),
            load::MODEL_EVENTS.map(String::from).into(),
            Siege::ALL.map(Siege::counted_as).into(),
        ]
        .concat();
    }
    let faults = Kind::PASSING.into_iter().chain(Kind::GREY).chain(Kind::DESTRUCTIVE);
    let events = faults
        .map(Kind::counted_as)
        .chain(load::RACES.map(String::from))
        .chain(upgrade::EVENTS.map(String::from))
        .chain(Change::ALL.map(Change::counted_as))
        .chain(Neighbour::ALL.map(Neighbour::counted_as));
    let all = events.chain(trace::MILESTONES.into_iter().chain(rollback::EVENTS).map(String::from));
    let all = all.filter(|_| !focus.only_traps);
    all.filter(|it| !focus.only_rollbacks || it.starts_with("rollback")).collect()
}

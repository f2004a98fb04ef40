//! Keeps a cluster under load while faults are done to it, and has the outcome judged.
//!
//! The load comes in rounds. Each has buckets of its own, and ends with a read-back and a verdict.
//! Then they are deleted, so a run of any length needs the same space. The first round's are kept,
//! to go through every later fault.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, thread};

use crate::{Builder, Cluster, Image, Lab, Loss, NodeStatus, wait_until};

use crate::faults::load::{Load, reasons};
use crate::faults::service::Service;
use crate::faults::watch::Watch;
use crate::faults::{Fault, Kind, Trends};

const WORKLOADS: [&str; 3] = ["contention", "mixed", "feed"];

const CHANGE_POLL: Duration = Duration::from_millis(200);
const LONGEST_CHANGE: Duration = Duration::from_secs(300);

/// How the suite is run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The cluster.
    pub cluster: Builder,
    /// What runs side by side: names in `bench/workloads/`, or paths of programs that take the flags of
    /// `keelhaul bench` and record a history as it does.
    pub loads: Vec<String>,
    /// For the load.
    pub seed: u64,
    /// The length of a round of load.
    pub round: Duration,
    /// The share of the clients' calls that must get an answer, over the whole run. It holds
    /// for the reads by themselves too, and for the `feed` load apart from the others.
    pub min_success: f64,
    /// Where to leave the records. Without it, they go when the cluster does.
    pub out: Option<PathBuf>,
}

impl Default for Plan {
    fn default() -> Self {
        // Hurried, so that moves, collection and scrubbing all happen among the faults.
        let hurry = ["keeper.dead_after=3s", "keeper.grace=20s", "storage.scrub_pause=2s"];
        let cluster = Cluster::builder().set("storage.scrub_rate=50MB/s");
        let cluster = hurry.into_iter().fold(cluster, Builder::set);
        let loads = WORKLOADS.map(String::from).into();
        Self {
            cluster,
            loads,
            seed: 1,
            round: Duration::from_secs(30),
            min_success: 0.999,
            out: None,
        }
    }
}

/// What a run has come through.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// How many of each kind.
    pub faults: BTreeMap<Kind, usize>,
    /// What applications asked for, and did not themselves give up.
    pub calls: u64,
    /// Those that got an answer, after the client's own retries.
    pub answered: u64,
    /// The streams that it took.
    pub attempts: u64,
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { faults, calls, answered, attempts } = self;
        let faults: usize = faults.values().sum();
        write!(f, "{faults} faults; {answered} of {calls} calls answered; {attempts} attempts")
    }
}

/// A cluster under load. Whatever breaks a promise panics.
pub struct Suite<'a> {
    lab: &'a Lab,
    plan: &'a Plan,
    out: PathBuf,
    diary: File,
    watch: Watch,
    summary: Summary,
    service: Service,
    rounds: u64,
    round: Option<Round>,
    kept: Vec<Load>,
}

struct Round {
    loads: Vec<Load>,
    ends: Instant,
    /// As they were when it began.
    old_disks: BTreeMap<String, Image>,
}

impl<'a> Suite<'a> {
    /// Runs `faults` under load. Then reads every key back, as it is and again after a power cut
    /// of the whole cluster, which empties the gateways' caches. Gives `None` if there can be no [`Lab`] here.
    pub fn run(plan: &Plan, faults: impl FnOnce(&mut Suite) + Send) -> Option<Summary> {
        Lab::run(plan.cluster.clone().caching(), |lab| {
            let mut suite = Suite::new(lab, plan);
            faults(&mut suite);
            suite.finish()
        })
    }

    fn new(lab: &'a Lab, plan: &'a Plan) -> Self {
        let out = plan.out.clone().unwrap_or_else(|| lab.dir().join("suite"));
        fs::create_dir_all(&out).expect("a folder for the records");
        let (diary, watch) = (File::create(out.join("diary")).expect("a diary"), Watch::new(&out));
        let (summary, service) = Default::default();
        Self {
            lab,
            plan,
            out,
            diary,
            watch,
            summary,
            service,
            rounds: 0,
            round: None,
            kept: Vec::new(),
        }
    }

    /// The cluster.
    pub fn lab(&self) -> &'a Lab {
        self.lab
    }

    /// What it has come through so far. Calls are counted at the end of their round.
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// What the nodes have used so far, and how fast they have answered.
    pub fn trends(&self) -> &Trends {
        &self.watch.trends
    }

    /// Does these faults together and under load, ends them, and waits until every node is back.
    ///
    /// Before it destroys data it waits, as an operator would, until the cluster says that it is
    /// healthy. Other faults do not wait, and so fall in the middle of the last one's repairs.
    pub fn endure(&mut self, faults: &[Fault]) {
        if faults.iter().any(|fault| fault.kind.destroys()) {
            self.lab.wait_healthy();
        }
        let lasts = faults.iter().map(|fault| fault.lasts).max().unwrap_or(Duration::from_secs(1));
        self.keep_loaded_for(lasts);
        for fault in faults {
            self.note(fault);
            let old_disks = &self.round.as_ref().expect("a round").old_disks;
            fault.begin(self.lab, old_disks.get(&fault.node));
            *self.summary.faults.entry(fault.kind).or_default() += 1;
            thread::sleep(lasts / faults.len() as u32);
        }
        if faults.is_empty() {
            thread::sleep(lasts);
        }
        faults.iter().for_each(|fault| fault.end(self.lab));
        self.lab.network().heal();

        let ended = Instant::now();
        self.recover(faults);
        self.watch.sample(self.lab);
        if !faults.is_empty() {
            self.note(format!("  back after {:.1?}", ended.elapsed()));
        }
    }

    /// Grows, shrinks or restarts the cluster under load, by `keelhaul cluster VERB DIR REST...`.
    /// Keepers may die meanwhile at their crash points, and are started again.
    pub fn change(&mut self, words: &[&str]) {
        let mut command = self.lab.command();
        command.args(["cluster", words[0]]).arg(self.lab.dir()).args(&words[1..]);
        // A rolling restart starts them itself.
        let keepers = if words[0] == "restart" { Vec::new() } else { self.lab.names("keeper") };
        self.attend(command, &keepers);
    }

    /// Runs an operator's `command` under load, and meanwhile starts any of `keepers` that dies.
    pub fn attend(&mut self, mut command: Command, keepers: &[String]) {
        self.keep_loaded_for(Duration::from_secs(3));
        self.note(format!("{:?}", Vec::from_iter(command.get_args())));
        let (lab, began) = (self.lab, Instant::now());
        let mut child = command.stdout(Stdio::null()).spawn().expect("keelhaul");
        let attend = move || loop {
            match child.try_wait().expect("keelhaul cluster") {
                Some(status) => return status.success(),
                None if began.elapsed() > LONGEST_CHANGE => drop(child.kill()),
                None => keepers.iter().for_each(|keeper| lab.revive(keeper)),
            }
            thread::sleep(CHANGE_POLL);
        };
        thread::scope(|scope| {
            let attendant = scope.spawn(attend);
            while !attendant.is_finished() {
                self.keep_loaded_for(2 * CHANGE_POLL);
                thread::sleep(CHANGE_POLL);
            }
            assert!(attendant.join().is_ok_and(|succeeded| succeeded), "{command:?} failed");
        });
        self.note(format!("  done after {:.1?}", began.elapsed()));
    }

    /// Makes sure that the load is running, and will be for so long.
    fn keep_loaded_for(&mut self, time: Duration) {
        if self.round.as_ref().is_some_and(|round| Instant::now() + time < round.ends) {
            return;
        }
        let loads = self.end_round();
        if self.kept.is_empty() {
            self.kept = loads;
        } else {
            loads.into_iter().for_each(|load| load.discard(self.lab));
        }

        self.rounds += 1;
        let (seed, length) = (self.plan.seed * 100_000 + self.rounds, self.plan.round.max(time));
        let ends = Instant::now() + length;
        let start = |workload: &String| Load::start(self.lab, &self.out, workload, seed, length);
        let mut loads = Vec::from_iter(self.plan.loads.iter().map(start));
        loads.iter_mut().for_each(Load::wait_under_way);
        let disks = self.lab.disks().iter();
        let old_disks = disks.map(|(node, disk)| (node.clone(), disk.image())).collect();
        self.round = Some(Round { loads, ends, old_disks });
    }

    /// Does what a service manager would, but only for nodes that have reason to be down.
    fn recover(&self, faults: &[Fault]) {
        let revive = || {
            let dead = self.lab.nodes().into_iter().filter(|node| node.pid.is_none());
            thread::scope(|scope| {
                for NodeStatus { name, .. } in dead {
                    let has_reason = faults.iter().any(|fault| fault.may_stop(&name));
                    assert!(has_reason, "{name} has stopped by itself");
                    if faults.iter().any(|fault| fault.fails_disk_of(&name)) {
                        self.lab.excuse_exit(&name);
                    }
                    if faults.iter().any(|fault| fault.may_spoil_start(&name)) {
                        scope.spawn(move || self.lab.try_start_node(&name));
                    } else {
                        scope.spawn(move || self.lab.start_node(&name));
                    }
                }
            });
        };
        wait_until("every node serves again", || {
            revive();
            self.lab.nodes().iter().all(NodeStatus::is_ready)
        });
    }

    fn end_round(&mut self) -> Vec<Load> {
        let Some(Round { mut loads, .. }) = self.round.take() else { return Vec::new() };
        let mut failures = String::new();
        for load in &mut loads {
            let report = load.finish();
            self.watch.record(&report);
            failures += &reasons(&report);
            let verdict = load.read_back_and_judge(self.lab);
            self.service.count(&load.workload, &verdict);
            self.summary.calls += verdict.calls;
            self.summary.answered += verdict.answered;
            self.summary.attempts += verdict.attempts;
        }
        let usage = self.watch.sample(self.lab);
        let news = format!("round {} passed. {}. {usage}\n{failures}", self.rounds, self.summary);
        self.note(news.trim_end());
        loads
    }

    fn finish(mut self) -> Summary {
        let mut last = self.end_round();
        for load in &mut self.kept {
            load.read_back_and_judge(self.lab);
        }
        self.note("a power cut of every node");
        self.lab.cut_all_power(Loss::All);
        self.lab.start_all();
        for load in self.kept.iter_mut().chain(&mut last) {
            load.read_back_and_judge(self.lab);
        }
        self.lab.wait_healthy();
        self.wait_until_members_agree();
        self.check_no_loss_was_found();
        self.note(format!("answered: {}", self.service));
        assert!(self.service.reaches(self.plan.min_success), "only {}", self.service);
        self.summary.clone()
    }

    /// The load may have replaced or deleted an object before any client missed it.
    fn check_no_loss_was_found(&self) {
        for keeper in self.lab.nodes().into_iter().filter(|node| node.role == "keeper") {
            let log = fs::read(&keeper.log).expect("a log");
            let log = String::from_utf8_lossy(&log);
            let loss = log.lines().find(|line| line.contains("no copy is left"));
            assert_eq!(loss, None, "{} has found a loss", keeper.name);
        }
    }

    /// Clients read from one member of a shard at a time, so they could miss a wrong one.
    fn wait_until_members_agree(&self) {
        let checksum =
            |member: &String| self.lab.metric(member, "keelhaul_catalog_applied_checksum");
        let members = self.lab.names("catalog");
        // They are named `catalog-SHARD-MEMBER`.
        for shard in members.chunk_by(|a, b| a.split('-').nth(1) == b.split('-').nth(1)) {
            wait_until(&format!("{shard:?} have applied the same entries"), || {
                let first = checksum(&shard[0]);
                first > 0.0 && shard[1..].iter().all(|member| checksum(member) == first)
            });
        }
    }

    /// With the time as the nodes' logs give it.
    fn note(&mut self, news: impl fmt::Display) {
        let line = format!("{} {news}", humantime::format_rfc3339_millis(SystemTime::now()));
        println!("{line}");
        writeln!(self.diary, "{line}").expect("writing the diary");
    }
}

impl Drop for Suite<'_> {
    fn drop(&mut self) {
        for node in self.lab.nodes() {
            fs::copy(&node.log, self.out.join(node.name + ".log")).ok();
        }
    }
}

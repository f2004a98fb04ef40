//! A simulated machine, which runs one server or one client.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::sync::Mutex;

use keelhaul_model::level;
use keelhaul_mux::{Budget, Usage, task};
use keelhaul_node::process::until_misfit;
use keelhaul_node::{Node, Role, Shutdown};
use tokio::runtime::Builder;

use super::disk::{Device, Disk};
use super::load::{Application, Helper};
use super::network::network;
use super::servers::Server;
use super::upgrade;
use super::verdict::{Check, require};
use crate::kernel::{self, Pid};

const PORT: u16 = 7000;
/// What a gateway allocates whatever its clients do, such as its threads' buffers and the cluster map.
const PROGRAM_BYTES: u64 = 4 << 20;

static BUDGETS: Mutex<BTreeMap<Pid, (Budget, bool)>> = Mutex::new(BTreeMap::new());
static NODES: Mutex<BTreeMap<Pid, Node>> = Mutex::new(BTreeMap::new());

pub(super) struct Machine {
    pub(super) name: &'static str,
    pub(super) ip: IpAddr,
    /// `None` for a client.
    pub(super) role: Option<Role>,
    pub(super) program: RefCell<Option<Program>>,
    pub(super) disk: RefCell<Option<Disk>>,
    /// What its disk held in an earlier round.
    pub(super) old_disk: RefCell<Option<Disk>>,
    pub(super) has_bad_sectors: Cell<bool>,
    /// Any disk that it has had was given damage or bad sectors.
    pub(super) was_damaged: Cell<bool>,
    /// It was in the last failure domain to be struck, and was given an empty disk.
    pub(super) was_emptied: Cell<bool>,
    /// How many faults keep it from being started.
    pub(super) held_down: Cell<u32>,
    /// A fault of a storm is in force on it.
    pub(super) is_faulty: Cell<bool>,
    /// Its disk has failed its present process, which may therefore stop.
    pub(super) may_stop: Cell<bool>,
    /// Its program is that of the next level.
    pub(super) is_next: Cell<bool>,
    /// How many processes it has had.
    pub(super) starts: Cell<u32>,
    threads: usize,
    skew_ms: Cell<i64>,
    process: RefCell<Option<(Pid, Shutdown)>>,
}

#[derive(Clone)]
pub(super) enum Program {
    Server(Box<Server>),
    Client(Box<Application>),
    Helper(Box<Helper>),
}

impl Machine {
    pub(super) fn new(name: String, number: u8, role: Option<Role>, threads: usize) -> Self {
        Self {
            name: name.leak(),
            ip: Ipv4Addr::new(10, 0, 0, number).into(),
            role,
            program: RefCell::default(),
            disk: RefCell::default(),
            old_disk: RefCell::default(),
            has_bad_sectors: Cell::new(false),
            was_damaged: Cell::new(false),
            was_emptied: Cell::new(false),
            held_down: Cell::new(0),
            is_faulty: Cell::new(false),
            may_stop: Cell::new(false),
            is_next: Cell::new(upgrade::is_ordered()),
            starts: Cell::new(0),
            threads,
            skew_ms: Cell::new(0),
            process: RefCell::default(),
        }
    }

    pub(super) fn address(&self) -> SocketAddr {
        (self.ip, PORT).into()
    }

    pub(super) fn metrics_address(&self) -> SocketAddr {
        (self.ip, PORT + 1).into()
    }

    /// Only a storage node or a catalog member has one.
    pub(super) fn device(&self) -> Device {
        self.disk.borrow().as_ref().expect("it has a disk").device().clone()
    }

    pub(super) fn process(&self) -> Option<Pid> {
        self.process.borrow().as_ref().map(|(process, _)| *process)
    }

    /// Does what a service manager does: starts the program, unless it runs or is held down.
    pub(super) fn revive(self: &Rc<Self>) {
        let program = self.program.borrow().clone();
        let Some(program) =
            program.filter(|_| self.process().is_none() && self.held_down.get() == 0)
        else {
            return;
        };
        let (machine, stop) = (self.clone(), Shutdown::new());
        let process = kernel::spawn(self.name, {
            let stop = stop.clone();
            move || machine.run(program, stop)
        });
        self.may_stop
            .set(self.disk.borrow().as_ref().is_some_and(|disk| disk.device().is_failing()));
        self.starts.update(|starts| starts + 1);
        process.skew_clock(self.skew_ms.get());
        network().place(process, self.ip);
        network().link(self.ip).is_off = false;
        self.process.replace(Some((process, stop)));
    }

    /// The first thread of a process. It never returns.
    fn run(&self, program: Program, stop: Shutdown) {
        upgrade::begin_process(self.is_next.get());
        let mut builder = match self.threads {
            1 => Builder::new_current_thread(),
            _ => Builder::new_multi_thread(),
        };
        builder.worker_threads(self.threads).event_interval(task::EVENT_INTERVAL);
        let runtime = keelhaul_env::runtime::build(&mut builder).expect("a runtime");
        let disk = self.disk.borrow().clone();
        let result = match program {
            Program::Server(server) => runtime.block_on(async {
                tokio::select! {
                    biased;
                    result = server.run(disk, stop.clone()) => result,
                    misfit = until_misfit() => Err(misfit.into()),
                }
            }),
            Program::Helper(helper) => runtime.block_on(helper.run(self.address(), stop.clone())),
            Program::Client(application) => {
                runtime.block_on(application.run(self.address(), stop.clone()))
            }
        };
        let has_reason = if result.is_ok() { stop.is_cancelled() } else { self.may_stop.get() };
        let has_reason =
            has_reason || level::misfit().is_some() && !self.is_next.get() && upgrade::is_ordered();
        require!(has_reason, Check::StaysUp, "{} has stopped by itself: {result:?}", self.name);
        tracing::info!(?result, "exits");
        self.kill();
    }

    /// SIGKILL.
    pub(super) fn kill(&self) {
        let Some((process, _)) = self.process.take() else { return };
        network().close_all(process);
        // Dropping it could wake the tasks of a process that is no more.
        std::mem::forget((budgets().remove(&process), nodes().remove(&process)));
        super::load::end_calls_of(process);
        process.kill();
    }

    /// SIGTERM.
    pub(super) fn terminate(&self) {
        if let Some((process, stop)) = self.process.borrow().clone() {
            kernel::after(Default::default(), process, move || {
                if !process.has_ended() {
                    stop.cancel();
                }
            });
        }
    }

    /// It goes silent, and its disk forgets any part of what was not synced.
    pub(super) fn cut_power(&self) {
        network().link(self.ip).is_off = true;
        self.kill();
        self.disk.replace_with(|disk| disk.as_ref().map(Disk::after_power_cut));
    }

    /// Moves its wall clock on, or back.
    pub(super) fn skew_clock(&self, ms: i64) {
        self.skew_ms.update(|skew| skew + ms);
        self.process().inspect(|process| process.skew_clock(self.skew_ms.get()));
    }

    /// What a storage node's `/readyz` would say.
    pub(super) fn is_ready(&self) -> bool {
        self.process().is_some_and(|it| nodes().get(&it).is_some_and(|node| !node.is_catching_up()))
    }

    pub(super) fn memory(&self) -> Option<Usage> {
        Some(budgets().get(&self.process()?)?.0.usage())
    }
}

/// Has the calling process's budget checked from now on. If it `covers_heap`, as a gateway's does,
/// it is also held against the memory that the process has really allocated.
pub(super) fn watch_budget(budget: &Budget, covers_heap: bool) {
    budgets().insert(Pid::current(), (budget.clone(), covers_heap));
}

/// The calling process is a storage node that has begun to catch up.
pub(super) fn watch_readiness(node: Node) {
    nodes().insert(Pid::current(), node);
}

fn nodes() -> std::sync::MutexGuard<'static, BTreeMap<Pid, Node>> {
    NODES.try_lock().expect("no thread blocks while it has the nodes")
}

/// For each time that a thread of `process` has run.
pub(super) fn check_budget(process: Pid) {
    let watched =
        budgets().get(&process).map(|(budget, covers_heap)| (budget.usage(), *covers_heap));
    let Some((usage @ Usage { limit, overhead, granted, held, cached, .. }, covers_heap)) = watched
    else {
        return;
    };
    let used = overhead.saturating_add(granted).saturating_add(held).saturating_add(cached);
    require!(used <= limit, Check::Budget, "{} is over its budget: {usage:?}", process.name());
    let real = process.heap_bytes() + held + cached;
    let fits = !covers_heap || real <= limit + PROGRAM_BYTES;
    require!(fits, Check::Budget, "{} has allocated {real} bytes: {usage:?}", process.name());
}

fn budgets() -> std::sync::MutexGuard<'static, BTreeMap<Pid, (Budget, bool)>> {
    BUDGETS.try_lock().expect("no thread blocks while it has the budgets")
}

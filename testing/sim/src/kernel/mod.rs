//! A simulated kernel: processes, threads, clocks and random numbers, all on one real thread.
//!
//! The code under test starts threads, takes locks and reads clocks as it always does. Those end in
//! a few functions of the C library, which `calls` replaces. A thread is then a `coroutine` that runs
//! until it blocks, and takes no time. Time jumps from each event to the next, and the seed decides
//! how long a thread that has been woken waits for its turn, and so the order of all that happens.
//!
//! No lock of the simulator's own is held while a thread blocks, so none is ever contended.

#![allow(unsafe_code)]

mod calls;
mod coroutine;
mod heap;
mod real;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use self::coroutine::Coroutine;

/// What the monotonic clock shows at the start. Code may subtract from an instant.
const UPTIME: Duration = Duration::from_secs(1_000_000);
/// What a correct wall clock shows at the start: a day in 2030.
const EPOCH: Duration = Duration::from_secs(1_900_000_000);
/// A thread that reads the clock so often without blocking is waiting for it to move, and is let.
const SPINNING_READS: u32 = 50_000;
const SPIN_TIME: Duration = Duration::from_millis(1);
/// A history that takes so long is stuck in a loop, and the real kernel ends it.
const MOST_CPU_SECONDS: u64 = 300;
/// Nodes size some of their tables by this, so it must be the same on every machine.
const MOST_FILES: u64 = 1024;

static IS_SIMULATING: AtomicBool = AtomicBool::new(false);
static IS_END_OF_TIME: AtomicBool = AtomicBool::new(false);
static NOW_NS: AtomicU64 = AtomicU64::new(0);
static DIGEST: AtomicU64 = AtomicU64::new(0);
static KERNEL: LazyLock<Mutex<Kernel>> = LazyLock::new(Mutex::default);

/// A process. The number of one that has ended is not used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pid(usize);

#[derive(Clone, Copy, PartialEq, Eq)]
struct ThreadId(usize);

/// When an event is due, and a number that orders those which are due together.
type Due = (Duration, u64);

enum Event {
    Run(ThreadId),
    Call(Pid, Box<dyn FnOnce() + Send>),
}

#[derive(Default)]
struct Kernel {
    random: Random,
    /// The longest that a woken thread usually waits for its turn.
    scheduling_delay: Duration,
    events: BTreeMap<Due, Event>,
    last_event: u64,
    processes: Vec<Process>,
    threads: Vec<Thread>,
    /// The threads that wait on each futex. The hasher must not ask this kernel for a key.
    waiters: HashMap<usize, VecDeque<ThreadId>, BuildHasherDefault<DefaultHasher>>,
    running: Option<ThreadId>,
    /// That of the running thread, or the one for which an event is being handled.
    current: Pid,
    clock_reads: u32,
}

struct Random(fastrand::Rng);

impl Default for Random {
    fn default() -> Self {
        Self(fastrand::Rng::with_seed(0))
    }
}

#[derive(Default)]
struct Process {
    name: &'static str,
    skew_ms: i64,
    has_ended: bool,
    /// While it is paused, the threads whose turn has come.
    held_back: Option<Vec<ThreadId>>,
    threads: Vec<ThreadId>,
}

struct Thread {
    process: Pid,
    /// `None` while it runs, and once it has ended.
    coroutine: Option<Coroutine>,
    has_ended: bool,
    /// Its entry in the events, if it has one.
    due: Option<Due>,
    /// The futex that it waits on, until it is woken.
    futex: Option<usize>,
    joiner: Option<ThreadId>,
}

/// Runs `main` as the first process, and all that it starts, until it ends this program.
/// `after_step` is called each time that a thread has run, with its process.
pub(crate) fn run(
    seed: u64,
    scheduling_delay: Duration,
    main: impl FnOnce() + 'static,
    mut after_step: impl FnMut(Pid),
) -> ! {
    let random = Random(fastrand::Rng::with_seed(seed));
    *kernel() = Kernel { random, scheduling_delay, ..Kernel::default() };
    let limit = |most| libc::rlimit { rlim_cur: most, rlim_max: most };
    // SAFETY: these only set options.
    unsafe {
        libc::setrlimit(libc::RLIMIT_CPU, &limit(MOST_CPU_SECONDS));
        libc::setrlimit(libc::RLIMIT_NOFILE, &limit(MOST_FILES));
        // An arena for each thread would scatter the memory, and trimming would fault it in again.
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_TRIM_THRESHOLD, i32::MAX);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
    }
    IS_SIMULATING.store(true, Relaxed);
    spawn("sim", main);
    loop {
        let ((time, _), event) = kernel().events.pop_first().expect("every thread is blocked");
        NOW_NS.store(time.as_nanos() as u64, Relaxed);
        match event {
            Event::Run(thread) => step(thread).into_iter().for_each(&mut after_step),
            Event::Call(process, call) => {
                kernel().current = process;
                heap::charge_to(process);
                call();
            }
        }
    }
}

fn step(id: ThreadId) -> Option<Pid> {
    let mut coroutine = kernel().enter(id)?;
    let digest = DIGEST.load(Relaxed).rotate_left(5) ^ NOW_NS.load(Relaxed) ^ (id.0 as u64) << 48;
    DIGEST.store(digest.wrapping_mul(0x9e37_79b9_7f4a_7c15), Relaxed);
    let has_ended = coroutine.resume();
    let kernel = &mut *kernel();
    let thread = &mut kernel.threads[id.0];
    kernel.running = None;
    if has_ended || thread.has_ended {
        thread.has_ended = true;
        thread.joiner.take().into_iter().for_each(|joiner| kernel.make_ready(joiner));
    } else {
        thread.coroutine = Some(coroutine);
    }
    Some(kernel.current)
}

/// The true time since the simulation began.
pub(crate) fn now() -> Duration {
    Duration::from_nanos(NOW_NS.load(Relaxed))
}

/// A hash of the time and the thread of every step so far.
pub(crate) fn digest() -> u64 {
    DIGEST.load(Relaxed)
}

/// A random number from 0 up to 1.
pub(crate) fn fraction() -> f64 {
    kernel().random.0.f64()
}

pub(crate) fn chance(probability: f64) -> bool {
    fraction() < probability
}

pub(crate) fn pick<T: Clone>(choices: &[T]) -> T {
    choices[(fraction() * choices.len() as f64) as usize].clone()
}

/// Ends the real process. The handlers that `exit` runs would wait for simulated threads.
pub(crate) fn exit() -> ! {
    // SAFETY: it has no conditions.
    unsafe { libc::_exit(0) }
}

/// Calls `call` after `delay`, outside any thread, so it must not block. It counts as the work of
/// `process`, but happens even if that is paused or has ended.
pub(crate) fn after(delay: Duration, process: Pid, call: impl FnOnce() + Send + 'static) {
    kernel().schedule(now() + delay, Event::Call(process, Box::new(call)));
}

/// Starts a process. It lasts until it is [killed](Pid::kill), whether or not `main` has returned.
pub(crate) fn spawn(name: &'static str, main: impl FnOnce() + 'static) -> Pid {
    let kernel = &mut *kernel();
    let process = Pid(kernel.processes.len());
    kernel.processes.push(Process { name, ..Process::default() });
    kernel.add_thread(process, main);
    process
}

impl Pid {
    /// The caller's.
    pub(crate) fn current() -> Self {
        kernel().current
    }

    pub(crate) fn name(self) -> &'static str {
        kernel().processes[self.0].name
    }

    pub(crate) fn has_ended(self) -> bool {
        kernel().processes[self.0].has_ended
    }

    /// None of its threads runs again, and nothing of it is dropped. If the caller is one of them,
    /// this never returns.
    pub(crate) fn kill(self) {
        let mut kernel = kernel();
        kernel.processes[self.0].has_ended = true;
        for id in std::mem::take(&mut kernel.processes[self.0].threads) {
            kernel.stop_waiting(id);
            let thread = &mut kernel.threads[id.0];
            (thread.has_ended, thread.coroutine) = (true, None);
        }
        if kernel.current == self {
            drop(kernel);
            coroutine::suspend();
        }
    }

    pub(crate) fn pause(self) {
        kernel().processes[self.0].held_back.get_or_insert_default();
    }

    pub(crate) fn resume(self) {
        let kernel = &mut *kernel();
        for id in kernel.processes[self.0].held_back.take().unwrap_or_default() {
            kernel.make_ready(id);
        }
    }

    /// Sets its wall clock so far ahead of the true time.
    pub(crate) fn skew_clock(self, ms: i64) {
        kernel().processes[self.0].skew_ms = ms;
    }
}

impl Kernel {
    fn schedule(&mut self, time: Duration, event: Event) -> Due {
        self.last_event += 1;
        self.events.insert((time, self.last_event), event);
        (time, self.last_event)
    }

    fn add_thread(&mut self, process: Pid, body: impl FnOnce() + 'static) -> ThreadId {
        let body = || {
            register_with_parking_lot();
            body();
        };
        let (id, coroutine) = (ThreadId(self.threads.len()), Some(Coroutine::new(body)));
        let (due, futex, joiner) = (None, None, None);
        self.threads.push(Thread { process, coroutine, has_ended: false, due, futex, joiner });
        self.processes[process.0].threads.push(id);
        self.make_ready(id);
        id
    }

    fn make_ready(&mut self, id: ThreadId) {
        self.stop_waiting(id);
        // Now and then a thread is very late, so that others get far ahead of it.
        let factor = if self.random.0.u8(..) == 0 { 100.0 } else { 1.0 };
        let delay = self.scheduling_delay.mul_f64(factor * self.random.0.f64());
        self.threads[id.0].due = Some(self.schedule(now() + delay, Event::Run(id)));
    }

    fn stop_waiting(&mut self, id: ThreadId) {
        let thread = &mut self.threads[id.0];
        thread.due.take().map(|due| self.events.remove(&due));
        if let Some(waiters) = thread.futex.and_then(|address| self.waiters.get_mut(&address)) {
            waiters.retain(|waiter| *waiter != id);
        }
    }

    /// The thread's coroutine, if it may run now.
    fn enter(&mut self, id: ThreadId) -> Option<Coroutine> {
        self.threads[id.0].due = None;
        self.stop_waiting(id);
        let thread = &mut self.threads[id.0];
        if let Some(held_back) = &mut self.processes[thread.process.0].held_back {
            held_back.push(id);
            return None;
        }
        let coroutine = thread.coroutine.take()?;
        (self.running, self.current, self.clock_reads) = (Some(id), thread.process, 0);
        heap::charge_to(thread.process);
        Some(coroutine)
    }

    fn running(&self) -> ThreadId {
        self.running.expect("only a simulated thread can block")
    }
}

fn kernel() -> MutexGuard<'static, Kernel> {
    KERNEL.try_lock().expect("the kernel does not call itself")
}

fn is_simulating() -> bool {
    IS_SIMULATING.load(Relaxed)
}

/// `parking_lot` hands a lock over fairly now and then, at times that follow from the lock's address,
/// and so differ from run to run. The first such time is when a thread makes its table of waiters grow.
/// So each thread does that at once, while the clock shows a time that will never come.
fn register_with_parking_lot() {
    IS_END_OF_TIME.store(true, Relaxed);
    let mutex = parking_lot::Mutex::new(());
    parking_lot::Condvar::new().wait_for(&mut mutex.lock(), Duration::ZERO);
    IS_END_OF_TIME.store(false, Relaxed);
}

fn read_clock(is_wall_clock: bool) -> Duration {
    if IS_END_OF_TIME.load(Relaxed) {
        return EPOCH;
    }
    let (skew_ms, is_spinning) = {
        let kernel = &mut *kernel();
        kernel.clock_reads += 1;
        (kernel.processes[kernel.current.0].skew_ms, kernel.clock_reads > SPINNING_READS)
    };
    if is_spinning && coroutine::is_inside() {
        block(None, Some(now() + SPIN_TIME));
    }
    let skew = Duration::from_millis(skew_ms.unsigned_abs());
    match is_wall_clock {
        true if skew_ms < 0 => EPOCH + now() - skew,
        true => EPOCH + now() + skew,
        false => UPTIME + now(),
    }
}

fn fill_random(bytes: &mut [u8]) {
    kernel().random.0.fill(bytes);
}

fn spawn_thread(body: impl FnOnce() + 'static) -> ThreadId {
    let kernel = &mut *kernel();
    kernel.add_thread(kernel.current, body)
}

fn join(id: ThreadId) {
    while !kernel().threads[id.0].has_ended {
        let joiner = kernel().running();
        kernel().threads[id.0].joiner = Some(joiner);
        block(None, None);
    }
}

/// Suspends the running thread until `futex` is woken or `deadline` comes. Says if it was woken.
fn block(futex: Option<usize>, deadline: Option<Duration>) -> bool {
    let id = {
        let kernel = &mut *kernel();
        let id = kernel.running();
        futex.inspect(|address| kernel.waiters.entry(*address).or_default().push_back(id));
        // A timer is never early, and a thread that sleeps for no time still lets time pass.
        let time = deadline.map(|time| time.max(now()) + Duration::from_micros(1));
        let due = time.map(|time| kernel.schedule(time, Event::Run(id)));
        (kernel.threads[id.0].futex, kernel.threads[id.0].due) = (futex, due);
        id
    };
    coroutine::suspend();
    kernel().threads[id.0].futex.take().is_none()
}

/// Wakes up to `most` of the threads that wait on a futex, and returns their number.
fn wake(futex: usize, most: usize) -> usize {
    let kernel = &mut *kernel();
    let mut woken = 0;
    while woken < most
        && let Some(id) = kernel.waiters.get_mut(&futex).and_then(VecDeque::pop_front)
    {
        kernel.threads[id.0].futex = None;
        kernel.make_ready(id);
        woken += 1;
    }
    woken
}

//! Tasks that run on the thread that woke them.
//!
//! A small request passes through half a dozen tasks in a row, each of which works for a few
//! microseconds. Tokio wakes a second thread as soon as two tasks are ready, and that costs more
//! than the work which it could share. So the tasks that are spawned here are run in *slices*: one
//! tokio task runs one of them, then those that it woke, and so on, first come first served. Only
//! what is still waiting when the slice ends is shared with other threads.
//!
//! The order also makes batches. A connection's driver runs after all the tasks that were ready
//! before it, so it sends what they have queued in one write.
//!
//! A task that ends a slice and has more to do, as a busy connection's driver does, keeps its thread, and
//! the others move. Each move costs a wake-up, for which the whole connection would stand still.
//!
//! These tasks use their runtime's sockets and timers like any other, and end just after it does. One
//! that blocks holds up those behind it, since no other thread can take them during a slice.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::mem;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::runtime::{self, Handle};
use tokio::task::coop;

/// No task is started later than this in a slice that has [moved bulk](note_bulk). Longer saves wake-ups.
/// Shorter makes a small request wait less behind bulk, and behind a thread that is not polling the sockets.
const SLICE: Duration = Duration::from_micros(100);

/// The same for any other. Longer lets more small requests share a write and a core's cache. Shorter spreads a
/// burst of them over more cores, and so ends it sooner. `journal/light-slices.md` has the figures.
const LIGHT_SLICE: Duration = Duration::from_micros(300);

/// For a runtime's `event_interval`. Tokio counts a whole slice as one task, so with its default a
/// busy thread would not poll the sockets for 6 ms.
pub const EVENT_INTERVAL: u32 = 8;

/// Gives the task's output, or `None` if it panicked or its runtime ended. Dropping it cancels the
/// task.
pub type Task<T> = async_task::FallibleTask<T, Handle>;

/// A task that has been woken, with its runtime.
type Ready = async_task::Runnable<Handle>;

thread_local! {
    static SLICE_HERE: RefCell<Option<Slice>> = const { RefCell::new(None) };
    /// Whether the slice that is running has.
    static HAS_MOVED_BULK: Cell<bool> = const { Cell::new(false) };
}

/// Says that the task which is running moves bulk.
pub(crate) fn note_bulk() {
    HAS_MOVED_BULK.set(true);
}

/// Starts a task on the current runtime, and lets it run to its end.
pub fn spawn(future: impl Future<Output = ()> + Send + 'static) {
    spawn_on(Handle::current(), future).detach();
}

/// Starts a task that belongs to `runtime`.
pub fn spawn_on<T: Send + 'static>(
    runtime: Handle,
    future: impl Future<Output = T> + Send + 'static,
) -> Task<T> {
    let (ready, task) = async_task::Builder::new().metadata(runtime).spawn(|_| future, schedule);
    schedule(ready);
    task.fallible()
}

/// Calls `wake`, and then spends up to one slice on the tasks that it woke, whatever their runtime.
///
/// It is for a thread that has finished something, such as a sync, and would now go to sleep. That
/// thread then writes the replies itself, and no other is woken. The caller must hold no lock.
pub fn run_woken(wake: impl FnOnce()) {
    let left = Slice::default().during(|| {
        wake();
        run_slice(|ready| {
            let runtime = ready.metadata().clone();
            let _context = runtime.enter();
            ready.run();
        });
    });
    post_together(left);
}

/// Calls `wake`, and gives the tasks that it woke to their runtimes together, so that their replies share writes.
pub fn wake_together(wake: impl FnOnce()) {
    post_together(Slice::default().during(wake));
}

/// Calls `wake` when this thread's slice ends, or at once if it is running none. A thread that is woken then
/// finds all the work that the slice had for it, and is not woken again for each part.
pub fn after_slice(wake: impl FnOnce() + Send + 'static) {
    let mut wake = Some(wake);
    let _ = SLICE_HERE.try_with(|slice| {
        if let Some(slice) = &mut *slice.borrow_mut() {
            slice.afterwards.extend(wake.take().map(|it| Box::new(it) as _));
        }
    });
    wake.into_iter().for_each(|wake| wake());
}

fn post_together(mut tasks: VecDeque<Ready>) {
    while let Some(runtime) = tasks.front().map(|ready| ready.metadata().clone()) {
        let its_own;
        (its_own, tasks) = tasks.into_iter().partition(|it| it.metadata().id() == runtime.id());
        runtime.spawn(Batch(its_own).run());
    }
}

/// The tasks that this thread is about to run.
#[derive(Default)]
struct Slice {
    /// If set, tasks of other runtimes do not join.
    runtime: Option<runtime::Id>,
    queue: VecDeque<Ready>,
    afterwards: Vec<Box<dyn FnOnce() + Send>>,
}

impl Slice {
    fn of(queue: VecDeque<Ready>) -> Self {
        let runtime = queue.front().map(|ready| ready.metadata().id());
        Self { runtime, queue, afterwards: Vec::new() }
    }

    /// Collects the tasks that are woken during `work`, and returns those that it left.
    fn during(self, work: impl FnOnce()) -> VecDeque<Ready> {
        let outer = SLICE_HERE.replace(Some(self));
        work();
        let ended = SLICE_HERE.replace(outer).unwrap_or_default();
        ended.afterwards.into_iter().for_each(|wake| wake());
        ended.queue
    }

    fn next() -> Option<Ready> {
        SLICE_HERE.with_borrow_mut(|slice| slice.as_mut()?.queue.pop_front())
    }
}

fn run_slice(run: impl Fn(Ready)) {
    let (began, outer_has_moved) = (Instant::now(), HAS_MOVED_BULK.replace(false));
    while let Some(ready) = Slice::next() {
        // As in tokio, a panic ends only its own task.
        let _ = catch_unwind(AssertUnwindSafe(|| run(ready)));
        let length = if HAS_MOVED_BULK.get() { SLICE } else { LIGHT_SLICE };
        if began.elapsed() >= length || !coop::has_budget_remaining() {
            break;
        }
    }
    HAS_MOVED_BULK.set(outer_has_moved);
}

/// What waking a task does. The caller may hold any lock, so this neither runs nor drops a task.
fn schedule(ready: Ready) {
    let (id, mut ready) = (ready.metadata().id(), Some(ready));
    let _ = SLICE_HERE.try_with(|slice| {
        if let Some(Slice { runtime, queue, .. }) = &mut *slice.borrow_mut() {
            queue.extend(ready.take_if(|_| runtime.is_none_or(|own| own == id)));
        }
    });
    ready.into_iter().for_each(post);
}

/// Gives a task to its runtime, to begin a slice of its own. Tasks that one look at the sockets has
/// woken belong to different requests, so a small one would gain nothing by waiting behind bulk.
fn post(ready: Ready) {
    let runtime = ready.metadata().clone();
    runtime.spawn(Batch(VecDeque::from([ready])).run());
}

/// Tasks of one runtime that wait for one of its threads.
struct Batch(VecDeque<Ready>);

impl Batch {
    /// Runs slices until no task is left.
    fn run(mut self) -> impl Future<Output = ()> + Send {
        poll_fn(move |cx| {
            // Whether the last task that ran has asked to run again, and so is the last in the queue.
            let goes_on = Cell::new(false);
            let work = || run_slice(|ready| goes_on.set(ready.run()));
            self.0 = Slice::of(mem::take(&mut self.0)).during(work);
            // Tokio runs a new task next on this thread, and wakes another for one that yields.
            match self.0.pop_back_if(|_| goes_on.get()) {
                Some(busy) => post(busy),
                None => self.spawn_older_half(),
            }
            if self.0.is_empty() {
                return Poll::Ready(());
            }
            cx.waker().wake_by_ref();
            Poll::Pending
        })
    }

    fn spawn_older_half(&mut self) {
        if self.0.len() > 1 {
            let newer = self.0.split_off(self.0.len() / 2);
            tokio::spawn(Self(mem::replace(&mut self.0, newer)).run());
        }
    }
}

impl Drop for Batch {
    /// A runtime that has ended drops a batch at once, in the call that woke its first task. That
    /// caller may hold a lock which the tasks need as they end, so another thread drops them.
    fn drop(&mut self) {
        if !self.0.is_empty() {
            let slice = Slice::of(mem::take(&mut self.0));
            let discard = || slice.during(|| std::iter::from_fn(Slice::next).for_each(drop));
            let _ = std::thread::Builder::new().spawn(discard);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use tokio::runtime::{Builder, Runtime};
    use tokio::sync::oneshot;

    use super::*;

    /// Only a broken test waits for this long.
    const TIMEOUT: Duration = Duration::from_secs(30);

    fn runtime(threads: usize) -> Runtime {
        Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap()
    }

    /// Spawns `then` to run when the result is sent to, and returns once it waits for that.
    fn parked(runtime: &Runtime, then: impl FnOnce() + Send + 'static) -> oneshot::Sender<()> {
        let (wake, woken) = oneshot::channel();
        let waiting = spawn_on(runtime.handle().clone(), async {
            woken.await.unwrap();
            then();
        });
        waiting.detach();
        // On a runtime of one thread, this runs after it.
        runtime.block_on(spawn_on(runtime.handle().clone(), async {}));
        wake
    }

    #[test]
    fn a_thread_runs_what_it_has_woken_in_that_tasks_runtime() {
        let (runtime, (tell, told)) = (runtime(1), mpsc::channel());
        let report = move || tell.send((thread::current().id(), Handle::current().id())).unwrap();
        let wake = parked(&runtime, report);
        run_woken(|| wake.send(()).unwrap());
        assert_eq!(told.try_recv(), Ok((thread::current().id(), runtime.handle().id())));
    }

    #[test]
    fn what_is_left_after_a_slice_goes_back_to_its_runtime() {
        let bulk = || {
            note_bulk();
            // Not a sleep, which may well outlast the longer kind of slice too.
            let began = Instant::now();
            while began.elapsed() < SLICE {}
        };
        for slow in [bulk, || thread::sleep(LIGHT_SLICE)] {
            let (runtime, (tell, told)) = (runtime(1), mpsc::channel());
            let slow = parked(&runtime, slow);
            let next = parked(&runtime, move || tell.send(thread::current().id()).unwrap());
            run_woken(|| [slow, next].into_iter().for_each(|wake| wake.send(()).unwrap()));
            assert_ne!(told.recv_timeout(TIMEOUT).unwrap(), thread::current().id());
        }
    }

    #[test]
    fn what_is_put_off_happens_as_the_slice_ends_even_if_its_task_panics() {
        let (runtime, (tell, told)) = (runtime(1), mpsc::channel());
        let (later, at_once) = (tell.clone(), tell.clone());
        let wake = parked(&runtime, move || {
            after_slice(move || later.send("afterwards").unwrap());
            tell.send("the task").unwrap();
            panic!("on purpose");
        });
        run_woken(|| wake.send(()).unwrap());
        after_slice(move || at_once.send("with no slice").unwrap());
        assert_eq!(Vec::from_iter(told.try_iter()), ["the task", "afterwards", "with no slice"]);
    }

    #[test]
    fn p5_e_a_slice_does_not_take_the_tasks_of_another_runtime() {
        let (ours, theirs, (tell, told)) = (runtime(1), runtime(1), mpsc::channel());
        let wake = parked(&theirs, move || tell.send(Handle::current().id()).unwrap());
        // Waking is the first thing in its slice, which thus has time for more.
        parked(&ours, || wake.send(()).unwrap()).send(()).unwrap();
        assert_eq!(told.recv_timeout(TIMEOUT), Ok(theirs.handle().id()));
    }

    #[test]
    fn work_that_outlasts_a_slice_is_shared_with_another_thread() {
        let runtime = runtime(2);
        // Each of the two waits for the other, so they end only if they run at the same time.
        let meet = |tell: mpsc::Sender<()>, told: mpsc::Receiver<()>| async move {
            tell.send(()).is_ok() && told.recv_timeout(TIMEOUT).is_ok()
        };
        let met = runtime.block_on(spawn_on(runtime.handle().clone(), async move {
            let ((to_one, at_one), (to_other, at_other)) = (mpsc::channel(), mpsc::channel());
            let one = spawn_on(Handle::current(), meet(to_other, at_one));
            let other = spawn_on(Handle::current(), meet(to_one, at_other));
            thread::sleep(2 * LIGHT_SLICE);
            (one.await, other.await)
        }));
        assert_eq!(met, Some((Some(true), Some(true))));
    }

    #[tokio::test]
    async fn p5_i_a_task_that_is_always_ready_keeps_out_no_timer() {
        let _busy = spawn_on(
            Handle::current(),
            poll_fn(|cx| {
                cx.waker().wake_by_ref();
                Poll::<()>::Pending
            }),
        );
        tokio::time::sleep(Duration::from_millis(5)).await;
    }

    #[tokio::test]
    async fn a_panic_ends_only_its_own_task() {
        let broken = spawn_on(Handle::current(), async { panic!("on purpose") });
        let sound = spawn_on(Handle::current(), async { 7 });
        assert_eq!((broken.await, sound.await), (None::<()>, Some(7)));
    }

    #[test]
    fn a_task_whose_runtime_has_ended_is_dropped_but_not_by_whoever_wakes_it() {
        struct Witness(mpsc::Sender<thread::ThreadId>);
        impl Drop for Witness {
            fn drop(&mut self) {
                self.0.send(thread::current().id()).unwrap();
            }
        }

        let (runtime, (tell, told)) = (runtime(1), mpsc::channel());
        let witness = Witness(tell);
        let wake = parked(&runtime, || drop(witness));
        drop(runtime);
        wake.send(()).unwrap();
        assert_ne!(told.recv_timeout(TIMEOUT).unwrap(), thread::current().id());
    }
}

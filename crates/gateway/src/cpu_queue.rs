//! The fair queue in front of the gateway's own cores.
//!
//! When those are the limit, work piles up in the runtime's queue of tasks and in the kernel's. They
//! know nothing of tenants or priorities, and a request waits there again after every hop. So work is
//! started only as fast as keeps those queues short. The rest waits here, before it reads anything,
//! and the tenant that has lately used least goes first.
//!
//! Permits are spent, not held, so a request that waits for a client, a disk or a shard keeps nobody
//! out (P5.e). They are refilled at a rate that follows the *scheduling delay*, which is how late a
//! task that sleeps for one tick gets to run.
//!
//! That rate has a floor, since other processes can cause the delay. Where those are the cluster's own, even
//! the floor can be more than the cores do. So a *window* also bounds the small work that is under way.

use std::future::poll_fn;
use std::mem;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::join;
use keelhaul_model::{Error, Priority};
use keelhaul_queue::{FairQueue, Permit, RequestContext, Tenant, overloaded};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::under_way::{Ticket, UnderWay};

/// The time between refills. Timers are rounded up to a millisecond, so it comes to about two.
/// Longer saves wake-ups, and starts work in larger bursts.
const TICK: Duration = Duration::from_millis(1);

/// While tenants share the gateway, the rate falls if a tick takes longer than this. A lower target
/// shortens a modest tenant's waits, and leaves the cores idle for more of the time.
const SHARED_TARGET: Duration = Duration::from_millis(3);
/// A tenant that is alone has so many times that. Longer queues of tasks make larger batches, which
/// cost less, and they delay nobody else.
const ALONE_FACTOR: u32 = 4;

/// A tenant is alone when no other has been seen for this long. Shorter wins the larger batches
/// back sooner, and makes an occasional tenant wait behind them.
const ALONE_AFTER: Duration = Duration::from_secs(1);

/// In permits a millisecond, for each thread. The least is about a quarter of what a core can do, so
/// that a delay which other processes cause cannot stop the gateway.
const LEAST_RATE: f64 = 9.0;
const MOST_RATE: f64 = 1000.0;

/// For a request that gives no time of its own, as a watch does not. It is half of a client's usual timeout.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

/// The *window* shrinks while small requests usually take longer than this and twice their calm time, and ticks miss the
/// shorter target. None alone is a sign of a crowd: disks and links can be slow, and bulk or a busy host makes ticks late.
const SLOW: Duration = Duration::from_millis(20);
/// In permits for each thread. The least is 80 gets or 20 puts. More makes larger batches, which cost less, and
/// every request waits longer.
const LEAST_WINDOW: f64 = 320.0;
const MOST_WINDOW: f64 = 1e6;

/// What small work may have of a refill, and what the starts, the bulk and the flushes of transfers may. The rate rises
/// until the cores are busy, so any has them all if the others are idle, and under overload none can starve another.
const SMALL_SHARE: f64 = 2.0 / 3.0;
const TRANSFERS_SHARES: [f64; 3] = [2.0 / 3.0, 1.0 / 3.0, 1.0 / 3.0];

/// A live stream needs dozens of turns a second, and behind thousands of transfers it would get one in
/// many seconds. So its flushes have the third share, since a gateway has no background work.
const FLUSHES: Priority = Priority::Background;

/// What a step costs, in permits of about 25 microseconds of the cluster's CPU. The figures need only
/// be in proportion, since the rate adapts.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    /// Starting a request that changes nothing.
    Lookup,
    /// Starting one that will commit.
    Write,
    /// Starting either, if it is known to be a transfer.
    BeginDownload,
    BeginUpload,
    /// Reading so many blocks of a bulk transfer.
    ReadBlocks(u32),
    /// Writing so many.
    WriteBlocks(u32),
    /// Reading a few for a follower that has nearly caught up.
    ReadFlush(u32),
    /// Writing a few of a live upload.
    WriteFlush(u32),
}

impl Step {
    fn is_small(self) -> bool {
        matches!(self, Self::Lookup | Self::Write)
    }

    fn permits(self) -> (Priority, u32) {
        match self {
            Self::Lookup | Self::BeginDownload => (Priority::Small, 4),
            Self::Write | Self::BeginUpload => (Priority::Small, 16),
            Self::ReadBlocks(blocks) => (Priority::Bulk, 4 + blocks),
            Self::WriteBlocks(blocks) => (Priority::Bulk, 8 + 3 * blocks),
            Self::ReadFlush(blocks) => (FLUSHES, Self::ReadBlocks(blocks).permits().1),
            Self::WriteFlush(blocks) => (FLUSHES, Self::WriteBlocks(blocks).permits().1),
        }
    }
}

pub(crate) struct CpuQueue {
    small: FairQueue,
    /// When connections have been lost, all their transfers begin at once. Small work must not wait for those starts,
    /// nor they for the far larger steps of bulk.
    transfers: FairQueue,
    /// Whose step was the last to come, and when that last changed.
    latest: Mutex<(Option<Tenant>, Option<Instant>)>,
    under_way: Mutex<UnderWay>,
    epoch: Instant,
    /// Someone has found no permit left.
    exhausted: Notify,
}

impl CpuQueue {
    pub(crate) fn new() -> Self {
        let (latest, under_way, exhausted) = Default::default();
        Self {
            small: FairQueue::new([0]),
            transfers: FairQueue::new(TRANSFERS_SHARES.map(|_| 0)),
            latest,
            under_way,
            epoch: Instant::now(),
            exhausted,
        }
    }

    /// Returns when a request may start, or refuses it (O-75, O-76). It gives up its place in the queue once
    /// its client is `gone`. A transfer gets no ticket.
    pub(crate) async fn admit<F: Future<Output = Error>>(
        &self,
        request: &RequestContext,
        step: Step,
        gone: impl FnOnce() -> F,
    ) -> Result<Option<Ticket>, Error> {
        if !self.try_spend(request, step) {
            // Nothing has begun, and the wait holds up no other client. A refusal costs the cores a good part
            // of a request, and only brings a retry, so a client that can wait is held back by its slots.
            let longest = request.halfway().map_or(LONGEST_WAIT, |it| it - Instant::now());
            if self.queue_for(step).has_waited(&placed(request, step).0, longest) {
                return Err(overloaded("the gateway"));
            }
            Box::pin(async {
                tokio::select! {
                    biased;
                    error = gone() => Err(error),
                    () = self.wait(request, step) => Ok(()),
                }
            })
            .await?;
        }
        if request.is_expired() {
            return Err(overloaded("the gateway"));
        }
        let begin = || self.under_way.lock().begin(step.permits().1, self.now_ms());
        Ok(step.is_small().then(begin))
    }

    /// A request that was admitted has ended.
    pub(crate) fn end(&self, ticket: Ticket, is_small: bool) {
        let mut under_way = self.under_way.lock();
        under_way.end(ticket, is_small, self.now_ms());
    }

    /// Read it with the lock on `under_way`, which must not see it go back.
    fn now_ms(&self) -> u32 {
        self.epoch.elapsed().as_millis() as u32
    }

    /// Returns when a request that has begun may take a further step.
    pub(crate) async fn spend(&self, request: &RequestContext, step: Step) {
        if !self.try_spend(request, step) {
            Box::pin(self.wait(request, step)).await;
        }
    }

    /// Whether the step may be taken at once.
    pub(crate) fn try_spend(&self, request: &RequestContext, step: Step) -> bool {
        let (request, permits) = placed(request, step);
        self.note_tenant(request.tenant);
        self.queue_for(step).try_acquire(&request, permits).map(Permit::spend).is_some()
    }

    async fn wait(&self, request: &RequestContext, step: Step) {
        let (request, permits) = placed(request, step);
        // In this order, or the refill could come and go before there was a waiter to see.
        let signal = async { self.exhausted.notify_one() };
        join(self.queue_for(step).acquire(&request, permits), signal).await.0.spend();
    }

    fn queue_for(&self, step: Step) -> &FairQueue {
        if step.is_small() { &self.small } else { &self.transfers }
    }

    fn note_tenant(&self, tenant: Tenant) {
        let (latest, changed_at) = &mut *self.latest.lock();
        if latest.replace(tenant).is_some_and(|latest| latest != tenant) {
            *changed_at = Some(Instant::now());
        }
    }

    fn target(&self) -> Duration {
        let is_shared = self.latest.lock().1.is_some_and(|at| at.elapsed() < ALONE_AFTER);
        if is_shared { SHARED_TARGET } else { ALONE_FACTOR * SHARED_TARGET }
    }

    /// Refills the queue. It must be a task like any other, to feel their delay. Never returns.
    pub(crate) async fn run(self: Arc<Self>) {
        let threads = Handle::current().metrics().num_workers() as f64;
        let (mut rate, mut window, mut tick) = (MOST_RATE, MOST_WINDOW, TICK);
        loop {
            let (target, count) = (self.target(), self.under_way.lock().count(self.now_ms()));
            let under_way = f64::from(count.permits) / threads;
            let whole = threads * refill(rate, tick, target);
            // While a window that has shrunk drains, a modest client's request can still start.
            let room = ((window - under_way) * threads).max(f64::from(count.ended) / 2.0);
            let small = self.small.refill(&[room.min(SMALL_SHARE * whole) as u32]);
            let transfers = self.transfers.refill(&TRANSFERS_SHARES.map(|it| (it * whole) as u32));
            self.under_way.lock().has_backlog = small.1;
            let (spent, is_waited_for) = (small.0 + transfers.0, small.1 || transfers.1);
            // A gateway that starts next to nothing is not the cause of its delay, and need not tick.
            let is_busy = is_waited_for
                || spent as f64 >= LEAST_RATE * threads * millis(tick)
                || under_way >= LEAST_WINDOW;
            if !is_busy && rate >= MOST_RATE && window >= MOST_WINDOW {
                self.exhausted.notified().await;
                continue;
            }
            let started = Instant::now();
            sleep(TICK).await;
            one_round().await;
            tick = started.elapsed();
            rate = next_rate(rate, if is_busy { tick.div_duration_f64(target) } else { 0.0 });
            let is_crowded =
                is_busy && tick > SHARED_TARGET && count.usual > SLOW.max(2 * count.calm);
            window = next_window(window, tick, is_crowded.then_some(under_way));
        }
    }
}

/// It moves by 3% in the time of a prompt tick, either way, so a host that takes the cores away for less than half
/// of the time does not close it. It falls at once to twice what is `crowded` under way, since more has held nothing back.
fn next_window(window: f64, tick: Duration, crowded: Option<f64>) -> f64 {
    let step = 1.03_f64.powf(tick.div_duration_f64(2 * TICK).clamp(1.0, 1000.0));
    let next = crowded.map_or(window * step, |under_way| window.min(2.0 * under_way) / step);
    next.clamp(LEAST_WINDOW, MOST_WINDOW)
}

/// The permits for one thread after a `tick`. A late tick is made up for only at the least rate, or the
/// burst would make the next one late too.
fn refill(rate: f64, tick: Duration, target: Duration) -> f64 {
    (rate * millis(tick.min(target))).max(LEAST_RATE * millis(tick))
}

fn millis(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

/// `lateness` is how long a tick took, over the target. The rate falls by a tenth to a half after a
/// late tick, and rises by 3% after any other. So about one tick in five comes to be late.
fn next_rate(rate: f64, lateness: f64) -> f64 {
    let factor = if lateness > 1.0 { 1.0 - 0.1 * lateness.min(5.0) } else { 1.03 };
    (rate * factor).clamp(LEAST_RATE, MOST_RATE)
}

fn placed(request: &RequestContext, step: Step) -> (RequestContext, u32) {
    let (priority, permits) = step.permits();
    (RequestContext { priority, ..*request }, permits)
}

/// Goes to the back of the runtime's queue. Tokio's `yield_now` would also wait for a look at the
/// sockets, which a busy thread takes only every few dozen tasks.
async fn one_round() {
    let mut has_left = false;
    poll_fn(|context| {
        if mem::replace(&mut has_left, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::FutureExt;
    use keelhaul_model::ErrorKind;
    use tokio::sync::{mpsc, oneshot};
    use tokio::task::JoinSet;
    use tokio::time::{advance, timeout};

    use super::*;

    fn running() -> Arc<CpuQueue> {
        let cpu = Arc::new(CpuQueue::new());
        tokio::spawn(cpu.clone().run());
        cpu
    }

    fn request(tenant: &str) -> RequestContext {
        RequestContext { tenant: Tenant::named(tenant), ..RequestContext::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn p5_i_a_request_does_not_wait_behind_a_flood_of_another_tenants() {
        let (cpu, mut flood) = (running(), JoinSet::new());
        cpu.admit(&request("modest"), Step::Lookup, pending).await.unwrap();
        for _ in 0..40_000 {
            let cpu = cpu.clone();
            flood.spawn(async move {
                cpu.admit(&request("greedy"), Step::Write, pending).await.map(drop).unwrap()
            });
        }
        sleep(10 * TICK).await;
        let started = Instant::now();
        cpu.admit(&request("modest"), Step::Lookup, pending).await.unwrap();
        assert!(started.elapsed() <= SHARED_TARGET);
        flood.join_all().await;
        assert!(started.elapsed() > 50 * SHARED_TARGET, "the flood was not held back");
    }

    #[tokio::test(start_paused = true)]
    async fn l_a_a_flush_does_not_wait_behind_its_own_tenants_bulk() {
        let (cpu, mut flood) = (running(), JoinSet::new());
        for _ in 0..1000 {
            let cpu = cpu.clone();
            flood.spawn(async move { cpu.spend(&request("farm"), Step::WriteBlocks(64)).await });
        }
        sleep(10 * TICK).await;
        let started = Instant::now();
        for step in [Step::WriteFlush(2), Step::ReadFlush(2)] {
            cpu.spend(&request("farm"), step).await;
        }
        assert!(started.elapsed() <= SHARED_TARGET);
        flood.join_all().await;
        assert!(started.elapsed() > 50 * SHARED_TARGET, "the flood was not held back");
    }

    /// The cores get through so many permits a millisecond, and a tick waits for all that came before.
    #[test]
    fn the_rate_keeps_the_cores_busy_and_their_queue_short() {
        for capacity in [10.0, 40.0, 200.0] {
            let (mut rate, mut tick_ms, mut done, mut elapsed_ms) = (MOST_RATE, 2.0_f64, 0.0, 0.0);
            for number in 0..2000 {
                let started = refill(rate, Duration::from_secs_f64(tick_ms / 1e3), SHARED_TARGET);
                tick_ms = (started / capacity).max(2.0);
                rate = next_rate(rate, tick_ms / millis(SHARED_TARGET));
                (done, elapsed_ms) = (done + started, elapsed_ms + tick_ms);
                assert!(number < 200 || tick_ms < 6.0, "a tick took {tick_ms} ms");
            }
            assert!(done / elapsed_ms > 0.85 * capacity, "{} of {capacity}", done / elapsed_ms);
        }
    }

    /// Every tick is late, and the cores end a put in 20 ms, which is a tenth of the least rate.
    #[tokio::test(start_paused = true)]
    async fn p6_d_cores_that_do_less_than_the_least_rate_are_given_no_more_than_they_do() {
        let (cpu, (started, mut under_way)) = (running(), mpsc::unbounded_channel());
        for _ in 0..1000 {
            let (cpu, started) = (cpu.clone(), started.clone());
            tokio::spawn(async move {
                while let Ok(it) = cpu.admit(&request("greedy"), Step::Write, pending).await {
                    let (end, ended) = oneshot::channel::<()>();
                    started.send(end).unwrap();
                    _ = ended.await;
                    cpu.end(it.unwrap(), true);
                }
            });
        }
        let mut counts = Vec::new();
        for _ in 0..1000 {
            advance(Duration::from_millis(20)).await;
            for _ in 0..30 {
                tokio::task::yield_now().await;
            }
            // The pile that began before the rate had fallen is soon done.
            (0..1 + under_way.len() / 100).for_each(|_| drop(under_way.try_recv()));
            counts.push(under_way.len());
        }
        assert!(counts[800..].iter().all(|it| (5..30).contains(it)), "{counts:?}");
    }

    /// Every tick is late, and a request takes 100 ms however many are under way.
    #[tokio::test(start_paused = true)]
    async fn p6_a_busy_host_and_a_long_path_do_not_close_the_window() {
        let (cpu, mut calls) = (running(), JoinSet::new());
        for step in 0..2050 {
            // The least window has room for 20 of these.
            for _ in 0..if step == 2000 { 200 } else { 1 } {
                let (cpu, began) = (cpu.clone(), Instant::now());
                calls.spawn(async move {
                    let ticket = cpu.admit(&request("farm"), Step::Write, pending).await.unwrap();
                    let waited = began.elapsed();
                    sleep(Duration::from_millis(100)).await;
                    cpu.end(ticket.unwrap(), true);
                    waited
                });
            }
            advance(Duration::from_millis(15)).await;
            for _ in 0..30 {
                tokio::task::yield_now().await;
            }
        }
        let longest = calls.join_all().await.into_iter().max().unwrap();
        assert!(longest < Duration::from_millis(700), "{longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn p6_a_small_request_does_not_wait_for_transfers_that_begin() {
        let (cpu, mut storm) = (running(), JoinSet::new());
        for step in [Step::BeginUpload, Step::BeginDownload].repeat(20_000) {
            let cpu = cpu.clone();
            storm.spawn(async move { cpu.admit(&request("farm"), step, pending).await.map(drop) });
        }
        sleep(10 * TICK).await;
        for _ in 0..10 {
            let admitted = cpu.admit(&request("farm"), Step::Write, pending).now_or_never();
            assert!(admitted.is_some_and(|it| it.is_ok()));
        }
        let started = Instant::now();
        storm.join_all().await;
        assert!(started.elapsed() > 50 * SHARED_TARGET, "the storm was not held back");
    }

    #[tokio::test(start_paused = true)]
    async fn p6_d_o_76_a_client_is_refused_once_it_has_waited_for_half_of_its_time() {
        let (cpu, second) = (CpuQueue::new(), Duration::from_secs(1));
        let admit = async |seconds| {
            let deadline = (seconds > 0).then(|| Instant::now() + seconds * second);
            let request = RequestContext { deadline, ..request("greedy") };
            cpu.admit(&request, Step::Lookup, pending).await.err().map(|it| it.kind)
        };
        let mut first = Box::pin(admit(30));
        assert!(timeout(10 * second, &mut first).await.is_err());
        assert_eq!(
            [0, 30, 20].map(|it| admit(it).now_or_never()),
            [None, None, Some(Some(ErrorKind::Busy))]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_whose_client_has_gone_leaves_the_queue() {
        let gone = || async { Error::from(ErrorKind::Cancelled) };
        let admitted = CpuQueue::new().admit(&request("any"), Step::Write, gone).await;
        assert_eq!(admitted.err().map(|it| it.kind), Some(ErrorKind::Cancelled));
    }

    #[tokio::test]
    async fn p6_d_a_request_whose_time_has_run_out_is_not_begun() {
        let request = RequestContext { deadline: Some(Instant::now()), ..request("late") };
        assert!(running().admit(&request, Step::Lookup, pending).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn the_target_is_low_only_while_tenants_share_the_gateway() {
        let cpu = CpuQueue::new();
        let target_after = |tenant| {
            cpu.note_tenant(Tenant::named(tenant));
            cpu.target()
        };
        assert_eq!(
            ["one", "one", "other"].map(target_after),
            [ALONE_FACTOR * SHARED_TARGET, ALONE_FACTOR * SHARED_TARGET, SHARED_TARGET]
        );
        advance(ALONE_AFTER / 2).await;
        assert_eq!(target_after("other"), SHARED_TARGET);
        advance(ALONE_AFTER / 2).await;
        assert_eq!(target_after("other"), ALONE_FACTOR * SHARED_TARGET);
    }
}

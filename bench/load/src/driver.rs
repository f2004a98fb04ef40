//! A driver is one class on one connection: its streams, and what makes them start operations.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;
use rand_distr::Exp1;
use tokio::runtime::Handle;
use tokio::time::{sleep_until, timeout_at};
use tokio_util::task::TaskTracker;

use crate::content::OpId;
use crate::failure::Failure;
use crate::flow::Flow;
use crate::live::{Broadcast, Channels, Viewer};
use crate::meter::{Meter, Offer};
use crate::operation::Operation;
use crate::report::ClassReport;
use crate::rng::SplitMix;
use crate::session::Session;
use crate::store::Connection;
use crate::timeline::Timeline;
use crate::timers::POLL;
use crate::workload::{Class, MAX_STREAMS, Op};

/// Slow streams in a closed loop start over this much time. Shorter makes them move in step, as
/// real ones do not; longer needs a longer warm-up.
const SPREAD: Duration = Duration::from_secs(5);

/// What the drivers of a class share.
pub(crate) struct Traffic {
    session: Arc<Session>,
    class: Class,
    /// Where the class is in its file.
    position: usize,
    timeline: Timeline,
    window: Range<Instant>,
    meter: Meter,
    /// How many streams the class has in this process.
    streams: u64,
    /// For picking keys in sequence.
    turn: AtomicU64,
    runtime: Handle,
    pub tasks: TaskTracker,
}

impl Traffic {
    pub(crate) fn new(
        session: &Arc<Session>,
        position: usize,
        timeline: Timeline,
        runtime: &Handle,
    ) -> Self {
        let class = session.workload.classes[position].clone();
        let connections = session.clients_picked(class.on_clients).flat_map(|c| &c.connections);
        Self {
            session: session.clone(),
            position,
            timeline,
            window: timeline.window(&class),
            meter: Meter::new(timeline, class.is_slow()),
            streams: connections.count() as u64 * u64::from(class.streams),
            turn: AtomicU64::new(0),
            runtime: runtime.clone(),
            tasks: TaskTracker::new(),
            class,
        }
    }

    pub(crate) fn drivers(self: &Arc<Self>) -> impl Iterator<Item = Driver> {
        let workload = &self.session.workload;
        let first_slot: u32 = workload.classes[..self.position].iter().map(|c| c.streams).sum();
        let clients = self.session.clients_picked(self.class.on_clients);
        clients.flat_map(|client| &client.connections).map(move |connection| {
            let number = connection.client * workload.connections_per_client + connection.place;
            Driver {
                traffic: self.clone(),
                connection: connection.clone(),
                first_stream: number * MAX_STREAMS + first_slot,
            }
        })
    }

    pub(crate) fn report(&self) -> (String, ClassReport) {
        let Class { name, rate, pace, op, .. } = &self.class;
        let offer = match (rate, pace) {
            (Some(_), _) => Offer::Arrivals,
            (None, Some(pace)) if op.has_body() => Offer::Paced {
                bytes_per_second: self.streams as f64 * pace.0 as f64,
                time: self.window.end - self.window.start.max(self.timeline.zero),
            },
            _ => Offer::Unlimited,
        };
        (name.clone(), ClassReport { position: self.position, ..self.meter.report(offer) })
    }
}

pub(crate) struct Driver {
    traffic: Arc<Traffic>,
    connection: Connection,
    /// Every stream of a workload has a number, whichever part or classes are run.
    first_stream: u32,
}

impl Driver {
    /// Each stream of a live class is a channel.
    pub(crate) fn add_channels(&self, channels: &mut Channels) {
        let class = &self.traffic.class;
        for stream in (0..class.streams).filter(|_| class.live.is_some()) {
            channels.add(self.first_stream + stream, class.set, self.connection.gateway());
        }
    }

    /// The channel for a stream of this driver, if its class follows.
    fn join_channel(&self) -> Option<Viewer> {
        let Traffic { session, class, .. } = &*self.traffic;
        let channels = session.channels.get().filter(|_| class.op == Op::Follow)?;
        channels.join(class.set, &self.connection.gateway())
    }

    /// Starts a closed loop. An open loop is returned, and needs to be told of its arrivals.
    pub(crate) fn start(self) -> Option<(Arc<OpenLoop>, Arrivals)> {
        let traffic = self.traffic.clone();
        let Some(rate) = traffic.class.rate else {
            let driver = Arc::new(self);
            for stream in 0..traffic.class.streams {
                let stream = driver.clone().closed_loop(stream, driver.join_channel());
                traffic.tasks.spawn_on(stream, &traffic.runtime);
            }
            return None;
        };
        let Range { start: last, end } = traffic.window;
        let arrivals = Arrivals { rng: self.rng().named("arrivals"), rate, last, end };
        let idle_streams = traffic.class.streams;
        let queue = Queue { idle_streams, waiting: 0, started: 0, arrivals: arrivals.clone() };
        Some((Arc::new(OpenLoop { driver: self, queue: Mutex::new(queue) }), arrivals))
    }

    async fn closed_loop(self: Arc<Self>, stream: u32, mut viewer: Option<Viewer>) {
        let Traffic { class, window, meter, .. } = &*self.traffic;
        let mut start = window.start;
        if class.is_slow() {
            let phase: f64 = self.rng().named("start").random();
            start += SPREAD.mul_f64((f64::from(stream) + phase) / f64::from(class.streams));
        }
        sleep_until(start.min(window.end).into()).await;
        for sequence in 0.. {
            let broadcast = match &mut viewer {
                // Boxed, so that other streams carry no room for it.
                Some(it) => Box::pin(timeout_at(window.end.into(), it.next())).await.ok().flatten(),
                None => None,
            };
            let now = Instant::now();
            if now >= window.end {
                return;
            }
            let reached_store = match self.plan(stream, sequence, now, broadcast) {
                Some(operation) => !matches!(operation.perform().await, Err(Failure::Error { .. })),
                None => {
                    meter.skipped(now);
                    false
                }
            };
            if !reached_store {
                // Keeps a closed loop from spinning when its operations end without reaching the
                // store.
                tokio::time::sleep(POLL / 10).await;
            }
        }
    }

    /// Decides what an operation does. A read is skipped if nothing is saved yet.
    fn plan(
        &self,
        stream: u32,
        sequence: u32,
        intended: Instant,
        broadcast: Option<Arc<Broadcast>>,
    ) -> Option<Operation<'_>> {
        let Traffic { session, class, timeline, window, meter, streams, turn, .. } = &*self.traffic;
        let id = OpId::new(session.run, self.first_stream + stream, sequence);
        let rng = &mut SplitMix::new(session.workload.seed).fork(id.serial);
        let set = &session.sets[class.set];
        let key = match class.op {
            Op::Put => set.pick_to_write(id, rng, turn),
            Op::Follow => set.named(&broadcast.as_ref()?.name)?,
            _ => set.pick_to_read(session.run, rng, turn)?,
        };
        // No range of an empty object is valid, so it is read whole.
        let range = class.range.filter(|_| class.op == Op::Range && key.size > 0).map(|range| {
            let length = range.0.min(key.size);
            let start = rng.random_range(0..=key.size - length);
            start..start + length
        });
        let length = range.as_ref().map_or(key.size, |range| range.end - range.start);
        let resend = class.resend.filter(|resend| rng.random_bool(resend.chance));
        let flow = match class.op.has_body() {
            true => Flow::draw(class, *streams, window.end.into(), length, rng),
            false => Flow::free(0),
        };
        if let Some(channels) = session.channels.get().filter(|_| class.live.is_some()) {
            let begun = Broadcast { name: key.name.clone(), write: id, flushes: flow.flushes() };
            channels.announce(self.first_stream + stream, begun);
        }
        Some(Operation {
            session,
            connection: &self.connection,
            class: &class.name,
            meter: Some(meter),
            id,
            intended,
            end: timeline.end,
            op: class.op,
            key,
            range,
            flow,
            live: class.live.is_some(),
            broadcast,
            unknown_length: class.unknown_length,
            conditional: class.conditional.is_some_and(|it| rng.random_bool(it.chance)),
            wait: class.wait.map_or(Duration::ZERO, |wait| wait.0),
            after: None,
            resend: resend.map(|resend| resend.after.map_or(Duration::ZERO, |after| after.0)),
        })
    }

    fn rng(&self) -> SplitMix {
        SplitMix::new(self.traffic.session.workload.seed)
            .named("lane")
            .fork(self.first_stream.into())
    }
}

/// The times of a Poisson process. A clone gives the same ones.
#[derive(Clone)]
pub(crate) struct Arrivals {
    rng: SplitMix,
    rate: f64,
    last: Instant,
    end: Instant,
}

impl Iterator for Arrivals {
    type Item = Instant;

    fn next(&mut self) -> Option<Instant> {
        let gap = Duration::try_from_secs_f64(self.rng.sample::<f64, _>(Exp1) / self.rate);
        self.last += gap.unwrap_or(Duration::MAX).min(self.end - self.last);
        (self.last < self.end).then_some(self.last)
    }
}

/// A driver whose operations arrive whether or not the earlier ones are done.
pub(crate) struct OpenLoop {
    driver: Driver,
    queue: Mutex<Queue>,
}

/// Arrivals that wait are only counted. Their times are drawn a second time as they start, so an
/// overloaded store costs the load generator no memory.
struct Queue {
    idle_streams: u32,
    waiting: u64,
    started: u32,
    arrivals: Arrivals,
}

impl Queue {
    fn pop(&mut self) -> Option<(u32, Instant)> {
        self.waiting = self.waiting.checked_sub(1)?;
        self.started = self.started.wrapping_add(1);
        Some((self.started, self.arrivals.next()?))
    }
}

impl OpenLoop {
    /// The next arrival is due.
    pub(crate) fn arrive(self: &Arc<Self>) {
        let mut queue = self.queue.lock();
        queue.waiting += 1;
        if queue.idle_streams > 0
            && let Some(first) = queue.pop()
        {
            queue.idle_streams -= 1;
            drop(queue);
            let Traffic { tasks, runtime, .. } = &*self.driver.traffic;
            tasks.spawn_on(self.clone().stream(first), runtime);
        }
    }

    /// Serves one arrival, and then any that are waiting.
    async fn stream(self: Arc<Self>, first: (u32, Instant)) {
        let meter = &self.driver.traffic.meter;
        meter.started(first.1);
        let mut next = Some(first);
        while let Some((sequence, intended)) = next {
            match self.driver.plan(0, sequence, intended, None) {
                None => meter.skipped(intended),
                // An object that is rightly not there has no bytes to deliver.
                Some(operation) if operation.perform().await == Err(Failure::NotFound) => {}
                Some(operation) => meter.offered(intended, operation.flow.intended_bytes()),
            }
            let mut queue = self.queue.lock();
            next = queue.pop();
            queue.idle_streams += u32::from(next.is_none());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrivals_keep_their_rate_and_are_as_bursty_as_chance() {
        let start = Instant::now();
        let end = start + Duration::from_secs(1_000);
        let mut counts = [0.0f64; 1_000];
        for arrival in (Arrivals { rng: SplitMix::new(1), rate: 50.0, last: start, end }) {
            counts[(arrival - start).as_secs() as usize] += 1.0;
        }
        let mean = counts.iter().sum::<f64>() / 1e3;
        let variance = counts.iter().map(|count| (count - mean).powi(2)).sum::<f64>() / 1e3;
        assert!((mean - 50.0).abs() < 1.0 && (variance - 50.0).abs() < 8.0, "{mean} {variance}");
    }
}

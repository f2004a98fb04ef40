//! Which storage nodes a request is waiting for, and how long each node has been taking.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Replicas;
use crate::health::clock_ms;

/// A node that has been asked nothing for this long has no latency to show.
const STALE_AFTER_MS: u64 = 30_000;

tokio::task_local! {
    /// Calls start deep inside readers and writers, which have no other use for this.
    static CURRENT: Waits;
}

/// The calls to storage nodes that one request has outstanding. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Waits(Arc<Mutex<Vec<(Instant, u32)>>>);

impl Waits {
    /// Runs `work`, and notes here the calls that it makes.
    pub fn record<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// When the oldest call began, and the id of its node.
    pub fn oldest(&self) -> Option<(Instant, u32)> {
        self.0.lock().iter().min().copied()
    }
}

/// The running request goes on without this node's answers, although its calls may stay open.
pub(crate) fn excuse(node: u32) {
    let _ = CURRENT.try_with(|waits| waits.0.lock().retain(|(_, called)| *called != node));
}

/// A moving average of how long a node's calls take. A race only loses a sample.
#[derive(Default)]
pub(crate) struct Latency {
    micros: AtomicU32,
    updated_ms: AtomicU64,
}

impl Latency {
    /// Times a call to this node until the result is dropped. A call that is given up counts with
    /// the time that it had taken by then, or a node that never answers would look idle.
    pub(crate) fn time(&self, node: u32) -> Timer<'_> {
        let call = (Instant::now(), node);
        let waits = CURRENT.try_with(Waits::clone).ok();
        waits.iter().for_each(|waits| waits.0.lock().push(call));
        Timer { latency: self, call, waits }
    }

    fn add(&self, took: Duration) {
        let sample = u32::try_from(took.as_micros()).unwrap_or(u32::MAX);
        let average = self.micros.load(Relaxed);
        self.micros.store(average - average / 8 + sample / 8, Relaxed);
        self.updated_ms.store(clock_ms(), Relaxed);
    }

    fn recent(&self) -> Option<Duration> {
        let micros = self.micros.load(Relaxed);
        let is_fresh = clock_ms().saturating_sub(self.updated_ms.load(Relaxed)) < STALE_AFTER_MS;
        (micros > 0 && is_fresh).then(|| Duration::from_micros(micros.into()))
    }
}

pub(crate) struct Timer<'a> {
    latency: &'a Latency,
    call: (Instant, u32),
    waits: Option<Waits>,
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        self.latency.add(self.call.0.elapsed());
        if let Some(mut calls) = self.waits.as_ref().map(|waits| waits.0.lock())
            && let Some(index) = calls.iter().position(|call| *call == self.call)
        {
            calls.swap_remove(index);
        }
    }
}

impl Replicas {
    /// How long the node with this id has lately taken over a read, and over a write.
    pub fn latencies(&self, node: u32) -> [Option<Duration>; 2] {
        let Ok(node) = self.topology().node(node) else { return [None; 2] };
        [node.read_latency.recent(), node.write_latency.recent()]
    }
}

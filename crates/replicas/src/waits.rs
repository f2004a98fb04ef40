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

/// The calls to storage nodes that one request has outstanding. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Waits(Arc<Mutex<Vec<(Instant, u32)>>>);

impl Waits {
    /// When the oldest call began, and the id of its node.
    pub fn oldest(&self) -> Option<(Instant, u32)> {
        self.0.lock().iter().min().copied()
    }

    /// Shows that the request waits for a node, until the result is dropped.
    pub(crate) fn call(&self, node: u32) -> Call<'_> {
        let call = (Instant::now(), node);
        self.0.lock().push(call);
        Call(self, call)
    }

    /// The request goes on without this node's answers, although its calls may stay open.
    pub(crate) fn excuse(&self, node: u32) {
        self.0.lock().retain(|(_, called)| *called != node);
    }
}

pub(crate) struct Call<'a>(&'a Waits, (Instant, u32));

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut calls = self.0.0.lock();
        if let Some(index) = calls.iter().position(|call| *call == self.1) {
            calls.swap_remove(index);
        }
    }
}

/// A moving average of how long one kind of call to a node takes. A race only loses a sample.
#[derive(Default)]
pub(crate) struct Latency {
    micros: AtomicU32,
    updated_ms: AtomicU64,
}

impl Latency {
    /// Times a call until the result is dropped. One that is given up counts with the time that it
    /// had taken by then, or a node that never answers would look idle.
    pub(crate) fn time(self: &Arc<Self>) -> Timer {
        Timer(self.clone(), Instant::now())
    }

    pub(crate) fn recent(&self) -> Option<Duration> {
        let micros = self.micros.load(Relaxed);
        let is_fresh = clock_ms().saturating_sub(self.updated_ms.load(Relaxed)) < STALE_AFTER_MS;
        (micros > 0 && is_fresh).then(|| Duration::from_micros(micros.into()))
    }
}

pub(crate) struct Timer(Arc<Latency>, Instant);

impl Drop for Timer {
    fn drop(&mut self) {
        let Self(latency, started) = self;
        let sample = u32::try_from(started.elapsed().as_micros()).unwrap_or(u32::MAX);
        let average = Some(latency.micros.load(Relaxed)).filter(|it| *it > 0).unwrap_or(sample);
        latency.micros.store(average - average / 8 + sample / 8, Relaxed);
        latency.updated_ms.store(clock_ms(), Relaxed);
    }
}

impl Replicas {
    /// How long the node with this id has lately taken over a read, and over a seal. Appends
    /// do not wait for the disk, so they would only hide a slow one.
    pub fn latencies(&self, node: u32) -> [Option<Duration>; 2] {
        let Ok(node) = self.topology().node(node) else { return [None; 2] };
        [node.read_latency.recent(), node.seal_latency.recent()]
    }
}

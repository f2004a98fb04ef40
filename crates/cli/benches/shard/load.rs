//! Offers a shard one kind of operation from many gateways' clients, and measures the waits.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use keelhaul_catalog::Catalog;
use keelhaul_model::object::List;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::harness::{BUCKET, put};

/// How many operations are under way flat out, and at most when a rate is offered.
const FLAT_OUT: u32 = 1024;
const MOST_UNDER_WAY: u32 = 200_000;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum Operation {
    /// Put one of the objects that the shard was filled with
    Overwrite,
    /// Put a name that has never been used
    New,
    /// Put the same name every time
    OneName,
    /// Get one of the objects
    Get,
    /// List 100 objects, from one of them on
    List,
}

pub(crate) fn name(number: u64) -> String {
    format!("jobs/{:07}/1080p/segment-{:05}.ts", number / 1000, number % 1000)
}

/// One operation, offered until it is stopped.
pub(crate) struct Load {
    operation: Operation,
    gateways: Vec<Catalog>,
    objects: u64,
    began: Instant,
    is_stopped: AtomicBool,
    under_way: Arc<Semaphore>,
    waits_us: Mutex<Histogram<u64>>,
    failures: AtomicU64,
}

/// What a load saw.
pub(crate) struct Outcome {
    pub(crate) waits_us: Histogram<u64>,
    pub(crate) failures: u64,
    pub(crate) took: Duration,
}

impl Load {
    /// With no `rate`, it runs flat out.
    pub(crate) fn start(
        operation: Operation,
        rate: Option<f64>,
        gateways: &[Catalog],
        objects: u64,
    ) -> Arc<Self> {
        let load = Arc::new(Self {
            operation,
            gateways: gateways.to_vec(),
            objects,
            began: Instant::now(),
            is_stopped: AtomicBool::default(),
            under_way: Arc::new(Semaphore::new(MOST_UNDER_WAY as usize)),
            waits_us: Mutex::new(Histogram::new(3).unwrap()),
            failures: AtomicU64::default(),
        });
        match rate {
            Some(rate) => {
                let (load, runtime) = (load.clone(), Handle::current());
                std::thread::spawn(move || load.offer(rate, &runtime));
            }
            None => (0..FLAT_OUT).for_each(|_| drop(tokio::spawn(load.clone().repeat()))),
        }
        load
    }

    pub(crate) async fn stop(&self) -> Outcome {
        self.is_stopped.store(true, Relaxed);
        drop(self.under_way.acquire_many(MOST_UNDER_WAY).await);
        let (waits_us, failures) = (self.waits_us.lock().clone(), self.failures.load(Relaxed));
        Outcome { waits_us, failures, took: self.began.elapsed() }
    }

    /// Arrivals are Poisson, and each wait is counted from its intended start. A thread sleeps
    /// between them, since tokio's timers would add up to a millisecond to every wait.
    fn offer(self: Arc<Self>, rate: f64, runtime: &Handle) {
        let mut due = Instant::now();
        while !self.is_stopped.load(Relaxed) {
            due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let (load, permit) = (self.clone(), self.under_way.clone().try_acquire_owned());
            match permit {
                Ok(permit) => drop(runtime.spawn(async move {
                    load.perform(due).await;
                    drop(permit);
                })),
                Err(_) if self.is_stopped.load(Relaxed) => {}
                Err(_) => _ = self.failures.fetch_add(1, Relaxed),
            }
        }
    }

    async fn repeat(self: Arc<Self>) {
        let _permit = self.under_way.acquire().await;
        while !self.is_stopped.load(Relaxed) {
            self.perform(Instant::now()).await;
        }
    }

    async fn perform(&self, intended: Instant) {
        let gateway = &self.gateways[rand::random_range(0..self.gateways.len())];
        let name = name(rand::random_range(0..self.objects));
        let is_right = match self.operation {
            Operation::Overwrite => put(gateway, &name).await.is_ok_and(|it| it.version > 1),
            Operation::New => {
                let name = format!("{name}.{:016x}", rand::random::<u64>());
                put(gateway, &name).await.is_ok()
            }
            Operation::OneName => put(gateway, "state").await.is_ok(),
            Operation::Get => {
                gateway.objects().get(BUCKET, &name).await.is_ok_and(|it| it.is_some())
            }
            Operation::List => {
                let (bucket, start_after) = (BUCKET.name.into(), name.clone());
                let request = List { bucket, start_after, limit: 100, ..List::default() };
                let page = gateway.objects().list(BUCKET.tenant, &request).await;
                page.is_ok_and(|page| page.entries.iter().all(|entry| entry.name > name))
            }
        };
        self.failures.fetch_add(u64::from(!is_right), Relaxed);
        self.waits_us.lock().record(intended.elapsed().as_micros() as u64).unwrap();
    }
}

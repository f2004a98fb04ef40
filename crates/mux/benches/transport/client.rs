//! The client's side of each measurement. Each returns a row of figures.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use keelhaul_mux::Budget;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::stacks::{Client, Stack, Transfer};
use crate::system;

const MIB: u64 = 1 << 20;
const ENDLESS: u64 = 1 << 50;
const WARM_UP: Duration = Duration::from_secs(1);
const MEASURED: Duration = Duration::from_secs(2);

pub(crate) struct Target<'a> {
    pub(crate) stack: Stack,
    pub(crate) address: &'a str,
    pub(crate) keys: &'a str,
    /// The server's process id.
    pub(crate) server: &'a str,
}

impl Target<'_> {
    async fn connect(&self, budget: &Budget) -> Result<Client> {
        Client::connect(self.stack, self.address, self.keys, budget).await
    }
}

pub(crate) async fn run(target: &Target<'_>, test: &[&str]) -> Result<Vec<f64>> {
    let budget = Budget::new(1024 * MIB);
    match *test {
        ["cost", streams] => cost(target, target.connect(&budget).await?, streams.parse()?).await,
        ["latency", size] => latency(target.connect(&budget).await?, size.parse()?).await,
        ["stall", way, end] => stall(target, stalling(way, end)).await,
        ["memory", way, end] => memory(target, stalling(way, end)).await,
        _ => bail!("unknown test"),
    }
}

/// An endless transfer that `end`, the reader or the writer, stops after a fast start.
fn stalling(way: &str, end: &str) -> impl Fn(u64) -> Transfer + use<> {
    let (is_upload, reader_stops) = (way == "upload", end == "reader");
    move |after| match reader_stops {
        true => Transfer { is_upload, read_limit: after, ..Transfer::download(ENDLESS) },
        false => Transfer { is_upload, send_limit: after, ..Transfer::download(ENDLESS) },
    }
}

/// Transfers that run until this is dropped.
#[derive(Default)]
struct Load {
    tasks: JoinSet<Result<()>>,
    moved: Arc<AtomicU64>,
}

impl Load {
    fn add(&mut self, client: &Client, transfer: Transfer, count: usize) {
        for _ in 0..count {
            let (client, moved) = (client.clone(), self.moved.clone());
            self.tasks.spawn(async move { client.transfer(transfer, &moved).await });
        }
    }

    /// Gigabytes moved, and seconds taken, while `work` runs.
    async fn during(&mut self, work: impl Future<Output = Result<()>>) -> Result<(f64, f64)> {
        let (before, start) = (self.moved.load(Relaxed), Instant::now());
        work.await?;
        ensure!(self.tasks.try_join_next().is_none(), "an endless transfer ended");
        Ok(((self.moved.load(Relaxed) - before) as f64 / 1e9, start.elapsed().as_secs_f64()))
    }

    async fn measure(&mut self, time: Duration) -> Result<(f64, f64)> {
        self.during(async {
            sleep(time).await;
            Ok(())
        })
        .await
    }

    async fn until_stalled(&mut self) -> Result<()> {
        while self.measure(Duration::from_millis(500)).await?.0 > 0.0 {}
        sleep(MEASURED).await;
        Ok(())
    }
}

/// GB/s, and CPU seconds for each GB at the sender and the receiver.
async fn cost(target: &Target<'_>, client: Client, streams: usize) -> Result<Vec<f64>> {
    let mut load = Load::default();
    load.add(&client, Transfer::download(ENDLESS), streams);
    sleep(WARM_UP).await;
    let cpu = || anyhow::Ok([system::cpu_seconds(target.server)?, system::cpu_seconds("self")?]);
    let before = cpu()?;
    let (gigabytes, seconds) = load.measure(MEASURED).await?;
    let after = cpu()?;
    let [sender, receiver] = [0, 1].map(|end| (after[end] - before[end]) / gigabytes);
    Ok(vec![gigabytes / seconds, sender, receiver, sender + receiver])
}

/// The median and p99, in milliseconds, of small downloads beside 127 large ones, and the
/// percentage of a 1 Gbit/s link that the large ones fill.
async fn latency(client: Client, size: u64) -> Result<Vec<f64>> {
    /// What is left of the link after Ethernet, IP and TCP headers, in GB/s.
    const CEILING: f64 = 0.125 * 1448.0 / 1514.0;

    let mut load = Load::default();
    load.add(&client, Transfer::download(ENDLESS), 127);
    sleep(2 * WARM_UP).await;
    let (mut waits, moved) = (Vec::new(), load.moved.clone());
    let probe = async {
        let start = Instant::now();
        while start.elapsed() < 3 * MEASURED {
            let asked = Instant::now();
            client.clone().transfer(Transfer::download(size), &moved).await?;
            waits.push(asked.elapsed().as_secs_f64() * 1e3);
            sleep(Duration::from_millis(2)).await;
        }
        Ok(())
    };
    let (gigabytes, seconds) = load.during(probe).await?;
    waits.sort_by(f64::total_cmp);
    let percentile = |percent: usize| waits[waits.len() * percent / 100];
    Ok(vec![percentile(50), percentile(99), 100.0 * gigabytes / seconds / CEILING])
}

/// One stream's GB/s on a connection of its own, then beside 127 that ran fast and stopped, and the
/// percentage kept. The two are timed in short turns, because a machine's speed drifts.
async fn stall(target: &Target<'_>, stalling: impl Fn(u64) -> Transfer) -> Result<Vec<f64>> {
    const TURN: Duration = Duration::from_millis(150);

    let empty = target.connect(&Budget::new(1024 * MIB)).await?;
    let crowded = target.connect(&Budget::new(1024 * MIB)).await?;
    // One after another, so that each has the connection to itself and its window grows fully.
    let mut stalled = Load::default();
    for count in 1..=127 {
        stalled.add(&crowded, stalling(16 * MIB), 1);
        while stalled.moved.load(Relaxed) < count * 16 * MIB {
            sleep(Duration::from_millis(1)).await;
        }
    }
    let mut speeds = [0.0; 2];
    for turn in 0..32 {
        let mut load = Load::default();
        load.add([&empty, &crowded][turn % 2], stalling(ENDLESS), 1);
        sleep(TURN / 3).await;
        let (gigabytes, seconds) = load.measure(TURN).await?;
        speeds[turn % 2] += gigabytes / seconds / 16.0;
    }
    Ok(vec![speeds[0], speeds[1], 100.0 * speeds[1] / speeds[0]])
}

/// The server's resident and socket memory in MiB: idle, and at its most while 7,680 streams on 60
/// connections start and stall.
async fn memory(target: &Target<'_>, stalling: impl Fn(u64) -> Transfer) -> Result<Vec<f64>> {
    let port = target.address.rsplit(':').next().unwrap_or_default().to_owned();
    let server = target.server.to_owned();
    let used = move || anyhow::Ok(system::peak_resident(&server)? + system::socket_bytes(&port)?);
    let idle = used()?;

    let (budget, mut load) = (Budget::new(4096 * MIB), Load::default());
    let mut clients = Vec::new();
    for _ in 0..60 {
        clients.push(target.connect(&budget).await?);
    }
    clients.iter().for_each(|client| load.add(client, stalling(MIB / 2), 128));
    let mut most = 0;
    let watch = async {
        loop {
            most = most.max(tokio::task::spawn_blocking(used.clone()).await??);
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        result = load.until_stalled() => result?,
        error = watch => return error,
    }
    Ok([idle, most].map(|bytes| bytes as f64 / MIB as f64).into())
}

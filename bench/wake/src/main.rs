//! The client of `python3 -m bench.compare drill waiting`.
//!
//! It parks many gets, and keeps them parked while it times how soon a commit reaches one more
//! waiting get, and a watcher. Before each phase it prints a line and reads one, so that its caller
//! can measure the servers in between.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_client::{BucketOptions, Client, Config, GetOptions, PutOptions, WatchFrom};
use tokio::task::JoinSet;

const BUCKET: &str = "wake";
const BODY: Bytes = Bytes::from_static(&[7; 4096]);
const WAIT: Duration = Duration::from_secs(600);
/// Long enough for a request to be parked, and for every thread on its way to go to sleep.
const SETTLE: Duration = Duration::from_millis(3);
const STREAMS_PER_CONNECTION: usize = 125;

#[derive(Parser)]
struct Args {
    /// The cluster's client.toml
    #[arg(long)]
    config: PathBuf,
    /// How many gets stay parked
    #[arg(long, default_value_t = 10_000)]
    parked: usize,
    /// How often each time is taken
    #[arg(long, default_value_t = 2000)]
    samples: usize,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Args { config, parked, samples } = Args::parse();
    let config = Config::load(config)?;
    let connect = |connections| Client::new(Config { connections, ..config.clone() });
    let connections = parked.div_ceil(STREAMS_PER_CONNECTION);
    let crowd = connect(connections.max(1))?;
    let (writer, reader) = (connect(2)?, connect(2)?);
    writer.create_bucket_with(BUCKET, BucketOptions { feed: true, ..Default::default() }).await?;
    crowd.ready().await?;
    checkpoint("connected").await?;

    let park = |number: usize| {
        read(crowd.on_connection(number % connections), format!("parked/{number}"), WAIT)
    };
    // A connection that has any stream open is pinged. That cost is not the streams'.
    let mut gets: JoinSet<_> = (0..connections).map(park).collect();
    checkpoint("one on each connection").await?;
    (connections..parked).for_each(|number| _ = gets.spawn(park(number)));
    checkpoint("parked").await?;

    let mut figures = time_wakes(&writer, &reader, samples).await?;
    ensure!(gets.try_join_next().is_none(), "a get has stopped waiting");
    let began = Instant::now();
    let puts = stream::iter(0..parked).map(|number| write(&writer, format!("parked/{number}")));
    puts.buffer_unordered(64).try_for_each(async |_| Ok(())).await?;
    gets.join_all().await.into_iter().try_for_each(|got| got.map(drop))?;
    figures.push(format!("all_woken_s={:.3}", began.elapsed().as_secs_f64()));
    println!("{}", figures.join(" "));
    Ok(())
}

/// A client cannot see a commit. It comes before the put's answer by less than a head takes, since
/// a head goes to the shard and back and the answer only comes back. So `*_at_most` adds that.
async fn time_wakes(writer: &Client, reader: &Client, samples: usize) -> Result<Vec<String>> {
    let mut watch = reader.watch(BUCKET, "watched/", WatchFrom::Now).await?;
    let [mut gets, mut heads, mut waiters, mut watchers] = [const { Vec::new() }; 4];
    for number in 0..samples {
        let name = format!("wanted/{number}");
        let waiter = tokio::spawn(read(reader.clone(), name.clone(), WAIT));
        tokio::time::sleep(SETTLE).await;
        let answered = write(writer, name.clone()).await?;
        waiters.push(waiter.await??.saturating_duration_since(answered));

        tokio::time::sleep(SETTLE).await;
        let began = Instant::now();
        gets.push(tokio::spawn(read(reader.clone(), name.clone(), Duration::ZERO)).await?? - began);
        tokio::time::sleep(SETTLE).await;
        let began = Instant::now();
        writer.head(BUCKET, &name, None).await?;
        heads.push(began.elapsed());

        let watcher = tokio::spawn(async { (watch.next().await, Instant::now(), watch) });
        tokio::time::sleep(SETTLE).await;
        let name = format!("watched/{number}");
        let answered = write(writer, name.clone()).await?;
        let (change, told);
        (change, told, watch) = watcher.await?;
        ensure!(change?.name == name, "the feed gave another change than {name}");
        watchers.push(told.saturating_duration_since(answered));
    }

    let ms = |times: &mut Vec<Duration>, percent: usize| {
        times.sort_unstable();
        times.get(times.len() * percent / 100).map_or(0.0, |time| time.as_secs_f64() * 1e3)
    };
    let (get_ms, head_ms) = (ms(&mut gets, 99), ms(&mut heads, 50));
    let mut figures = vec![format!("head_p50_ms={head_ms}")];
    for (what, mut times) in [("get", gets), ("waiter", waiters), ("watcher", watchers)] {
        let (p50, p99) = (ms(&mut times, 50), ms(&mut times, 99));
        figures.push(format!("{what}_p50_ms={p50} {what}_p99_ms={p99}"));
        if what != "get" {
            figures.push(format!("{what}_over_get_at_most={}", (p99 + head_ms) / get_ms));
        }
    }
    Ok(figures)
}

/// Says when it had every byte.
async fn read(client: Client, name: String, wait: Duration) -> Result<Instant> {
    let options = GetOptions { wait, ..GetOptions::default() };
    ensure!(client.get(BUCKET, &name, options).await?.bytes().await? == BODY, "{name} is wrong");
    Ok(Instant::now())
}

/// Says when it was answered.
async fn write(client: &Client, name: String) -> Result<Instant> {
    client.put(BUCKET, &name, BODY, PutOptions::default()).await?;
    Ok(Instant::now())
}

async fn checkpoint(name: &str) -> Result<()> {
    println!("{name}");
    tokio::task::spawn_blocking(|| std::io::stdin().read_line(&mut String::new())).await??;
    Ok(())
}

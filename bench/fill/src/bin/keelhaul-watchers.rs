//! Watches many folders of a bucket from one process, until its standard input ends. `bench/fill/growth.py` uses it.

use std::io::Read;
use std::path::PathBuf;

use clap::Parser;
use keelhaul_client::{Client, Config, WatchFrom};

/// A connection has 128 streams.
const WATCHERS_PER_CONNECTION: usize = 50;

#[derive(Parser)]
struct Args {
    /// The cluster's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// It must keep a feed
    #[arg(long, value_name = "NAME")]
    bucket: String,
    /// Watch the folders `idle/0/` and so on
    #[arg(long, value_name = "N")]
    count: usize,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Args { config, bucket, count } = Args::parse();
    let connections = count.div_ceil(WATCHERS_PER_CONNECTION).max(1);
    let client = Client::new(Config { connections, ..Config::load(config)? })?;
    let mut watchers = tokio::task::JoinSet::new();
    for number in 0..count {
        let mut watch = client.watch(&bucket, &format!("idle/{number}/"), WatchFrom::Now).await?;
        watchers.spawn(async move { watch.next().await });
    }
    println!("watching");
    std::io::stdin().read_to_end(&mut Vec::new())?;
    let ended = watchers.try_join_next();
    anyhow::ensure!(ended.is_none(), "a watcher was not idle: {ended:?}");
    Ok(())
}

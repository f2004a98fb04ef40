//! `keelhaul recover`, and nodes of other versions and generations, on real processes.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod archive;
mod interrupted;
mod local;
mod machines;
mod overwrites;
mod restores;
mod stores;
mod versions;

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};

use futures::StreamExt;
use keelhaul_client::ErrorKind;
use keelhaul_lab::farm::{Farm, connect};
use keelhaul_lab::{Cluster, Job, StartJob, random_bytes};

fn recover(cluster: &Cluster, dir: &Path, options: &[&str]) -> Command {
    let mut command = cluster.command();
    command.arg("recover").arg(dir).args(options).stdin(Stdio::null());
    command
}

/// All that a command which must fail has printed.
fn refusal(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(1), "{said}");
    said
}

/// Runs `command` until it reports a step with these `words`.
fn run_until(command: &mut Command, words: &str) -> Job {
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).job();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map_while(Result::ok);
    assert!(
        lines.by_ref().inspect(|line| eprintln!("{line}")).any(|line| line.contains(words)),
        "no {words:?}"
    );
    std::thread::spawn(|| lines.for_each(|line| eprintln!("{line}")));
    child
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

fn members(cluster: &Cluster, shard: u32) -> Vec<String> {
    let mut names = cluster.names("catalog");
    names.retain(|name| name.starts_with(&format!("catalog-{shard}-")));
    names
}

/// Keeps a copy of the folders of a shard's members, and gives what stops every node and puts them back.
fn snapshot(cluster: &Cluster, shard: u32) -> impl Fn(&Cluster) + use<> {
    let names = members(cluster, shard);
    names.iter().for_each(|name| cluster.kill(name));
    names.iter().for_each(|name| copy(&cluster.node(name).data_dir, &cluster.dir().join(name)));
    cluster.start_all();
    move |cluster| {
        cluster.kill_all();
        for name in &names {
            cluster.wipe(name);
            copy(&cluster.dir().join(name), &cluster.node(name).data_dir);
        }
    }
}

async fn save(farm: &Farm, numbers: Range<u64>, size: usize) {
    let put = async |n: u64| _ = farm.put(&n.to_string(), &random_bytes(n, size)).await;
    futures::stream::iter(numbers).for_each_concurrent(16, put).await;
}

/// How many of those are there, through a new client. Each must be whole, or not found.
async fn count(farm: &mut Farm, numbers: Range<u64>, size: usize) -> usize {
    farm.client = connect(&farm.cluster, |_| {}).0;
    let is_there = async |n: u64| match farm.read(&n.to_string()).await {
        Ok(body) if body == random_bytes(n, size) => 1,
        Err(ErrorKind::NotFound) => 0,
        other => panic!("object {n}: {:?}", other.map(|body| body.len())),
    };
    futures::stream::iter(numbers)
        .map(is_there)
        .buffer_unordered(16)
        .fold(0, async |a, b| a + b)
        .await
}

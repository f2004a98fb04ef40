//! Runs the cases of each benchmark in turn, several times over, and prints a table.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};

use crate::stacks::Stack::{self, H2Fast, H2Prompt, Keelhaul, KeelhaulIo, KeelhaulRustls, Tls};
use crate::system::Link;

const MIB: u64 = 1 << 20;

/// A stack, the server's budget in MiB, and the client's test.
type Case = (Stack, u64, &'static str);

pub(crate) fn cost() -> Result<()> {
    let cases = [
        (Tls, 1024, "cost 1"),
        (H2Fast, 1024, "cost 1"),
        (H2Fast, 1024, "cost 128"),
        (H2Prompt, 1024, "cost 128"),
        (Keelhaul, 1024, "cost 1"),
        (Keelhaul, 1024, "cost 128"),
        (KeelhaulIo, 1024, "cost 128"),
        (KeelhaulRustls, 1024, "cost 128"),
    ];
    table("GB/s | sender CPU s/GB | receiver | both", &cases, 5, None)
}

/// The first row of [`cost`] alone, from which `make bench` works out the least a byte can cost.
pub(crate) fn bare_tls() -> Result<()> {
    table("GB/s | sender CPU s/GB | receiver | both", &[(Tls, 1024, "cost 1")], 3, None)
}

pub(crate) fn latency() -> Result<()> {
    let cases = [
        (H2Prompt, 1024, "latency 2000"),
        (Keelhaul, 1024, "latency 2000"),
        (H2Prompt, 1024, "latency 98304"),
        (Keelhaul, 1024, "latency 98304"),
    ];
    table("p50 ms | p99 ms | link used, %", &cases, 3, Some(&Link::new()?))
}

pub(crate) fn stall() -> Result<()> {
    let cases = [
        (Keelhaul, 1024, "stall upload reader"),
        (Keelhaul, 1024, "stall upload writer"),
        (Keelhaul, 1024, "stall download reader"),
        (Keelhaul, 1024, "stall download writer"),
    ];
    table("alone, GB/s | beside 127 | kept, %", &cases, 3, None)
}

pub(crate) fn memory() -> Result<()> {
    let tests = ["memory upload reader", "memory upload writer", "memory download reader"];
    let cases = [256, 32].map(|budget| tests.map(|test| (KeelhaulIo, budget, test)));
    table("idle, MiB | most", cases.as_flattened(), 3, None)
}

/// Each cell is a median and a range.
fn table(columns: &str, cases: &[Case], rounds: usize, link: Option<&Link>) -> Result<()> {
    let rounds = env::var("ROUNDS").map_or(Ok(rounds), |text| text.parse())?;
    let keys = tempfile::tempdir()?;
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let certificate = rcgen::CertificateParams::new(["bench".to_owned()])?.self_signed(&key)?;
    fs::write(keys.path().join("cert"), certificate.pem())?;
    fs::write(keys.path().join("key"), key.serialize_pem())?;
    let keys = keys.path().to_str().context("a path that is not UTF-8")?;

    let mut results = vec![Vec::new(); cases.len()];
    for _ in 0..rounds {
        for (case, rows) in cases.iter().zip(&mut results) {
            rows.push(run(*case, keys, link).with_context(|| format!("{case:?}"))?);
        }
    }
    println!("\n| stack, budget, test | {columns} |");
    for ((stack, budget, test), rows) in cases.iter().zip(results) {
        print!("| {stack:?}, {budget}, {test} |");
        for column in 0..rows[0].len() {
            let mut cells: Vec<_> = rows.iter().map(|row| row[column]).collect();
            cells.sort_by(f64::total_cmp);
            let digits = if cells[0] < 10.0 { 2 } else { 0 };
            let [median, least, most] = [rounds / 2, 0, rounds - 1].map(|place| cells[place]);
            print!(" {median:.digits$} [{least:.digits$}-{most:.digits$}] |");
        }
        println!();
    }
    Ok(())
}

fn run((stack, budget, test): Case, keys: &str, link: Option<&Link>) -> Result<Vec<f64>> {
    let (stack, budget) = (format!("{stack:?}"), (budget * MIB).to_string());
    let listen = format!("{}:0", if link.is_some() { Link::SERVER } else { "127.0.0.1" });
    let mut server = end(0, test, link)?.args(["serve", &stack, &listen, keys, &budget]).spawn()?;
    let output = (|| {
        let mut address = String::new();
        BufReader::new(server.stdout.take().context("no pipe")?).read_line(&mut address)?;
        let mut client = end(1, test, link)?;
        client.args(["client", &stack, address.trim(), keys, &server.id().to_string()]);
        anyhow::Ok(client.args(test.split(' ')).stderr(Stdio::inherit()).output()?)
    })();
    server.kill()?;
    server.wait()?;
    let output = output?;
    ensure!(output.status.success(), "the client failed");
    Ok(String::from_utf8(output.stdout)?
        .split_whitespace()
        .map(str::parse)
        .collect::<Result<_, _>>()?)
}

/// This program again, on a core of its own.
fn end(side: usize, test: &str, link: Option<&Link>) -> Result<Command> {
    let core = thread::available_parallelism()?.get().saturating_sub(1 + side);
    let mut command = Command::new("taskset");
    command.args(["--cpu-list", &core.to_string()]);
    if let Some(link) = link {
        command.args(["ip", "netns", "exec", &link.ends[side]]);
    }
    command.arg(env::current_exe()?).stdout(Stdio::piped());
    if !test.starts_with("memory") {
        // Keeps freed buffers in the process, which alone can double h2's speed.
        for name in ["MALLOC_TRIM_THRESHOLD_", "MALLOC_MMAP_THRESHOLD_"] {
            command.env(name, (32 * MIB).to_string());
        }
    }
    Ok(command)
}

//! A relay with Keelhaul's hops, encryption, checksums, coding, writes and syncs, and nothing else:
//! no protocol, no catalog and no sharing. Its CPU time is the floor that benchmarks compare with.
//!
//! It prints `mb_s`, the client's bytes a second, and `cpu_s_gb`, the servers' CPU time for them.

mod lane;
mod link;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use clap::{Parser, ValueEnum};
use keelhaul_model::chunk::Scheme;
use rustix::fs::OFlags;
use rustix::thread::{CpuSet, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

use self::lane::{OBJECT_BYTES, Role, Stored};

#[derive(Parser)]
struct Options {
    work: Work,
    /// How many transfers run at once
    #[arg(long, default_value_t = 1)]
    lanes: usize,
    /// How much they move in all
    #[arg(long, default_value_t = 2048)]
    mib: usize,
    /// A folder on the disk to use
    #[arg(long, default_value = "/var/tmp")]
    scratch: PathBuf,
    /// The cores for gateways and storage nodes [default: all]
    #[arg(long, value_delimiter = ',')]
    server_cores: Vec<usize>,
    /// The cores for clients [default: all]
    #[arg(long, value_delimiter = ',')]
    client_cores: Vec<usize>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Work {
    /// Downloads from the page cache
    Get,
    /// Downloads, read directly from the disk
    GetFromDisk,
    /// Uploads, kept as three copies
    PutCopies,
    /// Uploads, coded as 4+2
    PutCoded,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let (lanes, folder) = (options.lanes.max(1), &options.scratch);
    let objects = (options.mib << 20).div_ceil(OBJECT_BYTES * lanes);
    let stored = match options.work {
        Work::Get => Some(Stored::create(folder, OFlags::empty())?),
        Work::GetFromDisk => Some(Stored::create(folder, OFlags::DIRECT)?),
        Work::PutCopies | Work::PutCoded => None,
    };
    let mut roles = Vec::new();
    for _ in 0..lanes {
        roles.extend(match (&stored, options.work) {
            (Some(stored), _) => lane::get(stored, objects)?,
            (None, Work::PutCoded) => lane::put(Scheme::Rs4Plus2, objects, folder)?,
            (None, _) => lane::put(Scheme::Copies, objects, folder)?,
        });
    }

    let started = Instant::now();
    let server_time = thread::scope(|scope| {
        let threads: Vec<_> =
            roles.into_iter().map(|role| scope.spawn(|| run(role, &options))).collect();
        let times = threads.into_iter().map(|it| it.join().map_err(|_| anyhow!("it panicked"))?);
        times.sum::<Result<Duration>>()
    })?;
    let gigabytes = (lanes * objects * OBJECT_BYTES) as f64 / 1e9;
    let speed = 1e3 * gigabytes / started.elapsed().as_secs_f64();
    println!("mb_s={speed:.0} cpu_s_gb={:.3}", server_time.as_secs_f64() / gigabytes);
    Ok(())
}

/// Does `role`'s work on its cores. Returns the thread's CPU time, if it is a server's.
fn run(role: Role, options: &Options) -> Result<Duration> {
    let cores = if role.is_server { &options.server_cores } else { &options.client_cores };
    if !cores.is_empty() {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set)?;
    }
    (role.work)()?;
    let time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime))?;
    Ok(if role.is_server { time } else { Duration::ZERO })
}

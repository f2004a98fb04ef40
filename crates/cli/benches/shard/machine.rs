//! What is measured from outside the members: their CPU time and memory, and the disk's own speed.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// User and system time of a process, or zero once it has gone.
pub(crate) fn cpu_time(pid: u32) -> Duration {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let fields = stat.rsplit(") ").next().unwrap().split(' ');
    let ticks: u32 = fields.skip(11).take(2).map(|field| field.parse::<u32>().unwrap()).sum();
    Duration::from_secs(1) * ticks / rustix::param::clock_ticks_per_second() as u32
}

/// The most that a process has had resident, in MiB.
pub(crate) fn peak_memory_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

/// Takes the files under `folder` out of the page cache.
pub(crate) fn evict(folder: &Path) {
    for entry in walkdir::WalkDir::new(folder).into_iter().flatten() {
        if let Ok(file) = File::open(entry.path()) {
            file.sync_data().unwrap();
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
    }
}

/// The p99 of reading 8 KiB that are not in the page cache, from the table files under `folder`.
pub(crate) fn cold_read_p99(folder: &Path) -> Duration {
    evict(folder);
    let entries = walkdir::WalkDir::new(folder).into_iter().flatten();
    let tables = entries.filter(|entry| entry.path().extension().is_some_and(|it| it == "sst"));
    let files: Vec<_> = tables.filter_map(|entry| File::open(entry.path()).ok()).collect();
    let read = |file: &File| {
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random).unwrap();
        let offset = rand::random_range(0..file.metadata().unwrap().len());
        std::thread::sleep(Duration::from_micros(500));
        let began = Instant::now();
        file.read_at(&mut [0; 8192], offset).unwrap();
        began.elapsed()
    };
    p99(files.iter().cycle().take(2000).map(read).collect())
}

/// Overwrites and syncs one page a hundred times a second, to show how the disk itself is doing.
pub(crate) struct SyncProbe(Arc<AtomicBool>, JoinHandle<Vec<Duration>>);

impl SyncProbe {
    pub(crate) fn start() -> Self {
        let (file, is_stopped) = (tempfile::tempfile().unwrap(), Arc::new(AtomicBool::new(false)));
        let stop = is_stopped.clone();
        let sync = move || {
            std::thread::sleep(Duration::from_millis(10));
            let began = Instant::now();
            file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data()).unwrap();
            (!is_stopped.load(Relaxed)).then(|| began.elapsed())
        };
        Self(stop, std::thread::spawn(|| std::iter::from_fn(sync).collect()))
    }

    pub(crate) fn p99(self) -> Duration {
        self.0.store(true, Relaxed);
        p99(self.1.join().unwrap())
    }
}

fn p99(mut times: Vec<Duration>) -> Duration {
    times.sort_unstable();
    times.get(times.len() * 99 / 100).copied().unwrap_or_default()
}

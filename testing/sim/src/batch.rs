//! Runs many seeds side by side.

use std::ops::Range;
use std::sync::Mutex;

/// Calls `run` with each seed, on so many threads, and gives each result to `collect`.
pub fn for_each_seed<T>(
    seeds: Range<u64>,
    threads: usize,
    run: impl Fn(u64) -> T + Sync,
    collect: impl FnMut(u64, T) + Send,
) {
    let (seeds, collect) = (Mutex::new(seeds), Mutex::new(collect));
    let next = || seeds.lock().expect("taking a seed cannot panic").next();
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let result = run(seed);
                    collect.lock().expect("another thread has panicked")(seed, result);
                }
            });
        }
    });
}

/// For the environment of a cluster's history. The C library's allocator then keeps more of what is freed at hand,
/// and uses huge pages. Each saves about a sixth of the time, and neither changes the history.
pub const TUNABLES: (&str, &str) =
    ("GLIBC_TUNABLES", "glibc.malloc.tcache_count=2000:glibc.malloc.hugetlb=1");

//! jemalloc, tuned so that memory which the budget has freed also leaves the resident set.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// - Free pages go back to the kernel within a second, and a background thread sees to that even
///   when the process has gone idle.
/// - Eight arenas, not four for each core: each keeps free pages of its own.
/// - No transparent huge pages, which would let one live buffer pin 2 MiB.
/// - No random offsets, with which a block of 16 KiB would touch 20.
///
/// The environment variable `_RJEM_MALLOC_CONF` overrides these.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "jemalloc declares this symbol weak, as a pointer to a C string")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &b"dirty_decay_ms:1000,muzzy_decay_ms:0,\
    background_thread:true,max_background_threads:1,narenas:8,thp:never,cache_oblivious:false\0"[0];

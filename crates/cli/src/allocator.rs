//! jemalloc, tuned so that memory which the budget has freed also leaves the resident set.

use std::ffi::{c_char, c_int, c_void};
use std::ptr::null_mut;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// - Free pages go back to the kernel within a second, and [a thread](start_purging) sees to that
///   even when the process has gone idle.
/// - Eight arenas, not four for each core: each keeps free pages of its own.
/// - No transparent huge pages, which would let one live buffer pin 2 MiB.
/// - No random offsets, with which a block of 16 KiB would touch 20.
///
/// The environment variable `_RJEM_MALLOC_CONF` overrides these.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "jemalloc declares this symbol weak, as a pointer to a C string")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &b"dirty_decay_ms:1000,muzzy_decay_ms:0,\
    max_background_threads:1,narenas:8,thp:never,cache_oblivious:false\0"[0];

/// RocksDB uses the C library's allocator. By default that keeps freed buffers, and keeps them apart
/// for each thread, so that a catalog member's resident set creeps far above what it uses.
#[allow(unsafe_code, reason = "the C library has no other interface for this")]
pub(crate) fn tune_c_library() {
    #[cfg(target_env = "gnu")]
    for (setting, value) in [(libc::M_MMAP_THRESHOLD, 128 << 10), (libc::M_ARENA_MAX, 2)] {
        // SAFETY: it takes only numbers, and no other thread has been started.
        unsafe { libc::mallopt(setting, value) };
    }
}

/// Starts jemalloc's background thread. If the options asked for it, one failure to start it would
/// fail the process's first allocation.
#[allow(unsafe_code, reason = "jemalloc has only a C interface for this")]
pub(crate) fn start_purging() {
    unsafe extern "C" {
        #[link_name = "_rjem_mallctl"]
        fn mallctl(
            name: *const c_char,
            old: *mut c_void,
            old_size: *mut usize,
            new: *const bool,
            new_size: usize,
        ) -> c_int;
    }
    // SAFETY: that setting is a `bool`, and its old value is not asked for.
    let set = |is_on: bool| unsafe {
        mallctl(c"background_thread".as_ptr(), null_mut(), null_mut(), &is_on, size_of::<bool>())
    };
    let attempt = || match set(true) {
        // After a failure it counts as on, and would not be started again.
        libc::EFAULT => {
            set(false);
            libc::EAGAIN
        }
        code => code,
    };
    if crate::threads::persist(attempt) != 0 {
        tracing::warn!("cannot start the thread that gives free memory back to the system");
    }
}

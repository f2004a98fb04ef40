//! Tries again to start a thread that the system has refused.
//!
//! The runtime, RocksDB and raft-engine each start threads, and each gives up at the first error.
//! All of them call `pthread_create`, so this program has its own, in front of the C library's.

#![allow(unsafe_code, reason = "only a C function can stand between those libraries and libc")]

use std::ffi::{c_int, c_void};
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use keelhaul_admin::note;
use libc::{EAGAIN, ENOMEM, pthread_attr_t, pthread_t};

type Start = extern "C" fn(*mut c_void) -> *mut c_void;
type Create =
    unsafe extern "C" fn(*mut pthread_t, *const pthread_attr_t, Start, *mut c_void) -> c_int;

/// Together the pauses come to two seconds. Longer would outlast more shortages, but the caller may
/// be a thread that others wait for.
const ATTEMPTS: u32 = 12;
const FIRST_PAUSE: Duration = Duration::from_millis(1);

const GIVING_UP: &str = "keelhaul: stopping, since the system keeps refusing to start a thread; \
                         see this process's limits on tasks and memory\n";

/// The last thread was refused for good. Until one starts, no caller is kept waiting again.
static IS_EXHAUSTED: AtomicBool = AtomicBool::new(false);

/// # Safety
///
/// As for the C library's function.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    thread: *mut pthread_t,
    attributes: *const pthread_attr_t,
    start: Start,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: the name is a C string. What it finds is null, or the function of that type.
    let create: Option<Create> =
        unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr())) };
    let Some(create) = create else { return libc::ENOSYS };
    // SAFETY: the caller's promise. A call that fails has made no use of its arguments.
    let attempt = || unsafe { create(thread, attributes, start, argument) };
    let code = if IS_EXHAUSTED.load(SeqCst) { attempt() } else { persist(attempt) };
    let is_refused = is_shortage(code);
    if !IS_EXHAUSTED.swap(is_refused, SeqCst) && is_refused {
        tracing::error!("the system keeps refusing to start a thread");
        // The caller gets the error, since a pool that has threads can do without another.
        stop_at_next_crash();
    }
    code
}

/// For a command that has failed. Whatever its own error says, this may well be the cause.
pub(crate) fn explain_failure() {
    if IS_EXHAUSTED.load(SeqCst) {
        note!("{}", GIVING_UP.trim_end());
    }
}

/// Repeats `attempt`, which starts a thread and gives an error's number or 0, while that may help.
pub(crate) fn persist(attempt: impl Fn() -> c_int) -> c_int {
    let mut code = attempt();
    for number in 0..ATTEMPTS - 1 {
        if !is_shortage(code) {
            break;
        }
        std::thread::sleep(FIRST_PAUSE * (1 << number));
        code = attempt();
    }
    code
}

fn is_shortage(code: c_int) -> bool {
    matches!(code, EAGAIN | ENOMEM)
}

/// A caller that cannot do without its thread panics, or if it is C++, aborts. A panic would end only
/// one task, and neither says what an operator can do.
fn stop_at_next_crash() {
    static IS_SET: Once = Once::new();
    extern "C" fn stop_if_exhausted(_signal: c_int) {
        if IS_EXHAUSTED.load(SeqCst) {
            // SAFETY: the pointer and the length are a constant's, and a handler may make both calls.
            unsafe {
                libc::write(libc::STDERR_FILENO, GIVING_UP.as_ptr().cast(), GIVING_UP.len());
                libc::_exit(1);
            }
        }
    }
    // The hook cannot be changed by a thread that is unwinding.
    if std::thread::panicking() {
        return;
    }
    IS_SET.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            stop_if_exhausted(0);
            usual(panic);
        }));
        let handler: extern "C" fn(c_int) = stop_if_exhausted;
        // SAFETY: the handler does only what a handler may. If it returns, the abort goes on.
        unsafe { libc::signal(libc::SIGABRT, handler as libc::sighandler_t) };
    });
}

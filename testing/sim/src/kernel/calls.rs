//! The functions of the C library that this program defines itself, so that the linker binds all
//! Rust code in it to these. They are all that threads, locks, clocks and random numbers rest on.
//!
//! Until a simulation [begins](super::run), the calls go to the real kernel.

use std::ffi::{c_int, c_long, c_uint, c_void};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use libc::{clockid_t, pthread_attr_t, pthread_t, timespec};

use super::real::{self, Start};
use super::{ThreadId, is_simulating};

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, out: *mut timespec) -> c_int {
    if !is_simulating() {
        // SAFETY: the caller's promise.
        return unsafe { syscall(libc::SYS_clock_gettime, clock as _, out as _, 0, 0, 0, 0) } as _;
    }
    let time = super::read_clock(clock == libc::CLOCK_REALTIME);
    // SAFETY: the caller's promise.
    unsafe { *out = timespec { tv_sec: time.as_secs() as _, tv_nsec: time.subsec_nanos().into() } };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    time: *const timespec,
    left: *mut timespec,
) -> c_int {
    if !is_simulating() {
        let arguments = [clock as _, flags as _, time as _, left as _, 0, 0];
        // SAFETY: the caller's promise.
        return -unsafe { real::syscall(libc::SYS_clock_nanosleep, arguments) } as _;
    }
    // SAFETY: the caller's promise.
    super::block(None, unsafe { deadline(time, flags == libc::TIMER_ABSTIME) });
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(time: *const timespec, left: *mut timespec) -> c_int {
    // SAFETY: the caller's promise.
    with_errno((-unsafe { clock_nanosleep(libc::CLOCK_MONOTONIC, 0, time, left) }).into()) as _
}

/// A lock calls this before it blocks, in the hope that its holder is running. None is.
#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> c_int {
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(out: *mut u8, length: usize, flags: c_uint) -> isize {
    // SAFETY: the caller's promise.
    unsafe { syscall(libc::SYS_getrandom, out as _, length, flags as _, 0, 0, 0) as _ }
}

/// The real one is variadic, and on both architectures gets its integers as this one does.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    f: usize,
) -> c_long {
    // SAFETY: the caller's promise, that the arguments suit the call.
    with_errno(unsafe {
        match number {
            libc::SYS_futex if is_simulating() => futex(&*(a as *const _), b as _, c as _, d as _),
            libc::SYS_getrandom if is_simulating() && b > 0 => {
                super::fill_random(std::slice::from_raw_parts_mut(a as *mut u8, b));
                b as c_long
            }
            _ => real::syscall(number, [a, b, c, d, e, f]),
        }
    })
}

/// Every lock, condition variable and channel waits here.
unsafe fn futex(word: &AtomicU32, operation: c_int, value: u32, time: *const timespec) -> c_long {
    let address = word.as_ptr() as usize;
    match operation & !libc::FUTEX_PRIVATE_FLAG {
        libc::FUTEX_WAKE => super::wake(address, value as usize) as c_long,
        libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET if word.load(Relaxed) != value => {
            -c_long::from(libc::EAGAIN)
        }
        wait @ (libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET) => {
            // SAFETY: the caller's promise.
            let deadline = unsafe { deadline(time, wait == libc::FUTEX_WAIT_BITSET) };
            if super::block(Some(address), deadline) { 0 } else { -c_long::from(libc::ETIMEDOUT) }
        }
        _ => panic!("the futex operation {operation} is not simulated"),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    out: *mut pthread_t,
    attributes: *const pthread_attr_t,
    start: Start,
    argument: *mut c_void,
) -> c_int {
    if !is_simulating() {
        // SAFETY: the caller's promise.
        return unsafe { real::pthread_create()(out, attributes, start, argument) };
    }
    let thread = super::spawn_thread(move || _ = start(argument));
    // SAFETY: the caller's promise.
    unsafe { *out = thread.0 as pthread_t };
    0
}

/// Rust passes a thread's result in another way, and never asks for it here.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_join(thread: pthread_t, result: *mut *mut c_void) -> c_int {
    if !is_simulating() {
        // SAFETY: the caller's promise.
        return unsafe { real::pthread_join()(thread, result) };
    }
    super::join(ThreadId(thread as usize));
    0
}

/// The few real threads of this program keep their stacks until it ends.
#[unsafe(no_mangle)]
extern "C" fn pthread_detach(_thread: pthread_t) -> c_int {
    0
}

/// The standard library panics in a thread whose stack has no guard page, and a lender's has none.
/// It asks only in order to name the thread that has overflowed its stack.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_attr_getguardsize(_: *const pthread_attr_t, out: *mut usize) -> c_int {
    // SAFETY: the caller's promise.
    unsafe { *out = libc::sysconf(libc::_SC_PAGESIZE) as usize };
    0
}

unsafe fn deadline(time: *const timespec, is_absolute: bool) -> Option<Duration> {
    // SAFETY: the caller's promise, that it is valid or null.
    let time = unsafe { time.as_ref() }?;
    let time = Duration::new(time.tv_sec as u64, time.tv_nsec as u32);
    Some(if is_absolute { time.saturating_sub(super::UPTIME) } else { super::now() + time })
}

fn with_errno(result: c_long) -> c_long {
    if !(-4095..0).contains(&result) {
        return result;
    }
    // SAFETY: it points to this thread's own variable.
    unsafe { *libc::__errno_location() = -result as c_int };
    -1
}

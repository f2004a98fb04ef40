//! Which threads the kernel runs first when every core is busy. `journal/kernel-priorities.md` has the
//! measurements.

use std::time::Duration;

/// The least that Linux allows.
const SHORT_TURN: Duration = Duration::from_micros(100);

/// Gives this thread, and those that it starts, short turns on a core. One that wakes then goes ahead of
/// threads with longer turns, but gets no more of the core in all. Linux before 6.12 ignores it.
pub fn go_first() {
    ask_for(false, SHORT_TURN);
}

/// For a thread that moves bulk. It keeps its share of the cores, but when it wakes it interrupts no other.
pub fn give_way() {
    ask_for(true, Duration::ZERO);
}

/// It keeps a nice value or a policy that the operator has chosen. A refusal costs only speed.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "the C library has no function for it")]
fn ask_for(is_batch: bool, turn: Duration) {
    // SAFETY: zero is a valid value of each field. The kernel reads only as many bytes as `size` says.
    unsafe {
        let policy = match libc::sched_getscheduler(0) {
            libc::SCHED_OTHER if is_batch => libc::SCHED_BATCH,
            policy => policy,
        };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: policy.cast_unsigned(),
            sched_nice: libc::getpriority(libc::PRIO_PROCESS, 0),
            sched_runtime: turn.as_nanos() as u64,
            ..std::mem::zeroed()
        };
        libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
    }
}

#[cfg(not(target_os = "linux"))]
fn ask_for(_is_batch: bool, _turn: Duration) {}

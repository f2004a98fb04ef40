//! A simulated thread: a coroutine with thread-local storage of its own.
//!
//! Tokio, `parking_lot` and the standard library all keep their state in thread-local variables, so
//! coroutines that shared them would corrupt one another. Code finds those variables through one
//! register, the *thread pointer*. Only the C library can lay out what it points to, so each coroutine
//! has a real thread that does nothing but lend its storage.

use std::arch::asm;
use std::cell::Cell;
use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::ptr;
use std::slice::ChunksExactMut;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use corosensei::stack::DefaultStack;
use corosensei::{CoroutineResult, Yielder};

use super::real;

/// As much as a real thread has. Only the pages that are used take memory.
const STACK_BYTES: usize = 2 << 20;
/// No less than the C library accepts, which is 128 KiB on ARM.
const LENDER_STACK_BYTES: usize = 128 << 10;
const LENDER_STACKS_PER_MAPPING: usize = 256;

thread_local! {
    /// Null outside a coroutine.
    static YIELDER: Cell<*const Yielder<(), ()>> = const { Cell::new(ptr::null()) };
}

/// Dropping it abandons the coroutine where it stands, as killing a process does: no destructor runs.
pub(super) struct Coroutine {
    inner: corosensei::Coroutine<(), (), ()>,
    lender: &'static Lender,
}

// SAFETY: only the scheduler's thread ever has one. The bound is for the static that holds them.
unsafe impl Send for Coroutine {}

impl Coroutine {
    pub(super) fn new(body: impl FnOnce() + 'static) -> Self {
        let stack = DefaultStack::new(STACK_BYTES).expect("memory for a stack");
        let inner = corosensei::Coroutine::with_stack(stack, |yielder, ()| {
            YIELDER.set(yielder);
            body();
        });
        Self { inner, lender: Lender::start() }
    }

    /// Runs it until it [suspends](suspend) or ends, and says whether it has ended.
    #[inline(never)]
    pub(super) fn resume(&mut self) -> bool {
        let own = thread_pointer();
        // SAFETY: the lender sleeps, so nothing else uses its storage. This function uses no
        // thread-local variable, so the compiler keeps no address of one across the change.
        unsafe { set_thread_pointer(self.lender.thread_pointer.load(SeqCst)) };
        let result = self.inner.resume(());
        // SAFETY: this puts back what was there.
        unsafe { set_thread_pointer(own) };
        matches!(result, CoroutineResult::Return(()))
    }
}

impl Drop for Coroutine {
    fn drop(&mut self) {
        // SAFETY: what is on its stack is forgotten. Only the rest of its process can point there, and
        // that never runs again. (`parking_lot` points into the lender's storage, which stays.)
        unsafe { self.inner.force_reset() };
        self.lender.advance(Lender::RELEASED);
    }
}

/// Whether the caller runs in a coroutine.
pub(super) fn is_inside() -> bool {
    !YIELDER.get().is_null()
}

/// Returns to the caller of [`Coroutine::resume`].
pub(super) fn suspend() {
    // SAFETY: the variable is this coroutine's own, and its yielder lives as long as it runs.
    unsafe { YIELDER.get().as_ref() }.expect("only a simulated thread can block").suspend(());
}

/// A real thread that sleeps. It is never joined, so its storage is never freed or used again.
struct Lender {
    thread_pointer: AtomicUsize,
    stage: AtomicU32,
}

impl Lender {
    const STARTING: u32 = 0;
    const LENDING: u32 = 1;
    const RELEASED: u32 = 2;

    fn start() -> &'static Self {
        let (thread_pointer, stage) = (AtomicUsize::new(0), AtomicU32::new(Self::STARTING));
        let lender = &*Box::leak(Box::new(Self { thread_pointer, stage }));
        real::start_thread(lender_stack(), Self::run, ptr::from_ref(lender).cast_mut().cast());
        lender.wait_while(Self::STARTING);
        lender
    }

    extern "C" fn run(lender: *mut c_void) -> *mut c_void {
        // SAFETY: `start` has leaked it.
        let lender = unsafe { &*lender.cast::<Self>() };
        lender.thread_pointer.store(thread_pointer(), SeqCst);
        lender.advance(Self::LENDING);
        lender.wait_while(Self::LENDING);
        // Returning would run the destructors of the coroutine's variables, outside the simulation.
        real::exit_thread()
    }

    fn advance(&self, stage: u32) {
        self.stage.store(stage, SeqCst);
        real::futex(&self.stage, libc::FUTEX_WAKE, 1);
    }

    fn wait_while(&self, stage: u32) {
        while self.stage.load(SeqCst) == stage {
            real::futex(&self.stage, libc::FUTEX_WAIT, stage);
        }
    }
}

/// A stack from the C library takes two mappings, of which a process may have only 65,530. These are
/// never freed, so many share one. They need no guard page, since a lender only sleeps.
fn lender_stack() -> &'static mut [MaybeUninit<u8>] {
    static UNUSED: Mutex<Option<ChunksExactMut<'static, MaybeUninit<u8>>>> = Mutex::new(None);
    let mut unused = UNUSED.try_lock().expect("no thread blocks while it has the stacks");
    loop {
        if let Some(stack) = unused.as_mut().and_then(Iterator::next) {
            return stack;
        }
        let stacks = real::map(LENDER_STACKS_PER_MAPPING * LENDER_STACK_BYTES);
        *unused = Some(stacks.chunks_exact_mut(LENDER_STACK_BYTES));
    }
}

fn thread_pointer() -> usize {
    let pointer;
    // SAFETY: it only reads a register.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        asm!("rdfsbase {}", out(reg) pointer, options(nostack));
        #[cfg(target_arch = "aarch64")]
        asm!("mrs {}, tpidr_el0", out(reg) pointer, options(nostack));
    }
    pointer
}

/// # Safety
///
/// `pointer` must be that of a thread which is not running.
unsafe fn set_thread_pointer(pointer: usize) {
    // SAFETY: the caller's promise.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        asm!("wrfsbase {}", in(reg) pointer, options(nostack));
        #[cfg(target_arch = "aarch64")]
        asm!("msr tpidr_el0, {}", in(reg) pointer, options(nostack));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Linux allows a process 65,530 mappings, and a history may start more threads than that.
    #[test]
    fn threads_that_have_ended_leave_next_to_no_mappings() {
        let mappings = || std::fs::read_to_string("/proc/self/maps").unwrap().lines().count();
        let before = mappings();
        for _ in 0..3000 {
            assert!(Coroutine::new(|| ()).resume());
        }
        assert!(mappings() < before + 300, "{before} mappings, and then {}", mappings());
    }
}

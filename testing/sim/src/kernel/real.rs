//! The real kernel, for the simulator's own needs.

use std::arch::asm;
use std::ffi::{c_int, c_long, c_void};
use std::mem::{MaybeUninit, transmute};
use std::sync::atomic::AtomicU32;

use libc::{pthread_attr_t, pthread_t};

pub(super) type Start = extern "C" fn(*mut c_void) -> *mut c_void;
type Create =
    unsafe extern "C" fn(*mut pthread_t, *const pthread_attr_t, Start, *mut c_void) -> c_int;

/// Makes a system call, and returns its result or the negative of its error. It leaves `errno`
/// alone, which a lender shares with its coroutine.
///
/// # Safety
///
/// The arguments must suit the call.
pub(super) unsafe fn syscall(number: c_long, [a, b, c, d, e, f]: [usize; 6]) -> c_long {
    let result;
    // SAFETY: the caller's promise.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        asm!(
            "syscall", inlateout("rax") number => result, in("rdi") a, in("rsi") b, in("rdx") c,
            in("r10") d, in("r8") e, in("r9") f, out("rcx") _, out("r11") _, options(nostack),
        );
        #[cfg(target_arch = "aarch64")]
        asm!(
            "svc 0", in("x8") number, inlateout("x0") a => result, in("x1") b, in("x2") c,
            in("x3") d, in("x4") e, in("x5") f, options(nostack),
        );
    }
    result
}

pub(super) fn futex(word: &AtomicU32, operation: c_int, value: u32) {
    let arguments = [word.as_ptr() as usize, operation as usize, value as usize, 0, 0, 0];
    // SAFETY: waiting and waking only read the word.
    unsafe { syscall(libc::SYS_futex, arguments) };
}

/// Ends the calling thread at once.
pub(super) fn exit_thread() -> ! {
    loop {
        // SAFETY: the thread's memory stays as it is.
        unsafe { syscall(libc::SYS_exit, [0; 6]) };
    }
}

pub(super) fn pthread_create() -> Create {
    // SAFETY: the C library's function of this name has this type.
    unsafe { transmute(libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr())) }
}

pub(super) fn pthread_join() -> unsafe extern "C" fn(pthread_t, *mut *mut c_void) -> c_int {
    // SAFETY: the C library's function of this name has this type.
    unsafe { transmute(libc::dlsym(libc::RTLD_NEXT, c"pthread_join".as_ptr())) }
}

/// The thread keeps its thread-local storage on `stack`.
pub(super) fn start_thread(
    stack: &'static mut [MaybeUninit<u8>],
    start: Start,
    argument: *mut c_void,
) {
    let (mut attributes, mut thread) = (MaybeUninit::uninit(), 0);
    // SAFETY: the attributes are initialised before they are used, and the stack lasts for good.
    let error = unsafe {
        libc::pthread_attr_init(attributes.as_mut_ptr());
        let (base, bytes) = (stack.as_mut_ptr().cast(), stack.len());
        assert_eq!(libc::pthread_attr_setstack(attributes.as_mut_ptr(), base, bytes), 0);
        pthread_create()(&mut thread, attributes.as_ptr(), start, argument)
    };
    assert_eq!(error, 0, "cannot start a thread");
}

/// Memory that is never freed, and that no simulated process is charged for. Only the pages that
/// are used take any.
pub(super) fn map(bytes: usize) -> &'static mut [MaybeUninit<u8>] {
    let access = libc::PROT_READ | libc::PROT_WRITE;
    let kind = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_STACK;
    // SAFETY: a new mapping overlaps nothing, and this one is never unmapped.
    unsafe {
        let memory = libc::mmap(std::ptr::null_mut(), bytes, access, kind, -1, 0);
        assert_ne!(memory, libc::MAP_FAILED, "cannot map memory");
        std::slice::from_raw_parts_mut(memory.cast(), bytes)
    }
}

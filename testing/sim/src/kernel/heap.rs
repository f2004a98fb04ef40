//! Counts the heap memory of each simulated process, so that a budget can be held against something
//! other than its own counters.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_model::BLOCK_SIZE;

use super::Pid;

/// Later processes all count as the last of these.
const MOST_PROCESSES: usize = 1 << 16;

#[global_allocator]
static HEAP: Heap = Heap;
static OWNER: AtomicUsize = AtomicUsize::new(0);
/// Only the simulation's one thread needs these to be right, so they are not updated atomically.
static BYTES: [AtomicUsize; MOST_PROCESSES] = [const { AtomicUsize::new(0) }; _];

/// What is allocated from now on belongs to `process`.
pub(super) fn charge_to(process: Pid) {
    OWNER.store(process.0.min(MOST_PROCESSES - 1), Relaxed);
}

impl Pid {
    /// What it has allocated and nobody has freed, but for pages. Free pages are kept in a static,
    /// and so pass from one simulated process to another.
    pub(crate) fn heap_bytes(self) -> u64 {
        BYTES[self.0.min(MOST_PROCESSES - 1)].load(Relaxed) as u64
    }
}

/// Puts the number of its owner behind each allocation.
struct Heap;

// SAFETY: `System` does the work, with the same larger layout for allocating and for freeing.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let owner = if layout.size() == BLOCK_SIZE { 0 } else { OWNER.load(Relaxed) };
        // SAFETY: the size is not zero, and the number is written inside the allocation.
        unsafe {
            let memory = System.alloc(with_owner(layout));
            if !memory.is_null() {
                memory.add(layout.size()).cast::<u16>().write_unaligned(owner as u16);
                BYTES[owner].store(BYTES[owner].load(Relaxed).wrapping_add(layout.size()), Relaxed);
            }
            memory
        }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        // SAFETY: `alloc` has made it, for this layout.
        unsafe {
            let bytes =
                &BYTES[usize::from(memory.add(layout.size()).cast::<u16>().read_unaligned())];
            bytes.store(bytes.load(Relaxed).wrapping_sub(layout.size()), Relaxed);
            System.dealloc(memory, with_owner(layout));
        }
    }
}

fn with_owner(layout: Layout) -> Layout {
    Layout::from_size_align(layout.size() + size_of::<u16>(), layout.align())
        .unwrap_or_else(|_| std::process::abort())
}

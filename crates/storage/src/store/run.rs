//! Neighbouring blocks of one heap file, in memory that a direct write can take as it is.

use std::alloc::{Layout, handle_alloc_error};

use keelhaul_model::BLOCK_SIZE;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

use super::heap::HeapSlot;

/// The size of a write beside small requests. Smaller ones cost more CPU and gain them nothing, and
/// larger ones keep them waiting for longer at the device.
pub(super) const RUN_BYTES: usize = 512 << 10;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Memory that no run is using. It is never given back, and the appender bounds how much is taken.
static SPARE: Mutex<Vec<&'static mut [u8]>> = Mutex::new(Vec::new());

pub(super) struct Run {
    first: HeapSlot,
    memory: &'static mut [u8],
    blocks: usize,
}

impl Run {
    pub(super) fn starting_at(first: HeapSlot) -> Self {
        let mut spare = SPARE.lock();
        loop {
            match spare.pop() {
                Some(memory) => return Self { first, memory, blocks: 0 },
                None => spare.extend(huge_page().chunks_exact_mut(RUN_BYTES)),
            }
        }
    }

    /// Fills the next slot. A short block is padded.
    pub(super) fn push(&mut self, block: &[u8]) {
        let slot = &mut self.memory[self.blocks * BLOCK_SIZE..][..BLOCK_SIZE];
        let (bytes, padding) = slot.split_at_mut(block.len());
        bytes.copy_from_slice(block);
        padding.fill(0);
        self.blocks += 1;
    }

    pub(super) fn first(&self) -> HeapSlot {
        self.first
    }

    pub(super) fn bytes(&self) -> &[u8] {
        &self.memory[..self.blocks * BLOCK_SIZE]
    }

    pub(super) fn blocks(&self) -> u32 {
        self.blocks as u32
    }

    /// The slot after its last.
    pub(super) fn end(&self) -> HeapSlot {
        HeapSlot(self.first.0 + self.blocks as u64)
    }

    pub(super) fn is_full(&self) -> bool {
        self.blocks * BLOCK_SIZE == RUN_BYTES
    }

    /// Whether one write can take both.
    pub(super) fn adjoins(&self, next: &Self) -> bool {
        self.end() == next.first && self.first.file() == next.first.file()
    }

    pub(super) fn block(&self, slot: HeapSlot) -> Option<&[u8; BLOCK_SIZE]> {
        let index = slot.0.checked_sub(self.first.0)?;
        self.bytes().as_chunks().0.get(usize::try_from(index).ok()?)
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        SPARE.lock().push(std::mem::take(&mut self.memory));
    }
}

/// Memory that is in one piece physically, if the kernel will have it so. A write from ordinary
/// pages reaches the device as a list of 128 pieces, which can be half of a virtual disk's queue.
fn huge_page() -> &'static mut [u8] {
    let Ok(page) = MmapMut::map_anon(HUGE_PAGE_BYTES) else {
        handle_alloc_error(Layout::new::<[u8; HUGE_PAGE_BYTES]>())
    };
    // Nothing but speed depends on it.
    let _ = page.advise(Advice::HugePage);
    &mut Box::leak(Box::new(page))[..]
}

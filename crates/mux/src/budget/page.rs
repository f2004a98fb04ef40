//! Pages, and the blocks that they become.
//!
//! Every page is the same size, whatever it holds, so one byte and 16 KiB cost the same credit
//! and the same memory, and any free page fits any block.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_wire::{BLOCK_SIZE, BlockBuffer};

use super::{Account, free_list};

/// A page's memory, before it is known whose it is.
#[derive(Clone)]
pub(crate) struct Buffer {
    memory: Arc<Memory>,
    len: usize,
}

/// It goes back to the free list when the last page or cache that shares it lets go.
struct Memory(Box<[u8]>);

impl Drop for Memory {
    fn drop(&mut self) {
        free_list::give(std::mem::take(&mut self.0));
    }
}

impl Default for Buffer {
    fn default() -> Self {
        Self { memory: Arc::new(Memory(free_list::take())), len: 0 }
    }
}

impl Buffer {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    fn filled(&self) -> &[u8] {
        &self.memory.0[..self.len]
    }

    fn whole_mut(&mut self) -> &mut [u8] {
        &mut Arc::get_mut(&mut self.memory).expect("only a block is shared, and none is written").0
    }
}

impl BlockBuffer for Buffer {
    fn append(&mut self, bytes: &[u8]) {
        let start = self.len;
        self.whole_mut()[start..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }
}

/// The bytes and the checksum of a [`Block`], charged to nobody. Whoever keeps one must have a
/// [`Loan`](super::Loan) or a lease for it.
#[derive(Clone)]
pub struct SharedBlock {
    buffer: Buffer,
    checksum: u32,
}

impl SharedBlock {
    /// The checksum that the block had.
    pub fn checksum(&self) -> u32 {
        self.checksum
    }
}

impl Deref for SharedBlock {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.buffer.filled()
    }
}

impl AsRef<[u8]> for SharedBlock {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl From<SharedBlock> for Buffer {
    fn from(block: SharedBlock) -> Self {
        block.buffer
    }
}

/// A page being filled. It stays charged to its account until it is dropped.
pub struct Page {
    buffer: Buffer,
    account: Account,
}

impl Page {
    pub(super) fn new(buffer: Buffer, account: Account) -> Self {
        account.budget().0.filled_pages.fetch_add(1, Relaxed);
        Self { buffer, account }
    }

    /// Adds as much of `bytes` as fits, and says how much that was.
    pub fn extend(&mut self, bytes: &[u8]) -> usize {
        let taken = bytes.len().min(BLOCK_SIZE - self.buffer.len);
        self.buffer.append(&bytes[..taken]);
        taken
    }

    /// The whole page, to be filled in place before [`set_len`](Self::set_len). What has not been
    /// written holds the bytes of earlier blocks.
    pub fn buffer(&mut self) -> &mut [u8; BLOCK_SIZE] {
        self.buffer.whole_mut().as_mut_array().expect("every page is one block long")
    }

    /// Says how much of the page has been filled.
    pub fn set_len(&mut self, len: usize) {
        assert!(len <= BLOCK_SIZE);
        self.buffer.len = len;
    }

    /// Whether it holds a whole block.
    pub fn is_full(&self) -> bool {
        self.buffer.len == BLOCK_SIZE
    }

    /// Makes the page immutable, so that it can be shared and sent.
    pub fn into_block(self, checksum: u32) -> Block {
        Block { page: Arc::new(self), checksum }
    }
}

impl Deref for Page {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.buffer.filled()
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.account.budget().0.filled_pages.fetch_sub(1, Relaxed);
        self.account.release(1);
    }
}

impl fmt::Debug for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Page({} bytes)", self.len())
    }
}

/// Up to 16 KiB of a body, with a checksum that the transport carries and does not read.
///
/// Clones share the page. A received block stays charged to the stream that it came on, whose
/// credit is renewed when the last clone is dropped: holding blocks is backpressure.
#[derive(Clone, Debug)]
pub struct Block {
    page: Arc<Page>,
    checksum: u32,
}

impl Block {
    /// The checksum that travels with the block.
    pub fn checksum(&self) -> u32 {
        self.checksum
    }

    /// The same bytes with another checksum.
    #[must_use]
    pub fn with_checksum(self, checksum: u32) -> Self {
        Self { checksum, ..self }
    }

    /// Its bytes, which can then outlive its page.
    pub fn share(&self) -> SharedBlock {
        SharedBlock { buffer: self.page.buffer.clone(), checksum: self.checksum }
    }

    /// Gives the page back to its account, and has it stand for one that `account` has leased.
    /// Returns false if it is shared.
    pub(super) fn move_to(&mut self, account: &Account) -> bool {
        let Some(page) = Arc::get_mut(&mut self.page) else { return false };
        assert!(Arc::ptr_eq(&page.account.budget().0, &account.budget().0));
        std::mem::replace(&mut page.account, account.clone()).release(1);
        true
    }
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.page
    }
}

impl AsRef<[u8]> for Block {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

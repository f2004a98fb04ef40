//! The memory for reading ahead, in buffers of one size that are used again and again.
//!
//! The allocator keeps what each thread has freed apart, and for a second. With a new buffer for each
//! range, a fast reader would so hold several times its budget.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use keelhaul_client::Download;
use parking_lot::Mutex;

use crate::Result;

/// What the kernel asks for at a time.
pub(crate) const UNIT: u64 = 128 << 10;

/// Those that are free. There are never more than were once in use together.
#[derive(Clone, Default)]
pub(crate) struct Buffers(Arc<Mutex<Vec<Vec<u8>>>>);

struct Buffer {
    bytes: Vec<u8>,
    home: Buffers,
}

impl Buffers {
    /// All of a download, in buffers that are full but for the last.
    pub(crate) async fn fill(&self, mut download: Download) -> Result<Vec<Bytes>> {
        let mut filled: Vec<Buffer> = Vec::new();
        while let Some(chunk) = download.next().await? {
            let mut rest = &chunk[..];
            while !rest.is_empty() {
                match filled.last_mut().filter(|it| it.bytes.len() < UNIT as usize) {
                    Some(Buffer { bytes, .. }) => {
                        let fits;
                        (fits, rest) = rest.split_at(rest.len().min(UNIT as usize - bytes.len()));
                        bytes.extend_from_slice(fits);
                    }
                    None => filled.push(self.take()),
                }
            }
        }
        Ok(filled.into_iter().map(Bytes::from_owner).collect())
    }

    /// Gives the free ones back to the system.
    pub(crate) fn clear(&self) {
        drop(mem::take(&mut *self.0.lock()));
    }

    fn take(&self) -> Buffer {
        let free = self.0.lock().pop();
        let bytes = free.unwrap_or_else(|| Vec::with_capacity(UNIT as usize));
        Buffer { bytes, home: self.clone() }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.bytes.clear();
        self.home.0.lock().push(mem::take(&mut self.bytes));
    }
}

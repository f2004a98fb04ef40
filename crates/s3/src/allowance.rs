//! The memory that large documents, forms and answers share, beyond their connections' own buffers.

use std::sync::Arc;
use std::time::Duration;

use s3s::{S3Error, S3Result, s3_error};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use crate::accounts::Account;
use crate::intake::{MAX_DOCUMENT_BYTES, MAX_FORM_BYTES, TIMEOUT};

/// The part that no one access key can take from the others.
const KEPT_FOR_OTHER_KEYS: usize = 2 * MAX_DOCUMENT_BYTES;

/// How long a request waits. It outlasts a holder that had just stalled when it came.
const PATIENCE: Duration = TIMEOUT.saturating_add(Duration::from_secs(2));

/// So many bytes of a key's share, and of the whole.
pub(crate) type Grant = [OwnedSemaphorePermit; 2];

pub(crate) struct Allowance {
    bytes: Arc<Semaphore>,
    shortage: Notify,
}

/// Its size, in a front that has `memory` for transfers.
pub(crate) fn of_a_front(memory: u64) -> usize {
    (MAX_FORM_BYTES + KEPT_FOR_OTHER_KEYS).max((memory / 4) as usize)
}

/// How much of that one access key may hold.
pub(crate) fn of_a_key(memory: u64) -> usize {
    of_a_front(memory) - KEPT_FOR_OTHER_KEYS
}

/// And all strangers together, who leave room for the largest form.
pub(crate) fn of_strangers(memory: u64) -> usize {
    (of_a_front(memory) - MAX_FORM_BYTES) / 2
}

impl Allowance {
    pub(crate) fn new(memory: u64) -> Self {
        Self { bytes: Arc::new(Semaphore::new(of_a_front(memory))), shortage: Notify::new() }
    }

    pub(crate) fn take(&self, account: &Account, bytes: usize) -> S3Result<Grant> {
        let take = |from: &Arc<Semaphore>| from.clone().try_acquire_many_owned(bytes as u32).ok();
        let both = || Some([take(&account.allowance)?, take(&self.bytes)?]);
        both().ok_or_else(|| {
            if !account.is_anonymous() {
                self.shortage.notify_waiters();
            }
            short_of_memory()
        })
    }

    pub(crate) async fn wait_for(&self, account: &Account, bytes: usize) -> S3Result<Grant> {
        // The key's share comes first, so a key that has used it up waits in no queue but its own.
        let both = async {
            let share = account.allowance.clone().acquire_many_owned(bytes as u32).await.ok()?;
            Some([share, self.bytes.clone().acquire_many_owned(bytes as u32).await.ok()?])
        };
        let complain = async {
            loop {
                // In this time, what is held by clients that move may have come free.
                sleep(Duration::from_secs(1)).await;
                self.shortage.notify_waiters();
            }
        };
        tokio::select! {
            Some(grant) = both => Ok(grant),
            _ = timeout(PATIENCE, complain) => Err(short_of_memory()),
        }
    }

    /// Waits until a signed request lacks memory.
    pub(crate) async fn shortage(&self) {
        self.shortage.notified().await;
    }
}

fn short_of_memory() -> S3Error {
    s3_error!(SlowDown, "The front is short of memory.")
}

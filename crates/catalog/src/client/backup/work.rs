//! What every pass over a catalog's records shares.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio_util::task::AbortOnDropHandle;

use crate::format::records::{Kept, Record};
use crate::transport::ShardSet;
use crate::transport::recovery::Visit;
use crate::{Error, Referrer, format};

/// For each read or write. More makes a backup quicker, and clients' commands wait longer behind
/// it.
pub(super) const BATCH_ROWS: usize = 1024;

/// Counts the objects that a salvage or a restore has dealt with so far.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<AtomicU64>);

impl Progress {
    /// The count.
    pub fn objects(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(super) fn add(&self, objects: u64) {
        self.0.fetch_add(objects, Relaxed);
    }

    pub(super) fn take_back(&self, objects: u64) {
        self.0.fetch_sub(objects, Relaxed);
    }
}

/// Runs `work` as a task of its own, until it ends or this is dropped.
pub(super) async fn on_any_thread<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    let ended = AbortOnDropHandle::new(tokio::spawn(work)).await;
    ended.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// That of a row which is an object or a kept version.
pub(super) fn record_in(key: &[u8], value: &Bytes) -> Result<Option<Record>, Error> {
    Ok(match Referrer::of_key(key) {
        Some(Referrer::Object) => Some(format::decode(value)?),
        Some(Referrer::Kept) => Some(format::decode::<Kept>(value)?.record),
        _ => None,
    })
}

/// What a courier needs of the process that it runs in. The errors are for people.
pub trait Stores: Send + Sync + 'static {
    /// The store that was set aside under this number.
    fn open(&self, store: u64) -> BoxFuture<'_, Result<Visit, String>>;

    /// A table file of `rows`, which are in order.
    fn table(&self, rows: Vec<(Bytes, Bytes)>) -> BoxFuture<'_, Result<Bytes, String>>;

    /// A way to the shards of `generation`.
    fn shards(&self, generation: u64) -> Result<Arc<dyn ShardSet>, String>;
}

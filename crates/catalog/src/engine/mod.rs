//! All that the catalog asks of a database.
//!
//! Keys and values are opaque bytes. There are no revisions, leases or watches here, so that any
//! store with strictly serializable transactions can be an engine.

mod checked;
mod embedded;
pub(crate) mod etcd;
mod timed;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use checked::Checked;
pub use embedded::Embedded;
pub use etcd::Etcd;
use futures::future::BoxFuture;
use keelhaul_model::cluster::Shard;
pub(crate) use timed::{Timed, Timings};

/// A set of shards.
pub trait Cluster: Send + Sync + 'static {
    /// The shard that holds the cluster map. It is the map's first.
    fn root(&self) -> Arc<dyn Engine>;

    /// Any shard of the map.
    fn shard(&self, shard: &Shard) -> Arc<dyn Engine>;

    /// Tells [`Self::root`] where the latest map says that its members are.
    fn follow_root(&self, _root: &Shard) {}
}

/// One shard: an ordered, durable, strictly serializable map.
///
/// Each call is one attempt. The caller retries.
pub trait Engine: Send + Sync + 'static {
    /// Answers all of `query` as of one instant during the call.
    fn read(&self, query: Query) -> BoxFuture<'_, Result<Answer, Fault>>;

    /// Makes the writes, atomically and durably, if every check holds. Says whether they did.
    fn commit(&self, transaction: Transaction) -> BoxFuture<'_, Result<bool, Fault>>;

    /// Like [`Self::read`], through each of the shard's servers. An embedded engine has none.
    fn read_from_each(&self, _query: Query) -> BoxFuture<'_, Vec<Opinion>> {
        Box::pin(async { Vec::new() })
    }
}

/// A server's address, and its answer.
pub type Opinion = (String, Result<Answer, Fault>);

/// What to read.
#[derive(Clone, Debug, Default)]
pub struct Query {
    /// Single keys.
    pub keys: Vec<Bytes>,
    /// A run of keys.
    pub span: Option<Span>,
}

/// The first `limit` keys from `start` up to, but not including, `end`.
#[derive(Clone, Debug)]
pub struct Span {
    /// Less than `end`.
    pub start: Bytes,
    /// Not included.
    pub end: Bytes,
    /// At least 1.
    pub limit: usize,
}

/// What was read.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    /// One for each of the query's keys.
    pub values: Vec<Option<Bytes>>,
    /// The span's keys and values, in order.
    pub rows: Vec<(Bytes, Bytes)>,
}

/// The first keys of a span, as a file that another shard can ingest.
#[derive(Clone, Debug, Default)]
pub struct Export {
    /// Empty if the span has no keys. The shard chooses its size, which is a few megabytes at most.
    pub file: Bytes,
    /// The key from which to go on, unless the file holds the whole span.
    pub next: Option<Bytes>,
}

/// A conditional write. In both lists, `None` stands for an absent key, and no key appears twice.
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// The value that each of these keys must have.
    pub checks: Vec<(Bytes, Option<Bytes>)>,
    /// The value that each of these keys is to get. Never empty.
    pub writes: Vec<(Bytes, Option<Bytes>)>,
    /// How long the engine may keep it waiting for others to share its cost.
    pub slack: Duration,
}

/// An attempt that got no answer.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    /// It had no effect, and never will.
    #[error("{0}")]
    Unavailable(String),
    /// It may have taken effect, or may yet.
    #[error("{0}")]
    Unknown(String),
}

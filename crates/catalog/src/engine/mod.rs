//! What the catalog's client asks of a shard: to read keys, and to run a command.
//!
//! Keys, values, commands and their answers are opaque bytes here.

pub mod remote;
mod timed;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_model::cluster::Shard;
use keelhaul_turns::{RequestContext, Tenant};
pub use remote::Remote;
pub(crate) use timed::{Timed, Timings};
use tokio::time::Instant;

use crate::evaluate::Clock;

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
/// Each call is one attempt, and the caller retries. The engine tells the shard how much time is
/// left until the deadline, and returns by then.
pub trait Engine: Send + Sync + 'static {
    /// Answers all of `query` as of one instant during the call.
    fn read(&self, query: Query, terms: Terms) -> BoxFuture<'_, Result<Answer, Fault>>;

    /// Has the shard [evaluate](crate::evaluate::evaluate) `command`, and gives the answer once the
    /// effects are committed.
    fn execute(&self, command: Bytes, terms: Terms) -> BoxFuture<'_, Result<Bytes, Fault>>;

    /// The first keys from `start` up to, but not including, `end`, as of one instant during the call.
    fn export(
        &self,
        start: Bytes,
        end: Bytes,
        terms: Terms,
    ) -> BoxFuture<'_, Result<Export, Fault>>;

    /// Asks each of the shard's members how it is.
    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>>;

    /// Whether a new request that needs this kind of work should be refused (P6.d).
    fn is_overloaded(&self, work: Work, request: &RequestContext) -> bool;

    /// Whether the shard's leader has been answering this process.
    fn reaches_leader(&self) -> bool;
}

/// Whom an attempt is for, and how long it may take.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// Whose share of the shard it uses.
    pub tenant: Tenant,
    /// When its caller stops waiting.
    pub deadline: Instant,
}

/// The kinds of work that have a queue each.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// Reading single keys.
    Read,
    /// Running a command.
    Command,
}

/// How one member of a shard is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberStatus {
    /// Its `host:port`.
    pub address: String,
    /// Its role if it is up and has caught up, and otherwise what is wrong.
    pub state: Result<Role, String>,
}

/// What a healthy member does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It runs the commands.
    Leader,
    /// It copies the leader's log.
    Follower,
}

/// What to read.
#[derive(Clone, Debug, Default)]
pub struct Query {
    /// Single keys.
    pub keys: Vec<Bytes>,
    /// A run of keys.
    pub span: Option<Span>,
}

impl Query {
    /// A query for single keys only.
    pub fn keys(keys: impl IntoIterator<Item = Bytes>) -> Self {
        Self { keys: keys.into_iter().collect(), span: None }
    }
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
    /// The span's first keys and values, in order. If they are large there may be fewer than the
    /// limit, but there is at least one unless the span is empty.
    pub rows: Vec<(Bytes, Bytes)>,
    /// Whether the span may have further rows.
    pub more: bool,
    /// The shard's clock, as of the read.
    pub clock: Clock,
}

/// The first keys of a span, as a file that another shard can ingest.
#[derive(Clone, Debug, Default)]
pub struct Export {
    /// Empty if the span has no keys. The shard chooses its size, which is a few megabytes at most.
    pub file: Bytes,
    /// The key from which to go on, unless the file holds the whole span.
    pub next: Option<Bytes>,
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

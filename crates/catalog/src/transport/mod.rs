//! What the catalog's client asks of a shard: to read keys, and to run a command.
//!
//! Keys, values, commands and their answers are opaque bytes here.

pub mod remote;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_model::cluster::Shard;
use keelhaul_queue::{RequestContext, Tenant};
use prometheus_client::registry::Registry;
pub use remote::protocol::{Query, Span};
pub use remote::{Deposits, Remote, Subscription};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::evaluate::Clock;

/// A set of shards.
pub trait ShardSet: Send + Sync + 'static {
    /// The shard that holds the cluster map. It is the map's first.
    fn root(&self) -> Arc<dyn ShardClient>;

    /// The root shard, for the map alone. It answers even if it has gone back in time, since an
    /// operator needs the map to learn of that, and to accept it.
    fn root_for_map(&self) -> Arc<dyn ShardClient> {
        self.root()
    }

    /// Any shard of the map.
    fn shard(&self, shard: &Shard) -> Arc<dyn ShardClient>;

    /// The same, for comparing it with the map. It answers even while it is
    /// [unchecked](remote::lineage::Lineage::is_unchecked).
    fn shard_for_map(&self, shard: &Shard) -> Arc<dyn ShardClient> {
        self.shard(shard)
    }

    /// Changes whenever an unchecked shard refuses this process, if any can.
    fn refusals_as_unchecked(&self) -> Option<watch::Receiver<()>> {
        None
    }

    /// Tells [`Self::root`] where the latest map says that its members are.
    fn follow_root(&self, root: &Shard);

    /// Gives the [era](remote::lineage::Lineage::era) for the attempts that name none.
    fn follow_era(&self, _era: u64) {}

    /// The marks of this process's writes, if it keeps marks.
    fn deposits(&self) -> Option<Arc<Deposits>> {
        None
    }

    /// Exports how long the shards take, and how often they do not answer.
    fn register(&self, _registry: &mut Registry) {}
}

/// One shard: an ordered, durable, strictly serializable map.
///
/// Each call is one attempt, and the caller retries. The client tells the shard how much time is
/// left until the deadline, and returns by then.
pub trait ShardClient: Send + Sync + 'static {
    /// Answers all of `query` as of one instant during the call.
    fn read(&self, query: Query, attempt: AttemptContext) -> BoxFuture<'_, Result<Answer, Fault>>;

    /// Has the shard [evaluate](crate::evaluate::evaluate) `command`, and gives the answer once the
    /// effects are committed.
    fn execute(
        &self,
        command: Bytes,
        attempt: AttemptContext,
    ) -> BoxFuture<'_, Result<Bytes, Fault>>;

    /// Has the shard report the writes of `key`. Must be called inside a tokio runtime.
    fn subscribe(&self, key: &[u8]) -> Subscription;

    /// Asks each of the shard's members how it is.
    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>>;

    /// Whether a new request that needs this kind of work should be refused (P6.d).
    fn is_overloaded(&self, work: Work, request: &RequestContext) -> bool;

    /// Whether the shard's leader has been answering this process.
    fn reaches_leader(&self) -> bool;

    /// Shows the shard this process's [mark](remote::lineage), unless a request has done so since
    /// the last call. It does not wait for an answer.
    fn remind(&self) {}
}

/// Whom an attempt is for, and how long it may take.
#[derive(Clone, Copy, Debug)]
pub struct AttemptContext {
    /// Whose share of the shard it uses.
    pub tenant: Tenant,
    /// When its caller stops waiting.
    pub deadline: Instant,
    /// The [era](remote::lineage::Lineage::era) of what it was made from, such as a bucket's id. It is
    /// sent in no other, however long it waits. With none, it is of the era in which it is made.
    pub era: Option<u64>,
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
    /// It has answered that its disk or its quota is nearly used up.
    pub is_full: bool,
    /// It serves, but for this reason the shard could not count on it if another member stopped.
    pub flaw: Option<String>,
    /// What its wall clock said, or 0 if it did not answer.
    pub wall_ms: u64,
}

/// What a healthy member does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It runs the commands.
    Leader,
    /// It copies the leader's log.
    Follower,
}

/// What was read.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    /// One for each of the query's keys.
    pub values: Vec<Option<Bytes>>,
    /// The span's first keys and values, in order. If they are large there may be fewer than the
    /// limit, but there is at least one unless the span is empty.
    pub rows: Vec<(Bytes, Bytes)>,
    /// The same as a file that another shard can ingest, if the span has keys and no limit. The
    /// shard chooses its size, which is a few megabytes at most.
    pub file: Bytes,
    /// That size, if the span has no limit. It is also what the shard has the memory to ingest.
    pub max_file_bytes: Option<u32>,
    /// The span's next key, if it has more.
    pub next: Option<Bytes>,
    /// The shard's clock, as of the read.
    pub clock: Clock,
    /// Where the shard's history ended, as of the read.
    pub tip: Option<remote::lineage::Tip>,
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

//! What the catalog's client asks of a shard: to read keys, and to run a command.
//!
//! Keys, values, commands and their answers are opaque bytes here.

pub mod recovery;
pub mod remote;
mod sieve;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_model::chunk::Program;
use keelhaul_model::cluster::Shard;
use keelhaul_model::note::{Order, Standing};
use keelhaul_queue::{Client, RequestContext, Tenant};
use prometheus_client::registry::Registry;
pub use remote::protocol::{Proof, Query, Span};
pub use remote::{Remote, Subscription};
pub use sieve::Sieve;
use tokio::time::Instant;

use crate::evaluate::Clock;

/// A set of shards.
pub trait ShardSet: Send + Sync + 'static {
    /// The shard that holds the cluster map. It is the map's first.
    fn root(&self) -> Arc<dyn ShardClient>;

    /// Any shard of the map.
    fn shard(&self, shard: &Shard) -> Arc<dyn ShardClient>;

    /// Tells [`Self::root`] where the latest map says that its members are.
    fn follow_root(&self, root: &Shard);

    /// Tells it where the process's config says that they are, now that this has changed.
    fn configure_root(&self, _endpoints: &[String]) {}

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

    /// Gives the shard's leader an order. It answers at once, even while it serves nobody.
    fn order(
        &self,
        order: Order,
        attempt: AttemptContext,
    ) -> BoxFuture<'_, Result<Standing, Fault>>;

    /// Has the shard report the writes of `key`. Must be called inside a tokio runtime.
    fn subscribe(&self, key: &[u8]) -> Subscription;

    /// Asks each of the shard's members how it is.
    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>>;

    /// Whether a new request that needs this kind of work should be refused (P6.d).
    fn is_overloaded(&self, work: Work, request: &RequestContext) -> bool;

    /// Whether the shard's leader has been answering this process.
    fn reaches_leader(&self) -> bool;

    /// Whether this process has found no way to a leader for longer than an election takes.
    fn is_down(&self) -> bool;

    /// Shows the shard the latest mark that it has given this process, unless a request has done so since
    /// the last call. It does not wait for an answer.
    fn remind(&self) {}
}

/// Whom an attempt is for, and how long it may take.
#[derive(Clone, Copy, Debug)]
pub struct AttemptContext {
    /// Whose share of the shard it uses.
    pub tenant: Tenant,
    /// Whose turn it takes, within that share.
    pub client: Client,
    /// When its caller stops waiting.
    pub deadline: Instant,
    /// What the shard must have done before it answers.
    pub proof: Proof,
}

impl AttemptContext {
    /// For the process's own work.
    pub fn own(deadline: Instant, proof: Proof) -> Self {
        Self { tenant: Tenant::default(), client: Client::default(), deadline, proof }
    }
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
    /// The same for all processes under one running kernel. It is empty if that is not known.
    pub boot_id: String,
    /// What it runs, if it has answered.
    pub program: Option<Program>,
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
    /// If the span's limit was 0.
    pub gauge: Option<Box<remote::protocol::Gauge>>,
    /// The shard's clock, as of the read.
    pub clock: Clock,
    /// Storage nodes have a note of all that was read, unless it was written with [`Proof::None`].
    pub is_confirmed: bool,
}

/// Why a read of a large cluster map is [unavailable](Fault::Unavailable), when its turn has not come.
pub(crate) const CROWDED: &str = "the root shard is sending the cluster map to other nodes";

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

//! What keepers say to each other about a lease.

use keelhaul_catalog::Cursor;
use keelhaul_catalog::transport::Sieve;
use keelhaul_model::chunk::Owner;
use keelhaul_model::cluster::KeySpan;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::Stream;
use keelhaul_node::document;
use prost::{Message, Oneof};

/// An outcome may have two lists of a thousand names.
const MAX_BYTES: usize = 4 << 20;

pub(super) async fn receive<M: Message + Default>(stream: &Stream) -> Result<M, Error> {
    let bytes = document::receive(stream, MAX_BYTES).await?;
    M::decode(&*bytes).map_err(|it| Error::new(ErrorKind::Invalid, it.to_string()))
}

/// What is left of the scan of one range.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Part {
    /// Tells it from the other parts of its pass.
    #[prost(uint32, tag = "1")]
    pub(crate) number: u32,
    #[prost(message, required, tag = "2")]
    span: KeySpan,
}

impl Part {
    pub(crate) fn new((number, cursor): (u32, Cursor)) -> Self {
        Self { number, span: cursor.into() }
    }

    pub(crate) fn cursor(&self) -> Cursor {
        self.span.clone().into()
    }
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Lease {
    #[prost(message, repeated, tag = "1")]
    pub(super) parts: Vec<Part>,
    #[prost(uint64, tag = "2")]
    pub(super) for_ms: u64,
    #[prost(oneof = "Work", tags = "3, 4")]
    pub(super) work: Option<Work>,
}

#[derive(Clone, PartialEq, Oneof)]
pub(crate) enum Work {
    #[prost(message, tag = "3")]
    Audit(AuditWork),
    #[prost(message, tag = "4")]
    Collect(CollectWork),
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct AuditWork {
    /// How many kinds of record the pass is done with.
    #[prost(uint32, tag = "1")]
    pub(crate) kinds_done: u32,
    #[prost(message, optional, tag = "2")]
    pub(crate) sieve: Option<Sieve>,
    #[prost(bool, tag = "3")]
    pub(crate) follows_event: bool,
}

/// The leader's times, which are those that gateways go by.
#[derive(Clone, Copy, PartialEq, Message)]
pub(crate) struct CollectWork {
    #[prost(uint64, tag = "1")]
    pub(crate) grace_ms: u64,
    #[prost(uint64, tag = "2")]
    pub(crate) abandon_after_ms: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Outcome {
    /// The parts that have not ended.
    #[prost(message, repeated, tag = "1")]
    pub(crate) left: Vec<Part>,
    /// These three are the audit's.
    #[prost(uint64, tag = "2")]
    pub(crate) checked_chunks: u64,
    #[prost(message, required, tag = "3")]
    pub(crate) lost: Found,
    #[prost(message, required, tag = "4")]
    pub(crate) unreachable: Found,
    /// How many garbage notes were not yet due.
    #[prost(uint64, tag = "5")]
    pub(crate) waiting: u64,
    /// Some that were due have been left for the next pass.
    #[prost(bool, tag = "6")]
    pub(crate) has_backlog: bool,
}

/// A count of missing chunks, and the first of their objects.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Found {
    #[prost(uint64, tag = "1")]
    pub(crate) chunks: u64,
    /// Those whose current version is affected, and the others.
    #[prost(message, repeated, tag = "2")]
    pub(crate) current: Vec<Owner>,
    #[prost(message, repeated, tag = "3")]
    pub(crate) others: Vec<Owner>,
    #[prost(bool, tag = "4")]
    pub(crate) has_dropped_any: bool,
}

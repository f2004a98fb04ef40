//! What every step of a request needs to know about it.

use std::time::Duration;

use keelhaul_model::checksum::BodySum;
use keelhaul_model::{Priority, time_left};
use tokio::time::Instant;
use tracing::level_filters::LevelFilter;
use tracing::{Level, Span};

/// Whom some work is for. The default is the process itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tenant(pub u64);

impl Tenant {
    /// The tenant with this name. It is the same in every process, so that a storage node can share
    /// its disk among tenants whichever gateways they come through.
    pub fn named(name: &str) -> Self {
        let mut sum = BodySum::default();
        sum.update(name.as_bytes());
        Self(sum.checksum)
    }
}

/// Tells apart those who share a tenant. Two that get the same number only share a turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Client(pub u16);

impl Client {
    /// The client at this address.
    pub fn at(address: &str) -> Self {
        Self(Tenant::named(address).0 as u16)
    }
}

/// One request, as each resource that it uses sees it. The default stands for
/// the process's own work.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestContext {
    /// The client's name for it, for logs.
    pub id: u64,
    /// Whose share of each resource it uses.
    pub tenant: Tenant,
    /// Whose turn it takes, within that share.
    pub client: Client,
    /// Which link, threads and memory it uses.
    pub priority: Priority,
    /// When its client stops waiting. A transfer that goes at its client's pace has none, and each
    /// of its steps is bounded by itself.
    pub deadline: Option<Instant>,
    /// For a transfer, how long its client waits for any one step, or 0 if that is not known.
    pub patience_ms: u32,
}

impl RequestContext {
    /// The process's own upkeep, which gives way to requests.
    pub const BACKGROUND: Self = Self {
        id: 0,
        tenant: Tenant(0),
        client: Client(0),
        priority: Priority::Background,
        deadline: None,
        patience_ms: 0,
    };

    /// When a step must end that starts now, and may take `longest` at most.
    pub fn step_deadline(&self, longest: Duration) -> Instant {
        let limit = Instant::now() + longest;
        self.deadline.map_or(limit, |deadline| deadline.min(limit))
    }

    /// When half of the time will have gone for which the client would wait for a step that starts now.
    pub fn halfway(&self) -> Option<Instant> {
        let times = self.time_left().into_iter().chain(time_left::decode(self.patience_ms));
        times.min().map(|time| Instant::now() + time / 2)
    }

    /// A span that puts the request's id on every line that is logged within it.
    pub fn span(&self) -> Span {
        tracing::error_span!("serve", request = format_args!("{:016x}", self.id))
    }

    /// Like [`span`](Self::span), but it is disabled, and costs nothing, unless some module logs its
    /// debug lines.
    pub fn debug_span(&self) -> Span {
        if LevelFilter::current() >= Level::DEBUG { self.span() } else { Span::none() }
    }

    /// Whether the deadline has passed.
    pub fn is_expired(&self) -> bool {
        self.time_left().is_some_and(|left| left.is_zero())
    }

    /// The time until the deadline, as the next hop is told it.
    pub fn time_left_ms(&self) -> u32 {
        self.time_left().map_or(0, time_left::encode)
    }

    pub(crate) fn time_left(&self) -> Option<Duration> {
        self.deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()))
    }
}

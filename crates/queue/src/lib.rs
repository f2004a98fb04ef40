//! The context of a request, and the fair queue in which it waits.
//!
//! Under overload, requests pile up in front of whichever resource is slowest. If they are served
//! in the order they came, a tenant's share is its share of the pile, and the greediest wins. So
//! each resource that can be the slowest (a shard, a link, a disk, the gateway's own cores) is
//! given only as much work as keeps it busy, and the rest waits in a [`FairQueue`]. Each resource
//! has its own, so one that stops delays only the requests that need it (P5.e). Memory is counted by
//! the budget instead of in permits, and those who wait for it are ordered by the same [`Backlog`].
//!
//! A [`RequestContext`] says whose request it is, how urgent, and until when it is wanted.

mod backlog;
mod context;
mod queue;
mod turns;

pub use backlog::{Backlog, Waiter};
pub use context::{Client, RequestContext, Tenant};
pub use queue::{FairQueue, Permit, overloaded};

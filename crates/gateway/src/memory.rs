//! The memory that a request holds besides its pages (P5.l).
//!
//! A stream's slot pays for what a put or a get of ordinary size holds while it waits for its client.
//! There are two kinds of memory beyond that.
//!
//! - Long names, much metadata or the layout of a very large object are held for as long as the
//!   client likes. They are charged to the request's tenant first, and if that is refused, the request
//!   is not [admitted](crate::admission). It does not wait, because requests that each hold a slot and wait for more could
//!   wait for one another for ever.
//! - A lookup or a commit holds its futures and messages only until other nodes have answered. That
//!   memory always comes back, so a request waits for it, and is never refused.

use std::collections::HashMap;

use keelhaul_model::Error;
use keelhaul_mux::Charge;
use keelhaul_queue::{FairQueue, Permit, RequestContext, overloaded};
use parking_lot::Mutex;

/// How much a slot is taken to have paid for: a request of 192 bytes. The tests in
/// `neighbours/parked.rs` measure such a stream against its slot's charge.
const INCLUDED_BYTES: u64 = 192 * REQUEST_EXPANSION;

/// The futures of a request's lookup or commit, with those of its calls to the catalog and of the
/// seals of its last chunk.
pub(crate) const WORK_BYTES: u64 = 12 << 10;

/// What a request is taken to hold for each byte that it arrived as. A name is copied into the
/// catalog's keys and into each chunk's seal, and metadata into the commit's records.
pub(crate) const REQUEST_EXPANSION: u64 = 8;

/// What one request holds until it ends.
#[derive(Default)]
pub(crate) struct Footprint(Mutex<(u64, Vec<Charge>)>);

impl Footprint {
    /// Adds `bytes`, and gets a `charge` for as many of them as the slot does not cover.
    pub(crate) fn grow(
        &self,
        bytes: u64,
        charge: impl FnOnce(u64) -> Option<Charge>,
    ) -> Option<()> {
        let (held, charges) = &mut *self.0.lock();
        let uncovered = (*held + bytes).saturating_sub(INCLUDED_BYTES.max(*held));
        if uncovered > 0 {
            charges.reserve_exact(1);
            charges.push(charge(uncovered)?);
        }
        *held += bytes;
        Some(())
    }
}

/// A part of the budget that has been set aside, in which answers of one kind are made.
///
/// Making a page of a list takes megabytes for a few milliseconds, so only a few are made at once,
/// and tenants get equal shares. No request may wait for its client while it has a permit.
pub(crate) struct WorkingMemory {
    queue: FairQueue,
    /// For each tenant that has a limit on its memory, the queue that it passes first, and that limit.
    limited: Mutex<HashMap<String, (FairQueue, u64)>>,
}

impl WorkingMemory {
    /// Room for so many bytes at once, or for one request if that needs more.
    pub(crate) fn new(bytes: u64) -> Self {
        Self { queue: FairQueue::new([kibibytes(bytes)]), limited: Mutex::default() }
    }

    /// Fails if a request would meet a standing queue here, or in its tenant's `own`.
    pub(crate) fn admit(
        &self,
        context: &RequestContext,
        own: Option<FairQueue>,
    ) -> Result<(), Error> {
        let is_overloaded = own.iter().chain([&self.queue]).any(|it| it.is_overloaded(context));
        if is_overloaded { Err(overloaded("the memory for lists")) } else { Ok(()) }
    }

    /// Waits for the right to use `bytes`, first in the tenant's `own` queue if it has one.
    pub(crate) async fn acquire(
        &self,
        context: &RequestContext,
        own: Option<FairQueue>,
        bytes: u64,
    ) -> Vec<Permit> {
        let mut permits = Vec::new();
        for queue in own.iter().chain([&self.queue]) {
            permits.push(queue.acquire(context, kibibytes(bytes)).await);
        }
        permits
    }

    /// The queue that keeps a tenant whose memory has a `limit` to a sixteenth of that.
    pub(crate) fn queue_of(&self, tenant: &str, limit: u64) -> FairQueue {
        let mut limited = self.limited.lock();
        if let Some((queue, _)) = limited.get(tenant).filter(|(_, known)| *known == limit) {
            return queue.clone();
        }
        let queue = FairQueue::new([kibibytes(limit / 16).max(1)]);
        limited.insert(tenant.to_owned(), (queue.clone(), limit));
        queue
    }
}

fn kibibytes(bytes: u64) -> u32 {
    u32::try_from(bytes.div_ceil(1024)).unwrap_or(u32::MAX)
}

//! The memory that a request holds besides its pages (P5.l).
//!
//! A stream's slot pays for what a put or a get of ordinary size holds while it waits for its client.
//! There are two kinds of memory beyond that.
//!
//! - Long names, much metadata or the layout of a very large object are held for as long as the
//!   client likes. They are charged to the request's tenant first, and if that is refused, the request
//!   ends as `Busy`. It does not wait, because requests that each hold a slot and wait for more could
//!   wait for one another for ever.
//! - A lookup or a commit holds its futures and messages only until other nodes have answered. That
//!   memory always comes back, so a request waits for it, and is never refused.

use std::collections::HashMap;

use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::Charge;
use keelhaul_queue::{FairQueue, Permit, overloaded};
use parking_lot::Mutex;

use crate::service::{Call, gone};

/// How much [`Call::hold`] takes a slot to have paid for: a request of 192 bytes. The tests in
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

impl Call<'_> {
    /// Charges for `bytes` more until the request ends, as far as its slot does not cover them.
    pub(crate) fn hold(self, bytes: u64) -> Result<(), Error> {
        let (held, charges) = &mut *self.footprint.0.lock();
        let uncovered = (*held + bytes).saturating_sub(INCLUDED_BYTES.max(*held));
        if uncovered > 0 {
            charges.reserve_exact(1);
            charges.push(self.charge(uncovered)?);
        }
        *held += bytes;
        Ok(())
    }

    /// Runs a step that waits only for other nodes, in memory that is charged for as long as it takes.
    pub(crate) async fn work<F: Future>(self, step: impl FnOnce() -> F) -> F::Output {
        const { assert!(size_of::<F>() as u64 <= WORK_BYTES / 2) };
        let _charge = self.charge_work().await;
        Box::pin(step()).await
    }

    /// Waits for the memory for one such step. Never wait for this while holding it.
    pub(crate) fn charge_work(self) -> impl Future<Output = Charge> + Unpin + use<> {
        self.stream.charge_work(WORK_BYTES)
    }

    /// Charges for `bytes` until the result is dropped.
    pub(crate) fn charge(self, bytes: u64) -> Result<Charge, Error> {
        let refusal = || Error::new(ErrorKind::Busy, "there is no memory for this request");
        self.stream.try_charge(bytes).ok_or_else(refusal)
    }
}

/// A fixed part of the budget, in which answers of one kind are made.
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

    /// Refuses a new request whose tenant has a standing queue here (O-76).
    pub(crate) fn admit(&self, call: Call<'_>) -> Result<(), Error> {
        let own = self.tenants_queue(call);
        let is_overloaded =
            own.iter().chain([&self.queue]).any(|it| it.is_overloaded(call.context));
        if is_overloaded { Err(overloaded("the memory for lists")) } else { Ok(()) }
    }

    /// Waits for `bytes` of it, which are given back when the result is dropped.
    pub(crate) async fn take(
        &self,
        call: Call<'_>,
        bytes: u64,
    ) -> Result<(Charge, Vec<Permit>), Error> {
        let take = async {
            let mut permits = Vec::new();
            for queue in self.tenants_queue(call).iter().chain([&self.queue]) {
                permits.push(queue.acquire(call.context, kibibytes(bytes)).await);
            }
            (call.gateway.node.budget().charge(bytes).await, permits)
        };
        tokio::select! {
            biased;
            error = call.stream.closed() => Err(gone(error)),
            taken = take => Ok(taken),
        }
    }

    /// Keeps a tenant that has a limit to a sixteenth of that.
    fn tenants_queue(&self, call: Call<'_>) -> Option<FairQueue> {
        let tenant = &call.session.pass.claims.tenant;
        let map = call.gateway.maps.borrow().clone();
        let limit = map.tenant_limits.iter().find(|it| it.tenant == *tenant)?.memory_bytes?;
        let mut limited = self.limited.lock();
        if limited.get(tenant).is_none_or(|(_, known)| *known != limit) {
            limited.insert(tenant.clone(), (FairQueue::new([kibibytes(limit / 16).max(1)]), limit));
        }
        limited.get(tenant).map(|(queue, _)| queue.clone())
    }
}

fn kibibytes(bytes: u64) -> u32 {
    u32::try_from(bytes.div_ceil(1024)).unwrap_or(u32::MAX)
}

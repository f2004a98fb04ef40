//! Each tenant's share of a server's connections and stream slots, and the limits set on it.
//!
//! Pages can be taken back, but a connection or a stalled stream lasts as long as its peer likes.
//! So a tenant that is alone may fill the budget, and two things keep it from shutting others out:
//!
//! - A tenant that holds less than the average stands ahead in the line for slots, so the shares
//!   even out as streams end.
//! - In case none ever ends, there is a reserve above the usual ceilings. A tenant may use it until
//!   it holds twice what is left there, so each newcomer leaves some for the next.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::{Budget, Charge, Class, PAGE_BYTES, Purpose};

/// The most that one tenant may have of one server. What it has already is not taken away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quota {
    /// Connections. Any more are refused as busy.
    pub connections: Option<u64>,
    /// Open streams, beyond the one that each connection can always have. Any more wait.
    pub streams: Option<u64>,
    /// Bytes of the budget, beyond the one page that each open stream can always have.
    pub memory: Option<u64>,
}

/// The tenants of one budget.
#[derive(Default)]
pub(super) struct Tenants {
    known: Mutex<Known>,
    totals: Arc<Totals>,
}

#[derive(Default)]
struct Known {
    live: HashMap<String, Weak<Tenant>>,
    quotas: HashMap<String, Quota>,
}

#[derive(Debug, Default)]
struct Totals {
    /// Those that have a connection.
    tenants: AtomicU64,
    bytes: AtomicU64,
}

#[derive(Debug, Default)]
pub(crate) struct Tenant {
    totals: Arc<Totals>,
    connections: Limited,
    slots: Limited,
    /// The charges for both.
    bytes: Limited,
}

#[derive(Debug, Default)]
struct Limited {
    count: AtomicU64,
    limit: AtomicU64,
}

/// A connection or a slot, counted against its tenant until it is dropped.
#[derive(Debug)]
pub(crate) struct Claim {
    tenant: Arc<Tenant>,
    is_connection: bool,
    bytes: u64,
}

impl Budget {
    /// Replaces all tenants' quotas. One that is not named has only its fair share to keep to.
    pub fn set_quotas(&self, quotas: HashMap<String, Quota>) {
        let mut known = self.0.shares.known.lock();
        for (name, tenant) in &known.live {
            if let Some(tenant) = tenant.upgrade() {
                tenant.set_quota(quotas.get(name).copied().unwrap_or_default());
            }
        }
        known.quotas = quotas;
    }

    pub(super) fn tenant(&self, name: &str) -> Arc<Tenant> {
        let mut known = self.0.shares.known.lock();
        if let Some(tenant) = known.live.get(name).and_then(Weak::upgrade) {
            return tenant;
        }
        known.live.retain(|_, tenant| tenant.strong_count() > 0);
        let tenant = Arc::new(Tenant { totals: self.0.shares.totals.clone(), ..Tenant::default() });
        tenant.set_quota(known.quotas.get(name).copied().unwrap_or_default());
        known.live.insert(name.to_owned(), Arc::downgrade(&tenant));
        tenant
    }

    /// The charge for one more connection of `tenant`'s, if it may have one.
    pub(crate) fn admit(&self, tenant: &str, bytes: u64) -> Option<Charge> {
        let claim = self.tenant(tenant).claim(true, bytes)?;
        let charge = self.try_take(Purpose::Connection, bytes);
        Some(charge.or_else(|| claim.take_reserve(self))?.backing(claim))
    }
}

impl Tenant {
    pub(crate) fn claim_slot(self: &Arc<Self>, bytes: u64) -> Option<Claim> {
        self.claim(false, bytes)
    }

    /// Whether it has used half of some limit. Slots given on a guess could then be missed on its
    /// other connections.
    pub(crate) fn is_near_limit(&self) -> bool {
        [&self.slots, &self.bytes].iter().any(|it| it.count.load(Relaxed) >= it.room())
    }

    /// How many pages of surplus its quota allows in `class`. Small requests have a part of their
    /// own, as they have of the whole budget.
    pub(super) fn most_pages(&self, class: Class) -> u64 {
        if self.bytes.limit.load(Relaxed) == u64::MAX {
            return u64::MAX;
        }
        let eighth = self.bytes.room() / PAGE_BYTES / 8;
        if class == Class::Small { eighth } else { 7 * eighth }
    }

    fn set_quota(&self, Quota { connections, streams, memory }: Quota) {
        for (limited, limit) in
            [(&self.connections, connections), (&self.slots, streams), (&self.bytes, memory)]
        {
            limited.limit.store(limit.unwrap_or(u64::MAX), Relaxed);
        }
    }

    fn claim(self: &Arc<Self>, is_connection: bool, bytes: u64) -> Option<Claim> {
        let before = self.counter(is_connection).add(1)?;
        self.totals.tenants.fetch_add((is_connection && before == 0).into(), Relaxed);
        let mut claim = Claim { tenant: self.clone(), is_connection, bytes: 0 };
        self.bytes.add(bytes)?;
        self.totals.bytes.fetch_add(bytes, Relaxed);
        claim.bytes = bytes;
        Some(claim)
    }

    fn counter(&self, is_connection: bool) -> &Limited {
        if is_connection { &self.connections } else { &self.slots }
    }
}

impl Limited {
    /// The count before, unless this would pass the limit.
    fn add(&self, amount: u64) -> Option<u64> {
        let limit = self.limit.load(Relaxed);
        let add = |count: u64| Some(count + amount).filter(|&sum| sum <= limit);
        self.count.fetch_update(Relaxed, Relaxed, add).ok()
    }

    fn room(&self) -> u64 {
        self.limit.load(Relaxed).saturating_sub(self.count.load(Relaxed))
    }
}

impl Claim {
    /// The line in which to wait for a slot's memory.
    pub(crate) fn line(&self) -> Purpose {
        let Tenant { totals, bytes, .. } = &*self.tenant;
        let tenants = totals.tenants.load(Relaxed);
        let is_modest = bytes.count.load(Relaxed) * tenants < totals.bytes.load(Relaxed);
        if tenants > 1 && is_modest { Purpose::ModestStream } else { Purpose::Stream }
    }

    /// Takes the memory from the reserve, if the tenant holds little enough.
    pub(crate) fn take_reserve(&self, budget: &Budget) -> Option<Charge> {
        let Tenant { totals, bytes, .. } = &*self.tenant;
        let is_newcomer = totals.tenants.load(Relaxed) > 1
            && bytes.count.load(Relaxed) <= 2 * budget.room(Purpose::Newcomer);
        is_newcomer.then(|| budget.take(Purpose::Newcomer, self.bytes))?
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let Tenant { totals, bytes, .. } = &*self.tenant;
        bytes.count.fetch_sub(self.bytes, Relaxed);
        totals.bytes.fetch_sub(self.bytes, Relaxed);
        let before = self.tenant.counter(self.is_connection).count.fetch_sub(1, Relaxed);
        totals.tenants.fetch_sub((self.is_connection && before == 1).into(), Relaxed);
    }
}

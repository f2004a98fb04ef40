//! Each tenant's share of a server's connections and stream slots, and the limits set on it.
//!
//! Pages can be taken back, but a connection or a stalled stream lasts as long as its peer likes.
//! So a tenant that is alone may fill the budget, and two things keep it from shutting others out:
//!
//! - Of the tenants that wait for memory, the one that holds least goes first, so the shares even out
//!   as streams end.
//! - In case none ever ends, there is a reserve above the usual ceilings. A tenant may use it until
//!   it holds twice what is left there, so each newcomer leaves some for the next.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::intake::TenantIntake;
use super::{Budget, Charge, Class, PAGE_BYTES, Purpose};

/// The most that one tenant may have of one server. What it has already is not taken away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quota {
    /// Connections. Any more are refused as busy.
    pub connections: Option<u64>,
    /// Open streams, beyond each connection's own slots. Any more wait.
    pub streams: Option<u64>,
    /// Bytes of the budget. Each slot counts with the one page that its stream can always have.
    pub memory: Option<u64>,
}

/// The tenants of one budget.
#[derive(Default)]
pub(super) struct Tenants {
    known: Mutex<Known>,
    /// How many have a connection.
    connected: Arc<AtomicU64>,
}

#[derive(Default)]
struct Known {
    live: HashMap<String, Weak<Tenant>>,
    quotas: HashMap<String, Quota>,
}

#[derive(Debug, Default)]
pub(crate) struct Tenant {
    pub(crate) id: keelhaul_queue::Tenant,
    /// How many of the budget's tenants have a connection.
    connected: Arc<AtomicU64>,
    connections: Limited,
    slots: Limited,
    /// Its charges, and its limit on memory.
    bytes: Limited,
    /// Its slots, with those that came with its connections. Each may always take one page.
    first_pages: AtomicU64,
    /// What it holds in each [`Class`].
    pages: [AtomicU32; 2],
    pub(crate) intake: Arc<TenantIntake>,
}

#[derive(Debug, Default)]
struct Limited {
    count: AtomicU64,
    limit: AtomicU64,
}

/// What a tenant is charged for.
#[derive(Clone, Copy, Debug)]
enum Item {
    /// A connection, which brings so many slots of its own.
    Connection {
        slots: u32,
    },
    Slot,
    /// What a request holds beyond its slot's charge.
    Request,
}

impl Item {
    fn first_pages(self) -> u64 {
        match self {
            Self::Connection { slots } => slots.into(),
            Self::Slot => 1,
            Self::Request => 0,
        }
    }

    /// In eighths: how much of its tenant's limit may be taken afterwards, not counting surplus.
    /// Slots stop first, so that the requests which come on them can still be served.
    fn ceiling(self) -> u64 {
        match self {
            Self::Slot => 6,
            Self::Connection { .. } => 7,
            Self::Request => 8,
        }
    }
}

/// An item, counted against its tenant until this is dropped.
#[derive(Debug)]
pub(crate) struct Claim {
    tenant: Arc<Tenant>,
    item: Item,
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
        let (id, connected) =
            (keelhaul_queue::Tenant::named(name), self.0.shares.connected.clone());
        let tenant = Arc::new(Tenant { id, connected, ..Tenant::default() });
        tenant.set_quota(known.quotas.get(name).copied().unwrap_or_default());
        known.live.insert(name.to_owned(), Arc::downgrade(&tenant));
        tenant
    }

    /// The charge for one more connection of `tenant`'s, with its own `slots`, if it may have one.
    pub(crate) fn admit(&self, tenant: &str, bytes: u64, slots: u32) -> Option<Charge> {
        self.tenant(tenant)
            .claim(Item::Connection { slots }, bytes)?
            .take(self, Purpose::Connection)
    }
}

impl Tenant {
    pub(crate) fn claim_slot(self: &Arc<Self>, bytes: u64) -> Option<Claim> {
        self.claim(Item::Slot, bytes)
    }

    /// The charge for what one of its requests holds beyond its slot's charge, if it may hold that.
    pub(crate) fn charge_request(self: &Arc<Self>, budget: &Budget, bytes: u64) -> Option<Charge> {
        let charge =
            self.claim(Item::Request, bytes).and_then(|it| it.take(budget, Purpose::Request));
        if charge.is_none() {
            budget.note_refusal();
        }
        charge
    }

    /// Takes memory from the reserve for newcomers, if the tenant holds little enough.
    pub(crate) fn take_reserve(&self, budget: &Budget, bytes: u64) -> Option<Charge> {
        let is_newcomer = self.connected.load(Relaxed) > 1
            && self.held_bytes() <= 2 * budget.room(Purpose::Newcomer);
        is_newcomer.then(|| budget.take(Purpose::Newcomer, bytes))?
    }

    /// Takes pages that a stream cannot move without from the same reserve, if the tenant holds few
    /// pages. So one whose pages come back goes on, however many streams it has, beside one that
    /// keeps its pages.
    pub(super) fn take_reserve_pages(&self, budget: &Budget, bytes: u64) -> Option<Charge> {
        let is_modest = self.connected.load(Relaxed) > 1
            && self.page_bytes() <= 2 * budget.room(Purpose::NewcomerPage);
        is_modest.then(|| budget.take(Purpose::NewcomerPage, bytes))?
    }

    /// Whether it has used half of what some limit allows. Slots given on a guess could then be
    /// missed on its other connections.
    pub(crate) fn is_near_limit(&self) -> bool {
        self.slots.count.load(Relaxed) >= self.slots.room()
            || 2 * self.committed() >= self.most_committed(Item::Slot)
    }

    pub(super) fn pages(&self, class: Class) -> &AtomicU32 {
        &self.pages[class as usize]
    }

    /// How many pages of surplus its quota allows in `class`. Small requests have a part of their
    /// own, as they have of the whole budget.
    ///
    /// Pages get three quarters of what is not committed. The rest is left for memory that the tenant
    /// causes and is not charged for: that in which its answers are made, and what the allocator has
    /// yet to give back. With less, a tenant that fills its pages takes more than its limit (P5.l).
    pub(super) fn most_pages(&self, class: Class) -> u64 {
        let limit = self.bytes.limit.load(Relaxed);
        if limit == u64::MAX {
            return u64::MAX;
        }
        let eighth = limit.saturating_sub(self.committed()) / 4 * 3 / PAGE_BYTES / 8;
        if class == Class::Small { eighth } else { 7 * eighth }
    }

    /// The bytes that it holds or may take whatever else happens.
    fn committed(&self) -> u64 {
        self.bytes.count.load(Relaxed) + self.first_pages.load(Relaxed) * PAGE_BYTES
    }

    fn most_committed(&self, item: Item) -> u64 {
        self.bytes.limit.load(Relaxed) / 8 * item.ceiling()
    }

    /// Its charges and its pages.
    pub(super) fn held_bytes(&self) -> u64 {
        self.bytes.count.load(Relaxed) + self.page_bytes()
    }

    fn page_bytes(&self) -> u64 {
        self.pages.iter().map(|pages| u64::from(pages.load(Relaxed)) * PAGE_BYTES).sum()
    }

    fn set_quota(&self, Quota { connections, streams, memory }: Quota) {
        for (limited, limit) in
            [(&self.connections, connections), (&self.slots, streams), (&self.bytes, memory)]
        {
            limited.limit.store(limit.unwrap_or(u64::MAX), Relaxed);
        }
    }

    fn claim(self: &Arc<Self>, item: Item, bytes: u64) -> Option<Claim> {
        match item {
            Item::Connection { .. } => {
                let is_first = self.connections.add(1)? == 0;
                self.connected.fetch_add(is_first.into(), Relaxed);
            }
            Item::Slot => _ = self.slots.add(1)?,
            Item::Request => {}
        }
        self.first_pages.fetch_add(item.first_pages(), Relaxed);
        self.bytes.count.fetch_add(bytes, Relaxed);
        // It is counted before it is checked, so two claims cannot both take the last of the limit.
        let claim = Claim { tenant: self.clone(), item, bytes };
        let committed = self.committed();
        let fits = committed <= self.most_committed(item)
            && committed + self.page_bytes() <= self.bytes.limit.load(Relaxed);
        fits.then_some(claim)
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
    fn take(self, budget: &Budget, purpose: Purpose) -> Option<Charge> {
        let charge = budget.try_take(purpose, self.bytes);
        Some(charge.or_else(|| self.tenant.take_reserve(budget, self.bytes))?.backing(self))
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let Tenant { connected, connections, slots, bytes, first_pages, .. } = &*self.tenant;
        bytes.count.fetch_sub(self.bytes, Relaxed);
        first_pages.fetch_sub(self.item.first_pages(), Relaxed);
        match self.item {
            Item::Connection { .. } => {
                let was_last = connections.count.fetch_sub(1, Relaxed) == 1;
                connected.fetch_sub(was_last.into(), Relaxed);
            }
            Item::Slot => _ = slots.count.fetch_sub(1, Relaxed),
            Item::Request => {}
        }
    }
}

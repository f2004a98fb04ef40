//! The process's memory budget.
//!
//! Everything is taken from one counter, but each [`Purpose`] must stop at its own ceiling, and
//! the more it is needed to free other memory, the higher that is. So pressure first stops windows
//! from growing, then admits fewer streams, and still leaves each admitted stream a page to move
//! with, and a link to move it over. [`ceilings`] derives the figures.

mod account;
mod ceilings;
mod free_list;
mod intake;
mod links;
mod loan;
mod own_page;
mod page;
mod tenant;

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::{fmt, mem};

use keelhaul_queue::Backlog;
use keelhaul_wire::BLOCK_SIZE;
use keelhaul_wire::policy::SlotController;
use keelhaul_wire::policy::{Crowds, Direction, PaceReport};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

pub use self::account::{Account, Lease};
pub use self::free_list::trim_free_pages;
pub(crate) use self::intake::Intake;
pub(crate) use self::links::OpenLink;
pub use self::links::{LinkMemory, RESTING_PER_LINK};
pub use self::loan::{Borrower, Loan};
pub(crate) use self::own_page::{FirstPage, OwnPage, PageWait};
pub(crate) use self::page::Buffer;
pub use self::page::{Block, Page, SharedBlock};
pub use self::tenant::Quota;
pub(crate) use self::tenant::{Claim, Tenant};
use crate::pace_clock::PaceClock;

pub(crate) const PAGE_BYTES: u64 = BLOCK_SIZE as u64;

/// What memory is wanted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A link or a request to another node, without which held pages could not be passed on.
    Essential,
    /// What a request holds while other nodes work for it. It waits for no client meanwhile.
    Work,
    /// What an admitted stream needs to go on at all, such as its first page.
    Progress,
    /// A stream slot.
    Stream,
    /// A peer that has not yet said who it is.
    Handshake,
    /// A connection from a client.
    Connection,
    /// What a request holds beyond its slot's charge.
    Request,
    /// Any of those, for a tenant that finds the server filled by others.
    Newcomer,
    /// A stream's first page, for a tenant that finds the pages taken by others.
    NewcomerPage,
    /// Room in a table of the process's own, where pages are entered before they are let go.
    Table,
    /// Whatever only makes things faster.
    Surplus,
}

impl Purpose {
    /// Those that may wait in a queue, most urgent first.
    const QUEUED: [Self; 5] =
        [Self::Essential, Self::Work, Self::Progress, Self::Stream, Self::Handshake];

    /// In percent: how full the budget may be afterwards, and how much of it may be overhead.
    fn ceilings(self) -> (u64, u64) {
        use self::ceilings::*;
        match self {
            Self::Essential => (ESSENTIAL, 100),
            Self::Table => (ESSENTIAL, TABLE_OVERHEAD),
            Self::Work => (WORK, 100),
            Self::Handshake => (HANDSHAKE, 100),
            Self::Newcomer => (NEWCOMER, NEWCOMER_OVERHEAD),
            Self::NewcomerPage => (NEWCOMER, 100),
            Self::Connection => (CONNECTION, CONNECTION_OVERHEAD),
            Self::Request => (CONNECTION, REQUEST_OVERHEAD),
            Self::Progress => (PROGRESS, 100),
            Self::Stream => (STREAM, STREAM_OVERHEAD),
            Self::Surplus => (SURPLUS, 100),
        }
    }

    /// Whether the memory comes back soon, whatever the peer does. It then does not count towards
    /// the ceilings on overhead.
    fn is_brief(self) -> bool {
        matches!(self, Self::Work | Self::Progress | Self::NewcomerPage | Self::Handshake)
    }
}

/// Each tenant has a tree of accounts for each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Class {
    Ordinary,
    /// Requests that move up to 256 KiB. When the surplus has gone, they may still hold
    /// [`ceilings::SMALL_SHARE`] percent of the budget.
    Small,
}

/// One process's memory for streams. Clones share it.
#[derive(Clone)]
pub struct Budget(Arc<Inner>);

struct Inner {
    limit: u64,
    /// Charges and leased pages, in bytes. It never passes `limit`.
    used: AtomicU64,
    /// The charges among them.
    overhead: AtomicU64,
    /// The charges that are not brief.
    lasting: AtomicU64,
    /// The leased pages that exist.
    filled_pages: AtomicU64,
    /// The leased pages that are in accounts for small requests.
    small_pages: AtomicU64,
    /// How often surplus was asked for and not fully given.
    refusals: AtomicU64,
    refused: Notify,
    /// The total length of `queues`, so that the usual case takes no lock.
    waiting: AtomicUsize,
    queues: Mutex<[Backlog<Waiter>; Purpose::QUEUED.len()]>,
    tenants: Mutex<HashMap<(String, Class), Weak<account::Node>>>,
    shares: tenant::Tenants,
    links: Mutex<links::Links>,
    lent: loan::Lent,
    /// The network too is shared by all of a process's connections.
    crowds: Crowds,
    pace_clock: PaceClock,
    paces: AtomicBool,
}

struct Waiter {
    /// `None` for the process's own needs, which go first.
    tenant: Option<Arc<Tenant>>,
    bytes: u64,
    /// Memory is handed over, not just announced, so a waiter that is not being polled cannot
    /// hold up the queue.
    reply: oneshot::Sender<Charge>,
}

impl keelhaul_queue::Waiter for Waiter {
    fn has_left(&self) -> bool {
        self.reply.is_closed()
    }
}

/// A wait for memory. Dropping it leaves the queue.
#[derive(Debug)]
pub(crate) struct QueueEntry {
    budget: Budget,
    reply: oneshot::Receiver<Charge>,
}

impl Future for QueueEntry {
    type Output = Charge;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Charge> {
        let reply = Pin::new(&mut self.reply).poll(cx);
        reply.map(|charge| charge.expect("the queue drops only those who have left it"))
    }
}

impl Drop for QueueEntry {
    /// Whoever was behind may need less, and be able to go on now.
    fn drop(&mut self) {
        self.reply.close();
        if self.budget.has_waiters() {
            self.budget.serve_waiters();
        }
    }
}

/// Where a budget has gone, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The budget. The next four never add up to more.
    pub limit: u64,
    /// Charges for connections, stream slots and the like.
    pub overhead: u64,
    /// Pages set aside, as credit or for reads, that hold nothing yet.
    pub granted: u64,
    /// Pages that hold bytes.
    pub held: u64,
    /// What a cache keeps while nobody else wants the memory.
    pub cached: u64,
    /// How many are waiting for memory.
    pub waiting: u64,
}

impl Budget {
    /// A budget of `limit` bytes.
    pub fn new(limit: u64) -> Self {
        free_list::widen(limit);
        Self(Arc::new(Inner {
            limit,
            used: AtomicU64::new(0),
            overhead: AtomicU64::new(0),
            lasting: AtomicU64::new(0),
            filled_pages: AtomicU64::new(0),
            small_pages: AtomicU64::new(0),
            refusals: AtomicU64::new(0),
            refused: Notify::new(),
            waiting: AtomicUsize::new(0),
            queues: Mutex::default(),
            tenants: Mutex::default(),
            shares: tenant::Tenants::default(),
            links: Mutex::default(),
            lent: loan::Lent::default(),
            crowds: Crowds::default(),
            pace_clock: PaceClock::new(),
            paces: AtomicBool::new(true),
        }))
    }

    /// Whether its later connections may hold bulk back while the network has a queue. At first they may.
    pub fn set_pacing(&self, is_on: bool) {
        self.0.paces.store(is_on, Relaxed);
    }

    pub(crate) fn paces(&self) -> bool {
        self.0.paces.load(Relaxed)
    }

    pub(crate) fn pace_clock(&self) -> PaceClock {
        self.0.pace_clock
    }

    /// How its connections' bulk is paced: what they send, and what they receive.
    pub fn pacing(&self) -> [[PaceReport; 4]; 2] {
        let now = self.0.pace_clock.now();
        [Direction::Out, Direction::In].map(|direction| self.0.crowds.report(direction, now))
    }

    pub(crate) fn crowds(&self) -> &Crowds {
        &self.0.crowds
    }

    /// A new account under `tenant`'s, with a connection's share.
    pub fn account(&self, tenant: &str) -> Account {
        self.account_of(tenant, Class::Ordinary, None)
    }

    pub(crate) fn account_of(
        &self,
        tenant: &str,
        class: Class,
        own_page: Option<Arc<OwnPage>>,
    ) -> Account {
        let key = (tenant.to_owned(), class);
        let mut tenants = self.0.tenants.lock();
        if let Some(node) = tenants.get(&key).and_then(Weak::upgrade) {
            return Account(node).child_with(own_page);
        }
        tenants.retain(|_, node| node.strong_count() > 0);
        let account = Account::root(self.clone(), self.tenant(tenant), class);
        tenants.insert(key, Arc::downgrade(&account.0));
        account.child_with(own_page)
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Waits for memory that is not pages, and that will be given back soon.
    ///
    /// Only a thirty-second of the budget is sure to come free, so no more than that is charged.
    pub async fn charge(&self, bytes: u64) -> Charge {
        self.wait_for(Purpose::Progress, bytes.min(PAGE_BYTES.max(self.0.limit / 32))).await
    }

    /// Takes memory for a use of the process's own, which must not depend on what its peers do.
    /// Call it before serving them. `None` if the budget is too small.
    pub fn set_aside(&self, bytes: u64) -> Option<Charge> {
        self.take(Purpose::Connection, bytes)
    }

    /// Takes memory for a table of the process's own that grows while peers are served, and that
    /// has a bound of its own. Pages that fill the budget leave room for it, since it frees them.
    pub fn grow_table(&self, bytes: u64) -> Option<Charge> {
        self.take(Purpose::Table, bytes)
    }

    /// Takes memory that is not pages, if there is surplus.
    pub fn try_charge(&self, bytes: u64) -> Option<Charge> {
        self.try_take(Purpose::Surplus, bytes)
    }

    /// Resolves when someone gets less memory than they asked for: time to drop read-ahead.
    pub async fn pressure(&self) {
        let refused = self.0.refused.notified();
        if !self.has_waiters() {
            refused.await;
        }
    }

    /// Where the budget has gone. The figures are read one after another, not at one instant.
    pub fn usage(&self) -> Usage {
        let used = self.0.used.load(Relaxed);
        let overhead = self.0.overhead.load(Relaxed).min(used);
        let held = (self.0.filled_pages.load(Relaxed) * PAGE_BYTES).min(used - overhead);
        let waiting = self.0.waiting.load(Relaxed) as u64;
        let (granted, cached) = (used - overhead - held, self.0.lent.bytes.load(Relaxed));
        Usage { limit: self.0.limit, overhead, granted, held, cached, waiting }
    }

    /// How many bytes are free for whatever only makes things faster.
    pub(crate) fn surplus(&self) -> u64 {
        self.room(Purpose::Surplus)
    }

    /// Whether anybody is waiting for memory, or may be at any moment. A wait for pages comes only
    /// after the surplus has gone, and a wait for slots only after they have been rationed.
    pub fn is_short(&self) -> bool {
        self.has_waiters()
            || self.surplus() < PAGE_BYTES
            || self.overhead_percent() >= SlotController::RATIONED_FROM
    }

    pub(crate) fn has_waiters(&self) -> bool {
        self.0.waiting.load(SeqCst) > 0
    }

    pub(crate) fn refusals(&self) -> u64 {
        self.0.refusals.load(Relaxed)
    }

    pub(crate) fn overhead_percent(&self) -> u64 {
        self.0.lasting.load(Relaxed) * 100 / self.0.limit.max(1)
    }

    /// Takes memory at once or not at all, and never ahead of those who wait for the same.
    pub(crate) fn try_take(&self, purpose: Purpose, bytes: u64) -> Option<Charge> {
        if self.has_waiters()
            && self.0.queues.lock().get(purpose as usize).is_some_and(|queue| !queue.is_empty())
        {
            return None;
        }
        self.take(purpose, bytes)
    }

    pub(crate) async fn wait_for(&self, purpose: Purpose, bytes: u64) -> Charge {
        match self.try_take(purpose, bytes) {
            Some(charge) => charge,
            None => self.enqueue(purpose, None, bytes).await,
        }
    }

    /// Takes memory, or else waits for it in `entry` and has `cx` woken. A connection has one entry
    /// for each purpose, however many of its streams are waiting, so connections are served in rotation.
    pub(crate) fn poll_take(
        &self,
        entry: &mut Option<QueueEntry>,
        tenant: &Arc<Tenant>,
        purpose: Purpose,
        bytes: u64,
        cx: &mut Context<'_>,
    ) -> Option<Charge> {
        if entry.is_none()
            && let Some(charge) = self.try_take(purpose, bytes)
        {
            return Some(charge);
        }
        let waiting =
            entry.get_or_insert_with(|| self.enqueue(purpose, Some(tenant.clone()), bytes));
        let Poll::Ready(charge) = Pin::new(waiting).poll(cx) else { return None };
        *entry = None;
        Some(charge)
    }

    /// Joins the queue for one of the [`Purpose::QUEUED`], where the tenant that holds the least
    /// memory goes first.
    pub(crate) fn enqueue(
        &self,
        purpose: Purpose,
        tenant: Option<Arc<Tenant>>,
        bytes: u64,
    ) -> QueueEntry {
        let (reply, granted) = oneshot::channel();
        {
            let mut queues = self.0.queues.lock();
            let id = tenant.as_ref().map(|tenant| tenant.id).unwrap_or_default();
            queues[purpose as usize].push(id, Default::default(), Waiter { tenant, bytes, reply });
            self.0.waiting.store(queues.iter().map(Backlog::len).sum(), SeqCst);
        }
        self.note_refusal();
        // Memory may have been freed after the caller looked and before `waiting` was raised.
        self.serve_waiters();
        QueueEntry { budget: self.clone(), reply: granted }
    }

    fn take(&self, purpose: Purpose, bytes: u64) -> Option<Charge> {
        let (ceiling, overhead_ceiling) = purpose.ceilings();
        if self.0.lasting.load(SeqCst).saturating_add(bytes) > self.percent(overhead_ceiling) {
            return None;
        }
        let ceiling = self.percent(ceiling);
        let fits = |used: u64| Some(used + bytes).filter(|&total| total <= ceiling);
        self.0.used.fetch_update(SeqCst, SeqCst, fits).ok()?;
        self.recall_loan();
        self.0.overhead.fetch_add(bytes, SeqCst);
        let lasting = if purpose.is_brief() { 0 } else { bytes };
        self.0.lasting.fetch_add(lasting, SeqCst);
        Some(Charge { budget: self.clone(), bytes, lasting, _claim: None })
    }

    /// How many more bytes could be taken for `purpose`.
    fn room(&self, purpose: Purpose) -> u64 {
        let (ceiling, overhead_ceiling) = purpose.ceilings();
        let below =
            |percent, it: &AtomicU64| self.percent(percent).saturating_sub(it.load(Relaxed));
        below(ceiling, &self.0.used).min(below(overhead_ceiling, &self.0.lasting))
    }

    /// Takes as many pages of surplus as `share` allows, given how many are free.
    fn take_surplus(&self, class: Class, share: impl Fn(u64) -> u32) -> u32 {
        let ceiling = self.percent(Purpose::Surplus.ceilings().0);
        let band = self.percent(ceilings::SMALL_SHARE);
        let extra = match class {
            Class::Ordinary => 0,
            Class::Small => band.saturating_sub(self.0.small_pages.load(Relaxed) * PAGE_BYTES),
        };
        let mut pages = 0;
        let _ = self.0.used.fetch_update(SeqCst, SeqCst, |used| {
            let extra = extra.min(self.percent(ceilings::SMALL).saturating_sub(used));
            pages = share(ceiling.saturating_sub(used).max(extra) / PAGE_BYTES);
            (pages > 0).then_some(used + u64::from(pages) * PAGE_BYTES)
        });
        self.recall_loan();
        pages
    }

    fn release(&self, bytes: u64) {
        let used = self.0.used.fetch_sub(bytes, SeqCst);
        assert!(used >= bytes, "more is given back than was taken");
        if self.has_waiters() {
            self.serve_waiters();
        }
    }

    fn serve_waiters(&self) {
        // One at a time and outside the lock: a waiter that has just left gives its memory back.
        while let Some((waiter, charge)) = self.next_waiter() {
            let _ = waiter.reply.send(charge);
        }
    }

    fn next_waiter(&self) -> Option<(Waiter, Charge)> {
        let mut queues = self.0.queues.lock();
        let held = |_, waiter: &Waiter| waiter.tenant.as_deref().map_or(0, Tenant::held_bytes);
        let next = queues.iter_mut().zip(Purpose::QUEUED).find_map(|(queue, purpose)| {
            queue.pop(held, |_, waiter| self.take(purpose, waiter.bytes))
        });
        self.0.waiting.store(queues.iter().map(Backlog::len).sum(), SeqCst);
        next
    }

    fn note_refusal(&self) {
        self.0.refusals.fetch_add(1, Relaxed);
        self.0.refused.notify_waiters();
    }

    fn percent(&self, percent: u64) -> u64 {
        self.0.limit / 100 * percent
    }
}

impl fmt::Debug for Budget {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.usage().fmt(f)
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        free_list::narrow(self.limit);
    }
}

/// Budget taken for something other than pages. Dropping it gives it back.
#[derive(Debug)]
#[must_use = "the memory is given back when this is dropped"]
pub struct Charge {
    budget: Budget,
    bytes: u64,
    /// All that was taken, or none.
    lasting: u64,
    _claim: Option<Claim>,
}

impl Charge {
    /// Keeps `claim` for as long as the memory.
    pub(crate) fn backing(mut self, claim: Claim) -> Self {
        self._claim = Some(claim);
        self
    }

    /// Stops counting this as overhead. The caller now answers for its bytes.
    fn into_pages(mut self) {
        self.budget.0.overhead.fetch_sub(mem::take(&mut self.bytes), SeqCst);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.0.lasting.fetch_sub(self.lasting, SeqCst);
        if self.bytes > 0 {
            self.budget.0.overhead.fetch_sub(self.bytes, SeqCst);
            self.budget.release(self.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p5_g_memory_is_short_between_two_waits_for_a_slot() {
        let budget = Budget::new(32 << 20);
        assert!(!budget.is_short());
        let slot = || budget.try_take(Purpose::Stream, 4 << 10);
        let mut slots = Vec::from_iter(std::iter::from_fn(slot));
        // The streams of a whole connection end, and nobody has asked for their slots yet.
        slots.truncate(slots.len() - 128);
        assert!(budget.is_short(), "it is not short at {budget:?}");
    }
}

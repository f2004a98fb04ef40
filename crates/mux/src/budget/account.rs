//! Who holds the pages, and how the surplus is shared among them.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::task::{Poll, Waker};
use std::{fmt, iter, mem};

use parking_lot::Mutex;

use super::{
    Block, Budget, Buffer, Charge, Class, FirstPage, OwnPage, PAGE_BYTES, Page, PageWait, Purpose,
    SharedBlock, Tenant,
};

/// A tenant, a connection or a stream, as a holder of pages. Clones are the same account.
///
/// An account may hold a multiple of what is still *free* to its parent, so shares shrink by
/// themselves as memory fills, nobody needs to know how many others there are, and however many
/// stop with their pages in hand, some are left for a newcomer.
#[derive(Clone)]
pub struct Account(pub(super) Arc<Node>);

pub(super) struct Node {
    pub(super) budget: Budget,
    parent: Option<Account>,
    /// Set in place of a parent.
    tenant: Option<Arc<Tenant>>,
    class: Class,
    /// Set for a connection that has one.
    own_page: Option<Arc<OwnPage>>,
    /// It has been lent its connection's own page, which the next that it frees will replace.
    owes_page: AtomicBool,
    /// In eighths: how many pages it may hold for each that its parent could still take.
    weight: u64,
    /// Its own pages and its children's. A root keeps this count in its tenant instead.
    held: AtomicU32,
    /// `watchers` are woken when `held` falls below this.
    wake_below: AtomicU32,
    watchers: Mutex<Vec<Waker>>,
}

impl Node {
    fn held(&self) -> &AtomicU32 {
        self.tenant.as_ref().map_or(&self.held, |tenant| tenant.pages(self.class))
    }
}

/// Alone, a tenant can have 8/9 of the surplus, a connection 2/3 of that, and a stream 1/9 of that.
const TENANT_WEIGHT: u64 = 64;
const CONNECTION_WEIGHT: u64 = 16;
const STREAM_WEIGHT: u64 = 1;

impl Account {
    pub(super) fn root(budget: Budget, tenant: Arc<Tenant>, class: Class) -> Self {
        Self::new(budget, None, Some(tenant), class, TENANT_WEIGHT, None)
    }

    pub(crate) fn tenant(&self) -> Arc<Tenant> {
        self.lineage().find_map(|node| node.tenant.clone()).expect("a root has a tenant")
    }

    /// A new account within this one's share.
    #[must_use]
    pub fn child(&self) -> Self {
        self.child_with(None)
    }

    pub(super) fn child_with(&self, own_page: Option<Arc<OwnPage>>) -> Self {
        let weight = if self.0.parent.is_none() { CONNECTION_WEIGHT } else { STREAM_WEIGHT };
        Self::new(self.0.budget.clone(), Some(self.clone()), None, self.0.class, weight, own_page)
    }

    fn new(
        budget: Budget,
        parent: Option<Self>,
        tenant: Option<Arc<Tenant>>,
        class: Class,
        weight: u64,
        own_page: Option<Arc<OwnPage>>,
    ) -> Self {
        let (owes_page, held, wake_below, watchers) = Default::default();
        Self(Arc::new(Node {
            budget,
            parent,
            tenant,
            class,
            own_page,
            owes_page,
            weight,
            held,
            wake_below,
            watchers,
        }))
    }

    /// The budget that this account is part of.
    pub fn budget(&self) -> &Budget {
        &self.0.budget
    }

    /// How many pages it and its children hold, filled or not.
    pub fn held(&self) -> u32 {
        self.0.held().load(SeqCst)
    }

    /// Takes between one page and `most`.
    ///
    /// An account that holds nothing always gets a page in the end. One that holds some gets only
    /// surplus, and may have to wait for its own to be freed: so never wait here while keeping
    /// pages of the same account that nobody else will free.
    pub async fn lease(&self, most: u32) -> Lease {
        loop {
            let held = self.held();
            if let Some(lease) = self.try_lease(most.max(1)) {
                return lease;
            }
            if held == 0 {
                if let Some(page) = self.try_first_page() {
                    return self.adopt(page);
                }
                return self.adopt(self.wait_for_first_page().await);
            }
            self.fewer_than(held).await;
        }
    }

    /// Takes up to `most` pages of this account's share of the surplus, if it has any left.
    pub fn try_lease(&self, most: u32) -> Option<Lease> {
        let pages = self
            .budget()
            .take_surplus(self.0.class, |free| self.share(free).min(most.into()) as u32);
        if pages < most {
            self.budget().note_refusal();
        }
        (pages > 0).then(|| self.count(pages))
    }

    /// Takes all of `pages` from this account's share of the surplus, or none.
    pub(crate) fn try_lease_whole(&self, pages: u32) -> Option<Lease> {
        let whole = |free| if self.share(free) >= pages.into() { pages } else { 0 };
        (self.budget().take_surplus(self.0.class, whole) == pages).then(|| self.count(pages))
    }

    /// Like [`lease`](Self::lease), for all of `pages`.
    pub(crate) async fn lease_whole(&self, pages: u32) -> Lease {
        loop {
            let held = self.held();
            if let Some(lease) = self.try_lease_whole(pages) {
                return lease;
            }
            self.budget().note_refusal();
            if held == 0 {
                self.for_progress(u64::from(pages) * PAGE_BYTES).await.into_pages();
                return self.count(pages);
            }
            self.fewer_than(held).await;
        }
    }

    async fn fewer_than(&self, held: u32) {
        poll_fn(|cx| if self.watch(held, cx.waker()) { Poll::Pending } else { Poll::Ready(()) })
            .await;
    }

    /// Takes `unit` pages, or a multiple up to `most`, for work that is of no use with fewer and
    /// that gives nearly all of them back soon. It waits for one unit if there is no surplus.
    ///
    /// They may be more than this account's share, but they count against it. So whatever the work
    /// keeps holds the account back from taking more.
    pub async fn lease_units(&self, unit: u32, most: u32) -> Lease {
        let mut pages = self.take_units(unit, most);
        if pages == 0 {
            self.for_progress(u64::from(unit) * PAGE_BYTES).await.into_pages();
            pages = unit;
        }
        self.count(pages)
    }

    /// Takes `unit` pages of surplus, or a multiple up to `most`, or none. They are charged to the
    /// account's parent, so a stream's window is none the smaller for them.
    pub fn try_lease_units(&self, unit: u32, most: u32) -> Option<Lease> {
        let pages = self.take_units(unit, most);
        (pages > 0).then(|| self.parent().count(pages))
    }

    /// A unit may be more than a stream's share of the surplus, so this goes by the parent's.
    fn take_units(&self, unit: u32, most: u32) -> u32 {
        let units = |free| (self.parent().share(free) / u64::from(unit)).min(most.into()) as u32;
        let pages = self.budget().take_surplus(self.0.class, |free| units(free) * unit);
        if pages == 0 {
            self.budget().note_refusal();
        }
        pages
    }

    /// How many more pages of the surplus it could take now.
    pub fn available(&self) -> u64 {
        self.share(self.budget().surplus() / PAGE_BYTES)
    }

    /// Charges its tenant for memory that is not pages. `None` if the tenant is at its limit, or the
    /// budget is full.
    pub fn try_charge(&self, bytes: u64) -> Option<Charge> {
        self.tenant().charge_request(self.budget(), bytes)
    }

    /// A lease of no pages.
    pub fn empty_lease(&self) -> Lease {
        Lease { account: self.clone(), pages: 0 }
    }

    /// The memory for a page that a stream cannot move without, if it need not wait for it.
    pub(crate) fn try_first_page(&self) -> Option<FirstPage> {
        self.try_for_progress(PAGE_BYTES).map(FirstPage::Shared)
    }

    /// Waits for that memory. Any account of the same connection may [adopt](Self::adopt) it.
    pub(crate) fn wait_for_first_page(&self) -> PageWait {
        let enqueue = || self.budget().enqueue(Purpose::Progress, Some(self.tenant()), PAGE_BYTES);
        PageWait::new(self.own_page(), enqueue)
    }

    fn own_page(&self) -> Option<&OwnPage> {
        self.lineage().find_map(|node| node.own_page.as_deref())
    }

    /// Memory that a stream cannot move without.
    async fn for_progress(&self, bytes: u64) -> Charge {
        match self.try_for_progress(bytes) {
            Some(charge) => charge,
            None => self.budget().enqueue(Purpose::Progress, Some(self.tenant()), bytes).await,
        }
    }

    fn try_for_progress(&self, bytes: u64) -> Option<Charge> {
        let charge = self.budget().try_take(Purpose::Progress, bytes);
        charge.or_else(|| self.tenant().take_reserve_pages(self.budget(), bytes))
    }

    /// Turns the memory for one page into a lease of it.
    pub(crate) fn adopt(&self, page: FirstPage) -> Lease {
        match page {
            FirstPage::Shared(charge) => {
                assert_eq!(charge.bytes, PAGE_BYTES);
                charge.into_pages();
            }
            FirstPage::Own(turn) => {
                self.own_page().expect("the turn is for its connection's page").lend(turn);
                self.0.owes_page.store(true, SeqCst);
            }
        }
        self.count(1)
    }

    /// Arranges a wake-up when fewer than `pages` are held. Returns false if that is so already.
    pub(crate) fn watch(&self, pages: u32, waker: &Waker) -> bool {
        let mut watchers = self.0.watchers.lock();
        if !watchers.iter().any(|watcher| watcher.will_wake(waker)) {
            watchers.push(waker.clone());
        }
        self.0.wake_below.fetch_max(pages, SeqCst);
        self.held() >= pages
    }

    /// How many of `free` pages this account may take: the most `x` for which
    /// `held + x <= weight * (room - x)`, where `room` is what its parent may take.
    fn share(&self, free: u64) -> u64 {
        let room = self.0.parent.as_ref().map_or(free, |parent| parent.share(free));
        let held = u64::from(self.0.held().load(Relaxed));
        let share = (self.0.weight * room).saturating_sub(8 * held) / (self.0.weight + 8);
        let quota = self.0.tenant.as_ref().map_or(u64::MAX, |it| it.most_pages(self.0.class));
        share.min(quota.saturating_sub(held))
    }

    fn count(&self, pages: u32) -> Lease {
        if self.0.class == Class::Small {
            self.budget().0.small_pages.fetch_add(pages.into(), Relaxed);
        }
        for node in self.lineage() {
            node.held().fetch_add(pages, SeqCst);
        }
        Lease { account: self.clone(), pages }
    }

    fn uncount(&self, pages: u32) {
        if self.0.class == Class::Small {
            self.budget().0.small_pages.fetch_sub(pages.into(), Relaxed);
        }
        for node in self.lineage() {
            let held = node.held().fetch_sub(pages, SeqCst).checked_sub(pages);
            if held.expect("an account frees only what it holds") < node.wake_below.load(SeqCst) {
                let watchers = {
                    let mut watchers = node.watchers.lock();
                    node.wake_below.store(0, SeqCst);
                    mem::take(&mut *watchers)
                };
                watchers.into_iter().for_each(Waker::wake);
            }
        }
    }

    pub(super) fn release(&self, pages: u32) {
        // The budget first, so that whoever is woken finds the pages there.
        let owes_page = &self.0.owes_page;
        let repays = pages > 0 && owes_page.load(Relaxed) && owes_page.swap(false, SeqCst);
        if repays {
            self.own_page().expect("it was lent that page").put_back();
        }
        self.budget().release(u64::from(pages - u32::from(repays)) * PAGE_BYTES);
        self.uncount(pages);
    }

    fn parent(&self) -> &Self {
        self.0.parent.as_ref().unwrap_or(self)
    }

    fn lineage(&self) -> impl Iterator<Item = &Node> {
        iter::successors(Some(&*self.0), |node| node.parent.as_ref().map(|parent| &*parent.0))
    }
}

impl fmt::Debug for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Account").field("held", &self.held()).finish()
    }
}

/// The right to some pages. It uses no real memory until they are taken out of it.
#[derive(Debug)]
#[must_use = "the pages are given back when this is dropped"]
pub struct Lease {
    account: Account,
    pages: u32,
}

impl Lease {
    /// How many pages are left.
    pub fn pages(&self) -> u32 {
        self.pages
    }

    /// Whose they are.
    pub fn account(&self) -> &Account {
        &self.account
    }

    /// Takes out an empty page.
    pub fn page(&mut self) -> Option<Page> {
        (self.pages > 0).then(Buffer::default).and_then(|buffer| self.cover(buffer))
    }

    /// Takes out up to `pages` as a lease of their own.
    pub fn split(&mut self, pages: u32) -> Self {
        let pages = pages.min(self.pages);
        self.pages -= pages;
        Self { account: self.account.clone(), pages }
    }

    /// Takes out pages that the credit ledger says are there.
    pub(crate) fn split_exactly(&mut self, pages: u32) -> Self {
        assert!(pages <= self.pages, "credit has no memory behind it");
        self.split(pages)
    }

    /// Takes over the pages of another lease from the same budget, whichever account's it is.
    pub fn merge(&mut self, mut other: Self) {
        assert!(Arc::ptr_eq(&self.account.budget().0, &other.account.budget().0));
        let pages = mem::take(&mut other.pages);
        if pages > 0 && !Arc::ptr_eq(&self.account.0, &other.account.0) {
            self.account.count(pages).pages = 0;
            other.account.uncount(pages);
        }
        self.pages += pages;
    }

    /// Spends one page of the lease on `block`, and frees the page that it was charged as. So a
    /// block that was received can be kept without holding back its stream's credit. Nothing
    /// changes if the block has clones, or the lease is empty.
    pub fn take_over(&mut self, block: &mut Block) {
        if self.pages > 0 && block.move_to(&self.account) {
            self.pages -= 1;
        }
    }

    /// Spends one page of the lease on a block that shows the bytes of `shared`, with no copy.
    pub fn show(&mut self, shared: SharedBlock) -> Option<Block> {
        let checksum = shared.checksum();
        Some(self.cover(shared.into())?.into_block(checksum))
    }

    /// Spends one page of the lease on a buffer that exists already.
    pub(crate) fn cover(&mut self, buffer: Buffer) -> Option<Page> {
        self.pages = self.pages.checked_sub(1)?;
        Some(Page::new(buffer, self.account.clone()))
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if self.pages > 0 {
            self.account.release(self.pages);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn p5_g_a_connections_streams_take_turns_with_its_own_page() {
        let budget = Budget::new(100 << 20);
        let connection = budget.account_of("farm", Class::Ordinary, OwnPage::set_aside(&budget));
        let hoard =
            Vec::from_iter(iter::from_fn(|| budget.try_take(Purpose::Progress, PAGE_BYTES)));
        let (full, one, other) = (budget.usage(), connection.child(), connection.child());
        let first = one.lease(16).now_or_never().unwrap();
        assert_eq!((first.pages(), budget.usage().granted), (1, PAGE_BYTES));
        let (stranger, mut second) = (budget.account("farm"), Box::pin(other.lease(16)));
        let mut strangers_wait = Box::pin(stranger.lease(1));
        assert!((&mut strangers_wait).now_or_never().is_none());
        assert!((&mut second).now_or_never().is_none());
        drop(first);
        assert!(strangers_wait.now_or_never().is_none());
        drop(second.now_or_never().unwrap());
        assert_eq!(budget.usage(), full);

        // The page outlives its connection.
        let last = one.lease(1).now_or_never().unwrap();
        drop((connection, one, other, hoard));
        drop(last);
        assert_eq!(budget.usage(), Budget::new(100 << 20).usage());
        assert_eq!(budget.overhead_percent(), 0);
    }

    #[test]
    fn p5_i_a_newcomer_can_decode_though_another_tenant_has_filled_the_budget() {
        let budget = Budget::new(100 << 20);
        let _connections = ["rude", "newcomer"].map(|it| budget.admit(it, 0, 1).unwrap());
        let _hoard =
            Vec::from_iter(iter::from_fn(|| budget.try_take(Purpose::Progress, PAGE_BYTES)));
        let stream = budget.account("newcomer").child();
        let lease = stream.lease_units(7, 16).now_or_never().unwrap();
        assert_eq!((lease.pages(), stream.held()), (7, 7));
    }
}

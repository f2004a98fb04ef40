//! The memory for stripes: a capped part of the budget, which tenants share.
//!
//! A stripe's pages, for data and for parity, are taken all at once, so that stripes cannot each
//! hold a part of what they need and wait for one another (P5.g). Whether an upload should wait for
//! them depends on who has them. Stripes that wait for disks are worth waiting for, since going on
//! as copies would double the disks' work. Stripes that wait for their clients are not (P5), and
//! neither are those whose disks have stopped (P5.e).
//!
//! One tenant cannot take the pool from the others (P5.i). While it waits for pages within its own
//! limit, it holds no permit. And while its late stripes fill the pool, each of the others may
//! have a few stripes beyond the pool's capacity.
//!
//! Nor does it hold more than can be passed on in a few seconds. Only a part of it is *open* at first. A stripe that
//! is quick opens a place for another, and one that is slow shuts its own. And a client whose stripes are late
//! for its link begins no more, since they would only share that link.

use std::collections::hash_map::Entry;
use std::future::poll_fn;
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use keelhaul_coding::CELL_BLOCKS;
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::chunk::Scheme;
use keelhaul_mux::{Account, Budget, Lease, Overdue, PeerTimer, Turn};
use keelhaul_queue::{Client, FairQueue, Permit, RequestContext, Tenant};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::timers::STALL;

/// Stripes may have this fraction of the budget.
const BUDGET_DIVISOR: u64 = 4;

/// While the pool is stalled, a tenant that is not to blame may have this fraction of it again.
const OVERDRAFT_DIVISOR: u32 = 4;

/// A stripe that has taken longer than this shuts its place. One that has taken under half opens another.
const SLOW_STRIPE: Duration = Duration::from_secs(2);

/// So many pages, 16 MiB, are always open. That is all that one upload can use, and keeps a slow link busy.
const LEAST_OPEN: u32 = 1024;

/// So many of a client's stripes may be late for its link. Fewer could leave a long link idle.
const MOST_ON_LINK: u32 = 2;

pub(crate) struct StripePool {
    /// In pages, like the permits of `queue`, which are those of them that are open.
    capacity: u32,
    queue: FairQueue,
    /// The pages of the stripes that are late in being filled.
    late_pages: watch::Sender<u32>,
    /// Of the tenants that have any stripe.
    tenants: Mutex<FxHashMap<Tenant, TenantStripes>>,
    freed_count: AtomicU64,
    /// How many permits `queue` has.
    open: Mutex<u32>,
}

#[derive(Default)]
struct TenantStripes {
    pages: u32,
    late_pages: u32,
    /// Wakes one waiter for each stripe that is freed, and all of them after the last.
    freed: Arc<Notify>,
    /// How many of each client's are late for its link, and what wakes its waiters in the same way.
    on_links: FxHashMap<Client, (u32, Arc<Notify>)>,
}

impl TenantStripes {
    /// What to wait for, if the client is to begin no stripe now.
    fn link_of(&self, client: Client) -> Option<&Arc<Notify>> {
        self.on_links.get(&client).filter(|it| it.0 >= MOST_ON_LINK).map(|it| &it.1)
    }
}

/// A stripe's place in the pool. It is kept until storage nodes have taken the stripe.
pub(crate) struct Reservation {
    pool: Arc<StripePool>,
    tenant: Tenant,
    pages: u32,
    is_late: bool,
    client: Client,
    is_on_link: bool,
    /// Unless it has waited long for its client.
    since: Option<Instant>,
    /// `None` for an overdraft.
    _permit: Option<Permit>,
}

impl StripePool {
    pub(crate) fn new(budget: &Budget) -> Arc<Self> {
        let pages = budget.usage().limit / BUDGET_DIVISOR / BLOCK_SIZE as u64;
        let capacity = u32::try_from(pages).unwrap_or(u32::MAX).max(1);
        let (late_pages, tenants, freed_count) = Default::default();
        let open = LEAST_OPEN.min(capacity);
        let (queue, open) = (FairQueue::new([open]), open.into());
        Arc::new(Self { capacity, queue, late_pages, tenants, freed_count, open })
    }

    /// The memory for one stripe, or `None` if it is better to go on without. `turn` is that of the stripes
    /// which are on their way to storage.
    pub(super) async fn reserve(
        self: &Arc<Self>,
        scheme: Scheme,
        context: &RequestContext,
        account: &Account,
        mut turn: impl FnMut() -> Turn,
    ) -> Option<(Reservation, Lease)> {
        let mut freed = self.freed_count.load(Relaxed);
        let mut has_moved = || mem::replace(&mut freed, self.freed_count.load(Relaxed)) != freed;
        let waits_for_link = || {
            self.tenants
                .lock()
                .get(&context.tenant)
                .is_some_and(|it| it.link_of(context.client).is_some())
        };
        let mut turn = || if waits_for_link() { Turn::Ours } else { turn() };
        let mut reserved =
            pin!(self.wait_for(scheme.pieces() as u32 * CELL_BLOCKS, context, account));
        loop {
            match PeerTimer::new(STALL).wait(&mut turn, &mut reserved).await {
                Err(_) if has_moved() => {}
                reserved => return reserved.ok()?,
            }
        }
    }

    /// The pages come from the surplus, within the shares of the connection and of its tenant.
    async fn wait_for(
        self: &Arc<Self>,
        pages: u32,
        context: &RequestContext,
        account: &Account,
    ) -> Option<(Reservation, Lease)> {
        let (tenant, mut late_pages) = (context.tenant, self.late_pages.subscribe());
        let mut timer = None;
        loop {
            let permit = tokio::select! {
                biased;
                permit = self.queue.acquire(context, pages) => Some(permit),
                _ = late_pages.wait_for(|&pages| self.is_stalled(pages)) => None,
            };
            let link =
                |it: &TenantStripes| Some(it.link_of(context.client)?.clone().notified_owned());
            let link = self.tenants.lock().get(&tenant).and_then(link);
            if let Some(link) = link {
                drop(permit);
                link.await;
                continue;
            }
            let freed = {
                let mut tenants = self.tenants.lock();
                let (held, late) =
                    tenants.get(&tenant).map_or((0, 0), |it| (it.pages, it.late_pages));
                if permit.is_none() && 2 * late > held {
                    return None;
                }
                if (permit.is_some() || held <= self.capacity / OVERDRAFT_DIVISOR)
                    && let Some(lease) = account.try_lease_units(pages, 1)
                {
                    tenants.entry(tenant).or_default().pages += pages;
                    let reservation = Reservation {
                        pool: self.clone(),
                        tenant,
                        pages,
                        is_late: false,
                        client: context.client,
                        is_on_link: false,
                        since: Some(Instant::now()),
                        _permit: permit,
                    };
                    return Some((reservation, lease));
                }
                tenants.get(&tenant)?.freed.clone().notified_owned()
            };
            drop(permit);
            // Its tenant's other stripes will make room for its own, unless they are waiting for their clients.
            let turn = || {
                let tenants = self.tenants.lock();
                Turn::ours_if(tenants.get(&tenant).is_some_and(|it| 2 * it.late_pages <= it.pages))
            };
            let mut freed = pin!(freed);
            let timer = timer.get_or_insert_with(|| PeerTimer::new(STALL / 2));
            poll_fn(|cx| match freed.as_mut().poll(cx) {
                Poll::Ready(()) => Poll::Ready(Some(())),
                Poll::Pending => timer.poll(cx, turn).map(|_| None),
            })
            .await?;
        }
    }

    /// Opens so many more pages, or shuts them. It opens no more than twice those that are in use.
    fn open(&self, pages: i32) {
        let most = if pages > 0 { 2 * self.pages_in_use() } else { 0 };
        let mut open = self.open.lock();
        let next = open.saturating_add_signed(pages).min(most.max(*open)).max(LEAST_OPEN);
        let change = i64::from(next.min(self.capacity)) - i64::from(*open);
        *open = next.min(self.capacity);
        drop(open);
        self.queue.resize(change);
    }

    fn pages_in_use(&self) -> u32 {
        self.tenants.lock().values().map(|it| it.pages).sum()
    }

    fn is_stalled(&self, late_pages: u32) -> bool {
        late_pages > self.capacity / 2
    }
}

impl Reservation {
    /// The stripe has been waiting for long, for its client or else `for_link`. That must keep no other client
    /// out, so it opens a place. Any number of clients may have stopped, and then it opens two.
    pub(super) fn fall_late(&mut self, _: Overdue, for_link: bool) {
        self.set_late(true);
        (self.is_on_link, self.since) = (for_link, self.since.filter(|_| for_link));
        if for_link {
            let mut tenants = self.pool.tenants.lock();
            tenants.entry(self.tenant).or_default().on_links.entry(self.client).or_default().0 += 1;
        }
        self.pool.open(self.pages as i32 * if for_link { 1 } else { 2 });
    }

    /// It waits for its client no longer.
    pub(super) fn end_filling(&mut self) {
        self.set_late(false);
        if mem::take(&mut self.is_on_link)
            && let Some(tenant) = self.pool.tenants.lock().get_mut(&self.tenant)
            && let Entry::Occupied(mut link) = tenant.on_links.entry(self.client)
        {
            link.get_mut().0 -= 1;
            match link.get().0 {
                0 => link.remove().1.notify_waiters(),
                _ => link.get().1.notify_one(),
            }
        }
    }

    fn set_late(&mut self, is_late: bool) {
        if mem::replace(&mut self.is_late, is_late) == is_late {
            return;
        }
        let adjust = |late: &mut u32| {
            *late = if is_late { *late + self.pages } else { *late - self.pages };
        };
        self.pool.tenants.lock().entry(self.tenant).and_modify(|it| adjust(&mut it.late_pages));
        self.pool.late_pages.send_if_modified(|pages| {
            adjust(pages);
            self.pool.is_stalled(*pages)
        });
    }

    /// Whether so much of the pool is taken that others may soon wait for this stripe's memory.
    pub(crate) fn is_in_demand(&self) -> bool {
        self.pool.pages_in_use() > self.pool.capacity / 2
    }

    pub(super) fn is_late(&self) -> bool {
        self.is_late
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.end_filling();
        self.pool.freed_count.fetch_add(1, Relaxed);
        match self.since.map(|it| it.elapsed()) {
            Some(took) if took > SLOW_STRIPE => self.pool.open(-(self.pages as i32)),
            Some(took) if took < SLOW_STRIPE / 2 => self.pool.open(self.pages as i32),
            _ => {}
        }
        if let Entry::Occupied(mut tenant) = self.pool.tenants.lock().entry(self.tenant) {
            tenant.get_mut().pages -= self.pages;
            match tenant.get().pages {
                0 => tenant.remove().freed.notify_waiters(),
                _ => tenant.get().freed.notify_one(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    /// A pool with every stripe of 4+2 taken, and a way to ask for another.
    async fn full_pool() -> (Vec<Reservation>, impl AsyncFn() -> Option<Reservation>) {
        let budget = Budget::new(48 << 20);
        let (pool, account) = (StripePool::new(&budget), budget.account("farm").child());
        let reserve = async move || {
            let context = RequestContext::default();
            let reserving = pool.reserve(Scheme::Rs4Plus2, &context, &account, || Turn::Peers);
            Some(reserving.await?.0)
        };
        let mut taken = Vec::new();
        for _ in 0..8 {
            taken.push(reserve().await.unwrap());
        }
        (taken, reserve)
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_wait_for_slow_disks_however_long_the_queue() {
        let (taken, reserve) = full_pool().await;
        let disks = async {
            for stripe in taken {
                sleep(STALL * 3 / 4).await;
                drop(stripe);
            }
        };
        let (waiters, ()) =
            tokio::join!(futures::future::join_all((0..8).map(|_| reserve())), disks);
        assert!(waiters.iter().all(Option::is_some));
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_pool_opens_for_quick_stripes_and_shuts_for_slow_ones() {
        let budget = Budget::new(4 << 30);
        let (pool, account) = (StripePool::new(&budget), budget.account("farm").child());
        let (context, mut counts) = (RequestContext::default(), Vec::new());
        for took in [0, 0, 0, 3, 3].map(Duration::from_secs) {
            let reserve = || pool.reserve(Scheme::Rs4Plus2, &context, &account, || Turn::Peers);
            let taken = Vec::from_iter(std::iter::from_fn(|| reserve().now_or_never()?));
            counts.push(taken.len());
            sleep(took).await;
        }
        assert!(counts[0] == 11 && counts[3] >= 2 * counts[0] && counts[4] == 11, "{counts:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn p5_e_a_client_whose_link_is_full_waits_for_its_own_stripes_and_no_other_does() {
        let budget = Budget::new(4 << 30);
        let (pool, account) = (StripePool::new(&budget), budget.account("farm").child());
        let reserve = async |client| {
            let context = RequestContext { client: Client(client), ..Default::default() };
            pool.reserve(Scheme::Rs4Plus2, &context, &account, || Turn::Peers).await.unwrap().0
        };
        let overdue =
            keelhaul_mux::await_peer(STALL, std::future::pending::<()>()).await.unwrap_err();
        let mut taken = futures::future::join_all((0..11).map(|_| reserve(1))).await;
        taken.iter_mut().for_each(|it| it.fall_late(overdue, true));
        let mut own = pin!(reserve(1));
        assert!(tokio::time::timeout(10 * STALL, &mut own).await.is_err());
        assert!(reserve(2).now_or_never().is_some());
        taken.truncate(MOST_ON_LINK as usize - 1);
        assert!(own.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_stripe_is_in_demand_while_over_half_of_the_pool_is_taken() {
        let (mut taken, _) = full_pool().await;
        assert!(taken[0].is_in_demand());
        taken.truncate(4);
        assert!(!taken[0].is_in_demand());
    }

    #[tokio::test(start_paused = true)]
    async fn p5_e_uploads_wait_neither_for_late_clients_nor_for_disks_that_have_stopped() {
        let (mut taken, reserve) = full_pool().await;
        let started = Instant::now();
        assert!(reserve().await.is_none());
        assert_eq!(started.elapsed(), STALL);

        let clients = async { taken[..5].iter_mut().for_each(|stripe| stripe.set_late(true)) };
        assert!(tokio::join!(reserve(), clients).0.is_none());
        assert_eq!(started.elapsed(), STALL);
    }
}

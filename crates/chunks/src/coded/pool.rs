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

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_coding::CELL_BLOCKS;
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::chunk::Scheme;
use keelhaul_mux::{Account, Budget, Lease};
use keelhaul_queue::{FairQueue, Permit, RequestContext, Tenant};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout_at};

use crate::timers::STALL;

/// Stripes may have this fraction of the budget.
const BUDGET_DIVISOR: u64 = 4;

/// While the pool is stalled, a tenant that is not to blame may have this fraction of it again.
const OVERDRAFT_DIVISOR: u32 = 4;

pub(crate) struct StripePool {
    /// In pages, like the permits of `queue`.
    capacity: u32,
    queue: FairQueue,
    /// The pages of the stripes that are late in being filled.
    late_pages: watch::Sender<u32>,
    /// Of the tenants that have any stripe.
    tenants: Mutex<FxHashMap<Tenant, TenantStripes>>,
    freed_count: AtomicU64,
}

#[derive(Default)]
struct TenantStripes {
    pages: u32,
    late_pages: u32,
    /// Wakes one waiter for each stripe that is freed, and all of them after the last.
    freed: Arc<Notify>,
}

/// A stripe's place in the pool. It is kept until storage nodes have taken the stripe.
pub(crate) struct Reservation {
    pool: Arc<StripePool>,
    tenant: Tenant,
    pages: u32,
    is_late: bool,
    /// `None` for an overdraft.
    _permit: Option<Permit>,
}

impl StripePool {
    pub(crate) fn new(budget: &Budget) -> Arc<Self> {
        let pages = budget.usage().limit / BUDGET_DIVISOR / BLOCK_SIZE as u64;
        let capacity = u32::try_from(pages).unwrap_or(u32::MAX).max(1);
        let (late_pages, tenants, freed_count) = Default::default();
        let queue = FairQueue::new([capacity]);
        Arc::new(Self { capacity, queue, late_pages, tenants, freed_count })
    }

    /// The memory for one stripe, or `None` if it is better to go on without.
    pub(super) async fn reserve(
        self: Arc<Self>,
        scheme: Scheme,
        context: RequestContext,
        account: Account,
    ) -> Option<(Reservation, Lease)> {
        tokio::select! {
            biased;
            reserved = self.wait_for(scheme.pieces() as u32 * CELL_BLOCKS, &context, &account) => reserved,
            () = self.stuck() => None,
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
        let mut deadline = None;
        loop {
            let permit = tokio::select! {
                biased;
                permit = self.queue.acquire(context, pages) => Some(permit),
                _ = late_pages.wait_for(|&pages| self.is_stalled(pages)) => None,
            };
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
                    let (pool, is_late) = (self.clone(), false);
                    return Some((
                        Reservation { pool, tenant, pages, is_late, _permit: permit },
                        lease,
                    ));
                }
                tenants.get(&tenant)?.freed.clone().notified_owned()
            };
            drop(permit);
            // This is how long an upload waits for its tenant's other stripes to make room for its
            // own.
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + STALL / 2);
            timeout_at(deadline, freed).await.ok()?;
        }
    }

    async fn stuck(&self) {
        loop {
            let before = self.freed_count.load(Relaxed);
            sleep(STALL).await;
            if self.freed_count.load(Relaxed) == before {
                return;
            }
        }
    }

    fn is_stalled(&self, late_pages: u32) -> bool {
        late_pages > self.capacity / 2
    }
}

impl Reservation {
    /// Says whether the stripe has been waiting for its client for long.
    pub(super) fn set_late(&mut self, is_late: bool) {
        if std::mem::replace(&mut self.is_late, is_late) == is_late {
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
    pub(super) fn is_in_demand(&self) -> bool {
        self.pool.tenants.lock().values().map(|it| it.pages).sum::<u32>() > self.pool.capacity / 2
    }

    pub(super) fn is_late(&self) -> bool {
        self.is_late
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_late(false);
        self.pool.freed_count.fetch_add(1, Relaxed);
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
    use super::*;

    /// A pool with every stripe of 4+2 taken, and a way to ask for another.
    async fn full_pool() -> (Vec<Reservation>, impl AsyncFn() -> Option<Reservation>) {
        let budget = Budget::new(48 << 20);
        let (pool, account) = (StripePool::new(&budget), budget.account("farm").child());
        let reserve = async move || {
            let reserving =
                pool.clone().reserve(Scheme::Rs4Plus2, Default::default(), account.clone());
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

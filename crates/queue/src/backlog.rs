//! The one rule for who goes next: of the tenants that are waiting, the one that holds least.

use std::collections::VecDeque;

use crate::Tenant;

/// What a [`Backlog`] must know about those who wait in it.
pub trait Waiter {
    /// Whether it has stopped waiting.
    fn has_left(&self) -> bool;
}

/// Those who wait for one resource, each tenant's in the order that they came.
///
/// The tenant that holds least of the resource goes next, and tenants that hold the same alternate.
/// That is max-min fairness in what is held. It needs no history, and a tenant gains nothing by
/// asking for more at once or by keeping it for longer, as it would in a round robin.
#[derive(Debug)]
pub struct Backlog<W> {
    /// Of two that hold the same, the earlier goes first. Few tenants wait for one resource at one
    /// time, so they are simply searched.
    tenants: Vec<(Tenant, VecDeque<W>)>,
}

impl<W> Default for Backlog<W> {
    fn default() -> Self {
        Self { tenants: Vec::new() }
    }
}

impl<W: Waiter> Backlog<W> {
    /// How many are waiting. Some that have left may be counted, until they reach the front.
    pub fn len(&self) -> usize {
        self.tenants.iter().map(|(_, waiters)| waiters.len()).sum()
    }

    /// Whether [`len`](Self::len) is zero.
    pub fn is_empty(&self) -> bool {
        self.tenants.is_empty()
    }

    /// The tenants that are waiting.
    pub fn tenants(&self) -> impl Iterator<Item = Tenant> {
        self.tenants.iter().map(|(tenant, _)| *tenant)
    }

    /// Puts `waiter` behind the tenant's others.
    pub fn push(&mut self, tenant: Tenant, waiter: W) {
        let Some(waiters) = self.of(tenant) else {
            return self.tenants.push((tenant, VecDeque::from([waiter])));
        };
        if waiters.len() == waiters.capacity() {
            // Grow only for those who still wait, or cancelling would be a way to use memory.
            waiters.retain(|waiter| !waiter.has_left());
            waiters.reserve(waiters.len());
        }
        waiters.push_back(waiter);
    }

    /// The tenant's waiter that has waited longest.
    pub fn oldest(&mut self, tenant: Tenant) -> Option<&W> {
        self.forget_leavers();
        self.of(tenant)?.front()
    }

    /// Takes out the waiter that is next, if `grant` can give it what it wants. `held` says how much
    /// a waiter's tenant holds.
    pub fn pop<T>(
        &mut self,
        held: impl Fn(Tenant, &W) -> u64,
        grant: impl FnOnce(Tenant, &W) -> Option<T>,
    ) -> Option<(W, T)> {
        self.forget_leavers();
        let heads = self.tenants.iter().map(|(tenant, waiters)| (*tenant, &waiters[0]));
        let (index, (tenant, head)) =
            heads.enumerate().min_by_key(|(_, (tenant, head))| held(*tenant, head))?;
        let granted = grant(tenant, head)?;
        let (_, mut waiters) = self.tenants.remove(index);
        let next = waiters.pop_front()?;
        if !waiters.is_empty() {
            self.tenants.push((tenant, waiters));
        }
        Some((next, granted))
    }

    /// Afterwards, each tenant's first waiter is still waiting.
    fn forget_leavers(&mut self) {
        self.tenants.retain_mut(|(_, waiters)| {
            while waiters.pop_front_if(|first| first.has_left()).is_some() {}
            !waiters.is_empty()
        });
    }

    fn of(&mut self, tenant: Tenant) -> Option<&mut VecDeque<W>> {
        self.tenants.iter_mut().find(|(known, _)| *known == tenant).map(|(_, waiters)| waiters)
    }
}

//! The one rule for who goes next: of the tenants that are waiting, the one that holds least.

use crate::turns::Turns;
use crate::{Client, Tenant};

/// What a [`Backlog`] must know about those who wait in it.
pub trait Waiter {
    /// Whether it has stopped waiting.
    fn has_left(&self) -> bool;
}

/// Those who wait for one resource. Within a tenant, its clients take turns.
///
/// The tenant that holds least of the resource goes next, and tenants that hold the same alternate.
/// That is max-min fairness in what is held. It needs no history, and a tenant gains nothing by
/// asking for more at once or by keeping it for longer, as it would in a round robin.
#[derive(Debug)]
pub struct Backlog<W> {
    /// Of two that hold the same, the earlier goes first. Few tenants wait for one resource at one
    /// time, so they are simply searched.
    tenants: Vec<(Tenant, Turns<W>)>,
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

    /// Puts `waiter` behind the client's others.
    pub fn push(&mut self, tenant: Tenant, client: Client, waiter: W) {
        if self.of(tenant).is_none() {
            self.tenants.push((tenant, Turns::new()));
        }
        if let Some(waiters) = self.of(tenant) {
            waiters.push(client, waiter);
        }
    }

    /// The client's waiter that has waited longest. If it has had none lately, that of the tenant's other
    /// such clients, behind whom it would be.
    pub fn oldest(&mut self, tenant: Tenant, client: Client) -> Option<&W> {
        self.forget_leavers();
        self.of(tenant)?.oldest_before(client)
    }

    /// Takes out the waiter that is next, if `grant` can give it what it wants. `held` says how much
    /// a waiter's tenant holds.
    pub fn pop<T>(
        &mut self,
        held: impl Fn(Tenant, &W) -> u64,
        grant: impl FnOnce(Tenant, &W) -> Option<T>,
    ) -> Option<(W, T)> {
        self.forget_leavers();
        let heads = self.tenants.iter().map(|(tenant, waiters)| (*tenant, waiters.next()));
        let (index, (tenant, head)) =
            heads.enumerate().min_by_key(|(_, (tenant, head))| held(*tenant, head))?;
        let granted = grant(tenant, head)?;
        let (_, mut waiters) = self.tenants.remove(index);
        let next = waiters.pop()?;
        if waiters.len() > 0 {
            self.tenants.push((tenant, waiters));
        }
        Some((next, granted))
    }

    /// Afterwards, each tenant's first waiter is still waiting.
    fn forget_leavers(&mut self) {
        self.tenants.retain_mut(|(_, waiters)| waiters.forget_leavers());
    }

    fn of(&mut self, tenant: Tenant) -> Option<&mut Turns<W>> {
        self.tenants.iter_mut().find(|(known, _)| *known == tenant).map(|(_, waiters)| waiters)
    }
}

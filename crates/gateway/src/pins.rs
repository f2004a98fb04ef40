//! The replaced versions that a gateway keeps from being collected, for the requests that are still
//! reading them (P4.d).

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use keelhaul_queue::Tenant;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A tenant's bucket, a name in it, and a version of that.
pub(crate) type PinKey = (String, String, u64);

/// Disks are finite, so each tenant may pin only so many bytes.
pub(crate) struct Pins {
    limit_bytes: u64,
    tenants: Mutex<HashMap<Tenant, TenantPins>>,
}

#[derive(Default)]
struct TenantPins {
    bytes: u64,
    versions: HashMap<PinKey, Pinned>,
}

struct Pinned {
    size: u64,
    readers: u32,
    renewed_at: Option<Instant>,
}

/// One request's share in a pinned version.
pub(crate) struct Pin<'a> {
    pins: &'a Pins,
    tenant: Tenant,
    key: PinKey,
}

impl Pins {
    pub(crate) fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, tenants: Mutex::default() }
    }

    /// `None` if a version of `size` bytes would take the tenant past its limit. One that several
    /// requests read counts once.
    pub(crate) fn pin(&self, tenant: Tenant, key: PinKey, size: u64) -> Option<Pin<'_>> {
        let mut tenants = self.tenants.lock();
        let own = tenants.get(&tenant);
        let is_new = own.is_none_or(|own| !own.versions.contains_key(&key));
        if is_new && own.map_or(0, |own| own.bytes).saturating_add(size) > self.limit_bytes {
            return None;
        }
        let own = tenants.entry(tenant).or_default();
        own.bytes += if is_new { size } else { 0 };
        let new = Pinned { size, readers: 0, renewed_at: None };
        own.versions.entry(key.clone()).or_insert(new).readers += 1;
        Some(Pin { pins: self, tenant, key })
    }
}

impl Pin<'_> {
    /// Whether this or another reader has renewed the version within `time`.
    pub(crate) fn was_renewed_within(&self, time: Duration) -> bool {
        self.with(|pinned| pinned.renewed_at.is_some_and(|at| at.elapsed() < time))
    }

    /// Notes the success of a renewal that was sent `at` that time.
    pub(crate) fn note_renewal(&self, at: Instant) {
        self.with(|pinned| pinned.renewed_at = pinned.renewed_at.max(Some(at)));
    }

    fn with<T>(&self, action: impl FnOnce(&mut Pinned) -> T) -> T {
        let mut tenants = self.pins.tenants.lock();
        let pinned = tenants.get_mut(&self.tenant).and_then(|own| own.versions.get_mut(&self.key));
        action(pinned.expect("a version is listed for as long as it has a reader"))
    }
}

impl Drop for Pin<'_> {
    fn drop(&mut self) {
        let mut tenants = self.pins.tenants.lock();
        let Entry::Occupied(mut own) = tenants.entry(self.tenant) else { return };
        let TenantPins { bytes, versions } = own.get_mut();
        if let Entry::Occupied(mut pinned) = versions.entry(std::mem::take(&mut self.key)) {
            pinned.get_mut().readers -= 1;
            if pinned.get().readers == 0 {
                *bytes -= pinned.remove().size;
            }
        }
        if versions.is_empty() {
            own.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p5_i_each_tenant_pins_up_to_its_own_limit_and_a_version_counts_once() {
        let pins = Pins::new(10);
        let pin = |tenant, version, size| {
            pins.pin(Tenant(tenant), ("b".into(), "n".into(), version), size)
        };
        let (first, second) = (pin(1, 1, 6).unwrap(), pin(1, 1, 6).unwrap());
        assert!(pin(1, 2, 5).is_none() && pin(1, 2, 4).is_some() && pin(2, 2, 10).is_some());
        drop(first);
        assert!(pin(1, 2, 5).is_none());
        drop(second);
        assert!(pin(1, 2, 10).is_some());
        assert!(pins.tenants.lock().is_empty());
    }
}

//! How much of the cluster map, which every node holds, tenants may fill with lifecycle rules and access logs.

use keelhaul_model::cluster::{AccessLog, StoredPolicy};
use prost::Message;

use crate::{Error, Result};

/// For all tenants.
pub const MAX_TENANTS_BYTES: usize = 128 << 10;

/// One tenant must leave the others room. It has this much for its rules, and as much for its logs.
pub const MAX_TENANT_BYTES: usize = MAX_TENANTS_BYTES / 4;

/// What the tenants' own rules take.
pub fn lifecycle_bytes(policy: &StoredPolicy) -> usize {
    bytes_of(policy.expiry_rules.iter().filter(|rule| !rule.id.is_empty()))
}

/// What they take in the map, where each has a tag and a length.
pub fn bytes_of<'a, T: Message + 'a>(entries: impl IntoIterator<Item = &'a T>) -> usize {
    entries.into_iter().map(|entry| entry.encoded_len() + 3).sum()
}

/// Fails unless there is room for `log`, in the place of any that its bucket has.
pub(super) fn check_log(policy: &StoredPolicy, log: &AccessLog) -> Result<()> {
    let of_tenant = || policy.access_logs.iter().filter(|it| it.tenant == log.tenant);
    let replaced = bytes_of(of_tenant().filter(|it| it.bucket == log.bucket));
    let added = bytes_of([log]).saturating_sub(replaced);
    let of_all = lifecycle_bytes(policy) + bytes_of(&policy.access_logs);
    for (what, bytes, limit) in [
        ("the tenant's logs", bytes_of(of_tenant()), MAX_TENANT_BYTES),
        ("the tenants' lifecycle rules and logs", of_all, MAX_TENANTS_BYTES),
    ] {
        if added > 0 && bytes + added > limit {
            return Err(Error::Invalid(format!("{what} would pass their limit of {limit} bytes")));
        }
    }
    Ok(())
}

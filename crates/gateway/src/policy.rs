//! An operator's changes to the policy in the cluster map (O-55).
//!
//! The gateway makes them itself, by compare-and-swap, so a token can be revoked while no keeper
//! runs.

use std::collections::BTreeSet;
use std::future::ready;

use keelhaul_catalog::Catalog;
use keelhaul_catalog::map_room::{MAX_TENANTS_BYTES, bytes_of, lifecycle_bytes};
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_model::cluster::resume_collection::Restore;
use keelhaul_model::cluster::{
    ClusterMap, ExpiryRule, Maintenance, Policy, QuotaRule, ResumeCollection, Revocation,
    StoredPolicy,
};
use keelhaul_model::limits::MAX_NAME_BYTES;
use keelhaul_model::object::Quota;
use keelhaul_model::{Error, ErrorKind, now_ms};
use keelhaul_node::token::Rejected;

use crate::access::{VerifiedToken, unauthenticated};
use crate::validate::{self, invalid};

/// Every node holds the map. This much of it is for limits, quotas and an operator's rules: about 35,000
/// quotas. Revocations count towards no limit, so that none is refused for want of room.
const MAX_OPERATORS_BYTES: usize = 2 << 20;

/// For the making of an answer. A larger one is charged for when it has been made.
pub(crate) const WORKING_BYTES: u64 = 256 << 10;

/// Repair waits for so long at most, unless an operator asks again.
const LONGEST_MAINTENANCE_MS: u64 = 86_400_000;

/// Makes `change`, if there is one, and gives the policy in force.
///
/// A change for an earlier `revision` is never made. It succeeds only if the policy is as it wants it.
pub(crate) async fn change(
    catalog: &Catalog,
    (change, revision): (Option<Change>, Option<u64>),
    author: &VerifiedToken,
    past: u64,
) -> Result<Policy, Error> {
    let changed = |mut map: ClusterMap| {
        // Or a request that was under way could undo the revocation of its own token.
        if map.policy.revocations.iter().any(|entry| author.is_revoked_by(entry)) {
            return ready(Err(unauthenticated(Rejected::Revoked)));
        }
        let before = map.clone();
        let applied = change.clone().map_or(Ok(()), |it| apply(it, &mut map, past));
        if revision.is_none_or(|it| it == before.policy.revision) {
            let only_asks = matches!(change, None | Some(Change::PrepareResumption(_)));
            map.policy.revision += u64::from(!only_asks);
        } else if map != before {
            return ready(Err(Error::new(ErrorKind::ConditionFailed, "the policy has changed")));
        }
        ready(applied.map(|()| map))
    };
    let mut policy = edit(catalog, changed).await?;
    if let Some(Change::PrepareResumption(_)) = change {
        policy.resumption = Some(resumption_of(&*catalog.map().await));
    }
    Ok(policy)
}

/// What to answer for an error that comes when a change has been committed. Every other code would
/// say that the change had no effect (O-12).
pub(crate) fn after_commit(error: Error) -> Error {
    match error.kind {
        ErrorKind::OutcomeUnknown => error,
        _ => Error::new(
            ErrorKind::OutcomeUnknown,
            format!("the change was committed, but then: {error}"),
        ),
    }
}

/// Applies `edit` to the latest map, unless that makes a part of the policy outgrow its room.
pub(crate) async fn edit<F: Future<Output = Result<ClusterMap, Error>>>(
    catalog: &Catalog,
    edit: impl Fn(ClusterMap) -> F,
) -> Result<Policy, Error> {
    loop {
        let current = catalog.refresh_map().await?;
        let next = edit(ClusterMap::clone(&current)).await?;
        let policy = policy_of(&next);
        if next == *current {
            return Ok(policy);
        }
        check_room(&current, &next)?;
        match catalog.update_map(next).await {
            Ok(_) => return Ok(policy),
            Err(keelhaul_catalog::Error::Conflict) => {}
            Err(error) => return Err(error.into()),
        }
    }
}

fn check_room(current: &ClusterMap, next: &ClusterMap) -> Result<(), Error> {
    let check = |what, bytes: fn(&StoredPolicy) -> usize, room: usize| {
        validate::at_most(what, bytes(&next.policy), room.max(bytes(&current.policy)))
    };
    check("the tenants' lifecycle rules", lifecycle_bytes, MAX_TENANTS_BYTES)?;
    check("the limits, quotas and expiry rules", operators_bytes, MAX_OPERATORS_BYTES)
}

fn operators_bytes(policy: &StoredPolicy) -> usize {
    let rules = bytes_of(&policy.expiry_rules) - lifecycle_bytes(policy);
    rules
        + bytes_of(&policy.tenant_limits)
        + bytes_of(&policy.quotas)
        + bytes_of(&policy.maintenance)
}

fn policy_of(map: &ClusterMap) -> Policy {
    Policy {
        revocations: map.policy.revocations.to_vec(),
        tenant_limits: map.policy.tenant_limits.to_vec(),
        quotas: map.policy.quotas.to_vec(),
        expiry_rules: map.policy.expiry_rules.to_vec(),
        maintenance: map.policy.maintenance.clone(),
        resumption: None,
        revision: map.policy.revision,
        pieces_share_domains: map.policy.pieces_share_domains,
    }
}

/// A revocation also forgets those whose tokens had expired by `past`.
fn apply(change: Change, map: &mut ClusterMap, past: u64) -> Result<(), Error> {
    validate::tenant_of(&change)?;
    match change {
        Change::Revoke(entry) => {
            if entry.token_id.is_empty() == entry.subject.is_empty() {
                return Err(invalid("a revocation names either a token or a subject"));
            }
            // None is ever shortened.
            let end = |it: &Revocation| it.expires.unwrap_or(u64::MAX);
            let covers = |old: &Revocation| has_same_target(old, &entry) && end(old) >= end(&entry);
            if map.policy.revocations.iter().any(covers) {
                return Ok(());
            }
            let is_over = |old: &Revocation| old.expires.is_some_and(|expires| expires < past);
            map.policy.revocations.retain(|old| !is_over(old) && !has_same_target(old, &entry));
            map.policy.revocations.push(entry);
            map.policy.revoked_in = now_ms().max(map.policy.revoked_in + 1);
        }
        Change::Reinstate(entry) => {
            map.policy.revocations.retain(|old| !has_same_target(old, &entry))
        }
        Change::Limit(limits) => {
            map.policy.tenant_limits.retain(|old| old.tenant != limits.tenant);
            if limits.connections.or(limits.streams).or(limits.memory_bytes).is_some() {
                map.policy.tenant_limits.push(limits);
            }
        }
        Change::Quota(rule) => set_quota(map, rule)?,
        Change::Expire(rule) => {
            validate::bucket_name(&rule.bucket)?;
            validate::at_most("the prefix", rule.prefix.len(), MAX_NAME_BYTES)?;
            // An owner's rule has an id, and holds beside the operator's.
            let place = |it: &ExpiryRule| {
                (it.tenant.clone(), it.bucket.clone(), it.prefix.clone(), it.target, it.id.clone())
            };
            map.policy.expiry_rules.retain(|old| place(old) != place(&rule));
            if rule.after_ms > 0 {
                map.policy.expiry_rules.push(rule);
            }
        }
        Change::ResumeCollection(seen) if seen != resumption_of(map) => {
            let reason =
                "the request is not for the catalog's latest restore; run the command again";
            return Err(Error::new(ErrorKind::ConditionFailed, reason));
        }
        Change::PrepareResumption(_) | Change::ResumeCollection(_)
            if map.keeper.restored.is_some_and(|restored| !restored.audited) =>
        {
            return Err(invalid("the keeper has yet to audit the restored catalog"));
        }
        Change::PrepareResumption(_) | Change::FinishUpgrade(_) => {}
        Change::ResumeCollection(_) => map.keeper.restored = None,
        Change::ForgetGateway(name) => map.former_gateways.retain(|it| it.name != name),
        Change::Maintain(maintenance) => announce(maintenance, map)?,
        Change::ShareDomains(_) => map.policy.pieces_share_domains = true,
    }
    Ok(())
}

fn announce(
    Maintenance { nodes: names, for_ms, .. }: Maintenance,
    map: &mut ClusterMap,
) -> Result<(), Error> {
    if for_ms > LONGEST_MAINTENANCE_MS {
        return Err(invalid("maintenance may last 24 hours at most"));
    }
    let mut nodes = BTreeSet::new();
    for name in names {
        let meant = || map.storage_nodes.iter().filter(|it| it.name == name || it.domain == name);
        if meant().next().is_none() {
            return Err(invalid(format!("there is no storage node or failure domain {name:?}")));
        }
        nodes.extend(meant().map(|node| node.name.clone()));
    }
    let announced = &mut map.policy.maintenance;
    announced.iter_mut().for_each(|earlier| earlier.nodes.retain(|it| !nodes.contains(it)));
    announced.push(Maintenance {
        nodes: Vec::from_iter(nodes),
        for_ms,
        until_ms: now_ms() + for_ms,
    });
    announced.retain(|it| it.for_ms > 0 && !it.nodes.is_empty());
    Ok(())
}

/// Replaces a quota. Uploads go on at once, even with no keeper, until the new one is seen to be reached.
fn set_quota(map: &mut ClusterMap, rule: QuotaRule) -> Result<(), Error> {
    if rule.tenant.is_empty() {
        return Err(invalid("a quota needs a tenant"));
    } else if rule.tenant.contains("://") && rule.quota.unwrap_or_default() != Quota::default() {
        return Err(invalid(
            "that is a URL: a quota takes the names of a tenant and of its bucket",
        ));
    } else if !rule.bucket.is_empty() {
        validate::bucket_name(&rule.bucket)?;
    }
    if !map.policy.quotas.contains(&rule) {
        let is_other = |it: &QuotaRule| (&it.tenant, &it.bucket) != (&rule.tenant, &rule.bucket);
        map.keeper.reached_quotas.retain(is_other);
        map.keeper.overdrawn_quotas.retain(is_other);
        map.policy.quotas.retain(is_other);
        map.policy
            .quotas
            .extend(Some(rule).filter(|it| it.quota.unwrap_or_default() != Quota::default()));
    }
    Ok(())
}

fn resumption_of(map: &ClusterMap) -> ResumeCollection {
    ResumeCollection { restore: Some(Restore { origin: map.origin }) }
}

fn has_same_target(a: &Revocation, b: &Revocation) -> bool {
    a.token_id == b.token_id
        && (!a.token_id.is_empty() || (&a.tenant, &a.subject) == (&b.tenant, &b.subject))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn o_55_no_revocation_is_refused_for_want_of_room_and_none_takes_that_of_others() {
        let fits = |map: &ClusterMap, change| {
            let mut next = map.clone();
            apply(change, &mut next, 0).unwrap();
            check_room(map, &next).is_ok()
        };
        let quota = |number: u32| QuotaRule {
            tenant: format!("customer-{number:027}"),
            bucket: String::new(),
            quota: Some(Quota { space_bytes: Some(5 << 40), objects: Some(10_000_000) }),
        };
        let token =
            |number: u32| Revocation { token_id: format!("{number:032}"), ..<_>::default() };
        let rule =
            ExpiryRule { bucket: "media".into(), id: "old".into(), after_ms: 1, ..<_>::default() };

        let mut map = ClusterMap::default();
        map.policy.revocations.extend((1..100_000).map(token));
        map.policy.quotas.extend((1..10_000).map(quota));
        assert!(fits(&map, Change::Quota(quota(0))));
        map.policy.quotas.extend((10_000..40_000).map(quota));
        assert!(!fits(&map, Change::Quota(quota(0))));
        assert!(fits(&map, Change::Revoke(token(0))));
        assert!(fits(&map, Change::Expire(rule)));
    }
}

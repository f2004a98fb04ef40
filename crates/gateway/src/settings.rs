//! A bucket's settings (O-120 to O-123).
//!
//! They are one record in the root shard. The cluster map has a copy of each lifecycle rule, where
//! the keeper finds it beside the operator's own. A rule is in force only while it is in both. So
//! the record's commit is what makes a change, and a copy that a crash leaves behind does nothing.

use std::time::Duration;

use keelhaul_catalog::{BucketName, Catalog};
use keelhaul_model::cluster::{ClusterMap, ExpiryRule, ExpiryTarget};
use keelhaul_model::limits::{MAX_NAME_BYTES, SETTINGS_LEASE};
use keelhaul_model::object::configure_bucket::{Change, Document};
use keelhaul_model::object::{ConfigureBucket, LifecycleRule, Versioning};
use keelhaul_model::{Error, ErrorKind, now_ms};
use keelhaul_node::token::Verb;
use keelhaul_queue::{Permit, overloaded};
use prost::Message;
use tokio::time::sleep;

use crate::access_log::setting as log;
use crate::call::{Answer, Call, gone};
use crate::validate::{self, invalid};
use crate::{body, policy};

/// Room for some 3,000 revoked URLs. Every front that uses the bucket reads it twice a second.
const MAX_RECORD_BYTES: usize = 64 << 10;

/// The record, its encoding, and as many lifecycle rules as one request can set.
const WORKING_BYTES: u64 = 3 * MAX_RECORD_BYTES as u64;

/// Tenants must leave an operator the room to revoke their tokens.
pub(crate) const MAX_POLICY_BYTES: usize = policy::MAX_POLICY_BYTES / 2;

/// One tenant must leave the others room for their rules.
pub(crate) const MAX_TENANT_RULE_BYTES: usize = MAX_POLICY_BYTES / 4;

/// A tenant's edit of the cluster map waits this long between its read and its compare-and-swap, so
/// it succeeds only if the map has not changed meanwhile. However many gateways try, tenants thus
/// change the map at most once in this time, and lose every race with a keeper or an operator.
/// Shorter lets them change rules faster, and has every node fetch the map more often.
pub(crate) const MAP_EDIT_SPACING: Duration = Duration::from_millis(100);

/// A gateway that has changed lifecycle rules rests for this long before its next change. It would
/// otherwise begin its wait first, and win, every time. In this time any other's attempt fits.
const TURN_REST: Duration = Duration::from_millis(250);

pub(crate) async fn configure(call: Call<'_>, request: ConfigureBucket) -> Answer {
    let bucket = authorize(call, &request)?;
    let catalog = call.catalog();
    match (request.revision, request.change.clone()) {
        (None, None) => send_settings(call, &catalog, bucket).await,
        (Some(revision), Some(change)) => {
            call.hold(WORKING_BYTES)?;
            let is_of_rules = match change {
                Change::Lifecycle(_) => true,
                Change::LogTo(ref to) => log::check(call, bucket, to).await.map(|()| true)?,
                Change::Versioning(next) => {
                    next.keep_ms != Versioning::FOREVER || has_rules(&catalog, bucket).await?
                }
                _ => false,
            };
            let permit = if is_of_rules { Some(queue_for_lifecycle(call).await?) } else { None };
            let is_of_versioning = matches!(change, Change::Versioning(_));
            let is_of_log = matches!(change, Change::LogTo(_));
            let is_of_feed = matches!(change, Change::Feed(_));
            commit(&catalog, bucket, revision, change).await?;
            let rest = async {
                if is_of_versioning {
                    catalog.buckets().spread_versioning(bucket).await?;
                } else if is_of_feed {
                    catalog.buckets().add_feed(bucket).await?;
                }
                if is_of_log {
                    log::copy_to_map(&catalog, bucket).await?;
                } else if permit.is_some() {
                    copy_rules_to_map(&catalog, bucket, &[]).await?;
                }
                tokio::join!(end_turn(permit), sleep(SETTINGS_LEASE));
                if is_of_log {
                    log::await_every_gateway(call).await?;
                }
                send_settings(call, &catalog, bucket).await
            };
            rest.await.map_err(policy::after_commit)
        }
        (None, Some(_)) => Err(invalid("a change needs a revision")),
        (Some(_), None) => {
            Err(Error::new(ErrorKind::Unsupported, "this gateway does not know that change"))
        }
    }
}

async fn send_settings(call: Call<'_>, catalog: &Catalog, bucket: BucketName<'_>) -> Answer {
    body::send_report(call, (&call.gateway.memory.lists, WORKING_BYTES), async {
        let (mut settings, map) =
            tokio::try_join!(catalog.buckets().settings(bucket), catalog.refresh_map())?;
        settings.encrypted_disks = call.gateway.encrypted_disks;
        // An operator's rule for the same prefix takes the place of the owner's.
        let is_replaced = |it: &ExpiryRule| {
            it.target() == ExpiryTarget::Objects && !map.policy.expiry_rules.contains(it)
        };
        settings.lifecycle.retain_mut(|rule| {
            if bucket.entries_for(rule).iter().any(is_replaced) {
                rule.after_ms = 0;
            }
            !bucket.entries_for(rule).is_empty()
        });
        settings.log_to = log::in_force(&map, bucket);
        Ok(settings.encode_to_vec())
    })
    .await
}

/// A change may not do what its author could not: a document can publish objects, and a lifecycle
/// rule or a shorter time of keeping deletes them.
fn authorize<'a>(call: Call<'a>, request: &'a ConfigureBucket) -> Result<BucketName<'a>, Error> {
    let (session, name) = (call.session, &*request.bucket);
    let verbs: &[Verb] = match request.change {
        None => &[],
        Some(Change::RevokeUrl(_) | Change::Feed(_)) => &[Verb::Manage],
        Some(Change::Document(_) | Change::LogTo(_)) => &[Verb::Manage, Verb::Read, Verb::List],
        Some(Change::Lifecycle(_) | Change::Versioning(_)) => &[Verb::Manage, Verb::Delete],
    };
    validate::bucket_name(name)?;
    if !session.pass.claims.sees_bucket(name) {
        return Err(Error::new(ErrorKind::Forbidden, format!("the token has no grant on {name}")));
    }
    verbs.iter().try_for_each(|verb| session.bucket(*verb, name, "").map(drop))?;
    Ok(BucketName { tenant: &session.pass.claims.tenant, name })
}

/// A gateway makes one change of lifecycle rules at a time, and tenants get equal shares of them.
async fn queue_for_lifecycle(call: Call<'_>) -> Result<Permit, Error> {
    let queue = &call.gateway.lifecycle_changes;
    if queue.is_overloaded(call.context) {
        return Err(overloaded("the queue for changes of lifecycle rules"));
    }
    tokio::select! {
        biased;
        error = call.stream.closed() => Err(gone(error)),
        permit = queue.acquire(call.context, 1) => Ok(permit),
    }
}

async fn end_turn(permit: Option<Permit>) {
    if let Some(_held) = permit {
        sleep(TURN_REST).await;
    }
}

/// Takes a deleted bucket's lifecycle rules and log out of the map. That is a change like any other.
pub(crate) async fn forget_rules(call: Call<'_>, bucket: BucketName<'_>) -> Result<(), Error> {
    let catalog = call.catalog();
    if has_rules(&catalog, bucket).await? || log::in_force(&*catalog.map().await, bucket).is_some()
    {
        let permit = queue_for_lifecycle(call).await?;
        log::copy_to_map(&catalog, bucket).await?;
        copy_rules_to_map(&catalog, bucket, &[]).await?;
        end_turn(Some(permit)).await;
    }
    Ok(())
}

/// The commit is its last step, so an error means what it says.
async fn commit(
    catalog: &Catalog,
    bucket: BucketName<'_>,
    revision: u64,
    change: Change,
) -> Result<(), Error> {
    let mut settings = catalog.buckets().settings(bucket).await?;
    if settings.revision != revision {
        return Err(Error::new(ErrorKind::ConditionFailed, "the settings have changed"));
    }
    let past = (now_ms() / 1000).saturating_sub(policy::CLOCK_SLACK_SECONDS);
    settings.revoked_urls.retain(|url| url.expires >= past);
    let is_of_rules = matches!(change, Change::Lifecycle(_) | Change::Versioning(_));
    match change {
        Change::Lifecycle(it) => settings.lifecycle = it.rules,
        Change::Versioning(next) => {
            let present = settings.pending_versioning.or(settings.versioning).unwrap_or_default();
            if let Some(reason) = present.forbids(&next) {
                return Err(Error::new(ErrorKind::Forbidden, reason));
            } else if next.keep_ms == 0 {
                return Err(invalid("versioning needs a time for which to keep versions"));
            }
            settings.pending_versioning = Some(next);
        }
        Change::Document(Document { name, content }) if content.is_empty() => {
            settings.documents.remove(&name);
        }
        Change::Document(Document { name, content }) => {
            _ = settings.documents.insert(name, content)
        }
        Change::LogTo(to) => settings.log_to = log::changed(settings.log_to.take(), to),
        // The feed is in the bucket's own record. The new revision ties the request to this bucket.
        Change::Feed(true) => {}
        Change::Feed(false) => return Err(invalid("a feed ends only with its bucket")),
        Change::RevokeUrl(url) if settings.revoked_urls.contains(&url) => {}
        Change::RevokeUrl(url) => settings.revoked_urls.push(url),
    }
    validate::at_most("the settings", settings.encoded_len(), MAX_RECORD_BYTES)?;
    if is_of_rules {
        settings.lifecycle.iter().try_for_each(|rule| check_rule(bucket, rule))?;
        copy_rules_to_map(catalog, bucket, &bucket.expiry_rules(&settings)).await?;
    }
    Ok(catalog.buckets().replace_settings(bucket, settings).await?)
}

fn check_rule(bucket: BucketName<'_>, rule: &LifecycleRule) -> Result<(), Error> {
    if rule.id.is_empty() || bucket.entries_for(rule).is_empty() {
        return Err(invalid("a lifecycle rule needs an id and a time"));
    }
    validate::at_most("the prefix", rule.prefix.len(), MAX_NAME_BYTES)
}

/// Makes the map's lifecycle rules for the bucket those of its settings, and those that are
/// `proposed` for it. It may be repeated at any time.
async fn copy_rules_to_map(
    catalog: &Catalog,
    bucket: BucketName<'_>,
    proposed: &[ExpiryRule],
) -> Result<(), Error> {
    let edit = |mut map: ClusterMap| async move {
        // Read after the map, so that a later change of both makes this edit begin again.
        let mut current = catalog.buckets().expiry_rules(bucket).await?;
        let (before, rules) = (map.policy.expiry_rules.clone(), &mut map.policy.expiry_rules);
        rules.retain(|rule| !is_lifecycle_of(bucket, rule));
        rules.extend_from_slice(proposed);
        if !proposed.is_empty() {
            let own = rules.iter().filter(|it| it.tenant == bucket.tenant && !it.id.is_empty());
            let bytes = own.map(Message::encoded_len).sum();
            validate::at_most("the tenant's lifecycle rules", bytes, MAX_TENANT_RULE_BYTES)?;
        }
        current.retain(|rule| !rules.contains(rule));
        rules.append(&mut current);
        if *rules != before {
            sleep(MAP_EDIT_SPACING).await;
        }
        Ok(map)
    };
    policy::edit(catalog, MAX_POLICY_BYTES, edit).await.map(drop)
}

async fn has_rules(catalog: &Catalog, bucket: BucketName<'_>) -> Result<bool, Error> {
    let map = catalog.refresh_map().await?;
    Ok(map.policy.expiry_rules.iter().any(|rule| is_lifecycle_of(bucket, rule)))
}

fn is_lifecycle_of(bucket: BucketName<'_>, rule: &ExpiryRule) -> bool {
    !rule.id.is_empty() && (&*rule.tenant, &*rule.bucket) == (bucket.tenant, bucket.name)
}

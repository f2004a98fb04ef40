//! A bucket's settings (O-120 to O-124).
//!
//! They are one record in the root shard. The cluster map has a copy of each lifecycle rule, where
//! the keeper finds it beside the operator's own. A rule is in force only while it is in both. So
//! the record's commit is what makes a change, and a copy that a crash leaves behind does nothing.
//! What must follow that commit is done here, and by the keeper if this gateway cannot.

use std::time::Duration;

use keelhaul_catalog::map_room::MAX_TENANT_BYTES;
use keelhaul_catalog::{BucketName, Catalog, Shards};
use keelhaul_model::cluster::{ClusterMap, ExpiryRule};
use keelhaul_model::limits::{MAX_NAME_BYTES, SETTINGS_LEASE};
use keelhaul_model::mirror::DOCUMENT_PREFIX;
use keelhaul_model::object::configure_bucket::{Change, Document};
use keelhaul_model::object::{
    BucketSettings, ConfigureBucket, CreateBucket, IdempotencyKey, LifecycleRule, UrlCursor,
    Versioning,
};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_node::token::Verb;
use keelhaul_queue::{Permit, overloaded};
use prost::Message;
use tokio::time::sleep;

use crate::access_log::setting as log;
use crate::call::{Answer, Call, gone};
use crate::validate::{self, invalid};
use crate::{body, clock, mirrors, policy};

/// Every front that uses the bucket reads it twice a second.
const MAX_RECORD_BYTES: usize = 64 << 10;

/// A retry that comes after more changes than this is applied again (O-125). Each takes 8 bytes.
const REMEMBERED_CALLS: usize = 64;

/// The record, its encoding, and as many lifecycle rules as one request can set.
pub(crate) const WORKING_BYTES: u64 = 3 * MAX_RECORD_BYTES as u64;

/// A tenant's edit of the cluster map waits this long between its read and its compare-and-swap, so
/// it succeeds only if the map has not changed meanwhile. However many gateways try, tenants thus
/// change the map at most once in this time, and lose every race with a keeper or an operator.
/// Shorter lets them change rules faster, and has every node fetch the map more often.
const MAP_EDIT_SPACING: Duration = Duration::from_millis(100);

/// A gateway that has changed lifecycle rules rests for this long before its next change. It would
/// otherwise begin its wait first, and win, every time. In this time any other's attempt fits.
const TURN_REST: Duration = Duration::from_millis(250);

pub(crate) async fn configure(call: Call<'_>, request: ConfigureBucket) -> Answer {
    let together = request.together.into_iter().map(|it| it.change);
    let changes: Option<Vec<_>> = request.change.map(Some).into_iter().chain(together).collect();
    let changes = changes.filter(|it| !it.is_empty() || request.revision.is_none());
    let unknown = || Error::new(ErrorKind::Unsupported, "this gateway does not know that change");
    let (changes, catalog) = (changes.ok_or_else(unknown)?, &call.catalog());
    let bucket = authorize(call, &request.bucket, &changes)?;
    if request.raise_absences {
        call.session.bucket(Verb::Manage, bucket.name, "")?;
        catalog.buckets().fence_expiry(bucket).await?;
    }
    if let Some(id) = request.call.filter(|_| changes.is_empty()) {
        call.session.bucket(Verb::Manage, bucket.name, "")?;
        Box::pin(check_call(call, bucket, id)).await?;
    }
    if let Some(since) = request.standing_since.filter(|_| changes.is_empty()) {
        let shards = match (request.of_every_shard, request.allow_partial) {
            (false, _) => Shards::Root,
            (true, false) => Shards::All,
            (true, true) => Shards::Reached,
        };
        return mirrors::standing(call, bucket, &since, shards).await;
    } else if changes.is_empty() {
        return send_settings(call, catalog, bucket, request.urls_after).await;
    }
    let revision = request.revision.ok_or_else(|| invalid("a change needs a revision"))?;
    let (mut is_of_map, mut is_of_log, mut is_of_ranges) = (false, false, false);
    for change in &changes {
        match change {
            Change::Lifecycle(_) => is_of_map = true,
            Change::LogTo(to) => log::check(call, bucket, to).await.map(|()| is_of_log = true)?,
            Change::Versioning(next) => {
                is_of_ranges = true;
                is_of_map |=
                    next.keep_ms != Versioning::FOREVER || has_rules(catalog, bucket).await?;
            }
            Change::Feed(_) => is_of_ranges = true,
            Change::Document(_) | Change::RevokeUrl(_) => {}
        }
    }
    let permit = if is_of_map || is_of_log { Some(queue_for_lifecycle(call).await?) } else { None };
    let is_of_lifecycle = changes.iter().any(|it| matches!(it, Change::Lifecycle(_)));
    match changes[..] {
        // Nothing undoes one, so it cannot override a later change.
        [Change::RevokeUrl(url)] => {
            catalog.buckets().revoke_url(bucket, url, clock::long_past(call.gateway)).await?
        }
        _ => commit(catalog, bucket, (revision, request.call), changes).await?,
    }
    let rest = async {
        if is_of_lifecycle {
            catalog.buckets().fence_expiry(bucket).await?;
        }
        if is_of_ranges {
            catalog.buckets().finish_pending(bucket).await?;
        }
        if permit.is_some() {
            copy_to_map(catalog, bucket, &[]).await?;
        }
        tokio::join!(end_turn(permit), sleep(SETTINGS_LEASE));
        if is_of_log {
            log::await_every_gateway(call, bucket).await?;
        }
        send_settings(call, catalog, bucket, Some(request.urls_after.unwrap_or_default())).await
    };
    rest.await.map_err(policy::after_commit)
}

/// Fails if any attempt at the change that `id` names has found no bucket, as this one may (O-125).
async fn check_call(call: Call<'_>, bucket: BucketName<'_>, id: u64) -> Result<(), Error> {
    let (id, catalog) = (id.to_be_bytes().into(), call.catalog());
    let key =
        call.session.key(&IdempotencyKey { id, keeps_refusal: true, ..Default::default() })?;
    let buckets = catalog.buckets();
    // In this order, since a refusal can be kept only until the bucket is made.
    let found_nothing = match buckets.settings(bucket).await {
        Err(keelhaul_catalog::Error::BucketNotFound) => {
            buckets.refuse_change(bucket, key).await.unwrap_or(false)
        }
        Err(error) => return Err(error.into()),
        Ok(_) if buckets.has_refused_change(bucket, key).await? => false,
        Ok(_) => return Ok(()),
    };
    Err(Error { found_nothing, ..ErrorKind::BucketNotFound.into() })
}

/// The settings that a bucket is to be made with, if any. They take the rights that their change would.
pub(crate) fn first(
    call: Call<'_>,
    create: &CreateBucket,
) -> Result<Option<Box<BucketSettings>>, Error> {
    let documents = create.documents.clone().into_iter();
    let documents = documents.map(|(name, content)| Document { name, content, replaces: None });
    let lock =
        Versioning { keep_ms: Versioning::FOREVER, retention_ms: Some(0), ..Versioning::default() };
    let lock = create.object_lock.then_some(Change::Versioning(lock));
    let changes = Vec::from_iter(documents.map(Change::Document).chain(lock));
    if changes.is_empty() {
        return Ok(None);
    }
    authorize(call, &create.bucket, &changes)?;
    let mut settings = Box::new(BucketSettings { leads_map: true, ..BucketSettings::default() });
    changes.into_iter().try_for_each(|change| apply(change, &mut settings))?;
    Ok(Some(settings))
}

pub(crate) async fn put_first_in_force(
    call: Call<'_>,
    bucket: BucketName<'_>,
) -> Result<(), Error> {
    let catalog = call.catalog();
    match tokio::join!(catalog.buckets().finish_pending(bucket), sleep(SETTINGS_LEASE)).0 {
        // A repeat may come when the bucket has gone.
        Ok(()) | Err(keelhaul_catalog::Error::BucketNotFound) => Ok(()),
        Err(error) => Err(policy::after_commit(error.into())),
    }
}

/// They have one page of the revoked URLs that follow `urls_after`, or with no cursor, all.
async fn send_settings(
    call: Call<'_>,
    catalog: &Catalog,
    bucket: BucketName<'_>,
    urls_after: Option<UrlCursor>,
) -> Answer {
    body::send_report(call, (&call.gateway.memory.settings, WORKING_BYTES), async {
        let read = catalog.buckets().settings(bucket);
        let urls = catalog.buckets().revoked_urls(bucket, urls_after.unwrap_or_default());
        let (mut settings, mut page, map) = tokio::try_join!(read, urls, catalog.refresh_map())?;
        settings.revoked_urls = page.urls;
        while page.more && urls_after.is_none() {
            page = catalog.buckets().revoked_urls(bucket, page.next).await?;
            if !call.try_hold(2 * size_of_val(&page.urls[..]) as u64) {
                return Err(overloaded("the memory for a bucket's revoked URLs"));
            }
            settings.revoked_urls.append(&mut page.urls);
        }
        (settings.urls_next, settings.more_urls) = (Some(page.next), page.more);
        settings.calls.clear();
        settings.encrypted_disks = call.gateway.encrypted_disks;
        let wanted = std::mem::replace(&mut settings.log_to, bucket.log_in(&map));
        settings.pending_log_to = (wanted != settings.log_to).then(|| wanted.unwrap_or_default());
        Ok(settings.encode_to_vec())
    })
    .await
}

/// A change may not do what its author could not: a document can publish objects, and a lifecycle
/// rule or a shorter time of keeping deletes them.
pub(crate) fn authorize<'a>(
    call: Call<'a>,
    name: &'a str,
    changes: &[Change],
) -> Result<BucketName<'a>, Error> {
    let session = call.session;
    let verbs = |change: &Change| -> &'static [Verb] {
        match change {
            Change::RevokeUrl(_) | Change::Feed(_) => &[Verb::Manage],
            Change::Document(_) | Change::LogTo(_) => &[Verb::Manage, Verb::Read, Verb::List],
            Change::Lifecycle(_) | Change::Versioning(_) => &[Verb::Manage, Verb::Delete],
        }
    };
    validate::bucket_name(name)?;
    if !session.pass.claims.sees_bucket(name) {
        return Err(Error::new(ErrorKind::Forbidden, format!("the token has no grant on {name}")));
    }
    changes
        .iter()
        .flat_map(verbs)
        .try_for_each(|verb| session.bucket(*verb, name, "").map(drop))?;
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
    if has_rules(&catalog, bucket).await? || bucket.log_in(&*catalog.map().await).is_some() {
        let permit = queue_for_lifecycle(call).await?;
        copy_to_map(&catalog, bucket, &[]).await?;
        end_turn(Some(permit)).await;
    }
    Ok(())
}

/// The commit is its last step, so an error means what it says.
///
/// A request for an earlier revision changes nothing. It goes on only if the settings are as it wants
/// them, as they are for the repeat of one that was committed.
async fn commit(
    catalog: &Catalog,
    bucket: BucketName<'_>,
    (revision, call): (u64, Option<u64>),
    changes: Vec<Change>,
) -> Result<(), Error> {
    let before = catalog.buckets().settings(bucket).await?;
    if call.is_some_and(|it| before.calls.contains(&it)) {
        return Ok(catalog.confirm_map().await?);
    }
    let is_of_rules =
        changes.iter().any(|it| matches!(it, Change::Lifecycle(_) | Change::Versioning(_)));
    // Or those who are far away, and each keep a document up to date, would starve one another.
    let is_unchanged = matches!(&changes[..], [Change::Document(Document { name, replaces: Some(old), .. })]
        if before.documents.get(name).map_or(old.is_empty(), |it| it == old));
    let is_of_log = changes.iter().any(|it| matches!(it, Change::LogTo(_)));
    let mut settings = before.clone();
    settings.calls.extend(call);
    settings.calls.drain(..settings.calls.len().saturating_sub(REMEMBERED_CALLS));
    let applied = changes.into_iter().try_for_each(|change| apply(change, &mut settings));
    if before.revision != revision && !is_unchanged {
        if applied.is_err() || settings != before {
            return Err(Error::new(ErrorKind::ConditionFailed, "the settings have changed"));
        }
        return Ok(catalog.confirm_map().await?);
    }
    applied?;
    let old_urls =
        BucketSettings { revoked_urls: before.revoked_urls, ..BucketSettings::default() };
    validate::at_most(
        "the settings",
        settings.encoded_len() - old_urls.encoded_len(),
        MAX_RECORD_BYTES,
    )?;
    if is_of_log {
        bucket.check_room_for_log(&settings.log_to, &*catalog.refresh_map().await?)?;
    }
    if is_of_rules {
        settings.lifecycle.iter().try_for_each(|rule| check_rule(bucket, rule))?;
        copy_to_map(catalog, bucket, &bucket.expiry_rules(&settings)).await?;
    }
    Ok(catalog.buckets().replace_settings(bucket, settings).await?)
}

fn apply(change: Change, settings: &mut BucketSettings) -> Result<(), Error> {
    match change {
        Change::Lifecycle(it) => settings.lifecycle = it.rules,
        Change::Versioning(next) => {
            let present = settings.pending_versioning.or(settings.versioning).unwrap_or_default();
            if let Some(reason) = present.forbids(&next) {
                return Err(Error::new(ErrorKind::Forbidden, reason));
            } else if next.keep_ms == 0 {
                return Err(invalid("versioning needs a time for which to keep versions"));
            } else if next != present {
                settings.pending_versioning = Some(next);
            }
        }
        Change::Document(Document { name, content, .. }) if content.is_empty() => {
            settings.documents.remove(&name);
        }
        Change::Document(it) if it.name.starts_with(DOCUMENT_PREFIX) => {
            return Err(invalid("that name is for a mirror's place: upgrade the mirror"));
        }
        Change::Document(Document { name, content, .. }) => {
            _ = settings.documents.insert(name, content)
        }
        Change::LogTo(to) => settings.log_to = log::changed(settings.log_to.take(), to),
        Change::Feed(true) => settings.pending_feed = !settings.feed,
        Change::Feed(false) => return Err(invalid("a feed ends only with its bucket")),
        Change::RevokeUrl(_) => {
            return Err(invalid("a revocation shares no commit with other changes"));
        }
    }
    Ok(())
}

fn check_rule(bucket: BucketName<'_>, rule: &LifecycleRule) -> Result<(), Error> {
    if rule.id.is_empty() || bucket.entries_for(rule).is_empty() {
        return Err(invalid("a lifecycle rule needs an id and a time"));
    }
    validate::at_most("the prefix", rule.prefix.len(), MAX_NAME_BYTES)
}

/// Gives the map the log and the rules of the bucket's settings, and the rules that are `proposed` for
/// them. It may be repeated at any time.
async fn copy_to_map(
    catalog: &Catalog,
    bucket: BucketName<'_>,
    proposed: &[ExpiryRule],
) -> Result<(), Error> {
    let edit = |mut map: ClusterMap| async move {
        // Read after the map, so that a later change of both makes this edit begin again.
        let settings = catalog.buckets().settings_if_any(bucket).await?;
        if !proposed.is_empty() {
            let is_of_tenant = |it: &&ExpiryRule| it.tenant == bucket.tenant && !it.id.is_empty();
            let others =
                map.policy.expiry_rules.iter().filter(|it| is_of_tenant(it) && !bucket.owns(it));
            let bytes = others.chain(proposed).map(Message::encoded_len).sum();
            validate::at_most("the tenant's lifecycle rules", bytes, MAX_TENANT_BYTES)?;
        }
        let before = map.policy.clone();
        bucket.copy(&settings, proposed, &mut map);
        if map.policy != before {
            sleep(MAP_EDIT_SPACING).await;
        }
        Ok(map)
    };
    policy::edit(catalog, edit).await.map(drop)
}

async fn has_rules(catalog: &Catalog, bucket: BucketName<'_>) -> Result<bool, Error> {
    Ok(catalog.refresh_map().await?.policy.expiry_rules.iter().any(|rule| bucket.owns(rule)))
}

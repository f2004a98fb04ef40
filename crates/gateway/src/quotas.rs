//! Quotas (O-140 to O-142). The keeper lists in the cluster map those that have been reached.

use keelhaul_catalog::{BucketName, Write};
use keelhaul_model::cluster::{ClusterMap, QuotaRule};
use keelhaul_model::limits::MAX_NAME_BYTES;
use keelhaul_model::object::ListUsage;
use keelhaul_model::{Error, ErrorKind, ShardId};
use prost::Message;

use crate::call::{Answer, Call};
use crate::{body, validate};

const PAGE_BYTES: usize = 48 << 10;
const PAGE_WORKING_BYTES: u64 = 1 << 20;

/// What a write is about to add.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Adding {
    Object,
    /// More of an upload that has begun, which only a quota of space stops.
    Bytes,
}

/// Fails if a quota of the tenant, or of the bucket that `is_bucket` knows, has been reached.
///
/// A repeat of a saved write must succeed all the same, and the caller sees to that.
pub(crate) fn check(
    call: Call<'_>,
    is_bucket: impl Fn(&str) -> bool,
    adding: Adding,
) -> Result<(), Error> {
    let (gateway, tenant) = (call.gateway, &*call.session.pass.claims.tenant);
    let stops = |rule: &&QuotaRule| {
        rule.tenant == tenant
            && (rule.bucket.is_empty() || is_bucket(&rule.bucket))
            && (adding == Adding::Object || rule.quota.is_some_and(|it| it.space_bytes.is_some()))
    };
    let map = gateway.maps.borrow();
    // Only the root can tell it that a quota has been reached.
    if gateway.standing.is_cut_off() && map.policy.quotas.iter().any(|it| stops(&it)) {
        gateway.left_out.check(|shard| shard == ShardId(0))?;
    }
    map.keeper.reached_quotas.iter().find(stops).map_or(Ok(()), refuse)
}

/// Fails if not even an access log may be saved in `bucket`.
pub(crate) fn check_log(map: &ClusterMap, bucket: BucketName<'_>) -> Result<(), Error> {
    let stops = |rule: &&QuotaRule| {
        rule.tenant == bucket.tenant && (rule.bucket.is_empty() || rule.bucket == bucket.name)
    };
    map.keeper.overdrawn_quotas.iter().find(stops).map_or(Ok(()), refuse)
}

fn refuse(rule: &QuotaRule) -> Result<(), Error> {
    Err(Error { over_quota: true, ..Error::new(ErrorKind::StorageFull, rule.as_reached()) })
}

/// The same, for the bucket of `write`.
pub(crate) fn check_write(call: Call<'_>, write: &Write, adding: Adding) -> Result<(), Error> {
    check(call, |name| write.is_in_bucket(name), adding)
}

/// The `result` of a set. If that was refused for want of `room`, the error names the quota.
pub(crate) fn explain<T>(
    result: Result<T, keelhaul_catalog::Error>,
    room: Result<(), Error>,
) -> Result<T, Error> {
    match (result, room) {
        (Err(keelhaul_catalog::Error::WouldGrow), Err(reached)) => Err(reached),
        (result, _) => Ok(result?),
    }
}

/// Shows the buckets in which the token has some right.
pub(crate) async fn list_usage(call: Call<'_>, list: ListUsage) -> Answer {
    validate::at_most("start_after", list.start_after.len(), MAX_NAME_BYTES)?;
    let claims = &call.session.pass.claims;
    call.admit_to(&call.gateway.memory.lists)?;
    let working_memory = || call.take(&call.gateway.memory.lists, PAGE_WORKING_BYTES);
    body::send_list(call, working_memory, PAGE_BYTES, |bytes| async move {
        let (map, mut start_after) = (call.catalog().refresh_map().await?, list.start_after);
        let quota_of = |bucket: &str| {
            let mut rules = map.policy.quotas.iter();
            rules.find(|it| it.tenant == claims.tenant && it.bucket == bucket)?.quota
        };
        loop {
            let mut page = call.catalog().usage(&claims.tenant, &start_after).await?;
            let last = page.buckets.last().map(|bucket| bucket.name.clone());
            page.buckets.retain(|bucket| claims.sees_bucket(&bucket.name));
            page.buckets.iter_mut().for_each(|bucket| bucket.quota = quota_of(&bucket.name));
            page.quota = quota_of("");
            page.more |= body::cut_short(&mut page.buckets, bytes);
            match last {
                // The client could not go on from a page with no names.
                Some(last) if page.more && page.buckets.is_empty() => start_after = last,
                _ => return Ok(page.encode_to_vec()),
            }
        }
    })
    .await
}

//! Turns a bucket's log on and off (O-180).
//!
//! The bucket's settings put changes in order, and gateways go by a copy in the cluster map.

use bytes::Bytes;
use keelhaul_catalog::{BucketName, Catalog};
use keelhaul_model::cluster::node_request::{FetchMap, Operation};
use keelhaul_model::cluster::{AccessLog, ClusterMap};
use keelhaul_model::object::{LogTo, ReportRefusal};
use keelhaul_model::{Error, ErrorKind, now_ms};
use keelhaul_node::token::Verb;
use prost::Message;
use tokio::time::sleep;

use crate::call::{Answer, Call};
use crate::settings::{MAP_EDIT_SPACING, MAX_POLICY_BYTES, MAX_TENANT_RULE_BYTES};
use crate::validate::{self, invalid};
use crate::{policy, revoking};

/// It leaves room in a name for the bucket's, the times and the gateway's.
const MAX_PREFIX_BYTES: usize = 512;

/// Fails unless the caller could write `to` itself, and the cluster map has room for the rule.
pub(crate) async fn check(call: Call<'_>, bucket: BucketName<'_>, to: &LogTo) -> Result<(), Error> {
    if to.bucket.is_empty() {
        return Ok(());
    } else if to.bucket == bucket.name {
        return Err(invalid("a bucket's access log must go to another bucket"));
    }
    validate::at_most("the log's prefix", to.prefix.len(), MAX_PREFIX_BYTES)?;
    let target = call.session.object(Verb::Write, &to.bucket, &to.folder_of(bucket.name))?;
    call.catalog().buckets().settings(target).await.map_err(|error| Error {
        reason: format!("{}, which is to hold the log", to.bucket),
        ..error.into()
    })?;
    let map = call.gateway.maps.borrow().clone();
    let others = map.policy.access_logs.iter().filter(|it| !is_of(bucket, it));
    let bytes: usize =
        others.filter(|it| it.tenant == bucket.tenant).map(Message::encoded_len).sum();
    validate::at_most("the tenant's list of logs", bytes + to.encoded_len(), MAX_TENANT_RULE_BYTES)
}

/// The setting that a request for `wanted` leaves.
pub(crate) fn changed(present: Option<LogTo>, wanted: LogTo) -> Option<LogTo> {
    let same = present.filter(|it| (&it.bucket, &it.prefix) == (&wanted.bucket, &wanted.prefix));
    same.or(Some(LogTo { since_ms: now_ms(), ..wanted })).filter(|it| !it.bucket.is_empty())
}

pub(crate) fn in_force(map: &ClusterMap, bucket: BucketName<'_>) -> Option<LogTo> {
    map.policy.access_logs.iter().find(|it| is_of(bucket, it))?.to.clone()
}

/// Makes the map's rule for the bucket that of its settings. It may be repeated at any time.
pub(crate) async fn copy_to_map(catalog: &Catalog, bucket: BucketName<'_>) -> Result<(), Error> {
    let edit = |mut map: ClusterMap| async move {
        // Read after the map, so that a later change of both makes this edit begin again.
        let to = match catalog.buckets().settings(bucket).await {
            Err(keelhaul_catalog::Error::BucketNotFound) => None,
            settings => settings?.log_to,
        };
        if to != in_force(&map, bucket) {
            map.policy.access_logs.retain(|it| !is_of(bucket, it));
            let (tenant, bucket) = (bucket.tenant.into(), bucket.name.into());
            map.policy.access_logs.extend(to.is_some().then_some(AccessLog { tenant, bucket, to }));
            sleep(MAP_EDIT_SPACING).await;
        }
        Ok(map)
    };
    policy::edit(catalog, MAX_POLICY_BYTES, edit).await.map(drop)
}

/// Succeeds once every gateway logs as the map says.
pub(crate) async fn await_every_gateway(call: Call<'_>) -> Result<(), Error> {
    super::catch_up(call.gateway).await?;
    let advice = "the setting is recorded, but a gateway that has not confirmed it logs nothing until it \
                  reaches the root shard or starts again. Set it again to check";
    revoking::tell_others(call, Operation::FetchMap(FetchMap {}), advice).await
}

/// Its only effect is the record that every request leaves (O-182).
pub(crate) fn report_refusal(call: Call<'_>, report: &ReportRefusal) -> Answer {
    match call.session.pass.claims.sees_bucket(&report.bucket) {
        true => Ok(Bytes::new()),
        false => Err(ErrorKind::Forbidden.into()),
    }
}

fn is_of(bucket: BucketName<'_>, rule: &AccessLog) -> bool {
    (&*rule.tenant, &*rule.bucket) == (bucket.tenant, bucket.name)
}

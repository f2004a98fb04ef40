//! Turns a bucket's log on and off (O-180).
//!
//! The bucket's settings put changes in order, and gateways go by a copy in the cluster map.

use bytes::Bytes;
use keelhaul_catalog::BucketName;
use keelhaul_model::cluster::node_request::{FetchMap, Operation};
use keelhaul_model::object::{LogTo, ReportRefusal};
use keelhaul_model::{Error, ErrorKind, now_ms};
use keelhaul_node::token::Verb;

use crate::call::{Answer, Call};
use crate::revoking;
use crate::validate::{self, invalid};

/// It leaves room in a name for the bucket's, the times and the gateway's.
const MAX_PREFIX_BYTES: usize = 512;

/// Fails unless the caller could write `to` itself.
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
    Ok(())
}

/// The setting that a request for `wanted` leaves.
pub(crate) fn changed(present: Option<LogTo>, wanted: LogTo) -> Option<LogTo> {
    let same = present.filter(|it| (&it.bucket, &it.prefix) == (&wanted.bucket, &wanted.prefix));
    same.or(Some(LogTo { since_ms: now_ms(), ..wanted })).filter(|it| !it.bucket.is_empty())
}

/// Succeeds once every gateway logs as the bucket's settings say.
pub(crate) async fn await_every_gateway(
    call: Call<'_>,
    bucket: BucketName<'_>,
) -> Result<(), Error> {
    // Another gateway may have taken the last room since the commit.
    let settings = call.catalog().buckets().settings_if_any(bucket).await?;
    bucket.check_room_for_log(&settings.log_to, &*call.catalog().map().await)?;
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

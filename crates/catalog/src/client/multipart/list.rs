//! Lists a bucket's multipart uploads, by merging those of its partitions.

use bytes::Bytes;
use futures::future::try_join_all;
use keelhaul_model::BucketId;
use keelhaul_model::object::{ListMultiparts, MultipartInfo, MultipartPage};

use crate::client::router::{Bounds, Router};
use crate::format::keys::{self, Space};
use crate::format::records::Multipart;
use crate::{BucketName, Buckets, Result, format};

/// How many uploads each partition offers for a page.
const UPLOADS_PER_PARTITION: usize = 16;

/// Positions and values.
type Rows = Vec<(Bytes, Bytes)>;

pub(super) async fn page(
    buckets: Buckets<'_>,
    tenant: &str,
    request: &ListMultiparts,
) -> Result<MultipartPage> {
    let retry = &mut buckets.router.retry();
    let bucket = buckets.resolve(BucketName { tenant, name: &request.bucket }, retry).await?;
    let router = buckets.router;
    let partitions = 0..router.maps.routes(retry).await?.partitions;
    let scans =
        partitions.map(|partition| partition_uploads(router, partition as u8, bucket.id, request));
    let scans = try_join_all(scans).await?;
    merge(&scans, buckets.current_record(&bucket, retry).await?.generation)
}

/// A partition's next uploads.
async fn partition_uploads(
    router: &Router,
    partition: u8,
    bucket_id: BucketId,
    request: &ListMultiparts,
) -> Result<Rows> {
    let start = keys::name_prefix(partition, bucket_id, request.prefix.as_bytes());
    let until = keys::successor(&start);
    let mut after = keys::name_prefix(partition, bucket_id, request.after_name.as_bytes());
    match &request.after_id[..] {
        [] => after.push(1),
        id => after.extend([&[0], id, &[0]].concat()),
    }
    let from = if request.after_name.is_empty() { start } else { after.max(start) };
    if until.as_ref().is_some_and(|until| from >= *until) {
        return Ok(Vec::new());
    }
    let (until, limit) = (until.as_deref(), UPLOADS_PER_PARTITION);
    router.first_rows(Bounds { space: Space::Multipart, from: &from, until, limit }).await
}

/// The partitions' uploads in order, as far as every partition has been read.
fn merge(partitions: &[Rows], generation: u64) -> Result<MultipartPage> {
    let order = |info: &MultipartInfo| (info.name.clone(), info.id.clone());
    let parse = |(position, value): &(Bytes, Bytes)| -> Result<_> {
        let record: Multipart = format::decode(value)?;
        Ok((record.is_open(generation), describe(keys::owner_at(position)?.name, record)))
    };
    let (mut uploads, mut frontiers) = (Vec::new(), Vec::new());
    for rows in partitions {
        let rows = rows.iter().map(parse).collect::<Result<Vec<_>>>()?;
        frontiers.extend(rows.get(UPLOADS_PER_PARTITION - 1).map(|(_, info)| info.clone()));
        uploads.extend(rows.into_iter().filter_map(|(is_open, info)| is_open.then_some(info)));
    }
    let next = frontiers.into_iter().min_by_key(order);
    uploads.retain(|upload| next.as_ref().is_none_or(|next| order(upload) <= order(next)));
    uploads.sort_by_cached_key(order);
    Ok(MultipartPage { uploads, next })
}

pub(super) fn describe(
    name: String,
    Multipart { id, tag, begun_on, .. }: Multipart,
) -> MultipartInfo {
    let (id, created_ms) = (keys::upload_bytes(id).into(), id.started_ms);
    MultipartInfo { name, id, created_ms, tag, begun_on }
}

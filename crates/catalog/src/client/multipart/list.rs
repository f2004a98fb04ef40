//! Lists a bucket's multipart uploads, by merging those of its ranges.

use bytes::Bytes;
use futures::future::try_join_all;
use keelhaul_model::object::{ListMultiparts, MultipartInfo, MultipartPage};

use crate::client::names::Names;
use crate::client::router::Scan;
use crate::format::keys::{self, Space};
use crate::format::placement::Runs;
use crate::format::records::Multipart;
use crate::{BucketName, Buckets, Error, Result, format};

/// How many uploads the ranges together offer for a page, and how many each does at least.
const UPLOADS: usize = 256;
const UPLOADS_PER_RANGE: usize = 16;

pub(super) async fn page(
    buckets: Buckets<'_>,
    tenant: &str,
    request: &ListMultiparts,
) -> Result<MultipartPage> {
    let (router, retry) = (buckets.router, &mut buckets.router.retry());
    let bucket = buckets.resolve(BucketName { tenant, name: &request.bucket }, retry).await?;
    let mut after = keys::escaped(request.after_name.as_bytes());
    match &request.after_id[..] {
        _ if request.after_name.is_empty() => {}
        [] => after.push(1),
        id => after.extend([&[0], id, &[0]].concat()),
    }
    let scans = loop {
        let routes = router.maps.routes(retry).await?;
        let runs = Runs::under(routes.partitions, bucket.id, &request.prefix);
        let mut parts = Names::under(&routes, &runs, &request.prefix);
        parts.iter_mut().for_each(|names| names.skip_to(&after));
        let limit = (UPLOADS / parts.len()).max(UPLOADS_PER_RANGE);
        match try_join_all(parts.iter().map(|it| it.read(router, Space::Multipart, limit))).await {
            Err(Error::Conflict) => retry.pause("a key range has moved").await?,
            scans => break scans?,
        }
    };
    merge(&scans, buckets.current_record(&bucket, retry).await?.generation)
}

/// The ranges' uploads in order, as far as every range has been read.
fn merge(scans: &[Scan], generation: u64) -> Result<MultipartPage> {
    let order = |info: &MultipartInfo| (info.name.clone(), info.id.clone());
    let parse = |(position, value): &(Bytes, Bytes)| -> Result<_> {
        let record: Multipart = format::decode(value)?;
        Ok((record.is_open(generation), describe(keys::owner_at(position)?.name, record)))
    };
    let (mut uploads, mut frontiers) = (Vec::new(), Vec::new());
    for scan in scans {
        let rows = scan.rows.iter().map(parse).collect::<Result<Vec<_>>>()?;
        frontiers.extend(scan.next.as_ref().and(rows.last()).map(|(_, info)| info.clone()));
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

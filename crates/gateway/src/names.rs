//! The operations that need only the catalog.

use bytes::Bytes;
use keelhaul_model::limits::{MAX_LIST_ENTRIES, MAX_NAME_BYTES};
use keelhaul_model::object::{CreateBucket, Delete, DeleteBucket, Head, List, ListBuckets};
use keelhaul_node::token::Verb;
use prost::Message;

use crate::service::{Answer, Call, encode};
use crate::{body, get, validate};

/// The memory that one entry of a page may take while it is made: the longest name, once as it
/// comes from the catalog and once encoded.
const ENTRY_BYTES: u64 = 2 * MAX_NAME_BYTES as u64 + 256;
const BUCKET_PAGE_BYTES: u64 = 256 << 10;

pub(crate) async fn head(call: Call<'_>, head: Head) -> Answer {
    Ok(encode(&get::find(call, (&head.bucket, &head.name), None, head.condition).await?.info))
}

pub(crate) async fn delete(call: Call<'_>, delete: Delete) -> Answer {
    let bucket = call.session.object(Verb::Delete, &delete.bucket, &delete.name)?;
    let key = call.session.key(delete.key.as_ref())?;
    Ok(encode(&call.catalog().objects().delete(bucket, &delete.name, key, delete.condition).await?))
}

pub(crate) async fn list(call: Call<'_>, mut list: List) -> Answer {
    validate::at_most("the prefix", list.prefix.len(), MAX_NAME_BYTES)?;
    validate::at_most("the delimiter", list.delimiter.len(), MAX_NAME_BYTES)?;
    validate::at_most("start_after", list.start_after.len(), MAX_NAME_BYTES)?;
    if list.limit == 0 || list.limit > MAX_LIST_ENTRIES {
        list.limit = MAX_LIST_ENTRIES;
    }
    let tenant = call.session.bucket(Verb::List, &list.bucket, &list.prefix)?.tenant;
    body::make_and_send(call, u64::from(list.limit) * ENTRY_BYTES, async {
        Ok(call.catalog().objects().list(tenant, &list).await?.encode_to_vec())
    })
    .await
}

pub(crate) async fn create_bucket(call: Call<'_>, create: CreateBucket) -> Answer {
    let bucket = call.session.bucket(Verb::Manage, &create.bucket, "")?;
    let key = call.session.key(create.key.as_ref())?;
    Ok(encode(&call.catalog().buckets().create(bucket, key).await?))
}

pub(crate) async fn delete_bucket(call: Call<'_>, delete: DeleteBucket) -> Answer {
    let bucket = call.session.bucket(Verb::Manage, &delete.bucket, "")?;
    call.catalog().buckets().delete(bucket, call.session.key(delete.key.as_ref())?).await?;
    Ok(Bytes::new())
}

/// Lists the buckets in which the token has some right (O-51).
pub(crate) async fn list_buckets(call: Call<'_>, list: ListBuckets) -> Answer {
    validate::at_most("start_after", list.start_after.len(), MAX_NAME_BYTES)?;
    let claims = &call.session.pass.claims;
    body::make_and_send(call, BUCKET_PAGE_BYTES, async {
        let mut start_after = list.start_after;
        loop {
            let mut page = call.catalog().buckets().list(&claims.tenant, &start_after).await?;
            let last = page.buckets.last().map(|bucket| bucket.name.clone());
            page.buckets.retain(|bucket| claims.sees_bucket(&bucket.name));
            match last {
                // The client could not go on from a page with no names.
                Some(last) if page.more && page.buckets.is_empty() => start_after = last,
                _ => return Ok(page.encode_to_vec()),
            }
        }
    })
    .await
}

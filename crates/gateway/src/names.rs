//! The operations that need only the catalog.

use bytes::Bytes;
use keelhaul_catalog::{BucketName, NewBucket, WriteRequest};
use keelhaul_model::limits::{MAX_LIST_ENTRIES, MAX_NAME_BYTES};
use keelhaul_model::limits::{MAX_TOGETHER, NO_VERSION, SETTINGS_NAME};
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{
    CreateBucket, Delete, DeleteBucket, Head, IdempotencyKey, List, ListBuckets, Probe, Probed,
};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_node::token::Verb;
use prost::Message;

use crate::call::{Answer, Call, encode};
use crate::{body, get, renewal, settings, validate};

/// The memory that an entry may take while its page is made. The catalog returns the whole record,
/// with its metadata and layout. Pages are set aside for this, so that it counts against the tenant.
const ENTRY_BYTES: usize = 12 << 10;
/// The catalog also reads a few records ahead in each of its ranges, however short the page.
const LIST_WORKING_BYTES: u64 = 2 << 20;

const BUCKET_PAGE_BYTES: usize = 80 << 10;
const BUCKET_PAGE_WORKING_BYTES: u64 = 256 << 10;

pub(crate) async fn head(call: Call<'_>, head: Head) -> Answer {
    let versions = (None, head.version_id);
    let info = get::find(call, (&head.bucket, &head.name), versions, head.condition).await?.info;
    call.activity.reads(info.version);
    Ok(encode(&info))
}

pub(crate) async fn probe(call: Call<'_>, probe: Probe) -> Answer {
    if probe.key.is_some() {
        return Box::pin(recall(call, probe)).await;
    } else if let Some(version) = probe.keep {
        let again =
            Box::pin(renewal::keep_once(call, (&probe.bucket, &probe.name), version)).await?;
        return Ok(encode(&Probed {
            keep_again_ms: again.as_millis() as u32,
            ..Probed::default()
        }));
    }
    let bucket = call.session.object(Verb::Read, &probe.bucket, &probe.name)?;
    Ok(encode(&call.catalog().objects().probe(bucket, &probe.name).await?))
}

/// What a write with the probe's key has saved (O-109).
async fn recall(call: Call<'_>, probe: Probe) -> Answer {
    validate::bucket_name(&probe.bucket)?;
    validate::object_name(&probe.name)?;
    let allows = |verb| call.session.bucket(verb, &probe.bucket, &probe.name).is_ok();
    let may_write = allows(Verb::Write) || allows(Verb::Delete);
    // The refusal of a bound key would be recorded, and would show that the bucket is missing.
    let unbound = |key| IdempotencyKey { generation: None, keeps_refusal: false, ..key };
    let key = probe.key.map(|key| if may_write { key } else { unbound(key) });
    let request = WriteRequest {
        bucket: BucketName { tenant: &call.session.pass.claims.tenant, name: &probe.bucket },
        name: &probe.name,
        key: call.key(key.as_ref())?,
        condition: None,
        metadata: None,
        source: None,
        based_on: None,
        retention: None,
        upload: call.new_upload_id(),
    };
    let recalled = async { call.catalog().objects().begin(request).await?.recall().await };
    let saved = match recalled.await {
        Err(keelhaul_catalog::Error::BucketNotFound) if !may_write => None,
        saved => saved?,
    };
    Ok(encode(&Probed { saved, ..Probed::default() }))
}

pub(crate) async fn delete(call: Call<'_>, delete: Delete) -> Answer {
    let bucket = |verb| call.session.object(verb, &delete.bucket, &delete.name);
    let bucket = bucket(Verb::Delete).or_else(|refusal| {
        // No version is that high, so this can only leave a receipt (O-43).
        let test = delete.condition.and_then(|it| it.test);
        let only_leaves_receipt =
            delete.name == SETTINGS_NAME && matches!(test, Some(Test::Version(NO_VERSION..)));
        bucket(Verb::Manage).ok().filter(|_| only_leaves_receipt).ok_or(refusal)
    })?;
    let key = call.key(delete.key.as_ref())?;
    let Delete { ref name, condition, always_mark, .. } = delete;
    Ok(encode(
        &call.catalog().objects().delete_with(bucket, name, key, condition, always_mark).await?,
    ))
}

pub(crate) async fn list(call: Call<'_>, list: List) -> Answer {
    let tenant = &call.session.pass.claims.tenant;
    send_page(call, list, |list| async move {
        Ok(call.catalog().objects().list(tenant, &list).await?.encode_to_vec())
    })
    .await
}

/// Sends the page that `read` makes. That is given `list`, with the limit for which there is memory.
pub(crate) async fn send_page<F: Future<Output = Result<Vec<u8>, Error>>>(
    call: Call<'_>,
    mut list: List,
    read: impl FnOnce(List) -> F,
) -> Answer {
    validate::list_prefix(&list.prefix)?;
    validate::at_most("the delimiter", list.delimiter.len(), MAX_NAME_BYTES)?;
    validate::at_most("start_after", list.start_after.len(), MAX_NAME_BYTES)?;
    if list.limit == 0 || list.limit > MAX_LIST_ENTRIES {
        list.limit = MAX_LIST_ENTRIES;
    }
    call.session.bucket(Verb::List, &list.bucket, &list.prefix)?;
    call.admit_to(&call.gateway.memory.lists)?;
    let working_memory = || call.take(&call.gateway.memory.lists, LIST_WORKING_BYTES);
    body::send_list(call, working_memory, list.limit as usize * ENTRY_BYTES, |bytes| async move {
        list.limit = list.limit.min((bytes / ENTRY_BYTES) as u32);
        read(list).await
    })
    .await
}

pub(crate) async fn create_bucket(call: Call<'_>, create: CreateBucket) -> Answer {
    let bucket = call.session.bucket(Verb::Manage, &create.bucket, "")?;
    let key = call.key(create.key.as_ref())?;
    if create.together > Some(MAX_TOGETHER) {
        return Err(validate::invalid(format!(
            "at most {MAX_TOGETHER} folders can be kept together"
        )));
    }
    let first = settings::first(call, &create)?;
    let has_settings = first.is_some();
    let new = NewBucket { has_feed: create.feed, settings: first, together: create.together };
    let made = call.catalog().buckets().create_with(bucket, key, new).await?;
    if has_settings {
        settings::put_first_in_force(call, bucket).await?;
    }
    Ok(encode(&made))
}

pub(crate) async fn delete_bucket(call: Call<'_>, delete: DeleteBucket) -> Answer {
    let bucket = call.session.bucket(Verb::Manage, &delete.bucket, "")?;
    let (catalog, key) = (call.catalog(), call.key(delete.key.as_ref())?);
    catalog.buckets().delete(bucket, key).await?;
    let forgotten = settings::forget_rules(call, bucket).await;
    forgotten.map_err(|error| Error::new(ErrorKind::OutcomeUnknown, error.to_string()))?;
    Ok(Bytes::new())
}

/// Lists the buckets in which the token has some right (O-51).
pub(crate) async fn list_buckets(call: Call<'_>, list: ListBuckets) -> Answer {
    validate::at_most("start_after", list.start_after.len(), MAX_NAME_BYTES)?;
    let claims = &call.session.pass.claims;
    call.admit_to(&call.gateway.memory.settings)?;
    let working_memory = || call.take(&call.gateway.memory.settings, BUCKET_PAGE_WORKING_BYTES);
    body::send_list(call, working_memory, BUCKET_PAGE_BYTES, |bytes| async move {
        let mut start_after = list.start_after;
        loop {
            let mut page = call.catalog().buckets().list(&claims.tenant, &start_after).await?;
            let last = page.buckets.last().map(|bucket| bucket.name.clone());
            page.buckets.retain(|bucket| claims.sees_bucket(&bucket.name));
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

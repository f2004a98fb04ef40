//! The four lists of a bucket. S3 clients expect every page but the last to be full, so a page here
//! may take several of the cluster's.

use std::pin::pin;

use futures::{StreamExt, TryStreamExt};
use keelhaul_client::{
    Entry, ListOptions, MultipartId, MultipartInfo, VersionEntry, VersionOptions,
};
use keelhaul_model::limits::ALIASES;
use percent_encoding::utf8_percent_encode;
use s3s::dto::{
    CommonPrefix, DeleteMarkerEntry, EncodingType, ListMultipartUploadsInput,
    ListMultipartUploadsOutput, ListObjectVersionsInput, ListObjectVersionsOutput,
    ListObjectsInput, ListObjectsOutput, ListObjectsV2Input, ListObjectsV2Output, MultipartUpload,
    Object, ObjectStorageClass, ObjectVersion, ObjectVersionStorageClass, StorageClass,
};
use s3s::xml::Serializer;
use s3s::{HttpResponse, S3Error, S3Request, S3Response, S3Result, s3_error};

use super::arguments::page_size;
use super::caller::Caller;
use super::multipart::algorithm_name;
use super::version_id::{self, NULL};
use crate::agent::Agent;
use crate::checksum::Checksum;
use crate::detail::{Detail, checksum_of};
use crate::error::to_s3;
use crate::keys::hex;
use crate::metadata::timestamp;
use crate::presign::IN_PATH;
use crate::{etag, upload_id};

/// What all the lists ask for.
struct Query {
    bucket: String,
    prefix: String,
    delimiter: Option<String>,
    limit: usize,
    encoding: Option<EncodingType>,
}

macro_rules! query {
    ($input:expr, $limit:ident) => {
        Query::new(
            $input.bucket,
            $input.prefix,
            $input.delimiter,
            $input.$limit,
            $input.encoding_type,
        )
    };
}

impl Query {
    fn new(
        bucket: String,
        prefix: Option<String>,
        delimiter: Option<String>,
        limit: Option<i32>,
        encoding: Option<EncodingType>,
    ) -> S3Result<Self> {
        if encoding.as_ref().is_some_and(|encoding| encoding.as_str() != EncodingType::URL) {
            return Err(s3_error!(InvalidArgument, "The only encoding-type is url."));
        }
        let (prefix, delimiter) =
            (prefix.unwrap_or_default(), delimiter.filter(|it| !it.is_empty()));
        Ok(Self { bucket, prefix, delimiter, limit: page_size(limit)?, encoding })
    }

    /// A name, as the answer is to show it.
    fn show(&self, name: &str) -> String {
        match self.encoding {
            Some(_) => utf8_percent_encode(name, IN_PATH).to_string(),
            None => name.to_owned(),
        }
    }

    fn show_delimiter(&self) -> Option<String> {
        self.delimiter.as_deref().map(|delimiter| self.show(delimiter))
    }

    /// The common prefix that `name` is rolled up into, if any.
    fn folder_of<'a>(&self, name: &'a str) -> Option<&'a str> {
        let delimiter = self.delimiter.as_deref()?;
        let within = name.strip_prefix(&self.prefix)?.find(delimiter)?;
        Some(&name[..self.prefix.len() + within + delimiter.len()])
    }
}

struct Page {
    objects: Vec<Object>,
    folders: Vec<CommonPrefix>,
    /// The last name, if there are more.
    next: Option<String>,
}

pub(super) async fn list_objects(
    caller: &Caller,
    request: S3Request<ListObjectsInput>,
) -> S3Result<ListObjectsOutput> {
    let input = request.input;
    let (query, marker) = (query!(input, max_keys)?, input.marker.unwrap_or_default());
    let page = page(caller, &query, &marker, true).await?;
    Ok(ListObjectsOutput {
        marker: Some(query.show(&marker)),
        max_keys: Some(query.limit as i32),
        is_truncated: Some(page.next.is_some()),
        next_marker: page.next.map(|name| query.show(&name)),
        contents: Some(page.objects),
        common_prefixes: Some(page.folders),
        delimiter: query.show_delimiter(),
        prefix: Some(if Agent::of(&request.headers).leaves_prefix_encoded() {
            query.prefix.clone()
        } else {
            query.show(&query.prefix)
        }),
        name: Some(query.bucket),
        encoding_type: query.encoding,
        ..ListObjectsOutput::default()
    })
}

pub(super) async fn list_objects_v2(
    caller: &Caller,
    request: S3Request<ListObjectsV2Input>,
) -> S3Result<ListObjectsV2Output> {
    let input = request.input;
    let query = query!(input, max_keys)?;
    let after = match input.continuation_token.as_deref().filter(|token| !token.is_empty()) {
        None => input.start_after.clone().unwrap_or_default(),
        Some(token) => {
            let name = hex_simd::decode_to_vec(token).ok().and_then(|it| it.try_into().ok());
            name.ok_or_else(|| s3_error!(InvalidArgument, "The continuation token is wrong."))?
        }
    };
    let page = page(caller, &query, &after, input.fetch_owner == Some(true)).await?;
    Ok(ListObjectsV2Output {
        prefix: Some(query.show(&query.prefix)),
        max_keys: Some(query.limit as i32),
        key_count: Some((page.objects.len() + page.folders.len()) as i32),
        continuation_token: input.continuation_token,
        is_truncated: Some(page.next.is_some()),
        next_continuation_token: page.next.map(|name| hex(name.as_bytes())),
        contents: Some(page.objects),
        common_prefixes: Some(page.folders),
        delimiter: query.show_delimiter(),
        start_after: input.start_after.map(|name| query.show(&name)),
        name: Some(query.bucket),
        encoding_type: query.encoding,
        ..ListObjectsV2Output::default()
    })
}

pub(super) async fn list_object_versions(
    caller: &Caller,
    request: S3Request<ListObjectVersionsInput>,
) -> S3Result<S3Response<ListObjectVersionsOutput>> {
    let input = request.input;
    let (query, marker) = (query!(input, max_keys)?, input.key_marker.unwrap_or_default());
    let id_marker = input.version_id_marker.unwrap_or_default();
    let null = || version_id::find_null(caller, &query.bucket, &marker);
    let after_id = place_of(caller, &query.bucket, (&marker, &id_marker)).await?;
    let mut entries = versions(caller, &query, (&marker, after_id)).await?;
    // An earlier page may have had this name's `null`. Finding out reads its newer versions again.
    let lacks_id = |it: &VersionEntry| it.object.as_ref().is_some_and(|it| !it.versioned);
    let is_in_doubt = entries.iter().any(|it| it.name == marker && lacks_id(it));
    let mut name_with_null = (is_in_doubt && null().await? >= after_id).then(|| marker.clone());
    let more = entries.len() > query.limit;
    entries.truncate(query.limit);
    let last = entries.last().filter(|_| more);
    let next_key_marker = last.map(|it| query.show(&it.name));
    // A number even for `null`, so that it keeps its place if the client deletes what it has listed.
    let next_version_id_marker = last.and_then(|it| Some(it.object.as_ref()?.id().to_string()));

    let (mut rows, mut folders) = (Vec::new(), Vec::new());
    for VersionEntry { name, object, marker: is_marker, replaced_ms, .. } in entries {
        let key = Some(query.show(&name));
        let Some(object) = object else {
            folders.push(CommonPrefix { prefix: key });
            continue;
        };
        // Only a name's newest version with no id is `null`. S3 would have dropped the others.
        let is_null = !object.versioned && name_with_null.replace(name.clone()) != Some(name);
        let version_id = Some(if is_null { NULL.into() } else { object.alias_or_id().to_string() });
        let (is_latest, owner) = (Some(replaced_ms.is_none()), Some(caller.owner()));
        let last_modified = Some(timestamp(object.modified_ms));
        if is_marker {
            let marker = DeleteMarkerEntry { is_latest, key, last_modified, owner, version_id };
            Serializer::new(&mut rows)
                .content("DeleteMarker", &marker)
                .map_err(S3Error::internal_error)?;
            continue;
        }
        let checksum = checksum_of(&object);
        let version = ObjectVersion {
            checksum_algorithm: Some(vec![algorithm_name(&checksum)]),
            checksum_type: Some(checksum.kind()),
            e_tag: Some(etag::of(&object)),
            is_latest,
            key,
            last_modified,
            owner,
            restore_status: None,
            size: Some(object.size as i64),
            storage_class: Some(ObjectVersionStorageClass::from_static(StorageClass::STANDARD)),
            version_id,
        };
        Serializer::new(&mut rows).content("Version", &version).map_err(S3Error::internal_error)?;
    }
    let mut answer = S3Response::new(ListObjectVersionsOutput {
        common_prefixes: Some(folders),
        is_truncated: Some(next_key_marker.is_some()),
        next_key_marker,
        next_version_id_marker,
        key_marker: Some(query.show(&marker)),
        version_id_marker: Some(id_marker),
        max_keys: Some(query.limit as i32),
        prefix: Some(query.show(&query.prefix)),
        delimiter: query.show_delimiter(),
        name: Some(query.bucket),
        encoding_type: query.encoding,
        ..ListObjectVersionsOutput::default()
    });
    answer.extensions.insert(VersionRows(rows));
    Ok(answer)
}

/// The number after which a page of versions begins.
async fn place_of(
    caller: &Caller,
    bucket: &str,
    (name, id): (&str, &str),
) -> S3Result<Option<u64>> {
    match id {
        "" => Ok(None),
        _ if name.is_empty() => {
            Err(s3_error!(InvalidArgument, "A version-id-marker needs a key-marker."))
        }
        // If it is gone, so is its place. The name's other versions must not be missed.
        NULL => Ok(version_id::find_null(caller, bucket, name).await?.or(Some(u64::MAX))),
        id => match version_id::parse(id)? {
            // Beyond every id, if it is gone.
            alias if ALIASES.contains(&alias) => {
                let found =
                    version_id::find_first(caller, (bucket, name), |it| it.answers_to(alias));
                Ok(found.await?.or(Some(alias)))
            }
            id => Ok(Some(id)),
        },
    }
}

/// The XML of a page's versions and markers, in their one order. `s3s` would put all the markers first,
/// and clients take neighbouring entries for the history of a name.
#[derive(Clone)]
pub(crate) struct VersionRows(Vec<u8>);

impl VersionRows {
    pub(crate) fn insert_in(self, answer: &mut HttpResponse) {
        let (xml, end) = (answer.body().bytes().unwrap_or_default(), b"</ListVersionsResult>");
        if let Some(start) = xml.strip_suffix(end) {
            *answer.body_mut() = [start, &self.0, end].concat().into();
        }
    }
}

/// More entries than the limit, if there are so many.
async fn versions(
    caller: &Caller,
    query: &Query,
    (after, after_id): (&str, Option<u64>),
) -> S3Result<Vec<VersionEntry>> {
    let options = VersionOptions {
        prefix: query.prefix.clone(),
        delimiter: query.delimiter.clone().unwrap_or_default(),
        start_after: after.to_owned(),
        after_id,
        limit: query.limit as u32 + 1,
        ..VersionOptions::default()
    };
    let mut listed =
        pin!(caller.client.list_versions(&query.bucket, options).take(query.limit + 1));
    let (mut entries, mut gathering) = (Vec::new(), caller.account.lists.begin(query.limit));
    while let Some(entry) = listed.try_next().await.map_err(to_s3)? {
        gathering.count(&entry).await;
        entries.push(entry);
    }
    Ok(entries)
}

async fn page(caller: &Caller, query: &Query, after: &str, with_owner: bool) -> S3Result<Page> {
    let mut options = ListOptions {
        prefix: query.prefix.clone(),
        delimiter: query.delimiter.clone().unwrap_or_default(),
        start_after: after.to_owned(),
        ..ListOptions::default()
    };
    // One more than is wanted shows whether this page is the last.
    let (mut entries, mut gathering) = (Vec::new(), caller.account.lists.begin(query.limit));
    while entries.len() <= query.limit {
        options.limit = (query.limit + 1 - entries.len()) as u32;
        let page = caller.client.list_page(&query.bucket, &options).await.map_err(to_s3)?;
        for entry in page.entries {
            gathering.count(&entry).await;
            entries.push(entry);
        }
        options.cursor = page.next.into();
        if options.cursor.is_empty() {
            break;
        }
    }
    caller.check_still_public(&query.bucket, |it| it.policy.allows_list(&query.prefix)).await?;
    let more = entries.len() > query.limit;
    entries.truncate(query.limit);
    let next = entries.last().filter(|_| more).map(|entry| entry.name.clone());
    let mut page = Page { objects: Vec::new(), folders: Vec::new(), next };
    for Entry { name, object } in entries {
        let name = Some(query.show(&name));
        let Some(object) = object else {
            page.folders.push(CommonPrefix { prefix: name });
            continue;
        };
        let checksum = checksum_of(&object);
        page.objects.push(Object {
            checksum_algorithm: Some(vec![algorithm_name(&checksum)]),
            checksum_type: Some(checksum.kind()),
            e_tag: Some(etag::of(&object)),
            key: name,
            last_modified: Some(timestamp(object.modified_ms)),
            owner: with_owner.then(|| caller.owner()),
            restore_status: None,
            size: Some(object.size as i64),
            storage_class: Some(ObjectStorageClass::from_static(StorageClass::STANDARD)),
        });
    }
    Ok(page)
}

pub(super) async fn list_multipart_uploads(
    caller: &Caller,
    request: S3Request<ListMultipartUploadsInput>,
) -> S3Result<ListMultipartUploadsOutput> {
    let input = request.input;
    let (query, marker) = (query!(input, max_uploads)?, input.key_marker.unwrap_or_default());
    let id_marker = input.upload_id_marker.unwrap_or_default();
    let after = (marker.clone(), upload_id::parse(&id_marker).ok().map(|(id, _)| id));
    let mut found = uploads(caller, &query, after).await?;
    let more = found.len() > query.limit && query.limit > 0;
    found.truncate(query.limit);
    let id = |it: &MultipartInfo| {
        let suffix = Detail::of(it.tag.as_ref()).id_suffix;
        Some(format!("{}{}", MultipartId::from_bytes(&it.id)?, etag::escape(&suffix)))
    };
    let (folders, uploads): (Vec<_>, Vec<_>) = found.iter().partition(|it| it.id.is_empty());
    let uploads = uploads.into_iter().map(|upload| {
        let plan = Detail::of(upload.tag.as_ref()).checksum;
        MultipartUpload {
            checksum_algorithm: plan.as_ref().map(algorithm_name),
            checksum_type: plan.as_ref().map(Checksum::kind),
            initiated: Some(timestamp(upload.created_ms)),
            initiator: Some(caller.initiator()),
            key: Some(query.show(&upload.name)),
            owner: Some(caller.owner()),
            storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
            upload_id: id(upload),
        }
    });
    let folders = folders.iter().map(|it| CommonPrefix { prefix: Some(query.show(&it.name)) });
    Ok(ListMultipartUploadsOutput {
        uploads: Some(uploads.collect()),
        common_prefixes: Some(folders.collect()),
        is_truncated: Some(more),
        key_marker: Some(query.show(&marker)),
        upload_id_marker: Some(id_marker),
        next_key_marker: found.last().map(|last| query.show(&last.name)),
        next_upload_id_marker: found.last().and_then(id),
        max_uploads: Some(query.limit as i32),
        prefix: Some(query.show(&query.prefix)),
        delimiter: query.show_delimiter(),
        bucket: Some(query.bucket),
        encoding_type: query.encoding,
        ..ListMultipartUploadsOutput::default()
    })
}

/// More uploads than the limit, if there are so many. A common prefix is one with no id.
async fn uploads(
    caller: &Caller,
    query: &Query,
    mut after: (String, Option<MultipartId>),
) -> S3Result<Vec<MultipartInfo>> {
    let mut last_folder = query.folder_of(&after.0).map(str::to_owned);
    let (mut found, mut gathering) = (Vec::new(), caller.account.lists.begin(query.limit));
    while found.len() <= query.limit {
        let page = caller.client.list_multiparts(&query.bucket, &query.prefix, (&after.0, after.1));
        let page = page.await.map_err(to_s3)?;
        for upload in page.uploads {
            gathering.count(&upload).await;
            match query.folder_of(&upload.name).map(str::to_owned) {
                None => found.push(upload),
                folder if folder == last_folder => {}
                Some(name) => {
                    last_folder = Some(name.clone());
                    found.push(MultipartInfo { name, ..MultipartInfo::default() });
                }
            }
        }
        let Some(next) = page.next else { break };
        after = (next.name, MultipartId::from_bytes(&next.id));
    }
    Ok(found)
}

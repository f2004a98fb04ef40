//! Multipart uploads, as a gateway drives them. [`crate::rules`] has how they are stored.

mod list;

use bytes::Bytes;
use keelhaul_model::chunk::{Layout, UploadId};
use keelhaul_model::limits::{MAX_LIST_PARTS, MAX_PARTS};
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{
    CreateMultipart, ListMultiparts, Metadata, MultipartPage, PartId, PartInfo, PartPage,
};
use prost::Message;

use super::commit::Commit;
use super::request::request_digest;
use super::router::{Bounds, Destination, Router};
use crate::format::commands::{self, AbortMultipart, Action, PartNumber};
use crate::format::keys::{self, NamePosition, Space};
use crate::format::records::{BucketState, Counter, Multipart, StoredPart};
use crate::format::replies::Reply;
use crate::map::routes::Range;
use crate::transport::Query;
use crate::{BucketName, Catalog, Error, Result, Write, WriteKey, WriteRequest, format};

/// One multipart upload.
#[derive(Clone, Copy, Debug)]
pub struct MultipartName<'a> {
    /// Where its object will be.
    pub bucket: BucketName<'a>,
    /// Its object's name.
    pub name: &'a str,
    /// As [`Multiparts::create`] gave it.
    pub id: &'a [u8],
}

/// One part of a multipart upload.
#[derive(Clone, Debug)]
pub struct Part {
    /// What a client is told about it.
    pub info: PartInfo,
    /// Where its bytes are.
    pub layout: Layout,
}

impl Part {
    pub(super) fn decode(record: &Bytes) -> Result<Self> {
        let StoredPart { info, layout, .. } = format::decode(record)?;
        Ok(Self { info, layout })
    }
}

/// An upload's parts, read in order so that [`Write::commit_with`] can join them. That fails if any
/// was replaced after this was made, or, once they have been read to their end, if one was added.
#[derive(Debug)]
pub struct Assembly {
    router: Router,
    position: NamePosition,
    pub(super) upload: Multipart,
    after: u32,
    pub(super) is_read_whole: bool,
}

impl Assembly {
    /// Up to `most` more parts; none after the last. If the upload has ended meanwhile, its parts may
    /// have been cleared, so it gives an error in place of that end.
    pub async fn next(&mut self, most: u32) -> Result<Vec<Part>> {
        let (router, id) = (&self.router, self.upload.id);
        let parts = parts_after(router, &self.position, id, self.after, most).await?;
        match parts.last() {
            Some(last) => self.after = last.info.number,
            None => self.expect_open().await?,
        }
        self.is_read_whole = parts.is_empty();
        Ok(parts)
    }

    async fn expect_open(&self) -> Result<()> {
        let (router, at) = (&self.router, &self.position);
        let query = |_: &Range| Query::keys([at.multipart(self.upload.id)]);
        let (.., mut answer) =
            router.read(Destination::At(at.as_bytes()), &mut router.retry(), query).await?;
        let record = format::decode_value::<Multipart>(&answer.values.pop().flatten())?;
        record
            .filter(|it| it.is_open(self.upload.generation))
            .map(drop)
            .ok_or(Error::UploadNotFound)
    }

    /// Gives the object this metadata in place of the upload's.
    pub fn replace_metadata(&mut self, metadata: Metadata) {
        self.upload.metadata = Some(metadata);
    }
}

/// The catalog's multipart uploads. Get it from [`Catalog::multiparts`].
#[derive(Clone, Copy)]
pub struct Multiparts<'a>(pub(super) &'a Catalog);

impl Multiparts<'_> {
    /// Begins a multipart upload whose id is `fresh`, or returns the one that `key` began.
    ///
    /// With `for_put`, one that has ended is replaced, and there is no id if a put with this key
    /// has a result or a checkpoint.
    pub async fn create(
        self,
        tenant: &str,
        request: &CreateMultipart,
        key: WriteKey,
        fresh: UploadId,
    ) -> Result<Option<[u8; 16]>> {
        self.find_or_create(tenant, request, key, Some(fresh)).await
    }

    /// The same, but with no `fresh` id it begins none, and gives `None` if `key` has not.
    pub async fn find_or_create(
        self,
        tenant: &str,
        request: &CreateMultipart,
        key: WriteKey,
        fresh: Option<UploadId>,
    ) -> Result<Option<[u8; 16]>> {
        let CreateMultipart { metadata, tag, for_put, .. } = request;
        let digest = request_digest(&[
            &metadata.clone().unwrap_or_default().encode_to_vec(),
            &tag.clone().unwrap_or_default().encode_to_vec(),
        ]);
        let (condition, retention) = (request.condition, request.retention.as_deref().copied());
        if let Some(Test::AbsentSince(_)) = condition.and_then(|it| it.test) {
            return Err(Error::Invalid("only a completion can have that condition".into()));
        }
        let terms = request_digest(&[
            &condition.unwrap_or_default().encode_to_vec(),
            &retention.unwrap_or_default().until_ms.to_be_bytes(),
        ]);
        let create = |position| {
            Action::CreateMultipart(commands::CreateMultipart {
                position,
                // A put's key is the completion's, so the creation's receipt needs another.
                key: key.derive(&[u8::from(*for_put)]),
                put_key: for_put.then_some(key),
                request: digest,
                fresh,
                metadata: metadata.clone(),
                tag: tag.clone(),
                condition,
                retention,
                terms,
            })
        };
        let bucket = BucketName { tenant, name: &request.bucket };
        match self.execute(bucket, &request.name, &key, create).await? {
            Reply::Created(id) => Ok(Some(keys::upload_bytes(id))),
            Reply::Declined(()) => Ok(None),
            Reply::Decided(refusal) => refusal.answer(digest).map(|_| None),
            other => Err(other.unexpected()),
        }
    }

    /// Begins an attempt to write a part. Its commit replaces any part of the same number.
    pub async fn begin_part(self, request: WriteRequest<'_>, part: &PartId) -> Result<Write> {
        if !(1..=MAX_PARTS).contains(&part.number) {
            return Err(Error::Invalid(format!("part numbers go from 1 to {MAX_PARTS}")));
        }
        if request.condition.is_some_and(|condition| condition.test.is_some())
            || request.metadata.is_some_and(|metadata| metadata.encoded_len() > 0)
            || request.retention.is_some()
        {
            return Err(Error::Invalid("a part has no condition, metadata or retention".into()));
        }
        let part = PartNumber { multipart: parse_id(&part.multipart)?, number: part.number };
        Write::begin(self.0, request, Some(part)).await
    }

    /// Ends an upload with no object, or replays the success that `key` had.
    pub async fn abort(self, upload: MultipartName<'_>, key: WriteKey) -> Result<()> {
        let (id, key) = (parse_id(upload.id)?, key.derive(upload.id));
        let abort = |position| Action::AbortMultipart(AbortMultipart { position, key, id });
        self.execute(upload.bucket, upload.name, &key, abort).await?.is_done().map(drop)
    }

    /// Starts to read the parts of an upload that has not ended.
    pub async fn assemble(self, upload: MultipartName<'_>) -> Result<Assembly> {
        let (position, upload) = self.open(upload).await?;
        Ok(Assembly {
            router: self.0.router.clone(),
            position,
            upload,
            after: 0,
            is_read_whole: false,
        })
    }

    /// Up to `limit` of an upload's parts, from after number `after`.
    pub async fn list_parts(
        self,
        upload: MultipartName<'_>,
        after: u32,
        limit: u32,
    ) -> Result<PartPage> {
        Ok(self.list_parts_and_layouts(upload, after, limit).await?.0)
    }

    /// The same, with where each part's bytes are.
    pub async fn list_parts_and_layouts(
        self,
        upload: MultipartName<'_>,
        after: u32,
        limit: u32,
    ) -> Result<(PartPage, Vec<Layout>)> {
        let (position, record) = self.open(upload).await?;
        let limit = limit.min(MAX_LIST_PARTS);
        let mut parts = Vec::new();
        if limit > 0 {
            parts = parts_after(&self.0.router, &position, record.id, after, limit + 1).await?;
            // Parts are cleared only after their upload has ended, so none was missed.
            self.open(upload).await?;
        }
        let more = parts.len() > limit as usize;
        let (parts, layouts) =
            parts.into_iter().take(limit as usize).map(|it| (it.info, it.layout)).unzip();
        let upload = Some(list::describe(upload.name.to_owned(), record));
        Ok((PartPage { upload, more, parts }, layouts))
    }

    /// One page of a bucket's uploads that have not ended.
    pub async fn list(self, tenant: &str, request: &ListMultiparts) -> Result<MultipartPage> {
        list::page(self.0.buckets(), tenant, request).await
    }

    /// Runs a command on a name's records, once its bucket is open.
    async fn execute(
        self,
        bucket: BucketName<'_>,
        name: &str,
        key: &WriteKey,
        action: impl Fn(NamePosition) -> Action,
    ) -> Result<Reply> {
        let buckets = self.0.buckets();
        let retry = &mut buckets.router.retry();
        let (bucket, position) = buckets.locate_write(bucket, name, key, retry).await?;
        Commit::new(buckets, &bucket, &position, key).run(|_| action(position.clone()), retry).await
    }

    /// The upload's record, unless it has ended.
    async fn open(self, upload: MultipartName<'_>) -> Result<(NamePosition, Multipart)> {
        let (buckets, retry) = (self.0.buckets(), &mut self.0.router.retry());
        let (bucket, at) = buckets.locate(upload.bucket, upload.name, retry).await?;
        let key = at.multipart(parse_id(upload.id)?);
        let query = |Range { start, .. }: &Range| {
            let (state, generation) = (keys::bucket_state, keys::generation);
            Query::keys([state(start, bucket.id), generation(start, bucket.id), key.clone()])
        };
        loop {
            let (.., answer) =
                buckets.router.read(Destination::At(at.as_bytes()), retry, query).await?;
            if let [state, generation, record] = &answer.values[..]
                && !BucketState::shows_closed(state)?
            {
                let generation = format::decode_value::<Counter>(generation)?.unwrap_or_default();
                let record = format::decode_value::<Multipart>(record)?;
                let record = record.filter(|record| record.is_open(generation.value));
                return Ok((at, record.ok_or(Error::UploadNotFound)?));
            }
            buckets.settle(&bucket, &at, retry).await?;
        }
    }
}

fn parse_id(id: &[u8]) -> Result<UploadId> {
    keys::upload_from(id).ok_or(Error::UploadNotFound)
}

/// The first `limit` parts whose numbers are above `after`, or all of them if there are fewer.
pub(super) async fn parts_after(
    router: &Router,
    position: &NamePosition,
    id: UploadId,
    after: u32,
    limit: u32,
) -> Result<Vec<Part>> {
    let from = position.part(id, after.saturating_add(1));
    let until = keys::just_after(&position.part(id, u32::MAX)[1..]);
    let limit = limit as usize;
    let bounds = Bounds { space: Space::Part, from: &from[1..], until: Some(&until), limit };
    router.first_rows(bounds).await?.iter().map(|(_, value)| Part::decode(value)).collect()
}

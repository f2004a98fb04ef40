//! Multipart uploads: parts that are sent in any order, by anyone, and then become one object.

mod finish;
mod parallel;

use std::fmt;
use std::str::FromStr;

use keelhaul_model::PartSet;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::limits::{MAX_LIST_PARTS, MAX_PARTS};
use keelhaul_model::object::request::Operation as Request;
use keelhaul_model::object::{self, MultipartCreated, PartId, Progress};

use crate::operation::Operation;
use crate::requests::{Reply, written};
use crate::upload::Cadence;
use crate::{
    Client, Condition, Error, ErrorKind, Key, Metadata, MultipartPage, ObjectInfo, PartInfo,
    PartPage, PutOptions, Result, Retention, Source, Tag, Upload, Written,
};

/// Tells apart the multipart uploads of one name. As text, it is 32 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MultipartId(u128);

impl MultipartId {
    /// The id in a [`MultipartInfo`](crate::MultipartInfo).
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Some(Self(u128::from_be_bytes(bytes.try_into().ok()?)))
    }

    fn to_wire(self) -> Vec<u8> {
        self.0.to_be_bytes().into()
    }
}

impl fmt::Display for MultipartId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for MultipartId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let id = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        id.map(Self).ok_or_else(|| Error::new(ErrorKind::UploadNotFound, "that is not an id"))
    }
}

/// Options for [`Client::create_multipart`].
#[derive(Clone, Debug, Default)]
pub struct MultipartOptions {
    /// In place of the one that the library would make.
    pub key: Option<Key>,
    /// The content type and attributes of the object.
    pub metadata: Metadata,
    /// Returned with the upload when it, or its parts, are listed.
    pub tag: Option<Tag>,
    /// What must be true of the object when the upload is completed, whoever does that.
    pub condition: Option<Condition>,
    /// As in [`PutOptions`], whoever completes the upload.
    pub retention: Option<Retention>,
}

/// Options for [`Multipart::complete`].
#[derive(Clone, Debug, Default)]
pub struct CompleteOptions {
    /// In place of the one that the library would make.
    pub key: Option<Key>,
    /// What must be true of the object that is there now. If it is not, the upload stays open.
    pub condition: Option<Condition>,
    /// In place of the upload's.
    pub metadata: Option<Metadata>,
    /// What to store about the whole body.
    pub tag: Option<Tag>,
    /// Replace only this version of the object, and fail with `SourceChanged` if it has another.
    /// Unlike a condition, it may differ between calls that share a `key`.
    pub based_on: Option<u64>,
    /// Fail with `PartMismatch` if the upload has any other part, in place of dropping it.
    pub all_parts: bool,
    /// As in [`PutOptions`].
    pub retention: Option<Retention>,
}

/// A handle to a multipart upload, which lives in the cluster. Dropping it does nothing: an upload
/// that is neither completed nor aborted expires, by default a week after its last part.
#[derive(Clone, Debug)]
pub struct Multipart {
    client: Client,
    bucket: String,
    name: String,
    id: MultipartId,
}

impl Client {
    /// Begins a multipart upload.
    pub async fn create_multipart(
        &self,
        bucket: &str,
        name: &str,
        options: MultipartOptions,
    ) -> Result<Multipart> {
        let upload = self.begin_multipart(bucket, name, options, false).await?;
        upload.ok_or_else(|| Error::new(ErrorKind::Internal, "the gateway gave the upload no id"))
    }

    /// A handle to an upload that may have been begun elsewhere.
    pub fn multipart(&self, bucket: &str, name: &str, id: MultipartId) -> Multipart {
        Multipart { client: self.clone(), bucket: bucket.to_owned(), name: name.to_owned(), id }
    }

    /// Reads one page of the uploads that have not ended, in order of name and then of age.
    ///
    /// It starts `after` a name, or after one of that name's uploads. A page may be short, or
    /// even empty, without being the last: only having no `next` says so.
    pub async fn list_multiparts(
        &self,
        bucket: &str,
        prefix: &str,
        after: (&str, Option<MultipartId>),
    ) -> Result<MultipartPage> {
        let request = |_| {
            Request::ListMultiparts(object::ListMultiparts {
                bucket: bucket.to_owned(),
                prefix: prefix.to_owned(),
                after_name: after.0.to_owned(),
                after_id: after.1.map(MultipartId::to_wire).unwrap_or_default(),
            })
        };
        Operation::read(self).call(request, Reply::Body, |_| None).await
    }

    async fn begin_multipart(
        &self,
        bucket: &str,
        name: &str,
        options: MultipartOptions,
        for_put: bool,
    ) -> Result<Option<Multipart>> {
        let request = |key| {
            Request::CreateMultipart(object::CreateMultipart {
                bucket: bucket.to_owned(),
                name: name.to_owned(),
                key,
                metadata: Some(options.metadata.clone()),
                tag: options.tag.clone(),
                for_put,
                condition: options.condition.map(Condition::to_wire),
                retention: options.retention.map(Box::new),
            })
        };
        let mut operation = Operation::write(self, options.key.clone());
        let MultipartCreated { id } = operation.call(request, Reply::Answer, |_| None).await?;
        Ok(MultipartId::from_bytes(&id).map(|id| self.multipart(bucket, name, id)))
    }
}

impl Multipart {
    /// With its bucket and name, all that another process needs to work on this upload.
    pub fn id(&self) -> MultipartId {
        self.id
    }

    /// Stores `source` as the part with this `number`, from 1 to 10,000, in place of any other.
    /// A part may have any size. It is retried and resumed as [`Client::put`] is.
    pub async fn put_part(
        &self,
        number: u32,
        source: impl Source,
        key: Option<Key>,
    ) -> Result<PartInfo> {
        self.put_part_with(number, source, PutOptions { key, ..PutOptions::default() }, None).await
    }

    async fn put_part_with(
        &self,
        number: u32,
        source: impl Source,
        options: PutOptions,
        cadence: Option<Box<Cadence>>,
    ) -> Result<PartInfo> {
        let part = Some(PartId { multipart: self.id.to_wire(), number });
        let ObjectInfo { size, checksum, modified_ms, tag, .. } = self
            .client
            .put_body((&self.bucket, &self.name), part, source, options, cadence)
            .await?;
        Ok(PartInfo { number, size, checksum, modified_ms, tag })
    }

    /// Starts a part, to be written piece by piece as with [`Client::upload`]. Its result has the
    /// version 0.
    pub fn upload_part(&self, number: u32, size: Option<u64>) -> Upload {
        let upload = self.clone();
        Upload::start(size, |source| async move {
            upload.put_part(number, source, None).await.map(Written::from)
        })
    }

    /// Describes the upload, and up to `limit` of its parts whose numbers come `after` one.
    pub async fn parts_page(&self, after: u32, limit: u32) -> Result<PartPage> {
        let request = |_| {
            let (bucket, name, id) = self.address();
            Request::ListParts(object::ListParts { bucket, name, id, after, limit })
        };
        Operation::read(&self.client).call(request, Reply::Body, |_| None).await
    }

    /// All the parts that are saved, in order of number.
    pub async fn parts(&self) -> Result<Vec<PartInfo>> {
        let mut parts: Vec<PartInfo> = Vec::new();
        loop {
            let after = parts.last().map_or(0, |part| part.number);
            let page = self.parts_page(after, MAX_LIST_PARTS).await?;
            let more = page.more && page.parts.last().is_some_and(|part| part.number > after);
            parts.extend(page.parts);
            if !more {
                return Ok(parts);
            }
        }
    }

    /// Makes one object of `parts`, which must be in order of number, all at once or not at all.
    /// No bytes are copied. Other parts are dropped, and the upload ends.
    ///
    /// If a part is missing, or has been replaced by other bytes, it fails with `PartMismatch`.
    pub async fn complete(&self, parts: &[PartInfo], options: CompleteOptions) -> Result<Written> {
        let numbers = || parts.iter().map(|part| part.number);
        if !numbers().is_sorted_by(|a, b| a < b) || numbers().any(|number| number > MAX_PARTS) {
            return Err(Error::new(ErrorKind::Invalid, "the parts' numbers must rise, to 10,000"));
        }
        let BodySum { size, checksum } = BodySum::of_parts(parts);
        let whole = Progress { size, checksum, ..Progress::default() };
        self.send_completion(numbers().collect(), Some(whole), options).await.map(written)
    }

    /// The result that a completion with these `options` had, for a caller that no longer knows
    /// the parts. It has the object's tag, but not its metadata. If their key has no result, it fails
    /// with `UploadNotFound`.
    pub async fn earlier_result(&self, options: CompleteOptions) -> Result<ObjectInfo> {
        self.send_completion(PartSet::default(), None, options).await
    }

    /// Ends the upload with no object, and frees its parts. The library makes a `key` if there is none.
    pub async fn abort(&self, key: Option<Key>) -> Result<()> {
        let request = |key| {
            let (bucket, name, id) = self.address();
            Request::AbortMultipart(object::AbortMultipart { bucket, name, id, key })
        };
        Operation::write(&self.client, key).call(request, Reply::Answer, |_| None).await
    }

    async fn send_completion(
        &self,
        parts: PartSet,
        whole: Option<Progress>,
        options: CompleteOptions,
    ) -> Result<ObjectInfo> {
        let request = |key| {
            let (bucket, name, id) = self.address();
            Request::CompleteMultipart(object::CompleteMultipart {
                bucket,
                name,
                id,
                key,
                condition: options.condition.map(Condition::to_wire),
                metadata: options.metadata.clone(),
                parts: parts.0.clone(),
                whole,
                based_on: options.based_on,
                all_parts: options.all_parts,
                retention: options.retention.map(Box::new),
                tag: options.tag.clone(),
            })
        };
        let mut operation = Operation::write(&self.client, options.key.clone());
        operation.call(request, Reply::SlowAnswer, |new: &ObjectInfo| Some(new.version)).await
    }

    fn address(&self) -> (String, String, Vec<u8>) {
        (self.bucket.clone(), self.name.clone(), self.id.to_wire())
    }
}

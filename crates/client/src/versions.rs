//! The versions that a name has: describing, listing, changing and removing them.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use keelhaul_model::object::request::Operation as Request;
use keelhaul_model::object::{self, Edit};

use crate::operation::Operation;
use crate::requests::Reply;
use crate::{
    Client, Condition, Error, ErrorKind, Key, Metadata, ObjectInfo, Result, Retention, Tag,
    VersionEntry, VersionPage, VersionRemoved,
};

/// Options for [`Client::set`]. Whatever they do not mention stays as it is.
#[derive(Clone, Debug, Default)]
pub struct SetOptions {
    /// In place of the one that the library would make.
    pub key: Option<Key>,
    /// What must be true of the current object.
    pub condition: Option<Condition>,
    /// Start from empty metadata.
    pub clear: bool,
    /// The new content type.
    pub content_type: Option<String>,
    /// Attributes to add or replace.
    pub attributes: BTreeMap<String, String>,
    /// The names of attributes to remove.
    pub remove_attributes: Vec<String>,
    /// In place of the version's.
    pub tag: Option<Tag>,
    /// Start from this current or kept version, and not from the current object.
    pub version_id: Option<u64>,
    /// A condition: the name's object or delete marker has this `version`, or with 0, it has neither.
    pub if_latest: Option<u64>,
    /// Change the version itself, which keeps its id and its time. Only the
    /// [S3 tags](crate::TAGS_ATTRIBUTE) and the retention can be changed so.
    pub in_place: bool,
    /// Raises the time, from when the version was written, for which it cannot be removed.
    pub retention_ms: Option<u64>,
    /// The same by a date, which no server's clock can bring nearer.
    pub retention: Option<Retention>,
    /// As in [`CopyOptions`](crate::CopyOptions).
    pub based_on: Option<u64>,
    /// As in [`CopyOptions`](crate::CopyOptions).
    pub purpose: Option<u64>,
}

impl SetOptions {
    fn edit(&self) -> Edit {
        let holding = |attributes| Some(Metadata { attributes, ..Metadata::default() });
        Edit {
            version_id: self.version_id,
            if_latest: self.if_latest,
            clear: self.clear,
            content_type: self.content_type.clone(),
            remove: holding(
                self.remove_attributes.iter().map(|it| (it.clone(), String::new())).collect(),
            ),
            add: holding(self.attributes.clone().into_iter().collect()),
            tag: self.tag.clone(),
            in_place: self.in_place,
            retention_ms: self.retention_ms,
        }
    }
}

/// Options for [`Client::list_versions`] and [`Client::list_versions_page`].
#[derive(Clone, Debug, Default)]
pub struct VersionOptions {
    /// Only names that start with this.
    pub prefix: String,
    /// Only the name that equals `prefix`.
    pub exact: bool,
    /// Names that have this after the prefix are rolled up into one entry that ends with it.
    pub delimiter: String,
    /// Only names after this one.
    pub start_after: String,
    /// Also those versions of the name `start_after` whose ids are lower than this.
    pub after_id: Option<u64>,
    /// The most entries in a page. 0, or more than 1,000, means 1,000.
    pub limit: u32,
    /// The `next` of the page before.
    pub cursor: Bytes,
}

impl Client {
    /// Describes a version that is current or kept. A delete marker is `NotFound`.
    pub async fn head_version(
        &self,
        bucket: &str,
        name: &str,
        version_id: u64,
        condition: Option<Condition>,
    ) -> Result<ObjectInfo> {
        let request = |_| {
            Request::Head(object::Head {
                bucket: bucket.to_owned(),
                name: name.to_owned(),
                condition: condition.map(Condition::to_wire),
                version_id: Some(version_id),
            })
        };
        let version = |info: &ObjectInfo| Some(info.version);
        let info = Operation::read(self).call(request, Reply::Answer, version).await?;
        let unsupported =
            || Error::new(ErrorKind::Unsupported, "the gateway does not know versions");
        Some(info).filter(|info| info.answers_to(version_id)).ok_or_else(unsupported)
    }

    /// Changes an object's metadata in one commit, whatever its size. The result is a new version with
    /// the same bytes, and is described without its metadata.
    pub async fn set(
        &self,
        bucket: &str,
        name: &str,
        mut options: SetOptions,
    ) -> Result<ObjectInfo> {
        let mut operation = Operation::write(self, options.key.take());
        let request = |key| {
            Request::Set(object::Set {
                bucket: bucket.to_owned(),
                name: name.to_owned(),
                key,
                condition: options.condition.map(Condition::to_wire),
                edit: Some(Box::new(options.edit())),
                based_on: options.based_on,
                purpose: options.purpose,
                retention: options.retention.map(Box::new),
            })
        };
        operation.call(request, Reply::Answer, |new: &ObjectInfo| Some(new.version)).await
    }

    /// Removes a version or a delete marker for good. If it was the name's latest, the next newest takes
    /// its place. It takes the rights to delete and to manage, and a lock makes it `Forbidden`.
    pub async fn remove_version(
        &self,
        bucket: &str,
        name: &str,
        version_id: u64,
        key: Option<Key>,
    ) -> Result<VersionRemoved> {
        let request = |key| {
            let (bucket, name) = (bucket.to_owned(), name.to_owned());
            Request::RemoveVersion(object::RemoveVersion { bucket, name, key, version_id })
        };
        Operation::write(self, key).call(request, Reply::Answer, |_| None).await
    }

    /// Reads one page of objects, kept versions and delete markers: by name, and then newest first.
    /// Only an empty `next` says that it is the last.
    pub async fn list_versions_page(
        &self,
        bucket: &str,
        options: &VersionOptions,
    ) -> Result<VersionPage> {
        self.version_page(bucket, options, false).await
    }

    /// Gives a number that tells what is written to the bucket after this call from what was there before it,
    /// with no clock: only the later versions have an `undo_number` that is as high (O-137).
    pub async fn draw_undo_number(&self, bucket: &str) -> Result<u64> {
        let options = VersionOptions { limit: 1, ..VersionOptions::default() };
        Ok(self.version_page(bucket, &options, true).await?.undo_number)
    }

    async fn version_page(
        &self,
        bucket: &str,
        options: &VersionOptions,
        begins_undo: bool,
    ) -> Result<VersionPage> {
        let request = |_| {
            let list = Some(object::List {
                bucket: bucket.to_owned(),
                prefix: options.prefix.clone(),
                delimiter: options.delimiter.clone(),
                start_after: options.start_after.clone(),
                limit: options.limit,
                cursor: options.cursor.to_vec(),
            });
            let VersionOptions { exact, after_id, .. } = *options;
            Request::ListVersions(object::ListVersions { list, exact, after_id, begins_undo })
        };
        Operation::read(self).call(request, Reply::Body, |_| None).await
    }

    /// Lists versions, fetching pages as they are needed. It is no snapshot.
    pub fn list_versions(
        &self,
        bucket: &str,
        options: VersionOptions,
    ) -> impl Stream<Item = Result<VersionEntry>> + Send + use<> {
        let pages = self.version_pages(bucket, options, false);
        pages.map_ok(|page| stream::iter(page.entries.into_iter().map(Ok))).try_flatten()
    }

    /// If it `begins_undo`, the first page has a number for that.
    pub(crate) fn version_pages(
        &self,
        bucket: &str,
        options: VersionOptions,
        begins_undo: bool,
    ) -> impl Stream<Item = Result<VersionPage>> + Send + use<> {
        stream::try_unfold(
            Some((self.clone(), bucket.to_owned(), options)),
            move |next| async move {
                let Some((client, bucket, options)) = next else { return Ok(None) };
                let page = client
                    .version_page(&bucket, &options, begins_undo && options.cursor.is_empty())
                    .await?;
                let options = VersionOptions { cursor: page.next.clone().into(), ..options };
                let next = (!page.next.is_empty()).then_some((client, bucket, options));
                Ok(Some((page, next)))
            },
        )
    }
}

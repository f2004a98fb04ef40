//! A bucket as an [`ObjectStore`], for DataFusion, delta-rs and their kin.
//!
//! An object's ETag here is its version. A list fails at a name that cannot be a [`Path`], such as
//! `a//b`. It passes over only the empty markers of folders.
//!
//! Once a store has given a range of an object, it refuses ranges of whatever replaces that, unless they
//! have `if_match` or it is [pinned](Store::pinned). `object_store`'s own `BufReader` would mix the two.

mod convert;
mod multipart;
mod ranged;

use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future};
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    CopyMode, CopyOptions, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    OBJECT_STORE_COALESCE_DEFAULT, ObjectMeta, ObjectStore, PutMode, PutMultipartOptions,
    PutOptions, PutPayload, PutResult, RenameOptions, RenameTargetMode, Result, coalesce_ranges,
};
use tokio::sync::OnceCell;

use self::convert::{Payload, error, write_error};
use self::ranged::Ranged;
use crate::{
    Client, Condition, DeleteOptions, Entry, ErrorKind, KeptVersion, ListOptions, ObjectInfo,
};

/// Enough to hide a commit's latency, and few enough to leave slots for other work.
const DELETES_AT_ONCE: usize = 64;

/// One bucket. Cloning it is cheap, and any number of stores can share a [`Client`].
#[derive(Clone, Debug)]
pub struct Store {
    client: Client,
    bucket: Arc<str>,
    /// A path, and the only version of it that is read.
    pin: Option<(Path, u64, Arc<OnceLock<KeptVersion>>)>,
    ranged: Option<Arc<Ranged>>,
}

impl Store {
    /// A store on `bucket`, which must exist.
    pub fn new(client: Client, bucket: &str) -> Self {
        Self { client, bucket: bucket.into(), pin: None, ranged: Some(Arc::default()) }
    }

    /// A store that gives each range from whatever version is current, for a program whose ranges do not
    /// belong together, or whose objects are not replaced while it reads them.
    pub fn with_unrelated_ranges(self) -> Self {
        Self { ranged: None, ..self }
    }

    fn admit_range(&self, path: &Path, object: &ObjectInfo) -> Result<()> {
        self.ranged.as_ref().map_or(Ok(()), |ranged| ranged.admit(path, object))
    }

    fn note(&self, object: &ObjectMeta) {
        self.ranged.iter().for_each(|ranged| ranged.note(object));
    }

    fn list_result(&self, entries: Vec<Entry>) -> Result<ListResult> {
        convert::list_result(entries).inspect(|it| it.objects.iter().for_each(|it| self.note(it)))
    }

    /// A store whose gets and heads of `object`'s path give the version that it describes, for
    /// readers that ask range by range. From its first read on, it keeps that version
    /// as an open download does. All else, copies and lists too, is as in this store.
    pub fn pinned(&self, object: &ObjectMeta) -> Result<Self> {
        let version = object.e_tag.as_ref().and_then(|tag| tag.parse().ok());
        let version = version.ok_or_else(|| convert::invalid("that object has no ETag of ours"))?;
        Ok(Self { pin: Some((object.location.clone(), version, Arc::default())), ..self.clone() })
    }

    fn pinned_version(&self, path: &Path) -> Option<u64> {
        let (_, version, kept) = self.pin.as_ref().filter(|(pinned, ..)| pinned == path)?;
        kept.get_or_init(|| self.client.keep_version(&self.bucket, path.as_ref(), *version));
        Some(*version)
    }

    async fn describe(&self, path: &Path) -> crate::Result<ObjectInfo> {
        let Some(version) = self.pinned_version(path) else {
            return self.client.head(&self.bucket, path.as_ref(), None).await;
        };
        // Only a get can name a version.
        let (range, version) = (Some(crate::Range::Suffix(0)), Some(version));
        let options = crate::GetOptions { range, version, ..Default::default() };
        Ok(self.client.get(&self.bucket, path.as_ref(), options).await?.info().clone())
    }

    async fn copy_of(&self, from: &Path, to: &Path, options: crate::CopyOptions) -> Result<()> {
        let condition = options.condition;
        let copy =
            self.client.copy(&self.bucket, from.as_ref(), &self.bucket, to.as_ref(), options);
        copy.await.map(drop).map_err(|e| match e.kind() {
            ErrorKind::NotFound | ErrorKind::SourceChanged => error(e, from),
            _ => write_error(e, to, condition),
        })
    }

    /// The first of the calls that share `version` chooses it, and the others wait for its head.
    async fn get_range_of(
        &self,
        path: &Path,
        range: Range<u64>,
        version: &OnceCell<u64>,
    ) -> Result<Bytes> {
        let failed = |e| error(e, path);
        let get = |version| {
            let range = Some(range.clone().into());
            let options = crate::GetOptions { range, version, ..Default::default() };
            self.client.get(&self.bucket, path.as_ref(), options).map_err(failed)
        };
        let mut first = None;
        let choose = async {
            let object = first.insert(get(None).await?).info();
            self.admit_range(path, object).map(|()| object.version)
        };
        let version = *version.get_or_try_init(|| choose).await?;
        let download = match first {
            Some(download) => download,
            None => get(Some(version)).await?,
        };
        download.bytes().await.map_err(failed)
    }

    fn objects(
        &self,
        prefix: Option<&Path>,
        after: &str,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let options = ListOptions { start_after: after.to_owned(), ..convert::folder(prefix) };
        let prefix = options.prefix.clone();
        let entries = self.client.list(&self.bucket, options).map_err(move |e| error(e, &prefix));
        let (objects, store) =
            (entries.try_filter_map(|it| future::ready(convert::listed(it))), self.clone());
        objects.inspect_ok(move |it| store.note(it)).boxed()
    }
}

impl fmt::Display for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "kh://{}", self.bucket)
    }
}

#[async_trait]
impl ObjectStore for Store {
    async fn put_opts(&self, path: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        let condition = match how.mode {
            PutMode::Overwrite => None,
            PutMode::Create => Some(Condition::Absent),
            PutMode::Update(old) => Some(Condition::Version(convert::version(&old, path)?)),
        };
        let metadata = convert::metadata(&how.attributes, &how.tags)?;
        let options = crate::PutOptions { condition, metadata, ..Default::default() };
        let put =
            self.client.put_parallel(&self.bucket, path.as_ref(), Payload::new(body), options);
        put.await.map(convert::put_result).map_err(|e| write_error(e, path, condition))
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Ok(Box::new(multipart::Upload::new(self.begin(path, &how).await?, path.clone())))
    }

    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        if how.version.is_some() {
            let source = "old versions are not kept; use `if_match`".into();
            return Err(object_store::Error::NotSupported { source });
        }
        let (name, failed) = (path.as_ref(), |e| error(e, path));
        let (object, range, body) = if how.head {
            let object = self.describe(path).await.map_err(failed)?;
            let range = 0..object.size;
            (object, range, stream::empty().boxed())
        } else {
            let range = how.range.clone().map(convert::range);
            let version = self.pinned_version(path);
            let options = crate::GetOptions { range, version, ..Default::default() };
            let download = self.client.get(&self.bucket, name, options).await.map_err(failed)?;
            if let (Some(ranged), Some(range), None, None) =
                (&self.ranged, &how.range, version, &how.if_match)
            {
                ranged.admit_end(path, download.info(), range)?;
                ranged.admit(path, download.info())?;
            }
            let (object, range, path) = (download.info().clone(), download.range(), path.clone());
            (object, range, download.into_stream().map_err(move |e| error(e, &path)).boxed())
        };
        // The description and the bytes are of one version, so checking here is as exact as
        // checking in the gateway, and it covers dates and lists of ETags too.
        let meta = convert::meta(path.clone(), &object);
        how.check_preconditions(&meta)?;
        self.note(&meta);
        let attributes = convert::attributes(object.metadata.unwrap_or_default());
        let payload = GetResultPayload::Stream(body);
        Ok(GetResult { payload, meta, range, attributes, extensions: Default::default() })
    }

    /// The trait's own would ask for each range of whatever version is there by then.
    async fn get_ranges(&self, path: &Path, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let version = OnceCell::new_with(self.pinned_version(path));
        let fetch = |range| self.get_range_of(path, range, &version);
        coalesce_ranges(ranges, fetch, OBJECT_STORE_COALESCE_DEFAULT).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let deletes = paths.map(move |path| {
            let Self { client, bucket, .. } = store.clone();
            async move {
                let path = path?;
                let deleted = client.delete(&bucket, path.as_ref(), Default::default()).await;
                deleted.map_err(|e| error(e, &path))?;
                Ok(path)
            }
        });
        deletes.buffered(DELETES_AT_ONCE).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects(prefix, "")
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects(prefix, offset.as_ref())
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let options = ListOptions { delimiter: "/".to_owned(), ..convert::folder(prefix) };
        let prefix = options.prefix.clone();
        let entries = self.client.list(&self.bucket, options).try_collect().await;
        self.list_result(entries.map_err(|e| error(e, prefix))?)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        let condition = (how.mode == CopyMode::Create).then_some(Condition::Absent);
        self.copy_of(from, to, crate::CopyOptions { condition, ..Default::default() }).await
    }

    /// A copy of one version, and then a delete of that version. If `from` changes before the copy,
    /// this is a `Precondition` error. If it changes later it stays, and the copy does too: that
    /// error, like any of the delete's, says that the rename may have had an effect.
    async fn rename_opts(&self, from: &Path, to: &Path, how: RenameOptions) -> Result<()> {
        let Self { client, bucket, .. } = self;
        let condition = (how.target_mode == RenameTargetMode::Create).then_some(Condition::Absent);
        let old = client.head(bucket, from.as_ref(), None).await.map_err(|e| error(e, from))?;
        if from == to && condition.is_none() {
            return Ok(());
        }
        let based_on = Some(old.version);
        let options = crate::CopyOptions { condition, based_on, ..Default::default() };
        self.copy_of(from, to, options).await?;
        let condition = Some(Condition::Version(old.version));
        let delete = client.delete(
            bucket,
            from.as_ref(),
            DeleteOptions { key: None, condition, ..Default::default() },
        );
        delete.await.map(drop).map_err(|e| error(e.in_doubt(), from))
    }
}

#[async_trait]
impl PaginatedListStore for Store {
    async fn list_paginated(
        &self,
        prefix: Option<&str>,
        how: PaginatedListOptions,
    ) -> Result<PaginatedListResult> {
        let prefix = prefix.unwrap_or_default();
        let limit = how.max_keys.map_or(0, |keys| u32::try_from(keys).unwrap_or(u32::MAX));
        let options = ListOptions {
            prefix: prefix.to_owned(),
            delimiter: how.delimiter.unwrap_or_default().into_owned(),
            start_after: how.offset.unwrap_or_default(),
            limit,
            cursor: convert::cursor(&how.page_token.unwrap_or_default())?,
        };
        let page = self.client.list_page(&self.bucket, &options).await;
        let page = page.map_err(|e| error(e, prefix))?;
        let page_token = convert::page_token(page.next.into());
        Ok(PaginatedListResult { result: self.list_result(page.entries)?, page_token })
    }
}

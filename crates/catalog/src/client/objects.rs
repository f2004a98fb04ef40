//! Reading, writing and deleting objects.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_model::Version;
use keelhaul_model::chunk::Layout;
use keelhaul_model::cluster::{Renewal, Renewals};
use keelhaul_model::defect::Defect;
use keelhaul_model::object::{Condition, Deleted, List, ListPage, ObjectInfo};
use parking_lot::Mutex;
use prost::Message;

use super::commit::Commit;
use super::list::{self, AgedPage};
use super::request::request_digest;
use super::router::Destination;
use crate::format::commands::{self, Action, Intent, RenewVersion, WriteStep};
use crate::format::keys;
use crate::format::records::{BucketState, Receipt, Record};
use crate::format::replies::Reply;
use crate::map::routes::Range;
use crate::shard::retry::Retry;
use crate::transport::{Query, Work};
use crate::{BucketName, Catalog, Result, Waiter, Write, WriteKey, WriteRequest, format};

/// One version of an object.
#[derive(Clone, Debug, PartialEq)]
pub struct Object {
    /// What a client is told about it.
    pub info: ObjectInfo,
    /// Where its bytes are.
    pub layout: Layout,
}

impl Object {
    pub(crate) fn decode(record: &Bytes) -> Result<Self> {
        let Record { info, layout, .. } = format::decode(record)?;
        Ok(Self { info, layout })
    }
}

/// The catalog's objects. Get it from [`Catalog::objects`].
#[derive(Clone, Copy)]
pub struct Objects<'a>(pub(super) &'a Catalog);

impl Objects<'_> {
    /// The object's current version, in one linearizable read.
    pub async fn get(self, bucket: BucketName<'_>, name: &str) -> Result<Option<Object>> {
        let found = self.find(bucket, name, None).await?;
        if Defect::StaleRead.is_planted() && found.is_some() {
            static CACHE: Mutex<BTreeMap<String, Option<Object>>> = Mutex::new(BTreeMap::new());
            return Ok(CACHE.lock().entry(name.to_owned()).or_insert(found).clone());
        }
        Ok(found)
    }

    /// Like [`Self::get`]. If there is no object, `waiter` can then wait until there may be one.
    pub async fn get_or_follow(
        self,
        bucket: BucketName<'_>,
        name: &str,
        waiter: &mut Waiter,
    ) -> Result<Option<Object>> {
        self.find(bucket, name, Some(waiter)).await
    }

    /// Keeps a replaced or deleted version for another `grace`, unless that has passed already.
    pub async fn renew_version(
        self,
        bucket: BucketName<'_>,
        name: &str,
        version: Version,
    ) -> Result<()> {
        // This comes first, since a note cannot be read while its last renewal is unconfirmed.
        self.renew_note(bucket, name, version).await?;
        match self.discarded(bucket, name, version).await?.map(|it| Version(it.info.version)) {
            Some(later) if later != version => self.renew_note(bucket, name, later).await,
            _ => Ok(()),
        }
    }

    async fn renew_note(self, bucket: BucketName<'_>, name: &str, version: Version) -> Result<()> {
        let buckets = self.0.buckets();
        let retry = &mut buckets.router.retry();
        let (_, position) = buckets.locate(bucket, name, retry).await?;
        let renew = RenewVersion { position: position.clone(), version: version.0 };
        let at = Destination::At(position.as_bytes());
        buckets.router.execute(at, Action::RenewVersion(renew), retry).await?.is_done().map(drop)
    }

    /// Does that for a gateway which cannot. It tries them all, whichever shards are down.
    pub async fn renew_versions(self, renewals: Renewals) -> Result<()> {
        let renew = async |it: Renewal| {
            let bucket = BucketName { tenant: &it.tenant, name: &it.bucket };
            self.renew_version(bucket, &it.name, Version(it.version)).await
        };
        join_all(renewals.versions.into_iter().map(renew)).await.into_iter().collect()
    }

    /// One page of a tenant's bucket. It fails if any shard that might contribute does.
    pub async fn list(self, tenant: &str, request: &List) -> Result<ListPage> {
        Ok(self.list_with_ages(tenant, request).await?.page)
    }

    /// Like [`Self::list`], and also says how old each object is.
    pub async fn list_with_ages(self, tenant: &str, request: &List) -> Result<AgedPage> {
        let buckets = self.0.buckets();
        let retry = &mut buckets.router.retry();
        let bucket = buckets.resolve(BucketName { tenant, name: &request.bucket }, retry).await?;
        let (page, closed) = list::page(buckets.router, bucket.id, request, retry).await?;
        if closed {
            buckets.current_record(&bucket, retry).await?;
        }
        Ok(page)
    }

    /// Begins an attempt at a put or a copy. It costs no round trip once the bucket is known.
    pub async fn begin(self, request: WriteRequest<'_>) -> Result<Write> {
        Write::begin(self.0, request, None).await
    }

    /// Deletes an object, or replays the result that `key` had.
    pub async fn delete(
        self,
        bucket: BucketName<'_>,
        name: &str,
        key: WriteKey,
        condition: Option<Condition>,
    ) -> Result<Deleted> {
        self.delete_with(bucket, name, key, condition, false).await
    }

    /// The same. With `always_mark`, a bucket with versioning gets a marker even if there is no object.
    pub async fn delete_with(
        self,
        bucket: BucketName<'_>,
        name: &str,
        key: WriteKey,
        condition: Option<Condition>,
        always_mark: bool,
    ) -> Result<Deleted> {
        let request = request_digest(&[b"delete", &condition.unwrap_or_default().encode_to_vec()]);
        let intent = Intent { key, request, condition, ..Intent::default() };
        let step =
            || if always_mark { WriteStep::DeleteAndMark(()) } else { WriteStep::Delete(()) };
        let Receipt { version, marker, modified_ms, versioned, .. } =
            self.decide((bucket, name), intent, step, &mut self.0.router.retry()).await?;
        let info = ObjectInfo { version: marker, modified_ms, versioned, ..ObjectInfo::default() };
        let version = (version != Version::NONE).then_some(version.0);
        Ok(Deleted { version, marker: (marker != 0).then_some(info) })
    }

    /// Makes a write that has only one step. The position in `intent` is filled in here.
    pub(super) async fn decide(
        self,
        (bucket, name): (BucketName<'_>, &str),
        mut intent: Intent,
        step: impl Fn() -> WriteStep,
        retry: &mut Retry,
    ) -> Result<Receipt> {
        let buckets = self.0.buckets();
        let (bucket, position) = buckets.locate_write(bucket, name, &intent.key, retry).await?;
        buckets.bind(&bucket, &mut intent.key);
        buckets.router.admit(Work::Command, &position, retry).await?;
        (intent.position, intent.has_feed) = (position, bucket.has_feed);
        let action = |_| {
            Action::Write(commands::Write {
                intent: intent.clone(),
                step: Some(step()),
                claim: None,
            })
        };
        match Commit::new(buckets, &bucket, &intent.position, &intent.key)
            .run(action, retry)
            .await?
        {
            Reply::Decided(receipt) => intent.answer(receipt),
            other => Err(other.unexpected()),
        }
    }

    async fn find(
        self,
        bucket: BucketName<'_>,
        name: &str,
        waiter: Option<&mut Waiter>,
    ) -> Result<Option<Object>> {
        let buckets = self.0.buckets();
        let retry = &mut buckets.router.retry();
        let (bucket, position) = buckets.locate(bucket, name, retry).await?;
        buckets.router.admit(Work::Read, &position, retry).await?;
        let query = |range: &Range| {
            let keys = [keys::bucket_state(&range.start, bucket.id), position.object()];
            Query { may_precede: waiter.is_none(), ..Query::keys(keys) }.with_incidental(0)
        };
        let (range, _, answer) =
            buckets.router.read(Destination::At(position.as_bytes()), retry, query).await?;
        if let Some(waiter) = waiter {
            waiter.follow(&range, position.object());
        }
        let (state, record) = (&answer.values[0], &answer.values[1]);
        if BucketState::shows_closed(state)? {
            buckets.current_record(&bucket, retry).await?;
        }
        record.as_ref().map(Object::decode).transpose()
    }
}

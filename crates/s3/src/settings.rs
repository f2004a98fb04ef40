//! What a bucket's settings mean to the front, and the cache of them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::TryFutureExt;
use keelhaul_client::{BucketInfo, BucketSettings, ErrorKind, Result, UrlCursor};
use keelhaul_model::limits::SETTINGS_LEASE;
use parking_lot::{Mutex, RwLock};
use s3s::dto::CORSConfiguration;
use s3s::xml;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::policy::Policy;
use crate::revoked_urls::{self, RevokedUrls};

// The names of the front's documents. Each holds what S3's call for that setting takes.
pub(crate) const ACL: &str = "s3:acl";
pub(crate) const CORS: &str = "s3:cors";
pub(crate) const POLICY: &str = "s3:policy";
pub(crate) const TAGS: &str = "s3:tagging";

/// The settings that requests are checked against. A document that cannot be read allows nothing.
pub(crate) struct Settings {
    pub(crate) policy: Policy,
    /// An earlier release has stored the ACL `public-read`, which opens nothing.
    has_stale_acl: bool,
    pub(crate) cors: CORSConfiguration,
    pub(crate) revoked_urls: Arc<RwLock<RevokedUrls>>,
    /// Whether versioning has ever been on.
    pub(crate) has_versions: bool,
    pub(crate) has_object_lock: bool,
    pub(crate) has_log: bool,
    pub(crate) has_encrypted_disks: bool,
}

impl Settings {
    fn new(bucket: &str, stored: &BucketSettings, revoked_urls: Arc<RwLock<RevokedUrls>>) -> Self {
        let document = |name| stored.documents.get(name).map(Vec::as_slice);
        let policy = document(POLICY).and_then(|json| Policy::parse(bucket, json).ok());
        Self {
            policy: policy.unwrap_or_default(),
            has_stale_acl: document(ACL).is_some(),
            cors: document(CORS).and_then(from_xml).unwrap_or_default(),
            revoked_urls,
            has_encrypted_disks: stored.encrypted_disks,
            has_versions: stored.versioning.or(stored.pending_versioning).is_some(),
            has_log: stored.log_to.is_some(),
            has_object_lock: stored.versioning.is_some_and(|it| it.retention_ms.is_some()),
        }
    }
}

/// What the front knows of one account's buckets.
#[derive(Default)]
pub(crate) struct SettingsCache {
    settings: Leases<Settings>,
    revoked_urls: revoked_urls::Copies,
    /// Its one entry is the names of all the buckets.
    listing: Leases<HashSet<String>>,
    /// Those names when they were last listed, however long ago.
    last_listed: Mutex<Arc<HashSet<String>>>,
    /// The buckets whose stale ACL the log has named.
    warned_of: Mutex<HashSet<String>>,
}

impl SettingsCache {
    pub(crate) async fn get<F: Future<Output = Result<BucketSettings>>>(
        &self,
        bucket: &str,
        fetch: impl Fn(UrlCursor) -> F,
    ) -> Result<Arc<Settings>> {
        let read = || {
            let settings = self.revoked_urls.read(bucket, &fetch);
            let settings = settings.map_ok(|(stored, urls)| Settings::new(bucket, &stored, urls));
            settings.inspect_ok(|it| self.warn_of_acl(bucket, it))
        };
        let (asked, lease) = (Instant::now(), self.settings.lease(bucket, None));
        match lease.get(&read).await {
            // Making a bucket waits for no lease, so only a later read shows that there is none.
            Err(error) if error.kind() == ErrorKind::BucketNotFound && lease.began < asked => {
                self.settings.lease(bucket, Some(asked)).get(&read).await
            }
            found => found,
        }
    }

    fn warn_of_acl(&self, bucket: &str, settings: &Settings) {
        if settings.has_stale_acl && self.warned_of.lock().insert(bucket.to_owned()) {
            tracing::warn!(bucket, "the ACL public-read opens nothing: give the bucket a policy");
        }
    }

    /// Whether the bucket's settings are worth reading. However many names are asked about that do
    /// not exist, they cost one listing in each lease.
    ///
    /// A bucket that is newer than the listing has no settings yet that a client must act on (O-122).
    pub(crate) async fn may_exist(
        &self,
        bucket: &str,
        list: impl AsyncFnOnce() -> Result<Vec<BucketInfo>>,
    ) -> Result<bool> {
        if self.last_listed.lock().contains(bucket) {
            return Ok(true);
        }
        let list = || async { Ok(list().await?.into_iter().map(|it| it.name).collect()) };
        let names = self.listing.lease("", None).get(list).await?;
        *self.last_listed.lock() = names.clone();
        Ok(names.contains(bucket))
    }
}

/// Values that have been read from the cluster, each for as long as its lease lasts (O-122).
/// Requests that come in that time share one read.
struct Leases<T>(Mutex<HashMap<String, Arc<Lease<T>>>>);

struct Lease<T> {
    began: Instant,
    value: OnceCell<Result<Arc<T>>>,
}

impl<T> Default for Leases<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Lease<T> {
    async fn get<F: Future<Output = Result<T>>>(&self, read: impl FnOnce() -> F) -> Result<Arc<T>> {
        // Boxed, so that the many requests that find the value here do not carry room for it.
        let read = || Box::pin(async { read().await.map(Arc::new) });
        self.value.get_or_init(read).await.clone()
    }
}

impl<T> Leases<T> {
    /// One that has not ended, and did not begin before `since`.
    fn lease(&self, key: &str, since: Option<Instant>) -> Arc<Lease<T>> {
        let (mut leases, now) = (self.0.lock(), Instant::now());
        let lasts = |lease: &Lease<T>| now < lease.began + SETTINGS_LEASE;
        if let Some(lease) = leases.get(key).filter(|it| lasts(it) && Some(it.began) >= since) {
            return lease.clone();
        }
        // Only keys that were asked for within one lease make the table grow.
        if leases.len() == leases.capacity() {
            leases.retain(|_, lease| lasts(lease));
            // As much room again, so that this is rare.
            let live = leases.len();
            leases.reserve(live);
        }
        let lease = Arc::new(Lease { began: now, value: OnceCell::new() });
        leases.insert(key.to_owned(), lease.clone());
        lease
    }
}

pub(crate) fn to_xml(value: &impl xml::Serialize) -> Vec<u8> {
    let mut text = Vec::new();
    // Writing to memory cannot fail.
    _ = value.serialize(&mut xml::Serializer::new(&mut text));
    text
}

pub(crate) fn from_xml<T: for<'a> xml::Deserialize<'a>>(text: &[u8]) -> Option<T> {
    T::deserialize(&mut xml::Deserializer::new(text)).ok()
}

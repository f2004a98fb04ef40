//! A bucket's settings. When a change returns, every S3 front acts on it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_model::object::ConfigureBucket;
use keelhaul_model::object::configure_bucket::{Change, Document, Lifecycle};
use keelhaul_model::object::request::Operation as Request;
pub use keelhaul_model::object::{BucketSettings, LifecycleRule, RevokedUrl, Versioning};

use crate::operation::Operation;
use crate::requests::Reply;
use crate::{Client, ErrorKind, Result};

impl Client {
    /// Reads a bucket's settings. It takes any grant on the bucket.
    pub async fn bucket_settings(&self, bucket: &str) -> Result<BucketSettings> {
        self.configure(ConfigureBucket { bucket: bucket.to_owned(), ..Default::default() }).await
    }

    /// Stores a document of up to 7 KiB with a bucket, or with no content, removes it.
    pub async fn set_document(&self, bucket: &str, name: &str, content: Vec<u8>) -> Result<()> {
        self.change(bucket, Change::Document(Document { name: name.to_owned(), content })).await
    }

    /// The same, but only if the bucket has a document of that name. It says whether it had.
    pub async fn replace_document(&self, bucket: &str, name: &str, content: &[u8]) -> Result<bool> {
        let exists = AtomicBool::new(false);
        let change = |settings: BucketSettings| {
            exists.store(settings.documents.contains_key(name), Relaxed);
            let content = if exists.load(Relaxed) { content.to_vec() } else { Vec::new() };
            Change::Document(Document { name: name.to_owned(), content })
        };
        self.change_by(bucket, change).await?;
        Ok(exists.load(Relaxed))
    }

    /// Has every S3 front refuse a URL for a prefix of this bucket.
    pub async fn revoke_url(&self, bucket: &str, url: RevokedUrl) -> Result<()> {
        self.change(bucket, Change::RevokeUrl(url)).await
    }

    /// Replaces the rules by which a bucket's objects expire.
    pub async fn set_lifecycle(&self, bucket: &str, rules: Vec<LifecycleRule>) -> Result<()> {
        self.change(bucket, Change::Lifecycle(Lifecycle { rules })).await
    }

    /// Has a bucket keep a feed of its changes, if it keeps none yet. The feed has every write that
    /// begins after this returns, and lasts as long as the bucket.
    pub async fn add_feed(&self, bucket: &str) -> Result<()> {
        self.change(bucket, Change::Feed(true)).await
    }

    /// Changes how a bucket keeps replaced and deleted versions, and returns once that holds for every
    /// name. `edit` is given the present setting, or the default if there is none, and may run again.
    pub async fn set_versioning(&self, bucket: &str, edit: impl Fn(&mut Versioning)) -> Result<()> {
        let change = |settings: BucketSettings| {
            let mut versioning =
                settings.pending_versioning.or(settings.versioning).unwrap_or_default();
            edit(&mut versioning);
            Change::Versioning(versioning)
        };
        self.change_by(bucket, change).await
    }

    pub(crate) async fn change(&self, bucket: &str, change: Change) -> Result<()> {
        self.change_by(bucket, |_| change.clone()).await
    }

    /// Each round that fails is another change that has succeeded, or this one's lost attempt.
    async fn change_by(
        &self,
        bucket: &str,
        change: impl Fn(BucketSettings) -> Change,
    ) -> Result<()> {
        let mut is_in_doubt = false;
        loop {
            let round = async {
                let settings = self.bucket_settings(bucket).await?;
                let (bucket, revision) = (bucket.to_owned(), Some(settings.revision));
                let change = Some(change(settings));
                self.configure(ConfigureBucket { bucket, revision, change }).await
            };
            match round.await {
                Err(error) if error.cause_kind() == ErrorKind::ConditionFailed => {
                    is_in_doubt |= error.is_outcome_unknown();
                }
                Err(error) if is_in_doubt => return Err(error.in_doubt()),
                result => return result.map(drop),
            }
        }
    }

    async fn configure(&self, request: ConfigureBucket) -> Result<BucketSettings> {
        let begin = if request.change.is_some() { Operation::change } else { Operation::read };
        let request = |_| Request::ConfigureBucket(request.clone());
        begin(self).call(request, Reply::Body, |_| None).await
    }
}

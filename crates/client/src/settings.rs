//! A bucket's settings. When a change returns, every S3 front acts on it.

use keelhaul_model::object::ConfigureBucket;
use keelhaul_model::object::configure_bucket::{Change, Document, Lifecycle};
use keelhaul_model::object::request::Operation as Request;
pub use keelhaul_model::object::{
    BucketSettings, LifecycleRule, RevokedUrl, UrlCursor, Versioning,
};

use crate::operation::Operation;
use crate::requests::Reply;
use crate::{Client, Result};

impl Client {
    /// Reads a bucket's settings, with the first page of its revoked URLs, and `urls_next` if there are more.
    /// It takes any grant on the bucket.
    pub async fn bucket_settings(&self, bucket: &str) -> Result<BucketSettings> {
        let settings = self.bucket_settings_after(bucket, UrlCursor::default()).await?;
        Ok(BucketSettings {
            urls_next: settings.urls_next.filter(|_| settings.more_urls),
            ..settings
        })
    }

    /// The same, with the page of revoked URLs that follows an earlier answer's `urls_next`.
    pub async fn bucket_settings_after(
        &self,
        bucket: &str,
        urls: UrlCursor,
    ) -> Result<BucketSettings> {
        let (bucket, urls_after) = (bucket.to_owned(), Some(urls));
        self.configure(ConfigureBucket { bucket, urls_after, ..Default::default() }).await
    }

    /// Stores a document of up to 7 KiB with a bucket, or with no content, removes it.
    pub async fn set_document(&self, bucket: &str, name: &str, content: Vec<u8>) -> Result<()> {
        self.change(
            bucket,
            Change::Document(Document { name: name.to_owned(), content, replaces: None }),
        )
        .await
    }

    /// The same, with what `edit` makes of the present content. It runs again if that changes
    /// meanwhile. A late request is known only by that content, so the document should never have it twice.
    pub async fn edit_document(
        &self,
        bucket: &str,
        name: &str,
        edit: impl Fn(Vec<u8>) -> Vec<u8>,
    ) -> Result<()> {
        let change = |mut settings: BucketSettings| {
            let old = settings.documents.remove(name).unwrap_or_default();
            let (content, replaces) = (edit(old.clone()), Some(old));
            Change::Document(Document { name: name.to_owned(), content, replaces })
        };
        self.change_by(bucket, change).await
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

    /// Stops every write to the bucket that counts on an earlier [probe](Self::probe) of an absent name.
    pub async fn raise_absences(&self, bucket: &str) -> Result<()> {
        let (bucket, raise_absences) = (bucket.to_owned(), true);
        self.configure(ConfigureBucket { bucket, raise_absences, ..Default::default() })
            .await
            .map(drop)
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

    async fn change_by(
        &self,
        bucket: &str,
        change: impl Fn(BucketSettings) -> Change,
    ) -> Result<()> {
        self.change_all(bucket, |settings| Ok(vec![change(settings)])).await
    }

    /// Makes in one commit the `changes` that the present settings call for.
    pub(crate) async fn change_all(
        &self,
        bucket: &str,
        changes: impl Fn(BucketSettings) -> Result<Vec<Change>>,
    ) -> Result<()> {
        let of = |change| ConfigureBucket { change: Some(change), ..ConfigureBucket::default() };
        let call = self.proxied.as_ref().and_then(|it| it.next_call());
        let round = || async {
            let read = ConfigureBucket { bucket: bucket.to_owned(), call, ..Default::default() };
            let settings = self.configure(read).await?;
            let (bucket, revision) = (bucket.to_owned(), Some(settings.revision));
            let mut together = Vec::from_iter(changes(settings)?.into_iter().map(of));
            let request = match together.len() {
                0 => return Ok(()),
                1 => together.remove(0),
                _ => ConfigureBucket { together, ..ConfigureBucket::default() },
            };
            self.configure(ConfigureBucket { bucket, revision, call, ..request }).await.map(drop)
        };
        self.until_unopposed(round).await
    }

    async fn configure(&self, mut request: ConfigureBucket) -> Result<BucketSettings> {
        request.urls_after.get_or_insert_default();
        let is_change = request.revision.is_some() || request.raise_absences;
        let begin = if is_change { Operation::change } else { Operation::read };
        let request = |_| Request::ConfigureBucket(request.clone());
        begin(self).call(request, Reply::Body, |_| None).await
    }
}

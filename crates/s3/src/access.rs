//! Decides whose rights a request has: those of the key that signed it, those of its URL for a
//! prefix, or those that a bucket gives to anyone. The cluster then checks that account's token.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use http::header::{AUTHORIZATION, HOST};
use http::{Extensions, Method, Request, StatusCode, Uri, Version};
use keelhaul_model::etag_digest;
use keelhaul_node::token::Verb;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::dto::{CopySource, ListObjectsInput, ListObjectsV2Input, PostObjectInput};
use s3s::path::S3Path;
use s3s::{S3Error, S3ErrorCode, S3Request, S3Result, s3_error};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::accounts::{Account, Accounts};
use crate::delivery::Delivery;
use crate::encryption;
use crate::error::{custom, is_unknown};
use crate::head::Head;
use crate::intake::{INTAKE, Intake};
use crate::keep_alive::KeepAlive;
use crate::lull::Activity;
use crate::overwrites::{Overwrite, Overwrites};
use crate::prefix_url::{PrefixUrl, has_dot_segment};
use crate::query::{pairs, parameters};
use crate::retries::{Attempt, HiddenRetry};
use crate::{body, headers, signed, unsupported, xml_body};

/// The anonymous account, with which a copy is to read its source.
#[derive(Clone)]
pub(crate) struct PublicSource(pub(crate) Arc<Account>);

/// All that a URL for a prefix can do. Its methods narrow that.
const BY_PREFIX_URL: &[&str] = &["GetObject", "HeadObject", "PutObject", "DeleteObject"];

/// How often the URL of a live upload or a download is checked again. Longer lets a revoked one last longer.
const RECHECK_PERIOD: Duration = Duration::from_secs(1);

/// How long such a transfer moves on while its URL cannot be checked. It covers an election.
const UNCHECKED_TIME: Duration = Duration::from_secs(4);

/// How long the download of a saved version may outlast its URL. A revocation is kept for no longer. A live
/// transfer has none, since it could go on for ever.
pub(crate) const DOWNLOAD_OVERTIME: Duration = Duration::from_hours(23);

/// Marks a request whose URL for a prefix has been verified.
#[derive(Clone)]
pub(crate) struct ByPrefixUrl {
    accounts: Arc<Accounts>,
    account: Arc<Account>,
    url: PrefixUrl,
    /// Of a put.
    pub(crate) overwrite: Option<Overwrite>,
}

impl ByPrefixUrl {
    pub(crate) fn delivery(&self) -> &Delivery {
        self.url.delivery()
    }

    /// Fails if the URL has expired or been revoked, or its key removed.
    pub(crate) async fn check_in_force(&self) -> S3Result<()> {
        self.check_until(self.url.expires()).await
    }

    async fn check_until(&self, end: u64) -> S3Result<()> {
        self.account.check_unexpired(end).await?;
        let account = self.accounts.get(self.url.access_key())?;
        if !self.url.is_for(account.tenant) {
            return Err(s3_error!(
                AccessDenied,
                "The URL was made for another tenant than its key's."
            ));
        }
        if account.key.secret_key != self.account.key.secret_key
            || account
                .settings(self.url.bucket())
                .await?
                .revoked_urls
                .read()
                .contains(self.url.id())
        {
            return Err(s3_error!(AccessDenied, "The URL has been revoked."));
        }
        Ok(())
    }

    /// Makes a body fail once the URL is revoked, or `overtime` after it has expired.
    pub(crate) fn until_revoked<E: Send + 'static>(
        &self,
        pieces: BoxStream<'static, Result<Bytes, E>>,
        overtime: Duration,
        convert: fn(S3Error) -> E,
    ) -> BoxStream<'static, Result<Bytes, E>> {
        // In a task, or a body that stalled could leave others waiting for its read of the settings.
        let (check, checked) = watch::channel(Instant::now());
        let end = self.url.expires().saturating_add(overtime.as_secs());
        let revocation = AbortOnDropHandle::new(tokio::spawn(self.clone().revocation(end, check)));
        let pieces = stream::unfold((pieces, checked), |(mut pieces, mut checked)| async move {
            let piece = pieces.next().await?;
            if checked.wait_for(|it| it.elapsed() < UNCHECKED_TIME).await.is_err() {
                // The body must end with the revocation, and not as if it were whole.
                pending::<()>().await;
            }
            Some((piece, (pieces, checked)))
        });
        let mut pieces =
            pieces.boxed().take_until(revocation.unwrap_or_else(S3Error::internal_error));
        stream::poll_fn(move |cx| {
            let next = pieces.poll_next_unpin(cx);
            next.map(|piece| piece.or_else(|| pieces.take_result().map(convert).map(Err)))
        })
        .boxed()
    }

    /// Notes when each `check` that has passed began. Settings that cannot be read only hold a body back.
    async fn revocation(self, end: u64, check: watch::Sender<Instant>) -> S3Error {
        loop {
            let next = *check.borrow() + RECHECK_PERIOD;
            sleep_until(next).await;
            let began = Instant::now();
            match Box::pin(self.check_until(end)).await {
                Err(error) if error.status_code() == Some(StatusCode::FORBIDDEN) => return error,
                Err(error) if is_unknown(&error) => sleep(RECHECK_PERIOD).await,
                _ => _ = check.send_replace(began),
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct Access {
    pub(crate) accounts: Arc<Accounts>,
    overwrites: Arc<Overwrites>,
}

impl Access {
    pub(crate) fn new(accounts: Arc<Accounts>) -> Self {
        Self { accounts, overwrites: Arc::default() }
    }

    /// Verifies `url`, and makes `request` an ordinary one for the same object, with no signature.
    pub(crate) async fn admit<B>(
        &self,
        url: &PrefixUrl,
        request: &mut Request<B>,
        attempt: &Attempt,
    ) -> S3Result<()> {
        let account = self.accounts.get(url.access_key())?;
        url.verify(&account.key, request.method())?;
        let follows = url.delivery().follow && request.method() == Method::GET;
        if follows && request.version() < Version::HTTP_11 {
            // With no chunks, a cache would take an answer that was cut for a whole one.
            let message = "A URL that follows uploads needs HTTP/1.1.".into();
            let status = StatusCode::HTTP_VERSION_NOT_SUPPORTED;
            return Err(custom(status, "HttpVersionNotSupported", message));
        }
        let arrival = request.extensions().get().filter(|_| request.method() == Method::PUT);
        let overwrite = arrival.map(|it| self.overwrites.begin(url.id(), url.ordinary_path(), *it));
        let admitted =
            ByPrefixUrl { accounts: self.accounts.clone(), account, url: url.clone(), overwrite };
        if let Err(error) = admitted.check_in_force().await {
            let verb = if request.method() == Method::DELETE { Verb::Delete } else { Verb::Write };
            return Err(admitted.account.settle(attempt, (verb, url.object()), error).await);
        }
        let query = request.uri().query().map(|it| format!("?{it}")).unwrap_or_default();
        let uri = Uri::try_from(url.ordinary_path() + &query);
        *request.uri_mut() = uri.map_err(|_| s3_error!(InvalidURI))?;
        // With no host, nothing but the path can name the bucket.
        request.headers_mut().remove(HOST);
        request.headers_mut().remove(AUTHORIZATION);
        request.extensions_mut().insert(admitted);
        Ok(())
    }

    /// The account that a request says it is signed by, or else the anonymous one. Buckets belong
    /// to tenants, so this tells whose bucket a browser is asking about.
    ///
    /// A key counts only beside a signature that `s3s` will verify. Otherwise a page could have its
    /// own tenant's CORS rules applied to another's public objects.
    pub(crate) fn claimed<B>(&self, request: &Request<B>, url: Option<&PrefixUrl>) -> Arc<Account> {
        let query = request.uri().query().unwrap_or_default();
        let parameter = |wanted| pairs(query).find(|(name, _)| name == wanted).map(|it| it.1);
        let in_query = (parameter("Signature").and(parameter("AWSAccessKeyId")))
            .or(parameter("X-Amz-Signature").and(parameter("X-Amz-Credential")));
        let header = request.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok());
        let in_header = header.and_then(|it| Some(it.split_once("Credential=")?.1));
        let credential = in_query.as_deref().or(in_header);
        let key = url.map(PrefixUrl::access_key).or(credential.and_then(|it| it.split('/').next()));
        key.and_then(|key| self.accounts.get(key).ok()).unwrap_or_else(|| self.accounts.anonymous())
    }

    async fn account(
        &self,
        request: &mut S3AccessContext<'_>,
        head: &Head,
    ) -> S3Result<Arc<Account>> {
        let operation = request.s3_op().name().to_owned();
        let account = if let Some(access_key) = &head.signer {
            signed::check(&head.headers, &head.uri, operation == "PostObject")?;
            let account = self.accounts.get(access_key)?;
            let intake = Intake::of(request.extensions_mut())?;
            if let Some(end) = signed::expiry(&head.uri, intake.fields()) {
                account.check_unexpired(end).await?;
            }
            account
        } else if parameters(&head.uri).any(|(name, _)| name.starts_with("response-")) {
            // They would let a link have any object shown as a page of this site.
            return Err(s3_error!(InvalidRequest, "The response- parameters must be signed."));
        } else if names_version(&head.uri) {
            // What has been deleted is no longer public, and a URL for a prefix removes nothing for good.
            return Err(s3_error!(AccessDenied, "A request for a version must be signed."));
        } else if let Some(url) = request.extensions_mut().get::<ByPrefixUrl>() {
            let account = BY_PREFIX_URL.contains(&&*operation).then(|| url.account.clone());
            account.ok_or_else(|| s3_error!(AccessDenied, "The URL does not allow {operation}."))?
        } else {
            return self.check_public(request).await.map(|()| self.accounts.anonymous());
        };
        let signature = parameters(&head.uri)
            .find(|(name, _)| ["signature", "x-amz-signature"].contains(&&**name));
        let url = request.extensions_mut().get::<ByPrefixUrl>().map(|it| it.url.id());
        let url = url.or(signature.map(|(_, value)| etag_digest(&value)));
        Intake::of(request.extensions_mut())?.keep_place_for(&account, url)?;
        let anonymous = self.accounts.anonymous();
        let is_only_public = head.signer.is_some()
            && account.tenant == anonymous.tenant
            && lacks_right_to_read(&account, request, &head.uri)
            && !names_version(&head.uri);
        // What a policy gives to anyone, it gives to those who sign too.
        match is_only_public && Box::pin(self.check_public(request)).await.is_ok() {
            true => Ok(anonymous),
            false => Ok(account),
        }
    }

    /// What a policy lets anyone get, it lets those who sign copy.
    async fn public_source(&self, account: &Account, head: &Head) -> Option<PublicSource> {
        let source = head.signer.as_ref().and_then(|_| headers::copy_source(&head.headers))?;
        let CopySource::Bucket { bucket, key, version_id: None } = source else { return None };
        let anonymous = self.accounts.anonymous();
        let is_public = account.tenant == anonymous.tenant
            && account.lacks(Verb::Read, &bucket, &key)
            && !has_dot_segment(&key)
            && Box::pin(anonymous.settings_for_stranger(&bucket))
                .await
                .ok()?
                .policy
                .allows_get(&key);
        is_public.then_some(PublicSource(anonymous))
    }

    async fn check_public(&self, request: &S3AccessContext<'_>) -> S3Result<()> {
        let anonymous = self.accounts.anonymous();
        let settings =
            async |bucket| anonymous.settings_for_stranger(bucket).await.map_err(conceal);
        let is_allowed = match (request.s3_op().name(), request.s3_path()) {
            ("GetObject" | "HeadObject", S3Path::Object { bucket, key }) => {
                !has_dot_segment(key) && settings(bucket).await?.policy.allows_get(key)
            }
            // The prefix of a list is checked where it has been parsed.
            (
                "GetBucketLocation" | "HeadBucket" | "ListObjects" | "ListObjectsV2",
                S3Path::Bucket { bucket },
            ) => settings(bucket).await?.policy.allows_anything(),
            _ => false,
        };
        is_allowed.then_some(()).ok_or_else(not_public)
    }

    async fn check_list(
        &self,
        extensions: &Extensions,
        bucket: &str,
        prefix: Option<&str>,
    ) -> S3Result<()> {
        if extensions.get::<Arc<Account>>().is_some_and(|it| !it.is_anonymous()) {
            return Ok(());
        }
        let settings =
            self.accounts.anonymous().settings_for_stranger(bucket).await.map_err(conceal)?;
        settings.policy.allows_list(prefix.unwrap_or_default()).then_some(()).ok_or_else(not_public)
    }
}

#[async_trait::async_trait]
impl S3Auth for Access {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        let account = self.accounts.get(access_key)?;
        INTAKE.with(|intake| intake.note_signer(account.clone()));
        Ok(account.key.secret_key.clone().into())
    }
}

#[async_trait::async_trait]
impl S3Access for Access {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let head = Head::take(request);
        let mut account = self.account(request, &head).await?;
        let attempt: Attempt =
            request.extensions_mut().get().cloned().ok_or_else(|| s3_error!(InternalError))?;
        unsupported::check(request.s3_op().name(), request.method(), &head.headers, &head.uri)?;
        if let S3Path::Object { bucket, key } = request.s3_path()
            && attempt.may_hide_retry
        {
            let target = HiddenRetry(bucket.clone(), key.clone());
            request.extensions_mut().insert(target);
        }
        let (bucket, name) =
            (request.s3_path().get_bucket_name(), request.s3_path().get_object_key());
        let at = (bucket.unwrap_or_default(), name.unwrap_or_default());
        if encryption::is_asked(&head.headers, &head.uri)
            && let Err(error) = Box::pin(encryption::expect(&account, at.0)).await
        {
            return Err(account.settle(&attempt, (Verb::Write, at), error).await);
        }
        if let S3Path::Object { bucket, key } = request.s3_path()
            && attempt.is_keyed
        {
            account = Box::pin(account.that_knows(&attempt, (bucket, key))).await;
        }
        let is_object = ["PostObject", "PutObject", "UploadPart"].contains(&request.s3_op().name());
        if [Method::POST, Method::PUT].contains(request.method()) && !is_object {
            read_document(request, &head, &account).await?;
        }
        // A change is for the revision that it reads. If it read that after its client had left, it
        // could undo the client's own later change.
        if changes_settings(request)
            && let Some(activity) = request.extensions_mut().get::<Arc<Activity>>()
        {
            activity.tie_to_client();
        }
        if changes_settings(request) || request.s3_op().name() == "DeleteBucket" {
            let bucket = request.s3_path().get_bucket_name().unwrap_or_default();
            let admitted = Box::pin(account.admit_change(&attempt, bucket)).await?;
            request.extensions_mut().insert(admitted);
        }
        if let Some(source) = self.public_source(&account, &head).await {
            request.extensions_mut().insert(source);
        }
        if let Some(keep_alive) = request.extensions_mut().remove::<KeepAlive>() {
            keep_alive.note_operation(request, &account);
        }
        request.extensions_mut().insert(account);
        request.extensions_mut().insert(head);
        Ok(())
    }

    /// `s3s` looks at where a form is to redirect only after its object has been saved.
    async fn post_object(&self, request: &mut S3Request<PostObjectInput>) -> S3Result<()> {
        match &request.input.success_action_redirect {
            Some(url) if url.contains(char::is_control) || url::Url::parse(url).is_err() => {
                Err(s3_error!(InvalidArgument, "A form can only redirect to an absolute URL."))
            }
            _ => Ok(()),
        }
    }

    async fn list_objects(&self, request: &mut S3Request<ListObjectsInput>) -> S3Result<()> {
        let ListObjectsInput { bucket, prefix, .. } = &request.input;
        self.check_list(&request.extensions, bucket, prefix.as_deref()).await
    }

    async fn list_objects_v2(&self, request: &mut S3Request<ListObjectsV2Input>) -> S3Result<()> {
        let ListObjectsV2Input { bucket, prefix, .. } = &request.input;
        self.check_list(&request.extensions, bucket, prefix.as_deref()).await
    }
}

fn names_version(uri: &Uri) -> bool {
    parameters(uri).any(|(name, id)| name == "versionid" && !id.is_empty())
}

/// Whether `request` is a read that the token of `account` does not allow.
fn lacks_right_to_read(account: &Account, request: &S3AccessContext<'_>, uri: &Uri) -> bool {
    match request.s3_path() {
        _ if !request.method().is_safe() => false,
        S3Path::Object { bucket, key } => account.lacks(Verb::Read, bucket, key),
        S3Path::Bucket { bucket } => {
            let prefix = pairs(uri.query().unwrap_or_default()).find(|it| it.0 == "prefix");
            account.lacks(Verb::List, bucket, &prefix.unwrap_or_default().1)
        }
        S3Path::Root => false,
    }
}

fn changes_settings(request: &S3AccessContext<'_>) -> bool {
    matches!(request.s3_path(), S3Path::Bucket { .. })
        && [Method::DELETE, Method::PUT].contains(request.method())
        && !["CreateBucket", "DeleteBucket"].contains(&request.s3_op().name())
}

/// Reads and checks the body of a write that is not an object's bytes, before `s3s` parses it.
async fn read_document(
    request: &mut S3AccessContext<'_>,
    head: &Head,
    account: &Account,
) -> S3Result<()> {
    let document = Intake::of(request.extensions_mut())?.read_document(account).await?;
    let operation = request.s3_op().name();
    // A completion's checksum is that of the object.
    let has_own_checksum = operation != "CompleteMultipartUpload";
    body::check_whole((&head.headers, &head.uri), has_own_checksum, &document)?;
    if operation == "PutBucketPolicy" { Ok(()) } else { xml_body::check(&document) }
}

/// A stranger is not told which buckets exist, or what the front's token grants.
pub(crate) fn conceal(error: S3Error) -> S3Error {
    let is_revealing =
        matches!(error.code(), S3ErrorCode::NoSuchBucket | S3ErrorCode::AccessDenied);
    if is_revealing { not_public() } else { error }
}

pub(crate) fn not_public() -> S3Error {
    s3_error!(AccessDenied, "The request is not signed, and what it asks for is not public.")
}

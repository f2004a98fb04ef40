//! What happens to a request before `s3s` sees it, and to its answer after.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use http::header::{
    ACCESS_CONTROL_REQUEST_METHOD, AUTHORIZATION, CONNECTION, CONTENT_RANGE, CONTENT_TYPE, EXPECT,
    ORIGIN, SERVER, VARY,
};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode, Uri};
use http_body_util::StreamBody;
use hyper::body::{Body as _, Frame, Incoming};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::validation::NameValidation;
use s3s::{HttpError, HttpResponse, S3Error, S3Result, s3_error};
use tokio::time::Instant;

use crate::access::Access;
use crate::access_log::{Refusals, Sender};
use crate::accounts::{Account, Accounts};
use crate::agent::Agent;
use crate::allowance::Allowance;
use crate::api::{Api, Posted, VersionRows};
use crate::config::Config;
use crate::cors::CrossOrigin;
use crate::domain::{Domain, Scheme};
use crate::error::{self, custom};
use crate::head::{self, FirstPass};
use crate::intake::{INTAKE, Intake, MAX_DOCUMENT_BYTES};
use crate::keep_alive::KeepAlive;
use crate::metrics::Metrics;
use crate::places::Places;
use crate::prefix_url::{self, PrefixUrl};
use crate::presign::MAX_PRESIGN_TIME;
use crate::query::parameters;
use crate::retries::Attempt;
use crate::{encryption, headers, resign, signed, spelling};

pub(crate) struct Handler {
    service: S3Service,
    access: Access,
    domain: Domain,
    scheme: Scheme,
    metrics: Metrics,
    refusals: Refusals,
    memory: Arc<Allowance>,
    pub(crate) places: Arc<Places>,
}

impl Handler {
    pub(crate) fn new(accounts: Arc<Accounts>, metrics: Metrics, config: &Config) -> Self {
        let counted = accounts.clone();
        let places = Places::new(config.max_clients, move || counted.count());
        let (access, domain) = (Access::new(accounts), Domain::new(&config.domain));
        let mut limits = S3Config::default();
        limits.xml_max_body_size = MAX_DOCUMENT_BYTES;
        // `s3s` would hold a form to this too, whatever its policy says. `signed` has the true limit.
        limits.presigned_url_max_skew_time_secs = MAX_PRESIGN_TIME.as_secs() as u32;
        let mut service = S3ServiceBuilder::new(Api);
        service.set_auth(access.clone());
        service.set_access(access.clone());
        service.set_route(FirstPass);
        service.set_validation(BucketNames);
        service.set_host(domain.clone());
        service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(limits))));
        Self {
            service: service.build(),
            access,
            domain,
            scheme: Scheme(if config.tls.is_some() { "https" } else { "http" }),
            metrics,
            refusals: Refusals::new(),
            places,
            memory: Arc::new(Allowance::new(config.client.memory)),
        }
    }

    pub(crate) async fn answer(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<HttpResponse, HttpError> {
        let (uri, began) = (request.uri().clone(), Instant::now());
        let uses_body = [Method::POST, Method::PUT].contains(request.method());
        let waits_to_send = request.headers().contains_key(EXPECT);
        let wants_encryption = uses_body && encryption::is_asked(request.headers(), &uri);
        let needs_capitals = Agent::of(request.headers()).needs_capitals();
        let is_empty = request.body().is_end_stream();
        let (head, body) = request.into_parts();
        let intake = Intake::new(body, self.memory.clone(), head.extensions.get().cloned());
        let mut request = Request::from_parts(head, ());

        let url = PrefixUrl::of(uri.path(), self.domain.bucket_of(&request).is_some());
        let parsed_url = url.as_ref().and_then(|url| url.as_ref().ok());
        // A capability is a secret, so no log may have it.
        let path = match &url {
            Some(Ok(url)) => url.ordinary_path(),
            Some(Err(_)) => prefix_url::without_capability(uri.path()).to_owned(),
            None => uri.path().to_owned(),
        };
        let account = self.access.claimed(&request, parsed_url);
        let host_bucket = self.domain.bucket_of(&request);
        let bucket = host_bucket.as_deref().or(path.split('/').nth(1)).unwrap_or_default();
        let cors = cors_headers(CrossOrigin::of(&request), &account, bucket).await;
        let is_read = [Method::GET, Method::HEAD].contains(request.method());
        let read_by = parsed_url.filter(|_| is_read).cloned();
        // Or a connection that was opened before a revocation would keep its place.
        let is_revoked = account.is_refused();
        let sender = Sender::of(&request, account, parsed_url);
        request.extensions_mut().insert(sender.clone());
        let (id, keep_alive) = (rand::random(), KeepAlive::default());
        request.extensions_mut().insert(keep_alive.clone());
        let (is_allowed, body) = (cors.is_some(), intake.clone());
        let outcome = async move {
            let (method, uri) = (request.method().clone(), request.uri().clone());
            let outcome = match method {
                Method::OPTIONS => preflight(request.headers(), is_allowed),
                Method::GET | Method::HEAD | Method::PUT | Method::POST | Method::DELETE => {
                    self.call(request, url, &body).await
                }
                _ => Err(s3_error!(MethodNotAllowed)),
            };
            let answer = self.conclude(outcome, &body, &uri, (id, &path))?;
            self.metrics.count(&method, answer.status(), began.elapsed());
            tracing::debug!(id, %method, path, status = answer.status().as_u16());
            let target = (&method, host_bucket.as_deref(), &*path);
            for report in Refusals::describe(&sender, target, &answer) {
                self.refusals.report(sender.clone(), report).await;
            }
            Ok(answer)
        };
        let mut answer = keep_alive.answer(outcome.boxed()).await?;

        answer.headers_mut().extend(common_headers(id));
        answer.headers_mut().extend(cors.unwrap_or_default());
        if needs_capitals {
            answer.extensions_mut().extend(Box::pin(spelling::as_in_s3()).await);
        }
        if let Some(url) = read_by {
            url.label(&mut answer);
        }
        if wants_encryption && answer.status().is_success() {
            answer.headers_mut().extend([encryption::confirmation()]);
        }
        if !uses_body && !intake.has_ended() {
            intake.skip().await;
        }
        // A client that sends no body, or not all of it, may lose track of where answers begin.
        let is_out_of_step = if is_empty { waits_to_send } else { !intake.has_ended() };
        if is_out_of_step || is_revoked {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(answer)
    }

    /// The answer that is sent for `outcome`.
    fn conclude(
        &self,
        outcome: S3Result<HttpResponse>,
        intake: &Intake,
        uri: &Uri,
        named: (u64, &str),
    ) -> Result<HttpResponse, HttpError> {
        let write = |outcome: S3Result<HttpResponse>| {
            let answer = outcome.or_else(S3Error::to_http_response);
            let mut answer = answer.map_err(|error| HttpError::new(error.into()))?;
            amend(&mut answer, uri, named);
            Ok(answer)
        };
        // `s3s` does not know why a body failed, and would blame the wrong party.
        let answer = write(intake.take_failure().map_or(outcome, Err))?;
        let Some(whole) = answer.body().bytes() else { return Ok(answer) };
        match intake.charge_answer(whole, &self.access.accounts.anonymous()) {
            Ok(whole) => Ok(answer.map(|_| whole.into())),
            Err(error) => write(Err(error)),
        }
    }

    async fn call(
        &self,
        mut request: Request<()>,
        url: Option<S3Result<PrefixUrl>>,
        intake: &Arc<Intake>,
    ) -> S3Result<HttpResponse> {
        let attempt = Attempt::of(&mut request);
        if let Some(url) = url.transpose()? {
            self.access.admit(&url, &mut request, &attempt).await?;
        }
        request.extensions_mut().insert(attempt);
        signed::check_cost(request.headers(), request.uri())?;
        resign::restore_headers(&mut request)?;
        headers::check(request.method(), request.headers())?;
        resign::normalize(&mut request, &self.access.accounts)?;
        request.extensions_mut().insert(intake.clone());
        request.extensions_mut().insert(self.scheme);
        let other = with_slash(&request).filter(|_| self.domain.bucket_of(&request).is_none());
        let lost_text = resign::lost_text(request.headers());
        let mut answer = self.pass(request, intake).await?;
        if let Some(other) = other
            && answer.status() == StatusCode::FORBIDDEN
            && !intake.is_form()
        {
            answer = self.pass(other, intake).await?;
        }
        match head::second_pass(&mut answer) {
            Some(request) => self.pass(request, intake).await,
            None => match lost_text {
                Some(cause)
                    if error::code_in(&answer).as_deref() == Some(cause.code().as_str()) =>
                {
                    // Java's clients read no message that comes before they have sent their body.
                    intake.skip().await;
                    Err(cause)
                }
                _ => Ok(answer),
            },
        }
    }

    /// One pass through `s3s`: see [`head`].
    async fn pass(&self, request: Request<()>, intake: &Arc<Intake>) -> S3Result<HttpResponse> {
        let body = intake.clone().stand_in(request.method());
        let answer = INTAKE.scope(intake.clone(), self.service.call(request.map(|()| body))).await;
        answer.map_err(|_| s3_error!(InternalError))
    }
}

/// The same request with a `/` after its bucket, if it is for a bucket and signed by version 2.
/// boto3 signs that path, and sends the other.
fn with_slash(request: &Request<()>) -> Option<Request<()>> {
    let (uri, authorization) = (request.uri(), request.headers().get(AUTHORIZATION));
    let is_bucket = uri.path().len() > 1 && uri.path().rfind('/') == Some(0);
    let in_header = authorization.is_some_and(|it| it.as_bytes().starts_with(b"AWS "));
    if !(is_bucket && (in_header || has_parameter(uri, "signature"))) {
        return None;
    }
    let mut other = request.clone();
    *other.uri_mut() =
        format!("{}/?{}", uri.path(), uri.query().unwrap_or_default()).parse().ok()?;
    Some(other)
}

/// There are none unless the bucket's rules allow what a page of another origin has `wanted`.
async fn cors_headers(
    wanted: Option<CrossOrigin>,
    account: &Account,
    bucket: &str,
) -> Option<HeaderMap> {
    wanted?.allow(&account.settings_for_stranger(bucket).await.ok()?.cors)
}

fn preflight(headers: &HeaderMap, is_allowed: bool) -> S3Result<HttpResponse> {
    if is_allowed {
        return Ok(HttpResponse::default());
    }
    Err(if headers.contains_key(ORIGIN) && headers.contains_key(ACCESS_CONTROL_REQUEST_METHOD) {
        let message = "The bucket's CORS rules do not allow this request.".into();
        custom(StatusCode::FORBIDDEN, "AccessForbidden", message)
    } else {
        let message = "OPTIONS needs an Origin and an Access-Control-Request-Method.".into();
        custom(StatusCode::BAD_REQUEST, "BadRequest", message)
    })
}

fn common_headers(id: u64) -> [(HeaderName, HeaderValue); 3] {
    // Even with no Origin: a cache must not give this answer to a request that has one.
    let vary = "Origin, Access-Control-Request-Headers, Access-Control-Request-Method";
    [
        (HeaderName::from_static("x-amz-request-id"), id.into()),
        (SERVER, HeaderValue::from_static("Keelhaul")),
        (VARY, HeaderValue::from_static(vary)),
    ]
}

/// Makes an answer what S3's would be, where `s3s` gives no way to.
fn amend(answer: &mut HttpResponse, uri: &Uri, (id, path): (u64, &str)) {
    if let Some(posted) = answer.extensions_mut().remove::<Posted>() {
        posted.locate(answer);
    }
    if let Some(rows) = answer.extensions_mut().remove::<VersionRows>() {
        rows.insert_in(answer);
    }
    let status = answer.status();
    if status == StatusCode::OK && answer.headers().contains_key(CONTENT_RANGE) {
        *answer.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    if status == StatusCode::TEMPORARY_REDIRECT {
        // The SDK for C++ 1.11.4 would hold the last answer to this one's `Content-Length`, if it had one.
        let nothing = futures::stream::empty::<std::io::Result<Frame<Bytes>>>();
        *answer.body_mut() = s3s::Body::http_body_unsync(StreamBody::new(nothing));
    }
    // An object's bytes are always a stream, so this is never one of those.
    let Some(xml) = answer.body().bytes() else { return };
    let xml = String::from_utf8_lossy(&xml);
    let is_xml = answer.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/xml");
    if status.is_client_error() || status.is_server_error() {
        let (status, xml) = error::complete((status, answer.headers()), &xml, (id, path));
        (*answer.status_mut(), *answer.body_mut()) = (status, xml.into());
    } else if has_parameter(uri, "attributes") {
        *answer.body_mut() =
            xml.replace("<ETag>\"", "<ETag>").replace("\"</ETag>", "</ETag>").into();
    } else if is_xml && xml.contains('\r') {
        // A parser would read it as a line feed, and the name as another object's.
        *answer.body_mut() = xml.replace('\r', "&#13;").into();
    }
}

fn has_parameter(uri: &Uri, wanted: &str) -> bool {
    parameters(uri).any(|(name, _)| name == wanted)
}

/// Lets through the cluster's own names, which are freer than S3's. Only a new bucket's is held to
/// S3's rules.
struct BucketNames;

impl NameValidation for BucketNames {
    fn validate_bucket_name(&self, name: &str) -> bool {
        keelhaul_model::limits::is_bucket_name(name)
    }
}

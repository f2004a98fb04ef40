//! What happens to a request before `s3s` sees it, and to its answer after.

use std::sync::Arc;

use http::header::{
    ACCESS_CONTROL_REQUEST_METHOD, AUTHORIZATION, CONNECTION, CONTENT_RANGE, CONTENT_TYPE, EXPECT,
    HOST, ORIGIN, RANGE, SERVER, VARY,
};
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode, Uri};
use hyper::body::{Body as _, Incoming};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::host::{S3Host, VirtualHost};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::validation::NameValidation;
use s3s::{HttpError, HttpResponse, S3Result, s3_error};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::access::Access;
use crate::accounts::Accounts;
use crate::api::Api;
use crate::config::Config;
use crate::cors::CrossOrigin;
use crate::error::{self, custom};
use crate::intake::{self, INTAKE, Intake, MAX_DOCUMENT_BYTES, UnsignedForms};
use crate::metrics::Metrics;
use crate::prefix_url::{self, PrefixUrl};
use crate::presign::MAX_PRESIGN_TIME;
use crate::query::parameters;
use crate::{region, signed};

pub(crate) struct Handler {
    service: S3Service,
    access: Access,
    domain: Domain,
    metrics: Metrics,
    /// Bytes, for what requests hold beyond their connections' own buffers.
    memory: Arc<Semaphore>,
}

impl Handler {
    pub(crate) fn new(accounts: Arc<Accounts>, metrics: Metrics, config: &Config) -> Self {
        let (access, domain) = (Access::new(accounts), Domain(format!(".{}", config.domain)));
        let mut limits = S3Config::default();
        limits.xml_max_body_size = MAX_DOCUMENT_BYTES;
        // `s3s` would hold a form to this too, whatever its policy says. `signed` has the true limit.
        limits.presigned_url_max_skew_time_secs = MAX_PRESIGN_TIME.as_secs() as u32;
        let mut service = S3ServiceBuilder::new(Api);
        service.set_auth(access.clone());
        service.set_access(access.clone());
        service.set_route(UnsignedForms);
        service.set_validation(BucketNames);
        service.set_host(domain.clone());
        service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(limits))));
        let memory = intake::allowance(config.client.memory);
        Self {
            service: service.build(),
            access,
            domain,
            metrics,
            memory: Arc::new(Semaphore::new(memory)),
        }
    }

    pub(crate) async fn answer(
        &self,
        request: Request<Incoming>,
    ) -> Result<HttpResponse, HttpError> {
        let (method, uri, began) =
            (request.method().clone(), request.uri().clone(), Instant::now());
        let waits_to_send = request.headers().contains_key(EXPECT);
        let is_empty = request.body().is_end_stream();
        let (head, body) = request.into_parts();
        let intake = Intake::new(body, self.memory.clone());
        let request = Request::from_parts(head, ());

        let has_capability =
            uri.path().starts_with(prefix_url::START) && self.domain.bucket_of(&request).is_none();
        let url = has_capability.then(|| PrefixUrl::parse(uri.path()));
        let parsed_url = url.as_ref().and_then(|url| url.as_ref().ok());
        // A capability is a secret, so no log may have it.
        let path = match has_capability {
            true => parsed_url.map(PrefixUrl::ordinary_path).unwrap_or_default(),
            false => uri.path().to_owned(),
        };
        let cors = match CrossOrigin::of(&request) {
            Some(wanted) => {
                let account = self.access.claimed(&request, parsed_url);
                let in_path = path.split('/').nth(1).unwrap_or_default();
                let bucket = self.domain.bucket_of(&request).unwrap_or(in_path).to_owned();
                account
                    .settings_for_stranger(&bucket)
                    .await
                    .ok()
                    .and_then(|it| wanted.allow(&it.cors))
            }
            None => None,
        };
        let outcome = match method {
            Method::OPTIONS => preflight(request.headers(), cors.is_some()),
            Method::GET | Method::HEAD | Method::PUT | Method::POST | Method::DELETE => {
                self.call(request, url, &intake).await
            }
            _ => Err(s3_error!(MethodNotAllowed)),
        };
        // `s3s` does not know why a body failed, and would blame the wrong party.
        let answer = intake.take_failure().map_or(outcome, Err).or_else(|it| it.to_http_response());
        let mut answer = answer.map_err(|error| HttpError::new(error.into()))?;

        let id: u64 = rand::random();
        amend(&mut answer, &uri, (id, &path));
        answer.headers_mut().extend(cors.unwrap_or_default());
        // A client that sends no body, or not all of it, may lose track of where answers begin.
        let is_out_of_step = if is_empty { waits_to_send } else { !intake.has_ended() };
        if is_out_of_step {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        self.metrics.count(&method, answer.status(), began.elapsed());
        tracing::debug!(id, %method, path, status = answer.status().as_u16());
        Ok(answer)
    }

    async fn call(
        &self,
        mut request: Request<()>,
        url: Option<S3Result<PrefixUrl>>,
        intake: &Arc<Intake>,
    ) -> S3Result<HttpResponse> {
        if let Some(url) = url.transpose()? {
            self.access.admit(&url, &mut request).await?;
        }
        signed::check_cost(request.headers(), request.uri())?;
        region::normalize(&mut request, &self.access.accounts)?;
        ignore_bad_range(request.headers_mut());
        request.extensions_mut().insert(intake.clone());
        let body = intake.clone().stand_in(request.method());
        let answer = INTAKE.scope(intake.clone(), self.service.call(request.map(|()| body))).await;
        answer.map_err(|_| s3_error!(InternalError))
    }
}

/// S3 answers a `Range` that is malformed, or is a list, with the whole object. `s3s` refuses it.
fn ignore_bad_range(headers: &mut HeaderMap) {
    let text = |name| headers.get(name).map(|it: &HeaderValue| it.to_str().unwrap_or_default());
    let is_signed = || text(AUTHORIZATION).is_some_and(|it| it.contains(";range"));
    if text(RANGE).is_some_and(|it| s3s::dto::Range::parse(it).is_err()) && !is_signed() {
        headers.remove(RANGE);
    }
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

/// Makes an answer what S3's would be, where `s3s` gives no way to.
fn amend(answer: &mut HttpResponse, uri: &Uri, (id, path): (u64, &str)) {
    answer.headers_mut().insert("x-amz-request-id", id.into());
    answer.headers_mut().insert(SERVER, HeaderValue::from_static("Keelhaul"));
    // Even with no Origin: a cache must not give this answer to a request that has one.
    let vary = "Origin, Access-Control-Request-Headers, Access-Control-Request-Method";
    answer.headers_mut().insert(VARY, HeaderValue::from_static(vary));
    let status = answer.status();
    if status == StatusCode::OK && answer.headers().contains_key(CONTENT_RANGE) {
        *answer.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    // An object's bytes are always a stream, so this is never one of those.
    let Some(xml) = answer.body().bytes() else { return };
    let xml = String::from_utf8_lossy(&xml);
    let is_xml = answer.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/xml");
    if status.is_client_error() || status.is_server_error() {
        let (status, xml) = error::complete(status, &xml, (id, path));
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

/// The end of the host names that begin with a bucket. With any other, the bucket is in the path.
#[derive(Clone)]
struct Domain(String);

impl Domain {
    fn bucket_of<'a, B>(&self, request: &'a Request<B>) -> Option<&'a str> {
        self.bucket_in(request.headers().get(HOST)?.to_str().ok()?)
    }

    fn bucket_in<'a>(&self, host: &'a str) -> Option<&'a str> {
        host.rsplit_once(':').map_or(host, |(name, _port)| name).strip_suffix(&self.0)
    }
}

impl S3Host for Domain {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        Ok(match self.bucket_in(host) {
            Some(bucket) => VirtualHost::new(host).with_bucket(bucket),
            None => VirtualHost::new(host),
        })
    }
}

/// Lets through the cluster's own names, which are freer than S3's. Only a new bucket's is held to
/// S3's rules.
struct BucketNames;

impl NameValidation for BucketNames {
    fn validate_bucket_name(&self, name: &str) -> bool {
        keelhaul_model::limits::is_bucket_name(name)
    }
}

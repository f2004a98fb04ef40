//! What happens to a request before `s3s` sees it, and to its answer after.

use std::sync::Arc;

use futures::stream;
use http::header::{CONNECTION, CONTENT_RANGE, EXPECT, SERVER};
use http::{HeaderValue, Method, Request, StatusCode, Uri};
use http_body_util::StreamBody;
use hyper::body::{Body as _, Frame, Incoming};
use s3s::auth::SimpleAuth;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::host::{S3Host, VirtualHost};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::validation::NameValidation;
use s3s::{Body, HttpError, HttpResponse, S3Result, s3_error};
use tokio::sync::Semaphore;

use crate::api::Api;
use crate::body_limit::{BodyLimit, MAX_HELD_BYTES};
use crate::unsupported::{AccessCheck, parameters};
use crate::{Config, MAX_PRESIGN_TIME, body};

/// Enough for a completion of 10,000 parts, with checksums.
const MAX_XML_BYTES: usize = 4 << 20;

/// `s3s` refuses a form if a piece of 64 KiB follows one that ends as a boundary might begin.
const MAX_FORM_PIECE_BYTES: usize = 32 << 10;

const CDATA: &[u8] = b"<![CDATA[";

tokio::task_local! {
    /// That of the request which `s3s` is working on.
    static BODY_LIMIT: Arc<BodyLimit>;
}

pub(crate) struct Handler {
    service: S3Service,
    /// Bytes, for what requests hold beyond their connections' own buffers.
    memory: Arc<Semaphore>,
}

impl Handler {
    pub(crate) fn new(api: Api, config: &Config) -> Self {
        let mut auth = SimpleAuth::new();
        for key in &config.keys {
            auth.register(key.access_key.clone(), key.secret_key.clone().into());
        }
        let mut limits = S3Config::default();
        limits.xml_max_body_size = MAX_XML_BYTES;
        // `s3s` would hold a form to this too, whatever its policy says. `signed` has the true limit.
        limits.presigned_url_max_skew_time_secs = MAX_PRESIGN_TIME.as_secs() as u32;
        let mut service = S3ServiceBuilder::new(api);
        service.set_auth(Keys(auth));
        service.set_access(AccessCheck);
        service.set_validation(BucketNames);
        service.set_host(Domain(format!(".{}", config.domain)));
        service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(limits))));
        let memory = MAX_HELD_BYTES.max((config.client.memory / 4) as usize);
        Self { service: service.build(), memory: Arc::new(Semaphore::new(memory)) }
    }

    pub(crate) async fn answer(
        &self,
        request: Request<Incoming>,
    ) -> Result<HttpResponse, HttpError> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let waits_to_send = request.headers().contains_key(EXPECT);
        let is_empty = request.body().is_end_stream();
        let limit = Arc::new(BodyLimit::new(self.memory.clone()));
        let max_piece = if method == Method::POST { MAX_FORM_PIECE_BYTES } else { usize::MAX };
        let mut request = request.map(|body| limit.clone().wrap(body, max_piece));
        request.extensions_mut().insert(limit.clone());
        if method == Method::POST && has_parameter(&uri, "delete") {
            request = check_deletes(request, limit.clone());
        }

        let outcome = Ok(BODY_LIMIT.scope(limit.clone(), self.service.call(request)).await?);
        // `s3s` does not know why a body failed, and would blame the wrong party.
        let answer = limit.take_failure().map_or(outcome, Err).or_else(|it| it.to_http_response());
        let mut answer = answer.map_err(|error| HttpError::new(error.into()))?;

        let id: u64 = rand::random();
        amend(&mut answer, &uri, id);
        // A client that sends no body, or not all of it, may lose track of where answers begin.
        let is_out_of_step = if is_empty { waits_to_send } else { !limit.has_ended() };
        if is_out_of_step {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        tracing::debug!(id, %method, path = uri.path(), status = answer.status().as_u16());
        Ok(answer)
    }
}

/// Makes an answer what S3's would be, where `s3s` gives no way to.
fn amend(answer: &mut HttpResponse, uri: &Uri, id: u64) {
    answer.headers_mut().insert("x-amz-request-id", id.into());
    answer.headers_mut().insert(SERVER, HeaderValue::from_static("Keelhaul"));
    let status = answer.status();
    if status == StatusCode::OK && answer.headers().contains_key(CONTENT_RANGE) {
        *answer.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    // An object's bytes are always a stream, so this is never one of those.
    let Some(xml) = answer.body().bytes() else { return };
    let xml = String::from_utf8_lossy(&xml);
    if status.is_client_error() || status.is_server_error() {
        let reason = status.canonical_reason().filter(|_| !xml.contains("<Message>"));
        let message = reason.map(|it| format!("<Message>{it}</Message>")).unwrap_or_default();
        let end = format!("{message}<RequestId>{id}</RequestId></Error>");
        *answer.body_mut() = xml.replace("</Error>", &end).into();
    } else if has_parameter(uri, "attributes") {
        *answer.body_mut() =
            xml.replace("<ETag>\"", "<ETag>").replace("\"</ETag>", "</ETag>").into();
    } else if xml.contains('\r') {
        // A parser would read it as a line feed, and the name as another object's.
        *answer.body_mut() = xml.replace('\r', "&#13;").into();
    }
}

fn has_parameter(uri: &Uri, wanted: &str) -> bool {
    parameters(uri).any(|(name, _)| name == wanted)
}

/// `s3s` would not check the digests of a multi-delete's list, and would drop CDATA from its names.
/// The list is read when `s3s` asks for it, which is after it has checked the signature.
fn check_deletes(request: Request<Body>, limit: Arc<BodyLimit>) -> Request<Body> {
    let headers = request.headers().clone();
    let read = async move |mut list: Body| {
        let xml = list.store_all_limited(MAX_XML_BYTES).await;
        let xml =
            xml.map_err(|_| s3_error!(MalformedXML, "The list is too long, or cut short."))?;
        body::check_whole(&headers, &xml)?;
        if xml.windows(CDATA.len()).any(|it| it == CDATA) {
            return Err(s3_error!(NotImplemented, "CDATA is not supported."));
        }
        Ok(Frame::data(xml))
    };
    request.map(|list| {
        let checked = async move { read(list).await.map_err(|error| limit.refuse(error)) };
        Body::http_body_unsync(StreamBody::new(stream::once(checked)))
    })
}

/// Gives S3's own error for a key that is not known.
struct Keys(SimpleAuth);

#[async_trait::async_trait]
impl s3s::auth::S3Auth for Keys {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<s3s::auth::SecretKey> {
        // `s3s` checks the signature next, and reads no further if that is wrong. It has no hook
        // between that check and its reading of a form's file.
        BODY_LIMIT.with(|limit| limit.note_signature());
        let secret = self.0.lookup(access_key).cloned();
        secret.ok_or_else(|| s3_error!(InvalidAccessKeyId, "There is no such access key."))
    }
}

/// The end of the host names that begin with a bucket. With any other, the bucket is in the path.
struct Domain(String);

impl S3Host for Domain {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        let name = host.rsplit_once(':').map_or(host, |(name, _port)| name);
        Ok(match name.strip_suffix(&self.0) {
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

//! Keeps a client waiting for a write whose time grows with its object.
//!
//! SDKs and proxies give up after 30 or 60 s of silence, and the write would take effect all the
//! same. So, as S3 does, the front answers a copy with 200 before it knows the outcome, sends spaces,
//! and puts the result or the error in the body. Clients look for an error there only where S3's
//! reference warns them, so the other writes get interim answers, and keep their true status.
//!
//! A version's id can only be in a header, and its number is given at the commit. So each copy is known by an
//! alias, which is chosen as it begins (O-139).

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use http::HeaderValue;
use http::header::CONTENT_TYPE;
use http_body_util::StreamBody;
use hyper::body::Frame;
use s3s::access::S3AccessContext;
use s3s::header::X_AMZ_VERSION_ID;
use s3s::{Body, HttpError, HttpResponse};
use tokio::time::{sleep, timeout};

use crate::accounts::Account;
use crate::interim::Interim;

/// The longest silence. With less, more errors lose their status. Java's SDK waits for 30 s.
const SILENCE: Duration = Duration::from_secs(10);

/// How much longer a silence may be, to learn whether a bucket has versions.
const SETTINGS_PATIENCE: Duration = Duration::from_millis(500);

/// For a result with another id than its early answer. A retry gets that result at once.
const OTHER_ID: &str = "<Error><Code>InternalError</Code><Message>The copy has been saved, but with \
    another version id than this answer has.</Message></Error>";

/// Rust's `object_store` takes a 200 for success unless it finds this word or `SlowDown` in the body.
const LATE_ERROR: &str =
    " (The status of 200 was sent early, as S3 does before an InternalError.)</Message>";

/// Spaces may follow it, and may not come before it.
const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

type Outcome = BoxFuture<'static, Result<HttpResponse, HttpError>>;

/// Says how a request's client is kept waiting, once its operation is known and let in.
#[derive(Clone, Default)]
pub(crate) struct KeepAlive(Arc<OnceLock<Sign>>);

/// That of the version which a copy is to make.
#[derive(Clone, Copy)]
pub(crate) struct Alias(pub(crate) u64);

/// What shows a client that its request is being worked on.
enum Sign {
    Interim(Interim),
    EarlyAnswer,
    /// The same, with the id of the new version, unless its bucket is known to give none.
    EarlyId(Alias, Arc<Account>, String),
}

impl KeepAlive {
    pub(crate) fn note_operation(&self, request: &mut S3AccessContext<'_>, account: &Arc<Account>) {
        let interim = request.extensions_mut().remove::<Interim>();
        let sign = match (request.s3_op().name(), interim) {
            ("CopyObject", _) => {
                let alias = Alias(keelhaul_client::new_alias());
                request.extensions_mut().insert(alias);
                let bucket = request.s3_path().get_bucket_name().unwrap_or_default();
                Sign::EarlyId(alias, account.clone(), bucket.to_owned())
            }
            ("UploadPartCopy", _) => Sign::EarlyAnswer,
            ("DeleteObjects" | "DeleteObjectTagging" | "PutObjectTagging", Some(interim)) => {
                Sign::Interim(interim)
            }
            _ => return,
        };
        _ = self.0.set(sign);
    }

    /// The answer that `outcome` comes to, or one that stands for it if that takes too long.
    pub(crate) async fn answer(&self, mut outcome: Outcome) -> Result<HttpResponse, HttpError> {
        tokio::select! {
            biased;
            answer = &mut outcome => answer,
            id = self.until_early_answer() => Ok(early_answer(outcome, id)),
        }
    }

    /// Gives the version id for that answer.
    async fn until_early_answer(&self) -> Option<HeaderValue> {
        loop {
            sleep(SILENCE).await;
            match self.0.get() {
                None => {}
                Some(Sign::EarlyAnswer) => return None,
                Some(Sign::Interim(interim)) => interim.send(),
                Some(Sign::EarlyId(Alias(id), account, bucket)) => {
                    let found =
                        Box::pin(timeout(SETTINGS_PATIENCE, account.settings(bucket))).await;
                    let gives_none = matches!(found, Ok(Ok(settings)) if !settings.has_versions);
                    return (!gives_none).then(|| (*id).into());
                }
            }
        }
    }
}

/// The write goes on only while its answer is being sent, so it is given up if its client leaves.
fn early_answer(outcome: Outcome, id: Option<HeaderValue>) -> HttpResponse {
    let rest = stream::try_unfold(Some((outcome, id.clone())), move |state| async move {
        let Some((mut outcome, id)) = state else { return Ok(None) };
        let has_other_id = |answer: &HttpResponse| {
            answer.headers().get(X_AMZ_VERSION_ID).is_some_and(|it| Some(it) != id.as_ref())
        };
        match timeout(SILENCE, &mut outcome).await {
            Ok(Ok(answer)) if has_other_id(&answer) => Ok(Some((Bytes::from(OTHER_ID), None))),
            Ok(Ok(answer)) => Ok(Some((root_of(&answer), None))),
            Ok(Err(_)) => Err(io::Error::other("the answer could not be written")),
            Err(_) => Ok(Some((Bytes::from(" "), Some((outcome, id))))),
        }
    });
    let pieces = stream::iter([Ok(Bytes::from(DECLARATION))]).chain(rest);
    let body = Body::http_body_unsync(StreamBody::new(pieces.map_ok(Frame::data)));
    let mut answer = HttpResponse::new(body);
    answer.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    answer.headers_mut().extend(id.map(|id| (X_AMZ_VERSION_ID, id)));
    answer
}

fn root_of(answer: &HttpResponse) -> Bytes {
    let xml = answer.body().bytes().unwrap_or_default();
    let xml = String::from_utf8_lossy(&xml);
    xml.trim_start_matches(DECLARATION).replace("</Message>", LATE_ERROR).into()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use http_body_util::BodyExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_copy_of_an_hour_is_never_silent_for_long() {
        let (keep_alive, patience) = (KeepAlive::default(), Duration::from_secs(30));
        _ = keep_alive.0.set(Sign::EarlyAnswer);
        let done = HttpResponse::new(format!("{DECLARATION}<Done/>").into());
        let outcome = sleep(Duration::from_hours(1)).map(|()| Ok(done)).boxed();
        let mut answer = timeout(patience, keep_alive.answer(outcome)).await.unwrap().unwrap();
        let mut xml = String::new();
        while let Some(frame) = timeout(patience, answer.frame()).await.unwrap() {
            xml += str::from_utf8(&frame.unwrap().into_data().unwrap()).unwrap();
        }
        assert_eq!(xml.strip_prefix(DECLARATION).map(str::trim_start), Some("<Done/>"));
    }
}

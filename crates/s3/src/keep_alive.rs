//! Keeps a client waiting for a write whose time grows with its object.
//!
//! SDKs and proxies give up after 30 or 60 s of silence, and the write would take effect all the
//! same. So, as S3 does, the front answers a copy with 200 before it knows the outcome, sends spaces,
//! and puts the result or the error in the body. Clients look for an error there only where S3's
//! reference warns them, so the other writes get interim answers, and keep their true status.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderValue};
use http_body_util::StreamBody;
use hyper::body::Frame;
use s3s::access::S3AccessContext;
use s3s::header::X_AMZ_VERSION_ID;
use s3s::{Body, HttpError, HttpResponse};
use tokio::time::{sleep, timeout};

use crate::accounts::Account;
use crate::agent::{Agent, is_direct};
use crate::interim::Interim;
use crate::retries::Attempt;

/// The longest silence. With less, more errors lose their status. Java's SDK waits for 30 s.
const SILENCE: Duration = Duration::from_secs(10);

/// How much longer a silence may be, to learn whether a bucket has versions.
const SETTINGS_PATIENCE: Duration = Duration::from_millis(500);

/// A version's id can only be in a header. An SDK retries on this, and at once gets the whole first answer.
const ASK_AGAIN: &str = "<Error><Code>InternalError</Code><Message>The copy is saved, but took too long \
    for this answer to have its version id. A retry gets that, and copies nothing.</Message></Error>";

/// Rust's `object_store` takes a 200 for success unless it finds this word or `SlowDown` in the body.
const LATE_ERROR: &str =
    " (The status of 200 was sent early, as S3 does before an InternalError.)</Message>";

/// Spaces may follow it, and may not come before it.
const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

type Outcome = BoxFuture<'static, Result<HttpResponse, HttpError>>;

/// Says how a request's client is kept waiting, once its operation is known and let in.
#[derive(Clone, Default)]
pub(crate) struct KeepAlive(Arc<OnceLock<Waiter>>);

struct Waiter {
    sign: Sign,
    has_retries: bool,
}

/// What shows a client that its request is being worked on.
enum Sign {
    EarlyAnswer,
    Interim(Interim),
    /// An early answer cannot have the id of the new version, so it is only for a bucket that gives none.
    ByBucket(Interim, Arc<Account>, String),
}

impl KeepAlive {
    pub(crate) fn note_operation(
        &self,
        request: &mut S3AccessContext<'_>,
        headers: &HeaderMap,
        account: &Arc<Account>,
        attempt: &Attempt,
    ) {
        let interim = request.extensions_mut().remove::<Interim>();
        let sign = match (request.s3_op().name(), interim) {
            // A proxy may not pass interim answers on.
            ("CopyObject", Some(interim))
                if is_direct(headers) && Agent::of(headers).takes_many_interim_answers() =>
            {
                let bucket = request.s3_path().get_bucket_name().unwrap_or_default();
                Sign::ByBucket(interim, account.clone(), bucket.to_owned())
            }
            ("CopyObject" | "UploadPartCopy", _) => Sign::EarlyAnswer,
            ("DeleteObjects" | "DeleteObjectTagging" | "PutObjectTagging", Some(interim)) => {
                Sign::Interim(interim)
            }
            _ => return,
        };
        _ = self.0.set(Waiter { sign, has_retries: attempt.has_retries });
    }

    /// The answer that `outcome` comes to, or one that stands for it if that takes too long.
    pub(crate) async fn answer(&self, mut outcome: Outcome) -> Result<HttpResponse, HttpError> {
        tokio::select! {
            biased;
            answer = &mut outcome => answer,
            () = self.until_early_answer() => Ok(early_answer(outcome, self.0.get().is_some_and(|it| it.has_retries))),
        }
    }

    async fn until_early_answer(&self) {
        loop {
            sleep(SILENCE).await;
            match self.0.get().map(|it| &it.sign) {
                None => {}
                Some(Sign::EarlyAnswer) => return,
                Some(Sign::Interim(interim)) => interim.send(),
                Some(Sign::ByBucket(interim, account, bucket)) => {
                    match Box::pin(timeout(SETTINGS_PATIENCE, account.settings(bucket))).await {
                        Ok(Ok(settings)) if !settings.has_versions => return,
                        _ => interim.send(),
                    }
                }
            }
        }
    }
}

/// The write goes on only while its answer is being sent, so it is given up if its client leaves.
fn early_answer(outcome: Outcome, has_retries: bool) -> HttpResponse {
    let rest = stream::try_unfold(Some(outcome), move |outcome| async move {
        let Some(mut outcome) = outcome else { return Ok(None) };
        match timeout(SILENCE, &mut outcome).await {
            Ok(Ok(answer)) if has_retries && answer.headers().contains_key(X_AMZ_VERSION_ID) => {
                Ok(Some((Bytes::from(ASK_AGAIN), None)))
            }
            Ok(Ok(answer)) => Ok(Some((root_of(&answer), None))),
            Ok(Err(_)) => Err(io::Error::other("the answer could not be written")),
            Err(_) => Ok(Some((Bytes::from(" "), Some(outcome)))),
        }
    });
    let pieces = stream::iter([Ok(Bytes::from(DECLARATION))]).chain(rest);
    let body = Body::http_body_unsync(StreamBody::new(pieces.map_ok(Frame::data)));
    let mut answer = HttpResponse::new(body);
    answer.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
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
        _ = keep_alive.0.set(Waiter { sign: Sign::EarlyAnswer, has_retries: false });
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

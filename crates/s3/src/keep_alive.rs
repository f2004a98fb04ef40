//! Keeps a client waiting for a write whose time grows with its object.
//!
//! SDKs and proxies give up after 30 or 60 s of silence, and the write would take effect all the
//! same. So, as S3 does, the front answers 200 before it knows the outcome, sends spaces, and puts
//! the result or the error in the body.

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
use s3s::{Body, HttpError, HttpResponse};
use tokio::task::yield_now;
use tokio::time::timeout;

/// The longest silence. With less, more errors lose their status. Java's SDK waits for 30 s.
const SILENCE: Duration = Duration::from_secs(10);

/// Spaces may follow it, and may not come before it.
const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// For a success that has no document. boto3 takes XML with no root for a failure.
const EMPTY_RESULT: &str = "<Result/>";

type Outcome = BoxFuture<'static, Result<HttpResponse, HttpError>>;

/// Says of a request whether it may be answered early, once its operation is known and let in.
#[derive(Clone, Default)]
pub(crate) struct KeepAlive(Arc<OnceLock<Failure>>);

/// How a client learns of a failure that follows its 200.
#[derive(Clone, Copy, PartialEq)]
enum Failure {
    /// S3's reference tells clients of a copy to look for it in the body.
    InBody,
    /// Other clients may not look, so the body is also cut short of its last chunk.
    CutShort,
}

impl KeepAlive {
    pub(crate) fn note_operation(&self, operation: &str) {
        _ = self.0.set(match operation {
            "CopyObject" | "UploadPartCopy" => Failure::InBody,
            "DeleteObjects" | "DeleteObjectTagging" | "PutObjectTagging" => Failure::CutShort,
            _ => return,
        });
    }

    /// The answer that `outcome` comes to, or one that stands for it if that takes too long.
    pub(crate) async fn answer(&self, mut outcome: Outcome) -> Result<HttpResponse, HttpError> {
        loop {
            match (timeout(SILENCE, &mut outcome).await, self.0.get()) {
                (Ok(answer), _) => return answer,
                (Err(_), Some(failure)) => return Ok(early_answer(outcome, *failure)),
                (Err(_), None) => {}
            }
        }
    }
}

enum Stage {
    Waiting(Outcome),
    Failed,
    Ended,
}

/// The write goes on only while its answer is being sent, so it is given up if its client leaves.
fn early_answer(outcome: Outcome, failure: Failure) -> HttpResponse {
    let next = move |stage| async move {
        let mut outcome = match stage {
            Stage::Waiting(outcome) => outcome,
            Stage::Failed => {
                // hyper sends what it has only when a body makes it wait.
                yield_now().await;
                return Err(io::Error::other("the request failed after its answer had begun"));
            }
            Stage::Ended => return Ok(None),
        };
        let Ok(answer) = timeout(SILENCE, &mut outcome).await else {
            return Ok(Some((Bytes::from(" "), Stage::Waiting(outcome))));
        };
        let answer = answer.map_err(|_| io::Error::other("the answer could not be written"))?;
        let is_cut = failure == Failure::CutShort && !answer.status().is_success();
        Ok(Some((root_of(&answer), if is_cut { Stage::Failed } else { Stage::Ended })))
    };
    let rest = stream::try_unfold(Stage::Waiting(outcome), next);
    let pieces = stream::iter([Ok(Bytes::from(DECLARATION))]).chain(rest);
    let body = Body::http_body_unsync(StreamBody::new(pieces.map_ok(Frame::data)));
    let mut answer = HttpResponse::new(body);
    answer.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    answer
}

fn root_of(answer: &HttpResponse) -> Bytes {
    let xml = answer.body().bytes().filter(|xml| !xml.is_empty()).unwrap_or(EMPTY_RESULT.into());
    xml.slice_ref(xml.strip_prefix(DECLARATION.as_bytes()).unwrap_or(&xml))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use http_body_util::BodyExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_copy_of_an_hour_is_never_silent_for_long() {
        let (keep_alive, patience) = (KeepAlive::default(), Duration::from_secs(30));
        keep_alive.note_operation("CopyObject");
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

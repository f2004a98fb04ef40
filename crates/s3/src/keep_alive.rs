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
use http::HeaderValue;
use http::header::CONTENT_TYPE;
use http_body_util::StreamBody;
use hyper::body::Frame;
use s3s::{Body, HttpError, HttpResponse};
use tokio::time::timeout;

use crate::interim::Interim;

/// The longest silence. With less, more errors lose their status. Java's SDK waits for 30 s.
const SILENCE: Duration = Duration::from_secs(10);

/// Spaces may follow it, and may not come before it.
const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

type Outcome = BoxFuture<'static, Result<HttpResponse, HttpError>>;

/// Says how a request's client is kept waiting, once its operation is known and let in.
#[derive(Clone, Default)]
pub(crate) struct KeepAlive(Arc<OnceLock<Sign>>);

/// What shows a client that its request is being worked on.
enum Sign {
    EarlyAnswer,
    Interim(Interim),
}

impl KeepAlive {
    /// A client of HTTP/1.0 can be sent no `interim` answer.
    pub(crate) fn note_operation(&self, operation: &str, interim: Option<Interim>) {
        _ = self.0.set(match (operation, interim) {
            ("CopyObject" | "UploadPartCopy", _) => Sign::EarlyAnswer,
            ("DeleteObjects" | "DeleteObjectTagging" | "PutObjectTagging", Some(interim)) => {
                Sign::Interim(interim)
            }
            _ => return,
        });
    }

    /// The answer that `outcome` comes to, or one that stands for it if that takes too long.
    pub(crate) async fn answer(&self, mut outcome: Outcome) -> Result<HttpResponse, HttpError> {
        loop {
            match (timeout(SILENCE, &mut outcome).await, self.0.get()) {
                (Ok(answer), _) => return answer,
                (Err(_), Some(Sign::EarlyAnswer)) => return Ok(early_answer(outcome)),
                (Err(_), Some(Sign::Interim(interim))) => interim.send(),
                (Err(_), None) => {}
            }
        }
    }
}

/// The write goes on only while its answer is being sent, so it is given up if its client leaves.
fn early_answer(outcome: Outcome) -> HttpResponse {
    let rest = stream::try_unfold(Some(outcome), |outcome| async move {
        let Some(mut outcome) = outcome else { return Ok(None) };
        match timeout(SILENCE, &mut outcome).await {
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
        keep_alive.note_operation("CopyObject", None);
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

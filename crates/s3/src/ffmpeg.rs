//! Lets ffmpeg keep one connection for all of its puts (`-http_persistent 1`).
//!
//! It sends one put after another, parses no answer, and closes the socket after its last write.
//! If an answer is unread then, or arrives later, its kernel resets the connection and throws away
//! what it had yet to send: often several segments. So it is sent no answer to a put that succeeds.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use http::header::{CONNECTION, EXPECT, TRANSFER_ENCODING, USER_AGENT};
use http::{Method, Request, StatusCode};

use crate::layer::{Layer, Socket};
use crate::prefix_url;

/// The versions of libavformat in ffmpeg 5.1 to 7.1. Some earlier ones wait for their answers, and
/// later ones might.
const VERSIONS: Range<(u32, u32)> = (59, 27)..(62, 0);

/// Whether it is a put on a kept connection, which is not to be answered if all is well.
pub(crate) fn ignores_answer<B>(request: &Request<B>) -> bool {
    reads_no_answer(request)
        && request.uri().path().starts_with(prefix_url::START)
        && request.headers().get(CONNECTION).is_some_and(|it| it == "keep-alive")
}

pub(crate) fn reads_no_answer<B>(request: &Request<B>) -> bool {
    let text = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
    let version = || {
        let mut numbers = text(USER_AGENT)?.strip_prefix("Lavf/")?.split('.').map(str::parse);
        Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
    };
    request.method() == Method::PUT
        && text(TRANSFER_ENCODING) == Some("chunked")
        && text(EXPECT).is_none()
        && version().is_some_and(|version| VERSIONS.contains(&version))
}

/// Whether a put has been saved, or has been overtaken by a later one that has.
pub(crate) fn is_no_news(status: StatusCode) -> bool {
    status.is_success() || status == StatusCode::CONFLICT
}

/// Discards what is written while it is set.
pub(crate) struct Mute<'a>(pub(crate) &'a AtomicBool);

impl Layer for Mute<'_> {
    fn write(
        &mut self,
        socket: Pin<&mut impl Socket>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.0.load(Ordering::Relaxed) {
            return Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()));
        }
        socket.poll_write_vectored(cx, slices)
    }
}

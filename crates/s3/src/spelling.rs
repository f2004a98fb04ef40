//! Gives an answer's standard headers the capitals that S3's have.
//!
//! hyper writes names in lower case, or else gives capitals to all, user metadata too. It keeps other
//! spellings only in a private extension, which it makes for a request that it parses.

use std::convert::Infallible;
use std::future::ready;

use http::{Extensions, Request, Response};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io;

const SAMPLE: &[u8] = b"GET / HTTP/1.1\r\nAccept-Ranges:\r\nCache-Control:\r\nConnection: close\r\n\
    Content-Disposition:\r\nContent-Encoding:\r\nContent-Language:\r\nContent-Length: 0\r\n\
    Content-Range:\r\nContent-Type:\r\nDate:\r\nETag:\r\nExpires:\r\nLast-Modified:\r\nServer:\r\n\r\n";

/// What an answer needs among its extensions.
pub(crate) async fn as_in_s3() -> Extensions {
    let found = Mutex::default();
    let service = service_fn(|request: Request<_>| {
        *found.lock() = request.into_parts().0.extensions;
        ready(Ok::<_, Infallible>(Response::new(String::new())))
    });
    let mut http = http1::Builder::new();
    http.preserve_header_case(true).header_read_timeout(None).half_close(true);
    _ = http.serve_connection(TokioIo::new(io::join(SAMPLE, io::sink())), service).await;
    found.into_inner()
}

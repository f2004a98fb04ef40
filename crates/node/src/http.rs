//! A plain HTTP server for monitoring. Anyone may connect, so connections are few, small and short.

use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use http_body_util::Full;
use hyper::StatusCode;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use keelhaul_env::net::TcpListener;
use keelhaul_mux::{Incoming, Permit, accept_within};
use tokio::task::JoinSet;
use tokio::time::timeout;

const MAX_CONNECTIONS: u32 = 64;
/// So many more may have sent nothing yet. Each takes a file descriptor from the node's real work.
const MAX_SILENT: u32 = 128;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_PAGE_BYTES: u64 = 64 << 20;
const MAX_PROBE_BYTES: u64 = 1 << 10;

/// A request, whose body is never read.
pub type Request = hyper::Request<hyper::body::Incoming>;
/// A response that is made whole in memory.
pub type Response = hyper::Response<Full<Bytes>>;

/// Answers one request on each connection, within `lifetime`, until it is dropped.
///
/// When there are too many connections, the oldest makes room, unless `answer` has used its
/// [`Permit`] to say that it deserves to stay.
pub async fn serve<F: Future<Output = Response> + Send + 'static>(
    listener: TcpListener,
    lifetime: Duration,
    answer: impl Fn(Request, Arc<Permit>) -> F + Clone + Send + 'static,
) {
    let mut incoming = pin!(accept_within(listener, MAX_SILENT, MAX_CONNECTIONS, lifetime));
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            Some(incoming) = incoming.next() => {
                connections.spawn(converse(incoming, lifetime, answer.clone()));
            }
        }
    }
}

/// The body of a page of such a server. It blocks, for up to `timeout` at each step, and fails
/// unless the answer is 200.
pub fn get(address: impl ToSocketAddrs, path: &str, timeout: Duration) -> io::Result<String> {
    get_as(None, address, path, timeout)
}

/// The same, with a bearer token.
pub fn get_as(
    token: Option<&str>,
    address: impl ToSocketAddrs,
    path: &str,
    timeout: Duration,
) -> io::Result<String> {
    let header = token.map(|it| format!("Authorization: Bearer {it}\r\n")).unwrap_or_default();
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
    let mut socket = TcpStream::connect_timeout(&address, timeout)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.write_all(format!("GET {path} HTTP/1.0\r\n{header}\r\n").as_bytes())?;
    match parse(&io::read_to_string(socket.take(MAX_PAGE_BYTES))?) {
        (true, body) => Ok(body),
        _ => Err(io::Error::other("the answer is not 200")),
    }
}

/// Whether a probe such as `/startz` answers 200, and what it says. It has no timeout.
pub async fn probe(address: &str, path: &str) -> io::Result<(bool, String)> {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let mut socket = keelhaul_env::net::TcpStream::connect(address).await?;
    socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
    let mut answer = String::new();
    socket.take(MAX_PROBE_BYTES).read_to_string(&mut answer).await?;
    Ok(parse(&answer))
}

fn parse(answer: &str) -> (bool, String) {
    let (head, body) = answer.split_once("\r\n\r\n").unwrap_or_default();
    (head.split(' ').nth(1) == Some("200"), body.to_owned())
}

async fn converse<F: Future<Output = Response>>(
    Incoming { socket, permit, .. }: Incoming,
    lifetime: Duration,
    answer: impl Fn(Request, Arc<Permit>) -> F,
) {
    let permit = Arc::new(permit);
    let shared = permit.clone();
    let service =
        service_fn(move |request| answer(request, shared.clone()).map(Ok::<_, Infallible>));
    let connection = http1::Builder::new()
        .keep_alive(false)
        .max_buf_size(MAX_REQUEST_BYTES)
        .serve_connection(TokioIo::new(socket), service);
    tokio::select! {
        biased;
        served = timeout(lifetime, connection) => if let Ok(Err(error)) = served {
            tracing::debug!(%error, "a monitoring request failed");
        },
        () = permit.evicted() => {}
    }
}

/// A response with no header but its content type.
pub fn response(
    status: StatusCode,
    content_type: &'static str,
    body: impl Into<Bytes>,
) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

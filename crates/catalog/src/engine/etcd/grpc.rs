//! Unary gRPC calls to one member, on one HTTP/2 connection that is opened when needed.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use h2::client::SendRequest;
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderValue, Method, Request, Uri};
use parking_lot::Mutex;
use prost::Message;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;

use crate::engine::Fault;

/// Every member's certificate has this name, whatever its address.
const SERVER_NAME: &str = "catalog.keelhaul";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const WINDOW_BYTES: u32 = 8 << 20;
const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// A compression flag and a length come before each message.
const FRAME_HEADER_BYTES: usize = 5;

type AnyError = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct Channel {
    pub(super) address: String,
    tls: TlsConnector,
    connection: Mutex<Option<Arc<Connection>>>,
}

struct Connection {
    requests: SendRequest<Bytes>,
    driver: JoinHandle<()>,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

impl Channel {
    pub(super) fn new(address: String, tls: TlsConnector) -> Self {
        Self { address, tls, connection: Mutex::default() }
    }

    /// Connects, unless there is a connection. Calls never do, so they never wait for a dial.
    pub(super) async fn connect(&self) -> Result<(), Fault> {
        if self.connection().is_none() {
            let dialled = tokio::time::timeout(CONNECT_TIMEOUT, self.dial()).await;
            let dialled = dialled.unwrap_or_else(|elapsed| Err(elapsed.into()));
            let connection = dialled.map_err(|error| Fault::Unavailable(self.describe(&error)))?;
            *self.connection.lock() = Some(Arc::new(connection));
        }
        Ok(())
    }

    /// Closes the connection once the calls on it have ended.
    pub(super) fn disconnect(&self) {
        self.connection.lock().take();
    }

    pub(super) async fn call<R: Message + Default>(
        &self,
        method: &'static str,
        request: &impl Message,
    ) -> Result<R, Fault> {
        let unsent = |error: AnyError| {
            self.disconnect();
            Fault::Unavailable(self.describe(&error))
        };
        let connection = self.connection().ok_or_else(|| unsent("not connected".into()))?;
        let mut requests =
            connection.requests.clone().ready().await.map_err(|e| unsent(e.into()))?;
        let head = head(method).map_err(|error| unsent(error.into()))?;
        let (response, mut body) =
            requests.send_request(head, false).map_err(|e| unsent(e.into()))?;
        let exchange = async {
            body.send_data(frame(request), true)?;
            receive(response.await?).await
        };
        exchange.await.map_err(|error| Fault::Unknown(self.describe(&error)))
    }

    fn connection(&self) -> Option<Arc<Connection>> {
        self.connection.lock().clone().filter(|connection| !connection.driver.is_finished())
    }

    async fn dial(&self) -> Result<Connection, AnyError> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        let socket = self.tls.connect(ServerName::try_from(SERVER_NAME)?, socket).await?;
        let (requests, connection) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(socket)
            .await?;
        // Its error reaches the calls that were under way.
        let driver = tokio::spawn(async { drop(connection.await) });
        Ok(Connection { requests, driver })
    }

    fn describe(&self, error: &AnyError) -> String {
        format!("{}: {error}", self.address)
    }
}

fn head(method: &'static str) -> http::Result<Request<()>> {
    let uri = Uri::builder()
        .scheme(Scheme::HTTPS)
        .authority(Authority::from_static(SERVER_NAME))
        .path_and_query(PathAndQuery::from_static(method));
    Request::builder()
        .method(Method::POST)
        .uri(uri.build()?)
        .header(http::header::CONTENT_TYPE, HeaderValue::from_static("application/grpc"))
        .header(http::header::TE, HeaderValue::from_static("trailers"))
        // A member that has no leader then refuses at once, instead of holding the request.
        .header("hasleader", HeaderValue::from_static("true"))
        .body(())
}

fn frame(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut frame = Vec::with_capacity(FRAME_HEADER_BYTES + length);
    frame.put_u8(0);
    frame.put_u32(length as u32);
    message.encode_raw(&mut frame);
    frame.into()
}

async fn receive<R: Message + Default>(
    response: http::Response<h2::RecvStream>,
) -> Result<R, AnyError> {
    let (head, mut body) = response.into_parts();
    let mut frame = BytesMut::new();
    while let Some(data) = body.data().await.transpose()? {
        body.flow_control().release_capacity(data.len())?;
        frame.extend_from_slice(&data);
        if frame.len() > MAX_RESPONSE_BYTES {
            return Err("the response is too large".into());
        }
    }
    // A call that fails at once has its status in the head.
    check_status(&body.trailers().await?.unwrap_or(head.headers))?;
    if frame.try_get_u8()? != 0 || frame.try_get_u32()? as usize != frame.len() {
        return Err("the response is not one plain message".into());
    }
    Ok(R::decode(frame.freeze())?)
}

fn check_status(headers: &HeaderMap) -> Result<(), AnyError> {
    let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
    match text("grpc-status") {
        Some("0") => Ok(()),
        _ => Err(text("grpc-message").unwrap_or("the response has no status").into()),
    }
}

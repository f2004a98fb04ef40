//! Connections to one member. Each carries one request at a time, and belongs to the task that
//! makes it, so an answer wakes that task and no other.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::wire::{Body, Kind, Outcome, Response, Standing};
use crate::engine::Fault;

/// Every member's certificate has this name, whatever its address.
const SERVER_NAME: &str = "catalog.keelhaul";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// More than a healthy member is ever sent at once. It bounds what waits for a silent one.
const MAX_CALLS: usize = 32;

type Connection = Box<TlsStream<TcpStream>>;

pub(super) struct Member {
    pub(super) address: String,
    tls: TlsConnector,
    idle: Mutex<Vec<Connection>>,
    calls: Arc<Semaphore>,
}

/// A request that has been sent. Dropping it closes its connection.
pub(super) struct Call {
    member: Arc<Member>,
    connection: Connection,
    _permit: OwnedSemaphorePermit,
}

impl Member {
    pub(super) fn new(address: String, tls: TlsConnector) -> Arc<Self> {
        let calls = Arc::new(Semaphore::new(MAX_CALLS));
        Arc::new(Self { address, tls, idle: Mutex::default(), calls })
    }

    pub(super) async fn standing(self: Arc<Self>) -> Result<Standing, Fault> {
        Ok(self.call(Kind::Standing, &Body::default()).await?.standing)
    }

    pub(super) async fn call(self: &Arc<Self>, kind: Kind, body: &Body) -> Result<Response, Fault> {
        self.prepare().await?.exchange(kind, body).await
    }

    /// Finds a connection. Nothing has been sent until [`Call::exchange`].
    pub(super) async fn prepare(self: &Arc<Self>) -> Result<Call, Fault> {
        let unsent = |why: &dyn std::fmt::Display| Fault::Unavailable(self.describe(why));
        let permit = self.calls.clone().try_acquire_owned();
        let permit = permit.map_err(|_| unsent(&"too many requests are unanswered"))?;
        let connection = match self.take_idle() {
            Some(connection) => connection,
            None => {
                let dialled = Box::pin(timeout(CONNECT_TIMEOUT, self.dial())).await;
                dialled.map_err(|late| unsent(&late))?.map_err(|error| unsent(&error))?
            }
        };
        Ok(Call { member: self.clone(), connection, _permit: permit })
    }

    /// After one connection has failed or gone silent, the others are not worth trying.
    pub(super) fn disconnect(&self) {
        self.idle.lock().clear();
    }

    pub(super) fn describe(&self, why: impl std::fmt::Display) -> String {
        format!("{}: {why}", self.address)
    }

    /// A member says nothing unasked, so an idle socket that can be read has been closed.
    fn take_idle(&self) -> Option<Connection> {
        let quiet = |connection: &Connection| {
            let read = connection.get_ref().0.try_read(&mut [0]);
            read.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        };
        std::iter::from_fn(|| self.idle.lock().pop()).find(quiet)
    }

    async fn dial(&self) -> io::Result<Connection> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        let name = ServerName::try_from(SERVER_NAME).map_err(io::Error::other)?;
        Ok(Box::new(self.tls.connect(name, socket).await?))
    }
}

impl Call {
    pub(super) async fn exchange(mut self, kind: Kind, body: &Body) -> Result<Response, Fault> {
        let exchanged = exchange(&mut self.connection, &body.frame(kind)).await;
        let Self { member, connection, .. } = self;
        let response = exchanged.map_err(|error| {
            member.disconnect();
            Fault::Unknown(member.describe(error))
        })?;
        member.idle.lock().push(connection);
        let reason = || member.describe(String::from_utf8_lossy(&response.body));
        match response.outcome {
            Outcome::Done | Outcome::NeedsWitness => Ok(response),
            Outcome::Refused => Err(Fault::Unavailable(reason())),
            Outcome::Unknown => Err(Fault::Unknown(reason())),
        }
    }
}

async fn exchange(connection: &mut Connection, request: &[u8]) -> io::Result<Response> {
    connection.write_all(request).await?;
    connection.flush().await?;
    let length = connection.read_u32().await? as usize;
    if length > MAX_RESPONSE_BYTES {
        return Err(io::Error::other("the response is too large"));
    }
    let mut frame = BytesMut::zeroed(length);
    connection.read_exact(&mut frame).await?;
    Response::decode(frame.freeze()).ok_or_else(|| io::Error::other("the response is malformed"))
}

//! The sockets that stand for one connection's streams.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::future::BoxFuture;
use http_body_util::{Channel, Either, Empty};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::service::Endpoint;
use crate::timers::{GRACE, POLL};

/// For each socket, each way.
const BUFFER_BYTES: usize = 256 << 10;

type Body = Either<Channel<Bytes>, Empty<Bytes>>;

/// Dropping it closes it.
pub(super) struct Socket {
    sender: http1::SendRequest<Body>,
    _driver: AbortOnDropHandle<Option<hyper::Result<()>>>,
}

impl Socket {
    pub(super) async fn send(
        &mut self,
        request: Request<Body>,
    ) -> hyper::Result<Response<Incoming>> {
        self.sender.send_request(request).await
    }
}

pub(super) struct Sockets {
    pub endpoint: Arc<Endpoint>,
    streams: usize,
    /// Every socket runs here, whichever class dialled it.
    runtime: Handle,
    idle: Mutex<Vec<Socket>>,
    /// Closes the sockets that are in use, too.
    generation: Mutex<CancellationToken>,
    /// How many sockets are being replaced.
    redials: watch::Sender<usize>,
}

impl Sockets {
    pub(super) fn new(endpoint: Arc<Endpoint>, streams: u32) -> Self {
        Self {
            endpoint,
            streams: streams as usize,
            runtime: Handle::current(),
            idle: Mutex::default(),
            generation: Mutex::default(),
            redials: watch::Sender::new(0),
        }
    }

    /// Keeps exactly one socket for each stream, so that no handshake is counted as latency.
    pub(super) async fn fill(&self) -> io::Result<()> {
        let mut sockets = Vec::new();
        while sockets.len() < self.streams {
            sockets.push(self.take().await?);
        }
        *self.idle.lock() = sockets;
        Ok(())
    }

    pub(super) async fn take(&self) -> io::Result<Socket> {
        loop {
            let redials = *self.redials.borrow();
            let idle = self.idle.lock().pop();
            if let Some(mut socket) = idle {
                if socket.sender.ready().await.is_ok() {
                    return Ok(socket);
                }
            } else if redials == 0 {
                return self.dial().await;
            } else {
                // Dialling as well would face the store with more handshakes than streams.
                let _ = self.redials.subscribe().wait_for(|&now| now != redials).await;
            }
        }
    }

    pub(super) fn give_back(&self, socket: Socket) {
        self.idle.lock().push(socket);
    }

    /// Closes every socket. Each future dials a new one, and tells when it had it.
    pub(super) fn replace_all(self: &Arc<Self>) -> Vec<BoxFuture<'static, Instant>> {
        self.redials.send_modify(|redials| *redials += self.streams);
        std::mem::take(&mut *self.generation.lock()).cancel();
        self.idle.lock().clear();
        let redial = |sockets: Arc<Self>| async move {
            loop {
                if let Ok(socket) = sockets.dial().await {
                    sockets.give_back(socket);
                    sockets.redials.send_modify(|redials| *redials -= 1);
                    return Instant::now();
                }
                tokio::time::sleep(POLL).await;
            }
        };
        (0..self.streams).map(|_| Box::pin(redial(self.clone())) as _).collect()
    }

    async fn dial(&self) -> io::Result<Socket> {
        let (endpoint, generation) = (self.endpoint.clone(), self.generation.lock().clone());
        let dial = async move {
            let tcp = TcpStream::connect(&endpoint.address).await?;
            tcp.set_nodelay(true)?;
            let Some((tls, name)) = &endpoint.tls else { return speak_http(tcp, generation).await };
            speak_http(tls.connect(name.clone(), tcp).await?, generation).await
        };
        let task = AbortOnDropHandle::new(self.runtime.spawn(dial));
        tokio::time::timeout(GRACE, task).await??
    }
}

async fn speak_http(
    io: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    generation: CancellationToken,
) -> io::Result<Socket> {
    let handshake = http1::Builder::new().max_buf_size(BUFFER_BYTES).handshake(TokioIo::new(io));
    let (mut sender, driver) = handshake.await.map_err(io::Error::other)?;
    let driver = AbortOnDropHandle::new(tokio::spawn(generation.run_until_cancelled_owned(driver)));
    sender.ready().await.map_err(io::Error::other)?;
    Ok(Socket { sender, _driver: driver })
}

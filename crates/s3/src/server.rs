//! Listens, and serves HTTP/1.1 connections.

use std::future::ready;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryFutureExt};
use http::header::{CONNECTION, CONTENT_LENGTH};
use http::{HeaderValue, Request, Version};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use keelhaul_env::net::TcpListener;
use keelhaul_mux::{Incoming, LocalAddress, Permit, accept_until};
use keelhaul_node::{Monitor, Node, Role};
use tokio::io::{self, AsyncRead, AsyncWrite};
use tokio::net::lookup_host;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::accounts::Accounts;
use crate::body::PIECE_BYTES;
use crate::config::Config;
use crate::drain::Drain;
use crate::ffmpeg::{self, MutedSocket};
use crate::handler::Handler;
use crate::headers::MAX_HEADERS;
use crate::interim::Interim;
use crate::metrics::Metrics;
use crate::overwrites::Arrival;
use crate::setup_error::Error;
use crate::tls::{self, Tls};
use crate::upkeep;

// A stalled client costs what these two and `PIECE_BYTES` allow, and some 20 KiB of tasks. Smaller ones would cost
// more system calls for each byte. journal/stalled-http-clients.md has the measurements.

/// hyper reads this much at a time, and asks for more of a download while it has less.
const BUFFER_BYTES: usize = 64 << 10;
/// What the kernel may hold that it cannot send yet. Bytes in flight are not limited.
const MAX_UNSENT_BYTES: usize = 16 << 10;

/// How long a connection may go without a request, or be silent before the kernel probes it. It
/// trades a new handshake for a client that comes back, against the place of one that never will.
const IDLE_TIME: Duration = Duration::from_secs(60);

/// How long a refused body is read, so that its client can learn why.
const CLOSING_TIME: Duration = Duration::from_secs(10);

/// A front that has its address, and is ready to serve.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<Tls>,
    handler: Arc<Handler>,
    accounts: Arc<Accounts>,
    monitor: Monitor,
    metrics: Metrics,
    config: Config,
}

impl Server {
    /// Starts to listen. It connects to the cluster when it serves, or is asked to wait for it.
    pub async fn bind(config: Config) -> Result<Self, Error> {
        Self::start(config, None).await
    }

    /// The same in the process of a gateway, which is the only one that it uses, and which shows its metrics.
    pub async fn bind_in(
        mut config: Config,
        gateway: &Node,
        local: LocalAddress,
    ) -> Result<Self, Error> {
        config.client.gateways.truncate(1);
        (config.client.local, config.client.discover) = (Some(local), false);
        Self::start(config, Some(gateway)).await
    }

    async fn start(config: Config, host: Option<&Node>) -> Result<Self, Error> {
        let tls = config.tls.clone().map(Tls::load).transpose()?;
        let cannot_listen = |error| Error::Listen(config.listen.clone(), error);
        let listener = listen(&config.listen).await.map_err(cannot_listen)?;
        let address = listener.local_addr().map_err(cannot_listen)?;
        let accounts = Arc::new(Accounts::new(config.client.clone())?);
        accounts.replace(&config.keys)?;
        let shown_at = config.metrics.filter(|_| host.is_none());
        let monitor = Monitor::start((Role::S3, &config.name), shown_at, accounts.budget())?;
        let metrics = match host {
            Some(gateway) => gateway.register(Metrics::new),
            None => monitor.register(Metrics::new),
        };
        let handler = Arc::new(Handler::new(accounts.clone(), metrics.clone(), &config));
        Ok(Self { listener, address, tls, handler, accounts, monitor, metrics, config })
    }

    /// Succeeds if the cluster accepts any of the keys. One that it refuses stops no other.
    pub async fn await_cluster(&self) -> Result<(), Error> {
        let results = self.accounts.check(self.config.client.timeout).await.into_iter();
        let best = results.map(|(_, result)| result).reduce(Result::or);
        Ok(best.unwrap_or(Ok(()))?)
    }

    /// The URL at which a program on this machine reaches the front.
    pub fn endpoint(&self) -> String {
        let mut address = self.address;
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        format!("{}://{address}", if self.tls.is_some() { "https" } else { "http" })
    }

    /// Serves until `shutdown`, and then drains.
    pub async fn serve(self, shutdown: CancellationToken) {
        let Self { listener, tls, handler, accounts, monitor, metrics, config, .. } = self;
        let connections = TaskTracker::new();
        let (drain, delay) = (Drain::new(shutdown), config.drain_delay());
        let refusing = drain.refusing.clone().cancelled_owned();
        let incoming = accept_until(listener, config.max_clients, IDLE_TIME, refusing);
        let accepting = incoming.for_each(|incoming| {
            let open = metrics.connections.clone();
            let serving = serve_connection(
                incoming,
                Instant::now(),
                tls.as_ref().map(Tls::acceptor),
                handler.clone(),
                drain.clone(),
            );
            open.inc();
            connections.spawn(serving.map(move |()| open.dec()));
            ready(())
        });
        let mut accepting = pin!(accepting);
        tokio::select! {
            () = &mut accepting => {}
            () = upkeep::follow_keys(&accounts, config.keys_file, config.keys) => {}
            () = tls::follow(tls.as_ref()) => {}
            () = upkeep::watch_health(&accounts, &monitor, &metrics) => {}
            () = drain.announced.cancelled() => {}
        }
        monitor.set_ready(false);
        connections.close();
        drain.run(delay, accepting.then(|()| connections.wait())).await;
    }
}

/// The default backlog would drop the connections of a program that opens thousands at once.
async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.min().ok_or(io::ErrorKind::AddrNotAvailable)?;
    TcpListener::bind(address, 4096)
}

/// Until it has sent a signed request, a connection may have to make room for a newer one.
async fn serve_connection(
    Incoming { mut socket, permit, accepted, address }: Incoming,
    spoke_by: Instant,
    tls: Option<TlsAcceptor>,
    handler: Arc<Handler>,
    drain: Drain,
) {
    // A stalled client may stay for as long as it likes, but a dead one must be found.
    _ = socket.keep_alive(IDLE_TIME);
    _ = socket.set_nodelay(true);
    _ = socket.limit_unsent(MAX_UNSENT_BYTES);
    // ffmpeg takes a plain close for the end of a chunked answer, so one that is cut must end in a reset.
    // Asking for that now covers the death of this process too.
    _ = socket.reset_on_close(true);
    let permit = Arc::new(permit);
    let serve = async {
        let Some(tls) = tls else {
            let origin = (address, accepted, Some(spoke_by));
            return serve_http(&mut socket, origin, &permit, handler, &drain).await;
        };
        let handshake = tls.accept_with(&mut socket, |it| it.set_buffer_limit(Some(PIECE_BYTES)));
        let Ok(Ok(socket)) = timeout(IDLE_TIME, handshake).await else { return false };
        serve_http(socket, (address, accepted, None), &permit, handler, &drain).await
    };
    let is_cut = tokio::select! {
        biased;
        () = permit.evicted() => false,
        is_cut = serve => is_cut,
    };
    _ = socket.reset_on_close(is_cut);
}

/// Says whether it has ended by cutting a chunked answer short.
/// `first_sent_by` is known if the connection's first bytes were those of a request.
async fn serve_http<S>(
    mut socket: S,
    (address, accepted, first_sent_by): (SocketAddr, Instant, Option<Instant>),
    permit: &Arc<Permit>,
    handler: Arc<Handler>,
    drain: &Drain,
) -> bool
where
    S: AsyncRead + AsyncWrite + Unpin,
{
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME).max_buf_size(BUFFER_BYTES);
    http.max_headers(MAX_HEADERS);
    // ffmpeg closes as soon as it has sent its last chunk. Its upload must go on to its commit.
    http.half_close(true);
    let (is_first, is_muted) = (AtomicBool::new(true), &AtomicBool::new(false));
    let (interim, is_chunked) = (Interim::default(), &AtomicBool::new(false));
    let is_cut = |error: hyper::Error| error.is_user() && is_chunked.load(Ordering::Relaxed);
    let service = service_fn(|mut request: Request<_>| {
        let now = Instant::now();
        request.extensions_mut().insert(match is_first.swap(false, Ordering::Relaxed) {
            true => Arrival { order: accepted, sent_by: first_sent_by.unwrap_or(now) },
            false => Arrival { order: now, sent_by: now },
        });
        request.extensions_mut().insert(permit.clone());
        request.extensions_mut().insert(address);
        if request.version() == Version::HTTP_11 {
            request.extensions_mut().insert(interim.clone());
        }
        let is_ignored = ffmpeg::ignores_answer(&request);
        handler.clone().answer(request).map_ok(move |mut answer| {
            is_muted.store(is_ignored && answer.status().is_success(), Ordering::Relaxed);
            is_chunked.store(!answer.headers().contains_key(CONTENT_LENGTH), Ordering::Relaxed);
            if !is_ignored && drain.announced.is_cancelled() {
                answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            answer
        })
    });
    {
        let socket = TokioIo::new(interim.attach(MutedSocket { socket: &mut socket, is_muted }));
        let mut connection = pin!(http.serve_connection(socket, service));
        let Some(ended) = drain.closing.run_until_cancelled(connection.as_mut()).await else {
            connection.as_mut().graceful_shutdown();
            return connection.await.is_err_and(is_cut);
        };
        if let Err(error) = ended {
            // A download that was cut short ends here. Its client must see the connection close.
            tracing::debug!(%error, "a connection failed");
            return is_cut(error);
        }
    }
    // Closing on a client that is still sending a refused body would reset the connection, and
    // the client would never read why.
    _ = timeout(CLOSING_TIME, io::copy(&mut socket, &mut io::sink())).await;
    false
}

//! The side that listens, and serves streams.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use keelhaul_env::net::{TcpListener, TcpStream};
use keelhaul_wire::{ALPN, Code, Content, Frame, StreamId, Violation};
use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::budget::{Budget, Charge, OwnPage, Purpose};
use crate::carrier::Carrier;
use crate::config::PEER_GRACE;
use crate::driver::Driver;
use crate::foreign::Refusals;
use crate::line::{GREETING, Served};
use crate::local::{self, Knock, LocalListener};
use crate::socket::{CONNECTION_BYTES, Socket};
use crate::state::{Arrival, Shared};
use crate::task::{self, Task};
use crate::tls::Dialect;
use crate::{Call, Config, Incoming, Loss, Probe, ServerStream, accept};

/// What a handshake is charged: rustls buffers up to 64 KiB of a peer's handshake messages.
const HANDSHAKE_BYTES: u64 = 80 * 1024;

/// The most handshakes under way, however large the budget. More would only wait for the CPU.
const MAX_HANDSHAKES: u64 = 1024;

/// Handshakes together take at most this fraction of the budget, which fits between the ceilings
/// for streams and for connections. More would clear a reconnect storm sooner, if the CPU allowed.
const HANDSHAKE_DIVISOR: u64 = 16;

/// What a server does with its connections and their requests.
pub trait Service: Send + Sync + 'static {
    /// What is known about one connection's peer.
    type Session: Send + Sync + 'static;

    /// Accepts a peer, or refuses it with a code and a payload. No credit is granted before this.
    fn admit(&self, hello: &Hello) -> Result<Admitted<Self::Session>, (Code, Bytes)>;

    /// Serves one request, in a task of its own. The stream's slot is held until this returns,
    /// even if the client has cancelled (T-14).
    fn serve(
        self: Arc<Self>,
        session: Arc<Self::Session>,
        request: Bytes,
        stream: ServerStream,
    ) -> impl Future<Output = ()> + Send + 'static;

    /// Serves one call on a [`Line`](crate::Line), in a task of its own.
    fn serve_call(
        self: Arc<Self>,
        _session: Arc<Self::Session>,
        _request: Bytes,
        _call: Call,
    ) -> impl Future<Output = ()> + Send + 'static {
        async {}
    }

    /// A request crossed its connection's GOAWAY, and has been answered with [`Code::DRAINING`] (T-56).
    fn refused(self: &Arc<Self>, _session: &Arc<Self::Session>, _request: Bytes) {}

    /// The runtime for a connection and its requests, if it is not the listener's.
    fn runtime(_session: &Self::Session) -> Option<&Handle> {
        None
    }

    /// How many slots to reserve for the peer's small operations (T-19). It must be zero unless the
    /// peer has said that it knows of them. They are charged with the connection.
    fn reserved_slots(_session: &Self::Session) -> u32 {
        0
    }

    /// A budget that no other peer can fill, if this peer has a right to one. The connection and its
    /// requests are charged to that, unless it has no room for the connection.
    fn own_budget(&self, _session: &Self::Session) -> Option<&Budget> {
        None
    }

    /// A connection that was admitted is about to be served.
    fn connected(&self, _session: &Self::Session, _probe: Probe) {}

    /// The payload that goes with [`Code::BUSY`] when there is no memory for another connection.
    fn busy(&self) -> Bytes {
        Bytes::new()
    }
}

/// How a peer introduced itself.
#[derive(Debug)]
pub struct Hello {
    /// The payload of HELLO.
    pub payload: Bytes,
    /// It has dialled a [`Line`](crate::Line). Only a peer with a certificate can.
    pub is_line: bool,
    /// What its TLS hello and the server's have agreed on.
    pub protocol: Vec<u8>,
    /// Where it is.
    pub address: SocketAddr,
    /// Its certificate, verified, if the server asks for one.
    pub certificate: Option<CertificateDer<'static>>,
}

/// A peer that has been accepted.
#[derive(Debug)]
pub struct Admitted<S> {
    /// Whose share of the budget the connection uses.
    pub tenant: String,
    /// Given to each of its requests.
    pub session: S,
    /// The payload of WELCOME, up to [`MAX_MESSAGE`](crate::MAX_MESSAGE) bytes.
    pub welcome: Bytes,
}

/// Accepts connections.
#[derive(Clone, Debug)]
pub struct Server {
    /// From [`tls::server_config`](crate::tls::server_config).
    pub tls: Arc<ServerConfig>,
    /// What the connections and their streams are charged to.
    pub budget: Budget,
    /// Their settings.
    pub config: Config,
}

/// A connection that has been welcomed.
struct Accepted<S> {
    carrier: Carrier,
    is_line: bool,
    budget: Budget,
    charge: Charge,
    admitted: Admitted<S>,
}

/// A peer, and the memory for its connection.
type Charged<S> = (Admitted<S>, (Budget, Charge));

impl Server {
    /// Serves until `shutdown`, and then until the open streams have ended or
    /// [`Config::drain_timeout`] has passed. Dropping the future drops every connection.
    ///
    /// All handshakes run in this one task, so a storm of them takes at most one core from the
    /// streams that are already running.
    pub async fn serve<S: Service>(
        &self,
        listener: impl Into<TcpListener>,
        service: Arc<S>,
        shutdown: impl Future,
    ) {
        self.serve_with((listener, LocalListener::default()), service, shutdown).await;
    }

    /// Like [`serve`](Self::serve), also for peers in this process.
    pub async fn serve_with<S: Service>(
        &self,
        (listener, mut local): (impl Into<TcpListener>, LocalListener),
        service: Arc<S>,
        shutdown: impl Future,
    ) {
        let mut shutdown = pin!(shutdown);
        let refusals = Refusals::default();
        let mut handshakes = FuturesUnordered::new();
        let affordable = self.budget.usage().limit / HANDSHAKE_DIVISOR / self.handshake_bytes();
        let permits = affordable.min(MAX_HANDSHAKES) as u32;
        let mut incoming =
            Box::pin(accept(listener.into(), permits, self.config.handshake_timeout));
        let mut connections = Connections::default();
        loop {
            tokio::select! {
                _ = &mut shutdown => break,
                Some(incoming) = incoming.next() => {
                    handshakes.push(self.handshake(incoming, &*service, &refusals));
                }
                Some(accepted) = handshakes.next() => {
                    if let Some(accepted) = accepted {
                        connections.start(self, &service, accepted);
                    }
                }
                Some(knock) = local.0.recv() => {
                    if let Some(accepted) = self.answer(knock, &*service) {
                        connections.start(self, &service, accepted);
                    }
                }
                Some(()) = connections.reap() => {}
            }
        }
        drop((incoming, handshakes, local));
        connections.drain(self.config.drain_timeout).await;
    }

    /// Even the smallest budget has room for a few.
    fn handshake_bytes(&self) -> u64 {
        (self.budget.usage().limit / HANDSHAKE_DIVISOR / 4).clamp(1, HANDSHAKE_BYTES)
    }

    /// The whole handshake of a peer in this process, which is judged like any other.
    fn answer<S: Service>(&self, knock: Knock, service: &S) -> Option<Accepted<S::Session>> {
        let Knock { hello: payload, pipe, reply } = knock;
        let hello = Hello {
            payload,
            is_line: false,
            protocol: ALPN.to_vec(),
            address: local::PEER,
            certificate: None,
        };
        match service.admit(&hello).and_then(|admitted| self.charge(service, admitted)) {
            Ok((admitted, (budget, charge))) => {
                reply.send(Content::Welcome(admitted.welcome.clone())).ok()?;
                Some(Accepted {
                    carrier: Carrier::Local(pipe),
                    is_line: false,
                    budget,
                    charge,
                    admitted,
                })
            }
            Err((code, payload)) => {
                let _ = reply.send(Content::GoAway { last: StreamId::CONNECTION, code, payload });
                None
            }
        }
    }

    /// Takes the memory for a peer's connection, or refuses it.
    fn charge<S: Service>(
        &self,
        service: &S,
        admitted: Admitted<S::Session>,
    ) -> Result<Charged<S::Session>, (Code, Bytes)> {
        let reserved = S::reserved_slots(&admitted.session);
        let bytes = CONNECTION_BYTES + u64::from(reserved) * self.config.stream_charge;
        let mut budgets = service.own_budget(&admitted.session).into_iter().chain([&self.budget]);
        let charge = budgets.find_map(|budget| {
            Some((budget.clone(), budget.admit(&admitted.tenant, bytes, 1 + reserved)?))
        });
        Ok((admitted, charge.ok_or_else(|| (Code::BUSY, service.busy()))?))
    }

    async fn handshake<S: Service>(
        &self,
        Incoming { socket, address, permit, .. }: Incoming,
        service: &S,
        refusals: &Refusals,
    ) -> Option<Accepted<S::Session>> {
        let result = tokio::select! {
            biased;
            result = self.authenticate(socket, address, service, refusals) => result.inspect(|_| permit.confirm()),
            () = sleep(self.config.handshake_timeout) => Err(Loss::Silent),
            () = permit.evicted() => Err(Loss::Silent),
        };
        result.inspect_err(|error| tracing::debug!(%address, %error, "handshake failed")).ok()
    }

    async fn authenticate<S: Service>(
        &self,
        tcp: TcpStream,
        address: SocketAddr,
        service: &S,
        refusals: &Refusals,
    ) -> Result<Accepted<S::Session>, Loss> {
        let handshake_charge =
            self.budget.wait_for(Purpose::Handshake, self.handshake_bytes()).await;
        let (mut socket, protocol, certificate) = Socket::accept(tcp, self.tls.clone()).await?;

        let mut is_line = false;
        let verdict = match socket.read_one().await.map(|frame| frame.content) {
            Ok(Content::Hello(_))
                if certificate.is_some() && !Dialect::is_acceptable(&protocol) =>
            {
                Err(refusals.refuse(&self.tls.alpn_protocols[0], address))
            }
            Ok(Content::Hello(payload)) => {
                is_line = certificate.is_some() && payload.starts_with(GREETING);
                let payload = payload.slice(if is_line { GREETING.len() } else { 0 }..);
                service.admit(&Hello { payload, is_line, protocol, address, certificate })
            }
            Ok(_) => Err((Violation::UnexpectedFrame.code(), Bytes::new())),
            Err(Loss::Violation(violation)) => Err((violation.code(), Bytes::new())),
            Err(loss) => return Err(loss),
        };
        match verdict.and_then(|admitted| self.charge(service, admitted)) {
            Ok((admitted, (budget, charge))) => {
                drop(handshake_charge);
                let welcome = Content::Welcome(admitted.welcome.clone());
                socket.write_one(Frame::connection(welcome)).await?;
                Ok(Accepted {
                    carrier: Carrier::Socket(Box::new(socket)),
                    is_line,
                    budget,
                    charge,
                    admitted,
                })
            }
            Err((code, payload)) => {
                let refusal = Content::GoAway { last: StreamId::CONNECTION, code, payload };
                socket.write_one(Frame::connection(refusal)).await?;
                let _ = timeout(PEER_GRACE, socket.close()).await;
                Err(Loss::Closed)
            }
        }
    }
}

/// A server's running connections.
#[derive(Default)]
struct Connections {
    drivers: FuturesUnordered<Task<()>>,
    /// Up to half are of connections that have ended.
    states: Vec<Weak<Shared>>,
    lines: Vec<Served>,
}

impl Connections {
    fn start<S: Service>(
        &mut self,
        server: &Server,
        service: &Arc<S>,
        mut new: Accepted<S::Session>,
    ) {
        let runtime = S::runtime(&new.admitted.session).cloned();
        let elsewhere = runtime.as_ref().map(Handle::enter);
        if elsewhere.is_some() {
            // If this fails, the connection works all the same, with one more wake-up a read.
            let _ = new.carrier.move_here();
        }
        match new.carrier {
            Carrier::Socket(socket) if new.is_line => {
                let (service, session) = (service.clone(), Arc::new(new.admitted.session));
                let serve = move |(request, call)| {
                    task::spawn(service.clone().serve_call(session.clone(), request, call))
                };
                let memory = (&new.budget, &*new.admitted.tenant, new.charge);
                let (line, driver) = Served::new(*socket, memory, &server.config, serve);
                if self.lines.len() >= 2 * self.drivers.len() {
                    self.lines.retain(|line| !line.has_ended());
                }
                self.lines.push(line);
                return self.drivers.push(task::spawn_on(Handle::current(), driver));
            }
            _ => {}
        }
        let reserved = S::reserved_slots(&new.admitted.session);
        // No other peer can fill a budget that is this one's own.
        let needs_page = server.config.sets_a_page_aside && new.budget.is(&server.budget);
        let own_page = needs_page.then(|| OwnPage::set_aside(&new.budget)).flatten();
        let shared =
            Shared::server(&new.budget, &new.admitted.tenant, &server.config, reserved, own_page);
        if server.config.paces && new.carrier.socket().is_some() {
            shared.pace(&server.budget, keelhaul_wire::policy::Pacer::new);
        }
        let driver = Driver::new(shared.clone(), new.carrier, new.charge);
        let state = Arc::downgrade(&shared);
        service.connected(&new.admitted.session, Probe(state.clone()));
        let (service, session) = (service.clone(), Arc::new(new.admitted.session));
        if self.states.len() >= 2 * self.drivers.len() {
            self.states.retain(|state| state.strong_count() > 0);
        }
        self.states.push(state);
        self.drivers.push(task::spawn_on(
            Handle::current(),
            driver.run(move |arrival| {
                let (id, request) = match arrival {
                    Arrival::Opened(id, request) => (id, request),
                    Arrival::Refused(request) => return service.refused(&session, request),
                };
                let (service, session) = (service.clone(), session.clone());
                let (stream, slot) =
                    (ServerStream::new(shared.clone(), id), Slot(shared.clone(), id));
                // Not an async block, which would keep a second copy of all that it passes on.
                task::spawn(service.serve(session, request, stream).map(|()| drop(slot)));
            }),
        ));
    }

    /// Waits for a connection to end. `None` if there are none.
    async fn reap(&mut self) -> Option<()> {
        self.drivers.next().await.map(drop)
    }

    async fn drain(mut self, limit: Duration) {
        for shared in self.states.iter().filter_map(Weak::upgrade) {
            shared.with(|state| state.leave());
        }
        self.lines.iter().for_each(Served::leave);
        let _ = timeout(limit, async { while self.reap().await.is_some() {} }).await;
    }
}

/// Holds a stream's slot for as long as the task that serves it runs.
struct Slot(Arc<Shared>, StreamId);

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.with(|state| state.release(self.1));
    }
}

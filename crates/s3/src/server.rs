//! Listens, and serves HTTP/1.1 connections.

use std::future::ready;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use keelhaul_client::ErrorKind;
use keelhaul_env::net::TcpListener;
use keelhaul_mux::{Budget, Gate, LocalAddress, accept_until};
use keelhaul_node::{Monitor, Node, Role};
use tokio::io;
use tokio::net::lookup_host;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::accounts::Accounts;
use crate::config::Config;
use crate::connection::{IDLE_TIME, serve_connection};
use crate::drain::Drain;
use crate::handler::Handler;
use crate::metrics::Metrics;
use crate::setup_error::Error;
use crate::tls::{self, Tls};
use crate::upkeep;

/// A front that has its address, and is ready to serve.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<Tls>,
    handler: Arc<Handler>,
    accounts: Arc<Accounts>,
    monitor: Monitor,
    metrics: Metrics,
    /// That of the process whose connections its sockets take turns with.
    link: Budget,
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
        let tls = config.load_tls()?;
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
        let link = host.map_or(accounts.budget(), Node::budget).clone();
        Ok(Self { listener, address, tls, handler, accounts, monitor, metrics, link, config })
    }

    /// Succeeds if the cluster accepts any of the keys. One that it refuses stops no other.
    pub async fn await_cluster(&self) -> Result<(), Error> {
        loop {
            let checked = self.accounts.check(self.config.client.timeout).await;
            let has_more = checked.iter().any(|(_, result)| result.is_none());
            match checked.into_iter().filter_map(|(_, result)| result).reduce(Result::or) {
                Some(Err(error)) if has_more && error.kind() == ErrorKind::Unauthenticated => {}
                best => return Ok(best.unwrap_or(Ok(()))?),
            }
        }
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
        let Self { listener, tls, handler, accounts, monitor, metrics, link, config, .. } = self;
        let connections = TaskTracker::new();
        let (drain, delay) = (Drain::new(shutdown), config.drain_delay());
        let refusing = drain.refusing.clone().cancelled_owned();
        let incoming = accept_until(listener, config.max_clients, IDLE_TIME, refusing);
        let accepting = incoming.for_each(|incoming| {
            let serving = serve_connection(
                incoming,
                Instant::now(),
                tls.as_ref().map(Tls::acceptor),
                handler.clone(),
                (drain.clone(), Gate::new(&link)),
                metrics.connections.clone(),
            );
            connections.spawn(serving);
            ready(())
        });
        let serving = async {
            let mut accepting = pin!(accepting);
            tokio::select! {
                () = &mut accepting => {}
                () = upkeep::watch_health(&accounts, &monitor, &metrics) => {}
                () = drain.announced.cancelled() => {}
            }
            monitor.set_ready(false);
            connections.close();
            // Its successor can have both ports while downloads end here.
            let served = async {
                accepting.await;
                drop(monitor);
                connections.wait().await;
            };
            drain.run(delay, served).await;
        };
        tokio::select! {
            () = serving => {}
            () = upkeep::follow_keys(&accounts, config.keys_file, config.keys) => {}
            () = tls::follow(tls.as_ref()) => {}
        }
    }
}

/// The default backlog would drop the connections of a program that opens thousands at once.
async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.min().ok_or(io::ErrorKind::AddrNotAvailable)?;
    TcpListener::bind(address, 4096)
}

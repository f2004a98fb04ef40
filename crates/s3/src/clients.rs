//! As many connections to the cluster as one access key's requests need (P5.j).
//!
//! A request holds a stream for as long as its HTTP client takes, and a connection has up to 128 of them.
//! With a fixed number of connections, clients that stall would take them all. So a key has several
//! [`Client`]s, each with the configured number of connections, and gets another when all are full.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keelhaul_client::{Budget, Client, Config, Proxied, Result};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::gathering::Room;

/// Unless a gateway names fewer.
const STREAMS_PER_CONNECTION: u32 = 128;

/// A transfer gives up its pages when its HTTP client has not moved for this long, or up to twice as
/// long. With less, a player that pauses has the same bytes fetched more often, and an encoder's
/// stripes are cut short. With more, clients that have stalled keep memory from the others.
const STALL_TIME: Duration = Duration::from_secs(2);

/// How long a key keeps its connections after a request has begun. It trades a handshake against
/// the memory of keys that nobody uses.
const IDLE_TIME: Duration = Duration::from_secs(5);

/// What all of a front's keys have in common.
pub(crate) struct Common {
    pub(crate) budget: Budget,
    pub(crate) room_for_lists: Arc<Semaphore>,
    streams_per_connection: AtomicU32,
    gateways: Mutex<Vec<String>>,
}

impl Common {
    pub(crate) fn new(budget: Budget) -> Arc<Self> {
        Arc::new(Self {
            budget,
            room_for_lists: Room::of_a_front(),
            streams_per_connection: STREAMS_PER_CONNECTION.into(),
            gateways: Mutex::default(),
        })
    }

    /// Keeps what a connected `client` has learnt of the cluster, for those that are made later.
    pub(crate) fn learn_from(&self, client: &Client) {
        if let Some(named) = client.streams_per_connection() {
            self.streams_per_connection.fetch_min(named, Relaxed);
        }
        let known = client.known_gateways();
        if !known.is_empty() {
            *self.gateways.lock() = known;
        }
    }

    /// A quarter of the streams are for requests that use several at once: copies and multi-deletes.
    fn requests_per_connection(&self) -> usize {
        (self.streams_per_connection.load(Relaxed) as usize * 3 / 4).max(1)
    }
}

pub(crate) struct Clients {
    pub(crate) config: Config,
    pub(crate) common: Arc<Common>,
    /// Every reference to one, but this, is a request that uses it.
    clients: Mutex<Vec<Arc<Client>>>,
    last_used: Mutex<Option<Instant>>,
}

/// A client, which counts one more request for as long as this is kept.
pub(crate) struct ClientLease {
    counted: Arc<Client>,
    view: Option<Client>,
}

impl Clients {
    pub(crate) fn new(config: Config, common: Arc<Common>) -> Self {
        Self { config, common, clients: Mutex::default(), last_used: Mutex::default() }
    }

    pub(crate) fn lease(&self) -> Result<ClientLease> {
        *self.last_used.lock() = Some(Instant::now());
        self.lease_in_passing()
    }

    pub(crate) fn close_if_idle(&self) {
        if self.last_used.lock().is_none_or(|it| it.elapsed() > IDLE_TIME) {
            self.clients.lock().retain(|client| Arc::strong_count(client) > 1);
        }
    }

    /// A lease that does not keep the key from counting as idle. It is of the first client with room,
    /// so that the last ones fall idle when they are not needed.
    pub(crate) fn lease_in_passing(&self) -> Result<ClientLease> {
        let requests = |client: &Arc<Client>| Arc::strong_count(client) - 1;
        let mut clients = self.clients.lock();
        let capacity = self.config.connections * self.common.requests_per_connection();
        while let [.., previous, last] = &clients[..]
            && requests(last) == 0
            && requests(previous) < capacity / 2
        {
            clients.pop();
        }
        if let Some(client) = clients.iter().find(|client| requests(client) < capacity) {
            return Ok(ClientLease { counted: client.clone(), view: None });
        }
        let builder = Client::builder(self.config.clone()).budget(self.common.budget.clone());
        let client = Arc::new(builder.release_stalled_after(STALL_TIME).build()?);
        client.learn_gateways(self.common.gateways.lock().clone());
        clients.push(client.clone());
        Ok(ClientLease { counted: client, view: None })
    }
}

impl ClientLease {
    pub(crate) fn on_behalf_of(self, request: Arc<Proxied>) -> Self {
        Self { view: Some(self.counted.on_behalf_of(request)), ..self }
    }
}

impl Deref for ClientLease {
    type Target = Client;

    fn deref(&self) -> &Client {
        self.view.as_ref().unwrap_or(&self.counted)
    }
}

//! As many connections to the cluster as one access key's requests need (P5.j).
//!
//! A request holds a stream for as long as its HTTP client takes, and a connection has up to 128 of them.
//! With a fixed number of connections, clients that stall would take them all. So a key has several
//! [`Client`]s, each with the configured number of connections, and gets another when all are full.
//!
//! Connections take their memory from that for bodies, so all keys together have a bounded number. When many
//! are open, a new client has only one. When all are, the idle client that was least lately used makes room.

use std::ops::Deref;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use keelhaul_client::{Budget, Client, Config, Error, Proxied, Result};
use keelhaul_mux::CONNECTION_BYTES;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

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
    /// A permit for each connection that may yet be opened.
    connections: Arc<Semaphore>,
    most_connections: usize,
    /// The keys that may have clients.
    keys: Mutex<Vec<Weak<Mutex<Open>>>>,
}

/// One key's clients.
#[derive(Default)]
struct Open {
    /// Every reference to one, but this, is a request that uses it.
    clients: Vec<Arc<Counted>>,
    last_used: Option<Instant>,
}

struct Counted {
    client: Client,
    connections: OwnedSemaphorePermit,
}

impl Open {
    fn close_idle(&mut self) {
        self.clients.retain(|it| requests(it) > 0);
    }
}

fn requests(client: &Arc<Counted>) -> usize {
    Arc::strong_count(client) - 1
}

impl Common {
    pub(crate) fn new(budget: Budget) -> Arc<Self> {
        let most_connections = (budget.usage().limit / 2 / CONNECTION_BYTES) as usize;
        Arc::new(Self {
            connections: Arc::new(Semaphore::new(most_connections)),
            most_connections,
            keys: Mutex::default(),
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

    /// Room for one more client of the key `own`, which its caller has locked.
    fn room(&self, own: &Arc<Mutex<Open>>, wanted: usize) -> Option<OwnedSemaphorePermit> {
        let mut keys = self.keys.lock();
        let own = Arc::downgrade(own);
        // A key that is locked is being used, and may be waiting for this list.
        keys.retain(|key| {
            let has_clients =
                |it: Arc<Mutex<Open>>| it.try_lock().is_none_or(|it| !it.clients.is_empty());
            !key.ptr_eq(&own) && key.upgrade().is_some_and(has_clients)
        });
        if self.connections.available_permits() == 0 {
            let idle = keys.iter().filter_map(Weak::upgrade).filter_map(|key| {
                let open = key.try_lock()?;
                open.clients
                    .iter()
                    .any(|it| requests(it) == 0)
                    .then(|| (open.last_used, key.clone()))
            });
            let mut idle = Vec::from_iter(idle);
            idle.sort_by_key(|it| it.0);
            for (_, key) in idle {
                key.try_lock().iter_mut().for_each(|it| it.close_idle());
                if self.connections.available_permits() > 0 {
                    break;
                }
            }
        }
        keys.push(own);
        let free = self.connections.available_permits();
        let count = if free > self.most_connections * 3 / 4 { wanted.min(free) } else { 1 };
        self.connections.clone().try_acquire_many_owned(count as u32).ok()
    }

    /// A quarter of the streams are for requests that use several at once: copies and multi-deletes.
    fn requests_per_connection(&self) -> usize {
        (self.streams_per_connection.load(Relaxed) as usize * 3 / 4).max(1)
    }
}

pub(crate) struct Clients {
    pub(crate) config: Config,
    pub(crate) common: Arc<Common>,
    open: Arc<Mutex<Open>>,
}

/// A client, which counts one more request for as long as this is kept.
pub(crate) struct ClientLease {
    counted: Arc<Counted>,
    view: Option<Client>,
}

impl Clients {
    pub(crate) fn new(config: Config, common: Arc<Common>) -> Self {
        Self { config, common, open: Arc::default() }
    }

    pub(crate) fn lease(&self) -> Result<ClientLease> {
        self.open.lock().last_used = Some(Instant::now());
        self.lease_in_passing()
    }

    pub(crate) fn close_if_idle(&self) {
        let mut open = self.open.lock();
        if open.last_used.is_none_or(|it| it.elapsed() > IDLE_TIME) {
            open.close_idle();
        }
    }

    /// A lease that does not keep the key from counting as idle. It is of the first client with room,
    /// so that the last ones fall idle when they are not needed.
    pub(crate) fn lease_in_passing(&self) -> Result<ClientLease> {
        let each = self.common.requests_per_connection();
        let capacity = |client: &Counted| client.connections.num_permits() * each;
        let clients = &mut self.open.lock().clients;
        while let [.., previous, last] = &clients[..]
            && requests(last) == 0
            && requests(previous) < capacity(previous) / 2
        {
            clients.pop();
        }
        if let Some(client) = clients.iter().find(|it| requests(it) < capacity(it)) {
            return Ok(ClientLease { counted: client.clone(), view: None });
        }
        let connections =
            self.common.room(&self.open, self.config.connections).ok_or_else(|| {
                Error::busy("all the connections that the front has memory for are in use")
            })?;
        let config = Config { connections: connections.num_permits(), ..self.config.clone() };
        let builder = Client::builder(config).budget(self.common.budget.clone());
        let client = builder.release_stalled_after(STALL_TIME).build()?;
        client.learn_gateways(self.common.gateways.lock().clone());
        let counted = Arc::new(Counted { client, connections });
        clients.push(counted.clone());
        Ok(ClientLease { counted, view: None })
    }
}

impl ClientLease {
    pub(crate) fn on_behalf_of(self, request: Arc<Proxied>) -> Self {
        Self { view: Some(self.counted.client.on_behalf_of(request)), ..self }
    }
}

impl Deref for ClientLease {
    type Target = Client;

    fn deref(&self) -> &Client {
        self.view.as_ref().unwrap_or(&self.counted.client)
    }
}

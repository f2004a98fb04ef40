//! The client, its views, and what they share.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelhaul_model::{BLOCK_SIZE, ErrorKind};
use keelhaul_mux::{Account, Budget};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::clock::{Clock, Limits};
use crate::download::Downloads;
use crate::pool::Pool;
use crate::retry::SharedBudget;
use crate::{Config, Error, Key, Observer, Result, memory};

/// Each parallel put may always have one part under way, so that none waits for another. All of a client's
/// together may have so many more for each connection, or a few dozen puts would take every slot.
const EXTRA_PARTS_PER_CONNECTION: usize = 16;

/// A handle to a pool of connections to one cluster.
///
/// Cloning it is cheap. Clones and views (`with_timeout` and the like) share the pool, which
/// closes when the last of them, and the last of their operations, is dropped.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) limits: Limits,
    pub(crate) subchannel: Option<usize>,
    /// In blocks.
    pub(crate) read_ahead: Option<u32>,
    pub(crate) is_uncached: bool,
    pub(crate) observer: Option<Arc<dyn Observer>>,
    pub(crate) proxied: Option<Arc<crate::Proxied>>,
}

pub(crate) struct Shared {
    pool: Arc<Pool>,
    /// The parent of each replayable upload's account.
    pub(crate) uploads: Account,
    /// For the parts that parallel puts send, and the ranges that downloads fetch, beside their first.
    pub(crate) extra_parts: Semaphore,
    pub(crate) downloads: Arc<Downloads>,
    pub(crate) release_after: Option<Duration>,
    pub(crate) retry_budget: SharedBudget,
    /// Stops the background work when it is dropped.
    _tasks: JoinSet<()>,
}

/// Makes a [`Client`] with more than a [`Config`] can say.
pub struct Builder {
    config: Config,
    budget: Option<Budget>,
    release_after: Option<Duration>,
    observer: Option<Arc<dyn Observer>>,
}

impl Builder {
    /// Draws memory from `budget`, which other clients may share, in place of one of its own.
    #[must_use]
    pub fn budget(self, budget: Budget) -> Self {
        Self { budget: Some(budget), ..self }
    }

    /// Has a transfer that is stalled for `time` give up its memory, even if there is plenty.
    ///
    /// It is for a proxy, whose own clients may stall in any number. A download that goes on fetches
    /// its read-ahead again, and an upload costs a checkpoint.
    #[must_use]
    pub fn release_stalled_after(self, time: Duration) -> Self {
        Self { release_after: Some(time), ..self }
    }

    /// Tells `observer` of every connection, stream and attempt.
    #[must_use]
    pub fn observer(self, observer: Arc<dyn Observer>) -> Self {
        Self { observer: Some(observer), ..self }
    }

    /// Makes the client, which starts to connect in the background.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime.
    pub fn build(self) -> Result<Client> {
        let Self { config, budget, release_after, observer } = self;
        config.check()?;
        let budget = budget.unwrap_or_else(|| Budget::new(config.memory));
        let least = MEMORY_PER_CONNECTION * config.connections as u64;
        if budget.usage().limit < least {
            let reason = format!("`memory` must be at least {} MiB, one a connection", least >> 20);
            return Err(Error::new(ErrorKind::Invalid, reason));
        }

        memory::limit_slow_uploads(&budget);

        let mut tasks = JoinSet::new();
        let pool = Pool::start(&config, budget.clone(), observer.clone(), &mut tasks)?;
        let downloads = Arc::new(Downloads::default());
        tasks.spawn(downloads.clone().reclaim(budget.clone(), release_after));
        tasks.spawn(downloads.clone().keep_versions());
        let shared = Shared {
            pool,
            uploads: budget.account(""),
            extra_parts: Semaphore::new(EXTRA_PARTS_PER_CONNECTION * config.connections),
            downloads,
            release_after,
            retry_budget: SharedBudget::new(),
            _tasks: tasks,
        };
        let limits = Limits { timeout: config.timeout, deadline: None };
        Ok(Client {
            shared: Arc::new(shared),
            limits,
            subchannel: None,
            read_ahead: None,
            is_uncached: false,
            proxied: None,
            observer,
        })
    }
}

/// With less, a connection's buffers would leave nothing for its streams.
const MEMORY_PER_CONNECTION: u64 = 1 << 20;

impl Client {
    /// Makes a client, which starts to connect in the background.
    ///
    /// # Panics
    ///
    /// Outside a tokio runtime.
    pub fn new(config: Config) -> Result<Self> {
        Self::builder(config).build()
    }

    /// Starts to make a client with a shared budget or an observer.
    pub fn builder(config: Config) -> Builder {
        Builder { config, budget: None, release_after: None, observer: None }
    }

    /// Waits until every connection is up. Operations need no such wait: they start on the first.
    pub async fn ready(&self) -> Result<()> {
        self.pool().connected(self.connections(), Clock::new(self.limits)).await.map(drop)
    }

    /// Waits until any connection is up. An error says why the last dial failed.
    pub async fn connected(&self) -> Result<()> {
        self.pool().connected(1, Clock::new(self.limits)).await.map(drop)
    }

    /// A view whose operations give up after `timeout` without getting further than before.
    ///
    /// Only waits for gateways count: for a connection, a slot or an answer, and between retries. Time in
    /// an upload's source, between reads of a download, or in a pause of the process never does. Nor does
    /// the time in which a transfer waits while other blocks move on its connection, unless its gateway
    /// then refuses it.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { limits: Limits { timeout, ..self.limits }, ..self.clone() }
    }

    /// A view whose operations wait for nothing beyond `deadline`.
    #[must_use]
    pub fn with_deadline(&self, deadline: Instant) -> Self {
        Self { limits: Limits { deadline: Some(deadline.into()), ..self.limits }, ..self.clone() }
    }

    /// A view whose downloads fetch at most `bytes` ahead of their reader, in whole blocks of
    /// 16 KiB, and keep their streams however short memory is.
    ///
    /// It is for thousands of slow readers at once. Left to itself, each starts with as large a
    /// window as a fast one, and then has its stream closed and reopened to free the memory. With
    /// less than a block, each block costs a round trip, and a paused download holds no bytes.
    /// Such a download never counts as a small operation, whatever its size.
    #[must_use]
    pub fn with_read_ahead(&self, bytes: u64) -> Self {
        let blocks = u32::try_from(bytes / BLOCK_SIZE as u64).unwrap_or(u32::MAX);
        Self { read_ahead: Some(blocks), ..self.clone() }
    }

    /// A view whose gets go past the gateways' caches, and so show what the storage nodes have.
    #[must_use]
    pub fn uncached(&self) -> Self {
        Self { is_uncached: true, ..self.clone() }
    }

    /// A view whose attempts and streams go to `observer`, in place of the builder's.
    #[must_use]
    pub fn with_observer(&self, observer: Arc<dyn Observer>) -> Self {
        Self { observer: Some(observer), ..self.clone() }
    }

    /// A view whose operations prefer one of the pool's connections, counted modulo its size.
    ///
    /// A small operation goes elsewhere while that connection is full, or slower than another.
    /// A transfer does if it gets no slot for half a second, and so does a retry of what that
    /// connection's gateway turned down.
    #[must_use]
    pub fn on_connection(&self, index: usize) -> Self {
        Self { subchannel: Some(index % self.connections()), ..self.clone() }
    }

    /// How many connections the pool keeps.
    pub fn connections(&self) -> usize {
        self.pool().size()
    }

    /// The lowest limit on a connection's streams that any gateway has named, if one has.
    pub fn streams_per_connection(&self) -> Option<u32> {
        Some(self.pool().max_streams()).filter(|it| *it < u32::MAX)
    }

    /// The addresses of the gateways that it knows of, and has not found failing.
    pub fn known_gateways(&self) -> Vec<String> {
        self.pool().gateways()
    }

    /// Takes in another client's [`known_gateways`](Self::known_gateways), unless `discover` is off.
    pub fn learn_gateways(&self, addresses: Vec<String>) {
        self.pool().learn(addresses);
    }

    /// Drops every connection with no GOAWAY, as a failing network would. The pool dials again
    /// at once, and operations carry on.
    pub fn drop_connections(&self) {
        self.pool().abort_all();
    }

    /// Waits until no stream is open, so that the gateways have heard of every operation that was dropped.
    /// If a program drops a live upload and exits without this, followers may wait for it to come back.
    pub async fn idle(&self) {
        while self.pool().has_streams() {
            tokio::time::sleep(crate::timing::POLL_PERIOD / 10).await;
        }
    }

    /// The memory that this client's streams draw on.
    pub fn budget(&self) -> &Budget {
        &self.pool().budget
    }

    /// A fresh idempotency key, for a write that the application may want to send again.
    ///
    /// It is dated by a gateway's clock. So if it is sent again after the cluster has forgotten
    /// it, it is refused, and not applied twice.
    pub async fn new_key(&self) -> Result<Key> {
        let any = self.pool().connected(1, Clock::new(self.limits)).await?;
        let link =
            self.subchannel.and_then(|subchannel| self.pool().link(subchannel)).unwrap_or(any);
        Ok(link.make_key(rand::random(), Instant::now()))
    }

    /// The true Unix time, by a gateway's clock or the storage nodes', whichever is later. It takes no request.
    pub async fn wall_ms(&self) -> Result<u64> {
        let link = self.pool().connected(1, Clock::new(self.limits)).await?;
        let date_ms = link.make_key([0; 16], Instant::now()).to_wire().issued_ms;
        Ok(date_ms.saturating_sub(link.skipped_ms))
    }

    /// A view for streams that are no attempts at the application's operations.
    pub(crate) fn unobserved(&self) -> Self {
        Self { observer: None, ..self.clone() }
    }

    pub(crate) fn pool(&self) -> &Arc<Pool> {
        &self.shared.pool
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Client").field("connections", &self.connections()).finish_non_exhaustive()
    }
}

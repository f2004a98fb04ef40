//! The catalog: which version each name has, where its bytes are, and what became of each write.
//!
//! The logic here runs in its callers' processes, on a narrow [`engine::Engine`]: read some keys,
//! and write some keys if others are unchanged. Every decision is a pure function of the keys it
//! consulted, and commits only if they still hold those values. So a process may be paused at any
//! point, for any time, and what it does on waking is either still right or has no effect.
//!
//! - Gateways use [`Catalog::get`], [`Catalog::list`], [`Catalog::begin`] and [`Catalog::delete`].
//! - The keeper uses [`Catalog::garbage`], [`Catalog::fence`] and [`Catalog::purge`], and moves
//!   ranges between shards with [`Catalog::plan_move`] and [`Catalog::advance_move`].
//! - Multipart uploads start at [`Catalog::create_multipart`].
//! - Everyone follows the cluster map with [`Catalog::watch_map`].
//!
//! Timeouts, leader changes, stale maps and lost races are retried inside. An [`Error`] means that
//! the call had no effect, except for [`Error::Unknown`].

mod backup;
mod buckets;
mod collect;
mod delta;
pub mod engine;
mod error;
pub mod evaluate;
#[cfg(fuzzing)]
pub mod fuzzing;
mod intent;
mod keys;
mod lanes;
mod latest;
mod leadership;
mod list;
mod map;
mod moves;
mod multipart;
mod offers;
mod pace;
mod purge;
mod read;
mod records;
mod routes;
mod rules;
mod ticks;
mod transact;
mod view;
mod write;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::now_ms;

pub use backup::BackupError;
pub use buckets::BucketName;
pub use collect::{Cursor, Garbage, Page, Unfinished};
pub use error::Error;
pub use intent::{Source, WriteKey, WriteRequest};
pub use leadership::Leadership;
pub use moves::Step;
pub use multipart::{Assembly, MultipartName, Part, Standing};
pub use pace::Pace;
pub use purge::{Cutoffs, Purged};
pub use read::Object;
pub use rules::holds;
pub use ticks::Ticks;
pub use write::{Body, Checkpoint, Refusal, Resume, Write};

type Result<T, E = Error> = std::result::Result<T, E>;

/// A process's handle on the catalog. Clones share connections, batches and caches.
#[derive(Clone)]
pub struct Catalog(Arc<Shared>);

struct Shared {
    options: Options,
    timings: Arc<engine::Timings>,
    router: routes::Router,
    follower: map::Follower,
    buckets: buckets::Cache,
    lanes: lanes::Lanes,
    /// Of all the callers that find a move stranded, one finishes it.
    handing_over: tokio::sync::Mutex<()>,
}

/// How a [`Catalog`] behaves.
#[derive(Clone, Debug)]
pub struct Options {
    /// How long a call goes on retrying before it gives up.
    pub patience: Duration,
    /// How often the cluster map is checked for changes.
    pub map_poll: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self { patience: Duration::from_secs(8), map_poll: Duration::from_secs(1) }
    }
}

impl Catalog {
    /// The catalog of a cluster whose root shard has these members (`host:port`).
    ///
    /// It connects when first used. Must be called inside a tokio runtime.
    pub fn connect(root_endpoints: Vec<String>, tls: &rustls::ClientConfig) -> Self {
        Self::new(Arc::new(engine::Remote::new(root_endpoints, tls)), Options::default())
    }

    /// A catalog in one local file, which is made if it is missing.
    pub fn embedded(file: &Path) -> Result<Self> {
        Ok(Self::new(Arc::new(engine::Embedded::open(file)?), Options::default()))
    }

    /// A catalog on any engine.
    pub fn new(cluster: Arc<dyn engine::Cluster>, options: Options) -> Self {
        let timings = Arc::<engine::Timings>::default();
        let cluster = Arc::new(engine::Timed(cluster, timings.clone()));
        Self(Arc::new(Shared {
            options,
            timings,
            router: routes::Router::new(cluster),
            follower: map::Follower::default(),
            buckets: buckets::Cache::default(),
            lanes: lanes::Lanes::default(),
            handing_over: Default::default(),
        }))
    }

    /// Exports how long the engine takes, and how often it does not answer.
    pub fn register(&self, registry: &mut prometheus_client::registry::Registry) {
        self.0.timings.register(registry);
    }
}

impl std::fmt::Debug for Catalog {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Catalog").field("options", &self.0.options).finish_non_exhaustive()
    }
}

//! The gateway's config file.

use keelhaul_model::units::{Size, Time};
use keelhaul_node::{CatalogConfig, ConfigPath};
use serde::Deserialize;
use serde::de::IgnoredAny;

/// What a gateway needs to know. Its memory budget is `node.memory`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Its name, address, certificates and memory.
    pub node: keelhaul_node::Config,
    /// Where the root catalog shard is.
    #[serde(default)]
    pub catalog: CatalogConfig,
    /// The public keys whose tokens are accepted.
    pub token_keys: Vec<ConfigPath>,
    /// How many streams one connection may have open.
    #[serde(default = "max_streams")]
    pub max_streams: u32,
    /// How far a replica may fall behind the other two before an upload goes on without it.
    #[serde(default = "replica_lag")]
    pub replica_lag: Time,
    /// The least time after which a small put's bytes are sent to other storage nodes too.
    #[serde(default = "hedge_writes_after")]
    pub hedge_writes_after: Time,
    /// How long a slow upload's bytes may wait before they are sealed and checkpointed.
    #[serde(default = "max_chunk_age")]
    pub max_chunk_age: Time,
    /// How many bytes of replaced or deleted versions each tenant's downloads and copies may keep
    /// beyond the keeper's `grace`.
    #[serde(default = "max_pinned")]
    pub max_pinned: Size,
    /// The most of its budget that it fills with popular blocks, while streams do not need it. By
    /// default, half. With 0, every download reads all its bytes from storage nodes.
    pub cache: Option<Size>,
    /// How long open streams get to end after a request to shut down.
    #[serde(default = "drain_timeout")]
    pub drain_timeout: Time,
    /// How long a client may leave a stream unmoved before operators are shown it as stalled.
    /// Nothing is done to the stream.
    #[serde(default = "stall_after")]
    pub stall_after: Time,
    /// Whether its process serves S3 too. The front reads the table.
    pub s3: Option<IgnoredAny>,
    /// The operator's word that all the cluster's disks are encrypted, which S3 fronts pass on.
    #[serde(default)]
    pub encrypted_disks: bool,
}

impl Config {
    /// A config with every default, and no catalog endpoints.
    pub fn new(node: keelhaul_node::Config, token_keys: Vec<ConfigPath>) -> Self {
        Self {
            node,
            catalog: CatalogConfig::default(),
            token_keys,
            max_streams: max_streams(),
            replica_lag: replica_lag(),
            hedge_writes_after: hedge_writes_after(),
            max_chunk_age: max_chunk_age(),
            max_pinned: max_pinned(),
            cache: None,
            drain_timeout: drain_timeout(),
            stall_after: stall_after(),
            s3: None,
            encrypted_disks: false,
        }
    }

    /// Says what is wrong with it, if anything.
    pub fn check(&self) -> Result<(), &'static str> {
        if self.token_keys.is_empty() {
            return Err("token_keys is empty, so no client could connect");
        }
        if self.max_streams == 0 {
            return Err("max_streams is 0");
        }
        Ok(())
    }

    pub(crate) fn mux(&self) -> keelhaul_mux::Config {
        keelhaul_mux::Config {
            max_streams: self.max_streams,
            drain_timeout: self.drain_timeout.0,
            sheds_backlog: true,
            bounds_intake: true,
            sets_a_page_aside: true,
            reclaims_slots: true,
            acknowledges_blocks: true,
            paces: true,
            ..Default::default()
        }
    }

    pub(crate) fn storage(&self) -> keelhaul_chunks::Config {
        keelhaul_chunks::Config {
            replica_lag: self.replica_lag.0,
            hedge_writes_after: self.hedge_writes_after.0,
            max_chunk_age: self.max_chunk_age.0,
            ..Default::default()
        }
    }
}

fn max_streams() -> u32 {
    keelhaul_mux::Config::default().max_streams
}

fn hedge_writes_after() -> Time {
    Time(keelhaul_chunks::Config::default().hedge_writes_after)
}

fn replica_lag() -> Time {
    Time(keelhaul_chunks::Config::default().replica_lag)
}

fn max_chunk_age() -> Time {
    Time(keelhaul_chunks::Config::default().max_chunk_age)
}

fn max_pinned() -> Size {
    Size::gib(64)
}

fn drain_timeout() -> Time {
    Time::secs(10)
}

fn stall_after() -> Time {
    Time::secs(60)
}

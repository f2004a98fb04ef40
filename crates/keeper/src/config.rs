//! A keeper's config file.

use std::collections::BTreeMap;

use keelhaul_model::units::{Rate, Time};
use keelhaul_node::CatalogConfig;
use serde::{Deserialize, Serialize};

/// A keeper's config file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// What every node has.
    pub node: keelhaul_node::Config,
    /// Where the root shard is.
    #[serde(default)]
    pub catalog: CatalogConfig,
    /// The nodes that the cluster map should list.
    pub roster: Roster,
    /// How long a replaced or deleted version stays readable by downloads that have it pinned.
    /// Default: 2 minutes.
    #[serde(default = "seconds::<120>")]
    pub grace: Time,
    /// How long a storage node may be silent, or its disk failing, before its groups move to
    /// others. Default: 1 minute.
    #[serde(default = "seconds::<60>")]
    pub dead_after: Time,
    /// How long an upload that no gateway is serving keeps its bytes, and can be resumed. Gateways
    /// vouch for theirs once a minute, so less than 3 minutes makes slow uploads fail.
    /// Default: 5 minutes.
    #[serde(default = "seconds::<300>")]
    pub abandon_after: Time,
    /// How long a multipart upload is kept after its last part. One that stands in for a put, as
    /// those of `keelhaul cp` do, goes by `abandon_after` instead. Default: 7 days.
    #[serde(default = "seconds::<604_800>")]
    pub multipart_expiry: Time,
    /// How long an idempotency key is remembered. It is also the longest that one attempt of an
    /// upload may take. Default: 24 hours.
    #[serde(default = "seconds::<86_400>")]
    pub retention: Time,
    /// The most that repairs and moves write to any one storage node. Default: 100 MB/s.
    #[serde(default = "repair_rate")]
    pub repair_rate: Rate,
}

/// The nodes of a cluster, by name.
///
/// The first keeper to start makes the cluster map from its roster. Later, the leader adds to the
/// map whatever nodes its roster has gained, and corrects addresses.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// Of each chunk: 3 in a cluster, 1 in the single-process server. It cannot be changed.
    pub copies: usize,
    /// The addresses of each catalog shard's members, the root first.
    #[serde(default)]
    pub shards: Vec<Vec<String>>,
    /// Their addresses.
    pub gateways: BTreeMap<String, String>,
    /// Their addresses.
    pub keepers: BTreeMap<String, String>,
    /// One that is left out stays in the map, with its data: drain it first.
    pub storage: BTreeMap<String, Storage>,
}

/// A storage node in a [`Roster`].
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Storage {
    /// `host:port`.
    pub address: String,
    /// No two copies of a chunk go to nodes that share this.
    pub domain: String,
    /// Move its groups to other nodes, and give it no more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drain: bool,
}

fn seconds<const COUNT: u64>() -> Time {
    Time::secs(COUNT)
}

fn repair_rate() -> Rate {
    Rate(100_000_000)
}

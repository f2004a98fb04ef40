//! A keeper's config file.

use std::num::NonZeroU32;

use keelhaul_model::units::{Rate, Size, Time};
use keelhaul_node::CatalogConfig;
use serde::Deserialize;

use crate::Roster;

/// A keeper's config file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// What every node has.
    pub node: keelhaul_node::Config,
    /// Where the root shard is.
    #[serde(default)]
    pub catalog: CatalogConfig,
    /// The nodes that the cluster map should list, unless it has had a later revision.
    pub roster: Roster,
    /// Whether large uploads are erasure-coded, once there are storage nodes enough. If not, new
    /// chunks are kept as copies, and those that are coded stay so. Default: true.
    #[serde(default = "yes")]
    pub erasure_coding: bool,
    /// Whether a new cluster lets several pieces of a chunk share a failure domain, so that it can code with
    /// fewer than seven. One that exists goes by `keelhaul admin share-domains` alone. Default: true.
    #[serde(default = "yes")]
    pub share_domains: bool,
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
    /// How long a write with a key that a library made can be retried, if `retention` is no less.
    /// An upload that is under way keeps its key alive. The catalog holds a record for each
    /// overwrite and delete of this time, and no gateway's clock may be so far behind. Default: 15 minutes.
    #[serde(default = "seconds::<900>")]
    pub retry_window: Time,
    /// The longest that one attempt of an upload may take, and how long an S3 SDK's retry is
    /// recognised. Default: 24 hours.
    #[serde(default = "seconds::<86_400>")]
    pub retention: Time,
    /// How long a key that an application chose is remembered, which cannot be less than `retention`. Setting it bounds the
    /// catalog's growth, and lets a later retry be applied again (journal/bugs/chosen-key-is-forgotten.md).
    /// Default: for ever.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forget_keys_after: Option<Time>,
    /// How long a change stays in its bucket's feed. A reader that is further behind gets an error.
    /// Default: 24 hours.
    #[serde(default = "seconds::<86_400>")]
    pub feed_retention: Time,
    /// The most that repairs and moves write to any one storage node. Clients' traffic on that
    /// node counts against it, down to a quarter, unless a chunk has no copy or piece to spare.
    /// A piece that is computed counts as all that is read for it.
    /// Default: 100 MB/s, or 200 MB/s for a spinning disk.
    #[serde(default)]
    pub repair_rate: Option<Rate>,
    /// How many chunks a second the audit holds against the disks, when nothing suggests a loss.
    /// After a storage node has started, and while chunks are lost, it may go 100 times as fast.
    /// Default: 2,000.
    #[serde(default = "audit_rate")]
    pub audit_rate: NonZeroU32,
    /// How long the leader works alone on a fast audit or on a pass of collection, before it leases key ranges to
    /// the other keepers. Default: 1 second.
    #[serde(default = "seconds::<1>")]
    pub share_after: Time,
    /// How often the shards' sizes and loads are measured, so that key ranges can be moved to even them out.
    /// Default: 5 minutes.
    #[serde(default = "seconds::<300>")]
    pub balance_every: Time,
    /// A shard whose objects' records take no more than this does not count as large. Default: 256 MiB.
    #[serde(default = "balance_above")]
    pub balance_above: Size,
    /// A shard that takes no more writes a second than this, or four times as many reads, does not count as busy.
    /// Default: 2,000.
    #[serde(default = "balance_above_rate")]
    pub balance_above_rate: u32,
    /// The most that the sweep for orphans uses. It reads the catalog once for each 470,000 chunks
    /// per MB of this. Default and most: half of `node.memory`.
    #[serde(default)]
    pub sweep_memory: Option<Size>,
}

impl Config {
    /// Says what is wrong with it, as far as the types do not.
    pub fn check(&self) -> Result<(), String> {
        match self.forget_keys_after {
            Some(time) if time.0 < self.retention.0 => Err(format!(
                "`forget_keys_after` is {time}, but keys are kept for `retention` at least, which is \
                 {}; leave it out to keep them for good",
                self.retention
            )),
            _ => Ok(()),
        }
    }

    /// Spinning sources are bound by their seeks, to about 130 MB/s for one group.
    pub(crate) fn repair_rate_for(&self, is_spinning: bool) -> Rate {
        self.repair_rate.unwrap_or(Rate(if is_spinning { 200_000_000 } else { 100_000_000 }))
    }
}

fn seconds<const COUNT: u64>() -> Time {
    Time::secs(COUNT)
}

fn balance_above() -> Size {
    Size::mib(256)
}

fn balance_above_rate() -> u32 {
    2000
}

fn yes() -> bool {
    true
}

fn audit_rate() -> NonZeroU32 {
    const { NonZeroU32::new(2000).unwrap() }
}

//! The catalog's behaviour, through its client, on real shards.

#![allow(clippy::unwrap_used)]

mod aliases;
mod audits;
mod buckets;
mod clocks;
mod cluster_map;
mod collection;
mod expiry;
mod failures;
mod feeds;
mod full;
mod harness;
mod indexes;
mod lists;
mod moves;
mod multipart;
mod old_sources;
mod overload;
mod places;
mod receipts;
mod restores;
mod revocations;
mod revoked_urls;
mod salvage;
mod shares;
mod terms;
mod undo_numbers;
mod uploads;
mod usage;
mod versions;

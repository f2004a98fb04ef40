//! The catalog: which version each name has, where its bytes are, and what became of each write.
//!
//! The catalog is divided among *shards*, each of which is a replicated, ordered map of keys.
//! [`keelhaul_rules`] gives those keys their meaning. This crate is the client that runs in every
//! other node, behind [`Catalog`]. It sends each read or command to the shard that owns its name,
//! through a [`transport`]. Every write is one command and one round trip.
//!
//! Its parts import one way: `transport` makes one attempt, `shard` retries it, `map` follows the
//! cluster map and says which shard owns what, and `client` routes each call by that. `moves` takes
//! ranges from one shard to another.
//!
//! Timeouts, leader changes and stale maps are retried inside. An [`Error`] means that the call had
//! no effect, except for [`Error::Unknown`].

mod client;
#[cfg(fuzzing)]
pub mod fuzzing;
mod map;
mod moves;
mod sample;
mod shard;
mod standing;
mod timers;
pub mod transport;
mod upgrade;
mod wall_clock;

pub use client::audit_fence::Holders;
pub use client::backup::{
    Backup, BackupError, Couriers, Filling, Home, Progress, Salvage, Stores, is_for_a_load,
};
pub use client::buckets::{BucketName, Buckets, NewBucket};
pub use client::collect::Collector;
pub use client::feed::{FeedReader, Feeds};
pub use client::handle::Catalog;
pub use client::indexes::{Aged, Due, Expired, Indexes};
pub use client::leadership::Leadership;
pub use client::lineage::Shards;
pub use client::list::AgedPage;
pub use client::live::{Answers, Challenge, Followable, LiveState, LiveUpload, NotFollowable};
pub use client::map_room;
pub use client::multipart::{Assembly, MultipartName, Multiparts, Part};
pub use client::objects::{Object, Objects};
pub use client::purge::{Purged, Retention};
pub use client::request::{Source, WriteRequest};
pub use client::revocation::Author;
pub use client::revoked_urls::UrlPage;
pub use client::scanner::{Cursor, Garbage, MultipartState, Page, Reference, Scanner, Unfinished};
pub use client::snapshot::{Reached, Tables};
pub use client::usage::totals::Totals;
pub use client::versions::SetRequest;
pub use client::waiter::Waiter;
pub use client::write::{Body, Checkpoint, Refusal, Resume, Write};
pub use format::commands::WriteKey;
pub use format::live::{Interruption, Live};
pub use format::referrer::Referrer;
use keelhaul_rules::format;
pub use keelhaul_rules::{Error, evaluate, holds};
pub use map::Options;
pub use map::witnesses::{candidate_witnesses, neighbours_of, witnesses_of};
pub use moves::Moves;
pub use moves::gauge::{Load, Loads, Reading};
pub use moves::mover::Step;
pub use sample::Sample;
pub use standing::{OVERRIDE, trouble_of};
pub use upgrade::check_upgrade;
pub use wall_clock::{Readings, WallClock};

type Result<T, E = Error> = std::result::Result<T, E>;

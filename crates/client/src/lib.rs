//! The Rust client for Keelhaul object storage.
//!
//! A [`Client`] carries any number of operations over a few TLS connections, inside a fixed
//! memory budget. A stream that is slow or stalled holds back no other.
//!
//! ```no_run
//! use keelhaul_client::{Client, Config, FileSource, GetOptions, PutOptions};
//!
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(Config::load("client.toml")?)?;
//!
//! let master = FileSource::open("master.mov").await?;
//! let written = client.put("videos", "master.mov", master, PutOptions::default()).await?;
//!
//! let header = GetOptions {
//!     range: Some((0..4096).into()),
//!     version: Some(written.version),
//!     ..GetOptions::default()
//! };
//! let bytes = client.get("videos", "master.mov", header).await?.bytes().await?;
//! # Ok(()) }
//! ```
//!
//! # Slow streams
//!
//! A slow upload leaves a stripe at a time (1 to 1.5 MiB), so that the cluster can erasure-code it,
//! and a slow download is fetched about as much at a time. So allow about 1 MiB of
//! [`memory`](Config::memory) for each slow stream. With less they move in smaller steps, which
//! cost the cluster more. Slow uploads stop at half of it.
//!
//! # What it does when things fail
//!
//! - When a gateway dies or goes silent, its work moves to another. A download goes on from its
//!   offset in the same version, and an upload from its last checkpoint.
//! - Every write has an idempotency [`Key`], which retries keep, so it takes effect at most once.
//! - An [`Error`] from a write means that it had no effect, unless
//!   [`is_outcome_unknown`](Error::is_outcome_unknown) says otherwise.
//! - No byte is handed over before its checksum has been verified.
//! - Dropping an operation cancels it. An upload that had not reached its end is never saved.

mod access_log;
mod bucket_change;
mod client;
mod clock;
mod config;
mod doubt;
mod download;
mod error;
mod exchange;
mod first_frame;
mod hedge;
mod keep_old;
mod key;
mod memory;
mod mirroring;
mod multipart;
mod object_source;
mod observer;
mod operation;
mod options;
mod pool;
mod probe;
mod profile;
mod proxied;
mod requests;
mod retry;
mod revision;
mod settings;
mod source;
#[cfg(feature = "object_store")]
pub mod store;
mod stripe;
mod timing;
mod undo;
mod upload;
mod usage;
mod versions;
mod watch;

pub use access_log::{LogTo, ReportRefusal, Via};
pub use bucket_change::BucketChange;
pub use client::{Builder, Client};
pub use config::{Config, parse_secret_toml};
pub use download::{Chunk, Download, Follow, KeptVersion, Sink};
pub use error::{Error, Result};
pub use keelhaul_model::object::list_page::Entry;
pub use keelhaul_model::object::{
    Attributes, BucketInfo, Change, ChangeKind, ChangePage, Deleted, ListPage, Metadata,
    MultipartInfo, MultipartPage, ObjectInfo, PartInfo, PartPage, Retention, Tag, VersionEntry,
    VersionPage, VersionRemoved, Written,
};
pub use keelhaul_model::{BLOCK_SIZE, ErrorKind, TAGS_ATTRIBUTE};
pub use keelhaul_mux::Budget;
pub use keelhaul_mux::tls::RecordLayer;
pub use keep_old::KeepOld;
pub use key::Key;
pub use multipart::{CompleteOptions, Multipart, MultipartId, MultipartOptions};
pub use object_source::ObjectSource;
pub use observer::{Attempt, AttemptOutcome, Observer};
pub use options::{
    BucketOptions, Condition, CopyOptions, DeleteOptions, FollowOptions, GetOptions, ListOptions,
    PutOptions, Range, new_alias,
};
pub use probe::NameState;
pub use proxied::Proxied;
pub use settings::{BucketSettings, LifecycleRule, RevokedUrl, UrlCursor, Versioning};
pub use source::{FileChanged, FileSource, Pages, ReaderSource, Source};
pub use undo::{UndoOptions, UndoOutcome, UndoTo, Undone};
pub use upload::Upload;
pub use usage::{BucketUsage, Quota, TenantUsage, Usage};
pub use versions::{SetOptions, VersionOptions};
pub use watch::{Watch, WatchFrom};

//! An S3 front: many HTTP requests in, a few Keelhaul connections out.
//!
//! It is an application of the client library, and keeps no state, so any instance can take any
//! request. Bodies stream through it in both directions. `docs/guide/s3.md` says what it supports.
//!
//! A request passes through `server`, `connection`, `handler` (HTTP, CORS and URLs for a prefix),
//! the `s3s` crate (signatures and parsing: see `head`), `access` (whose rights it has),
//! `unsupported` (what is refused outright), and then `api`.

mod access;
mod access_log;
mod accounts;
mod agent;
mod allowance;
mod api;
mod aws_chunked;
mod body;
mod checksum;
mod clients;
mod conditions;
mod config;
mod connection;
mod content_type;
mod cors;
mod delivery;
mod detail;
mod domain;
mod drain;
mod encryption;
mod error;
mod etag;
mod ffmpeg;
mod form_head;
mod gathering;
mod handler;
mod hashing;
mod head;
mod headers;
mod hosted;
mod intake;
mod interim;
mod keep_alive;
mod keys;
mod layer;
mod lull;
mod memory;
mod metadata;
mod metrics;
mod overwrites;
mod parameters;
mod places;
mod policy;
mod prefix_url;
mod presign;
mod query;
mod receipts;
mod resign;
mod retries;
mod revoked_urls;
mod server;
mod settings;
mod setup_error;
mod signed;
mod spelling;
mod tags;
mod ticket;
mod tls;
mod unsupported;
mod upkeep;
mod upload_id;
mod user_metadata;
mod xml_body;

pub use config::{Config, ConfigFile};
pub use content_type::content_type_of;
pub use delivery::{CacheRule, Delivery};
pub use hosted::{Host, Hosted};
pub use keys::AccessKey;
pub use prefix_url::{presign_prefix, revocation_of};
pub use presign::{MAX_PRESIGN_TIME, presign, presign_part, presign_version};
pub use server::Server;
pub use setup_error::Error;

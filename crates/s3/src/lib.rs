//! An S3 front: many HTTP requests in, a few Keelhaul connections out.
//!
//! It is an application of the client library, and keeps no state, so any instance can take any
//! request. Bodies stream through it in both directions. `docs/guide/s3.md` says what it supports.
//!
//! A request passes through `server` (connections), `handler` (HTTP, CORS and URLs for a prefix),
//! the `s3s` crate (signatures and parsing), `access` (whose rights it has), `unsupported` (what is
//! refused outright), and then `api`.

mod access;
mod accounts;
mod api;
mod aws_chunked;
mod body;
mod checksum;
mod clients;
mod conditions;
mod config;
mod content_type;
mod cors;
mod detail;
mod error;
mod etag;
mod ffmpeg;
mod handler;
mod intake;
mod keys;
mod metadata;
mod metrics;
mod overwrites;
mod policy;
mod prefix_url;
mod presign;
mod region;
mod server;
mod settings;
mod signed;
mod tags;
mod unsupported;
mod upkeep;
mod upload_id;
mod xml_body;

pub use config::{Config, ConfigFile};
pub use content_type::content_type_of;
pub use keys::AccessKey;
pub use prefix_url::{presign_prefix, revocation_of};
pub use presign::{MAX_PRESIGN_TIME, presign};
pub use server::Server;

/// The region that the front says it is in. Requests may be signed for any.
const REGION: &str = "us-east-1";

/// Why a front could not start, or a URL could not be made.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its settings, or a file that they name, will not do.
    #[error("{0}")]
    Config(String),
    /// Its address is taken, or is not this machine's.
    #[error("cannot listen on {0}")]
    Listen(String, #[source] std::io::Error),
    /// Its metrics cannot be served.
    #[error(transparent)]
    Monitor(#[from] keelhaul_node::Error),
    /// The client's config will not do, or the cluster accepts no key.
    #[error(transparent)]
    Cluster(#[from] keelhaul_client::Error),
}

impl Error {
    fn in_file(path: &std::path::Path, problem: impl std::fmt::Display) -> Self {
        Self::Config(format!("{}: {problem}", path.display()))
    }
}

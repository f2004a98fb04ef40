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
mod body;
mod body_limit;
mod checksum;
mod clients;
mod conditions;
mod content_type;
mod cors;
mod detail;
mod error;
mod etag;
mod ffmpeg;
mod handler;
mod keys;
mod metadata;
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

use std::path::PathBuf;

pub use accounts::Accounts;
pub use content_type::content_type_of;
pub use keys::AccessKey;
pub use prefix_url::{presign_prefix, revocation_of};
pub use presign::{MAX_PRESIGN_TIME, presign};
pub use server::Server;

/// The region that the front says it is in. Requests may be signed for any.
const REGION: &str = "us-east-1";

/// What a front needs to know.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where to listen, as `host:port`.
    pub listen: String,
    /// How to reach the cluster. Each key has its own connections, and all share `memory`.
    pub client: keelhaul_client::Config,
    /// Who may send requests.
    pub keys: Vec<AccessKey>,
    /// The files of a certificate chain and its key, in PEM, to serve HTTPS with.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// A request to the host `BUCKET.DOMAIN` is for that bucket.
    pub domain: String,
    /// How many HTTP connections to serve at once. More wait to be accepted.
    pub max_clients: u32,
}

/// Why a front could not start, or a URL could not be made.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its settings, or a file that they name, will not do.
    #[error("{0}")]
    Config(String),
    /// Its address is taken, or is not this machine's.
    #[error("cannot listen on {0}")]
    Listen(String, #[source] std::io::Error),
}

impl Error {
    fn in_file(path: &std::path::Path, problem: impl std::fmt::Display) -> Self {
        Self::Config(format!("{}: {problem}", path.display()))
    }
}

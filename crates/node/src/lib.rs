//! What every Keelhaul server shares: config, certificates, tokens, metrics and shutdown.

pub mod config;
pub mod document;
mod endpoint;
mod error;
pub mod files;
pub mod gateway;
pub mod http;
mod link_threads;
pub mod machine;
pub mod metrics;
mod monitor;
pub mod next_start;
mod node;
pub mod pki;
pub mod process;
pub mod reload;
mod role;
pub mod spelling;
pub mod token;

pub use config::{CatalogConfig, Config, ConfigPath};
pub use error::Error;
pub use link_threads::{LinkThread, LinkThreads};
pub use monitor::{Monitor, signature};
pub use node::{Node, listen};
pub use pki::Pem;
pub use process::Shutdown;
pub use role::{Peer, Role};

//! The config of a mirror that is a node of a topology.

use std::net::SocketAddr;

use keelhaul_node::ConfigPath;
use serde::Deserialize;

use crate::route::{Folder, Part, Route};

/// How many connections a mirror keeps to each cluster by default. They set how much it copies at once.
pub const CONNECTIONS: usize = 24;

/// The config of a mirror that is a node of a topology. `deploy/config/mirror.toml` is an example.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigFile {
    /// For its log and its metrics.
    pub name: String,
    /// Where to serve those.
    pub metrics: Option<SocketAddr>,
    source: Folder,
    dest: Folder,
    /// The `client.toml` of the source's cluster.
    pub source_config: ConfigPath,
    /// That of the destination's.
    pub dest_config: ConfigPath,
    #[serde(default)]
    delete: bool,
    #[serde(default = "whole")]
    part: Part,
    /// To each cluster.
    #[serde(default = "connections")]
    pub connections: usize,
    /// Worker threads.
    #[serde(default, deserialize_with = "keelhaul_node::config::threads")]
    pub threads: Option<usize>,
}

impl ConfigFile {
    /// What it is to copy.
    pub fn route(&self) -> Route {
        let (source, dest) = (self.source.clone(), self.dest.clone());
        Route { source, dest, part: self.part, deletes: self.delete }
    }
}

fn whole() -> Part {
    Part::WHOLE
}

fn connections() -> usize {
    CONNECTIONS
}

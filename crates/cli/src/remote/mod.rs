//! What the client commands share: finding the cluster, naming things, and reporting.

pub(crate) mod batch;
pub(crate) mod change;
pub(crate) mod output;
mod url;

use std::path::PathBuf;

use anyhow::Context;
use keelhaul_client::{Client, Config};
use keelhaul_model::units::Time;

pub(crate) use self::url::{Location, Url};

/// The options that say which cluster to talk to.
#[derive(clap::Args)]
pub(crate) struct Cluster {
    /// The cluster's client.toml
    #[arg(long, global = true, env = "KEELHAUL_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Give up after this long without progress [default: 30s, or as in the config]
    #[arg(long, global = true, value_name = "TIME")]
    timeout: Option<Time>,
}

impl Cluster {
    pub(crate) fn connect(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.config()?)?)
    }

    pub(crate) fn config(&self) -> anyhow::Result<Config> {
        let path = self.config.as_ref();
        let path =
            path.context("no cluster is named: give --config FILE, or set KEELHAUL_CONFIG")?;
        let mut config = Config::load(path)?;
        if let Some(Time(timeout)) = self.timeout {
            config.timeout = timeout;
        }
        Ok(config)
    }
}

//! What the client commands share: finding the cluster, naming things, and reporting.

pub(crate) mod batch;
mod filter;
pub(crate) mod output;
mod url;

use std::path::PathBuf;

use keelhaul_client::{Client, Config};
use keelhaul_model::units::Time;

pub(crate) use self::filter::Patterns;
pub(crate) use self::url::{Location, Url};

/// The options that say which cluster to talk to.
#[derive(clap::Args)]
pub(crate) struct Cluster {
    /// The cluster's client.toml [env: KEELHAUL_CONFIG]
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    /// A cluster that `keelhaul profile` has named [env: KEELHAUL_PROFILE]
    #[arg(long, global = true, value_name = "NAME", conflicts_with = "config")]
    profile: Option<String>,
    /// Give up after this long without progress [default: 30s, or as in the config]
    #[arg(long, global = true, value_name = "TIME")]
    timeout: Option<Time>,
}

impl Cluster {
    pub(crate) fn connect(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.config()?)?)
    }

    pub(crate) fn config(&self) -> anyhow::Result<Config> {
        let mut config = Config::find(self.config.as_deref(), self.profile.as_deref())?;
        if let Some(Time(timeout)) = self.timeout {
            config.timeout = timeout;
        }
        Ok(config)
    }
}

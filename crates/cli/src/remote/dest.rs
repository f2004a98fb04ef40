//! A second cluster, for commands that copy from one to another.

use std::path::PathBuf;

use keelhaul_client::{Client, Config};
use keelhaul_node::pki::share_a_certificate;
use keelhaul_node::token::Claims;

use super::Cluster;

/// The options that say which cluster DEST is in.
#[derive(clap::Args)]
pub(crate) struct DestCluster {
    /// The client.toml of DEST's cluster, if that is not SOURCE's
    #[arg(long, value_name = "FILE")]
    dest_config: Option<PathBuf>,
    /// The same, by the name that `keelhaul profile` has given it
    #[arg(long, value_name = "NAME", conflicts_with = "dest_config")]
    dest_profile: Option<String>,
}

/// The clients for a command's two ends.
pub(crate) struct Clients {
    pub(crate) source: Client,
    /// If DEST has a config of its own.
    pub(crate) other: Option<Client>,
    /// Whether one URL means different objects at the two ends.
    pub(crate) are_apart: bool,
}

impl DestCluster {
    pub(crate) fn is_named(&self) -> bool {
        self.dest_config.is_some() || self.dest_profile.is_some()
    }

    /// `--timeout` is for both clusters.
    pub(crate) fn config(&self, source: &Cluster) -> anyhow::Result<Option<Config>> {
        if !self.is_named() {
            return Ok(None);
        }
        let config = Config::find(self.dest_config.as_deref(), self.dest_profile.as_deref())?;
        Ok(Some(Config { timeout: source.timeout.map_or(config.timeout, |it| it.0), ..config }))
    }

    /// With no object among the sources, only DEST's cluster need be named.
    pub(crate) fn connect(
        &self,
        cluster: &Cluster,
        reads_objects: bool,
    ) -> anyhow::Result<Clients> {
        let (source, other) = match self.config(cluster)? {
            Some(dest) if !reads_objects => (dest, None),
            dest => (cluster.config()?, dest),
        };
        let are_apart = match &other {
            Some(dest) => !have_same_buckets(&source, dest)?,
            None => false,
        };
        let other = other.map(Cluster::connect_with).transpose()?;
        Ok(Clients { source: Cluster::connect_with(source)?, other, are_apart })
    }
}

/// Whether two configs are of one tenant in one cluster.
pub(crate) fn have_same_buckets(a: &Config, b: &Config) -> anyhow::Result<bool> {
    let tenant = |it: &Config| Claims::unverified(&it.token).map(|claims| claims.tenant);
    Ok(tenant(a) == tenant(b) && share_a_certificate(&a.ca, &b.ca)?)
}

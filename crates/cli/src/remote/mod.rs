//! What the client commands share: finding the cluster, naming things, and reporting.

pub(crate) mod batch;
mod dest;
mod filter;
pub(crate) mod output;
pub(crate) mod part;
mod url;
pub(crate) mod walk;

use std::path::PathBuf;
use std::time::Duration;

use keelhaul_client::{Client, Config, ErrorKind};
use keelhaul_model::units::Time;

pub(crate) use self::dest::{Clients, DestCluster, have_same_buckets};
pub(crate) use self::filter::Patterns;
pub(crate) use self::url::{Location, Url};

/// How long a command may have no connection before it says so.
const OUTAGE_NOTICE_AFTER: Duration = Duration::from_secs(2);

/// The options that say which cluster to talk to.
#[derive(clap::Args)]
pub(crate) struct Cluster {
    /// The cluster's client.toml [env: KEELHAUL_CONFIG]
    #[arg(long, global = true, value_name = "FILE")]
    pub(crate) config: Option<PathBuf>,
    /// A cluster that `keelhaul profile` has named [env: KEELHAUL_PROFILE]
    #[arg(long, global = true, value_name = "NAME", conflicts_with = "config")]
    profile: Option<String>,
    /// Give up after this long without progress [default: 30s, or as in the config]
    #[arg(long, global = true, value_name = "TIME")]
    timeout: Option<Time>,
}

impl Cluster {
    pub(crate) fn connect(&self) -> anyhow::Result<Client> {
        Self::connect_with(self.config()?)
    }

    /// A client for an operator's requests alone, which a full gateway still serves.
    pub(crate) fn connect_as_operator(&self) -> anyhow::Result<Client> {
        Self::connect_with(Config { for_operator: true, ..self.config()? })
    }

    pub(crate) fn connect_with(config: Config) -> anyhow::Result<Client> {
        let client = Client::new(config)?;
        tokio::spawn(report_outages(client.with_timeout(OUTAGE_NOTICE_AFTER)));
        Ok(client)
    }

    pub(crate) fn config(&self) -> anyhow::Result<Config> {
        let mut config = Config::find(self.config.as_deref(), self.profile.as_deref())?;
        if let Some(Time(timeout)) = self.timeout {
            config.timeout = timeout;
        }
        Ok(config)
    }
}

/// Says once for each outage why the command is waiting, since it may wait long before it fails.
async fn report_outages(client: Client) {
    let mut has_said = false;
    loop {
        match client.connected().await {
            Ok(()) => has_said = false,
            // Any other error ends the command at once.
            Err(error) if matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::Busy) => {
                if !std::mem::replace(&mut has_said, true) {
                    output::complain(format_args!("no gateway answers, still trying ({error})"));
                }
            }
            Err(_) => {}
        }
        tokio::time::sleep(OUTAGE_NOTICE_AFTER / 4).await;
    }
}

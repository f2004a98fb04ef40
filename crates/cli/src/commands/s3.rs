//! `keelhaul s3`

use std::net::SocketAddr;
use std::path::PathBuf;

use keelhaul_model::units::{Size, Time};
use keelhaul_node::config;
use keelhaul_node::process::shutdown_on_signal;
use keelhaul_s3::{AccessKey, Config, ConfigFile, Server};
use serde_json::json;

use crate::remote::{Cluster, output};
use crate::runtime;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where to listen. With port 0, a free one is chosen
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:9000")]
    listen: String,
    /// Where to serve /metrics, /healthz and /readyz
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// Check the config and the files that it names, and do not start
    #[arg(long)]
    check: bool,
    /// Print the endpoint and the first key as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    keys: Keys,
    /// Serve HTTPS, with this certificate chain in PEM
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Take a request to the host BUCKET.DOMAIN to be for that bucket
    #[arg(long, default_value = Config::DOMAIN, value_parser = keelhaul_model::address::host)]
    domain: String,
    /// The memory for bodies on their way through [default: 256MiB, or as in the config]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    /// Connections to the cluster, for each key. More are opened when these are full
    /// [default: 4, or as in the config]
    #[arg(long, value_name = "N")]
    connections: Option<usize>,
    /// How many HTTP connections to serve at once
    #[arg(long, value_name = "N", default_value_t = Config::MAX_CLIENTS)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    max_clients: u32,
    /// After SIGTERM, go on accepting for this long, so that a balancer can see that /readyz fails
    /// [default: 2s with --metrics, and else none]
    #[arg(long, value_name = "TIME")]
    drain_delay: Option<Time>,
    #[command(flatten)]
    cluster: Cluster,
}

/// The options that say which access keys there are.
#[derive(clap::Args)]
pub(crate) struct Keys {
    /// A TOML file of access keys, each with its token. A front follows its changes [default: one key, made from the config's token]
    #[arg(long, env = "KEELHAUL_S3_KEYS", value_name = "FILE")]
    keys: Option<PathBuf>,
}

impl Keys {
    pub(crate) fn load(&self, cluster: &Cluster) -> anyhow::Result<Vec<AccessKey>> {
        Ok(match &self.keys {
            Some(path) => AccessKey::load(path)?,
            None => vec![AccessKey::derived_from(&cluster.config()?.token)],
        })
    }
}

impl Args {
    /// `--config` may name a front's own config in place of a client's. That says everything.
    fn front_config(&self) -> Option<&PathBuf> {
        let names_client = |it: toml::Table| it.contains_key("client");
        self.cluster.config.as_ref().filter(|path| config::load(path, &[]).is_ok_and(names_client))
    }

    /// Whether it is to run as a node of a topology, and so to log as one.
    pub(crate) fn is_node(&self) -> bool {
        !self.check && self.front_config().is_some()
    }

    fn config(&self) -> anyhow::Result<Config> {
        let mut client = self.cluster.config()?;
        client.memory = self.memory.map_or(client.memory, |size| size.0);
        client.connections = self.connections.unwrap_or(client.connections);
        Ok(Config {
            metrics: self.metrics,
            keys: self.keys.load(&self.cluster)?,
            keys_file: self.keys.keys.clone(),
            tls: self.tls_certificate.clone().zip(self.tls_key.clone()),
            domain: self.domain.clone(),
            max_clients: self.max_clients,
            drain_delay: self.drain_delay.map(|it| it.0),
            ..Config::new(self.listen.clone(), client)
        })
    }
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let file = args.front_config().map(|it| config::load::<ConfigFile>(it, &[])).transpose()?;
    let (is_node, threads) = (file.is_some(), file.as_ref().and_then(|it| it.threads));
    let config = file.map_or_else(|| args.config(), |file| Ok(file.resolve()?))?;
    if let Some(path) = args.front_config().filter(|_| !args.check) {
        let own = path.clone();
        super::server::repeat_check(path, move || {
            Ok(config::load::<ConfigFile>(&own, &[])?.resolve()?.check_certificates()?)
        });
    }
    runtime::block_on(threads, async {
        if args.check {
            return check(config).await;
        }
        let first_key = config.keys.first().cloned();
        let server = Server::bind(config).await?;
        // A node may start before its cluster, and its output is a log, which must have no secret.
        if !is_node {
            server.await_cluster().await?;
        }
        let shutdown = shutdown_on_signal()?;
        if !is_node {
            output::line(announcement(&server.endpoint(), first_key, args.json))?;
        }
        server.serve(shutdown).await;
        Ok(())
    })
}

/// The front may be running, so its ports are left alone.
pub(super) async fn check(config: Config) -> anyhow::Result<()> {
    Server::bind(Config { listen: "127.0.0.1:0".into(), metrics: None, ..config }).await?;
    Ok(())
}

fn announcement(endpoint: &str, key: Option<AccessKey>, json: bool) -> String {
    if !json {
        return key.map_or(endpoint.into(), |key| key.exports(endpoint).join("\n"));
    }
    let (access_key, secret_key) = key.map(|it| (it.access_key, it.secret_key)).unzip();
    json!({ "endpoint": endpoint, "access_key": access_key, "secret_key": secret_key }).to_string()
}

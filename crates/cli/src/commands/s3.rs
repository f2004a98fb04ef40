//! `keelhaul s3`

use std::path::PathBuf;

use anyhow::Context;
use keelhaul_model::units::Size;
use keelhaul_node::process::shutdown_on_signal;
use keelhaul_s3::{AccessKey, Config, Server};
use serde_json::json;

use crate::remote::{Cluster, output};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where to listen. With port 0, a free one is chosen
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:9000")]
    listen: String,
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
    #[arg(long, default_value = "localhost")]
    domain: String,
    /// The memory for bodies on their way through [default: 256MiB, or as in the config]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    /// Connections to the cluster, for each key. More are opened when these are full
    /// [default: 4, or as in the config]
    #[arg(long, value_name = "N")]
    connections: Option<usize>,
    /// How many HTTP connections to serve at once
    #[arg(long, value_name = "N", default_value_t = 16_384)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    max_clients: u32,
    #[command(flatten)]
    cluster: Cluster,
}

/// The options that say which access keys there are.
#[derive(clap::Args)]
pub(crate) struct Keys {
    /// A TOML file of access keys, each with its token [default: one key, made from the config's token]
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

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let (keys, mut client) = (args.keys.load(&args.cluster)?, args.cluster.config()?);
    client.memory = args.memory.map_or(client.memory, |size| size.0);
    client.connections = args.connections.unwrap_or(client.connections);
    let Args { listen, domain, max_clients, .. } = args;
    let tls = args.tls_certificate.zip(args.tls_key);
    let config = Config { listen, client, keys: keys.clone(), tls, domain, max_clients };
    let server = Server::bind(config).await?;
    let mut checked = server.accounts().check().await;
    // One key that the cluster refuses must not keep the others from being served.
    if checked.iter().all(|(_, result)| result.is_err()) {
        checked.pop().context("there are no access keys")?.1?;
    }
    for (key, result) in checked {
        _ = result.inspect_err(|error| tracing::warn!(key, %error, "a key does not work"));
    }
    let shutdown = shutdown_on_signal()?;

    let (endpoint, AccessKey { access_key, secret_key, .. }) = (server.endpoint(), &keys[0]);
    output::line(if args.json {
        json!({ "endpoint": endpoint, "access_key": access_key, "secret_key": secret_key })
            .to_string()
    } else {
        format!(
            "export AWS_ENDPOINT_URL={endpoint}\nexport AWS_ACCESS_KEY_ID={access_key}\n\
             export AWS_SECRET_ACCESS_KEY={secret_key}"
        )
    })?;
    server.serve(shutdown).await;
    Ok(())
}

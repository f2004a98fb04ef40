//! `keelhaul serve`

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use keelhaul_admin::say;
use keelhaul_node::process::shutdown_on_signal;
use keelhaul_node::{Node, Role, Shutdown, config};
use serde::de::DeserializeOwned;

use super::hosting::{self, Front};
use super::server;
use crate::runtime;
use keelhaul_admin::deploy::{self, Setting};
use keelhaul_admin::local::{Cluster, Shape};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where it keeps its data, its keys and client.toml
    dir: PathBuf,
    /// Where clients reach a new server; metrics are on the next port [default: a free loopback port]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Serve the S3 API too, and print its keys
    #[arg(long, value_name = "HOST:PORT", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "127.0.0.1:9000")]
    s3: Option<String>,
    /// Set a config field, such as `gateway.node.memory=2GiB`; may be repeated. It is remembered
    #[arg(long, value_name = "ROLE.FIELD=VALUE")]
    set: Vec<Setting>,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    // No other process has a part in this cluster.
    keelhaul_model::level::allow_skipping();
    let shape = Shape::SingleProcess { listen: args.listen };
    let cluster = Cluster::prepare(&args.dir, &shape, &args.set)?;
    let data_dir = cluster.claim()?;
    keelhaul_node::files::create_folder(&data_dir)
        .with_context(|| format!("cannot make {}", data_dir.display()))?;
    let mut gateway: keelhaul_gateway::Config = load(&cluster, Role::Gateway)?;
    let s3 = front_config(&cluster, args.s3.clone(), &mut gateway.node)?;
    gateway.node.pay_for_program(Role::Gateway)?;
    let storage: keelhaul_storage::Config = load(&cluster, Role::Storage)?;
    let keeper: keelhaul_keeper::Config = load(&cluster, Role::Keeper)?;
    let member: keelhaul_shard::Config = load(&cluster, Role::Catalog)?;
    // Once there are chunks, an empty catalog means that it was lost. It must not pass for a new one.
    if !storage.data_dir.exists() {
        match keelhaul_shard::create(&member) {
            Ok(_) | Err(keelhaul_shard::Error::NotEmpty) => {}
            Err(error) => return Err(error).context("cannot create the catalog"),
        }
    }
    tracing::warn!(
        "this server keeps one copy of each object, and does not survive losing its disk; \
         `keelhaul cluster up` and `keelhaul generate` make clusters that keep three"
    );
    say!("export KEELHAUL_CONFIG={}", cluster.dir().join("client.toml").display());

    runtime::block_on(gateway.node.threads, async {
        // Each part stops only after those that need it in order to drain.
        let (shutdown, drained, unused) = (shutdown_on_signal()?, Shutdown::new(), Shutdown::new());
        let storage_node = Node::start(&storage.node, Role::Storage).await?;
        let serving = async {
            let (node, catalog) =
                server::start(&gateway.node, &gateway.catalog, Role::Gateway).await?;
            let mut front = None;
            if let Some(config) = s3 {
                let key = config.keys.first().filter(|_| args.s3.is_some()).cloned();
                let starting =
                    Front::start(config, node.clone(), gateway.node.threads, shutdown.clone());
                let endpoint = &front.insert(starting.await?).endpoint;
                key.iter().flat_map(|it| it.exports(endpoint)).for_each(|it| say!("{it}"));
            }
            shutdown.run_until_cancelled(until_ready(&storage_node)).await;
            hosting::run_gateway(gateway, (node, catalog), front, shutdown.clone()).await?;
            drained.cancel();
            anyhow::Ok(())
        };
        let storing = async {
            Ok(keelhaul_storage::run_as(storage_node.clone(), storage, drained.clone()).await?)
        };
        let keeping = async {
            let (node, catalog) =
                server::start(&keeper.node, &keeper.catalog, Role::Keeper).await?;
            Ok(keelhaul_keeper::run(keeper, node, catalog, shutdown.clone()).await?)
        };
        tokio::try_join!(
            async { Ok(keelhaul_shard::run(member, None, unused.clone()).await?) },
            async { tokio::try_join!(serving, storing, keeping).map(|_| unused.cancel()) },
        )?;
        Ok(())
    })
}

/// The gateway's readiness stands for the whole server's, so it waits for the storage node's.
async fn until_ready(storage: &Node) {
    while !storage.is_ready() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// `--s3` is for the owner's own token, and its memory is not taken from the gateway's.
fn front_config(
    cluster: &Cluster,
    listen: Option<String>,
    gateway: &mut keelhaul_node::Config,
) -> anyhow::Result<Option<keelhaul_s3::Config>> {
    Ok(match (listen, load::<keelhaul_s3::Host>(cluster, Role::Gateway)?.s3) {
        (Some(_), Some(_)) => {
            bail!("the gateway in topology.toml has an `s3_port`: leave out --s3")
        }
        (Some(listen), None) => {
            let client = keelhaul_client::Config::load(cluster.dir().join("client.toml"))?;
            Some(keelhaul_s3::Config::new(listen, client))
        }
        (None, hosted) => hosted.map(|it| it.resolve(gateway)).transpose()?,
    })
}

fn load<C: DeserializeOwned>(cluster: &Cluster, role: Role) -> anyhow::Result<C> {
    let node = cluster.topology().of(role).next().with_context(|| format!("there is no {role}"))?;
    Ok(config::load(&deploy::config_path(cluster.dir(), &node.name), &[])?)
}

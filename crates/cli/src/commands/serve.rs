//! `keelhaul serve`

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use keelhaul_catalog::Catalog;
use keelhaul_node::process::shutdown_on_signal;
use keelhaul_node::{Node, Role, Shutdown, config};
use serde::de::DeserializeOwned;

use crate::deploy::{self, Setting};
use crate::local::{Cluster, Shape};
use crate::runtime;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where it keeps its data, its keys and client.toml
    dir: PathBuf,
    /// Where clients reach a new server; metrics are on the next port [default: a free loopback port]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Set a config field, such as `gateway.node.memory=2GiB`; may be repeated. It is remembered
    #[arg(long, value_name = "ROLE.FIELD=VALUE")]
    set: Vec<Setting>,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let shape = Shape::SingleProcess { listen: args.listen };
    let cluster = Cluster::prepare(&args.dir, &shape, &args.set)?;
    let data_dir = cluster.claim()?;
    keelhaul_node::files::create_folder(&data_dir)?;
    let gateway: keelhaul_gateway::Config = load(&cluster, Role::Gateway)?;
    let storage: keelhaul_storage::Config = load(&cluster, Role::Storage)?;
    let keeper: keelhaul_keeper::Config = load(&cluster, Role::Keeper)?;
    tracing::warn!(
        "this server keeps one copy of each object, and does not survive losing its disk; \
         `keelhaul cluster up` and `keelhaul generate` make clusters that keep three"
    );
    println!("export KEELHAUL_CONFIG={}", cluster.dir().join("client.toml").display());

    runtime::block_on(gateway.node.threads, async {
        let catalog = Catalog::embedded(&data_dir.join("catalog.redb"))?;
        let (shutdown, drained) = (shutdown_on_signal()?, Shutdown::new());
        tokio::try_join!(
            async {
                let node = Node::start(&gateway.node, Role::Gateway).await?;
                keelhaul_gateway::run(gateway, node, catalog.clone(), shutdown.clone()).await?;
                // Not before, since the gateway needs storage in order to drain.
                drained.cancel();
                anyhow::Ok(())
            },
            async {
                Ok(keelhaul_storage::run_on(storage, catalog.clone(), drained.clone()).await?)
            },
            async {
                let node = Node::start(&keeper.node, Role::Keeper).await?;
                Ok(keelhaul_keeper::run(keeper, node, catalog.clone(), shutdown.clone()).await?)
            },
        )?;
        Ok(())
    })
}

fn load<C: DeserializeOwned>(cluster: &Cluster, role: Role) -> anyhow::Result<C> {
    let node = cluster.topology().of(role).next().with_context(|| format!("there is no {role}"))?;
    Ok(config::load(&deploy::config_path(cluster.dir(), &node.name), &[])?)
}

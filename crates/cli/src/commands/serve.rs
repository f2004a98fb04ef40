//! `keelhaul serve`

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use keelhaul_node::process::shutdown_on_signal;
use keelhaul_node::{Role, Shutdown, config};
use serde::de::DeserializeOwned;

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
    println!("export KEELHAUL_CONFIG={}", cluster.dir().join("client.toml").display());

    runtime::block_on(gateway.node.threads, async {
        // Each part stops only after those that need it in order to drain.
        let (shutdown, drained, unused) = (shutdown_on_signal()?, Shutdown::new(), Shutdown::new());
        let serving = async {
            let (node, catalog) =
                server::start(&gateway.node, &gateway.catalog, Role::Gateway).await?;
            keelhaul_gateway::run(gateway, node, catalog, shutdown.clone()).await?;
            drained.cancel();
            anyhow::Ok(())
        };
        let storing = async { Ok(keelhaul_storage::run(storage, drained.clone()).await?) };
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

fn load<C: DeserializeOwned>(cluster: &Cluster, role: Role) -> anyhow::Result<C> {
    let node = cluster.topology().of(role).next().with_context(|| format!("there is no {role}"))?;
    Ok(config::load(&deploy::config_path(cluster.dir(), &node.name), &[])?)
}

//! `keelhaul serve`

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use keelhaul_node::process::shutdown_on_signal;
use keelhaul_node::{Node, Role, Shutdown, config};
use keelhaul_s3::{AccessKey, Server};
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
    /// Serve the S3 API too, and print its keys
    #[arg(long, value_name = "HOST:PORT", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "127.0.0.1:9000")]
    s3: Option<String>,
    /// Set a config field, such as `gateway.node.memory=2GiB`; may be repeated. It is remembered
    #[arg(long, value_name = "ROLE.FIELD=VALUE")]
    set: Vec<Setting>,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    let shape = Shape::SingleProcess { listen: args.listen };
    let cluster = Cluster::prepare(&args.dir, &shape, &args.set)?;
    let data_dir = cluster.claim()?;
    keelhaul_node::files::create_folder(&data_dir)
        .with_context(|| format!("cannot make {}", data_dir.display()))?;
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
        let front = bind_front(&cluster, args.s3.clone()).await?;
        let front_stopped = Shutdown::new();
        let fronting = async {
            match front {
                Some(front) => front.serve(shutdown.clone()).await,
                None => shutdown.cancelled().await,
            }
            front_stopped.cancel();
            Ok(())
        };
        let storage_node = Node::start(&storage.node, Role::Storage).await?;
        let serving = async {
            let (node, catalog) =
                server::start(&gateway.node, &gateway.catalog, Role::Gateway).await?;
            shutdown.run_until_cancelled(until_ready(&storage_node)).await;
            keelhaul_gateway::run(gateway, node, catalog, front_stopped.clone()).await?;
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
            async {
                tokio::try_join!(fronting, serving, storing, keeping).map(|_| unused.cancel())
            },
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

async fn bind_front(cluster: &Cluster, listen: Option<String>) -> anyhow::Result<Option<Server>> {
    let Some(listen) = listen else { return Ok(None) };
    let client = keelhaul_client::Config::load(cluster.dir().join("client.toml"))?;
    let key = AccessKey::derived_from(&client.token);
    let server = Server::bind(keelhaul_s3::Config::new(listen, client)).await?;
    println!("{}", key.exports(&server.endpoint()).join("\n"));
    Ok(Some(server))
}

fn load<C: DeserializeOwned>(cluster: &Cluster, role: Role) -> anyhow::Result<C> {
    let node = cluster.topology().of(role).next().with_context(|| format!("there is no {role}"))?;
    Ok(config::load(&deploy::config_path(cluster.dir(), &node.name), &[])?)
}

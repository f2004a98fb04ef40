//! `keelhaul gateway`, `keelhaul storage`, `keelhaul keeper` and `keelhaul catalog --config`

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use keelhaul_catalog::transport::Remote;
use keelhaul_catalog::{Catalog, Options};
use keelhaul_model::address;
use keelhaul_node::config::{self, Override};
use keelhaul_node::process::shutdown_on_signal;
use keelhaul_node::token::Verifier;
use keelhaul_node::{CatalogConfig, Config, Node, Role, Shutdown, machine, next_start};
use serde::de::DeserializeOwned;

use super::hosting::{self, Front};
use crate::runtime;

/// One task orders a shard's commands, so a catalog member has no use for more worker threads.
const CATALOG_THREADS: usize = 4;

#[derive(Clone, clap::Args)]
pub(crate) struct Args {
    /// The node's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Override one of its fields, such as `node.memory=2GiB`; may be repeated
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<Override>,
    /// Check the config and the keys that it names, and do not start
    #[arg(long)]
    pub(super) check: bool,
}

pub(crate) fn gateway(args: &Args) -> anyhow::Result<()> {
    let mut config: keelhaul_gateway::Config = config::load(&args.config, &args.set)?;
    let keelhaul_s3::Host { s3 } = config::load(&args.config, &args.set)?;
    let front = s3.map(|it| it.resolve(&mut config.node)).transpose()?;
    if args.check {
        front.map_or(Ok(()), |it| runtime::block_on(Some(1), super::s3::check(it)))?;
        config.check().map_err(keelhaul_gateway::Error::Config)?;
        Verifier::load(&config.token_keys)?;
        return check(config.node, &config.catalog, Role::Gateway);
    }
    keep_checking(args, Role::Gateway, |it: keelhaul_gateway::Config| {
        Verifier::load(&it.token_keys)?;
        Ok(it.node)
    });
    run(config.node.threads, async |shutdown| {
        let config = config.less_program();
        let (node, catalog) = start(&config.node, &config.catalog, Role::Gateway).await?;
        let front = match front {
            Some(it) => {
                Some(Front::start(it, node.clone(), config.node.threads, shutdown.clone()).await?)
            }
            None => None,
        };
        hosting::run_gateway(config, (node, catalog), front, shutdown).await
    })
}

pub(crate) fn storage(args: &Args) -> anyhow::Result<()> {
    let config: keelhaul_storage::Config = config::load(&args.config, &args.set)?;
    if args.check {
        config.check()?;
        return check(config.node, &config.catalog, Role::Storage);
    }
    keep_checking(args, Role::Storage, |it: keelhaul_storage::Config| {
        Ok(it.check().map(|()| it.node)?)
    });
    run(config.node.threads, async |shutdown| Ok(keelhaul_storage::run(config, shutdown).await?))
}

pub(crate) fn keeper(args: &Args) -> anyhow::Result<()> {
    let config: keelhaul_keeper::Config = config::load(&args.config, &args.set)?;
    check_addresses(&config.roster).context("roster")?;
    if args.check {
        return check(config.node, &config.catalog, Role::Keeper);
    }
    keep_checking(args, Role::Keeper, |it: keelhaul_keeper::Config| {
        Ok(check_addresses(&it.roster).map(|()| it.node)?)
    });
    run(config.node.threads, async |shutdown| {
        let (node, catalog) = start(&config.node, &config.catalog, Role::Keeper).await?;
        Ok(keelhaul_keeper::run(config, node, catalog, shutdown).await?)
    })
}

pub(crate) fn catalog(args: &Args, create: bool) -> anyhow::Result<()> {
    let config = config::load::<keelhaul_shard::Config>(&args.config, &args.set)?.less_program()?;
    if create {
        keelhaul_shard::create(&config)?;
        return Ok(());
    }
    if args.check {
        config.check()?;
        let node = Config { metrics: None, ..config.node };
        let start = async { Ok(Node::start(&node, Role::Catalog).await.map(drop)?) };
        return runtime::block_on(Some(1), start);
    }
    keep_checking(args, Role::Catalog, |it: keelhaul_shard::Config| {
        let it = it.less_program()?;
        Ok(it.check().map(|_| it.node)?)
    });
    let threads = config.node.threads.unwrap_or_else(|| machine::cores().min(CATALOG_THREADS));
    run(Some(threads), async |shutdown| {
        Ok(keelhaul_shard::run(config, Some(args.config.clone()), shutdown).await?)
    })
}

/// Has the status show it if the config, or the keys that it names, stop being good for a start.
fn keep_checking<T: DeserializeOwned + 'static>(
    args: &Args,
    role: Role,
    check: fn(T) -> anyhow::Result<Config>,
) {
    let Args { config: path, set, .. } = args.clone();
    // A pipe can be read only once.
    if path.is_file() {
        let check =
            move || anyhow::Ok(Node::check_credentials(&check(config::load(&path, &set)?)?, role)?);
        next_start::keep_checking(move || check().map_err(|error| format!("{error:#}")));
    }
}

fn check_addresses(roster: &keelhaul_keeper::Roster) -> Result<(), address::AddressError> {
    let named = roster.gateways.values().chain(roster.keepers.values());
    let storage = roster.storage.values().map(|node| &node.address);
    roster.shards.iter().flatten().chain(named).chain(storage).try_for_each(|it| address::check(it))
}

/// Takes the first steps of a start, but binds no port and touches no data: the node may be running.
fn check(node: Config, catalog: &CatalogConfig, role: Role) -> anyhow::Result<()> {
    let node = Config { metrics: None, ..node };
    runtime::block_on(Some(1), async { start_node(&node, catalog, role).await.map(drop) })
}

pub(super) async fn start(
    node: &Config,
    catalog: &CatalogConfig,
    role: Role,
) -> anyhow::Result<(Node, Catalog)> {
    let node = start_node(node, catalog, role).await?;
    let shards = Remote::new(catalog.endpoints.clone(), &node.client_tls());
    let options = Options { takes_older_maps: role == Role::Gateway, ..Options::default() };
    Ok((node, Catalog::new(Arc::new(shards), options)))
}

async fn start_node(node: &Config, catalog: &CatalogConfig, role: Role) -> anyhow::Result<Node> {
    ensure!(!catalog.endpoints.is_empty(), "catalog.endpoints is empty");
    for endpoint in &catalog.endpoints {
        address::check(endpoint).context("catalog.endpoints")?;
    }
    Ok(Node::start(node, role).await?)
}

fn run(
    threads: Option<usize>,
    serve: impl AsyncFnOnce(Shutdown) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    keelhaul_env::scheduling::go_first();
    runtime::block_on(threads, async { serve(shutdown_on_signal()?).await })
}

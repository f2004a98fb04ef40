//! `keelhaul gateway`, `keelhaul storage`, `keelhaul keeper` and `keelhaul catalog --config`

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use keelhaul_catalog::transport::Remote;
use keelhaul_catalog::{Catalog, Options};
use keelhaul_model::address;
use keelhaul_node::config::{self, Override};
use keelhaul_node::process::{shutdown_on_signal, until_misfit};
use keelhaul_node::token::Verifier;
use keelhaul_node::{CatalogConfig, Config, Node, Role, Shutdown, machine, next_start, reload};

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
    let (config, front) = load_gateway(args)?;
    if args.check {
        front.map_or(Ok(()), |it| runtime::block_on(Some(1), super::s3::check(it)))?;
        return check(config.node, Role::Gateway);
    }
    keep_checking(args, Role::Gateway, &config.node, |args| Ok(load_gateway(args)?.0.node));
    run(config.node.threads, async |shutdown| {
        let (node, catalog) = start(&config.node, &config.catalog, Role::Gateway).await?;
        follow_endpoints(args, &catalog, &config.catalog, |it: keelhaul_gateway::Config| {
            it.catalog
        });
        let front = match front {
            Some(it) => {
                Some(Front::start(it, node.clone(), config.node.threads, shutdown.clone()).await?)
            }
            None => None,
        };
        hosting::run_gateway(config, (node, catalog), front, shutdown).await
    })
}

fn load_gateway(
    args: &Args,
) -> anyhow::Result<(keelhaul_gateway::Config, Option<keelhaul_s3::Config>)> {
    let mut config: keelhaul_gateway::Config = config::load(&args.config, &args.set)?;
    let keelhaul_s3::Host { s3 } = config::load(&args.config, &args.set)?;
    let front = s3.map(|it| it.resolve(&mut config.node)).transpose()?;
    front.iter().try_for_each(keelhaul_s3::Config::check_certificates)?;
    config.node.pay_for_program(Role::Gateway)?;
    config.check().map_err(keelhaul_gateway::Error::Config)?;
    Verifier::load(&config.token_keys)?;
    check_endpoints(&config.catalog)?;
    Ok((config, front))
}

pub(crate) fn storage(args: &Args) -> anyhow::Result<()> {
    let config = load_storage(args)?;
    if args.check {
        return check(config.node, Role::Storage);
    }
    keep_checking(args, Role::Storage, &config.node, |args| {
        let config = load_storage(args)?;
        Ok(config.check_mount().map(|()| config.node)?)
    });
    run(config.node.threads, async |shutdown| {
        let node = Node::start(&config.node, Role::Storage).await?;
        let catalog = Catalog::connect(config.catalog.endpoints.clone(), &node.client_tls());
        follow_endpoints(args, &catalog, &config.catalog, |it: keelhaul_storage::Config| {
            it.catalog
        });
        Ok(keelhaul_storage::run_with(node, catalog, config, shutdown).await?)
    })
}

fn load_storage(args: &Args) -> anyhow::Result<keelhaul_storage::Config> {
    let mut config: keelhaul_storage::Config = config::load(&args.config, &args.set)?;
    config.node.pay_for_program(Role::Storage)?;
    check_endpoints(&config.catalog).map(|()| config)
}

pub(crate) fn keeper(args: &Args) -> anyhow::Result<()> {
    let config = load_keeper(args)?;
    if args.check {
        return check(config.node, Role::Keeper);
    }
    keep_checking(args, Role::Keeper, &config.node, |args| Ok(load_keeper(args)?.node));
    run(config.node.threads, async |shutdown| {
        let (node, catalog) = start(&config.node, &config.catalog, Role::Keeper).await?;
        follow_endpoints(args, &catalog, &config.catalog, |it: keelhaul_keeper::Config| it.catalog);
        Ok(keelhaul_keeper::run(config, node, catalog, shutdown).await?)
    })
}

fn load_keeper(args: &Args) -> anyhow::Result<keelhaul_keeper::Config> {
    let mut config: keelhaul_keeper::Config = config::load(&args.config, &args.set)?;
    config.node.pay_for_program(Role::Keeper)?;
    config.check().map_err(anyhow::Error::msg)?;
    check_addresses(&config.roster).context("roster")?;
    check_endpoints(&config.catalog).map(|()| config)
}

pub(crate) fn catalog(args: &Args, create: bool) -> anyhow::Result<()> {
    let config = load_member(args)?;
    if create {
        keelhaul_shard::create(&config)?;
        return Ok(());
    }
    if args.check {
        return check(config.node, Role::Catalog);
    }
    let shard = config.shard;
    keep_checking(args, Role::Catalog, &config.node, move |args| {
        let next = load_member(args)?;
        ensure!(next.shard == shard, "`shard` is {}, but its data is of shard {shard}", next.shard);
        Ok(next.node)
    });
    let threads = config.node.threads.unwrap_or_else(|| machine::cores().min(CATALOG_THREADS));
    run(Some(threads), async |shutdown| {
        Ok(keelhaul_shard::run(config, Some(args.config.clone()), shutdown).await?)
    })
}

fn load_member(args: &Args) -> anyhow::Result<keelhaul_shard::Config> {
    let mut config: keelhaul_shard::Config = config::load(&args.config, &args.set)?;
    config.node.pay_for_program(Role::Catalog)?;
    Ok(config.check().map(|()| config)?)
}

/// Has the status show it if the config, or the keys that it names, stop being good for a start. A
/// start also holds the config against the data folder and the map, which agree with the `running` one.
fn keep_checking(
    args: &Args,
    role: Role,
    running: &Config,
    load: impl Fn(&Args) -> anyhow::Result<Config> + Send + 'static,
) {
    let (own, Config { cluster_id, generation, .. }) = (args.clone(), running.clone());
    repeat_check(&args.config, move || {
        let next = load(&own)?;
        ensure!(next.cluster_id == cluster_id, "`cluster_id` is not {cluster_id} any more");
        ensure!(next.generation >= generation, "`generation` has gone back from {generation}");
        Ok(Node::check_credentials(&next, role)?)
    });
}

/// Repeats what a start checks of the file `config`, unless it is a pipe, which can be read only once.
pub(super) fn repeat_check(config: &Path, check: impl Fn() -> anyhow::Result<()> + Send + 'static) {
    if config.is_file() {
        next_start::keep_checking(move || check().map_err(|error| format!("{error:#}")));
    }
}

/// Has `catalog` seek the root wherever the config says from now on. The map says so too, but a node that
/// was away while every member moved cannot read that.
fn follow_endpoints<T: serde::de::DeserializeOwned + 'static>(
    args: &Args,
    catalog: &Catalog,
    in_force: &CatalogConfig,
    section: fn(T) -> CatalogConfig,
) {
    if args.config.is_file() {
        let (args, catalog, first) = (args.clone(), catalog.clone(), in_force.endpoints.clone());
        let read = move || {
            let found = section(config::load(&args.config, &args.set)?);
            // The status names a config that would not do for a start.
            Ok(check_endpoints(&found).ok().map(|()| found.endpoints))
        };
        let apply = move |endpoints: &Option<Vec<String>>| {
            endpoints.iter().for_each(|it| catalog.seek_root_at(it));
            Ok(())
        };
        tokio::spawn(reload::follow("addresses of the root shard", Some(first), read, apply));
    }
}

fn check_addresses(roster: &keelhaul_keeper::Roster) -> Result<(), address::AddressError> {
    let named = roster.gateways.values().chain(roster.keepers.values());
    let storage = roster.storage.values().map(|node| &node.address);
    roster.shards.iter().flatten().chain(named).chain(storage).try_for_each(|it| address::check(it))
}

/// Takes the first steps of a start, but binds no port and touches no data: the node may be running.
fn check(node: Config, role: Role) -> anyhow::Result<()> {
    let node = Config { metrics: None, ..node };
    runtime::block_on(Some(1), async { Ok(Node::start(&node, role).await.map(drop)?) })
}

pub(super) async fn start(
    node: &Config,
    catalog: &CatalogConfig,
    role: Role,
) -> anyhow::Result<(Node, Catalog)> {
    check_endpoints(catalog)?;
    let node = Node::start(node, role).await?;
    let shards = Remote::new(catalog.endpoints.clone(), &node.client_tls());
    let options = Options { takes_older_maps: role == Role::Gateway, ..Options::default() };
    Ok((node, Catalog::new(Arc::new(shards), options)))
}

fn check_endpoints(catalog: &CatalogConfig) -> anyhow::Result<()> {
    ensure!(!catalog.endpoints.is_empty(), "catalog.endpoints is empty");
    for endpoint in &catalog.endpoints {
        address::check(endpoint).context("catalog.endpoints")?;
    }
    Ok(())
}

fn run(
    threads: Option<usize>,
    serve: impl AsyncFnOnce(Shutdown) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    keelhaul_env::scheduling::go_first();
    runtime::block_on(threads, async {
        let shutdown = shutdown_on_signal()?;
        tokio::select! {
            result = serve(shutdown) => result,
            misfit = until_misfit() => Err(misfit.into()),
        }
    })
}

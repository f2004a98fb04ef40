//! Starts the production servers as simulated processes, with the configs that a plan stands for.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::Catalog;
use keelhaul_catalog::transport::Remote;
use keelhaul_keeper::Roster;
use keelhaul_model::ShardId;
use keelhaul_model::units::{Rate, Size, Time};
use keelhaul_node::{CatalogConfig, Node, Role, Shutdown};
use keelhaul_shard::MemberConfig;
use keelhaul_storage::Storage;

use super::credentials::Credentials;
use super::disk::Disk;
use super::machine::{Machine, watch_budget, watch_readiness};
use super::plan::Settings;

pub(super) const CLUSTER_ID: &str = "simulated";
/// Longer than any history, so an application's key must be remembered throughout. Clocks are
/// wrong by far more.
const RETENTION: Duration = Duration::from_secs(3600);

/// What a machine runs.
#[derive(Clone)]
pub(super) enum Server {
    Gateway(keelhaul_gateway::Config),
    Keeper(Box<keelhaul_keeper::Config>),
    Storage(keelhaul_storage::Config, keelhaul_storage::Tuning),
    Catalog(keelhaul_shard::Config),
}

impl Server {
    /// `roster` must list the machine already. `members` are those of its shard, if it has one.
    pub(super) fn configure(
        (machine, role): (&Machine, Role),
        (settings, credentials, generation): (&Settings, &Credentials, u64),
        roster: &Roster,
        shard: Option<(ShardId, Vec<MemberConfig>)>,
    ) -> Self {
        let (certificate, key) = credentials.issue(role, machine.name);
        let memory_mib = match role {
            Role::Gateway => settings.gateway_memory_mib,
            _ => settings.storage_memory_mib,
        };
        let node = keelhaul_node::Config {
            name: machine.name.to_owned(),
            cluster_id: CLUSTER_ID.to_owned(),
            generation,
            listen: machine.address(),
            metrics: settings.serves_metrics.then(|| machine.metrics_address()),
            metrics_token_file: None,
            ca: credentials.path("ca.pem").into(),
            certificate,
            key,
            memory: Some(Size::mib(memory_mib)),
            threads: None,
            tls_records: settings.tls_records,
            pace_bulk: settings.paces_bulk,
            skip_levels: false,
        };
        let catalog = CatalogConfig { endpoints: roster.shards[0].clone() };
        match role {
            Role::Gateway => Self::Gateway(keelhaul_gateway::Config {
                catalog,
                max_streams: settings.max_streams,
                max_chunk_age: Time(settings.max_chunk_age),
                cache: settings.cache_mib.map(Size::mib),
                drain_timeout: Time::secs(1),
                ..keelhaul_gateway::Config::new(
                    node,
                    vec![credentials.token_key(machine.name).into()],
                )
            }),
            Role::S3 | Role::Mirror => unreachable!("a client is no part of the cluster"),
            Role::Keeper => Self::Keeper(keeper(node, catalog, settings, roster).into()),
            Role::Storage => {
                let config = keelhaul_storage::Config {
                    catalog,
                    scrub_rate: Rate(200_000_000),
                    scrub_pause: Time(settings.scrub_pause),
                    open_chunk_lifetime: Time(settings.open_chunk_lifetime),
                    ..keelhaul_storage::Config::new(node, "data")
                };
                Self::Storage(config, settings.tuning)
            }
            Role::Catalog => {
                let (shard, members) = shard.expect("a member has a shard");
                Self::Catalog(keelhaul_shard::Config {
                    election_timeout: Time(settings.election_timeout),
                    clock_period: Time(settings.clock_period),
                    ..keelhaul_shard::Config::new(
                        node,
                        shard,
                        std::path::PathBuf::from("data"),
                        members,
                    )
                })
            }
        }
    }

    pub(super) fn node(&self) -> &keelhaul_node::Config {
        match self {
            Self::Gateway(config) => &config.node,
            Self::Keeper(config) => &config.node,
            Self::Storage(config, _) => &config.node,
            Self::Catalog(config) => &config.node,
        }
    }

    /// Does what `keelhaul ROLE --config` does.
    pub(super) async fn run(
        self,
        disk: Option<Disk>,
        stop: Shutdown,
    ) -> Result<(), Box<dyn Error>> {
        match (self, disk) {
            (Self::Gateway(config), _) => {
                let node = start_node(&config.node, Role::Gateway).await?;
                let shards = Remote::new(config.catalog.endpoints.clone(), &node.client_tls());
                let catalog = Catalog::new(Arc::new(shards), Default::default());
                keelhaul_gateway::run(config, node, catalog, stop).await?;
            }
            (Self::Keeper(config), _) => {
                let node = start_node(&config.node, Role::Keeper).await?;
                let catalog = connect(&config.catalog, &node);
                keelhaul_keeper::run(*config, node, catalog, stop).await?;
            }
            (Self::Storage(config, tuning), Some(Disk::Storage(disk))) => {
                let node = start_node(&config.node, Role::Storage).await?;
                let catalog = connect(&config.catalog, &node);
                node.set_catching_up(true);
                watch_readiness(node.clone());
                let storage = Storage::start_on(config, node, Arc::new(disk), tuning).await?;
                storage.serve_with(&catalog, stop).await;
            }
            (Self::Catalog(config), Some(Disk::Catalog(disk))) => {
                let node = start_node(&config.node, Role::Catalog).await?;
                keelhaul_shard::run_with(config, node, disk, stop).await?;
            }
            _ => unreachable!("a machine has the disk that its role needs"),
        }
        Ok(())
    }
}

fn keeper(
    node: keelhaul_node::Config,
    catalog: CatalogConfig,
    settings: &Settings,
    roster: &Roster,
) -> keelhaul_keeper::Config {
    keelhaul_keeper::Config {
        node,
        catalog,
        roster: roster.clone(),
        erasure_coding: true,
        share_domains: settings.share_domains,
        grace: Time(settings.grace),
        dead_after: Time(settings.dead_after),
        abandon_after: Time(settings.abandon_after),
        multipart_expiry: Time(settings.multipart_expiry()),
        retry_window: Time(settings.retry_window),
        retention: Time(RETENTION),
        forget_keys_after: None,
        feed_retention: Time(settings.retry_window),
        repair_rate: Some(Rate(100_000_000)),
        audit_rate: settings.audit_rate.try_into().expect("it is not zero"),
        share_after: Time(settings.share_after),
        balance_every: Time(settings.balance_every),
        balance_above: Size(1 << 10),
        balance_above_rate: 2,
        sweep_memory: None,
    }
}

async fn start_node(
    config: &keelhaul_node::Config,
    role: Role,
) -> Result<Node, keelhaul_node::Error> {
    let node = Node::start(config, role).await?;
    watch_budget(node.budget(), role == Role::Gateway);
    Ok(node)
}

fn connect(config: &CatalogConfig, node: &Node) -> Catalog {
    Catalog::connect(config.endpoints.clone(), &node.client_tls())
}

//! Stands in for hundreds of storage nodes, so that real keepers and gateways can be measured beside thousands.
//!
//! Each has its own address, certificate and links. It remembers which chunks it has been given, and drops their
//! bytes, so nothing can be read from it. `bench/fill/disks.py` uses it, and gives it orders on standard input:
//!
//! ```text
//! off DOMAIN | off all    close their ports and links, as a power cut would
//! on DOMAIN  | on all     start them again, as new processes with the same disks
//! fill N                  give each of their columns N chunks, the same on every member of a group
//! ```

mod disk;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, bail};
use clap::Parser;
use keelhaul_catalog::Catalog;
use keelhaul_keeper::Roster;
use keelhaul_model::limits::{MAX_LINK_STREAMS, MAX_TRANSFER_BLOCKS};
use keelhaul_model::now_ms;
use keelhaul_mux::{Budget, Server, tls};
use keelhaul_node::pki::Authority;
use keelhaul_node::{Pem, Role, config, files, process};
use tokio::task::JoinHandle;

use self::disk::{Disk, Run};

#[derive(Parser)]
struct Args {
    /// The cluster's folder, with its authority's key
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// A roster that lists the disks
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// Stand in for those whose names begin so
    #[arg(long, value_name = "TEXT")]
    prefix: String,
}

struct StandIn {
    listed: keelhaul_keeper::Storage,
    server: Arc<Server>,
    disk: Arc<Disk>,
    serving: Option<JoinHandle<()>>,
}

#[tokio::main(flavor = "multi_thread", worker_threads = 1)]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    process::raise_file_limit();
    let keeper: keelhaul_keeper::Config =
        config::load(&args.dir.join("nodes/keeper-0/config.toml"), &[])?;
    let roster: Roster = serde_json::from_str(&files::read(&args.roster)?).context("the roster")?;
    let (authority, budget) =
        (Authority::load(&keeper.node.cluster_id, &args.dir)?, Budget::new(16 << 30));
    let dialect = tls::Dialect::Node(keeper.node.generation);
    // They all follow the map through one client.
    let own = authority.issue(Role::Storage, "stand-ins", &[])?.client_tls(dialect)?;
    let maps = Catalog::connect(keeper.catalog.endpoints, &own).watch_map().await;

    let mut all = HashMap::new();
    for (name, listed) in roster.storage.into_iter().filter(|it| it.0.starts_with(&args.prefix)) {
        let Pem { ca, certificate, key } = authority.issue(Role::Storage, &name, &[])?;
        let identity = tls::Identity::from_pem(certificate.as_bytes(), key.as_bytes())?;
        let tls = tls::server_config(&identity, Some(&tls::Trust::from_pem(ca.as_bytes())?))?;
        let tls = dialect.for_server(keeper.node.tls_records.for_server(tls));
        let config = keelhaul_mux::Config {
            max_streams: MAX_LINK_STREAMS,
            first_window: MAX_TRANSFER_BLOCKS,
            max_window: MAX_TRANSFER_BLOCKS,
            opening_allowance: 256,
            ..Default::default()
        };
        let server = Arc::new(Server { tls, budget: budget.clone(), config });
        all.insert(name, StandIn { listed, server, disk: Disk::new(maps.clone()), serving: None });
    }

    for line in std::io::stdin().lines() {
        let line = line?;
        let (verb, word) = line.split_once(' ').context("an order has two words")?;
        let chosen = all.values_mut().filter(|it| word == "all" || word == it.listed.domain);
        match verb {
            "off" => chosen.filter_map(|it| it.serving.take()).for_each(|it| it.abort()),
            "on" => chosen.filter(|it| it.serving.is_none()).try_for_each(StandIn::start)?,
            "fill" => {
                let (map, count) = (maps.borrow().clone(), word.parse()?);
                let named =
                    map.storage_nodes.iter().filter_map(|it| Some((it.id, all.get(&it.name)?)));
                let named = HashMap::<_, _>::from_iter(named);
                // Every process must come to the same date, and the sweep must find the chunks young.
                let date_ms = now_ms() / 3_600_000 * 3_600_000;
                for holder in map.groups_by_id().flat_map(|(id, group)| group.members_of(id)) {
                    if let Some(stand_in) = named.get(&holder.node) {
                        stand_in.disk.fill(
                            holder.column,
                            map.groups[holder.column.group.index()].scheme(),
                            count,
                            date_ms,
                        );
                    }
                }
            }
            _ => bail!("{verb} is no order"),
        }
        println!("done");
    }
    Ok(())
}

impl StandIn {
    fn start(&mut self) -> anyhow::Result<()> {
        let listener = keelhaul_node::listen(self.listed.address.parse()?)?;
        let (server, run) = (self.server.clone(), Run::of(self.disk.clone()));
        let serve = async move { server.serve(listener, run, std::future::pending::<()>()).await };
        self.serving = Some(tokio::spawn(serve));
        Ok(())
    }
}

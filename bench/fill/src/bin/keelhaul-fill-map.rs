//! Gives a small cluster the map of a large one, and then keeps changing that as a rebuild would.
//!
//! The real storage nodes answer for the disks that it adds. So stop the keepers first, and write only small objects, which go to
//! the cluster's own groups. `bench/fill/growth.py` uses it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use clap::Parser;
use keelhaul_catalog::Catalog;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, Group, QuotaRule, StorageNode};
use keelhaul_model::object::Quota;
use keelhaul_model::{Epoch, NodeId};
use keelhaul_mux::tls::Dialect;
use keelhaul_node::{Node, Pem, Role, config};
use prost::Message;
use rand::random_range;

const GROUPS_PER_DISK: u32 = 22;
const DISKS_PER_MACHINE: u32 = 12;
const CODED: Scheme = Scheme::Rs6Plus3;

#[derive(Parser)]
struct Args {
    /// A keeper's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Add so many disks, with their groups, and as many tenants' quotas
    #[arg(long, value_name = "N", default_value_t = 0)]
    disks: u32,
    /// Then make so many changes, one a second. Each alters a disk, a quota and some groups
    #[arg(long, value_name = "N", default_value_t = 0)]
    changes: u32,
    /// How many groups a change moves
    #[arg(long, value_name = "N", default_value_t = 30)]
    groups: u32,
    /// Instead, have so many storage nodes read the whole map at once, as after a power cut. `--config` is then a
    /// storage node's
    #[arg(long, value_name = "N")]
    readers: Option<usize>,
}

async fn read_together(config: &Path, readers: usize) -> anyhow::Result<()> {
    let config: keelhaul_storage::Config = config::load(config, &[])?;
    let tls = Pem::load(&config.node)?.client_tls(Dialect::Node(config.node.generation))?;
    let mut all = tokio::task::JoinSet::new();
    for _ in 0..readers {
        let catalog = Catalog::connect(config.catalog.endpoints.clone(), &tls);
        all.spawn(async move { drop(catalog.map().await) });
    }
    all.join_all().await;
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    if let Some(readers) = args.readers {
        return read_together(&args.config, readers).await;
    }
    let keeper: keelhaul_keeper::Config = config::load(&args.config, &[])?;
    let own = keelhaul_node::Config { metrics: None, ..keeper.node };
    let node = Node::start(&own, Role::Keeper).await?;
    let catalog = Catalog::connect(keeper.catalog.endpoints, &node.client_tls());
    let mut map = catalog.refresh_map().await?;
    if args.disks > 0 {
        map = catalog.update_map(grown(Arc::unwrap_or_clone(map), args.disks)).await?;
        println!("{} groups, in {} bytes", map.groups.len(), map.encoded_len());
    }
    for _ in 0..args.changes {
        map = catalog.update_map(changed(Arc::unwrap_or_clone(map), args.groups)).await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

fn grown(mut map: ClusterMap, disks: u32) -> ClusterMap {
    map.groups.iter_mut().for_each(|group| group.for_small_chunks = true);
    let (first, real) = (map.last_storage_id.0 + 1, map.storage_nodes.clone());
    for number in 0..disks {
        let (id, fullness) = (NodeId(first + number), random_range(500..850));
        let domain = format!("machine-{}", number / DISKS_PER_MACHINE);
        let real = real[number as usize % real.len()].clone();
        map.storage_nodes.push(StorageNode { id, domain, fullness, ..real });
        map.keeper.audited_incarnations.insert(id.0, rand::random());
        map.keeper.quorum_incarnations.insert(id.0, rand::random());
        let quota = Some(Quota { space_bytes: Some(5 << 40), objects: None });
        let tenant = format!("customer-{number:027}");
        map.policy.quotas.push(QuotaRule { tenant, bucket: String::new(), quota });
    }
    for number in 0..GROUPS_PER_DISK * disks {
        let scheme = if number % 11 < 4 { Scheme::Copies } else { CODED };
        let (width, start) = (if scheme == CODED { 9 } else { 3 }, random_range(0..disks));
        let members = (0..width).map(|at| NodeId(first + (start + at * disks / width) % disks));
        let (epoch, members, scheme) = (Epoch(1), members.collect(), scheme.into());
        map.groups.push(Group { epoch, members, scheme, ..Group::default() });
    }
    (map.last_storage_id, map.scheme) = (NodeId(first + disks), CODED.into());
    map
}

fn changed(mut map: ClusterMap, groups: u32) -> ClusterMap {
    let disks = map.policy.quotas.len();
    let [node, quota] =
        [map.storage_nodes.len(), disks].map(|count| count - 1 - random_range(0..disks));
    map.storage_nodes[node].fullness = random_range(500..850);
    map.policy.quotas[quota].quota =
        Some(Quota { space_bytes: Some(rand::random()), objects: None });
    for _ in 0..groups {
        let at = map.groups.len() - 1 - random_range(0..GROUPS_PER_DISK as usize * disks);
        let group = &mut map.groups[at];
        (group.epoch, group.leavers) = (group.epoch.next(), group.members[..1].to_vec());
    }
    map
}

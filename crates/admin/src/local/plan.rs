//! The topology of a new cluster on this machine.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::ensure;
use keelhaul_model::ShardId;
use keelhaul_node::{Role, machine};

use super::ports;
use crate::deploy::{Machine, Node, Topology};
use crate::note;

const MACHINE: &str = "local";
const DEFAULT_GATEWAYS: usize = 2;
/// One more than there are copies, so that there is somewhere to repair to.
const DEFAULT_STORAGE: usize = 4;
const DEFAULT_MEMBERS: usize = 3;
const ZONE: &str = "zone-";
const KEEPERS: usize = 2;

/// What was asked for. It matters only when a cluster is first made.
pub enum Shape {
    /// One process a node. A count that is not given keeps its default, or its present value.
    Cluster {
        /// How many gateways.
        gateways: Option<usize>,
        /// How many storage nodes.
        storage: Option<usize>,
        /// How many catalog shards.
        shards: Option<usize>,
        /// How many members each shard has.
        members: Option<usize>,
        /// How many failure domains the storage nodes and the members are dealt out to.
        zones: Option<NonZeroUsize>,
        /// Every gateway is to serve S3 too. This alone can be asked of a cluster that exists.
        gateway_s3: bool,
    },
    /// Every role in one process.
    SingleProcess {
        /// Where its gateway listens; by default, on a free loopback port.
        listen: Option<SocketAddr>,
    },
}

impl Shape {
    pub(super) fn plan(&self, dir: &Path) -> anyhow::Result<Topology> {
        let (gateways, storage, shards, size, keepers) = match *self {
            Self::Cluster { gateways, storage, shards, members, .. } => (
                gateways.unwrap_or(DEFAULT_GATEWAYS),
                storage.unwrap_or(DEFAULT_STORAGE),
                shards.unwrap_or(1),
                members.unwrap_or(DEFAULT_MEMBERS),
                KEEPERS,
            ),
            Self::SingleProcess { .. } => (1, 1, 1, 1, 1),
        };
        let numbered =
            |role, count| (0..count).map(move |n| node(format!("{role}-{n}"), role, None));
        let mut nodes: Vec<_> = numbered(Role::Gateway, gateways)
            .chain(numbered(Role::Storage, storage))
            .chain((0..).map(ShardId).take(shards).flat_map(|shard| members(shard, size)))
            .chain(numbered(Role::Keeper, keepers))
            .collect();
        if let Self::Cluster { zones: Some(zones), .. } = *self {
            for role in [Role::Storage, Role::Catalog] {
                for (n, node) in nodes.iter_mut().filter(|it| it.role == role).enumerate() {
                    node.domain = Some(format!("{ZONE}{}", n % zones));
                }
            }
        }
        let ports = ports::claim(dir, nodes.len())?;
        nodes.iter_mut().zip(ports).for_each(|(node, port)| node.port = port);

        let mut topology =
            Topology { single_process: self.is_single(), nodes, ..Topology::default() };
        topology.machines.insert(MACHINE.into(), this_machine("127.0.0.1".into()));
        for node in topology.nodes.iter_mut().filter(|_| self.is_single()) {
            node.data_dir = match node.role {
                Role::Storage => Some("../../data/chunks".into()),
                Role::Catalog => Some("../../data/catalog".into()),
                Role::Gateway | Role::Keeper | Role::S3 | Role::Mirror => None,
            };
        }
        if let Self::SingleProcess { listen: Some(listen) } = self {
            // The gateway alone faces outward.
            topology.machines.insert("public".into(), this_machine(listen.ip().to_string()));
            topology.nodes[0].machine = "public".into();
            topology.nodes[0].port = listen.port();
        }
        Ok(topology)
    }

    /// Refuses the wrong kind of cluster, and warns of wishes that come too late.
    pub(super) fn check_existing(&self, topology: &Topology) -> anyhow::Result<()> {
        let owner = if topology.single_process { "serve" } else { "cluster up" };
        ensure!(
            topology.single_process == self.is_single(),
            "that folder is for `keelhaul {owner}`"
        );
        let differs = |wish: Option<usize>, fact| wish.is_some_and(|wish| wish != fact);
        let too_late = match *self {
            Self::Cluster { gateways, storage, shards, members, zones, .. } => {
                differs(zones.map(usize::from), zone_sizes(topology).len())
                    || differs(gateways, topology.of(Role::Gateway).count())
                    || differs(storage, topology.of(Role::Storage).count())
                    || differs(shards, topology.shards().len())
                    || differs(members, topology.shards()[&ShardId(0)].len())
            }
            Self::SingleProcess { listen } => listen.is_some_and(|listen| {
                topology.of(Role::Gateway).all(|node| topology.address(node) != listen.to_string())
            }),
        };
        if too_late {
            note!("keelhaul: the cluster exists, and stays as its topology.toml describes it");
        }
        Ok(())
    }

    fn is_single(&self) -> bool {
        matches!(self, Self::SingleProcess { .. })
    }
}

/// How many storage nodes stay in each zone, if the cluster was made with zones.
fn zone_sizes(topology: &Topology) -> BTreeMap<&str, usize> {
    let mut sizes = BTreeMap::new();
    for domain in topology.staying(Role::Storage).map(|node| topology.domain(node)) {
        *sizes.entry(domain).or_default() += 1;
    }
    sizes.retain(|domain, _| domain.starts_with(ZONE));
    sizes
}

/// Puts a new storage node in the zone that has fewest, if there are zones.
pub(super) fn in_smallest_zone(topology: &Topology, node: Node) -> Node {
    let smallest = zone_sizes(topology).into_iter().min_by_key(|(_, size)| *size);
    Node { domain: smallest.map(|(zone, _)| zone.to_owned()).or(node.domain), ..node }
}

/// Has each of the gateways among `nodes` serve S3.
pub(super) fn add_s3_ports(dir: &Path, nodes: &mut [Node]) -> anyhow::Result<()> {
    for node in nodes.iter_mut().filter(|it| it.role == Role::Gateway && it.s3_port.is_none()) {
        node.s3_port = ports::claim_more(dir, 1)?.pop();
    }
    Ok(())
}

pub(super) fn members(shard: ShardId, size: usize) -> impl Iterator<Item = Node> {
    (0..size).map(move |n| node(format!("catalog-{shard}-{n}"), Role::Catalog, Some(shard)))
}

/// Here processes fail one by one, so each is a failure domain.
pub(super) fn node(name: String, role: Role, shard: Option<ShardId>) -> Node {
    let (machine, domain) = (MACHINE.into(), Some(name.clone()));
    Node {
        name,
        role,
        machine,
        port: 0,
        s3_port: None,
        domain,
        shard,
        drain: false,
        class: None,
        data_dir: None,
        settings: None,
    }
}

fn this_machine(host: String) -> Machine {
    Machine { host, domain: None, cores: Some(machine::cores()), memory: Some(machine::memory()) }
}

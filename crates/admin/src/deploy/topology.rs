//! The topology file: which machines there are, and which nodes run on each.

use std::collections::{BTreeMap, HashSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, anyhow, bail, ensure};
use keelhaul_keeper::{Class, check_shard_domains};
use keelhaul_model::units::Size;
use keelhaul_model::{ShardId, address};
use keelhaul_node::Role;
use keelhaul_node::config::Override;
use serde::{Deserialize, Serialize};

pub use super::entries::PORTS_PER_NODE;
use super::typed;

/// The copies of a chunk, in a cluster.
const COPIES: usize = 3;

/// Less than this could hold no node beside its page cache, so it is a slip for a larger unit.
const LEAST_MACHINE_MEMORY: Size = Size::mib(128);

/// The machines of a cluster, and the nodes that run on each.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    /// For `keelhaul serve`: one process, one catalog member and one copy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub single_process: bool,
    /// The operator's word that every storage node and catalog member is on an encrypted disk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub encrypted_disks: bool,
    /// Fields for the config of every node of a role.
    #[serde(default)]
    pub settings: BTreeMap<Role, toml::Table>,
    /// By name.
    #[serde(deserialize_with = "super::ranges::map")]
    pub machines: BTreeMap<String, Machine>,
    /// Every node, of every role.
    #[serde(deserialize_with = "super::entries::list")]
    pub nodes: Vec<Node>,
}

/// One host.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// The address or DNS name by which the others reach it.
    pub host: String,
    /// What it can fail together with, such as its rack. By default, nothing but itself.
    pub domain: Option<String>,
    /// If given, its nodes' threads and budgets are shares of these. If not, each node sizes
    /// itself as though it were alone.
    pub cores: Option<usize>,
    /// What its nodes may use between them.
    pub memory: Option<Size>,
}

/// One server process.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// Unique in the cluster.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// The name of the machine that it runs on.
    pub machine: String,
    /// The first of [`PORTS_PER_NODE`].
    pub port: u16,
    /// Where a gateway serves S3 itself, if it does.
    pub s3_port: Option<u16>,
    /// In place of its machine's.
    pub domain: Option<String>,
    /// Which shard a catalog member belongs to. Shard 0 is the root.
    pub shard: Option<ShardId>,
    /// It is to be left with no work and no data, so that it can be removed. Of catalog members,
    /// only all those of the last shards can be.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drain: bool,
    /// What kind of disk a storage node has. By default, a solid-state one.
    pub class: Option<Class>,
    /// By default, `data` in the node's folder.
    pub data_dir: Option<PathBuf>,
    /// Fields for this node's config, over those of its role.
    pub settings: Option<toml::Table>,
}

/// A field for every node of a role, written `ROLE.FIELD=VALUE`.
#[derive(Clone, Debug)]
pub struct Setting(Role, Override);

impl FromStr for Setting {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (role, field) = text.split_once('.').ok_or("expected ROLE.FIELD=VALUE")?;
        Ok(Self(role.parse()?, field.parse()?))
    }
}

impl Machine {
    /// Where its nodes listen: on loopback if that is the host, and otherwise everywhere, since
    /// the host may be an address that is translated on the way.
    pub fn bind(&self, port: u16) -> SocketAddr {
        let address = match self.host.parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => address,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(address, port)
    }

    /// Where others dial.
    pub fn address(&self, port: u16) -> String {
        match self.host.parse() {
            Ok(address) => SocketAddr::new(address, port).to_string(),
            Err(_) => format!("{}:{port}", self.host),
        }
    }

    /// Its address, if that is known without asking DNS.
    fn ip(&self) -> Option<IpAddr> {
        let own = (self.host == "localhost").then_some(Ipv4Addr::LOCALHOST.into());
        self.host.parse().ok().or(own)
    }

    /// The same for all the ways to write its host.
    pub(super) fn plain_host(&self) -> String {
        let name = || self.host.trim_end_matches('.').to_lowercase();
        self.ip().map_or_else(name, |ip| ip.to_canonical().to_string())
    }

    fn check(&self) -> anyhow::Result<()> {
        address::host(&self.host)?;
        ensure!(self.cores != Some(0), "`cores` is 0");
        if let Some(memory) = self.memory.filter(|it| *it < LEAST_MACHINE_MEMORY) {
            bail!("`memory` is {memory}, and must be at least {LEAST_MACHINE_MEMORY}");
        }
        Ok(())
    }
}

impl Node {
    /// Where it answers HTTP requests for its metrics and health.
    pub fn metrics_port(&self) -> u16 {
        self.port + 1
    }

    /// Whether its metrics can name tenants and buckets, so that it needs the token for those.
    pub(super) fn names_tenants(&self) -> bool {
        matches!(self.role, Role::Gateway | Role::Keeper)
    }

    /// Relative to the node's folder.
    pub fn data_dir(&self) -> PathBuf {
        self.data_dir.clone().unwrap_or_else(|| "data".into())
    }
}

impl Topology {
    /// Overrides one field of the config of every node that has the setting's role.
    pub fn set(&mut self, Setting(role, field): &Setting) -> anyhow::Result<()> {
        field.apply(self.settings.entry(*role).or_default()).map_err(|reason| anyhow!(reason))
    }

    /// The nodes that have `role`.
    pub fn of(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// The nodes of `role` that are not being drained.
    pub fn staying(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.of(role).filter(|node| !node.drain)
    }

    /// The members of each shard, the root first.
    pub fn shards(&self) -> BTreeMap<ShardId, Vec<&Node>> {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for member in self.of(Role::Catalog) {
            shards.entry(member.shard.unwrap_or(ShardId(0))).or_default().push(member);
        }
        shards
    }

    /// The names of each two members of a shard of five that have a failure domain to themselves.
    pub(super) fn pairs(&self, shard: ShardId) -> Vec<Vec<&str>> {
        let mut domains = BTreeMap::<_, Vec<_>>::new();
        for member in self.shards().remove(&shard).filter(|it| it.len() == 5).unwrap_or_default() {
            domains.entry(self.domain(member)).or_default().push(&*member.name);
        }
        domains.into_values().filter(|names| names.len() == 2).collect()
    }

    /// The shards of three members, if there are machines enough for five.
    pub fn shards_that_could_grow(&self) -> Vec<ShardId> {
        let hosts = HashSet::<_>::from_iter(self.machines.values().map(Machine::plain_host));
        let shards = self.shards().into_iter().filter(|(_, it)| it.len() == 3 && !it[0].drain);
        shards.filter(|_| hosts.len() >= 5).map(|(shard, _)| shard).collect()
    }

    /// How many copies are kept of a chunk that is not coded.
    pub fn copies(&self) -> usize {
        if self.single_process { 1 } else { COPIES }
    }

    /// Panics unless the topology has passed its [`check`](Self::check).
    pub fn machine(&self, node: &Node) -> &Machine {
        &self.machines[&node.machine]
    }

    /// Where other nodes reach `node`.
    pub fn address(&self, node: &Node) -> String {
        self.machine(node).address(node.port)
    }

    /// Where `node` answers HTTP requests for its metrics and health.
    pub fn metrics_address(&self, node: &Node) -> String {
        self.machine(node).address(node.metrics_port())
    }

    /// The nodes that serve S3, each with its URL.
    pub fn s3_endpoints(&self) -> impl Iterator<Item = (&Node, String)> {
        self.nodes.iter().filter_map(|node| {
            let port = node.s3_port.or((node.role == Role::S3).then_some(node.port))?;
            let mut settings = node.settings.iter().chain(self.settings.get(&node.role));
            let has_tls = settings.any(|it| {
                it.get("s3").and_then(toml::Value::as_table).unwrap_or(it).contains_key("tls_key")
            });
            let scheme = if has_tls { "https" } else { "http" };
            Some((node, format!("{scheme}://{}", self.machine(node).address(port))))
        })
    }

    /// The failure domain that `node` is in.
    pub fn domain<'a>(&'a self, node: &'a Node) -> &'a str {
        node.domain.as_ref().or(self.machine(node).domain.as_ref()).unwrap_or(&node.machine)
    }

    /// Checks that this is a cluster which can keep its promises.
    pub fn check(&self) -> anyhow::Result<()> {
        self.check_nodes()?;
        self.check_reach()?;
        self.check_domain_names()?;
        for role in [Role::Gateway, Role::Keeper] {
            ensure!(self.staying(role).next().is_some(), "a cluster needs a {role}");
        }
        let (domains, copies) = (self.count_domains(self.staying(Role::Storage)), self.copies());
        ensure!(
            domains >= copies,
            "{copies} copies need storage nodes in {copies} failure domains, not {domains}; \
             for one copy, use `keelhaul serve`"
        );
        let shards = self.shards();
        ensure!(!shards.is_empty(), "a cluster needs a catalog shard");
        let last_staying = self.staying(Role::Catalog).filter_map(|member| member.shard).max();
        for (expected, (shard, members)) in (0..).zip(shards) {
            ensure!(
                shard > last_staying.unwrap_or(ShardId(0))
                    || members.iter().all(|member| !member.drain),
                "shard {shard} cannot be drained: only the last ones can, whole, and not the root"
            );
            ensure!(shard.0 == expected, "there is a shard {shard}, but no shard {expected}");
            let size = members.len();
            let is_allowed = if self.single_process { size == 1 } else { matches!(size, 3 | 5) };
            ensure!(is_allowed, "shard {shard} needs 3 or 5 members");
            let of_members = members.iter().map(|member| self.domain(member));
            check_shard_domains(shard, of_members, domains).map_err(anyhow::Error::msg)?;
        }
        Ok(())
    }

    pub(crate) fn check_nodes(&self) -> anyhow::Result<()> {
        for (name, machine) in &self.machines {
            machine.check().with_context(|| format!("machine {name}"))?;
        }
        let mut names = HashSet::new();
        let mut ports = BTreeMap::new();
        let mut folders = BTreeMap::new();
        for Node { name, role, machine, port, s3_port, shard, class, data_dir, .. } in &self.nodes {
            keelhaul_node::pki::check_name(name)?;
            ensure!(names.insert(name), "two nodes are called {name}");
            ensure!(self.machines.contains_key(machine), "{name}: there is no machine {machine:?}");
            ensure!(shard.is_none() || *role == Role::Catalog, "{name}: a {role} has no shard");
            ensure!(class.is_none() || *role == Role::Storage, "{name}: a {role} has no class");
            ensure!((1..=u16::MAX - PORTS_PER_NODE).contains(port), "{name}: bad port {port}");
            ensure!(s3_port.is_none() || *role == Role::Gateway, "{name}: a {role} has no s3_port");
            ensure!(*s3_port != Some(0), "{name}: bad s3_port 0");
            data_dir.as_deref().map_or(Ok(()), typed::check_folder).context(name.clone())?;
            // A relative one is inside the node's own folder.
            if let Some(folder) = data_dir.as_ref().filter(|it| it.is_absolute())
                && let Some(other) = folders.insert((machine, folder), name)
            {
                bail!("{other} and {name} both keep their data in {}", folder.display());
            }
            let host = self.machines[machine].plain_host();
            for port in (*port..port + PORTS_PER_NODE).chain(*s3_port) {
                if let Some(other) = ports.insert((host.clone(), port), name) {
                    bail!(
                        "{other} and {name} both use port {port} of {host}; each takes {PORTS_PER_NODE}"
                    );
                }
            }
        }
        Ok(())
    }

    /// Every machine takes a loopback address, or 0.0.0.0, for itself.
    fn check_reach(&self) -> anyhow::Result<()> {
        // No node dials a front, and one process has no other machine.
        let dialled = self.nodes.iter().filter(|it| !it.role.is_client() && !self.single_process);
        let (inward, outward): (Vec<_>, Vec<_>) = dialled
            .filter_map(|node| Some((&node.machine, self.machine(node).ip()?)))
            .partition(|(_, ip)| ip.is_loopback() || ip.is_unspecified());
        if let (Some((name, ip)), Some((other, _))) = (inward.first(), outward.first()) {
            bail!("machine {name}: machine {other} cannot reach it at {ip}");
        }
        Ok(())
    }

    /// One rack under two spellings would be given two copies of a chunk.
    fn check_domain_names(&self) -> anyhow::Result<()> {
        let mut spellings = BTreeMap::new();
        for node in &self.nodes {
            let (name, domain) = (&node.name, self.domain(node));
            let plain = typed::skeleton(domain);
            ensure!(!plain.is_empty(), "{name}: its domain is empty");
            let (first, spelling) = *spellings.entry(plain).or_insert((name, domain));
            ensure!(
                spelling == domain,
                "{first} is in the domain {spelling:?}, and {name} in {domain:?}: spell them \
                 alike if they are one, and further apart if they are two"
            );
        }
        Ok(())
    }

    fn count_domains<'a>(&'a self, nodes: impl Iterator<Item = &'a Node>) -> usize {
        nodes.map(|node| self.domain(node)).collect::<HashSet<_>>().len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../../deploy/topology.toml");

    fn problem(edit: impl FnOnce(&mut Topology)) -> String {
        let mut topology: Topology = toml::from_str(EXAMPLE).unwrap();
        topology.check().unwrap();
        edit(&mut topology);
        topology.check().unwrap_err().to_string()
    }

    fn node<'a>(topology: &'a mut Topology, name: &str) -> &'a mut Node {
        topology.nodes.iter_mut().find(|node| node.name == name).unwrap()
    }

    #[test]
    fn no_domain_has_two_copies_or_a_majority_of_a_shard() {
        let one_rack =
            problem(|t| t.machines.values_mut().for_each(|m| m.domain = Some("r".into())));
        assert!(one_rack.contains("3 failure domains, not 1"), "{one_rack}");
        let shared = problem(|t| {
            for member in ["catalog-0-1", "catalog-0-2"] {
                node(t, member).domain = Some("one".into());
            }
        });
        assert!(shared.contains("shard 0 would lose its majority"), "{shared}");
    }

    #[test]
    fn five_members_fit_in_three_zones_and_are_told_who_shares_theirs() {
        let (mut topology, dir) =
            (toml::from_str::<Topology>(EXAMPLE).unwrap(), tempfile::tempdir().unwrap());
        for (machine, zone) in [("four", "one"), ("five", "two")] {
            topology.machines.get_mut(machine).unwrap().domain = Some(zone.into());
        }
        crate::deploy::generate(&topology, dir.path(), crate::deploy::Shards::Kept).unwrap();
        let path = crate::deploy::config_path(dir.path(), "catalog-0-2");
        let config: keelhaul_shard::Config = keelhaul_node::config::load(&path, &[]).unwrap();
        assert_eq!(config.pairs, [["catalog-0-0", "catalog-0-3"], ["catalog-0-1", "catalog-0-4"]]);

        assert_eq!(topology.shards_that_could_grow(), []);
        topology.nodes.retain(|node| !["catalog-0-3", "catalog-0-4"].contains(&&*node.name));
        assert_eq!(topology.shards_that_could_grow(), [ShardId(0)]);
    }

    #[test]
    fn a_shard_of_four_is_refused() {
        let four = problem(|t| t.nodes.retain(|node| node.name != "catalog-0-4"));
        assert!(four.contains("shard 0 needs 3 or 5 members"), "{four}");
    }

    #[test]
    fn what_the_cluster_cannot_do_without_is_not_drained() {
        let storage = problem(|t| node(t, "storage-1").drain = true);
        assert!(storage.contains("3 failure domains, not 2"), "{storage}");
        let root = problem(|t| t.nodes.iter_mut().for_each(|n| n.drain = n.role == Role::Catalog));
        assert!(root.contains("shard 0 cannot be drained"), "{root}");
    }

    #[test]
    fn two_nodes_of_one_machine_cannot_share_a_data_folder() {
        let shared =
            problem(|t| t.nodes.iter_mut().for_each(|n| n.data_dir = Some("/disk".into())));
        assert!(shared.contains("both keep their data in /disk"), "{shared}");
    }

    #[test]
    fn a_slip_is_refused_with_its_place_and_nothing_is_written() {
        let two = r#"host = "10.0.0.2""#;
        for (right, wrong, complaint) in [
            ("10.0.0.1", "10.0.0.1:7400", "machine one: \"10.0.0.1:7400\" is not a host"),
            ("10.0.0.1", "http://10.0.0.1", "URL"),
            ("10.0.0.1", "10.0.0.01", "leading zeros"),
            ("10.0.0.1", "localhost", "machine one: machine two cannot reach it"),
            ("10.0.0.1", "0.0.0.0", "machine one: machine two cannot reach it"),
            ("10.0.0.2", "10.0.0.1", "gateway-0 and gateway-1 both use port 7400 of 10.0.0.1"),
            ("\"16GiB\"", "16", "it needs a unit, in `memory`"),
            ("16GiB", "16MiB", "machine five: `memory` is 16MiB"),
            ("cores = 4", "cores = 0", "machine five: `cores` is 0"),
            (two, &format!("{two}, domain = 'One'"), "gateway-1 in \"One\""),
            (two, &format!("{two}, domain = 'one '"), "gateway-1 in \"one \""),
            (two, &format!("{two}, domain = 'o\u{200b}ne\u{a0}'"), "spell them alike"),
            (two, &format!("{two}, domain = ''"), "gateway-1: its domain is empty"),
            ("gateway]\nnode.memory = \"2G", "storage]\nnode.memory = \"2M", "for storage-0"),
            ("10m", "10M", "minutes or months"),
        ] {
            let dir = tempfile::tempdir().unwrap();
            let generate = || {
                let topology = toml::from_str(&EXAMPLE.replace(right, wrong))?;
                crate::deploy::generate(&topology, dir.path(), crate::deploy::Shards::Kept)
            };
            let error = format!("{:#}", generate().expect_err(wrong));
            assert!(error.contains(complaint), "{wrong}: {error}");
            assert_eq!(dir.path().read_dir().unwrap().count(), 0);
        }
    }

    #[test]
    fn overlapping_ports_are_refused() {
        let overlap = problem(|t| node(t, "storage-0").port = 7401);
        assert!(overlap.contains("gateway-0 and storage-0"), "{overlap}");
        let for_s3 = problem(|t| node(t, "gateway-0").s3_port = Some(7411));
        assert!(for_s3.contains("gateway-0 and storage-0 both use port 7411"), "{for_s3}");
    }
}

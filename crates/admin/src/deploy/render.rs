//! One node's config file, as it follows from the topology.

use std::path::Path;

use anyhow::{Context, ensure};
use keelhaul_keeper::{Roster, Storage};
use keelhaul_model::ShardId;
use keelhaul_model::units::Size;
use keelhaul_node::machine::{PROGRAM_MEMORY, least_memory};
use keelhaul_node::{CatalogConfig, Config, ConfigPath, Role, config};
use keelhaul_shard::MemberConfig;
use toml::{Table, Value};

use super::{METRICS_TOKEN, Node, Topology};
use crate::note;

const HEADER: &str = "# Generated from the cluster's topology file. Make changes there.\n\n";

/// The whole farm fits in a gateway of 4 GiB. It keeps 8 threads all but full, and 16 halve its waits.
const MEMORY_PER_GATEWAY_THREAD: Size = Size::mib(256);

/// A repair dials thousands of disks at once, and the keeper must renew its lead meanwhile.
const DISKS_PER_KEEPER_THREAD: usize = 2500;

/// A smaller `node.memory` is a slip, such as megabytes for gigabytes.
const LEAST_MEANT_MEMORY: Size = Size::mib(8);

/// The text of `node`'s config file, which its server is known to accept. `life` is the cluster's id
/// and its generation.
pub(super) fn config(
    topology: &Topology,
    life: (&str, u64),
    roster: &Roster,
    node: &Node,
) -> anyhow::Result<String> {
    let mut table = match node.role {
        Role::S3 => front_defaults(topology, node),
        Role::Mirror => mirror_defaults(topology, node),
        _ => defaults(topology, life, roster, node)?,
    };
    for settings in [topology.settings.get(&node.role), node.settings.as_ref()] {
        merge(&mut table, settings.cloned().unwrap_or_default());
    }
    raise_memory(topology, node, &mut table);
    let text = HEADER.to_owned() + &toml::to_string(&table)?;
    check(node, &text).with_context(|| format!("bad settings for {}", node.name))?;
    Ok(text)
}

/// Raises a `node.memory`, or a front's `memory`, that would do for a budget, but cannot pay for the program too.
fn raise_memory(topology: &Topology, node: &Node, config: &mut Table) {
    let (least, field) = if let Ok(front) = config.clone().try_into::<keelhaul_s3::ConfigFile>() {
        (front.least_memory(), config.get_mut("memory"))
    } else {
        let front = config.clone().try_into::<keelhaul_s3::Host>().ok().and_then(|it| it.s3);
        let least = front.map_or(least_memory(node.role), |it| it.least_node_memory());
        (least, config.get_mut("node").and_then(|it| it.get_mut("memory")))
    };
    if let Some(field) = field
        && let Ok(memory) = field.clone().try_into::<Size>()
        && (LEAST_MEANT_MEMORY..least).contains(&memory)
    {
        if node.role == Role::S3 || chosen_memory(topology, node).is_some() {
            note!("warning: {} gets {least}, since {memory} cannot pay for its program", node.name);
        }
        *field = format!("{}B", least.0).into();
    }
}

/// What `node` would refuse at its start, as far as its config alone shows.
fn check(node: &Node, text: &str) -> anyhow::Result<()> {
    let name = Path::new(&node.name);
    match node.role {
        Role::Gateway => {
            let mut config: keelhaul_gateway::Config = config::parse(text, name, &[])?;
            config.check().map_err(anyhow::Error::msg)?;
            ensure!(config.s3.is_none() || node.s3_port.is_some(), "`s3` needs an `s3_port`");
            let keelhaul_s3::Host { s3 } = config::parse(text, name, &[])?;
            s3.map_or(Ok(()), |it| it.check(&config.node))?;
            config.node.pay_for_program(node.role)?;
        }
        Role::Storage => {
            let mut config: keelhaul_storage::Config = config::parse(text, name, &[])?;
            config.node.pay_for_program(node.role)?;
        }
        Role::Keeper => {
            let mut config: keelhaul_keeper::Config = config::parse(text, name, &[])?;
            config.node.pay_for_program(node.role)?;
            config.check().map_err(anyhow::Error::msg)?;
        }
        Role::Catalog => {
            let mut config: keelhaul_shard::Config = config::parse(text, name, &[])?;
            config.node.pay_for_program(node.role)?;
            config.check()?;
        }
        Role::S3 => config::parse::<keelhaul_s3::ConfigFile>(text, name, &[])?.check()?,
        Role::Mirror => {
            let config: keelhaul_mirror::ConfigFile = config::parse(text, name, &[])?;
            let names_other = *config.source_config != *config.dest_config;
            anyhow::ensure!(
                names_other,
                "name the other cluster in `source_config` or `dest_config`"
            );
        }
    }
    Ok(())
}

/// The text of `config` in another generation. A front has none.
pub(super) fn with_generation(mut config: Table, generation: u64) -> anyhow::Result<String> {
    if let Some(Value::Table(node)) = config.get_mut("node") {
        node.insert("generation".into(), Value::try_from(generation)?);
    }
    Ok(HEADER.to_owned() + &toml::to_string(&config)?)
}

/// The fields that follow from the topology, before any settings.
fn defaults(
    topology: &Topology,
    (cluster_id, generation): (&str, u64),
    roster: &Roster,
    node: &Node,
) -> anyhow::Result<Table> {
    let machine = topology.machine(node);
    let common = Config {
        name: node.name.clone(),
        cluster_id: cluster_id.to_owned(),
        generation,
        listen: machine.bind(node.port),
        metrics: Some(machine.bind(node.metrics_port())),
        metrics_token_file: node.names_tenants().then(|| ConfigPath(METRICS_TOKEN.into())),
        ca: ConfigPath("ca.pem".into()),
        certificate: ConfigPath("node.pem".into()),
        key: ConfigPath("node.key".into()),
        memory: memory_share(topology, node),
        threads: thread_share(topology, node),
        tls_records: Default::default(),
        pace_bulk: true,
        skip_levels: false,
    };
    let mut fields = vec![("node", Value::try_from(common)?)];
    if node.role != Role::Catalog {
        let endpoints = roster.shards.first().cloned().unwrap_or_default();
        fields.push(("catalog", Value::try_from(CatalogConfig { endpoints })?));
    }
    if let Some(listen) = node.s3_port.map(|port| machine.bind(port).to_string()) {
        let front = toml::toml! { listen = listen token_file = "token" keys = "keys.toml" };
        fields.push(("s3", front.into()));
    }
    if node.role == Role::Gateway && topology.encrypted_disks {
        fields.push(("encrypted_disks", true.into()));
    }
    let data_dir = ("data_dir", Value::try_from(node.data_dir())?);
    match node.role {
        Role::Gateway => fields.push(("token_keys", vec!["token.pub"].into())),
        Role::Keeper => fields.push(("roster", Value::try_from(roster)?)),
        Role::Storage => fields.push(data_dir),
        Role::S3 | Role::Mirror => {}
        Role::Catalog => {
            let shard = node.shard.unwrap_or(ShardId(0));
            let member =
                |it: &&Node| MemberConfig { name: it.name.clone(), address: topology.address(it) };
            let members: Vec<_> = topology.shards()[&shard].iter().map(member).collect();
            fields.extend([
                data_dir,
                ("shard", shard.0.into()),
                ("members", Value::try_from(members)?),
            ]);
            let pairs = topology.pairs(shard);
            if !pairs.is_empty() {
                fields.push(("pairs", Value::try_from(pairs)?));
            }
        }
    }
    Ok(fields.into_iter().map(|(field, value)| (field.to_owned(), value)).collect())
}

/// A front has no `[node]` table, since it has no certificate and never reads the cluster map.
fn front_defaults(topology: &Topology, node: &Node) -> Table {
    let bind = |port| topology.machine(node).bind(port).to_string();
    let (name, listen, metrics) = (node.name.clone(), bind(node.port), bind(node.metrics_port()));
    let mut table = toml::toml! {
        name = name
        listen = listen
        metrics = metrics
        client = "client.toml"
        keys = "keys.toml"
    };
    table.extend(thread_share(topology, node).map(|it| ("threads".into(), (it as i64).into())));
    table
}

/// Both ends of a mirror are in this cluster, until its settings name another for one of them.
fn mirror_defaults(topology: &Topology, node: &Node) -> Table {
    let (name, metrics) =
        (node.name.clone(), topology.machine(node).bind(node.metrics_port()).to_string());
    let mut table = toml::toml! {
        name = name
        metrics = metrics
        source_config = "client.toml"
        dest_config = "client.toml"
    };
    table.extend(thread_share(topology, node).map(|it| ("threads".into(), (it as i64).into())));
    table
}

/// The roster that follows `last`. Its revision rises only if it differs.
pub(super) fn roster(topology: &Topology, last: Option<&Roster>) -> Roster {
    let addresses =
        |role| topology.staying(role).map(|n| (n.name.clone(), topology.address(n))).collect();
    let monitors = |role| {
        topology.staying(role).map(|n| (n.name.clone(), topology.metrics_address(n))).collect()
    };
    let storage = topology.of(Role::Storage).map(|node| {
        let domain = topology.domain(node).to_owned();
        (
            node.name.clone(),
            Storage {
                address: topology.address(node),
                domain,
                drain: node.drain,
                class: node.class.unwrap_or_default(),
            },
        )
    });
    let mut roster = Roster {
        revision: last.map_or(0, |last| last.revision),
        copies: topology.copies(),
        shards: shard_endpoints(topology),
        catalog_domains: (topology.staying(Role::Catalog))
            .map(|member| (topology.address(member), topology.domain(member).to_owned()))
            .collect(),
        catalog_names: (topology.staying(Role::Catalog))
            .map(|member| (topology.address(member), member.name.clone()))
            .collect(),
        gateways: addresses(Role::Gateway),
        keepers: addresses(Role::Keeper),
        fronts: monitors(Role::S3),
        mirrors: monitors(Role::Mirror),
        storage: storage.collect(),
    };
    roster.revision += u64::from(Some(&roster) != last);
    roster
}

/// Every node's metrics, in the form of Prometheus's `file_sd_configs`.
pub(super) fn scrape_targets(topology: &Topology) -> serde_json::Value {
    let target = |node: &Node| {
        let address = topology.metrics_address(node);
        serde_json::json!({"targets": [address], "labels": {"node": node.name, "role": node.role}})
    };
    topology.nodes.iter().map(target).collect()
}

fn shard_endpoints(topology: &Topology) -> Vec<Vec<String>> {
    let endpoints = |members: Vec<_>| members.into_iter().map(|m| topology.address(m)).collect();
    topology.shards().into_values().filter(|members| !members[0].drain).map(endpoints).collect()
}

/// Gateways and storage nodes split half of their machine's memory, each up to what it can put to
/// use. The other half is for the page cache and catalog members.
fn memory_share(topology: &Topology, node: &Node) -> Option<Size> {
    let sharers =
        neighbours(topology, node, Role::Gateway) + neighbours(topology, node, Role::Storage);
    let share = Size::mib((topology.machine(node).memory?.0 / 2 / sharers.max(1) as u64) >> 20);
    let useful = match node.role {
        // Its front takes half.
        Role::Gateway if node.s3_port.is_some() => Size::gib(2),
        Role::Gateway => Size::gib(1),
        // Its index has up to half of its budget, so more lets it hold more chunks.
        Role::Storage => share.max(Size::mib(32)),
        Role::Catalog => Size::mib(512),
        _ => Size::mib(256),
    };
    let share = share.clamp(Size::mib(32), useful);
    // A keeper keeps two links to every storage node, and every node keeps one to a catalog member.
    // Links may have only a part of a budget, so each peer counts as four.
    let peers = match node.role {
        Role::Keeper => topology.of(Role::Storage).count(),
        Role::Catalog => topology.nodes.len(),
        _ => 0,
    };
    let share = share.0.max(4 * keelhaul_mux::CONNECTION_BYTES * peers as u64);
    let memory = Size(share + PROGRAM_MEMORY.0);
    Some(if node.role == Role::Gateway { memory.min(useful) } else { memory })
}

/// The nodes of one role split their machine's cores. Roles overlap, since they are seldom all
/// busy at once. Past the caps, more threads mostly wake one another.
fn thread_share(topology: &Topology, node: &Node) -> Option<usize> {
    let cores = topology.machine(node).cores?;
    let cap = match node.role {
        // One that was given more memory is meant for more streams, and they need more cores.
        Role::Gateway => chosen_memory(topology, node)
            .map_or(8, |memory| (memory.0 / MEMORY_PER_GATEWAY_THREAD.0).max(8) as usize),
        Role::S3 => 8,
        Role::Storage | Role::Catalog | Role::Mirror => 4,
        // Its jobs take one, and the others run its links.
        Role::Keeper => (2 + topology.of(Role::Storage).count() / DISKS_PER_KEEPER_THREAD).min(8),
    };
    Some((cores / neighbours(topology, node, node.role)).clamp(2, cap).min(cores))
}

/// The budget that the operator has set for `node`, if any.
fn chosen_memory(topology: &Topology, node: &Node) -> Option<Size> {
    let mut settings = node.settings.iter().chain(topology.settings.get(&node.role));
    settings.find_map(|it| it.get("node")?.get("memory"))?.clone().try_into().ok()
}

/// How many nodes of `role` are on `node`'s machine.
fn neighbours(topology: &Topology, node: &Node, role: Role) -> usize {
    topology.of(role).filter(|other| other.machine == node.machine).count()
}

fn merge(table: &mut Table, over: Table) {
    for (field, value) in over {
        match (table.get_mut(&field), value) {
            (Some(Value::Table(inner)), Value::Table(over)) => merge(inner, over),
            (_, value) => drop(table.insert(field, value)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_catalog_member_has_memory_for_a_link_from_each_of_thousands_of_nodes() {
        let example = include_str!("../../../../deploy/topology.toml");
        let mut topology: Topology = toml::from_str(example).unwrap();
        let storage = topology.of(Role::Storage).next().unwrap().clone();
        topology.nodes.extend(std::iter::repeat_n(storage, 2000));
        let member = topology.of(Role::Catalog).next().unwrap();
        let memory = memory_share(&topology, member).unwrap();
        assert!(memory.0 / 2 > 2000 * keelhaul_mux::CONNECTION_BYTES, "{memory}");
    }

    fn config_with(role: Role, settings: &str) -> anyhow::Result<Table> {
        let example = include_str!("../../../../deploy/topology.toml");
        let topology: Topology = toml::from_str(example).unwrap();
        let node = topology.of(role).next().unwrap().clone();
        let node = Node { settings: Some(settings.parse()?), s3_port: None, ..node };
        Ok(config(&topology, ("c", 0), &roster(&topology, None), &node)?.parse()?)
    }

    #[test]
    fn p5_l_a_memory_that_cannot_pay_for_the_program_is_raised_and_more_never_gives_less() {
        for role in [Role::Gateway, Role::Storage, Role::Keeper] {
            let given = [32, 63, 64, 80, 81].map(|mib| {
                let config = config_with(role, &format!("node.memory = '{mib}MiB'")).unwrap();
                config["node"]["memory"].clone().try_into::<Size>().unwrap()
            });
            assert_eq!(given, [80, 80, 80, 80, 81].map(Size::mib), "{role}");
        }
    }

    #[test]
    fn a_setting_that_would_not_be_taken_as_it_was_meant_is_refused() {
        assert!(config_with(Role::Keeper, "forget_keys_after = '24h'").is_ok());
        for (role, setting, complaint) in [
            (Role::Keeper, "forget_keys_after = '0'", "keep them for good"),
            (Role::Keeper, "forget_keys_after = '23h'", "keep them for good"),
            (Role::Storage, "data_dir = '~/disk'", "only a shell"),
        ] {
            let error = format!("{:#}", config_with(role, setting).unwrap_err());
            assert!(error.contains(complaint), "{error}");
        }
    }

    #[test]
    fn a_gateway_that_is_given_more_memory_gets_more_of_its_machines_cores() {
        let example = include_str!("../../../../deploy/topology.toml");
        let mut topology: Topology = toml::from_str(example).unwrap();
        topology.machines.values_mut().for_each(|machine| machine.cores = Some(24));
        let mut gateway = topology.of(Role::Gateway).next().unwrap().clone();
        for (memory, threads) in [("256MiB", 8), ("1GiB", 8), ("4GiB", 16), ("64GiB", 24)] {
            gateway.settings = Some(format!("node.memory = '{memory}'").parse().unwrap());
            assert_eq!(thread_share(&topology, &gateway), Some(threads));
        }
    }
}

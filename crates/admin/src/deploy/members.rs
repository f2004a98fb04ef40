//! Chooses the catalog of a new cluster whose topology lists none.
//!
//! The choice is written into the topology file. Were it made anew at each run, a machine that was added
//! later could change it.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;

use anyhow::{Context, bail};
use keelhaul_node::{Role, config, files};
use toml_edit::{DocumentMut, InlineTable, Item};

use super::Topology;
use super::topology::PORTS_PER_NODE;

const FIRST_PORT: u16 = 7420;

/// Gives the topology in `file` a shard, unless it has one. Says on which machines it has put members.
pub fn add_members(file: &Path) -> anyhow::Result<Vec<String>> {
    let topology: Topology = config::load(file, &[])?;
    if topology.of(Role::Catalog).next().is_some() || topology.single_process {
        return Ok(Vec::new());
    }
    topology.check_nodes()?;
    let (machines, mut document) = (choose(&topology), files::read(file)?.parse::<DocumentMut>()?);
    for (number, machine) in machines.iter().enumerate() {
        let mut member = InlineTable::new();
        member.insert("name", format!("catalog-0-{number}").into());
        member.insert("role", "catalog".into());
        member.insert("shard", 0.into());
        member.insert("machine", machine.into());
        member.insert("port", i64::from(free_port(&topology, machine)?).into());
        match &mut document["nodes"] {
            Item::ArrayOfTables(nodes) => nodes.push(member.into_table()),
            Item::Value(toml_edit::Value::Array(nodes)) => {
                nodes.push_formatted(toml_edit::Value::from(member).decorated("\n    ", ""));
            }
            _ => bail!("`nodes` is no list"),
        }
    }
    let text = document.to_string();
    let checked = config::parse::<Topology>(&text, file, &[])?.check();
    checked.context("the topology lists no catalog members, and none could be chosen")?;
    files::write(file, &text)?;
    Ok(machines)
}

/// Five machines if no domain then has most of them, and otherwise three. Those with storage nodes come first,
/// since they have disks.
fn choose(topology: &Topology) -> Vec<String> {
    let with_disks = HashSet::<_>::from_iter(topology.of(Role::Storage).map(|it| &it.machine));
    let mut machines = Vec::from_iter(&topology.machines);
    machines.sort_by_key(|(name, _)| !with_disks.contains(name));
    let (mut hosts, mut counts) = (HashSet::new(), BTreeMap::<_, usize>::new());
    let mut ranked = Vec::new();
    for (name, machine) in machines.into_iter().filter(|it| hosts.insert(it.1.plain_host())) {
        let count = counts.entry(machine.domain.as_ref().unwrap_or(name)).or_default();
        *count += 1;
        ranked.extend((*count <= 2).then(|| (*count, name.clone())));
    }
    ranked.sort_by_key(|(count, _)| *count);
    ranked.truncate(if ranked.len() >= 5 { 5 } else { 3 });
    ranked.into_iter().map(|(_, name)| name).collect()
}

fn free_port(topology: &Topology, machine: &str) -> anyhow::Result<u16> {
    let host = topology.machines[machine].plain_host();
    let neighbours = topology.nodes.iter().filter(|it| topology.machine(it).plain_host() == host);
    let taken = neighbours.flat_map(|it| (it.port..it.port + PORTS_PER_NODE).chain(it.s3_port));
    let taken = HashSet::<_>::from_iter(taken);
    let is_free = |port: &u16| (*port..port + PORTS_PER_NODE).all(|it| !taken.contains(&it));
    (FIRST_PORT..u16::MAX - PORTS_PER_NODE).find(is_free).context("no port is free")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is the domain of a machine. Gives those of the members.
    fn members_in(domains: &str) -> anyhow::Result<String> {
        let mut text = r#"# A comment.
            nodes = [
                { name = "g", role = "gateway", machine = "m0", port = 7400 },
                { name = "k", role = "keeper", machine = "m0", port = 7402 },
                { name = "s{0..LAST}", role = "storage", machine = "m{0..LAST}", port = 7421 },
            ]
            [machines]
            "#
        .replace("LAST", &(domains.len() - 1).to_string());
        for (n, domain) in domains.chars().enumerate() {
            text += &format!("m{n} = {{ host = '10.0.0.{}', domain = '{domain}' }}\n", n + 1);
        }
        let folder = tempfile::tempdir()?;
        let file = folder.path().join("topology.toml");
        files::write(&file, &text)?;
        add_members(&file).inspect_err(|_| assert_eq!(files::read(&file).unwrap(), text))?;
        assert!(add_members(&file)?.is_empty() && files::read(&file)?.starts_with("# A comment."));
        let topology: Topology = config::load(&file, &[])?;
        Ok(topology.of(Role::Catalog).map(|it| topology.domain(it)).collect())
    }

    #[test]
    fn a_new_cluster_gets_five_members_wherever_they_fit() {
        for (machines, members) in
            [("abcd", "abc"), ("abcdef", "abcde"), ("aaabbbccc", "abcab"), ("aaaabc", "abc")]
        {
            assert_eq!(members_in(machines).unwrap(), members);
        }
        assert!(members_in("ab").is_err());
    }
}

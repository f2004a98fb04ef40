//! The nodes that each entry of a topology's `nodes` stands for.
//!
//! Its [ranges] repeat an entry for many machines. Its `disks` then repeat each of those for every
//! disk of the machine, and `except` leaves single nodes out again.

use std::path::Path;

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use toml::{Table, Value};

use super::ranges;

/// A node serves on its port, and shows its metrics on the next.
pub const PORTS_PER_NODE: u16 = 2;

/// Far more than a machine has.
const MAX_DISKS: usize = 1000;

/// Reads the list of nodes.
pub(super) fn list<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    let mut all = Vec::new();
    for entry in Vec::<Table>::deserialize(from)? {
        let name = name_of(&entry).to_owned();
        let named = |reason| Error::custom(ranges::complaint(&name, reason));
        for node in expand(entry).map_err(named)? {
            all.push(node.try_into().map_err(|error| named(error.to_string()))?);
        }
    }
    Ok(all)
}

fn expand(mut entry: Table) -> Result<Vec<Table>, String> {
    let (disks, except) = (take_texts(&mut entry, "disks")?, take_texts(&mut entry, "except")?);
    let mut nodes = Vec::new();
    for (_, node) in ranges::expand("", &entry)? {
        match &disks {
            Some(mounts) => nodes.extend(on_disks(&node, mounts)?),
            None => nodes.push(node),
        }
    }
    for name in except.unwrap_or_default() {
        let at = nodes.iter().position(|node| name_of(node) == name);
        nodes.remove(at.ok_or(format!("`except` names {name}, which is not among its nodes"))?);
    }
    Ok(nodes)
}

/// A node is named after its mount point, and not its place in the list, so that it stays with its disk.
fn on_disks(entry: &Table, mounts: &[String]) -> Result<Vec<Table>, String> {
    if entry.get("role").and_then(Value::as_str) != Some("storage") {
        return Err("only storage nodes have `disks`".into());
    } else if entry.contains_key("data_dir") {
        return Err("give `disks` or `data_dir`, not both".into());
    } else if !(1..=MAX_DISKS).contains(&mounts.len()) {
        return Err(format!("`disks` must name from 1 to {MAX_DISKS} mount points"));
    }
    let on_disk = |(mount, at): (&String, i64)| {
        let last = Some(Path::new(mount)).filter(|it| it.is_absolute()).and_then(Path::file_name);
        let last = last.ok_or(format!("{mount:?} is not the full path of a disk's mount point"))?;
        let mut node = entry.clone();
        if let Some(Value::String(name)) = node.get_mut("name") {
            *name += &format!("-{}", last.display()).to_lowercase().replace(['_', '.'], "-");
        }
        if let Some(Value::Integer(port)) = node.get_mut("port") {
            *port = port.saturating_add(at * i64::from(PORTS_PER_NODE));
        }
        node.insert("data_dir".into(), mount.as_str().into());
        if let Value::Table(settings) = node.entry("settings").or_insert(Table::new().into()) {
            settings.entry("require_mount").or_insert(true.into());
        }
        Ok(node)
    };
    mounts.iter().zip(0..).map(on_disk).collect()
}

/// Removes a field that is a string or a list of them, and gives all that their ranges stand for.
fn take_texts(entry: &mut Table, field: &str) -> Result<Option<Vec<String>>, String> {
    let values = match entry.remove(field) {
        None => return Ok(None),
        Some(Value::Array(values)) => values,
        Some(value) => vec![value],
    };
    let mut all = Vec::new();
    for value in values {
        let text = value.as_str().ok_or(format!("`{field}` is a string, or a list of strings"))?;
        all.extend(ranges::expand(text, &Table::new())?.into_iter().map(|(text, _)| text));
    }
    Ok(Some(all))
}

fn name_of(entry: &Table) -> &str {
    entry.get("name").and_then(Value::as_str).unwrap_or("a node")
}

#[cfg(test)]
mod tests {
    use crate::deploy::{Node, Topology};

    const DISKS: &str = r#"
        machines."m{1..2}" = { host = "10.0.0.{1..2}" }
        [[nodes]]
        name = "s{1..2}"
        role = "storage"
        machine = "m{1..2}"
        port = 7410
        disks = ["/srv/d{09..10}", "/mnt/Big_1/"]
        except = "s2-d09"
    "#;

    #[test]
    fn each_disk_of_each_machine_is_a_node_and_one_that_is_left_out_moves_no_other() {
        let topology: Topology = toml::from_str(DISKS).unwrap();
        let describe = |it: &Node| {
            assert_eq!(it.settings.as_ref().unwrap()["require_mount"], true.into());
            format!("{} {} {}", it.name, topology.address(it), it.data_dir().display())
        };
        let nodes = [
            "s1-d09 10.0.0.1:7410 /srv/d09",
            "s1-d10 10.0.0.1:7412 /srv/d10",
            "s1-big-1 10.0.0.1:7414 /mnt/Big_1/",
            "s2-d10 10.0.0.2:7412 /srv/d10",
            "s2-big-1 10.0.0.2:7414 /mnt/Big_1/",
        ];
        assert_eq!(Vec::from_iter(topology.nodes.iter().map(describe)), nodes);
    }

    #[test]
    fn a_slip_in_the_disks_is_named() {
        let list = r#"["/srv/d{09..10}", "/mnt/Big_1/"]"#;
        for (right, wrong, complaint) in [
            (list, "12", "a string, or a list"),
            (list, "[]", "from 1 to"),
            ("/mnt", "mnt", "not the full path"),
            ("{09..10}", "{10..09}", "counts up"),
            ("s2-d09", "s2-d9", "s2-d9, which is not among"),
            ("storage", "gateway", "only storage nodes"),
            ("port", "data_dir = '/a'\nport", "not both"),
        ] {
            let error = toml::from_str::<Topology>(&DISKS.replace(right, wrong)).unwrap_err();
            assert!(error.message().starts_with("s{1..2}: "), "{error}");
            assert!(error.message().contains(complaint), "{error}");
        }
    }
}

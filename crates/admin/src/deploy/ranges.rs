//! Ranges in the topology file, by which one entry stands for many machines or nodes.
//!
//! `{ name = "storage-{0..59}", machine = "disks-{1..60}" }` is sixty entries. The ranges of one
//! entry count up together, so they must be equally long. `{008..120}` keeps its leading zeros.

use std::collections::BTreeMap;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use toml::{Table, Value};

/// Far more than a cluster has, so that a slip of the keyboard is an error and not a long wait.
const MAX_LENGTH: u32 = 100_000;

/// Reads a map, whose names and entries may have ranges.
pub(super) fn map<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    from: D,
) -> Result<BTreeMap<String, T>, D::Error> {
    let mut all = BTreeMap::new();
    for (name, entry) in BTreeMap::<String, Table>::deserialize(from)? {
        let named = |reason| Error::custom(complaint(&name, reason));
        for (name, entry) in expand(&name, &entry).map_err(named)? {
            let entry = entry.try_into().map_err(|error| named(error.to_string()))?;
            if all.insert(name.clone(), entry).is_some() {
                return Err(Error::custom(format!("{name} is there twice")));
            }
        }
    }
    Ok(all)
}

/// Says on one line what is wrong with an entry.
pub(super) fn complaint(name: &str, reason: String) -> String {
    format!("{name}: {}", reason.trim().replace('\n', ", "))
}

/// The entries that `entry` stands for, each with its name.
pub(super) fn expand(name: &str, entry: &Table) -> Result<Vec<(String, Table)>, String> {
    let mut template = entry.clone();
    let all = template.iter_mut().flat_map(|it| texts(it.1)).map(|it| it.as_str()).chain([name]);
    let mut lengths: Vec<_> = all.flat_map(pieces).filter_map(|it| Some(it.1?.length())).collect();
    lengths.dedup();
    let length = match lengths[..] {
        [] => 1,
        [length @ 1..=MAX_LENGTH] => length,
        [_] => return Err(format!("a range counts up, to at most {MAX_LENGTH} values")),
        _ => return Err(format!("its ranges are not equally long: {lengths:?}")),
    };
    let instance = |step| {
        let mut entry = entry.clone();
        for text in entry.iter_mut().flat_map(|it| texts(it.1)) {
            *text = fill(text, step);
        }
        (fill(name, step), entry)
    };
    Ok((0..length).map(instance).collect())
}

/// The strings in `value`, however deep.
fn texts(value: &mut Value) -> Vec<&mut String> {
    match value {
        Value::String(text) => vec![text],
        Value::Array(values) => values.iter_mut().flat_map(texts).collect(),
        Value::Table(fields) => fields.iter_mut().flat_map(|it| texts(it.1)).collect(),
        _ => Vec::new(),
    }
}

/// `text`, with each range replaced by its value after so many steps.
fn fill(text: &str, step: u32) -> String {
    let piece = |(plain, range): (&str, Option<Range>)| match range {
        Some(Range { first, width, .. }) => format!("{plain}{:0width$}", first + step),
        None => plain.to_owned(),
    };
    pieces(text).map(piece).collect()
}

/// Cuts `text` into plain stretches, each with the range that follows it.
fn pieces(text: &str) -> impl Iterator<Item = (&str, Option<Range>)> {
    text.split_inclusive('}').map(|piece| {
        let braced = piece.strip_suffix('}').and_then(|it| it.rsplit_once('{'));
        let ranged = braced.and_then(|(plain, range)| Some((plain, Some(Range::parse(range)?))));
        ranged.unwrap_or((piece, None))
    })
}

struct Range {
    first: u32,
    last: u32,
    /// The least number of digits.
    width: usize,
}

impl Range {
    fn parse(text: &str) -> Option<Self> {
        let (first, last) = text.split_once("..")?;
        Some(Self { first: first.parse().ok()?, last: last.parse().ok()?, width: first.len() })
    }

    fn length(&self) -> u32 {
        self.last.checked_sub(self.first).map_or(0, |steps| steps.saturating_add(1))
    }
}

#[cfg(test)]
mod tests {
    use crate::deploy::Topology;

    const RANGES: &str = r#"
        nodes = [{ name = "s-{0..2}", role = "storage", machine = "m{09..11}", port = 7410 }]
        machines."m{09..11}" = { host = "10.{1..3}.0.{98..100}", cores = 8 }
    "#;

    #[test]
    fn the_ranges_of_an_entry_count_up_together() {
        let topology: Topology = toml::from_str(RANGES).unwrap();
        let describe = |it| format!("{} {}", topology.domain(it), topology.address(it));
        let nodes: Vec<_> = topology.nodes.iter().map(describe).collect();
        assert_eq!(nodes, ["m09 10.1.0.98:7410", "m10 10.2.0.99:7410", "m11 10.3.0.100:7410"]);
        assert_eq!(topology.nodes[2].name, "s-2");
    }

    #[test]
    fn so_do_those_in_its_settings() {
        let text = RANGES.replace("port =", "settings.a.b = ['x{1..3}'], port =");
        let topology: Topology = toml::from_str(&text).unwrap();
        assert_eq!(topology.nodes[2].settings, Some("a.b = ['x3']".parse().unwrap()));
    }

    #[test]
    fn a_wrong_range_is_named() {
        for (right, wrong, complaint) in [
            ("{0..2}", "{0..3}", "not equally long"),
            ("machines.\"m{09..11}\"", "machines.m", "m is there twice"),
            ("{0..2}\", role = \"storage\", machine = \"m{09..11}", "{2..0}", "counts up"),
            ("cores", "coars", "unknown field `coars`"),
        ] {
            let error = toml::from_str::<Topology>(&RANGES.replace(right, wrong)).unwrap_err();
            assert!(error.message().contains(complaint), "{error}");
        }
    }
}

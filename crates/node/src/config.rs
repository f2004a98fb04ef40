//! The parts that every server's config file has, and the loader for such files.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use keelhaul_model::units::Size;
use keelhaul_mux::tls::RecordLayer;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Error, Role, files, machine};

/// The `[node]` table.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// As in its certificate and in the cluster map.
    pub name: String,
    /// Keeps a node from using another cluster's map or data.
    pub cluster_id: String,
    /// Which life of the cluster it belongs to. `keelhaul recover` begins each after the first,
    /// which is 0. It talks to no node, and uses no catalog data, of another.
    #[serde(default, skip_serializing_if = "is_first")]
    pub generation: u64,
    /// Where it serves the Keelhaul protocol.
    pub listen: SocketAddr,
    /// Where it serves `/metrics`, `/healthz` and `/readyz`, if anywhere.
    pub metrics: Option<SocketAddr>,
    /// `/metrics` names tenants and buckets only to a scrape whose bearer token is what this file holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_token_file: Option<ConfigPath>,
    /// The cluster's CA certificate.
    pub ca: ConfigPath,
    /// This node's certificate.
    pub certificate: ConfigPath,
    /// This node's private key.
    pub key: ConfigPath,
    /// For its program, and its budget for streams and connections; see [`default_budget`].
    ///
    /// [`default_budget`]: crate::machine::default_budget
    pub memory: Option<Size>,
    /// Worker threads. By default, one for each core.
    #[serde(default, deserialize_with = "threads")]
    pub threads: Option<usize>,
    /// Which code encrypts and decrypts its TLS records.
    #[serde(default)]
    pub tls_records: RecordLayer,
    /// Holds bulk back while the network has a queue, so that small operations stay quick on a full link.
    /// Without it, bulk gains up to a tenth there. See `docs/design/pacing.md`.
    #[serde(default = "yes", skip_serializing_if = "is_yes")]
    pub pace_bulk: bool,
    /// Takes up a cluster that is two or more levels behind this program, which saves installing the releases
    /// between. It is off because an older node that still runs could not read what this one writes, and
    /// there is no going back. Turn it on only after every node has stopped. See `journal/cluster-levels.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skip_levels: bool,
}

impl Config {
    /// Makes `memory` the budget that is left to a process of this role, once its program has been
    /// paid for (P5.l). Where roles share a process, one of them pays.
    pub fn pay_for_program(&mut self, role: Role) -> Result<(), Error> {
        let least = machine::least_memory(role);
        let memory = self.memory.unwrap_or_else(|| machine::default_budget().max(least));
        if memory < least {
            return Err(Error::TooLittleMemory { role, least });
        }
        self.memory = Some(Size(memory.0 - machine::PROGRAM_MEMORY.0));
        Ok(())
    }
}

/// Reads a number of worker threads, which cannot be 0.
pub fn threads<'de, D: Deserializer<'de>>(from: D) -> Result<Option<usize>, D::Error> {
    Ok(Option::<NonZeroUsize>::deserialize(from)?.map(usize::from))
}

fn yes() -> bool {
    true
}

fn is_yes(value: &bool) -> bool {
    *value
}

fn is_first(generation: &u64) -> bool {
    *generation == 0
}

/// The `[catalog]` table.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogConfig {
    /// The members (`host:port`) of the root shard, whose map leads to everything else.
    pub endpoints: Vec<String>,
}

/// A path in a config file. [`load`] makes it relative to that file's folder, so that a node's
/// folder can be moved, and used from any working directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ConfigPath(pub PathBuf);

thread_local! {
    /// The folder of the file being loaded: serde has no other way to hand context to a field.
    static FOLDER: RefCell<PathBuf> = const { RefCell::new(PathBuf::new()) };
}

impl<'de> Deserialize<'de> for ConfigPath {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let path = PathBuf::deserialize(deserializer)?;
        keelhaul_model::path::check(&path).map_err(serde::de::Error::custom)?;
        Ok(Self(FOLDER.with_borrow(|folder| folder.join(path))))
    }
}

impl Deref for ConfigPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.0
    }
}

impl AsRef<Path> for ConfigPath {
    fn as_ref(&self) -> &Path {
        &self.0
    }
}

impl From<PathBuf> for ConfigPath {
    fn from(path: PathBuf) -> Self {
        Self(path)
    }
}

/// A value for one field, written `table.field=value`. Strings need no quotes.
#[derive(Clone, Debug, PartialEq)]
pub struct Override {
    tables: Vec<String>,
    field: String,
    value: toml::Value,
}

impl FromStr for Override {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (path, value) = text.split_once('=').ok_or("expected FIELD=VALUE")?;
        let mut tables: Vec<_> = path.trim().split('.').map(str::to_owned).collect();
        let field = tables.pop().filter(|field| !field.is_empty()).ok_or("no field is named")?;
        let value = value.parse().unwrap_or_else(|_| value.into());
        Ok(Self { tables, field, value })
    }
}

impl Override {
    /// Sets the field, making the tables that lead to it.
    pub fn apply(&self, mut table: &mut toml::Table) -> Result<(), String> {
        for name in &self.tables {
            let entry = table.entry(name).or_insert_with(|| toml::Table::new().into());
            table = entry.as_table_mut().ok_or_else(|| format!("`{name}` is not a table"))?;
        }
        table.insert(self.field.clone(), self.value.clone());
        Ok(())
    }
}

/// Reads a config file.
pub fn load<T: DeserializeOwned>(path: &Path, overrides: &[Override]) -> Result<T, Error> {
    parse(&files::read(path)?, path, overrides)
}

/// Reads `text` as if it were the config file at `path`.
pub fn parse<T: DeserializeOwned>(
    text: &str,
    path: &Path,
    overrides: &[Override],
) -> Result<T, Error> {
    FOLDER.set(path.parent().map(Path::to_owned).unwrap_or_default());
    let parsed = parse_overridden(text, overrides);
    FOLDER.take();
    parsed.map_err(|reason| Error::Config { path: path.to_owned(), reason: reason.trim().into() })
}

fn parse_overridden<T: DeserializeOwned>(text: &str, overrides: &[Override]) -> Result<T, String> {
    if overrides.is_empty() {
        // Straight from the text, so that an error can point at its line.
        return toml::from_str(text).map_err(|error| error.to_string());
    }
    let mut table = text.parse::<toml::Table>().map_err(|error| error.to_string())?;
    overrides.iter().try_for_each(|field| field.apply(&mut table))?;
    table.try_into().map_err(|error: toml::de::Error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Server {
        node: Config,
    }

    const TEXT: &str = r#"[node]
        name = "gateway-0"
        cluster_id = "c"
        listen = "127.0.0.1:7400"
        ca = "../ca.pem"
        certificate = "node.pem"
        key = "/secrets/node.key"
    "#;

    fn server(text: &str, overrides: &[&str]) -> Result<Server, Error> {
        let overrides: Vec<_> = overrides.iter().map(|text| text.parse().unwrap()).collect();
        parse(text, Path::new("/etc/keelhaul/node.toml"), &overrides)
    }

    #[test]
    fn paths_are_relative_to_the_file() {
        let node = server(TEXT, &[]).unwrap().node;
        assert_eq!(&*node.certificate, Path::new("/etc/keelhaul/node.pem"));
        assert_eq!(&*node.key, Path::new("/secrets/node.key"));
    }

    #[test]
    fn a_path_that_begins_with_a_tilde_is_refused() {
        for path in ["~", "~/node.key", "~me/node.key"] {
            let error = server(&TEXT.replace("/secrets/node.key", path), &[]).unwrap_err();
            assert!(error.to_string().contains("only a shell"), "{error}");
        }
        assert!(server(TEXT, &["node.key=./~/node.key"]).is_ok());
    }

    #[test]
    fn p5_l_every_role_pays_for_its_program_or_is_refused() {
        for role in [Role::Gateway, Role::Storage, Role::Catalog, Role::Keeper] {
            let budget = |mib| {
                let mut node =
                    Config { memory: Some(Size::mib(mib)), ..server(TEXT, &[]).unwrap().node };
                node.pay_for_program(role).ok().and(node.memory)
            };
            let least = if role == Role::Catalog { 64 } else { 80 };
            assert!((0..least).all(|mib| budget(mib).is_none()), "{role}");
            assert!((least..200).all(|mib| budget(mib) == Some(Size::mib(mib - 48))), "{role}");
        }
    }

    #[test]
    fn a_mistyped_field_is_named_with_its_file_and_line() {
        let error = server(&format!("{TEXT}memroy = \"1GiB\""), &[]).unwrap_err().to_string();
        for part in ["/etc/keelhaul/node.toml", "line 8", "unknown field `memroy`", "`memory`"] {
            assert!(error.contains(part), "{error}");
        }
    }

    #[test]
    fn overrides_are_typed_and_checked() {
        let node = server(TEXT, &["node.memory=64MiB", "node.threads=3"]).unwrap().node;
        assert_eq!((node.memory, node.threads), (Some(Size::mib(64)), Some(3)));
        assert!(server(TEXT, &["node.memory=lots"]).is_err());
        assert!(server(TEXT, &["node.threads=0"]).is_err());
        assert!(server(TEXT, &["node.name.first=x"]).is_err());
    }
}

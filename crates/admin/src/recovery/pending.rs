//! The record of a recovery that has its salvage, and has yet to load its catalog.

use std::fs;
use std::path::{Path, PathBuf};

use crate::say;
use anyhow::Context;
use keelhaul_node::files;
use serde::{Deserialize, Serialize};

const FILE: &str = "recovery.json";

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Pending {
    pub(super) generation: u64,
    /// The backup that the operator has given. Without one, the salvage is loaded.
    pub(super) backup: Option<PathBuf>,
    /// Of that backup, since a later one may have been written to its path.
    pub(super) checksum: Option<u64>,
    #[serde(default)]
    pub(super) abandon: Vec<String>,
    pub(super) replaces_token_key: bool,
    #[serde(default)]
    pub(super) begins_closed: bool,
    #[serde(default)]
    pub(super) leaves_island: bool,
    /// The salvage's file only says where its records are.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_in_stores: bool,
    pub(super) done: Stage,
}

#[derive(Clone, Copy, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Stage {
    Salvaged,
    /// The configs are written, and a local cluster's shards are created.
    Installed,
    /// Only an earlier version has left its record at this stage.
    Loaded,
}

impl Pending {
    pub(super) fn load(dir: &Path) -> anyhow::Result<Option<Self>> {
        let text = dir.join(FILE).exists().then(|| files::read(&dir.join(FILE))).transpose()?;
        let pending =
            text.map(|text| serde_json::from_str::<Self>(&text)).transpose().context(FILE)?;
        Ok(pending.filter(|it| it.done != Stage::Loaded))
    }

    pub(super) fn save(&mut self, dir: &Path, done: Stage) -> anyhow::Result<()> {
        self.done = done;
        Ok(files::write(&dir.join(FILE), &serde_json::to_string_pretty(self)?)?)
    }

    pub(super) fn salvage(&self, dir: &Path) -> PathBuf {
        dir.join(format!("salvage-{}.backup", self.generation))
    }

    /// Removes the record, and tells the operator what follows.
    pub(super) fn end(self, dir: &Path) -> anyhow::Result<()> {
        fs::remove_file(dir.join(FILE))?;
        files::sync_folder(dir)?;
        let salvage = self.salvage(dir);
        say!("The cluster is in generation {}.", self.generation);
        if self.is_in_stores {
            say!(
                "What survived of the one before is in the folders named `kept`, of the members and of {}.",
                dir.display()
            );
        } else if salvage.exists() {
            say!("What survived of the one before is in {}.", salvage.display());
        }
        if self.begins_closed {
            say!(
                "Every bucket is private. Repeat the latest locks, and revocations of subjects and URLs."
            );
        }
        if self.replaces_token_key {
            say!("Give every client a new token. The one in client.toml is new already.");
        }
        say!("No space is freed until `keelhaul admin resume-collection`.");
        Ok(())
    }
}

/// Those of the generation `origin` and of later ones, in order. The last may lack a bucket that is locked, if
/// an earlier restore was of a file from before that.
pub(super) fn salvages_since(dir: &Path, origin: u64) -> anyhow::Result<Vec<PathBuf>> {
    let successor = |path: &Path| -> Option<u64> {
        path.file_name()?.to_str()?.strip_prefix("salvage-")?.strip_suffix(".backup")?.parse().ok()
    };
    let mut paths =
        fs::read_dir(dir)?.map(|it| Ok(it?.path())).collect::<anyhow::Result<Vec<_>>>()?;
    paths.retain(|path| successor(path) > Some(origin));
    paths.sort_by_key(|path| successor(path));
    Ok(paths)
}

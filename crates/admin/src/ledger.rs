//! Every member and storage node that a cluster has had, so that a recovery can retire them all.
//!
//! The cluster map will not do for that, since it is lost with the root shard.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Context;
use keelhaul_keeper::Roster;
use keelhaul_node::{Role, files};
use serde::{Deserialize, Serialize};

const FILE: &str = "ledger.json";

/// It is kept in the cluster's folder.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Ledger {
    /// The one that every config is to have.
    pub generation: u64,
    /// The nodes that may still take part, by address.
    pub(crate) posts: BTreeMap<String, Post>,
    /// The addresses whose nodes the cluster is known to have done without.
    removed: BTreeSet<String>,
}

/// A node that keeps data.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Post {
    pub(crate) name: String,
    pub(crate) duty: Duty,
    /// The `data_dir` that it has been given at this address, if that is known.
    pub(crate) folder: Option<PathBuf>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Duty {
    Member { shard: u32, size: usize },
    Storage { domain: String },
}

impl Post {
    pub(crate) fn role(&self) -> Role {
        if self.shard().is_some() { Role::Catalog } else { Role::Storage }
    }

    pub(crate) fn shard(&self) -> Option<u32> {
        match self.duty {
            Duty::Member { shard, .. } => Some(shard),
            Duty::Storage { .. } => None,
        }
    }
}

impl Ledger {
    /// That of the cluster in `dir`. It is empty if there is none yet.
    pub fn load(dir: &Path) -> anyhow::Result<Self> {
        let path = dir.join(FILE);
        if !path.try_exists()? {
            return Ok(Self::default());
        }
        serde_json::from_str(&files::read(&path)?).with_context(|| path.display().to_string())
    }

    pub(crate) fn edit(dir: &Path, edit: impl FnOnce(&mut Self)) -> anyhow::Result<Self> {
        let mut ledger = Self::load(dir)?;
        edit(&mut ledger);
        crate::deploy::update(&dir.join(FILE), &(serde_json::to_string_pretty(&ledger)? + "\n"))?;
        Ok(ledger)
    }

    /// Enters the nodes of `roster`, before any of them can have been started.
    pub fn add(&mut self, roster: &Roster) {
        for (shard, addresses) in (0..).zip(&roster.shards) {
            for address in addresses {
                let name = roster.catalog_names.get(address).unwrap_or(address).clone();
                let duty = Duty::Member { shard, size: addresses.len() };
                self.enter(address, name, duty);
            }
        }
        for (name, node) in &roster.storage {
            let duty = Duty::Storage { domain: node.domain.clone() };
            self.enter(&node.address, name.clone(), duty);
        }
        self.removed.retain(|address| !self.posts.contains_key(address));
    }

    fn enter(&mut self, address: &str, name: String, duty: Duty) {
        let folder =
            self.posts.remove(address).filter(|it| it.name == name).and_then(|it| it.folder);
        self.posts.insert(address.to_owned(), Post { name, duty, folder });
    }

    /// Strikes off all other nodes, once the cluster has carried `roster` out.
    pub fn confirm(&mut self, roster: &Roster) {
        self.removed.extend(std::mem::take(&mut self.posts).into_keys());
        self.add(roster);
    }

    /// Strikes off the members that a new generation, which has `roster`, does without. A storage node
    /// that the roster lacks may still have chunks.
    pub(crate) fn confirm_members(&mut self, roster: &Roster) {
        let members = self.posts.extract_if(.., |_, post| post.shard().is_some());
        self.removed.extend(members.map(|(address, _)| address));
        self.add(roster);
    }

    /// Strikes off the former addresses of the members that `roster` has moved, once the cluster has taken it.
    pub(crate) fn confirm_addresses(&mut self, roster: &Roster) {
        let is_listed = |post: &Post| roster.catalog_names.values().any(|name| *name == post.name);
        let listed = self.posts.extract_if(.., |_, post| post.shard().is_some() && is_listed(post));
        self.removed.extend(listed.map(|(address, _)| address));
        self.add(roster);
    }

    /// Enters a node that an old map or note names, unless it is known.
    pub(crate) fn hear_of(&mut self, address: &str, name: &str, duty: Duty) {
        if !self.has_removed(address) {
            self.posts.entry(address.to_owned()).or_insert(Post {
                name: name.to_owned(),
                duty,
                folder: None,
            });
        }
    }

    pub(crate) fn has_removed(&self, address: &str) -> bool {
        self.removed.contains(address)
    }
}

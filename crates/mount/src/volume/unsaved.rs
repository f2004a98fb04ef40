//! What a volume shows that the cluster does not have: changes that wait, and empty folders. No I/O.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use super::inodes::Node;
use super::writers::{Owner, Written};
use crate::Inode;
use crate::read_ahead::Version;

/// Beyond so many, the folders that were used longest ago are forgotten. Those with objects stay.
const MOST_FOLDERS: usize = 200_000;

/// What is to become of a name.
#[derive(Clone)]
pub(super) enum Change {
    Write(Arc<Written>),
    /// It gets this version of another name.
    Move(Inode, Arc<Version>),
    Remove,
}

#[derive(Default)]
pub(super) struct Unsaved {
    /// Each with its turn.
    changes: BTreeMap<(String, Owner), (u64, Change)>,
    /// The name that each move went to last.
    moved: BTreeMap<Inode, String>,
    /// The prefixes that have been made or used here, which are folders even with no object.
    folders: BTreeMap<String, u64>,
    last_turn: u64,
}

impl Change {
    pub(super) fn node(&self) -> Option<(Inode, Node)> {
        match self {
            Self::Write(written) => Some((written.inode, Node::Draft(written.clone()))),
            Self::Move(inode, version) => Some((*inode, Node::Saved(version.clone()))),
            Self::Remove => None,
        }
    }

    pub(super) fn discard(&self) {
        if let Self::Write(written) = self {
            written.draft.rename(None, None);
        }
    }
}

impl Unsaved {
    pub(super) fn get(&self, name: &str, owner: Option<Owner>) -> Option<&Change> {
        Some(&self.changes.get(&(name.to_owned(), owner?))?.1)
    }

    /// Gives the change the last turn, and discards the one that it replaces.
    pub(super) fn set(&mut self, name: &str, owner: Owner, change: Change) {
        self.last_turn += 1;
        if let Change::Move(inode, ..) = &change {
            self.moved.insert(*inode, name.to_owned());
        }
        let replaced = self.changes.insert((name.to_owned(), owner), (self.last_turn, change));
        replaced.inspect(|(_, change)| change.discard());
    }

    pub(super) fn take(&mut self, name: &str, owner: Owner) -> Option<Change> {
        Some(self.changes.remove(&(name.to_owned(), owner))?.1)
    }

    /// The name under which a saved file's inode is shown.
    pub(super) fn name_of(&self, inode: Inode, version: &Version) -> String {
        self.moved.get(&inode).unwrap_or(&version.name).clone()
    }

    /// Takes a draft out, and gives its name, unless it has been removed or taken before.
    pub(super) fn take_draft(&mut self, written: &Written) -> Option<String> {
        let name = written.draft.name()?;
        let change = self.get(&name, Some(written.owner))?;
        let is_it = matches!(change, Change::Write(it) if it.inode == written.inode);
        is_it.then(|| self.take(&name, written.owner)).map(|_| name)
    }

    /// Every change in its turn, but the removals last: nothing is removed unless all else was saved.
    pub(super) fn take_all(&mut self) -> Vec<(String, Change)> {
        let mut all = Vec::from_iter(std::mem::take(&mut self.changes));
        all.sort_by_key(|(_, (turn, change))| (matches!(change, Change::Remove), *turn));
        all.into_iter().map(|((name, _), (_, change))| (name, change)).collect()
    }

    pub(super) fn has_any_under(&self, prefix: &str) -> bool {
        self.under(prefix).next().is_some()
    }

    /// The changes to the names that begin with `prefix`, with the rest of each name.
    pub(super) fn under(&self, prefix: &str) -> impl Iterator<Item = (&str, Owner, &Change)> {
        let later = self.changes.range((prefix.to_owned(), Owner::Job)..);
        later
            .map_while(move |((name, owner), it)| Some((name.strip_prefix(prefix)?, *owner, &it.1)))
    }

    pub(super) fn has_folder(&self, prefix: &str) -> bool {
        self.folders.contains_key(prefix)
    }

    /// The rest of each folder's prefix that begins with `prefix`.
    pub(super) fn folders_under(&self, prefix: &str) -> impl Iterator<Item = &str> {
        let later = self.folders.range::<str, _>((Bound::Excluded(prefix), Bound::Unbounded));
        later.map_while(move |(it, _)| it.strip_prefix(prefix))
    }

    /// Keeps every folder on the way to `path`.
    pub(super) fn keep_folders(&mut self, path: &str) {
        self.last_turn += 1;
        for (slash, _) in path.match_indices('/') {
            self.folders.insert(path[..=slash].to_owned(), self.last_turn);
        }
        if self.folders.len() > MOST_FOLDERS {
            let mut turns = Vec::from_iter(self.folders.values().copied());
            let middle = *turns.select_nth_unstable(MOST_FOLDERS / 2).1;
            self.folders.retain(|_, turn| *turn >= middle);
        }
    }

    pub(super) fn remove_folder(&mut self, prefix: &str) {
        self.folders.remove(prefix);
    }
}

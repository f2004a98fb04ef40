//! What a job's folder shows that the cluster does not have: changes that wait, and empty folders. No I/O.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Bound;
use std::sync::Arc;

use keelhaul_client::Condition;
use parking_lot::Mutex;

use super::inodes::Node;
use crate::Inode;
use crate::draft::Draft;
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

pub(super) struct Written {
    pub(super) inode: Inode,
    pub(super) draft: Draft,
    /// How many it has, and how many of them can write.
    pub(super) handles: Mutex<(isize, isize)>,
}

/// What is to happen if someone else writes a name before the job is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// Theirs is replaced. The job has asked for that, with `O_TRUNC` or a plain rename.
    Replace,
    /// The job fails.
    Exclusive,
    /// Theirs stays, and the job fails only if bytes of its own would be lost. So `rm` and `touch` count
    /// as having come before their write, or after it.
    Yield,
}

/// A change, with what it may destroy.
#[derive(Clone)]
pub(super) struct Pending {
    pub(super) change: Change,
    /// The version that the job found under this name, if it found one.
    pub(super) seen: Option<u64>,
    pub(super) claim: Claim,
}

#[derive(Default)]
pub(super) struct Unsaved {
    /// Each with its turn.
    changes: BTreeMap<String, (u64, Pending)>,
    /// The name that each move went to last.
    moved: BTreeMap<Inode, String>,
    /// The version that the job last opened, by a hash of its name.
    read: BTreeMap<u64, u64>,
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
            written.draft.rename(None);
        }
    }
}

impl Written {
    /// Gives the new [`handles`](Self::handles).
    pub(super) fn count_handle(&self, can_write: bool, more: isize) -> (isize, isize) {
        let mut handles = self.handles.lock();
        *handles = (handles.0 + more, handles.1 + if can_write { more } else { 0 });
        *handles
    }
}

impl Pending {
    pub(super) fn removal(seen: Option<u64>) -> Self {
        Self { change: Change::Remove, seen, claim: Claim::Yield }
    }

    pub(super) fn condition(&self) -> Option<Condition> {
        let as_seen = self.seen.map_or(Condition::Absent, Condition::Version);
        (self.claim != Claim::Replace).then_some(as_seen)
    }

    /// Whether it is left out if its condition is false.
    pub(super) fn yields(&self) -> bool {
        self.claim == Claim::Yield
            && !matches!(&self.change, Change::Write(it) if it.draft.size() > 0)
    }

    /// Whether it leaves `name` as the job found it.
    pub(super) fn is_void(&self, name: &str) -> bool {
        match &self.change {
            Change::Write(_) => false,
            Change::Move(_, version) => version.name == name,
            Change::Remove => self.seen.is_none(),
        }
    }
}

impl Unsaved {
    pub(super) fn get(&self, name: &str) -> Option<&Pending> {
        Some(&self.changes.get(name)?.1)
    }

    pub(super) fn change(&self, name: &str) -> Option<&Change> {
        Some(&self.get(name)?.change)
    }

    /// Gives the change the last turn, and discards the one that it replaces.
    pub(super) fn set(&mut self, name: &str, pending: Pending) {
        self.last_turn += 1;
        if let Change::Move(inode, ..) = &pending.change {
            self.moved.insert(*inode, name.to_owned());
        }
        let replaced = self.changes.insert(name.to_owned(), (self.last_turn, pending));
        replaced.inspect(|(_, it)| it.change.discard());
    }

    /// Has the name show nothing. Gives what it was to become, which is not discarded.
    pub(super) fn vacate(&mut self, name: &str, seen: Option<u64>) -> Option<Change> {
        let change = self.changes.remove(name).map(|it| it.1.change);
        if seen.is_some() {
            self.set(name, Pending::removal(seen));
        }
        change
    }

    /// The turn and the change of a draft, unless it has been removed.
    fn of_draft(&mut self, written: &Written) -> Option<&mut (u64, Pending)> {
        let found = self.changes.get_mut(&written.draft.name()?)?;
        matches!(&found.1.change, Change::Write(it) if it.inode == written.inode).then_some(found)
    }

    pub(super) fn give_last_turn(&mut self, written: &Written) {
        self.last_turn += 1;
        let last = self.last_turn;
        self.of_draft(written).into_iter().for_each(|(turn, _)| *turn = last);
    }

    /// Notes that a draft was opened with `O_TRUNC`. One that was made with `O_EXCL` stays so.
    pub(super) fn note_replaced(&mut self, written: &Written) {
        if let Some((_, pending)) = self.of_draft(written).filter(|it| it.1.claim == Claim::Yield) {
            pending.claim = Claim::Replace;
        }
    }

    pub(super) fn note_read(&mut self, version: &Version) {
        self.read.insert(hash(&version.name), version.info.version);
    }

    pub(super) fn version_read(&self, name: &str) -> Option<u64> {
        self.read.get(&hash(name)).copied()
    }

    /// The name under which a saved file's inode is shown.
    pub(super) fn name_of(&self, inode: Inode, version: &Version) -> String {
        self.moved.get(&inode).unwrap_or(&version.name).clone()
    }

    /// Whether nothing has taken the place of this version under `name`.
    pub(super) fn shows(&self, name: &str, version: &Arc<Version>) -> bool {
        match self.change(name) {
            None => version.name == name,
            Some(Change::Move(_, moved)) => moved.is_same(version),
            Some(_) => false,
        }
    }

    /// Every change in its turn, but the removals last: nothing is removed unless all else was saved.
    pub(super) fn take_all(&mut self) -> Vec<(String, Pending)> {
        let mut all = Vec::from_iter(std::mem::take(&mut self.changes));
        all.sort_by_key(|(_, (turn, it))| (matches!(it.change, Change::Remove), *turn));
        all.into_iter().map(|(name, (_, pending))| (name, pending)).collect()
    }

    /// The changes to the names that begin with `prefix`, with the rest of each name.
    pub(super) fn under(&self, prefix: &str) -> impl Iterator<Item = (&str, &Change)> {
        let later = self.changes.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        later.map_while(move |(name, it)| Some((name.strip_prefix(prefix)?, &it.1.change)))
    }

    pub(super) fn has_files_under(&self, prefix: &str) -> bool {
        self.under(prefix).any(|(_, change)| !matches!(change, Change::Remove))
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

fn hash(name: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    name.hash(&mut hasher);
    hasher.finish()
}

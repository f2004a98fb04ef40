//! The inodes that the kernel knows. No I/O.
//!
//! The kernel keeps one size and one cache for each inode. So each version of an object has its own,
//! and so has each file that is written in its place.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustix::io::Errno;
use tokio::time::Instant;

use super::writers::Written;
use crate::read_ahead::Version;
use crate::{Inode, ROOT, Result, Thread};

/// How long a folder is believed in, once a list has shown it.
const FOLDERS_LAST: Duration = Duration::from_secs(1);

/// How long a blank waits for its thread to come back.
const BLANKS_LAST: Duration = Duration::from_secs(60);

/// What an inode is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A prefix of names.
    Folder,
    /// One version of an object, which never changes.
    Saved,
    /// A file that can be written.
    Draft,
}

#[derive(Clone)]
pub(super) enum Node {
    /// Its prefix.
    Folder(Arc<str>),
    Saved(Arc<Version>),
    /// Becomes a draft that replaces this version, when the thread that asked for that opens it.
    Blank(Arc<Version>),
    Draft(Arc<Written>),
    /// The size and date of a draft whose spool is gone.
    Closed(u64, SystemTime),
}

pub(super) struct Inodes {
    entries: BTreeMap<Inode, Entry>,
    /// The inode of each folder and object that was found last, and when.
    by_name: BTreeMap<String, (Inode, Option<Instant>)>,
    blanks: BTreeMap<Thread, Blank>,
    last: Inode,
}

struct Entry {
    node: Node,
    references: u64,
}

struct Blank {
    inode: Inode,
    name: String,
    version: Arc<Version>,
    made_at: Instant,
}

impl Node {
    pub(super) fn name(&self) -> Option<String> {
        match self {
            Self::Folder(prefix) => Some(prefix.to_string()),
            Self::Saved(version) | Self::Blank(version) => Some(version.name.clone()),
            Self::Draft(written) => written.draft.name(),
            Self::Closed(..) => None,
        }
    }

    fn is_same(&self, other: &Self) -> bool {
        let identity = |it: &Version| (it.info.version, it.info.size, it.info.checksum);
        match (self, other) {
            (Self::Folder(_), Self::Folder(_)) => true,
            (Self::Saved(a), Self::Saved(b)) => identity(a) == identity(b),
            _ => false,
        }
    }
}

impl Inodes {
    pub(super) fn new(prefix: &str) -> Self {
        let root = Entry { node: Node::Folder(prefix.into()), references: u64::MAX };
        let (by_name, blanks) = Default::default();
        Self { entries: [(ROOT, root)].into(), by_name, blanks, last: ROOT }
    }

    pub(super) fn get(&self, inode: Inode) -> Result<&Node> {
        Ok(&self.entries.get(&inode).ok_or(Errno::STALE)?.node)
    }

    pub(super) fn folder(&self, inode: Inode) -> Result<&Arc<str>> {
        match self.get(inode)? {
            Node::Folder(prefix) => Ok(prefix),
            _ => Err(Errno::NOTDIR.into()),
        }
    }

    pub(super) fn unused(&mut self) -> Inode {
        self.last += 1;
        self.last
    }

    /// Counts a reference to an inode, which the kernel may have forgotten.
    pub(super) fn refer(&mut self, inode: Inode, node: &Node) {
        let new = || Entry { node: node.clone(), references: 0 };
        self.entries.entry(inode).or_insert_with(new).references += 1;
    }

    pub(super) fn replace(&mut self, inode: Inode, node: Node) {
        self.entries.entry(inode).and_modify(|it| it.node = node);
    }

    /// Counts a reference to a folder or a version, under the number that it has already if it has one.
    /// It `is_fresh` if the cluster has just shown it.
    pub(super) fn publish(&mut self, node: &Node, is_fresh: bool) -> Inode {
        let name = node.name().unwrap_or_default();
        let known = self.by_name.get(&name).copied();
        let known = known.filter(|(it, _)| self.get(*it).is_ok_and(|it| it.is_same(node)));
        let (inode, seen_at) = known.unwrap_or_else(|| (self.unused(), None));
        self.by_name.insert(name, (inode, is_fresh.then(Instant::now).or(seen_at)));
        self.refer(inode, node);
        inode
    }

    pub(super) fn was_just_seen(&self, prefix: &str) -> bool {
        self.by_name.get(prefix).and_then(|it| it.1).is_some_and(|it| it.elapsed() < FOLDERS_LAST)
    }

    pub(super) fn withdraw(&mut self, name: &str) {
        self.by_name.remove(name);
    }

    pub(super) fn forget(&mut self, inode: Inode, count: u64) {
        let Some(entry) = self.entries.get_mut(&inode) else { return };
        entry.references = entry.references.saturating_sub(count);
        if entry.references == 0
            && let Some(name) = self.entries.remove(&inode).and_then(|it| it.node.name())
            && self.by_name.get(&name).is_some_and(|it| it.0 == inode)
        {
            self.by_name.remove(&name);
        }
    }

    /// Has `thread` find a blank when it next looks up `name`, which shows `version`. Fails if it was offered one
    /// already, and so has come to the version by another way than its name.
    pub(super) fn offer_blank(
        &mut self,
        thread: Thread,
        name: String,
        version: &Arc<Version>,
    ) -> bool {
        self.blanks.retain(|_, it| it.made_at.elapsed() < BLANKS_LAST);
        if self.blanks.remove(&thread).is_some_and(|it| Arc::ptr_eq(&it.version, version)) {
            return false;
        }
        let blank =
            Blank { inode: self.unused(), name, version: version.clone(), made_at: Instant::now() };
        self.blanks.insert(thread, blank);
        true
    }

    pub(super) fn blank_for(&mut self, thread: Thread, name: &str) -> Option<(Inode, Node)> {
        let is_offered = |it: &&Blank| it.name == name && it.made_at.elapsed() < BLANKS_LAST;
        let blank = self.blanks.get(&thread).filter(is_offered)?;
        let (inode, node) = (blank.inode, Node::Blank(blank.version.clone()));
        self.refer(inode, &node);
        Some((inode, node))
    }

    /// Gives the blank's name, if it was offered to this thread.
    pub(super) fn end_offer(&mut self, thread: Thread, inode: Inode) -> Option<String> {
        self.blanks.remove(&thread).filter(|it| it.inode == inode).map(|it| it.name)
    }
}

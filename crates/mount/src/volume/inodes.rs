//! The inodes that the kernel knows. No I/O.
//!
//! The kernel keeps one size and one cache for each inode. So each version of an object has its own,
//! and so has each file that is written in its place.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustix::io::Errno;
use tokio::time::Instant;

use super::unsaved::Written;
use crate::read_ahead::Version;
use crate::{Inode, ROOT, Result, Thread};

/// How long a folder is believed in, once a list has shown it.
const FOLDERS_LAST: Duration = Duration::from_secs(1);

/// How long a blank waits for its thread to come back.
const BLANKS_LAST: Duration = Duration::from_secs(60);

/// About what an inode takes, apart from its name and its metadata.
const INODE_BYTES: usize = 700;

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
    Blank(Arc<Blank>),
    Draft(Arc<Written>),
    /// The size and date of a draft whose spool is gone.
    Closed(u64, SystemTime),
}

/// Becomes a draft of this name, in place of this version, when it is opened to be written anew.
pub(super) struct Blank {
    pub(super) name: String,
    pub(super) version: Arc<Version>,
}

pub(super) struct Inodes {
    entries: BTreeMap<Inode, Entry>,
    /// The inode of each folder and object that was found last, and when.
    by_name: BTreeMap<String, (Inode, Option<Instant>)>,
    offers: BTreeMap<Thread, Offer>,
    last: Inode,
    /// About how many bytes have been added since the last search for idle ones.
    pub(super) growth: usize,
}

struct Entry {
    node: Node,
    references: u64,
    /// Whether it has been looked up since that search.
    is_used: bool,
}

struct Offer {
    inode: Inode,
    blank: Arc<Blank>,
    made_at: Instant,
}

impl Node {
    pub(super) fn name(&self) -> Option<String> {
        match self {
            Self::Folder(prefix) => Some(prefix.to_string()),
            Self::Saved(version) => Some(version.name.clone()),
            Self::Blank(blank) => Some(blank.name.clone()),
            Self::Draft(written) => written.draft.name(),
            Self::Closed(..) => None,
        }
    }

    fn is_same(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Folder(_), Self::Folder(_)) => true,
            (Self::Saved(a), Self::Saved(b)) => a.is_same(b),
            _ => false,
        }
    }

    fn bytes(&self) -> usize {
        let metadata = if let Self::Saved(it) = self { it.info.metadata.as_ref() } else { None };
        let attributes = metadata.into_iter().flat_map(|it| it.attributes.iter());
        let attributes: usize = attributes.map(|(name, value)| name.len() + value.len()).sum();
        INODE_BYTES + 2 * self.name().map_or(0, |it| it.len()) + attributes
    }
}

impl Inodes {
    pub(super) fn new(prefix: &str) -> Self {
        let root = Entry { node: Node::Folder(prefix.into()), references: u64::MAX, is_used: true };
        let (by_name, offers) = Default::default();
        Self { entries: [(ROOT, root)].into(), by_name, offers, last: ROOT, growth: 0 }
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
        let new = || {
            self.growth += node.bytes();
            Entry { node: node.clone(), references: 0, is_used: true }
        };
        let entry = self.entries.entry(inode).or_insert_with(new);
        (entry.references, entry.is_used) = (entry.references + 1, true);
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

    /// The object that the last lookup of `name` found.
    pub(super) fn found(&self, name: &str) -> Option<&Arc<Version>> {
        match self.get(self.by_name.get(name)?.0) {
            Ok(Node::Saved(version)) => Some(version),
            _ => None,
        }
    }

    /// The folder that a saved file was looked up in, and its name there.
    pub(super) fn place_of_file(&self, inode: Inode) -> Option<(Inode, String)> {
        let Ok(Node::Saved(version)) = self.get(inode) else { return None };
        let (prefix, name) = version.name.split_at(version.name.rfind('/').map_or(0, |it| it + 1));
        let is_on_top = self.folder(ROOT).is_ok_and(|it| **it == *prefix);
        Some((if is_on_top { ROOT } else { self.by_name.get(prefix)?.0 }, name.to_owned()))
    }

    /// Those that have not been looked up since the last call. The newest are first, and so a folder's
    /// files are before it.
    pub(super) fn idle(&mut self) -> Vec<Inode> {
        self.growth = 0;
        let all = self.entries.range_mut(ROOT + 1..).rev();
        all.filter_map(|(inode, it)| (!std::mem::take(&mut it.is_used)).then_some(*inode)).collect()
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

    /// Has `thread` find a blank when it next looks up its name. Fails if it was offered one already, and so
    /// has come to the version by another way than its name.
    ///
    /// All who open a name at one time get the same inode, or they would not see each other's writes.
    pub(super) fn offer_blank(&mut self, thread: Thread, blank: Blank) -> bool {
        self.offers.retain(|_, it| it.made_at.elapsed() < BLANKS_LAST);
        let is_alike =
            |it: &Offer| it.blank.name == blank.name && it.blank.version.is_same(&blank.version);
        if self.offers.remove(&thread).is_some_and(|it| is_alike(&it)) {
            return false;
        }
        let shared = self.offers.values().find(|it| is_alike(it)).map(|it| it.inode);
        let inode = shared.unwrap_or_else(|| self.unused());
        self.offers
            .insert(thread, Offer { inode, blank: Arc::new(blank), made_at: Instant::now() });
        true
    }

    pub(super) fn blank_for(&self, thread: Thread, name: &str) -> Option<(Inode, Arc<Blank>)> {
        let is_offered = |it: &&Offer| it.blank.name == name && it.made_at.elapsed() < BLANKS_LAST;
        self.offers.get(&thread).filter(is_offered).map(|it| (it.inode, it.blank.clone()))
    }

    pub(super) fn end_offer(&mut self, thread: Thread) {
        self.offers.remove(&thread);
    }

    pub(super) fn end_offers_of(&mut self, name: &str) {
        self.offers.retain(|_, it| it.blank.name != name);
    }
}

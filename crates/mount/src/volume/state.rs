//! All that a volume keeps under its one lock. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keelhaul_client::KeptVersion;

use super::inodes::{Blank, Inodes};
use super::listing::Listing;
use super::unsaved::{Unsaved, Written};
use super::writers::Flaw;
use crate::read_ahead::Version;
use crate::{Followed, Handle, Inode};

pub(super) struct State {
    pub(super) inodes: Inodes,
    pub(super) unsaved: Unsaved,
    pub(super) handles: BTreeMap<Handle, Open>,
    last_handle: Handle,
    /// Whether the last name that was looked up had no object. The next is then likely to have none.
    pub(super) expects_no_object: bool,
    pub(super) flaw: Option<Flaw>,
    /// The threads that have changed anything, with their processes and those that they descend from.
    pub(super) writers: BTreeSet<u32>,
    /// The processes that may hold a handle by a mapping alone.
    pub(super) mappers: BTreeMap<Handle, BTreeMap<u32, Followed>>,
}

/// What a handle stands for.
#[derive(Clone)]
pub(super) enum Open {
    Saved {
        inode: Inode,
        version: Arc<Version>,
        _kept: Arc<KeptVersion>,
    },
    /// A saved file that is open for writing, and becomes a draft if it is emptied first.
    Blank(Arc<Blank>),
    Draft {
        written: Arc<Written>,
        can_write: bool,
    },
    Folder(Arc<tokio::sync::Mutex<Listing>>),
}

impl State {
    pub(super) fn new(prefix: &str) -> Self {
        let (unsaved, handles, last_handle, expects_no_object, flaw, writers) = Default::default();
        Self {
            inodes: Inodes::new(prefix),
            unsaved,
            handles,
            last_handle,
            expects_no_object,
            flaw,
            writers,
            mappers: BTreeMap::new(),
        }
    }

    /// The version that the job found under a name that it has just looked up.
    pub(super) fn seen(&self, name: &str) -> Option<u64> {
        let found = || Some(self.inodes.found(name)?.info.version);
        self.unsaved.get(name).map_or_else(found, |it| it.seen)
    }

    pub(super) fn add_handle(&mut self, open: Open) -> Handle {
        self.last_handle += 1;
        self.handles.insert(self.last_handle, open);
        self.last_handle
    }
}

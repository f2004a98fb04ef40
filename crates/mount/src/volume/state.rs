//! All that a volume keeps under its one lock. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use keelhaul_client::KeptVersion;

use super::inodes::Inodes;
use super::listing::Listing;
use super::unsaved::Unsaved;
use super::writers::Written;
use crate::Handle;
use crate::read_ahead::Version;

pub(super) struct State {
    pub(super) inodes: Inodes,
    pub(super) unsaved: Unsaved,
    pub(super) handles: BTreeMap<Handle, Open>,
    last_handle: Handle,
    /// Whether the last name that was looked up had no object. The next is then likely to have none.
    pub(super) expects_no_object: bool,
}

/// What a handle stands for.
#[derive(Clone)]
pub(super) enum Open {
    Saved {
        version: Arc<Version>,
        _kept: Arc<KeptVersion>,
    },
    /// A saved file that is open for writing, and becomes a draft if it is emptied first.
    Blank {
        name: String,
        version: Arc<Version>,
        was_refused: bool,
    },
    Draft {
        written: Arc<Written>,
        can_write: bool,
    },
    Folder(Arc<tokio::sync::Mutex<Listing>>),
}

impl State {
    pub(super) fn new(prefix: &str) -> Self {
        let (unsaved, handles, last_handle, expects_no_object) = Default::default();
        Self { inodes: Inodes::new(prefix), unsaved, handles, last_handle, expects_no_object }
    }

    pub(super) fn add_handle(&mut self, open: Open) -> Handle {
        self.last_handle += 1;
        self.handles.insert(self.last_handle, open);
        self.last_handle
    }
}

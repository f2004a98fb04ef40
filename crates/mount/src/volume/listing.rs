//! Reading a folder, a page at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use keelhaul_client::{Entry, ListOptions};
use rustix::io::Errno;

use super::files::Open;
use super::unsaved::{Change, Owner};
use super::{Handle, Inode, Kind, Volume};
use crate::{Result, Thread};

const DOTS: [&str; 2] = [".", ".."];

pub(super) struct Listing {
    prefix: String,
    owner: Option<Owner>,
    /// What has been fetched, from the entry numbered `first` on.
    entries: VecDeque<(String, Kind)>,
    first: u64,
    has_begun: bool,
    /// The next page, if there is one.
    next: Option<ListOptions>,
    /// The names in the cluster that are not to be shown, since something unsaved stands for them.
    hidden: BTreeSet<String>,
    /// The objects that may yet hide a folder of the same name. Each begins with the one before.
    stems: Vec<String>,
    /// Whether the prefix itself is an object's name.
    pub(super) has_marker: bool,
    has_unfit_names: bool,
}

impl Volume {
    /// Opens a folder, to list it.
    pub fn open_folder(&self, thread: Thread, inode: Inode) -> Result<Handle> {
        let prefix = self.state.lock().inodes.folder(inode)?.clone();
        let listing = Listing::new(&prefix, self.viewer(thread, &prefix));
        Ok(self.state.lock().add_handle(Open::Folder(Arc::new(listing.into()))))
    }

    /// Some of a folder's entries, from the one numbered `from` on. There are none only at its end.
    pub async fn list(&self, handle: Handle, from: u64) -> Result<Vec<(String, Kind)>> {
        /// About what the kernel takes at a time.
        const MOST: usize = 256;
        let Open::Folder(listing) = self.opened(handle)? else { return Err(Errno::NOTDIR.into()) };
        let mut listing = listing.lock().await;
        listing.seek(self, from).await?;
        Ok(listing.entries.iter().take(MOST).cloned().collect())
    }
}

impl Listing {
    pub(super) fn new(prefix: &str, owner: Option<Owner>) -> Self {
        let (prefix, delimiter) = (prefix.to_owned(), "/".to_owned());
        Self {
            next: Some(ListOptions { prefix: prefix.clone(), delimiter, ..ListOptions::default() }),
            prefix,
            owner,
            entries: DOTS.map(|it| (it.to_owned(), Kind::Folder)).into(),
            first: 0,
            has_begun: false,
            hidden: BTreeSet::new(),
            stems: Vec::new(),
            has_marker: false,
            has_unfit_names: false,
        }
    }

    pub(super) async fn is_empty(&mut self, volume: &Volume) -> Result<bool> {
        self.seek(volume, DOTS.len() as u64).await?;
        Ok(self.entries.is_empty() && !self.has_unfit_names)
    }

    async fn seek(&mut self, volume: &Volume, to: u64) -> Result<()> {
        if to < self.first || to == 0 {
            *self = Self::new(&self.prefix, self.owner);
        }
        if !std::mem::replace(&mut self.has_begun, true) {
            self.add_unsaved(volume);
        }
        loop {
            let passed = self.entries.len().min((to - self.first) as usize);
            self.entries.drain(..passed);
            self.first += passed as u64;
            let Some(options) = self.next.clone().filter(|_| self.entries.is_empty()) else {
                return Ok(());
            };
            let page = volume.bucket.client.list_page(&volume.bucket.name, &options).await?;
            let cursor = Some(page.next.into()).filter(|it: &bytes::Bytes| !it.is_empty());
            self.next = cursor.map(|cursor| ListOptions { cursor, ..options });
            page.entries.into_iter().for_each(|entry| self.add(entry));
        }
    }

    fn add_unsaved(&mut self, volume: &Volume) {
        let (unsaved, mut shown) = (&volume.state.lock().unsaved, BTreeMap::new());
        let is_child = |rest: &str| !rest.trim_end_matches('/').contains('/');
        for rest in unsaved.folders_under(&self.prefix).filter(|it| is_child(it)) {
            shown.insert(rest.trim_end_matches('/'), Kind::Folder);
        }
        for (rest, owner, change) in unsaved.under(&self.prefix) {
            if Some(owner) == self.owner && is_child(rest) {
                match change {
                    Change::Remove => _ = self.hidden.insert(rest.to_owned()),
                    _ => _ = shown.insert(rest, Kind::Draft),
                }
            }
        }
        for (name, kind) in shown {
            self.hidden.extend([name.to_owned(), format!("{name}/")]);
            self.entries.push_back((name.to_owned(), kind));
        }
    }

    fn add(&mut self, entry: Entry) {
        let rest = entry.name.strip_prefix(&self.prefix).unwrap_or_default();
        let folder = rest.strip_suffix('/');
        let name = folder.unwrap_or(rest);
        if rest.is_empty() {
            self.has_marker = true;
        } else if name.is_empty() || DOTS.contains(&name) || name.contains('\0') {
            self.has_unfit_names = true;
            tracing::warn!(
                "{:?} is left out of its folder, because it cannot be a path",
                entry.name
            );
        } else if !self.hidden.contains(rest) {
            self.stems.retain(|it| name.starts_with(it));
            if folder.is_none() {
                self.stems.push(name.to_owned());
                self.entries.push_back((name.to_owned(), Kind::Saved));
            } else if self.stems.iter().any(|it| it == name) {
                tracing::warn!(
                    "the folder {:?} is hidden by an object of the same name",
                    entry.name
                );
            } else {
                self.entries.push_back((name.to_owned(), Kind::Folder));
            }
        }
    }
}

//! Listing and making folders, and removing and renaming.

use std::sync::Arc;

use rustix::io::Errno;

use super::inodes::Node;
use super::listing::Listing;
use super::state::{Open, State};
use super::unsaved::{Change, Claim, Pending};
use super::{Attributes, Kind, Volume};
use crate::{Error, Handle, Inode, Result, Thread};

const REPLACED: Error =
    Error::Damaged(Errno::STALE, "it has been replaced since the job read it, and so is not moved");

impl Volume {
    /// Opens a folder, to list it.
    pub fn open_folder(&self, thread: Thread, inode: Inode) -> Result<Handle> {
        self.admit_reader(thread)?;
        let state = &mut *self.state.lock();
        let listing = Listing::new(state.inodes.folder(inode)?);
        Ok(state.add_handle(Open::Folder(Arc::new(listing.into()))))
    }

    /// Some of a folder's entries, from the one numbered `from` on. There are none only at its end.
    pub async fn list(&self, handle: Handle, from: u64) -> Result<Vec<(String, Kind)>> {
        let Open::Folder(listing) = self.opened(handle)? else { return Err(Errno::NOTDIR.into()) };
        let mut listing = listing.lock().await;
        listing.prepare(&self.state.lock().unsaved, from);
        listing.read(&self.bucket, from).await
    }

    /// Makes a folder, and counts a reference to its inode. Others see it once it has a file.
    pub fn make_folder(&self, thread: Thread, folder: Inode, name: &str) -> Result<Attributes> {
        self.admit_writer(thread)?;
        let prefix = self.path(folder, name)? + "/";
        let state = &mut *self.state.lock();
        state.unsaved.keep_folders(&prefix);
        Ok(self.publish(state, Node::Folder(prefix.into()), false))
    }

    /// Removes a folder, if it is empty.
    pub async fn remove_folder(&self, thread: Thread, folder: Inode, name: &str) -> Result<()> {
        self.admit_writer(thread)?;
        let prefix = self.path(folder, name)? + "/";
        let mut listing = Listing::new(&prefix);
        listing.prepare(&self.state.lock().unsaved, 0);
        if !listing.is_empty(&self.bucket).await? {
            return Err(Errno::NOTEMPTY.into());
        }
        let state = &mut *self.state.lock();
        state.unsaved.set(&prefix, Pending::removal(listing.marker));
        state.unsaved.keep_folders(&prefix);
        state.unsaved.remove_folder(&prefix);
        state.inodes.withdraw(&prefix);
        Ok(())
    }

    /// Removes a file that has just been looked up. Whoever has it open can go on reading it.
    pub fn remove(&self, thread: Thread, folder: Inode, name: &str) -> Result<()> {
        self.admit_writer(thread)?;
        let name = self.path(folder, name)?;
        let state = &mut *self.state.lock();
        let seen = meant(state, &name);
        if seen.is_none() && state.unsaved.get(&name).is_none() {
            return Err(Errno::STALE.into());
        }
        state.unsaved.keep_folders(&name);
        state.unsaved.vacate(&name, seen).inspect(Change::discard);
        Ok(())
    }

    /// Renames a file. Both names have just been looked up. A folder gets `EXDEV`, on which `mv` moves
    /// its files one by one.
    pub fn rename(
        &self,
        thread: Thread,
        (folder, name): (Inode, &str),
        (new_folder, new_name): (Inode, &str),
        may_replace: bool,
    ) -> Result<()> {
        self.admit_writer(thread)?;
        let (from, to) = (self.path(folder, name)?, self.path(new_folder, new_name)?);
        let state = &mut *self.state.lock();
        if meant(state, &from) != state.seen(&from) {
            return Err(REPLACED);
        }
        let change = movable(state, &from).ok_or(Errno::XDEV)?;
        if let Change::Write(written) = &change {
            written.draft.rename(Some(to.clone()));
            if written.handles.lock().1 == 0 {
                written.draft.send_rest();
            }
        }
        let claim = if may_replace { Claim::Replace } else { Claim::Exclusive };
        let (left, seen) = (state.seen(&from), state.seen(&to));
        state.unsaved.vacate(&from, left);
        state.unsaved.set(&to, Pending { change, seen, claim });
        state.unsaved.keep_folders(&from);
        state.unsaved.keep_folders(&to);
        Ok(())
    }
}

/// The saved version that a job means to take away from `name`. One that encodes a master and then removes or
/// moves it means that one, and not a later upload.
fn meant(state: &State, name: &str) -> Option<u64> {
    let read = state.unsaved.version_read(name).filter(|_| state.unsaved.get(name).is_none());
    read.or(state.seen(name))
}

/// The change that gives another name what `name` shows, unless that must be copied.
fn movable(State { unsaved, inodes, .. }: &mut State, name: &str) -> Option<Change> {
    match unsaved.change(name) {
        None => {
            let version = inodes.found(name)?.clone();
            Some(Change::Move(inodes.unused(), version))
        }
        Some(Change::Remove) => None,
        // Its source would be replaced before its own turn came.
        Some(Change::Move(_, source))
            if unsaved.change(&source.name).and_then(Change::node).is_some() =>
        {
            None
        }
        Some(change) => Some(change.clone()),
    }
}

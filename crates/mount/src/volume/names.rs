//! Listing and making folders, and removing and renaming.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_client::{Condition, CopyOptions, DeleteOptions, ErrorKind};
use rustix::io::Errno;

use super::inodes::Node;
use super::listing::Listing;
use super::state::Open;
use super::unsaved::{Change, Unsaved};
use super::writers::Owner;
use super::{Attributes, Kind, Volume};
use crate::read_ahead::Version;
use crate::{Error, Handle, Inode, Result, Thread};

impl Volume {
    /// Opens a folder, to list it.
    pub fn open_folder(&self, thread: Thread, inode: Inode) -> Result<Handle> {
        let prefix = self.state.lock().inodes.folder(inode)?.clone();
        let listing = Listing::new(&prefix, self.viewer(thread, &prefix));
        Ok(self.state.lock().add_handle(Open::Folder(Arc::new(listing.into()))))
    }

    /// Some of a folder's entries, from the one numbered `from` on. There are none only at its end.
    pub async fn list(&self, handle: Handle, from: u64) -> Result<Vec<(String, Kind)>> {
        let Open::Folder(listing) = self.opened(handle)? else { return Err(Errno::NOTDIR.into()) };
        let mut listing = listing.lock().await;
        listing.prepare(&self.state.lock().unsaved, from);
        listing.read(&self.bucket, from).await
    }

    /// Makes a folder, and counts a reference to its inode. Others see it once it has a file.
    pub fn make_folder(&self, folder: Inode, name: &str) -> Result<Attributes> {
        let prefix = self.path(folder, name)? + "/";
        let state = &mut *self.state.lock();
        state.unsaved.keep_folders(&prefix);
        Ok(self.publish(state, Node::Folder(prefix.into()), false))
    }

    /// Removes a folder, if it is empty.
    pub async fn remove_folder(&self, thread: Thread, folder: Inode, name: &str) -> Result<()> {
        let prefix = self.path(folder, name)? + "/";
        let mut listing = Listing::new(&prefix, self.viewer(thread, &prefix));
        listing.prepare(&self.state.lock().unsaved, 0);
        if !listing.is_empty(&self.bucket).await? {
            return Err(Errno::NOTEMPTY.into());
        }
        // S3's tools keep an empty folder as an object that is named by its prefix.
        if self.is_for_job() {
            self.state.lock().unsaved.set(&prefix, Owner::Job, Change::Remove);
        } else if listing.has_marker {
            self.delete(&prefix, None).await?;
        }
        let state = &mut *self.state.lock();
        state.unsaved.keep_folders(&prefix);
        state.unsaved.remove_folder(&prefix);
        state.inodes.withdraw(&prefix);
        Ok(())
    }

    /// Removes a file. Whoever has it open can go on reading it.
    pub async fn remove(&self, thread: Thread, folder: Inode, name: &str) -> Result<()> {
        let name = self.path(folder, name)?;
        let owner = self.viewer(thread, &name);
        let has_object = {
            let unsaved = &mut self.state.lock().unsaved;
            unsaved.keep_folders(&name);
            let change = owner.and_then(|owner| unsaved.take(&name, owner));
            change.inspect(Change::discard).is_none_or(|it| hides_object(&it))
        };
        if has_object && self.is_for_job() {
            self.state.lock().unsaved.set(&name, Owner::Job, Change::Remove);
        } else if has_object {
            self.delete(&name, None).await?;
        }
        Ok(())
    }

    /// Renames a file. A folder gets `EXDEV`, on which `mv` moves its files one by one.
    pub async fn rename(
        &self,
        thread: Thread,
        (folder, name): (Inode, &str),
        (new_folder, new_name): (Inode, &str),
        may_replace: bool,
    ) -> Result<()> {
        let (from, to) = (self.path(folder, name)?, self.path(new_folder, new_name)?);
        let condition = (!may_replace).then_some(Condition::Absent);
        if let Some(owner) = self.viewer(thread, &from)
            && rename_unsaved(&mut self.state.lock().unsaved, owner, (&from, &to), condition)?
        {
            return Ok(());
        }
        let Some(info) = self.head(&from).await? else {
            let found = self.look_up(thread, folder, name).await?;
            self.forget(found.inode, 1);
            return Err(Errno::XDEV.into());
        };
        let version = Arc::new(Version { name: from.clone(), info });
        self.state.lock().unsaved.keep_folders(&from);
        if self.is_for_job() {
            let state = &mut *self.state.lock();
            state.unsaved.keep_folders(&to);
            state.unsaved.set(&to, Owner::Job, Change::Move(state.inodes.unused(), version));
            state.unsaved.set(&from, Owner::Job, Change::Remove);
            return Ok(());
        }
        self.copy(&version, &to, condition).await?;
        if let Some(owner) = self.viewer(thread, &to) {
            self.state.lock().unsaved.take(&to, owner).inspect(Change::discard);
        }
        self.remove_version(&version).await
    }

    pub(super) async fn copy(
        &self,
        from: &Version,
        to: &str,
        condition: Option<Condition>,
    ) -> Result<()> {
        let (client, bucket, type_of) =
            (&self.bucket.client, &self.bucket.name, self.bucket.content_type);
        let mut metadata = from.info.metadata.clone().unwrap_or_default();
        // So `a.m3u8.tmp` becomes a playlist.
        if metadata.content_type == type_of(&from.name).unwrap_or_default() {
            type_of(to).unwrap_or_default().clone_into(&mut metadata.content_type);
        }
        let (metadata, based_on) = (Some(metadata), Some(from.info.version));
        let options = CopyOptions { condition, metadata, based_on, ..CopyOptions::default() };
        Ok(client.copy(bucket, &from.name, bucket, to, options).await.map(drop)?)
    }

    /// Spares whatever has been written in its place.
    pub(super) async fn remove_version(&self, version: &Version) -> Result<()> {
        match self.delete(&version.name, Some(Condition::Version(version.info.version))).await {
            Err(Error::Cluster(error)) if error.kind() == ErrorKind::ConditionFailed => Ok(()),
            outcome => outcome,
        }
    }

    pub(super) async fn delete(&self, name: &str, condition: Option<Condition>) -> Result<()> {
        let options = DeleteOptions { condition, ..DeleteOptions::default() };
        Ok(self.bucket.client.delete(&self.bucket.name, name, options).await.map(drop)?)
    }
}

fn hides_object(change: &Change) -> bool {
    !matches!(change, Change::Write(it) if !it.hides.load(Relaxed))
}

/// Says whether `from` was unsaved, and so needs nothing of the cluster.
fn rename_unsaved(
    unsaved: &mut Unsaved,
    owner: Owner,
    (from, to): (&str, &str),
    condition: Option<Condition>,
) -> Result<bool> {
    let Some(change) = unsaved.get(from, Some(owner)).cloned() else { return Ok(false) };
    let hid_object = hides_object(&change);
    match &change {
        Change::Remove => return Err(Errno::NOENT.into()),
        // Its source would be replaced before its own turn came.
        Change::Move(_, version)
            if unsaved.get(&version.name, Some(owner)).and_then(Change::node).is_some() =>
        {
            return Err(Errno::XDEV.into());
        }
        Change::Move(..) => {}
        Change::Write(written) => {
            let condition = condition.filter(|_| unsaved.get(to, Some(owner)).is_none());
            written.draft.rename(Some(to.to_owned()), condition);
            written.hides.store(condition.is_none(), Relaxed);
            if written.handles.lock().1 == 0 && owner == Owner::Job {
                written.draft.send_rest();
            }
        }
    }
    unsaved.take(from, owner);
    unsaved.keep_folders(to);
    unsaved.set(to, owner, change);
    if hid_object && owner == Owner::Job {
        unsaved.set(from, owner, Change::Remove);
    }
    Ok(true)
}

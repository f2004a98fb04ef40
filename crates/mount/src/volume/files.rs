//! Opening, reading, writing and closing files.

use std::sync::Arc;

use bytes::Bytes;
use keelhaul_client::Condition;
use parking_lot::Mutex;
use rustix::io::Errno;

use super::inodes::Node;
use super::state::Open;
use super::unsaved::Change;
use super::writers::{Owner, Written};
use super::{Attributes, Kind, Volume};
use crate::draft::Draft;
use crate::read_ahead::Version;
use crate::{Error, Handle, Inode, Result, Thread};

const IN_PLACE: Error =
    Error::Refused(Errno::PERM, "a saved file cannot be changed in place: write it anew");
const UNSEEN: Error = Error::Refused(
    Errno::PERM,
    "its writer is in a PID namespace that the mount cannot see: use `keelhaul run` there",
);

/// What a file is opened for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Only to read.
    Read,
    /// To change what it has, or add to it.
    Edit,
    /// Only to write. It may yet be emptied first, as `sort -o` does.
    Write,
    /// To write it from nothing.
    Replace,
}

impl Volume {
    /// Opens a file.
    ///
    /// A saved file's inode may have readers, so it is never written. The answer is then `ESTALE`, on
    /// which the kernel looks the name up once more, and that thread gets a new inode to open.
    pub fn open(&self, thread: Thread, inode: Inode, access: Access) -> Result<(Handle, Kind)> {
        let node = self.state.lock().inodes.get(inode)?.clone();
        let replaces = |it: &Version| access == Access::Replace || it.info.size == 0;
        let written = match node {
            Node::Folder(_) => return Err(Errno::ISDIR.into()),
            Node::Closed(..) => return Err(Errno::STALE.into()),
            Node::Saved(version) if access == Access::Read => {
                let (client, bucket) = (&self.bucket.client, &self.bucket.name);
                let _kept =
                    Arc::new(client.keep_version(bucket, &version.name, version.info.version));
                return Ok((
                    self.state.lock().add_handle(Open::Saved { version, _kept }),
                    Kind::Saved,
                ));
            }
            Node::Saved(version) => {
                let state = &mut *self.state.lock();
                let name = state.unsaved.name_of(inode, &version);
                let is_offered = (replaces(&version) || access == Access::Write)
                    && state.inodes.offer_blank(thread, name, &version);
                return Err(if is_offered { Errno::STALE.into() } else { IN_PLACE });
            }
            Node::Blank(version) => {
                let name = self.state.lock().inodes.end_offer(thread, inode);
                let name = name.filter(|_| access != Access::Read).ok_or(Errno::STALE)?;
                if !replaces(&version) {
                    let open = Open::Blank { name, version, was_refused: false };
                    return Ok((self.state.lock().add_handle(open), Kind::Draft));
                }
                self.begin(thread, inode, name, Some(version), false)?
            }
            Node::Draft(written) if access == Access::Replace => {
                written.draft.resize(0)?;
                written
            }
            Node::Draft(written) => written,
        };
        let open = self.open_draft(thread, written, access != Access::Read);
        Ok((self.state.lock().add_handle(open), Kind::Draft))
    }

    /// Makes a file, opens it, and counts a reference to its inode. One that `is_exclusive` is saved only
    /// if the name is still free then.
    pub fn create(
        &self,
        thread: Thread,
        (folder, name): (Inode, &str),
        is_exclusive: bool,
    ) -> Result<(Attributes, Handle)> {
        let name = self.path(folder, name)?;
        let inode = self.state.lock().inodes.unused();
        let written = self.begin(thread, inode, name, None, is_exclusive)?;
        let node = Node::Draft(written.clone());
        let open = self.open_draft(thread, written, true);
        let state = &mut *self.state.lock();
        state.inodes.refer(inode, &node);
        Ok((self.describe(inode, &node), state.add_handle(open)))
    }

    fn begin(
        &self,
        thread: Thread,
        inode: Inode,
        name: String,
        replaces: Option<Arc<Version>>,
        is_exclusive: bool,
    ) -> Result<Arc<Written>> {
        let owner = self.owner(thread).ok_or(UNSEEN)?;
        let spool = self.spools.create().map_err(Error::of_spool)?;
        let state = &mut *self.state.lock();
        // A name that the job has removed is free, whatever the cluster has.
        let is_exclusive = is_exclusive && state.unsaved.get(&name, Some(owner)).is_none();
        let condition = is_exclusive.then_some(Condition::Absent);
        let hides = replaces.is_some() || state.unsaved.get(&name, Some(owner)).is_some();
        let draft = Draft::new(self.bucket.clone(), spool, name.clone(), condition);
        let (saved, writers) = Default::default();
        let (hides, handles) = (hides.into(), Mutex::default());
        let written = Written { inode, owner, draft, replaces, hides, saved, handles, writers };
        let written = Arc::new(written);
        state.inodes.replace(inode, Node::Draft(written.clone()));
        state.unsaved.keep_folders(&name);
        state.unsaved.set(&name, owner, Change::Write(written.clone()));
        Ok(written)
    }

    fn open_draft(&self, thread: Thread, written: Arc<Written>, can_write: bool) -> Open {
        if can_write {
            written.note_writer(&*self.processes, thread);
            self.writing.send_modify(|count| *count += 1);
        }
        written.count_handle(can_write, 1);
        Open::Draft { written, can_write }
    }

    /// Reads up to `len` bytes, in slices. It gives fewer only at the end of the file.
    pub async fn read(&self, handle: Handle, offset: u64, len: u32) -> Result<Vec<Bytes>> {
        match self.opened(handle)? {
            Open::Saved { version, .. } => {
                self.read_ahead.read(handle, &version, offset, len).await
            }
            Open::Draft { written, .. } => Ok(vec![written.draft.read(offset, len)?]),
            _ => Err(Errno::BADF.into()),
        }
    }

    /// Writes all of `bytes`. It waits only for the spool.
    pub fn write(&self, thread: Thread, handle: Handle, offset: u64, bytes: &[u8]) -> Result<()> {
        let written = match self.state.lock().handles.get_mut(&handle) {
            Some(Open::Draft { written, can_write: true }) => written.clone(),
            Some(Open::Blank { was_refused, .. }) => {
                *was_refused = true;
                return Err(IN_PLACE);
            }
            _ => return Err(Errno::BADF.into()),
        };
        written.note_writer(&*self.processes, thread);
        written.draft.write(offset, bytes)
    }

    /// Cuts a file short, or adds zeros to it.
    pub fn resize(
        &self,
        thread: Thread,
        inode: Inode,
        handle: Option<Handle>,
        size: u64,
    ) -> Result<()> {
        let node = self.state.lock().inodes.get(inode)?.clone();
        match (&node, handle.and_then(|it| Some((it, self.opened(it).ok()?)))) {
            (Node::Draft(written), _) => written.draft.resize(size),
            (_, Some((handle, Open::Blank { name, version, was_refused: false }))) if size == 0 => {
                let written = self.begin(thread, inode, name, Some(version), false)?;
                let open = self.open_draft(thread, written, true);
                self.state.lock().handles.insert(handle, open);
                Ok(())
            }
            _ if self.describe(inode, &node).size == size => Ok(()),
            _ => Err(IN_PLACE),
        }
    }

    /// Fails if the file can no longer be saved. It saves nothing, since that would show half of a file.
    pub fn sync(&self, handle: Handle) -> Result<()> {
        match self.opened(handle)? {
            Open::Draft { written, .. } => written.draft.check(),
            Open::Blank { was_refused: true, .. } => Err(IN_PLACE),
            _ => Ok(()),
        }
    }

    /// `thread` has closed one of a handle's descriptors. If files are saved at their close, and none
    /// is left that could write, this saves it.
    pub async fn flush(&self, thread: Thread, handle: Handle) -> Result<()> {
        let written = match self.opened(handle)? {
            Open::Draft { written, can_write: true } => written,
            Open::Blank { .. } => return self.sync(handle),
            _ => return Ok(()),
        };
        written.note_close(&*self.processes, thread);
        if self.is_for_job() {
            let unsaved = &mut self.state.lock().unsaved;
            if let Some(name) = unsaved.take_draft(&written) {
                unsaved.set(&name, Owner::Job, Change::Write(written.clone()));
            }
        } else if !written.is_held(&*self.processes, thread) {
            written.note_last_close();
            let save = written.saved.get_or_init(|| self.save(&written));
            return self.bucket.errands.track_future(save).await.clone();
        }
        written.draft.check()
    }

    async fn save(&self, written: &Written) -> Result<()> {
        let name = self.state.lock().unsaved.take_draft(written);
        let Some(name) = name else { return Ok(()) };
        written.draft.seal()?;
        written.draft.save(&name).await?;
        match &written.replaces {
            Some(renamed) if renamed.name != name => self.remove_version(renamed).await,
            _ => Ok(()),
        }
    }

    /// The last of a handle's descriptors and mappings is gone.
    pub fn release(&self, handle: Handle) {
        self.read_ahead.close(handle);
        let state = &mut *self.state.lock();
        let Some(Open::Draft { written, can_write }) = state.handles.remove(&handle) else {
            return;
        };
        let (handles, writing) = written.count_handle(can_write, -1);
        let draft = &written.draft;
        if self.is_for_job() && can_write && writing == 0 {
            written.note_last_close();
            draft.send_rest();
        }
        if handles == 0 && !self.is_for_job() {
            state.unsaved.take_draft(&written);
            draft.rename(None, None);
        }
        if handles == 0 && draft.name().is_none() {
            state.inodes.replace(written.inode, Node::Closed(draft.size(), draft.modified()));
        }
        if can_write {
            self.writing.send_modify(|count| *count -= 1);
        }
    }

    pub(super) fn opened(&self, handle: Handle) -> Result<Open> {
        Ok(self.state.lock().handles.get(&handle).ok_or(Errno::BADF)?.clone())
    }
}

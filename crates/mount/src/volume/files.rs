//! Opening, reading, writing and closing files.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;

use super::inodes::{Blank, Node};
use super::state::Open;
use super::unsaved::{Change, Claim, Pending, Written};
use super::{Attributes, Kind, Volume};
use crate::draft::Draft;
use crate::read_ahead::Version;
use crate::{Error, Handle, Inode, Result, Thread};

const IN_PLACE: &str = "a saved file cannot be changed in place: write it anew";
const TAKEN: Error =
    Error::Damaged(Errno::STALE, "another process changed the name while this one was opening it");

/// What a file is opened for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Only to read.
    Read,
    /// To read and write. Many readers try that first, so its refusal does not spoil the job.
    Edit,
    /// To add to it.
    Append,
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
        let can_write = access != Access::Read;
        if can_write {
            self.admit_writer(thread)?
        } else {
            self.admit_reader(thread)?
        }
        let node = self.state.lock().inodes.get(inode)?.clone();
        let replaces = |it: &Version| access == Access::Replace || it.info.size == 0;
        // An offer lasts until its draft has begun, or another opener would meanwhile get an inode of its own.
        let begins = matches!(&node, Node::Blank(it) if can_write && replaces(&it.version));
        if !begins && !matches!(node, Node::Saved(_)) {
            self.state.lock().inodes.end_offer(thread);
        }
        let written = match node {
            Node::Folder(_) => return Err(Errno::ISDIR.into()),
            Node::Saved(version) if !can_write => {
                return Ok((self.open_saved(inode, version), Kind::Saved));
            }
            Node::Saved(version) => {
                let state = &mut *self.state.lock();
                let name = state.unsaved.name_of(inode, &version);
                let is_offered = (replaces(&version) || access == Access::Write)
                    && state.inodes.offer_blank(thread, Blank { name, version });
                let refusal = if access == Access::Edit { Error::Refused } else { Error::Damaged };
                return Err(if is_offered {
                    Errno::STALE.into()
                } else {
                    refusal(Errno::PERM, IN_PLACE)
                });
            }
            Node::Blank(blank) if can_write && replaces(&blank.version) => {
                self.begin(inode, &blank.name, Some(&blank.version), Claim::Yield)?
            }
            Node::Blank(blank) if can_write => {
                return Ok((self.state.lock().add_handle(Open::Blank(blank)), Kind::Draft));
            }
            Node::Blank(_) | Node::Closed(..) => return Err(Errno::STALE.into()),
            Node::Draft(written) => written,
        };
        if access == Access::Replace {
            written.draft.resize(0)?;
            self.state.lock().unsaved.note_replaced(&written);
        }
        let open = self.open_draft(written, can_write);
        Ok((self.state.lock().add_handle(open), Kind::Draft))
    }

    /// Makes a file under a name that was just found to be free, opens it, and counts a reference to
    /// its inode.
    pub fn create(
        &self,
        thread: Thread,
        (folder, name): (Inode, &str),
        claim: Claim,
    ) -> Result<(Attributes, Handle)> {
        self.admit_writer(thread)?;
        let name = self.path(folder, name)?;
        let inode = self.state.lock().inodes.unused();
        let written = self.begin(inode, &name, None, claim)?;
        let node = Node::Draft(written.clone());
        let open = self.open_draft(written, true);
        let state = &mut *self.state.lock();
        state.inodes.refer(inode, &node);
        Ok((self.describe(inode, &node), state.add_handle(open)))
    }

    /// Makes `inode` the draft of a name that shows `found`, unless another opener has just done so.
    fn begin(
        &self,
        inode: Inode,
        name: &str,
        found: Option<&Arc<Version>>,
        claim: Claim,
    ) -> Result<Arc<Written>> {
        let spool = self.job()?.spools.create().map_err(Error::of_spool)?;
        let state = &mut *self.state.lock();
        if let Ok(Node::Draft(written)) = state.inodes.get(inode) {
            return Ok(written.clone());
        }
        let is_as_found = match found {
            Some(version) => state.unsaved.shows(name, version),
            None => matches!(state.unsaved.change(name), None | Some(Change::Remove)),
        };
        if !is_as_found {
            return Err(TAKEN);
        }
        let seen = state.unsaved.get(name).map_or(found.map(|it| it.info.version), |it| it.seen);
        let draft = Draft::new(self.bucket.clone(), spool, name.to_owned());
        let written = Arc::new(Written { inode, draft, handles: Mutex::default() });
        state.inodes.replace(inode, Node::Draft(written.clone()));
        state.inodes.end_offers_of(name);
        state.unsaved.keep_folders(name);
        state.unsaved.set(name, Pending { change: Change::Write(written.clone()), seen, claim });
        Ok(written)
    }

    fn open_saved(&self, inode: Inode, version: Arc<Version>) -> Handle {
        let (client, bucket) = (&self.bucket.client, &self.bucket.name);
        let _kept = Arc::new(client.keep_version(bucket, &version.name, version.info.version));
        let state = &mut *self.state.lock();
        if self.job.is_some() {
            state.unsaved.note_read(&version);
        }
        state.add_handle(Open::Saved { inode, version, _kept })
    }

    fn open_draft(&self, written: Arc<Written>, can_write: bool) -> Open {
        if can_write {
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

    /// Notes that `thread` has opened a handle for both reading and writing, as it must to write through a mapping.
    pub fn allow_mapping(&self, thread: Thread, handle: Handle) -> Result<()> {
        self.state.lock().mappers.entry(handle).or_default();
        match self.opened(handle)? {
            // It needs no gap, and another's mapping may have cached the pages.
            Open::Draft { written, .. } if written.draft.size() > 0 => {
                self.note_mapper(thread, handle)
            }
            _ => Ok(()),
        }
    }

    /// Comes before a read that fills a page of a mapping for `thread`.
    pub fn fault(&self, thread: Thread, handle: Handle) -> Result<()> {
        match self.opened(handle)? {
            Open::Draft { can_write: true, .. } => self.note_mapper(thread, handle),
            _ => Ok(()),
        }
    }

    /// Writes all of `bytes`. It waits only for the spool.
    pub fn write(&self, thread: Thread, handle: Handle, offset: u64, bytes: &[u8]) -> Result<()> {
        self.note_write(thread)?;
        match self.opened(handle)? {
            Open::Draft { written, can_write: true } => {
                if offset > written.draft.size() {
                    self.note_mapper(thread, handle)?;
                }
                written.draft.write(offset, bytes)
            }
            Open::Blank(_) => Err(Error::Damaged(Errno::PERM, IN_PLACE)),
            _ => Err(Errno::BADF.into()),
        }
    }

    /// Cuts a file short, or adds zeros to it.
    pub fn resize(
        &self,
        thread: Thread,
        inode: Inode,
        handle: Option<Handle>,
        size: u64,
    ) -> Result<()> {
        self.admit_writer(thread)?;
        let node = self.state.lock().inodes.get(inode)?.clone();
        match (&node, handle.and_then(|it| Some((it, self.opened(it).ok()?)))) {
            (_, Some((handle, Open::Blank(blank)))) if size == 0 => {
                let written =
                    self.begin(inode, &blank.name, Some(&blank.version), Claim::Exclusive)?;
                let open = self.open_draft(written.clone(), true);
                self.state.lock().handles.insert(handle, open);
                written.draft.resize(0)
            }
            (Node::Draft(written), opened) => {
                if let Some((handle, _)) = opened.filter(|_| size > written.draft.size()) {
                    self.note_mapper(thread, handle)?;
                }
                written.draft.resize(size)
            }
            _ if self.describe(inode, &node).size == size => Ok(()),
            _ => Err(Error::Damaged(Errno::PERM, IN_PLACE)),
        }
    }

    /// Fails if the file can no longer be saved. It saves nothing.
    pub fn sync(&self, handle: Handle) -> Result<()> {
        match self.opened(handle)? {
            Open::Draft { .. } | Open::Blank(_) => self.check(),
            _ => Ok(()),
        }
    }

    /// `thread` has closed one of a handle's descriptors, or the kernel has as that thread ends.
    pub fn flush(&self, thread: Thread, handle: Handle) -> Result<()> {
        match self.opened(handle)? {
            Open::Draft { written, can_write: true } => {
                self.state.lock().unsaved.give_last_turn(&written);
                self.note_close(thread)
            }
            Open::Blank(_) => self.note_close(thread),
            _ => Ok(()),
        }
    }

    /// The last of a handle's descriptors and mappings is gone.
    pub fn release(&self, handle: Handle) {
        self.read_ahead.close(handle);
        if let Err(error) = self.judge_mappers(handle)
            && let Ok(Open::Draft { written, .. }) = self.opened(handle)
        {
            self.report((written.inode, ""), &error);
        }
        let state = &mut *self.state.lock();
        let Some(Open::Draft { written, can_write }) = state.handles.remove(&handle) else {
            return;
        };
        let (handles, writing) = written.count_handle(can_write, -1);
        let draft = &written.draft;
        if can_write && writing == 0 && state.flaw.is_none() {
            draft.send_rest();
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

//! Notices that another program has removed, replaced or overwritten the store's files. Their handles
//! would go on working, so the node would pass for a copy until its next start.

use std::io;

use super::{Core, Error, Store, segment};
use crate::disk::Reach;

impl Store {
    /// The archive's files do not count. The store goes on without those, and has them replaced.
    pub(crate) async fn has_lost_files(&self) -> Result<bool, Error> {
        self.blocking(|core| {
            if core.files.is_any_gone()? || core.notes.is_any_gone(&*core.files.disk)? {
                return Ok(true);
            }
            let (alone, disk) = (core.alone()?, &*core.files.disk);
            // This first look holds up no note.
            if core.notes.archive.has_lost_any(disk).is_ok_and(|has_lost| has_lost) {
                core.notes.forget_lost_volumes(disk)?;
            }
            Ok(core.is_superblock_replaced(&alone)? || core.has_lost_a_commit()?)
        })
        .await
    }
}

impl Core {
    /// The caller must be [alone](Self::alone), so that no segment is removed or punched meanwhile.
    fn has_lost_a_commit(&self) -> io::Result<bool> {
        let witnesses = self.witnesses.lock().call();
        for sealed in witnesses {
            let usage = self.index.read().segments.get(&sealed.file()).copied();
            if usage.is_some_and(|it| it.live > 0 && it.punched_at.is_none()) {
                let file = self.files.reader(sealed.file(), Reach::Device)?;
                if file.size()? < sealed.span().end || segment::is_unwritten(&*file, sealed.entry)?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

//! Notices that another program has removed, replaced or overwritten the store's files. Their handles
//! would go on working, so the node would pass for a copy until its next start.

use std::collections::VecDeque;
use std::io;

use super::files::Kind;
use super::index::Sealed;
use super::{Core, Error, Store, record, segment};
use crate::disk::Reach;

/// More shows an old copy of a file for longer after it was put back, and costs each look a read more.
const MAX_WITNESSES: usize = 16;

/// Records that this process has committed. An old copy that is written over a file keeps the file's
/// inode, but lacks these.
#[derive(Default)]
pub(super) struct Witnesses {
    latest_small: Option<Sealed>,
    latest_large: Option<Sealed>,
    /// Those that were the latest at earlier looks. A later commit would hide the overwriting.
    earlier: VecDeque<Sealed>,
}

impl Witnesses {
    pub(super) fn note(&mut self, sealed: Sealed) {
        let is_small = sealed.file().kind == Kind::Small;
        *(if is_small { &mut self.latest_small } else { &mut self.latest_large }) = Some(sealed);
    }

    fn call(&mut self) -> VecDeque<Sealed> {
        self.earlier.extend(self.latest_small.take().into_iter().chain(self.latest_large.take()));
        self.earlier.drain(..self.earlier.len().saturating_sub(MAX_WITNESSES));
        self.earlier.clone()
    }
}

impl Store {
    pub(crate) async fn has_lost_files(&self) -> Result<bool, Error> {
        self.blocking(|core| {
            if core.files.is_any_gone()? {
                return Ok(true);
            }
            let alone = core.alone()?;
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
                let end = u64::from(sealed.offset) + record::length(&sealed) as u64;
                if file.size()? < end || segment::is_unwritten(&*file, sealed.entry)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

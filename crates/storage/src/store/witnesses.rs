//! The records by which the store can tell that one of its files has been overwritten.

use std::collections::VecDeque;

use super::files::Kind;
use super::sealed::Sealed;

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

    pub(super) fn call(&mut self) -> VecDeque<Sealed> {
        self.earlier.extend(self.latest_small.take().into_iter().chain(self.latest_large.take()));
        self.earlier.drain(..self.earlier.len().saturating_sub(MAX_WITNESSES));
        self.earlier.clone()
    }
}

//! A mirror's own writes, which need no second look when the destination's feed shows them.

use std::collections::HashSet;

use keelhaul_client::ChangeKind;
use parking_lot::Mutex;

/// A write that fails never shows. To forget one that does costs only a look.
const MOST: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Echoes(Mutex<HashSet<(String, ChangeKind, u64)>>);

impl Echoes {
    /// If someone else makes this very change first, the mirror's fails, and it looks again anyway.
    pub(crate) fn expect(&self, name: &str, kind: ChangeKind, version: u64) {
        let mut expected = self.0.lock();
        if expected.len() >= MOST {
            expected.clear();
        }
        expected.insert((name.into(), kind, version));
    }

    /// Says whether this change was expected.
    pub(crate) fn take(&self, name: &str, kind: ChangeKind, version: u64) -> bool {
        self.0.lock().remove(&(name.into(), kind, version))
    }
}

//! Lets a debug build play a later release, so that tests can upgrade a cluster.
//!
//! `KEELHAUL_REHEARSE` says by how many levels it is ahead. At those, each record, command and reply of the
//! catalog has the next format, and ends in a checksum, so this release can read none of them. A release
//! build has nothing of this, and `scripts/check-no-defects` looks for what might be left.

use std::sync::{LazyLock, OnceLock};

use super::{Knowledge, OWN};

static FIND: OnceLock<fn() -> Option<&'static Knowledge>> = OnceLock::new();

/// For the simulator, whose processes share one real one: `find` gives the calling one's own.
pub fn keep_apart(find: fn() -> Option<&'static Knowledge>) {
    FIND.get_or_init(|| find);
}

pub(super) fn process() -> &'static Knowledge {
    static PROCESS: LazyLock<Knowledge> = LazyLock::new(|| {
        let ahead = std::env::var("KEELHAUL_REHEARSE").ok().and_then(|it| it.parse::<u8>().ok());
        Knowledge::new(OWN + u32::from(ahead.unwrap_or(0)))
    });
    FIND.get().and_then(|find| find()).unwrap_or(&PROCESS)
}

//! Which build of Keelhaul this is.

use std::fmt;
use std::sync::OnceLock;

use crate::chunk::Program;
use crate::level;

static COMMIT: OnceLock<&str> = OnceLock::new();

impl Program {
    /// Only the binary knows it, so that a new commit has no other crate compiled again.
    pub fn set_commit(commit: &'static str) {
        COMMIT.get_or_init(|| commit);
    }

    /// This one. A node that has a folder must give the `floor` that is recorded there.
    pub fn own() -> Self {
        Self {
            release: env!("CARGO_PKG_VERSION").into(),
            commit: COMMIT.get().copied().unwrap_or("unknown").into(),
            level: level::newest(),
            floor: level::known().floor,
        }
    }
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (commit {})", self.release, self.commit)
    }
}

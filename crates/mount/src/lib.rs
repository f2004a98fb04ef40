//! Shows a folder of a bucket as a file system. To the cluster it is only a client.
//!
//! A [`Volume`] is the file system's logic, and knows nothing of the kernel. A [`Mount`] serves one
//! through FUSE, and a [`Warden`] runs its job. `docs/design/mount.md` says how they keep the promises.

mod buffers;
mod draft;
mod error;
mod exit;
mod folder;
mod fuse;
mod mount;
mod numbers;
mod parts;
mod processes;
mod read_ahead;
mod spool;
mod volume;
mod warden;

pub use error::{Error, Result};
pub use mount::Mount;
pub use numbers::{Handle, Inode, ROOT, Thread};
pub use processes::{Fate, Followed, Processes};
pub use spool::{Spool, SpoolFolder, Spools};
pub use volume::{
    Access, Attributes, Claim, Flaw, Job, Kind, Options, Prepared, Unfinished, Unprepared, Volume,
};
pub use warden::{Ending, Warden, keep_watch};

//! Shows a folder of a bucket as a file system. To the cluster it is only a client.
//!
//! A [`Volume`] is the file system's logic, and knows nothing of the kernel. A [`Mount`] serves one
//! through FUSE. `docs/design/mount.md` says how they keep the promises.

mod draft;
mod error;
mod fuse;
mod mount;
mod parts;
mod processes;
mod read_ahead;
mod spool;
mod volume;

pub use error::{Error, Result};
pub use mount::Mount;
pub use processes::{Moment, Processes, Procfs, Thread};
pub use spool::{Spool, SpoolFolder, Spools};
pub use volume::{Access, Attributes, Handle, Inode, Kind, Options, Saving, Unfinished, Volume};

//! The numbers by which the kernel names things.

/// The number of a folder, of one version of an object, or of a file that is being written.
pub type Inode = u64;

/// The inode of the top folder.
pub const ROOT: Inode = 1;

/// The number of an open file or folder.
pub type Handle = u64;

/// The id of the thread that has made a call. It is 0 if the mount cannot see that thread.
pub type Thread = u32;

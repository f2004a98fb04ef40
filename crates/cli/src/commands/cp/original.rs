//! The source of a move, which may be removed only if it is still what was copied.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use anyhow::{bail, ensure};
use keelhaul_client::{Client, Condition, DeleteOptions, ErrorKind, ObjectInfo};
use tokio::task::block_in_place;

use super::local;
use crate::remote::{Location, Url};

/// A source as it was before its copy began.
pub(super) enum Original<'a> {
    Object { url: &'a Url, version: u64 },
    File { path: &'a Path, stamp: Stamp },
}

/// A file's inode, size and time of modification.
#[derive(PartialEq)]
pub(super) struct Stamp(u64, u64, i64, i64);

impl<'a> Original<'a> {
    pub(super) async fn find(client: &Client, source: &'a Location) -> anyhow::Result<Self> {
        Ok(match source {
            Location::Remote(url) => {
                let version = client.head(&url.bucket, &url.name, None).await?.version;
                Self::Object { url, version }
            }
            Location::Local(path) if fs::metadata(path)?.is_file() => {
                Self::File { path, stamp: Stamp::of(path)? }
            }
            _ => bail!("only a regular file can be moved"),
        })
    }

    /// Removes it, if its `copy` is of what it holds now.
    pub(super) async fn remove(self, client: &Client, copy: &ObjectInfo) -> anyhow::Result<()> {
        // That is no failed condition of the caller's, whose exit code says that DEST exists.
        const CHANGED: &str = "it has changed";
        match self {
            Self::Object { url, version } => {
                let condition = Some(Condition::Version(version));
                let options = DeleteOptions { condition, ..DeleteOptions::default() };
                match client.delete(&url.bucket, &url.name, options).await {
                    Err(error) if error.kind() == ErrorKind::ConditionFailed => bail!(CHANGED),
                    deleted => _ = deleted?,
                }
            }
            Self::File { path, stamp } => {
                ensure!(block_in_place(|| stamp.holds(path, copy))?, CHANGED);
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

impl Stamp {
    fn of(path: &Path) -> io::Result<Self> {
        let file = fs::metadata(path)?;
        Ok(Self(file.ino(), file.size(), file.mtime(), file.mtime_nsec()))
    }

    /// Whether the file that had this stamp still has the bytes of its `copy`. No time is proof of
    /// that: it can be set back, and a store through a mapping need not move it.
    fn holds(self, path: &Path, copy: &ObjectInfo) -> io::Result<bool> {
        Ok(local::checksum(path)? == copy.checksum && Self::of(path)? == self)
    }
}

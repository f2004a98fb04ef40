//! The source of a move, which may be removed only if it is still what was copied.

use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use keelhaul_client::{Client, Condition, DeleteOptions, ErrorKind, FileChanged, ObjectInfo};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use tokio::sync::Mutex;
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

    /// Makes the failure of its copy a failed condition, if the cause is that it has changed.
    pub(super) fn explain(error: anyhow::Error) -> anyhow::Error {
        let mut causes = error.chain().filter_map(|it| it.downcast_ref::<io::Error>()?.get_ref());
        if causes.any(|it| it.is::<FileChanged>()) { changed().into() } else { error }
    }

    /// Removes it, if its `copy` is of what it holds now.
    pub(super) async fn remove(self, client: &Client, copy: &ObjectInfo) -> anyhow::Result<()> {
        match self {
            Self::Object { url, version } => {
                let condition = Some(Condition::Version(version));
                let options = DeleteOptions { condition, ..DeleteOptions::default() };
                client.delete(&url.bucket, &url.name, options).await?;
            }
            Self::File { path, stamp } => {
                ensure!(block_in_place(|| stamp.holds(path, copy))?, changed());
                // One at a time, so that a kill leaves at most one under another name.
                static TURN: Mutex<()> = Mutex::const_new(());
                let _turn = TURN.lock().await;
                block_in_place(|| {
                    ensure!(Stamp::of(path)? == stamp, changed());
                    stamp.remove(path, copy)
                })?;
            }
        }
        Ok(())
    }
}

fn changed() -> keelhaul_model::Error {
    keelhaul_model::Error::new(ErrorKind::ConditionFailed, "it has changed")
}

impl Stamp {
    fn of(path: &Path) -> io::Result<Self> {
        let file = fs::metadata(path)?;
        Ok(Self(file.ino(), file.size(), file.mtime(), file.mtime_nsec()))
    }

    /// Whether the file that had this stamp still has the bytes of its `copy`. No time is proof of
    /// that: it can be set back, and a store through a mapping need not move it.
    fn holds(&self, path: &Path, copy: &ObjectInfo) -> io::Result<bool> {
        Ok(local::checksum(path)? == copy.checksum && Self::of(path)? == *self)
    }

    /// Removes the file that has this stamp. Another could take its name between a look and an unlink,
    /// so it first gets a name that nobody else uses.
    fn remove(&self, path: &Path, copy: &ObjectInfo) -> anyhow::Result<()> {
        let aside = local::draft_beside(path);
        match fs::rename(path, &aside) {
            // A move must be able to empty a disk that has no room for another name.
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                ensure!(Self::of(path)? == *self, changed());
                return Ok(fs::remove_file(path)?);
            }
            renamed => renamed?,
        }
        // Some file systems give a file another inode when it is renamed.
        let is_copied = |now: Self| now == *self || now.holds(&aside, copy).unwrap_or(false);
        if Self::of(&aside).is_ok_and(is_copied) {
            return Ok(fs::remove_file(aside)?);
        }
        let put_back = match renameat_with(CWD, &aside, CWD, path, RenameFlags::NOREPLACE) {
            // NFS and many FUSE drivers lack the flag.
            Err(Errno::INVAL) if !path.exists() => fs::rename(&aside, path),
            renamed => renamed.map_err(Into::into),
        };
        put_back.with_context(|| format!("it has changed, and is left as {}", aside.display()))?;
        Err(changed().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_takes_the_name_after_the_last_look_stays() {
        let folder = tempfile::tempdir().unwrap();
        let (path, next) = (folder.path().join("a"), folder.path().join("b"));
        fs::write(&path, "old").unwrap();
        let stamp = Stamp::of(&path).unwrap();
        fs::write(&next, "new").unwrap();
        fs::rename(next, &path).unwrap();

        assert!(stamp.remove(&path, &ObjectInfo::default()).is_err());
        assert_eq!(fs::read(&path).unwrap(), b"new");
        Stamp::of(&path).unwrap().remove(&path, &ObjectInfo::default()).unwrap();
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
    }
}

//! The source of a move, which may be removed only if it is still what was copied.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::bail;
use keelhaul_client::{Client, Condition, DeleteOptions, ErrorKind};

use crate::remote::{Location, Url};

/// A source as it was before its copy began.
pub(super) enum Original<'a> {
    Object { url: &'a Url, version: u64 },
    File { path: &'a Path, stamp: Stamp },
}

/// A file's inode, size and time of change. Any write to the file changes it.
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

    pub(super) async fn remove(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Object { url, version } => {
                let condition = Some(Condition::Version(version));
                let options = DeleteOptions { condition, ..DeleteOptions::default() };
                client.delete(&url.bucket, &url.name, options).await?;
            }
            Self::File { path, stamp } if Stamp::of(path)? == stamp => fs::remove_file(path)?,
            Self::File { .. } => {
                bail!(keelhaul_model::Error::new(ErrorKind::ConditionFailed, "it has changed"))
            }
        }
        Ok(())
    }
}

impl Stamp {
    fn of(path: &Path) -> std::io::Result<Self> {
        let file = fs::metadata(path)?;
        Ok(Self(file.ino(), file.size(), file.mtime(), file.mtime_nsec()))
    }
}

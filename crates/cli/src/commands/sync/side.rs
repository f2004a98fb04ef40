//! One side of a sync: a folder on a disk, or in a bucket.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use futures::{TryStreamExt, future};
use keelhaul_client::{Client, DeleteOptions, Entry};
use tokio::task::{block_in_place, spawn_blocking};

use crate::commands::cp::local;
use crate::remote::walk::{Found, Walk};
use crate::remote::{Location, Patterns, Url};

pub(super) enum Side {
    Disk(PathBuf),
    Store(Url),
}

/// All that a side holds, by name within it.
pub(super) type Inventory = BTreeMap<String, Item>;

#[derive(Clone, Copy)]
pub(super) enum Item {
    File {
        size: u64,
    },
    Object {
        size: u64,
        checksum: u64,
    },
    /// A link that is not followed, a pipe or a device.
    Special,
}

impl Side {
    pub(super) fn new(location: &Location) -> anyhow::Result<Self> {
        match location {
            Location::Local(path) => Ok(Self::Disk(path.clone())),
            Location::Remote(url) => Ok(Self::Store(url.folder())),
            Location::Standard => bail!("- is not a folder"),
        }
    }

    /// Links are followed, as by `cp -r`.
    pub(super) async fn list_source(
        &self,
        client: &Client,
        patterns: &Patterns,
    ) -> anyhow::Result<Inventory> {
        match self {
            Self::Disk(root) => walk(root.clone(), patterns.clone(), true).await,
            Self::Store(folder) => list(client, folder).await,
        }
    }

    /// Links are not followed, so all that it finds is really inside.
    pub(super) async fn list_dest(
        &self,
        client: &Client,
        patterns: &Patterns,
    ) -> anyhow::Result<Inventory> {
        match self {
            Self::Disk(root) if !root.try_exists()? => Ok(Inventory::new()),
            Self::Disk(root) => walk(root.clone(), patterns.clone(), false).await,
            Self::Store(folder) => list(client, folder).await,
        }
    }

    pub(super) fn locate(&self, name: &str) -> anyhow::Result<Location> {
        match self {
            Self::Disk(root) => Location::under(root, name),
            Self::Store(folder) => Ok(Location::Remote(folder.join(name))),
        }
    }

    pub(super) fn expect_no_detour(&self, name: &str) -> anyhow::Result<()> {
        let Self::Disk(root) = self else { return Ok(()) };
        Location::expect_no_detour(root, name)
    }

    /// Whether a file is called `name`, though the list lacked it. A list of objects misses none that
    /// exists throughout, but the reading of a folder can.
    pub(super) fn has_after_all(&self, name: &str) -> anyhow::Result<bool> {
        use io::ErrorKind::{InvalidFilename, NotADirectory, NotFound};
        let Ok(Location::Local(path)) = self.locate(name) else { return Ok(false) };
        match block_in_place(|| path.metadata()) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory | InvalidFilename) => {
                Ok(false)
            }
            found => Ok(!local::is_draft(&path) && !found.context(Location::Local(path))?.is_dir()),
        }
    }

    /// Removes `name`, and on a disk, the folders that this leaves empty.
    pub(super) async fn remove(&self, client: &Client, name: &str) -> anyhow::Result<()> {
        match self {
            Self::Disk(root) => block_in_place(|| {
                fs::remove_file(root.join(name))?;
                let mut folders = name.rmatch_indices('/').map(|(end, _)| root.join(&name[..end]));
                _ = folders.try_for_each(fs::remove_dir);
                Ok(())
            }),
            Self::Store(folder) => {
                let Url { bucket, name } = folder.join(name);
                Ok(client.delete(&bucket, &name, DeleteOptions::default()).await.map(drop)?)
            }
        }
    }
}

impl Item {
    pub(super) fn size(&self) -> Option<u64> {
        match *self {
            Self::File { size } | Self::Object { size, .. } => Some(size),
            Self::Special => None,
        }
    }

    pub(super) fn is_marker(&self, name: &str) -> bool {
        (name.is_empty() || name.ends_with('/')) && self.size() == Some(0)
    }

    /// An object's came with the list. A file is read for it.
    pub(super) async fn checksum(&self, at: &Location) -> anyhow::Result<u64> {
        match (*self, at.clone()) {
            (Self::Object { checksum, .. }, _) => Ok(checksum),
            (Self::File { .. }, Location::Local(path)) => {
                spawn_blocking(move || local::checksum(&path))
                    .await?
                    .with_context(|| at.to_string())
            }
            _ => bail!("{at} is not a regular file"),
        }
    }
}

async fn list(client: &Client, folder: &Url) -> anyhow::Result<Inventory> {
    let item = |Entry { name, object }| {
        let item = object.map(|it| Item::Object { size: it.size, checksum: it.checksum });
        future::ok(name.strip_prefix(&folder.name).map(str::to_owned).zip(item))
    };
    let entries = client.list(&folder.bucket, folder.as_prefix());
    entries.try_filter_map(item).try_collect().await.with_context(|| folder.clone())
}

async fn walk(root: PathBuf, patterns: Patterns, is_source: bool) -> anyhow::Result<Inventory> {
    let walk = move || {
        ensure!(root.is_dir(), "{} is not a folder", Location::Local(root));
        let mut inventory = Inventory::new();
        for entry in Walk::new(&root, &patterns, is_source) {
            let (path, item) = match entry? {
                (path, _) if local::is_draft(&path) => continue,
                (path, Found::File { size }) => (path, Item::File { size }),
                // A link to nowhere fails alone, and only if the patterns choose it.
                (path, Found::Special | Found::LinkToNowhere(_)) => (path, Item::Special),
            };
            let name = path.strip_prefix(&root)?;
            match name.to_str() {
                Some(name) => drop(inventory.insert(name.to_owned(), item)),
                None => ensure!(!patterns.admit(&name.to_string_lossy()), "{path:?} is not UTF-8"),
            }
        }
        Ok(inventory)
    };
    spawn_blocking(walk).await?
}

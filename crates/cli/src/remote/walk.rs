//! Finds the files under a folder on a disk.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};

use super::{Location, Patterns};

/// How often a folder that keeps changing is read. A name is missed only if it is replaced during each.
const MAX_READINGS: usize = 8;

/// What is under a folder, and is not a folder.
pub(crate) enum Found {
    File {
        size: u64,
    },
    /// A link that is not followed, a pipe or a device.
    Special,
    /// A link that was to be followed.
    LinkToNowhere(io::Error),
}

/// Gives each path under a root. A folder that is excluded is not looked into, so nothing that is wrong
/// with it, or in it, is an error.
pub(crate) struct Walk<'a> {
    root: &'a Path,
    patterns: &'a Patterns,
    follows_links: bool,
    /// The paths that are yet to be looked at, last first, each with its depth.
    pending: Vec<(PathBuf, usize)>,
    /// The device and the inode of each folder on the way to the latest.
    above: Vec<(u64, u64)>,
}

impl<'a> Walk<'a> {
    pub(crate) fn new(root: &'a Path, patterns: &'a Patterns, follows_links: bool) -> Self {
        Self { root, patterns, follows_links, pending: vec![(root.into(), 0)], above: Vec::new() }
    }

    fn visit(&mut self, path: &Path, depth: usize) -> anyhow::Result<Option<Found>> {
        let is_followed = depth == 0 || self.follows_links;
        let name = path.strip_prefix(self.root)?.to_string_lossy();
        let is_excluded = depth > 0 && self.patterns.exclude_folder(&name);
        let folder = match if is_followed { path.metadata() } else { path.symlink_metadata() } {
            Ok(it) if it.is_file() => return Ok(Some(Found::File { size: it.len() })),
            Ok(it) if !it.is_dir() => return Ok(Some(Found::Special)),
            _ if is_excluded => return Ok(None),
            Err(error) if depth == 0 => return Err(error.into()),
            Err(error) if path.is_symlink() => return Ok(Some(Found::LinkToNowhere(error))),
            // It has gone since its folder was read.
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.is_there(path, depth) => {
                return Ok(None);
            }
            folder => folder?,
        };
        self.above.truncate(depth);
        ensure!(!self.above.contains(&identity(&folder)), "it is a loop of links");
        self.above.push(identity(&folder));
        self.pending.extend(names_in(path)?.iter().rev().map(|it| (path.join(it), depth + 1)));
        Ok(None)
    }

    /// Whether the folder in which `path` was found is still in its place.
    fn is_there(&self, path: &Path, depth: usize) -> bool {
        let folder = path.parent().and_then(|it| it.metadata().ok());
        folder.is_some_and(|it| identity(&it) == self.above[depth - 1])
    }
}

impl Iterator for Walk<'_> {
    type Item = anyhow::Result<(PathBuf, Found)>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let (path, depth) = self.pending.pop()?;
            let found = self.visit(&path, depth).with_context(|| Location::Local(path.clone()));
            if let Some(found) = found.transpose() {
                return Some(found.map(|found| (path, found)));
            }
        }
    }
}

fn identity(folder: &fs::Metadata) -> (u64, u64) {
    (folder.dev(), folder.ino())
}

/// One reading of a folder may miss a name that is replaced meanwhile, though it exists throughout.
pub(crate) fn names_in(folder: &Path) -> io::Result<BTreeSet<OsString>> {
    let mut names = BTreeSet::new();
    for _ in 0..MAX_READINGS {
        let before = folder.metadata()?.modified()?;
        for entry in fs::read_dir(folder)? {
            names.insert(entry?.file_name());
        }
        if folder.metadata()?.modified()? == before {
            break;
        }
    }
    Ok(names)
}

//! Finds the files under a folder on a disk.

use std::collections::BTreeMap;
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
    /// The paths that are yet to be looked at, last first, each with its depth and whether it
    /// seemed to be a folder.
    pending: Vec<(PathBuf, usize, bool)>,
    /// The device and the inode of each folder on the way to the latest.
    above: Vec<(u64, u64)>,
}

impl<'a> Walk<'a> {
    pub(crate) fn new(root: &'a Path, patterns: &'a Patterns, follows_links: bool) -> Self {
        Self {
            root,
            patterns,
            follows_links,
            pending: vec![(root.into(), 0, true)],
            above: Vec::new(),
        }
    }

    fn visit(
        &mut self,
        path: &Path,
        depth: usize,
        was_folder: bool,
    ) -> anyhow::Result<Option<Found>> {
        let is_followed = depth == 0 || self.follows_links;
        let name = path.strip_prefix(self.root)?.to_string_lossy();
        let is_excluded = depth > 0 && self.patterns.exclude_folder(&name);
        let folder = match if is_followed { path.metadata() } else { path.symlink_metadata() } {
            Ok(it) if it.is_file() => return Ok(Some(Found::File { size: it.len() })),
            Ok(it) if !it.is_dir() => return Ok(Some(Found::Special)),
            _ if is_excluded => return Ok(None),
            Err(error) if depth == 0 => return Err(error.into()),
            Err(error) if path.is_symlink() => return Ok(Some(Found::LinkToNowhere(error))),
            // A name that has gone may have been renamed, so what it held would be left out.
            Err(error) if is_gone(&error) && !was_folder && !self.patterns.admit(&name) => {
                return Ok(None);
            }
            folder => folder?,
        };
        self.above.truncate(depth);
        ensure!(!self.above.contains(&identity(&folder)), "it is a loop of links");
        self.above.push(identity(&folder));
        let names = names_in(path)?.into_iter().rev();
        self.pending.extend(names.map(|(name, is_folder)| (path.join(name), depth + 1, is_folder)));
        Ok(None)
    }
}

impl Iterator for Walk<'_> {
    type Item = anyhow::Result<(PathBuf, Found)>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let (path, depth, was_folder) = self.pending.pop()?;
            let found =
                self.visit(&path, depth, was_folder).with_context(|| Location::Local(path.clone()));
            if let Some(found) = found.transpose() {
                return Some(found.map(|found| (path, found)));
            }
        }
    }
}

fn identity(folder: &fs::Metadata) -> (u64, u64) {
    (folder.dev(), folder.ino())
}

fn is_gone(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
}

/// Each name, and whether it may be a folder's. One reading of a folder can miss a name that is replaced
/// meanwhile, though it exists throughout.
pub(crate) fn names_in(folder: &Path) -> io::Result<BTreeMap<OsString, bool>> {
    let mut names = BTreeMap::new();
    for _ in 0..MAX_READINGS {
        let (before, earlier) = (folder.metadata()?.modified()?, std::mem::take(&mut names));
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            names.insert(entry.file_name(), !entry.file_type().is_ok_and(|it| it.is_file()));
        }
        for (name, was_folder) in earlier {
            let has_gone = || folder.join(&name).symlink_metadata().is_err_and(|it| is_gone(&it));
            if !names.contains_key(&name) && !has_gone() {
                names.insert(name, was_folder);
            }
        }
        if folder.metadata()?.modified()? == before {
            break;
        }
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_is_renamed_during_the_walk_is_an_error() {
        let (root, patterns) = (tempfile::tempdir().unwrap(), Patterns::default());
        fs::write(root.path().join("a"), "").unwrap();
        fs::create_dir(root.path().join("b")).unwrap();
        let mut walk = Walk::new(root.path(), &patterns, false);
        assert!(walk.next().unwrap().is_ok());
        fs::rename(root.path().join("b"), root.path().join("c")).unwrap();
        assert!(walk.next().unwrap().is_err());
    }
}

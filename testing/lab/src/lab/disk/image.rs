//! A tree of files in memory, which keeps no more promises than POSIX makes: a file's bytes are
//! durable once it is synced, and its name once its folder is.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::path::Path;
use std::{fs, io};

use fuser::Errno;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::file::{File, PAGE};

pub(super) const ROOT: u64 = 1;

pub(super) type Names = BTreeMap<OsString, u64>;

/// What a power cut does to writes that were not synced.
#[derive(Clone, Copy, Debug)]
pub enum Loss {
    /// All are lost.
    All,
    /// Each 4 KiB page, each file's size and each folder's names survive or not, by this seed.
    Torn(u64),
}

/// All that a disk holds. Images share the pages that they have in common.
#[derive(Clone)]
pub struct Image {
    inodes: BTreeMap<u64, Inode>,
    last_inode: u64,
}

#[derive(Clone)]
pub(super) enum Inode {
    File(File),
    Folder(Folder),
}

#[derive(Clone, Default)]
pub(super) struct Folder {
    pub(super) visible: Names,
    pub(super) durable: Names,
}

impl Default for Image {
    fn default() -> Self {
        Self { inodes: [(ROOT, Inode::Folder(Folder::default()))].into(), last_inode: ROOT }
    }
}

impl Image {
    /// What would be left of it. An image of a running node should go through this before use.
    #[must_use]
    pub fn after_power_cut(mut self, loss: Loss) -> Self {
        let mut rng = match loss {
            Loss::All => None,
            Loss::Torn(seed) => Some(StdRng::seed_from_u64(seed)),
        };
        let mut survives = || rng.as_mut().is_some_and(|rng| rng.random());
        for inode in self.inodes.values_mut() {
            match inode {
                Inode::File(file) => file.lose_power(&mut survives),
                Inode::Folder(folder) if survives() => folder.durable = folder.visible.clone(),
                Inode::Folder(folder) => folder.visible = folder.durable.clone(),
            }
        }
        self.collect([]);
        self
    }

    /// Copies a real folder's contents into `parent`, as synced.
    pub(super) fn import(&mut self, parent: u64, path: &Path) -> io::Result<()> {
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            let is_folder = entry.file_type()?.is_dir();
            let inode = if is_folder {
                Inode::Folder(Folder::default())
            } else {
                Inode::File(synced_file(&fs::read(entry.path())?))
            };
            let number = self.create(parent, &entry.file_name(), inode).expect("a new name");
            if is_folder {
                self.import(number, &entry.path())?;
            }
        }
        let folder = self.folder(parent).expect("a folder");
        folder.durable = folder.visible.clone();
        Ok(())
    }

    pub(super) fn inode(&mut self, number: u64) -> Result<&mut Inode, Errno> {
        self.inodes.get_mut(&number).ok_or(Errno::ENOENT)
    }

    pub(super) fn file(&mut self, number: u64) -> Result<&mut File, Errno> {
        match self.inode(number)? {
            Inode::File(file) => Ok(file),
            Inode::Folder(_) => Err(Errno::EISDIR),
        }
    }

    pub(super) fn folder(&mut self, number: u64) -> Result<&mut Folder, Errno> {
        match self.inode(number)? {
            Inode::Folder(folder) => Ok(folder),
            Inode::File(_) => Err(Errno::ENOTDIR),
        }
    }

    pub(super) fn files(&self) -> impl Iterator<Item = (u64, &File)> {
        self.inodes.iter().filter_map(|(&number, inode)| match inode {
            Inode::File(file) => Some((number, file)),
            Inode::Folder(_) => None,
        })
    }

    pub(super) fn used(&self) -> u64 {
        self.files().map(|(_, file)| file.footprint()).sum()
    }

    pub(super) fn find(&mut self, parent: u64, name: &OsStr) -> Result<u64, Errno> {
        self.folder(parent)?.visible.get(name).copied().ok_or(Errno::ENOENT)
    }

    pub(super) fn create(&mut self, parent: u64, name: &OsStr, new: Inode) -> Result<u64, Errno> {
        if self.find(parent, name).is_ok() {
            return Err(Errno::EEXIST);
        }
        self.last_inode += 1;
        let number = self.last_inode;
        self.folder(parent)?.visible.insert(name.to_owned(), number);
        self.inodes.insert(number, new);
        Ok(number)
    }

    /// Gives a file another name, which like any other is durable once its folder is synced.
    pub(super) fn link(&mut self, file: u64, parent: u64, name: &OsStr) -> Result<(), Errno> {
        self.file(file)?;
        if self.find(parent, name).is_ok() {
            return Err(Errno::EEXIST);
        }
        self.folder(parent)?.visible.insert(name.to_owned(), file);
        Ok(())
    }

    /// How many names an inode has.
    pub(super) fn links(&self, number: u64) -> u32 {
        let names_in = |inode: &Inode| match inode {
            Inode::Folder(folder) => folder.visible.values().filter(|it| **it == number).count(),
            Inode::File(_) => 0,
        };
        self.inodes.values().map(names_in).sum::<usize>() as u32
    }

    pub(super) fn remove(&mut self, parent: u64, name: &OsStr) -> Result<(), Errno> {
        let number = self.find(parent, name)?;
        if self.folder(number).is_ok_and(|folder| !folder.visible.is_empty()) {
            return Err(Errno::ENOTEMPTY);
        }
        self.folder(parent)?.visible.remove(name);
        Ok(())
    }

    pub(super) fn rename(&mut self, from: (u64, &OsStr), to: (u64, &OsStr)) -> Result<(), Errno> {
        let number = self.find(from.0, from.1)?;
        if self.find(to.0, to.1).is_ok() {
            self.remove(to.0, to.1)?;
        }
        self.folder(from.0)?.visible.remove(from.1);
        self.folder(to.0)?.visible.insert(to.1.to_owned(), number);
        Ok(())
    }

    /// Frees the inodes that are not `in_use`, have no name, and could get none back.
    pub(super) fn collect(&mut self, in_use: impl IntoIterator<Item = u64>) {
        let mut reached = BTreeSet::new();
        let mut next: Vec<_> = in_use.into_iter().chain([ROOT]).collect();
        while let Some(number) = next.pop() {
            if reached.insert(number)
                && let Ok(folder) = self.folder(number)
            {
                next.extend(folder.visible.values().chain(folder.durable.values()));
            }
        }
        self.inodes.retain(|number, _| reached.contains(number));
    }
}

fn synced_file(bytes: &[u8]) -> File {
    let mut file = File::default();
    let pages = bytes.chunks(PAGE as usize).zip((0..).step_by(PAGE as usize));
    for (page, offset) in pages.filter(|(page, _)| **page != [0; PAGE as usize]) {
        file.write(offset, page);
    }
    file.resize(bytes.len() as u64);
    let changes = file.begin_sync();
    file.finish_sync(changes);
    file
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hard_link_survives_a_power_cut_only_if_its_own_folder_was_synced() {
        let (mut image, name) = (Image::default(), OsStr::new("table"));
        let sync = |image: &mut Image, number| {
            let folder = image.folder(number).unwrap();
            folder.durable = folder.visible.clone();
        };
        let file = image.create(ROOT, name, Inode::File(synced_file(b"rows"))).unwrap();
        let copy = image.create(ROOT, "copy".as_ref(), Inode::Folder(Folder::default())).unwrap();
        image.link(file, copy, name).unwrap();
        assert_eq!(image.links(file), 2);
        image.remove(ROOT, name).unwrap();
        sync(&mut image, ROOT);
        assert!(image.clone().after_power_cut(Loss::All).file(file).is_err());

        sync(&mut image, copy);
        let mut image = image.after_power_cut(Loss::All);
        assert_eq!(image.find(copy, name).ok(), Some(file));
        assert_eq!(image.file(file).unwrap().read(0, 9), b"rows");
    }
}

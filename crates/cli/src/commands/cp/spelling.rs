//! Keeps a download from replacing the file of another name.
//!
//! A drive that ignores case takes `take.MP4` and `take.mp4` for one file. Only the names that a folder
//! lists can tell that, since such a drive may give one file two inodes.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::ensure;
use keelhaul_node::files;
use tokio::sync::{Mutex, MutexGuard};

use crate::remote::{Location, walk};

/// How many folders' names are kept, beside those on the way to the latest file.
const MAX_FOLDERS: usize = 64;

/// The names in the folders that downloads have used lately.
pub(super) struct Spellings(BTreeMap<PathBuf, BTreeMap<OsString, bool>>);

impl Spellings {
    /// Hold it until the file is in place, so that no other download comes between.
    pub(super) async fn lock() -> MutexGuard<'static, Self> {
        static SPELLINGS: Mutex<Spellings> = Mutex::const_new(Spellings(BTreeMap::new()));
        SPELLINGS.lock().await
    }

    /// Makes the folders that `dest` lacks, and returns those that have got a new name.
    pub(super) fn make_way<'a>(
        &mut self,
        dest: &'a Path,
        object: &str,
    ) -> anyhow::Result<Vec<&'a Path>> {
        self.expect_own(dest, object)?;
        let is_missing = |it: &&Path| !it.as_os_str().is_empty() && !it.exists();
        let missing = Vec::from_iter(dest.ancestors().skip(1).take_while(is_missing));
        for folder in missing.iter().rev() {
            match fs::create_dir(folder) {
                // Another process has made it, in a spelling of its own.
                Err(_) if folder.is_dir() => continue,
                made => made?,
            }
            let names = self.0.entry(files::folder_of(folder).into()).or_default();
            names.extend(folder.file_name().map(|name| (name.into(), true)));
        }
        Ok(missing.into_iter().map(files::folder_of).collect())
    }

    /// Fails if the drive has another spelling of a part of `dest` that comes from `object`.
    pub(super) fn expect_own(&mut self, dest: &Path, object: &str) -> anyhow::Result<()> {
        if self.0.len() > MAX_FOLDERS {
            self.0.retain(|folder, _| dest.starts_with(folder));
        }
        let parts = dest.ancestors().zip(object.rsplit('/').map(OsStr::new));
        for (path, part) in parts.take_while(|(path, part)| path.file_name() == Some(part)) {
            ensure!(
                !path.try_exists()? || self.lists(files::folder_of(path), part)?,
                "the drive takes {} for a name that it has in another case or spelling: \
                 rename or remove that",
                Location::Local(path.into())
            );
        }
        Ok(())
    }

    fn lists(&mut self, folder: &Path, name: &OsStr) -> io::Result<bool> {
        let names = self.0.entry(folder.into()).or_default();
        if !names.contains_key(name) {
            *names = match walk::names_in(folder) {
                // A drop box may be written to, and not read.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(true),
                names => names?,
            };
        }
        Ok(names.contains_key(name))
    }
}

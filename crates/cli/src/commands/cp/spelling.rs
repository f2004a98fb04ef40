//! Keeps a download from replacing the file of another name.
//!
//! A drive that ignores case takes `take.MP4` and `take.mp4` for one file. Only the names that a folder
//! lists can tell that, since such a drive may give one file two inodes.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use keelhaul_node::files;
use tokio::sync::{Mutex, MutexGuard};

use crate::remote::{Location, walk};

/// How many folders' names are kept, beside those on the way to the latest file.
const MAX_FOLDERS: usize = 64;

/// The names in the folders where files were replaced lately.
pub(super) struct Spellings(BTreeMap<PathBuf, BTreeSet<OsString>>);

impl Spellings {
    /// Hold it until the file is in place, so that no other download comes between.
    pub(super) async fn lock() -> MutexGuard<'static, Self> {
        static SPELLINGS: Mutex<Spellings> = Mutex::const_new(Spellings(BTreeMap::new()));
        SPELLINGS.lock().await
    }

    /// Fails if `dest` exists, and the drive spells a part that it has from `object` in another way.
    pub(super) fn expect_own(&mut self, dest: &Path, object: &str) -> anyhow::Result<()> {
        if !dest.try_exists()? {
            return Ok(());
        }
        if self.0.len() > MAX_FOLDERS {
            self.0.retain(|folder, _| dest.starts_with(folder));
        }
        let parts = dest.ancestors().zip(object.rsplit('/').map(OsStr::new));
        for (path, part) in parts.take_while(|(path, part)| path.file_name() == Some(part)) {
            ensure!(
                self.lists(files::folder_of(path), part)?,
                "the drive takes {} for a name that it has in another case or spelling: \
                 rename or remove that",
                Location::Local(path.into())
            );
        }
        Ok(())
    }

    fn lists(&mut self, folder: &Path, name: &OsStr) -> io::Result<bool> {
        let names = self.0.entry(folder.into()).or_default();
        if !names.contains(name) {
            *names = match walk::names_in(folder) {
                // A drop box may be written to, and not read.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(true),
                names => names?,
            };
        }
        Ok(names.contains(name))
    }
}

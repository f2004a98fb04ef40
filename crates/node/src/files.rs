//! Small files that must be whole or absent: configs, certificates and keys.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crate::Error;

/// Reads a text file.
pub fn read(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(|cause| Error::File {
        action: "read",
        path: path.to_owned(),
        cause,
    })
}

/// Replaces a file, atomically and durably, making its folder if need be.
pub fn write(path: &Path, text: &str) -> Result<(), Error> {
    write_with_mode(path, text, 0o644)
}

/// Like [`write()`], for a secret: at no moment can another user open it.
pub fn write_private(path: &Path, text: &str) -> Result<(), Error> {
    write_with_mode(path, text, 0o600)
}

fn write_with_mode(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let replace = || -> io::Result<()> {
        let folder = folder_of(path);
        create_folder(folder)?;
        let draft = folder.join(format!(".draft-{:016x}", rand::random::<u64>()));
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        sync_folder(folder)
    };
    replace().map_err(|cause| Error::File { action: "write", path: path.to_owned(), cause })
}

/// The folder that holds `path`, which for a bare name is the working folder.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes a folder and any that are missing above it, durably. A synced file is still lost in a
/// power cut if the name of a folder on the way to it is not.
pub fn create_folder(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(sync_folder)
}

/// Makes the names in a folder durable, where that can be done. Some file systems cannot sync a
/// folder, and a user may be allowed to write in one that they cannot open.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    match File::open(path).and_then(|folder| folder.sync_all()) {
        Err(error) if matches!(error.kind(), InvalidInput | PermissionDenied | Unsupported) => {
            Ok(())
        }
        synced => synced,
    }
}

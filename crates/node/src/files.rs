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
        let folder = path.parent().filter(|p| !p.as_os_str().is_empty()).unwrap_or(Path::new("."));
        fs::create_dir_all(folder)?;
        let draft = folder.join(format!(".draft-{:016x}", rand::random::<u64>()));
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(folder)?.sync_all()
    };
    replace().map_err(|cause| Error::File { action: "write", path: path.to_owned(), cause })
}

//! Bodies to save, and the files that they end up in.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

/// 1,024 bytes.
pub const KIB: usize = 1 << 10;
/// 1,024 of those.
pub const MIB: usize = 1 << 20;

/// The same `seed` gives the same bytes.
pub fn random_bytes(seed: u64, size: usize) -> Bytes {
    let mut bytes = vec![0; size];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

/// The files in `folder` and below it. They may be coming and going.
pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Changes the first byte of each place below `folder` that holds `bytes`, and says how many those were.
pub fn damage_every(folder: &Path, bytes: &[u8]) -> usize {
    let damage = |path: PathBuf| {
        let contents = match fs::read(&path) {
            // Its node may have removed it meanwhile.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return 0,
            read => read.expect("a file"),
        };
        let file = || fs::File::options().write(true).open(&path).expect("a file");
        let places = (0..).zip(contents.windows(bytes.len())).filter(|(_, it)| *it == bytes);
        places.map(|(at, _)| file().write_at(&[!bytes[0]], at).expect("a write")).sum::<usize>()
    };
    files_under(folder).into_iter().map(damage).sum()
}

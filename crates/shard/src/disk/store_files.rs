//! Checks the files that the next start of a store would read.
//!
//! RocksDB reads a table through a handle that it keeps open, takes blocks from its cache where it
//! can, and reads a table's index and its own manifest only when it opens them. So no read of the
//! keys shows that those files are still there, and whole.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use keelhaul_model::checksum::{BodySum, crc32c};
use parking_lot::Mutex;
use rocksdb::DB;

use super::{forget_cached_pages, has_lost_name};
use crate::member::DiskError;

/// It names the manifest, which lists the tables.
const CURRENT: &str = "CURRENT";

/// New tables are summed at once, while they are as RocksDB wrote or verified them, but each look at
/// the names stops summing after this much. More would keep a large store's disk busy after a start.
const SUM_BYTES: u64 = 32 << 20;

/// What has been seen of one store's files.
#[derive(Default)]
pub(super) struct StoreFiles {
    /// RocksDB appends to it, so another file of the same name will not do.
    manifest: Mutex<Option<Manifest>>,
    /// Of each table when it was first read. A table never changes.
    sums: Mutex<HashMap<PathBuf, BodySum>>,
}

struct Manifest {
    path: PathBuf,
    file: File,
    /// It only grows.
    length: u64,
}

impl StoreFiles {
    /// Fails if the next start would not find one of the files that are being used.
    pub(super) fn check_names(&self, db: &DB) -> Result<(), DiskError> {
        let (live, mut budget) = (tables(db)?, SUM_BYTES);
        self.sums.lock().retain(|path, _| live.contains_key(path));
        for (table, size) in live.into_iter().rev() {
            let file = open(&table)?;
            let is_there =
                file.as_ref().map(File::metadata).transpose()?.is_some_and(|it| it.len() == size);
            // A compaction deletes a table only after it has left the list.
            if !is_there && tables(db)?.contains_key(&table) {
                return Err(removed(&table));
            }
            let is_new = budget > 0 && !self.sums.lock().contains_key(&table);
            // A sector that cannot be read is left to the scrub. Only a member that has served gives
            // its files up for one, and failing here would keep it from ever serving.
            if let Some(Ok(sum)) = file.filter(|_| is_new).map(sum) {
                self.sums.lock().insert(table, sum);
                budget = budget.saturating_sub(size);
            }
        }
        let (path, mut known) = (manifest(db)?, self.manifest.lock());
        if known.as_ref().is_none_or(|it| it.path != path) {
            *known = open(&path)?.map(|file| Manifest { path: path.clone(), file, length: 0 });
        }
        let is_lost = match &mut *known {
            Some(Manifest { file, length, .. }) => {
                let earlier = std::mem::replace(length, file.metadata()?.len());
                *length < earlier || has_lost_name(file, &path)
            }
            None => true,
        };
        if is_lost && manifest(db)? == path { Err(removed(&path)) } else { Ok(()) }
    }

    /// The tables and the manifest.
    pub(super) fn paths(&self, db: &DB) -> Result<Vec<PathBuf>, DiskError> {
        Ok(tables(db)?.into_keys().chain([manifest(db)?]).collect())
    }

    /// Reads one of the [files](Self::paths) from the disk itself.
    pub(super) fn verify(&self, path: &Path) -> Result<(), DiskError> {
        let Some(file) = open(path)? else { return Ok(()) };
        forget_cached_pages(&file)?;
        let is_whole = match path.extension() {
            Some(_) => {
                sum(file).map(|sum| *self.sums.lock().entry(path.to_owned()).or_insert(sum) == sum)
            }
            None => is_manifest_whole(file),
        };
        match is_whole.map_err(|error| DiskError::unreadable(path, &error))? {
            true => Ok(()),
            false => {
                Err(DiskError::Damaged(format!("{} is not as it was written", path.display())))
            }
        }
    }
}

/// With their sizes, oldest first.
fn tables(db: &DB) -> Result<BTreeMap<PathBuf, u64>, DiskError> {
    let path = |name: &str| db.path().join(name.trim_start_matches('/'));
    Ok(db.live_files()?.into_iter().map(|it| (path(&it.name), it.size as u64)).collect())
}

fn manifest(db: &DB) -> Result<PathBuf, DiskError> {
    let path = db.path().join(CURRENT);
    let text = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(removed(&path)),
        text => String::from_utf8_lossy(&text?).into_owned(),
    };
    let number = text.strip_prefix("MANIFEST-").and_then(|rest| rest.strip_suffix('\n'));
    match number.filter(|it| it.parse::<u64>().is_ok()) {
        Some(_) => Ok(db.path().join(text.trim_end())),
        None => Err(DiskError::Damaged(format!("{} names no manifest", path.display()))),
    }
}

fn open(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => file.map(Some),
    }
}

fn removed(path: &Path) -> DiskError {
    DiskError::Damaged(format!("{} has been removed, replaced or cut short", path.display()))
}

fn sum(mut file: File) -> io::Result<BodySum> {
    let (mut sum, mut piece) = (BodySum::default(), vec![0; 1 << 20]);
    loop {
        match file.read(&mut piece)? {
            0 => return Ok(sum),
            length => sum.update(&piece[..length]),
        }
    }
}

/// A manifest is made of blocks, and each of those of records: a checksum, a length, a kind, and data.
fn is_manifest_whole(mut file: File) -> io::Result<bool> {
    const BLOCK_BYTES: usize = 32 << 10;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(bytes.chunks(BLOCK_BYTES).all(|block| {
        let mut rest = block;
        // Zeros fill the end of a block, and the room that is set aside for the file to grow.
        while let Some((&[a, b, c, d, low, high], record)) =
            rest.split_first_chunk().filter(|_| rest.iter().any(|byte| *byte != 0))
        {
            let length = 1 + usize::from(u16::from_le_bytes([low, high]));
            // The last record may be on its way into the file.
            let Some(checked) = record.get(..length) else { return block.len() < BLOCK_BYTES };
            let masked = crc32c(checked).rotate_right(15).wrapping_add(0xa282_ead8);
            if masked != u32::from_le_bytes([a, b, c, d]) {
                return false;
            }
            rest = &record[length..];
        }
        true
    }))
}

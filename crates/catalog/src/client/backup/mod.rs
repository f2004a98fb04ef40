//! Backup and restore: the map, the buckets, and the records of objects and kept versions.
//!
//! A backup is no snapshot. Like a list, it has each name as it was at some moment while it ran.

pub(crate) mod file;
mod restore;
mod salvage;
mod versions;

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, Restored};
use keelhaul_model::{GroupId, now_ms};

use self::file::{Reader, Row, Writer};
pub(super) use self::restore::restore;
pub use self::salvage::Salvage;
use self::versions::{BucketStates, VersionRows};
use super::history::History;
use super::router::{Bounds, Router};
use crate::format::keys::{MAP, Space};
use crate::format::records::{Kept, Record};
use crate::{Error, Referrer, format};

/// For each read or write. More makes a backup quicker, and clients' commands wait longer behind
/// it.
const BATCH_ROWS: usize = 1024;

/// Why a backup or a restore failed.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The file could not be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The catalog failed.
    #[error(transparent)]
    Catalog(#[from] Error),
    /// The file fails its checks.
    #[error("the file is damaged, cut short, or no backup")]
    Damaged,
    /// It was written by a later version of Keelhaul.
    #[error("the backup has format {0}, which is newer than this program")]
    NewerFormat(u32),
    /// A member that was being salvaged failed.
    #[error("{0}")]
    Member(String),
    /// The shards hold a catalog, or part of another backup.
    #[error("the shards are not empty; a restore needs newly created ones")]
    NotEmpty,
    /// One of them is wrong, and a slow one would let a write from before the restore apply again.
    #[error("this machine's clock is {seconds} s behind that of the catalog member at {member}")]
    ClocksDiffer {
        /// Its address.
        member: String,
        /// By how much.
        seconds: u64,
    },
}

/// Counts the objects that a salvage or a restore has dealt with so far.
#[derive(Debug, Default)]
pub struct Progress(AtomicU64);

impl Progress {
    /// The count.
    pub fn objects(&self) -> u64 {
        self.0.load(Relaxed)
    }

    fn add(&self, objects: u64) {
        self.0.fetch_add(objects, Relaxed);
    }
}

pub(super) async fn back_up(router: &Router, out: impl Write) -> Result<u64, BackupError> {
    let mut writer = Writer::start(out)?;
    let backup_ms = now_ms();
    // Buckets before and after, for those that are deleted or made while objects are read.
    copy_space(router, Space::Bucket, &mut writer).await?;
    let objects = copy_versions(router, &mut writer).await?;
    copy_space(router, Space::Bucket, &mut writer).await?;
    copy_space(router, Space::Settings, &mut writer).await?;
    // Last, so that it has every group that a record names.
    let mut map = ClusterMap::clone(&*router.maps.refresh().await?);
    map.keeper.restored = Some(Restored { backup_ms, audited: false });
    writer.add(Row { key: MAP, value: format::encode(&map), age_ms: 0 })?;
    writer.finish()?;
    Ok(objects)
}

async fn copy_space(
    router: &Router,
    space: Space,
    writer: &mut Writer<impl Write>,
) -> Result<(), BackupError> {
    let mut next = Some(Vec::new());
    while let Some(from) = next {
        let bounds = Bounds { space, from: &from, until: None, limit: BATCH_ROWS };
        let scan = router.scan(bounds, None, &mut router.retry()).await?;
        for (position, value) in scan.rows {
            writer.add(Row { key: space.key(&position), value, age_ms: 0 })?;
        }
        next = scan.next;
    }
    Ok(())
}

/// Says how many of them are current objects.
async fn copy_versions(
    router: &Router,
    writer: &mut Writer<impl Write>,
) -> Result<u64, BackupError> {
    let (mut history, mut rows) = (History::default(), VersionRows::default());
    let (mut count, mut next) = (0, Some(Vec::new()));
    while let Some(from) = next {
        let bounds = Bounds { space: Space::Object, from: &from, until: None, limit: BATCH_ROWS };
        let (versions, scan) = history.read(router, bounds, None).await?;
        count += rows.add(writer, versions, |stamp_ms| scan.age(stamp_ms))?;
        next = scan.next;
    }
    Ok(count)
}

/// A backup that has been checked from end to end.
pub struct Backup<R> {
    /// The map from which a restore makes its own.
    pub map: ClusterMap,
    /// Of each group that a record names.
    pub schemes: BTreeMap<GroupId, Scheme>,
    /// How many objects it has.
    pub objects: u64,
    /// No version or epoch in it is higher.
    pub highest: u64,
    buckets: BucketStates,
    file: R,
}

impl<R: Read> Backup<R> {
    /// Checks all of `file`, before any of it is used.
    pub fn inspect(mut file: R) -> Result<Self, BackupError> {
        let (mut buckets, mut schemes, mut objects) = (BucketStates::default(), BTreeMap::new(), 0);
        let (mut reader, mut map, mut highest) = (Reader::start(&mut file)?, None, 0);
        while let Some(Row { key, value, .. }) = reader.next()? {
            map = (key == MAP).then(|| format::decode(&value)).transpose()?;
            buckets.observe(&key, &value)?;
            let Record { info, layout, .. } = match Referrer::of_key(&key) {
                Some(Referrer::Object) => format::decode(&value).inspect(|_| objects += 1)?,
                Some(Referrer::Kept) => format::decode::<Kept>(&value)?.record,
                _ => continue,
            };
            highest = info.version.max(highest);
            let chunks = layout.extents.iter().filter_map(|extent| extent.chunk.as_ref());
            schemes.extend(chunks.map(|chunk| (chunk.group, chunk.scheme())));
        }
        let map: ClusterMap = map.ok_or(BackupError::Damaged)?;
        Ok(Self { highest: highest.max(map.epoch.0), map, schemes, objects, buckets, file })
    }
}

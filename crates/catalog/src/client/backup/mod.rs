//! Backup and restore: the map, the buckets, and the records of objects and kept versions.
//!
//! A backup is no snapshot. Like a list, it has each name as it was at some moment while it ran.

mod buckets;
mod conversion;
mod courier;
mod error;
pub(crate) mod file;
mod loader;
mod parcel;
mod part;
mod remains;
mod restore;
mod restrictions;
mod salvage;
mod successors;
mod versions;
mod work;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};

use bytes::Bytes;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, Restored};
use keelhaul_model::level::{self, Misfit};
use keelhaul_model::{GroupId, now_ms};

use self::buckets::Buckets;
pub use self::courier::Couriers;
pub use self::error::BackupError;
use self::file::{Reader, Row, Writer};
pub use self::loader::is_for_a_load;
pub use self::parcel::Home;
use self::parcel::{Holders, PARCEL, Parcel};
pub(super) use self::restore::restore;
use self::restrictions::{Retentions, narrow, publishes};
pub use self::salvage::{Filling, Salvage};
use self::successors::Successors;
use self::versions::VersionRows;
use self::work::{BATCH_ROWS, record_in};
pub use self::work::{Progress, Stores};
use super::history::History;
use super::router::{Bounds, Router, Scan};
use crate::format::keys::{MAP, NamePosition, Space};
use crate::format::records::{Receipt, Record};
use crate::transport::recovery::Visit;
use crate::{Error, format};

pub(super) async fn back_up(router: &Router, out: impl Write) -> Result<u64, BackupError> {
    let mut writer = Writer::start(out)?;
    let backup_ms = now_ms();
    // First, so that none vouches for a change of buckets that the file lacks.
    copy_space(router, Space::BucketReceipt, &mut writer).await?;
    // Buckets before and after, for those that are deleted or made while objects are read.
    copy_space(router, Space::Bucket, &mut writer).await?;
    // An object that was read while it was private must not be published by later settings.
    let mut public = BTreeMap::new();
    each_row(router, Space::Settings, |_, key, value| {
        public.extend(Some(format::decode(&value)?).filter(publishes).map(|it| (key, it)));
        Ok(())
    })
    .await?;
    // Before the objects, so that none vouches for a write that the file lacks.
    copy_receipts(router, &mut writer).await?;
    let objects = copy_versions(router, &mut writer).await?;
    copy_space(router, Space::Bucket, &mut writer).await?;
    copy_space(router, Space::FormerBucket, &mut writer).await?;
    each_row(router, Space::Settings, |_, key, value| {
        let mut settings = format::decode(&value)?;
        narrow(&mut settings, public.get(&key));
        Ok(writer.add(Row { key, value: format::encode(&settings), age_ms: 0 })?)
    })
    .await?;
    copy_space(router, Space::Place, &mut writer).await?;
    // After the settings, from which they may have just been moved.
    copy_space(router, Space::RevokedUrl, &mut writer).await?;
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
    each_row(router, space, |_, key, value| Ok(writer.add(Row { key, value, age_ms: 0 })?)).await
}

/// Those of the keys that applications have chosen. A restored catalog refuses every earlier dated one, and
/// has none of the uploads that a key began.
async fn copy_receipts(
    router: &Router,
    writer: &mut Writer<impl Write>,
) -> Result<(), BackupError> {
    let mut add = |scan: &Scan, key, receipt: Receipt| {
        if receipt.key_date().is_none() && receipt.multipart.is_none() {
            let age_ms = scan.age(receipt.stamp_ms).as_millis() as u64;
            writer.add(Row { key, value: format::encode(&receipt), age_ms })?;
        }
        Ok(())
    };
    // A put's receipt moves from its record to a row of its own, and never back. So this order misses none.
    each_row(router, Space::Object, |scan, key, value| {
        let record: Record = format::decode(&value)?;
        match Some(record.receipt()).filter(|it| !record.key.is_empty() && !scan.guard.covers(it)) {
            Some(it) => add(scan, NamePosition::within(&key.slice(1..)).receipt(&record.key), it),
            None => Ok(()),
        }
    })
    .await?;
    for space in [Space::Receipt, Space::OldReceipt] {
        each_row(router, space, |scan, key, value| {
            add(scan, Space::Receipt.key(&key[1..]), format::decode(&value)?)
        })
        .await?;
    }
    Ok(())
}

/// Gives `take` each key and value.
async fn each_row(
    router: &Router,
    space: Space,
    mut take: impl FnMut(&Scan, Bytes, Bytes) -> Result<(), BackupError>,
) -> Result<(), BackupError> {
    let mut next = Some(Vec::new());
    while let Some(from) = next {
        let bounds = Bounds { space, from: &from, until: None, limit: BATCH_ROWS };
        let mut scan = router.scan(bounds, &mut router.retry()).await?;
        for (position, value) in std::mem::take(&mut scan.rows) {
            take(&scan, space.key(&position), value)?;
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
        let (versions, scan) = history.read(router, bounds).await?;
        let (page, objects) = rows.of_all(versions, |stamp_ms| scan.age(stamp_ms));
        writer.add_all(page)?;
        count += objects;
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
    /// Tells it from any other backup.
    pub checksum: u64,
    buckets: Buckets,
    retentions: Retentions,
    successors: Successors,
    /// Of keys that are known to have been used since: the last in each minute.
    used_dates: BTreeMap<u64, u64>,
    /// The records that are not in the file.
    parcels: Vec<Parcel>,
    holders: Holders,
    file: R,
}

impl<R: Read> Backup<R> {
    /// Checks all of `file`, before any of it is used.
    pub fn inspect(file: R) -> Result<Self, BackupError> {
        Self::inspect_each(file, |_, _| Ok(()))
    }

    fn inspect_each(
        mut file: R,
        mut visit: impl FnMut(&Bytes, &Bytes) -> Result<(), Error>,
    ) -> Result<Self, BackupError> {
        let (mut buckets, mut schemes, mut objects) = (Buckets::default(), BTreeMap::new(), 0);
        let (mut sum, mut parcels) = (BodySum::default(), Vec::new());
        let (mut reader, mut map, mut highest) = (Reader::start(&mut file)?, None, 0);
        while let Some(Row { key, value, .. }) = reader.next()? {
            map = (key == MAP).then(|| format::decode(&value)).transpose()?;
            buckets.observe(&key, &value)?;
            visit(&key, &value)?;
            [&key, &value].into_iter().for_each(|bytes| sum.update(bytes));
            if key == PARCEL {
                let parcel: Parcel = format::decode(&value)?;
                objects += parcel.objects;
                schemes.extend(parcel.schemes());
                parcels.push(parcel);
            }
            let Some(Record { info, layout, .. }) = record_in(&key, &value)? else { continue };
            objects += u64::from(key[0] == Space::Object as u8);
            highest = info.version.max(highest);
            let chunks = layout.extents.iter().filter_map(|extent| extent.chunk.as_ref());
            schemes.extend(chunks.map(|chunk| (chunk.group, chunk.scheme())));
        }
        let map: ClusterMap = map.ok_or(BackupError::Damaged)?;
        let (own, cluster) = (level::newest(), map.levels.unwrap_or_default().floor);
        if cluster > own {
            return Err(Error::Invalid(Misfit::TooOld { own, cluster }.to_string()).into());
        }
        let (highest, checksum) = (highest.max(map.epoch.0), sum.checksum);
        let (retentions, successors, used_dates, holders) = Default::default();
        Ok(Self {
            map,
            schemes,
            objects,
            highest,
            checksum,
            buckets,
            retentions,
            successors,
            used_dates,
            parcels,
            holders,
            file,
        })
    }

    /// What has been learnt of it, without its file.
    pub fn closed(self) -> Backup<()> {
        let Self {
            map,
            schemes,
            objects,
            highest,
            checksum,
            buckets,
            retentions,
            successors,
            used_dates,
            parcels,
            holders,
            ..
        } = self;
        Backup {
            map,
            schemes,
            objects,
            highest,
            checksum,
            buckets,
            retentions,
            successors,
            used_dates,
            parcels,
            holders,
            file: (),
        }
    }
}

impl<R> Backup<R> {
    /// Takes over all that has been withdrawn or locked in the `salvage` of the catalog that this is to
    /// replace. Gives that salvage.
    pub fn heed<S: Read>(&mut self, salvage: S) -> Result<Backup<S>, BackupError> {
        let later = Backup::inspect_each(salvage, |key, value| {
            let record = record_in(key, value)?;
            if let Some(record) = &record {
                self.retentions.note(key, &record.info)?;
            }
            let own = (key[0] == Space::Receipt as u8).then(|| format::decode::<Receipt>(value));
            let receipt = own.transpose()?.or(record.map(|it| it.receipt()));
            if let Some(date_ms) = receipt.and_then(|it| it.key_date()) {
                let last_ms = self.used_dates.entry(date_ms / 60_000).or_default();
                *last_ms = date_ms.max(*last_ms);
            }
            Ok(())
        })?;
        self.buckets.heed(&later.buckets);
        self.map.policy.pieces_share_domains |= later.map.policy.pieces_share_domains;
        let revocations = &mut self.map.policy.revocations;
        revocations.retain(|it| !later.map.policy.revocations.contains(it));
        revocations.extend(later.map.policy.revocations.iter().cloned());
        Ok(later)
    }

    /// The addresses at which records that are not in the file were left. Only a large salvage has any.
    pub fn homes(&self) -> BTreeSet<&str> {
        self.parcels.iter().flat_map(|it| &it.holders).map(String::as_str).collect()
    }

    /// Has the load use `holder` for what was left at one of those addresses.
    pub fn reach_home(&mut self, address: &str, holder: Visit) {
        self.holders.insert(address.to_owned(), holder);
    }

    /// For when nobody can tell which buckets have been made private since.
    pub fn make_private(&mut self) {
        self.buckets.make_private();
    }
}

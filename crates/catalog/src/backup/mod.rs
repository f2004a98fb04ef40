//! Backup and restore: the map, the buckets and the live objects' records.
//!
//! A backup is no snapshot. Like a list, it has each name as it was at some moment while it ran.
//!
//! The cluster went on after the backup, and issued versions, epochs and ids that it does not
//! show. None of them may come round again, so a restore raises every counter to the *leap*: the
//! present time in microseconds. No counter gains one in each microsecond, so that is beyond them
//! all, those that followed an earlier restore of the same backup included.

pub(crate) mod file;

use std::io::{self, Read, Seek, Write};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use keelhaul_model::cluster::{ClusterMap, Restored, Shard};

use self::file::{Reader, Row, Writer};
use crate::engine::{Query, Span, Transaction};
use crate::keys::Space;
use crate::map::{self, EPOCH, MAP, RESTORING};
use crate::records::{self, Bucket, Counter, Guard, Record};
use crate::routes::{Place, Range, Routes};
use crate::transact::Bounds;
use crate::view::View;
use crate::{Catalog, Error, buckets, now_ms};

const BATCH_ROWS: usize = 256;
const BATCH_BYTES: usize = 1 << 20;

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
    /// It is another cluster's.
    #[error("the backup is of cluster {0}")]
    OtherCluster(String),
    /// The shards hold a catalog, or part of another backup.
    #[error("the shards are not empty; a restore needs newly created ones")]
    NotEmpty,
    /// The leap would not get past the backup's own counters.
    #[error("this machine's clock is behind the time of the backup")]
    SlowClock,
}

impl Catalog {
    /// Writes a backup, and says how many objects it holds.
    pub async fn back_up(&self, out: impl Write) -> Result<u64, BackupError> {
        let mut writer = Writer::start(out)?;
        let backup_ms = now_ms();
        // Buckets before and after, for those that are deleted or made while objects are read.
        self.copy_space(Space::Bucket, &mut writer).await?;
        let objects = self.copy_space(Space::Object, &mut writer).await?;
        self.copy_space(Space::Bucket, &mut writer).await?;
        // Last, so that it has every group that a record names.
        let mut map = ClusterMap::clone(&*self.refresh_map().await?);
        map.restored = Some(Restored { backup_ms, audited: false });
        writer.add(Space::Single.key(MAP), records::encode(&map))?;
        writer.finish()?;
        Ok(objects)
    }

    async fn copy_space(
        &self,
        space: Space,
        writer: &mut Writer<impl Write>,
    ) -> Result<u64, BackupError> {
        let (mut count, mut next) = (0, Some(Vec::new()));
        while let Some(from) = next {
            let bounds = Bounds { space, from: &from, until: None, limit: BATCH_ROWS };
            let scan = self.scan(bounds, None, &mut self.patience()).await?;
            count += scan.rows.len() as u64;
            scan.rows.into_iter().try_for_each(|(at, value)| writer.add(space.key(&at), value))?;
            next = scan.next;
        }
        Ok(count)
    }

    /// Fills empty shards, which have these members, and says how many objects it restored.
    ///
    /// There is no map until the last step, and no keeper can make one meanwhile. So a restore that
    /// is cut short serves nobody, and can be run again.
    pub async fn restore(
        &self,
        mut backup: impl Read + Seek,
        cluster_id: &str,
        shards: &[Vec<String>],
    ) -> Result<u64, BackupError> {
        let (old, highest_version) = inspect(&mut backup)?;
        let backup_ms = old.restored.unwrap_or_default().backup_ms;
        let (horizon_ms, leap) = (now_ms(), now_ms() * 1000);
        if old.cluster_id != cluster_id {
            return Err(BackupError::OtherCluster(old.cluster_id));
        }
        if horizon_ms <= backup_ms || leap <= highest_version.max(old.epoch) {
            return Err(BackupError::SlowClock);
        }
        let map = map_after_restore(old, shards, leap);
        let routes = self.0.router.plan(&map)?;
        self.reserve(&routes, backup_ms).await?;

        // Rows compare this guard, so one that arrives after the restore has ended does nothing.
        let loading = records::encode(&Guard { floor: leap, ..Guard::default() });
        self.set_guards(&routes, &loading).await?;
        backup.rewind()?;
        let objects = self.load(Reader::start(backup)?, &routes, &loading, leap).await?;
        // The horizon refuses retries whose receipts are lost, and fences every earlier upload.
        let guard = Guard { epoch: leap, horizon_ms, floor: leap, ..Guard::default() };
        self.set_guards(&routes, &records::encode(&guard)).await?;

        let publish = |view: &mut View<'_>| {
            if !view.has(&Space::Single.key(EPOCH)) {
                view.remove(Space::Single.key(RESTORING));
                view.put(view.range().guard_key.clone(), &Guard { horizon_ms, ..Guard::default() });
                view.put(Space::Single.key(buckets::LAST_ID), &Counter { value: leap });
                map::store(view, &map);
            }
            Ok(())
        };
        self.transact(Place::Root, &mut self.patience(), publish).await?;
        Ok(objects)
    }

    /// Marks the root as being restored from this backup, if it is, or if all shards are empty.
    async fn reserve(&self, routes: &Routes, backup_ms: u64) -> Result<(), BackupError> {
        let mut is_used = false;
        for range in &routes.ranges {
            let span = Span { start: Space::Guard.key(&[]), end: Space::Guard.end(), limit: 1 };
            let (query, mut patience) =
                (Query { keys: Vec::new(), span: Some(span) }, self.patience());
            is_used |= loop {
                match patience.attempt(range.engine.get(query.clone())).await {
                    Ok(answer) => break !answer.rows.is_empty(),
                    Err(fault) => patience.retry(fault).await?,
                }
            };
        }
        let key = Space::Single.key(RESTORING);
        let mark = |view: &mut View<'_>| {
            let has_map = [EPOCH, map::DRAFT].map(|name| view.has(&Space::Single.key(name)));
            if !(is_used || has_map.contains(&true) || view.has(&key)) {
                view.put(key.clone(), &Counter { value: backup_ms });
            }
            Ok(view.get::<Counter>(&key)?.is_some_and(|mark| mark.value == backup_ms))
        };
        let is_ours = self.transact(Place::Root, &mut self.patience(), mark).await?;
        if is_ours { Ok(()) } else { Err(BackupError::NotEmpty) }
    }

    async fn set_guards(&self, routes: &Routes, guard: &Bytes) -> Result<(), Error> {
        let set = async |range: &Arc<Range>| {
            let query = Query { keys: vec![range.guard_key.clone()], span: None };
            let mut patience = self.patience();
            loop {
                match patience.attempt(range.engine.get(query.clone())).await {
                    Ok(mut answer) => {
                        let checks = vec![(range.guard_key.clone(), answer.values.remove(0))];
                        let writes = vec![(range.guard_key.clone(), Some(guard.clone()))];
                        if self
                            .commit_on(
                                range,
                                Transaction { checks, writes, ..Transaction::default() },
                            )
                            .await?
                        {
                            return Ok::<_, Error>(());
                        }
                    }
                    Err(fault) => patience.retry(fault).await?,
                }
            }
        };
        try_join_all(routes.ranges.iter().map(set)).await.map(drop)
    }

    async fn load(
        &self,
        mut reader: Reader<impl Read>,
        routes: &Routes,
        guard: &Bytes,
        leap: u64,
    ) -> Result<u64, BackupError> {
        let (mut objects, mut bytes, mut writes) = (0, 0, Vec::<(Bytes, Option<Bytes>)>::new());
        let mut target = &routes.ranges[0];
        // The map is the last row, and so ends the last batch.
        while let Some(Row { key, value }) = reader.next()? {
            let is_object = key[0] == Space::Object as u8;
            // The first range is the root shard's, which has the buckets too.
            let range = if is_object { routes.range_at(&key[1..]) } else { &routes.ranges[0] };
            let is_full = writes.len() >= BATCH_ROWS || bytes >= BATCH_BYTES;
            let is_break = key[0] == Space::Single as u8 || !Arc::ptr_eq(range, target);
            if writes.last().is_some_and(|(last, _)| is_full || is_break || *last >= key) {
                let checks = vec![(target.guard_key.clone(), Some(guard.clone()))];
                let batch = Transaction {
                    checks,
                    writes: std::mem::take(&mut writes),
                    ..Transaction::default()
                };
                if !self.commit_on(target, batch).await? {
                    return Err(BackupError::NotEmpty);
                }
                bytes = 0;
            }
            (target, objects) = (range, objects + u64::from(is_object));
            if let Some(value) = after_restore(&key, &value, leap)? {
                bytes += key.len() + value.len();
                writes.push((key, Some(value)));
            }
        }
        Ok(objects)
    }

    async fn commit_on(&self, range: &Range, transaction: Transaction) -> Result<bool, Error> {
        let mut patience = self.patience();
        loop {
            match patience.attempt(range.engine.commit(transaction.clone())).await {
                Ok(applied) => return Ok(applied),
                Err(fault) => patience.retry(fault).await?,
            }
        }
    }
}

/// Checks all of a backup before any of it is used. Gives its map, and its highest version.
pub(crate) fn inspect(backup: impl Read) -> Result<(ClusterMap, u64), BackupError> {
    let (mut reader, mut map, mut highest) = (Reader::start(backup)?, None, 0);
    while let Some(Row { key, value }) = reader.next()? {
        map = (key == Space::Single.key(MAP)).then(|| records::decode(&value)).transpose()?;
        if key[0] == Space::Object as u8 {
            highest = records::decode::<Record>(&value)?.info.version.max(highest);
        }
    }
    Ok((map.ok_or(BackupError::Damaged)?, highest))
}

/// What to store for a row, if anything.
fn after_restore(key: &[u8], value: &[u8], leap: u64) -> Result<Option<Bytes>, Error> {
    if key[0] == Space::Object as u8 {
        let mut record: Record = records::decode(value)?;
        record.info.version = leap;
        Ok(Some(records::encode(&record)))
    } else if key[0] == Space::Bucket as u8 {
        // A delete that was under way has failed. The new ranges know of no generation but 0.
        Ok(Some(records::encode(&Bucket {
            deleter: None,
            generation: 0,
            ..records::decode(value)?
        })))
    } else {
        Ok(None)
    }
}

/// Groups that have moved since the backup are found on their new nodes, as strays, and repaired.
fn map_after_restore(mut map: ClusterMap, shards: &[Vec<String>], leap: u64) -> ClusterMap {
    let shard = |(id, endpoints)| Shard { id, endpoints, leaving: false };
    map.shards = (0..).zip(shards.iter().cloned()).map(shard).collect();
    (map.ranges, map.range_move) = (Vec::new(), None);
    let mut map = ClusterMap { epoch: leap, ..map::complete(map) };
    map.ranges.iter_mut().for_each(|range| range.epoch = leap);
    map.groups.iter_mut().for_each(|group| group.epoch = leap);
    map
}

//! Writes converted rows to one new range, behind a guard that turns every other loader away.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::{Epoch, Version};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::conversion::{Conversion, START_MS};
use super::error::BackupError;
use super::file::Row;
use super::work::{BATCH_ROWS, Progress, Stores, on_any_thread};
use crate::format::commands::{Action, Command, Entry, Swap};
use crate::format::guard::Guard;
use crate::format::keys::Space;
use crate::map::Maps;
use crate::map::routes::Range;
use crate::shard::Shard;
use crate::shard::retry::Retry;
use crate::transport::Query;
use crate::{Error, format};

/// Sends the commands that fill a range.
struct Loading;

impl crate::shard::Sender for Loading {}

/// Fewer rows of one space are not worth a table file, which each member must sync and then keep open.
const LEAST_TABLE_ROWS: usize = 512;

/// What one command writes.
#[derive(Default)]
pub(super) struct Batch {
    files: Vec<Bytes>,
    writes: Vec<Entry>,
    objects: u64,
}

impl Batch {
    pub(super) fn plain(writes: Vec<Entry>, objects: u64) -> Self {
        Self { files: Vec::new(), writes, objects }
    }

    /// Puts each space's writes in a table file, which a member takes whole, where it would insert each row.
    async fn into_tables(mut self, stores: &dyn Stores) -> Result<Self, BackupError> {
        let mut spaces = BTreeMap::<u8, Vec<Entry>>::new();
        // The last write of a key comes first, and is the one that stays.
        for write in self.writes.drain(..).rev() {
            spaces.entry(write.key[0]).or_default().push(write);
        }
        for mut writes in spaces.into_values() {
            writes.sort_by(|a, b| a.key.cmp(&b.key));
            writes.dedup_by(|a, b| a.key == b.key);
            if writes.len() < LEAST_TABLE_ROWS {
                self.writes.extend(writes);
            } else {
                let rows = writes.into_iter().map(|it| (it.key, it.value.unwrap_or_default()));
                self.files.push(stores.table(rows.collect()).await.map_err(BackupError::Member)?);
            }
        }
        Ok(self)
    }
}

/// Who makes table files, and of how many bytes of rows.
pub(super) type Tabler = (Arc<dyn Stores>, usize);

/// Each of its commands compares the range's guard and counts in it. So one that arrives late does nothing,
/// and nor does any of a loader from which another has taken over.
pub(super) struct Loader {
    pub(super) shard: Shard,
    pub(super) guard_key: Bytes,
    pub(super) guard: Guard,
    pub(super) timeout: Duration,
}

impl Loader {
    pub(super) async fn take_over(maps: &Maps, range: &Range, leap: u64) -> Result<Self, Error> {
        let guard = Guard { floor: Version(leap), feed_origin: rand::random(), ..Guard::default() };
        set_guard(maps, range, &guard).await?;
        let (shard, guard_key) = (range.shard.clone(), range.guard_key.clone());
        Ok(Self { shard, guard_key, guard, timeout: maps.options.timeout })
    }

    /// Converts rows while it writes those before them.
    pub(super) async fn load(
        &mut self,
        mut conversion: Conversion,
        mut rows: mpsc::Receiver<Vec<Row>>,
        tabler: Option<Tabler>,
        progress: &Progress,
    ) -> Result<Conversion, BackupError> {
        let (converted, mut batches) = mpsc::channel(1);
        let most_bytes = tabler.as_ref().map_or(0, |it| it.1);
        let convert = on_any_thread(async move {
            let (mut batch, mut bytes) = (Batch::default(), 0);
            while let Some(rows) = rows.recv().await {
                let (writes, objects) = conversion.writes(rows)?;
                for write in writes {
                    bytes += write.key.len() + write.value.as_ref().map_or(0, Bytes::len);
                    batch.writes.push(write);
                    if most_bytes > 0 && bytes >= most_bytes {
                        // A queue is closed only if the other end has failed.
                        let _ = converted.send(std::mem::take(&mut batch)).await;
                        bytes = 0;
                    }
                }
                batch.objects += objects;
                if most_bytes == 0 {
                    let _ = converted.send(std::mem::take(&mut batch)).await;
                }
            }
            let _ = converted.send(batch).await;
            Ok(conversion)
        });
        let (packed, mut ready) = mpsc::channel(1);
        let pack = on_any_thread(async move {
            while let Some(mut batch) = batches.recv().await {
                if let Some((stores, _)) = &tabler {
                    batch = batch.into_tables(&**stores).await?;
                }
                let _ = packed.send(batch).await;
            }
            Ok(())
        });
        // In order, since later batches write some rows again, such as the end of a feed.
        let write = async {
            while let Some(batch) = ready.recv().await {
                let objects = batch.objects;
                self.write(batch).await?;
                progress.add(objects);
            }
            Ok::<_, BackupError>(())
        };
        Ok(futures::try_join!(convert, pack, write)?.0)
    }

    pub(super) async fn write(&mut self, batch: Batch) -> Result<(), BackupError> {
        let Batch { mut files, mut writes, .. } = batch;
        while !files.is_empty() || !writes.is_empty() {
            let rest = writes.split_off(writes.len().min(2 * BATCH_ROWS));
            let checks = vec![self.guard_entry()];
            self.guard.feed_origin = self.guard.feed_origin.wrapping_add(1);
            writes.push(self.guard_entry());
            let swap = Swap { checks, writes, files, ..Swap::default() };
            // A swap whose answer was lost is sent again, and then fails against its own write.
            let was_applied = Swap { checks: vec![self.guard_entry()], ..Swap::default() };
            if !self.swap(swap).await? && !self.swap(was_applied).await? {
                return Err(BackupError::NotEmpty);
            }
            (files, writes) = (Vec::new(), rest);
        }
        Ok(())
    }

    fn guard_entry(&self) -> Entry {
        Entry::new(self.guard_key.clone(), Some(&self.guard))
    }

    async fn swap(&self, swap: Swap) -> Result<bool, Error> {
        self.shard.swap(&Loading, swap, &mut Retry::until(Instant::now() + self.timeout)).await
    }
}

/// Whether this is the guard of a range that is being loaded into the generation `leap`, and has never served.
pub(super) fn is_loading(guard: &Guard, leap: u64) -> bool {
    guard.epoch == Epoch(0) && guard.floor == Version(leap)
}

/// Whether `command` can take effect only in a range that is being loaded into `generation`. That is all that a
/// member may ask of another shard.
pub fn is_for_a_load(command: &Bytes, generation: u64) -> bool {
    let Ok(Command { action: Some(Action::Swap(swap)), .. }) = format::decode(command) else {
        return false;
    };
    let is_guard = |check: &Entry| {
        let guard = format::decode_value(&check.value).ok().flatten();
        check.key.first() == Some(&(Space::Guard as u8))
            && guard.is_some_and(|it| is_loading(&it, generation))
    };
    generation > 0 && swap.checks.iter().any(is_guard)
}

/// A guard that is to serve starts its range's time.
pub(super) async fn set_guard(maps: &Maps, range: &Range, guard: &Guard) -> Result<(), Error> {
    let (key, retry, mut sent) = (&range.guard_key, &mut maps.retry(), None);
    loop {
        let mut answer = range.shard.read(Query::keys([key.clone()]), retry).await?;
        let stored = Entry { key: key.clone(), value: answer.values.pop().flatten() };
        // A swap whose answer was lost is sent again, and then fails against its own write.
        if sent.as_ref() == Some(&stored) {
            return Ok(());
        }
        let offset_ms = START_MS.wrapping_sub(answer.clock.stamp_ms()).cast_signed();
        let offset_ms = if guard.epoch == Epoch(0) { 0 } else { offset_ms };
        let write = Entry::new(key.clone(), Some(&Guard { offset_ms, ..guard.clone() }));
        let (checks, writes) = (vec![stored], vec![sent.insert(write).clone()]);
        if range.shard.swap(&Loading, Swap { checks, writes, ..Swap::default() }, retry).await? {
            return Ok(());
        }
    }
}

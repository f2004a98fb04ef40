//! A member's background work on its own disk.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use keelhaul_model::level;
use tokio::time::sleep;

use super::{Event, Run, blocking};
use crate::engine::{Database, Engine, Figures, Files, Log};
use crate::member::{DiskError, DiskUsage, Status, Waiting};
use crate::timers::{REST, RETRY_AFTER};

/// Longer than an ordinary start takes, so that no operator is told of the override without need.
/// Longer still would leave one wondering why the member does not serve.
const COMPLAIN_AFTER: Duration = Duration::from_secs(2);

/// The log is kept for a member that is away while it is smaller than the store, since sending it is
/// then the cheaper way to catch up. These bound that.
const LEAST_LOG_LIMIT: u64 = 64 << 20;
const MOST_LOG_LIMIT: u64 = 2 << 30;
/// For a member that answers, it is kept until it is so many times as large as the store. That only
/// bounds what one whose copies always fail can cost the others.
const CEILING_FACTOR: u64 = 16;

/// A disk counts as full while it has less room than this, and than an eighth of the store. What is
/// left is for the log, for compaction, and for the deletes that will make more.
const LEAST_FREE_BYTES: u64 = 256 << 20;

/// A full member rests so many times as long as it has compacted. Less frees room sooner.
const COMPACTION_REST: u32 = 3;

/// The scrub rests so many times as long as it has worked, so it takes 1% of a core.
const SCRUB_REST: u32 = 99;
/// A step that a stalled disk or a paused process has drawn out must not stop the scrub for hours.
const LONGEST_SCRUB_REST: Duration = Duration::from_secs(15);

impl<E: Engine> Run<E> {
    /// A full disk must still serve, so a failure only keeps an upgrade from being finished.
    fn record_floor(&self) {
        let floor = level::known().floor;
        if floor > self.kept_floor.load(Ordering::SeqCst) {
            match self.folder.keep_floor(floor) {
                Ok(()) => self.kept_floor.store(floor, Ordering::SeqCst),
                Err(error) => tracing::debug!(%error, "cannot record the cluster's level"),
            }
        }
    }

    /// Tells the driver how the disk stands, frees the log's old files, and looks for an override.
    pub(super) async fn measure_disk(self: Arc<Self>) {
        let (mut complained, began) = (None, Instant::now());
        loop {
            let (run, waiting) = (self.clone(), self.status.read().waiting);
            let round = async {
                let look = move || {
                    run.record_floor();
                    Ok((run.measure(waiting)?, run.folder.take_override()))
                };
                let (usage, is_overridden) = blocking(look).await?;
                self.tell(Event::Measured(usage)).await;
                if waiting.is_some() && is_overridden {
                    tracing::warn!("an operator has overridden the wait for the other members");
                    self.tell(Event::ProceedWithoutProof).await;
                }
                Ok(())
            };
            if let Err(error) = round.await {
                return self.tell(Event::Failed(error)).await;
            }
            sleep(2 * RETRY_AFTER).await;

            let is_stuck = began.elapsed() >= COMPLAIN_AFTER && waiting != complained;
            let is_stuck = is_stuck && waiting == self.status.read().waiting;
            if let Some(reason) = waiting.filter(|it| is_stuck && *it != Waiting::Entries) {
                let file = self.override_file();
                let without = match self.unlinked_members().join(", ") {
                    names if names.is_empty() => names,
                    names => format!(" without hearing from {names}"),
                };
                tracing::warn!(%reason, "waiting; to go on{without}, at the risk of serving old data and losing confirmed writes, create {file}");
                complained = waiting;
            }
        }
    }

    /// The path of the file with which an operator ends a wait.
    pub(super) fn override_file(&self) -> String {
        let file = self.server.config.data_dir.join(keelhaul_catalog::OVERRIDE);
        std::path::absolute(&file).unwrap_or(file).display().to_string()
    }

    fn measure(&self, waiting: Option<Waiting>) -> Result<DiskUsage, DiskError> {
        let (store, metrics) = (self.store(), &self.server.metrics);
        if self.folder.is_gone() {
            return Err(DiskError::Failed("its files have been removed".into()));
        }
        store.check_names()?;
        self.log.check_names().map_err(|error| self.in_log(error))?;
        self.log.recycle()?;
        if waiting.is_none() {
            self.folder.remove_damaged()?;
        }
        let Figures { flushed, bytes, keys, compaction_backlog_bytes } = store.figures()?;
        let on_disk = self.folder.free_bytes()?.saturating_sub(LEAST_FREE_BYTES + bytes / 8);
        let quota_bytes = self.server.config.quota.map(|it| it.0);
        let room = quota_bytes.map_or(u64::MAX, |it| it.saturating_sub(bytes));
        let room = room.min(on_disk);

        metrics.store_bytes.set(bytes as i64);
        metrics.room_bytes.set(room as i64);
        metrics.log_bytes.set(self.log.bytes() as i64);
        metrics.keys.set(keys as i64);
        metrics.compaction_backlog_bytes.set(compaction_backlog_bytes as i64);
        metrics.flushed_entries.set(flushed as i64);
        let log_limit = bytes.clamp(LEAST_LOG_LIMIT, MOST_LOG_LIMIT);
        // The log may take half of the room that there would be without it.
        let log_ceiling =
            (CEILING_FACTOR * bytes.max(log_limit)).min((on_disk + self.log.bytes()) / 2);
        let log_ceiling = log_ceiling.max(log_limit);
        let log_entries = Some(self.server.config.log_entries());
        Ok(DiskUsage {
            flushed,
            log_limit,
            log_ceiling,
            log_entries,
            is_full: room == 0,
            quota_bytes,
        })
    }

    /// The store frees room only as it is written to, and a full shard refuses most writes.
    pub(super) async fn compact_while_full(self: Arc<Self>) {
        let (mut compacted, mut rest) = (0, REST);
        loop {
            sleep(std::mem::replace(&mut rest, REST)).await;
            let (Status { is_full, applied, .. }, began) = (*self.status.read(), Instant::now());
            if is_full && applied.last_write > compacted {
                if let Err(error) = self.compact().await {
                    return self.tell(Event::Failed(error)).await;
                }
                (compacted, rest) =
                    (applied.last_write, REST.max(began.elapsed() * COMPACTION_REST));
            }
        }
    }

    /// It goes a file at a time, and only while the disk has room for what that writes.
    async fn compact(&self) -> Result<(), DiskError> {
        let store = self.store();
        let starts = blocking(move || store.boundaries()).await?;
        for (index, start) in starts.iter().cloned().enumerate() {
            let (store, folder, end) =
                (self.store(), self.folder.clone(), starts.get(index + 1).cloned());
            let step = move || {
                if folder.free_bytes()? > store.figures()?.bytes.min(LEAST_FREE_BYTES) {
                    store.compact(&start, end.as_deref());
                }
                Ok(())
            };
            blocking(step).await?;
        }
        Ok(())
    }

    /// Reads the log and the store again and again, so that damage is found while the other members
    /// are still whole, and not when one of them needs a copy, or when all have restarted.
    pub(super) async fn scrub(self: Arc<Self>) {
        let log = async {
            loop {
                // Small files are not read over and over.
                sleep(REST).await;
                scrub_files(self.log.clone()).await.map_err(|error| self.in_log(error))?;
            }
        };
        let store = async {
            loop {
                sleep(REST).await;
                self.scrub_store().await?;
            }
        };
        // A pass over a large store takes days, and the log does not wait for it.
        let Err::<Infallible, DiskError>(error) = tokio::select! {
        ended = log => ended,
        ended = store => ended,
        };
        self.tell(Event::Failed(error)).await;
    }

    /// The store is not held while the scrub rests, since a copy may take its place.
    async fn scrub_store(&self) -> Result<(), DiskError> {
        let store = self.store();
        let (paths, starts) = blocking(move || Ok((store.paths()?, store.boundaries()?))).await?;
        for path in paths {
            let store = self.store();
            gently(move || store.verify_file(&path)).await?;
        }
        for (index, start) in starts.iter().cloned().enumerate() {
            let (store, end) = (self.store(), starts.get(index + 1).cloned());
            gently(move || store.verify(&start, end.as_deref())).await?;
        }
        Ok(())
    }

    /// A member that is alone has nobody to copy a log from. But while it serves, its store has
    /// every write that it has answered, so it can do without the log.
    fn in_log(&self, error: DiskError) -> DiskError {
        let is_lost = matches!(error, DiskError::Damaged(_)) || error.failed_read().is_some();
        if is_lost && self.server.settings.size == 1 && self.status.read().is_serving {
            self.needs_new_log.store(true, Ordering::SeqCst);
        }
        error
    }
}

async fn scrub_files(files: impl Files) -> Result<(), DiskError> {
    for path in files.paths()? {
        let files = files.clone();
        gently(move || files.verify_file(&path)).await?;
    }
    Ok(())
}

async fn gently(
    work: impl FnOnce() -> Result<(), DiskError> + Send + 'static,
) -> Result<(), DiskError> {
    let began = Instant::now();
    blocking(work).await?;
    sleep(LONGEST_SCRUB_REST.min(began.elapsed() * SCRUB_REST)).await;
    Ok(())
}

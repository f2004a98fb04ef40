//! A member's work on the [parcels](super::parcel) that it holds: it checks them, and loads them into new shards.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::BucketId;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::conversion::{Conversion, Rules};
use super::error::BackupError;
use super::file::Row;
use super::loader::Loader;
use super::part::{Pages, Part};
use super::work::{Progress, Stores, on_any_thread, record_in};
use crate::format::keys::Space;
use crate::shard::Shard;
use crate::transport::recovery::{Carried, Destination, Job, Report};

/// How long a question about a job waits for its end. It is as often as `recover` shows its progress.
const REPORT_AFTER: Duration = Duration::from_secs(1);

type Running = (Progress, AbortOnDropHandle<Result<Carried, BackupError>>);

/// The jobs of one connection from `recover`. They end with it.
pub struct Couriers {
    stores: Arc<dyn Stores>,
    running: Mutex<HashMap<u64, Running>>,
}

impl Couriers {
    /// With no job yet.
    pub fn new(stores: impl Stores) -> Self {
        Self { stores: Arc::new(stores), running: Mutex::default() }
    }

    /// Says how the job with this `id` stands, a moment from now. It is begun first if it is given.
    pub async fn report(&self, id: u64, job: Option<Box<Job>>) -> Result<Report, String> {
        let begin = |job: Box<Job>| {
            let progress = Progress::default();
            let work = carry_out(self.stores.clone(), *job, progress.clone());
            (progress, AbortOnDropHandle::new(tokio::spawn(work)))
        };
        let running = job.map(begin).or_else(|| self.running.lock().remove(&id));
        let (progress, mut task) = running.ok_or("it has no such job")?;
        let Ok(ended) = timeout(REPORT_AFTER, &mut task).await else {
            let objects = progress.objects();
            self.running.lock().insert(id, (progress, task));
            return Ok(Report { objects, outcome: None });
        };
        let outcome = ended.map_err(|it| it.to_string())?.map_err(|it| it.to_string())?;
        Ok(Report { objects: progress.objects(), outcome: Some(outcome) })
    }
}

async fn carry_out(
    stores: Arc<dyn Stores>,
    Job { contents, known_groups, destination }: Job,
    progress: Progress,
) -> Result<Carried, BackupError> {
    let store = stores.open(contents.store).await.map_err(BackupError::Member)?;
    let (part, (pages, rows)) = (Part::of(store, contents), mpsc::channel(1));
    // A load counts the objects that it has written.
    let read_so_far = if destination.is_some() { Progress::default() } else { progress.clone() };
    let read = on_any_thread(async move { part.copy_all(&Pages::Rows(pages), &read_so_far).await });
    let take = async {
        match destination {
            Some(destination) => deliver(stores, rows, destination, &progress).await,
            None => check(rows, known_groups).await,
        }
    };
    Ok(futures::try_join!(read, take)?.1)
}

async fn check(
    mut rows: mpsc::Receiver<Vec<Row>>,
    known_groups: u32,
) -> Result<Carried, BackupError> {
    let mut schemes = BTreeMap::new();
    while let Some(rows) = rows.recv().await {
        for Row { key, value, .. } in rows {
            let extents = record_in(&key, &value)?.into_iter().flat_map(|it| it.layout.extents);
            let chunks = extents.filter_map(|it| it.chunk).filter(|it| it.group.0 >= known_groups);
            schemes.extend(chunks.map(|it| (it.group.0, i32::from(it.scheme()))));
        }
    }
    Ok(Carried { schemes, ..Carried::default() })
}

async fn deliver(
    stores: Arc<dyn Stores>,
    rows: mpsc::Receiver<Vec<Row>>,
    to: Destination,
    progress: &Progress,
) -> Result<Carried, BackupError> {
    let shards = stores.shards(to.generation).map_err(BackupError::Member)?;
    let mut loader = Loader {
        shard: Shard::new(shards.shard(&to.shard)),
        guard_key: Space::Guard.key(&to.range_start),
        guard: to.guard,
        timeout: Duration::from_millis(to.timeout_ms),
    };
    let states = to.states.into_iter().map(|(id, state)| (BucketId(id), state)).collect();
    // Only a restore of a backup has retentions to extend, and that has no parcels.
    let rules = Arc::new(Rules { states, retentions: Default::default(), leap: to.generation });
    let conversion = Conversion { rules, range_start: to.range_start, carried: to.carried };
    let tabler = (to.max_file_bytes > 0).then_some((stores, to.max_file_bytes as usize));
    Ok(loader.load(conversion, rows, tabler, progress).await?.carried)
}

//! Runs a recursive command's jobs side by side.

use std::collections::BTreeSet;
use std::pin::pin;

use anyhow::bail;
use futures::{Stream, StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use keelhaul_client::ErrorKind;
use tokio_util::task::AbortOnDropHandle;

use super::output;
use crate::exit;

/// Half of a default pool's slots: enough to hide a commit's latency, with room left to list, and
/// for the extra parts of large files.
pub(crate) const DEFAULT_JOBS: u16 = 256;

/// Runs `jobs` as one [`Batch`], and returns how many there were.
pub(crate) async fn run<Job>(
    jobs: impl Stream<Item = anyhow::Result<Job>>,
    at_once: u16,
    bar: &ProgressBar,
) -> anyhow::Result<u64>
where
    Job: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let mut batch = Batch::default();
    batch.run(jobs, at_once, bar).await;
    batch.end()
}

/// What has come of a command's jobs so far.
#[derive(Default)]
pub(crate) struct Batch {
    total: u64,
    failed: u64,
    first_error: Option<anyhow::Error>,
    exit_codes: BTreeSet<u8>,
    /// The errors that kept further jobs from being tried. They have not been reported.
    stops: Vec<anyhow::Error>,
}

impl Batch {
    /// Runs `jobs`, `at_once` at a time. They must all use the same buckets.
    ///
    /// A job that fails is reported, and the rest go on, unless they would all fail the same way. An
    /// error from `jobs` itself ends them too.
    pub(crate) async fn run<Job>(
        &mut self,
        jobs: impl Stream<Item = anyhow::Result<Job>>,
        at_once: u16,
        bar: &ProgressBar,
    ) where
        Job: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let spawn = |job| async { anyhow::Ok(AbortOnDropHandle::new(tokio::spawn(job)).await?) };
        let mut results = pin!(jobs.map_ok(spawn).try_buffer_unordered(at_once.into()));
        while let Some(result) = results.next().await {
            self.total += 1;
            bar.set_message(format!("{} objects", self.total));
            let is_of_one_job = result.is_ok();
            let Err(error) = result.flatten() else { continue };
            self.failed += 1;
            self.exit_codes.insert(exit::code(&error));
            if !is_of_one_job || dooms_the_rest(&error) {
                return self.stops.push(error);
            }
            bar.suspend(|| output::complain(format_args!("{error:#}")));
            self.first_error.get_or_insert(error);
        }
    }

    /// Returns how many jobs there were, if all succeeded.
    pub(crate) fn end(self) -> anyhow::Result<u64> {
        let Self { total, failed, first_error, exit_codes, mut stops } = self;
        let first =
            first_error.map(|it| it.context(format!("{failed} of {total} failed; the first")));
        let error = stops.pop().or(first);
        stops.iter().for_each(|error| output::complain(format_args!("{error:#}")));
        match error {
            // A script may take "not found" or "exists already" for harmless, so they must be all there is.
            Some(error) if exit_codes.len() > 1 => bail!("{error:#}"),
            Some(error) => Err(error),
            None => Ok(total),
        }
    }
}

fn dooms_the_rest(error: &anyhow::Error) -> bool {
    use ErrorKind::{BucketNotFound, StorageFull, TimedOut, Unauthenticated, Unavailable};
    let kind =
        error.downcast_ref::<keelhaul_client::Error>().map(keelhaul_client::Error::cause_kind);
    matches!(kind, Some(BucketNotFound | StorageFull | TimedOut | Unauthenticated | Unavailable))
}

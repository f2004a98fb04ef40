//! Runs a recursive command's jobs side by side.

use std::pin::pin;

use anyhow::bail;
use futures::{Stream, StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use keelhaul_client::ErrorKind;
use tokio_util::task::AbortOnDropHandle;

use crate::exit;

/// Half of a default pool's slots: enough to hide a commit's latency, with room left to list, and
/// for the extra parts of large files.
pub(crate) const DEFAULT_JOBS: u16 = 256;

/// Runs `jobs`, `at_once` at a time, and returns how many there were.
///
/// A job that fails is reported, and the rest go on, unless they would all fail the same way. An
/// error from `jobs` itself ends the batch.
pub(crate) async fn run<Job>(
    jobs: impl Stream<Item = anyhow::Result<Job>>,
    at_once: u16,
    bar: &ProgressBar,
) -> anyhow::Result<u64>
where
    Job: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let spawn = |job| async { anyhow::Ok(AbortOnDropHandle::new(tokio::spawn(job)).await?) };
    let mut results = pin!(jobs.map_ok(spawn).try_buffer_unordered(at_once.into()));
    let (mut total, mut failed, mut first_error) = (0, 0, None);
    let mut are_alike = true;
    while let Some(result) = results.next().await {
        total += 1;
        bar.set_message(format!("{total} objects"));
        let Err(error) = result? else { continue };
        if dooms_the_rest(&error) {
            return Err(error);
        }
        bar.suspend(|| eprintln!("keelhaul: {error:#}"));
        failed += 1;
        let code = exit::code(&error);
        are_alike &= exit::code(first_error.get_or_insert(error)) == code;
    }
    match first_error {
        // A script may take "not found" or "exists already" for harmless, so they must be all there is.
        Some(error) if !are_alike => bail!("{failed} of {total} failed; the first: {error:#}"),
        Some(error) => Err(error.context(format!("{failed} of {total} failed; the first"))),
        None => Ok(total),
    }
}

fn dooms_the_rest(error: &anyhow::Error) -> bool {
    use ErrorKind::{BucketNotFound, StorageFull, TimedOut, Unauthenticated, Unavailable};
    let kind =
        error.downcast_ref::<keelhaul_client::Error>().map(keelhaul_client::Error::cause_kind);
    matches!(kind, Some(BucketNotFound | StorageFull | TimedOut | Unauthenticated | Unavailable))
}

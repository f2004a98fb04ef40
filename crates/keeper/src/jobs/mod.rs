//! The leader's work, as jobs that each make a pass, rest, and make another.

mod archive;
mod audit;
mod collect;
pub(crate) mod crew;
mod dates;
mod describe;
mod expiry;
mod grace;
mod group_repair;
mod health;
mod level;
mod mirrors;
mod multipart;
mod old_records;
mod place;
mod plan_basis;
mod progress;
mod repair;
mod reshard;
mod settings;
mod sweep;
mod usage;
mod watch;
mod witnesses;
mod young_chunks;

use std::sync::Arc;
use std::time::{Duration, Instant};

use keelhaul_catalog::{Cursor, Page};

use crate::timers::{RETRY_AFTER, ROUND};
use crate::{Error, Keeper};

/// A job may be dropped at any await, and its successor may be in another process.
trait Job {
    /// For logs and metrics.
    const NAME: &str;

    /// Does whatever is due, and says how long to rest.
    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error>;
}

/// Runs every job, until it is dropped.
pub(crate) async fn run_all(keeper: &Arc<Keeper>) {
    let (watch, observations) = watch::Watch::new();
    tokio::join!(
        run(keeper, watch),
        run(keeper, witnesses::Witnesses(observations.clone())),
        run(keeper, place::Placement::new(observations.clone())),
        run(keeper, audit::Audit::new(observations.clone())),
        run(keeper, audit::GroupAudit::new(observations.clone())),
        run(keeper, health::CatchUp(observations.clone())),
        run(keeper, progress::Progress::new(observations.clone())),
        run(keeper, archive::Archive::new(observations.clone())),
        run(keeper, repair::Repair::new(observations)),
        run(keeper, health::Verdict),
        run(keeper, reshard::Reshard::new()),
        run(keeper, collect::Collect),
        run(keeper, grace::AnnounceGrace),
        run(keeper, level::RaiseLevel),
        run(keeper, old_records::Expire),
        run(keeper, multipart::Multiparts),
        run(keeper, old_records::Purge),
        run(keeper, dates::SkipDates),
        run(keeper, usage::Census),
        run(keeper, usage::Quotas),
        run(keeper, mirrors::Mirrors::default()),
        run(keeper, settings::FinishSettings::default()),
        run(keeper, old_records::TrimFeeds),
        run(keeper, expiry::Expiry::default()),
        run(keeper, sweep::Sweep::default()),
    );
}

async fn run<J: Job>(keeper: &Arc<Keeper>, mut job: J) {
    // Prometheus keeps the name `job` for itself.
    let label = [("task", J::NAME)];
    let passes = keeper.metrics.passes.get_or_create_owned(&label);
    let failures = keeper.metrics.failures.get_or_create_owned(&label);
    let took = keeper.metrics.last_pass_seconds.get_or_create_owned(&label);
    loop {
        let started = Instant::now();
        let rest = match job.pass(keeper).await {
            Ok(rest) => {
                took.set(started.elapsed().as_secs_f64());
                passes.inc();
                rest
            }
            Err(error) => {
                tracing::warn!(job = J::NAME, %error, "a pass failed");
                failures.inc();
                RETRY_AFTER
            }
        };
        tokio::time::sleep(rest).await;
    }
}

/// Lets a fault test end a debug build's keeper at this very line, once: by putting a file of this
/// name in the folder that `KEELHAUL_CRASH_POINTS` names.
fn crash_point(name: impl std::fmt::Display) {
    if cfg!(debug_assertions)
        && let Some(folder) = std::env::var_os("KEELHAUL_CRASH_POINTS")
        && std::fs::remove_file(std::path::Path::new(&folder).join(name.to_string())).is_ok()
    {
        // As after SIGKILL, so that the test can tell this from an error.
        std::process::exit(137);
    }
}

/// Like [`crash_point`], but it writes `held` in the file, and waits until that is removed.
async fn pause_point(name: &str) {
    if cfg!(debug_assertions)
        && let Some(folder) = std::env::var_os("KEELHAUL_CRASH_POINTS")
        && let file = std::path::Path::new(&folder).join(name)
        && file.exists()
        && std::fs::write(&file, "held").is_ok()
    {
        while file.exists() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

/// How long to rest, so that what falls due after `time` is done soon after.
fn rest_for(time: Duration) -> Duration {
    (time / 8).clamp(ROUND / 4, 3600 * ROUND)
}

/// How long to rest after a pass that read `waiting` records which fall due within `time`.
///
/// A few are read often, so that they go soon after they are due. When there are millions, reading
/// them again and again would cost more than their room does. The rest then grows to `time`, so that
/// each is read twice at the most.
fn rest_for_waiting(time: Duration, waiting: u64) -> Duration {
    time_to_read(waiting).min(time).max(rest_for(time))
}

/// The time over which reading so many records is a small load on a shard.
fn time_to_read(rows: u64) -> Duration {
    const ROWS_PER_SECOND: u64 = 20_000;
    Duration::from_secs(rows / ROWS_PER_SECOND)
}

/// A place in a scan of the catalog, which also knows when the scan has ended.
struct Scan(Option<Cursor>);

impl Scan {
    fn start() -> Self {
        Self(Some(Cursor::default()))
    }

    fn has_ended(&self) -> bool {
        self.0.is_none()
    }

    /// The items of the next page, which `read` gets.
    async fn next<T, F>(&mut self, read: impl FnOnce(Cursor) -> F) -> Result<Option<Vec<T>>, Error>
    where
        F: Future<Output = Result<Page<T>, keelhaul_catalog::Error>>,
    {
        let Some(cursor) = self.0.take() else { return Ok(None) };
        let page = read(cursor).await?;
        self.0 = page.next;
        Ok(Some(page.items))
    }
}

//! What a node does unasked: reclaiming space, forgetting idle chunks, trying its disk, and scrubbing.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Config;
use crate::config::default_scrub_rate;
use crate::disk::BallastedDisk;
use crate::service::StorageService;
use crate::store::{Error, Store};

/// How often an idle node looks for garbage and for open chunks that have expired. Shorter gives
/// room back sooner, and costs idle CPU.
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// Between two samples of parity, each of which dials the other members of a group.
const PARITY_PAUSE: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(10);

/// How often the record of damage, and the scrubber's place, are saved while none is found.
/// Each save costs two syncs.
const SAVE_DAMAGE_EVERY: Duration = Duration::from_secs(60);

/// Keeps the disk's record of damage up to date: at once when more is found, and otherwise now and
/// then. Never returns.
pub(crate) async fn keep_damage(store: &Store) {
    loop {
        let _ = timeout(SAVE_DAMAGE_EVERY, store.until_damage_is_found()).await;
        save_damage(store).await;
    }
}

pub(crate) async fn save_damage(store: &Store) {
    if let Err(error) = store.save_damage().await {
        tracing::warn!(%error, "cannot record which chunks are damaged");
    }
}

/// Never returns.
pub(crate) async fn tidy(store: &Store, config: &Config) {
    let lifetime = config.open_chunk_lifetime.0;
    let mut swept = Instant::now();
    loop {
        let started = Instant::now();
        if started - swept >= lifetime / 8 {
            store.forget_idle_chunks(lifetime);
            swept = started;
        }
        let rest = match store.reclaim().await {
            // Clients get at least half of the disk's time, unless only this can make room for them.
            Ok(true) if store.is_full() => Duration::ZERO,
            Ok(true) => started.elapsed(),
            Ok(false) => TIDY_EVERY,
            Err(error) => {
                tracing::warn!(%error, "cannot reclaim space");
                TIDY_EVERY
            }
        };
        sleep(rest).await;
    }
}

/// Never returns.
pub(crate) async fn keep_ballast(store: &Store, disk: BallastedDisk) {
    /// Shorter has it back sooner after the disk was full.
    const EVERY: Duration = Duration::from_secs(60);
    loop {
        if let Err(error) = store.fill_ballast(disk.clone()).await {
            tracing::warn!(%error, "cannot set room aside for when the disk is full");
        }
        sleep(EVERY).await;
    }
}

/// Health is leave to stop another node, so it must not rest on a disk's having had nothing to write.
/// Never returns.
pub(crate) async fn keep_writing(store: &Store) {
    /// Shorter notices an idle disk's failure sooner, and costs a sync each time.
    const EVERY: Duration = Duration::from_secs(3);
    loop {
        sleep(EVERY).await;
        // A failure shows in the node's health.
        let _ = store.try_writing().await;
    }
}

/// Returns once somebody else has removed or replaced a file.
pub(crate) async fn until_files_are_lost(store: &Store) {
    let mut rest = TIDY_EVERY;
    loop {
        sleep(rest).await;
        let started = Instant::now();
        if store.has_lost_files().await.is_ok_and(|has_lost| has_lost) {
            return;
        }
        // To list a very large folder takes a while, and is kept to a hundredth of a core.
        rest = (100 * started.elapsed()).clamp(TIDY_EVERY, 10 * TIDY_EVERY);
    }
}

/// Returns only if scrubbing is off. The first pass is overdue after `due_in`.
pub(crate) async fn scrub(store: &Store, config: &Config, mut due_in: Duration) {
    // The cluster is unhealthy while damage is forgotten, so that pass is made in any case.
    while config.scrub_rate.0 > 0 || store.has_forgotten_damage() {
        let pause =
            if store.has_forgotten_damage() { Duration::ZERO } else { config.scrub_pause.0 };
        let mut pass = pin!(async move {
            sleep(pause.min(due_in / 2).max(Duration::from_millis(10))).await;
            scrub_to_the_end(store, config).await;
        });
        if timeout(due_in, &mut pass).await.is_err() {
            store.require_scrub();
            pass.await;
        }
        due_in = config.scrub_period.0;
    }
}

async fn scrub_to_the_end(store: &Store, config: &Config) {
    let rate = if config.scrub_rate.0 == 0 { default_scrub_rate() } else { config.scrub_rate };
    // A chunk that just misses one pass is read at the end of the next.
    let period = config.scrub_period.0.saturating_sub(config.scrub_pause.0) / 2;
    let period = period.max(config.scrub_period.0 / 4);
    while let Err(error) = scrub_once(store, rate.0, period).await {
        tracing::warn!(%error, "cannot finish scrubbing");
        sleep(TIDY_EVERY).await;
    }
}

/// Returns only if scrubbing is off. See [`StorageService::check_some_parity`].
pub(crate) async fn check_parity(service: &StorageService, config: &Config) {
    if config.scrub_rate.0 == 0 {
        return;
    }
    loop {
        sleep(config.scrub_pause.0.clamp(*PARITY_PAUSE.start(), *PARITY_PAUSE.end())).await;
        if let Err(error) = service.check_some_parity().await {
            tracing::debug!(%error, "a piece of parity was not found to be right");
        }
    }
}

pub(crate) async fn scrub_once(
    store: &Store,
    least_rate: u64,
    period: Duration,
) -> Result<(), Error> {
    let needed_rate = store.scrub_cost() as f64 / period.as_secs_f64();
    let mut due = Instant::now();
    let mut pace = |bytes: u64| {
        // The steps' own time counts, but a delay is not made up for in a burst.
        due += Duration::from_secs_f64(bytes as f64 / needed_rate.max(least_rate as f64));
        due += due.elapsed().saturating_sub(Duration::from_secs(1));
        sleep_until(due)
    };
    let mut pass = store.begin_scrub();
    while let Some((rest, bytes)) = store.scrub(pass).await? {
        pass = rest;
        pace(bytes).await;
    }
    for mut check in store.begin_volume_checks() {
        while let Some((rest, bytes)) = store.check_volume(check).await? {
            check = rest;
            pace(bytes).await;
        }
    }
    Ok(())
}

//! A mirror's life: finding its place, saving it, and beginning again after a failure.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use keelhaul_client::{Client, ErrorKind, WatchFrom};
use keelhaul_model::mirror::Place;
use keelhaul_model::now_ms;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::copier::Copier;
use crate::error::{Error, Result};
use crate::lanes::Lanes;
use crate::metrics::Metrics;
use crate::names;
use crate::place;
use crate::route::Route;
use crate::session::Session;

/// Each save is a commit in the destination's root shard. A kill repeats the looks since the last.
const SAVE_EVERY: Duration = Duration::from_secs(2);
const RESTART_AFTER: Duration = Duration::from_secs(1);
const GAUGES_EVERY: Duration = Duration::from_millis(100);
/// How long a mirror that is told to stop waits to save its place.
const LAST_SAVE_TIME: Duration = Duration::from_secs(3);

/// How long a mirror runs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Until {
    /// Until the destination has every write that had succeeded at the start, or anything fails.
    CaughtUp,
    /// Through any outage, until an error that takes a person to put right.
    Refused,
    /// Through those too, which it logs.
    Stopped,
}

/// Keeps a copy of a bucket, or of a folder, in another cluster.
pub struct Mirror {
    source: Client,
    dest: Client,
    route: Route,
    metrics: Metrics,
    /// Its cursor is empty unless a session is under way.
    place: watch::Sender<Place>,
}

impl Mirror {
    /// One that has yet to run.
    pub fn new(source: Client, dest: Client, route: Route, metrics: Metrics) -> Self {
        let place = watch::Sender::new(Place { began_ms: now_ms(), ..Place::default() });
        Self { source, dest, route, metrics, place }
    }

    /// Removes its place from the destination, so that its next run compares everything.
    pub async fn forget(&self) -> Result<()> {
        place::remove(&self.dest, &self.route).await
    }

    /// Copies. It may be dropped at any time.
    pub async fn run(&self, until: Until) -> Result<()> {
        let goal = (until == Until::CaughtUp).then(Instant::now);
        let work = async {
            while let Err(error) = self.session(goal).await {
                self.place.send_modify(|place| place.cursor.clear());
                // The next session finds out why.
                let has_expired =
                    matches!(&error, Error::Source(it) if it.kind() == ErrorKind::CursorExpired);
                if !has_expired
                    && (goal.is_some() || (until == Until::Refused && error.is_lasting()))
                {
                    return Err(error);
                }
                self.metrics.errors.inc();
                tracing::warn!(error = error.in_full(), "the mirror is held up");
                sleep(RESTART_AFTER).await;
            }
            Ok(())
        };
        tokio::select! {
            result = work => result,
            () = self.show_lag() => Ok(()),
        }
    }

    /// Saves the place that a [run](Self::run) had reached, if the destination answers soon.
    pub async fn close(self) {
        _ = timeout(LAST_SAVE_TIME, self.save()).await;
    }

    async fn show_lag(&self) {
        loop {
            self.metrics.lag_seconds.set(self.place.borrow().lag_seconds());
            self.metrics.comparing.set(self.place.borrow().compared_to.is_some().into());
            sleep(GAUGES_EVERY).await;
        }
    }

    async fn session(&self, goal: Option<Instant>) -> Result<()> {
        loop {
            let place = self.find_place().await?;
            let copier = Copier {
                source: self.source.clone(),
                dest: self.dest.clone(),
                route: self.route.clone(),
                metrics: self.metrics.clone(),
                lanes: Lanes::new(self.source.connections().min(self.dest.connections())),
                source_origin: place.source_origin,
            };
            let max_failures = if goal.is_some() { 2 } else { u32::MAX };
            let session = Session::new(Arc::new(copier), &place, max_failures);
            let dest_origin = place.dest_origin;
            self.place.send_replace(place);
            let save_if_intact = async || -> Result<bool> {
                Ok(self.save().await?
                    && self.dest.origin().await.map_err(Error::Dest)? == dest_origin)
            };
            let keep_saving = async {
                loop {
                    sleep(SAVE_EVERY).await;
                    if !save_if_intact().await? {
                        return Ok::<(), Error>(());
                    }
                }
            };
            let has_caught_up = tokio::select! {
                result = session.run(&self.place, goal) => result.map(|()| true)?,
                result = keep_saving => result.map(|()| false)?,
            };
            if has_caught_up && save_if_intact().await? {
                return Ok(());
            }
        }
    }

    /// Says whether it did.
    async fn save(&self) -> Result<bool> {
        let place = self.place.borrow().clone();
        Ok(!place.cursor.is_empty() && place::advance(&self.dest, &self.route, place).await?)
    }

    /// The saved place if that is still good, and otherwise the start of a full comparison.
    async fn find_place(&self) -> Result<Place> {
        let Route { source, dest, deletes, .. } = &self.route;
        let saved = place::load(&self.dest, &self.route).await?;
        if let Some(saved) = &saved {
            self.place.send_replace(Place { cursor: String::new(), ..saved.clone() });
        }
        let read = async |from| {
            self.source.changes(&source.bucket, &source.prefix, &from, Duration::ZERO).await
        };
        let mut place = Place {
            cursor: read(WatchFrom::Now).await.map_err(Error::of_feed)?.cursor,
            compared_to: Some(String::new()),
            complete_ms: None,
            began_ms: now_ms(),
            deletes: *deletes,
            source_origin: self.source.origin().await.map_err(Error::Source)?,
            dest_origin: self.dest.origin().await.map_err(Error::Dest)?,
        };
        let mut reason = "this mirror has no place yet";
        if let Some(saved) = saved {
            let has_expired = match read(WatchFrom::Cursor(saved.cursor.clone())).await {
                _ if saved.source_origin != place.source_origin => {
                    return Err(Error::SourceWentBack);
                }
                Ok(_) => false,
                Err(error) if error.kind() == ErrorKind::CursorExpired => true,
                // It is another cluster's.
                Err(error) if error.kind() == ErrorKind::Invalid => {
                    return Err(Error::SourceWentBack);
                }
                Err(error) => return Err(Error::of_feed(error)),
            };
            if saved.dest_origin != place.dest_origin {
                reason = "the destination has been recovered";
            } else if has_expired {
                (reason, place.complete_ms) = ("the cursor has expired", saved.complete_ms);
            } else if *deletes && !saved.deletes {
                (reason, place.complete_ms) =
                    ("earlier deletes were not copied", saved.complete_ms);
            } else {
                tracing::info!(%source, %dest, "going on from the saved place");
                return Ok(Place { deletes: *deletes, ..saved });
            }
        }
        if *deletes
            && place.complete_ms.is_none()
            && names::list(&self.source, source, "", Error::Source).try_next().await?.is_none()
            && names::list(&self.dest, dest, "", Error::Dest).try_next().await?.is_some()
        {
            return Err(Error::SourceIsEmpty);
        }
        tracing::info!(%source, %dest, reason, "comparing every name");
        // Whoever takes over must read the changes to what this mirror is about to copy.
        place::save(&self.dest, &self.route, place.clone()).await?;
        Ok(place)
    }
}

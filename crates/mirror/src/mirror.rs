//! A mirror's life: finding its place, saving it, and beginning again after a failure.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_client::{Client, ErrorKind};
use keelhaul_model::mirror::Place;
use keelhaul_model::now_ms;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::copier::Copier;
use crate::echoes::Echoes;
use crate::error::{Error, Result};
use crate::lanes::Lanes;
use crate::losses::Losses;
use crate::metrics::Metrics;
use crate::place;
use crate::route::Route;
use crate::session::Session;
use crate::start::Start;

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
        let saved = place::load(&self.dest, &self.route).await?;
        if let (None, Some((other, _))) = (saved.own, saved.overlapping.into_iter().next()) {
            return Err(Error::NoPlaceBut(other));
        }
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
        // So that its lineage covers the last copies too.
        _ = timeout(LAST_SAVE_TIME / 3, self.is_as_it_was(&mut None)).await;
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
            let Some(place) = self.find_place(goal.is_some()).await? else { continue };
            let copier = Copier {
                source: self.source.clone(),
                dest: self.dest.clone(),
                route: self.route.clone(),
                metrics: self.metrics.clone(),
                lanes: Lanes::new(self.source.connections().min(self.dest.connections())),
                echoes: Echoes::default(),
                source_origin: place.source_origin,
                dest_origins: place.dest_origins(),
                adopted_ms: place.adopted_ms(),
                has_losses: place.dest_losses > 0,
                unread_version: Some(place.dest_origin).filter(|it| *it != place.read_origin),
            };
            let max_failures = if goal.is_some() { 2 } else { u32::MAX };
            let session = Session::new(Arc::new(copier), &place, max_failures);
            self.place.send_replace(place);
            let keep_saving = async {
                loop {
                    sleep(SAVE_EVERY).await;
                    if !self.save().await? {
                        return Ok::<(), Error>(());
                    }
                }
            };
            let mut losses = None;
            let keep_asking = async {
                // The copies meet any outage too, and report it.
                while self.is_as_it_was(&mut losses).await.unwrap_or(true) {
                    sleep(SAVE_EVERY).await;
                }
            };
            let has_caught_up = tokio::select! {
                result = session.run(&self.place, goal) => result?,
                () = keep_asking => continue,
                result = keep_saving => {
                    result?;
                    continue;
                }
            };
            if has_caught_up && !self.is_as_it_was(&mut losses).await? {
                continue;
            }
            if self.save().await? && has_caught_up {
                return Ok(());
            }
        }
    }

    /// Whether the source has not been put back, and the destination has lost no more objects than those `noted`.
    async fn is_as_it_was(&self, noted: &mut Option<Losses>) -> Result<bool> {
        let (bucket, lineage) = (&self.route.source.bucket, self.place.borrow().lineage.clone());
        let source = self.source.bucket_standing(bucket, &lineage).await.map_err(Error::Source)?;
        let losses = Losses::at(&self.dest, &self.route).await?;
        let are_known = losses.are_known_to(&self.place.borrow(), noted.as_ref());
        if source.went_back || source.unproven || !are_known {
            return Ok(false);
        }
        self.place.send_modify(|place| {
            place.lineage = source.lineage;
            noted.insert(losses).note_in(place);
        });
        Ok(true)
    }

    /// Says whether it did. A recovery of the destination voids the place.
    async fn save(&self) -> Result<bool> {
        let place = self.place.borrow().clone();
        if !place.cursor.is_empty()
            && let Some(saves) = place::advance(&self.dest, &self.route, &place).await?
        {
            self.place.send_modify(|place| place.saves = saves);
            return Ok(self.dest.origin().await.map_err(Error::Dest)? == place.dest_origin);
        }
        Ok(false)
    }

    async fn find_place(&self, is_once: bool) -> Result<Option<Place>> {
        let Self { source, dest, route, .. } = self;
        let saved = place::load(dest, route).await?;
        if let Some(own) = &saved.own {
            self.place.send_replace(Place { cursor: String::new(), ..own.clone() });
        }
        Start { source, dest, route, is_once }.from(saved).await
    }
}

//! A mirror's life: finding its place, saving it, and beginning again after a failure.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_client::{Client, ErrorKind};
use keelhaul_model::mirror::Place;
use keelhaul_model::now_ms;
use keelhaul_model::object::BucketStanding;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::clearance::Clearance;
use crate::copier::Copier;
use crate::echoes::Echoes;
use crate::error::{Error, Result};
use crate::lanes::Lanes;
use crate::losses::Losses;
use crate::metrics::Metrics;
use crate::place::Row;
use crate::route::Route;
use crate::session::Session;
use crate::start::Start;

/// Each save is a commit in the destination's root shard. A kill repeats the looks since the last.
const SAVE_EVERY: Duration = Duration::from_secs(2);
/// The least time between two renewals of the lineage, for each part of a route. All its parts together
/// so make at most 100 saves a second.
const RENEWAL_SPACING: Duration = Duration::from_millis(10);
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
    /// Its cursor is empty unless a session is under way. Its lineage is always one that has been saved.
    place: watch::Sender<Place>,
    /// Held during a save, which must not land after a later one.
    row: Mutex<Row>,
}

impl Mirror {
    /// One that has yet to run.
    pub fn new(source: Client, dest: Client, route: Route, metrics: Metrics) -> Self {
        let place = watch::Sender::new(Place { began_ms: now_ms(), ..Place::default() });
        let row = Mutex::new(Row::new(dest.clone(), route.clone()));
        Self { source, dest, route, metrics, place, row }
    }

    /// Removes its place from the destination, so that its next run compares everything.
    pub async fn forget(&self) -> Result<()> {
        let mut row = self.row.lock().await;
        let saved = row.load().await?;
        if let (None, Some((other, _))) = (saved.own, saved.overlapping.into_iter().next()) {
            return Err(Error::NoPlaceBut(other));
        }
        row.remove().await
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
        _ = timeout(LAST_SAVE_TIME, self.save(None)).await;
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
            let copier = Arc::new(Copier {
                source: self.source.clone(),
                dest: self.dest.clone(),
                route: self.route.clone(),
                metrics: self.metrics.clone(),
                lanes: Lanes::new(self.source.connections().min(self.dest.connections())),
                echoes: Echoes::default(),
                clearance: Clearance::default(),
                source_origin: place.source_origin,
                dest_origins: place.dest_origins(),
                adopted_ms: place.adopted_ms(),
                adopted_below: place.adopted_below.unwrap_or(u64::MAX),
                has_losses: place.dest_losses > 0,
                unread_version: Some(place.dest_origin).filter(|it| *it != place.read_origin),
            });
            let max_failures = if goal.is_some() { 2 } else { u32::MAX };
            let session = Session::new(copier.clone(), &place, max_failures);
            self.place.send_replace(place);
            let keep_saving = async {
                loop {
                    sleep(SAVE_EVERY).await;
                    if !self.save(None).await? {
                        return Ok::<(), Error>(());
                    }
                }
            };
            let mut losses = None;
            let keep_asking = async {
                // The copies meet any outage too, and report it.
                while self.knows_losses(&mut losses).await.unwrap_or(true) {
                    sleep(SAVE_EVERY).await;
                }
            };
            let has_caught_up = tokio::select! {
                result = session.run(&self.place, goal) => result?,
                () = keep_asking => continue,
                result = self.keep_lineage(&copier.clearance) => {
                    result?;
                    continue;
                }
                result = keep_saving => {
                    result?;
                    continue;
                }
            };
            if has_caught_up
                && !(self.renew_lineage().await?.is_some()
                    && self.knows_losses(&mut losses).await?)
            {
                continue;
            }
            if self.save(None).await? && has_caught_up {
                return Ok(());
            }
        }
    }

    /// Follows the source's lineage and saves it, at once if a write will need that. It ends if the source may
    /// have been put back, or the place is void.
    async fn keep_lineage(&self, clearance: &Clearance) -> Result<()> {
        loop {
            let is_wanted = timeout(SAVE_EVERY, clearance.is_wanted()).await.is_ok();
            let asked = Instant::now();
            match self.renew_lineage().await {
                Ok(Some(saved)) if saved.lineage == self.place.borrow().lineage => {
                    clearance.give(asked, saved.partial.then_some(saved.reached));
                }
                // Another mirror has saved its own meanwhile.
                Ok(Some(_)) => clearance.ask(),
                // The copies meet any outage too, and report it.
                Err(_) if !is_wanted => {}
                result => return result.map(drop),
            }
            sleep_until(asked + RENEWAL_SPACING * self.route.part.count()).await;
        }
    }

    /// Renews the saved lineage and saves that, unless the source has been put back or the place is void.
    async fn renew_lineage(&self) -> Result<Option<BucketStanding>> {
        let (bucket, earlier) = (&self.route.source.bucket, self.place.borrow().lineage.clone());
        let source =
            self.source.reachable_standing(bucket, &earlier).await.map_err(Error::Source)?;
        let is_same = !source.went_back && !source.unproven;
        let is_saved = is_same
            && (source.lineage == earlier || self.save(Some((&earlier, &source.lineage))).await?);
        Ok(is_saved.then_some(source))
    }

    /// Whether the destination has lost no more objects than those `noted`.
    async fn knows_losses(&self, noted: &mut Option<Losses>) -> Result<bool> {
        let losses = Losses::at(&self.dest, &self.route).await?;
        let are_known = losses.are_known_to(&self.place.borrow(), noted.as_ref());
        if are_known {
            self.place.send_modify(|place| noted.insert(losses).note_in(place));
        }
        Ok(are_known)
    }

    /// Saves the place, with a lineage that was `renewed` from one to another if there is one. It gives false if
    /// the place is void, as it is after a recovery of the destination.
    async fn save(&self, renewed: Option<(&[u8], &[u8])>) -> Result<bool> {
        let mut row = self.row.lock().await;
        let place = self.place.borrow().clone();
        let (earlier, lineage) = renewed.unwrap_or((&place.lineage, &place.lineage));
        let next = Place { lineage: lineage.into(), ..place.clone() };
        if !place.cursor.is_empty()
            && let Some(saved) = row.advance(&next, earlier).await?
        {
            self.place
                .send_modify(|place| (place.saves, place.lineage) = (saved.saves, saved.lineage));
            return Ok(self.dest.origin().await.map_err(Error::Dest)? == place.dest_origin);
        }
        Ok(false)
    }

    async fn find_place(&self, is_once: bool) -> Result<Option<Place>> {
        let (Self { source, dest, route, .. }, mut row) = (self, self.row.lock().await);
        let saved = row.load().await?;
        if let Some(own) = &saved.own {
            self.place.send_replace(Place { cursor: String::new(), ..own.clone() });
        }
        Start { source, dest, route, is_once }.from(&mut row, saved).await
    }
}

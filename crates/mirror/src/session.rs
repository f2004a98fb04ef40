//! A mirror's work from one place on, until something fails.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use keelhaul_client::{ChangeKind, ObjectInfo};
use keelhaul_feed::{Page, ms_before};
use keelhaul_model::limits::MAX_NAME_BYTES;
use keelhaul_model::mirror::Place;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::backlog::{Backlog, Look};
use crate::clearance::Sighting;
use crate::copier::Copier;
use crate::error::{Error, Result};
use crate::names;

/// How often the place in memory is brought up to date.
const REVIEW_EVERY: Duration = Duration::from_millis(50);

/// A name that fails waits a second longer each time, up to this.
const MAX_PAUSE: Duration = Duration::from_secs(30);

/// An outage fails a thousand names at once, and one line says enough.
const WARN_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Session {
    copier: Arc<Copier>,
    backlog: Backlog,
    jobs: JoinSet<(Job, Result<()>)>,
    /// How often one name may fail.
    max_failures: u32,
    warned: Option<Instant>,
}

struct Job {
    name: String,
    look: Look,
    failures: u32,
}

impl Session {
    pub(crate) fn new(copier: Arc<Copier>, place: &Place, max_failures: u32) -> Self {
        let mut backlog = Backlog::new(place.cursor.clone(), place.compared_to.clone());
        backlog.dest_reached(place.dest_cursor.clone(), None);
        Self { copier, backlog, jobs: JoinSet::new(), max_failures, warned: None }
    }

    /// Keeps `place` up to date. It gives true once every write from before `goal` has been dealt with, and
    /// false if it has lost track of the destination.
    pub(crate) async fn run(
        mut self,
        place: &watch::Sender<Place>,
        goal: Option<Instant>,
    ) -> Result<bool> {
        let Copier { source, dest, route, .. } = &*self.copier.clone();
        let mut feed =
            names::feed(source.clone(), route.source.clone(), self.backlog.mark().cursor.clone());
        let dest_cursor = place.borrow().dest_cursor.clone();
        let mut dest_feed = names::feed(dest.clone(), route.dest.clone(), dest_cursor);
        let mut names =
            names::all(source, dest, route, self.backlog.compared_to().map_or("", |it| it));
        let mut reviews = interval(REVIEW_EVERY);
        reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(page) = feed.next(), if self.backlog.wants_changes() => {
                    self.take_page(page.map_err(Error::of_feed)?);
                }
                Some(page) = dest_feed.next(), if self.backlog.wants_dest_changes() => match page {
                    Ok(page) => self.take_dest_page(page),
                    Err(error) if error.is_lasting() => {
                        place.send_modify(|place| place.dest_cursor.clear());
                        return Ok(false);
                    }
                    // One shard may be down, and the others still take copies.
                    Err(error) => tracing::warn!(%error, "cannot read the destination's feed"),
                },
                name = names.try_next(), if self.backlog.wants_names() => self.take_name(name?),
                Some(ended) = self.jobs.join_next() => {
                    let (job, result) = ended.unwrap_or_else(|it| resume_unwind(it.into_panic()));
                    self.end(job, result)?;
                }
                _ = reviews.tick() => {
                    let passed = self.review(place);
                    if goal.is_some() && passed >= goal {
                        return Ok(true);
                    }
                }
            }
        }
    }

    fn take_page(&mut self, page: Page) {
        let (Copier { route, clearance, .. }, at) = (&*self.copier.clone(), Instant::now());
        for change in page.changes {
            let version = (change.kind() == ChangeKind::Put).then_some(change.version);
            if let Some(name) = change.name.strip_prefix(&route.source.prefix)
                && route.part.has(name)
                && (version.is_some() || route.deletes)
                && let Some(look) =
                    self.backlog.changed(name, Sighting { version, at }, change.size, change.cursor)
            {
                clearance.ask();
                self.begin(Job { name: name.into(), look, failures: 0 });
            }
        }
        self.backlog.reached(page.cursor, page.passed);
    }

    fn take_dest_page(&mut self, page: Page) {
        let Copier { route, echoes, .. } = &*self.copier.clone();
        for change in page.changes {
            if let Some(name) = change.name.strip_prefix(&route.dest.prefix)
                && route.part.has(name)
                && (1..=MAX_NAME_BYTES).contains(&(route.source.prefix.len() + name.len()))
                && !echoes.take(&change.name, change.kind(), change.version)
                && let Some(look) = self.backlog.dest_changed(name, change.cursor)
            {
                self.begin(Job { name: name.into(), look, failures: 0 });
            }
        }
        self.backlog.dest_reached(page.cursor, page.passed);
    }

    fn take_name(&mut self, next: Option<(String, Option<ObjectInfo>)>) {
        let Some((name, object)) = next else { return self.backlog.listed_all() };
        let (version, size) = object.map_or((None, 0), |it| (Some(it.version), it.size));
        if self.copier.route.part.has(&name)
            && let Some(look) =
                self.backlog.listed(&name, Sighting { version, at: Instant::now() }, size)
        {
            self.begin(Job { name, look, failures: 0 });
        }
    }

    fn begin(&mut self, job: Job) {
        let copier = self.copier.clone();
        self.jobs.spawn(async move {
            if job.failures > 0 {
                sleep(Duration::from_secs(job.failures.into()).min(MAX_PAUSE)).await;
            }
            let result = match job.look.is_only_for_dest() {
                true => copier.restore(&job.name).await,
                false => {
                    copier
                        .update(&job.name, job.look.size, job.look.rivals, job.look.sighting)
                        .await
                }
            };
            (job, result)
        });
    }

    /// A name that fails holds the place back, and no other name.
    fn end(&mut self, Job { name, look, failures }: Job, result: Result<()>) -> Result<()> {
        let Err(error) = result else {
            if let Some(look) = self.backlog.done(&name, look) {
                self.begin(Job { name, look, failures: 0 });
            }
            return Ok(());
        };
        if matches!(error, Error::SourceWentBack) {
            return Err(error);
        } else if failures >= self.max_failures {
            return Err(Error::Name(name, Box::new(error)));
        }
        self.copier.metrics.errors.inc();
        if self.warned.is_none_or(|time| time.elapsed() > WARN_EVERY) {
            tracing::warn!(?name, error = error.in_full(), "cannot copy a name yet");
            self.warned = Some(Instant::now());
        }
        self.begin(Job { name, look, failures: failures + 1 });
        Ok(())
    }

    /// Gives the time up to which every write has been dealt with.
    fn review(&mut self, place: &watch::Sender<Place>) -> Option<Instant> {
        self.backlog.review(Instant::now());
        self.copier.metrics.pending.set(self.backlog.names() as i64);
        let (mark, compared_to) = (self.backlog.mark(), self.backlog.compared_to());
        let dest_mark = self.backlog.dest_mark();
        let passed =
            mark.passed.min(dest_mark.unwrap_or(mark).passed).filter(|_| compared_to.is_none());
        let passed_ms = passed.map(ms_before);
        place.send_modify(|place| {
            place.cursor.clone_from(&mark.cursor);
            dest_mark.inspect(|it| place.dest_cursor.clone_from(&it.cursor));
            place.compared_to = compared_to.cloned();
            if passed_ms.is_some() {
                (place.complete_ms, place.read_origin) = (passed_ms, place.dest_origin);
            }
        });
        passed
    }
}

//! Failure detection: asks every storage node for its status, once a second.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keelhaul_model::chunk::Status;
use keelhaul_model::{NodeId, now_ms};
use tokio::sync::watch;
use tokio::time::Instant;

use super::Job;
use crate::survey::{GroupSurvey, Survey};
use crate::timers::ROUND;
use crate::{Error, Keeper};

/// Digests leave out the uploads that started this close to now, whose seals may be on their way.
/// It is a window and not a cut-off, so that chunks dated by a fast clock are not hidden for long.
const UNSETTLED_MS: u64 = 2000;

/// The latest survey, and for how long each node that missed it has been silent.
pub(super) struct Observation {
    pub(super) survey: Survey,
    pub(super) silences: HashMap<NodeId, Duration>,
    /// Stays the same while surveys only repeat each other. What needed no work then needs none.
    pub(super) edition: u64,
    unsettled: OnceLock<Vec<GroupSurvey>>,
}

impl Observation {
    pub(super) fn new(survey: Survey, silences: HashMap<NodeId, Duration>, edition: u64) -> Self {
        Self { survey, silences, edition, unsettled: OnceLock::new() }
    }

    /// To find these takes a pass over every digest, which the jobs share.
    pub(super) fn unsettled_groups(&self) -> &[GroupSurvey] {
        self.unsettled.get_or_init(|| self.survey.unsettled_groups())
    }
}

#[derive(Clone)]
pub(super) struct Observations(watch::Receiver<Option<Arc<Observation>>>);

impl Observations {
    /// Waits for one that this handle has not seen.
    pub(super) async fn next(&mut self) -> Arc<Observation> {
        loop {
            if self.0.changed().await.is_err() {
                // The jobs are all dropped together, so this one is about to be.
                std::future::pending::<()>().await;
            }
            if let Some(observation) = self.0.borrow_and_update().clone() {
                return observation;
            }
        }
    }
}

pub(super) struct Watch {
    latest: watch::Sender<Option<Arc<Observation>>>,
    silences: HashMap<NodeId, Duration>,
    last_round: Instant,
}

impl Watch {
    pub(super) fn new() -> (Self, Observations) {
        let (latest, observations) = watch::channel(None);
        let watch = Self { latest, silences: HashMap::new(), last_round: Instant::now() };
        (watch, Observations(observations))
    }
}

impl Job for Watch {
    const NAME: &str = "watch";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (started, now_ms) = (Instant::now(), now_ms());
        let settled = Status {
            digests: true,
            skip_from_ms: now_ms.saturating_sub(UNSETTLED_MS),
            skip_to_ms: now_ms + UNSETTLED_MS,
            keep_digests: rand::random(),
            ..Status::default()
        };
        let survey = Survey::take(&keeper.storage, keeper.map(), &settled).await;
        keeper.storage.retain_nodes(|node| survey.statuses.contains_key(&node));
        // If the keeper itself was paused, it was not listening, so a round adds this much at most.
        let step = self.last_round.elapsed().min(2 * ROUND);
        self.last_round = Instant::now();

        let silent = survey.statuses.iter().filter(|(_, status)| status.is_err());
        let silence = |node| self.silences.get(node).copied().unwrap_or_default() + step;
        self.silences = silent.map(|(node, _)| (*node, silence(node))).collect();
        let silences = self.silences.clone();
        let last = self.latest.borrow().clone();
        let edition =
            last.map_or(0, |last| last.edition + u64::from(!survey.repeats(&last.survey)));
        self.latest.send_replace(Some(Arc::new(Observation::new(survey, silences, edition))));
        Ok(ROUND.saturating_sub(started.elapsed()))
    }
}

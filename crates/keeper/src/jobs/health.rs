//! Says over HTTP when the next node may be stopped: in the keeper's metrics for the whole cluster, and
//! in each storage node's `/readyz` for the groups that it has.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_model::NodeId;
use keelhaul_model::chunk::Status;
use tokio::time::Instant;

use super::Job;
use super::watch::Observations;
use crate::report;
use crate::report::readiness::keep_ready;
use crate::survey::Survey;
use crate::{Error, Keeper};

/// About as often as Prometheus asks.
const VERDICT_EVERY: Duration = Duration::from_secs(15);

/// Keeps the metric `healthy`, and those of the overhead, as `keelhaul admin status` would say them.
pub(super) struct Verdict;

impl Job for Verdict {
    const NAME: &str = "verdict";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        // A report asks every node, so in a large cluster it is made more seldom.
        let began = Instant::now();
        let report = report::glance(keeper).await;
        keeper.metrics.healthy.set(report.healthy.into());
        keeper.metrics.chunk_bytes.set(report.bytes as i64);
        keeper.metrics.stored_bytes.set(report.stored_bytes as i64);
        Ok(VERDICT_EVERY.max(4 * began.elapsed()))
    }
}

/// Tells each storage node that has started, or has lost something, when it is [ready](keep_ready).
pub(super) struct CatchUp(pub(super) Observations);

impl Job for CatchUp {
    const NAME: &str = "catch_up";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let observation = self.0.next().await;
        let mut nodes = catching_up(&observation.survey);
        if !nodes.is_empty() {
            keep_ready(keeper, &observation.survey, observation.unsettled_groups(), &mut nodes)
                .await;
        }
        if nodes.is_empty() {
            return Ok(Duration::ZERO);
        }
        // That survey cost nothing, but it leaves out the latest uploads.
        let everything = Status { digests: true, ..Status::default() };
        let survey = Survey::take(&keeper.storage, keeper.map(), &everything).await;
        nodes = &nodes & &catching_up(&survey);
        keep_ready(keeper, &survey, &survey.unsettled_groups(), &mut nodes).await;
        let tell = nodes.into_iter().filter_map(|node| {
            let (caught_up, setbacks) =
                survey.status(node).map(|it| (it.incarnation, Some(it.setbacks)))?;
            Some(keeper.storage.status(node, Status { caught_up, setbacks, ..Status::default() }))
        });
        // One that does not hear it is still catching up at the next pass.
        join_all(tell).await;
        Ok(Duration::ZERO)
    }
}

fn catching_up(survey: &Survey) -> BTreeSet<NodeId> {
    let nodes = survey.statuses.keys().copied();
    nodes.filter(|node| survey.status(*node).is_some_and(|it| it.is_catching_up)).collect()
}

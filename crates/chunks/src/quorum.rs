//! The rule for when a chunk counts as durable (P1).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use keelhaul_model::cluster::Group;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::SmallUnordered;
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::StorageClient;
use crate::node::{Node, Timer, recent_latency};
use crate::timers::REQUEST_TIMEOUT;

/// Once the quorum has synced a chunk, the last copy gets as long again, within these bounds unless
/// the cluster is overloaded. Wider margins leave less to repair, and let one slow disk delay
/// writes.
const MIN_MARGIN: Duration = Duration::from_millis(2);
const MAX_MARGIN: Duration = Duration::from_millis(100);

/// What it takes to seal one chunk.
pub(crate) struct SealRule<'a> {
    pub(crate) group: &'a Group,
    pub(crate) quorum: usize,
    /// How long a late seal is kept up after the success, with any blocks that it holds.
    pub(crate) late_timeout: Duration,
}

impl StorageClient {
    /// Runs one seal for each of some nodes. Succeeds when all have synced the chunk, or when a
    /// quorum has and the rest have failed or are late. Only the group's members count.
    pub(crate) async fn seal<F>(
        &self,
        rule: SealRule<'_>,
        seals: impl Iterator<Item = (Arc<Node>, F)>,
    ) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Error>> + Send + 'static,
    {
        assert!(rule.quorum > 0, "a chunk that no node has would count as durable");
        let (mut waiting, mut calls) = (Vec::<Arc<Node>>::new(), SmallUnordered::default());
        for (node, seal) in seals.filter(|(node, _)| rule.group.members.contains(&node.id)) {
            // One disk is one copy, even if a map should list its node twice.
            if waiting.iter().any(|other| other.id == node.id) {
                continue;
            }
            waiting.push(node.clone());
            calls.push(async move {
                let timer = Timer::start(&node.seals);
                let result = seal.await;
                drop(timer);
                (node, result)
            });
        }
        let started = Instant::now();
        let mut synced = 0;
        let mut timer = pin!(sleep_until(self.scope.context.step_deadline(REQUEST_TIMEOUT)));
        let mut failure: Option<Box<Error>> = None;
        while synced + waiting.len() >= rule.quorum
            && let Either::Left((Some((node, result)), _)) =
                select(calls.next(), timer.as_mut()).await
        {
            waiting.retain(|other| other.id != node.id);
            if let Err(error) = result {
                self.blame(&node, &error);
                // A stale epoch is the one failure that the caller can mend.
                if failure.as_ref().is_none_or(|first| first.kind != ErrorKind::StaleEpoch) {
                    failure = Some(Box::new(error));
                }
                continue;
            }
            node.seals.was_timely();
            synced += 1;
            if synced == rule.quorum {
                timer.set(sleep(margin(started.elapsed(), &node)));
            }
        }
        if synced < rule.quorum {
            let too_few = || Error::new(ErrorKind::Unavailable, "too few storage nodes answered");
            return Err(failure.map_or_else(too_few, |error| *error));
        }

        assert!(synced <= rule.group.members.len(), "a node that is no member has counted");
        for node in &waiting {
            node.seals.was_late(Instant::now());
            self.scope.waits.excuse(node.id);
        }
        let mut expected = synced;
        if !waiting.is_empty() && !rule.late_timeout.is_zero() {
            expected += waiting.len();
            self.shared.metrics.late_seals.inc();
            self.run_background_request(rule.late_timeout, calls.for_each(|_| async {}));
        }
        if expected < rule.group.members.len() {
            self.shared.metrics.short_chunks.inc();
        }
        Ok(())
    }

    /// Learns what there is to learn from a write that `node` did not accept.
    pub(crate) fn blame(&self, node: &Node, error: &Error) {
        tracing::debug!(%error, "a replica did not accept a write");
        match error.kind {
            ErrorKind::StaleEpoch => self.shared.map_doubted.notify_one(),
            ErrorKind::StorageFull => node.had_no_room(),
            // The client chose the deadline, and must not be able to discredit a node with it.
            ErrorKind::TimedOut => {}
            ErrorKind::Internal => node.failed_a_write(),
            // If the link was lost, it is already finding out whether the node is too.
            _ => node.seals.was_late(Instant::now()),
        }
    }
}

/// How long the last copy gets, when the quorum `took` this long and `node` completed it.
///
/// If that node's seals are usually this slow, the cluster is overloaded, and which copy is last is
/// a matter of chance. Going on without it would only add repair to the overload.
fn margin(took: Duration, node: &Node) -> Duration {
    if took <= MAX_MARGIN {
        return took.clamp(MIN_MARGIN, MAX_MARGIN);
    }
    took.min(recent_latency(&node.seals).unwrap_or_default()).max(MAX_MARGIN)
}

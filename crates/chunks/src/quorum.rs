//! The rule for when a chunk counts as durable (P1).

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::{Stream, StreamExt};
use keelhaul_model::cluster::Group;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{PeerTimer, SmallUnordered, Turn};
use tokio::time::Instant;

use crate::client::StorageClient;
use crate::held_back::turn_of_laggards;
use crate::node::{Node, Timer, recent_latency};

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
    /// Whether the seals go by the bulk links.
    pub(crate) is_bulk: bool,
    /// How long each node may wait for other seals. The last is not late for that.
    pub(crate) linger: Duration,
}

/// How far the seals of one chunk have got.
struct Race {
    /// Each with whether it has yet to answer.
    nodes: Vec<(Arc<Node>, bool)>,
    synced: usize,
    is_bulk: bool,
}

impl Race {
    fn waiting(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.nodes.iter().filter(|it| it.1).map(|it| &it.0)
    }

    fn note(
        &mut self,
        storage: &StorageClient,
        node: &Node,
        result: Result<(), Error>,
    ) -> Result<(), Error> {
        self.nodes.iter_mut().filter(|it| it.0.id == node.id).for_each(|it| it.1 = false);
        result.inspect_err(|error| storage.blame(node, error))?;
        node.seals.was_timely();
        self.synced += 1;
        Ok(())
    }

    fn turn(&self) -> Turn {
        match self.is_bulk {
            true => turn_of_laggards(self.nodes.iter().map(|(node, waits)| (node, *waits))),
            false => Turn::Peers,
        }
    }
}

impl StorageClient {
    /// Runs one seal for each of some nodes. Succeeds when all have synced the chunk, or when a
    /// quorum has and the rest have failed or are late. Only the group's members count. Each seal says
    /// how long it lingered.
    pub(crate) async fn seal<F>(
        &self,
        rule: SealRule<'_>,
        seals: impl Iterator<Item = (Arc<Node>, F)>,
    ) -> Result<(), Error>
    where
        F: Future<Output = Result<Duration, Error>> + Send + 'static,
    {
        assert!(rule.quorum > 0, "a chunk that no node has would count as durable");
        let (mut nodes, mut calls) = (Vec::<(Arc<Node>, bool)>::new(), SmallUnordered::default());
        for (node, seal) in seals.filter(|(node, _)| rule.group.members.contains(&node.id)) {
            // One disk is one copy, even if a map should list its node twice.
            if nodes.iter().any(|other| other.0.id == node.id) {
                continue;
            }
            nodes.push((node.clone(), true));
            calls.push(async move {
                let timer = Timer::start(&node.seals);
                let result = seal.await.map(|lingered| timer.end_without(lingered));
                (node, result)
            });
        }
        let mut race = Race { nodes, synced: 0, is_bulk: rule.is_bulk };
        let margin = self
            .scope
            .unless_expired(pin!(self.await_quorum(rule.quorum, &mut race, &mut calls)))
            .await;
        let mut timer = PeerTimer::new(margin.ok_or_else(too_few)?? + rule.linger);
        let overdue = poll_fn(|cx| {
            while let Poll::Ready(answer) = calls.poll_next_unpin(cx) {
                let Some((node, result)) = answer else { return Poll::Ready(None) };
                _ = race.note(self, &node, result);
            }
            timer.poll(cx, || race.turn()).map(Some)
        });
        let overdue = overdue.await;

        assert!(race.synced <= rule.group.members.len(), "a node that is no member has counted");
        let mut expected = race.synced;
        if let Some(overdue) = overdue {
            for node in race.waiting() {
                node.seal_was_late(overdue);
                self.scope.waits.excuse(node.id);
            }
            if !rule.late_timeout.is_zero() {
                expected += race.waiting().count();
                self.shared.metrics.late_seals.inc();
                let (timer, rest) = (PeerTimer::new(rule.late_timeout), Box::pin(calls.count()));
                self.run_in_background(timer.wait(move || race.turn(), rest));
            }
        }
        if expected < rule.group.members.len() {
            self.shared.metrics.short_chunks.inc();
        }
        Ok(())
    }

    /// Gives the margin for the others. Each call ends by itself if its node does not answer.
    async fn await_quorum(
        &self,
        quorum: usize,
        race: &mut Race,
        calls: &mut (impl Stream<Item = (Arc<Node>, Result<(), Error>)> + Unpin),
    ) -> Result<Duration, Error> {
        let (started, mut failure) = (Instant::now(), None::<Box<Error>>);
        while race.synced + race.waiting().count() >= quorum
            && let Some((node, result)) = calls.next().await
        {
            match race.note(self, &node, result) {
                Ok(()) if race.synced == quorum => return Ok(margin(started.elapsed(), &node)),
                // A stale epoch is the one failure that the caller can mend.
                Err(error)
                    if failure.as_ref().is_none_or(|it| it.kind != ErrorKind::StaleEpoch) =>
                {
                    failure = Some(Box::new(error));
                }
                _ => {}
            }
        }
        Err(failure.map_or_else(too_few, |error| *error))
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

fn too_few() -> Error {
    Error::new(ErrorKind::Unavailable, "too few storage nodes answered")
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

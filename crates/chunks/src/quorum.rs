//! The rule for when a chunk counts as durable (P1).

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use keelhaul_model::cluster::Group;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Overdue, PeerTimer, SmallUnordered, Turn};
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
    began: Instant,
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

/// The seals of a chunk that were still under way when it had its quorum. The chunk may be committed meanwhile, but
/// nobody may be told of success before these have had their time.
#[derive(Default)]
#[must_use]
pub struct LastCopies(Option<Box<Stragglers>>);

struct Stragglers {
    storage: StorageClient,
    race: Race,
    calls: BoxStream<'static, (Arc<Node>, Result<(), Error>)>,
    margin: PeerTimer,
    /// Set once the margin has passed.
    overdue: Option<Overdue>,
    members: usize,
    late_timeout: Duration,
}

impl LastCopies {
    /// Returns when each has been synced, has failed, or is late.
    pub(crate) async fn wait(self) {
        self.beside(pin!(async {})).await;
    }

    /// The same, and when `work` has ended. None is late before that. A future that was passed whole would be kept
    /// twice in this one, and so in every put that waits for its commit (P5.l).
    pub async fn beside<F: Future>(self, mut work: Pin<&mut F>) -> F::Output {
        let Some(mut rest) = self.0 else { return work.await };
        let output = poll_fn(|cx| {
            _ = rest.poll(cx);
            work.as_mut().poll(cx)
        });
        let output = output.await;
        poll_fn(|cx| rest.poll(cx)).await;
        rest.end();
        output
    }
}

impl Stragglers {
    /// Ready once all have answered, or the margin has passed.
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let Self { storage, race, calls, margin, overdue, .. } = self;
        while race.waiting().next().is_some() {
            if let Poll::Ready(Some((node, result))) = calls.poll_next_unpin(cx) {
                _ = race.note(storage, &node, result);
            } else {
                if overdue.is_none() {
                    *overdue = Some(ready!(margin.poll(cx, || race.turn())));
                }
                break;
            }
        }
        Poll::Ready(())
    }

    /// Leaves those that have not answered to the background.
    fn end(self) {
        let Self { storage, race, calls, overdue, members, late_timeout, .. } = self;
        assert!(race.synced <= members, "a node that is no member has counted");
        let mut expected = race.synced;
        if let Some(overdue) = overdue.filter(|_| race.waiting().next().is_some()) {
            for node in race.waiting() {
                node.seal_was_late(overdue, race.began);
                storage.scope.waits.excuse(node.id);
            }
            if !late_timeout.is_zero() {
                expected += race.waiting().count();
                storage.shared.metrics.late_seals.inc();
                let timer = PeerTimer::new(late_timeout);
                storage.run_in_background(timer.wait(move || race.turn(), calls.count()));
            }
        }
        if expected < members {
            storage.shared.metrics.short_chunks.inc();
        }
    }
}

impl StorageClient {
    /// Runs one seal for each of some nodes. Succeeds when a quorum has synced the chunk. Only the group's
    /// members count. Each seal says how long it lingered.
    pub(crate) async fn seal<F>(
        &self,
        rule: SealRule<'_>,
        seals: impl Iterator<Item = (Arc<Node>, F)>,
    ) -> Result<LastCopies, Error>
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
        let mut race = Race { nodes, synced: 0, began: Instant::now(), is_bulk: rule.is_bulk };
        let margin = self
            .scope
            .unless_expired(pin!(self.await_quorum(rule.quorum, &mut race, &mut calls)))
            .await;
        Ok(LastCopies(Some(Box::new(Stragglers {
            margin: PeerTimer::new(margin.ok_or_else(too_few)?? + rule.linger),
            storage: self.clone(),
            race,
            calls: calls.boxed(),
            overdue: None,
            members: rule.group.members.len(),
            late_timeout: rule.late_timeout,
        }))))
    }

    /// Gives the margin for the others. Each call ends by itself if its node does not answer.
    async fn await_quorum(
        &self,
        quorum: usize,
        race: &mut Race,
        calls: &mut (impl Stream<Item = (Arc<Node>, Result<(), Error>)> + Unpin),
    ) -> Result<Duration, Error> {
        let (started, mut failure) = (race.began, None::<Box<Error>>);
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

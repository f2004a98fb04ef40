//! The replicas of a chunk that is being written, and the rule for when enough have answered.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keelhaul_model::cluster::Group;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::Block;
use tokio::time::{Instant, timeout_at};

use crate::health::Health;
use crate::link::Lane;
use crate::node::Node;
use crate::topology::Topology;
use crate::{REQUEST_TIMEOUT, Replicas};

/// Once the quorum has synced a chunk, the last copy gets as long again, within these bounds.
const SEAL_MARGIN: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(100));

/// How long a request that nobody waits for is kept up. A late seal may hold blocks so long.
const ERRAND_PATIENCE: Duration = Duration::from_secs(2);

/// A set of a chunk's replicas: bit `n` stands for `nodes[n]`.
type Set = u32;

pub(crate) struct Copies {
    replicas: Replicas,
    nodes: Vec<Arc<Node>>,
    quorum: u32,
    /// The replicas that have taken, or are still taking, all that was sent. It is shared by the
    /// chunk's appends, so that between them they never leave too many behind.
    in_step: AtomicU32,
}

impl Copies {
    pub(crate) fn new(replicas: &Replicas, topology: &Topology, group: &Group) -> Self {
        let mut nodes = topology.writers(group);
        nodes.truncate(Set::BITS as usize - 1);
        let in_step = AtomicU32::new((1 << nodes.len()) - 1);
        Self { replicas: replicas.clone(), nodes, quorum: topology.quorum(), in_step }
    }

    /// Whether a replica has dropped out since the chunk was opened.
    pub(crate) fn has_lost_one(&self) -> bool {
        self.in_step().count_ones() < self.nodes.len() as u32
    }

    /// Sends an append to every replica that is in step. One that fails, or lags behind the
    /// quorum, drops out of the chunk (P5.e, P5.f).
    pub(crate) async fn append(
        &self,
        lane: Lane,
        request: Bytes,
        blocks: Vec<Block>,
    ) -> Result<(), Error> {
        let mut calls = self.send(self.in_step(), lane, request, blocks);
        let lag = self.replicas.0.config.replica_lag;
        let taken = self.gather(&mut calls, &self.in_step, |took| took.max(lag)).await?;
        for (_, node) in self.members(self.in_step.fetch_and(taken, Relaxed) & !taken) {
            if node.write_health() < Health::Down {
                tracing::warn!(node = node.name, "leaving a lagging replica behind");
            }
            self.replicas.0.metrics.left_behind.inc();
            node.writes.failed();
        }
        Ok(())
    }

    /// Sends a seal to the replicas that are in step and belong to `group`. Succeeds when all have
    /// synced the chunk, or when the quorum has and the rest are late (P1).
    pub(crate) async fn seal(
        &self,
        group: &Group,
        lane: Lane,
        request: Bytes,
        blocks: Vec<Block>,
    ) -> Result<(), Error> {
        let asked = self
            .members(self.in_step())
            .filter(|(_, node)| group.members.contains(&node.id))
            .fold(0, |set, (bit, _)| set | bit);
        let mut calls = self.send(asked, lane, request, blocks);
        // A refused seal may be tried again, so a refusal does not put a replica out of step.
        let willing = AtomicU32::new(asked);
        let margin = |took: Duration| took.clamp(SEAL_MARGIN.0, SEAL_MARGIN.1);
        let synced = self.gather(&mut calls, &willing, margin).await?;

        let willing = willing.into_inner();
        self.in_step.store(willing, Relaxed);
        self.members(synced).for_each(|(_, node)| node.writes.was_timely());
        self.members(willing & !synced).for_each(|(_, node)| node.writes.was_late());
        if (willing.count_ones() as usize) < group.members.len() {
            self.replicas.0.metrics.short_chunks.inc();
        }
        if !calls.is_empty() {
            self.replicas.0.metrics.late_seals.inc();
            self.replicas.run_errand(ERRAND_PATIENCE, calls.for_each(|_| async {}));
        }
        Ok(())
    }

    /// Sends `request`, an Abandon, to the replicas that will never see the chunk sealed.
    pub(crate) fn abandon(&self, sealed: bool, request: impl FnOnce() -> Bytes) {
        if sealed && !self.has_lost_one() {
            return;
        }
        let unsealed = if sealed { !self.in_step() } else { Set::MAX };
        let calls = self.send(unsealed, Lane::Bulk, request(), Vec::new());
        self.replicas.run_errand(ERRAND_PATIENCE, calls.for_each(|_| async {}));
    }

    /// Starts the same call to each of `set`. They share the blocks' pages.
    fn send(
        &self,
        set: Set,
        lane: Lane,
        request: Bytes,
        blocks: Vec<Block>,
    ) -> FuturesUnordered<impl Future<Output = (Set, Result<(), Error>)> + use<>> {
        let call = |(bit, node): (Set, &Arc<Node>)| {
            let (node, request, blocks) = (node.clone(), request.clone(), blocks.clone());
            async move { (bit, node.write(lane, request, blocks).await) }
        };
        self.members(set).map(call).collect()
    }

    /// Waits until every one of `candidates` has accepted, or a quorum has and the rest have had
    /// their `margin`, which is reckoned from the time that the quorum took. Returns those that
    /// accepted. Those that fail are taken out of `candidates`.
    async fn gather(
        &self,
        calls: &mut FuturesUnordered<impl Future<Output = (Set, Result<(), Error>)>>,
        candidates: &AtomicU32,
        margin: impl Fn(Duration) -> Duration,
    ) -> Result<Set, Error> {
        let started = Instant::now();
        let give_up_at = started + REQUEST_TIMEOUT;
        let is_quorum = |set: Set| (set & candidates.load(Relaxed)).count_ones() >= self.quorum;
        let (mut accepted, mut late_at) = (0, None);
        let mut failure: Option<Box<Error>> = None;
        while is_quorum(Set::MAX) {
            if candidates.load(Relaxed) & !accepted == 0 {
                return Ok(accepted);
            }
            let deadline = if is_quorum(accepted) {
                *late_at.get_or_insert_with(|| Instant::now() + margin(started.elapsed()))
            } else {
                give_up_at
            };
            match timeout_at(deadline, calls.next()).await {
                Ok(Some((bit, Ok(())))) => accepted |= bit,
                Ok(Some((bit, Err(error)))) => {
                    candidates.fetch_and(!bit, Relaxed);
                    self.blame(bit, &error);
                    // A stale epoch is the one failure that the caller can mend.
                    if failure.as_ref().is_none_or(|first| first.kind != ErrorKind::StaleEpoch) {
                        failure = Some(Box::new(error));
                    }
                }
                _ if is_quorum(accepted) => return Ok(accepted),
                // Meanwhile, another append has lost a replica that this one was counting on.
                Err(_) if deadline != give_up_at => {}
                _ => break,
            }
        }
        let too_few = || Error::new(ErrorKind::Unavailable, "too few storage nodes answered");
        Err(failure.map_or_else(too_few, |error| *error))
    }

    fn blame(&self, set: Set, error: &Error) {
        tracing::debug!(%error, "a replica refused a write");
        for (_, node) in self.members(set) {
            match error.kind {
                ErrorKind::StaleEpoch => self.replicas.0.map_doubted.notify_one(),
                ErrorKind::StorageFull | ErrorKind::Internal => node.writes.failed(),
                // If the link was lost, it is already finding out whether the node is too.
                _ => node.writes.was_late(),
            }
        }
    }

    fn in_step(&self) -> Set {
        self.in_step.load(Relaxed)
    }

    fn members(&self, set: Set) -> impl Iterator<Item = (Set, &Arc<Node>)> {
        (0..).map(|index| 1 << index).zip(&self.nodes).filter(move |(bit, _)| set & bit != 0)
    }
}

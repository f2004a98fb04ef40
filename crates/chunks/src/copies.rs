//! The replicas of an open chunk, each with its own appends in flight. For a coded chunk, a replica
//! is the node of one piece.
//!
//! A replica that lags is not dropped on the spot. It makes the chunk due for sealing, and stays in
//! the race until a quorum has sealed. So mistaking a hiccup for a failure never leaves the chunk
//! one real failure away from being lost.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::{Error, NodeId};
use keelhaul_mux::{Block, Overdue, PeerTimer, Turn};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::client::StorageClient;
use crate::held_back::turn_of_laggards;
use crate::node::{CaughtUp, Node, Opening, Preference};
use crate::patience::Patience;
use crate::scope::RequestScope;

/// A replica may lag by this many of the majority's usual writes, if that is more than the setting.
const LAG_IN_WRITES: u32 = 8;

/// A timer cannot wait for less.
const TICK: Duration = Duration::from_millis(1);

/// The replicas that have used up their time.
type Laggards = (Vec<NodeId>, Overdue);

pub(crate) struct Copies {
    /// Those that have refused nothing.
    members: Vec<Member>,
    quorum: u8,
    /// How many of them set the pace. A coded chunk's quorum would not do for that: it is all but
    /// one, so two that hang would hide each other.
    majority: u8,
    /// Set while a member has answered fewer appends than the majority has: by when it must have
    /// answered `catch_up_to` of them.
    catch_up: Option<Box<PeerTimer>>,
    catch_up_to: u32,
    /// When the appends that the majority is working on were started, roughly.
    busy_since: Instant,
    holdup: Option<Box<Holdup>>,
    is_degraded: bool,
}

/// A time in which the majority has answered every append, and the upload waits for the others.
struct Holdup {
    laggards: Vec<NodeId>,
    /// The busiest of the majority, and its [idle time](Node::idle_time) at the start. Only while it
    /// is idle would the upload be faster without the laggards.
    witness: (Arc<Node>, Duration),
    /// When the first laggard will have used up the upload's patience, at the earliest.
    timer: PeerTimer,
}

struct Member {
    node: Arc<Node>,
    /// `None` between appends, when a slow upload should cost as little as it can.
    appends: Option<FuturesUnordered<BoxFuture<'static, Result<(), Error>>>>,
    answered: u32,
    /// Until the first answer.
    opening: Option<Opening>,
    /// It was not in good standing even when the chunk was opened.
    on_probation: bool,
}

impl Copies {
    pub(crate) fn new(nodes: &[Arc<Node>], quorum: usize) -> Self {
        let now = Instant::now();
        let member = |node: &Arc<Node>| Member {
            node: node.clone(),
            appends: None,
            answered: 0,
            opening: Some(Opening::default()),
            on_probation: node.write_preference(now) != Preference::Good,
        };
        let members = nodes.iter().map(member).collect();
        // Every parked upload has these, so they are kept small.
        let [quorum, majority] =
            [quorum, quorum.min(nodes.len() / 2 + 1)].map(|it| it.try_into().unwrap_or(u8::MAX));
        let (catch_up, catch_up_to, holdup, is_degraded) = Default::default();
        Self {
            members,
            quorum,
            majority,
            catch_up,
            catch_up_to,
            busy_since: now,
            holdup,
            is_degraded,
        }
    }

    pub(crate) fn quorum(&self) -> usize {
        self.quorum.into()
    }

    /// Whether a replica has failed, or fallen behind.
    pub(crate) fn is_degraded(&self) -> bool {
        self.is_degraded
    }

    /// Whether the upload waits for a minority of the replicas alone.
    pub(crate) fn is_held_up(&self) -> bool {
        self.holdup.is_some()
    }

    /// The most appends that any replica has yet to answer.
    pub(crate) fn in_flight(&self) -> usize {
        self.members
            .iter()
            .flat_map(|member| &member.appends)
            .map(FuturesUnordered::len)
            .max()
            .unwrap_or(0)
    }

    /// Whether it has had appends in flight for so long.
    pub(crate) fn has_waited(&self, time: Duration) -> bool {
        self.in_flight() > 0 && self.busy_since.elapsed() >= time
    }

    /// How far a replica may fall behind. When every disk is busy, which of three is last is a
    /// matter of chance, and leaving it behind would only add repair to the overload. So this goes
    /// by the slowest of the majority, which one bad node cannot stretch.
    pub(crate) fn lag(&self, least: Duration) -> Duration {
        let times = || self.members.iter().map(|member| member.node.write_time());
        let has_majority =
            |time: &Duration| times().filter(|t| t <= time).count() >= self.majority.into();
        least.max(LAG_IN_WRITES * times().filter(has_majority).min().unwrap_or_default())
    }

    /// Starts an append on every replica: whichever `append_for` gives for its id. Copies share their
    /// blocks' pages, each of which is free once the last socket has taken it. `guard` is kept until
    /// all have ended.
    pub(crate) fn append(
        &mut self,
        scope: &RequestScope,
        guard: impl Clone + Send + 'static,
        mut append_for: impl FnMut(NodeId) -> (Operation, Vec<Block>),
    ) {
        if self.in_flight() == 0 {
            self.busy_since = Instant::now();
        }
        for Member { node, appends, opening, .. } in &mut self.members {
            let (node, scope, opening) = (node.clone(), scope.clone(), opening.clone());
            let ((append, blocks), guard) = (append_for(node.id), guard.clone());
            appends.get_or_insert_default().push(Box::pin(async move {
                let _guard = guard;
                node.append(&scope, append, blocks, opening).await.map(drop)
            }));
        }
    }

    /// Drives the appends. Returns whether any has ended, or fails if too few replicas are left.
    pub(crate) fn drive(
        &mut self,
        storage: &StorageClient,
        patience: &Mutex<Option<Box<Patience>>>,
        is_blocked: impl FnOnce() -> bool,
        context: &mut Context<'_>,
    ) -> Result<bool, Error> {
        let (before, mut failure) = (self.in_flight(), None);
        self.members.retain_mut(|member| {
            let Err(error) = member.drive(context) else { return true };
            storage.blame(&member.node, &error);
            failure = Some(error);
            false
        });
        if let Some(error) = failure {
            self.is_degraded = true;
            if self.members.len() < self.quorum.into() {
                return Err(error);
            }
        }
        let lag = self.lag(storage.shared.config.replica_lag);
        if !self.is_degraded
            && let Poll::Ready(laggards) = match self.poll_lag(lag, context) {
                Poll::Pending => self.poll_holdup(lag, patience, is_blocked, context),
                ready => ready,
            }
        {
            self.is_degraded = true;
            self.leave_behind(laggards, storage, patience.lock().get_or_insert_default());
        }
        Ok(self.in_flight() < before)
    }

    /// Each replica that may still come to hold the whole chunk. No append may follow.
    pub(crate) fn close(&mut self) -> Vec<(Arc<Node>, CaughtUp)> {
        let close = |Member { node, appends, .. }| {
            let appends: FuturesUnordered<_> = Option::unwrap_or_default(appends);
            (node, appends.try_for_each(|()| async { Ok(()) }).boxed().shared())
        };
        self.members.drain(..).map(close).collect()
    }

    /// Gives the replicas that have not answered an append that the majority answered `lag` ago. When
    /// the majority is slow too, the lag stretches: early seals would only add to an overload.
    fn poll_lag(&mut self, lag: Duration, context: &mut Context<'_>) -> Poll<Laggards> {
        let counts = || self.members.iter().map(|member| member.answered);
        let has_majority =
            |count: &u32| counts().filter(|other| other >= count).count() >= self.majority.into();
        let (least, by_majority) = (counts().min(), counts().filter(has_majority).max());
        if self.catch_up.take_if(|_| Some(self.catch_up_to) <= least).is_some() {
            self.busy_since = Instant::now();
        }
        if let Some(target) = by_majority.filter(|_| by_majority > least) {
            let timer = self.catch_up.get_or_insert_with(|| {
                self.catch_up_to = target;
                Box::new(PeerTimer::new(lag.max(2 * self.busy_since.elapsed())))
            });
            timer.raise_limit(lag);
            let lags = |member: &Member| member.answered < self.catch_up_to;
            let turn = || turn_of_laggards(self.members.iter().map(|it| (&it.node, lags(it))));
            let laggards = self.members.iter().filter(|it| lags(it)).map(Member::id);
            return timer.poll(context, turn).map(|overdue| (laggards.collect(), overdue));
        }
        Poll::Pending
    }

    /// Gives the replicas that have held the upload up for as long as its `patience` lasts.
    fn poll_holdup(
        &mut self,
        lag: Duration,
        patience: &Mutex<Option<Box<Patience>>>,
        is_blocked: impl FnOnce() -> bool,
        context: &mut Context<'_>,
    ) -> Poll<Laggards> {
        let laggards = || self.members.iter().filter(|member| member.appends.is_some());
        let idle = || self.members.iter().filter(|member| member.appends.is_none());
        let is_uneven = laggards().next().is_some() && idle().count() >= self.majority.into();
        let earlier = self.holdup.take();
        // An upload that is no longer blocked has not been waiting for the laggards' answers.
        if !(is_uneven || earlier.is_some()) || !is_blocked() {
            return Poll::Pending;
        }
        let (now, mut patience) = (Instant::now(), patience.lock());
        let patience = patience.get_or_insert_default();
        if let Some(Holdup { laggards, witness: (witness, idle_time), timer }) = earlier.as_deref()
        {
            let delay = witness.idle_time(now).saturating_sub(*idle_time).min(timer.spent());
            laggards.iter().for_each(|&node| patience.charge(node, delay, now));
        }
        let witness = idle().map(|member| &member.node).max_by_key(|node| node.write_time());
        let Some(witness) = witness.filter(|_| is_uneven) else { return Poll::Pending };
        let mut laggards = Vec::from_iter(laggards().map(Member::id));
        let left_for = |node: &NodeId| patience.left_for(*node, lag, now);
        let left = laggards.iter().map(left_for).min().unwrap_or_default();
        let mut timer = PeerTimer::new(if left < TICK { Duration::ZERO } else { left });
        if let Poll::Ready(overdue) = timer.poll(context, || Turn::Peers) {
            laggards.retain(|node| left_for(node) < left + TICK);
            return Poll::Ready((laggards, overdue));
        }
        let witness = (witness.clone(), witness.idle_time(now));
        self.holdup = Some(Box::new(Holdup { laggards, witness, timer }));
        Poll::Pending
    }

    fn leave_behind(
        &self,
        (laggards, overdue): Laggards,
        storage: &StorageClient,
        patience: &mut Patience,
    ) {
        let now = Instant::now();
        for Member { node, on_probation, .. } in
            self.members.iter().filter(|member| laggards.contains(&member.id()))
        {
            patience.note_left(node.id, now);
            storage.shared.metrics.left_behind.inc();
            if node.write_preference(now) == Preference::Good {
                tracing::warn!(node = node.name, "leaving a lagging replica behind");
            }
            node.was_left_behind(overdue);
            if *on_probation {
                node.failed_a_write();
            }
        }
    }
}

impl Member {
    fn id(&self) -> NodeId {
        self.node.id
    }

    fn drive(&mut self, context: &mut Context<'_>) -> Result<(), Error> {
        let Some(appends) = &mut self.appends else { return Ok(()) };
        while let Poll::Ready(Some(result)) = appends.poll_next_unpin(context) {
            result?;
            (self.answered, self.opening) = (self.answered + 1, None);
        }
        self.appends.take_if(|appends| appends.is_empty());
        Ok(())
    }
}

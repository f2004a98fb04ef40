//! Sends reads and commands to the shard that owns their range.
//!
//! Each checks the range's guard. So a stale map costs a retry, and never gives a wrong answer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::{BucketId, Stamp};
use keelhaul_queue::RequestContext;
use tokio::time::{Instant, timeout_at};

use super::revocation::{self, Author};
use crate::evaluate::Clock;
use crate::format::commands::{Action, Command, Swap};
use crate::format::guard::{Departure, Guard};
use crate::format::keys::{NamePosition, Space};
use crate::format::replies::Reply;
use crate::map::routes::Range;
use crate::map::{Maps, Options};
use crate::moves::mover;
use crate::shard::Sender;
use crate::shard::retry::Retry;
use crate::transport::{Answer, AttemptContext, Proof, Query, ShardSet, Sieve, Work};
use crate::{Error, Result, format};

/// How long a caller waits for a range's mover, before it takes that one for dead. Shorter stalls
/// writers less, and interrupts more moves. Each further freeze of one move gets this much more, up
/// to [`MAX_ALLOWANCES`], so that a slow mover gets through in the end.
const MOVER_ALLOWANCE: Duration = Duration::from_millis(500);
const MAX_ALLOWANCES: u32 = 8;

/// While its shard's leader answers, a request may take this many times as long as another call. By
/// default that is just over the time for which a client waits.
const SLOW_TIMEOUTS: u32 = 4;

/// Where a read or a command is to go.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Destination<'a> {
    /// The root shard's own records, which never move.
    Root,
    /// The range that holds this position.
    At(&'a [u8]),
}

/// The positions to scan.
#[derive(Clone, Copy)]
pub(crate) struct Bounds<'a> {
    pub(crate) space: Space,
    pub(crate) from: &'a [u8],
    pub(crate) until: Option<&'a [u8]>,
    pub(crate) limit: usize,
}

/// Part of a run of positions, all in one range. It may have few rows, or none, and not be the last.
pub(crate) struct Scan {
    /// Positions and values.
    pub(crate) rows: Vec<(Bytes, Bytes)>,
    /// Where to go on, unless this was the end.
    pub(crate) next: Option<Vec<u8>>,
    /// The bucket that was asked about is closed in this range.
    pub(crate) closed: bool,
    pub(crate) range: Arc<Range>,
    /// These two are as of the rows.
    pub(crate) guard: Guard,
    pub(crate) clock: Clock,
}

impl Scan {
    /// At least this much time has passed since one of the rows was given `stamp_ms`.
    pub(crate) fn age(&self, stamp_ms: Stamp) -> Duration {
        self.guard.age(self.clock, stamp_ms)
    }
}

#[derive(Clone)]
pub(crate) struct Router {
    pub(crate) maps: Arc<Maps>,
    /// The token for which it makes its changes, if they are a client's.
    pub(super) author: Option<Arc<dyn Author>>,
    /// The request that its calls belong to.
    pub(super) context: RequestContext,
    /// What the answers to its commands wait for.
    pub(super) proof: Proof,
}

impl Router {
    pub(crate) fn new(cluster: Arc<dyn ShardSet>, options: Options) -> Self {
        let maps = Arc::new(Maps::new(cluster, options));
        Self { maps, author: None, context: RequestContext::default(), proof: Proof::Usual }
    }

    /// Starts a call's time.
    pub(crate) fn retry(&self) -> Retry {
        let deadline = self.context.step_deadline(self.maps.options.timeout);
        let mut retry = Retry::new(AttemptContext {
            tenant: self.context.tenant,
            client: self.context.client,
            deadline,
            proof: Default::default(),
        });
        let halfway = self.context.halfway();
        retry.halfway = halfway.filter(|it| *it < deadline);
        retry.waiting_room = halfway.map(|_| self.maps.waiting_room.clone());
        retry.slow_deadline = self.context.deadline.map(|_| self.slow_deadline());
        retry
    }

    /// When a call that starts now must end, though its shard is only slow.
    pub(super) fn slow_deadline(&self) -> Instant {
        self.context.step_deadline(SLOW_TIMEOUTS * self.maps.options.timeout)
    }

    /// Refuses a request that is about to begin, if the shard that it needs is overloaded (P6.d).
    pub(crate) async fn admit(
        &self,
        work: Work,
        at: &NamePosition,
        retry: &mut Retry,
    ) -> Result<()> {
        let range = self.locate(Destination::At(at.as_bytes()), retry).await?;
        if range.shard.0.is_overloaded(work, &self.context) { Err(Error::Busy) } else { Ok(()) }
    }

    /// Whether a call that has used up its time should go on: its client is still waiting, and the
    /// shard is only slow, so another process would do no better.
    pub(crate) async fn is_worth_waiting_for(&self, at: &NamePosition, retry: &Retry) -> bool {
        let has_more_time = self.context.deadline.is_some_and(|it| it > retry.deadline);
        if !(retry.is_spent() && has_more_time) {
            return false;
        }
        let range = self.locate(Destination::At(at.as_bytes()), &mut self.retry()).await;
        range.is_ok_and(|range| range.shard.0.reaches_leader())
    }

    pub(crate) async fn position(
        &self,
        bucket_id: BucketId,
        name: &str,
        retry: &mut Retry,
    ) -> Result<NamePosition> {
        Ok(NamePosition::new(self.maps.routes(retry).await?.partitions, bucket_id, name))
    }

    /// Has the owner of `place` run a command.
    pub(crate) async fn execute(
        &self,
        place: Destination<'_>,
        action: Action,
        retry: &mut Retry,
    ) -> Result<Reply> {
        let mut wait = MoveWait::default();
        loop {
            if let Some(reply) = self.try_execute(place, action.clone(), &mut wait, retry).await? {
                return Ok(reply);
            }
        }
    }

    /// Makes one attempt at that. If the owner gives no answer, or its range is moving, this does what
    /// must come before the next, and gives `None`.
    pub(crate) async fn try_execute(
        &self,
        place: Destination<'_>,
        action: Action,
        wait: &mut MoveWait,
        retry: &mut Retry,
    ) -> Result<Option<Reply>> {
        let range = self.locate(place, retry).await?;
        let command = &mut self.command(&range, action);
        match range.shard.with(self.proof).try_execute(self, command, retry).await? {
            Some(Reply::BehindRevocation(fence)) => {
                Box::pin(revocation::meet(&self.maps, fence, retry)).await?;
            }
            Some(Reply::NotHere(())) => self.relocate(&range, wait, retry).await?,
            Some(Reply::Frozen(departure)) => {
                wait.for_thaw(self, &range.with(self.proof), departure, retry).await?
            }
            reply => return Ok(reply),
        }
        Ok(None)
    }

    fn command(&self, range: &Range, action: Action) -> Command {
        let command = range.command(action);
        Command { sent_ms: self.maps.wall_clock.correct(command.sent_ms), ..command }
    }

    /// Makes a compare-and-swap of the root's own records, as [`Shard::swap`](crate::shard::Shard::swap) does.
    pub(crate) async fn swap(&self, swap: Swap, retry: &mut Retry) -> Result<bool> {
        self.execute(Destination::Root, Action::Swap(swap), retry).await?.is_done()
    }

    /// Runs a command that rests on a scan of `range`. Fails with [`Error::Conflict`] if that has
    /// since been split, moved or restored from a backup.
    pub(crate) async fn execute_in(&self, range: &Range, action: Action) -> Result<Reply> {
        let (command, retry) = (self.command(range, action), &mut self.retry());
        let mut wait = MoveWait::default();
        loop {
            match range.shard.execute(self, command.clone(), retry).await? {
                Reply::NotHere(()) => return Err(retry.failure(Error::Conflict)),
                Reply::Frozen(departure) => wait.for_thaw(self, range, departure, retry).await?,
                reply => return Ok(reply),
            }
        }
    }

    /// Reads from the owner of `place`, and also gives the range's guard as of that read.
    pub(crate) async fn read(
        &self,
        place: Destination<'_>,
        retry: &mut Retry,
        query: impl Fn(&Range) -> Query,
    ) -> Result<(Arc<Range>, Guard, Answer)> {
        let mut wait = MoveWait::default();
        loop {
            let range = self.locate(place, retry).await?;
            let read = range.shard.try_read(range.guarded(query(&range)), retry);
            let Some(mut answer) = read.await? else { continue };
            let guard: Guard =
                format::decode_value(&answer.values.pop().flatten())?.unwrap_or_default();
            if guard.epoch == range.epoch {
                return Ok((range, guard, answer));
            }
            self.relocate(&range, &mut wait, retry).await?;
        }
    }

    /// Waits until all that has been read at `place` is confirmed. If its range has moved since, the
    /// mover has waited for that.
    pub(crate) async fn confirm(&self, place: Destination<'_>) -> Result<()> {
        let retry = &mut self.retry();
        let shard = self.locate(place, retry).await?.shard.with(Proof::Confirmed);
        shard.read(Query::keys([]), retry).await.map(drop)
    }

    /// Reads from the start of `bounds`, stopping at the end of the range that holds it.
    pub(crate) fn scan(
        &self,
        bounds: Bounds<'_>,
        retry: &mut Retry,
    ) -> impl Future<Output = Result<Scan>> {
        self.sift(bounds, None, retry)
    }

    /// The same, with only the rows that pass `sieve`.
    pub(crate) async fn sift(
        &self,
        bounds: Bounds<'_>,
        sieve: Option<&Sieve>,
        retry: &mut Retry,
    ) -> Result<Scan> {
        let Bounds { space, from, until, limit } = bounds;
        let cut = |range: &Range| range.end.clone().filter(|end| until.is_none_or(|u| **end < *u));
        let query = |range: &Range| {
            let end = cut(range).as_deref().or(until).map_or(space.end(), |end| space.key(end));
            Query {
                sieve: sieve.cloned().map(Box::new),
                ..Query::span(space.key(from), end, Some(limit as u32))
            }
        };
        let place = if Space::BY_POSITION.contains(&space) {
            Destination::At(from)
        } else {
            Destination::Root
        };
        let (range, guard, answer) = self.read(place, retry, query).await?;
        let Answer { rows, next, clock, .. } = answer;
        let rows = rows.into_iter().map(|(key, value)| (key.slice(1..), value)).collect();
        let next = next.map(|key| key[1..].to_vec()).or_else(|| cut(&range));
        Ok(Scan { rows, next, closed: false, range, guard, clock })
    }

    /// The first rows of `bounds`. There are fewer than its limit only if there are no more.
    pub(crate) async fn first_rows(&self, bounds: Bounds<'_>) -> Result<Vec<(Bytes, Bytes)>> {
        let (mut rows, mut next) = (Vec::new(), Some(bounds.from.to_vec()));
        while let Some(from) = next.filter(|_| rows.len() < bounds.limit) {
            let rest = Bounds { from: &from, limit: bounds.limit - rows.len(), ..bounds };
            let scan = self.scan(rest, &mut self.retry()).await?;
            rows.extend(scan.rows);
            next = scan.next;
        }
        Ok(rows)
    }

    async fn locate(&self, place: Destination<'_>, retry: &mut Retry) -> Result<Arc<Range>> {
        Ok(match place {
            Destination::Root => self.maps.root.clone(),
            Destination::At(position) => self.maps.routes(retry).await?.range_at(position).clone(),
        })
    }

    /// For a caller whom `range`'s guard has refused. The map is stale, or else a mover has given
    /// the range up and has yet to change the map. No request may depend on that mover's living.
    async fn relocate(&self, range: &Range, wait: &mut MoveWait, retry: &mut Retry) -> Result<()> {
        retry.pause("a key range is not where the cluster map says").await?;
        self.maps.load(retry).await?;
        if wait.refused_since.get_or_insert_with(Instant::now).elapsed() >= MOVER_ALLOWANCE
            && let Ok(_permit) = self.maps.handing_over.try_lock()
        {
            let hand_over = Box::pin(mover::finish_hand_over(&self.maps, range));
            let _ = timeout_at(retry.deadline, hand_over).await;
        }
        Ok(())
    }
}

impl Sender for Router {
    fn clear(&self, action: &Action) -> Result<Option<u64>> {
        let author = self.author.as_deref().filter(|_| action.needs_a_good_token());
        author.map(|it| revocation::check(&self.maps, it)).transpose()
    }
}

impl std::fmt::Debug for Router {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Router")
    }
}

/// How long one call has been held up by a move.
#[derive(Default)]
pub(crate) struct MoveWait {
    refused_since: Option<Instant>,
    /// The latest freeze, and when the call first met it.
    freeze: Option<(Departure, Instant)>,
}

impl MoveWait {
    /// Pauses, or lifts a freeze that has gone on too long: its mover may be dead, or the
    /// destination down.
    async fn for_thaw(
        &mut self,
        router: &Router,
        range: &Range,
        frozen: Departure,
        retry: &mut Retry,
    ) -> Result<()> {
        self.freeze.take_if(|(seen, _)| *seen != frozen);
        let (_, since) = self.freeze.get_or_insert_with(|| (frozen.clone(), Instant::now()));
        if since.elapsed() >= MOVER_ALLOWANCE * frozen.freezes.min(MAX_ALLOWANCES) {
            // A doubt about the thaw is no doubt about the caller's write.
            let own = &mut Retry::new(retry.attempt());
            let thaw = &mut range.command(Action::Thaw(frozen));
            if let Ok(Some(Reply::Done(()))) =
                Box::pin(range.shard.try_execute(router, thaw, own)).await
            {
                tracing::warn!("lifted the freeze of a range move that was taking too long");
                return Ok(());
            }
        }
        retry.pause("a key range is moving").await
    }
}

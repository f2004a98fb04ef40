//! Guarded reads and optimistic transactions, with all the retrying that they need.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::engine::{Answer, Fault, Query, Span, Transaction};
use crate::keys::{self, Space};
use crate::moves::log;
use crate::records::{self, Guard};
use crate::routes::{Place, Range};
use crate::view::{Snapshot, View};
use crate::{Catalog, Error, Result};

const FIRST_PAUSE: Duration = Duration::from_millis(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// One call's allowance for retries, and its memory of attempts that went unanswered.
pub(crate) struct Patience {
    pub(crate) deadline: Instant,
    pause: Duration,
    /// Some commit may have been applied, or may yet be.
    pub(crate) in_doubt: bool,
}

impl Patience {
    pub(crate) fn until(deadline: Instant) -> Self {
        Self { deadline, pause: FIRST_PAUSE, in_doubt: false }
    }

    /// Pauses before another attempt, or gives up for `reason`.
    pub(crate) async fn retry(&mut self, reason: impl ToString) -> Result<()> {
        let wake = Instant::now() + self.pause.mul_f64(rand::random());
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
        if wake >= self.deadline {
            return Err(self.blame(Error::Unavailable(reason.to_string())));
        }
        sleep_until(wake).await;
        Ok(())
    }

    /// Only a receipt can settle a doubt. Any other failure leaves the outcome unknown.
    pub(crate) fn blame(&self, error: Error) -> Error {
        match error {
            Error::Unavailable(reason) if self.in_doubt => Error::Unknown(reason),
            error if self.in_doubt && !error.is_unknown() => Error::Unknown(error.to_string()),
            error => error,
        }
    }

    /// Runs one attempt, cutting it off at the deadline.
    pub(crate) async fn attempt<T>(
        &self,
        call: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let late = |_| Err(Fault::Unknown("no answer in time".into()));
        timeout_at(self.deadline, call).await.unwrap_or_else(late)
    }
}

/// Part of a run of positions.
#[derive(Default)]
pub(crate) struct Scan {
    /// Positions and values.
    pub(crate) rows: Vec<(Bytes, Bytes)>,
    /// Where to go on, unless this was the end.
    pub(crate) next: Option<Vec<u8>>,
    /// The bucket that was asked about is closed in this range.
    pub(crate) closed: bool,
    /// The range's, as of the rows.
    pub(crate) guard: Guard,
}

/// The positions to scan.
#[derive(Clone, Copy)]
pub(crate) struct Bounds<'a> {
    pub(crate) space: Space,
    pub(crate) from: &'a [u8],
    pub(crate) until: Option<&'a [u8]>,
    pub(crate) limit: usize,
}

impl Catalog {
    pub(crate) fn patience(&self) -> Patience {
        Patience::until(Instant::now() + self.0.options.patience)
    }

    /// Reads what `decide` consults, and commits what it changes, until the two agree.
    ///
    /// `decide` runs many times. It must recognise its own work, since an attempt that timed out
    /// may turn out to have been applied.
    pub(crate) async fn transact<T>(
        &self,
        place: Place<'_>,
        patience: &mut Patience,
        decide: impl Fn(&mut View<'_>) -> Result<T>,
    ) -> Result<T> {
        self.transact_hoping(place, patience, None, decide).await
    }

    /// Like [`Self::transact`], but with a `hope` it first tries to commit without reading, as if
    /// those keys had those values, and all others were absent.
    pub(crate) async fn transact_hoping<T>(
        &self,
        place: Place<'_>,
        patience: &mut Patience,
        mut hope: Option<Snapshot>,
        decide: impl Fn(&mut View<'_>) -> Result<T>,
    ) -> Result<T> {
        loop {
            if let Some(done) = self.race(place, patience, hope.take(), u32::MAX, &decide).await? {
                return Ok(done);
            }
        }
    }

    /// Like [`Self::transact_hoping`], but gives up with `None` once it has read and then failed
    /// to commit `tries` times.
    pub(crate) async fn race<T>(
        &self,
        place: Place<'_>,
        patience: &mut Patience,
        hope: Option<Snapshot>,
        mut tries: u32,
        decide: impl Fn(&mut View<'_>) -> Result<T>,
    ) -> Result<Option<T>> {
        let mut range = self.locate(place, patience).await?;
        let guard = range.last_guard();
        let mut hopeful = hope.is_some() && guard.is_some();
        let mut snapshot = hope.unwrap_or_default();
        snapshot.insert(range.guard_key.clone(), guard);
        let (mut was_read, mut wait) = (false, log::Wait::default());
        loop {
            let mut view = View::new(&range, &snapshot);
            let guard = view.guard()?;
            let result = decide(&mut view);
            let exact = was_read && !view.guessed();
            let mut transaction = view.into_transaction();
            let mut keys: Vec<_> = transaction.checks.iter().map(|(key, _)| key.clone()).collect();
            if result.is_err() || transaction.writes.is_empty() {
                if exact {
                    return result.map(Some).map_err(|error| patience.blame(error));
                }
            } else if guard.departure.as_ref().is_some_and(|departure| departure.frozen) {
                if exact {
                    wait.bear(&range, guard, patience).await?;
                }
            } else if exact || hopeful {
                if let Some(departure) = &guard.departure {
                    log::record(&mut transaction, departure);
                }
                if commit(&range, transaction, patience).await? {
                    return result.map(Some);
                }
                tries -= u32::from(exact);
                if tries == 0 {
                    return Ok(None);
                }
            }
            if was_read {
                keys.extend(snapshot.into_keys());
            }
            (range, snapshot) = self.snapshot(place, patience, keys).await?;
            (was_read, hopeful) = (true, false);
        }
    }

    /// The values of `keys` and of the guard, at one instant.
    pub(crate) async fn snapshot(
        &self,
        place: Place<'_>,
        patience: &mut Patience,
        keys: Vec<Bytes>,
    ) -> Result<(Arc<Range>, Snapshot)> {
        let keys = Vec::from_iter(BTreeSet::from_iter(keys));
        let (range, answer) =
            self.read(place, patience, |_| Query { keys: keys.clone(), span: None }).await?;
        let snapshot = keys.into_iter().chain([range.guard_key.clone()]).zip(answer.values);
        let snapshot = snapshot.collect();
        Ok((range, snapshot))
    }

    /// Reads from the owner of `place`. The guard's value follows those that were asked for.
    pub(crate) async fn read(
        &self,
        place: Place<'_>,
        patience: &mut Patience,
        query: impl Fn(&Range) -> Query,
    ) -> Result<(Arc<Range>, Answer)> {
        let mut refused_since = None;
        loop {
            let range = self.locate(place, patience).await?;
            let mut query = query(&range);
            let guard = query.keys.len();
            query.keys.push(range.guard_key.clone());
            let answer = match patience.attempt(range.engine.get(query)).await {
                Ok(answer) => answer,
                Err(fault) => {
                    patience.retry(fault).await?;
                    continue;
                }
            };
            if range.confirm(answer.values[guard].as_deref())? {
                return Ok((range, answer));
            }
            patience.retry("a key range is not where the cluster map says").await?;
            self.load_map(patience).await?;
            if refused_since.get_or_insert_with(Instant::now).elapsed() >= log::FREEZE_ALLOWANCE {
                let _ = timeout_at(patience.deadline, self.finish_hand_over(&range)).await;
            }
        }
    }

    /// Reads from the start of `bounds`, stopping at the end of the range that holds it.
    pub(crate) async fn scan(
        &self,
        bounds: Bounds<'_>,
        bucket_id: Option<u64>,
        patience: &mut Patience,
    ) -> Result<Scan> {
        let Bounds { space, from, until, limit } = bounds;
        let cut = |range: &Range| range.end.clone().filter(|end| until.is_none_or(|u| **end < *u));
        let query = |range: &Range| {
            let end = cut(range).as_deref().or(until).map_or(space.end(), |end| space.key(end));
            Query {
                keys: bucket_id.map(|id| range.closure_key(id)).into_iter().collect(),
                span: Some(Span { start: space.key(from), end, limit }),
            }
        };
        let (range, answer) = self.read(space.place(from), patience, query).await?;
        let rows: Vec<_> =
            answer.rows.into_iter().map(|(k, value)| (k.slice(1..), value)).collect();
        let next = match rows.last() {
            Some((last, _)) if answer.more => Some(keys::just_after(last)),
            _ => cut(&range),
        };
        let guard = answer.values.last().and_then(Option::as_deref).map(records::decode);
        let closed = bucket_id.is_some() && answer.values[0].is_some();
        Ok(Scan { rows, next, closed, guard: guard.transpose()?.unwrap_or_default() })
    }

    async fn locate(&self, place: Place<'_>, patience: &mut Patience) -> Result<Arc<Range>> {
        Ok(match place {
            Place::Root => self.0.router.root.clone(),
            Place::At(position) => self.routes(patience).await?.range_at(position).clone(),
        })
    }
}

/// False means "read again": the checks failed, or there was no answer.
async fn commit(range: &Range, transaction: Transaction, patience: &mut Patience) -> Result<bool> {
    if Instant::now() >= patience.deadline {
        return Err(patience.blame(Error::Unavailable("no time was left to commit".into())));
    }
    match patience.attempt(range.engine.commit(transaction)).await {
        Ok(applied) => Ok(applied),
        Err(fault) => {
            patience.in_doubt |= matches!(fault, Fault::Unknown(_));
            patience.retry(fault).await.map(|()| false)
        }
    }
}

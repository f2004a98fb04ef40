//! Lines up this process's writes to one name, and commits those that are waiting together.
//!
//! Left alone, n writers of a hot name would all read it, one would win, and the rest would try
//! again: n² transactions. Here a process has one transaction in the race, and a win commits
//! everything that queued behind the last one. When many processes race, [`offers`] take over.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_turns::Party;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::intent::Intent;
use crate::keys::Position;
use crate::latest::Latest;
use crate::offers::{self, Proposal};
use crate::routes::Place;
use crate::rules::{self, Applied, Change, Verdict};
use crate::transact::Patience;
use crate::view::{Snapshot, View};
use crate::{Catalog, Error, Result, now_ms};

const MAX_WAITING: usize = 4096;
/// With the largest records, this many writes make a transaction of about 1 MiB.
const MAX_ROUND: usize = 64;

/// A process that loses this many races for a name makes an offer instead.
const RACES: u32 = 2;
/// It goes straight to offers for this long after meeting another's. One of forty may write a hot
/// name only every few seconds, and each time that it races, it can spoil a joint commit.
const STAYS_HOT: Duration = Duration::from_secs(5);
const MAX_HOT: usize = 256;

#[derive(Default)]
pub(crate) struct Lanes {
    /// The waiting writes of each name that has a transaction under way.
    waiting: Mutex<HashMap<Position, VecDeque<Job>>>,
    /// When other processes were last seen to make offers for these names.
    hot: Mutex<HashMap<Position, Instant>>,
    latest: Latest,
}

/// What a write expects to find, as in [`Catalog::transact_hoping`].
pub(crate) struct Hope {
    pub(crate) snapshot: Snapshot,
    /// It knows of every write that had been answered by then.
    pub(crate) as_of: Instant,
}

/// How a round came to be.
enum Start {
    /// The lane was free.
    First(Option<Snapshot>),
    /// Its writes waited for the round before.
    Queued,
}

struct Job {
    intent: Arc<Intent>,
    change: Arc<Change>,
    deadline: Instant,
    reply: oneshot::Sender<Reply>,
}

struct Reply {
    verdict: Result<Verdict<Applied>>,
    in_doubt: bool,
}

impl Catalog {
    /// Runs [`rules::commit`].
    pub(crate) async fn submit(
        &self,
        intent: &Arc<Intent>,
        change: &Arc<Change>,
        hope: Option<Hope>,
        patience: &mut Patience,
    ) -> Result<Verdict<Applied>> {
        let (reply, answer) = oneshot::channel();
        let deadline = patience.deadline;
        let job = Job { intent: intent.clone(), change: change.clone(), deadline, reply };
        match self.0.lanes.waiting.lock().entry(intent.position.clone()) {
            Entry::Occupied(lane) if lane.get().len() >= MAX_WAITING => {
                return Err(patience.blame(Error::Busy));
            }
            Entry::Occupied(lane) => lane.into_mut().push_back(job),
            Entry::Vacant(lane) => {
                lane.insert(VecDeque::new());
                // A task of its own, so that the first caller's cancelling cannot strand the rest.
                tokio::spawn(Party::current().run(self.clone().drive(job, hope)));
            }
        }
        let reply = answer.await.map_err(|_| Error::Unknown("shutting down".into()))?;
        patience.in_doubt |= reply.in_doubt;
        reply.verdict.map_err(|error| patience.blame(error))
    }

    async fn drive(self, first: Job, hope: Option<Hope>) {
        let position = first.intent.position.clone();
        // Later rounds have waited already.
        let mut start = Start::First(hope.map(|Hope { mut snapshot, as_of }| {
            self.0.lanes.latest.mend(&position, as_of, &mut snapshot);
            snapshot
        }));
        let mut round = vec![first];
        while let Some(deadline) = round.iter().map(|job| job.deadline).max() {
            let mut patience = Patience::until(deadline);
            let writes: Vec<_> =
                round.iter().map(|job| (job.intent.clone(), job.change.clone())).collect();
            let start = std::mem::replace(&mut start, Start::Queued);
            let verdicts = self.commit_round(&position, &writes, start, &mut patience).await;
            let verdicts =
                verdicts.unwrap_or_else(|e| round.iter().map(|_| Err(e.clone())).collect());
            // Closed before anyone is answered, so that a caller's next write finds it free.
            let next = self.0.lanes.next_round(&position);
            for (job, verdict) in std::mem::replace(&mut round, next).into_iter().zip(verdicts) {
                let _ = job.reply.send(Reply { verdict, in_doubt: patience.in_doubt });
            }
        }
    }

    /// Races other processes for the name, unless that is not getting anywhere.
    async fn commit_round(
        &self,
        position: &Position,
        writes: &[Proposal],
        start: Start,
        patience: &mut Patience,
    ) -> Result<Vec<Result<Verdict<Applied>>>> {
        let (lanes, place) = (&self.0.lanes, Place::At(position.as_bytes()));
        let decide = |view: &mut View<'_>| {
            let now_ms = now_ms();
            let commit = |(intent, change): &Proposal| rules::commit(view, intent, change, now_ms);
            Ok(writes.iter().map(commit).collect())
        };
        let with_record = |view: &mut View<'_>| -> Result<(_, Option<Bytes>)> {
            Ok((decide(view)?, view.bytes(&position.object())))
        };
        let (mut hope, mut is_contended) = match start {
            Start::First(hope) => (hope, false),
            Start::Queued => (None, true),
        };
        for _ in 0..RACES {
            // A process that reads straight after its own commit wins every race. If it did not
            // look, the offers would wait for as long as it had writes.
            if lanes.is_hot(position) || is_contended && self.has_offers(position, patience).await?
            {
                break;
            }
            let raced = self.race(place, patience, hope.take(), 1, with_record).await?;
            if let Some((verdicts, record)) = raced {
                lanes.latest.note(position, record.as_deref());
                return Ok(verdicts);
            }
            is_contended = true;
        }
        let Some(offer) = offers::offer(writes) else {
            return self.transact(place, patience, decide).await;
        };
        let taken = self.commit_jointly(position, writes, &offer, patience).await?;
        if taken.had_company {
            lanes.note_hot(position);
        }
        Ok(taken.verdicts)
    }
}

impl Lanes {
    fn is_hot(&self, position: &Position) -> bool {
        self.hot.lock().get(position).is_some_and(|seen| seen.elapsed() < STAYS_HOT)
    }

    fn note_hot(&self, position: &Position) {
        let mut hot = self.hot.lock();
        hot.retain(|_, seen| seen.elapsed() < STAYS_HOT);
        if hot.len() < MAX_HOT || hot.contains_key(position) {
            hot.insert(position.clone(), Instant::now());
        }
    }

    /// Takes some waiting writes, or closes the lane if there are none.
    fn next_round(&self, position: &Position) -> Vec<Job> {
        let mut lanes = self.waiting.lock();
        let waiting = std::iter::from_fn(|| lanes.get_mut(position)?.pop_front());
        let round: Vec<_> = waiting.filter(|job| !job.reply.is_closed()).take(MAX_ROUND).collect();
        if round.is_empty() {
            lanes.remove(position);
        }
        round
    }
}

//! Giving up a move to a shard that is no longer wanted, and may never answer again.
//!
//! It is decided on the source alone, by a record that is written in place of the release and stays
//! for ever. Movers check that record with the guard, so one that wakes late cannot take a later
//! move of the same range for its own.

use bytes::Bytes;

use super::carry::PAGE_ROWS;
use super::{Mover, Step};
use crate::engine::{Span, Transaction};
use crate::keys::Space;
use crate::records::{self, Arrival, Counter, Guard, Leftovers};
use crate::{Error, Result};

impl Mover<'_> {
    /// The next step of calling the move off, unless it is wanted or has gone too far.
    pub(super) async fn call_off(&self) -> Result<Option<Step>> {
        if let Some(log) = self.source.get(&self.called_off_key()).await? {
            return self.clear_log(log).await.map(Some);
        }
        if !self.is_unwanted() {
            return Ok(None);
        }
        let guard = self.guard().await?;
        if !self.is_owned(&guard) {
            return Ok(None);
        }
        let record = (self.called_off_key(), Some(records::encode(&Leftovers::default())));
        self.swap_guard(&guard, &Guard { departure: None, ..guard.clone() }, vec![record]).await?;
        Ok(Some(Step::CalledOff))
    }

    /// A shard that has keys of its own has to run until they have left, so it can take these too.
    fn is_unwanted(&self) -> bool {
        let id = self.plan.destination;
        self.map.shards.iter().any(|shard| shard.id == id && shard.leaving)
            && self.map.ranges.iter().all(|range| range.shard != id)
    }

    /// The next move would take the entries for its own.
    async fn clear_log(&self, log: Leftovers) -> Result<Step> {
        let end = Space::Log.end();
        if *log.next == *end {
            self.edit_map(|map| map.range_move = None).await?;
            return Ok(Step::Finished);
        }
        let span = Span { start: Space::Log.key(&[]), end: end.clone(), limit: PAGE_ROWS };
        let (rows, next) = self.source.page(vec![span], &log.next).await?;
        let removals = rows.into_iter().map(|(key, _)| (key, None)).collect();
        let rest = Leftovers { next: next.unwrap_or_else(|| end.into()) };
        self.source.swap(&self.called_off_key(), Some(&log), Some(&rest), removals).await?;
        Ok(Step::Swept)
    }

    /// What a move's first delivery adds, to make the destination its own.
    ///
    /// Rows from a move that was called off would bring deleted objects back. So a shard that has
    /// any is refused, and the first page of such a move is refused once a later one has begun.
    pub(super) async fn claim_destination(&self) -> Result<Transaction> {
        let key = Space::Move.key(b"latest");
        let latest = self.destination.get::<Counter>(&key).await?;
        if let Some(Counter { value: epoch }) = latest {
            if epoch >= self.plan.epoch {
                return Err(Error::Conflict);
            }
            let arrival = self.destination.get::<Arrival>(&super::arrival_key(epoch)).await?;
            if !arrival.is_some_and(|arrival| arrival.active) {
                return Err(Error::Invalid(format!(
                    "shard {} has part of a move that was called off: make it anew, on empty folders",
                    self.plan.destination
                )));
            }
        }
        let ours = records::encode(&Counter { value: self.plan.epoch });
        Ok(Transaction {
            checks: vec![(key.clone(), latest.as_ref().map(records::encode))],
            writes: vec![(key, Some(ours))],
            ..Transaction::default()
        })
    }

    pub(super) fn called_off_key(&self) -> Bytes {
        Space::Move.suffixed(b"called off", &self.plan.epoch.to_be_bytes())
    }
}

//! Which keys a move takes, and how they get from one shard to the other.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;

use super::Mover;
use crate::engine::{Answer, Engine, Query, Span, Transaction};
use crate::keys::{self, Space};
use crate::records::{self, Arrival, Changes};
use crate::{Catalog, Error, Result};

/// A page is applied in one go, ahead of the commits that arrive behind it.
pub(super) const PAGE_ROWS: usize = 512;
const COMMIT_BYTES: usize = 1 << 20;

pub(super) type Writes = Vec<(Bytes, Option<Bytes>)>;

/// The positions that move: the end of one range, or all of it.
pub(super) struct Cargo {
    /// The start of the range that they leave.
    pub(super) range: Vec<u8>,
    pub(super) start: Vec<u8>,
    pub(super) end: Option<Vec<u8>>,
}

impl Cargo {
    pub(super) fn is_whole(&self) -> bool {
        self.start == self.range
    }

    /// Its keys on the source, in order. Spaces go by letter, so one that is added later is not
    /// forgotten here.
    pub(super) fn spans(&self, with_closures: bool) -> Vec<Span> {
        let span = |letter: u8| {
            let key = |position: &[u8]| [&[letter], position].concat();
            let (start, end) = if keys::is_by_position(letter) {
                (key(&self.start), self.end.as_deref().map_or(vec![letter + 1], key))
            } else if letter == Space::Closure as u8 && with_closures {
                let prefix = closures_of(&self.range);
                (prefix.to_vec(), keys::successor(&prefix)?)
            } else {
                return None;
            };
            Some(Span { start: start.into(), end: end.into(), limit: PAGE_ROWS })
        };
        (0..u8::MAX).filter_map(span).collect()
    }

    /// A closure is keyed by its range, so the new range gets copies under its own start.
    fn key_on_arrival(&self, key: Bytes) -> Bytes {
        match key.strip_prefix(&closures_of(&self.range)[..]) {
            Some(bucket) => [&closures_of(&self.start), bucket].concat().into(),
            None => key,
        }
    }
}

fn closures_of(range_start: &[u8]) -> Bytes {
    Space::Closure.key(&keys::tuple(&[range_start]))
}

impl Mover<'_> {
    /// One pass over the log. Gives the number of entries that it carried.
    pub(super) async fn carry_log(&self) -> Result<usize> {
        let (mut start, mut carried) = (Space::Log.key(&[]), 0);
        loop {
            let span = Span { start, end: Space::Log.end(), limit: PAGE_ROWS };
            let entries = self.read_departing(Query { keys: Vec::new(), span: Some(span) });
            let arrival_key = self.arrival_key();
            let (entries, arrival) =
                futures::try_join!(entries, self.destination.get::<Arrival>(&arrival_key))?;

            let (mut keys, mut done) = (BTreeSet::new(), Writes::new());
            for (entry, changes) in &entries.rows {
                if keys.len() >= PAGE_ROWS {
                    break;
                }
                keys.extend(records::decode::<Changes>(changes)?.keys);
                done.push((entry.clone(), None));
            }
            let Some((last, _)) = done.last() else { return Ok(carried) };
            start = keys::just_after(last).into();
            carried += done.len();
            let is_last = done.len() == entries.rows.len() && done.len() < PAGE_ROWS;

            let keys = Vec::from_iter(keys);
            let now = self.read_departing(Query { keys: keys.clone(), span: None }).await?;
            self.deliver(arrival, keys.into_iter().zip(now.values).collect(), |_| {}).await?;
            // An entry's key is never used twice, so this can remove no news.
            self.source.commit(Transaction { writes: done, ..Transaction::default() }).await?;
            if is_last {
                return Ok(carried);
            }
        }
    }

    /// Gives the destination `rows`, which must have been read after `arrival` was.
    pub(super) async fn deliver(
        &self,
        mut arrival: Option<Arrival>,
        rows: Writes,
        at_last: impl FnOnce(&mut Arrival),
    ) -> Result<()> {
        let (key, mut at_last) = (self.arrival_key(), Some(at_last));
        let mut rows = rows.into_iter().peekable();
        while at_last.is_some() {
            let Transaction { mut checks, mut writes, .. } = match arrival {
                None => self.claim_destination().await?,
                Some(_) => Transaction::default(),
            };
            let mut bytes = 0;
            while let Some((key, value)) = rows.next_if(|_| bytes < COMMIT_BYTES) {
                bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
                writes.push((self.cargo.key_on_arrival(key), value));
            }
            let mut next = arrival.clone().unwrap_or_default();
            next.deliveries += 1;
            if let Some(finish) = at_last.take_if(|_| rows.peek().is_none()) {
                finish(&mut next);
            }
            checks.push((key.clone(), arrival.as_ref().map(records::encode)));
            writes.push((key.clone(), Some(records::encode(&next))));
            let delivery = Transaction { checks, writes, ..Transaction::default() };
            self.destination.commit(delivery).await?;
            arrival = Some(next);
        }
        Ok(())
    }
}

/// One shard of a move, read and written with no regard to who owns what.
pub(super) struct Side<'a> {
    pub(super) catalog: &'a Catalog,
    pub(super) engine: Arc<dyn Engine>,
}

impl Side<'_> {
    pub(super) async fn read(&self, query: Query) -> Result<Answer> {
        let mut patience = self.catalog.patience();
        loop {
            match patience.attempt(self.engine.get(query.clone())).await {
                Ok(answer) => return Ok(answer),
                Err(fault) => patience.retry(fault).await?,
            }
        }
    }

    pub(super) async fn get<T: Message + Default>(&self, key: &Bytes) -> Result<Option<T>> {
        let mut answer = self.read(Query { keys: vec![key.clone()], span: None }).await?;
        answer.values.pop().flatten().as_deref().map(records::decode).transpose()
    }

    /// The first rows of `spans` from the key `from` on, and where to go on unless that was all.
    pub(super) async fn page(
        &self,
        spans: Vec<Span>,
        from: &[u8],
    ) -> Result<(Vec<(Bytes, Bytes)>, Option<Vec<u8>>)> {
        let mut rows = Vec::new();
        for Span { start, end, limit } in spans.into_iter().filter(|span| *span.end > *from) {
            let start = start.max(Bytes::copy_from_slice(from));
            let span = Some(Span { start, end, limit: limit - rows.len() });
            rows.extend(self.read(Query { keys: Vec::new(), span }).await?.rows);
            if let Some((last, _)) = rows.last().filter(|_| rows.len() >= limit) {
                let next = keys::just_after(last);
                return Ok((rows, Some(next)));
            }
        }
        Ok((rows, None))
    }

    /// Replaces the record at `key` and makes `writes`, if that record is still `old`.
    pub(super) async fn swap<T: Message + 'static>(
        &self,
        key: &Bytes,
        old: Option<&T>,
        new: Option<&T>,
        mut writes: Writes,
    ) -> Result<()> {
        writes.push((key.clone(), new.map(records::encode)));
        let checks = vec![(key.clone(), old.map(records::encode))];
        self.commit(Transaction { checks, writes, ..Transaction::default() }).await
    }

    /// A repeat of an attempt that was applied after all is a conflict, which does no harm.
    pub(super) async fn commit(&self, transaction: Transaction) -> Result<()> {
        let mut patience = self.catalog.patience();
        loop {
            match patience.attempt(self.engine.commit(transaction.clone())).await {
                Ok(applied) => return applied.then_some(()).ok_or(Error::Conflict),
                Err(fault) => patience.retry(fault).await?,
            }
        }
    }
}

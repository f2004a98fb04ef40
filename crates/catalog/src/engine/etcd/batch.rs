//! Packs independent reads, or independent commits, into one request.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::{Buf, Bytes};

use super::wire::{Body, Kind, take_value};
use crate::engine::{Answer, Query, Transaction};

/// A member allows this many in a request, and 8 MiB.
const MAX_OPERATIONS: usize = 4096;

// A batch is applied in one go, so it is kept well below that, and is closed by the operation that
// takes it past any of these.
const FULL_OPERATIONS: usize = 1024;
const FULL_BYTES: usize = 1 << 20;
const FULL_ROWS: usize = 1024;

pub(super) trait Batch: Default + Send + Sync + 'static {
    type Input: Send;
    type Output: Send;
    const KIND: Kind;

    /// Gives `input` back if it must wait for the next batch. An empty batch takes anything.
    fn add(&mut self, input: Self::Input) -> Result<(), Self::Input>;

    /// How long `input` may wait for others.
    fn slack(_input: &Self::Input) -> Duration {
        Duration::ZERO
    }

    fn request(&self) -> &Body;

    /// One for each input, in order. None if the response does not fit the request.
    fn outputs(self, response: Bytes) -> Option<Vec<Self::Output>>;
}

/// A key that several queries want, such as the guard, is read once.
#[derive(Default)]
pub(super) struct Reads {
    request: Body,
    /// Where each key's value will be, among the single values of the response.
    keys: HashMap<Bytes, usize>,
    /// Those places, for the keys of all queries in turn.
    wanted: Vec<usize>,
    queries: Vec<Shape>,
    rows: usize,
}

struct Shape {
    keys: usize,
    /// How many of them no earlier query asked for.
    new_keys: usize,
    has_span: bool,
}

impl Batch for Reads {
    type Input = Query;
    type Output = Answer;
    const KIND: Kind = Kind::Read;

    fn add(&mut self, query: Query) -> Result<(), Query> {
        if self.keys.len() + self.queries.len() >= FULL_OPERATIONS || self.rows >= FULL_ROWS {
            return Err(query);
        }
        let (keys, known) = (query.keys.len(), self.keys.len());
        for key in query.keys {
            let place = self.keys.len();
            self.wanted.push(*self.keys.entry(key).or_insert_with_key(|key| {
                self.request.value(Some(key)).value(None);
                place
            }));
        }
        if let Some(span) = &query.span {
            self.rows += span.limit;
            self.request.value(Some(&span.start)).value(Some(&span.end)).number(span.limit);
        }
        let new_keys = self.keys.len() - known;
        self.queries.push(Shape { keys, new_keys, has_span: query.span.is_some() });
        Ok(())
    }

    fn request(&self) -> &Body {
        &self.request
    }

    fn outputs(self, mut response: Bytes) -> Option<Vec<Answer>> {
        let mut found = Vec::with_capacity(self.keys.len());
        let mut wanted = self.wanted.into_iter();
        let answer = |shape: Shape| {
            for _ in 0..shape.new_keys {
                found.push(take_value(&mut response)?);
            }
            let values = wanted.by_ref().take(shape.keys).map(|at| found[at].clone()).collect();
            let count = if shape.has_span { response.try_get_u32().ok()? } else { 0 };
            let row = |_| Some((take_value(&mut response)??, take_value(&mut response)??));
            Some(Answer { values, rows: (0..count).map(row).collect::<Option<_>>()? })
        };
        self.queries.into_iter().map(answer).collect()
    }
}

/// Each commit succeeds or fails by itself.
#[derive(Default)]
pub(super) struct Commits {
    request: Body,
    count: usize,
    written: HashSet<Bytes>,
    operations: usize,
}

impl Batch for Commits {
    type Input = Transaction;
    type Output = bool;
    const KIND: Kind = Kind::Commit;

    fn slack(transaction: &Transaction) -> Duration {
        transaction.slack
    }

    fn add(&mut self, transaction: Transaction) -> Result<(), Transaction> {
        let Transaction { checks, writes, .. } = &transaction;
        // etcd judges every check before any write, so a commit may not follow one that writes
        // its keys.
        if self.operations >= FULL_OPERATIONS
            || self.count > 0 && self.operations + checks.len() + writes.len() > MAX_OPERATIONS
            || self.request.len() >= FULL_BYTES
            || checks.iter().chain(writes).any(|(key, _)| self.written.contains(key))
        {
            return Err(transaction);
        }
        for entries in [checks, writes] {
            self.operations += entries.len();
            self.request.number(entries.len());
            for (key, value) in entries {
                self.request.value(Some(key)).value(value.as_deref());
            }
        }
        self.written.extend(transaction.writes.into_iter().map(|(key, _)| key));
        self.count += 1;
        Ok(())
    }

    fn request(&self) -> &Body {
        &self.request
    }

    fn outputs(self, response: Bytes) -> Option<Vec<bool>> {
        (response.len() == self.count).then(|| response.iter().map(|&it| it == 1).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn transaction(checks: &[&'static str], write: &'static str) -> Transaction {
        let checks = checks.iter().map(|key| (Bytes::from(*key), None)).collect();
        Transaction {
            checks,
            writes: vec![(write.into(), Some("value".into()))],
            slack: Duration::ZERO,
        }
    }

    #[test]
    fn a_commit_never_shares_a_batch_with_an_earlier_write_to_its_keys() {
        let mut batch = Commits::default();
        assert!(batch.add(transaction(&["guard", "a"], "a")).is_ok());
        assert!(batch.add(transaction(&["guard", "a"], "b")).is_err());
        assert!(batch.add(transaction(&["guard"], "a")).is_err());
        assert!(batch.add(transaction(&["guard", "b"], "b")).is_ok());
    }

    #[test]
    fn a_large_commit_goes_alone_if_a_member_would_refuse_it_in_company() {
        let large = || transaction(&["guard"; MAX_OPERATIONS - 1], "b");
        let mut batch = Commits::default();
        assert!(batch.add(transaction(&[], "a")).is_ok());
        assert!(batch.add(large()).is_err());
        assert!(Commits::default().add(large()).is_ok());
    }
}

//! Packs independent reads, or independent commits, into one etcd transaction.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;

use super::proto::{Compare, RequestOp, TxnRequest, TxnResponse};
use crate::engine::{Answer, Query, Transaction};

// A member allows 4,096 operations and 8 MiB. A batch is applied in one go, so it is kept well
// below that, and is closed by the operation that takes it past any of these.
const FULL_OPERATIONS: usize = 1024;
const FULL_BYTES: usize = 1 << 20;
const FULL_ROWS: usize = 1024;

pub(super) trait Batch: Default + Send + 'static {
    type Input: Send;
    type Output: Send;

    /// Gives `input` back if it must wait for the next batch. An empty batch takes anything.
    fn add(&mut self, input: Self::Input) -> Result<(), Self::Input>;

    fn request(&mut self) -> TxnRequest;

    /// One for each input, in order. None if the response does not fit the request.
    fn outputs(self, response: TxnResponse) -> Option<Vec<Self::Output>>;
}

/// A key that several queries want, such as the guard, is read once.
#[derive(Default)]
pub(super) struct Reads {
    operations: Vec<RequestOp>,
    /// Which operation reads each key.
    keys: HashMap<Bytes, usize>,
    /// For each query, the operations for its keys and for its span.
    queries: Vec<(Vec<usize>, Option<usize>)>,
    rows: usize,
}

impl Batch for Reads {
    type Input = Query;
    type Output = Answer;

    fn add(&mut self, query: Query) -> Result<(), Query> {
        if self.operations.len().max(self.queries.len()) >= FULL_OPERATIONS
            || self.rows >= FULL_ROWS
        {
            return Err(query);
        }
        let mut push = |operation| {
            self.operations.push(operation);
            self.operations.len() - 1
        };
        let keys = query.keys.into_iter().map(|key| {
            let read = |key: &Bytes| push(RequestOp::read(key.clone(), Bytes::new(), 0));
            *self.keys.entry(key).or_insert_with_key(read)
        });
        let keys = keys.collect();
        let span = query.span.map(|span| {
            self.rows += span.limit;
            push(RequestOp::read(span.start, span.end, span.limit))
        });
        self.queries.push((keys, span));
        Ok(())
    }

    fn request(&mut self) -> TxnRequest {
        TxnRequest { compare: Vec::new(), success: std::mem::take(&mut self.operations) }
    }

    fn outputs(self, response: TxnResponse) -> Option<Vec<Answer>> {
        let rows = |index: usize| Some(response.responses.get(index)?.range.as_ref()?.rows.iter());
        let answer = |(keys, span): (Vec<usize>, Option<usize>)| {
            let value = |index| Some(rows(index)?.next().map(|row| row.value.clone()));
            let values = keys.into_iter().map(value).collect::<Option<_>>()?;
            let rows = match span {
                Some(index) => rows(index)?.map(|r| (r.key.clone(), r.value.clone())).collect(),
                None => Vec::new(),
            };
            Some(Answer { values, rows })
        };
        self.queries.into_iter().map(answer).collect()
    }
}

/// Each commit is a nested transaction, which succeeds or fails by itself.
#[derive(Default)]
pub(super) struct Commits {
    transactions: Vec<Transaction>,
    count: usize,
    written: HashSet<Bytes>,
    operations: usize,
    bytes: usize,
}

impl Batch for Commits {
    type Input = Transaction;
    type Output = bool;

    fn add(&mut self, transaction: Transaction) -> Result<(), Transaction> {
        let entries = || transaction.checks.iter().chain(&transaction.writes);
        // etcd evaluates every compare before any write, so a commit may not follow one that
        // writes its keys.
        if self.operations >= FULL_OPERATIONS
            || self.bytes >= FULL_BYTES
            || entries().any(|(key, _)| self.written.contains(key))
        {
            return Err(transaction);
        }
        for (key, value) in entries() {
            self.operations += 1;
            self.bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        }
        self.written.extend(transaction.writes.iter().map(|(key, _)| key.clone()));
        self.transactions.push(transaction);
        self.count += 1;
        Ok(())
    }

    fn request(&mut self) -> TxnRequest {
        // Checks that all have in common, as the guard's usually is, are made once.
        let mut common = self.transactions.first().map(|t| t.checks.clone()).unwrap_or_default();
        for other in self.transactions.iter().skip(1) {
            common.retain(|check| other.checks.contains(check));
        }
        let nested = |Transaction { checks, writes }| TxnRequest {
            compare: checks.into_iter().filter(|c| !common.contains(c)).map(Compare::new).collect(),
            success: writes.into_iter().map(RequestOp::write).collect(),
        };
        let success = self.transactions.drain(..).map(nested).map(RequestOp::nested).collect();
        TxnRequest { compare: common.into_iter().map(Compare::new).collect(), success }
    }

    fn outputs(self, response: TxnResponse) -> Option<Vec<bool>> {
        if !response.succeeded {
            return Some(vec![false; self.count]);
        }
        let verdict = |index| Some(response.responses.get::<usize>(index)?.txn.as_ref()?.succeeded);
        (0..self.count).map(verdict).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn transaction(checks: &[&'static str], write: &'static str) -> Transaction {
        let checks = checks.iter().map(|key| (Bytes::from(*key), None)).collect();
        Transaction { checks, writes: vec![(write.into(), Some("value".into()))] }
    }

    #[test]
    fn a_commit_never_shares_a_batch_with_an_earlier_write_to_its_keys() {
        let mut batch = Commits::default();
        assert!(batch.add(transaction(&["guard", "a"], "a")).is_ok());
        assert!(batch.add(transaction(&["guard", "a"], "b")).is_err());
        assert!(batch.add(transaction(&["guard"], "a")).is_err());
        assert!(batch.add(transaction(&["guard", "b"], "b")).is_ok());
        assert_eq!(batch.request().compare, [Compare::new(("guard".into(), None))]);
    }
}

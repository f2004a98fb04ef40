//! Sits between one process's catalog and a real engine, to count calls and to mistime commits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_catalog::engine::{Answer, Cluster, Engine, Fault, Opinion, Query, Transaction};
use keelhaul_model::cluster::Shard;
use parking_lot::Mutex;
use tokio::sync::oneshot;

#[derive(Default)]
pub(crate) struct Tap {
    /// What happens to each coming commit. After these, they all pass.
    script: Mutex<VecDeque<Fate>>,
    counts: Mutex<Counts>,
    /// Of single keys.
    pub(crate) bytes_read: AtomicUsize,
    /// The server that reads go to first flips a bit in every value.
    pub(crate) damaging: AtomicBool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Counts {
    pub(crate) reads: usize,
    pub(crate) rows: usize,
    pub(crate) commits: usize,
    pub(crate) writes: usize,
}

enum Fate {
    Pass,
    /// Says that it has arrived, and waits to be let through.
    Hold(oneshot::Sender<()>, oneshot::Receiver<()>),
    LoseAnswer,
    /// It never arrives, but its sender cannot tell.
    Lose,
}

/// A process that will stop just before some commit, as if paused.
pub(crate) struct Pause {
    arrived: oneshot::Receiver<()>,
    release: oneshot::Sender<()>,
}

impl Pause {
    pub(crate) async fn reached(&mut self) {
        (&mut self.arrived).await.unwrap();
    }

    pub(crate) fn wake(self) {
        let _ = self.release.send(());
    }
}

impl Tap {
    pub(crate) fn pause_after(&self, commits: usize) -> Pause {
        let ((arrive, arrived), (release, released)) = (oneshot::channel(), oneshot::channel());
        let mut script = self.script.lock();
        script.extend((0..commits).map(|_| Fate::Pass));
        script.push_back(Fate::Hold(arrive, released));
        Pause { arrived, release }
    }

    pub(crate) fn lose_next_answer(&self) {
        self.script.lock().push_back(Fate::LoseAnswer);
    }

    pub(crate) fn lose_next_commit(&self) {
        self.script.lock().push_back(Fate::Lose);
    }

    /// Since this was last called.
    pub(crate) fn counts(&self) -> Counts {
        std::mem::take(&mut self.counts.lock())
    }
}

/// A cluster, or one of its engines, seen through a tap.
pub(crate) struct Tapped<T: ?Sized> {
    pub(crate) inner: Arc<T>,
    pub(crate) tap: Arc<Tap>,
    /// Goes before every key, so that tests can share servers.
    pub(crate) namespace: [u8; 8],
}

impl<T: ?Sized> Tapped<T> {
    fn wrap(&self, inner: Arc<dyn Engine>) -> Arc<dyn Engine> {
        Arc::new(Tapped { inner, tap: self.tap.clone(), namespace: self.namespace })
    }

    fn prefixed(&self, mut query: Query) -> Query {
        let span = query.span.iter_mut().flat_map(|span| [&mut span.start, &mut span.end]);
        query.keys.iter_mut().chain(span).for_each(|key| self.prefix(key));
        query
    }

    fn unprefixed(&self, mut answer: Answer) -> Answer {
        answer.rows.iter_mut().for_each(|(key, _)| *key = key.slice(self.namespace.len()..));
        answer
    }

    fn prefix(&self, key: &mut Bytes) {
        *key = [&self.namespace, &key[..]].concat().into();
    }
}

impl Cluster for Tapped<dyn Cluster> {
    fn root(&self) -> Arc<dyn Engine> {
        self.wrap(self.inner.root())
    }

    fn shard(&self, shard: &Shard) -> Arc<dyn Engine> {
        self.wrap(self.inner.shard(shard))
    }

    fn follow_root(&self, root: &Shard) {
        self.inner.follow_root(root);
    }
}

impl Engine for Tapped<dyn Engine> {
    fn read(&self, query: Query) -> BoxFuture<'_, Result<Answer, Fault>> {
        Box::pin(async move {
            let mut answer = self.unprefixed(self.inner.read(self.prefixed(query)).await?);
            if self.tap.damaging.load(Relaxed) {
                let rows = answer.rows.iter_mut().map(|(_, value)| value);
                for value in answer.values.iter_mut().flatten().chain(rows) {
                    let mut flipped = value.to_vec();
                    flipped[rand::random_range(0..value.len())] ^= 1 << rand::random_range(0..8);
                    *value = flipped.into();
                }
            }
            let mut counts = self.tap.counts.lock();
            counts.reads += 1;
            let bytes = answer.values.iter().flatten().map(Bytes::len).sum();
            self.tap.bytes_read.fetch_add(bytes, Relaxed);
            counts.rows += answer.rows.len();
            Ok(answer)
        })
    }

    fn commit(&self, mut transaction: Transaction) -> BoxFuture<'_, Result<bool, Fault>> {
        let Transaction { checks, writes, .. } = &mut transaction;
        let written = writes.len();
        checks.iter_mut().chain(writes).for_each(|(key, _)| self.prefix(key));
        let fate = self.tap.script.lock().pop_front();
        Box::pin(async move {
            if matches!(fate, Some(Fate::Lose)) {
                return Err(Fault::Unknown("the commit was lost".into()));
            }
            let lose_answer = matches!(fate, Some(Fate::LoseAnswer));
            if let Some(Fate::Hold(arrive, released)) = fate {
                let _ = arrive.send(());
                if released.await.is_err() {
                    std::future::pending::<()>().await;
                }
            }
            let applied = self.inner.commit(transaction).await?;
            if lose_answer {
                return Err(Fault::Unknown("the answer was lost".into()));
            }
            let mut counts = self.tap.counts.lock();
            counts.commits += 1;
            counts.writes += if applied { written } else { 0 };
            Ok(applied)
        })
    }

    fn read_from_each(&self, query: Query) -> BoxFuture<'_, Vec<Opinion>> {
        Box::pin(async move {
            let opinions = self.inner.read_from_each(self.prefixed(query)).await.into_iter();
            opinions
                .map(|(server, answer)| (server, answer.map(|it| self.unprefixed(it))))
                .collect()
        })
    }
}

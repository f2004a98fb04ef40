//! Sits between one process's catalog and real shards, to count calls and to mistime commits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, TryFutureExt};
use keelhaul_catalog::transport::{
    Answer, AttemptContext, Fault, MemberStatus, Query, ShardClient, ShardSet, Subscription, Work,
};
use keelhaul_model::cluster::Shard;
use keelhaul_model::note::{Order, Standing};
use keelhaul_queue::RequestContext;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout_at};

#[derive(Default)]
pub(crate) struct Tap {
    /// What happens to each coming commit. After these, they all pass.
    script: Mutex<VecDeque<Fate>>,
    /// The next scan of the space with this letter says that it has arrived, and waits.
    held_scan: Mutex<Option<(u8, Fate)>>,
    counts: Mutex<Counts>,
    /// Of single keys.
    pub(crate) bytes_read: AtomicUsize,
    last_command: Mutex<Bytes>,
    /// How long each commit takes to be confirmed.
    pub(crate) confirms_in: Mutex<Option<Duration>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Counts {
    pub(crate) reads: usize,
    pub(crate) rows: usize,
    pub(crate) commits: usize,
}

enum Fate {
    Pass,
    /// Says that it has arrived, and waits to be let through.
    Hold(oneshot::Sender<()>, oneshot::Receiver<()>),
    /// The same, once it has been carried out.
    HoldAnswer(oneshot::Sender<()>, oneshot::Receiver<()>),
    LoseAnswer,
    /// It never arrives, but its sender cannot tell, and hears nothing for this long.
    Lose(Duration),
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

    pub(crate) fn pause_at_next_answer(&self) -> Pause {
        let ((arrive, arrived), (release, released)) = (oneshot::channel(), oneshot::channel());
        self.script.lock().push_back(Fate::HoldAnswer(arrive, released));
        Pause { arrived, release }
    }

    pub(crate) fn pause_at_scan_of(&self, letter: u8) -> Pause {
        let ((arrive, arrived), (release, released)) = (oneshot::channel(), oneshot::channel());
        *self.held_scan.lock() = Some((letter, Fate::Hold(arrive, released)));
        Pause { arrived, release }
    }

    pub(crate) fn lose_next_answer(&self) {
        self.script.lock().push_back(Fate::LoseAnswer);
    }

    pub(crate) fn lose_next_commit(&self) {
        self.lose_next_commit_after(Duration::ZERO);
    }

    pub(crate) fn lose_next_commit_after(&self, time: Duration) {
        self.script.lock().push_back(Fate::Lose(time));
    }

    pub(crate) fn last_command(&self) -> Bytes {
        self.last_command.lock().clone()
    }

    /// Since this was last called.
    pub(crate) fn counts(&self) -> Counts {
        std::mem::take(&mut self.counts.lock())
    }
}

/// A set of shards, or one of them, seen through a tap.
pub(crate) struct Tapped<T: ?Sized> {
    pub(crate) inner: Arc<T>,
    pub(crate) tap: Arc<Tap>,
}

impl Tapped<dyn ShardSet> {
    fn wrap(&self, inner: Arc<dyn ShardClient>) -> Arc<dyn ShardClient> {
        Arc::new(Tapped { inner, tap: self.tap.clone() })
    }
}

impl ShardSet for Tapped<dyn ShardSet> {
    fn root(&self) -> Arc<dyn ShardClient> {
        self.wrap(self.inner.root())
    }

    fn shard(&self, shard: &Shard) -> Arc<dyn ShardClient> {
        self.wrap(self.inner.shard(shard))
    }

    fn follow_root(&self, root: &Shard) {
        self.inner.follow_root(root);
    }
}

impl ShardClient for Tapped<dyn ShardClient> {
    fn read(&self, query: Query, attempt: AttemptContext) -> BoxFuture<'_, Result<Answer, Fault>> {
        Box::pin(async move {
            let letter = query.span.as_ref().and_then(|span| span.start.first().copied());
            let held = self.tap.held_scan.lock().take_if(|held| Some(held.0) == letter);
            if let Some((_, Fate::Hold(arrive, released))) = held {
                let _ = (arrive.send(()), released.await);
            }
            let answer = self.inner.read(query, attempt).await?;
            let bytes = answer.values.iter().flatten().map(Bytes::len).sum();
            self.tap.bytes_read.fetch_add(bytes, Relaxed);
            let mut counts = self.tap.counts.lock();
            counts.reads += 1;
            counts.rows += answer.rows.len();
            Ok(answer)
        })
    }

    fn execute(
        &self,
        command: Bytes,
        attempt: AttemptContext,
    ) -> BoxFuture<'_, Result<Bytes, Fault>> {
        let lost = |what| Fault::Unknown(format!("the {what} was lost"));
        let fate = self.tap.script.lock().pop_front().unwrap_or(Fate::Pass);
        *self.tap.last_command.lock() = command.clone();
        Box::pin(async move {
            match fate {
                Fate::Pass => {}
                Fate::Lose(time) => {
                    sleep(time).await;
                    return Err(lost("command"));
                }
                Fate::LoseAnswer => {
                    return self.inner.execute(command, attempt).await.and(Err(lost("answer")));
                }
                Fate::HoldAnswer(arrive, released) => {
                    let answer = self.inner.execute(command, attempt).await;
                    let _ = (arrive.send(()), released.await);
                    return answer;
                }
                Fate::Hold(arrive, released) => {
                    let _ = arrive.send(());
                    let wait = released.or_else(|_| std::future::pending::<Result<(), ()>>());
                    let _ =
                        timeout_at(attempt.deadline, wait).await.map_err(|_| lost("command"))?;
                }
            }
            let answer = self.inner.execute(command, attempt).await?;
            self.tap.counts.lock().commits += 1;
            let confirms_in = *self.tap.confirms_in.lock();
            if let Some(time) = confirms_in {
                timeout_at(attempt.deadline, sleep(time)).await.map_err(|_| lost("answer"))?;
            }
            Ok(answer)
        })
    }

    fn order(
        &self,
        order: Order,
        attempt: AttemptContext,
    ) -> BoxFuture<'_, Result<Standing, Fault>> {
        self.inner.order(order, attempt)
    }

    fn subscribe(&self, key: &[u8]) -> Subscription {
        self.inner.subscribe(key)
    }

    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>> {
        self.inner.members()
    }

    fn is_overloaded(&self, work: Work, request: &RequestContext) -> bool {
        self.inner.is_overloaded(work, request)
    }

    fn reaches_leader(&self) -> bool {
        self.inner.reaches_leader()
    }

    fn is_down(&self) -> bool {
        self.inner.is_down()
    }

    fn remind(&self) {
        self.inner.remind();
    }
}

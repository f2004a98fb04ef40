//! Makes a leader's answer linearizable by asking one other member for its term.
//!
//! Both are asked at once, so a read takes one round trip, and neither waits for Raft or a disk.
//! Only the order of events matters: the timers here choose whom to ask, and decide nothing.
//! `journal/catalog-reads.md` has the argument.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::member::Member;
use super::wire::{Body, Kind, Outcome, Response, Standing};
use crate::engine::Fault;

/// How long after the leader the usual witness may answer before the others are asked too.
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(1);
/// How much longer they all have, before the leader is told to ask a majority itself.
const GIVE_UP_AFTER: Duration = Duration::from_millis(50);
/// For how long it is then told so at once. We may be able to reach nobody else.
const DO_WITHOUT_FOR: Duration = Duration::from_millis(250);
/// An answer that is no longer needed is still waited for, to save its connection.
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Witnesses {
    /// The index of the last member to have vouched.
    usual: AtomicUsize,
    useless_until: Mutex<Option<Instant>>,
}

/// Questions to members, each with the member's index.
#[derive(Default)]
struct Questions(FuturesUnordered<BoxFuture<'static, (usize, Result<Standing, Fault>)>>);

impl Witnesses {
    /// A linearizable read from `leader`, which is one of `members`.
    pub(super) async fn read(
        &self,
        members: &[Arc<Member>],
        leader: &Arc<Member>,
        body: &Body,
    ) -> Result<Response, Fault> {
        let usual = self.usual.load(Relaxed);
        let indexes = (usual..members.len()).chain(0..usual);
        let mut others = indexes.filter(|&index| !Arc::ptr_eq(&members[index], leader));
        let useless = self.useless_until.lock().is_some_and(|until| Instant::now() < until);
        let Some(first) = others.next().filter(|_| !useless) else {
            return leader.call(Kind::ConfirmedRead, body).await;
        };

        let mut questions = Questions::default();
        questions.ask(members, first);
        let mut read = std::pin::pin!(leader.call(Kind::Read, body));
        let mut early = None;
        let response = loop {
            tokio::select! {
                biased;
                Some(answer) = questions.0.next() => early = Some(answer),
                response = &mut read => break response?,
            }
        };
        if response.outcome == Outcome::Done {
            return Ok(response);
        }

        let standing = &response.standing;
        let mut witness = match early {
            Some(answer) => vouching(answer, standing),
            None => questions.witness(standing, ASK_OTHERS_AFTER).await,
        };
        if witness.is_none() {
            others.for_each(|index| questions.ask(members, index));
            witness = questions.witness(standing, GIVE_UP_AFTER).await;
        }
        if let Some(index) = witness {
            self.usual.store(index, Relaxed);
            return Ok(response);
        }
        *self.useless_until.lock() = Some(Instant::now() + DO_WITHOUT_FOR);
        leader.call(Kind::ConfirmedRead, body).await
    }
}

fn vouching((index, answer): (usize, Result<Standing, Fault>), leader: &Standing) -> Option<usize> {
    answer.is_ok_and(|witness| witness.vouches_for(leader)).then_some(index)
}

impl Questions {
    fn ask(&mut self, members: &[Arc<Member>], index: usize) {
        self.0.push(members[index].clone().standing().map(move |answer| (index, answer)).boxed());
    }

    /// The first to vouch for `leader`, if one does in time.
    async fn witness(&mut self, leader: &Standing, patience: Duration) -> Option<usize> {
        let mut late = std::pin::pin!(sleep(patience));
        loop {
            let answer = tokio::select! {
                biased;
                answer = self.0.next() => answer?,
                () = &mut late => return None,
            };
            if let Some(index) = vouching(answer, leader) {
                return Some(index);
            }
        }
    }
}

impl Drop for Questions {
    fn drop(&mut self) {
        if let (false, Ok(runtime)) = (self.0.is_empty(), tokio::runtime::Handle::try_current()) {
            let late = std::mem::take(&mut self.0);
            runtime.spawn(async move { timeout(LATE_ANSWER_TIMEOUT, late.count()).await });
        }
    }
}

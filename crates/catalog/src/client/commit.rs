//! Sends a command on one name's records until it has an answer.
//!
//! There is one loop. [`Course::decide`] says what each outcome calls for, and does no I/O.

use std::sync::OnceLock;
use std::time::Duration;

use keelhaul_model::limits::SECOND_QUESTION;
use tokio::time::{Instant, sleep};

use super::audit_fence::Naming;
use super::buckets::{Buckets, Known};
use super::router::{Destination, MoveWait, Router};
use crate::format::commands::Action;
use crate::format::guard::{AuditFence, Claim};
use crate::format::keys::NamePosition;
use crate::format::records::Receipt;
use crate::format::replies::Reply;
use crate::shard::retry::Retry;
use crate::timers::SUSPECT_AFTER;
use crate::{Error, Result, WriteKey};

pub(super) struct Commit<'a, 'p> {
    buckets: Buckets<'a>,
    bucket: &'a Known,
    position: &'a NamePosition,
    key: &'a WriteKey,
    /// There is one if the command names chunks.
    pub(super) naming: Option<Naming<'a>>,
    /// There is some at the commit point of an upload.
    pub(super) patience: Option<Patience<'p>>,
}

/// An upload's chunks are durable, and would have to be written again if its commit gave up (P6.d). So
/// that waits for a slow shard, and for a later attempt that has taken over.
pub(super) struct Patience<'a> {
    /// Its deadline is the limit of the wait.
    router: Router,
    /// It is asked once, before any wait for a later attempt.
    may_wait: &'a mut (dyn FnMut() -> bool + Send),
    /// No wait for a shard is needed once this is known.
    result: &'a OnceLock<Box<Receipt>>,
}

impl<'a> Patience<'a> {
    pub(super) fn new(
        router: &Router,
        may_wait: &'a mut (dyn FnMut() -> bool + Send),
        result: &'a OnceLock<Box<Receipt>>,
    ) -> Self {
        Self { router: extended(router), may_wait, result }
    }

    pub(super) fn retry(&self) -> Retry {
        self.router.retry()
    }
}

fn extended(router: &Router) -> Router {
    let mut router = router.clone();
    router.context.deadline = Some(router.slow_deadline());
    router
}

impl<'a> Commit<'a, '_> {
    pub(super) fn new(
        buckets: Buckets<'a>,
        bucket: &'a Known,
        position: &'a NamePosition,
        key: &'a WriteKey,
    ) -> Self {
        Self { buckets, bucket, position, key, naming: None, patience: None }
    }

    /// `action` makes the command afresh for each attempt.
    pub(super) async fn run(
        mut self,
        action: impl Fn(Option<Claim>) -> Action,
        retry: &mut Retry,
    ) -> Result<Reply> {
        let mut course = Course {
            asks_of_refusals: self.key.may_bind || self.key.generation >= Some(SECOND_QUESTION),
            is_patient: self.patience.is_some(),
            ..Course::default()
        };
        let (place, mut wait) = (Destination::At(self.position.as_bytes()), MoveWait::default());
        let (mut failure, mut met_fence, maps) = (None, 0, &*self.buckets.router.maps);
        loop {
            let outcome = match failure.take() {
                Some(error) => Err(error),
                None => {
                    let action = action(self.naming.and_then(|it| it.claim(met_fence)));
                    self.buckets.router.try_execute(place, action, &mut wait, retry).await
                }
            };
            let is_nearly_due = Instant::now() + 2 * SUSPECT_AFTER >= retry.deadline;
            match course.decide(outcome, is_nearly_due) {
                Next::End(result) => return result.map_err(|error| retry.failure(error)),
                Next::Resend => {}
                Next::MeetFence(fence) => match self.naming {
                    Some(naming) if Box::pin(naming.is_sound(fence, maps)).await => {
                        met_fence = fence.epoch
                    }
                    _ => failure = Some(Error::Superseded),
                },
                Next::SettleClosure => {
                    let settle = self.buckets.is_gone(self.bucket, self.position, self.key, retry);
                    match Box::pin(settle).await {
                        Ok(is_gone) => course.is_gone = is_gone,
                        Err(error) => failure = Some(error),
                    }
                }
                Next::DateRefusal(found) => match Box::pin(self.date_refusal(found, retry)).await {
                    Ok(since_refusal_ms) => {
                        return Err(Error::OtherGeneration { found, since_refusal_ms });
                    }
                    Err(error) => failure = Some(error),
                },
                Next::AwaitSuccessor { is_first, has_advanced } => {
                    if !self.await_successor(is_first, has_advanced, retry).await {
                        failure = Some(Error::Superseded);
                    }
                }
                Next::ExtendUnless(error) => {
                    if !Box::pin(self.extend(retry)).await {
                        return Err(error);
                    }
                }
            }
        }
    }

    async fn date_refusal(&mut self, found: u64, retry: &mut Retry) -> Result<Option<u32>> {
        let since =
            self.buckets.since_refusal((self.bucket, found), self.position, self.key, retry);
        Ok(since.await?.map(|it: Duration| it.as_millis().try_into().unwrap_or(u32::MAX)))
    }

    /// Says whether it may. The time begins again whenever the successor has advanced.
    async fn await_successor(
        &mut self,
        is_first: bool,
        has_advanced: bool,
        retry: &mut Retry,
    ) -> bool {
        let Some(patience) = &mut self.patience else { return false };
        if is_first && !(patience.may_wait)() {
            return false;
        } else if has_advanced {
            patience.router = extended(self.buckets.router);
            let renewed = patience.retry();
            (retry.deadline, retry.slow_deadline) = (renewed.deadline, renewed.slow_deadline);
        }
        sleep(SUSPECT_AFTER / 2).await;
        true
    }

    /// Gives the call more time, if its shard is only slow. Says whether it did.
    async fn extend(&mut self, retry: &mut Retry) -> bool {
        let Some(Patience { router, result, .. }) = &self.patience else { return false };
        let router = router.clone();
        let goes_on =
            result.get().is_none() && router.is_worth_waiting_for(self.position, retry).await;
        if goes_on {
            retry.deadline = router.retry().deadline;
        }
        goes_on
    }
}

/// What one call has met so far.
#[derive(Default)]
struct Course {
    /// Its key's bucket may have been missing, and the caller wants to know when (O-74).
    asks_of_refusals: bool,
    is_patient: bool,
    /// The root has said that the bucket is deleted, since the range last said that it is closed.
    is_gone: bool,
    /// How many bytes the later attempt that has taken over had saved.
    successor: Option<u64>,
}

#[derive(Debug, PartialEq)]
enum Next {
    End(Result<Reply>),
    /// The attempt got no answer, and has paused already.
    Resend,
    /// Look for the chunks on the storage nodes, and resend past this fence of the audit's.
    MeetFence(AuditFence),
    /// Finish the delete that has closed the bucket, or lift the closure, and resend.
    SettleClosure,
    /// Fail because the bucket has this generation, and say when the key was last refused.
    DateRefusal(u64),
    AwaitSuccessor {
        is_first: bool,
        has_advanced: bool,
    },
    /// Resend with more time, or else fail with this.
    ExtendUnless(Error),
}

impl Course {
    /// `outcome` is that of an attempt, or the failure of what was to come before one.
    fn decide(&mut self, outcome: Result<Option<Reply>>, is_nearly_due: bool) -> Next {
        let Some(outcome) = outcome.transpose() else { return Next::Resend };
        let is_gone = std::mem::take(&mut self.is_gone);
        match outcome {
            // The key was looked up once more, since the bucket may have been open before it went.
            Ok(Reply::Closed(())) if is_gone => Next::End(Err(Error::BucketNotFound)),
            Ok(Reply::Closed(())) => Next::SettleClosure,
            Ok(Reply::BehindFence(fence)) => Next::MeetFence(fence),
            Ok(Reply::Overtaken(size)) if self.is_patient => match self.successor.replace(size) {
                Some(before) if before == size && is_nearly_due => {
                    Next::End(Err(Error::Superseded))
                }
                before => Next::AwaitSuccessor {
                    is_first: before.is_none(),
                    has_advanced: before != Some(size),
                },
            },
            Err(Error::OtherGeneration { found, .. }) if self.asks_of_refusals => {
                Next::DateRefusal(found)
            }
            Err(error @ (Error::Unavailable(_) | Error::Unknown(_))) if self.is_patient => {
                Next::ExtendUnless(error)
            }
            outcome => Next::End(outcome),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLOSED: Result<Option<Reply>> = Ok(Some(Reply::Closed(())));

    #[test]
    fn p3_e_a_bucket_is_missing_only_if_the_range_is_closed_right_after_the_root_has_said_so() {
        let mut course = Course::default();
        assert_eq!(course.decide(CLOSED, false), Next::SettleClosure);
        course.is_gone = true;
        let fence = AuditFence::default();
        assert_eq!(
            course.decide(Ok(Some(Reply::BehindFence(fence))), false),
            Next::MeetFence(fence)
        );
        assert_eq!(course.decide(CLOSED, false), Next::SettleClosure);
        course.is_gone = true;
        assert_eq!(course.decide(Ok(None), false), Next::Resend);
        assert_eq!(course.decide(CLOSED, false), Next::End(Err(Error::BucketNotFound)));
    }

    #[test]
    fn a_commit_point_waits_for_its_successor_for_as_long_as_that_advances() {
        let mut course = Course { is_patient: true, ..Course::default() };
        let mut meet = |size, is_due| course.decide(Ok(Some(Reply::Overtaken(size))), is_due);
        let wait = |is_first, has_advanced| Next::AwaitSuccessor { is_first, has_advanced };
        assert_eq!(meet(1, true), wait(true, true));
        assert_eq!(meet(1, false), wait(false, false));
        assert_eq!(meet(2, true), wait(false, true));
        assert_eq!(meet(2, true), Next::End(Err(Error::Superseded)));
    }

    #[test]
    fn p6_d_only_a_commit_point_asks_for_more_time() {
        let late = || Error::Unknown("late".into());
        let decide =
            |is_patient, error| Course { is_patient, ..Course::default() }.decide(Err(error), true);
        assert_eq!(decide(true, late()), Next::ExtendUnless(late()));
        assert_eq!(decide(false, late()), Next::End(Err(late())));
        assert_eq!(decide(true, Error::Full), Next::End(Err(Error::Full)));
    }
}

//! The attempts at a small call, or at a download's head, from the first until one of them has an answer.

use std::future::poll_fn;
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::FutureExt;
use keelhaul_model::ErrorKind;
use tokio::time::timeout;

use super::policy::{LEAST_DELAY, MOST_ATTEMPTS, Sequel, has_outrun, sequel};
use super::{Step, Waiter};
use crate::doubt::{NoEffect, is_result};
use crate::error::Fault;
use crate::exchange::Exchange;
use crate::first_frame::FirstFrame;
use crate::pool::Pool;
use crate::{Error, memory};

/// What an attempt must bring to have answered.
#[derive(Clone, Copy)]
pub(crate) enum Goal {
    /// Its head, or the first of its body if it has none.
    Head,
    Answer,
}

/// What an attempt needs to get rivals, and those that it has.
pub(crate) struct Entrant {
    /// It is let go when no more rivals are to be sent, since it holds a put's body.
    frame: Option<Arc<FirstFrame>>,
    step: Step,
    /// The gateways that have had an attempt, or are known to lack what the call needs.
    gateways: Vec<Arc<str>>,
    is_put: bool,
    is_set: bool,
    may_take_effect: bool,
    rivals: Vec<Exchange>,
    /// How many of the attempts that have left the race are not known to have had no effect.
    in_doubt: u32,
}

type Reply = Result<Option<Bytes>, Fault>;

impl Entrant {
    pub(crate) fn new(frame: Arc<FirstFrame>, step: Step, lacking: Option<Arc<str>>) -> Box<Self> {
        Box::new(Self {
            is_put: frame.is_put(),
            is_set: frame.is_set(),
            may_take_effect: step == Step::Write && !frame.is_question,
            frame: Some(frame),
            step,
            gateways: Vec::from_iter(lacking),
            rivals: Vec::new(),
            in_doubt: 0,
        })
    }

    /// Cancels the rivals.
    fn end(&mut self) {
        for rival in mem::take(&mut self.rivals) {
            rival.stream.cancel_to_repeat();
            self.leave(rival, &Error::new(ErrorKind::Cancelled, "the race is over").into());
        }
        self.frame = None;
    }

    /// The same. Says how many attempts, besides the one that is left, may take effect.
    pub(crate) fn end_and_count(&mut self) -> u32 {
        self.end();
        mem::take(&mut self.in_doubt)
    }

    fn leave(&mut self, attempt: Exchange, fault: &Fault) {
        let proof = match self.may_take_effect {
            true => NoEffect::of_attempt(fault, self.is_put.then_some(&attempt.stream)),
            false => Some(NoEffect::of_question()),
        };
        self.in_doubt += u32::from(proof.is_none());
        attempt.fail(fault, proof.as_ref());
    }

    /// Runs until `own`, which may by then be another attempt, has the reply that ends the race.
    async fn run(&mut self, own: &mut Exchange, pool: &Pool, goal: Goal) -> Reply {
        self.gateways.push(own.gateway.clone());
        loop {
            let all = || std::iter::once(&*own).chain(&self.rivals);
            let first_reply = poll_fn(|cx| {
                let reply = |(index, it): (usize, &Exchange)| match goal.poll(it, cx) {
                    Poll::Ready(reply) => Some((index, reply)),
                    Poll::Pending => None,
                };
                all().enumerate().find_map(reply).map_or(Poll::Pending, Poll::Ready)
            });
            let latest = all().max_by_key(|it| it.began).expect("there is its own");
            let waiter =
                Waiter { pool, step: self.step, since: latest.began, gateways: &self.gateways };
            let may_grow = self.frame.is_some() && all().count() < MOST_ATTEMPTS;
            let holds_body = self.frame.as_ref().is_some_and(|it| !it.body.is_empty());
            let has_excuse = || all().any(|it| it.waits_its_turn(pool));
            let open = |link: &_| own.rival(link, self.frame.as_ref()?);
            let (index, reply) = tokio::select! {
                biased;
                reply = first_reply => reply,
                rival = waiter.until_late(has_excuse, open), if may_grow => {
                    self.gateways.push(rival.gateway.clone());
                    self.rivals.push(rival);
                    continue;
                }
                () = memory::shortage_or(&pool.budget, None), if holds_body => {
                    self.frame = None;
                    continue;
                }
            };
            if let Some(rival) = index.checked_sub(1) {
                mem::swap(own, &mut self.rivals[rival]);
            }
            let sequel = reply.as_ref().err().map_or(Sequel::Ends, |fault| {
                sequel(fault, self.may_take_effect, is_result(fault, self.is_set))
            });
            if sequel == Sequel::Ends {
                self.blame_the_outrun(own, pool);
                return reply;
            }
            let (Some(mut other), Err(fault)) = (self.rivals.pop(), &reply) else { return reply };
            mem::swap(own, &mut other);
            self.leave(other, fault);
            self.frame.take_if(|_| sequel == Sequel::GoesOnAlone);
        }
    }

    /// A rival that has outrun an earlier attempt was no extra load, and gets its price back.
    fn blame_the_outrun(&self, winner: &Exchange, pool: &Pool) {
        let took = winner.began.elapsed();
        for loser in self.rivals.iter().filter(|it| has_outrun(took, it.began.elapsed())) {
            match self.step {
                // A busy gateway rightly has transfers wait.
                Step::Transfer => {
                    loser.link().iter().for_each(|it| pool.doubt(it, Default::default))
                }
                _ => pool.was_outrun(&loser.gateway),
            }
            pool.hedges.refund();
        }
    }
}

impl Goal {
    fn poll(self, attempt: &Exchange, cx: &mut Context<'_>) -> Poll<Reply> {
        match self {
            Self::Head => pin!(attempt.stream.head()).poll(cx),
            Self::Answer => pin!(attempt.stream.answer().map(|it| it.map(Some))).poll(cx),
        }
        .map_err(Fault::from)
    }
}

impl Exchange {
    /// Waits for the `goal`. If that is late, and the attempt may have rivals, it is afterwards
    /// whichever of them has answered.
    pub(crate) async fn race(&mut self, pool: &Pool, goal: Goal) -> Reply {
        let Some(step) = self.entrant.as_ref().map(|it| it.step) else {
            return poll_fn(|cx| goal.poll(self, cx)).await;
        };
        // That leaves time for a ping, which may show that the attempt is only waiting its turn.
        let reply = match timeout(LEAST_DELAY / 2, poll_fn(|cx| goal.poll(self, cx))).await {
            Ok(reply) => reply,
            // Boxed, so that the many calls that are never late do not carry room for it.
            Err(_) => Box::pin(Running::of(self).run(pool, goal)).await,
        };
        if reply.as_ref().err().is_none_or(Fault::is_final) {
            pool.hedges.record(step, self.began.elapsed());
        }
        self.entrant.iter_mut().for_each(|it| it.end());
        reply
    }
}

/// Gives the entrant back to its exchange however the race ends, so that no rival goes uncounted.
struct Running<'a> {
    own: &'a mut Exchange,
    entrant: Option<Box<Entrant>>,
}

impl<'a> Running<'a> {
    fn of(own: &'a mut Exchange) -> Self {
        Self { entrant: own.entrant.take(), own }
    }

    async fn run(mut self, pool: &Pool, goal: Goal) -> Reply {
        self.entrant.as_mut().expect("only an entrant races").run(self.own, pool, goal).await
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.own.entrant = self.entrant.take();
    }
}

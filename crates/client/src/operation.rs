//! What every operation does around its attempts: open a stream, and recover from a fault.

use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::OptionFuture;
use keelhaul_model::ErrorKind;
use keelhaul_model::limits::{FIRST_QUESTION, SECOND_QUESTION};
use keelhaul_model::object::{IdempotencyKey, Request, request};
use keelhaul_mux::{Block, MAX_MESSAGE, Place};
use parking_lot::Mutex;
use prost::Message;
use tokio::time::{sleep, sleep_until};

use crate::clock::Clock;
use crate::doubt::{Doubt, NoEffect};
use crate::error::{Error, Fault, Result};
use crate::exchange::Exchange;
use crate::first_frame::{FirstFrame, bind_to_no_bucket};
use crate::hedge::{Entrant, Goal, LEAST_DELAY, Step};
use crate::pool::{Link, Route, Transfer};
use crate::retry::Retry;
use crate::timing::ANSWER_TIME;
use crate::{Client, Key};

/// The most that a request can say that it waits for a write, which is 49 days.
const LONGEST_WAIT: Duration = Duration::from_millis(u32::MAX as u64);

/// An attempt that has waited this long for a write or a writer without failing has shown that all was well. A
/// gateway that cannot serve it says so sooner.
pub(crate) const WAIT_IS_PROGRESS: Duration = Duration::from_secs(10);

/// An operation's identity and history, which outlast its attempts.
pub(crate) struct Operation {
    pub(crate) client: Client,
    pub(crate) retry: Retry,
    id: u64,
    effect: Effect,
    /// Its key is made for it alone, so no other call can have sent that.
    owns_key: bool,
    pub(crate) doubt: Doubt,
    /// This is a put, which can be taken back until its end mark has left.
    is_put: bool,
    /// This is a download that has had a stream.
    pub(crate) is_resumed: bool,
    /// The first answer about its bucket's generation did not let it go on (O-74).
    asks_again: bool,
    /// The gateway that turned the last attempt down.
    avoid: Option<Arc<str>>,
    /// The gateway that has last been unable to reach what this needs, unless it has got further since.
    lacking: Option<Arc<str>>,
    /// This attempt has gone back to that gateway, for want of another.
    has_gone_back: bool,
    /// Of this attempt's stream.
    place: Place,
}

enum Effect {
    Read,
    /// It changes nothing, but each attempt leaves a trace, so none is made without need.
    Report,
    /// A write that has no key, since it may safely be made twice.
    Change,
    /// A write whose key will be dated by the gateway that takes its first attempt. A date from
    /// another gateway could lie in that one's future.
    Undated([u8; 16]),
    Write(Key),
}

/// What goes out with a request, in the same round trip.
#[derive(Default)]
pub(crate) struct Opening {
    pub(crate) body: Vec<Block>,
    pub(crate) end: Option<Bytes>,
    /// The answer has a body, for which the request carries credit.
    pub(crate) expects_body: bool,
    /// The stream is expected to end soon whatever the application does, so it may take a slot
    /// that is reserved for small operations (P5.m).
    pub(crate) is_small: bool,
    /// No body will follow, though the stream is not ended.
    pub(crate) only_asks: bool,
    /// The answer's body is a document.
    pub(crate) is_page: bool,
}

impl Opening {
    pub(crate) fn without_body(expects_body: bool, is_small: bool) -> Self {
        Self { end: Some(Bytes::new()), expects_body, is_small, ..Self::default() }
    }
}

impl Operation {
    pub(crate) fn read(client: &Client) -> Self {
        Self::new(client, Effect::Read)
    }

    pub(crate) fn report(client: &Client) -> Self {
        Self::new(client, Effect::Report)
    }

    /// A read that may `wait` so long for a write, over all its attempts. Its frames say how much is left of that.
    pub(crate) fn waiting(client: &Client, wait: Duration) -> Self {
        let until = (!wait.is_zero()).then(|| tokio::time::Instant::now() + wait.min(LONGEST_WAIT));
        Self::on(Clock::starting_at(client.limits, until), client, Effect::Read)
    }

    /// A write that the gateway acts on as soon as its request comes (O-4).
    pub(crate) fn write(client: &Client, key: Option<Key>) -> Self {
        let key = key.map(Key::begun).inspect(Key::begin_call);
        Self::new(client, key.map_or_else(|| Effect::Undated(rand::random()), Effect::Write))
    }

    pub(crate) fn put(client: &Client, key: Option<Key>) -> Self {
        Self { is_put: true, ..Self::write(client, key) }
    }

    /// A put that stands by for this one, with the same key, and will never send its end mark.
    pub(crate) fn stand_in(&self) -> Self {
        Self::put(&self.client.unobserved(), self.key().map(Key::for_step))
    }

    /// A change of settings. Having no key, it has no receipt that could settle a doubt.
    pub(crate) fn change(client: &Client) -> Self {
        Self::new(client, Effect::Change)
    }

    fn new(client: &Client, effect: Effect) -> Self {
        Self::on(Clock::new(client.limits), client, effect)
    }

    fn on(clock: Clock, client: &Client, effect: Effect) -> Self {
        Self {
            client: client.clone(),
            retry: Retry::new(clock),
            owns_key: matches!(effect, Effect::Undated(_)),
            id: rand::random(),
            effect,
            doubt: Doubt::default(),
            is_put: false,
            is_resumed: false,
            asks_again: false,
            avoid: None,
            lacking: None,
            has_gone_back: false,
            place: Place::default(),
        }
    }

    pub(crate) fn clock(&self) -> &Clock {
        &self.retry.clock
    }

    fn waits_for_write(&self) -> bool {
        self.clock().wait_left().is_some()
    }

    fn transfer(&self, opening: &Opening) -> Option<Transfer> {
        match opening.expects_body {
            true if self.is_resumed => Some(Transfer::Resumed),
            true => Some(Transfer::Download),
            false => self.is_put.then_some(Transfer::Upload),
        }
    }

    /// Starts an attempt, once a connection has a slot for it.
    pub(crate) async fn open(
        &mut self,
        request: impl Fn(Option<IdempotencyKey>) -> request::Operation,
        mut opening: Opening,
    ) -> Result<Exchange> {
        opening.is_small &= !self.waits_for_write();
        // Keys and observers go by real time, and limits by the runtime's, which can be paused.
        let started = Instant::now();
        let frame = self.first_frame(request, &opening).map_err(|it| self.give_up(it))?;
        let route = Route {
            subchannel: self.client.subchannel,
            avoid: self.avoid.as_deref(),
            lacking: self.lacking.as_deref(),
            is_small: opening.is_small,
        };
        let transfer = self.transfer(&opening);
        let (stream, link) = match self.client.pool().try_open(route, |link| frame.on(link)) {
            Some(opened) => opened,
            None => {
                let (pool, frame) = (self.client.pool().clone(), frame.clone());
                let open = move |link: &Link| frame.on(link);
                // Boxed, so that the many streams that never wait do not carry room for waiting.
                match Box::pin(pool.open(route, transfer, open, self.clock().clone())).await {
                    Ok(opened) => opened,
                    Err(error) if error.is_outcome_unknown() => return Err(error),
                    Err(error) => return Err(self.give_up(error.into())),
                }
            }
        };

        tracing::debug!(request = format_args!("{:016x}", self.id), gateway = %link.gateway, "an attempt began");
        self.has_gone_back = self.lacking.as_ref() == Some(&link.gateway);
        if opening.expects_body && !opening.is_small {
            stream.set_repeatable();
        }
        self.place = stream.place();
        let key = self.key().cloned().or_else(|| frame.dated.lock().take());
        let presence = transfer.map(|it| self.client.pool().count_open(it, opening.is_small));
        let mut exchange = Exchange::new(stream, &link, opening.is_small, presence);
        if let Some(observer) = self.client.observer.clone() {
            exchange.trace(observer, &link, self.id, key.clone(), started);
        }
        if let (Effect::Undated(_), Some(key)) = (&self.effect, key) {
            key.begin_call();
            self.effect = Effect::Write(key);
        }
        if !matches!(self.effect, Effect::Read | Effect::Report) {
            self.doubt.begin_attempt();
            exchange.count_sent(&opening.body);
            if opening.end.is_some() || !self.is_put {
                exchange.mark_ended(started);
            }
        }
        if let Some(step) = self.hedged_step(&opening).filter(|_| frame.is_whole) {
            let entrant = Entrant::new(frame, step, self.lacking.clone());
            (exchange.entrant, self.has_gone_back) = (Some(entrant), false);
        }
        Ok(exchange)
    }

    /// What kind of call this is, if it is one whose attempts may race.
    fn hedged_step(&self, opening: &Opening) -> Option<Step> {
        match self.effect {
            _ if self.waits_for_write() => None,
            Effect::Read if opening.expects_body && !opening.is_small => Some(Step::Transfer),
            _ if !opening.is_small => None,
            Effect::Read if opening.is_page => Some(Step::Page),
            Effect::Read => Some(Step::Read),
            Effect::Write(_) => Some(Step::Write),
            // With no key to make them one, a rival could take effect after a later change.
            Effect::Change | Effect::Undated(_) | Effect::Report => None,
        }
    }

    /// Waits for an attempt's `goal`. The exchange is afterwards that of the attempt which has answered.
    pub(crate) async fn race(
        &mut self,
        what: &'static str,
        exchange: &mut Exchange,
        goal: Goal,
    ) -> Result<Option<Bytes>, Fault> {
        let reply = self.wait(what, exchange.race(self.client.pool(), goal)).await;
        self.place = exchange.stream.place();
        reply
    }

    /// A download goes on in `winner`, which has outrun its last stream.
    pub(crate) fn go_on_in(&mut self, winner: &Exchange) {
        (self.place, self.has_gone_back) = (winner.stream.place(), false);
    }

    fn first_frame(
        &mut self,
        request: impl Fn(Option<IdempotencyKey>) -> request::Operation,
        opening: &Opening,
    ) -> Result<Arc<FirstFrame>, Fault> {
        if !self.clock().allows(Duration::ZERO) {
            return Err(Error::new(ErrorKind::TimedOut, "before the request was sent").into());
        }
        // What is not known yet is as long as it can be.
        let key = match &self.effect {
            Effect::Read | Effect::Report | Effect::Change => None,
            Effect::Undated(id) => Some(Key::dated(*id, u64::MAX, Some(u64::MAX)).to_wire()),
            Effect::Write(key) => Some(key.to_wire()),
        };
        let mut operation = request(key);
        let question = if self.asks_again { SECOND_QUESTION } else { FIRST_QUESTION };
        let is_proxys = self.key().is_some_and(|key| key.keeps_refusal);
        let may_bind = is_proxys && !self.asks_again && !opening.only_asks;
        let is_question = self.key().is_some_and(Key::needs_binding)
            && bind_to_no_bucket(&mut operation, question, may_bind);
        self.doubt.note_request(&operation);
        let frame = FirstFrame {
            undated: if let Effect::Undated(id) = self.effect { Some(id) } else { None },
            is_question,
            ..self.frame_for(operation, opening)
        };
        if frame.request.lock().encoded_len() > MAX_MESSAGE {
            let reason = "the name, key or metadata is too long";
            return Err(Fault::Impossible(Error::new(ErrorKind::Invalid, reason)));
        }
        Ok(Arc::new(frame))
    }

    /// The frame for a request that has no key to be dated or bound.
    pub(crate) fn frame_for(&self, operation: request::Operation, opening: &Opening) -> FirstFrame {
        let via = self.client.proxied.as_ref().map(|it| it.forward());
        let request =
            Request { id: self.id, time_left_ms: u32::MAX, via, operation: Some(operation) };
        FirstFrame {
            request: request.into(),
            undated: None,
            dated: Mutex::default(),
            clock: self.clock().clone(),
            body: opening.body.clone(),
            end: opening.end.clone(),
            is_whole: opening.end.is_some() || opening.only_asks,
            expects_body: opening.expects_body,
            read_ahead: self.client.read_ahead,
            is_question: false,
        }
    }

    /// Waits for something that the gateway owes us, for as long as the operation may.
    pub(crate) fn wait<T, E: Into<Fault>>(
        &self,
        what: &'static str,
        future: impl Future<Output = Result<T, E>>,
    ) -> impl Future<Output = Result<T, Fault>> {
        self.wait_behind(what, future, || self.place.moved_at())
    }

    /// The same, for something that is behind other work than its own connection's, which has last `moved_at`.
    pub(crate) async fn wait_behind<T, E: Into<Fault>>(
        &self,
        what: &'static str,
        future: impl Future<Output = Result<T, E>>,
        moved_at: impl Fn() -> Option<tokio::time::Instant>,
    ) -> Result<T, Fault> {
        tokio::select! {
            biased;
            result = self.clock().wait(future, moved_at) => match result {
                Some(result) => result.map_err(Into::into),
                None => Err(timed_out(what).into()),
            },
            Some(fault) = self.reason_to_leave() => Err(fault),
        }
    }

    /// Gives `future` the time within which nothing is late.
    pub(crate) async fn wait_briefly<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        // The clock is read only if there is a wait.
        let brief = async { sleep(self.clock().left().min(LEAST_DELAY / 2)).await };
        tokio::select! {
            biased;
            output = future => Some(output),
            () = brief => None,
        }
    }

    /// Waits for something that may rightly take any time, so that only a deadline cuts it short.
    pub(crate) async fn wait_without_timeout<T, E: Into<Fault>>(
        &self,
        what: &'static str,
        future: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Fault> {
        tokio::select! {
            biased;
            result = future => result.map_err(Into::into),
            Some(()) = OptionFuture::from(self.clock().limits().deadline.map(sleep_until)) => {
                Err(timed_out(what).into())
            }
            Some(fault) = self.reason_to_leave() => Err(fault),
        }
    }

    /// A gateway holds a request that it cannot serve for seconds. So an attempt that has gone back to
    /// one, and has got no further, ends as soon as another can take it, while there is time for that.
    fn reason_to_leave(&self) -> OptionFuture<impl Future<Output = Fault>> {
        let is_stuck = self.has_gone_back && self.retry.is_failing();
        let leave = move |lacking| async move {
            self.client.pool().until_room_beyond(lacking).await;
            if !self.clock().allows(ANSWER_TIME) {
                pending::<()>().await;
            }
            Fault::Lost("it was left for a gateway that may reach more of the cluster".into())
        };
        // Boxed, so that the many streams that never fail do not carry room for it.
        self.lacking.as_deref().filter(|_| is_stuck).map(|it| Box::pin(leave(it))).into()
    }

    pub(crate) fn succeed(&self, exchange: Exchange) {
        self.retry.succeed(&self.client.shared.retry_budget);
        exchange.succeed();
    }

    /// Ends a failed attempt. Returns when it is time for the next, or with the operation's error.
    pub(crate) async fn recover(&mut self, exchange: Exchange, fault: Fault) -> Result<()> {
        let (gateway, is_lost) = (exchange.gateway.clone(), matches!(fault, Fault::Lost(_)));
        self.clock().end_attempt(!fault.has_lost_gateway(), || self.place.moved_at());
        if self.waits_for_write() && exchange.began.elapsed() >= WAIT_IS_PROGRESS {
            self.retry.forget_failures();
        }
        let was_left = exchange.link().is_some_and(|link| link.is_in_trouble());
        let is_transfer = !exchange.is_small && !self.waits_for_write();
        // Another attempt may follow, for which an upload's followers must wait (O-167).
        if matches!(fault, Fault::Lost(_) | Fault::Garbled(_)) {
            exchange.stream.cancel_to_repeat();
        }
        self.end_attempt(exchange, &fault);
        if let (Effect::Write(key), Fault::Answered(error)) = (&mut self.effect, &fault)
            && let Some(generation) = error.generation.filter(|_| key.needs_binding())
        {
            // A call that another's failure has spoken for must not take effect (O-74).
            let since_refusal = error.since_refusal_ms.map(|it| Duration::from_millis(it.into()));
            if since_refusal.is_none_or(|time| key.began_within(time)) {
                *key = key.clone().bound_to(generation);
                return Ok(());
            } else if !std::mem::replace(&mut self.asks_again, true) {
                return Ok(());
            }
        }
        // A put's checkpoint is under its key, and its source may have moved on.
        let may_rekey = self.owns_key && !self.is_put && self.doubt.is_clear();
        if may_rekey && fault.kind() == ErrorKind::KeyExpired {
            (self.effect, self.owns_key) = (Effect::Undated(rand::random()), false);
            return Ok(());
        }
        let lacks = matches!(fault, Fault::Answered(_))
            && matches!(fault.kind(), ErrorKind::Unavailable | ErrorKind::OutcomeUnknown);
        if lacks {
            self.lacking = Some(gateway.clone());
        } else if !self.retry.is_failing() {
            self.lacking = None;
        }
        if let Some(lacking) = self.lacking.as_ref().filter(|_| lacks || is_lost) {
            // Boxed, so that the many streams that never fail do not carry room for it.
            Box::pin(self.clock().wait(self.client.pool().look_beyond(lacking), || None)).await;
        }
        // A lost connection is replaced by the pool, which knows better where to go.
        self.avoid = (!is_lost || was_left).then_some(gateway);
        let waited = self.retry.wait(fault, &self.client.shared.retry_budget).await;
        waited.map_err(|fault| self.give_up(fault))?;
        if is_transfer && (is_lost || lacks) {
            // Boxed, so that the many streams that never fail do not carry room for it.
            let (pool, clock) = (self.client.pool(), self.clock());
            Box::pin(clock.wait(pool.turns.take(clock.left()), || pool.moved_at())).await;
            clock.end_attempt(false, || pool.moved_at());
        }
        Ok(())
    }

    /// Ends a failed attempt, for a caller that has its own reason to make another.
    pub(crate) fn end_attempt(&mut self, mut exchange: Exchange, fault: &Fault) {
        tracing::debug!(request = format_args!("{:016x}", self.id), gateway = %exchange.gateway, ?fault, "an attempt failed");
        self.doubt.add_rivals(exchange.entrant.as_mut().map_or(0, |it| it.end_and_count()));
        let proof = match self.effect {
            Effect::Read | Effect::Report => None,
            _ => NoEffect::of_attempt(fault, self.is_put.then_some(&exchange.stream)),
        };
        exchange.fail(fault, proof.as_ref());
        proof.into_iter().for_each(|proof| self.doubt.clear_attempt(proof));
    }

    /// The error for an operation that makes no more attempts.
    pub(crate) fn give_up(&self, fault: Fault) -> Error {
        self.doubt.verdict(fault, self.key())
    }

    pub(crate) fn key(&self) -> Option<&Key> {
        if let Effect::Write(key) = &self.effect { Some(key) } else { None }
    }
}

fn timed_out(what: &str) -> Error {
    Error::new(ErrorKind::TimedOut, format!("waiting for {what}"))
}

//! One attempt's stream, and the account of it that an observer gets.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Wake, Waker};
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use keelhaul_model::ErrorKind;
use keelhaul_mux::{Block, ClientStream};

use crate::doubt::NoEffect;
use crate::error::Fault;
use crate::first_frame::FirstFrame;
use crate::hedge::Entrant;
use crate::pool::{Delivery, Link, Outstanding, Pool, Presence, Way};
use crate::{Attempt, AttemptOutcome, Key, Observer};

/// An open stream. Dropping it cancels the attempt.
pub(crate) struct Exchange {
    pub(crate) stream: ClientStream,
    pub(crate) gateway: Arc<str>,
    link: Weak<Link>,
    pub(crate) delivery: Arc<Delivery>,
    pub(crate) began: tokio::time::Instant,
    /// There is one if the attempt may have rivals. Dropping it cancels those.
    pub(crate) entrant: Option<Box<Entrant>>,
    /// As far as is known.
    pub(crate) is_small: bool,
    /// This is a write, and all that it needs to take effect has been handed to the connection.
    ended_write: bool,
    /// Set while this counts as a small operation that waits for its answer.
    outstanding: Option<Outstanding>,
    presence: Option<Presence>,
    trace: Option<Box<Trace>>,
}

/// Reports to the observer when it is dropped, so that no way out of an attempt goes unrecorded.
struct Trace {
    observer: Arc<dyn Observer>,
    attempt: Attempt,
}

impl Exchange {
    pub(crate) fn new(
        stream: ClientStream,
        link: &Arc<Link>,
        is_small: bool,
        presence: Option<Presence>,
    ) -> Self {
        let began = tokio::time::Instant::now();
        Self {
            stream,
            gateway: link.gateway.clone(),
            link: Arc::downgrade(link),
            delivery: link.delivery.clone(),
            began,
            entrant: None,
            is_small,
            ended_write: false,
            outstanding: is_small.then(|| link.begin_small(began)),
            presence,
            trace: None,
        }
    }

    /// Another attempt like this one, which sends `frame`, if `link` has a slot for it at once.
    pub(crate) fn rival(&self, link: &Arc<Link>, frame: &FirstFrame) -> Option<Self> {
        let started = Instant::now();
        let stream = link.open(|| frame.again(), self.is_small).now_or_never()?.ok()?;
        tracing::debug!(late = %self.gateway, gateway = %link.gateway, "a rival attempt began");
        let mut rival = Self::new(stream, link, self.is_small, self.presence.clone());
        if let Some(Trace { observer, attempt }) = self.trace.as_deref() {
            rival.trace(observer.clone(), link, attempt.request_id, attempt.key.clone(), started);
        }
        rival.count_sent(&frame.body);
        if self.ended_write {
            rival.mark_ended(started);
        }
        Some(rival)
    }

    pub(crate) fn link(&self) -> Option<Arc<Link>> {
        self.link.upgrade()
    }

    /// Whether it may only be waiting behind this client's own bytes, to which a rival would add.
    pub(crate) fn waits_its_turn(&self, pool: &Pool) -> bool {
        self.link().is_some_and(|link| pool.is_queued(&link, &self.stream.place()))
    }

    /// A download's head has come. How long the rest takes is up to its reader.
    pub(crate) fn begin_body(&mut self, is_small: bool) {
        (self.outstanding, self.entrant, self.is_small) = (None, None, is_small);
        if !is_small {
            self.stream.set_repeatable();
        }
    }

    pub(crate) fn trace(
        &mut self,
        observer: Arc<dyn Observer>,
        link: &Link,
        request_id: u64,
        key: Option<Key>,
        started: Instant,
    ) {
        OpenStream::report(&self.stream, observer.clone());
        let attempt = Attempt {
            request_id,
            connection: link.subchannel,
            gateway: link.gateway.clone(),
            key,
            started,
            last_byte_sent: None,
            end_sent: None,
            ended: started,
            bytes_sent: 0,
            outcome: AttemptOutcome::Failed(ErrorKind::Cancelled),
            version: None,
        };
        self.trace = Some(Box::new(Trace { observer, attempt }));
    }

    pub(crate) fn send(&mut self, blocks: Vec<Block>) -> Result<(), Fault> {
        self.count_sent(&blocks);
        Ok(self.stream.send_all(blocks)?)
    }

    pub(crate) fn count_sent(&mut self, blocks: &[Block]) {
        let bytes = blocks.iter().map(|b| b.len() as u64).sum::<u64>();
        self.delivery.add(Way::Up, bytes);
        self.record(|attempt| attempt.bytes_sent += bytes);
    }

    /// Sends a write's end mark. From here on, the write may take effect.
    pub(crate) fn end(&mut self, trailer: Bytes) {
        self.mark_ended(Instant::now());
        self.stream.end(trailer);
    }

    pub(crate) fn mark_ended(&mut self, at: Instant) {
        self.ended_write = true;
        self.record(|attempt| {
            attempt.last_byte_sent = Some(at);
            attempt.end_sent = Some(at);
            attempt.outcome = AttemptOutcome::Unknown(ErrorKind::Cancelled);
        });
    }

    pub(crate) fn has_ended_write(&self) -> bool {
        self.ended_write
    }

    pub(crate) fn set_version(&mut self, version: Option<u64>) {
        self.record(|attempt| attempt.version = version);
    }

    pub(crate) fn succeed(mut self) {
        self.record(|attempt| attempt.outcome = AttemptOutcome::Success);
    }

    /// Ends the attempt. `proof` is there if it is a write that had no effect.
    pub(crate) fn fail(mut self, fault: &Fault, proof: Option<&NoEffect>) {
        self.stream.cancel();
        // One that the client has cancelled counts for as long as it has taken.
        let is_in_vain = !fault.is_final()
            && !matches!(fault, Fault::Fatal(it) if it.kind() == ErrorKind::Cancelled);
        if let Some(outstanding) = self.outstanding.take().filter(|_| is_in_vain) {
            outstanding.was_in_vain();
        }
        let is_unknown = self.ended_write && proof.is_none();
        let outcome = if is_unknown { AttemptOutcome::Unknown } else { AttemptOutcome::Failed };
        self.record(|attempt| attempt.outcome = outcome(fault.kind()));
    }

    fn record(&mut self, change: impl FnOnce(&mut Attempt)) {
        if let Some(trace) = &mut self.trace {
            change(&mut trace.attempt);
        }
    }
}

impl Drop for Trace {
    fn drop(&mut self) {
        self.attempt.ended = Instant::now();
        self.observer.attempt_ended(&self.attempt);
    }
}

/// Tells an observer for how long a stream is open at its gateway. That can be much shorter than its
/// attempt: the gateway has finished a download once the last bytes are here, read or not.
struct OpenStream(Arc<dyn Observer>);

impl OpenStream {
    /// Nobody may be polling the stream when it ends. So this waits for the end as a waker, which
    /// the stream lets go of at that moment.
    fn report(stream: &ClientStream, observer: Arc<dyn Observer>) {
        observer.stream_opened();
        let waker = Waker::from(Arc::new(Self(observer)));
        let _ = pin!(stream.closed()).poll(&mut Context::from_waker(&waker));
    }
}

impl Wake for OpenStream {
    fn wake(self: Arc<Self>) {}
}

impl Drop for OpenStream {
    fn drop(&mut self) {
        self.0.stream_closed();
    }
}

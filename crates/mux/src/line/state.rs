//! One end of a line, without its socket.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_wire::{Code, Violation};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Answer;
use super::format::{Field, HEADER_BYTES, Header, Incoming, Kind, Outgoing};
use super::room::{Admission, Place, Room};
use crate::budget::{Block, Lease};
use crate::peer_timer::Silence;
use crate::{Config, Error, Loss};

/// A peer that has been quiet for this long is pinged, even if no call waits for it.
const ROUTINE_PING: Duration = Duration::from_secs(5);
/// How often a server that has stopped reading says that it is still there.
const STALLED_PONG: Duration = Duration::from_millis(50);

pub(super) struct State {
    /// Only a server has it.
    room: Option<Arc<Room>>,
    /// A caller's calls, until it has taken their outcomes.
    asked: FxHashMap<u32, Asked>,
    last_tag: u32,
    /// How many calls a server has yet to answer.
    serving: usize,
    header: Field<HEADER_BYTES>,
    incoming: Option<(Incoming, Option<Place>)>,
    /// A server waits for room for the next call, and reads nothing.
    is_stalled: bool,
    outbox: Outbox,
    driver: Option<Waker>,
    ping_after: Duration,
    dead_after: Duration,
    heard_at: Instant,
    /// Since a ping was sent, if nothing has been heard.
    pub(super) silence: Silence,
    /// A call has begun since the last tick.
    was_used: bool,
    is_leaving: bool,
    loss: Option<Loss>,
}

struct Asked {
    pages: Option<Lease>,
    note: Option<Bytes>,
    outcome: Option<Result<Answer, Error>>,
    waker: Option<Waker>,
}

#[derive(Default)]
struct Outbox {
    begun: Option<Queued>,
    /// The short messages and the long ones. A read thus waits behind one write at most.
    queues: [VecDeque<Queued>; 2],
    owes_pong: bool,
}

type Queued = (Outgoing, Option<Place>);

/// What the driver must act on, outside the lock.
pub(super) enum Event {
    Call {
        tag: u32,
        request: Bytes,
        blocks: Vec<Block>,
        place: Place,
    },
    /// Nothing more may be read until the call has been [admitted](State::admit).
    NoRoom(Header),
}

impl Asked {
    fn end(&mut self, outcome: Result<Answer, Error>) {
        (self.pages, _) = (None, self.outcome.get_or_insert(outcome));
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    fn park<T>(&mut self, cx: &Context<'_>) -> Poll<T> {
        if !self.waker.as_ref().is_some_and(|it| it.will_wake(cx.waker())) {
            self.waker = Some(cx.waker().clone());
        }
        Poll::Pending
    }
}

impl State {
    pub(super) fn new(config: &Config, room: Option<Arc<Room>>) -> Self {
        Self {
            room,
            asked: FxHashMap::default(),
            last_tag: 0,
            serving: 0,
            header: Field::default(),
            incoming: None,
            is_stalled: false,
            outbox: Outbox::default(),
            driver: None,
            ping_after: config.ping_after,
            dead_after: config.dead_after,
            heard_at: Instant::now(),
            silence: Silence::default(),
            was_used: false,
            is_leaving: false,
            loss: None,
        }
    }

    pub(super) fn ask(&mut self, request: Bytes, blocks: Vec<Block>, pages: Option<Lease>) -> u32 {
        let tag = loop {
            self.last_tag = self.last_tag.wrapping_add(1);
            if !self.asked.contains_key(&self.last_tag) {
                break self.last_tag;
            }
        };
        let mut asked = Asked { pages, note: None, outcome: None, waker: None };
        match self.refusal() {
            Some(loss) => asked.end(Err(Error::Unsent(loss))),
            None => self.send(Outgoing::new(Kind::Call, tag, Code::OK, request, blocks), None),
        }
        self.asked.insert(tag, asked);
        self.was_used = true;
        tag
    }

    pub(super) fn poll_outcome(
        &mut self,
        tag: u32,
        cx: &Context<'_>,
    ) -> Poll<Result<Answer, Error>> {
        let asked = self.asked.get_mut(&tag).expect("a call is kept for its caller");
        let Some(outcome) = asked.outcome.take() else { return asked.park(cx) };
        self.asked.remove(&tag);
        Poll::Ready(outcome)
    }

    pub(super) fn poll_note(&mut self, tag: u32, cx: &Context<'_>) -> Poll<Option<Bytes>> {
        let asked = self.asked.get_mut(&tag).expect("a call is kept for its caller");
        match asked.note.take() {
            None if asked.outcome.is_none() => asked.park(cx),
            note => Poll::Ready(note),
        }
    }

    pub(super) fn give_up(&mut self, tag: u32) {
        self.asked.remove(&tag);
        let is_it =
            |header: Header| header.tag == tag && matches!(header.kind, Kind::Call | Kind::Answer);
        self.outbox.queues.iter_mut().for_each(|queue| queue.retain(|it| !is_it(it.0.header)));
        self.outbox.begun.iter_mut().filter(|it| is_it(it.0.header)).for_each(|it| it.0.withdraw());
        self.incoming.iter_mut().filter(|it| is_it(it.0.header)).for_each(|it| it.0.discard());
    }

    pub(super) fn answer(&mut self, message: Outgoing, place: Place) {
        self.serving -= 1;
        self.send(message, Some(place));
    }

    pub(super) fn send_note(&mut self, tag: u32, note: Bytes) {
        self.outbox.queues[0]
            .retain(|(it, _)| (it.header.kind, it.header.tag) != (Kind::Note, tag));
        self.send(Outgoing::new(Kind::Note, tag, Code::OK, note, Vec::new()), None);
    }

    pub(super) fn leave(&mut self) {
        self.is_leaving = true;
        self.send(Outgoing::signal(Kind::Leave), None);
    }

    fn send(&mut self, message: Outgoing, place: Option<Place>) {
        if self.loss.is_none() {
            self.outbox.queues[usize::from(message.is_long())].push_back((message, place));
            self.driver.take().into_iter().for_each(Waker::wake);
        }
    }

    pub(super) fn open_calls(&self) -> usize {
        self.asked.len()
    }

    pub(super) fn loss(&self) -> Option<Loss> {
        self.loss.clone()
    }

    /// Why it takes no new call.
    pub(super) fn refusal(&self) -> Option<Loss> {
        self.loss().or_else(|| self.is_leaving.then(went_away))
    }

    pub(super) fn shrink(&mut self) {
        self.asked.shrink_to_fit();
        self.outbox.queues.iter_mut().for_each(VecDeque::shrink_to_fit);
    }

    pub(super) fn lose(&mut self, loss: Loss) {
        let loss = self.loss.get_or_insert(loss).clone();
        for (unsent, _) in mem::take(&mut self.outbox).queues.into_iter().flatten() {
            let asked =
                self.asked.get_mut(&unsent.header.tag).filter(|_| unsent.header.kind == Kind::Call);
            asked.into_iter().for_each(|it| it.end(Err(Error::Unsent(loss.clone()))));
        }
        self.asked.values_mut().for_each(|it| it.end(Err(Error::Lost(loss.clone()))));
        self.incoming = None;
        self.driver.take().into_iter().for_each(Waker::wake);
    }

    pub(super) fn heard(&mut self, now: Instant) {
        self.heard_at = now;
        self.silence.end();
    }

    /// Takes bytes from `input` until it is empty, or there is an event.
    pub(super) fn receive(&mut self, input: &mut &[u8]) -> Result<Option<Event>, Loss> {
        self.loss().map_or(Ok(()), Err)?;
        loop {
            let Some((incoming, _)) = &mut self.incoming else {
                let Some(header) = self.header.fill(input) else { return Ok(None) };
                match self.begin(Header::parse(header)?)? {
                    None => continue,
                    event => return Ok(event),
                }
            };
            if !incoming.fill(input)? {
                return Ok(None);
            }
            if let event @ Some(_) = self.incoming.take().and_then(|whole| self.deliver(whole)) {
                return Ok(event);
            }
        }
    }

    fn begin(&mut self, header: Header) -> Result<Option<Event>, Loss> {
        match (header.kind, &self.room) {
            (Kind::Call, Some(room)) => match room.try_admit(header) {
                Some(admitted) => self.admit(header, admitted),
                None => {
                    self.is_stalled = true;
                    return Ok(Some(Event::NoRoom(header)));
                }
            },
            (Kind::Answer | Kind::Note, None) => {
                let asked = self.asked.get_mut(&header.tag).filter(|_| header.blocks > 0);
                let pages =
                    asked.map(|it| it.pages.take().ok_or(Violation::Overrun)).transpose()?;
                self.incoming = Some((Incoming::new(header, pages), None));
            }
            (Kind::Ping, _) => self.outbox.owes_pong = true,
            (Kind::Pong, _) => {}
            (Kind::Leave, None) => self.is_leaving = true,
            (Kind::Bye, None) => {
                self.asked.values_mut().for_each(|it| it.end(Err(Error::Unsent(went_away()))));
                return Err(went_away());
            }
            _ => return Err(Violation::UnexpectedFrame.into()),
        }
        Ok(None)
    }

    pub(super) fn admit(&mut self, header: Header, (place, pages): Admission) {
        (self.incoming, self.is_stalled) =
            (Some((Incoming::new(header, pages), Some(place))), false);
    }

    fn deliver(&mut self, (message, place): (Incoming, Option<Place>)) -> Option<Event> {
        let Incoming {
            header: Header { tag, code, kind, .. }, bytes, blocks, is_withdrawn, ..
        } = message;
        let bytes = Bytes::from(bytes);
        match place {
            Some(_) if is_withdrawn => {}
            Some(_) if self.is_leaving => {
                self.send(
                    Outgoing::new(Kind::Answer, tag, Code::DRAINING, Bytes::new(), Vec::new()),
                    place,
                );
            }
            Some(place) => {
                self.serving += 1;
                return Some(Event::Call { tag, request: bytes, blocks, place });
            }
            None => {
                let asked = self.asked.get_mut(&tag)?;
                match (kind, code) {
                    (Kind::Note, _) => {
                        asked.note = Some(bytes);
                        asked.waker.take()?.wake();
                    }
                    (_, Code::OK) => asked.end(Ok(Answer { bytes, blocks })),
                    _ => asked.end(Err(Error::Closed { code, payload: bytes })),
                }
            }
        }
        None
    }

    /// Adds about `limit` bytes to `out`, if there are so many to send.
    pub(super) fn transmit(&mut self, out: &mut Vec<u8>, limit: usize) {
        let Outbox { begun, queues, owes_pong } = &mut self.outbox;
        while out.len() < limit {
            let pong = || mem::take(owes_pong).then(|| (Outgoing::signal(Kind::Pong), None));
            let next = begun
                .take()
                .or_else(pong)
                .or_else(|| queues.iter_mut().find_map(VecDeque::pop_front));
            let Some(mut next) = next else { return };
            if !next.0.write(out, limit) {
                *begun = Some(next);
            }
        }
    }

    pub(super) fn has_more_to_send(&self) -> bool {
        let Outbox { begun, queues, owes_pong } = &self.outbox;
        begun.is_some() || *owes_pong || queues.iter().any(|it| !it.is_empty())
    }

    /// Whether a server that is leaving has nothing more to do.
    pub(super) fn is_drained(&self) -> bool {
        self.is_leaving && self.room.is_some() && self.serving == 0 && !self.has_more_to_send()
    }

    /// Has the driver woken when there is something new to send.
    pub(super) fn park(&mut self, cx: &Context<'_>) {
        self.driver.get_or_insert_with(|| cx.waker().clone());
    }

    /// The longest that may pass before the next [`tick`](Self::tick).
    pub(super) fn period(&self) -> Duration {
        if self.is_stalled {
            STALLED_PONG
        } else if self.was_used || self.silence.has_begun() || !self.asked.is_empty() {
            self.ping_after / 2
        } else {
            ROUTINE_PING
        }
    }

    pub(super) fn tick(&mut self, now: Instant) -> Result<(), Loss> {
        // A call that was given up has gone unanswered too.
        let is_awaited = mem::take(&mut self.was_used) || !self.asked.is_empty();
        let patience = if is_awaited { self.ping_after } else { ROUTINE_PING };
        if self.is_stalled {
            // It can hear nothing meanwhile.
            self.heard(now);
            self.outbox.owes_pong = true;
        } else if self.silence.length(now) >= self.dead_after {
            return Err(Loss::Silent);
        } else if !self.silence.has_begun() && now - self.heard_at >= patience {
            self.silence.begin(now);
            // One is enough for a peer that does not read.
            if self.outbox.queues[0].front().is_none_or(|it| it.0.header.kind != Kind::Ping) {
                self.outbox.queues[0].push_front((Outgoing::signal(Kind::Ping), None));
            }
        }
        Ok(())
    }
}

fn went_away() -> Loss {
    Loss::WentAway { code: Code::DRAINING, payload: Bytes::new() }
}

//! One turn of the driver: take in frames, settle credit, and give out frames.

use std::mem;
use std::task::Context;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_wire::{Code, Content, Event, Frame, StreamId, Violation};
use tokio::time::Instant;

use super::admission::poll_line;
use super::entry::{Entry, Interest};
use super::window::Window;
use super::{Role, Shortage, State};
use crate::budget::{Buffer, PAGE_BYTES, Purpose};
use crate::socket::Batch;
use crate::{Error, Loss};

/// How often idle credit is looked for.
const SWEEP_PERIOD: Duration = Duration::from_millis(250);

/// How often a connection with no streams looks at the clock.
const IDLE_TICK: Duration = Duration::from_secs(1);

impl State {
    /// Takes the peer's frames, and adds any new requests to `opened`. It never waits: each block
    /// has a page already, and each request a slot.
    pub(crate) fn receive(
        &mut self,
        frames: impl Iterator<Item = Frame<Buffer>>,
        opened: &mut Vec<(StreamId, Bytes)>,
    ) -> Result<(), Violation> {
        let now = Instant::now();
        self.liveness.heard(now);
        for frame in frames {
            match self.wire.handle(frame)? {
                Some(Event::Opened { id, request, drawn, is_reserved }) => {
                    self.on_open(id, drawn, is_reserved);
                    opened.push((id, request));
                }
                Some(event) => self.on_event(event, now),
                None => {}
            }
        }
        Ok(())
    }

    fn on_open(&mut self, id: StreamId, drawn: u32, is_reserved: bool) {
        let Role::Server { slots, allowance } = &mut self.role else { return };
        slots.occupy(is_reserved);
        let window = (drawn > 0).then(|| {
            let mut window = Window::following(self.account.child().empty_lease(), 0);
            window.add(allowance.draw(drawn));
            window
        });
        self.streams.entry(id).or_insert(Entry::new(window, 2, None)).is_reserved = is_reserved;
    }

    fn on_event(&mut self, event: Event<Buffer>, now: Instant) {
        const ALLOWANCE: StreamId = StreamId::CONNECTION;
        match (event, &mut self.role) {
            (Event::Refused { drawn, .. }, Role::Server { allowance, .. }) => {
                allowance.forfeit(drawn);
            }
            (Event::Wanted { id: ALLOWANCE, blocks, .. }, Role::Server { allowance, .. }) => {
                allowance.missed(blocks);
            }
            (Event::Forfeited { id: ALLOWANCE, blocks }, Role::Server { allowance, .. }) => {
                allowance.forfeit(blocks);
            }
            (Event::SlotsWanted(limit), Role::Server { slots, .. }) => slots.wanted = limit,
            (Event::Slots(added), Role::Client { slots, .. }) => slots.add_permits(added as usize),
            (Event::ReservedSlots(added), Role::Client { reserved_slots, .. }) => {
                reserved_slots.add_permits(added as usize);
            }
            (Event::Pong { kept }, _) => {
                self.liveness.answered(now, self.wire.is_pinging());
                for id in kept {
                    let payload = Bytes::new();
                    self.end_stream(id, Error::Closed { code: Code::CREDIT_KEPT, payload });
                }
            }
            (Event::GoAway { code, payload }, role) => {
                if let Role::Client { slots, on_loss, .. } = role {
                    slots.close();
                    on_loss.notify_waiters();
                }
                self.farewell = Some(Loss::WentAway { code, payload });
            }
            (Event::Closed { id, code, payload }, _) => {
                // T-17: whatever code a client closes with, it has cancelled.
                let code =
                    if self.is_client() || code != Code::OK { code } else { Code::CANCELLED };
                self.end_stream(id, Error::Closed { code, payload });
            }
            (event, _) => _ = self.on_stream_event(event),
        }
    }

    fn on_stream_event(&mut self, event: Event<Buffer>) -> Option<()> {
        let bounds = self.bounds();
        let (streams, wakes) = (&mut self.streams, &mut self.wakes);
        match event {
            Event::Block { id, checksum, block } => {
                let entry = streams.get_mut(&id)?;
                entry.window.as_mut()?.receive(block, checksum);
                entry.wake(Interest::Read, wakes);
            }
            Event::Head { id, head } => {
                let entry = streams.get_mut(&id)?;
                entry.head = Some(Box::new(head));
                entry.wake(Interest::Read, wakes);
            }
            Event::Ended { id, trailer } => {
                let entry = streams.get_mut(&id)?;
                entry.trailer = Some(Box::new(trailer));
                entry.window.as_mut().map(Window::close);
                entry.wake(Interest::Read, wakes);
            }
            Event::Note { id, note } => {
                let entry = streams.get_mut(&id)?;
                entry.note = Some(Box::new(note));
                entry.wake(Interest::Note, wakes);
            }
            Event::CreditChanged { id } => streams.get_mut(&id)?.wake(Interest::Write, wakes),
            Event::Wanted { id, blocks, answered } => {
                (streams.get_mut(&id)?.window)
                    .get_or_insert_with(|| Window::following(self.account.child().empty_lease(), 0))
                    .sender_waits(blocks, answered, bounds);
                self.renew(id);
            }
            Event::Forfeited { id, blocks } => {
                streams.get_mut(&id)?.window.as_mut()?.forfeit(blocks);
                self.renew(id);
            }
            _ => {}
        }
        Some(())
    }

    /// Does what the passing of time calls for. Fails if the peer is dead.
    pub(crate) fn tick(&mut self, now: Instant) -> Result<(), Loss> {
        self.wire.tick();
        if self.liveness.is_dead(now, &self.config) {
            return Err(Loss::Silent);
        }
        if self.liveness.should_ping(now, self.wire.open_streams() > 0, &self.config) {
            self.ping(now);
        }
        if now - self.swept_at >= SWEEP_PERIOD {
            self.swept_at = now;
            self.sweep(now);
        }
        Ok(())
    }

    /// How soon the next tick should come.
    pub(crate) fn tick_period(&self) -> Duration {
        match self.wire.open_streams() {
            0 => IDLE_TICK,
            _ => SWEEP_PERIOD.min(self.config.ping_after / 2),
        }
    }

    /// Takes back credit that is lying idle.
    fn sweep(&mut self, now: Instant) {
        let budget = self.account.budget();
        let refused = mem::replace(&mut self.refusals, budget.refusals()) != self.refusals;
        let shortage = match (budget.has_waiters(), refused) {
            (true, _) => Shortage::Reserve,
            (false, true) => Shortage::Surplus,
            (false, false) => Shortage::None,
        };
        let was_pinging = self.wire.is_pinging();
        for (&id, entry) in &mut self.streams {
            if entry
                .window
                .as_mut()
                .is_some_and(|window| window.sweep(shortage.idle_sweeps_allowed()))
            {
                self.wire.reclaim(id);
            }
        }
        if let Role::Server { slots, allowance } = &mut self.role {
            slots.sweep();
            allowance.sweep(&mut self.wire, shortage);
        }
        if self.wire.is_pinging() && !was_pinging {
            self.liveness.pinged(now);
        }
    }

    /// Renews credit and slots, and fills `batch`, if there is one, with what is due.
    pub(crate) fn transmit(&mut self, mut batch: Option<&mut Batch>, cx: &mut Context<'_>) {
        self.driver = None;
        for id in self.wake_list.collect(cx.waker()) {
            self.renew(id);
        }
        self.feed_starving(cx);
        // Answers first, so that the slots which they free can leave in the same write.
        let mut is_writing = false;
        if let Some(batch) = &mut batch {
            self.fill(batch);
            is_writing = !batch.is_empty();
        }
        match &mut self.role {
            Role::Client { callers, .. } => self.wire.want_slots(*callers),
            Role::Server { slots, allowance } if !self.wire.is_going_away() => {
                slots.settle(&mut self.wire, is_writing, cx);
                allowance.settle(&mut self.wire, is_writing);
            }
            Role::Server { .. } => {}
        }
        if let Some(batch) = &mut batch {
            let streams_before = self.streams.len();
            self.fill(batch);
            if self.streams.len() < streams_before {
                // Their slots came free too late for this turn.
                self.wakes.push(cx.waker().clone());
            }
        }
        self.driver = Some(cx.waker().clone());
    }

    /// Whether there is nothing more to do with the connection. A server waits for its client
    /// to hang up, since closing first could make TCP throw away answers (T-57).
    pub(crate) fn is_done(&self) -> bool {
        if matches!(self.farewell, Some(Loss::WentAway { code, .. }) if code != Code::OK) {
            return true; // T-55: only a planned shutdown lets streams go on.
        }
        let Role::Client { is_leaving, .. } = self.role else { return false };
        (is_leaving || self.wire.is_going_away()) && self.wire.open_streams() == 0
    }

    /// Tells the peer why the connection is being ended.
    pub(crate) fn last_word(&mut self, code: Code) -> Option<Frame<crate::Block>> {
        self.wire.go_away(code, Bytes::new());
        self.wire.poll_frame()
    }

    /// Hands pages from the reserve to the streams that cannot move without one.
    fn feed_starving(&mut self, cx: &mut Context<'_>) {
        while let Some(&id) = self.starving.front() {
            if let Some(entry) = self.streams.get_mut(&id) {
                if let Some(window) = entry.window.as_mut().filter(|window| window.is_starving()) {
                    let payer = (self.account.budget(), &self.account.tenant());
                    let charge = window.account().try_first_page().or_else(|| {
                        poll_line(&mut self.ticket, payer, Purpose::Progress, PAGE_BYTES, cx)
                    });
                    match charge {
                        Some(charge) => {
                            self.wire.grant(id, window.add(window.account().adopt(charge)))
                        }
                        None => return self.starving.retain(|id| self.streams.contains_key(id)),
                    }
                }
                entry.is_starving = false;
                self.renew(id);
            }
            self.starving.pop_front();
        }
        self.ticket = None;
    }

    fn fill(&mut self, batch: &mut Batch) {
        while !batch.is_full()
            && let Some(frame) = self.wire.poll_frame()
        {
            let id = frame.stream;
            match frame.content {
                Content::Data { .. } => {
                    if let Some(entry) = self.streams.get_mut(&id)
                        && entry.is_awaited(Interest::Write)
                        && self.wire.queued(id) <= entry.low_water
                    {
                        entry.wake(Interest::Write, &mut self.wakes);
                    }
                }
                Content::End(_) => _ = self.streams.get_mut(&id).map(|entry| entry.end_sent = true),
                Content::Close { .. } => self.retire(id),
                _ => {}
            }
            batch.push(frame);
        }
    }
}

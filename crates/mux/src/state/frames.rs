//! What the driver does with the state: take in frames, mark time, renew credit and give out frames.

use std::task::Context;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_wire::policy::{Shortage, TICK};
use keelhaul_wire::{BLOCK_SIZE, Code, Content, Event, Frame, Side, StreamId, Violation};
use tokio::time::Instant;

use super::end::End;
use super::entry::Entry;
use super::flow::Flow;
use super::receiver::Receiver;
use super::{State, StreamState};
use crate::budget::{Block, Buffer};
use crate::socket::Batch;
use crate::{Error, Loss, task};

/// A request that has come from the client.
#[derive(Debug)]
pub(crate) enum Arrival {
    Opened(StreamId, Bytes),
    /// It crossed a GOAWAY, and has had its answer (T-56).
    Refused(Bytes),
}

impl State {
    /// Takes the peer's frames, and adds any new requests to `opened`. It never waits: each block
    /// has a page already, and each request a slot.
    pub(crate) fn receive(
        &mut self,
        frames: impl Iterator<Item = Frame<Buffer>>,
        opened: &mut Vec<Arrival>,
    ) -> Result<(), Violation> {
        let now = Instant::now();
        self.liveness.heard(now);
        for frame in frames {
            let id = frame.stream;
            match &frame.content {
                Content::Data { block, .. } => {
                    self.flow.on_received(block.len(), now);
                    // A request that has only just come has yet to be judged.
                    if !matches!(opened.last(), Some(Arrival::Opened(new, _)) if *new == id) {
                        self.note_block(id, block.len());
                    }
                    if self.liveness.should_acknowledge(now) {
                        self.ping(now);
                    }
                }
                &Content::Times { sent, transit, wait } => {
                    self.times.on_frame(sent, transit);
                    self.flow.on_turn_wait(Duration::from_micros(wait.into()), now);
                }
                &Content::Pong(number) => self.pace.iter_mut().for_each(|it| it.on_pong(number)),
                _ => {}
            }
            match self.wire.handle(frame)? {
                Some(Event::Opened { request, drawn, is_reserved, .. }) => {
                    self.on_open(id, drawn, is_reserved);
                    opened.push(Arrival::Opened(id, request));
                }
                Some(Event::Refused { request, drawn, .. }) => {
                    if let End::Server(server) = &mut self.wire {
                        drop(server.take_from_allowance(drawn));
                    }
                    opened.push(Arrival::Refused(request));
                }
                Some(event) => self.on_event(id, event, now),
                None => {}
            }
        }
        Ok(())
    }

    fn note_block(&self, id: StreamId, length: usize) {
        if length == BLOCK_SIZE && self.streams.get(&id).is_none_or(|it| !it.is_small) {
            task::note_bulk();
        }
    }

    /// Part of a frame has come. On a slow link, a block takes longer than a peer may be silent.
    pub(crate) fn receive_part(&mut self) {
        let now = Instant::now();
        self.liveness.heard(now);
        if self.liveness.should_acknowledge(now) {
            self.ping(now);
        }
    }

    fn on_open(&mut self, id: StreamId, drawn: u32, is_reserved: bool) {
        let End::Server(server) = &mut self.wire else { return };
        server.slots.occupy(is_reserved);
        let receiver = (drawn > 0).then(|| {
            let mut receiver = Receiver::on_demand(&self.supply.account);
            server.allowance.on_draw(drawn);
            receiver.add(server.take_from_allowance(drawn));
            receiver
        });
        let mut entry = Entry::new(receiver, is_reserved, 2, None);
        entry.served_at = self.flow.received;
        let earlier = self.streams.insert(id, entry);
        assert!(earlier.is_none(), "the ledger admits each stream once");
    }

    /// `id` is the stream of the frame that caused `event`.
    fn on_event(&mut self, id: StreamId, event: Event<Buffer>, now: Instant) {
        const ALLOWANCE: StreamId = StreamId::CONNECTION;
        match (event, &mut self.wire) {
            (Event::Forfeited { id: ALLOWANCE, blocks }, End::Server(server)) => {
                drop(server.take_from_allowance(blocks));
            }
            (Event::Wanted { id: ALLOWANCE, blocks, .. }, End::Server(server)) => {
                server.allowance.on_miss(blocks);
            }
            (Event::SlotsWanted(newest), End::Server(server)) => server.slots.on_wanted(newest),
            (Event::Slots(added), End::Client(client)) => {
                client.signals.slots.add_permits(added as usize);
            }
            (Event::SlotsReclaimed, End::Client(client)) => {
                let spare = client.signals.slots.forget_permits(usize::MAX);
                client.wire.return_slots(spare as u32);
            }
            (Event::ReservedSlots(added), End::Client(client)) => {
                client.signals.reserved_slots.add_permits(added as usize);
            }
            (Event::Pong { kept }, wire) => {
                self.liveness.answered(now, wire.is_pinging());
                self.supply.round_trip = self.liveness.round_trip.unwrap_or_default();
                for id in kept {
                    let payload = Bytes::new();
                    self.end_stream(id, Error::Closed { code: Code::CREDIT_KEPT, payload });
                }
            }
            (Event::GoAway { code, payload }, end) => {
                if let End::Client(client) = end {
                    client.signals.close();
                }
                self.peer_goaway = Some(Loss::WentAway { code, payload });
            }
            (Event::Closed { code, payload, .. }, wire) => {
                // T-17: whatever code a client closes with, it has cancelled.
                let is_cancel = wire.side() == Side::Server && code == Code::OK;
                let code = if is_cancel { Code::CANCELLED } else { code };
                self.end_stream(id, Error::Closed { code, payload });
            }
            (event, _) => _ = self.stream(id).map(|mut stream| stream.on_event(event)),
        }
    }

    /// Does what the passing of time calls for. Fails if the peer is dead.
    pub(crate) fn on_timer(&mut self, now: Instant) -> Result<(), Loss> {
        if self.liveness.is_dead(now) {
            return Err(Loss::Silent);
        }
        if self.liveness.should_ping(now, self.is_watched()) {
            self.ping(now);
        }
        if now - self.ticked_at >= TICK {
            self.ticked_at = now;
            self.tick(now);
        }
        Ok(())
    }

    /// How soon [`on_timer`](Self::on_timer) should be called again.
    pub(crate) fn timer_period(&self) -> Duration {
        // Otherwise only the allowance and the routine ping depend on it, and most connections are idle.
        if self.is_watched() { TICK.min(self.liveness.ping_after / 2) } else { 4 * TICK }
    }

    /// Has the next ping sent as soon as it would be if streams were open.
    pub(crate) fn probe(&mut self) {
        self.liveness.is_probed = true;
        self.wakers.wake_driver();
    }

    pub(crate) fn ping_at_once(&mut self) {
        if !self.wire.is_pinging() {
            self.ping(Instant::now());
            self.wakers.wake_driver();
        }
    }

    /// Whether the peer gets more than the routine pings.
    fn is_watched(&self) -> bool {
        self.wire.open_streams() > 0 || self.liveness.is_probed
    }

    /// Steps the credit policy's clock, and takes back the credit that it finds idle.
    pub(super) fn tick(&mut self, now: Instant) {
        let (shortage, was_pinging) = (self.supply.shortage(), self.wire.is_pinging());
        self.wire.tick();
        // A client may keep its credit on purpose. A server does not, and has to fetch its blocks again.
        let is_patient = match self.wire.side() {
            Side::Client => shortage != Shortage::Reserve,
            Side::Server => shortage == Shortage::None,
        };
        let (streams, slack) = (self.streams.len(), self.liveness.slack());
        for (&id, entry) in &mut self.streams {
            let moved_at = self
                .flow
                .received_at
                .filter(|_| self.flow.is_within_turn(entry.served_at, streams));
            if is_patient && moved_at.is_some_and(|at| Flow::is_recent(at, slack, now))
                || self.wire.kept_waiting(id) > 0
            {
                entry.receiver.iter_mut().for_each(|it| it.window.on_queued());
            }
            let pages = entry.receiver.as_ref().map_or(0, |it| it.occupancy().credit);
            debug_assert_eq!(self.wire.promised(id), pages.into(), "credit is memory (T-24)");
            if let Some(receiver) = &mut entry.receiver
                && receiver.tick(shortage)
            {
                receiver.forfeit(self.wire.drop_withheld(id));
                self.wire.reclaim(id);
            }
        }
        if let End::Server(server) = &mut self.wire {
            server.tick(shortage);
        }
        self.tick_intake();
        self.tick_backlog(shortage);
        if self.wire.is_pinging() && !was_pinging {
            self.liveness.pinged(now);
        }
    }

    /// Renews credit and slots, and fills `batch`, if there is one, with what is due.
    pub(crate) fn transmit(&mut self, mut batch: Option<&mut Batch>, cx: &mut Context<'_>) {
        self.wakers.driver = None;
        for id in self.supply.freed(cx.waker()) {
            self.stream(id).as_mut().map(StreamState::renew);
        }
        self.supply_starving(cx);
        self.give_leave(batch.is_some(), cx);
        // Answers first, so that the slots which they free can leave in the same write.
        let mut is_writing = false;
        if let Some(batch) = &mut batch {
            self.fill(batch);
            is_writing = !batch.is_empty();
        }
        match &mut self.wire {
            End::Client(client) => client.wire.want_slots(client.callers),
            End::Server(server) => server.renew(is_writing, cx),
        }
        if let Some(batch) = &mut batch {
            let streams_before = self.streams.len();
            self.fill(batch);
            self.finish_paced(batch, cx);
            self.note_queue();
            if self.streams.len() < streams_before {
                // Their slots came free too late for this batch.
                self.wakers.due.push(cx.waker().clone());
            }
            self.offer_turn(!batch.is_empty(), cx);
        }
        self.wakers.driver = Some(cx.waker().clone());
    }

    /// Whether there is nothing more to do with the connection. A server waits for its client
    /// to hang up, since closing first could make TCP throw away answers (T-57).
    pub(crate) fn is_done(&self) -> bool {
        if matches!(self.peer_goaway, Some(Loss::WentAway { code, .. }) if code != Code::OK) {
            return true; // T-55: only a planned shutdown lets streams go on.
        }
        let End::Client(client) = &self.wire else { return false };
        (client.is_leaving || self.wire.is_going_away()) && self.wire.open_streams() == 0
    }

    /// The GOAWAY that tells the peer why the connection is being ended.
    pub(crate) fn last_frame(&mut self, code: Code) -> Option<Frame<Block>> {
        self.wire.go_away(code, Bytes::new());
        self.wire.poll_frame()
    }

    /// Hands pages from the reserve to the streams that cannot move without one, in order.
    fn supply_starving(&mut self, cx: &mut Context<'_>) {
        while let Some(&id) = self.supply.starving.front() {
            if self.stream(id).is_some_and(|mut stream| stream.poll_reserve(cx).is_pending()) {
                return self.supply.starving.retain(|id| self.streams.contains_key(id));
            }
            self.supply.starving.pop_front();
        }
        self.supply.queue_entry = None;
    }

    fn fill(&mut self, batch: &mut Batch) {
        self.fill_while(batch, |_, batch| !batch.is_full());
    }

    pub(super) fn fill_while(
        &mut self,
        batch: &mut Batch,
        goes_on: impl Fn(&Self, &Batch) -> bool,
    ) {
        let mut bytes = 0;
        while goes_on(self, batch)
            && let Some(frame) = self.wire.poll_frame()
        {
            let id = frame.stream;
            self.liveness.has_spoken |= !matches!(frame.content, Content::Ping(_));
            match &frame.content {
                Content::Data { block, .. } => {
                    bytes += block.len();
                    self.note_block(id, block.len());
                    _ = self.stream(id).as_mut().map(StreamState::on_block_sent)
                }
                Content::End(_) => _ = self.streams.get_mut(&id).map(|entry| entry.end_sent = true),
                Content::Close { .. } => self.retire(id),
                &Content::Ping(number) => self.pace.iter_mut().for_each(|it| it.on_ping(number)),
                _ => {}
            }
            if batch.is_empty()
                && let Some(times) =
                    self.times.frame(self.pace.as_ref().map_or(0, |it| it.turn_wait()))
            {
                batch.push(Frame::connection(times));
            }
            batch.push(frame);
        }
        if bytes > 0 {
            self.flow.on_sent(bytes, Instant::now());
        }
    }
}

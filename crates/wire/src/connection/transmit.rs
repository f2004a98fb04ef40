//! Which frame leaves next.
//!
//! Frames are built only when the socket has room for them, so that what became urgent a moment
//! ago does not find the way blocked by what was decided earlier (T-40).

use bytes::Bytes;

use super::{Connection, Side};
use crate::stream::Last;
use crate::{Content, Frame, StreamId};

impl<B> Connection<B> {
    /// The next frame to write. Call it only when that frame can be written.
    pub fn poll_frame(&mut self) -> Option<Frame<B>> {
        // Streams come before pings: a FORFEIT must be ahead of the PONG that is judged by it.
        (self.poll_goaway())
            .or_else(|| self.poll_stream_control())
            .or_else(|| self.poll_slots().map(Frame::connection))
            .or_else(|| self.poll_cut_off().map(Frame::connection))
            .or_else(|| self.poll_pings().map(Frame::connection))
            .or_else(|| self.poll_block())
            .or_else(|| self.poll_settlement().map(Frame::connection))
    }

    fn poll_goaway(&mut self) -> Option<Frame<B>> {
        let (code, payload) = self.goaway.take()?;
        let last = self.last_stream.filter(|_| self.side == Side::Server).unwrap_or_default();
        Some(Frame::connection(Content::GoAway { last, code, payload }))
    }

    /// A stream stays at the front until it has nothing more to say, which keeps OPENs in order.
    fn poll_stream_control(&mut self) -> Option<Frame<B>> {
        while let Some(&id) = self.control.front() {
            if let Some(stream) = self.streams.get_mut(&id) {
                if let Some(request) = stream.request.take() {
                    return self.open_frame(id, request);
                }
                if let Some(content) = stream.poll_control(&mut self.balance, self.pings.sent + 1) {
                    match content {
                        Content::Close { .. } => drop(self.remove(id)),
                        Content::Reclaim => _ = self.reclaiming.insert(id),
                        // The allowance is short for one request, which has gone ahead without it.
                        Content::Want { .. } if id == StreamId::CONNECTION => stream.expected = 0,
                        _ => {}
                    }
                    return Some(Frame { stream: id, content });
                }
                stream.in_control_queue = false;
            }
            self.control.pop_front();
        }
        None
    }

    fn open_frame(&mut self, id: StreamId, request: Bytes) -> Option<Frame<B>> {
        self.slots.on_wire = id.0;
        self.note_progress();

        // T-31: only a whole body draws, so that no application can sit on the allowance.
        let stream = self.streams.get_mut(&id)?;
        let is_reserved = stream.is_reserved;
        let whole = matches!(stream.last, Some(Last::End(_)));
        let blocks = u16::try_from(stream.blocks.len()).ok().filter(|_| whole).unwrap_or(0);
        let inflow = stream.inflow.as_mut();
        let credit = inflow.map_or(0, |flow| self.balance.announce(flow, u16::MAX.into())) as u16;
        let drawn = self.draw(blocks);
        self.change(id, |stream| {
            stream.outflow.as_mut().map(|flow| flow.window.granted += u64::from(drawn))
        });
        Some(Frame { stream: id, content: Content::Open { drawn, credit, request, is_reserved } })
    }

    /// Takes `blocks` from the opening allowance, or none and asks for a larger one.
    fn draw(&mut self, blocks: u16) -> u16 {
        if blocks == 0 {
            return 0;
        }
        let drawn = self.change(StreamId::CONNECTION, |allowance| match &mut allowance.outflow {
            Some(flow) if flow.window.available() >= blocks.into() => {
                flow.window.spent += u64::from(blocks);
                blocks
            }
            _ => {
                allowance.expected = blocks.into();
                0
            }
        });
        drawn.unwrap_or(0)
    }

    fn poll_slots(&mut self) -> Option<Content<B>> {
        if self.reserved.target > self.reserved.limit {
            self.reserved.limit = self.reserved.target;
            return Some(Content::ReservedSlots(self.reserved.limit));
        }
        let slots = &mut self.slots;
        if let Some(count) = slots.return_due.take() {
            slots.asked = 0;
            return Some(Content::ReturnSlots(count));
        }
        if slots.target <= slots.limit.max(slots.asked) {
            return std::mem::take(&mut slots.is_reclaim_due).then_some(Content::ReclaimSlots);
        }
        Some(match self.side {
            Side::Server => {
                slots.limit = slots.target;
                Content::Slots(StreamId(slots.limit))
            }
            Side::Client => {
                slots.asked = slots.target;
                Content::WantSlots(StreamId(slots.asked))
            }
        })
    }

    fn poll_cut_off(&mut self) -> Option<Content<B>> {
        let now = self.cut_off.now;
        (std::mem::replace(&mut self.cut_off.on_wire, now) != now).then_some(Content::CutOff(now))
    }

    fn poll_pings(&mut self) -> Option<Content<B>> {
        if self.pings.to_answer.is_some() {
            return self
                .poll_settlement()
                .or_else(|| self.pings.to_answer.take().map(Content::Pong));
        }
        std::mem::take(&mut self.pings.due).then(|| {
            self.pings.sent += 1;
            Content::Ping(self.pings.sent)
        })
    }

    fn poll_block(&mut self) -> Option<Frame<B>> {
        loop {
            let (id, is_bulk) =
                self.scheduler.next(self.hold.as_ref().is_none_or(|it| it.may_send()))?;
            let Some(stream) = self.streams.get_mut(&id) else { continue };
            stream.is_scheduled = false;
            // Its credit or its blocks may have been taken back while it waited.
            let Some(flow) = stream.outflow.as_mut().filter(|flow| flow.window.available() > 0)
            else {
                continue;
            };
            let Some((checksum, block)) = stream.blocks.pop_front() else { continue };
            self.balance.spend(flow);
            if let Some(hold) = &mut self.hold {
                hold.sent += u32::from(is_bulk);
            }

            if stream.can_send() {
                stream.is_scheduled = true;
                self.scheduler.rejoin(id, stream.sent(), stream.is_bulk);
            } else {
                self.change(id, |_| ());
            }
            self.note_progress();
            return Some(Frame { stream: id, content: Content::Data { checksum, block } });
        }
    }

    /// Gives back the credit of ended streams. Nothing waits for it, so one frame at the end of a
    /// write settles them all (T-27).
    fn poll_settlement(&mut self) -> Option<Content<B>> {
        if self.balance.unreported == 0 {
            return None;
        }
        self.streams.get_mut(&StreamId::CONNECTION)?.forfeit_frame(&mut self.balance)
    }
}

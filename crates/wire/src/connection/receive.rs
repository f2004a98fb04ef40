//! What the peer's frames may do.

use bytes::Bytes;

use super::{Connection, CutOff, Side};
use crate::credit::{Outflow, Reclaim};
use crate::stream::{ReceiveState, Stream};
use crate::{Code, Content, Frame, StreamId, Violation};

/// What a frame from the peer means to the application. `R` is a received block.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Event<R> {
    /// A new stream, to which `drawn` blocks of the opening allowance now belong.
    Opened { id: StreamId, request: Bytes, drawn: u32, is_reserved: bool },
    /// A new stream that came after GOAWAY, and has been refused. It has used a slot, and `drawn`
    /// blocks of the opening allowance.
    Refused { id: StreamId, request: Bytes, drawn: u32 },
    /// The server's head.
    Head { id: StreamId, head: Bytes },
    /// A block, which has used one of the stream's credits.
    Block { id: StreamId, checksum: u32, block: R },
    /// The client's end mark. The memory behind the stream's credit is free.
    Ended { id: StreamId, trailer: Bytes },
    /// A note, which replaces any before it.
    Note { id: StreamId, note: Bytes },
    /// The peer has ended the stream. The memory behind its credit is free.
    Closed { id: StreamId, code: Code, payload: Bytes },
    /// The stream may send more than before, or less.
    CreditChanged { id: StreamId },
    /// The peer could send `blocks` more than its credit allows. If `answered`, a grant that it
    /// had not seen is already on its way.
    Wanted { id: StreamId, blocks: u32, answered: bool },
    /// The peer has given back credit, and the memory behind it is free.
    Forfeited { id: StreamId, blocks: u32 },
    /// This many more streams may be opened.
    Slots(u32),
    /// This many more may be opened in reserved slots.
    ReservedSlots(u32),
    /// The client would like to be able to open streams up to this one.
    SlotsWanted(StreamId),
    /// The server would like its spare slots back.
    SlotsReclaimed,
    /// The peer has answered a ping. It had ignored take-backs on the streams in `kept`, which
    /// have been closed with [`Code::CREDIT_KEPT`].
    Pong { kept: Vec<StreamId> },
    /// The peer is leaving.
    GoAway { code: Code, payload: Bytes },
}

type Handled<R> = Result<Option<Event<R>>, Violation>;

impl<B> Connection<B> {
    /// Takes one frame from the peer. After a violation, the connection must be closed.
    pub fn handle<R>(&mut self, frame: Frame<R>) -> Handled<R> {
        let Frame { stream: id, content } = frame;
        self.admit(id, &content)?;
        match content {
            Content::Open { drawn, credit, request, is_reserved } => {
                self.take_slot(id, is_reserved)?;
                self.on_open(id, drawn, credit, request, is_reserved)
            }
            Content::Head(head) => self.on_head(id, head),
            Content::Data { checksum, block } => self.on_block(id, checksum, block),
            Content::End(trailer) => self.on_end(id, trailer),
            Content::Note(note) => Ok(self.is_wanted(id).then_some(Event::Note { id, note })),
            Content::Close { code, payload } => Ok(self.on_close(id, code, payload)),
            Content::WindowUpdate { granted, connection_granted } => {
                let flow = self.streams.get_mut(&id).and_then(|stream| stream.outflow.as_mut());
                self.balance.accept_grant(flow, granted, connection_granted)?;
                Ok(self.change(id, |_| Event::CreditChanged { id }))
            }
            Content::Want { granted, blocks } => Ok(self.on_want(id, granted, blocks)),
            Content::Reclaim => Ok(self.change(id, |stream| {
                stream.outflow.as_mut().map(Outflow::forfeit);
                Event::CreditChanged { id }
            })),
            Content::Forfeit { forfeited, connection_forfeited } => {
                let flow = self.streams.get_mut(&id).and_then(|stream| stream.inflow.as_mut());
                let blocks = self.balance.accept_forfeit(flow, forfeited, connection_forfeited)?;
                Ok((blocks > 0).then_some(Event::Forfeited { id, blocks: blocks as u32 }))
            }
            Content::Slots(limit) => {
                let added = limit.0.checked_sub(self.slots.limit).ok_or(Violation::BadCounter)?;
                self.slots.limit = limit.0;
                Ok(Some(Event::Slots(added)))
            }
            Content::ReservedSlots(limit) => {
                let added = limit.checked_sub(self.reserved.limit).ok_or(Violation::BadCounter)?;
                self.reserved.limit = limit;
                Ok(Some(Event::ReservedSlots(added)))
            }
            Content::WantSlots(limit) => Ok(Some(Event::SlotsWanted(limit))),
            Content::Ping(number) => {
                self.pings.to_answer = Some(number);
                Ok(None)
            }
            Content::Pong(number) => self.on_pong(number),
            Content::GoAway { last, code, payload } => {
                match self.side {
                    Side::Client => self.last_stream = Some(last),
                    Side::Server => _ = self.last_stream.get_or_insert(StreamId(self.slots.opened)),
                }
                Ok(Some(Event::GoAway { code, payload }))
            }
            Content::Hello(_) | Content::Welcome(_) => Err(Violation::UnexpectedFrame),
            Content::CutOff(is_cut_off) => {
                if self.side == Side::Client {
                    self.cut_off = CutOff { now: is_cut_off, on_wire: is_cut_off };
                }
                Ok(None)
            }
            Content::ReclaimSlots => {
                Ok((self.side == Side::Client).then_some(Event::SlotsReclaimed))
            }
            Content::ReturnSlots(count) => {
                if count > self.slots.limit - self.used_slots() {
                    return Err(Violation::BadCounter);
                }
                self.slots.returned += count;
                Ok(Some(Event::SlotsWanted(StreamId::CONNECTION)))
            }
            Content::Times { .. } | Content::Ignored => Ok(None),
        }
    }

    /// The checks that need nothing but the frame's type and stream.
    fn admit<R>(&mut self, id: StreamId, content: &Content<R>) -> Result<(), Violation> {
        // T-9.
        let allowance = id == StreamId::CONNECTION;
        let sender = match content {
            Content::Open { .. }
            | Content::End(_)
            | Content::WantSlots(_)
            | Content::ReturnSlots(_) => Some(Side::Client),
            Content::Head(_) | Content::Slots(_) | Content::ReservedSlots(_) => Some(Side::Server),
            Content::Want { .. } if allowance => Some(Side::Client),
            Content::WindowUpdate { .. } | Content::Reclaim if allowance => Some(Side::Server),
            _ => None,
        };
        if sender == Some(self.side) {
            return Err(Violation::UnexpectedFrame);
        }
        // T-13. Frames for streams that have ended are fine: they crossed the CLOSE.
        if id.0 > self.slots.on_wire && !matches!(content, Content::Open { .. } | Content::Ignored)
        {
            return Err(Violation::BadStream);
        }
        // T-62. Blocks and streams have been paid for with credit; everything else is rationed.
        match content {
            Content::Open { .. } | Content::Data { .. } => self.note_progress(),
            _ => {
                self.frame_allowance =
                    self.frame_allowance.checked_sub(1).ok_or(Violation::Flood)?
            }
        }
        Ok(())
    }

    /// T-12, T-19.
    fn take_slot(&mut self, id: StreamId, is_reserved: bool) -> Result<(), Violation> {
        let has_slot = match is_reserved {
            true => self.reserved.used < self.reserved.limit,
            false => self.used_slots() < self.slots.limit,
        };
        if id.0.checked_sub(1) != Some(self.slots.opened) || !has_slot {
            return Err(Violation::NoSlot);
        }
        (self.slots.opened, self.slots.on_wire) = (id.0, id.0);
        self.reserved.used += u32::from(is_reserved);
        Ok(())
    }

    fn on_open<R>(
        &mut self,
        id: StreamId,
        drawn: u16,
        credit: u16,
        request: Bytes,
        is_reserved: bool,
    ) -> Handled<R> {
        // T-30: the credit moves from the allowance to the stream, and stays in the connection.
        let allowance = self.streams.get_mut(&StreamId::CONNECTION);
        match allowance.and_then(|stream| stream.inflow.as_mut()) {
            Some(flow) if flow.window.available() >= drawn.into() => {
                flow.window.spent += u64::from(drawn);
            }
            _ => return Err(Violation::Overrun),
        }
        let mut stream = Box::new(Stream::new());
        let inflow = stream.inflow.get_or_insert_default();
        (inflow.window.granted, inflow.is_bulk) = (drawn.into(), self.hold.is_some() && drawn == 0);
        stream.outflow.get_or_insert_default().window.granted = credit.into();
        self.balance.outgoing.granted += u64::from(credit);
        self.streams.insert(id, stream);

        if self.is_going_away() {
            self.close(id, Code::DRAINING, Bytes::new());
            return Ok(Some(Event::Refused { id, request, drawn: drawn.into() }));
        }
        Ok(Some(Event::Opened { id, request, drawn: drawn.into(), is_reserved }))
    }

    fn on_head<R>(&mut self, id: StreamId, head: Bytes) -> Handled<R> {
        // T-15.
        if self.advance(id, ReceiveState::Body)? == Some(ReceiveState::Body) {
            return Err(Violation::UnexpectedFrame);
        }
        Ok(self.is_wanted(id).then_some(Event::Head { id, head }))
    }

    fn on_block<R>(&mut self, id: StreamId, checksum: u32, block: R) -> Handled<R> {
        self.advance(id, ReceiveState::Body)?;
        let flow = self.streams.get_mut(&id).and_then(|stream| stream.inflow.as_mut());
        let wanted = flow.is_some();
        if let Some(hold) = &mut self.hold {
            hold.received += u32::from(flow.as_ref().is_some_and(|it| it.is_bulk));
        }
        self.balance.receive(flow)?;
        Ok(wanted.then_some(Event::Block { id, checksum, block }))
    }

    fn on_end<R>(&mut self, id: StreamId, trailer: Bytes) -> Handled<R> {
        self.advance(id, ReceiveState::End)?;
        let flow = self.streams.get_mut(&id).and_then(|stream| stream.inflow.take());
        let wanted = flow.is_some();
        self.balance.close_inflow(flow);
        Ok(wanted.then_some(Event::Ended { id, trailer }))
    }

    fn on_close<R>(&mut self, id: StreamId, code: Code, payload: Bytes) -> Option<Event<R>> {
        let stream = self.remove(id)?;
        self.balance.close_inflow(stream.inflow);
        self.balance.close_outflow(stream.outflow);
        Some(Event::Closed { id, code, payload })
    }

    fn on_want<R>(&mut self, id: StreamId, granted: u64, blocks: u32) -> Option<Event<R>> {
        let flow = self.streams.get_mut(&id)?.inflow.as_mut()?;
        let answered = granted < flow.window.granted + flow.unannounced + flow.withheld;
        if flow.is_bulk {
            flow.asked_to = granted.min(flow.window.granted) + u64::from(blocks.max(1));
        }
        Some(Event::Wanted { id, blocks, answered })
    }

    fn on_pong<R>(&mut self, number: u64) -> Handled<R> {
        // T-51. So the walk below happens no more often than this side pings.
        if number <= self.pings.answered || number > self.pings.sent {
            return Err(Violation::BadPong);
        }
        self.pings.answered = number;

        // T-26, T-32.
        let mut kept = Vec::new();
        self.reclaiming.retain(|id| {
            let Some(flow) = self.streams.get_mut(id).and_then(|it| it.inflow.as_mut()) else {
                return false;
            };
            kept.extend(flow.judge_reclaim(number).then_some(*id));
            flow.reclaim != Reclaim::None
        });
        if kept.contains(&StreamId::CONNECTION) {
            return Err(Violation::AllowanceKept);
        }
        for &id in &kept {
            self.close(id, Code::CREDIT_KEPT, Bytes::new());
        }
        Ok(Some(Event::Pong { kept }))
    }

    /// Records how far the peer has got, and returns how far it had. Nothing follows END (T-16).
    fn advance(
        &mut self,
        id: StreamId,
        now: ReceiveState,
    ) -> Result<Option<ReceiveState>, Violation> {
        match self.streams.get_mut(&id).map(|stream| std::mem::replace(&mut stream.received, now)) {
            Some(ReceiveState::End) => Err(Violation::UnexpectedFrame),
            before => Ok(before),
        }
    }

    fn is_wanted(&self, id: StreamId) -> bool {
        self.streams.get(&id).is_some_and(|stream| !stream.is_closing())
    }
}

//! One stream's state, and the control frames that it has due.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::credit::{Inflow, Outflow, Reclaim};
use crate::{Balance, Code, Content};

/// What is still to be written is state, not a queue of frames: a peer that never reads cannot
/// make it grow (T-40).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Stream<B> {
    /// `None` once no more blocks are wanted.
    pub(crate) inflow: Option<Inflow>,
    /// `None` once END has been written.
    pub(crate) outflow: Option<Outflow>,
    pub(crate) received: ReceiveState,

    pub(crate) request: Option<Bytes>,
    /// Its request goes in a reserved slot.
    pub(crate) is_reserved: bool,
    pub(crate) head: Option<Bytes>,
    /// Boxed, since few streams ever have one.
    pub(crate) note: Option<Box<Bytes>>,
    /// Blocks waiting for credit or for the socket, with their checksums.
    pub(crate) blocks: VecDeque<(u32, B)>,
    /// Those blocks count as having no credit, until they have been retracted or have left.
    pub(crate) is_shed: bool,
    /// Blocks that the application would add, given credit.
    pub(crate) expected: u32,
    /// Written once `blocks` is empty.
    pub(crate) last: Option<Last>,

    /// Even its first blocks wait for the network.
    pub(crate) is_bulk: bool,
    pub(crate) in_control_queue: bool,
    pub(crate) is_scheduled: bool,
}

/// How far the peer has got through its half of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ReceiveState {
    Nothing,
    Body,
    End,
}

/// The frame that follows a stream's blocks.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Last {
    End(Bytes),
    Close(Code, Bytes),
}

impl<B> Stream<B> {
    pub(crate) fn new() -> Self {
        Self {
            inflow: Some(Inflow::default()),
            outflow: Some(Outflow::default()),
            received: ReceiveState::Nothing,
            request: None,
            is_reserved: false,
            head: None,
            note: None,
            blocks: VecDeque::new(),
            is_shed: false,
            expected: 0,
            last: None,
            is_bulk: false,
            in_control_queue: false,
            is_scheduled: false,
        }
    }

    pub(crate) fn credit(&self) -> u64 {
        self.outflow.as_ref().map_or(0, |flow| flow.window.available())
    }

    /// How many of the queued blocks are worth keeping.
    pub(crate) fn covered(&self) -> usize {
        if self.is_shed { 0 } else { self.credit().min(self.blocks.len() as u64) as usize }
    }

    pub(crate) fn is_stranded(&self) -> bool {
        self.covered() < self.blocks.len()
    }

    pub(crate) fn sent(&self) -> u64 {
        self.outflow.as_ref().map_or(0, |flow| flow.window.spent)
    }

    pub(crate) fn can_send(&self) -> bool {
        !self.blocks.is_empty() && self.credit() > 0
    }

    pub(crate) fn accepts_blocks(&self) -> bool {
        self.outflow.is_some() && self.last.is_none()
    }

    pub(crate) fn is_closing(&self) -> bool {
        matches!(self.last, Some(Last::Close(..)))
    }

    /// The next control frame after OPEN, if one is due. `next_ping` is the number of the first
    /// ping that will follow it.
    pub(crate) fn poll_control(
        &mut self,
        balance: &mut Balance,
        next_ping: u64,
    ) -> Option<Content<B>> {
        (self.head.take().map(Content::Head))
            .or_else(|| self.note.take().map(|note| Content::Note(*note)))
            .or_else(|| self.poll_inflow(balance, next_ping))
            .or_else(|| self.poll_outflow(balance))
            .or_else(|| self.poll_last(balance))
    }

    fn poll_inflow(&mut self, balance: &mut Balance, next_ping: u64) -> Option<Content<B>> {
        let flow = self.inflow.as_mut()?;
        if balance.announce(flow, u64::MAX) > 0 {
            return Some(Content::WindowUpdate {
                granted: flow.window.granted,
                connection_granted: balance.incoming.granted,
            });
        }
        (flow.reclaim == Reclaim::Due).then(|| {
            flow.reclaim = Reclaim::Sent { granted: flow.window.granted, ping: next_ping };
            Content::Reclaim
        })
    }

    fn poll_outflow(&mut self, balance: &mut Balance) -> Option<Content<B>> {
        let flow = self.outflow.as_mut()?;
        if flow.unreported > 0 {
            return self.forfeit_frame(balance);
        }
        // T-23: once for each grant, so asking can never outrun granting.
        let demand = self.blocks.len() as u64 + u64::from(self.expected);
        let short = demand.saturating_sub(flow.window.available());
        let granted = flow.window.granted;
        (short > 0 && flow.asked_at.replace(granted) != Some(granted))
            .then(|| Content::Want { granted, blocks: short.try_into().unwrap_or(u32::MAX) })
    }

    pub(crate) fn forfeit_frame(&mut self, balance: &mut Balance) -> Option<Content<B>> {
        let flow = self.outflow.as_mut()?;
        balance.report(flow);
        Some(Content::Forfeit {
            forfeited: flow.window.forfeited,
            connection_forfeited: balance.outgoing.forfeited,
        })
    }

    fn poll_last(&mut self, balance: &mut Balance) -> Option<Content<B>> {
        let last = self.last.take_if(|_| self.blocks.is_empty())?;
        balance.close_outflow(self.outflow.take());
        Some(match last {
            Last::End(trailer) => Content::End(trailer),
            Last::Close(code, payload) => Content::Close { code, payload },
        })
    }
}

//! The credit ledger.
//!
//! Each direction of each stream has a [`Window`], and so does each direction of the connection.
//! The connection's is the sum of its streams', plus the credit of streams that have ended and
//! that the peer has not yet accounted for. It never limits a live stream. Its job is to let
//! either side forget a stream at once, and still hold the peer to an exact account (T-27).

use std::mem;

use crate::Violation;

/// Three counters of blocks, which only rise (T-20).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Window {
    /// By the receiver.
    pub granted: u64,
    /// Sent, or at the other end, received.
    pub spent: u64,
    /// Given back by the sender.
    pub forfeited: u64,
}

impl Window {
    /// The credit that is left.
    pub fn available(&self) -> u64 {
        self.granted - self.spent - self.forfeited
    }
}

/// A connection's windows. Once no frame is in flight, each side's `incoming` is the other's
/// `outgoing`, and `unsettled` is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Balance {
    /// What the peer may send.
    pub incoming: Window,
    /// What this side may send.
    pub outgoing: Window,
    /// The part of `incoming` that belonged to streams which have ended. No memory backs it:
    /// blocks that arrive against it are thrown away.
    pub unsettled: u64,
    /// The part of `outgoing` that belonged to streams which have ended, still to be forfeited.
    pub unreported: u64,
}

/// The receiving half of a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Inflow {
    pub(crate) window: Window,
    /// Granted, but not yet written in a frame, so not yet in `window`.
    pub(crate) unannounced: u64,
    /// Its credit waits for the network, and so much of it is waiting.
    pub(crate) is_bulk: bool,
    /// It answers a request, so its sender has blocks for any credit.
    pub(crate) is_answer: bool,
    pub(crate) withheld: u64,
    /// What the peer would like `window.granted` to be.
    pub(crate) asked_to: u64,
    pub(crate) ticks_waited: u8,
    pub(crate) reclaim: Reclaim,
}

/// How far a take-back has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Reclaim {
    #[default]
    None,
    Due,
    /// By the answer to `ping`, everything up to `granted` must be spent or forfeited.
    Sent {
        granted: u64,
        ping: u64,
    },
}

/// The sending half of a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Outflow {
    pub(crate) window: Window,
    /// Forfeited, but not yet written in a frame.
    pub(crate) unreported: u64,
    /// The value of `granted` when more was last asked for.
    pub(crate) asked_at: Option<u64>,
}

impl Inflow {
    /// Whether the answer to `pong` shows that the peer has ignored a take-back (T-26).
    pub(crate) fn judge_reclaim(&mut self, pong: u64) -> bool {
        match self.reclaim {
            Reclaim::Sent { granted, ping } if ping <= pong => {
                self.reclaim = Reclaim::None;
                self.window.spent + self.window.forfeited < granted
            }
            _ => false,
        }
    }
}

impl Outflow {
    /// Gives up all unspent credit (T-25).
    pub(crate) fn forfeit(&mut self) {
        let blocks = self.window.available();
        self.window.forfeited += blocks;
        self.unreported += blocks;
    }
}

/// The receiver's entries. A flow of `None` is a stream that has ended on this side.
impl Balance {
    /// Counts a stream's waiting grant as made, and returns it.
    pub(crate) fn announce(&mut self, flow: &mut Inflow, most: u64) -> u64 {
        let blocks = flow.unannounced.min(most);
        flow.unannounced -= blocks;
        flow.window.granted += blocks;
        self.incoming.granted += blocks;
        blocks
    }

    /// Counts a block that has arrived (T-21, T-28).
    pub(crate) fn receive(&mut self, flow: Option<&mut Inflow>) -> Result<(), Violation> {
        match flow {
            Some(flow) if flow.window.available() > 0 => flow.window.spent += 1,
            None if self.unsettled > 0 => self.unsettled -= 1,
            _ => return Err(Violation::Overrun),
        }
        self.incoming.spent += 1;
        Ok(())
    }

    /// Applies a FORFEIT, and returns how much of it was the live stream's (T-27).
    pub(crate) fn accept_forfeit(
        &mut self,
        flow: Option<&mut Inflow>,
        forfeited: u64,
        connection_forfeited: u64,
    ) -> Result<u64, Violation> {
        let total = rise(self.incoming.forfeited, connection_forfeited)?;
        let (own, own_limit) = match &flow {
            Some(flow) => (rise(flow.window.forfeited, forfeited)?, flow.window.available()),
            None => (0, 0),
        };
        let settled = rise(own, total)?;
        if own > own_limit || settled > self.unsettled {
            return Err(Violation::BadCounter);
        }
        if let Some(flow) = flow {
            flow.window.forfeited = forfeited;
        }
        self.unsettled -= settled;
        self.incoming.forfeited = connection_forfeited;
        Ok(own)
    }

    /// Moves an ended stream's credit to the connection.
    pub(crate) fn close_inflow(&mut self, flow: Option<Inflow>) {
        self.unsettled += flow.map_or(0, |flow| flow.window.available());
    }
}

/// The sender's entries.
impl Balance {
    /// Applies a WINDOW_UPDATE (T-22). Credit for a stream that has ended goes straight back.
    pub(crate) fn accept_grant(
        &mut self,
        flow: Option<&mut Outflow>,
        granted: u64,
        connection_granted: u64,
    ) -> Result<(), Violation> {
        let blocks = rise(self.outgoing.granted, connection_granted)?;
        match flow {
            Some(flow) if rise(flow.window.granted, granted)? == blocks => {
                flow.window.granted = granted;
            }
            Some(_) => return Err(Violation::BadCounter),
            None => self.unreported += blocks,
        }
        self.outgoing.granted = connection_granted;
        Ok(())
    }

    /// Counts a block that is leaving.
    pub(crate) fn spend(&mut self, flow: &mut Outflow) {
        assert!(flow.window.available() > 0, "a block leaves without credit");
        flow.window.spent += 1;
        self.outgoing.spent += 1;
    }

    /// Counts as reported what `flow` and the ended streams have forfeited. Other streams wait
    /// for frames of their own, or the peer would take their share for an ended stream's.
    pub(crate) fn report(&mut self, flow: &mut Outflow) {
        self.outgoing.forfeited += mem::take(&mut flow.unreported);
        self.outgoing.forfeited += mem::take(&mut self.unreported);
    }

    /// Forfeits an ended stream's credit. The peer must already know of the end, or learn of it
    /// first.
    pub(crate) fn close_outflow(&mut self, flow: Option<Outflow>) {
        self.unreported += flow.map_or(0, |flow| flow.window.available() + flow.unreported);
    }
}

fn rise(from: u64, to: u64) -> Result<u64, Violation> {
    to.checked_sub(from).ok_or(Violation::BadCounter)
}

//! Whether bulk is late because it waits at this end, for the pacer or for the socket.

use std::time::Duration;

use tokio::time::Instant;

use super::{State, StreamState};

/// Blocks that have had to wait for so long without a break are a queue, and not a burst.
const STANDING: Duration = Duration::from_millis(100);

/// A queue has stopped if no block has left it for so long.
const STOPPED: Duration = Duration::from_millis(500);

/// Why the next block of a peer's body has not been taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delay {
    /// It is here.
    Reader,
    /// The peer has it ready, and it waits its turn on the link: for our pacer, or behind other streams' blocks.
    Link,
    /// The peer has it ready, and we have set no page aside for it.
    Memory,
    /// The peer has credit, or has asked for none.
    Sender,
}

impl State {
    /// The socket has been given all that it takes, or that may go.
    pub(super) fn note_queue(&mut self) {
        let has_queue = self.wire.sending_streams() > 0;
        self.queued_since = has_queue.then(|| self.queued_since.unwrap_or_else(Instant::now));
    }

    /// See [`Connection::is_held_back`](crate::Connection::is_held_back).
    pub(crate) fn is_held_back(&self) -> bool {
        self.pace.as_ref().is_some_and(|it| it.is_delaying())
            || self.queued_since.is_some_and(|since| since.elapsed() >= STANDING)
                && self.flow.sent_at.is_some_and(|at| at.elapsed() < STOPPED)
    }
}

impl StreamState<'_> {
    pub(crate) fn delay(&self) -> Delay {
        if self.entry.unread() > 0 {
            Delay::Reader
        } else if self.wire.kept_waiting(self.id) > 0 || self.is_behind_others() {
            Delay::Link
        } else if self.entry.peer_wants() > 0 && !self.entry.has_credit_out() {
            Delay::Memory
        } else {
            Delay::Sender
        }
    }

    fn is_behind_others(&self) -> bool {
        self.entry.has_credit_out()
            && self.wire.has_announced(self.id)
            && self.flow.is_within_turn(self.entry.served_at, self.neighbours)
            && self.flow.received_at.is_some_and(|at| at.elapsed() < STOPPED)
    }

    /// Whether blocks that the peer would take, or credit that it would spend, have yet to leave.
    pub(crate) fn waits_here(&self) -> bool {
        self.queued() > 0 && self.wire.credit(self.id) > 0 || self.wire.kept_waiting(self.id) > 0
    }
}

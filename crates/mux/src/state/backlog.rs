//! Keeps a socket that is slow, or is not read at all, from holding pages that others wait for (T-42).
//!
//! Its queued blocks are *shed*: they count as having no credit, so their streams drop them. If those
//! all fetched them again at once, nothing would be gained. So they then take turns, and a turn is
//! given only when the socket has taken all that there was. Each turn therefore sends a block, however
//! slow the link is. The turns end when the socket is no longer what holds the streams back.

use std::collections::VecDeque;
use std::mem;
use std::task::Context;

use keelhaul_wire::StreamId;
use keelhaul_wire::policy::{BacklogController, Shortage};

use super::entry::{Interest, Turn};
use super::{State, StreamState};
use crate::Config;

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// `None` if this connection sheds nothing.
    controller: Option<BacklogController>,
    /// The socket has refused bytes since the last tick.
    was_blocked: bool,
    /// While the streams take turns, those that wait for one, each at most once.
    line: Option<VecDeque<StreamId>>,
}

impl Backlog {
    pub(super) fn new(config: &Config) -> Self {
        Self { controller: config.sheds_backlog.then(Default::default), ..Self::default() }
    }

    pub(super) fn has_turns(&self) -> bool {
        self.line.is_some()
    }

    /// A stream has gone.
    pub(super) fn forget(&mut self, id: StreamId) {
        self.line.iter_mut().for_each(|line| line.retain(|waiting| *waiting != id));
    }

    pub(super) fn on_sent(&mut self) {
        self.controller.as_mut().map(BacklogController::on_sent);
    }
}

impl State {
    /// The socket has not taken all that it was given.
    pub(crate) fn on_blocked(&mut self) {
        self.backlog.was_blocked = true;
    }

    pub(super) fn tick_backlog(&mut self, shortage: Shortage) {
        let Backlog { controller: Some(controller), was_blocked, line } = &mut self.backlog else {
            return;
        };
        let was_blocked = mem::take(was_blocked);
        let queued = self.streams.keys().filter(|_| was_blocked).map(|id| self.wire.queued(*id));
        if controller.tick(queued.sum(), shortage) {
            line.get_or_insert_default();
            for id in Vec::from_iter(self.streams.keys().copied()) {
                self.wire.shed(id);
                self.held_stream(id).on_credit_changed();
            }
        } else if !was_blocked {
            line.take().into_iter().flatten().for_each(|id| self.give_turn(id));
        }
    }

    /// Gives a turn if the socket has nothing to do. It can take more, and is given some if `is_writing`.
    pub(super) fn offer_turn(&mut self, is_writing: bool, cx: &Context<'_>) {
        let Some(line) = &mut self.backlog.line else { return };
        if line.is_empty() || self.wire.sending_streams() > 0 {
            return;
        }
        if is_writing {
            // The next poll shows whether the socket has taken that too.
            self.wakers.due.push(cx.waker().clone());
        } else if let Some(id) = line.pop_front() {
            self.give_turn(id);
        }
    }

    fn give_turn(&mut self, id: StreamId) {
        if let Some(entry) = self.streams.get_mut(&id) {
            entry.turn = Turn::Given;
            entry.wake(Interest::Write, &mut self.wakers.due);
        }
    }
}

impl StreamState<'_> {
    /// Whether the stream may fetch blocks now. If not, its writer is woken when it may.
    pub(super) fn ask_for_turn(&mut self) -> bool {
        let Some(line) = &mut self.backlog.line else { return true };
        match self.entry.turn {
            Turn::Given => return true,
            Turn::Awaited => return false,
            Turn::First => line.push_front(self.id),
            Turn::Used => line.push_back(self.id),
        }
        self.entry.turn = Turn::Awaited;
        self.wakers.wake_driver();
        false
    }

    pub(super) fn use_turn(&mut self) {
        if self.entry.turn != Turn::Awaited {
            self.entry.turn = Turn::Used;
        }
    }
}

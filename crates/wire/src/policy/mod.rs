//! The credit policy: how much to grant, and when to take it back.
//!
//! A receiver hands out three kinds of credit, and each has a controller: a [`WindowController`] for
//! a stream's blocks, an [`AllowanceController`] for the blocks that ride in an opening frame, and a
//! [`SlotController`] for streams. A controller holds no memory and reads no clock. Its caller tells
//! it what has happened, and calls its `tick` once every [`TICK`]. It answers with the credit that
//! is due, of which the caller grants as much as it has memory for. A [`BacklogController`] applies
//! the same rule for idle credit to the blocks that a sender has queued for its socket. A [`Pacer`]
//! holds blocks and credit back while the network has a queue, and an [`IntakeController`] keeps windows
//! to what their blocks' next hop takes.

mod allowance;
mod backlog;
mod intake;
mod pace;
mod slots;
mod window;

use std::time::Duration;

pub use self::allowance::AllowanceController;
pub use self::backlog::BacklogController;
pub use self::intake::{InHand, IntakeController};
pub use self::pace::{Crowds, Direction, Mark, PaceReport, Pacer};
pub use self::slots::{SlotController, SlotDemand};
pub use self::window::{Bounds, Occupancy, WindowController};

/// The policy's unit of time. A shorter one would free idle credit sooner, but each tick wakes every
/// connection that has streams, and walks them all.
pub const TICK: Duration = Duration::from_millis(250);

/// How short of memory the process has been since the last tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// Everyone got what they asked for.
    None,
    /// Someone got less than they asked for, of memory that only makes things faster.
    Surplus,
    /// Someone is waiting for what they cannot do without.
    Reserve,
}

impl Shortage {
    /// For how many ticks credit may lie idle. A sender that pauses for longer pays a round trip when
    /// it resumes. The first tick may come at once, so two is the least that gives it any time.
    fn idle_ticks_allowed(self) -> u8 {
        if self == Self::None { 8 } else { 2 }
    }
}

/// Notices credit that is mostly not being used.
#[derive(Debug, Default)]
struct Idle {
    spent_since_tick: u32,
    ticks: u8,
}

impl Idle {
    /// Credit is idle if it would last this many ticks at the present rate. With less, a steady but
    /// slow sender would lose its credit; with more, a trickle could keep a large window.
    const LASTS_TICKS: u32 = 8;

    fn spend(&mut self, blocks: u32) {
        self.spent_since_tick = self.spent_since_tick.saturating_add(blocks);
    }

    /// Says for how many ticks running, this one included, `credit` has been idle.
    fn tick(&mut self, credit: u32) -> u8 {
        let needed = std::mem::take(&mut self.spent_since_tick).saturating_mul(Self::LASTS_TICKS);
        self.ticks = if credit > needed { self.ticks.saturating_add(1) } else { 0 };
        self.ticks
    }
}

//! How large a server keeps a connection's opening allowance: the credit that a small upload can
//! use without asking (T-30).

use super::{Idle, Shortage};
use crate::SMALL_BLOCKS;

/// Enough for any one small object. A body that the allowance does not cover costs a round trip.
const USUAL: u32 = SMALL_BLOCKS;

/// Enough for nine thumbnails in ten, at a fifth of the memory.
const TIGHT: u32 = 3;

/// Decides the size of one connection's opening allowance. `credit` is always what is left of it.
#[derive(Debug)]
pub struct AllowanceController {
    size: u32,
    most: u32,
    idle: Idle,
}

impl AllowanceController {
    /// An allowance of at most `most` blocks. It starts small if `overhead_percent`, the part of the
    /// budget that connections and slots take, shows that there are many other connections.
    pub fn new(most: u32, overhead_percent: u64) -> Self {
        let size = most.min(if overhead_percent >= 25 { TIGHT } else { USUAL });
        Self { size, most, idle: Idle::default() }
    }

    /// A new stream has drawn on it.
    pub fn on_draw(&mut self, blocks: u32) {
        self.idle.spend(blocks);
    }

    /// A request had to go without, because the allowance was `short` by this much.
    pub fn on_miss(&mut self, short: u32) {
        self.size = self.size.saturating_add(short.max(self.size)).min(self.most);
        self.idle = Idle::default();
    }

    /// How much to add to it now. Unless it is running low, that waits until a frame `is_writing`
    /// anyway, so that it never costs a packet of its own.
    pub fn due(&self, credit: u32, is_writing: bool) -> u32 {
        let room = self.size.saturating_sub(credit);
        if room > self.size / 2 || is_writing { room } else { 0 }
    }

    /// Returns whether to take the allowance back. What may be kept of it is then due again.
    pub fn tick(&mut self, credit: u32, shortage: Shortage) -> bool {
        let keep = match shortage {
            Shortage::None => USUAL,
            Shortage::Surplus => TIGHT,
            Shortage::Reserve => 0,
        };
        let shrinks = self.idle.tick(credit) >= shortage.idle_ticks_allowed() && self.size > keep;
        if shrinks {
            self.size = keep;
        }
        shrinks
    }

    /// Nothing more will be due.
    pub fn close(&mut self) {
        self.size = 0;
    }
}

//! When a sender should drop the blocks that wait for its socket.

use super::{Idle, Shortage};

/// Finds that a connection's queued blocks lie as idle as credit that would be taken back.
#[derive(Debug, Default)]
pub struct BacklogController(Idle);

impl BacklogController {
    /// The socket has taken a block.
    pub fn on_sent(&mut self) {
        self.0.spend(1);
    }

    /// Whether to drop the `queued` blocks. They would have to be fetched again, so that is worth it
    /// only while somebody cannot go on without memory.
    pub fn tick(&mut self, queued: u32, shortage: Shortage) -> bool {
        self.0.tick(queued) >= shortage.idle_ticks_allowed() && shortage == Shortage::Reserve
    }
}

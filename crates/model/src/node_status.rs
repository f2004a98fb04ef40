//! When a storage node's own word for what it holds cannot be taken.

use crate::chunk::{Health, NodeStatus};

impl NodeStatus {
    /// For people: why a chunk that it lists may not be readable. No node of another failure domain may go meanwhile.
    pub fn distrust(&self) -> Option<&'static str> {
        match self.health() {
            Health::Failing if self.keeps_losing_chunks => {
                Some("its disk is failing, and keeps losing chunks that were mended; replace it")
            }
            Health::Failing => Some("its disk is failing"),
            Health::Good | Health::Full => self.has_forgotten_damage.then_some(
                "it had found more damage than it could record before its restart, or has ended no scrub \
                 within `scrub_period`, or has been away for an hour, and is reading all its chunks again at \
                 its `scrub_rate`",
            ),
        }
    }
}

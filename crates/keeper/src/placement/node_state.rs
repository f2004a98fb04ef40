//! Whether a storage node is to gain, keep or lose groups.

use keelhaul_model::Epoch;
use keelhaul_model::chunk::{Health, NodeStatus};
use keelhaul_model::cluster::StorageNode;

/// What the keeper makes of a storage node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NodeState {
    /// It can take more groups.
    Fit,
    /// It keeps its groups, but is full or failing.
    Unfit,
    /// It keeps its groups, and gets more only as a last resort, since it has lately failed to copy.
    Stalled,
    /// Its disk kept failing, and now seems to work. It has groups only as a last resort.
    Recovered,
    /// Its disk keeps failing. It is to lose its groups at once, but can still be copied from.
    Broken,
    /// It is to lose its groups, a few at a time.
    Draining,
    /// It does not answer, but may soon.
    Silent,
    /// It would be dead, but an operator has announced maintenance. It loses only the groups that
    /// have nothing to spare.
    Away,
    /// It is to lose its groups at once.
    Dead,
}

impl NodeState {
    /// That of a node which answers.
    pub(crate) fn of(node: &StorageNode, status: &NodeStatus) -> Self {
        match status.health() {
            Health::Failing if node.broken => Self::Broken,
            _ if node.draining => Self::Draining,
            Health::Good if status.map_epoch > Epoch(0) => match (node.broken, node.stalled) {
                (true, _) => Self::Recovered,
                (_, true) => Self::Stalled,
                _ => Self::Fit,
            },
            _ => Self::Unfit,
        }
    }

    pub(crate) fn answers(self) -> bool {
        !matches!(self, Self::Silent | Self::Away | Self::Dead)
    }
}

//! Whether placement must be planned again. A plan looks at every group, and this only at each node.

use std::time::Duration;

use keelhaul_model::Epoch;
use keelhaul_model::cluster::StorageNode;
use tokio::time::Instant;

use super::watch::Observation;
use crate::survey::holds_nothing;
use crate::timers::ROUND;

/// A round adds two `ROUND`s of silence at most, so one late answer changes nothing.
pub(super) const DOWN_AFTER: Duration = Duration::from_millis(ROUND.as_millis() as u64 * 5 / 2);

/// While only bytes come and go, a plan stands for this long times the number of nodes. So planning
/// takes the same small share of a core in a cluster of any size.
const REST_PER_NODE: Duration = Duration::from_millis(8);

/// What a plan was made from.
pub(super) struct Basis {
    at: Instant,
    epoch: Epoch,
    nodes: Vec<Condition>,
    /// The observation's edition, and what each disk has used of its capacity.
    bytes: (u64, Vec<(u64, u64)>),
}

#[derive(PartialEq)]
enum Condition {
    Heard { incarnation: u64, health: i32, has_map: bool, is_empty: bool },
    Silent { is_down: bool, is_dead: bool },
}

impl Basis {
    pub(super) fn of(seen: &Observation, dead_after: Duration) -> Self {
        let nodes = || seen.survey.map.storage_nodes.iter();
        let condition = |node: &StorageNode| match seen.survey.status(node.id) {
            Some(status) => Condition::Heard {
                incarnation: status.incarnation,
                health: status.health,
                has_map: status.map_epoch > Epoch(0),
                is_empty: holds_nothing(status),
            },
            None => {
                let silence = seen.silences.get(&node.id).copied().unwrap_or_default();
                Condition::Silent { is_down: silence >= DOWN_AFTER, is_dead: silence >= dead_after }
            }
        };
        let statuses = nodes().filter_map(|node| seen.survey.status(node.id));
        Self {
            at: Instant::now(),
            epoch: seen.survey.map.epoch,
            nodes: nodes().map(condition).collect(),
            bytes: (seen.edition, statuses.map(|it| (it.used_bytes, it.capacity_bytes)).collect()),
        }
    }

    /// Whether a plan that was made from this will do, although things are as `now`.
    pub(super) fn still_serves(&self, now: &Self) -> bool {
        let is_recent = now.at - self.at < REST_PER_NODE * self.nodes.len() as u32;
        (self.epoch, &self.nodes) == (now.epoch, &now.nodes)
            && (is_recent || self.bytes == now.bytes)
    }
}

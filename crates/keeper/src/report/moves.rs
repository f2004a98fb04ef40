//! What the leader is about to move, and what it cannot.

use std::collections::HashMap;

use keelhaul_model::Epoch;
use keelhaul_model::chunk::NodeStatus;
use keelhaul_model::cluster::{ClusterMap, StorageNode};

use super::warnings::about;
use crate::Config;
use crate::placement::{self, Disks, NodeState, Stranded};
use crate::status::{Warning, WarningKind};
use crate::survey::Survey;

#[derive(Default)]
pub(super) struct Outlook {
    /// The leader is about to move or add groups.
    pub(super) are_due: bool,
    /// One for each node whose groups find no room.
    pub(super) warnings: Vec<Warning>,
    /// The same for those that drain, since an operator's command is waiting for them.
    pub(super) drains_held_up: Vec<String>,
}

impl Outlook {
    pub(super) fn of(survey: &Survey, config: &Config) -> Self {
        let nodes = survey.map.storage_nodes.iter();
        let nodes: HashMap<_, _> = nodes.map(|it| (it.id, (it, state(survey, it)))).collect();
        let state_of = |id| nodes.get(&id).map_or(NodeState::Unfit, |(_, state)| *state);
        let disks = Disks::of(survey, &survey.map, config.dead_after.0);

        let mut outlook = Self::default();
        for Stranded { node, groups, bytes } in placement::stranded(&survey.map, &disks, state_of) {
            let (node, _) = nodes[&node];
            let message = format!(
                "no other node has room for {groups} of its groups, with {} MB; add disks, or delete \
                 objects",
                bytes.div_ceil(1_000_000)
            );
            let warning = about(&node.name, WarningKind::NoRoomToMove, &message);
            outlook.drains_held_up.extend(node.draining.then(|| warning.message.clone()));
            outlook.warnings.push(warning);
        }

        let mut next = ClusterMap::clone(&survey.map);
        placement::choose_scheme(&mut next, config.erasure_coding, &disks, state_of);
        outlook.are_due = placement::begin_moves(&mut next, disks, &[], state_of)
            || (&next.groups, next.scheme) != (&survey.map.groups, survey.map.scheme);
        outlook
    }
}

fn state(survey: &Survey, node: &StorageNode) -> NodeState {
    match survey.status(node.id) {
        // A node that is only starting is about to be given groups.
        Some(status) => NodeState::of(node, &NodeStatus { map_epoch: Epoch(1), ..status.clone() }),
        None if node.draining || node.broken => NodeState::Draining,
        None => NodeState::Unfit,
    }
}

//! This node's part of `/readyz`. It is catching up from its start, and again whenever it finds that it may have
//! lost something, until a keeper that knew of that says that the next node may go.

use keelhaul_model::chunk::{NodeStatus, Status};
use keelhaul_node::Node;

pub(super) struct Readiness {
    node: Node,
    setbacks: u64,
    /// The id of its shelf, and how many chunks were damaged, when it last looked.
    seen: Option<(u64, u64)>,
}

impl Readiness {
    pub(super) fn new(node: &Node) -> Self {
        // It cannot tell whether its disk is new, or an old copy, or what it has missed.
        node.set_catching_up(true);
        Self { node: node.clone(), setbacks: 0, seen: None }
    }

    /// Heeds a keeper's `request` and the store's `status`, and adds its own part to the latter.
    pub(super) fn update(&mut self, request: &Status, status: &mut NodeStatus) {
        let (shelf, damaged) = (status.shelf.as_ref().map_or(0, |it| it.id), status.damaged_chunks);
        let has_lost =
            self.seen.replace((shelf, damaged)).is_some_and(|it| it.0 != shelf || it.1 < damaged);
        if has_lost || status.distrust().is_some() {
            self.setbacks += 1;
            self.node.set_catching_up(true);
        } else if request.caught_up == status.incarnation
            && request.setbacks.is_none_or(|it| it == self.setbacks)
        {
            self.node.set_catching_up(false);
        }
        (status.is_catching_up, status.setbacks) = (self.node.is_catching_up(), self.setbacks);
    }
}

//! Which storage nodes a request is waiting for.

use std::sync::Arc;
use std::time::Instant;

use keelhaul_model::NodeId;
use parking_lot::Mutex;

/// The calls to storage nodes that one request has outstanding. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Waits(Arc<Mutex<Vec<(Instant, NodeId)>>>);

impl Waits {
    /// When the oldest call began, and the id of its node.
    pub fn oldest(&self) -> Option<(Instant, NodeId)> {
        self.0.lock().iter().min().copied()
    }

    pub(crate) fn nodes(&self) -> Vec<NodeId> {
        self.0.lock().iter().map(|(_, node)| *node).collect()
    }

    /// Shows that the request waits for a node, until the result is dropped.
    pub(crate) fn call(&self, node: NodeId) -> Call<'_> {
        let call = (Instant::now(), node);
        self.0.lock().push(call);
        Call(self, call)
    }

    /// The request goes on without this node's answers, although its calls may stay open.
    pub(crate) fn excuse(&self, node: NodeId) {
        self.0.lock().retain(|(_, called)| *called != node);
    }
}

pub(crate) struct Call<'a>(&'a Waits, (Instant, NodeId));

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut calls = self.0.0.lock();
        if let Some(index) = calls.iter().position(|call| *call == self.1) {
            calls.swap_remove(index);
        }
        if calls.is_empty() {
            *calls = Vec::new();
        }
    }
}

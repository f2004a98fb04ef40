//! A table by storage node. Ids are small and dense, and planning looks up millions.

use std::ops::{Index, IndexMut};

use keelhaul_model::NodeId;

/// A node that has been given no value has the default.
#[derive(Clone, Default)]
pub(crate) struct PerNode<T> {
    values: Vec<T>,
    default: T,
}

impl<T> Index<NodeId> for PerNode<T> {
    type Output = T;

    fn index(&self, node: NodeId) -> &T {
        self.values.get(node.0 as usize).unwrap_or(&self.default)
    }
}

impl<T: Default> IndexMut<NodeId> for PerNode<T> {
    fn index_mut(&mut self, node: NodeId) -> &mut T {
        let index = node.0 as usize;
        if index >= self.values.len() {
            self.values.resize_with(index + 1, T::default);
        }
        &mut self.values[index]
    }
}

impl<T: Default> FromIterator<(NodeId, T)> for PerNode<T> {
    fn from_iter<I: IntoIterator<Item = (NodeId, T)>>(values: I) -> Self {
        let mut table = Self::default();
        values.into_iter().for_each(|(node, value)| table[node] = value);
        table
    }
}

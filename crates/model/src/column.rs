//! Which node keeps what of a placement group.
//!
//! The members of a group of copies all keep the same. In a coded group each member has a
//! *position*, and keeps the pieces that belong there. A node can come to hold the pieces of two
//! positions, if it leaves one and is later given another. So nodes are never asked about a group,
//! but about a [`Column`] of it, and pieces of one position cannot be taken for another's.

use crate::chunk::{Chunk, Scheme};
use crate::cluster::{ClusterMap, Group, StorageNode};
use crate::{ColumnId, GroupId, NodeId};

/// A column's id has its group in the bits below these.
const POSITION_SHIFT: u32 = 24;

/// What one member of a group keeps: its copies, or the pieces of one position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Column {
    /// The placement group.
    pub group: GroupId,
    /// `None` for copies.
    pub position: Option<u8>,
}

impl Column {
    /// What stands for it in requests and on disk. For copies, that is the group's own number.
    pub fn id(self) -> ColumnId {
        let position = self.position.map_or(0, |position| u32::from(position) + 1);
        ColumnId(self.group.0 | position << POSITION_SHIFT)
    }
}

impl ColumnId {
    /// The group that the column is part of.
    pub fn group(self) -> GroupId {
        self.column().group
    }

    /// Whether it holds pieces, and not copies.
    pub fn is_coded(self) -> bool {
        self.column().position.is_some()
    }

    /// The column that has this id.
    pub fn column(self) -> Column {
        let position = ((self.0 >> POSITION_SHIFT) as u8).checked_sub(1);
        Column { group: GroupId(self.0 & ((1 << POSITION_SHIFT) - 1)), position }
    }
}

/// A storage node, as the holder of one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Holder {
    /// Its id.
    pub node: NodeId,
    /// What it holds.
    pub column: Column,
}

impl Scheme {
    /// How many pieces a chunk is cut into, which is also how many are needed to read it. Of
    /// copies, one is needed.
    pub fn data(self) -> usize {
        match self {
            Self::Copies => 1,
            Self::Rs4Plus2 => 4,
            Self::Rs6Plus3 => 6,
            Self::Rs5Plus4 => 5,
        }
    }

    /// How many pieces of parity are added.
    pub fn parity(self) -> usize {
        match self {
            Self::Copies => 0,
            Self::Rs4Plus2 => 2,
            Self::Rs6Plus3 => 3,
            Self::Rs5Plus4 => 4,
        }
    }

    /// How many pieces there are in all.
    pub fn pieces(self) -> usize {
        self.data() + self.parity()
    }

    /// The most members that a group which takes new chunks may have in one failure domain, if pieces
    /// `may_share` one. A chunk is saved with all its pieces but one, and must then survive any domain (P1).
    pub fn most_in_a_domain(self, may_share: bool) -> usize {
        if may_share && self.is_coded() { self.parity() - 1 } else { 1 }
    }

    /// Whether chunks are kept as pieces, and not as copies.
    pub fn is_coded(self) -> bool {
        self != Self::Copies
    }
}

impl std::fmt::Display for Scheme {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Copies => f.write_str("copies"),
            coded => write!(f, "{}+{}", coded.data(), coded.parity()),
        }
    }
}

impl Chunk {
    /// The chunk as a storage node describes it, with a column's id in place of its group.
    #[must_use]
    pub fn in_column(self, column: ColumnId) -> Self {
        Self { group: GroupId(column.0), ..self }
    }

    /// The column of a chunk that is described as by [`in_column`](Self::in_column). For copies,
    /// the two descriptions are the same.
    pub fn column_id(&self) -> ColumnId {
        ColumnId(self.group.0)
    }

    /// Whether this program knows the chunk's scheme. If not, [`Chunk::scheme`] wrongly says copies.
    pub fn has_known_scheme(&self) -> bool {
        Scheme::try_from(self.scheme).is_ok()
    }
}

impl ClusterMap {
    /// Each group, with its id.
    pub fn groups_by_id(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        (0..).map(GroupId).zip(&self.groups)
    }
}

impl StorageNode {
    /// Its address without the port. Nodes that have the same are on one machine.
    pub fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }
}

impl Group {
    /// Its members, given that it is group `id`.
    pub fn members_of(&self, id: GroupId) -> impl Iterator<Item = Holder> {
        let holder = move |(&node, position)| self.holder(id, node, position);
        self.members.iter().zip(0..).map(holder)
    }

    /// Its leavers, given that it is group `id`.
    pub fn leavers_of(&self, id: GroupId) -> impl Iterator<Item = Holder> {
        let positions = self.leaver_positions.iter().copied().chain(std::iter::repeat(0));
        let holder = move |(&node, position)| self.holder(id, node, position);
        self.leavers.iter().zip(positions).map(holder)
    }

    /// Its members, and then its leavers.
    pub fn holders_of(&self, id: GroupId) -> impl Iterator<Item = Holder> {
        self.members_of(id).chain(self.leavers_of(id))
    }

    fn holder(&self, group: GroupId, node: NodeId, position: u32) -> Holder {
        let position = self.scheme().is_coded().then_some(position as u8);
        Holder { node, column: Column { group, position } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_column_has_a_number_of_its_own() {
        let group = GroupId(70_000);
        let columns = [None, Some(0), Some(8)].map(|position| Column { group, position });
        assert_eq!(columns.map(|column| column.id().0), [70_000, 0x0101_1170, 0x0901_1170]);
        assert_eq!(columns.map(|column| column.id().column()), columns);
    }
}

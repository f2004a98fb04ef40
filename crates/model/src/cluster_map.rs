//! The cluster map's three parts, and how they are stored as one message.

use std::ops::{Deref, DerefMut};

use prost::bytes::{Buf, BufMut};
use prost::encoding::{DecodeContext, WireType};
use prost::{DecodeError, Message};

use crate::cluster::{KeeperState, StorageNode, StoredPolicy, Topology};

/// All that the root shard tells every node. Most want only its topology, to which it dereferences.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClusterMap {
    /// Its epoch and stamp are those of the whole map.
    pub topology: Topology,
    /// Gateways change it, for operators.
    pub policy: StoredPolicy,
    /// It lets the next keeper go on, and any keeper report.
    pub keeper: KeeperState,
}

impl StorageNode {
    /// The `fullness` of one that is to get no more writes.
    pub const FULL: u32 = 1000;
}

impl Topology {
    /// Puts `level` in force, unless a later one is.
    pub fn raise_level(&mut self, level: u32) {
        let levels = self.levels.get_or_insert_default();
        (levels.level, levels.floor) = (levels.level.max(level), levels.floor.max(level));
    }
}

impl From<Topology> for ClusterMap {
    fn from(topology: Topology) -> Self {
        Self { topology, ..Self::default() }
    }
}

impl Deref for ClusterMap {
    type Target = Topology;

    fn deref(&self) -> &Topology {
        &self.topology
    }
}

impl DerefMut for ClusterMap {
    fn deref_mut(&mut self) -> &mut Topology {
        &mut self.topology
    }
}

impl Message for ClusterMap {
    fn encode_raw(&self, buf: &mut impl BufMut) {
        self.topology.encode_raw(buf);
        self.policy.encode_raw(buf);
        self.keeper.encode_raw(buf);
    }

    fn merge_field(
        &mut self,
        tag: u32,
        wire_type: WireType,
        buf: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        match tag {
            20..=22 | 65 | 70 | 80..=82 | 110 => {
                self.policy.merge_field(tag, wire_type, buf, context)
            }
            11 | 15 | 16 | 18 | 19 | 23..=26 | 32 | 50 | 57 | 60 | 61 | 71 | 72 | 97 => {
                self.keeper.merge_field(tag, wire_type, buf, context)
            }
            _ => self.topology.merge_field(tag, wire_type, buf, context),
        }
    }

    fn encoded_len(&self) -> usize {
        self.topology.encoded_len() + self.policy.encoded_len() + self.keeper.encoded_len()
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use prost::encoding::encode_key;

    use super::*;

    /// It tries every number, so it also covers the fields that are added later.
    #[test]
    fn each_field_goes_to_the_one_part_that_has_it() {
        let mut known = 0;
        // A number, a message or a string, and a fixed number.
        let values = [
            (WireType::Varint, &[1][..]),
            (WireType::LengthDelimited, &[2, 0x78, 1]),
            (WireType::SixtyFourBit, &[1; 8]),
        ];
        for (tag, (wire_type, value)) in (1..200).flat_map(|tag| values.map(|it| (tag, it))) {
            let mut bytes = Vec::new();
            encode_key(tag, wire_type, &mut bytes);
            bytes.extend(value);
            let parts = ClusterMap {
                topology: Message::decode(&*bytes).unwrap_or_default(),
                policy: Message::decode(&*bytes).unwrap_or_default(),
                keeper: Message::decode(&*bytes).unwrap_or_default(),
            };
            assert_eq!(ClusterMap::decode(&*bytes).unwrap_or_default(), parts, "field {tag}");
            assert_eq!(ClusterMap::decode(&*parts.encode_to_vec()).as_ref(), Ok(&parts));
            known += usize::from(parts != ClusterMap::default());
        }
        assert!(known >= 30, "{known}");
    }
}

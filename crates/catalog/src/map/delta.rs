//! The difference between two cluster maps, so that a change costs each node its own size and not
//! the whole map's.
//!
//! It works on the encoded maps, a protobuf field at a time, and so knows nothing of what is in them.

use std::collections::HashMap;

use keelhaul_model::checksum::crc32c;
use prost::Message;
use prost::encoding::{DecodeContext, decode_key, skip_field};

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Delta {
    #[prost(message, repeated, tag = "1")]
    pieces: Vec<Piece>,
    /// Of the result.
    #[prost(fixed32, tag = "2")]
    checksum: u32,
}

/// A run of the old bytes, and then some new ones.
#[derive(Clone, PartialEq, Message)]
struct Piece {
    #[prost(uint32, tag = "1")]
    offset: u32,
    #[prost(uint32, tag = "2")]
    length: u32,
    #[prost(bytes = "vec", tag = "3")]
    added: Vec<u8>,
}

impl Delta {
    pub(crate) fn between(old: &[u8], new: &[u8]) -> Self {
        let offsets: HashMap<_, _> = fields(old).map(|(offset, field)| (field, offset)).collect();
        let (mut pieces, mut piece) = (Vec::new(), Piece::default());
        for (_, field) in fields(new) {
            let next = (piece.offset + piece.length) as usize;
            if piece.added.is_empty() && old[next..].starts_with(field) {
                piece.length += field.len() as u32;
            } else if let Some(&offset) = offsets.get(field) {
                let (offset, length) = (offset as u32, field.len() as u32);
                pieces.push(std::mem::replace(&mut piece, Piece { offset, length, added: vec![] }));
            } else {
                piece.added.extend_from_slice(field);
            }
        }
        pieces.push(piece);
        Self { pieces, checksum: crc32c(new) }
    }

    /// `None` if `old` is not what this was made from.
    pub(crate) fn apply(&self, old: &[u8]) -> Option<Vec<u8>> {
        let mut new = Vec::with_capacity(old.len());
        for Piece { offset, length, added } in &self.pieces {
            new.extend_from_slice(old.get(*offset as usize..)?.get(..*length as usize)?);
            new.extend_from_slice(added);
        }
        (crc32c(&new) == self.checksum).then_some(new)
    }
}

/// The outermost fields of a message, each with its offset.
fn fields(message: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let mut rest = message;
    std::iter::from_fn(move || {
        let start = message.len() - rest.len();
        let (tag, wire_type) = decode_key(&mut rest).ok()?;
        skip_field(wire_type, tag, &mut rest, DecodeContext::default()).ok()?;
        Some((start, &message[start..message.len() - rest.len()]))
    })
}

#[cfg(test)]
mod tests {
    use keelhaul_model::cluster::{ClusterMap, Group, Topology};
    use keelhaul_model::{Epoch, NodeId};
    use proptest::prelude::*;

    use super::*;

    fn encoded(groups: impl IntoIterator<Item = u32>) -> Vec<u8> {
        let group = |n| Group {
            epoch: Epoch(1),
            members: [n, n + 1, n + 2].map(NodeId).into(),
            ..Group::default()
        };
        let groups = groups.into_iter().map(group).collect();
        ClusterMap::from(Topology { groups, partitions: 16, ..Topology::default() }).encode_to_vec()
    }

    proptest! {
        #[test]
        fn a_delta_makes_the_new_map_of_the_old(old: Vec<u8>, new: Vec<u8>) {
            let [old, new] = [old, new].map(|it| encoded(it.into_iter().map(|n| u32::from(n % 9))));
            prop_assert_eq!(Delta::between(&old, &new).apply(&old), Some(new));
        }
    }

    #[test]
    fn a_small_change_to_a_large_map_is_small_and_fits_no_other_map() {
        let old = encoded(0..8000);
        let delta =
            Delta::between(&old, &encoded((0..8000).map(|n| n + 9000 * u32::from(n == 70))));
        assert!(delta.encoded_len() < 64, "{}", delta.encoded_len());
        assert_eq!(delta.apply(&encoded(1..8001)), None);
    }
}

//! The difference between two cluster maps, so that a change costs each node its own size and not
//! the whole map's.

use bytes::Bytes;
use keelhaul_model::Paged;
use keelhaul_model::cluster::ClusterMap;
use prost::Message;

use super::lists::{self, Item, List, Visitor};

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Delta {
    /// Of the map that it follows.
    #[prost(fixed64, optional, tag = "3")]
    stamp: Option<u64>,
    /// All of the new map but its [lists].
    #[prost(message, required, tag = "4")]
    rest: ClusterMap,
    /// In the order of the lists. One that has no piece is as it was.
    #[prost(message, repeated, tag = "5")]
    pieces: Vec<Piece>,
}

/// A run of a list's old items, and then some new ones.
#[derive(Clone, PartialEq, Message)]
struct Piece {
    #[prost(uint32, tag = "1")]
    list: u32,
    #[prost(uint32, tag = "2")]
    offset: u32,
    #[prost(uint32, tag = "3")]
    length: u32,
    #[prost(bytes = "bytes", repeated, tag = "4")]
    added: Vec<Bytes>,
}

impl Delta {
    pub(crate) fn between(old: &ClusterMap, new: &ClusterMap) -> Self {
        let (mut rest, mut differ) = (new.clone(), Differ(Vec::new()));
        lists::visit(old, &mut rest, &mut differ);
        Self { stamp: Some(old.stamp), rest, pieces: differ.0 }
    }

    /// `None` if `old` is not what this was made from.
    pub(crate) fn apply(self, old: &ClusterMap) -> Option<ClusterMap> {
        let (mut new, mut patcher) = (self.rest, Patcher(&self.pieces));
        (self.stamp == Some(old.stamp) && new.epoch == old.epoch.next()).then_some(())?;
        lists::visit(old, &mut new, &mut patcher)?;
        patcher.0.is_empty().then_some(new)
    }
}

/// Takes each list out of the new map, and notes how it differs.
struct Differ(Vec<Piece>);

impl Visitor for Differ {
    fn visit<L: List>(&mut self, number: u8, old: &L, new: &mut L) -> Option<()> {
        let new = std::mem::take(new);
        if *old != new {
            self.0.extend(pieces(number.into(), &old.to_paged(), &new.to_paged()));
        }
        Some(())
    }
}

/// They are few if items have been replaced, removed, or added at the end, as the map's are.
fn pieces<T: Item>(list: u32, old: &Paged<T>, new: &Paged<T>) -> Vec<Piece> {
    let (mut pieces, mut piece) = (Vec::new(), Piece { list, ..Piece::default() });
    let (mut from, mut at) = (0, 0);
    while let Some(item) = new.get(at) {
        let length = new.common_run(at, old, from);
        if length > 0 {
            let next =
                Piece { list, offset: from as u32, length: length as u32, added: Vec::new() };
            pieces.push(std::mem::replace(&mut piece, next));
            (from, at) = (from + length, at + length);
        } else if old.len() + at > new.len() + from || old.get(from + 1) == Some(item) {
            from += 1;
        } else {
            piece.added.push(item.encode_to_vec().into());
            let is_inserted = new.get(at + 1).is_some_and(|next| old.get(from) == Some(next));
            (from, at) = (from + usize::from(!is_inserted), at + 1);
        }
    }
    pieces.push(piece);
    pieces
}

/// Fills each list of the new map. It has the pieces that are left.
struct Patcher<'a>(&'a [Piece]);

impl Visitor for Patcher<'_> {
    fn visit<L: List>(&mut self, number: u8, old: &L, new: &mut L) -> Option<()> {
        let count = self.0.iter().take_while(|it| it.list == u32::from(number)).count();
        if count == 0 {
            *new = old.clone();
            return Some(());
        }
        let (old, mut items) = (old.to_paged(), Paged::default());
        for Piece { offset, length, added, .. } in self.0.split_off(..count)? {
            let end =
                (*offset as usize).checked_add(*length as usize).filter(|it| *it <= old.len())?;
            items.extend_from(&old, *offset as usize..end);
            for item in added {
                items.push(Message::decode(&item[..]).ok()?);
            }
        }
        *new = L::from_paged(items);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::cluster::{Group, Topology};
    use keelhaul_model::{Epoch, NodeId};
    use proptest::prelude::*;

    use super::*;

    fn map(epoch: u64, groups: impl IntoIterator<Item = u32>) -> ClusterMap {
        let group = |n| Group {
            epoch: Epoch(1),
            members: [n, n + 1, n + 2].map(NodeId).into(),
            ..Group::default()
        };
        let (epoch, stamp, groups) = (Epoch(epoch), epoch, groups.into_iter().map(group).collect());
        ClusterMap::from(Topology { epoch, stamp, groups, partitions: 16, ..Topology::default() })
    }

    proptest! {
        #[test]
        fn a_delta_makes_the_new_map_of_the_old(old: Vec<u8>, new: Vec<u8>, incarnations: [Vec<u8>; 2]) {
            let [mut old, mut new] = [(1, old), (2, new)].map(|it| map(it.0, it.1.into_iter().map(|n| u32::from(n % 9))));
            [old.keeper.audited_incarnations, new.keeper.audited_incarnations] =
                incarnations.map(|it| it.into_iter().map(|n| (u32::from(n % 9), n.into())).collect());
            let delta = Delta::decode(&*Delta::between(&old, &new).encode_to_vec()).unwrap();
            prop_assert_eq!(delta.apply(&old), Some(new));
        }
    }

    #[test]
    fn a_small_change_to_a_large_map_is_small_and_fits_no_other_map() {
        let (old, without) = (map(1, 0..8000), |gone| (0..8000).filter(move |n| *n != gone));
        for new in [
            map(2, (0..8000).map(|n| n + 9000 * u32::from(n == 70))),
            map(2, without(70).chain([9000])),
            map(2, (0..70).chain([9000]).chain(70..8000)),
            map(2, 500..8000),
        ] {
            let delta = Delta::between(&old, &new);
            assert!(delta.encoded_len() < 96, "{}", delta.encoded_len());
            let other = ClusterMap::from(Topology { stamp: 7, ..map(1, 1..8001).topology });
            assert_eq!(delta.clone().apply(&other), None);
            assert_eq!(delta.apply(&old), Some(new));
        }
    }

    #[test]
    fn the_new_map_shares_every_page_that_has_not_changed() {
        let (old, new) =
            (map(1, 0..8000), map(2, (0..8000).map(|n| n + 9000 * u32::from(n == 70))));
        let new = Delta::between(&old, &new).apply(&old).unwrap();
        let pages = old.groups.pages().zip(new.groups.pages());
        assert_eq!(pages.filter(|(old, new)| !std::ptr::eq(*old, *new)).count(), 1);
    }
}

//! Several nodes' inventories of a group, merged in order of chunk id, a stretch at a time.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use keelhaul_model::Error;
use keelhaul_model::chunk::{Chunk, ChunkId, Holding, InventoryPage, Owner, UploadId};

use crate::fleet::Fleet;

/// A chunk id that can be ordered and hashed. The order is that of inventories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Key {
    pub(crate) started_ms: u64,
    pub(crate) random: u64,
    pub(crate) sequence: u32,
}

impl Key {
    pub(crate) fn of(chunk: &Chunk) -> Self {
        let ChunkId { upload, sequence } = chunk.id.unwrap_or_default();
        let UploadId { started_ms, random } = upload.unwrap_or_default();
        Self { started_ms, random, sequence }
    }

    pub(crate) fn upload(self) -> UploadId {
        UploadId { started_ms: self.started_ms, random: self.random }
    }

    pub(crate) fn id(self) -> ChunkId {
        ChunkId { upload: Some(self.upload()), sequence: self.sequence }
    }
}

/// What each node holds of one chunk.
#[derive(Clone, Debug)]
pub(crate) struct Copies {
    pub(crate) key: Key,
    pub(crate) held: Vec<(u32, Holding)>,
}

impl Copies {
    /// What the chunk should be: what most of its undamaged copies say, or if there are none, what
    /// a damaged one can still say. A tie is not for the keeper to break.
    pub(crate) fn model(&self) -> Option<&Holding> {
        let holdings = || self.held.iter().map(|(_, holding)| holding);
        let good = || holdings().filter(|holding| !holding.damaged);
        let count = good().count();
        if count == 0 {
            return holdings().find(|holding| holding.owner.is_some());
        }
        good().find(|one| 2 * good().filter(|other| other.chunk == one.chunk).count() > count)
    }

    /// The nodes whose copies are undamaged, and right in id, size and checksum.
    pub(crate) fn intact(&self) -> impl Iterator<Item = u32> {
        let model = self.model().map(|model| model.chunk);
        let intact = self.held.iter().filter(move |(_, it)| !it.damaged && Some(it.chunk) == model);
        intact.map(|(node, _)| *node)
    }

    pub(crate) fn is_intact_on(&self, node: u32) -> bool {
        self.intact().any(|holder| holder == node)
    }

    pub(crate) fn owner(&self) -> Option<&Owner> {
        self.model()?.owner.as_ref()
    }
}

pub(crate) struct Walk<'a> {
    fleet: &'a Fleet,
    group: u32,
    nodes: &'a [u32],
    after: Option<Key>,
    ended: bool,
}

impl<'a> Walk<'a> {
    /// Covers the chunks whose uploads started at `from_ms` or later.
    pub(crate) fn new(fleet: &'a Fleet, group: u32, nodes: &'a [u32], from_ms: u64) -> Self {
        let last_of = |started_ms| Key { started_ms, random: u64::MAX, sequence: u32::MAX };
        Self { fleet, group, nodes, after: from_ms.checked_sub(1).map(last_of), ended: false }
    }

    /// The next stretch, of a few thousand chunks at most.
    pub(crate) async fn next(&mut self) -> Result<Option<Vec<Copies>>, Error> {
        if self.ended {
            return Ok(None);
        }
        let page = |&node: &u32| self.fleet.inventory(node, self.group, self.after.map(Key::id));
        let pages = try_join_all(self.nodes.iter().map(page)).await?;
        let (stretch, horizon) = merge(self.nodes.iter().copied().zip(pages).collect());
        (self.after, self.ended) = (horizon, horizon.is_none());
        Ok(Some(stretch))
    }

    /// What the nodes now hold of `chunks`, which are in order. Those that none has are left out.
    pub(crate) async fn revisit(&self, chunks: &[Copies]) -> Result<Vec<Copies>, Error> {
        let (Some(first), Some(last)) = (chunks.first(), chunks.last()) else {
            return Ok(Vec::new());
        };
        let wanted = |it: &Copies| chunks.binary_search_by_key(&it.key, |it| it.key).is_ok();
        let mut walk = Walk::new(self.fleet, self.group, self.nodes, first.key.started_ms);
        let mut found = Vec::new();
        while walk.after < Some(last.key)
            && let Some(stretch) = walk.next().await?
        {
            found.extend(stretch.into_iter().filter(wanted));
        }
        Ok(found)
    }
}

/// Joins pages as far as the horizon: the end of the shortest that has more to come. Beyond it, a
/// chunk's absence from that page would mean nothing.
fn merge(pages: Vec<(u32, InventoryPage)>) -> (Vec<Copies>, Option<Key>) {
    let key = |holding: &Holding| Key::of(&holding.chunk.unwrap_or_default());
    let cut_short = pages.iter().filter(|(_, page)| page.more);
    let horizon = cut_short.filter_map(|(_, page)| page.holdings.last().map(key)).min();
    let mut chunks = BTreeMap::<_, Vec<_>>::new();
    for (node, page) in pages {
        for holding in page.holdings {
            if horizon.is_none_or(|horizon| key(&holding) <= horizon) {
                chunks.entry(key(&holding)).or_default().push((node, holding));
            }
        }
    }
    (chunks.into_iter().map(|(key, held)| Copies { key, held }).collect(), horizon)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holding(started_ms: u64, checksum: u64, damaged: bool) -> Holding {
        let id = Some(Key { started_ms, random: 0, sequence: 0 }.id());
        let chunk = Some(Chunk { id, checksum, ..Chunk::default() });
        Holding { chunk, owner: Some(Owner::default()), damaged }
    }

    #[test]
    fn a_chunk_beyond_a_nodes_page_is_not_taken_to_be_missing_there() {
        let page = |times: &[u64], more| InventoryPage {
            holdings: times.iter().map(|&time| holding(time, 0, false)).collect(),
            more,
        };
        let pages =
            vec![(1, page(&[1, 2, 3], true)), (2, page(&[1, 3, 4], true)), (3, page(&[], false))];
        let (stretch, horizon) = merge(pages);
        let holders: Vec<Vec<_>> = stretch.iter().map(|it| it.intact().collect()).collect();
        assert_eq!(holders, [vec![1, 2], vec![1], vec![1, 2]]);
        assert_eq!(horizon.map(|key| key.started_ms), Some(3));
    }

    #[test]
    fn p4_f_a_damaged_or_outvoted_copy_is_no_copy() {
        let intact = |copies: &[(u64, bool)]| {
            let held = (1..).zip(copies).map(|(node, &(sum, bad))| (node, holding(1, sum, bad)));
            let key = Key { started_ms: 1, random: 0, sequence: 0 };
            Copies { key, held: held.collect() }.intact().collect::<Vec<_>>()
        };
        assert_eq!(intact(&[(7, true), (7, false), (7, false)]), [2, 3]);
        assert_eq!(intact(&[(8, false), (7, false), (7, false)]), [2, 3]);
        assert_eq!(intact(&[(8, true), (8, true), (7, false)]), [3]);
        assert!(intact(&[(8, false), (7, false)]).is_empty());
    }
}

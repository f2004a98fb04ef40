//! Several nodes' inventories of a group, merged in order of chunk id, a stretch at a time.

use std::collections::{BTreeMap, HashSet};

use futures::future::join_all;
use keelhaul_coding::CodedChunk;
use keelhaul_model::Error;
use keelhaul_model::chunk::{
    Chunk, ChunkId, Holding, Inventory, InventoryPage, Owner, Scheme, UploadId,
};
use keelhaul_model::column::Holder;
use parking_lot::Mutex;

use crate::storage_admin::StorageAdmin;

/// Each skip tries so many times as many pages as the last, until it meets a difference.
const SKIP_FACTOR: u32 = 4;
const MAX_SKIPPED_PAGES: u32 = 64;

/// A chunk id that can be ordered and hashed. The order is that of inventories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ChunkKey {
    pub(crate) started_ms: u64,
    pub(crate) random: u64,
    pub(crate) sequence: u32,
}

impl ChunkKey {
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

    /// The greatest key that is less, whether or not a chunk has it.
    fn before(self) -> Option<Self> {
        let (random, sequence) = (u64::MAX, u32::MAX);
        Some(match self {
            Self { sequence: 1.., .. } => Self { sequence: self.sequence - 1, ..self },
            Self { random: 1.., .. } => Self { random: self.random - 1, sequence, ..self },
            _ => Self { started_ms: self.started_ms.checked_sub(1)?, random, sequence },
        })
    }
}

/// What each node holds of one chunk: a copy, or a piece.
#[derive(Clone, Debug)]
pub(crate) struct Copies {
    pub(crate) key: ChunkKey,
    pub(crate) held: Vec<(Holder, Holding)>,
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

    /// The holders whose copies or pieces are undamaged, and right in id, size and checksum.
    pub(crate) fn intact(&self) -> impl Iterator<Item = Holder> {
        let model = self.model().map(|model| model.chunk);
        let intact = self.held.iter().filter(move |(_, it)| !it.damaged && Some(it.chunk) == model);
        intact.map(|(holder, _)| *holder)
    }

    pub(crate) fn is_intact_on(&self, holder: Holder) -> bool {
        self.intact().any(|intact| intact == holder)
    }

    pub(crate) fn scheme(&self) -> Scheme {
        self.chunk().map_or(Scheme::Copies, |chunk| chunk.scheme())
    }

    fn chunk(&self) -> Option<Chunk> {
        self.model().or(self.held.first().map(|(_, holding)| holding))?.chunk
    }

    /// Whether it could still be read without any one of its intact copies or pieces.
    pub(crate) fn has_spare(&self) -> bool {
        distinct(self.intact()) > self.scheme().data()
    }

    /// Whether it has too few pieces to be read, and that is not for damage. Repair can do nothing
    /// for it. Nearly always its upload failed half way through the seals, or the collector could
    /// not reach all of it. If the catalog does name it, it is for the audit to report as lost.
    pub(crate) fn is_remnant(&self) -> bool {
        let Some(coded) = self.chunk().and_then(CodedChunk::new) else { return false };
        let held = self.held.iter().map(|(holder, _)| holder.column);
        let known: HashSet<_> = held.chain(coded.empty_columns()).map(|it| it.position).collect();
        known.len() < self.scheme().data() && self.held.iter().all(|(_, it)| !it.damaged)
    }

    pub(crate) fn owner(&self) -> Option<&Owner> {
        self.model()?.owner.as_ref()
    }
}

/// How many copies, or different pieces, these holders have between them.
pub(crate) fn distinct(holders: impl Iterator<Item = Holder>) -> usize {
    let part = |Holder { node, column }| column.position.ok_or(node);
    holders.map(part).collect::<HashSet<_>>().len()
}

/// How much to learn of each chunk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Detail {
    /// Enough to compare copies. Nodes have this in memory.
    Brief,
    /// Enough to copy it, or to ask the catalog about it. Each copy costs a read of a disk.
    Full,
}

pub(crate) struct Walk<'a> {
    storage: &'a StorageAdmin,
    holders: &'a [Holder],
    after: Option<ChunkKey>,
    ended: bool,
    unheard: Option<&'a Unheard>,
}

/// The holders that a walk has gone on without. What it found says nothing about them.
#[derive(Default)]
pub(crate) struct Unheard(Mutex<HashSet<Holder>>);

impl Unheard {
    pub(crate) fn contains(&self, holder: Holder) -> bool {
        self.0.lock().contains(&holder)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

impl<'a> Walk<'a> {
    /// Covers the chunks whose uploads started at `from_ms` or later.
    pub(crate) fn new(storage: &'a StorageAdmin, holders: &'a [Holder], from_ms: u64) -> Self {
        let after = ChunkKey { started_ms: from_ms, random: 0, sequence: 0 }.before();
        Self { storage, holders, after, ended: false, unheard: None }
    }

    /// Has it add a holder that fails to `unheard` and go on, where it would otherwise fail too.
    pub(crate) fn sparing(self, unheard: &'a Unheard) -> Self {
        Self { unheard: Some(unheard), ..self }
    }

    /// The next stretch, of a few thousand chunks at most, in brief.
    pub(crate) async fn next(&mut self) -> Result<Option<Vec<Copies>>, Error> {
        if self.ended {
            return Ok(None);
        }
        let (stretch, horizon) = self.stretch(self.after, u32::MAX, Detail::Brief).await?;
        (self.after, self.ended) = (horizon, horizon.is_none());
        Ok(Some(stretch))
    }

    /// Passes over the chunks that every holder has, undamaged, without listing them. It stops some way
    /// before the next that they differ in. Any failure is left for [`next`](Self::next) to meet.
    pub(crate) async fn skip_alike(&mut self) {
        let (mut sum_pages, mut has_overshot) = (SKIP_FACTOR, false);
        while !self.ended && sum_pages > 1 {
            match self.common_stretch(sum_pages).await {
                Some(horizon) => (self.after, self.ended) = (horizon, horizon.is_none()),
                None => (sum_pages, has_overshot) = (sum_pages / SKIP_FACTOR, true),
            }
            if !has_overshot {
                sum_pages = (sum_pages * SKIP_FACTOR).min(MAX_SKIPPED_PAGES);
            }
        }
    }

    /// If all holders have the same in their next pages, the last chunk of those, unless none follows.
    async fn common_stretch(&self, sum_pages: u32) -> Option<Option<ChunkKey>> {
        let after = self.after.map(ChunkKey::id);
        let sums = self.heard().map(async |holder| {
            let request =
                Inventory { column: holder.column.id(), after, limit: 0, brief: true, sum_pages };
            let page = self.storage.inventory(holder.node, request).await.ok()?;
            let last = page.holdings.last().and_then(|it| it.chunk).filter(|_| page.more);
            Some((page.sum?, last.as_ref().map(ChunkKey::of)))
        });
        let sums = join_all(Vec::from_iter(sums)).await;
        let (_, horizon) = (*sums.first()?)?;
        sums.iter().all(|sum| *sum == sums[0]).then_some(horizon)
    }

    pub(crate) fn heard(&self) -> impl Iterator<Item = Holder> {
        self.holders.iter().copied().filter(|it| self.unheard.is_none_or(|set| !set.contains(*it)))
    }

    /// What the nodes now hold of `chunks`, which are in order. Those that none has are left out.
    pub(crate) async fn revisit(
        &self,
        mut chunks: &[Copies],
        detail: Detail,
    ) -> Result<Vec<Copies>, Error> {
        let mut found = Vec::new();
        // Pages are no longer than the list, and skip the gaps in it.
        while let Some(first) = chunks.first() {
            let (stretch, horizon) =
                self.stretch(first.key.before(), chunks.len() as u32, detail).await?;
            let wanted = |it: &Copies| chunks.binary_search_by_key(&it.key, |it| it.key).is_ok();
            found.extend(stretch.into_iter().filter(wanted));
            let covered =
                chunks.partition_point(|it| horizon.is_none_or(|horizon| it.key <= horizon));
            chunks = &chunks[covered..];
        }
        Ok(found)
    }

    async fn stretch(
        &self,
        after: Option<ChunkKey>,
        limit: u32,
        detail: Detail,
    ) -> Result<(Vec<Copies>, Option<ChunkKey>), Error> {
        let (after, brief) = (after.map(ChunkKey::id), detail == Detail::Brief);
        let answers = self.heard().map(async |holder| {
            let page = Inventory { column: holder.column.id(), after, limit, brief, sum_pages: 0 };
            (holder, self.storage.inventory(holder.node, page).await)
        });
        let mut pages = Vec::new();
        for (holder, answer) in join_all(Vec::from_iter(answers)).await {
            match (answer, self.unheard) {
                (Ok(page), _) => pages.push((holder, page)),
                (Err(error), None) => return Err(error),
                (Err(error), Some(unheard)) => {
                    tracing::warn!(%holder.node, %error, "going on without an inventory");
                    unheard.0.lock().insert(holder);
                }
            }
        }
        Ok(merge(pages))
    }
}

/// Joins pages as far as the horizon: the end of the shortest that has more to come. Beyond it, a
/// chunk's absence from that page would mean nothing.
fn merge(pages: Vec<(Holder, InventoryPage)>) -> (Vec<Copies>, Option<ChunkKey>) {
    let key = |holding: &Holding| ChunkKey::of(&holding.chunk.unwrap_or_default());
    let cut_short = pages.iter().filter(|(_, page)| page.more);
    let horizon = cut_short.filter_map(|(_, page)| page.holdings.last().map(key)).min();
    let mut chunks = BTreeMap::<_, Vec<_>>::new();
    for (holder, page) in pages {
        for holding in page.holdings {
            if horizon.is_none_or(|horizon| key(&holding) <= horizon) {
                chunks.entry(key(&holding)).or_default().push((holder, holding));
            }
        }
    }
    (chunks.into_iter().map(|(key, held)| Copies { key, held }).collect(), horizon)
}

#[cfg(test)]
pub(crate) mod tests {
    use keelhaul_model::column::Column;
    use keelhaul_model::{GroupId, NodeId};

    use super::*;

    /// A node that has copies of group 0.
    pub(crate) fn copies_on(node: u32) -> Holder {
        Holder { node: NodeId(node), column: Column::default() }
    }

    /// A node that has the pieces of a position of group 0.
    pub(crate) fn pieces_on(node: u32, position: u8) -> Holder {
        Holder {
            node: NodeId(node),
            column: Column { group: GroupId(0), position: Some(position) },
        }
    }

    fn holding(started_ms: u64, checksum: u64, damaged: bool) -> Holding {
        let id = Some(ChunkKey { started_ms, random: 0, sequence: 0 }.id());
        let chunk = Some(Chunk { id, checksum, ..Chunk::default() });
        Holding { chunk, owner: Some(Owner::default()), damaged }
    }

    #[test]
    fn a_chunk_beyond_a_nodes_page_is_not_taken_to_be_missing_there() {
        let page = |times: &[u64], more| InventoryPage {
            holdings: times.iter().map(|&time| holding(time, 0, false)).collect(),
            more,
            sum: None,
        };
        let pages = [page(&[1, 2, 3], true), page(&[1, 3, 4], true), page(&[], false)];
        let (stretch, horizon) = merge((1..).map(copies_on).zip(pages).collect());
        let holders: Vec<Vec<_>> =
            stretch.iter().map(|it| it.intact().map(|it| it.node.0).collect()).collect();
        assert_eq!(holders, [vec![1, 2], vec![1], vec![1, 2]]);
        assert_eq!(horizon.map(|key| key.started_ms), Some(3));
    }

    #[test]
    fn the_key_before_borrows_like_a_subtraction() {
        let key = |started_ms, random, sequence| ChunkKey { started_ms, random, sequence };
        assert_eq!(key(5, 5, 5).before(), Some(key(5, 5, 4)));
        assert_eq!(key(5, 5, 0).before(), Some(key(5, 4, u32::MAX)));
        assert_eq!(key(5, 0, 0).before(), Some(key(4, u64::MAX, u32::MAX)));
        assert_eq!(key(0, 0, 0).before(), None);
    }

    #[test]
    fn p1_h_two_holders_of_one_position_have_one_piece() {
        assert_eq!(judge(1 << 20, &[0, 1, 2, 3, 5], false), (true, false));
        assert_eq!(judge(1 << 20, &[0, 1, 2, 3, 3, 0], false), (false, false));
        assert_eq!(judge(1 << 20, &[0, 1, 2, 2, 2, 2], false), (false, true));
        assert_eq!(judge(1 << 20, &[0, 1], true), (false, false));
    }

    #[test]
    fn p1_h_a_chunk_of_one_block_is_no_remnant_while_it_has_a_piece_that_is_not_empty() {
        assert_eq!(judge(100, &[5], false), (false, false));
        assert_eq!(judge(100, &[1, 2, 3], false), (false, true));
    }

    /// Whether a chunk of 4+2 has a spare, and whether it is a remnant. Its positions are its indexes.
    fn judge(size: u32, positions: &[u8], damaged: bool) -> (bool, bool) {
        let mut holding = holding(1, 7, damaged);
        let scheme = Scheme::Rs4Plus2.into();
        holding.chunk = holding.chunk.map(|chunk| Chunk { size, scheme, ..chunk });
        let held = (1..).zip(positions).map(|(node, &at)| (pieces_on(node, at), holding.clone()));
        let copies = Copies { key: ChunkKey::of(&Chunk::default()), held: held.collect() };
        (copies.has_spare(), copies.is_remnant())
    }

    #[test]
    fn p4_f_a_damaged_or_outvoted_copy_is_no_copy() {
        let intact = |copies: &[(u64, bool)]| {
            let held = (1..)
                .map(copies_on)
                .zip(copies)
                .map(|(node, &(sum, bad))| (node, holding(1, sum, bad)));
            let key = ChunkKey { started_ms: 1, random: 0, sequence: 0 };
            Copies { key, held: held.collect() }.intact().map(|it| it.node.0).collect::<Vec<_>>()
        };
        assert_eq!(intact(&[(7, true), (7, false), (7, false)]), [2, 3]);
        assert_eq!(intact(&[(8, false), (7, false), (7, false)]), [2, 3]);
        assert_eq!(intact(&[(8, true), (8, true), (7, false)]), [3]);
        assert!(intact(&[(8, false), (7, false)]).is_empty());
    }
}

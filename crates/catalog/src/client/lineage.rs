//! Whether a whole cluster has been put back from a copy, which only someone outside it can notice (O-110).

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::ShardId;
use keelhaul_model::checksum::crc32c;
use keelhaul_model::note::{HISTORY_KEY, History, Mark, Order};
use keelhaul_model::object::BucketStanding;
use prost::Message;

use crate::transport::Proof;
use crate::{Catalog, Error, Result};

/// Each answer has a whole history.
const SHARDS_AT_ONCE: usize = 8;

/// A mirror's place has little room beside its cursor, so it keeps only this much of most reigns' ids.
const SHORT_ID: u64 = (1 << 28) - 1;

/// What a lineage has in the bits above a short id. It differs for a shard that was removed and added again,
/// and is 0 in the lineage of an older gateway.
fn creation(history: &History) -> u64 {
    (1 + u64::from(crc32c(&history.key)) % 16_383) * (SHORT_ID + 1)
}

/// The shards that a lineage is renewed for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shards {
    /// Only the root.
    Root,
    /// Each that has keys.
    All,
    /// Those of them that can be reached. The others keep their earlier marks.
    Reached,
}

/// The mark of each shard's last confirmed write. It begins as the root's [`Mark`] does.
#[derive(Message)]
struct Lineage {
    #[prost(uint64, tag = "1")]
    reign: u64,
    #[prost(uint64, tag = "2")]
    write: u64,
    #[prost(fixed64, tag = "3")]
    reign_id: u64,
    /// For each other shard: its id, and then those three.
    #[prost(uint64, repeated, tag = "4")]
    others: Vec<u64>,
}

impl Lineage {
    fn marks(&self) -> BTreeMap<u64, Mark> {
        let root = [0, self.reign, self.write, self.reign_id];
        let all = self.others.as_chunks().0.iter().copied().chain([root]);
        let marks =
            all.map(|[shard, reign, write, reign_id]| (shard, Mark { reign, write, reign_id }));
        marks.filter(|(_, mark)| mark.reign != 0).collect()
    }

    fn add(&mut self, shard: ShardId, Mark { reign, write, reign_id }: Mark, creation: u64) {
        match shard {
            ShardId(0) => (self.reign, self.write, self.reign_id) = (reign, write, reign_id),
            ShardId(id) => {
                self.others.extend([id.into(), reign, write, reign_id & SHORT_ID | creation])
            }
        }
    }
}

impl Catalog {
    /// The present lineage, and how it stands to an `earlier` one.
    pub async fn lineage(&self, earlier: &[u8], of: Shards) -> Result<BucketStanding> {
        let earlier = Lineage::decode(earlier).map_err(|it| Error::Invalid(it.to_string()))?;
        let (mut earlier, root) = (earlier.marks(), &self.router.maps.root.shard);
        let may_leave_out = of == Shards::Reached;
        // With an old map, it may not know of every shard.
        let partial = root.unless_unreached(may_leave_out, self.refresh_map()).await?.is_none();
        let map = self.map().await;
        let owners = map.ranges.iter().map(|it| it.shard).filter(|_| of != Shards::Root);
        let shards = BTreeSet::from_iter(owners.chain([ShardId(0)]));
        let tips = stream::iter(shards).map(|it| self.tip_of(it, may_leave_out));
        let mut tips = tips.buffered(SHARDS_AT_ONCE);
        let mut lineage = Lineage::default();
        let mut standing = BucketStanding { partial, ..BucketStanding::default() };
        while let Some(tip) = tips.try_next().await? {
            let Some((shard, history, confirmed)) = tip else {
                standing.partial = true;
                continue;
            };
            standing.reached.push(shard.0);
            // A leader that can confirm nothing has still begun its reign.
            let began = history.reigns.last().map_or(0, |it| it.after);
            let tip = history.tip(confirmed.unwrap_or(began));
            let (mark, creation) = (earlier.remove(&shard.0.into()), creation(&history));
            let is_of_another = |it: &Mark| {
                shard != ShardId(0) && ![0, creation].contains(&(it.reign_id & !SHORT_ID))
            };
            standing.unproven |= mark.as_ref().is_some_and(is_of_another);
            let mark = mark.filter(|it| !is_of_another(it));
            let is_ahead = |it: &Mark| confirmed.is_none() && it.reign == tip.reign;
            lineage.add(shard, mark.filter(is_ahead).unwrap_or(tip), creation);
            let Some(mark) = mark else { continue };
            let mut own = history.reigns.iter().filter(|it| it.number == mark.reign);
            let own = own.find(|it| (it.id ^ mark.reign_id) & SHORT_ID == 0);
            let mark = Mark { reign_id: own.map_or(mark.reign_id, |it| it.id), ..mark };
            standing.went_back |= history.lacks(&mark, confirmed.unwrap_or(u64::MAX));
            standing.unproven |= own.is_none();
        }
        if standing.partial {
            for (shard, mark) in earlier {
                lineage.add(ShardId(shard as u32), mark, mark.reign_id & !SHORT_ID);
            }
        } else {
            standing.unproven |= !earlier.is_empty();
            standing.reached.clear();
        }
        Ok(BucketStanding { lineage: lineage.encode_to_vec(), ..standing })
    }

    /// With the last write that its present reign has confirmed, if that is known.
    async fn tip_of(
        &self,
        id: ShardId,
        may_leave_out: bool,
    ) -> Result<Option<(ShardId, History, Option<u64>)>> {
        let retry = &mut self.router.retry();
        let routes = self.router.maps.routes(retry).await?;
        let gone = || Error::Unavailable(format!("shard {id} has just been removed"));
        let shard = routes.shard(id).ok_or_else(gone)?.with(Proof::None);
        let tip = async {
            let [history] = shard.values([HISTORY_KEY.into()], retry).await?;
            let history = History::decode(history.unwrap_or_default())
                .map_err(|it| Error::Corrupt(it.to_string()))?;
            let confirmed = shard.order(Order::default(), retry).await?.confirmed;
            let confirmed = confirmed.filter(|it| history.tip(it.write) == *it).map(|it| it.write);
            Ok((id, history, confirmed))
        };
        shard.unless_unreached(may_leave_out, tip).await
    }
}

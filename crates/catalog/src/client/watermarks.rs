//! A counter in each shard, by which an old copy of the shard can be told from the real one.

use bytes::Bytes;
use keelhaul_model::chunk::ShardMark;
use keelhaul_model::{ShardId, Term};

use super::retry::Retry;
use super::router::Router;
use super::shard::Shard;
use crate::format::commands::{Entry, Swap};
use crate::format::keys::WATERMARK;
use crate::format::records::Counter;
use crate::transport::Query;
use crate::transport::remote::lineage::Lineage;
use crate::{Error, Result, format};

/// Each shard's *watermark*, a number that only rises. Get it from
/// [`Catalog::watermarks`](crate::Catalog::watermarks).
#[derive(Clone, Copy)]
pub struct Watermarks<'a>(pub(super) &'a Router);

/// What a shard says of how far it has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// It is 0 until it is first raised.
    pub watermark: u64,
    /// A gateway has [shown](crate::transport::remote::lineage) that it lacks a confirmed write, or
    /// one of the marks that it was compared with shows that.
    pub has_gone_back: bool,
    /// The id of its latest [reign](crate::transport::remote::lineage), if it has had one.
    pub reign: Option<u64>,
    /// What it takes the [era](Lineage::era) to be.
    pub era: u64,
    /// What the era is, if this is the root.
    pub own_era: u64,
    /// If this is the root, it [serves no gateway](Lineage::is_unannounced) for now.
    pub is_unannounced: bool,
}

impl Watermarks<'_> {
    /// Reads it, and compares the shard with those of its `marks` that storage nodes have.
    pub async fn read(self, shard: ShardId, marks: &[ShardMark]) -> Result<Progress> {
        let (shard, retry) = (self.shard(shard).await?, &mut self.0.retry());
        let ([mark, stored], shown) = read_and_compare(&shard, marks, retry).await?;
        let watermark = format::decode_value::<Counter>(&mark)?.unwrap_or_default().value;
        let lineage = Lineage::read(&stored)?;
        let own_era = lineage.own_era(self.0.maps.routes(retry).await?.origin);
        let (reign, has_gone_back) = (lineage.reign(), shown.has_gone_back);
        let Lineage { era, is_unannounced, .. } = lineage;
        Ok(Progress { watermark, has_gone_back, reign, era, own_era, is_unannounced })
    }

    /// Makes one attempt to have a shard record that it lacks one of `marks`, if it does, so that it
    /// refuses gateways. Folders that are put in its place meanwhile are safe from that, since their
    /// leader changes the lineage before it writes.
    pub async fn show(self, shard: ShardId, marks: &[ShardMark]) -> Result<()> {
        let (shard, retry) = (self.shard(shard).await?, &mut self.0.retry());
        let ([_, stored], shown) = read_and_compare(&shard, marks, retry).await?;
        if shown != Lineage::read(&stored)? {
            shard.swap(shown.swap(stored), retry).await?;
        }
        Ok(())
    }

    /// The id of its present leader's [reign](crate::transport::remote::lineage). A shard cannot
    /// lose a write and then take another in the same reign.
    pub async fn reign(self, shard: ShardId) -> Result<u64> {
        let (shard, retry) = (self.shard(shard).await?, &mut self.0.retry());
        loop {
            let [stored] = shard.values([Lineage::KEY], retry).await?;
            let lineage = Lineage::read(&stored)?;
            let reign = lineage.reign();
            // A leader begins its reign only before a write, and only in a shard that has had one.
            let next = if reign.is_some() { lineage } else { lineage.with_reign(Term(1), 0) };
            if let (true, Some(reign)) = (shard.swap(next.swap(stored), retry).await?, reign) {
                return Ok(reign);
            }
        }
    }

    /// Has a shard serve gateways again, whatever it has lost so far. The same write puts its
    /// watermark `leap` above both what it is and what it had `reached`, and voids `marks`. It is a
    /// [`Conflict`](Error::Conflict) if the shard is no longer in that [`reign`](Self::reign).
    pub async fn accept(
        self,
        shard: ShardId,
        reign: u64,
        reached: u64,
        leap: u64,
        marks: &[ShardMark],
    ) -> Result<()> {
        let (shard, retry) = (self.shard(shard).await?, &mut self.0.retry());
        loop {
            let ([mark, stored], lineage) = read_and_compare(&shard, marks, retry).await?;
            let found = format::decode_value::<Counter>(&mark)?.unwrap_or_default().value;
            let value = found.max(reached).saturating_add(leap);
            if lineage.reign() != Some(reign) {
                return Err(Error::Conflict);
            }
            let mut swap = lineage.pardoned().swap(stored);
            swap.checks.push(Entry { key: WATERMARK, value: mark });
            swap.writes.push(Entry::new(WATERMARK, Some(&Counter { value })));
            if shard.swap(swap, retry).await? {
                return Ok(());
            }
        }
    }

    /// Tells a shard the [era](Lineage::era). Gateways do that too, but the one that
    /// needs to be refused is the one that does not know. And only this lowers it, as it must
    /// be if the root is put on other folders again.
    pub async fn pass_on_era(self, shard: ShardId) -> Result<()> {
        let (shard, retry) = (self.shard(shard).await?, &mut self.0.retry());
        // The root is read second, so an era that a gateway has just brought is not undone.
        let [stored] = shard.values([Lineage::KEY], retry).await?;
        let root = self.0.maps.root.shard.get::<Lineage>(Lineage::KEY, retry).await?;
        let origin = self.0.maps.routes(retry).await?.origin;
        let next = Lineage::read(&stored)?.in_era(root.unwrap_or_default().own_era(origin));
        shard.swap(next.swap(stored), retry).await.map(drop)
    }

    /// Raises it, if it is still at `from`. Says whether it is known to have been.
    pub async fn raise(self, shard: ShardId, from: u64, to: u64) -> Result<bool> {
        let entry = |value| Entry::new(WATERMARK, (value > 0).then_some(&Counter { value }));
        let swap = Swap { checks: vec![entry(from)], writes: vec![entry(to)], ..Swap::default() };
        self.shard(shard).await?.swap(swap, &mut self.0.retry()).await
    }

    async fn shard(self, id: ShardId) -> Result<Shard> {
        let routes = self.0.maps.routes(&mut self.0.retry()).await?;
        routes.shard(id).cloned().ok_or(Error::Conflict)
    }
}

/// The stored watermark and lineage, and what the latter would be if the shard were shown `marks`.
async fn read_and_compare(
    shard: &Shard,
    marks: &[ShardMark],
    retry: &mut Retry,
) -> Result<([Option<Bytes>; 2], Lineage)> {
    let answer = shard.read(Query::keys([WATERMARK, Lineage::KEY]), retry).await?;
    let mut values = answer.values.into_iter();
    let [watermark, stored] = std::array::from_fn(|_| values.next().flatten());
    let shown = Lineage::read(&stored)?.shown(marks, answer.tip);
    Ok(([watermark, stored], shown))
}

//! A counter in each shard, by which an old copy of the shard can be told from the real one.

use keelhaul_model::{ShardId, Term};

use super::router::Router;
use super::shard::Shard;
use crate::format::commands::{Entry, Swap};
use crate::format::keys::WATERMARK;
use crate::format::records::Counter;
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
    /// A gateway has [shown](crate::transport::remote::lineage) that it lacks a confirmed write.
    pub has_gone_back: bool,
    /// What it takes the [era](Lineage::era) to be.
    pub era: u64,
    /// What the era is, if this is the root.
    pub own_era: u64,
    /// If this is the root, it [serves no gateway](Lineage::is_unannounced) for now.
    pub is_unannounced: bool,
}

impl Watermarks<'_> {
    /// Reads it.
    pub async fn read(self, shard: ShardId) -> Result<Progress> {
        let (shard, retry) = (self.shard(shard).await?, &mut self.0.retry());
        let [mark, lineage] = shard.values([WATERMARK, Lineage::KEY], retry).await?;
        let watermark = format::decode_value::<Counter>(&mark)?.unwrap_or_default().value;
        let lineage = Lineage::read(&lineage)?;
        let own_era = lineage.own_era(self.0.maps.routes(retry).await?.origin);
        let Lineage { has_gone_back, era, is_unannounced, .. } = lineage;
        Ok(Progress { watermark, has_gone_back, era, own_era, is_unannounced })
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
    /// watermark `leap` above both what it is and what it had `reached`. It is a
    /// [`Conflict`](Error::Conflict) if the shard is no longer in that [`reign`](Self::reign).
    pub async fn accept(self, shard: ShardId, reign: u64, reached: u64, leap: u64) -> Result<()> {
        let (shard, retry) = (self.shard(shard).await?, &mut self.0.retry());
        loop {
            let [mark, stored] = shard.values([WATERMARK, Lineage::KEY], retry).await?;
            let found = format::decode_value::<Counter>(&mark)?.unwrap_or_default().value;
            let value = found.max(reached).saturating_add(leap);
            let lineage = Lineage::read(&stored)?;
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

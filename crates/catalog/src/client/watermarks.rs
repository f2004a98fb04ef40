//! A counter in each shard, by which an old copy of the shard can be told from the real one.

use keelhaul_model::ShardId;

use super::router::Router;
use super::shard::Shard;
use crate::format::commands::{Entry, Swap};
use crate::format::keys::WATERMARK;
use crate::format::records::Counter;
use crate::{Error, Result};

/// Each shard's *watermark*, a number that only rises. Get it from
/// [`Catalog::watermarks`](crate::Catalog::watermarks).
#[derive(Clone, Copy)]
pub struct Watermarks<'a>(pub(super) &'a Router);

impl Watermarks<'_> {
    /// It is 0 until it is first raised.
    pub async fn read(self, shard: ShardId) -> Result<u64> {
        let mark = self.shard(shard).await?.get::<Counter>(WATERMARK, &mut self.0.retry()).await?;
        Ok(mark.unwrap_or_default().value)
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

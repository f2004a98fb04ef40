//! Reads all of one shard, for a snapshot in its archive.

use bytes::Bytes;
use keelhaul_model::ShardId;
use keelhaul_model::note::{HISTORY_KEY, History, Mark, Order};
use prost::Message;

use crate::format::commands::Swap;
use crate::transport::{Proof, Query};
use crate::{Catalog, Error, Result};

/// How far a shard has come.
pub struct Reached {
    /// Of a confirmed write.
    pub mark: Mark,
    /// It lacks its key, which no storage node may have.
    pub history: History,
    /// The shard's logical clock.
    pub clock_ms: u64,
}

/// A place among all of a shard's keys but its history, which are read as table files.
pub struct Tables(Option<Bytes>);

impl Default for Tables {
    fn default() -> Self {
        Self(Some(Bytes::new()))
    }
}

impl Tables {
    /// No key of the catalog is as high.
    pub const END: Bytes = Bytes::from_static(b"\x80");

    /// For the next file, unless all have been read.
    pub fn query(&self) -> Option<Query> {
        let start = self.0.clone()?;
        let end = if start < HISTORY_KEY { HISTORY_KEY.into() } else { Self::END };
        Some(Query::span(start, end, None))
    }

    /// Moves on, by the `next` key of that query's answer.
    pub fn advance(&mut self, next: Option<Bytes>) {
        let is_before_history = self.0.as_ref().is_some_and(|start| *start < HISTORY_KEY);
        self.0 = next.or(is_before_history.then(|| [HISTORY_KEY, &[0]].concat().into()));
    }
}

impl Catalog {
    /// The history of a shard, without its key, and its logical clock.
    pub async fn history(&self, id: ShardId) -> Result<(History, u64)> {
        let retry = &mut self.router.retry();
        let query = Query::keys([HISTORY_KEY.into()]);
        let mut answer = self.shard(id, retry).await?.read(query, retry).await?;
        let history = History::decode(answer.values.pop().flatten().unwrap_or_default());
        let history = history.map_err(|why| Error::Corrupt(why.to_string()))?;
        Ok((History { key: Vec::new(), ..history }, answer.clock.now_ms))
    }

    /// Every write that any leader had begun before this call is at or before the mark, or never commits.
    pub async fn reached(&self, id: ShardId) -> Result<Reached> {
        let retry = &mut self.router.retry();
        let shard = self.shard(id, retry).await?;
        shard.with(Proof::Confirmed).swap(&self.router, Swap::default(), retry).await?;
        let (history, clock_ms) = self.history(id).await?;
        // An earlier leader may still answer, and knows less.
        let is_current = |mark: &Mark| *mark == history.tip(mark.write);
        let mark = shard.order(Order::default(), retry).await?.archived.filter(is_current);
        Ok(Reached { mark: mark.ok_or(Error::Conflict)?, history, clock_ms })
    }

    /// The next of a shard's `tables`, which may be empty.
    pub async fn next_table(&self, id: ShardId, tables: &mut Tables) -> Result<Option<Bytes>> {
        let (Some(query), retry) = (tables.query(), &mut self.router.retry()) else {
            return Ok(None);
        };
        let answer = self.shard(id, retry).await?.read(query, retry).await?;
        tables.advance(answer.next);
        Ok(Some(answer.file))
    }
}

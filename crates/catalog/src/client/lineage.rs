//! Whether a whole cluster has been put back from a copy, which only someone outside it can notice (O-110).

use keelhaul_model::note::{HISTORY_KEY, History, Mark, Order};
use prost::Message;

use crate::{Catalog, Error, Result};

impl Catalog {
    /// The mark of the root's last confirmed write, and whether it lacks the `earlier` one.
    pub async fn lineage(&self, earlier: Option<Mark>) -> Result<(Mark, bool)> {
        let (root, retry) = (&self.router.maps.root.shard, &mut self.router.retry());
        loop {
            let confirmed = root.order(Order::default(), retry).await?.confirmed;
            let [history] = root.values([HISTORY_KEY.into()], retry).await?;
            let history = History::decode(history.unwrap_or_default())
                .map_err(|it| Error::Corrupt(it.to_string()))?;
            // A deposed leader may have given it.
            if let Some(mark) = confirmed.filter(|it| history.tip(it.write) == *it) {
                return Ok((mark, earlier.is_some_and(|it| history.lacks(&it, mark.write))));
            }
            retry.pause("the root shard is changing its leader").await?;
        }
    }
}

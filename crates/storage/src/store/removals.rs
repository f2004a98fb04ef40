//! Lets the keeper's requests to delete chunks share their syncs.
//!
//! A deletion syncs every segment that has one of its chunks, and a request holds a few chunks of
//! one group, scattered over many segments. One request at a time, a busy disk deletes more slowly
//! than clients overwrite. So all the requests that queued during one deletion make up the next.

use std::collections::BTreeSet;
use std::sync::Arc;

use keelhaul_model::ColumnId;
use tokio::sync::oneshot;

use super::chunk::ChunkKey;
use super::shared::Removal;
use super::upkeep::Upkeep;
use super::{Core, Error};

/// A deletion takes no further request once it has so many chunks. Other upkeep waits for it.
const BATCH_CHUNKS: usize = 8192;

impl Upkeep<'_> {
    /// Durably deletes those of the chunks that are here.
    pub(crate) async fn remove(self, column: ColumnId, keys: Vec<ChunkKey>) -> Result<(), Error> {
        let (done, mut result) = oneshot::channel();
        {
            let mut waiting = self.0.core.removals.lock();
            waiting.retain(|removal| !removal.done.is_closed());
            waiting.push_back(Removal { column, keys, done });
        }
        // Each caller offers to work for them all, until one has done its request.
        loop {
            tokio::select! {
                biased;
                result = &mut result => return result.unwrap_or(Err(Error::Closed)),
                worked = self.0.blocking(|core| core.remove_waiting()) => worked?,
            }
        }
    }

    /// Durably deletes those of the chunks that are here and damaged. A good copy takes a damaged
    /// one's place only while it is alone too, so never in the middle of this.
    pub(crate) async fn remove_damaged(
        self,
        column: ColumnId,
        keys: Vec<ChunkKey>,
    ) -> Result<(), Error> {
        let remove = move |core: &Arc<Core>| {
            let _alone = core.alone()?;
            let damaged = keys.into_iter().filter(|&key| core.index.read().is_damaged(column, key));
            core.delete_present(damaged.map(|key| (column, key)).collect())
        };
        self.0.blocking(remove).await
    }
}

impl Core {
    fn remove_waiting(&self) -> Result<(), Error> {
        let _alone = self.alone()?;
        let (mut chunks, mut callers) = (BTreeSet::new(), Vec::new());
        while chunks.len() < BATCH_CHUNKS
            && let Some(Removal { column, keys, done }) = { self.removals.lock().pop_front() }
        {
            chunks.extend(keys.into_iter().map(|key| (column, key)));
            callers.push(done);
        }
        if callers.is_empty() {
            return Ok(());
        }
        let result = self.delete_present(chunks);
        callers.into_iter().for_each(|done| _ = done.send(result.clone()));
        Ok(())
    }
}

//! The requests by which a live upload's bytes get from its gateway to those of its followers.

use std::collections::hash_map::Entry;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::{Append, AwaitGrowth, Growth, Read};
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_model::{Error, Priority};
use keelhaul_mux::ServerStream;
use keelhaul_queue::RequestContext;
use parking_lot::Mutex;
use prost::Message;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::transfer::pages_to_send;
use super::{StorageService, cancelled};
use crate::store::{ChunkKey, Filled};

/// Longer costs an idle upload fewer requests, and keeps a link's slot from others for longer.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// The chunks that requests are waiting for, and how many wait for each.
#[derive(Default)]
pub(super) struct Watchers(Mutex<FxHashMap<ChunkKey, (Arc<Notify>, usize)>>);

struct Watcher<'a> {
    all: &'a Watchers,
    key: ChunkKey,
    grown: Arc<Notify>,
}

impl Watchers {
    pub(super) fn wake(&self, key: ChunkKey) {
        let grown = self.0.lock().get(&key).map(|(grown, _)| grown.clone());
        grown.inspect(|grown| grown.notify_waiters());
    }

    fn watch(&self, key: ChunkKey) -> Watcher<'_> {
        let mut all = self.0.lock();
        let (grown, count) = all.entry(key).or_default();
        *count += 1;
        Watcher { all: self, key, grown: grown.clone() }
    }
}

impl Drop for Watcher<'_> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.all.0.lock().entry(self.key) {
            entry.get_mut().1 -= 1;
            if entry.get().1 == 0 {
                entry.remove();
            }
        }
    }
}

impl StorageService {
    pub(super) async fn preview(
        &self,
        Append { id, first_block, salt, origin, .. }: Append,
        context: &RequestContext,
        stream: &ServerStream,
    ) -> Result<(), Error> {
        let (key, position) = (ChunkKey::try_from(id)?, BlockPosition { salt, offset: origin });
        stream.expect_small_body();
        let start = Vec::from_iter(stream.recv().await.map_err(cancelled)?);
        self.store.preview(key, position, first_block, &start, context)?;
        self.watchers.wake(key);
        Ok(())
    }

    pub(super) async fn await_growth(
        &self,
        known: AwaitGrowth,
        stream: &ServerStream,
    ) -> Result<Bytes, Error> {
        let watcher = self.watchers.watch(known.id.try_into()?);
        let (mut time_up, mut is_last) = (pin!(sleep(LONGEST_WAIT)), false);
        loop {
            let grown = watcher.grown.notified();
            let size = self.store.readable_size(known.column, watcher.key);
            if size > known.size || is_last {
                return Ok(Growth { size }.encode_to_vec().into());
            }
            tokio::select! {
                biased;
                () = grown => {}
                () = &mut time_up => is_last = true,
                error = stream.closed() => return Err(cancelled(error)),
            }
        }
    }

    pub(super) async fn read_open(
        &self,
        read: Read,
        context: &RequestContext,
        stream: &ServerStream,
    ) -> Result<(), Error> {
        let key = ChunkKey::try_from(read.id)?;
        if self.store.size_of(read.column, key).is_ok() {
            return self.read(read, context, stream).await;
        }
        let account = match context.priority {
            Priority::Small => &stream.small_account(),
            Priority::Bulk | Priority::Background => stream.account(),
        };
        let pages = pages_to_send(stream, account, read.blocks.min(MAX_TRANSFER_BLOCKS)).await?;
        for (mut page, Filled { length, checksum }) in
            self.store.read_open(key, read.first_block, pages, context).await?
        {
            page.set_len(length);
            stream.send(page.into_block(checksum)).map_err(cancelled)?;
            self.metrics.sent_bytes.inc_by(length as u64);
            self.rate_limiter.note_served(length as u64);
        }
        Ok(())
    }
}

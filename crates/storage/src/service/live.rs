//! The requests by which a live upload's bytes get from its gateway to those of its followers.

use std::collections::hash_map::Entry;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::{Append, AwaitGrowth, Grown, Growth, Read};
use keelhaul_model::limits::{MAX_AWAITED_CHUNKS, MAX_TRANSFER_BLOCKS};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Call, MAX_NOTE};
use keelhaul_queue::RequestContext;
use parking_lot::Mutex;
use prost::Message;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{Exchange, StorageService};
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
    pub(super) fn preview(
        &self,
        Append { id, first_block, salt, origin, .. }: Append,
        context: &RequestContext,
        call: &mut Call,
    ) -> Result<(), Error> {
        let (key, position) = (ChunkKey::try_from(id)?, BlockPosition { salt, offset: origin });
        let start = std::mem::take(&mut call.blocks);
        self.store.preview(key, position, first_block, &start, context)?;
        self.watchers.wake(key);
        Ok(())
    }

    pub(super) async fn await_growth(
        &self,
        AwaitGrowth { chunks }: AwaitGrowth,
        call: &Call,
    ) -> Result<Bytes, Error> {
        if chunks.len() > MAX_AWAITED_CHUNKS {
            return Err(Error::new(ErrorKind::Invalid, "too many chunks for one wait"));
        }
        let keys =
            chunks.iter().map(|it| it.id.try_into()).collect::<Result<Vec<ChunkKey>, _>>()?;
        let now = |at: usize| Grown {
            place: at as u32,
            size: self.store.readable_size(chunks[at].column, keys[at]),
        };
        let grown = async |at: usize| {
            let watcher = self.watchers.watch(keys[at]);
            loop {
                let (woken, found) = (watcher.grown.notified(), now(at));
                if found.size > chunks[at].size {
                    return found;
                }
                woken.await;
            }
        };
        let waits = FuturesUnordered::from_iter((0..chunks.len()).map(grown));
        let mut waits =
            pin!(waits.ready_chunks(MAX_AWAITED_CHUNKS).take_until(sleep(LONGEST_WAIT)));
        let mut growth = Growth::default();
        while let Some(more) = waits.next().await {
            growth.chunks.extend(more);
            if growth.chunks.len() == chunks.len() || growth.encoded_len() > MAX_NOTE {
                break;
            }
            call.send_note(growth.encode_to_vec().into());
        }
        Ok(Growth { chunks: (0..chunks.len()).map(now).collect() }.encode_to_vec().into())
    }

    pub(super) async fn read_open(
        &self,
        read: Read,
        context: &RequestContext,
        exchange: &mut Exchange,
    ) -> Result<(), Error> {
        let key = ChunkKey::try_from(read.id)?;
        if self.store.size_of(read.column, key).is_ok() {
            return self.read(read, context, exchange).await.map(drop);
        }
        let pages = exchange.pages(read.blocks.min(MAX_TRANSFER_BLOCKS)).await?;
        for (mut page, Filled { length, checksum }) in
            self.store.read_open(key, read.first_block, pages, context).await?
        {
            page.set_len(length);
            exchange.send(page.into_block(checksum))?;
            self.metrics.sent_bytes.inc_by(length as u64);
            self.rate_limiter.note_served(length as u64);
        }
        Ok(())
    }
}

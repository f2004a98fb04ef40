//! The threads on which reads wait for the disk.

use std::io;

use keelhaul_model::Priority;
use keelhaul_mux::task;
use keelhaul_queue::{FairQueue, RequestContext};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::oneshot;

use super::Error;
use super::chunk::ChunkKey;
use super::recent_reads::RecentReads;
use super::small_traffic::SmallTraffic;
use crate::disk::Reach;

/// Runs reads on the caller's thread if the page cache has their bytes, and otherwise on a bounded
/// number of others.
pub(super) struct Readers {
    /// For each [`Priority`], the blocks that may be waiting on threads.
    queue: FairQueue,
    recent: Mutex<RecentReads>,
    cache_misses: Counter,
    small_traffic: SmallTraffic,
}

impl Readers {
    /// A read counts as at least this many blocks, which bounds the threads at about 32 + 32 + 8.
    const LEAST_BLOCKS: u32 = 8;
    const MOST_BLOCKS: u32 = 64;

    pub(super) fn new(cache_misses: Counter, small_traffic: SmallTraffic) -> Self {
        Self {
            queue: FairQueue::new([256, 256, 64]),
            recent: Mutex::default(),
            cache_misses,
            small_traffic,
        }
    }

    pub(super) async fn run<M: Send + 'static, T: Send + 'static>(
        &self,
        context: &RequestContext,
        blocks: u32,
        mut memory: M,
        read: impl Fn(&mut M, Reach) -> io::Result<T> + Send + 'static,
    ) -> Result<(M, T), Error> {
        let priority = context.priority;
        // Trying the cache sets the device to work, which background reads must wait their turn for.
        if priority != Priority::Background {
            match read(&mut memory, Reach::Cache) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.cache_misses.inc(),
                outcome => return Ok((memory, outcome?)),
            };
        }
        if priority == Priority::Small {
            self.small_traffic.note();
        }
        let reach = if priority == Priority::Background { Reach::Once } else { Reach::Device };
        self.on_thread(context, blocks, memory, move |memory| read(memory, reach)).await
    }

    /// Notes a bulk read, and says whether it should go past the page cache.
    pub(super) fn is_cold(&self, key: ChunkKey, block: u32) -> bool {
        let is_cold = self.recent.lock().is_first(key, block);
        self.cache_misses.inc_by(is_cold.into());
        is_cold
    }

    /// Runs a read that is sure to wait for the device.
    pub(super) async fn on_thread<M: Send + 'static, T: Send + 'static>(
        &self,
        context: &RequestContext,
        blocks: u32,
        mut memory: M,
        read: impl FnOnce(&mut M) -> io::Result<T> + Send + 'static,
    ) -> Result<(M, T), Error> {
        let weight = blocks.clamp(Self::LEAST_BLOCKS, Self::MOST_BLOCKS);
        let permit = self.queue.acquire(context, weight).await;
        let ((tell, told), is_small) = (oneshot::channel(), context.priority.is_small());
        tokio::task::spawn_blocking(move || {
            let outcome = read(&mut memory).map(|value| (memory, value));
            drop(permit);
            let tell = || drop(tell.send(outcome));
            // This thread writes a short reply itself. Bulk is encrypted on threads that give way.
            if is_small { task::run_woken(tell) } else { tell() }
        });
        Ok(told.await.map_err(|_| Error::Closed)??)
    }
}

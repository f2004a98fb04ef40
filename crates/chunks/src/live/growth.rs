//! Waits at one storage node for any number of open chunks to grow, in few requests.
//!
//! While few requests are open, each wait has its own. Beyond that, those of one moment share one, on
//! which the node tells of each chunk as it grows. So a link's slots set no limit to the uploads that rest.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{AwaitGrowth, Awaited, Chunk, Grown, Growth};
use keelhaul_model::limits::MAX_AWAITED_CHUNKS;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::await_peer;
use parking_lot::Mutex;
use prost::Message;
use std::pin::pin;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::node::Node;
use crate::scope::RequestScope;
use crate::timers::REQUEST_TIMEOUT;

/// So many requests may be open before waits are gathered.
const SENT_AT_ONCE: usize = 128;

/// A request lasts a second at most, so this bounds those that are not full to 500. Longer makes fewer, and
/// can delay a flush by as much.
const GATHERING: Duration = Duration::from_millis(2);

type Outcome = Result<u32, Error>;

/// One node's.
#[derive(Default)]
pub(crate) struct GrowthWaits(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    gathered: Batch,
    open_requests: usize,
}

#[derive(Default)]
struct Batch {
    chunks: Vec<Awaited>,
    waiters: Vec<Option<oneshot::Sender<Outcome>>>,
}

/// How much of `chunk` can be read at `node`, once that is more than `size`, or within a second.
pub(super) async fn await_growth(node: &Arc<Node>, chunk: &Chunk, size: u32) -> Outcome {
    let (known, to) = (Awaited { id: chunk.id, column: chunk.column_id(), size }, node.clone());
    let outcome = node.growth_waits.add(known, async move |mut batch: Batch| {
        let asked = await_peer(REQUEST_TIMEOUT, pin!(batch.ask(&to))).await;
        if let Err(error) = asked.unwrap_or_else(|late| Err(to.timed_out(late))) {
            batch.waiters.into_iter().flatten().for_each(|it| _ = it.send(Err(error.clone())));
        }
    });
    let garbled = |_| Error::new(ErrorKind::Internal, format!("{} sent a bad answer", node.name));
    outcome.await.map_err(garbled)?
}

impl GrowthWaits {
    /// `send` is called if this wait is to lead a request.
    fn add<F: Future<Output = ()> + Send>(
        &self,
        known: Awaited,
        send: impl FnOnce(Batch) -> F + Send + 'static,
    ) -> oneshot::Receiver<Outcome> {
        let ((waiter, outcome), mut state) = (oneshot::channel(), self.0.lock());
        state.gathered.chunks.push(known);
        state.gathered.waiters.push(Some(waiter));
        let count = state.gathered.chunks.len();
        let is_due = state.open_requests < SENT_AT_ONCE || count == MAX_AWAITED_CHUNKS;
        if is_due || count == 1 {
            let (due, shared) = (is_due.then(|| mem::take(&mut state.gathered)), self.0.clone());
            state.open_requests += 1;
            drop(state);
            tokio::spawn(async move {
                if due.is_none() {
                    sleep(GATHERING).await;
                }
                let batch = due.unwrap_or_else(|| mem::take(&mut shared.lock().gathered));
                if !batch.chunks.is_empty() {
                    send(batch).await;
                }
                shared.lock().open_requests -= 1;
            });
        }
        outcome
    }
}

impl Batch {
    async fn ask(&mut self, node: &Node) -> Result<(), Error> {
        let wait = Operation::AwaitGrowth(AwaitGrowth { chunks: mem::take(&mut self.chunks) });
        let request = RequestScope::default().request(wait);
        let mut asked = node.line.connection().await?.call(request, Vec::new(), None);
        while let Some(note) = asked.note().await {
            self.tell(note);
        }
        asked.await.map(|answer| self.tell(answer.bytes)).map_err(|error| node.error(error))
    }

    fn tell(&mut self, growth: Bytes) {
        for Grown { place, size } in Growth::decode(growth).unwrap_or_default().chunks {
            if let Some(waiter) = self.waiters.get_mut(place as usize).and_then(Option::take) {
                _ = waiter.send(Ok(size));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use keelhaul_model::limits::MAX_LINK_STREAMS;

    use super::*;

    const RESTING: usize = 20_000;

    #[tokio::test(start_paused = true)]
    async fn l_d_each_resting_upload_is_awaited_in_a_part_of_a_links_slots() {
        let (waits, open, awaited) =
            <(Arc<GrowthWaits>, Arc<AtomicUsize>, Arc<AtomicUsize>)>::default();
        let (requests, chunks) = (open.clone(), awaited.clone());
        let send = move |batch: Batch| async move {
            assert!(batch.chunks.len() <= MAX_AWAITED_CHUNKS);
            requests.fetch_add(1, Relaxed);
            chunks.fetch_add(batch.chunks.len(), Relaxed);
            sleep(Duration::from_secs(1)).await;
            requests.fetch_sub(1, Relaxed);
            chunks.fetch_sub(batch.chunks.len(), Relaxed);
            drop(batch);
        };
        for upload in 0..RESTING {
            let (waits, send) = (waits.clone(), send.clone());
            tokio::spawn(async move {
                sleep(Duration::from_millis(upload as u64 % 1000)).await;
                loop {
                    _ = waits.add(Awaited::default(), send.clone()).await;
                }
            });
        }
        sleep(Duration::from_secs(2)).await;
        for _ in 0..50 {
            sleep(Duration::from_millis(37)).await;
            // The rest are between two waits.
            assert!(awaited.load(Relaxed) > RESTING - 3 * MAX_AWAITED_CHUNKS);
            assert!(open.load(Relaxed) < MAX_LINK_STREAMS as usize / 4);
        }
    }
}

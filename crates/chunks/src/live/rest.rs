//! Shares a node's waits for growth among the followed uploads that rest.
//!
//! An upload that is being waited for nowhere has its next flush noticed up to a second late. So when
//! waits are scarce, each upload has one at only one of its replicas, which take turns.

use std::sync::Arc;

use keelhaul_queue::{FairQueue, RequestContext};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::timers::STALL;

/// One node's.
pub(crate) struct Rests {
    queue: FairQueue,
    /// Each wait has a clone.
    waits: Arc<()>,
    scarce_from: usize,
}

/// The replicas of one upload share it.
pub(super) type Turn = Mutex<()>;

impl Rests {
    pub(crate) fn new(permits: u32) -> Self {
        let scarce_from = permits as usize / 2;
        Self { queue: FairQueue::new([permits]), waits: Arc::default(), scarce_from }
    }

    /// The right to one wait. A replica that hangs keeps the others from theirs only for a while.
    pub(super) async fn admit<'a>(
        &self,
        context: &RequestContext,
        turn: &'a Turn,
    ) -> impl Send + use<'a> {
        let turn = match Arc::strong_count(&self.waits) > self.scarce_from {
            true => timeout(3 * STALL / 2, turn.lock()).await.ok(),
            false => turn.try_lock().ok(),
        };
        (turn, self.waits.clone(), self.queue.acquire(context, 1).await)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn l_d_each_resting_upload_is_awaited_somewhere_though_no_node_has_waits_for_all() {
        let (nodes, mut uploads) = ([(); 3].map(|()| Arc::new(Rests::new(256))), Vec::new());
        for upload in 0..600 {
            let (turn, waits) = <(Arc<Turn>, Arc<AtomicU32>)>::default();
            for node in nodes.iter().cycle().skip(upload).take(3) {
                let (node, turn, waits) = (node.clone(), turn.clone(), waits.clone());
                tokio::spawn(async move {
                    loop {
                        let _admitted = node.admit(&RequestContext::default(), &turn).await;
                        waits.fetch_add(1, Relaxed);
                        sleep(Duration::from_secs(1)).await;
                        waits.fetch_sub(1, Relaxed);
                    }
                });
            }
            uploads.push(waits);
            sleep(Duration::from_millis(2)).await;
        }
        // Waits end at even milliseconds, and it looks at odd ones.
        sleep(Duration::from_millis(10_001)).await;
        for _ in 0..50 {
            assert_eq!(uploads.iter().filter(|it| it.load(Relaxed) == 0).count(), 0);
            sleep(Duration::from_millis(100)).await;
        }
    }
}

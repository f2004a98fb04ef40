//! The queue in front of the gateway's own cores.
//!
//! When those are the limit, requests pile up in the runtime's queue of tasks, which knows nothing
//! of tenants. So only a few new requests join each round of that queue, and the rest wait here. A
//! request that waits for a client, a disk or a shard is in no round, and keeps nobody out (P5.e).

use std::future::poll_fn;
use std::mem;
use std::task::Poll;
use std::time::{Duration, Instant};

use keelhaul_model::Error;
use keelhaul_turns::{FairQueue, RequestContext, Tenant, overloaded};
use parking_lot::Mutex;
use tokio::runtime::Handle;

/// Fewer than the links to storage can answer in a round, or the pile would only move there.
const PERMITS_PER_THREAD: u32 = 16;

/// A tenant that has had the gateway to itself for this long need not wait. Short rounds make
/// smaller batches, which cost more.
const ALONE_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Door {
    queue: FairQueue,
    /// Whose request was the last to come, and until when another's counts as recent.
    latest: Mutex<Option<(Tenant, Instant)>>,
}

impl Door {
    pub(crate) fn new() -> Self {
        let threads = Handle::current().metrics().num_workers() as u32;
        Self { queue: FairQueue::new([PERMITS_PER_THREAD * threads]), latest: Mutex::default() }
    }

    /// Returns when a request that came at `now` may start, or refuses it (O-75, O-76).
    pub(crate) async fn enter(&self, request: &RequestContext, now: Instant) -> Result<(), Error> {
        if self.is_shared(request.tenant, now) {
            if self.queue.is_overloaded(request) {
                return Err(overloaded("the gateway"));
            }
            let _permit = self.queue.acquire(request, 1).await;
            one_round().await;
        }
        if request.is_expired() { Err(overloaded("the gateway")) } else { Ok(()) }
    }

    fn is_shared(&self, tenant: Tenant, now: Instant) -> bool {
        let mut latest = self.latest.lock();
        let (last, shared_until) = latest.get_or_insert((tenant, now));
        if mem::replace(last, tenant) != tenant {
            *shared_until = now + ALONE_AFTER;
        }
        now < *shared_until
    }
}

/// Goes to the back of the runtime's queue. Tokio's `yield_now` would also wait for a look at the
/// sockets, which a busy thread takes only every few dozen tasks.
async fn one_round() {
    let mut has_left = false;
    poll_fn(|context| {
        if mem::replace(&mut has_left, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn p5_i_a_request_does_not_wait_behind_a_flood_of_another_tenants() {
        let (door, entered) = (Arc::new(Door::new()), Arc::new(Mutex::new(Vec::new())));
        let [greedy, modest] = ["greedy", "modest"].map(Tenant::named);
        let (now, mut requests) = (Instant::now(), JoinSet::new());
        for tenant in [modest].into_iter().chain([greedy; 1000]).chain([modest]) {
            let (door, entered) = (door.clone(), entered.clone());
            requests.spawn(async move {
                let request = RequestContext { tenant, ..RequestContext::default() };
                door.enter(&request, now).await.unwrap();
                entered.lock().push(tenant);
            });
        }
        requests.join_all().await;
        let place = entered.lock().iter().rposition(|tenant| *tenant == modest).unwrap();
        assert!(place < 3 * PERMITS_PER_THREAD as usize, "{place} went first");
    }

    #[tokio::test]
    async fn p6_d_a_request_whose_time_has_run_out_is_not_begun() {
        let now = Instant::now();
        let request = RequestContext { deadline: Some(now.into()), ..RequestContext::default() };
        assert!(Door::new().enter(&request, now).await.is_err());
    }

    #[tokio::test]
    async fn the_door_stands_open_for_a_tenant_that_is_alone() {
        let (door, start) = (Door::new(), Instant::now());
        let [one, other] = ["one", "other"].map(Tenant::named);
        assert!(!door.is_shared(one, start));
        assert!(door.is_shared(other, start));
        assert!(door.is_shared(other, start + ALONE_AFTER / 2));
        assert!(!door.is_shared(other, start + ALONE_AFTER));
    }
}

//! A semaphore that is fair to tenants, and knows how long they have been waiting.

use std::collections::{HashMap, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::{Error, ErrorKind};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{RequestContext, Tenant};

/// A tenant whose oldest request has waited this long has a standing queue: more work from it would
/// only wait longer. This is about how long a backlog may outlast its burst. A lower limit refuses
/// work that would have been served, and refusals cost more than waiting does. With a higher one,
/// waits at twice the capacity, which reach twice the limit, would meet the catalog's timeout of 8 s.
const MAX_AGE: Duration = Duration::from_secs(3);

/// The least time for which a refused client is asked to stay away.
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// The answer to a request that is refused because of [`FairQueue::is_overloaded`] (O-76).
pub fn overloaded(resource: &str) -> Error {
    Error::new(ErrorKind::Busy, format!("{resource} is overloaded")).retry_after(RETRY_AFTER)
}

/// A semaphore whose permits go round the tenants that are waiting, one each. Clones share it.
///
/// A tenant that is alone has every permit, in the order that it asked. The queue itself permits
/// nobody away, since a request may have done much of its work by the time that it gets here.
/// Instead a request asks [`is_overloaded`](Self::is_overloaded) before it starts. Each waiter is a
/// request whose memory has been charged for.
#[derive(Clone, Debug)]
pub struct FairQueue(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    /// A permit is given if there is any room, whatever its weight, so this can fall below zero.
    room: i64,
    /// The keys of `waiting`, the next to be served first.
    order: VecDeque<Tenant>,
    waiting: HashMap<Tenant, VecDeque<Waiter>>,
}

#[derive(Debug)]
struct Waiter {
    weight: u32,
    since: Instant,
    /// A permit is handed over, not just announced, so no newcomer can take it first.
    reply: oneshot::Sender<Permit>,
}

/// Dropping it lets the next waiter go.
#[derive(Debug)]
#[must_use = "the permit is given back when this is dropped"]
pub struct Permit {
    queue: FairQueue,
    weight: u32,
}

impl FairQueue {
    /// A queue for a resource that is kept busy by this many permits at once.
    pub fn new(permits: u32) -> Self {
        let state = State { room: permits.into(), order: VecDeque::new(), waiting: HashMap::new() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Waits for the tenant's next permit. Cancel-safe.
    pub async fn acquire(&self, tenant: Tenant) -> Permit {
        self.acquire_weighted(tenant, 1).await
    }

    /// Waits for a permit that takes the room of `weight` ordinary ones.
    pub async fn acquire_weighted(&self, tenant: Tenant, weight: u32) -> Permit {
        let place = {
            let mut state = self.0.lock();
            if state.take(weight) {
                return Permit { queue: self.clone(), weight };
            }
            state.join(tenant, weight)
        };
        place.await.expect("the queue drops only those who have left it")
    }

    /// A permit, if there is room that nobody is waiting for.
    pub fn try_acquire(&self) -> Option<Permit> {
        let is_ours = self.0.lock().take(1);
        is_ours.then(|| Permit { queue: self.clone(), weight: 1 })
    }

    /// Whether a new request should be refused (P6.d): its own tenant has a standing queue here, or
    /// has already waited for longer than the request has left. Other tenants' queues do not count.
    pub fn is_overloaded(&self, request: &RequestContext) -> bool {
        let Some(since) = self.0.lock().waiting_since(request.tenant) else { return false };
        since.elapsed() >= request.time_left().map_or(MAX_AGE, |left| left.min(MAX_AGE))
    }
}

impl State {
    /// There can be room while others wait, but then a permit that is ending is about to serve them.
    fn take(&mut self, weight: u32) -> bool {
        let is_free = self.room > 0 && self.order.is_empty();
        self.room -= i64::from(if is_free { weight } else { 0 });
        is_free
    }

    /// When the tenant's oldest waiter came, not counting those who have left.
    fn waiting_since(&mut self, tenant: Tenant) -> Option<Instant> {
        let queue = self.waiting.get_mut(&tenant)?;
        // The last one stays, because a tenant in `order` must have a waiter.
        while queue.len() > 1 && queue.pop_front_if(|first| first.reply.is_closed()).is_some() {}
        queue.front().filter(|first| !first.reply.is_closed()).map(|first| first.since)
    }

    fn join(&mut self, tenant: Tenant, weight: u32) -> oneshot::Receiver<Permit> {
        let queue = self.waiting.entry(tenant).or_insert_with(|| {
            self.order.push_back(tenant);
            VecDeque::new()
        });
        if queue.len() == queue.capacity() {
            // Grow only for those who still wait, or cancelling would be a way to use memory.
            queue.retain(|waiter| !waiter.reply.is_closed());
            queue.reserve(queue.len());
        }
        let (reply, place) = oneshot::channel();
        queue.push_back(Waiter { weight, since: Instant::now(), reply });
        place
    }

    /// Takes back the room of a permit that has ended, and gives room to the next waiter.
    fn pass_on(&mut self, ended: u32) -> Option<Waiter> {
        self.room += i64::from(ended);
        let tenant = self.order.pop_front_if(|_| self.room > 0)?;
        let mut queue = self.waiting.remove(&tenant)?;
        let next = queue.pop_front()?;
        if !queue.is_empty() {
            self.waiting.insert(tenant, queue);
            self.order.push_back(tenant);
        }
        self.room -= i64::from(next.weight);
        Some(next)
    }
}

impl Drop for Permit {
    /// The permit of one who has left is passed on by this loop. If it were simply dropped, a
    /// thousand who had left would make a recursion a thousand deep.
    fn drop(&mut self) {
        if self.weight == 0 {
            return;
        }
        let mut ended = self.weight;
        loop {
            let next = self.queue.0.lock().pass_on(ended);
            let Some(Waiter { weight, reply, .. }) = next else { return };
            let unwanted = reply.send(Self { queue: self.queue.clone(), weight }).err();
            ended = unwanted.map_or(0, |mut permit| mem::take(&mut permit.weight));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use tokio::task::JoinSet;
    use tokio::time::{advance, sleep};

    use super::*;

    fn join<'a>(queue: &'a FairQueue, tenant: &str, weight: u32) -> BoxFuture<'a, Permit> {
        let mut waiting = queue.acquire_weighted(Tenant::named(tenant), weight).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        waiting
    }

    #[test]
    fn p5_i_tenants_alternate_and_each_keeps_its_order() {
        let queue = FairQueue::new(1);
        let mut permit = queue.try_acquire().unwrap();
        let mut waiting = ["a1", "a2", "a3", "a4", "b1", "b2", "c1"]
            .map(|name| (name, Some(join(&queue, &name[..1], 1))));
        for expected in ["a1", "b1", "c1", "a2", "b2", "a3", "a4"] {
            drop(permit);
            assert!(queue.try_acquire().is_none(), "a newcomer went before {expected}");
            let (_, next) = waiting.iter_mut().find(|(name, _)| *name == expected).unwrap();
            permit = next.take().unwrap().now_or_never().expect(expected);
        }
    }

    #[test]
    fn a_heavy_permit_starts_in_any_room_and_makes_way_for_several() {
        let queue = FairQueue::new(2);
        let heavy = queue.acquire_weighted(Tenant::default(), 9).now_or_never().unwrap();
        let mut waiting = [1, 1, 1].map(|weight| join(&queue, "a", weight));
        drop(heavy);
        let permits = waiting.each_mut().map(|waiter| waiter.now_or_never());
        assert_eq!(permits.each_ref().map(Option::is_some), [true, true, false]);
    }

    #[test]
    fn those_who_leave_take_no_room_with_them() {
        let queue = FairQueue::new(1);
        let permit = queue.try_acquire().unwrap();
        let served = join(&queue, "a", 3);
        let leavers: Vec<_> = (0..100_000).map(|_| join(&queue, "a", 2)).collect();
        drop((leavers, permit, served));
        let permit = queue.try_acquire();
        assert!(permit.is_some() && queue.try_acquire().is_none());
    }

    #[test]
    fn p5_i_joining_and_leaving_uses_no_memory() {
        let queue = FairQueue::new(0);
        (0..10_000).for_each(|_| drop(join(&queue, "a", 1)));
        assert!(queue.0.lock().waiting[&Tenant::named("a")].capacity() < 16);
    }

    fn request(tenant: &str, time_left: Option<Duration>) -> RequestContext {
        let deadline = time_left.map(|left| Instant::now() + left);
        RequestContext { tenant: Tenant::named(tenant), deadline, ..RequestContext::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn p6_d_a_standing_queue_refuses_only_its_own_tenant_and_only_while_it_stands() {
        let queue = FairQueue::new(0);
        let refused = || ["greedy", "modest"].map(|it| queue.is_overloaded(&request(it, None)));
        let old: Vec<_> = (0..1000).map(|_| join(&queue, "greedy", 1)).collect();
        assert_eq!(refused(), [false, false], "a queue that is long but young is no overload");
        advance(MAX_AGE).await;
        let young = [join(&queue, "greedy", 1), join(&queue, "modest", 1)];
        assert_eq!(refused(), [true, false]);
        drop(old);
        assert_eq!(refused(), [false, false]);
        advance(MAX_AGE).await;
        drop(young);
        assert_eq!(refused(), [false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn p6_d_a_request_is_refused_if_the_wait_is_longer_than_it_has_left() {
        let queue = FairQueue::new(0);
        let _waiting = join(&queue, "a", 1);
        advance(MAX_AGE / 4).await;
        assert!(queue.is_overloaded(&request("a", Some(MAX_AGE / 8))));
        assert!(!queue.is_overloaded(&request("a", Some(MAX_AGE / 2))));
    }

    /// The resource serves a request a millisecond, and is offered two for a minute. With no limit
    /// on the queue's age, the last would wait for a minute more.
    #[tokio::test(start_paused = true)]
    async fn p6_d_twice_the_capacity_leaves_no_backlog_and_the_resource_never_idles() {
        let (queue, started, mut admitted) = (FairQueue::new(1), Instant::now(), JoinSet::new());
        for _ in 0..60_000 {
            for _ in (0..2).filter(|_| !queue.is_overloaded(&RequestContext::default())) {
                let queue = queue.clone();
                admitted.spawn(async move {
                    let _permit = queue.acquire(Tenant::default()).await;
                    sleep(Duration::from_millis(1)).await;
                });
            }
            sleep(Duration::from_millis(1)).await;
        }
        let served = admitted.join_all().await.len();
        assert!(served >= 60_000, "only {served} were served");
        assert!(started.elapsed() <= Duration::from_secs(60) + 3 * MAX_AGE);
    }
}

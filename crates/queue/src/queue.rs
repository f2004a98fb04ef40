//! A semaphore that is fair to tenants and to their clients, and knows how long they have been waiting.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::{Error, ErrorKind};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{Backlog, RequestContext, Tenant, backlog};

/// A client whose oldest request has waited this long has a standing queue: more work from it would
/// only wait longer. This is about how long a backlog may outlast its burst. A lower limit refuses
/// work that would have been served, and refusals cost more than waiting does. With a higher one,
/// waits at twice the capacity, which reach twice the limit, would meet the catalog's timeout of 8 s.
const MAX_AGE: Duration = Duration::from_secs(3);

/// At each refill, what a tenant has spent fades by one part in this many. More evens out
/// tenants over a longer time, and holds a past burst against one for longer.
const FADES_BY: u64 = 16;

/// The answer to a request that is refused because of [`FairQueue::is_overloaded`] (O-76). The client
/// is asked to stay away for a small part of the queue's age, so that the queue does not run dry.
pub fn overloaded(resource: &str) -> Error {
    Error::new(ErrorKind::Busy, format!("{resource} is overloaded")).retry_after(MAX_AGE / 12)
}

/// The permits of one resource, and the requests that wait for them. Clones share it.
///
/// A request is placed by its [`RequestContext`]. Its priority says which permits it may have, and
/// among the tenants that want those, the [`Backlog`] chooses. A client that is alone has every
/// permit, in the order that it asked.
///
/// The queue itself refuses nobody, since a request may have done much of its work by the time that
/// it gets here. Instead a request asks [`is_overloaded`](Self::is_overloaded) before it starts. Each
/// waiter is a request whose memory has been charged for.
#[derive(Clone, Debug)]
pub struct FairQueue(Arc<[Mutex<Pool>]>);

/// The permits of one priority.
#[derive(Debug)]
struct Pool {
    /// A permit is given if there is any room, whatever its weight, so this can fall below zero.
    room: i64,
    /// The weight that each tenant holds, if it holds any.
    held: Vec<(Tenant, u64)>,
    backlog: Backlog<Waiter>,
    /// The weight that has been given out since the last refill.
    spent: u64,
    /// So much may be taken in advance of the next one.
    last_refill: i64,
}

#[derive(Debug)]
struct Waiter {
    weight: u32,
    since: Instant,
    /// A permit is handed over, not just announced, so no newcomer can take it first.
    reply: oneshot::Sender<Permit>,
}

impl backlog::Waiter for Waiter {
    fn has_left(&self) -> bool {
        self.reply.is_closed()
    }
}

/// Dropping it lets the next waiter go.
#[derive(Debug)]
#[must_use = "the permit is given back when this is dropped"]
pub struct Permit {
    queue: FairQueue,
    pool: u8,
    tenant: Tenant,
    weight: u32,
}

impl FairQueue {
    /// A queue with so many permits for each priority, the most urgent first. The last number is
    /// shared by all the remaining priorities. Each should be just enough to keep the resource busy.
    pub fn new<const PRIORITIES: usize>(permits: [u32; PRIORITIES]) -> Self {
        const { assert!(PRIORITIES > 0) };
        let pool = |permits: u32| {
            Mutex::new(Pool {
                room: permits.into(),
                held: Vec::new(),
                backlog: Backlog::default(),
                spent: 0,
                last_refill: 0,
            })
        };
        Self(Arc::new(permits.map(pool)))
    }

    /// Waits for a permit that takes the room of `weight` ordinary ones. Cancel-safe.
    pub async fn acquire(&self, request: &RequestContext, weight: u32) -> Permit {
        let granted = {
            let (index, weight) = (self.pool_of(request), weight.max(1));
            let mut pool = self.lock(index);
            if pool.try_take(request.tenant, weight) {
                return self.permit(index, request.tenant, weight);
            }
            let (reply, granted) = oneshot::channel();
            pool.backlog.push(
                request.tenant,
                request.client,
                Waiter { weight, since: Instant::now(), reply },
            );
            granted
        };
        granted.await.expect("the queue drops only those who have left it")
    }

    /// A permit, if there is room, and nobody who waits for it should go first.
    pub fn try_acquire(&self, request: &RequestContext, weight: u32) -> Option<Permit> {
        let (index, weight) = (self.pool_of(request), weight.max(1));
        let is_taken = self.lock(index).try_take(request.tenant, weight);
        is_taken.then(|| self.permit(index, request.tenant, weight))
    }

    /// Whether a new request should be refused (P6.d): its own client has a standing queue here, or
    /// has already waited for longer than the request has left. Other clients' queues do not count.
    pub fn is_overloaded(&self, request: &RequestContext) -> bool {
        self.has_waited(request, request.time_left().map_or(MAX_AGE, |left| left.min(MAX_AGE)))
    }

    /// Whether the request's client has waited here for `longest`.
    pub fn has_waited(&self, request: &RequestContext, longest: Duration) -> bool {
        let mut pool = self.lock(self.pool_of(request));
        let oldest = pool.backlog.oldest(request.tenant, request.client);
        oldest.is_some_and(|it| it.since.elapsed() >= longest)
    }

    /// Gives each priority so many more permits, or fewer. Those that are held stay so.
    pub fn resize(&self, change: i64) {
        for index in (0..self.0.len() as u8).filter(|_| change != 0) {
            self.lock(index).room += change;
            self.pass_on(index, None);
        }
    }

    /// For a resource whose permits are [spent](Permit::spend): gives each priority room for so many
    /// more, but lets none save up more than that. What a tenant has spent fades from what it holds.
    ///
    /// Returns how much was spent since the last call, and whether anyone is still waiting.
    pub fn refill(&self, permits: &[u32]) -> (u64, bool) {
        let (mut spent, mut is_waited_for) = (0, false);
        for (index, &permits) in (0..self.0.len() as u8).zip(permits) {
            let mut pool = self.lock(index);
            spent += mem::take(&mut pool.spent);
            pool.last_refill = permits.into();
            pool.room = pool.room.min(0) + pool.last_refill;
            pool.held.retain_mut(|(_, held)| {
                *held -= held.div_ceil(FADES_BY);
                *held > 0
            });
            drop(pool);
            self.pass_on(index, None);
            is_waited_for |= !self.lock(index).backlog.is_empty();
        }
        (spent, is_waited_for)
    }

    /// Takes back a permit that has `ended`, and serves as many waiters as there is room for.
    ///
    /// The permit of one who has just left is passed on by this loop. If it were simply dropped,
    /// a thousand who were leaving could make a recursion a thousand deep.
    fn pass_on(&self, index: u8, mut ended: Option<(Tenant, u32)>) {
        loop {
            let mut pool = self.lock(index);
            ended.into_iter().for_each(|(tenant, weight)| pool.give_back(tenant, weight));
            let Some((Waiter { weight, reply, .. }, tenant)) = pool.serve_next() else { return };
            drop(pool);
            let unwanted = reply.send(self.permit(index, tenant, weight)).err();
            ended = unwanted.map(|mut permit| (tenant, mem::take(&mut permit.weight)));
        }
    }

    fn pool_of(&self, request: &RequestContext) -> u8 {
        (request.priority as usize).min(self.0.len() - 1) as u8
    }

    fn lock(&self, pool: u8) -> MutexGuard<'_, Pool> {
        self.0[usize::from(pool)].lock()
    }

    fn permit(&self, pool: u8, tenant: Tenant, weight: u32) -> Permit {
        Permit { queue: self.clone(), pool, tenant, weight }
    }
}

impl Pool {
    /// A tenant that would be the next to be served need not wait for the next refill.
    fn try_take(&mut self, tenant: Tenant, weight: u32) -> bool {
        let is_next = || self.backlog.tenants().all(|other| self.held(tenant) < self.held(other));
        let is_free = self.room + self.last_refill > 0 && is_next();
        if is_free {
            self.take(tenant, weight);
        }
        is_free
    }

    fn held(&self, tenant: Tenant) -> u64 {
        held_by(&self.held, tenant)
    }

    fn take(&mut self, tenant: Tenant, weight: u32) {
        self.room -= i64::from(weight);
        self.spent += u64::from(weight);
        match self.held.iter_mut().find(|(holder, _)| *holder == tenant) {
            Some((_, held)) => *held += u64::from(weight),
            None => self.held.push((tenant, weight.into())),
        }
    }

    fn give_back(&mut self, tenant: Tenant, weight: u32) {
        self.room += i64::from(weight);
        self.held.retain_mut(|(holder, held)| {
            *held = held.saturating_sub(if *holder == tenant { weight.into() } else { 0 });
            *held > 0
        });
    }

    /// Gives room to the next waiter, if there is any of both.
    fn serve_next(&mut self) -> Option<(Waiter, Tenant)> {
        let grant = |tenant, _: &_| (self.room > 0).then_some(tenant);
        let (waiter, tenant) = self.backlog.pop(|tenant, _| held_by(&self.held, tenant), grant)?;
        self.take(tenant, waiter.weight);
        Some((waiter, tenant))
    }
}

fn held_by(held: &[(Tenant, u64)], tenant: Tenant) -> u64 {
    held.iter().find(|(holder, _)| *holder == tenant).map_or(0, |(_, weight)| *weight)
}

impl Permit {
    /// Uses it up. Its room comes back only with a [`refill`](FairQueue::refill).
    pub fn spend(mut self) {
        self.weight = 0;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.weight > 0 {
            self.queue.pass_on(self.pool, Some((self.tenant, self.weight)));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use keelhaul_model::Priority;
    use tokio::task::JoinSet;
    use tokio::time::{advance, sleep};

    use super::*;

    fn join<'a>(queue: &'a FairQueue, tenant: &str, weight: u32) -> BoxFuture<'a, Permit> {
        let request = request(tenant, None);
        let mut waiting = async move { queue.acquire(&request, weight).await }.boxed();
        assert!((&mut waiting).now_or_never().is_none());
        waiting
    }

    fn take(queue: &FairQueue, tenant: &str, weight: u32) -> Option<Permit> {
        queue.try_acquire(&request(tenant, None), weight)
    }

    #[test]
    fn p5_i_tenants_alternate_and_each_keeps_its_order() {
        let queue = FairQueue::new([1]);
        let mut permit = take(&queue, "z", 1).unwrap();
        let mut waiting = ["a1", "a2", "a3", "a4", "b1", "b2", "c1"]
            .map(|name| (name, Some(join(&queue, &name[..1], 1))));
        for expected in ["a1", "b1", "c1", "a2", "b2", "a3", "a4"] {
            drop(permit);
            assert!(take(&queue, "z", 1).is_none(), "a newcomer went before {expected}");
            let (_, next) = waiting.iter_mut().find(|(name, _)| *name == expected).unwrap();
            permit = next.take().unwrap().now_or_never().expect(expected);
        }
    }

    /// In a round robin, the tenant that keeps its permits would come to hold them all.
    #[test]
    fn p5_i_a_tenant_gains_nothing_by_heavy_permits_or_by_keeping_them() {
        let queue = FairQueue::new([8]);
        let _kept = take(&queue, "heavy", 7).unwrap();
        let mut permit = take(&queue, "light", 1).unwrap();
        let mut heavy = join(&queue, "heavy", 7);
        for light in [1; 10].map(|weight| join(&queue, "light", weight)) {
            drop(permit);
            permit = light.now_or_never().unwrap();
        }
        drop(permit);
        assert!((&mut heavy).now_or_never().is_some());
    }

    #[test]
    fn p5_e_a_priority_with_permits_of_its_own_does_not_wait_for_another() {
        let queue = FairQueue::new([1, 1]);
        let take =
            |priority| queue.try_acquire(&RequestContext { priority, ..request("a", None) }, 1);
        let permits = [Priority::Bulk, Priority::Background, Priority::Small].map(take);
        assert_eq!(permits.each_ref().map(Option::is_some), [true, false, true]);
    }

    #[test]
    fn a_spent_permit_is_paid_off_by_refills_and_idle_time_saves_nothing_up() {
        let queue = FairQueue::new([0]);
        (0..100).for_each(|_| _ = queue.refill(&[4]));
        take(&queue, "a", 10).unwrap().spend();
        let mut waiting = join(&queue, "a", 1);
        assert_eq!(queue.refill(&[4]), (10, true));
        assert!(take(&queue, "a", 1).is_none());
        take(&queue, "modest", 1).expect("it is next, and may borrow from a refill").spend();
        assert_eq!(queue.refill(&[4]), (1, false));
        assert!((&mut waiting).now_or_never().is_some());
    }

    #[test]
    fn a_heavy_permit_starts_in_any_room_and_makes_way_for_several() {
        let queue = FairQueue::new([2]);
        let heavy = take(&queue, "z", 9).unwrap();
        let mut waiting = [1, 1, 1].map(|weight| join(&queue, "a", weight));
        drop(heavy);
        let permits = waiting.each_mut().map(|waiter| waiter.now_or_never());
        assert_eq!(permits.each_ref().map(Option::is_some), [true, true, false]);
    }

    #[test]
    fn those_who_leave_take_no_room_with_them() {
        let queue = FairQueue::new([1]);
        let permit = take(&queue, "z", 1).unwrap();
        let served = join(&queue, "a", 3);
        let leavers: Vec<_> = (0..100_000).map(|_| join(&queue, "a", 2)).collect();
        drop((leavers, permit, served));
        let permit = take(&queue, "z", 1);
        assert!(permit.is_some() && take(&queue, "z", 1).is_none());
    }

    #[test]
    fn p5_i_joining_and_leaving_uses_no_memory() {
        let queue = FairQueue::new([0]);
        (0..10_000).for_each(|_| drop(join(&queue, "a", 1)));
        assert!(queue.lock(0).backlog.len() < 16);
    }

    fn request(tenant: &str, time_left: Option<Duration>) -> RequestContext {
        let deadline = time_left.map(|left| Instant::now() + left);
        RequestContext { tenant: Tenant::named(tenant), deadline, ..RequestContext::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn p6_d_a_standing_queue_refuses_only_its_own_tenant_and_only_while_it_stands() {
        let queue = FairQueue::new([0]);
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
    async fn p6_d_a_standing_queue_refuses_no_other_client_of_its_tenant() {
        let queue = FairQueue::new([1]);
        let permit = take(&queue, "farm", 1);
        let mut greedy = Vec::from_iter((0..3).map(|_| join(&queue, "farm", 1)));
        drop(permit);
        let _served = greedy.remove(0).await;
        advance(MAX_AGE).await;
        let modest = RequestContext { client: crate::Client(1), ..request("farm", None) };
        assert!(queue.is_overloaded(&request("farm", None)) && !queue.is_overloaded(&modest));
    }

    #[tokio::test(start_paused = true)]
    async fn p6_d_a_request_is_refused_if_the_wait_is_longer_than_it_has_left() {
        let queue = FairQueue::new([0]);
        let _waiting = join(&queue, "a", 1);
        advance(MAX_AGE / 4).await;
        assert!(queue.is_overloaded(&request("a", Some(MAX_AGE / 8))));
        assert!(!queue.is_overloaded(&request("a", Some(MAX_AGE / 2))));
    }

    /// The resource serves a request a millisecond, and is offered two for a minute. With no limit
    /// on the queue's age, the last would wait for a minute more.
    #[tokio::test(start_paused = true)]
    async fn p6_d_twice_the_capacity_leaves_no_backlog_and_the_resource_never_idles() {
        let (queue, started, mut admitted) = (FairQueue::new([1]), Instant::now(), JoinSet::new());
        for _ in 0..60_000 {
            for _ in (0..2).filter(|_| !queue.is_overloaded(&RequestContext::default())) {
                let queue = queue.clone();
                admitted.spawn(async move {
                    let _permit = queue.acquire(&RequestContext::default(), 1).await;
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

//! Lines in which tenants take turns.
//!
//! Under overload, requests pile up in front of whichever part is slowest. If they are served in the
//! order they came, a tenant's share is its share of the pile, and the greediest wins. So each part
//! that can be the slowest (a shard, a storage node, the gateway's own cores) is given only as
//! much work as keeps it busy, and the rest waits in a [`Line`].
//!
//! Each part has its own line, so one that stops delays only the requests that need it (P5.e).

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::mem;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tokio::sync::oneshot;

tokio::task_local! {
    /// Lines are joined deep inside readers, writers and transactions, which have no other use for this.
    static CURRENT: Party;
}

/// Whom some work is for. The default is the process itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Party(u64);

impl Party {
    /// The tenant with this name.
    pub fn named(tenant: &str) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self(HASHER.hash_one(tenant))
    }

    /// Runs `work`, which takes this party's turns in every line that it joins.
    pub fn run<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    /// The party that is running. A task that it spawns must be [`run`](Self::run) as it again.
    pub fn current() -> Self {
        CURRENT.try_with(|party| *party).unwrap_or_default()
    }
}

/// A semaphore whose permits go round the parties that are waiting, one turn each. Clones share it.
///
/// A party that is alone has every turn, in the order that it asked. The line is as long as its
/// callers make it: each is a request whose memory has been charged for.
#[derive(Clone, Debug)]
pub struct Line(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    /// A turn starts if there is any room, whatever its weight, so this can fall below zero.
    room: i64,
    /// The keys of `waiting`, the next to be served first.
    order: VecDeque<Party>,
    waiting: HashMap<Party, VecDeque<Waiter>>,
}

#[derive(Debug)]
struct Waiter {
    weight: u32,
    /// A turn is handed over, not just announced, so no newcomer can take it first.
    reply: oneshot::Sender<Turn>,
}

/// Dropping it lets the next in line go.
#[derive(Debug)]
#[must_use = "the turn ends when this is dropped"]
pub struct Turn {
    line: Line,
    weight: u32,
}

impl Line {
    /// A line in front of something that is kept busy by this many turns at once.
    pub fn new(turns: u32) -> Self {
        let state = State { room: turns.into(), order: VecDeque::new(), waiting: HashMap::new() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Waits for the running party's next turn. Cancel-safe.
    pub async fn turn(&self) -> Turn {
        self.heavy_turn(1).await
    }

    /// A [`turn`](Self::turn) that takes the room of `weight`.
    pub async fn heavy_turn(&self, weight: u32) -> Turn {
        let place = {
            let mut state = self.0.lock();
            if state.take(weight) {
                return Turn { line: self.clone(), weight };
            }
            state.join(Party::current(), weight)
        };
        place.await.expect("the line drops only those who have left it")
    }

    /// A turn, if there is room that nobody is waiting for.
    pub fn try_turn(&self) -> Option<Turn> {
        let is_ours = self.0.lock().take(1);
        is_ours.then(|| Turn { line: self.clone(), weight: 1 })
    }
}

impl State {
    /// There can be room while others wait, but then a turn that is ending is about to serve them.
    fn take(&mut self, weight: u32) -> bool {
        let is_free = self.room > 0 && self.order.is_empty();
        self.room -= i64::from(if is_free { weight } else { 0 });
        is_free
    }

    fn join(&mut self, party: Party, weight: u32) -> oneshot::Receiver<Turn> {
        let queue = self.waiting.entry(party).or_insert_with(|| {
            self.order.push_back(party);
            VecDeque::new()
        });
        if queue.len() == queue.capacity() {
            // Grow only for those who still wait, or cancelling would be a way to use memory.
            queue.retain(|waiter| !waiter.reply.is_closed());
            queue.reserve(queue.len());
        }
        let (reply, place) = oneshot::channel();
        queue.push_back(Waiter { weight, reply });
        place
    }

    /// Takes back the room of a turn that has ended, and gives room to the next in line.
    fn pass_on(&mut self, ended: u32) -> Option<Waiter> {
        self.room += i64::from(ended);
        let party = self.order.pop_front_if(|_| self.room > 0)?;
        let mut queue = self.waiting.remove(&party)?;
        let next = queue.pop_front()?;
        if !queue.is_empty() {
            self.waiting.insert(party, queue);
            self.order.push_back(party);
        }
        self.room -= i64::from(next.weight);
        Some(next)
    }
}

impl Drop for Turn {
    /// The turn of one who has left is passed on by this loop. If it were simply dropped, a
    /// thousand who had left would make a recursion a thousand deep.
    fn drop(&mut self) {
        if self.weight == 0 {
            return;
        }
        let mut ended = self.weight;
        loop {
            let Some(Waiter { weight, reply }) = self.line.0.lock().pass_on(ended) else { return };
            let unwanted = reply.send(Self { line: self.line.clone(), weight }).err();
            ended = unwanted.map_or(0, |mut turn| mem::take(&mut turn.weight));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;

    fn join<'a>(line: &'a Line, tenant: &str, weight: u32) -> BoxFuture<'a, Turn> {
        let mut waiting = Party::named(tenant).run(line.heavy_turn(weight)).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        waiting
    }

    #[test]
    fn p5_i_parties_alternate_and_each_keeps_its_order() {
        let line = Line::new(1);
        let mut turn = line.try_turn().unwrap();
        let mut waiting = ["a1", "a2", "a3", "a4", "b1", "b2", "c1"]
            .map(|name| (name, Some(join(&line, &name[..1], 1))));
        for expected in ["a1", "b1", "c1", "a2", "b2", "a3", "a4"] {
            drop(turn);
            assert!(line.try_turn().is_none(), "a newcomer went before {expected}");
            let (_, next) = waiting.iter_mut().find(|(name, _)| *name == expected).unwrap();
            turn = next.take().unwrap().now_or_never().expect(expected);
        }
    }

    #[test]
    fn a_heavy_turn_starts_in_any_room_and_makes_way_for_several() {
        let line = Line::new(2);
        let heavy = line.heavy_turn(9).now_or_never().unwrap();
        let mut waiting = [1, 1, 1].map(|weight| join(&line, "a", weight));
        drop(heavy);
        let turns = waiting.each_mut().map(|waiter| waiter.now_or_never());
        assert_eq!(turns.each_ref().map(Option::is_some), [true, true, false]);
    }

    #[test]
    fn those_who_leave_take_no_room_with_them() {
        let line = Line::new(1);
        let turn = line.try_turn().unwrap();
        let served = join(&line, "a", 3);
        let leavers: Vec<_> = (0..100_000).map(|_| join(&line, "a", 2)).collect();
        drop((leavers, turn, served));
        let turn = line.try_turn();
        assert!(turn.is_some() && line.try_turn().is_none());
    }

    #[test]
    fn p5_i_joining_and_leaving_uses_no_memory() {
        let line = Line::new(0);
        (0..10_000).for_each(|_| drop(join(&line, "a", 1)));
        assert!(line.0.lock().waiting[&Party::named("a")].capacity() < 16);
    }
}

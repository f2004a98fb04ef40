//! The MD5 of large bodies, which their ETags need.
//!
//! Each step of MD5 waits for the one before, so one body takes a core about a second a GB, and sixteen
//! in the lanes of its vectors take little more. So bodies queue copies of their bytes, and a thread
//! hashes all the queues that have any. A body that is alone is thereby hashed beside its sending.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::mem;
use std::sync::Arc;
use std::task::{Poll, Waker};

use keelhaul_mux::{Budget, Charge};
use md5_many::{Md5Many, Md5State};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

/// Every lane is given this much at a time.
const UNIT_BYTES: usize = 16 << 10;

/// A body that has queued more units than this waits until half are left. With fewer, the thread runs dry while
/// the body's task is being woken.
const QUEUE_UNITS: usize = 32;

/// The same for one of few bodies. Two stripes keep its thread busy while it waits for credit.
const LONG_QUEUE_UNITS: usize = 128;

/// By how much the piece that fills a queue may overfill it.
const PIECE_UNITS: usize = 9;

/// How many bodies one thread takes. With more, each byte costs less, and each body moves more slowly.
const LANES: usize = 32;

/// A lane is half as fast as ordinary code. So up to this many bodies have a thread each.
const FEW_BODIES: usize = 4;

/// The threads that hash, and their work.
pub(crate) struct Hashers {
    budget: Budget,
    work: Mutex<Work>,
}

#[derive(Default)]
struct Work {
    /// The queues that have units, and that no thread has taken.
    waiting: VecDeque<Arc<Mutex<Queue>>>,
    /// How many have units.
    queues: usize,
    /// How many bodies are under way, with units or not.
    bodies: usize,
    threads: usize,
}

impl Work {
    fn per_thread(&self) -> usize {
        if self.bodies <= FEW_BODIES { 1 } else { LANES }
    }
}

#[derive(Default)]
struct Queue {
    state: Md5State,
    units: VecDeque<Vec<u8>>,
    /// With more than this it is full.
    length: usize,
    /// Held while any unit waits or is being hashed. So a stalled body holds none.
    charge: Option<Charge>,
    /// Who waits, and until how few units are left.
    waiter: Option<(Waker, usize)>,
}

impl Hashers {
    pub(crate) fn new(budget: Budget) -> Arc<Self> {
        Arc::new(Self { budget, work: Mutex::default() })
    }

    /// If there is no memory for a queue, the caller hashes the unit itself.
    fn submit(self: &Arc<Self>, shared: &Arc<Mutex<Queue>>, unit: Vec<u8>) {
        let mut queue = shared.lock();
        if queue.charge.is_some() {
            return queue.units.push_back(unit);
        }
        queue.charge = self.budget.try_charge(((queue.length + PIECE_UNITS) * UNIT_BYTES) as u64);
        if queue.charge.is_none() {
            return queue.state.update(&unit);
        }
        queue.units.push_back(unit);
        drop(queue);
        let mut work = self.work.lock();
        work.waiting.push_back(shared.clone());
        work.queues += 1;
        if work.queues > work.threads * work.per_thread() {
            work.threads += 1;
            drop(work);
            let hashers = self.clone();
            spawn_blocking(move || hashers.run());
        }
    }

    fn run(&self) {
        let (mut taken, mut emptied) = (Vec::new(), 0);
        while self.exchange(&mut taken, emptied) {
            let next = |queue: &Arc<Mutex<Queue>>| {
                let mut queue = queue.lock();
                (queue.state, queue.units.pop_front().unwrap_or_default())
            };
            let (mut states, units): (Vec<_>, Vec<_>) = taken.iter().map(next).unzip();
            update_each(&mut states, units.iter().map(Vec::as_slice).collect());
            let mut states = states.into_iter();
            taken.retain(|queue| states.next().is_some_and(|state| queue.lock().advance(state)));
            emptied = units.len() - taken.len();
        }
    }

    /// Puts a thread's queues last, and gives it the first. Returns false if it is no longer needed.
    fn exchange(&self, taken: &mut Vec<Arc<Mutex<Queue>>>, emptied: usize) -> bool {
        let work = &mut *self.work.lock();
        work.queues -= emptied;
        work.waiting.extend(taken.drain(..));
        if work.waiting.is_empty() || work.queues <= (work.threads - 1) * work.per_thread() {
            work.threads -= 1;
            return false;
        }
        taken.extend(work.waiting.drain(..work.waiting.len().min(work.per_thread())));
        true
    }
}

/// Adds to each state its unit. The library is fast only with whole vectors, so they are filled up.
fn update_each(states: &mut Vec<Md5State>, mut units: Vec<&[u8]>) {
    let (engine, count) = (Md5Many::new(), units.len());
    if count <= 2 {
        return states.iter_mut().zip(units).for_each(|(state, unit)| state.update(unit));
    }
    units.resize(count.next_multiple_of(engine.lanes()), units[0]);
    states.resize(units.len(), Md5State::new());
    engine.update_many(states, &units);
    states.truncate(count);
}

impl Queue {
    /// Takes the `state` after one more unit, and says whether there is another.
    fn advance(&mut self, state: Md5State) -> bool {
        self.state = state;
        self.charge.take_if(|_| self.units.is_empty());
        if let Some((waker, _)) = self.waiter.take_if(|(_, left)| self.units.len() <= *left) {
            waker.wake();
        }
        self.charge.is_some()
    }
}

/// One body's MD5. The default hashes in its caller.
#[derive(Default)]
pub(crate) struct Md5 {
    hashers: Option<Arc<Hashers>>,
    queue: Arc<Mutex<Queue>>,
    /// Less than a unit.
    rest: Vec<u8>,
}

impl Md5 {
    pub(crate) fn by(hashers: Arc<Hashers>) -> Self {
        let length = {
            let mut work = hashers.work.lock();
            work.bodies += 1;
            if work.bodies <= FEW_BODIES { LONG_QUEUE_UNITS } else { QUEUE_UNITS }
        };
        let queue = Arc::new(Mutex::new(Queue { length, ..Queue::default() }));
        Self { hashers: Some(hashers), queue, rest: Vec::new() }
    }

    /// Waits until another piece may be [added](Self::update). Cancel-safe.
    pub(crate) async fn room(&self) {
        self.wait(|queue| (queue.units.len() > queue.length).then_some(queue.length / 2)).await;
    }

    pub(crate) fn update(&mut self, mut piece: &[u8]) {
        let Some(hashers) = &self.hashers else { return self.queue.lock().state.update(piece) };
        while let Some(end) = piece.split_off(..UNIT_BYTES - self.rest.len()) {
            hashers.submit(&self.queue, [&mem::take(&mut self.rest), end].concat());
        }
        self.rest.extend_from_slice(piece);
    }

    /// Waits until all has been hashed. Cancel-safe.
    pub(crate) async fn settle(&mut self) {
        self.wait(|queue| queue.charge.is_some().then_some(0)).await;
        self.queue.lock().state.update(&mem::take(&mut self.rest));
    }

    /// Only once it has [settled](Self::settle).
    pub(crate) fn digest(&self) -> [u8; 16] {
        self.queue.lock().state.finalize()
    }

    /// Waits for as long as `wanted` names a number of units for the queue to fall to.
    async fn wait(&self, wanted: impl Fn(&Queue) -> Option<usize>) {
        poll_fn(|cx| {
            let mut queue = self.queue.lock();
            queue.waiter = wanted(&queue).map(|left| (cx.waker().clone(), left));
            if queue.waiter.is_some() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
    }
}

impl Drop for Md5 {
    fn drop(&mut self) {
        self.hashers.iter().for_each(|it| it.work.lock().bodies -= 1);
    }
}

#[cfg(test)]
mod tests {
    use md5::Digest;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tokio::task::JoinSet;

    use super::*;

    async fn check_a_body(hashers: Arc<Hashers>, seed: u64) {
        let (mut random, mut md5) = (SmallRng::seed_from_u64(seed), Md5::by(hashers));
        let mut body = vec![0; random.random_range(..2_usize << 20)];
        random.fill(&mut body[..]);
        let mut rest = &body[..];
        while !rest.is_empty() {
            md5.room().await;
            md5.update(
                rest.split_off(..rest.len().min(random.random_range(..128_usize << 10))).unwrap(),
            );
            let queue = md5.queue.lock();
            assert!(queue.units.len() <= queue.length + PIECE_UNITS);
        }
        md5.settle().await;
        assert_eq!(md5.digest()[..], md5::Md5::digest(&body)[..], "seed {seed}");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn any_number_of_bodies_get_their_own_md5_in_any_memory() {
        for (bodies, mib) in [(1, 256), (3, 256), (80, 256), (20, 4), (2, 0)] {
            let budget = Budget::new(mib << 20);
            let hashers = Hashers::new(budget.clone());
            JoinSet::from_iter((0..bodies).map(|it| check_a_body(hashers.clone(), it)))
                .join_all()
                .await;
            assert_eq!(budget.usage().overhead, 0);
        }
    }

    #[test]
    fn every_number_of_lanes_agrees_with_another_library() {
        let bytes =
            Vec::from_iter(SmallRng::seed_from_u64(1).random_iter().take(LANES * UNIT_BYTES));
        for lanes in 1..=LANES {
            let units = Vec::from_iter(bytes.chunks(UNIT_BYTES).take(lanes));
            let mut states = vec![Md5State::new(); lanes];
            (0..2).for_each(|_| update_each(&mut states, units.clone()));
            for (state, unit) in states.iter().zip(units) {
                assert_eq!(state.finalize()[..], md5::Md5::digest(unit.repeat(2))[..], "{lanes}");
            }
        }
    }
}

//! A model of links with queues. Its noise has a fixed seed, so each figure is the same in every run.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use keelhaul_wire::policy::Direction::{self, In, Out};
use keelhaul_wire::policy::{Crowds, Mark, Pacer};
use keelhaul_wire::{BLOCK_SIZE, StreamId};

const START: f64 = 1_700_000_001.0;

/// A connection that always has bulk to move, through one link.
#[derive(Clone, Copy)]
pub(super) struct Path {
    pub(super) process: usize,
    pub(super) tenant: u64,
    pub(super) link: usize,
    /// The link in whose queue its answers and its credit wait, if any.
    pub(super) back: Option<usize>,
    pub(super) direction: Direction,
    pub(super) round_trip: f64,
    /// The longest that the peer takes to answer.
    pub(super) host: f64,
    /// How far the peer's clock is ahead, and how fast that grows.
    pub(super) clock: (f64, f64),
    /// What the peer adds to the transit of the bulk.
    pub(super) lie: f64,
    pub(super) sends_times: bool,
    /// How late the peer acknowledges, which lengthens TCP's round trip.
    pub(super) late_acks: f64,
    /// What TCP would keep in flight. With no `pacer`, that is the only limit.
    pub(super) tcp_window: u32,
    pub(super) has_pacer: bool,
    pub(super) is_dialled: bool,
    /// The most bytes in a packet, and whether TCP keeps finding that some were lost.
    pub(super) packets: (usize, bool),
    /// What each crossing takes beyond the shortest ever: at least the first, and on average the second more.
    pub(super) jitter: (f64, f64),
    /// When the process that paces does not run.
    pub(super) stalls: Stalls,
}

/// Time is cut into slices of so many seconds, of which this part is lost.
#[derive(Clone, Copy)]
pub(super) struct Stalls(pub(super) f64, pub(super) f64);

impl Stalls {
    const NONE: Self = Self(1.0, 0.0);

    /// The first moment from `time` on at which `who` runs.
    fn resume(self, who: usize, time: f64) -> f64 {
        let is_lost = |slice: &u64| fraction(slice ^ (who as u64 + 1) << 40) < self.1;
        let first = ((time - START) / self.0) as u64;
        let lost = (first..).take_while(is_lost).count() as u64;
        if lost == 0 { time } else { START + (first + lost) as f64 * self.0 + 1e-6 }
    }
}

/// A number from 0 to 1 that has nothing to do with those of other seeds.
fn fraction(seed: u64) -> f64 {
    let mix = |it: u64| (it ^ it >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mix(mix(mix(seed))) >> 40) as f64 / f64::from(1 << 24)
}

/// Queues in a row. A switch is one, which never falters. A tunnel has a program at each end, which does.
#[derive(Clone)]
pub(super) struct Link {
    block_time: f64,
    /// When each will be idle.
    stages: Vec<f64>,
    stalls: Stalls,
    /// Whether the time for a block varies.
    is_rough: bool,
}

impl Link {
    pub(super) fn switch(mbit: f64) -> Self {
        let block_time = BLOCK_SIZE as f64 * 8e-6 / mbit;
        Self { block_time, stages: vec![START], stalls: Stalls::NONE, is_rough: false }
    }

    pub(super) fn tunnel(mbit: f64, stalls: Stalls) -> Self {
        Self { stages: vec![START; 2], stalls, is_rough: true, ..Self::switch(mbit) }
    }

    pub(super) fn blocks_in(&self, seconds: f64) -> u32 {
        (seconds / self.block_time) as u32
    }

    fn queue(&self, now: f64) -> f64 {
        self.stages.iter().fold(now, |a, b| b.max(a)) - now
    }

    /// When a ping leaves that comes alone, `now`.
    fn pass(&self, now: f64) -> f64 {
        let stages = self.stages.iter().enumerate();
        stages.fold(now, |now, (stage, idle_at)| self.stalls.resume(stage + 100, idle_at.max(now)))
    }

    /// When the block with this number leaves, if it comes `now`.
    fn carry(&mut self, number: u64, now: f64) -> f64 {
        self.stages.iter_mut().enumerate().fold(now, |now, (stage, idle_at)| {
            let luck = if self.is_rough { exponential(number * 2 + stage as u64) } else { 1.0 };
            *idle_at = self.stalls.resume(stage + 100, idle_at.max(now)) + luck * self.block_time;
            *idle_at
        })
    }
}

fn nanos(seconds: f64) -> u64 {
    (seconds * 1e9) as u64
}

/// Its mean is 1.
fn exponential(seed: u64) -> f64 {
    -(1.0 - fraction(seed)).ln()
}

pub(super) const NEAR: Path = Path {
    process: 0,
    tenant: 0,
    link: 0,
    back: None,
    direction: Out,
    round_trip: 0.0002,
    host: 0.0004,
    clock: (0.0, 0.0),
    lie: 0.0,
    sends_times: true,
    late_acks: 0.0,
    tcp_window: 32,
    has_pacer: true,
    is_dialled: false,
    packets: (1448, false),
    jitter: (0.0, 0.0),
    stalls: Stalls::NONE,
};

pub(super) struct Connection {
    pub(super) path: Path,
    pub(super) pacer: Pacer,
    waker: Waker,
    sent: u64,
    writes: u64,
    pings: u64,
    arrived: u64,
    arrived_at: f64,
    answered_at: f64,
    due: Option<f64>,
    smoothed: f64,
    shortest: f64,
}

/// The blocks from the one count to the other, and the ping that follows them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Write {
    from: u64,
    to: u64,
    ping: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Poll,
    /// Its blocks reach the link.
    Enqueue(Write, u64),
    /// They have crossed it.
    Arrive(Write, [u64; 2]),
    /// The pacer learns of them, of the queue that they met and of that of the way back, in nanoseconds.
    /// The last is when that reached its machine.
    Learn(Write, [u64; 2], u64),
}

struct Woken(usize, Arc<Mutex<Vec<usize>>>);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.1.lock().unwrap().push(self.0);
    }
}

pub(super) struct Network {
    now: f64,
    links: Vec<Link>,
    pub(super) connections: Vec<Connection>,
    events: BinaryHeap<Reverse<(u64, usize, Event)>>,
    woken: Arc<Mutex<Vec<usize>>>,
    noise: u64,
    draws: u64,
}

/// What happened in some time.
#[derive(Debug)]
pub(super) struct Figures {
    /// The queue that a small request would have met at the first link, in milliseconds.
    pub(super) p99: f64,
    /// The part of its link that each connection had.
    pub(super) shares: Vec<f64>,
}

impl Figures {
    pub(super) fn used(&self) -> f64 {
        self.shares.iter().sum()
    }

    #[track_caller]
    pub(super) fn check(&self, p99: f64, used: f64) {
        assert!(self.p99 < p99 && self.used() > used, "{} ms, {}", self.p99, self.used());
    }
}

impl Network {
    pub(super) fn new(mbits: &[f64], paths: impl IntoIterator<Item = Path>) -> Self {
        Self::of(mbits.iter().copied().map(Link::switch).collect(), paths)
    }

    pub(super) fn of(links: Vec<Link>, paths: impl IntoIterator<Item = Path>) -> Self {
        let (woken, crowds) = (Arc::default(), [(); 32].map(|()| Crowds::default()));
        let connections = Vec::from_iter(paths.into_iter().enumerate().map(|(id, path)| {
            let new = if path.is_dialled { Pacer::dialled } else { Pacer::new };
            let mut pacer = new(crowds[path.process].clone(), path.tenant);
            pacer.on_ping(0, START - path.round_trip);
            pacer.on_pong(0, START);
            let waker = Arc::new(Woken(id, Arc::clone(&woken))).into();
            let (smoothed, shortest) = (path.round_trip, path.round_trip);
            let (sent, writes, arrived, arrived_at, answered_at, due) = Default::default();
            Connection {
                path,
                pacer,
                waker,
                sent,
                writes,
                pings: 0,
                arrived,
                arrived_at,
                answered_at,
                due,
                smoothed,
                shortest,
            }
        }));
        let events = BinaryHeap::new();
        let mut network =
            Self { now: START, links, connections, events, woken, noise: 1, draws: 0 };
        (0..network.connections.len())
            .for_each(|id| network.at(START + id as f64 * 0.002, id, Event::Poll));
        network
    }

    pub(super) fn stall_links(&mut self, stalls: Stalls) {
        self.links.iter_mut().for_each(|it| it.stalls = stalls);
    }

    /// The mean so far. None has over four.
    pub(super) fn blocks_in_a_write(&self) -> f64 {
        let sum = |of: fn(&Connection) -> u64| self.connections.iter().map(of).sum::<u64>() as f64;
        sum(|it| it.sent) / sum(|it| it.writes)
    }

    /// Whether an idle connection would be held back, if only TCP's round `trip` is known of it.
    pub(super) fn holds_a_socket(&mut self, id: usize, direction: Direction, trip: f64) -> bool {
        let it = &mut self.connections[id];
        it.pacer.bound(direction, trip, self.now);
        it.pacer.ask(direction, &it.waker, self.now).is_some()
    }

    pub(super) fn turn_wait(&self, id: usize) -> Option<f64> {
        self.connections[id].pacer.turn_wait(self.now)
    }

    fn at(&mut self, time: f64, id: usize, event: Event) {
        self.events.push(Reverse((((time - START) * 1e9) as u64, id, event)));
    }

    /// Mostly short, and sometimes up to `longest`.
    fn host_delay(&mut self, longest: f64) -> f64 {
        self.noise = self.noise.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((self.noise >> 40) as f64 / f64::from(1 << 24)).powi(2) * longest
    }

    fn draw(&mut self) -> u64 {
        self.draws += 1;
        self.draws
    }

    fn jitter(&mut self, path: Path) -> f64 {
        path.jitter.0 + path.jitter.1 * (exponential(self.draw()) + exponential(self.draw())) / 2.0
    }

    /// How long a small frame waits, against the bulk's direction.
    fn wait_back(&mut self, path: Path) -> f64 {
        path.back.map_or(0.0, |it| self.links[it].queue(self.now)) + self.jitter(path)
    }

    pub(super) fn run(&mut self, seconds: f64) -> Figures {
        let before = Vec::from_iter(self.connections.iter().map(|it| it.arrived));
        let (began, mut queues) = (self.now, Vec::new());
        for step in 1..=(seconds * 1000.0) as u32 {
            let until = began + f64::from(step) / 1000.0;
            while let Some(&Reverse((nanos, id, event))) = self.events.peek()
                && START + nanos as f64 / 1e9 <= until
            {
                self.events.pop();
                self.now = self.now.max(START + nanos as f64 / 1e9);
                self.handle(id, event);
                let woken = std::mem::take(&mut *self.woken.lock().unwrap());
                woken.into_iter().for_each(|id| self.at(self.now, id, Event::Poll));
            }
            self.now = until;
            queues.push(self.links[0].queue(until) * 1000.0);
        }
        queues.sort_by(f64::total_cmp);
        let share = |(it, before): (&Connection, u64)| {
            (it.arrived - before) as f64 * self.links[it.path.link].block_time / seconds
        };
        let shares = self.connections.iter().zip(before).map(share).collect();
        Figures { p99: queues[queues.len() * 99 / 100], shares }
    }

    fn handle(&mut self, id: usize, event: Event) {
        let (path, now) = (self.connections[id].path, self.now);
        let resumes_at = path.stalls.resume(path.process, now);
        match event {
            Event::Poll | Event::Learn(..) if resumes_at > now => {
                return self.at(resumes_at, id, event);
            }
            Event::Poll => {}
            Event::Enqueue(write, waited) => {
                let numbers = Vec::from_iter((write.from..write.to).map(|_| self.draw()));
                let (there, link) = (self.jitter(path), &mut self.links[path.link]);
                let carried = numbers.iter().map(|it| link.carry(*it, now)).reduce(f64::max);
                let left_at = carried.unwrap_or_else(|| link.pass(now)) + there;
                let later_stages = carried.map_or(0, |_| link.stages.len() - 1);
                let unqueued = (numbers.len() + later_stages) as f64 * link.block_time;
                let queue = nanos((left_at - now - unqueued).max(0.0));
                let arrived_at = &mut self.connections[id].arrived_at;
                *arrived_at = arrived_at.max(left_at);
                let at = *arrived_at;
                return self.at(at, id, Event::Arrive(write, [queue, waited]));
            }
            Event::Arrive(write, [queue, mut waited]) => {
                let mut way_back = path.round_trip / 2.0;
                if path.direction == Out {
                    let back = self.wait_back(path);
                    (waited, way_back) =
                        (nanos(back), path.round_trip + back + self.host_delay(path.host));
                }
                let answered_at = &mut self.connections[id].answered_at;
                *answered_at = answered_at.max(now + way_back);
                let at = *answered_at;
                return self.at(at, id, Event::Learn(write, [queue, waited], nanos(at - START)));
            }
            Event::Learn(write, queues, came) => {
                self.connections[id].pacer.on_read((now - START - came as f64 / 1e9).max(0.0));
                self.learn(id, write, queues.map(|it| it as f64 / 1e9))
            }
        }
        self.poll(id);
    }

    fn learn(&mut self, id: usize, Write { from, to, ping }: Write, [queue, back]: [f64; 2]) {
        let (now, it) = (self.now, &mut self.connections[id]);
        let Path { direction, round_trip, clock, lie, .. } = it.path;
        it.arrived = it.arrived.max(to);
        it.smoothed += (round_trip + queue + back - it.smoothed) / 8.0;
        it.shortest = it.shortest.min(round_trip + queue + back);
        if !it.path.has_pacer {
            return;
        }
        if it.pacer.wants_kernel(now) {
            it.pacer.on_kernel(Some((it.smoothed + lie + it.path.late_acks, it.shortest)), now);
            it.pacer.on_packets(it.path.packets.0, to as u32 * u32::from(it.path.packets.1), now);
        }
        if direction == In && to > from {
            it.pacer.on_moved(In, (to - from) as u32, now);
        }
        let ahead = clock.0 + clock.1 * (now - START);
        let mut transits = [round_trip / 2.0 + ahead, round_trip / 2.0 - ahead];
        transits[direction as usize] += queue + lie;
        transits[1 - direction as usize] += back;
        if it.path.sends_times {
            it.pacer.on_transits(transits.map(Some), now);
        }
        it.pacer.on_pong(ping, now);
    }

    pub(super) fn poll(&mut self, id: usize) {
        let now = self.now;
        loop {
            let it = &mut self.connections[id];
            let (path, from, arrived) = (it.path, it.sent, it.arrived);
            it.pacer.settle(
                |mark| match mark {
                    Mark::Pong(to) | Mark::Credit(_, to) => to.saturating_sub(arrived),
                },
                now,
            );
            // A stream that has a whole window of credit is not asked for more.
            let credit = it.pacer.window(In).unwrap_or(u32::MAX).min(path.tcp_window);
            let room = u64::from(credit).saturating_sub(from - arrived).min(4) as u32;
            let leave = (room > 0 && path.has_pacer)
                .then(|| it.pacer.ask(path.direction, &it.waker, now))
                .flatten();
            let blocks = leave.unwrap_or(room).min(room);
            if blocks == 0 {
                if room == 0 {
                    it.pacer.give_back(path.direction, now);
                }
                it.pacer.woken().for_each(Waker::wake);
                let due =
                    it.pacer.due().filter(|due| it.due.is_none_or(|at| at <= now || *due < at));
                it.due = due.or(it.due);
                if it.pacer.wants_ping() {
                    self.write(id, from);
                }
                return due.into_iter().for_each(|due| self.at(due + 0.0005, id, Event::Poll));
            }
            (it.sent, it.writes) = (it.sent + u64::from(blocks), it.writes + 1);
            let mark = if path.direction == Out {
                it.pacer.on_moved(Out, blocks, now);
                Mark::Pong(it.sent)
            } else {
                Mark::Credit(StreamId(1), it.sent)
            };
            it.pacer.spend(path.direction, blocks, Some(mark), now);
            self.write(id, from);
        }
    }

    /// Sends the blocks since that count, or the credit for them, with a ping.
    fn write(&mut self, id: usize, from: u64) {
        let (now, it) = (self.now, &mut self.connections[id]);
        it.pings += 1;
        it.pacer.on_ping(it.pings, now);
        let (path, write) = (it.path, Write { from, to: it.sent, ping: it.pings });
        let (mut way_there, mut back) = (0.0, 0.0);
        if path.direction == In {
            back = self.wait_back(path);
            way_there = path.round_trip / 2.0 + self.host_delay(path.host);
        }
        self.at(now + way_there + back, id, Event::Enqueue(write, nanos(back)));
    }
}

//! Pacers on a model of links with queues. It has no chance in it, so each figure is the same in every run.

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
struct Path {
    process: usize,
    tenant: u64,
    link: usize,
    direction: Direction,
    round_trip: f64,
    /// The longest that the peer takes to answer.
    host: f64,
    /// How far the peer's clock is ahead, and how fast that grows.
    clock: (f64, f64),
    /// What the peer adds to the transit of the bulk.
    lie: f64,
    sends_times: bool,
    /// What TCP would keep in flight. With no `pacer`, that is the only limit.
    tcp_window: u32,
    has_pacer: bool,
}

const NEAR: Path = Path {
    process: 0,
    tenant: 0,
    link: 0,
    direction: Out,
    round_trip: 0.0002,
    host: 0.0004,
    clock: (0.0, 0.0),
    lie: 0.0,
    sends_times: true,
    tcp_window: 32,
    has_pacer: true,
};

struct Connection {
    path: Path,
    pacer: Pacer,
    waker: Waker,
    sent: u64,
    arrived: u64,
    answered_at: f64,
    due: Option<f64>,
    smoothed: f64,
    shortest: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Poll,
    /// The blocks from the one count to the other reach the link.
    Enqueue(u64, u64),
    /// The pacer learns of them, and of the queue that they met, in nanoseconds.
    Learn(u64, u64, u64),
}

struct Woken(usize, Arc<Mutex<Vec<usize>>>);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.1.lock().unwrap().push(self.0);
    }
}

struct Network {
    now: f64,
    /// How long a block takes on each link, and when that will be idle.
    links: Vec<(f64, f64)>,
    connections: Vec<Connection>,
    events: BinaryHeap<Reverse<(u64, usize, Event)>>,
    woken: Arc<Mutex<Vec<usize>>>,
    noise: u64,
}

/// What happened in some time.
#[derive(Debug)]
struct Figures {
    /// The queue that a small request would have met at the first link, in milliseconds.
    p99: f64,
    /// The part of its link that each connection had.
    shares: Vec<f64>,
}

impl Figures {
    fn used(&self) -> f64 {
        self.shares.iter().sum()
    }

    #[track_caller]
    fn check(&self, p99: f64, used: f64) {
        assert!(self.p99 < p99 && self.used() > used, "{} ms, {}", self.p99, self.used());
    }
}

impl Network {
    fn new(mbits: &[f64], paths: impl IntoIterator<Item = Path>) -> Self {
        let (woken, crowds) = (Arc::default(), [(); 8].map(|()| Crowds::default()));
        let connections = Vec::from_iter(paths.into_iter().enumerate().map(|(id, path)| {
            let mut pacer = Pacer::new(crowds[path.process].clone(), path.tenant);
            pacer.on_ping(0, START - path.round_trip);
            pacer.on_pong(0, START);
            let waker = Arc::new(Woken(id, Arc::clone(&woken))).into();
            let (smoothed, shortest) = (path.round_trip, path.round_trip);
            let (sent, arrived, answered_at, due) = Default::default();
            Connection { path, pacer, waker, sent, arrived, answered_at, due, smoothed, shortest }
        }));
        let links = mbits.iter().map(|it| (BLOCK_SIZE as f64 * 8e-6 / it, START)).collect();
        let mut network =
            Self { now: START, links, connections, events: BinaryHeap::new(), woken, noise: 1 };
        (0..network.connections.len())
            .for_each(|id| network.at(START + id as f64 * 0.002, id, Event::Poll));
        network
    }

    fn at(&mut self, time: f64, id: usize, event: Event) {
        self.events.push(Reverse((((time - START) * 1e9) as u64, id, event)));
    }

    /// Mostly short, and sometimes up to `longest`.
    fn host_delay(&mut self, longest: f64) -> f64 {
        self.noise = self.noise.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((self.noise >> 40) as f64 / f64::from(1 << 24)).powi(2) * longest
    }

    fn run(&mut self, seconds: f64) -> Figures {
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
            queues.push((self.links[0].1 - until).max(0.0) * 1000.0);
        }
        queues.sort_by(f64::total_cmp);
        let share = |(it, before): (&Connection, u64)| {
            (it.arrived - before) as f64 * self.links[it.path.link].0 / seconds
        };
        let shares = self.connections.iter().zip(before).map(share).collect();
        Figures { p99: queues[queues.len() * 99 / 100], shares }
    }

    fn handle(&mut self, id: usize, event: Event) {
        let (path, now) = (self.connections[id].path, self.now);
        match event {
            Event::Poll => {}
            Event::Enqueue(from, to) => {
                let host = if path.direction == Out { self.host_delay(path.host) } else { 0.0 };
                let (block_time, idle_at) = &mut self.links[path.link];
                let queue = (*idle_at - now).max(0.0);
                *idle_at = now + queue + (to - from) as f64 * *block_time;
                let way_back = path.round_trip * if path.direction == Out { 1.0 } else { 0.5 };
                let answered_at = &mut self.connections[id].answered_at;
                *answered_at = answered_at.max(*idle_at + way_back + host);
                let at = *answered_at;
                return self.at(at, id, Event::Learn(from, to, (queue * 1e9) as u64));
            }
            Event::Learn(from, to, queue) => self.learn(id, from, to, queue as f64 / 1e9),
        }
        self.poll(id);
    }

    fn learn(&mut self, id: usize, from: u64, to: u64, queue: f64) {
        let (now, it) = (self.now, &mut self.connections[id]);
        let Path { direction, round_trip, clock, lie, .. } = it.path;
        it.arrived = it.arrived.max(to);
        it.smoothed += (round_trip + queue - it.smoothed) / 8.0;
        it.shortest = it.shortest.min(round_trip + queue);
        if !it.path.has_pacer {
            return;
        }
        if it.pacer.wants_kernel(now) {
            it.pacer.on_kernel(Some((it.smoothed + lie, it.shortest)), now);
        }
        if direction == In {
            it.pacer.on_moved(In, (to - from) as u32, now);
        }
        let ahead = clock.0 + clock.1 * (now - START);
        let mut transits = [round_trip / 2.0 + ahead, round_trip / 2.0 - ahead];
        transits[direction as usize] += queue + lie;
        if it.path.sends_times {
            it.pacer.on_transits(transits.map(Some), now);
        }
        it.pacer.on_pong(to, now);
    }

    fn poll(&mut self, id: usize) {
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
            let room = u64::from(path.tcp_window).saturating_sub(from - arrived).min(4) as u32;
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
                return due.into_iter().for_each(|due| self.at(due + 0.0005, id, Event::Poll));
            }
            it.sent += u64::from(blocks);
            let to = it.sent;
            it.pacer.on_ping(to, now);
            let (mark, way_there) = if path.direction == Out {
                it.pacer.on_moved(Out, blocks, now);
                (Mark::Pong(to), 0.0)
            } else {
                (Mark::Credit(StreamId(1), to), path.round_trip / 2.0 + self.host_delay(path.host))
            };
            self.connections[id].pacer.spend(path.direction, blocks, mark, now);
            self.at(now + way_there, id, Event::Enqueue(from, to));
        }
    }
}

/// So many connections, of two processes in turn.
fn of_two(count: usize, path: Path) -> impl Iterator<Item = Path> {
    (0..count).map(move |n| Path { process: n % 2, ..path })
}

fn steady(mbit: f64, paths: impl IntoIterator<Item = Path>) -> Figures {
    let mut network = Network::new(&[mbit], paths);
    network.run(8.0);
    network.run(8.0)
}

#[test]
fn t_71_a_full_link_has_a_short_queue_in_either_direction() {
    assert!(steady(400.0, [Path { has_pacer: false, ..NEAR }; 16]).p99 > 100.0);
    for direction in [Out, In] {
        steady(400.0, [Path { direction, ..NEAR }; 16]).check(2.0, 0.93);
        steady(400.0, of_two(32, Path { direction, ..NEAR })).check(2.5, 0.93);
        steady(400.0, [Path { direction, ..NEAR }]).check(2.0, 0.93);
    }
}

#[test]
fn t_71_thousands_of_connections_share_one_window() {
    let figures = steady(500.0, of_two(2400, NEAR));
    figures.check(2.5, 0.93);
    assert!(figures.shares.iter().all(|it| *it > 0.5 / 2400.0));
}

#[test]
fn t_71_slow_fast_and_long_links_are_kept_full() {
    for direction in [Out, In] {
        let path = |round_trip| Path { direction, round_trip, tcp_window: 2048, ..NEAR };
        steady(10.0, [Path { tcp_window: 64, ..path(0.0002) }]).check(45.0, 0.9);
        steady(10.0, [Path { tcp_window: 64, ..path(0.04) }]).check(45.0, 0.9);
        steady(100.0, of_two(8, Path { tcp_window: 32, ..path(0.08) })).check(30.0, 0.93);
        steady(10_000.0, of_two(16, Path { tcp_window: 256, ..path(0.0002) })).check(1.2, 0.93);
    }
}

#[test]
fn t_71_a_peer_that_sends_no_times_is_paced_by_pings() {
    for direction in [Out, In] {
        steady(400.0, of_two(32, Path { direction, sends_times: false, ..NEAR })).check(4.0, 0.93);
    }
}

#[test]
fn t_71_busy_peers_are_not_taken_for_a_queue() {
    let mut network = Network::new(&[100_000.0], [Path { host: 0.02, ..NEAR }; 16]);
    network.run(3.0);
    assert!(network.connections.iter().all(|it| !it.pacer.is_holding(Out)));
}

#[test]
fn t_71_tenants_get_equal_parts_however_many_connections_they_have() {
    let figures = steady(400.0, (0..24).map(|n| Path { tenant: u64::from(n < 4), ..NEAR }));
    let of_few: f64 = figures.shares[..4].iter().sum();
    assert!((0.4..0.6).contains(&of_few), "{of_few}");
}

#[test]
fn t_71_connections_with_links_of_their_own_are_not_held_to_each_others() {
    let mut mbits = [150.0; 8];
    (mbits[1], mbits[7]) = (10.0, 2000.0);
    let paths = (0..8).flat_map(|link| of_two(2, Path { link, tcp_window: 64, ..NEAR }));
    let mut network = Network::new(&mbits, paths);
    network.run(8.0);
    let figures = network.run(8.0);
    let used = Vec::from_iter(figures.shares.chunks(2).map(|it| it[0] + it[1]));
    assert!(figures.p99 < 6.0 && used.iter().all(|it| *it > 0.88), "{used:?} {}", figures.p99);
}

#[test]
fn t_70_t_71_clocks_may_differ_and_drift_and_step() {
    for clock in [(240.0, 0.0), (-0.003, 0.0), (0.0, 2e-4), (0.5, -2e-4)] {
        for direction in [Out, In] {
            let paths = of_two(16, Path { clock, direction, ..NEAR });
            let mut network = Network::new(&[400.0], paths);
            network.run(20.0);
            network.run(5.0).check(2.5, 0.93);
            network.connections.iter_mut().for_each(|it| it.path.clock.0 -= 3.0);
            network.run(1.0);
            network.run(5.0).check(4.0, 0.93);
        }
    }
}

#[test]
fn t_71_a_change_of_route_costs_only_a_few_seconds() {
    let mut network = Network::new(&[200.0], of_two(8, Path { tcp_window: 64, ..NEAR }));
    network.run(4.0);
    network.connections.iter_mut().for_each(|it| it.path.round_trip = 0.03);
    network.run(6.0);
    network.run(6.0).check(50.0, 0.88);
    network.connections.iter_mut().for_each(|it| it.path.round_trip = NEAR.round_trip);
    network.run(4.0);
    network.run(4.0).check(5.0, 0.93);
}

#[test]
fn t_71_a_peer_that_lies_or_answers_late_slows_only_itself() {
    let liar = Path { tenant: 1, link: 1, ..NEAR };
    for rude in [Path { lie: 0.5, ..liar }, Path { lie: 0.005, ..liar }, Path { host: 2.0, ..liar }]
    {
        let mut network = Network::new(&[400.0, 400.0], [NEAR; 4].into_iter().chain([liar; 64]));
        network.run(2.0);
        network.connections[4..].iter_mut().for_each(|it| it.path = rude);
        network.run(4.0);
        let Figures { p99, shares } = network.run(8.0);
        Figures { p99, shares: shares[..4].to_vec() }.check(4.0, 0.88);
    }
}

#[test]
fn t_71_beside_other_peoples_tcp_it_keeps_its_part_and_recovers() {
    let rival = Path { has_pacer: false, tcp_window: 0, ..NEAR };
    let mut network = Network::new(&[500.0], of_two(32, NEAR).chain([rival]));
    network.run(3.0);
    network.connections[32].path.tcp_window = 300;
    network.poll(32);
    network.run(5.0);
    let ours: f64 = network.run(8.0).shares[..32].iter().sum();
    assert!((0.25..0.75).contains(&ours), "{ours}");
    network.connections[32].path.tcp_window = 0;
    network.run(4.0);
    network.run(2.0).check(2.5, 0.93);
}

//! The members, the storage nodes and a client, and the events that pass between them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use fastrand::Rng;
use keelhaul_model::note::{Author, KeptNote, Notebook, Order, Standing, Witness, WitnessList};
use keelhaul_model::{ShardId, Term};
use keelhaul_shard::member::{Action, Heard, MemberId, Settings, Step, Store};

use super::lost_marks::LostMark;
use super::process::{self, Input, Process, Request};
use super::{Check, Verdict};
use crate::shard::disk::Disk;
use crate::shard::plan::Draw;

pub(super) const NODES: usize = 7;
/// The numbers after the storage nodes' stand for the members of another shard.
pub(super) const NEIGHBOURS: Range<usize> = NODES..NODES + 3;
pub(super) const ELECTION_TIMEOUT: Duration = Duration::from_millis(200);

/// A member's machine. Its place among them is its *seat*.
#[derive(Default)]
pub(super) struct Machine {
    pub(super) process: Option<Process>,
    /// While it has no process.
    pub(super) disk: Disk,
    pub(super) is_paused: bool,
    /// From the other members.
    pub(super) is_cut_off: bool,
    /// From the members in these seats.
    pub(super) parted: BTreeSet<usize>,
    /// The storage nodes to and from which its packets wait, and no connection breaks.
    pub(super) frozen: BTreeSet<usize>,
    /// Counts its processes. Nothing that was meant for an earlier one arrives.
    life: u64,
    /// The calls up to this number came on connections that its process no longer has.
    earlier_calls: u64,
    has_answered: bool,
    /// The life of each other member from which its process last had a message.
    heard: BTreeMap<MemberId, u64>,
    wake: Duration,
    /// What has come since its last step. A driver is often busy for a moment, so it gets batches.
    inbox: Vec<Input>,
    /// Each link's node, and the life of that node that took the connection.
    connections: BTreeMap<u64, (usize, u64)>,
}

#[derive(Default)]
pub(super) struct Node {
    notebook: Option<Notebook>,
    pub(super) disk: Vec<KeptNote>,
    life: u64,
}

/// One of a member's connections to a storage node.
#[derive(Clone, Copy)]
struct Link {
    seat: usize,
    life: u64,
    number: u64,
    node: usize,
    node_life: u64,
}

enum Event {
    /// For this life of the member in this seat.
    Member(usize, u64, Option<Input>),
    Request(Link, Step),
    NoteSynced(Link),
    Reply(Link, Heard),
    Client,
}

pub(super) struct World {
    pub(super) rng: Rng,
    pub(super) members: Vec<Machine>,
    /// Its members are in three failure domains, and the first two go back together.
    pub(super) has_twins: bool,
    pub(super) nodes: Vec<Node>,
    /// What the keeper keeps telling the leader.
    pub(super) order: Order,
    /// The client writes nothing, so a new reign leaves the marks in the notes as they were.
    pub(super) only_reads: bool,
    /// The numbers of the writes that have been confirmed, in order.
    pub(super) confirmed: Vec<u64>,
    /// No storage node that is heard may know of a confirmed write. It is then noted, and not a failure.
    pub(super) may_hide_loss: bool,
    pub(super) has_hidden_loss: bool,
    /// Some leader has had the shard open since this was last cleared.
    pub(super) has_opened: bool,
    /// While at most one disk is old: the seat of each term's leader. Even a write that needs no proof
    /// must then last, once it is answered.
    pub(super) leaders: Option<BTreeMap<Term, usize>>,
    pub(super) lost_marks: Vec<LostMark>,
    pub(super) events: BTreeSet<&'static str>,
    pub(super) trace: Option<String>,
    now: Duration,
    epoch: Instant,
    latency: Duration,
    sync: Duration,
    /// The longest between two calls.
    rest: Duration,
    queue: BTreeMap<(Duration, u64), Event>,
    /// Those that wait for a pause or a frozen path to end.
    held: Vec<Event>,
    last_number: u64,
}

impl World {
    pub(super) fn new(seed: u64, keeps_trace: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let machine = |_| Machine { disk: Disk::created(), ..Machine::default() };
        let member = |number: usize| Witness { name: number.to_string(), ..Witness::default() };
        // Most histories have none, since they would cover for a mistake about the witnesses.
        let neighbours = (seed % 4 == 3)
            .then(|| WitnessList { nodes: NEIGHBOURS.map(member).collect(), epoch: 1 });
        let mut world = Self {
            members: (0..rng.pick(&[1, 3, 3, 5, 5])).map(machine).collect(),
            has_twins: false,
            nodes: (0..NEIGHBOURS.end).map(|_| Node::default()).collect(),
            order: Order { neighbours, ..Order::default() },
            only_reads: false,
            confirmed: Vec::new(),
            may_hide_loss: false,
            has_hidden_loss: false,
            has_opened: false,
            leaders: None,
            lost_marks: Vec::new(),
            events: BTreeSet::new(),
            trace: keeps_trace.then(String::new),
            now: Duration::ZERO,
            epoch: Instant::now(),
            latency: Duration::from_micros(rng.pick(&[100, 2000])),
            sync: Duration::from_micros(rng.pick(&[200, 10_000])),
            rest: Duration::from_millis(rng.pick(&[30, 200])),
            queue: BTreeMap::new(),
            held: Vec::new(),
            last_number: 0,
            rng,
        };
        world.has_twins = world.members.len() == 5 && world.rng.chance(0.25);
        world.schedule(Duration::ZERO, Event::Client);
        world
    }

    pub(super) fn note(&mut self, line: std::fmt::Arguments<'_>) {
        if let Some(trace) = &mut self.trace {
            trace.push_str(&format!("{:10.6} {line}\n", self.now.as_secs_f64()));
        }
    }

    /// Starts every member and node that is down, but for these nodes.
    pub(super) fn start_all_but(&mut self, silent: &BTreeSet<usize>) {
        for number in (0..NEIGHBOURS.end).filter(|number| !silent.contains(number)) {
            let (node, run) = (&mut self.nodes[number], self.rng.u64(..));
            node.notebook.get_or_insert_with(|| Notebook::new(node.disk.clone(), run));
        }
        for seat in 0..self.members.len() {
            if self.members[seat].process.is_none() {
                let settings = Settings {
                    id: MemberId(seat as u64 + 1),
                    size: self.members.len(),
                    pairs: if self.has_twins {
                        [[1, 2], [3, 4]].map(|it| it.map(MemberId)).into()
                    } else {
                        Vec::new()
                    },
                    shard: ShardId(0),
                    election_timeout: ELECTION_TIMEOUT,
                    clock_period: Duration::from_secs(1),
                    log_cache_bytes: 1 << 20,
                    machine: 0,
                    secret: std::array::from_fn(|_| self.rng.u8(..)),
                    rules: process::rules,
                };
                let disk = self.members[seat].disk.clone();
                self.install(seat, Process::start(settings, disk, self.epoch + self.now));
            }
        }
    }

    /// Whatever connections the process remembers have gone, as it finds out sooner or later.
    pub(super) fn install(&mut self, seat: usize, process: Process) {
        self.crash(seat);
        for (link, _) in process.links.clone() {
            let delay = self.rng.up_to(Duration::from_secs(2));
            self.tell(delay, seat, Some(Input::Heard(link, Heard::Lost)));
        }
        self.members[seat].process = Some(process);
        self.members[seat].earlier_calls = self.last_number;
        self.tell(Duration::ZERO, seat, Some(Input::Synced));
    }

    /// Its unsynced writes are lost. What it has sent may still arrive.
    pub(super) fn crash(&mut self, seat: usize) {
        let disk = self.disk(seat);
        let Machine { life, frozen, is_cut_off, parted, .. } =
            std::mem::take(&mut self.members[seat]);
        self.members[seat] =
            Machine { disk, life: life + 1, frozen, is_cut_off, parted, ..Machine::default() };
    }

    pub(super) fn crash_node(&mut self, node: usize) {
        (self.nodes[node].notebook, self.nodes[node].life) = (None, self.nodes[node].life + 1);
        for seat in 0..self.members.len() {
            let life = self.members[seat].life;
            for (number, (to, node_life)) in self.members[seat].connections.clone() {
                if to == node {
                    self.travel(Event::Reply(
                        Link { seat, life, number, node, node_life },
                        Heard::Lost,
                    ));
                }
            }
        }
    }

    pub(super) fn disk(&self, seat: usize) -> Disk {
        let machine = &self.members[seat];
        machine.process.as_ref().map_or_else(|| machine.disk.clone(), |it| it.disk.borrow().clone())
    }

    /// Lets the events go on whose pause or freeze has ended.
    pub(super) fn release(&mut self) {
        std::mem::take(&mut self.held).into_iter().for_each(|it| self.schedule(Duration::ZERO, it));
    }

    /// The seat and the standing of the leader with the latest term, among the members that are awake.
    pub(super) fn leader(&self) -> Option<(usize, Standing)> {
        let awake = self.members.iter().enumerate().filter(|(_, it)| !it.is_paused);
        let members = awake.filter_map(|(seat, it)| Some((seat, &it.process.as_ref()?.member)));
        let leaders =
            members.filter_map(|(seat, it)| Some((it.status().term, seat, it.standing()?)));
        leaders.max_by_key(|it| it.0).map(|(_, seat, standing)| (seat, standing))
    }

    pub(super) fn tell(&mut self, delay: Duration, seat: usize, input: Option<Input>) {
        self.schedule(delay, Event::Member(seat, self.members[seat].life, input));
    }

    /// Handles events until `is_done`, but for no longer than `limit`. Says whether it is done.
    pub(super) fn run_until(
        &mut self,
        limit: Duration,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Verdict<bool> {
        let end = self.now + limit;
        while !is_done(self) {
            let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) else {
                self.now = end;
                return Ok(false);
            };
            self.now = next.key().0;
            let event = next.remove();
            self.handle(event)?;
        }
        Ok(true)
    }

    pub(super) fn run_for(&mut self, time: Duration) -> Verdict {
        self.run_until(time, |_| false).map(drop)
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        self.last_number += 1;
        self.queue.insert((self.now + delay, self.last_number), event);
    }

    fn travel(&mut self, event: Event) {
        let delay = self.rng.up_to(self.latency);
        self.schedule(delay, event);
    }

    fn handle(&mut self, event: Event) -> Verdict {
        let is_held = match &event {
            Event::Member(seat, ..) => self.members[*seat].is_paused,
            Event::Request(link, _) | Event::Reply(link, _) => {
                self.members[link.seat].frozen.contains(&link.node)
            }
            Event::NoteSynced(_) | Event::Client => false,
        };
        match event {
            event if is_held => self.held.push(event),
            Event::Member(seat, life, _) if self.members[seat].life != life => {}
            Event::Member(seat, _, Some(input)) => self.queue_input(seat, input),
            Event::Member(seat, _, None) => self.step(seat)?,
            Event::Request(link, step) => self.serve(link, step),
            Event::NoteSynced(link) => {
                let node = &mut self.nodes[link.node];
                if let Some(notebook) =
                    node.notebook.as_ref().filter(|_| node.life == link.node_life)
                {
                    node.disk = notebook.notes();
                    self.travel(Event::Reply(link, Heard::Kept));
                }
            }
            Event::Reply(Link { seat, life, number, .. }, heard) => {
                self.schedule(
                    Duration::ZERO,
                    Event::Member(seat, life, Some(Input::Heard(number, heard))),
                );
            }
            Event::Client => self.call(),
        }
        Ok(())
    }

    /// Each member that takes itself for the leader gets a call, and the keeper's order.
    fn call(&mut self) {
        for seat in 0..self.members.len() {
            let machine = &self.members[seat];
            if machine.process.as_ref().is_some_and(|it| it.member.standing().is_some())
                && !machine.is_paused
            {
                let (is_first, is_write) =
                    (!machine.has_answered, !self.only_reads && self.rng.chance(0.7));
                let (number, after) = (self.last_number, self.confirmed.len());
                let is_awaited = is_write && self.rng.chance(0.8);
                let request = Request { number, is_write, is_awaited, after };
                self.tell(Duration::ZERO, seat, Some(Input::Call(request, is_first)));
                self.tell(Duration::ZERO, seat, Some(Input::Order(self.order.clone())));
            }
        }
        // Some come close together, so that two entries are in flight.
        let most = self.rng.pick(&[self.sync, self.rest, self.rest]);
        let rest = self.rng.up_to(most);
        self.schedule(rest, Event::Client);
    }

    fn serve(&mut self, link: Link, step: Step) {
        let node = &mut self.nodes[link.node];
        let heard = match (node.notebook.as_mut().filter(|_| node.life == link.node_life), step) {
            (_, Step::Close) => return,
            (None, _) => Heard::Lost,
            (Some(notebook), Step::Ask(..)) => Heard::Asked(notebook.ask(Author::default())),
            (Some(_), Step::Echo(round)) => Heard::Echoed(round),
            (Some(notebook), Step::Keep(keep)) => match notebook.keep(keep) {
                None => Heard::Refused,
                Some(_) => {
                    let took = self.rng.up_to(self.sync);
                    return self.schedule(took, Event::NoteSynced(link));
                }
            },
        };
        self.travel(Event::Reply(link, heard));
    }

    fn queue_input(&mut self, seat: usize, input: Input) {
        if self.members[seat].inbox.is_empty() {
            let busy = self.rng.up_to(self.latency / 4);
            self.tell(busy, seat, None);
        }
        if let Input::Message(from, _) = input {
            let theirs = self.members[from.0 as usize - 1].life;
            if self.members[seat].heard.insert(from, theirs) != Some(theirs) {
                self.members[seat].inbox.push(Input::Linked(from));
            }
        }
        self.members[seat].inbox.push(input);
    }

    fn step(&mut self, seat: usize) -> Verdict {
        let (now, machine) = (self.epoch + self.now, &mut self.members[seat]);
        let inputs = std::mem::take(&mut machine.inbox);
        let Some(process) =
            machine.process.as_mut().filter(|_| !inputs.is_empty() || machine.wake <= self.now)
        else {
            return Ok(());
        };
        let before = self.trace.is_some().then(|| process.member.standing());
        let was_syncing =
            !process.unsynced.is_empty() && !inputs.iter().any(|it| matches!(it, Input::Synced));
        let Ok(actions) = process.step(now, inputs) else {
            // It has found that its log is not its leader's. The server then starts with an empty disk.
            self.note(format_args!("m{} sets its disk aside", seat + 1));
            self.install_empty(seat);
            return Ok(());
        };
        let status = process.member.status();
        self.has_opened |= status.is_serving;
        if let Some(leaders) = &mut self.leaders
            && status.leader == Some(MemberId(seat as u64 + 1))
            && leaders.insert(status.term, seat).is_some_and(|other| other != seat)
        {
            return Err((Check::OneLeader, format!("term {} has had two leaders", status.term)));
        }
        let (rest, must_sync) =
            (process.member.next_wake(now) - now, !was_syncing && !process.unsynced.is_empty());
        let wake = self.now + rest + Duration::from_micros(1);
        let is_sooner = machine.wake <= self.now || wake < machine.wake;
        if let Some(after) =
            before.and_then(|it| Some(process.member.standing()).filter(|after| *after != it))
        {
            let after = after
                .map(|it| (it.phase(), it.problem, it.silent, it.is_changing, it.doubts.len()));
            self.note(format_args!("m{} stands at {after:?}", seat + 1));
        }
        if is_sooner {
            self.members[seat].wake = wake;
            self.tell(wake - self.now, seat, None);
        }
        if must_sync {
            let took = self.rng.up_to(self.sync);
            self.tell(took, seat, Some(Input::Synced));
        }
        actions.into_iter().try_for_each(|action| self.act(seat, action))
    }

    fn install_empty(&mut self, seat: usize) {
        self.crash(seat);
        self.members[seat].disk = Disk::default();
        self.start_all_but(&(0..NODES).collect());
    }

    fn act(&mut self, seat: usize, action: Action<Request>) -> Verdict {
        match action {
            Action::Send(MemberId(id), message) => {
                let to = id as usize - 1;
                let is_cut = |from: usize, to| {
                    self.members[from].is_cut_off || self.members[from].parted.contains(&to)
                };
                if !is_cut(seat, to) && !is_cut(to, seat) {
                    let input = Input::Message(MemberId(seat as u64 + 1), message);
                    self.travel(Event::Member(to, self.members[to].life, Some(input)));
                }
            }
            Action::Witness(number, step) => self.send(seat, number, step),
            Action::Answer(request, Ok(_)) if request.number > self.members[seat].earlier_calls => {
                self.judge(seat, request)?
            }
            Action::Answer(..) | Action::Write(_) => {}
            Action::FetchStore { .. } => unreachable!("no log is trimmed"),
        }
        Ok(())
    }

    fn send(&mut self, seat: usize, number: u64, step: Step) {
        let machine = &mut self.members[seat];
        let name = &machine.process.as_ref().expect("it has just run").links[&number];
        let node: usize = name.parse().expect("a node is named for its number");
        if matches!(step, Step::Ask(..)) {
            machine.connections.entry(number).or_insert((node, self.nodes[node].life));
        }
        // No life of a node has a connection that was only in a member's memory.
        let node_life = machine.connections.get(&number).map_or(u64::MAX, |it| it.1);
        let link = Link { seat, life: machine.life, number, node, node_life };
        self.travel(Event::Request(link, step));
    }

    fn judge(&mut self, seat: usize, request: Request) -> Verdict {
        let store = self.members[seat].process.as_ref().expect("it has just run").member.store();
        let is_missing = |number: &&u64| matches!(store.get(&process::key(**number)), Ok(None));
        if let Some(lost) = self.confirmed[..request.after].iter().find(is_missing) {
            if !self.may_hide_loss {
                let what = format!("m{} answers {request:?} without write {lost}", seat + 1);
                return Err((Check::Confirmed, what));
            }
            self.has_hidden_loss = true;
        }
        self.members[seat].has_answered = true;
        if request.is_awaited || request.is_write && self.leaders.is_some() {
            self.note(format_args!("m{} confirms {}", seat + 1, request.number));
            self.confirmed.push(request.number);
        }
        Ok(())
    }
}

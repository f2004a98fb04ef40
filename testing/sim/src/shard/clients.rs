//! Clients that write and read, and the part of the server that serves them.
//!
//! Clients reach every member that is running, whatever separates the members from each other. That
//! is the worst case for reads, since a deposed leader keeps its callers.

use std::collections::HashMap;
use std::convert::Infallible;

use bytes::Bytes;
use keelhaul_catalog::transport::remote::{is_confirmed, protocol};
use keelhaul_model::ShardId;
use keelhaul_shard::member::{Call, CallError, Prefetched, Status};
use prost::Message as _;

use super::member::Input;
use super::plan::Draw;
use super::rules::{self, Command, Verb};
use super::world::{Event, Seat, World};
use super::{Count, Verdict};

/// Names one attempt at a write or a read.
pub(super) type CallId = u64;

pub(super) struct Clients {
    all: Vec<Client>,
    /// Every attempt that has not ended. One that its client has given up on is still judged.
    attempts: HashMap<CallId, Attempt>,
    last_call: CallId,
    /// The latest [version](super::oracle::Committed::version) that any client has been shown.
    seen: u64,
    /// The latest attempts that succeeded.
    last_write: CallId,
    last_read: CallId,
}

#[derive(Clone, Default)]
struct Client {
    /// The member that it takes for the leader.
    target: Seat,
    /// The attempt that it is waiting for.
    call: CallId,
    sequence: u64,
    /// Sent again, with the same idempotency keys, until they are answered.
    unanswered: Vec<Command>,
}

struct Attempt {
    client: usize,
    seat: Seat,
    /// [`Clients::seen`] when it began.
    seen: u64,
    work: Work,
}

enum Work {
    Write(Vec<Bytes>),
    Read(Read),
}

/// A read is of every key at once, so it is linearizable only if its whole store is new enough.
#[derive(Default)]
struct Read {
    through_log: bool,
    /// The witnesses to ask once the leader has answered.
    spare_witnesses: Vec<Seat>,
    heard: Vec<(usize, protocol::Status)>,
    /// The leader's status, and the version of its store.
    response: Option<(protocol::Status, u64)>,
}

pub(super) enum ClientEvent {
    /// A client makes its next attempt, if this is still its latest.
    Begin(usize, CallId),
    Arrival(CallId),
    /// A member that has taken this status, in this run, gets round to reading its store.
    LookUp(CallId, u64, Box<Status>),
    Question(CallId, Seat),
}

impl Clients {
    pub(super) fn new(count: usize) -> Self {
        let (all, attempts) = (vec![Client::default(); count], HashMap::new());
        Self { all, attempts, last_call: 0, seen: 0, last_write: 0, last_read: 0 }
    }

    pub(super) fn last_call(&self) -> CallId {
        self.last_call
    }

    /// Whether a write and a read with witnesses, both later than `call`, have succeeded.
    pub(super) fn are_served_since(&self, call: CallId) -> bool {
        self.last_write.min(self.last_read) > call
    }
}

impl World {
    pub(super) fn start_clients(&mut self) {
        (0..self.plan.clients).for_each(|client| self.rest(client, 0));
    }

    pub(super) fn on_client_event(&mut self, event: ClientEvent) -> Verdict {
        match event {
            ClientEvent::Begin(client, last) if self.clients.all[client].call == last => {
                self.begin(client);
            }
            ClientEvent::Begin(..) => {}
            ClientEvent::Arrival(call) => self.serve(call),
            ClientEvent::LookUp(call, run, status) => self.look_up(call, run, *status)?,
            ClientEvent::Question(call, seat) => self.answer_question(call, seat)?,
        }
        Ok(())
    }

    fn rest(&mut self, client: usize, last: CallId) {
        let rest = self.rng.up_to(self.plan.client_rest);
        self.schedule(rest, Event::Client(ClientEvent::Begin(client, last)));
    }

    fn begin(&mut self, client: usize) {
        // When a member is silent, some of its clients stay with it and some look for another leader.
        if self.clients.attempts.contains_key(&self.clients.all[client].call) && self.rng.bool() {
            self.clients.all[client].target = self.rng.usize(self.seats());
        }
        self.clients.last_call += 1;
        let (call, seat) = (self.clients.last_call, self.clients.all[client].target);
        self.clients.all[client].call = call;
        let work = match self.rng.u8(..8) {
            0 => Work::Read(Read { through_log: true, ..Read::default() }),
            1..4 => {
                let mut witnesses: Vec<_> = self.seats().filter(|it| *it != seat).collect();
                self.rng.shuffle(&mut witnesses);
                let spare_witnesses = witnesses.split_off(self.plan.size / 2);
                self.ask(call, witnesses);
                Work::Read(Read { spare_witnesses, ..Read::default() })
            }
            _ => Work::Write(self.commands(client, call)),
        };
        let attempt = Attempt { client, seat, seen: self.clients.seen, work };
        self.clients.attempts.insert(call, attempt);
        let (travel, timeout) = (self.travel_time(), self.rng.up_to(self.plan.timeout));
        self.schedule(travel, Event::Client(ClientEvent::Arrival(call)));
        let timeout = self.plan.timeout / 8 + timeout;
        self.schedule(timeout, Event::Client(ClientEvent::Begin(client, call)));
    }

    fn commands(&mut self, client: usize, call: CallId) -> Vec<Bytes> {
        let Client { sequence, unanswered, .. } = &mut self.clients.all[client];
        if unanswered.is_empty() {
            // Nothing may follow a change of a span until that is answered, so it comes last.
            let first = self.rng.bool().then(|| self.rng.i32(0..=Verb::PutInSpan as i32));
            for verb in first.into_iter().chain([self.rng.i32(0..Verb::COUNT)]) {
                *sequence += 1;
                let (key, value_bytes) = (self.rng.u8(..rules::KEYS).into(), self.plan.value_bytes);
                let (client, sequence, value_bytes) =
                    (client as u32, *sequence, value_bytes as u64);
                unanswered.push(Command { call, client, sequence, verb, key, value_bytes });
            }
        }
        unanswered.iter().map(|it| Command { call, ..*it }.encode_to_vec().into()).collect()
    }

    fn ask(&mut self, call: CallId, witnesses: Vec<Seat>) {
        for witness in witnesses {
            let travel = self.travel_time();
            self.schedule(travel, Event::Client(ClientEvent::Question(call, witness)));
        }
    }

    fn serve(&mut self, call: CallId) {
        let Attempt { seat, work, .. } = &self.clients.attempts[&call];
        let seat = *seat;
        let status = self.members[seat].status();
        let Some(status) = status.filter(|it| it.leader == Some(self.settings(seat).id)) else {
            return self.end(call, false);
        };
        match work {
            Work::Write(commands) => self.submit(seat, call, commands.clone(), status),
            Work::Read(read) if read.through_log || !status.is_serving => {
                self.submit(seat, call, Vec::new(), status);
            }
            Work::Read(_) => self.begin_look_up(call, seat),
        }
    }

    fn submit(&mut self, seat: Seat, call: CallId, commands: Vec<Bytes>, status: Status) {
        // The keys may have been prefetched at any time, and each at a different one.
        let (applied, age) = (status.applied.position.index, self.rng.pick(&[0, 0, 2, 8, 64]));
        let (index, settings) = (applied.saturating_sub(self.rng.u64(..=age)), self.settings(seat));
        let get = |key: &[u8]| {
            Ok::<_, Infallible>(self.oracle.at(self.rng.u64(index..=applied)).contents.value(key))
        };
        let Ok(prefetched) = Prefetched::read(&settings, &commands, index, get);
        let time_left = self.plan.timeout / self.rng.pick(&[1, 1, 1, 1, 1, 1, 20, 1000]);
        let deadline = self.clock(seat) + time_left;
        trace!(self, "m{} gets call {call}, prefetched at {index}", seat + 1);
        let (proof, shown, is_first) = (keelhaul_catalog::transport::Proof::None, None, false);
        let call = Call { commands, deadline, prefetched, proof, shown, is_first, caller: call };
        self.tell(seat, Input::Call(call));
    }

    pub(super) fn on_answer(
        &mut self,
        call: CallId,
        answer: Result<Vec<Bytes>, CallError>,
    ) -> Verdict {
        trace!(self, "call {call} is answered: {answer:?}");
        let attempt = self.clients.attempts.get(&call);
        require!(attempt.is_some(), Answer, "call {call} is answered twice");
        let (Attempt { client, seat, work, .. }, outcome) =
            (&self.clients.attempts[&call], self.oracle.outcome(call));
        match (answer, work) {
            (Ok(_), Work::Read(_)) => self.begin_look_up(call, *seat),
            (Ok(answers), Work::Write(_)) => {
                let index = outcome.filter(|it| it.answers == answers).and_then(|it| it.index);
                require!(index.is_some(), Answer, "call {call} is answered, and not committed");
                self.clients.seen =
                    self.clients.seen.max(self.oracle.at(index.unwrap_or(0)).version);
                self.clients.last_write = self.clients.last_write.max(call);
                let client = &mut self.clients.all[*client];
                client.unanswered.retain(|command| command.call > call);
                self.counts.note(Count::Answer);
                self.counts.note_times(Count::Replay, answers.contains(&rules::REPLAYED));
                self.counts.note_times(Count::RefusedAsFull, answers.contains(&rules::NO_ROOM));
                self.end(call, true);
            }
            (Err(CallError::Unknown), _) => {
                self.counts.note(Count::Unknown);
                self.end(call, false);
            }
            (Err(error), _) => {
                require!(outcome.is_none(), Answer, "call {call} was evaluated, and got {error:?}");
                self.counts.note_times(Count::Overloaded, error == CallError::Overloaded);
                self.end(call, false);
            }
        }
        Ok(())
    }

    /// The server takes the status first. Its thread may then be held up for any time.
    fn begin_look_up(&mut self, call: CallId, seat: Seat) {
        let (run, status) = (self.process(seat).run, self.process(seat).status);
        if !status.is_serving {
            return self.end(call, false);
        }
        let delay =
            self.travel_time() + self.members[seat].reads_wait_until.saturating_sub(self.now);
        self.schedule(delay, Event::Client(ClientEvent::LookUp(call, run, status.into())));
    }

    fn look_up(&mut self, call: CallId, run: u64, status: Status) -> Verdict {
        let seat = self.clients.attempts[&call].seat;
        let Some(process) = self.members[seat].process.as_ref().filter(|it| it.run == run) else {
            self.end(call, false);
            return Ok(());
        };
        let version = self.oracle.at(process.member.store().applied.position.index).version;
        let response = Some((self.on_the_wire(seat, status), version));
        if let Some(Attempt { work: Work::Read(read), seen, .. }) =
            self.clients.attempts.get_mut(&call)
        {
            read.response = response;
            self.counts.note_times(Count::StaleReadStopped, version < *seen);
            let spare_witnesses = std::mem::take(&mut read.spare_witnesses);
            self.ask(call, spare_witnesses);
        }
        self.try_to_finish_read(call)
    }

    fn answer_question(&mut self, call: CallId, seat: Seat) -> Verdict {
        let status = self.members[seat].status().map(|status| self.on_the_wire(seat, status));
        if let Some(Attempt { work: Work::Read(read), .. }) = self.clients.attempts.get_mut(&call) {
            read.heard.extend(status.map(|status| (seat, status)));
        }
        self.try_to_finish_read(call)
    }

    fn on_the_wire(&self, seat: Seat, status: Status) -> protocol::Status {
        let (shard, member, size) = (self.plan.shard, seat as u64 + 1, self.plan.size as u32);
        protocol::Status {
            shard: ShardId(shard),
            member,
            size,
            term: status.term,
            ..Default::default()
        }
    }

    fn try_to_finish_read(&mut self, call: CallId) -> Verdict {
        let Some(Attempt { work: Work::Read(read), seen, seat, .. }) =
            self.clients.attempts.get(&call)
        else {
            return Ok(());
        };
        let is_final = |(leader, _): &&_| read.through_log || is_confirmed(leader, &read.heard);
        let Some(&(_, version)) = read.response.as_ref().filter(is_final) else { return Ok(()) };
        trace!(self, "call {call} reads version {version} from m{}", seat + 1);
        require!(version >= *seen, Read, "call {call} read version {version} after {seen}");
        self.clients.seen = self.clients.seen.max(version);
        if read.through_log {
            self.counts.note(Count::LogRead);
        } else {
            self.counts.note(Count::WitnessRead);
            self.clients.last_read = self.clients.last_read.max(call);
        }
        self.end(call, true);
        Ok(())
    }

    /// After a failure the client goes to the leader that the member names, or else to any member.
    fn end(&mut self, call: CallId, is_success: bool) {
        let Some(Attempt { client, seat, .. }) = self.clients.attempts.remove(&call) else {
            return;
        };
        if !is_success {
            let named = self.members[seat].status().and_then(|status| status.leader);
            let any = self.rng.usize(self.seats());
            self.clients.all[client].target = named.map_or(any, |id| id.0 as usize - 1);
        }
        self.rest(client, call);
    }
}

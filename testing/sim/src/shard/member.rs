//! Drives each member as the server does: it passes on what has happened, calls `advance`,
//! publishes the status, and carries out the actions.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};

use keelhaul_catalog::transport::remote::protocol::Complaint;
use keelhaul_model::ShardId;
use keelhaul_shard::member::{
    Action, Call, DiskError, DiskUsage, LogWrite, Member, MemberId, Message, Settings, Status,
};

use super::clients::CallId;
use super::disk::{Disk, Loss, MemoryStore, Reader};
use super::network::Kind;
use super::plan::Draw;
use super::world::{Event, Seat, World};
use super::{Check, Count, Verdict, Violation, rules};
use crate::MemoryLog;

/// A machine, which outlives its processes.
pub(super) struct Machine {
    pub(super) disk: Rc<RefCell<Disk>>,
    /// Earlier states of the disk, oldest first.
    pub(super) backups: Vec<Disk>,
    /// From a start with a bad disk until the disk shows that the member has caught up.
    pub(super) loss: Option<Loss>,
    pub(super) process: Option<Process>,
    pub(super) stays_down: bool,
    /// Until this time, each sync takes so much longer.
    pub(super) slow_disk: (Duration, Duration),
    pub(super) full_until: Duration,
    /// Until this time, reads wait between taking the status and reading the store.
    pub(super) reads_wait_until: Duration,
}

/// One run of a member, from its start until it crashes.
pub(super) struct Process {
    pub(super) run: u64,
    pub(super) member: Member<MemoryStore, Reader, CallId>,
    /// As last published.
    pub(super) status: Status,
    pub(super) paused_until: Duration,
    /// The log as it will be when every write has been synced.
    pub(super) log: MemoryLog,
    /// Its monotonic clock runs at this share of the true rate.
    clock_rate: f64,
    inbox: Vec<Input>,
    next_step: Duration,
    unsynced: VecDeque<LogWrite>,
    /// The states that the store has been in since the one on the disk.
    unflushed: Vec<MemoryStore>,
    is_copying: bool,
    /// A bit for each member, by its id, whose last pong said that it was not fit to lead.
    unfit: u8,
}

/// Something for a member.
pub(super) enum Input {
    Message(MemberId, Message),
    /// This member's port has refused a connection.
    Refused(Seat),
    /// A caller says that the leader has long been failing its trials, and that this member passes.
    Complaint,
    Call(Call<CallId>),
    Written(u64),
    Measured(DiskUsage),
    Copied(Option<MemoryStore>),
    ProceedWithoutProof,
}

pub(super) enum ProcessEvent {
    /// The driver takes its inbox.
    Step,
    /// A sync of so many writes ends.
    Synced(usize),
    Measure,
    Refused(Seat),
    Complaint,
    /// A request for a copy reaches another member.
    CopyAsked {
        source: Seat,
        at_least: u64,
    },
    CopyEnded(Option<MemoryStore>),
    Crash,
}

impl Machine {
    pub(super) fn new() -> Self {
        Self {
            disk: Rc::new(RefCell::new(Disk::created())),
            backups: vec![Disk::created()],
            loss: None,
            process: None,
            stays_down: false,
            slow_disk: Default::default(),
            full_until: Duration::ZERO,
            reads_wait_until: Duration::ZERO,
        }
    }

    pub(super) fn status(&self) -> Option<Status> {
        self.process.as_ref().map(|process| process.status)
    }
}

impl From<DiskError> for Violation {
    fn from(error: DiskError) -> Self {
        Self { check: Check::Disk, what: error.to_string() }
    }
}

impl World {
    pub(super) fn settings(&self, seat: Seat) -> Settings {
        Settings {
            id: MemberId(seat as u64 + 1),
            size: self.plan.size,
            pairs: Vec::new(),
            shard: ShardId(self.plan.shard),
            election_timeout: self.plan.timeout,
            clock_period: self.plan.clock_period,
            log_cache_bytes: 16 << 20,
            machine: 0,
            secret: [seat as u8; 32],
            rules: rules::observed,
        }
    }

    /// Starts a member that is down, from whatever is on its disk.
    pub(super) fn start(&mut self, seat: Seat) -> Verdict {
        let (run, disk) = (self.rng.u64(..), self.members[seat].disk.clone());
        let clock_rate = self.rng.pick(&[1.0, 1.0, 1.0, 1.0, 0.99, 0.9, 0.5]);
        let clock_rate = if self.has_true_clocks { 1.0 } else { clock_rate };
        let Disk { log, store } = disk.borrow().clone();
        trace!(
            self,
            "m{} starts: {:?} to {:?}, {:?}",
            seat + 1,
            log.state,
            log.end(),
            store.applied
        );

        let reader = Reader { disk, reads: self.oracle.disk_reads.clone() };
        let now = self.epoch + self.now.mul_f64(clock_rate);
        let member = Member::start(self.settings(seat), run, store, (reader, log.stored()), now)?;
        self.members[seat].process = Some(Process {
            run,
            status: member.status(),
            member,
            paused_until: Duration::ZERO,
            log,
            clock_rate,
            inbox: Vec::new(),
            next_step: Duration::MAX,
            unsynced: VecDeque::new(),
            unflushed: Vec::new(),
            is_copying: false,
            unfit: 0,
        });
        self.on_start(seat);
        self.wake(seat, self.now);
        self.schedule_for(seat, Duration::ZERO, ProcessEvent::Measure);
        Ok(())
    }

    /// Cuts a member's power. Any first part of its unsynced writes may have reached the disk.
    pub(super) fn crash(&mut self, seat: Seat) {
        let Some(mut process) = self.members[seat].process.take() else { return };
        let [writes, states] = [process.unsynced.len(), process.unflushed.len()]
            .map(|all| if self.rng.bool() { 0 } else { self.rng.usize(..=all) });
        trace!(self, "m{} crashes; {writes} of {} writes last", seat + 1, process.unsynced.len());
        self.counts.note(Count::Crash);
        self.counts.note_times(Count::CrashWhileRejoining, process.status.waiting.is_some());
        self.counts.note_times(Count::LostLogWrite, (process.unsynced.len() - writes) as u64);
        self.counts.note_times(Count::StoreRolledBack, states < process.unflushed.len());

        let mut disk = self.members[seat].disk.borrow_mut();
        process.unsynced.range(..writes).for_each(|write| disk.log.write(write));
        if let Some(store) = process.unflushed.drain(..states).next_back() {
            disk.store = store;
        }
        drop(disk);
        self.on_synced(seat);
    }

    /// Puts `input` in a member's inbox. A driver is often busy for a moment, so inputs come in batches.
    pub(super) fn tell(&mut self, seat: Seat, input: Input) {
        if let Some(process) = &mut self.members[seat].process {
            process.inbox.push(input);
            let busy = self.rng.up_to(self.conditions.latency / 4);
            self.wake(seat, self.now + busy);
        }
    }

    pub(super) fn wake(&mut self, seat: Seat, at: Duration) {
        let Some(process) = &mut self.members[seat].process else { return };
        let at = at.max(process.paused_until);
        if at < process.next_step || process.next_step < process.paused_until {
            process.next_step = at;
            self.schedule_for(seat, at - self.now, ProcessEvent::Step);
        }
    }

    pub(super) fn schedule_for(&mut self, seat: Seat, after: Duration, event: ProcessEvent) {
        if let Some(process) = &self.members[seat].process {
            self.schedule(after, Event::Process(seat, process.run, event));
        }
    }

    pub(super) fn process(&mut self, seat: Seat) -> &mut Process {
        self.members[seat].process.as_mut().expect("the member is running")
    }

    /// What a running member's monotonic clock says.
    pub(super) fn clock(&mut self, seat: Seat) -> Instant {
        self.epoch + self.now.mul_f64(self.process(seat).clock_rate)
    }

    pub(super) fn on_process_event(
        &mut self,
        seat: Seat,
        run: u64,
        event: ProcessEvent,
    ) -> Verdict {
        let Some(process) = self.members[seat].process.as_ref().filter(|it| it.run == run) else {
            return Ok(());
        };
        match event {
            ProcessEvent::Step if process.next_step == self.now => self.step(seat)?,
            ProcessEvent::Crash if self.is_faulty => self.bounce(seat),
            ProcessEvent::Step | ProcessEvent::Crash => {}
            ProcessEvent::Synced(writes) => self.end_sync(seat, writes),
            ProcessEvent::Refused(by) => self.tell(seat, Input::Refused(by)),
            ProcessEvent::Complaint => self.tell(seat, Input::Complaint),
            ProcessEvent::Measure => self.measure(seat),
            ProcessEvent::CopyAsked { source, at_least } => self.copy(source, seat, at_least),
            ProcessEvent::CopyEnded(copy) => self.tell(seat, Input::Copied(copy)),
        }
        Ok(())
    }

    fn step(&mut self, seat: Seat) -> Verdict {
        let now = self.clock(seat);
        for input in std::mem::take(&mut self.process(seat).inbox) {
            self.pass_on(seat, input, now);
            if self.members[seat].process.is_none() {
                return Ok(());
            }
        }
        // Nothing may depend on the wall clock, so each reading is wrong by any amount.
        let wall_ms = self.rng.u64(..);
        let process = self.process(seat);
        process.member.advance(now, wall_ms)?;
        let (run, actions) = (process.run, process.member.take_actions().collect::<Vec<_>>());

        // The oracle must know an entry before it hears that the entry was applied.
        let mut evaluations = rules::take_evaluations();
        if evaluations.iter().any(|evaluation| evaluation.context.is_full) {
            self.check_full(seat)?;
        }
        for action in actions.iter().rev() {
            if let Action::Write(write) = action {
                self.oracle.on_evaluated(write, &mut evaluations, self.now);
            }
        }
        require!(evaluations.is_empty(), Evaluation, "commands were evaluated for no entry");
        let (mut sent, mut answers) = (Vec::new(), Vec::new());
        for action in actions {
            match action {
                Action::Write(write) => self.write(seat, write),
                Action::Send(to, message) => sent.push((to.0 as usize - 1, message)),
                Action::Witness(..) => unreachable!("the shard has no witnesses"),
                Action::Answer(call, answer) => answers.push((call, answer)),
                Action::FetchStore { leader, at_least } => self.fetch(seat, leader, at_least),
            }
        }
        self.publish(seat)?;
        for (to, message) in &sent {
            self.on_send(seat, *to, message)?;
            self.send(seat, run, *to, message);
        }
        answers.into_iter().try_for_each(|(call, answer)| self.on_answer(call, answer))?;

        let process = self.process(seat);
        let rest = (process.member.next_wake(now) - now).div_f64(process.clock_rate);
        process.next_step = Duration::MAX;
        self.wake(seat, self.now + rest + Duration::from_micros(1));
        self.spring_ambush(seat, &sent);
        Ok(())
    }

    /// News of a full disk can be very late, so this asks only that some disks have been full, and
    /// that most members have been full do not answer the leader, or have told it that they are behind.
    fn check_full(&mut self, leader: Seat) -> Verdict {
        let unheard = self.process(leader).member.status().unheard | self.process(leader).unfit;
        let was_full = |seat: &Seat| !self.members[*seat].full_until.is_zero();
        let full = self.seats().filter(was_full).count();
        let doubtful = self.seats().filter(|seat| was_full(seat) || unheard >> (seat + 1) & 1 == 1);
        require!(
            full > 0 && doubtful.count() > self.plan.size / 2,
            Evaluation,
            "the shard is full, and only {full} disks were"
        );
        Ok(())
    }

    fn pass_on(&mut self, seat: Seat, input: Input, now: Instant) {
        if let Input::Message(from, Message::RejoinReply(_)) = &input {
            self.elections.on_reply(seat, from.0 as usize - 1);
        }
        let process = self.process(seat);
        if let Input::Message(MemberId(id), Message::Pong(pong)) = &input {
            process.unfit = process.unfit & !(1 << id) | u8::from(pong.commit_us.is_none()) << id;
        }
        match input {
            Input::Message(from, message) => process.member.receive(from, message, now),
            Input::Refused(by) => process.member.refused_by(MemberId(by as u64 + 1), now),
            Input::Complaint => {
                let complaint =
                    Complaint { term: process.status.term.0, failing_ms: u32::MAX, patience_ms: 0 };
                process.member.hear_complaint(complaint, now);
            }
            Input::Call(call) => process.member.submit(call),
            Input::Written(number) => process.member.written(number, now),
            Input::Measured(usage) => process.member.measured(usage),
            Input::ProceedWithoutProof => process.member.proceed_without_proof(),
            Input::Copied(copy) => {
                process.is_copying = false;
                if let Some(copy) = copy.filter(|copy| process.member.wants(copy.applied)) {
                    self.install(seat, copy);
                }
            }
        }
    }

    fn publish(&mut self, seat: Seat) -> Verdict {
        let process = self.process(seat);
        let new = process.member.status();
        let old = std::mem::replace(&mut process.status, new);
        if new.applied != old.applied {
            let store = process.member.store().clone();
            process.unflushed.push(store.clone());
            trace!(self, "m{} has applied {:?}", seat + 1, new.applied.position);
            self.oracle.on_applied(&store, self.now, &mut self.counts)?;
        }
        if (Status { applied: new.applied, ..old }) != new {
            trace!(self, "m{} is now {new:?}", seat + 1);
        }
        self.on_status(seat, old, new)
    }

    fn write(&mut self, seat: Seat, write: LogWrite) {
        let process = self.members[seat].process.as_mut().expect("the member is running");
        let (end, trimmed) = (process.log.end().index, process.log.state.trimmed);
        process.log.write(&write);
        self.oracle.on_write(&write, &process.log);
        self.counts.note_times(Count::Trim, !write.clear && process.log.state.trimmed != trimmed);
        let is_overwrite = write.entries.first().is_some_and(|entry| entry.index <= end);
        self.counts.note_times(Count::Overwrite, is_overwrite);
        trace!(self, "m{} writes to {:?}, {:?}", seat + 1, process.log.end(), write.state);
        process.unsynced.push_back(write);
        if process.unsynced.len() == 1 {
            self.begin_sync(seat);
        }
    }

    fn begin_sync(&mut self, seat: Seat) {
        let (until, slowness) = self.members[seat].slow_disk;
        let took = self.rng.up_to(self.conditions.sync) + slowness * u32::from(self.now < until);
        let writes = self.process(seat).unsynced.len();
        self.schedule_for(seat, took, ProcessEvent::Synced(writes));
    }

    fn end_sync(&mut self, seat: Seat, writes: usize) {
        let (disk, mut number) = (self.members[seat].disk.clone(), 0);
        let process = self.process(seat);
        for write in process.unsynced.drain(..writes) {
            disk.borrow_mut().log.write(&write);
            number = write.number;
        }
        if !process.unsynced.is_empty() {
            self.begin_sync(seat);
        }
        self.on_synced(seat);
        self.tell(seat, Input::Written(number));
    }

    fn measure(&mut self, seat: Seat) {
        let (disk, is_flushed) =
            (self.members[seat].disk.clone(), self.rng.chance(self.plan.flush));
        if is_flushed && let Some(store) = self.process(seat).unflushed.drain(..).next_back() {
            disk.borrow_mut().store = store;
        }
        if self.rng.chance(0.2) {
            self.members[seat].backups.push(disk.borrow().clone());
        }
        let usage = DiskUsage {
            flushed: disk.borrow().store.applied.position.index,
            log_limit: self.conditions.log_limit,
            log_ceiling: self.conditions.log_limit.saturating_mul(2),
            log_entries: None,
            is_full: self.now < self.members[seat].full_until,
            quota_bytes: None,
        };
        self.tell(seat, Input::Measured(usage));
        let rest = self.rng.up_to(self.plan.timeout * 2);
        self.schedule_for(seat, rest, ProcessEvent::Measure);
    }

    fn fetch(&mut self, seat: Seat, leader: MemberId, at_least: u64) {
        if !std::mem::replace(&mut self.process(seat).is_copying, true) {
            // The server asks another member after a copy has failed.
            let other = self.rng.usize(self.seats());
            let source = self.rng.pick(&[leader.0 as usize - 1, other]);
            let travel = self.travel_time();
            self.schedule_for(seat, travel, ProcessEvent::CopyAsked { source, at_least });
        }
    }

    /// Sends the store of `source` to `seat`, if it can.
    pub(super) fn copy(&mut self, source: Seat, seat: Seat, at_least: u64) {
        // A copy has its own connection, which a fault may spare.
        let is_reachable = self.network.obstacle((source, seat), Kind::Other, self.now).is_none()
            || self.rng.bool();
        let process = self.members[source].process.as_ref().filter(|it| {
            is_reachable
                && it.status.waiting.is_none()
                && it.status.applied.position.index >= at_least
        });
        let copy = process.map(|process| process.member.store().clone());
        let most = self.plan.timeout * self.rng.pick(&[1, 4, 16]) / 8;
        let took = self.rng.up_to(most);
        self.schedule_for(seat, took, ProcessEvent::CopyEnded(copy));
    }

    fn install(&mut self, seat: Seat, copy: MemoryStore) {
        let now = self.clock(seat);
        trace!(self, "m{} installs a store at {:?}", seat + 1, copy.applied);
        self.counts.note(Count::StoreCopy);
        self.members[seat].disk.borrow_mut().store = copy.clone();
        let process = self.process(seat);
        process.unflushed.clear();
        process.member.install(copy, now);
        if self.is_faulty && self.rng.chance(0.15) {
            self.counts.note(Count::CrashWhileInstalling);
            self.bounce(seat);
        }
    }
}

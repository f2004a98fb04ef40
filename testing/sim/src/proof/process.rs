//! One run of a member. It keeps all that it has been told, since telling a new member the same is the
//! way to copy its memory.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_catalog::evaluate::{Context, Effect, Evaluated, Keys};
use keelhaul_catalog::transport::Proof;
use keelhaul_model::note::Order;
use keelhaul_shard::member::{
    Action, Call, DiskError, Heard, LogWrite, Member, MemberId, Message, Settings, Step,
};

use crate::shard::disk::{Disk, MemoryStore, Reader};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// A write sets the key that is its number.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub(super) number: u64,
    pub(super) is_write: bool,
    /// No read waits for notes, and nor does a write such as a change of the cluster map.
    pub(super) is_awaited: bool,
    /// So many writes had been confirmed when it began.
    pub(super) after: usize,
}

#[derive(Clone)]
pub(super) enum Input {
    Message(MemberId, Message),
    /// Also whether it is the first on its connection.
    Call(Request, bool),
    /// All the writes to the log so far are durable.
    Synced,
    Heard(u64, Heard),
    Order(Order),
    Override,
    Refused(MemberId),
    Linked(MemberId),
}

/// All that decides what a process has in its memory.
#[derive(Clone)]
pub(super) struct Past {
    settings: Settings,
    disk: Disk,
    began: Instant,
    steps: Vec<(Instant, Vec<Input>)>,
}

pub(super) struct Process {
    pub(super) member: Member<MemoryStore, Reader, Request>,
    /// Its store is never flushed, so each start applies the whole log.
    pub(super) disk: Rc<RefCell<Disk>>,
    pub(super) unsynced: VecDeque<LogWrite>,
    /// The name of the storage node of each link that it has dialled and not closed.
    pub(super) links: BTreeMap<u64, String>,
    pub(super) past: Past,
}

pub(super) fn key(number: u64) -> Bytes {
    Bytes::copy_from_slice(&number.to_be_bytes())
}

pub(super) fn rules(command: &Bytes, _: &mut dyn Keys, _: &Context) -> Evaluated {
    Evaluated { answer: Bytes::new(), effects: vec![Effect::Put(command.clone(), command.clone())] }
}

impl Process {
    pub(super) fn start(settings: Settings, disk: Disk, now: Instant) -> Self {
        Self::revive(Past { settings, disk, began: now, steps: Vec::new() })
    }

    /// The process as it was at the end of `past`, on its disk of that time.
    pub(super) fn revive(mut past: Past) -> Self {
        let (disk, steps) =
            (Rc::new(RefCell::new(past.disk.clone())), std::mem::take(&mut past.steps));
        let log = (Reader { disk: disk.clone(), reads: Rc::default() }, past.disk.log.stored());
        let run = u64::from_be_bytes(*past.settings.secret.first_chunk().expect("it has 32 bytes"));
        let member =
            Member::start(past.settings.clone(), run, MemoryStore::default(), log, past.began);
        let (member, (unsynced, links)) = (member.expect("the disk is sound"), Default::default());
        let mut process = Self { member, disk, unsynced, links, past };
        for (now, inputs) in steps {
            process.step(now, inputs).expect("it went well the first time");
        }
        process
    }

    /// Gives the actions that concern others.
    pub(super) fn step(
        &mut self,
        now: Instant,
        inputs: Vec<Input>,
    ) -> Result<Vec<Action<Request>>, DiskError> {
        self.past.steps.push((now, inputs.clone()));
        inputs.into_iter().for_each(|input| self.pass_on(input, now));
        self.member.advance(now, 1)?;
        let mut actions = Vec::new();
        for action in self.member.take_actions() {
            match &action {
                Action::Write(write) => self.unsynced.push_back(write.clone()),
                Action::Witness(link, Step::Ask(node, _)) => {
                    drop(self.links.insert(*link, node.name.clone()))
                }
                _ => {}
            }
            actions.push(action);
        }
        Ok(actions)
    }

    fn pass_on(&mut self, input: Input, now: Instant) {
        match input {
            Input::Message(from, message) => self.member.receive(from, message, now),
            Input::Call(request, is_first) => self.member.submit(Call {
                commands: Vec::from_iter(request.is_write.then(|| key(request.number))),
                deadline: now + CALL_TIMEOUT,
                prefetched: Default::default(),
                proof: if request.is_awaited { Proof::Usual } else { Proof::None },
                shown: None,
                is_first,
                caller: request,
            }),
            Input::Synced => {
                let last = self.unsynced.back().map(|write| write.number);
                self.unsynced.drain(..).for_each(|write| self.disk.borrow_mut().log.write(&write));
                last.into_iter().for_each(|number| self.member.written(number, now));
            }
            Input::Heard(link, heard) => self.member.witnessed(link, heard, now),
            Input::Order(order) => self.member.order(order, now),
            Input::Refused(by) => self.member.refused_by(by, now),
            Input::Linked(from) => self.member.linked(from, now),
            Input::Override => self.member.proceed_without_proof(),
        }
    }
}

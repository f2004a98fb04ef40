//! How a leader proves that its shard has every confirmed write. `docs/design/rollback.md` has the
//! rules, and why they are safe.
//!
//! This file is about a shard that is open: its notes, and its list of witnesses. [`opening`] is about
//! how it gets there, or stops. Each change of the [`History`] is an entry of the log, so a leader
//! that has been deposed, and only for that reason lacks a mark, cannot record that it does.

mod backlog;
mod links;
mod neighbours;
mod opening;
mod standing;
mod tail;

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use keelhaul_catalog::evaluate::Effect;
use keelhaul_catalog::transport::Proof;
use keelhaul_model::note::{
    HISTORY_KEY, History, Mark, Note, Order, Secured, TailWrite, WitnessList,
};
use prost::Message as _;
use raft::eraftpb::Entry;

use self::backlog::{Backlog, without_key};
use self::links::Links;
use self::opening::Inquiry;
use self::tail::Signer;
use super::message::{Payload, parse_history};
use super::types::{chain, era_of};
use super::{Action, Applied, DiskError, Settings, Store};

/// A larger entry is noted only after its commit, which costs its writes one more sync.
const MAX_TAIL_ENTRY_BYTES: usize = 64 << 10;

/// A leader's proof, for one term.
pub(super) struct Prover {
    settings: Settings,
    is_scouting: bool,
    /// Its log is that of a [leap](super::leap), so only the notes can show that it lacks no write.
    rests_on_a_leap: bool,
    /// An operator has said that no disk was put back.
    pub(super) has_word: bool,
    /// Its links to other members show that its memory has not been restored.
    pub(super) is_unbroken: bool,
    /// More than a majority of the members have the log up to this index.
    pub(super) spread: u64,
    /// So many answer.
    pub(super) may_spread: bool,
    /// As of the end of the log, with the changes that are about to be proposed.
    history: History,
    has_changed: bool,
    signer: Signer,
    phase: Phase,
    links: Links,
    neighbours: Links,
    /// The latest list that it has been told to have, and whether to give up the one before.
    order: Order,
    /// How far the store has got.
    applied: Applied,
    /// The writes that have been proposed and not applied, as far as they may be in a tail.
    tail: VecDeque<TailWrite>,
    backlog: Backlog,
    /// What [`Applied::checksum`] will be at the end of the log.
    checksum: u32,
    /// The rest are indexes in the log. These are of its last entry, and of the last that changes keys.
    end: u64,
    last_write: u64,
    /// Of the last write that an answer waits for, or whose caller is unknown.
    last_awaited: u64,
    /// Of the last that needs no proof, and is to be [secured](Self::secured) instead.
    pub(super) last_unawaited: u64,
    /// The log's last entry says that that one is not secured.
    is_called_unsecured: bool,
    /// Of the last write that no client may read until it is confirmed.
    last_withheld: u64,
    /// Of the last entry that writes the history.
    last_change: u64,
    /// Enough witnesses have a note of the writes up to here.
    confirmed: u64,
    /// The latest round whose echo has come back on an anchor.
    echoed: u64,
}

enum Phase {
    Asking(Inquiry),
    /// The entry that begins its reign is on its way.
    Beginning {
        has_anchors: bool,
    },
    Open {
        has_anchors: bool,
    },
    Stopped,
}

impl Prover {
    /// `store` must hold all that earlier leaders committed. Each of a run's provers has its own `serial`.
    pub(super) fn new<C>(
        settings: &Settings,
        serial: u64,
        store: &impl Store,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) -> Result<Self, DiskError> {
        let (history, applied) = (read_history(store)?, store.applied());
        let rests_on_a_leap = era_of(applied.position.term) > history.era;
        let prover = Self::as_of(settings, serial, (history, applied), now, actions);
        Ok(Self { rests_on_a_leap, ..prover })
    }

    /// One for a [`Scout`](super::scout::Scout), which can record nothing that it finds.
    pub(super) fn scouting<C>(
        settings: &Settings,
        serial: u64,
        end: (History, Applied),
        rests_on_a_leap: bool,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) -> Self {
        Self {
            is_scouting: true,
            rests_on_a_leap,
            ..Self::as_of(settings, serial, end, now, actions)
        }
    }

    fn as_of<C>(
        settings: &Settings,
        serial: u64,
        (history, applied): (History, Applied),
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) -> Self {
        // The links of different provers must never have one number.
        let before_links = serial << 32;
        let mut prover = Self {
            is_scouting: false,
            rests_on_a_leap: false,
            has_word: false,
            is_unbroken: true,
            spread: 0,
            may_spread: false,
            settings: settings.clone(),
            signer: Signer::new(&history.key),
            phase: history
                .stop
                .as_ref()
                .map_or(Phase::Asking(Inquiry::new(now)), |_| Phase::Stopped),
            history,
            has_changed: false,
            links: Links::new(before_links, settings.shard.0 as usize, now),
            neighbours: Links::new(before_links | 1 << 30, 0, now),
            order: Order::default(),
            applied,
            tail: VecDeque::new(),
            backlog: Backlog::default(),
            checksum: applied.checksum,
            end: applied.position.index,
            last_write: applied.last_write,
            last_awaited: applied.last_write,
            last_withheld: if applied.last_write > applied.settled {
                applied.last_write
            } else {
                0
            },
            last_unawaited: applied.unsecured,
            is_called_unsecured: applied.unsecured > 0,
            last_change: 0,
            confirmed: 0,
            echoed: 0,
        };
        prover.follow_lists(now, actions);
        prover
    }

    /// Takes over the writes that earlier leaders have not archived. `entries_after` reads the log.
    pub(super) fn inherit(
        &mut self,
        entries_after: impl Fn(u64) -> Vec<Entry>,
    ) -> Result<(), DiskError> {
        match Backlog::inherit(self.applied, entries_after)? {
            Some(backlog) => self.backlog = backlog,
            None => self.give_up_backlog(),
        }
        Ok(())
    }

    /// The next entry must write the history, which has the keeper take a snapshot.
    fn give_up_backlog(&mut self) {
        self.history.unarchived = self.last_write;
        self.backlog = Backlog::after(self.history.tip(self.last_write));
    }

    /// A later leader may need the entries after this one for the archive.
    pub(super) fn archived_through(&self) -> u64 {
        let has_archive = self.history.witnesses.is_some();
        if has_archive { self.backlog.archived(&self.applied).through } else { u64::MAX }
    }

    /// See [`Links::takes_turns`].
    pub(super) fn take_turns(&mut self, takes_turns: bool) {
        self.links.takes_turns = takes_turns;
    }

    pub(super) fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open { .. })
    }

    pub(super) fn is_asking(&self) -> bool {
        matches!(self.phase, Phase::Asking(_))
    }

    /// How far the shard has come. One without witnesses may be an old copy that will yet be exchanged
    /// for the real one, which would then lack this.
    pub(super) fn mark(&self) -> Option<Mark> {
        let has_marks = self.is_open() && self.history.witnesses.is_some();
        has_marks.then(|| self.history.written_tip(self.applied.last_write))
    }

    /// Of its last write that is [secured](Self::secured). A leap may drop any later one.
    pub(super) fn secured_mark(&self) -> Option<Mark> {
        let secured = self.history.written(self.backlog.last_through(self.spread));
        self.mark().map(|committed| committed.min(secured))
    }

    /// What an answer with this proof must wait for, if it is given as of the end of the log.
    pub(super) fn awaited(&self, proof: Proof) -> u64 {
        if proof == Proof::None { 0 } else { self.last_write }
    }

    pub(super) fn confirmed(&self) -> u64 {
        self.confirmed
    }

    /// See [`Status::secured`](super::Status::secured).
    pub(super) fn secured(&self) -> u64 {
        self.confirmed.max(self.spread)
    }

    /// Whether all writes are confirmed, and whether those are whose answers wait for that.
    pub(super) fn are_confirmed(&self) -> (bool, bool) {
        (self.last_write <= self.confirmed, self.last_awaited <= self.confirmed)
    }

    /// Whether such a call may be evaluated. One that could not be confirmed is better refused, since
    /// its caller then knows that it had no effect.
    pub(super) fn admits(&self, proof: Proof, has_commands: bool) -> bool {
        match (&self.history.witnesses, proof) {
            // What an older program has left must stay as it is until it has been checked.
            (None, Proof::None) => !(has_commands && self.is_inherited()),
            (None, _) => false,
            (_, Proof::None) if !has_commands || self.may_spread => true,
            _ if has_commands && self.backlog.is_full() => false,
            _ => self.lists().all(|list| list.confirms(|it| self.links.is(it, links::Link::is_up))),
        }
    }

    /// Whether a caller whose connection came before the echo of this `round` may be served. No
    /// connection outlasts a snapshot of this machine's memory, so an echo on an anchor rules one out.
    /// If need be, it sends the echo of the `latest` round.
    pub(super) fn has_echoed<C>(
        &mut self,
        round: u64,
        latest: u64,
        actions: &mut Vec<Action<C>>,
    ) -> bool {
        let Phase::Open { has_anchors } = self.phase else { return false };
        let has_echoed = self.echoed >= round || !has_anchors;
        if !has_echoed {
            self.links.echo(latest, actions);
        }
        has_echoed
    }

    /// The same, but never without an anchor.
    pub(super) fn has_lasted<C>(
        &mut self,
        round: u64,
        latest: u64,
        actions: &mut Vec<Action<C>>,
    ) -> bool {
        self.links.is_anchored() && self.has_echoed(round, latest, actions)
    }

    /// See [`Order`].
    pub(super) fn obey<C>(&mut self, order: Order, now: Instant, actions: &mut Vec<Action<C>>) {
        let Order {
            witnesses,
            give_up,
            without,
            stop,
            dismiss_doubts_ms,
            depends_on,
            must_have,
            neighbours,
            ..
        } = order;
        let known = self.history.witnesses.iter().chain(&self.order.witnesses);
        let epoch = known.map(|list| list.epoch).max().unwrap_or(0);
        if let Some(list) = &witnesses {
            let nodes = list.nodes.iter().map(|node| (node.name.clone(), node.address.clone()));
            self.links.rumours = nodes.collect();
        }
        if let Some(list) = witnesses.filter(|list| list.epoch >= epoch.max(1)) {
            (self.order.witnesses, self.order.give_up) = (Some(list), give_up);
        }
        self.order.neighbours = neighbours.or(self.order.neighbours.take());
        if let Phase::Asking(inquiry) = &mut self.phase {
            inquiry.without.extend(without);
        }
        let doubts = self.history.doubts.extract_if(.., |it| it.found_ms <= dismiss_doubts_ms);
        self.has_changed |= doubts.count() > 0;
        if self.is_open() && depends_on > self.history.depends_on {
            (self.history.depends_on, self.has_changed) = (depends_on, true);
        }
        // One that is still opening may yet find the write in a tail.
        if let Some(mark) = must_have.filter(|_| self.is_open()) {
            self.check(mark, "another shard", now, actions);
        }
        stop.into_iter().for_each(|reason| self.stop(reason));
        self.follow_lists(now, actions);
    }

    /// The entry that the proof itself needs next, if any. It is then to be [proposed](Self::proposed).
    pub(super) fn next_entry(
        &mut self,
        is_warm: bool,
        now: Instant,
        wall_ms: u64,
    ) -> Result<Option<Payload>, DiskError> {
        let is_cleared = self.is_cleared(is_warm, now);
        let mut payload = match self.phase {
            Phase::Asking(_) if is_cleared => self.begin(is_warm, (now, wall_ms))?,
            Phase::Open { .. } | Phase::Stopped if self.needs_entry() => Payload::default(),
            _ => return Ok(None),
        };
        if std::mem::take(&mut self.has_changed) {
            payload
                .push(Effect::Put(Bytes::from(HISTORY_KEY), self.history.encode_to_vec().into()));
            self.last_change = self.end + 1;
        }
        Ok(Some(payload))
    }

    /// Gives the data of the next entry of the log, which has `payload`.
    pub(super) fn proposed(
        &mut self,
        mut payload: Payload,
        clock_ms: u64,
        (is_awaited, is_unawaited): (bool, bool),
    ) -> Vec<u8> {
        // A member that differs from a stopped shard may be the one that is right.
        payload.checksum_before = self.history.stop.is_none().then_some(self.checksum);
        self.end += 1;
        if is_awaited && payload.has_effects() {
            self.last_withheld = self.end;
        }
        // A shard with no witnesses makes no leap.
        if is_unawaited && payload.has_effects() && self.history.witnesses.is_some() {
            self.last_unawaited = self.end;
        }
        payload.unsecured =
            if self.last_unawaited > self.secured() { self.last_unawaited } else { 0 };
        self.is_called_unsecured = payload.unsecured > 0;
        payload.settled =
            if self.last_withheld <= self.confirmed { self.end } else { self.confirmed };
        payload.archived = Some(self.backlog.archived(&self.applied));
        let (data, after, index) = (payload.encode_to_vec(), self.last_write, self.end);
        self.checksum = chain(self.checksum, &data);
        if !payload.has_effects() {
            return data;
        }
        // The history has the key of the tags. And a leader that replayed a change of witnesses would
        // have asked the wrong ones.
        let fits = data.len() <= MAX_TAIL_ENTRY_BYTES && index != self.last_change;
        if fits && after == self.noteable() {
            let write = TailWrite { after, index, clock_ms, entry: data.clone(), tag: Vec::new() };
            self.tail.push_back(self.signer.sign(self.history.tip(index).reign_id, write));
        }
        self.last_write = index;
        let shown = (index == self.last_change).then(|| without_key(data.clone().into()));
        let shown = shown.map_or_else(|| data.clone(), |it| it.unwrap_or_default().0);
        self.backlog.push(self.history.tip(index), clock_ms, shown);
        if self.backlog.is_overgrown() {
            self.give_up_backlog();
            self.has_changed = true;
        } else if self.history.witnesses.is_none() && self.backlog.fills_a_note() {
            // Its first snapshot will come after these.
            self.give_up_backlog();
        }
        if is_awaited || matches!(self.phase, Phase::Beginning { .. }) {
            self.last_awaited = index;
        }
        data
    }

    pub(super) fn applied(&mut self, applied: Applied) {
        let index = applied.position.index;
        self.applied = applied;
        self.tail.retain(|write| write.index > index);
        self.links.applied(index);
        self.neighbours.applied(index);
        if let (Phase::Beginning { has_anchors }, true) = (&self.phase, index >= self.last_change) {
            self.phase = Phase::Open { has_anchors: *has_anchors };
        }
    }

    /// Asks the witnesses, and sends them notes, as far as that is due.
    pub(super) fn advance<C>(&mut self, now: Instant, actions: &mut Vec<Action<C>>) {
        if self.must_reopen() {
            self.reopen(now, actions);
        }
        if self.is_open() {
            self.confirm(self.last_write);
            self.change_lists(now, actions);
            self.change_neighbours(now, actions);
            if self.links.unanchored().next().is_some() {
                self.links.echo(self.echoed, actions);
            }
        }
        self.links.ask(self.history.depends_on, now, actions);
        // A first list may have the notes of a shard that this one is an old copy of.
        let is_heard =
            |list: &WitnessList| list.is_enough(|it| self.links.is(it, links::Link::is_up));
        if self.is_open()
            && (self.history.witnesses.is_some() || self.next_list().is_some_and(is_heard))
        {
            // A tail must follow its mark in the same reign.
            let tip = if self.tail.is_empty() { History::written_tip } else { History::tip };
            let (mark, through) =
                (Some(tip(&self.history, self.applied.last_write)), self.noteable());
            let (depends_on, era) = (self.history.depends_on, era_of(self.applied.position.term));
            let (book, secured) =
                (self.history.book, Some(Secured { mark: self.secured_mark(), era }));
            let note =
                || Note { mark, tail: self.tail.clone().into(), depends_on, secured, era, book };
            let for_all = self.last_change.min(through);
            self.links.send(
                lists_of(&self.history),
                (for_all, through, note),
                &self.backlog,
                now,
                actions,
            );
        }
        self.tell_neighbours(now, actions);
    }

    /// When [`Self::advance`] or [`Self::next_entry`] has something to do, if nothing happens before.
    pub(super) fn next_wake(&self, may_propose: bool, now: Instant) -> Option<Instant> {
        match &self.phase {
            Phase::Open { .. } | Phase::Stopped if may_propose && self.needs_entry() => Some(now),
            Phase::Asking(inquiry) => Some(inquiry.next_wake(now)),
            _ => self.links.next_wake(now),
        }
    }

    /// For when the term is over.
    pub(super) fn abandon<C>(mut self, now: Instant, actions: &mut Vec<Action<C>>) {
        self.hang_up(now, actions);
    }

    fn hang_up<C>(&mut self, now: Instant, actions: &mut Vec<Action<C>>) {
        self.links.follow(std::iter::empty(), now, actions);
        self.neighbours.follow(std::iter::empty(), now, actions);
    }

    fn is_inherited(&self) -> bool {
        self.history.is_inherited(self.applied.last_write)
    }

    fn needs_entry(&self) -> bool {
        // A later leader may have no way to find out that a write was secured.
        self.has_changed
            || self.is_called_unsecured && self.last_unawaited <= self.secured()
            || self.links.needs_entry(self.end)
            || self.neighbours.needs_entry(self.end)
    }

    /// The last write that a note would cover now.
    fn noteable(&self) -> u64 {
        self.tail.back().map_or(self.applied.last_write, |write| write.index)
    }

    /// Each must confirm a write, and be heard by a cold leader.
    fn lists(&self) -> impl Iterator<Item = &WitnessList> {
        lists_of(&self.history)
    }

    /// The list that it has been told to have, and does not yet.
    fn next_list(&self) -> Option<&WitnessList> {
        let present = self.history.witnesses.as_ref().map(|list| &list.nodes);
        self.order.witnesses.as_ref().filter(|list| Some(&list.nodes) != present)
    }

    fn follow_lists<C>(&mut self, now: Instant, actions: &mut Vec<Action<C>>) {
        let lists = lists_of(&self.history).chain(&self.order.witnesses);
        self.links.follow(lists.filter(|_| self.history.stop.is_none()), now, actions);
        let neighbours = self.history.neighbours.iter().filter(|_| self.history.stop.is_none());
        self.neighbours.follow(neighbours, now, actions);
    }

    fn confirm(&mut self, index: u64) {
        let has_it = |node: &_| self.links.is(node, |link| link.noted >= index);
        if index > self.confirmed
            && self.history.witnesses.is_some()
            && self.lists().all(|list| list.confirms(has_it))
        {
            self.confirmed = index;
            self.backlog.confirm(index);
        }
    }

    /// A new list is taken only once a cold leader would find enough notes on it. The former goes once
    /// it has a note of that change, which stops any copy of the shard that would still ask it.
    fn change_lists<C>(&mut self, now: Instant, actions: &mut Vec<Action<C>>) {
        let (give_up, has_note) =
            (self.order.give_up, |it: &_| self.links.is(it, |it| it.noted > 0));
        let is_ready = |list: &&WitnessList| list.confirms(has_note) && list.is_enough(has_note);
        if self.history.former_witnesses.is_some() {
            if !give_up && (self.has_changed || self.confirmed < self.last_change) {
                return;
            }
            self.history.former_witnesses = None;
        } else if let Some(next) = self.next_list().filter(is_ready).cloned() {
            let former = self.history.witnesses.replace(next);
            self.history.former_witnesses = former.filter(|_| !give_up);
        } else {
            return;
        }
        self.has_changed = true;
        self.follow_lists(now, actions);
    }
}

pub(super) fn read_history(store: &impl Store) -> Result<History, DiskError> {
    parse_history(store.get(HISTORY_KEY)?.unwrap_or_default())
}

fn lists_of(history: &History) -> impl Iterator<Item = &WitnessList> {
    history.former_witnesses.iter().chain(&history.witnesses)
}

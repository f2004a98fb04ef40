//! A leader's links to the storage nodes that keep its notes.
//!
//! On each link it *asks* for the node's note, which voids the ticket of any other leader. It then
//! commits an entry, which a deposed leader cannot, and only then sends notes. So no leader can have a
//! write confirmed behind the back of a later one that has asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use keelhaul_model::note::{Keep, Mark, Note, Witness, WitnessList};

use super::backlog::Backlog;
use crate::member::{Action, Heard, Step};
use crate::timers::RETRY_AFTER;

/// Two confirm a write. The third keeps one slow disk from delaying it.
const HOLDERS: usize = 3;
/// A node that takes longer over a note is passed over, if the list has others.
const LATE: Duration = Duration::from_millis(50);
/// How often the next node in turn gets a note. That finds out whether another leader has asked it,
/// and clears its tail.
const VISIT_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Links {
    /// By the node's name.
    all: BTreeMap<String, Link>,
    /// Where a keeper last said that each node is. The shard cannot change its list while it waits.
    pub(super) rumours: BTreeMap<String, String>,
    /// Of the last connection.
    last_number: u64,
    /// Shards begin at different places in a list, so that they have different holders.
    first: usize,
    visits: usize,
    next_visit: Instant,
    /// Notes go to nodes that have none under way, so that none waits for the one before it. Each entry then costs
    /// three nodes a sync, which is worth it only if round trips are long.
    pub(super) takes_turns: bool,
}

pub(super) struct Link {
    node: Witness,
    /// Of its connection, while it has one.
    number: Option<u64>,
    /// How many connections it has lost.
    losses: u32,
    stage: Stage,
    ticket: u64,
    /// The node has answered an ask, or failed to.
    pub(super) was_tried: bool,
    /// It has answered one, and whether it had a note then.
    pub(super) had_note: Option<bool>,
    /// That answer was [current](keelhaul_model::note::NoteReply::is_current).
    pub(super) is_current: bool,
    /// Its connection has lasted since the shard opened, or since before an echo on another anchor.
    is_anchor: bool,
    /// While an echo is under way: the connections that it will make anchors.
    echo: Option<Vec<u64>>,
    /// The index of the last write that it has synced a note of, or 0.
    pub(super) noted: u64,
    was_late: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Resting {
        until: Instant,
    },
    Asking,
    /// It waits for the commit of an entry after this one.
    Asked {
        at: u64,
    },
    Ready,
    Keeping {
        through: u64,
        since: Instant,
    },
}

impl Link {
    /// Whether it has a ticket.
    pub(super) fn is_up(&self) -> bool {
        !matches!(self.stage, Stage::Resting { .. } | Stage::Asking)
    }

    /// The index of the last write that it has been sent a note of.
    fn sent(&self) -> u64 {
        if let Stage::Keeping { through, .. } = self.stage { through } else { self.noted }
    }

    fn is_late(&self, now: Instant) -> bool {
        self.was_late || matches!(self.stage, Stage::Keeping { since, .. } if now > since + LATE)
    }
}

impl Links {
    pub(super) fn new(last_number: u64, first: usize, now: Instant) -> Self {
        Self {
            all: BTreeMap::new(),
            rumours: BTreeMap::new(),
            last_number,
            first,
            visits: 0,
            next_visit: now,
            takes_turns: false,
        }
    }

    /// Whether `node` has a link of which `holds` is true.
    pub(super) fn is(&self, node: &Witness, holds: impl Fn(&Link) -> bool) -> bool {
        self.all.get(&node.name).is_some_and(holds)
    }

    /// All the nodes that it has links to, if there are any.
    pub(super) fn nodes(&self) -> Option<WitnessList> {
        let nodes = Vec::from_iter(self.all.values().map(|link| link.node.clone()));
        (!nodes.is_empty()).then_some(WitnessList { nodes, epoch: 0 })
    }

    /// The last write that the node with this name has synced a note of.
    pub(super) fn noted_by(&self, name: &str) -> u64 {
        self.all.get(name).map_or(0, |link| link.noted)
    }

    /// Has a link to each node of `lists`, at its last address there, and to no other.
    pub(super) fn follow<'a, C>(
        &mut self,
        lists: impl Iterator<Item = &'a WitnessList>,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) {
        let wanted = BTreeMap::from_iter(lists.flat_map(|it| &it.nodes).map(|it| (&it.name, it)));
        let is_unwanted = |name: &String, link: &mut Link| {
            wanted.get(name).is_none_or(|node| node.address != link.node.address)
        };
        let numbers = self.all.extract_if(.., is_unwanted).filter_map(|(_, link)| link.number);
        actions.extend(numbers.map(|number| Action::Witness(number, Step::Close)));
        for node in wanted.into_values() {
            self.all.entry(node.name.clone()).or_insert_with(|| Link {
                node: node.clone(),
                number: None,
                losses: 0,
                stage: Stage::Resting { until: now },
                ticket: 0,
                was_tried: false,
                had_note: None,
                is_current: false,
                is_anchor: false,
                echo: None,
                noted: 0,
                was_late: false,
            });
        }
    }

    /// Asks the nodes that have rested. One that may have moved is dialled at both addresses in turn.
    pub(super) fn ask<C>(
        &mut self,
        depends_on: Option<Mark>,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) {
        for link in self.all.values_mut() {
            if matches!(link.stage, Stage::Resting { until } if until <= now) {
                self.last_number += u64::from(link.number.is_none());
                let number = *link.number.get_or_insert(self.last_number);
                link.stage = Stage::Asking;
                let rumour = self.rumours.get(&link.node.name).filter(|_| link.losses % 2 == 1);
                let address = rumour.unwrap_or(&link.node.address).clone();
                let node = Witness { address, ..link.node.clone() };
                actions.push(Action::Witness(number, Step::Ask(node, depends_on)));
            }
        }
    }

    /// Takes in a reply, when the log ends at `end`. Gives the node's name, unless the link is closed.
    pub(super) fn hear(
        &mut self,
        number: u64,
        heard: &Heard,
        end: u64,
        now: Instant,
    ) -> Option<String> {
        let link = self.all.values_mut().find(|link| link.number == Some(number))?;
        let name = link.node.name.clone();
        match (heard, link.stage) {
            (Heard::Asked(reply), Stage::Asking) => {
                (link.stage, link.ticket) = (Stage::Asked { at: end }, reply.ticket);
                (link.was_tried, link.had_note) = (true, Some(reply.note.is_some()));
                link.is_current = reply.is_current;
            }
            (Heard::Kept, Stage::Keeping { through, since }) => {
                (link.stage, link.noted, link.was_late) =
                    (Stage::Ready, through, now > since + LATE);
            }
            (Heard::Echoed(_), _) => {
                let older = link.echo.take().unwrap_or_default();
                for link in self.all.values_mut() {
                    link.is_anchor |= link.number.is_some_and(|it| older.contains(&it));
                }
            }
            (Heard::Refused | Heard::Lost, _) => {
                // A node that has been working may only have restarted, or met a deposed leader.
                let until = if link.noted > 0 { now } else { now + RETRY_AFTER };
                (link.stage, link.was_tried, link.noted) = (Stage::Resting { until }, true, 0);
                if matches!(heard, Heard::Lost) {
                    (link.number, link.is_anchor, link.echo) = (None, false, None);
                    link.losses += 1;
                }
            }
            _ => return None,
        }
        Some(name)
    }

    /// The note that this node has just given is to count as none.
    pub(super) fn discount(&mut self, name: &str) {
        self.all.get_mut(name).into_iter().for_each(|link| link.had_note = Some(false));
    }

    /// Whether a link waits for an entry that has yet to be proposed.
    pub(super) fn needs_entry(&self, end: u64) -> bool {
        self.all.values().any(|link| link.stage == Stage::Asked { at: end })
    }

    pub(super) fn applied(&mut self, index: u64) {
        let is_ripe = |link: &&mut Link| matches!(link.stage, Stage::Asked { at } if at < index);
        self.all.values_mut().filter(is_ripe).for_each(|link| link.stage = Stage::Ready);
    }

    /// For an open leader. Sends a note that covers the writes up to `through` to the nodes that are due one. Each is
    /// to have one that covers those up to `for_all`.
    pub(super) fn send<'a, C>(
        &mut self,
        lists: impl Iterator<Item = &'a WitnessList>,
        (for_all, through, note): (u64, u64, impl Fn() -> Note),
        backlog: &Backlog,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) {
        let holders = BTreeSet::from_iter(lists.flat_map(|list| self.holders(list, through, now)));
        let visited = (now >= self.next_visit).then(|| {
            (self.visits, self.next_visit) = (self.visits + 1, now + VISIT_EVERY);
            self.visits % self.all.len().max(1)
        });
        for (at, (name, link)) in self.all.iter_mut().enumerate() {
            let is_behind =
                link.noted < for_all || link.noted < through && holders.contains(&**name);
            if let (Some(number), Stage::Ready) = (link.number, link.stage)
                && (is_behind || visited == Some(at))
            {
                let note = note();
                let (log, through) = backlog.due(link.noted, through, &note.tail);
                link.stage = Stage::Keeping { through, since: now };
                let keep = Keep { ticket: link.ticket, note: Some(note), is_current: true, log };
                actions.push(Action::Witness(number, Step::Keep(keep)));
            }
        }
    }

    /// Sends a node the note that it has just given. That needs no commit first, since it confirms no write.
    pub(super) fn send_back<C>(
        &mut self,
        name: &str,
        (through, note): (u64, Note),
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) {
        if let Some(link) = self.all.get_mut(name)
            && let (Some(number), Stage::Asked { .. }) = (link.number, link.stage)
        {
            link.stage = Stage::Keeping { through, since: now };
            let keep = Keep { ticket: link.ticket, note: Some(note), ..Keep::default() };
            actions.push(Action::Witness(number, Step::Keep(keep)));
        }
    }

    /// The names of the nodes that are to get a note of the writes up to `through`.
    fn holders<'a>(&self, list: &'a WitnessList, through: u64, now: Instant) -> Vec<&'a str> {
        let mut nodes = Vec::from_iter(list.by_domain());
        nodes.rotate_left(self.first % list.nodes.len().max(1));
        nodes.retain(|(node, _)| self.is(node, |link| link.noted > 0));
        nodes.sort_by_cached_key(|(node, _)| {
            let link = &self.all[&node.name];
            let (is_late, is_busy) = (link.is_late(now), link.stage != Stage::Ready);
            match self.takes_turns {
                // On such a network every link is late now and then.
                true => {
                    [is_late && is_busy, node.spinning, link.sent() < through, is_busy, is_late]
                }
                false => [is_late, node.spinning, false, false, false],
            }
        });
        let mut domains = BTreeSet::new();
        nodes.retain(|(_, domain)| domains.insert(*domain));
        nodes.into_iter().take(HOLDERS).map(|(node, _)| &*node.name).collect()
    }

    /// Takes the connections that work now for anchors.
    pub(super) fn anchor(&mut self) {
        self.all.values_mut().for_each(|link| link.is_anchor = link.is_up());
    }

    pub(super) fn is_anchored(&self) -> bool {
        self.all.values().any(|link| link.is_anchor)
    }

    /// The connections that work, and are not yet anchors.
    pub(super) fn unanchored(&self) -> impl Iterator<Item = u64> {
        self.all.values().filter(|link| link.is_up() && !link.is_anchor).filter_map(|it| it.number)
    }

    /// Sends an echo on each anchor that has none under way. Its return shows that no snapshot had been
    /// put back when it left, so the connections that work now are then as good as that anchor.
    pub(super) fn echo<C>(&mut self, round: u64, actions: &mut Vec<Action<C>>) {
        let older = Vec::from_iter(self.unanchored());
        for link in self.all.values_mut().filter(|link| link.is_anchor && link.echo.is_none()) {
            link.echo = Some(older.clone());
            actions.extend(link.number.map(|number| Action::Witness(number, Step::Echo(round))));
        }
    }

    /// When a node is next to be asked, or to be taken for late.
    pub(super) fn next_wake(&self, now: Instant) -> Option<Instant> {
        let due = |link: &Link| match link.stage {
            Stage::Resting { until } => Some(until),
            Stage::Keeping { .. } if !link.is_late(now) => Some(now + LATE),
            _ => None,
        };
        self.all.values().filter_map(due).min()
    }
}

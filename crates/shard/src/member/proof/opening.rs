//! How a leader opens its shard: it hears the witnesses, and then stops or replays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use keelhaul_model::defect::Defect;
use keelhaul_model::note::{
    Doubt, Mark, Note, NoteReply, Secured, Stop, TailWrite, Witness, WitnessList,
};

use super::links::Link;
use super::tail::{self, Signer};
use super::{Phase, Prover};
use crate::member::message::Payload;
use crate::member::types::era_of;
use crate::member::{Action, DiskError, Heard};

/// How long a warm leader waits for enough witnesses. Longer covers more nodes whose own memory was
/// restored, and lengthens each election while two domains are down.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a leader waits for the last witnesses. They matter only if another has lost its note, and
/// one that is paused adds this much to each cold opening.
const STRAGGLERS: Duration = Duration::from_millis(100);
/// A warm leader has Raft's proof too. It gives them so many times as long as the others have taken,
/// and at least a tenth of the above. Most of that time is its own, spent on all the handshakes at once.
const TIMES_THE_OTHERS: f32 = 1.25;
/// How long a cold leader waits for neighbours that neither answer nor refuse. One that comes later still
/// stops a shard that lacks its mark.
const NEIGHBOURS: Duration = Duration::from_secs(1);
/// Calls wait for an opening for this long. After that they are told why it has not ended.
const USUAL_OPENING: Duration = Duration::from_millis(500);
const MAX_DOUBTS: usize = 8;

pub(super) struct Inquiry {
    began: Instant,
    /// When a witness last answered.
    answered: Instant,
    /// This leader has been open before.
    is_repeat: bool,
    /// The writes of the last reign that the witnesses have brought.
    tails: Vec<TailWrite>,
    /// The marks that neighbours have brought, by their names. A tail may yet supply those writes.
    confirmed: BTreeMap<String, Mark>,
    /// For a scout: the notes that it has been given and has not sent back, by the nodes' names.
    notes: BTreeMap<String, Note>,
    /// The era that it is reserving.
    era: Option<u64>,
    /// The nodes whose disks are said to be gone.
    pub(super) without: BTreeSet<String>,
}

impl Inquiry {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            began: now,
            answered: now,
            is_repeat: false,
            tails: Vec::new(),
            confirmed: BTreeMap::new(),
            notes: BTreeMap::new(),
            era: None,
            without: BTreeSet::new(),
        }
    }

    /// Until when the last witnesses are waited for.
    fn stragglers_until(&self, is_warm: bool) -> Instant {
        let measured = (self.answered - self.began).mul_f32(TIMES_THE_OTHERS);
        self.began + if is_warm { measured.clamp(STRAGGLERS / 10, STRAGGLERS) } else { STRAGGLERS }
    }

    pub(super) fn next_wake(&self, now: Instant) -> Instant {
        let soonest = Some(self.stragglers_until(true)).filter(|it| *it > now);
        soonest.unwrap_or(now + STRAGGLERS / 4)
    }
}

impl Prover {
    /// Whether calls should be refused, and not kept waiting until the shard is open.
    pub(crate) fn is_closed(&self, now: Instant) -> bool {
        match &self.phase {
            Phase::Asking(inquiry) => now >= inquiry.began + USUAL_OPENING,
            phase => matches!(phase, Phase::Stopped),
        }
    }

    /// Whether it has found that it lacks writes, or is cold and may yet.
    pub(crate) fn is_suspect(&self, is_warm: bool) -> bool {
        match &self.phase {
            Phase::Asking(inquiry) => !(is_warm || inquiry.is_repeat),
            phase => matches!(phase, Phase::Stopped),
        }
    }

    fn has_rafts_proof(&self, is_warm: bool, is_repeat: bool) -> bool {
        (is_warm || is_repeat) && self.is_unbroken
    }

    /// Takes in what has come on a link.
    pub(crate) fn hear<C>(
        &mut self,
        link: u64,
        heard: Heard,
        (now, wall_ms): (Instant, u64),
        actions: &mut Vec<Action<C>>,
    ) {
        if let Some(member) = self.neighbours.hear(link, &heard, self.end, now)
            && let Heard::Asked(NoteReply { note: Some(Note { mark: Some(mark), .. }), .. }) = heard
        {
            match &mut self.phase {
                Phase::Asking(inquiry) => _ = inquiry.confirmed.insert(member, mark),
                _ => _ = self.check(mark, &member, now, actions),
            }
        }
        let Some(node) = self.links.hear(link, &heard, self.end, now) else { return };
        match heard {
            Heard::Asked(reply) => {
                if let Phase::Asking(inquiry) = &mut self.phase {
                    inquiry.answered = now;
                    let note = reply.note.as_ref().filter(|_| self.is_scouting);
                    inquiry.notes.extend(note.map(|note| (node.clone(), note.clone())));
                }
                let Some(Note { mark: Some(mark), mut tail, secured, .. }) = reply.note else {
                    return;
                };
                if secured.is_some_and(|secured| self.has_leapt_past(mark, secured)) {
                    self.links.discount(&node);
                    return self.doubt(node, mark, wall_ms);
                }
                tail.retain(|write| self.signer.has_signed(mark.reign_id, write));
                if self.check(mark, &format!("storage node {node}"), now, actions) {
                    self.hear_tail(node, mark, tail, (now, wall_ms), actions);
                }
            }
            Heard::Kept => self.confirm(self.links.noted_by(&node)),
            Heard::Echoed(round) => self.echoed = self.echoed.max(round),
            Heard::Refused | Heard::Lost => {}
        }
    }

    /// Whether it lacks `mark` only as far as a leap since that note may rightly have dropped it. The node
    /// was then silent during that leap, and had the only note of a write that was never answered.
    fn has_leapt_past(&self, mark: Mark, secured: Secured) -> bool {
        let lacks = |mark: Mark| self.history.lacks(&mark, self.applied.last_write);
        secured.era < era_of(self.applied.position.term)
            && lacks(mark)
            && !secured.mark.is_some_and(lacks)
    }

    /// Stops the shard if it lacks `mark`, and says whether it goes on.
    pub(crate) fn check<C>(
        &mut self,
        mark: Mark,
        witness: &str,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) -> bool {
        if self.history.lacks(&mark, self.applied.last_write) && !Defect::OldDiskVotes.is_planted()
        {
            self.stop(self.describe_lack(mark, witness));
            self.follow_lists(now, actions);
        }
        self.history.stop.is_none()
    }

    fn describe_lack(&self, mark: Mark, witness: &str) -> String {
        let own = self.history.tip(self.applied.last_write);
        format!(
            "it is at write {} of reign {}, and lacks write {} of reign {}, which {witness} has seen",
            own.write, own.reign, mark.write, mark.reign
        )
    }

    /// Whether it has heard enough to open. It stops instead if the tails do not reach a neighbour's mark.
    pub(crate) fn is_cleared(&mut self, is_warm: bool, now: Instant) -> bool {
        let (Phase::Asking(inquiry), true) = (&self.phase, self.may_begin(is_warm, now)) else {
            return false;
        };
        if let Some((member, mark)) = self.beyond_the_tails(inquiry) {
            self.stop(self.describe_lack(*mark, member));
        }
        self.is_asking()
    }

    /// A neighbour whose mark it would lack even after a replay.
    fn beyond_the_tails<'a>(&self, inquiry: &'a Inquiry) -> Option<(&'a String, &'a Mark)> {
        let last = self.applied.last_write;
        let last = tail::following(&inquiry.tails, last).last().map_or(last, |write| write.index);
        inquiry.confirmed.iter().find(|it| self.history.lacks(it.1, last))
    }

    /// Whether no write is known to be lacking, and it would go on if it knew that no disk was put back.
    pub(crate) fn needs_word(&self, now: Instant) -> bool {
        let Phase::Asking(inquiry) = &self.phase else { return false };
        now >= inquiry.began + NEIGHBOURS
            && self.may_be_fooled()
            && self.has_heard_enough()
            && self.beyond_the_tails(inquiry).is_none()
    }

    /// For [a leap](crate::member::leap). If no write is lacking, it sends each note back with an era that
    /// no member has reached, and gives that once enough witnesses have it.
    pub(crate) fn reserve_era<C>(
        &mut self,
        own: u64,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) -> Option<u64> {
        let has_notes = self.history.witnesses.as_ref().is_some_and(|list| !list.nodes.is_empty());
        let lacks_nothing = has_notes && self.is_cleared(false, now);
        let (Phase::Asking(inquiry), true) = (&mut self.phase, lacks_nothing) else { return None };
        let reached = inquiry.notes.values().map(|note| note.era).fold(own, u64::max);
        // Elections may have run on into the next era, with no note.
        let era = *inquiry.era.get_or_insert(reached.saturating_add(2));
        for (node, note) in std::mem::take(&mut inquiry.notes) {
            self.links.send_back(&node, (self.end, Note { era, ..note }), now, actions);
        }
        let has_it = |node: &_| self.links.is(node, |link| link.noted > 0);
        self.lists().all(|list| list.confirms(has_it)).then_some(era)
    }

    pub(super) fn stop(&mut self, reason: String) {
        if self.history.stop.is_none() {
            let reached = Some(self.history.tip(self.last_write));
            (self.history.stop, self.has_changed) = (Some(Stop { reason, reached }), true);
            self.phase = Phase::Stopped;
        }
    }

    fn hear_tail<C>(
        &mut self,
        node: String,
        mark: Mark,
        tail: Vec<TailWrite>,
        (now, found_ms): (Instant, u64),
        actions: &mut Vec<Action<C>>,
    ) {
        let Some(last) = tail.last().map(|write| Mark { write: write.index, ..mark }) else {
            return;
        };
        if !self.history.lacks(&last, self.last_write) {
            return;
        }
        match (self.history.successor(&mark), &mut self.phase) {
            (None, Phase::Asking(inquiry)) => inquiry.tails.extend(tail),
            // This leader has made a write that it does not remember, so its memory was restored.
            (None, _) => self.reopen(now, actions),
            // After a warm opening, Raft shows that the tail was never committed.
            (Some(next), _) if next.is_cold => self.doubt(node, last, found_ms),
            (Some(_), _) => {}
        }
    }

    fn doubt(&mut self, node: String, mark: Mark, found_ms: u64) {
        let doubts = &mut self.history.doubts;
        if doubts.iter().all(|doubt| doubt.mark != Some(mark)) {
            doubts.push(Doubt { node, mark: Some(mark), found_ms });
            doubts.drain(..doubts.len().saturating_sub(MAX_DOUBTS));
            self.has_changed = true;
        }
    }

    /// A node that has no note may have lost it, so it counts as silent.
    pub(super) fn is_heard(&self, node: &Witness) -> bool {
        self.links.is(node, |link| link.had_note == Some(true)) || self.is_gone(node)
    }

    fn is_gone(&self, node: &Witness) -> bool {
        matches!(&self.phase, Phase::Asking(it) if it.without.contains(&node.name))
    }

    fn has_heard_enough(&self) -> bool {
        self.lists().all(|list| list.is_enough(|node| self.is_heard(node)))
    }

    /// Whether one failure domain on old disks could hide a write from both its log and the notes that it
    /// has heard. Without a leap it takes a second one to hide it from the log.
    fn may_be_fooled(&self) -> bool {
        let is_current =
            |node: &Witness| self.links.is(node, |link| link.is_current) || self.is_gone(node);
        let is_safe =
            |list: &WitnessList| list.is_enough_if_one_forgets(|it| self.is_heard(it), is_current);
        self.rests_on_a_leap && !self.has_word && !self.lists().all(is_safe)
    }

    fn may_begin(&self, is_warm: bool, now: Instant) -> bool {
        let Phase::Asking(inquiry) = &self.phase else { return false };
        let Inquiry { began, is_repeat, .. } = *inquiry;
        let all = |holds: fn(&Link) -> bool| {
            self.lists().flat_map(|list| &list.nodes).all(|node| self.links.is(node, holds))
        };
        let is_proven = self.has_heard_enough()
            && (self.has_rafts_proof(is_warm, is_repeat) || !self.may_be_fooled())
            && (all(|link| link.was_tried) || now >= inquiry.stragglers_until(is_warm));
        let awaits_neighbours = !self.has_rafts_proof(is_warm, is_repeat)
            && now < began + NEIGHBOURS
            && !self.has_tried_neighbours();
        let is_out_of_patience = all(|link| link.had_note.is_some()) || now >= began + PATIENCE;
        self.applied.position.index == self.end
            && !awaits_neighbours
            && (is_proven || self.has_rafts_proof(is_warm, is_repeat) && is_out_of_patience)
    }

    /// The entry that replays the longest tail, and begins a reign.
    pub(super) fn begin(
        &mut self,
        is_warm: bool,
        (now, wall_ms): (Instant, u64),
    ) -> Result<Payload, DiskError> {
        self.links.anchor();
        let has_anchors = self.links.is_anchored();
        let inquiry = std::mem::replace(&mut self.phase, Phase::Beginning { has_anchors });
        let Phase::Asking(Inquiry { began, is_repeat, tails, .. }) = inquiry else {
            unreachable!("only a leader that is asking may begin")
        };
        tracing::info!(is_warm, waited = ?(now - began), "has heard its witnesses");
        let (mut payload, mut last) = (Payload::default(), self.applied.last_write);
        for write in tail::following(&tails, last) {
            for effect in Payload::parse(write.entry.clone().into())?.into_effects() {
                payload.push(effect?);
            }
            // Its records have stamps by that clock.
            payload.clock_ms = Some(write.clock_ms).filter(|it| *it > self.applied.clock_ms);
            (last, self.last_withheld) = (write.index, self.end + 1);
        }

        let (secret, position) = (Signer::new(&self.settings.secret), self.applied.position);
        let draw = |what: &[u8]| secret.digest([position.term.0, position.index, wall_ms, 0], what);
        if self.history.key.is_empty() {
            self.history.key = draw(b"key").as_ref().to_vec();
            self.signer = Signer::new(&self.history.key);
        }
        let number =
            |what| draw(what).as_ref().first_chunk().map_or(0, |it| u64::from_be_bytes(*it));
        if self.history.book == 0 {
            self.history.book = number(b"book");
        }
        let id = number(b"reign");
        (self.history.era, self.rests_on_a_leap) = (era_of(position.term), false);
        self.history.begin_reign(id, last, !self.has_rafts_proof(is_warm, is_repeat));
        if !self.has_changed && !payload.has_effects() {
            self.history.open_bare(self.end + 1);
        }
        self.has_changed = true;
        Ok(payload)
    }

    /// A leader whose memory was restored does not know that it has started, but has lost all its
    /// connections. One that had none to lose opens anew as soon as it has one, or a link to a member
    /// is in doubt.
    pub(super) fn must_reopen(&self) -> bool {
        let Phase::Open { has_anchors } = self.phase else { return false };
        let mut listed = self.lists().flat_map(|list| &list.nodes);
        !self.links.is_anchored()
            && (has_anchors
                || listed.any(|node| !self.is_unbroken || self.links.is(node, Link::is_up)))
    }

    pub(super) fn reopen<C>(&mut self, now: Instant, actions: &mut Vec<Action<C>>) {
        self.phase = Phase::Asking(Inquiry { is_repeat: true, ..Inquiry::new(now) });
        self.hang_up(now, actions);
        self.follow_lists(now, actions);
    }
}

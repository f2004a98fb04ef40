//! Notices a member whose machine has been put back on a snapshot of its memory.
//!
//! Such a member does not know that it has started, so it does not rejoin. But each member counts
//! the messages that it gets from each other one, and tells that one the count ahead of all that it
//! sends. It is told in turn the highest count that the other has heard of. No connection outlasts a
//! snapshot, and a count rises only by messages that come after a [`Tally`]. So a member that has gone
//! back is ignored by one that heard from it since, and learns why before it acts on a word of theirs.
//!
//! A run that follows a crash goes on from the counts in its machine's memory. They cannot rise before
//! the other member has heard them, so that one sees whether they are from a snapshot.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;

use crate::member::MemberId;

/// How many of another member's runs are remembered. An earlier one passes for a new one.
const RUNS: usize = 64;

/// What a member says at the start of each write to a link.
#[derive(Clone, PartialEq, prost::Message)]
pub(super) struct Tally {
    #[prost(message, required, tag = "1")]
    own: Count,
    /// The highest that the sender has been told by the run of the receiver that it last heard.
    #[prost(message, optional, tag = "2")]
    yours: Option<Count>,
}

impl Tally {
    /// Its first byte on a link, which no kind of [`Message`](crate::member::Message) has.
    pub(super) const KIND: u8 = 0x81;

    pub(super) fn received(&self) -> u64 {
        self.own.received
    }
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
struct Count {
    #[prost(fixed64, tag = "1")]
    run: u64,
    /// How many writes the log had when that run began.
    #[prost(uint64, tag = "2")]
    began: u64,
    /// How many messages that run has had from the other end of the link.
    #[prost(uint64, tag = "3")]
    received: u64,
}

/// What a [`Tally`] says of the messages that follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Current,
    /// Their sender has gone back, or they are late, or it takes another run for this one.
    Ignore,
    /// This member is not what its sender knows it to have been.
    HasGoneBack,
}

/// One run's counts.
pub(super) struct Tallies {
    start: Count,
    /// There is one for each other member.
    peers: Mutex<BTreeMap<MemberId, Peer>>,
}

#[derive(Default)]
struct Peer {
    received: u64,
    /// In the order in which they were first heard.
    runs: VecDeque<Count>,
    last_heard: Option<Count>,
    /// What `received` was when it last heard another run than that one.
    changed_at: u64,
    /// That run has answered since then, so its words are not the late ones of an earlier run.
    is_last: bool,
    /// The run that it heard before that one, if that was the last in this sense, and that one went on from its count.
    before: Option<u64>,
}

impl Tallies {
    pub(super) fn new(log_writes: u64) -> Self {
        let start = Count { run: rand::random(), began: log_writes, received: 0 };
        Self { start, peers: Mutex::default() }
    }

    pub(super) fn own_run(&self) -> u64 {
        self.start.run
    }

    pub(super) fn go_on_from(&self, received: BTreeMap<MemberId, u64>) {
        let peer = |(id, received)| (id, Peer { received, ..Peer::default() });
        *self.peers.lock() = received.into_iter().map(peer).collect();
    }

    /// The run of a member that outlived all others that were heard before its `present` one, if that is known.
    pub(super) fn run_before(&self, of: MemberId, present: u64) -> Option<u64> {
        let peers = self.peers.lock();
        peers.get(&of).filter(|peer| peer.last_heard.is_some_and(|it| it.run == present))?.before
    }

    pub(super) fn to_send(&self, to: MemberId) -> Tally {
        let mut peers = self.peers.lock();
        let peer = peers.entry(to).or_default();
        let own = Count { received: peer.received, ..self.start };
        Tally { own, yours: peer.last_heard }
    }

    /// A message is about to be acted on.
    pub(super) fn count(&self, from: MemberId) {
        self.peers.lock().entry(from).or_default().received += 1;
    }

    pub(super) fn judge(&self, from: MemberId, Tally { own: theirs, yours }: Tally) -> Verdict {
        let mut peers = self.peers.lock();
        let peer = peers.entry(from).or_default();
        if peer.last_heard.is_none_or(|last| last.run != theirs.run) {
            let goes_on = |last: &Count| peer.is_last && theirs.received >= last.received;
            peer.before = peer.last_heard.filter(goes_on).map(|last| last.run);
            (peer.changed_at, peer.is_last) = (peer.received, false);
        }
        peer.is_last |=
            yours.is_some_and(|own| own.run == self.start.run && own.received > peer.changed_at);
        let known = peer.hear(theirs);
        match yours {
            Some(own) if own.run != self.start.run => Verdict::Ignore,
            Some(own) if own.received > peer.received => Verdict::HasGoneBack,
            _ if theirs.received < known.received => Verdict::Ignore,
            _ => Verdict::Current,
        }
    }
}

impl Peer {
    /// Returns the highest count of that run. None is high enough for a run that has had a successor.
    fn hear(&mut self, count: Count) -> Count {
        let at = self.runs.iter().position(|it| it.run == count.run).unwrap_or_else(|| {
            self.runs.drain(..self.runs.len().saturating_sub(RUNS - 1));
            self.runs.push_back(count);
            self.runs.len() - 1
        });
        // The first words of a run can come after its successor's, so the order alone shows nothing.
        let is_over = self.runs.range(at..).any(|later| later.began > count.began);
        let known = &mut self.runs[at];
        known.received = if is_over { u64::MAX } else { known.received.max(count.received) };
        *self.last_heard.insert(*known)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: MemberId = MemberId(1);

    fn send(from: &Tallies, to: &Tallies) -> Verdict {
        let verdict = to.judge(PEER, from.to_send(PEER));
        if verdict == Verdict::Current {
            to.count(PEER);
        }
        verdict
    }

    fn talk(a: &Tallies, b: &Tallies) {
        assert_eq!([send(a, b), send(b, a), send(a, b)], [Verdict::Current; 3]);
    }

    #[test]
    fn a_run_that_has_gone_back_is_ignored_however_much_it_sends_and_is_told() {
        let (member, other) = (Tallies::new(5), Tallies::new(5));
        talk(&member, &other);
        let peer = Peer { received: member.to_send(PEER).own.received, ..Peer::default() };
        let snapshot = Tallies { start: member.start, peers: Mutex::new([(PEER, peer)].into()) };
        talk(&member, &other);

        (0..10).for_each(|_| assert_eq!(send(&snapshot, &other), Verdict::Ignore));
        assert_eq!(send(&other, &snapshot), Verdict::HasGoneBack);
        talk(&Tallies::new(1), &other);
    }

    #[test]
    fn late_words_of_an_earlier_run_do_not_count_against_its_successor() {
        let (earlier, later, other) = (Tallies::new(5), Tallies::new(9), Tallies::new(5));
        talk(&later, &other);
        send(&earlier, &other);
        assert_eq!(send(&other, &later), Verdict::Ignore);
        talk(&later, &other);
        assert_eq!(other.run_before(PEER, later.own_run()), None);
        let next = after_crash(&later);
        send(&next, &other);
        assert_eq!(other.run_before(PEER, next.own_run()), Some(later.own_run()));
    }

    fn after_crash(of: &Tallies) -> Tallies {
        let next = Tallies::new(12);
        next.go_on_from([(PEER, of.to_send(PEER).received())].into());
        next
    }

    #[test]
    fn a_run_that_goes_on_from_a_snapshot_is_no_successor_however_much_it_is_told() {
        let (member, other) = (Tallies::new(5), Tallies::new(5));
        talk(&member, &other);
        let next = after_crash(&member);
        talk(&member, &other);
        (0..10).for_each(|_| assert_eq!(send(&other, &next), Verdict::Ignore));
        talk(&next, &other);
        talk(&next, &other);
        assert_eq!(other.run_before(PEER, next.own_run()), None);
    }
}

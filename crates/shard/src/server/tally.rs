//! Notices a member whose machine has been put back on a snapshot of its memory.
//!
//! Such a member does not know that it has started, so it does not rejoin. But each member counts
//! the messages that it gets from each other one, and tells that one the count ahead of all that it
//! sends. It is told in turn the highest count that the other has heard of. No connection outlasts a
//! snapshot, and a count rises only by messages that come after a [`Tally`]. So a member that has gone
//! back is ignored by one that heard from it since, and learns why before it acts on a word of theirs.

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
}

impl Tallies {
    pub(super) fn new(log_writes: u64) -> Self {
        let start = Count { run: rand::random(), began: log_writes, received: 0 };
        Self { start, peers: Mutex::default() }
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
    }
}

//! The batch protocol of a catalog member's client port, as `catalog-node/README.md` gives it.

use bytes::{Buf, BufMut, Bytes};

/// Its ALPN name.
pub(super) const PROTOCOL: &[u8] = b"keelhaul-catalog/1";

/// Stands in place of a length.
const ABSENT: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Asks for nothing but the [`Standing`] that comes with every response.
    Standing = 0,
    /// May be answered with [`Outcome::NeedsWitness`].
    Read = 1,
    /// The member itself asks a majority, which is slower.
    ConfirmedRead = 2,
    Commit = 3,
}

/// The body of a request.
#[derive(Default)]
pub(super) struct Body(Vec<u8>);

impl Body {
    pub(super) fn number(&mut self, number: usize) -> &mut Self {
        self.0.put_u32(u32::try_from(number).unwrap_or(u32::MAX));
        self
    }

    pub(super) fn value(&mut self, value: Option<&[u8]>) -> &mut Self {
        match value {
            Some(value) => self.number(value.len()).0.put_slice(value),
            None => self.0.put_u32(ABSENT),
        }
        self
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn frame(&self, kind: Kind) -> Vec<u8> {
        let length = (self.0.len() as u32 + 1).to_be_bytes();
        [&length[..], &[kind as u8], &self.0].concat()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Done,
    /// The body is the leader's state, which is the latest only if it still leads.
    NeedsWitness,
    /// The request had no effect. The body says why.
    Refused,
    /// The request may have taken effect. The body says what went wrong.
    Unknown,
}

/// What a member believes itself to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Leaderless,
    Follower,
    Leader,
}

/// What a member said of itself, at some instant after it got the request.
#[derive(Clone, Copy, Debug)]
pub(super) struct Standing {
    pub(super) role: Role,
    /// At least the latest in which it has stood, voted or led.
    pub(super) term: u64,
    /// Its process.
    run: u64,
    /// The processes that it accepts as the other two members.
    peers: [u64; 2],
}

impl Standing {
    /// Whether this shows that no later term than `leader`'s had a leader when both were asked.
    ///
    /// Such a leader would have needed the vote of one of the two. A machine that was replaced
    /// knows nothing of its successor's votes, so each must still accept the other.
    pub(super) fn vouches_for(&self, leader: &Self) -> bool {
        self.term <= leader.term
            && self.peers.contains(&leader.run)
            && leader.peers.contains(&self.run)
    }
}

pub(super) struct Response {
    pub(super) outcome: Outcome,
    pub(super) standing: Standing,
    pub(super) body: Bytes,
}

impl Response {
    /// `frame` is what follows the length.
    pub(super) fn decode(mut frame: Bytes) -> Option<Self> {
        use {Outcome::*, Role::*};
        let outcome =
            *[Done, NeedsWitness, Refused, Unknown].get(frame.try_get_u8().ok()? as usize)?;
        let role = *[Leaderless, Follower, Leader].get(frame.try_get_u8().ok()? as usize)?;
        let mut next = || frame.try_get_u64().ok();
        let standing = Standing { role, term: next()?, run: next()?, peers: [next()?, next()?] };
        Some(Self { outcome, standing, body: frame })
    }
}

/// The outer `None` means that the body is cut short.
pub(super) fn take_value(body: &mut Bytes) -> Option<Option<Bytes>> {
    match body.try_get_u32().ok()? {
        ABSENT => Some(None),
        length => (body.len() >= length as usize).then(|| Some(body.split_to(length as usize))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p4_h_only_a_current_peer_that_knows_no_later_term_vouches_for_a_leader() {
        let member = |term, run, peers| Standing { role: Role::Follower, term, run, peers };
        let leader = member(5, 1, [2, 3]);
        assert!(member(5, 2, [1, 3]).vouches_for(&leader));
        assert!(member(4, 3, [1, 2]).vouches_for(&leader));
        assert!(!member(6, 2, [1, 3]).vouches_for(&leader), "it may have voted for another");
        assert!(!leader.vouches_for(&leader), "one member is no majority");
        assert!(!member(5, 9, [1, 3]).vouches_for(&leader), "the witness was replaced");
        assert!(!member(5, 2, [9, 3]).vouches_for(&leader), "the leader was replaced");
    }
}

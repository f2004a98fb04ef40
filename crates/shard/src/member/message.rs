//! What members say to each other, and what they put in the log.

use std::collections::HashSet;

use bytes::Bytes;
use keelhaul_catalog::evaluate::Effect;
use keelhaul_model::Term;
use keelhaul_model::note::History;
use prost::Message as _;

use super::{Archived, DiskError, LogPosition, raft_codec};

/// A message from one member of a shard to another.
#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    /// One of Raft's own.
    Raft(Box<raft::eraftpb::Message>),
    /// From a member that has started.
    RejoinRequest(RejoinRequest),
    /// To a member that has started.
    RejoinReply(RejoinReply),
    /// Measures a round trip.
    Ping(Ping),
    /// Answers a [`Ping`].
    Pong(Pong),
    /// To a member that is [`Adrift`].
    Clearance(Clearance),
    /// To the leader of this term, from a follower that would do better.
    Claim(Term),
}

/// Asks a member to move to a term, and then to say what its log holds.
#[derive(Clone, Copy, PartialEq, prost::Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct RejoinRequest {
    /// Random, and new at each start, so that no reply from before the start is believed.
    #[prost(fixed64, tag = "1")]
    pub run: u64,
    /// Rises with each request of that run.
    #[prost(uint64, tag = "2")]
    pub round: u64,
    /// The receiver's term must be at least this before it replies.
    #[prost(message, required, tag = "3")]
    pub term: Term,
    /// If an operator has overridden the sender's wait: the end of the best log that it has heard of.
    #[prost(message, optional, tag = "4")]
    pub overridden_with: Option<LogPosition>,
}

/// Sent once all that it reports is on the disk.
#[derive(Clone, Copy, PartialEq, prost::Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct RejoinReply {
    /// The request's.
    #[prost(fixed64, tag = "1")]
    pub run: u64,
    /// The request's.
    #[prost(uint64, tag = "2")]
    pub round: u64,
    /// The sender's current term.
    #[prost(message, required, tag = "3")]
    pub term: Term,
    /// The end of its log.
    #[prost(message, required, tag = "4")]
    pub log: LogPosition,
    /// False if it knows that it has lost its disk.
    #[prost(bool, tag = "5")]
    pub is_intact: bool,
}

/// See [`Message::Ping`].
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Ping {
    /// By the sender's own monotonic clock.
    #[prost(uint64, tag = "1")]
    pub sent_us: u64,
}

/// See [`Message::Pong`].
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Pong {
    /// The ping's.
    #[prost(uint64, tag = "1")]
    pub sent_us: u64,
    /// How long a write to the sender's log takes.
    #[prost(uint64, tag = "2")]
    pub sync_us: u64,
    /// How long a commit would take if the sender led. It is absent if the sender may not lead.
    #[prost(uint64, optional, tag = "3")]
    pub commit_us: Option<u64>,
    /// The sender is nearly out of room.
    #[prost(bool, tag = "4")]
    pub is_full: bool,
    /// The sender's own monotonic clock.
    #[prost(uint64, tag = "5")]
    pub own_us: u64,
    /// The index of the last entry that the sender has applied.
    #[prost(uint64, tag = "6")]
    pub applied: u64,
    /// The most by which the sender has lately been held up, or its leader's messages have.
    #[prost(uint64, tag = "7")]
    pub late_us: u64,
    /// The former alone, and only in the last few seconds.
    #[prost(uint64, tag = "10")]
    pub held_us: u64,
    /// The sender serves the shard, and is sure that its memory has not been restored.
    #[prost(bool, tag = "8")]
    pub vouches: bool,
    /// If the sender has kept its disk, and has long been without a leader.
    #[prost(message, optional, tag = "9")]
    pub adrift: Option<Adrift>,
    /// An operator has told the sender that no disk was put back, and no member has linked to it since.
    #[prost(bool, tag = "11")]
    pub has_word: bool,
    /// How late the sender's machine has lately woken it, on average.
    #[prost(uint64, optional, tag = "12")]
    pub drag_us: Option<u64>,
    /// See [`Settings::machine`](super::Settings::machine).
    #[prost(fixed64, tag = "13")]
    pub machine: u64,
}

/// See [`Pong::adrift`].
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Adrift {
    /// The end of its log.
    #[prost(message, required, tag = "1")]
    pub log: LogPosition,
    /// As in its [`RejoinRequest`]s, until it has caught up.
    #[prost(fixed64, optional, tag = "2")]
    pub run: Option<u64>,
}

/// The notes show that a bare majority lacks no write, so it may go on without the other members.
#[derive(Clone, Copy, PartialEq, prost::Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Clearance {
    /// The receiver's, which had begun before the witnesses were asked.
    #[prost(fixed64, optional, tag = "1")]
    pub run: Option<u64>,
    /// No member has voted in this term, or in a later one.
    #[prost(message, required, tag = "2")]
    pub term: Term,
    /// The end of the log that was checked.
    #[prost(message, required, tag = "3")]
    pub log: LogPosition,
}

impl Message {
    /// Appends a byte that names its kind, and then its fields as protobuf.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let (kind, fields) = match self {
            Self::Raft(it) => (0, raft_codec::encode(it)),
            Self::RejoinRequest(it) => (1, it.encode_to_vec()),
            Self::RejoinReply(it) => (2, it.encode_to_vec()),
            Self::Ping(it) => (3, it.encode_to_vec()),
            Self::Pong(it) => (4, it.encode_to_vec()),
            Self::Clearance(it) => (5, it.encode_to_vec()),
            Self::Claim(it) => (6, it.0.encode_to_vec()),
        };
        out.push(kind);
        out.extend_from_slice(&fields);
    }

    /// `None` if it is malformed, or of a kind that this program does not know.
    pub fn decode(bytes: &Bytes) -> Option<Self> {
        let (kind, fields) = (*bytes.first()?, bytes.slice(1..));
        match kind {
            0 => raft_codec::decode(fields).map(|message| Self::Raft(Box::new(message))),
            1 => RejoinRequest::decode(fields).ok().map(Self::RejoinRequest),
            2 => RejoinReply::decode(fields).ok().map(Self::RejoinReply),
            3 => Ping::decode(fields).ok().map(Self::Ping),
            4 => Pong::decode(fields).ok().map(Self::Pong),
            5 => Clearance::decode(fields).ok().map(Self::Clearance),
            6 => u64::decode(fields).ok().map(|term| Self::Claim(Term(term))),
            _ => None,
        }
    }
}

/// The data of one log entry. The empty entry with which a leader begins its term is the default.
#[derive(Clone, PartialEq, prost::Message)]
pub(super) struct Payload {
    #[prost(message, repeated, tag = "1")]
    effects: Vec<StoredEffect>,
    /// The new reading of the logical clock, if this entry is a tick.
    #[prost(uint64, optional, tag = "2")]
    pub(super) clock_ms: Option<u64>,
    /// No member needs the entries up to this index, or it is too far behind to be sent them.
    #[prost(uint64, optional, tag = "3")]
    pub(super) trim: Option<u64>,
    /// Its leader's [checksum](super::Applied::checksum) of the entries before it, if that leader had
    /// opened the shard, or does so with this entry. Raft cannot tell apart the logs of two copies of a
    /// shard that have each gone on by themselves.
    #[prost(fixed32, optional, tag = "5")]
    pub(super) checksum_before: Option<u32>,
    /// What its leader knew to be [settled](super::Applied::settled).
    #[prost(uint64, tag = "8")]
    pub(super) settled: u64,
    /// What its leader knew to be [unsecured](super::Applied::unsecured), if it has a checksum.
    #[prost(uint64, tag = "12")]
    pub(super) unsecured: u64,
    /// What its leader knew to be [archived](super::Applied::archived).
    #[prost(message, optional, tag = "20")]
    pub(super) archived: Option<Archived>,
}

#[derive(Clone, PartialEq, prost::Message)]
struct StoredEffect {
    #[prost(uint32, tag = "1")]
    kind: u32,
    #[prost(bytes = "bytes", tag = "2")]
    first: Bytes,
    #[prost(bytes = "bytes", tag = "3")]
    second: Bytes,
}

pub(super) fn parse_history(value: Bytes) -> Result<History, DiskError> {
    History::decode(value).map_err(|error| DiskError::Damaged(format!("the history: {error}")))
}

/// What a log entry with this `data` does, if that can be read.
pub fn effects_of(data: &[u8]) -> Option<Vec<Effect>> {
    Payload::parse(Bytes::copy_from_slice(data)).ok()?.into_effects().map(Result::ok).collect()
}

impl Payload {
    /// Adds an effect, and returns about how many bytes that took.
    pub(super) fn push(&mut self, effect: Effect) -> usize {
        let (kind, first, second) = match effect {
            Effect::Put(key, value) => (0, key, value),
            Effect::Delete(key) => (1, key, Bytes::new()),
            Effect::DeleteSpan(start, end) => (2, start, end),
            Effect::Ingest(file) => (3, file, Bytes::new()),
        };
        let bytes = first.len() + second.len();
        self.effects.push(StoredEffect { kind, first, second });
        bytes
    }

    /// Leaves only the last write of each key. Most commands change their range's tally, and each write of that
    /// would cost every member a row in its store, and every witness room in its archive.
    pub(super) fn drop_overwritten(&mut self) {
        let mut written = HashSet::with_capacity(self.effects.len());
        let are_last =
            self.effects.iter().rev().map(|it| it.kind > 1 || written.insert(&it.first[..]));
        let mut are_last = Vec::from_iter(are_last);
        self.effects.retain(|_| are_last.pop().unwrap_or(true));
    }

    pub(super) fn has_effects(&self) -> bool {
        !self.effects.is_empty()
    }

    pub(super) fn parse(data: Bytes) -> Result<Self, DiskError> {
        Self::decode(data).map_err(|error| DiskError::Damaged(format!("a log entry: {error}")))
    }

    pub(super) fn into_effects(self) -> impl Iterator<Item = Result<Effect, DiskError>> {
        self.effects.into_iter().map(|StoredEffect { kind, first, second }| match kind {
            0 => Ok(Effect::Put(first, second)),
            1 => Ok(Effect::Delete(first)),
            2 => Ok(Effect::DeleteSpan(first, second)),
            3 => Ok(Effect::Ingest(first)),
            _ => Err(DiskError::Failed("the log was written by a newer program".into())),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_keeps_the_last_write_of_each_key_and_every_span_in_order() {
        let put = |key: &'static str, value: &'static str| Effect::Put(key.into(), value.into());
        let (delete, span) =
            (Effect::Delete("b".into()), Effect::DeleteSpan("a".into(), "z".into()));
        let kept = [put("c", "1"), span.clone(), span, put("a", "2"), delete];
        let mut payload = Payload::default();
        for effect in [put("a", "1"), put("b", "1")].into_iter().chain(kept.clone()) {
            payload.push(effect);
        }
        payload.drop_overwritten();
        assert_eq!(Vec::from_iter(payload.into_effects().map(Result::unwrap)), kept);
    }
}

//! Raft's messages on the wire.
//!
//! raft-rs would parse them with `protobuf` 2, which gets no more fixes, and has an advisory
//! (RUSTSEC-2024-0437). These are its messages with the same tags, for prost. They lack the fields
//! for changes of membership, which a shard never makes.

use bytes::Bytes;
use prost::Message as _;
use raft::eraftpb::{self, MessageType};

#[derive(prost::Message)]
struct Message {
    #[prost(uint32, tag = "1")]
    kind: u32,
    #[prost(uint64, tag = "2")]
    to: u64,
    #[prost(uint64, tag = "3")]
    from: u64,
    #[prost(uint64, tag = "4")]
    term: u64,
    #[prost(uint64, tag = "5")]
    log_term: u64,
    #[prost(uint64, tag = "6")]
    index: u64,
    #[prost(message, repeated, tag = "7")]
    entries: Vec<Entry>,
    #[prost(uint64, tag = "8")]
    commit: u64,
    #[prost(message, optional, tag = "9")]
    snapshot: Option<Snapshot>,
    #[prost(bool, tag = "10")]
    reject: bool,
    #[prost(uint64, tag = "11")]
    reject_hint: u64,
    #[prost(bytes = "bytes", tag = "12")]
    context: Bytes,
    #[prost(uint64, tag = "13")]
    request_snapshot: u64,
    #[prost(uint64, tag = "15")]
    commit_term: u64,
    #[prost(int64, tag = "16")]
    priority: i64,
}

#[derive(prost::Message)]
struct Entry {
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes = "bytes", tag = "4")]
    data: Bytes,
    #[prost(bytes = "bytes", tag = "6")]
    context: Bytes,
}

#[derive(prost::Message)]
struct Snapshot {
    #[prost(bytes = "bytes", tag = "1")]
    data: Bytes,
    #[prost(message, required, tag = "2")]
    metadata: SnapshotMetadata,
}

#[derive(prost::Message)]
struct SnapshotMetadata {
    #[prost(message, required, tag = "1")]
    members: Members,
    #[prost(uint64, tag = "2")]
    index: u64,
    #[prost(uint64, tag = "3")]
    term: u64,
}

#[derive(prost::Message)]
struct Members {
    #[prost(uint64, repeated, tag = "1")]
    voters: Vec<u64>,
}

/// The kinds that one member may send to another.
const KINDS: [MessageType; 14] = [
    MessageType::MsgPropose,
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgTransferLeader,
    MessageType::MsgTimeoutNow,
    MessageType::MsgReadIndex,
    MessageType::MsgReadIndexResp,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
];

pub(super) fn encode(it: &eraftpb::Message) -> Vec<u8> {
    let entry = |it: &eraftpb::Entry| Entry {
        term: it.term,
        index: it.index,
        data: it.data.clone(),
        context: it.context.clone(),
    };
    let snapshot = |it: &eraftpb::Snapshot| {
        let metadata = it.get_metadata();
        let members = Members { voters: metadata.get_conf_state().voters.clone() };
        let metadata = SnapshotMetadata { members, index: metadata.index, term: metadata.term };
        Snapshot { data: it.data.clone(), metadata }
    };
    let message = Message {
        kind: it.msg_type as u32,
        to: it.to,
        from: it.from,
        term: it.term,
        log_term: it.log_term,
        index: it.index,
        entries: it.entries.iter().map(entry).collect(),
        commit: it.commit,
        snapshot: it.snapshot.as_ref().map(snapshot),
        reject: it.reject,
        reject_hint: it.reject_hint,
        context: it.context.clone(),
        request_snapshot: it.request_snapshot,
        commit_term: it.commit_term,
        priority: it.priority,
    };
    message.encode_to_vec()
}

pub(super) fn decode(bytes: Bytes) -> Option<eraftpb::Message> {
    let it = Message::decode(bytes).ok()?;
    let entry = |Entry { term, index, data, context }| eraftpb::Entry {
        term,
        index,
        data,
        context,
        ..Default::default()
    };
    let snapshot = |Snapshot { data, metadata: SnapshotMetadata { members, index, term } }| {
        let mut snapshot = eraftpb::Snapshot { data, ..Default::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (index, term);
        metadata.mut_conf_state().voters = members.voters;
        snapshot
    };
    Some(eraftpb::Message {
        msg_type: KINDS.into_iter().find(|&kind| kind as u32 == it.kind)?,
        to: it.to,
        from: it.from,
        term: it.term,
        log_term: it.log_term,
        index: it.index,
        entries: it.entries.into_iter().map(entry).collect(),
        commit: it.commit,
        snapshot: it.snapshot.map(snapshot).into(),
        reject: it.reject,
        reject_hint: it.reject_hint,
        context: it.context,
        request_snapshot: it.request_snapshot,
        commit_term: it.commit_term,
        priority: it.priority,
        ..Default::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_field_that_a_shard_uses_arrives() {
        let (data, context) = (Bytes::from("data"), Bytes::from("context"));
        let entry = eraftpb::Entry { term: 1, index: 2, data, context, ..Default::default() };
        let mut sent = eraftpb::Message { entries: vec![entry].into(), ..Default::default() };
        (sent.to, sent.from, sent.term, sent.log_term, sent.index, sent.commit) =
            (3, 4, 5, 6, 7, 8);
        (sent.reject, sent.reject_hint, sent.context) = (true, 9, "read".into());
        (sent.request_snapshot, sent.commit_term, sent.priority) = (10, 11, -12);
        sent.mut_snapshot().data = "offer".into();
        let metadata = sent.mut_snapshot().mut_metadata();
        (metadata.index, metadata.term) = (13, 14);
        metadata.mut_conf_state().voters = vec![1, 2, 3];
        for kind in KINDS {
            sent.msg_type = kind;
            assert_eq!(decode(encode(&sent).into()).as_ref(), Some(&sent));
        }
        sent.msg_type = MessageType::MsgHup;
        assert_eq!(decode(encode(&sent).into()), None, "only a member itself calls an election");
    }
}

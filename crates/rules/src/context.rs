//! What the rules are given, and what they give back.

use bytes::Bytes;

use crate::format::clock::Clock;

/// A shard's keys, including the effects of every command that was evaluated before this one.
pub trait Keys {
    /// The value of `key`. If the disk fails, this returns `None` and the shard discards the
    /// evaluation.
    fn get(&mut self, key: &[u8]) -> Option<Bytes>;
}

/// What the rules may know beside the keys.
#[derive(Clone, Copy, Debug, Default)]
pub struct Context {
    /// For measuring how long a record has existed.
    pub clock: Clock,
    /// The leader's wall clock, which may be wrong by any amount.
    pub wall_ms: u64,
    /// The shard is nearly out of room, and should take only what frees room or keeps the cluster
    /// running.
    pub is_full: bool,
    /// The size at which the store counts as full, if its operator has set one.
    pub quota_bytes: Option<u64>,
}

/// One change to a shard's keys.
///
/// Later commands see a `Put` or a `Delete` at once. They see the other two only after the command
/// that made them has been answered, so those suit only keys that nothing else is using.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Sets a key's value.
    Put(Bytes, Bytes),
    /// Removes a key.
    Delete(Bytes),
    /// Removes the keys from the first up to, but not including, the second.
    DeleteSpan(Bytes, Bytes),
    /// Adds the keys of a file that a shard has exported.
    Ingest(Bytes),
}

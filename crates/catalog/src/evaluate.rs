//! How a shard runs the catalog's rules.
//!
//! A *command* is a request to change a shard. The shard's leader *evaluates* it: it runs the rules
//! against its keys, and gets an answer and a list of *effects*. Only the effects are replicated, so
//! the other members never run the rules, and the answer is sent once the effects are committed.

use bytes::Bytes;

pub use crate::format::clock::Clock;
use crate::format::replies::Reply;
use crate::rules;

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
    /// Adds the keys of a file that a shard has [exported](crate::transport::Answer::file).
    Ingest(Bytes),
}

/// The result of evaluating one command.
#[derive(Clone, Debug, Default)]
pub struct Evaluated {
    /// For the caller.
    pub answer: Bytes,
    /// To be applied in this order, and atomically.
    pub effects: Vec<Effect>,
}

/// Runs the rules for one encoded command. A malformed command gets an answer that says so.
///
/// It has no side effect, and a shard may run it several times for one command.
pub fn evaluate(command: &Bytes, keys: &mut dyn Keys, context: &Context) -> Evaluated {
    let (reply, effects) = rules::run(command, keys, context)
        .unwrap_or_else(|error| (Reply::Failed(error.into()), Vec::new()));
    Evaluated { answer: reply.into_bytes(), effects }
}

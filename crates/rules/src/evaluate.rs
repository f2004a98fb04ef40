//! How a shard runs the catalog's rules.
//!
//! A *command* is a request to change a shard. The shard's leader *evaluates* it: it runs the rules
//! against its keys, and gets an answer and a list of *effects*. Only the effects are replicated, so
//! the other members never run the rules, and the answer is sent once the effects are committed.

use bytes::Bytes;

pub use crate::context::{Context, Effect, Keys};
pub use crate::format::clock::Clock;
use crate::format::replies::Reply;
use crate::rules;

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

//! A view of what the library does behind an operation, for metrics and recorded histories.

use std::sync::Arc;
use std::time::Instant;

use crate::{ErrorKind, Key};

/// Hears of attempts, streams and connections. It is called inline, so it must be quick.
#[allow(unused_variables)]
pub trait Observer: Send + Sync {
    /// An attempt is over. This includes attempts that end because the operation is dropped.
    fn attempt_ended(&self, attempt: &Attempt) {}

    /// An attempt has taken a slot on a connection.
    fn stream_opened(&self) {}

    /// That stream has ended. A download's ends when all its bytes have arrived, read or not.
    fn stream_closed(&self) {}

    /// A gateway has welcomed the connection at this index in the pool.
    fn connected(&self, connection: usize, gateway: &str) {}

    /// The connection at this index in the pool takes no more work.
    fn disconnected(&self, connection: usize) {}
}

/// One try at an operation: one stream, to one gateway.
#[derive(Clone, Debug)]
pub struct Attempt {
    /// Shared by an operation's attempts, and found in the servers' logs.
    pub request_id: u64,
    /// The connection's index in the pool.
    pub connection: usize,
    /// The gateway's name.
    pub gateway: Arc<str>,
    /// A write's idempotency key.
    pub key: Option<Key>,
    /// No part of the attempt was sent before this.
    pub started: Instant,
    /// When the last byte of an upload was handed to the connection.
    pub last_byte_sent: Option<Instant>,
    /// When a write's end mark was handed to the connection. With none, the attempt can have had
    /// no effect. A write with no body has its end mark in its request.
    pub end_sent: Option<Instant>,
    /// When the answer came, or the attempt was given up.
    pub ended: Instant,
    /// How much of an upload's body this attempt sent.
    pub bytes_sent: u64,
    /// What became of this attempt. An earlier one may have had an effect of its own.
    pub outcome: AttemptOutcome,
    /// The version that was written, removed or read.
    pub version: Option<u64>,
}

/// What became of an [`Attempt`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum AttemptOutcome {
    /// It was carried out in full.
    Success,
    /// It had no effect.
    Failed(ErrorKind),
    /// It may have taken effect, or may yet.
    Unknown(ErrorKind),
}

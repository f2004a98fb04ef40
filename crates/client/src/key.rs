//! Idempotency keys.

use std::fmt;

use bytes::Bytes;
use keelhaul_model::object::IdempotencyKey;

/// Makes a write take effect at most once, however often it is sent.
///
/// A key is scoped to one identity (token subject and label), bucket and name. A write that is
/// given none gets one from the library, so a key of your own is needed only to repeat a write
/// yourself: after an unknown outcome, or after a restart.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    id: Bytes,
    issued_ms: u64,
}

impl Key {
    /// A key of the application's choice, from 1 to 128 bytes long.
    ///
    /// The cluster remembers it for its retention time (a day, by default) after the write. Sent
    /// later than that, it counts as new. One from [`Client::new_key`] is refused instead, and
    /// much sooner: after the cluster's retry window, which is 15 minutes by default.
    ///
    /// [`Client::new_key`]: crate::Client::new_key
    pub fn new(id: impl Into<Bytes>) -> Self {
        Self { id: id.into(), issued_ms: 0 }
    }

    pub(crate) fn dated(id: [u8; 16], issued_ms: u64) -> Self {
        Self { id: Bytes::copy_from_slice(&id), issued_ms }
    }

    pub(crate) fn to_wire(&self) -> IdempotencyKey {
        IdempotencyKey { id: self.id.to_vec(), issued_ms: self.issued_ms }
    }
}

impl fmt::Display for Key {
    /// An application's key shows as its text, and the library's in hexadecimal with its time.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.issued_ms {
            0 => write!(f, "{}", self.id.escape_ascii()),
            issued_ms => write!(f, "{:x}@{issued_ms}", self.id),
        }
    }
}

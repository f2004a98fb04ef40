//! Status codes, which end streams and connections.

use std::fmt;

/// Why a stream or a connection ended.
///
/// The high byte says what became of the request, so a peer can act on a code that is newer
/// than it is (T-60).
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Code(pub u16);

/// What a [`Code`] says about the request that it answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It took effect.
    Done,
    /// It had no effect, and another attempt may succeed.
    Refused,
    /// It had no effect, and another attempt would end the same way.
    Failed,
    /// It may have taken effect, or may yet. Only a retry with the same key can tell.
    Unknown,
}

impl Code {
    /// Success; in GOAWAY, a planned shutdown.
    pub const OK: Self = Self(0x0000);
    /// The peer is full.
    pub const BUSY: Self = Self(0x0101);
    /// The peer is shutting down.
    pub const DRAINING: Self = Self(0x0102);
    /// The credentials were not accepted.
    pub const UNAUTHENTICATED: Self = Self(0x0201);
    /// The peer gave up on the stream.
    pub const CANCELLED: Self = Self(0x0301);
    /// The sender kept credit that it had been asked to give back.
    pub const CREDIT_KEPT: Self = Self(0x0302);
    /// The peer heard nothing for too long.
    pub const TIMED_OUT: Self = Self(0x0303);
    /// The client cancelled the stream in order to repeat its request.
    pub const MOVING: Self = Self(0x0304);

    /// What this code says about the request.
    pub fn outcome(self) -> Outcome {
        match self.0 >> 8 {
            0x00 if self == Self::OK => Outcome::Done,
            0x01 => Outcome::Refused,
            0x02 => Outcome::Failed,
            _ => Outcome::Unknown,
        }
    }
}

impl fmt::Debug for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:#06x}", self.0)
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

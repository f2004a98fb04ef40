//! The ways in which a peer can break the protocol.

use crate::Code;

/// A breach of the protocol. It ends the connection, and only that connection (T-61).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[repr(u16)]
pub enum Violation {
    /// T-7.
    #[error("a frame of an unknown type that may not be ignored")]
    UnknownFrame = 0x0401,
    /// T-6.
    #[error("a frame too long or too short for its type")]
    BadLength = 0x0402,
    /// T-6, T-13.
    #[error("a frame on a stream where it cannot be")]
    BadStream = 0x0403,
    /// T-3, T-9, T-15, T-16.
    #[error("a frame that this side may not send, or not now")]
    UnexpectedFrame = 0x0404,
    /// T-12.
    #[error("a stream opened out of order or without a slot")]
    NoSlot = 0x0405,
    /// T-21, T-30.
    #[error("more blocks than there was credit for")]
    Overrun = 0x0406,
    /// T-20, T-22, T-27.
    #[error("a credit counter that fell, or that does not add up")]
    BadCounter = 0x0407,
    /// T-32.
    #[error("the opening allowance was not given back")]
    AllowanceKept = 0x0408,
    /// T-51.
    #[error("an answer to a ping that was not sent")]
    BadPong = 0x0409,
    /// T-62.
    #[error("too many frames that make no progress")]
    Flood = 0x040a,
}

impl Violation {
    /// The code that GOAWAY carries for this violation.
    pub fn code(self) -> Code {
        Code(self as u16)
    }
}

//! The Keelhaul connection as a state machine, with no I/O and no clock.
//!
//! A [`Decoder`] turns bytes into [`Frame`]s. A [`Connection`] takes the peer's frames, checks
//! them against the protocol and turns them into [`Event`]s; when the socket has room, it says
//! which frame should leave next. It keeps the credit ledger. The controllers in [`policy`] decide
//! how much credit to grant and when to ask for it back; their caller finds the memory.
//!
//! Numbers such as T-21 are requirements in `docs/spec/protocol.md`.

mod code;
mod connection;
mod credit;
mod decode;
mod frame;
pub mod policy;
mod schedule;
mod stream;
mod violation;

pub use code::{Code, Outcome};
pub use connection::{ClientConnection, Connection, Event, ServerConnection, Side};
pub use credit::{Balance, Window};
pub use decode::{BlockBuffer, Decoder};
pub use frame::{Content, Frame, StreamId};
pub use schedule::{SMALL_BLOCKS, longest_turn};
pub use violation::Violation;

/// The name of this version of the protocol in the TLS handshake (T-1).
pub const ALPN: &[u8] = b"keelhaul/1";

/// The most bytes that a block holds. Credit is counted in blocks.
pub const BLOCK_SIZE: usize = 16 * 1024;

/// The most bytes in a hello, a welcome, a request, a head or an answer.
pub const MAX_MESSAGE: usize = 8 * 1024;

/// The most bytes in a trailer or a note.
pub const MAX_NOTE: usize = 256;

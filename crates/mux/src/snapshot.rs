//! What a [`Probe`](crate::Probe) sees.

use std::any::Any;
use std::sync::Arc;

/// What a service knows about a stream, and wants back in a snapshot.
pub type Label = Arc<dyn Any + Send + Sync>;

/// A connection at one instant.
#[derive(Debug)]
pub struct ConnectionSnapshot {
    /// The pages of its streams and of its opening allowance.
    pub pages: u32,
    /// Those of its open streams that have a label.
    pub streams: Vec<StreamSnapshot>,
}

/// A stream at one instant. Counts are of blocks.
#[derive(Debug)]
pub struct StreamSnapshot {
    /// From [`ServerStream::set_label`](crate::ServerStream::set_label).
    pub label: Label,
    /// The pages behind the peer's credit, and behind its blocks until they are dropped.
    pub receiving_pages: u32,
    /// Arrived, and not taken.
    pub unread: u32,
    /// The peer has asked for credit, and has none.
    pub peer_lacks_credit: bool,
    /// The peer's end mark has come.
    pub peer_has_ended: bool,
    /// What the peer has allowed us to send.
    pub credit: u64,
    /// Waiting for that credit, or for the socket.
    pub queued: u32,
}

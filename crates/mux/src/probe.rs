//! Snapshots of a served connection, for operators. Nothing is kept up for the purpose: a snapshot
//! reads the state that the connection runs on, so it costs nothing until one is taken.

use std::any::Any;
use std::sync::{Arc, Weak};

use crate::state::Shared;
use crate::{Code, Loss};

/// What a service knows about a stream, and wants back in a snapshot.
pub type Label = Arc<dyn Any + Send + Sync>;

/// A handle on a served connection, which does not keep it alive.
#[derive(Clone, Debug)]
pub struct Probe(pub(crate) Weak<Shared>);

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

impl Probe {
    /// `None` once the connection has ended. It holds the connection's lock for one pass over
    /// its streams.
    pub fn snapshot(&self) -> Option<ConnectionSnapshot> {
        let shared = self.0.upgrade()?;
        let streams = shared.with(|state| state.snapshot())?;
        Some(ConnectionSnapshot { pages: shared.account.held(), streams })
    }

    /// Ends the connection and all its streams at once, with a GOAWAY that has `code`.
    pub fn dismiss(&self, code: Code) {
        self.0.upgrade().inspect(|shared| shared.lose(Loss::Dismissed(code)));
    }

    /// Has the client open no more streams here. Those that are open go on to their end (T-55).
    pub fn go_away(&self) {
        self.0.upgrade().inspect(|shared| shared.with(|state| state.leave()));
    }

    /// Tells the client whether this server is cut off from what it needs for its work (T-53).
    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.0.upgrade().inspect(|shared| shared.with(|state| state.set_cut_off(is_cut_off)));
    }

    /// Whether the connection and all its streams are gone.
    pub fn is_dead(&self) -> bool {
        self.0.strong_count() == 0
    }
}

//! Snapshots of a served connection, for operators. Nothing is kept up for the purpose: a snapshot
//! reads the state that the connection runs on, so it costs nothing until one is taken.

use std::sync::Weak;

use crate::state::Shared;
use crate::{Code, ConnectionSnapshot, Loss};

/// A handle on a served connection, which does not keep it alive.
#[derive(Clone, Debug)]
pub struct Probe(pub(crate) Weak<Shared>);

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

    /// While a connection is held, its streams hand over no block that arrives, and have no
    /// [room](crate::Stream::room) for one to send. They stay open.
    pub fn set_held(&self, is_held: bool) {
        self.0.upgrade().inspect(|shared| shared.with(|state| state.set_held(is_held)));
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

//! Which end of the connection this is, and what only a client keeps.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use keelhaul_wire::{ClientConnection, Connection};
use tokio::sync::{Notify, Semaphore};

use super::server::ServerEnd;
use crate::budget::Block;

/// The protocol's state machine, with what goes with its side. It dereferences to the part of the
/// state machine that both sides have.
#[derive(Debug)]
pub(super) enum End {
    Client(ClientEnd),
    Server(ServerEnd),
}

#[derive(Debug)]
pub(super) struct ClientEnd {
    pub(super) wire: ClientConnection<Block>,
    pub(super) signals: Arc<Signals>,
    /// How many callers are waiting for a slot.
    pub(super) callers: u32,
    /// The application will open no more streams.
    pub(super) is_leaving: bool,
}

/// What a client's callers wait for without the connection's lock.
#[derive(Debug)]
pub(crate) struct Signals {
    /// Unused slots. Callers wait here in order. It is closed when no more streams can be opened.
    pub(crate) slots: Semaphore,
    /// Those that are only for small operations.
    pub(crate) reserved_slots: Semaphore,
    /// Notified at GOAWAY, and when the connection is lost.
    pub(crate) on_end: Notify,
}

impl ClientEnd {
    pub(super) fn new(signals: Arc<Signals>) -> Self {
        Self { wire: ClientConnection::default(), signals, callers: 0, is_leaving: false }
    }
}

impl Signals {
    pub(crate) fn new() -> Self {
        Self { slots: Semaphore::new(0), reserved_slots: Semaphore::new(0), on_end: Notify::new() }
    }

    /// No more streams can be opened.
    pub(super) fn close(&self) {
        self.slots.close();
        self.on_end.notify_waiters();
    }
}

impl Deref for End {
    type Target = Connection<Block>;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Client(client) => &client.wire,
            Self::Server(server) => &server.wire,
        }
    }
}

impl DerefMut for End {
    fn deref_mut(&mut self) -> &mut Self::Target {
        match self {
            Self::Client(client) => &mut client.wire,
            Self::Server(server) => &mut server.wire,
        }
    }
}

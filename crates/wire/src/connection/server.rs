//! What only a server may ask of its connection.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

use super::{Connection, Side};
use crate::{Code, MAX_MESSAGE, StreamId};

/// The end of a connection that listened, and that answers streams.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ServerConnection<B>(Connection<B>);

impl<B> Default for ServerConnection<B> {
    /// A connection on which HELLO and WELCOME have passed. It has no slots and no credit.
    fn default() -> Self {
        Self(Connection::new(Side::Server))
    }
}

impl<B> ServerConnection<B> {
    /// Sends the server's head. It must come before the first block.
    pub fn send_head(&mut self, id: StreamId, head: Bytes) {
        assert!(head.len() <= MAX_MESSAGE);
        self.change(id, |stream| stream.head = Some(head));
    }

    /// Lets the client open `slots` more streams. Stream numbers are never reused, so once they
    /// run out the server goes away.
    pub fn grant_slots(&mut self, slots: u32) {
        self.slots.target = self.slots.target.saturating_add(slots);
        self.go_away_if_out_of_numbers();
    }

    /// Lets the client open `slots` more streams in reserved slots. It must have asked for those.
    pub fn grant_reserved_slots(&mut self, slots: u32) {
        self.reserved.target = self.reserved.target.saturating_add(slots);
        self.go_away_if_out_of_numbers();
    }

    /// Asks the client for its spare slots. An older one keeps them.
    pub fn reclaim_slots(&mut self) {
        self.slots.is_reclaim_due = true;
    }

    fn go_away_if_out_of_numbers(&mut self) {
        let granted = self.slots.target.saturating_add(self.reserved.target);
        if granted == u32::MAX && !self.is_going_away() {
            self.go_away(Code::OK, Bytes::new());
        }
    }

    /// Tells the client whether this server is cut off, if that is news (T-53).
    pub fn set_cut_off(&mut self, is_cut_off: bool) {
        self.cut_off.now = is_cut_off;
    }
}

impl<B> Deref for ServerConnection<B> {
    type Target = Connection<B>;

    fn deref(&self) -> &Connection<B> {
        &self.0
    }
}

impl<B> DerefMut for ServerConnection<B> {
    fn deref_mut(&mut self) -> &mut Connection<B> {
        &mut self.0
    }
}

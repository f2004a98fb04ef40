//! What only a client may ask of its connection.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

use super::{Connection, Side};
use crate::stream::{Last, Stream};
use crate::{MAX_MESSAGE, MAX_NOTE, StreamId};

/// The end of a connection that dialled, and that opens streams.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ClientConnection<B>(Connection<B>);

impl<B> Default for ClientConnection<B> {
    /// A connection on which HELLO and WELCOME have passed. It has no slots and no credit.
    fn default() -> Self {
        Self(Connection::new(Side::Client))
    }
}

impl<B> ClientConnection<B> {
    /// Opens a stream, if there is a slot and nobody is going away.
    ///
    /// What is granted or queued before the next [`poll_frame`](Connection::poll_frame) leaves with it.
    pub fn open(&mut self, request: Bytes) -> Option<StreamId> {
        self.open_in(request, false)
    }

    /// Like [`open`](Self::open), in a reserved slot.
    pub fn open_reserved(&mut self, request: Bytes) -> Option<StreamId> {
        self.open_in(request, true)
    }

    fn open_in(&mut self, request: Bytes, is_reserved: bool) -> Option<StreamId> {
        assert!(request.len() <= MAX_MESSAGE);
        let spare = if is_reserved { self.spare_reserved_slots() } else { self.spare_slots() };
        if spare == 0 || self.is_going_away() {
            return None;
        }
        self.slots.opened = self.slots.opened.checked_add(1)?;
        self.reserved.used += u32::from(is_reserved);
        let id = StreamId(self.slots.opened);
        self.streams.insert(id, Box::new(Stream::new()));
        let is_bulk = self.hold.is_some();
        self.change(id, |stream| {
            stream.is_bulk = is_bulk;
            stream
                .inflow
                .iter_mut()
                .for_each(|flow| (flow.is_bulk, flow.is_answer) = (is_bulk, true));
            (stream.request, stream.is_reserved) = (Some(request), is_reserved)
        });
        Some(id)
    }

    /// Sends the client's end mark after the queued blocks.
    pub fn end(&mut self, id: StreamId, trailer: Bytes) {
        assert!(trailer.len() <= MAX_NOTE);
        self.change(id, |stream| {
            if stream.accepts_blocks() {
                stream.expected = 0;
                stream.last = Some(Last::End(trailer));
            }
        });
    }

    /// Tells the server that this many callers are waiting to open streams.
    pub fn want_slots(&mut self, callers: u32) {
        self.slots.target = self.used_slots().saturating_add(callers);
    }

    /// Gives up so many spare slots. Call it only when the server has asked for them (T-11).
    pub fn return_slots(&mut self, count: u32) {
        assert!(count <= self.spare_slots());
        self.slots.returned += count;
        *self.slots.return_due.get_or_insert(0) += count;
    }

    /// Whether the peer has certainly not processed a stream, and never will (T-56).
    pub fn is_unprocessed(&self, id: StreamId) -> bool {
        id.0 > self.slots.on_wire || self.last_stream.is_some_and(|last| id > last)
    }
}

impl<B> Deref for ClientConnection<B> {
    type Target = Connection<B>;

    fn deref(&self) -> &Connection<B> {
        &self.0
    }
}

impl<B> DerefMut for ClientConnection<B> {
    fn deref_mut(&mut self) -> &mut Connection<B> {
        &mut self.0
    }
}

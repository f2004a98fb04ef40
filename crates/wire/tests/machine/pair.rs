//! A client and a server joined in memory, for tests that say every step.

use std::iter;

use bytes::Bytes;
use keelhaul_wire::{ClientConnection, Connection, Content, Event, ServerConnection, StreamId};

use crate::harness::endpoint::Frame;

pub(crate) type Wire = Connection<Vec<u8>>;
pub(crate) type Client = ClientConnection<Vec<u8>>;
pub(crate) type Server = ServerConnection<Vec<u8>>;

pub(crate) const ONE: StreamId = StreamId(1);

/// A client with `streams` open streams and one spare slot, and its server.
pub(crate) fn pair(streams: u32) -> (Client, Server) {
    let (mut client, mut server) = (Client::default(), Server::default());
    server.grant_slots(streams + 1);
    pass(&mut server, &mut client);
    for _ in 0..streams {
        client.open(Bytes::new()).unwrap();
    }
    pass(&mut client, &mut server);
    (client, server)
}

/// All that is due.
pub(crate) fn drain(wire: &mut Wire) -> Vec<Frame> {
    iter::from_fn(|| wire.poll_frame()).collect()
}

/// Delivers all that is due, and returns what it meant.
pub(crate) fn pass(from: &mut Wire, to: &mut Wire) -> Vec<Event<Vec<u8>>> {
    drain(from).into_iter().filter_map(|frame| to.handle(frame).unwrap()).collect()
}

pub(crate) fn frame(stream: u32, content: Content<Vec<u8>>) -> Frame {
    Frame { stream: StreamId(stream), content }
}

pub(crate) fn queue(wire: &mut Wire, id: StreamId, blocks: u32) {
    (0..blocks).for_each(|_| assert!(wire.send(id, 0, vec![0])));
}

/// The name that the specification gives to a frame's type.
pub(crate) fn name(content: &Content<Vec<u8>>) -> &'static str {
    match content {
        Content::Hello(_) => "HELLO",
        Content::Welcome(_) => "WELCOME",
        Content::Open { is_reserved: false, .. } => "OPEN",
        Content::Open { is_reserved: true, .. } => "OPEN_RESERVED",
        Content::ReservedSlots(_) => "RESERVED_SLOTS",
        Content::Head(_) => "HEAD",
        Content::Data { .. } => "DATA",
        Content::End(_) => "END",
        Content::Note(_) => "NOTE",
        Content::Close { .. } => "CLOSE",
        Content::WindowUpdate { .. } => "WINDOW_UPDATE",
        Content::Want { .. } => "WANT",
        Content::Reclaim => "RECLAIM",
        Content::Forfeit { .. } => "FORFEIT",
        Content::Slots(_) => "SLOTS",
        Content::WantSlots(_) => "WANT_SLOTS",
        Content::Ping(_) => "PING",
        Content::Pong(_) => "PONG",
        Content::GoAway { .. } => "GOAWAY",
        Content::ReclaimSlots => "RECLAIM_SLOTS",
        Content::ReturnSlots(_) => "RETURN_SLOTS",
        Content::CutOff(true) => "CUT_OFF",
        Content::CutOff(false) => "IN_TOUCH",
        Content::Times { .. } => "TIMES",
        Content::Ignored => "optional",
    }
}

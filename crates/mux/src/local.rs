//! Connections whose two ends are in one process.
//!
//! They carry the same frames as any other, under the same credit, but through a queue. A block is not
//! copied: its receiver covers the same memory with a page of its own budget.

use std::net::{Ipv4Addr, SocketAddr};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use keelhaul_wire::{Content, Decoder, Frame};
use tokio::sync::{mpsc, oneshot};

use crate::Loss;
use crate::budget::{Block, Buffer};

/// More dials than this wait for their turn.
const BACKLOG: usize = 64;

/// What a server is told is the address of such a peer.
pub(crate) const PEER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// Where a server of this process is [dialled](crate::Dialer::dial_local).
#[derive(Clone, Debug)]
pub struct LocalAddress(mpsc::Sender<Knock>);

/// Where it [accepts](crate::Server::serve_with) those connections. The default gets none.
#[derive(Debug)]
pub struct LocalListener(pub(crate) mpsc::Receiver<Knock>);

/// A connection that waits for its WELCOME or its GOAWAY.
pub(crate) struct Knock {
    pub(crate) hello: Bytes,
    pub(crate) pipe: Pipe,
    pub(crate) reply: oneshot::Sender<Content<Buffer>>,
}

impl LocalListener {
    /// A listener and its address. A dial waits until it is served, and fails once it is dropped.
    pub fn bind() -> (Self, LocalAddress) {
        let (address, listener) = mpsc::channel(BACKLOG);
        (Self(listener), LocalAddress(address))
    }
}

impl Default for LocalListener {
    fn default() -> Self {
        Self::bind().0
    }
}

impl LocalAddress {
    pub(crate) async fn connect(&self, hello: Bytes) -> Result<(Pipe, Content<Buffer>), Loss> {
        let ((to_server, at_server), (to_client, at_client)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (reply, replied) = oneshot::channel();
        let knock = Knock { hello, pipe: Pipe { sending: to_client, receiving: at_server }, reply };
        self.0.send(knock).await.map_err(|_| Loss::HungUp)?;
        let reply = replied.await.map_err(|_| Loss::HungUp)?;
        Ok((Pipe { sending: to_server, receiving: at_client }, reply))
    }
}

/// One end of a connection. Credit and slots bound its queues, since both ends keep the protocol.
/// Notes and pings need neither, and pile up only for the `dead_after` in which a peer may be silent.
pub(crate) struct Pipe {
    sending: mpsc::UnboundedSender<Vec<Frame<Buffer>>>,
    receiving: mpsc::UnboundedReceiver<Vec<Frame<Buffer>>>,
}

impl Pipe {
    /// Adds one batch to `frames`, and is ready if there was one.
    pub(crate) fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        frames: &mut Vec<Frame<Buffer>>,
    ) -> Poll<Result<(), Loss>> {
        frames.extend(ready!(self.receiving.poll_recv(cx)).ok_or(Loss::HungUp)?);
        Poll::Ready(Ok(()))
    }

    /// If the peer has gone, reading says so, after the frames that it sent last.
    pub(crate) fn write(&self, frames: Vec<Frame<Buffer>>) {
        let _ = self.sending.send(frames);
    }
}

/// A frame as its receiver would have decoded it, and about how many bytes that would have taken.
pub(crate) fn as_received(frame: Frame<Block>) -> (Frame<Buffer>, usize) {
    if let Content::Data { checksum, block } = &frame.content {
        let content = Content::Data { checksum: *checksum, block: block.share().into() };
        return (Frame { stream: frame.stream, content }, block.len().max(1));
    }
    let mut bytes = Vec::with_capacity(256);
    let _ = frame.encode(&mut bytes);
    let decoded = Decoder::default().decode(&mut &bytes[..]).ok().flatten();
    (decoded.expect("a frame of our own is well formed"), bytes.len())
}

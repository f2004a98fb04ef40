//! Connections whose two ends are in one process.
//!
//! They carry the same frames as any other, under the same credit, but through a queue. A block is not
//! copied: its receiver covers the same memory with a page of its own budget.

use std::net::{Ipv4Addr, SocketAddr};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc as queue;
use keelhaul_wire::{Content, Decoder, Frame};
use tokio::sync::{mpsc, oneshot};

use crate::Loss;
use crate::budget::{Block, Buffer};

/// More dials than this wait for their turn.
const BACKLOG: usize = 64;

/// A sender waits once its peer has so many batches to read, as it would for a socket. Credit bounds the
/// blocks among them, and this the notes and pings, which need none.
const QUEUED_BATCHES: usize = 64;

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
            (queue::channel(QUEUED_BATCHES), queue::channel(QUEUED_BATCHES));
        let (reply, replied) = oneshot::channel();
        let knock = Knock { hello, pipe: Pipe { sending: to_client, receiving: at_server }, reply };
        self.0.send(knock).await.map_err(|_| Loss::HungUp)?;
        let reply = replied.await.map_err(|_| Loss::HungUp)?;
        Ok((Pipe { sending: to_server, receiving: at_client }, reply))
    }
}

/// One end of a connection.
pub(crate) struct Pipe {
    sending: queue::Sender<Vec<Frame<Buffer>>>,
    receiving: queue::Receiver<Vec<Frame<Buffer>>>,
}

impl Pipe {
    /// Adds one batch to `frames`, and is ready if there was one.
    pub(crate) fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        frames: &mut Vec<Frame<Buffer>>,
    ) -> Poll<Result<(), Loss>> {
        frames.extend(ready!(self.receiving.poll_next_unpin(cx)).ok_or(Loss::HungUp)?);
        Poll::Ready(Ok(()))
    }

    /// Only once it is [flushed](Self::poll_flush). If the peer has gone, reading says so, after the
    /// frames that it sent last.
    pub(crate) fn write(&mut self, frames: Vec<Frame<Buffer>>) {
        let sent = self.sending.try_send(frames);
        assert!(!sent.is_err_and(|error| error.is_full()), "a full pipe is not written to");
    }

    /// Is ready when it can take another batch.
    pub(crate) fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        self.sending.poll_ready(cx).map(drop)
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

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[tokio::test]
    async fn p5_l_a_peer_that_does_not_read_is_sent_only_so_much() {
        let (mut listener, address) = LocalListener::bind();
        let accept = async {
            let Knock { pipe, reply, .. } = listener.0.recv().await.unwrap();
            _ = reply.send(Content::Ping(0));
            pipe
        };
        let (dialled, mut peer) = tokio::join!(address.connect(Bytes::new()), accept);
        let (mut ours, cx) = (dialled.unwrap().0, &mut Context::from_waker(Waker::noop()));
        for _ in 0..=QUEUED_BATCHES {
            assert!(ours.poll_flush(cx).is_ready());
            ours.write(vec![Frame::connection(Content::Ping(1))]);
        }
        assert!(ours.poll_flush(cx).is_pending());
        assert!(peer.poll_read(cx, &mut Vec::new()).is_ready() && ours.poll_flush(cx).is_ready());
    }
}

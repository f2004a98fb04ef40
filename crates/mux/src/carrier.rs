//! What carries a connection's frames.

use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll};

use keelhaul_wire::Frame;

use crate::Loss;
use crate::budget::{Block, Buffer};
use crate::local::{self, Pipe};
use crate::socket::{Batch, Socket};

/// [`Socket`] has the contract of each method.
pub(crate) enum Carrier {
    Socket(Box<Socket>),
    Local(Pipe),
}

impl Carrier {
    /// An empty batch of the kind that it can write.
    pub(crate) fn batch(&self) -> Batch {
        match self {
            Self::Socket(_) => Batch::default(),
            Self::Local(_) => Batch::local(),
        }
    }

    pub(crate) fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        frames: &mut Vec<Frame<Buffer>>,
        credit: u64,
    ) -> Poll<Result<(), Loss>> {
        match self {
            Self::Socket(socket) => socket.poll_read(cx, frames, credit),
            Self::Local(pipe) => pipe.poll_read(cx, frames),
        }
    }

    pub(crate) fn has_heard(&mut self) -> bool {
        self.socket().is_some_and(Socket::has_heard)
    }

    pub(crate) fn write(&mut self, batch: &mut Batch) -> io::Result<()> {
        match self {
            Self::Socket(socket) => socket.write(batch)?,
            Self::Local(pipe) => pipe.write(batch.take_local()),
        }
        Ok(())
    }

    pub(crate) fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self {
            Self::Socket(socket) => socket.poll_flush(cx),
            Self::Local(pipe) => pipe.poll_flush(cx).map(Ok),
        }
    }

    pub(crate) fn move_here(&mut self) -> io::Result<()> {
        self.socket().map_or(Ok(()), Socket::move_here)
    }

    pub(crate) fn fit_batches(&mut self, size: usize) -> io::Result<()> {
        self.socket().map_or(Ok(()), |socket| socket.fit_batches(size))
    }

    /// Sends one `last` frame, and closes.
    pub(crate) async fn close(&mut self, last: Frame<Block>) -> io::Result<()> {
        match self {
            Self::Socket(socket) => {
                socket.write_one(last).await?;
                socket.close().await?;
            }
            Self::Local(pipe) => {
                poll_fn(|cx| pipe.poll_flush(cx)).await;
                pipe.write(vec![local::as_received(last).0]);
            }
        }
        Ok(())
    }

    pub(crate) fn socket(&mut self) -> Option<&mut Socket> {
        match self {
            Self::Socket(socket) => Some(socket),
            Self::Local(_) => None,
        }
    }
}

//! A stream as an ordinary reader and writer of bytes. Its blocks carry a checksum of zero.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::{fmt, io};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};

use super::Stream;
use crate::budget::{Block, Lease, Page};

/// How many blocks a writer may be ahead of its credit: enough to tell the peer that it is
/// waiting, and little to hold if the peer has stopped.
const WRITE_AHEAD: u32 = 2;

/// The blocks that are partly read and partly written.
#[derive(Default)]
pub(super) struct Adapter {
    reading: Option<(Block, usize)>,
    writing: Option<Page>,
    leasing: Option<Pin<Box<dyn Future<Output = Lease> + Send + Sync>>>,
}

impl fmt::Debug for Adapter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Adapter").finish_non_exhaustive()
    }
}

impl AsyncBufRead for Stream {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let Self { shared, id, adapter, .. } = self.get_mut();
        let reading = &mut adapter.get_or_insert_default().reading;
        if reading.is_none() {
            let keep = |block| *reading = Some((block, 0));
            ready!(shared.with_stream(*id, |state| state.poll_recv(cx, 1, keep)))?;
        }
        Poll::Ready(Ok(reading.as_ref().map_or(&[], |(block, offset)| &block[*offset..])))
    }

    fn consume(self: Pin<&mut Self>, amount: usize) {
        self.get_mut().adapter.get_or_insert_default().reading.take_if(|(block, offset)| {
            *offset += amount;
            *offset >= block.len()
        });
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let bytes = ready!(self.as_mut().poll_fill_buf(cx))?;
        let amount = bytes.len().min(buffer.remaining());
        buffer.put_slice(&bytes[..amount]);
        self.consume(amount);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let stream = self.get_mut();
        let mut page = ready!(stream.poll_page(cx))?;
        let taken = page.extend(bytes);
        if page.is_full() {
            stream.send(page.into_block(0))?;
        } else {
            stream.adapter.get_or_insert_default().writing = Some(page);
        }
        Poll::Ready(Ok(taken))
    }

    /// Sends what has been written as a short block, and waits until it has left.
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        stream.send_partial()?;
        stream.with(|state| state.poll_flushed(cx)).map_err(Into::into)
    }

    /// A client sends an empty end mark, and a server an empty answer.
    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        stream.send_partial()?;
        stream.with(|state| state.poll_shut_down(cx)).map_err(Into::into)
    }
}

impl Stream {
    /// The page that is being filled, or a new one once there is room for it.
    fn poll_page(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Page>> {
        if let Some(page) = self.adapter.get_or_insert_default().writing.take() {
            return Poll::Ready(Ok(page));
        }
        ready!(self.with(|state| state.poll_room(cx, 0, WRITE_AHEAD)))?;
        let mut lease = match self.account().try_lease(1) {
            Some(lease) => lease,
            None => {
                let account = self.account().clone();
                let leasing = &mut self.adapter.get_or_insert_default().leasing;
                let wait =
                    leasing.get_or_insert_with(|| Box::pin(async move { account.lease(1).await }));
                ready!(wait.as_mut().poll(cx))
            }
        };
        self.adapter.get_or_insert_default().leasing = None;
        Poll::Ready(Ok(lease.page().expect("a new lease has a page")))
    }

    fn send_partial(&mut self) -> io::Result<()> {
        match self.adapter.as_mut().and_then(|adapter| adapter.writing.take()) {
            Some(page) => Ok(self.send(page.into_block(0))?),
            None => Ok(()),
        }
    }
}

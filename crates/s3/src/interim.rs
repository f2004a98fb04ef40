//! Sends `100 Continue` while a request is being worked on, which hyper has no call for.
//!
//! Every client of HTTP/1.1 must pass over such an answer (RFC 9110, 15.2). Python's does so for no
//! other of the 1xx.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use http::{Request, Version};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::agent::Agent;

const ANSWER: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// Lets a request ask for an interim answer on its connection.
#[derive(Clone, Default)]
pub(crate) struct Interim(Arc<AtomicBool>);

impl Interim {
    pub(crate) fn suits<B>(request: &Request<B>) -> bool {
        request.version() == Version::HTTP_11
            && !request.method().is_safe()
            && !Agent::of(request.headers()).misreads_interim_answers()
    }

    /// For the request's own future to call. hyper flushes its socket after each poll of that.
    pub(crate) fn send(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub(crate) fn attach<S>(&self, socket: S) -> InterimSocket<S> {
        InterimSocket { socket, is_due: self.0.clone(), unsent: &[] }
    }
}

/// hyper flushes it only when it has written all that it has, so no two answers are ever mixed.
pub(crate) struct InterimSocket<S> {
    socket: S,
    is_due: Arc<AtomicBool>,
    unsent: &'static [u8],
}

impl<S: AsyncWrite + Unpin> InterimSocket<S> {
    fn poll_unsent(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => self.unsent = &self.unsent[sent..],
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for InterimSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for InterimSocket<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // This may be the final answer, which nothing must follow.
        self.is_due.store(false, Ordering::Relaxed);
        ready!(self.poll_unsent(cx))?;
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.unsent.is_empty() && self.is_due.swap(false, Ordering::Relaxed) {
            self.unsent = ANSWER;
        }
        ready!(self.poll_unsent(cx))?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

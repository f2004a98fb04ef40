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

use crate::agent::Agent;
use crate::layer::{Layer, Socket};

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

    pub(crate) fn sender(&self) -> Sender {
        Sender { is_due: self.0.clone(), unsent: &[] }
    }
}

/// hyper flushes it only when it has written all that it has, so no two answers are ever mixed.
pub(crate) struct Sender {
    is_due: Arc<AtomicBool>,
    unsent: &'static [u8],
}

impl Sender {
    fn poll_unsent(
        &mut self,
        mut socket: Pin<&mut impl Socket>,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(socket.as_mut().poll_write(cx, self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => self.unsent = &self.unsent[sent..],
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl Layer for Sender {
    fn write(
        &mut self,
        mut socket: Pin<&mut impl Socket>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // This may be the final answer, which nothing must follow.
        self.is_due.store(false, Ordering::Relaxed);
        ready!(self.poll_unsent(socket.as_mut(), cx))?;
        socket.poll_write_vectored(cx, slices)
    }

    fn flush(
        &mut self,
        mut socket: Pin<&mut impl Socket>,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unsent.is_empty() && self.is_due.swap(false, Ordering::Relaxed) {
            self.unsent = ANSWER;
        }
        ready!(self.poll_unsent(socket.as_mut(), cx))?;
        socket.poll_flush(cx)
    }
}

//! An upload that the application writes to.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use keelhaul_model::{BLOCK_SIZE, ErrorKind};
use tokio::io::AsyncWrite;
use tokio::sync::mpsc;
use tokio_util::sync::PollSender;
use tokio_util::task::AbortOnDropHandle;

use crate::{Client, Error, Key, Pages, PutOptions, Result, Source, Written};

/// The most that one `poll_write` copies.
const MAX_WRITE_BYTES: usize = 16 * BLOCK_SIZE;

/// An upload in progress. Nothing is saved until [`finish`](Self::finish), and dropping it before
/// then aborts it.
///
/// As an [`AsyncWrite`], `shutdown` finishes it, and `flush` does nothing: no part of an object
/// is visible before the whole, and a [live](PutOptions::live) upload flushes each write by itself.
#[must_use = "an upload that is dropped is aborted"]
pub struct Upload {
    pieces: PollSender<Piece>,
    task: AbortOnDropHandle<Result<Written>>,
    result: Option<Result<Written>>,
}

enum Piece {
    Bytes(Bytes),
    /// Said outright, so that a handle that vanishes cannot pass for the end of the body (P2.c).
    End,
}

impl Client {
    /// Starts an upload, to be written piece by piece. If `size` is given, it must be exact.
    ///
    /// What is written stays in memory until a checkpoint covers it, so that the upload can move
    /// to another gateway. [`put`](Self::put) with a replayable source needs no such memory.
    pub fn upload(
        &self,
        bucket: &str,
        name: &str,
        size: Option<u64>,
        options: PutOptions,
    ) -> Upload {
        let (client, bucket, name) = (self.clone(), bucket.to_owned(), name.to_owned());
        let options = PutOptions { key: options.key.map(Key::begun), ..options };
        Upload::start(
            size,
            |source| async move { client.put(&bucket, &name, source, options).await },
        )
    }
}

impl Upload {
    /// Has `put` store whatever is written, in a task of its own.
    pub(crate) fn start<Put>(size: Option<u64>, put: impl FnOnce(Pushed) -> Put) -> Self
    where
        Put: Future<Output = Result<Written>> + Send + 'static,
    {
        let (sender, pieces) = mpsc::channel(1);
        let source = Pushed { pieces, size, current: Bytes::new(), has_ended: false };
        let task = AbortOnDropHandle::new(tokio::spawn(put(source)));
        Self { pieces: PollSender::new(sender), task, result: None }
    }

    /// Adds `bytes` to the body. It waits while two earlier pieces are still unsent.
    ///
    /// If the future is dropped before it completes, nothing has been added.
    pub async fn write(&mut self, bytes: impl Into<Bytes>) -> Result<()> {
        let bytes = bytes.into();
        poll_fn(|cx| self.poll_send(cx, || bytes.clone())).await
    }

    /// Ends the body, and waits until the object is durable.
    pub async fn finish(mut self) -> Result<Written> {
        poll_fn(|cx| self.poll_finish(cx)).await
    }

    fn poll_send(&mut self, cx: &mut Context, bytes: impl Fn() -> Bytes) -> Poll<Result<()>> {
        if ready!(self.pieces.poll_reserve(cx)).is_ok()
            && self.pieces.send_item(Piece::Bytes(bytes())).is_ok()
        {
            return Poll::Ready(Ok(()));
        }
        ready!(self.poll_result(cx))?;
        Poll::Ready(Err(Error::new(ErrorKind::Invalid, "the upload has been finished")))
    }

    fn poll_finish(&mut self, cx: &mut Context) -> Poll<Result<Written>> {
        if ready!(self.pieces.poll_reserve(cx)).is_ok() {
            // If nobody is there to take it, the result says why.
            _ = self.pieces.send_item(Piece::End);
            self.pieces.close();
        }
        self.poll_result(cx)
    }

    fn poll_result(&mut self, cx: &mut Context) -> Poll<Result<Written>> {
        if let Some(result) = &self.result {
            return Poll::Ready(result.clone());
        }
        let result = ready!(Pin::new(&mut self.task).poll(cx)).unwrap_or_else(|stopped| {
            Err(Error::new(ErrorKind::OutcomeUnknown, stopped.to_string()))
        });
        Poll::Ready(self.result.insert(result).clone())
    }
}

impl AsyncWrite for Upload {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let bytes = &bytes[..bytes.len().min(MAX_WRITE_BYTES)];
        ready!(self.get_mut().poll_send(cx, || Bytes::copy_from_slice(bytes)))?;
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.get_mut().poll_finish(cx))?;
        Poll::Ready(Ok(()))
    }
}

/// The other end of an [`Upload`].
pub(crate) struct Pushed {
    pieces: mpsc::Receiver<Piece>,
    size: Option<u64>,
    current: Bytes,
    has_ended: bool,
}

impl Source for Pushed {
    fn size(&self) -> Option<u64> {
        self.size
    }

    fn is_replayable(&self) -> bool {
        false
    }

    async fn ready(&mut self, _offset: u64) -> io::Result<u64> {
        while self.current.is_empty() && !self.has_ended {
            // An empty slice of a large piece would keep all of it alive while we wait.
            self.current = Bytes::new();
            match self.pieces.recv().await {
                Some(Piece::Bytes(bytes)) => self.current = bytes,
                Some(Piece::End) => self.has_ended = true,
                None => return Err(io::Error::other("the upload was dropped")),
            }
        }
        Ok(self.current.len() as u64)
    }

    async fn fill(&mut self, _offset: u64, pages: Pages) -> io::Result<Pages> {
        Ok(pages.copy_from(&mut self.current))
    }
}

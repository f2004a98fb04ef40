//! [`Records`] and their socket as one stream of bytes, for a protocol that is not ours, such as HTTP.
//!
//! It encrypts straight out of the caller's slices, and moves several records with one system call.
//! A stream that is idle holds no buffer.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::mem;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::task::coop;

use crate::records::{MAX_OVERHEAD, MAX_PLAINTEXT, Records};

/// The most that is encrypted at once: four blocks, and a head before them.
const WRITE_BYTES: usize = 4 * MAX_PLAINTEXT + 2048;

/// The most that is read at once, in whole records.
const READ_RECORDS: usize = 4;

/// A shorter slice is cheaper to copy than to give a record of its own.
const WORTH_A_RECORD: usize = 6 << 10;

thread_local! {
    /// Every stream of a thread works in the same memory, which so stays in the cache.
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// A TLS connection after its handshake.
///
/// Reading ends at the peer's `close_notify`, and fails if the socket ends without one. Writing can
/// go on after either. A peer that stalls leaves at most one read and one write waiting here.
pub struct Stream<S> {
    socket: S,
    records: Records,
    /// What has been read and not handed on: `decrypted` bytes of plaintext, and then records.
    kept: Vec<u8>,
    decrypted: usize,
    /// Records that the socket has not taken.
    unsent: Vec<u8>,
    has_sent_alert: bool,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream<S> {
    /// `records` are those that the handshake on `socket` has left.
    pub fn new(socket: S, records: Records) -> Self {
        let (kept, decrypted, unsent, has_sent_alert) = Default::default();
        Self { socket, records, kept, decrypted, unsent, has_sent_alert }
    }

    /// Waits until there is a byte to read, or the peer has closed. Cancel-safe.
    pub async fn readable(&mut self) -> io::Result<()> {
        let mut byte = [0];
        let size = self.read(&mut byte).await?;
        self.kept.splice(..0, byte.into_iter().take(size));
        self.decrypted += size;
        Ok(())
    }

    /// Gives `out` the plaintext of `bytes`, which begin with what was kept, and keeps the rest.
    fn poll_decrypt(
        &mut self,
        cx: &mut Context<'_>,
        bytes: &mut [u8],
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut plaintext, mut next) = (0..self.decrypted, self.decrypted);
        let outcome = loop {
            let size = plaintext.len().min(out.remaining());
            out.put_slice(&bytes[plaintext.start..][..size]);
            plaintext.start += size;
            if out.remaining() == 0 {
                break Poll::Ready(Ok(()));
            }
            // One read can hold a thousand key updates, so each record counts against the task's turn.
            let Poll::Ready(turn) = coop::poll_proceed(cx) else { break Poll::Pending };
            match self.records.open(&mut bytes[next..]) {
                Ok(Some(record)) => {
                    plaintext = next + record.plaintext.start..next + record.plaintext.end;
                    next += record.size;
                    turn.made_progress();
                }
                other => break Poll::Ready(other.map(drop)),
            }
        };
        self.decrypted = plaintext.len();
        self.kept = [&bytes[plaintext], &bytes[next..]].concat();
        outcome
    }

    /// Reads about as much as `out` has room for, and decrypts it.
    fn poll_more(&mut self, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        SCRATCH.with_borrow_mut(|scratch| {
            let records = out.remaining().div_ceil(MAX_PLAINTEXT).min(READ_RECORDS);
            let start = self.kept.len();
            let end = start + records * (MAX_PLAINTEXT + MAX_OVERHEAD);
            scratch.resize(scratch.len().max(end), 0);
            let mut read = ReadBuf::new(&mut scratch[start..end]);
            ready!(Pin::new(&mut self.socket).poll_read(cx, &mut read))?;
            let end = start + read.filled().len();
            if end == start {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            scratch[..start].copy_from_slice(&self.kept);
            self.poll_decrypt(cx, &mut scratch[..end], out)
        })
    }

    fn poll_unsent(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => self.unsent = self.unsent[sent..].to_vec(),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_last_alert(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !mem::replace(&mut self.has_sent_alert, true) {
            self.unsent.extend(self.records.last_alert()?);
        }
        self.poll_unsent(cx)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Stream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (before, mut kept) = (out.filled().len(), mem::take(&mut self.kept));
        let mut outcome = self.poll_decrypt(cx, &mut kept, out);
        // A record's error comes again with the next read, after the bytes that were before it.
        while out.filled().len() == before && out.remaining() > 0 {
            match ready!(outcome) {
                Ok(()) => outcome = self.poll_more(cx, out),
                Err(_) if self.records.has_peer_closed() => break,
                Err(error) => {
                    if self.records.has_refused() {
                        // A peer that is not reading is not waited for.
                        _ = self.poll_last_alert(cx);
                    }
                    return Poll::Ready(Err(error));
                }
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Stream<S> {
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
        ready!(self.poll_unsent(cx))?;
        let Self { socket, records, unsent, .. } = &mut *self;
        SCRATCH.with_borrow_mut(|scratch| {
            let (taken, size) = encrypt(records, slices, scratch)?;
            let sent = match Pin::new(socket).poll_write(cx, &scratch[..size])? {
                Poll::Ready(sent) => sent,
                Poll::Pending => 0,
            };
            *unsent = scratch[sent..size].to_vec();
            Poll::Ready(Ok(taken))
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(cx))?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_last_alert(cx))?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

/// Returns how much of `slices` it took, and the size of their records at the front of `out`.
fn encrypt(
    records: &mut Records,
    slices: &[IoSlice<'_>],
    out: &mut Vec<u8>,
) -> io::Result<(usize, usize)> {
    let (mut taken, mut size, mut gathered) = (0, 0, Vec::new());
    let mut seal = |bytes: &[u8]| {
        bytes.chunks(MAX_PLAINTEXT).try_for_each(|plaintext| {
            out.resize(out.len().max(size + plaintext.len() + MAX_OVERHEAD), 0);
            records.seal(plaintext, &mut out[size..]).map(|sealed| size += sealed)
        })
    };
    for piece in slices.iter().flat_map(|slice| slice.chunks(MAX_PLAINTEXT)) {
        if taken + piece.len() > WRITE_BYTES {
            break;
        }
        taken += piece.len();
        if piece.len() < WORTH_A_RECORD {
            gathered.extend_from_slice(piece);
        } else {
            seal(&gathered).and_then(|()| seal(piece))?;
            gathered.clear();
        }
    }
    seal(&gathered)?;
    Ok((taken, size))
}

//! The TCP socket under TLS: short queues going out, and long reads coming in.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::Config;
use crate::pace::SMALL_BATCH;

/// How much one system call may read. Left to itself, rustls reads 4 KiB at a time at the start of
/// each burst, so that one block takes five calls.
const READ_SIZE: usize = 128 * 1024;

thread_local! {
    /// A connection has a read buffer only while bytes are in it, which is seldom beyond one turn
    /// of its driver. So there is about one for each thread, and it stays in the cache.
    static SPARE: Cell<Option<Box<[u8]>>> = const { Cell::new(None) };
}

pub(crate) struct Tcp {
    stream: TcpStream,
    /// Off during the handshake, so that a stranger cannot make us hold a buffer.
    pub(crate) reads_ahead: bool,
    ahead: Option<(Box<[u8]>, std::ops::Range<usize>)>,
}

impl Tcp {
    pub(crate) fn new(stream: TcpStream, config: &Config) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        if let Some(name) = config.congestion_control {
            // A preference: the system may not have it, or may not let this user choose.
            let _ = socket2::SockRef::from(&stream).set_tcp_congestion(name.as_bytes());
        }
        let tcp = Self { stream, reads_ahead: false, ahead: None };
        tcp.limit_unsent(SMALL_BATCH / 2)?;
        Ok(tcp)
    }

    /// Sets how much unsent data the kernel may hold. Nothing can overtake what it has been given.
    pub(crate) fn limit_unsent(&self, bytes: usize) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.stream).set_tcp_notsent_lowat(bytes as u32)?;
        Ok(())
    }

    /// Has the current runtime watch the socket, in place of the one that did.
    pub(crate) fn move_here(&mut self) -> io::Result<()> {
        let duplicate = socket2::SockRef::from(&self.stream).try_clone()?;
        self.stream = TcpStream::from_std(duplicate.into())?;
        Ok(())
    }

    /// Whether bytes have been read from the kernel that TLS has not taken yet.
    pub(crate) fn has_read_ahead(&self) -> bool {
        self.ahead.is_some()
    }

    fn poll_read_ahead(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.stream.poll_read_ready(cx))?;
        let mut buffer = SPARE.take().unwrap_or_else(|| vec![0; READ_SIZE].into());
        let mut filling = ReadBuf::new(&mut buffer);
        let polled = Pin::new(&mut self.stream).poll_read(cx, &mut filling);
        match filling.filled().len() {
            0 => SPARE.set(Some(buffer)),
            size => self.ahead = Some((buffer, 0..size)),
        }
        polled
    }
}

impl AsyncRead for Tcp {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.reads_ahead {
            return Pin::new(&mut self.stream).poll_read(cx, out);
        }
        if self.ahead.is_none() {
            ready!(self.poll_read_ahead(cx))?;
        }
        if let Some((buffer, unread)) = &mut self.ahead {
            let size = unread.len().min(out.remaining());
            out.put_slice(&buffer[unread.start..][..size]);
            unread.start += size;
        }
        if let Some((buffer, _)) = self.ahead.take_if(|(_, unread)| unread.start == unread.end) {
            SPARE.set(Some(buffer));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Tcp {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

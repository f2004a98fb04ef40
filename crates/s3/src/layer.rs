//! A socket whose reads, writes or flushes pass through something else on their way.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Socket for S {}

/// Each call goes straight to the socket, unless the layer says otherwise.
pub(crate) trait Layer: Unpin + Sized {
    fn over<S: Socket>(self, socket: S) -> Layered<Self, S> {
        Layered { layer: self, socket }
    }

    fn read(
        &mut self,
        socket: Pin<&mut impl Socket>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        socket.poll_read(cx, buffer)
    }

    fn write(
        &mut self,
        socket: Pin<&mut impl Socket>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>>;

    fn flush(
        &mut self,
        socket: Pin<&mut impl Socket>,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        socket.poll_flush(cx)
    }
}

pub(crate) struct Layered<L, S> {
    layer: L,
    socket: S,
}

impl<L: Layer, S: Socket> AsyncRead for Layered<L, S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { layer, socket } = self.get_mut();
        layer.read(Pin::new(socket), cx, buffer)
    }
}

impl<L: Layer, S: Socket> AsyncWrite for Layered<L, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { layer, socket } = self.get_mut();
        layer.write(Pin::new(socket), cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { layer, socket } = self.get_mut();
        layer.flush(Pin::new(socket), cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

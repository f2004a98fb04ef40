//! Other systems than Linux are not asked for their measures of a TCP socket.

use std::io;
use std::task::{Context, Poll};
use std::time::SystemTime;

use tokio::net::TcpStream;

use crate::net::Figures;

pub(crate) fn figures(_: &TcpStream) -> Option<Figures> {
    None
}

pub(crate) fn limit_window(_: &TcpStream, _: Option<usize>) {}

pub(crate) fn note_arrivals(_: &TcpStream) -> bool {
    false
}

pub(crate) fn poll_read_timed(
    _: &TcpStream,
    _: &mut Context<'_>,
    _: &mut [u8],
) -> Poll<io::Result<(usize, Option<SystemTime>)>> {
    Poll::Ready(Err(io::ErrorKind::Unsupported.into()))
}

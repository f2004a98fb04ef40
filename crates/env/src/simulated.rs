//! What a simulator provides in place of the kernel's network.
//!
//! The choice is made at run time, so the program that is simulated is the one that is shipped. It
//! costs a real socket one branch beside each system call.

use std::fmt::Debug;
use std::io;
use std::net::SocketAddr;
use std::sync::OnceLock;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

static NETWORK: OnceLock<Box<dyn Network>> = OnceLock::new();

/// Makes every socket that this process opens from now on one of `network`'s.
///
/// # Panics
///
/// If it has been called before.
pub fn install(network: impl Network + 'static) {
    assert!(NETWORK.set(Box::new(network)).is_ok(), "a process has only one network");
}

pub(crate) fn network() -> Option<&'static dyn Network> {
    NETWORK.get().map(Box::as_ref)
}

/// A simulated network. It has no names, only addresses.
pub trait Network: Send + Sync {
    /// Binds an address.
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn Listener>>;

    /// Opens a connection.
    fn connect(&self, address: SocketAddr) -> BoxFuture<'static, io::Result<Box<dyn Socket>>>;
}

/// A simulated listening socket.
pub trait Listener: Debug + Send + Sync {
    /// The address that it is bound to.
    fn local_addr(&self) -> SocketAddr;

    /// The next connection, and its peer's address.
    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<(Box<dyn Socket>, SocketAddr)>;
}

/// One end of a simulated connection. [`TcpStream`](crate::net::TcpStream) describes the methods.
pub trait Socket: AsyncRead + AsyncWrite + Debug + Send + Sync + Unpin {
    /// Is ready when a read would not wait.
    fn poll_read_ready(&self, cx: &mut Context<'_>) -> Poll<()>;

    /// How long ago the last byte arrived.
    fn since_arrival(&self) -> Duration;

    /// Writes what fits in the send buffer.
    fn try_write(&self, bytes: &[u8]) -> io::Result<usize>;

    /// Sets the size of the send buffer.
    fn limit_unsent(&self, bytes: usize);
}

//! TCP sockets, with the part of tokio's interface that Keelhaul uses.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use self::Either::{Real, Simulated};
use crate::kernel;
use crate::simulated::{self, network};

#[derive(Debug)]
enum Either<R, S: ?Sized> {
    Real(R),
    Simulated(Box<S>),
}

/// A listening socket.
#[derive(Debug)]
pub struct TcpListener(Either<tokio::net::TcpListener, dyn simulated::Listener>);

impl TcpListener {
    /// Binds `address`, with room for `backlog` connections that have yet to be accepted.
    pub fn bind(address: SocketAddr, backlog: u32) -> io::Result<Self> {
        use tokio::net::TcpSocket;

        if let Some(network) = network() {
            return Ok(Self(Simulated(network.listen(address)?)));
        }
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // The last process's connections linger, and must not delay a restart.
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(socket.listen(backlog)?.into())
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        match &self.0 {
            Real(listener) => listener.local_addr(),
            Simulated(listener) => Ok(listener.local_addr()),
        }
    }

    /// The next connection, and its peer's address.
    pub async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        match &self.0 {
            Real(listener) => listener.accept().await.map(|(tcp, peer)| (tcp.into(), peer)),
            Simulated(listener) => {
                let (socket, peer) = poll_fn(|cx| listener.poll_accept(cx)).await;
                Ok((TcpStream(Simulated(socket)), peer))
            }
        }
    }
}

impl From<tokio::net::TcpListener> for TcpListener {
    fn from(listener: tokio::net::TcpListener) -> Self {
        Self(Real(listener))
    }
}

/// TCP's own measures of a connection, which a busy process changes little.
#[derive(Clone, Copy, Debug)]
pub struct Figures {
    pub(crate) round_trip: Duration,
    pub(crate) shortest: Duration,
    pub(crate) receiving: Duration,
    /// The most that one packet carries.
    pub segment_bytes: usize,
    /// For how long in all it has waited for the peer to read.
    pub unread_micros: u64,
    /// How many packets it has sent again, or received beyond a gap. It wraps.
    pub losses: u32,
}

impl Figures {
    /// In seconds: the smoothed round trip, and the shortest of the last minutes.
    pub fn round_trips(self) -> (f64, f64) {
        (self.round_trip.as_secs_f64(), self.shortest.as_secs_f64())
    }

    /// In seconds: the smoothed round trip, or the coarser one that TCP takes from what it receives, if that is longer.
    pub fn longer_round_trip(self) -> f64 {
        self.round_trip.max(self.receiving).as_secs_f64()
    }
}

/// One end of a connection.
#[derive(Debug)]
pub struct TcpStream(Either<tokio::net::TcpStream, dyn simulated::Socket>);

impl TcpStream {
    /// Connects to `host:port`.
    pub async fn connect(address: &str) -> io::Result<Self> {
        let Some(network) = network() else {
            return Ok(tokio::net::TcpStream::connect(address).await?.into());
        };
        let address = address.parse().map_err(io::Error::other)?;
        Ok(Self(Simulated(network.connect(address).await?)))
    }

    /// Waits until a read would not wait.
    pub async fn readable(&self) -> io::Result<()> {
        match &self.0 {
            // Readiness is only a hint, and tokio assumes it of every socket that it has accepted.
            Real(tcp) => tcp.peek(&mut [0]).await.map(drop),
            Simulated(_) => poll_fn(|cx| self.poll_read_ready(cx)).await,
        }
    }

    /// Is ready when a read may not have to wait. It makes no system call.
    #[inline]
    pub fn poll_read_ready(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        match &self.0 {
            Real(tcp) => tcp.poll_read_ready(cx),
            Simulated(socket) => socket.poll_read_ready(cx).map(Ok),
        }
    }

    /// Writes what the kernel takes at once, or fails with [`io::ErrorKind::WouldBlock`].
    #[inline]
    pub fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        match &self.0 {
            Real(tcp) => tcp.try_write(bytes),
            Simulated(socket) => socket.try_write(bytes),
        }
    }

    /// The same, for bytes that more will follow at once. The kernel keeps a last packet that is not full until
    /// the next write, or until it is [pushed](Self::push).
    pub fn try_write_part(&self, bytes: &[u8]) -> io::Result<usize> {
        match &self.0 {
            #[cfg(target_os = "linux")]
            Real(tcp) => tcp.try_io(tokio::io::Interest::WRITABLE, || {
                SockRef::from(tcp).send_with_flags(bytes, libc::MSG_MORE | libc::MSG_NOSIGNAL)
            }),
            _ => self.try_write(bytes),
        }
    }

    /// Sends what the kernel has kept. It is for a socket whose small writes leave at once.
    pub fn push(&self) -> io::Result<()> {
        self.set_nodelay(true)
    }

    /// Sets whether small writes leave at once.
    pub fn set_nodelay(&self, nodelay: bool) -> io::Result<()> {
        match &self.0 {
            Real(tcp) => tcp.set_nodelay(nodelay),
            Simulated(_) => Ok(()),
        }
    }

    /// Sets whether closing resets the connection, and drops what has not been sent.
    pub fn reset_on_close(&self, resets: bool) -> io::Result<()> {
        match &self.0 {
            Real(tcp) => SockRef::from(tcp).set_linger(resets.then_some(Duration::ZERO)),
            Simulated(_) => Ok(()),
        }
    }

    /// Has the kernel probe the peer after this long a silence, and so find out if it is dead.
    pub fn keep_alive(&self, idle: Duration) -> io::Result<()> {
        match &self.0 {
            Real(tcp) => SockRef::from(tcp).set_tcp_keepalive(&TcpKeepalive::new().with_time(idle)),
            Simulated(_) => Ok(()),
        }
    }

    /// Asks for a congestion control if the kernel has measured a round trip of less than `nearer_than`.
    /// The system may not have it, or may not let this user choose.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    pub fn prefer_congestion_control(&self, name: &str, nearer_than: Duration) {
        #[cfg(target_os = "linux")]
        if let Real(tcp) = &self.0
            && kernel::figures(tcp).is_some_and(|it| it.round_trip < nearer_than)
        {
            let _ = SockRef::from(tcp).set_tcp_congestion(name.as_bytes());
        }
    }

    /// What TCP has measured, if the system tells.
    pub fn figures(&self) -> Option<Figures> {
        match &self.0 {
            Real(tcp) => kernel::figures(tcp),
            Simulated(_) => None,
        }
    }

    /// Sets the most that the peer may send beyond what has been read, or lifts that limit.
    pub fn limit_window(&self, bytes: Option<usize>) {
        if let Real(tcp) = &self.0 {
            kernel::limit_window(tcp, bytes);
        }
    }

    /// Has the kernel note when bytes arrive, and says whether it will.
    pub fn note_arrivals(&self) -> bool {
        match &self.0 {
            Real(tcp) => kernel::note_arrivals(tcp),
            Simulated(_) => true,
        }
    }

    /// Reads, and gives the time at which the last byte arrived, if that was [noted](Self::note_arrivals).
    /// It does not if there may be more to read, since the kernel keeps one time for many packets.
    pub fn poll_read_timed(
        &mut self,
        cx: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, Option<SystemTime>)>> {
        let (length, arrived) = match &mut self.0 {
            Real(tcp) => ready!(kernel::poll_read_timed(tcp, cx, buffer))?,
            Simulated(socket) => {
                let mut read = ReadBuf::new(buffer);
                ready!(Pin::new(&mut *socket).poll_read(cx, &mut read))?;
                (read.filled().len(), SystemTime::now().checked_sub(socket.since_arrival()))
            }
        };
        Poll::Ready(Ok((length, arrived.filter(|_| length < buffer.len()))))
    }

    /// Whether the kernel holds bytes that the peer has had no room for, and may yet take.
    pub fn has_unsent(&self) -> bool {
        matches!(&self.0, Real(tcp) if kernel::has_unsent(tcp))
    }

    /// Sets how much unsent data the kernel may hold. Nothing can overtake what it has been given.
    pub fn limit_unsent(&self, bytes: usize) -> io::Result<()> {
        match &self.0 {
            #[cfg(target_os = "linux")]
            Real(tcp) => SockRef::from(tcp).set_tcp_notsent_lowat(bytes as u32)?,
            #[cfg(not(target_os = "linux"))]
            Real(_) => {}
            Simulated(socket) => socket.limit_unsent(bytes),
        }
        Ok(())
    }

    /// Has the current runtime watch the socket, in place of the one that did.
    pub fn move_here(&mut self) -> io::Result<()> {
        if let Real(tcp) = &mut self.0 {
            *tcp = tokio::net::TcpStream::from_std(SockRef::from(&*tcp).try_clone()?.into())?;
        }
        Ok(())
    }
}

impl From<tokio::net::TcpStream> for TcpStream {
    fn from(tcp: tokio::net::TcpStream) -> Self {
        Self(Real(tcp))
    }
}

/// Calls a method of whichever socket is inside.
macro_rules! forward {
    ($stream:ident.$method:ident($($argument:expr),*)) => {
        match &mut $stream.get_mut().0 {
            Real(tcp) => Pin::new(tcp).$method($($argument),*),
            Simulated(socket) => Pin::new(socket).$method($($argument),*),
        }
    };
}

impl AsyncRead for TcpStream {
    #[inline]
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        forward!(self.poll_read(cx, buffer))
    }
}

impl AsyncWrite for TcpStream {
    #[inline]
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        forward!(self.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        forward!(self.poll_write_vectored(cx, buffers))
    }

    fn is_write_vectored(&self) -> bool {
        matches!(self.0, Real(_))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        forward!(self.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        forward!(self.poll_shutdown(cx))
    }
}

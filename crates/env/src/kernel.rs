//! What Linux measures of a TCP socket.

#![allow(unsafe_code, reason = "neither socket2 nor rustix reads TCP_INFO or times of arrival")]

use std::ffi::c_int;
use std::io;
use std::mem::{offset_of, zeroed};
use std::os::fd::AsRawFd;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use tokio::io::Interest;
use tokio::net::TcpStream;

use crate::net::Figures;

/// The kernel's `tcp_info`, as far as it is needed. That of libc ends sooner with some C libraries.
#[repr(C)]
struct Info {
    state: u8,
    _after_state: [u8; 15],
    snd_mss: u32,
    _after_mss: [u32; 12],
    rtt: u32,
    _after_rtt: [u32; 5],
    rcv_rtt: u32,
    _rcv_space: u32,
    total_retrans: u32,
    _after_retrans: [u32; 10],
    notsent_bytes: u32,
    min_rtt: u32,
    _after_min_rtt: [u64; 3],
    rwnd_limited: u64,
    _after_limited: [u64; 5],
    rcv_ooopack: u32,
}

const _: () = assert!(offset_of!(Info, rtt) == offset_of!(libc::tcp_info, tcpi_rtt));
const _: () =
    assert!(offset_of!(Info, total_retrans) == 100 && offset_of!(Info, rcv_ooopack) == 224);

/// The state of a connection that has been reset, or has timed out.
const TCP_CLOSE: u8 = 7;

fn info(tcp: &TcpStream) -> Option<Info> {
    // SAFETY: the structure has only integers, for which zeros are valid.
    let mut info: Info = unsafe { zeroed() };
    let (place, mut size) = ((&raw mut info).cast(), size_of::<Info>() as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel writes at most `size` bytes, which `info` has.
    let status = unsafe {
        libc::getsockopt(tcp.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut size)
    };
    (status == 0).then_some(info)
}

pub(crate) fn has_unsent(tcp: &TcpStream) -> bool {
    info(tcp).is_some_and(|it| it.notsent_bytes > 0 && it.state != TCP_CLOSE)
}

/// The handshake gives the first round trip.
pub(crate) fn figures(tcp: &TcpStream) -> Option<Figures> {
    let info = info(tcp)?;
    let micros = |it: u32| Duration::from_micros(it.into());
    (info.rtt > 0).then(|| Figures {
        round_trip: micros(info.rtt),
        shortest: micros(info.min_rtt.min(info.rtt)),
        receiving: micros(info.rcv_rtt),
        segment_bytes: info.snd_mss as usize,
        unread_micros: info.rwnd_limited,
        losses: info.total_retrans.wrapping_add(info.rcv_ooopack),
    })
}

pub(crate) fn note_arrivals(tcp: &TcpStream) -> bool {
    set_option(tcp, (libc::SOL_SOCKET, libc::SO_TIMESTAMP), 1)
}

pub(crate) fn limit_window(tcp: &TcpStream, bytes: Option<usize>) {
    let bytes = bytes.and_then(|it| it.try_into().ok()).unwrap_or(1 << 30);
    set_option(tcp, (libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP), bytes);
}

fn set_option(tcp: &TcpStream, (level, name): (c_int, c_int), value: c_int) -> bool {
    let (place, size) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel reads `size` bytes, which `value` has.
    unsafe { libc::setsockopt(tcp.as_raw_fd(), level, name, place, size) == 0 }
}

pub(crate) fn poll_read_timed(
    tcp: &TcpStream,
    cx: &mut Context<'_>,
    buffer: &mut [u8],
) -> Poll<io::Result<(usize, Option<SystemTime>)>> {
    loop {
        ready!(tcp.poll_read_ready(cx))?;
        let mut read = None;
        // A short read has emptied the socket. Saying that it would block saves finding that out.
        let tried = tcp.try_io(Interest::READABLE, || match *read.insert(receive(tcp, buffer)?) {
            (length, _) if length > 0 && length < buffer.len() => {
                Err(io::ErrorKind::WouldBlock.into())
            }
            _ => Ok(()),
        });
        match (read, tried) {
            (Some(read), _) => return Poll::Ready(Ok(read)),
            (None, Err(error)) if error.kind() != io::ErrorKind::WouldBlock => {
                return Poll::Ready(Err(error));
            }
            (None, _) => {}
        }
    }
}

fn receive(tcp: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Option<SystemTime>)> {
    /// The one control message that this socket gives.
    #[repr(C)]
    struct Arrival(libc::cmsghdr, libc::timeval);

    // SAFETY: both have only integers and pointers, for which zeros are valid.
    let (mut arrival, mut message): (Arrival, libc::msghdr) = unsafe { (zeroed(), zeroed()) };
    let mut piece = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    (message.msg_iov, message.msg_iovlen) = (&raw mut piece, 1);
    (message.msg_control, message.msg_controllen) =
        ((&raw mut arrival).cast(), size_of::<Arrival>() as _);
    // SAFETY: the socket is open, and `message` gives the true sizes of two buffers that outlive the call.
    let length = unsafe { libc::recvmsg(tcp.as_raw_fd(), &raw mut message, 0) };
    let length = usize::try_from(length).map_err(|_| io::Error::last_os_error())?;
    let Arrival(header, time) = arrival;
    let is_time = (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_TIMESTAMP);
    let since =
        Duration::from_secs(time.tv_sec as u64) + Duration::from_micros(time.tv_usec as u64);
    Ok((length, SystemTime::UNIX_EPOCH.checked_add(since).filter(|_| is_time)))
}

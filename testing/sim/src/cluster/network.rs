//! TCP between simulated machines, with send buffers, receive windows, resets and retransmission.
//!
//! A machine is known by its IP address. Each direction of a connection is a [`Pipe`], which has one
//! segment under way at a time. A segment that meets a cut, or is lost, is sent again after a
//! timeout that doubles, as in Linux, so a connection can stay silent well after a cut has healed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::future::BoxFuture;
use keelhaul_env::simulated;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::kernel::{self, Pid};

/// What a sender may have under way, and what the kernel takes beyond its limit of unsent bytes.
const SEGMENT_BYTES: usize = 64 << 10;
const SMALL_PACKET_BYTES: usize = 1400;
const FIRST_RETRANSMISSION: Duration = Duration::from_millis(200);
const FIRST_SYN_RETRANSMISSION: Duration = Duration::from_secs(1);
/// Linux gives up after about as many tries.
const MOST_TRIES: u32 = 10;

static NETWORK: LazyLock<Mutex<Network>> = LazyLock::new(Mutex::default);

/// What a seed chooses for the whole network.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Settings {
    /// One way. A segment takes between this and twice this.
    pub(super) latency: Duration,
    pub(super) receive_buffer_bytes: usize,
    /// How often a segment ends at a random byte.
    pub(super) split_chance: f64,
}

/// A machine's link to the network.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Link {
    pub(super) is_off: bool,
    /// For all its traffic together. `None` is 10 Gbit/s for each connection.
    pub(super) bytes_per_second: Option<u64>,
    pub(super) loss: f64,
    /// As behind a switch that has the wrong MTU.
    pub(super) drops_large_packets: bool,
    /// What it adds to the latency, each way.
    pub(super) delay: Duration,
    /// When a slow link will have sent all that is queued for it.
    busy_until: Duration,
}

impl Link {
    pub(super) fn new(bytes_per_second: u64, delay: Duration, loss: f64) -> Self {
        Self { bytes_per_second: Some(bytes_per_second), delay, loss, ..Self::default() }
    }
}

#[derive(Default)]
pub(super) struct Network {
    settings: Settings,
    links: BTreeMap<IpAddr, Link>,
    /// How many faults drop the packets from one machine to another.
    cuts: BTreeMap<(IpAddr, IpAddr), u32>,
    machines: BTreeMap<Pid, IpAddr>,
    /// How many bytes have gone from one machine to another.
    carried: BTreeMap<(IpAddr, IpAddr), u64>,
    listeners: BTreeMap<SocketAddr, Backlog>,
    /// The two ends of a connection are neighbours, so `end ^ 1` is the peer.
    ends: Vec<End>,
    open_ends: BTreeSet<(Pid, usize)>,
}

struct Backlog {
    owner: Pid,
    ends: VecDeque<usize>,
    waker: Option<Waker>,
}

struct End {
    owner: Pid,
    machine: IpAddr,
    state: State,
    outgoing: Pipe,
    unread: Queue,
    arrived_at: Duration,
    has_peer_finished: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Open,
    /// Its owner has let go. The kernel still sends what it was given, and resets what arrives.
    Closed,
    /// The kernel knows nothing of it any more.
    Reset,
}

#[derive(Default)]
struct Pipe {
    unsent: Queue,
    unsent_limit: usize,
    /// Whether the end of the stream is to follow the unsent bytes, and whether it has.
    is_finishing: bool,
    has_finished: bool,
    /// An event will bring a segment to the peer, or try to.
    is_sending: bool,
    /// What has arrived while acknowledgements could not return.
    unacknowledged: usize,
}

#[derive(Default)]
struct Queue {
    pieces: VecDeque<Bytes>,
    len: usize,
}

impl Queue {
    fn push(&mut self, piece: Bytes) {
        self.len += piece.len();
        self.pieces.push_back(piece);
    }

    fn drain(&mut self, most: usize, mut take: impl FnMut(Bytes)) {
        let mut left = most.min(self.len);
        self.len -= left;
        while let Some(first) = self.pieces.front_mut().filter(|_| left > 0) {
            let piece = first.split_to(left.min(first.len()));
            left -= piece.len();
            self.pieces.pop_front_if(|first| !first.has_remaining());
            take(piece);
        }
    }
}

/// Makes this the network of every simulated process.
pub(super) fn install(settings: Settings) {
    network().settings = settings;
    simulated::install(Sockets);
}

pub(super) fn network() -> MutexGuard<'static, Network> {
    NETWORK.try_lock().expect("no thread blocks while it has the network")
}

impl Network {
    /// Says which machine a process runs on.
    pub(super) fn place(&mut self, process: Pid, machine: IpAddr) {
        self.machines.insert(process, machine);
    }

    pub(super) fn link(&mut self, machine: IpAddr) -> &mut Link {
        self.links.entry(machine).or_default()
    }

    pub(super) fn bytes_carried(&self, from: IpAddr, to: IpAddr) -> u64 {
        self.carried.get(&(from, to)).copied().unwrap_or(0)
    }

    /// Drops the packets on these paths, until they are [mended](Self::mend).
    pub(super) fn cut(&mut self, paths: &[(IpAddr, IpAddr)]) {
        paths.iter().for_each(|path| *self.cuts.entry(*path).or_default() += 1);
    }

    pub(super) fn mend(&mut self, paths: &[(IpAddr, IpAddr)]) {
        paths.iter().for_each(|path| *self.cuts.entry(*path).or_default() -= 1);
        self.cuts.retain(|_, faults| *faults > 0);
    }

    /// Closes the sockets of a process that has ended. If its machine is off, no peer hears of it.
    pub(super) fn close_all(&mut self, process: Pid) {
        self.listeners.retain(|_, backlog| backlog.owner != process);
        for (_, end) in
            Vec::from_iter(self.open_ends.range((process, 0)..(process, usize::MAX)).copied())
        {
            self.close(end);
        }
    }

    fn is_open(&mut self, from: IpAddr, to: IpAddr) -> bool {
        !self.cuts.contains_key(&(from, to)) && !self.link(from).is_off && !self.link(to).is_off
    }

    fn delivers(&mut self, from: IpAddr, to: IpAddr) -> bool {
        let loss = self.link(from).loss.max(self.link(to).loss);
        self.is_open(from, to) && (loss == 0.0 || !kernel::chance(loss))
    }

    fn latency(&self) -> Duration {
        self.settings.latency.mul_f64(1.0 + kernel::fraction())
    }

    /// `None` if the handshake's packets are lost.
    fn try_connect(&mut self, address: SocketAddr) -> Option<io::Result<usize>> {
        let (owner, there) = (Pid::current(), address.ip());
        let here = self.machines[&owner];
        if !(self.delivers(here, there) && self.delivers(there, here)) {
            return None;
        }
        let (near, latency) = (self.ends.len(), self.latency());
        let Some(backlog) = self.listeners.get_mut(&address) else {
            return Some(Err(io::ErrorKind::ConnectionRefused.into()));
        };
        backlog.ends.push_back(near + 1);
        wake(latency, backlog.owner, backlog.waker.take());
        for (owner, machine) in [(owner, here), (backlog.owner, there)] {
            self.open_ends.insert((owner, self.ends.len()));
            self.ends.push(End {
                owner,
                machine,
                state: State::Open,
                outgoing: Pipe { unsent_limit: 4 << 20, ..Pipe::default() },
                unread: Queue::default(),
                arrived_at: Duration::ZERO,
                has_peer_finished: false,
                reader: None,
                writer: None,
            });
        }
        Some(Ok(near))
    }

    fn close(&mut self, id: usize) {
        let end = &mut self.ends[id];
        self.open_ends.remove(&(end.owner, id));
        // Dropping a waker may drop a task, and so a socket.
        std::mem::forget((end.reader.take(), end.writer.take()));
        let (machine, has_unread) = (end.machine, end.unread.len > 0);
        if self.link(machine).is_off {
            self.reset(id);
        } else if has_unread {
            self.reset(id);
            self.send_reset(id);
        } else if self.ends[id].state == State::Open {
            (self.ends[id].state, self.ends[id].outgoing.is_finishing) = (State::Closed, true);
            self.send(id);
        }
    }

    fn reset(&mut self, id: usize) {
        let end = &mut self.ends[id];
        (end.state, end.outgoing.unsent) = (State::Reset, Queue::default());
        wake(Duration::ZERO, end.owner, end.reader.take());
        wake(Duration::ZERO, end.owner, end.writer.take());
    }

    /// Says whether the reset will arrive. It is never sent twice.
    fn send_reset(&mut self, from: usize) -> bool {
        let arrives = self.delivers(self.ends[from].machine, self.ends[from ^ 1].machine);
        if arrives {
            kernel::after(self.latency(), self.ends[from].owner, move || network().reset(from ^ 1));
        }
        arrives
    }

    /// Puts a segment on its way, if there is one and the peer has room for it.
    fn send(&mut self, id: usize) {
        let (pipe, peer) = (&self.ends[id].outgoing, &self.ends[id ^ 1]);
        let room = match peer.state {
            State::Open => self.settings.receive_buffer_bytes.saturating_sub(peer.unread.len),
            _ => SEGMENT_BYTES,
        };
        let mut length = pipe.unsent.len.min(room).min(SEGMENT_BYTES);
        let is_last = pipe.unsent.len == 0 && pipe.is_finishing && !pipe.has_finished;
        if pipe.is_sending || self.ends[id].state == State::Reset || length == 0 && !is_last {
            return;
        }
        if kernel::chance(self.settings.split_chance) {
            length = (length as f64 * kernel::fraction()).ceil() as usize;
        }
        let mut delay = self.latency() + Duration::from_nanos(length as u64);
        for machine in [self.ends[id].machine, self.ends[id ^ 1].machine] {
            let link = self.link(machine);
            delay += link.delay;
            if let Some(rate) = link.bytes_per_second {
                let time = Duration::from_secs_f64(length as f64 / rate as f64);
                link.busy_until = link.busy_until.max(kernel::now()) + time;
                delay += link.busy_until - kernel::now();
            }
        }
        self.ends[id].outgoing.is_sending = true;
        kernel::after(delay, self.ends[id].owner, move || network().arrive(id, length, 0));
    }

    fn arrive(&mut self, id: usize, length: usize, tries: u32) {
        if self.ends[id].state == State::Reset {
            return;
        }
        if self.try_deliver(id, length) {
            self.ends[id].outgoing.is_sending = false;
            self.send(id);
        } else if tries == MOST_TRIES {
            self.reset(id);
        } else {
            let again = move || network().arrive(id, length, tries + 1);
            kernel::after(FIRST_RETRANSMISSION * (1 << tries), self.ends[id].owner, again);
        }
    }

    fn try_deliver(&mut self, id: usize, length: usize) -> bool {
        let (here, there) = (self.ends[id].machine, self.ends[id ^ 1].machine);
        let is_narrow = self.link(here).drops_large_packets || self.link(there).drops_large_packets;
        if !self.delivers(here, there) || is_narrow && length > SMALL_PACKET_BYTES {
            return false;
        }
        let is_acknowledged = self.is_open(there, here);
        let [end, peer] = self.ends.get_disjoint_mut([id, id ^ 1]).expect("two ends");
        let pipe = &mut end.outgoing;
        if peer.state == State::Reset || peer.state == State::Closed && length > 0 {
            self.reset(id ^ 1);
            // The sender has nothing to add while the reset is on its way.
            return self.send_reset(id ^ 1) && {
                self.ends[id].outgoing.unsent = Queue::default();
                self.ends[id].outgoing.has_finished = true;
                true
            };
        }
        pipe.unacknowledged = if is_acknowledged { 0 } else { pipe.unacknowledged + length };
        if pipe.unacknowledged > SEGMENT_BYTES {
            return false;
        }
        *self.carried.entry((here, there)).or_default() += length as u64;
        pipe.unsent.drain(length, |piece| peer.unread.push(piece));
        peer.arrived_at = kernel::now();
        if pipe.is_finishing && pipe.unsent.len == 0 {
            (pipe.has_finished, peer.has_peer_finished) = (true, true);
        }
        wake(Duration::ZERO, peer.owner, peer.reader.take());
        wake(Duration::ZERO, end.owner, end.writer.take());
        true
    }
}

/// A task is woken outside every thread, or it might be run by a thread of another process.
fn wake(delay: Duration, owner: Pid, waker: Option<Waker>) {
    if let Some(waker) = waker {
        kernel::after(delay, owner, move || {
            if owner.has_ended() { std::mem::forget(waker) } else { waker.wake() }
        });
    }
}

struct Sockets;

impl simulated::Network for Sockets {
    fn listen(&self, address: SocketAddr) -> io::Result<Box<dyn simulated::Listener>> {
        let mut network = network();
        if network.listeners.contains_key(&address) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let backlog = Backlog { owner: Pid::current(), ends: VecDeque::new(), waker: None };
        network.listeners.insert(address, backlog);
        Ok(Box::new(Listener(address)))
    }

    fn connect(
        &self,
        address: SocketAddr,
    ) -> BoxFuture<'static, io::Result<Box<dyn simulated::Socket>>> {
        Box::pin(async move {
            for tries in 0..MOST_TRIES {
                let round_trip = 2 * network().latency();
                tokio::time::sleep(round_trip).await;
                if let Some(end) = network().try_connect(address) {
                    return Ok(Box::new(Socket(end?)) as _);
                }
                tokio::time::sleep(FIRST_SYN_RETRANSMISSION * (1 << tries)).await;
            }
            Err(io::ErrorKind::TimedOut.into())
        })
    }
}

#[derive(Debug)]
struct Listener(SocketAddr);

impl simulated::Listener for Listener {
    fn local_addr(&self) -> SocketAddr {
        self.0
    }

    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<(Box<dyn simulated::Socket>, SocketAddr)> {
        let mut network = network();
        let backlog = network.listeners.get_mut(&self.0).expect("it listens until it is dropped");
        let Some(end) = backlog.ends.pop_front() else {
            backlog.waker = Some(cx.waker().clone());
            return Poll::Pending;
        };
        let port = 10_000 + (end / 2 % 50_000) as u16;
        Poll::Ready((Box::new(Socket(end)), (network.ends[end ^ 1].machine, port).into()))
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let backlog = network().listeners.remove(&self.0);
        backlog.iter().flat_map(|backlog| &backlog.ends).for_each(|end| network().close(*end));
    }
}

#[derive(Debug)]
struct Socket(usize);

impl simulated::Socket for Socket {
    fn poll_read_ready(&self, cx: &mut Context<'_>) -> Poll<()> {
        let end = &mut network().ends[self.0];
        if end.unread.len > 0 || end.has_peer_finished || end.state == State::Reset {
            return Poll::Ready(());
        }
        end.reader = Some(cx.waker().clone());
        Poll::Pending
    }

    fn since_arrival(&self) -> Duration {
        kernel::now().saturating_sub(network().ends[self.0].arrived_at)
    }

    fn try_write(&self, bytes: &[u8]) -> io::Result<usize> {
        let mut network = network();
        let End { state, outgoing: pipe, .. } = &mut network.ends[self.0];
        if *state == State::Reset || pipe.is_finishing {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let length = (pipe.unsent_limit + SEGMENT_BYTES).saturating_sub(pipe.unsent.len);
        if length == 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let taken = &bytes[..length.min(bytes.len())];
        pipe.unsent.push(Bytes::copy_from_slice(taken));
        network.send(self.0);
        Ok(taken.len())
    }

    fn limit_unsent(&self, bytes: usize) {
        network().ends[self.0].outgoing.unsent_limit = bytes;
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(simulated::Socket::poll_read_ready(&*self, cx));
        let mut network = network();
        let end = &mut network.ends[self.0];
        if end.unread.len == 0 && !end.has_peer_finished {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        end.unread.drain(buffer.remaining(), |piece| buffer.put_slice(&piece));
        network.send(self.0 ^ 1);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        match simulated::Socket::try_write(&*self, bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                network().ends[self.0].writer = Some(cx.waker().clone());
                Poll::Pending
            }
            result => Poll::Ready(result),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut network = network();
        network.ends[self.0].outgoing.is_finishing = true;
        network.send(self.0);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        // Dropping a waker may drop a task, and so another socket, which needs the network.
        let end = |end: &mut End| (end.reader.take(), end.writer.take());
        let _wakers = end(&mut network().ends[self.0]);
        network().close(self.0);
    }
}

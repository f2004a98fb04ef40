//! The datagrams that the parts of a run send one another, so that their histories can be compared.
//!
//! - Each part **measures its clock** against the first part's. The answer to a ping was stamped
//!   between the ping's departure and its return, and that bounds the difference between the clocks.
//! - Each part **passes word of its puts** to the next, which at once reads the key. That read began
//!   after the put had succeeded, whatever any clock says.
//!
//! They do not go through the store, which is slower, and may be down when it matters most.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::content::OpId;
use crate::history::ClockBounds;
use crate::timeline::unix_time;

/// The least time between two pings, or two words, from one part. Shorter bounds the clocks more
/// tightly and checks more puts, and adds to the load.
const PING_EVERY: Duration = Duration::from_millis(50);

/// Of so many answers, only the quickest is recorded.
const PINGS_PER_RECORD: u32 = 10;

const MAX_DATAGRAM: usize = 2048;

/// A part's socket, before it has met the others.
pub(crate) struct Endpoint {
    socket: UdpSocket,
    /// Where the others reach it.
    pub address: SocketAddr,
}

/// What a part has learned of the others.
pub(crate) struct Neighbours {
    /// Tells this run's datagrams from any others.
    pub run: String,
    /// The part whose clock is the reference, unless that is this one.
    pub first: Option<SocketAddr>,
    pub next: Option<SocketAddr>,
}

pub(crate) struct Peers {
    socket: UdpSocket,
    neighbours: Neighbours,
    last_word_ns: AtomicU64,
}

/// What has come from another part.
pub(crate) enum PeerMessage {
    Clock(ClockBounds),
    /// This put of this key has succeeded.
    Word(OpId, String),
}

#[derive(Serialize, Deserialize)]
enum Message {
    Ping { sent_ns: u64 },
    Pong { sent_ns: u64, answered_ns: u64 },
    Word { put: String, key: String },
}

impl Endpoint {
    /// Listens on `wanted`, or on any port. Unless that names a host, the others are told of the
    /// address from which this machine reaches `store`.
    pub(crate) fn bind(wanted: Option<SocketAddr>, store: SocketAddr) -> io::Result<Self> {
        let mut address = wanted.unwrap_or(([0; 4], 0).into());
        if address.ip().is_unspecified() {
            // Connecting sends nothing. It only chooses a route.
            let probe = UdpSocket::bind(if store.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
            probe.connect(store)?;
            address.set_ip(probe.local_addr()?.ip());
        }
        let socket = UdpSocket::bind(address)?;
        socket.set_read_timeout(Some(PING_EVERY))?;
        Ok(Self { address: socket.local_addr()?, socket })
    }

    pub(crate) fn join(self, neighbours: Neighbours) -> Arc<Peers> {
        Arc::new(Peers { socket: self.socket, neighbours, last_word_ns: AtomicU64::new(0) })
    }
}

impl Peers {
    /// Tells the next part that `put` has succeeded, unless it has just been told of another.
    pub(crate) fn pass_word(&self, put: OpId, key: &str) {
        let (now, last) = (now_ns(), self.last_word_ns.load(Relaxed));
        if now >= last + PING_EVERY.as_nanos() as u64
            && self.last_word_ns.compare_exchange(last, now, Relaxed, Relaxed).is_ok()
        {
            let word = Message::Word { put: put.to_string(), key: key.to_owned() };
            self.send(&word, self.neighbours.next);
        }
    }

    /// Pings, answers, and hands on what comes, until `is_over`. It blocks: on a thread of its own,
    /// it does not wait behind the load, and so the bounds are tighter.
    pub(crate) fn converse(&self, is_over: impl Fn() -> bool, hear: impl Fn(PeerMessage)) {
        let (mut next_ping, mut next_record) = (Instant::now(), Instant::now());
        let mut best = None::<ClockBounds>;
        while !is_over() {
            let now = Instant::now();
            if now >= next_ping {
                self.send(&Message::Ping { sent_ns: now_ns() }, self.neighbours.first);
                next_ping = now + PING_EVERY;
            }
            match self.receive() {
                Some((Message::Ping { sent_ns }, from)) => {
                    self.send(&Message::Pong { sent_ns, answered_ns: now_ns() }, Some(from));
                }
                Some((Message::Pong { sent_ns, answered_ns }, _)) => {
                    let bounds = ClockBounds::of_ping(sent_ns, answered_ns, now_ns());
                    best = best.into_iter().chain([bounds]).min_by_key(ClockBounds::width_ns);
                }
                Some((Message::Word { put, key }, _)) => {
                    put.parse()
                        .into_iter()
                        .for_each(|put| hear(PeerMessage::Word(put, key.clone())));
                }
                None => {}
            }
            if let Some(bounds) = best.take_if(|_| now >= next_record) {
                hear(PeerMessage::Clock(bounds));
                next_record = now + PINGS_PER_RECORD * PING_EVERY;
            }
        }
        best.into_iter().for_each(|bounds| hear(PeerMessage::Clock(bounds)));
    }

    /// A datagram that is lost only leaves the history with less to show.
    fn send(&self, message: &Message, to: Option<SocketAddr>) {
        if let (Some(to), Ok(bytes)) = (to, serde_json::to_vec(&(&self.neighbours.run, message))) {
            _ = self.socket.send_to(&bytes, to);
        }
    }

    fn receive(&self) -> Option<(Message, SocketAddr)> {
        let mut bytes = [0; MAX_DATAGRAM];
        let (length, from) = self.socket.recv_from(&mut bytes).ok()?;
        let (run, message): (String, _) = serde_json::from_slice(&bytes[..length]).ok()?;
        (run == self.neighbours.run).then_some((message, from))
    }
}

fn now_ns() -> u64 {
    unix_time(Instant::now()).as_nanos() as u64
}

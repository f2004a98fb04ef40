//! What can be tuned. Windows are in blocks of 16 KiB.

use std::time::Duration;

/// The longest that a peer is waited for while its connection is of no use to us: to show its
/// credentials when others need the room, or to read our last frame. Longer suits distant peers, and
/// lets a hostile one hold a connection's memory for longer.
pub(crate) const PEER_GRACE: Duration = Duration::from_secs(1);

/// Settings for one end of a connection. The two ends need not agree.
#[derive(Clone, Debug)]
pub struct Config {
    /// The most streams that a server lets one connection have at once.
    pub max_streams: u32,
    /// What a server charges to its budget for each stream slot. It stands for what a stream holds
    /// while it waits for its client: its state here, an ordinary request, and the task that serves it.
    pub stream_charge: u64,
    /// The most credit that a stream starts with. The default, 256 KiB, lets a small object
    /// arrive in one round trip. Credit costs budget, but no real memory until it is spent.
    pub first_window: u32,
    /// What a download starts with instead, if it is alone on its connection and memory is plentiful.
    /// A window needs three round trips to grow to 2 MiB.
    pub lone_window: u32,
    /// The most that a window grows to. Only a long round trip takes it this far: on a local
    /// network it stops at 2 MiB, or 4 for a download, beyond which a stream is no faster.
    pub max_window: u32,
    /// The most that a server's opening allowance grows to, on a connection that keeps using it.
    pub opening_allowance: u32,
    /// Whether blocks that wait long for the socket count as having no credit while others wait for
    /// memory. It is for a server whose streams can fetch their blocks again, and whose peers may be rude.
    pub sheds_backlog: bool,
    /// Whether a server narrows its windows while it holds more blocks than it passes on in a few seconds. It
    /// is for one that passes its peers' blocks on, perhaps over a slower link than they came by.
    pub bounds_intake: bool,
    /// Whether each connection has a page that no other can take. It is for a server whose peers may
    /// keep credit that they do not use, and costs it 16 KiB for each.
    pub sets_a_page_aside: bool,
    /// Whether a server asks for unused slots back when they are scarce. It is for one with many peers.
    pub reclaims_slots: bool,
    /// Whether it pings a peer whose blocks arrive while it has nothing else to say. It is for a server
    /// whose peers may be on slow links, where their own pings wait behind those blocks (T-54).
    pub acknowledges_blocks: bool,
    /// Whether a server holds bulk back, in both directions, while the network has a queue. Only one end of
    /// a connection should: the other may be asked to by [`Connection::pace`](crate::Connection::pace).
    pub paces: bool,
    /// While streams are open, how long the peer may be quiet before it is pinged. Shorter notices a
    /// dead peer sooner, and wakes both ends of a connection whose streams are all stalled more often.
    pub ping_after: Duration,
    /// While streams are open, how often the peer is pinged even though it is not quiet. Shorter
    /// keeps the measure of the round trip fresher, and costs a frame each way each time.
    pub ping_every: Duration,
    /// How long a ping may go unanswered, with nothing else heard, before the connection is dead.
    /// Shorter frees a dead peer's credit and slots sooner, and ends connections that have only paused.
    pub dead_after: Duration,
    /// How long the TCP, TLS and Keelhaul handshakes may take together. Shorter frees the memory of
    /// one that has stopped sooner, and fails honest peers that are queued in a reconnect storm.
    pub handshake_timeout: Duration,
    /// How long a server that is shutting down lets open streams run. Longer lets more of them end
    /// where they are, and makes each step of a rolling restart take longer.
    pub drain_timeout: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            max_streams: 128,
            stream_charge: 4 * 1024,
            first_window: 16,
            lone_window: 16,
            max_window: 1024,
            opening_allowance: 128,
            sheds_backlog: false,
            bounds_intake: false,
            sets_a_page_aside: false,
            reclaims_slots: false,
            acknowledges_blocks: false,
            paces: false,
            ping_after: Duration::from_secs(1),
            ping_every: Duration::from_secs(5),
            dead_after: Duration::from_secs(10),
            handshake_timeout: Duration::from_secs(10),
            drain_timeout: Duration::from_secs(10),
        }
    }
}

//! Accepting connections from anyone, without letting unauthenticated peers keep others out (T-4).
//!
//! A server can afford only so many connections whose peers have not yet shown credentials. If it
//! stopped accepting at that number, anyone could lock it by connecting and saying nothing. So when
//! the limit is reached and another connection is waiting, the oldest unconfirmed one is evicted.
//!
//! A connection passes two such limits. Until its first bytes arrive it costs only a socket, so
//! thousands may wait in that state. After that it needs a [`Permit`], of which there are fewer.

use std::collections::BTreeMap;
use std::future::{pending, ready};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use keelhaul_env::net::{TcpListener, TcpStream};
use keelhaul_wire::policy::TICK;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::task::coop;
use tokio::time::{Instant, sleep, sleep_until};

use crate::config::PEER_GRACE;

/// The most connections that may be open without having sent a byte. It is also the length of
/// Linux's queue of connections that have not been accepted.
const MAX_SILENT: u32 = 4096;

/// A connection is safe from eviction for this many times as long as honest peers have lately taken
/// to show their credentials. Without this, a reconnect storm could evict its own handshakes.
const GRACE_FACTOR: u32 = 4;

/// A connection that is silent for so long was not opened for the request that then comes.
const SILENCE: Duration = Duration::from_millis(200);

/// A connection that has sent its first bytes.
#[derive(Debug)]
pub struct Incoming {
    /// Its socket, from which nothing has been read.
    pub socket: TcpStream,
    /// Where the peer is.
    pub address: SocketAddr,
    /// See [`date_first_bytes`]. Connections come in the order of their first bytes, which may differ.
    pub accepted: Instant,
    /// Keep this for as long as the connection counts against the limit.
    pub permit: Permit,
}

/// The connections that come to `listener`, of which at most `permits` hold a [`Permit`] at once.
/// One that sends nothing for `timeout` is closed.
pub fn accept(
    listener: TcpListener,
    permits: u32,
    timeout: Duration,
) -> impl Stream<Item = Incoming> + Send {
    accept_within(listener, MAX_SILENT, permits, timeout)
}

/// Like [`accept`], for a listener at which at most `silent` connections may wait without a byte.
pub fn accept_within(
    listener: TcpListener,
    silent: u32,
    permits: u32,
    timeout: Duration,
) -> impl Stream<Item = Incoming> + Send {
    admit(sockets(listener, pending()), silent, permits, timeout)
}

/// Like [`accept`], but after `stop` it closes the listener as soon as the kernel's queue is empty.
/// The connections that have been made by then still come, and then the stream ends.
pub fn accept_until(
    listener: TcpListener,
    permits: u32,
    timeout: Duration,
    stop: impl Future<Output = ()> + Send,
) -> impl Stream<Item = Incoming> + Send {
    admit(sockets(listener, stop), MAX_SILENT, permits, timeout)
}

fn sockets(
    listener: TcpListener,
    stop: impl Future<Output = ()> + Send,
) -> impl Stream<Item = (TcpStream, SocketAddr)> + Send {
    stream::unfold((listener, Box::pin(stop)), |(listener, mut stop)| async move {
        let accepted = tokio::select! {
            biased;
            accepted = next_socket(&listener) => accepted,
            () = &mut stop => return None,
        };
        Some((accepted, (listener, stop)))
    })
}

fn admit(
    sockets: impl Stream<Item = (TcpStream, SocketAddr)> + Send,
    silent: u32,
    permits: u32,
    timeout: Duration,
) -> impl Stream<Item = Incoming> + Send {
    // Silent connections must leave the process enough files for its work.
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let silent = Limit::new((files / 4).min(silent.into()) as u32);
    let speaking = Limit::new(permits);
    let accepted = sockets.then(move |(socket, address)| {
        let (accepted, permit) = (Instant::now(), silent.clone().admit());
        async move { Incoming { socket, address, accepted, permit: permit.await } }
    });
    accepted
        // Tokio would put off some of these whenever the task has been busy, and so shuffle them.
        // Under a flood, one could then be passed over for ever.
        .map(move |incoming| coop::unconstrained(first_bytes(incoming, timeout)))
        .buffer_unordered(usize::MAX)
        .filter_map(ready)
        .then(move |(socket, address, accepted)| {
            let permit = speaking.clone().admit();
            async move { Incoming { socket, address, accepted, permit: permit.await } }
        })
}

async fn next_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                // Most likely out of file descriptors, which only time will cure.
                tracing::warn!(%error, "cannot accept a connection");
                sleep(TICK).await;
            }
        }
    }
}

async fn first_bytes(
    incoming: Incoming,
    timeout: Duration,
) -> Option<(TcpStream, SocketAddr, Instant)> {
    let Incoming { socket, address, accepted, permit } = incoming;
    tokio::select! {
        biased;
        (readable, accepted) = date_first_bytes(accepted, socket.readable()) => readable.ok().map(|()| (socket, address, accepted)),
        () = permit.evicted() => None,
        () = sleep(timeout) => None,
    }
}

/// Waits for a connection's `first_bytes`, and gives them a date by which to order connections.
///
/// That is when it was `accepted`, since the kernel keeps that order and tasks do not. But one that
/// has been seen to be silent was opened ahead of its use, and counts from its bytes.
pub async fn date_first_bytes<T>(
    accepted: Instant,
    first_bytes: impl Future<Output = T>,
) -> (T, Instant) {
    let mut first_bytes = std::pin::pin!(first_bytes);
    // A process that was paused can see one timer before it sees its sockets.
    for _ in 0..2 {
        if let Ok(found) = tokio::time::timeout(SILENCE / 2, &mut first_bytes).await {
            return (found, accepted);
        }
    }
    (first_bytes.await, Instant::now())
}

/// A bound on a number of connections, which makes room by evicting.
#[derive(Debug)]
struct Limit {
    permits: Arc<Semaphore>,
    least_grace: Duration,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The connections that may be evicted, by when they were admitted and then by number.
    evictable: BTreeMap<(Instant, u64), Arc<Notify>>,
    admitted: u64,
    /// A moving average of the time from admission to confirmation.
    usual_time: Duration,
}

impl Limit {
    fn new(permits: u32) -> Arc<Self> {
        Arc::new(Self {
            permits: Arc::new(Semaphore::new(permits.max(1) as usize)),
            // Evictions come fast enough to work through the kernel's whole queue in twice the grace.
            least_grace: 2 * PEER_GRACE * permits / MAX_SILENT,
            state: Mutex::default(),
        })
    }

    async fn admit(self: Arc<Self>) -> Permit {
        let mut vacancy = std::pin::pin!(self.permits.clone().acquire_owned());
        let permit = tokio::select! {
            biased;
            permit = &mut vacancy => permit,
            () = self.evict_one() => vacancy.await,
        };
        let (mut state, eviction) = (self.state.lock(), Arc::new(Notify::new()));
        state.admitted += 1;
        let key = (Instant::now(), state.admitted);
        state.evictable.insert(key, eviction.clone());
        let _permit = permit.expect("the semaphore is never closed");
        Permit { limit: self.clone(), key, eviction, _permit }
    }

    /// Waits until the oldest connection that may be evicted has had its grace, and evicts it.
    async fn evict_one(&self) {
        loop {
            let due = {
                let (mut state, now) = (self.state.lock(), Instant::now());
                let grace = (GRACE_FACTOR * state.usual_time).max(self.least_grace);
                let grace = grace.min(PEER_GRACE);
                match state.evictable.first_entry() {
                    Some(oldest) if oldest.key().0 + grace <= now => {
                        return oldest.remove().notify_one();
                    }
                    Some(oldest) => oldest.key().0 + grace,
                    None => now + grace.max(PEER_GRACE / 100),
                }
            };
            sleep_until(due).await;
        }
    }
}

/// Counts a connection against its server's limit. Its holder must close the connection, and drop
/// this, when it is [`evicted`](Self::evicted).
#[derive(Debug)]
pub struct Permit {
    limit: Arc<Limit>,
    key: (Instant, u64),
    eviction: Arc<Notify>,
    _permit: OwnedSemaphorePermit,
}

impl Permit {
    /// Resolves when the connection has to make room for a newer one.
    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }

    /// Says that the peer has shown good credentials. From now on it is not evicted.
    pub fn confirm(&self) {
        let mut state = self.limit.state.lock();
        if state.evictable.remove(&self.key).is_some() {
            state.usual_time = (7 * state.usual_time + self.key.0.elapsed()) / 8;
        }
    }

    /// Keeps the connection from being evicted during `work`, which must not wait for the peer.
    pub async fn protect<T>(&self, work: impl Future<Output = T>) -> T {
        let eviction = self.limit.state.lock().evictable.remove(&self.key);
        let result = work.await;
        self.limit.state.lock().evictable.extend(eviction.map(|it| (self.key, it)));
        result
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.limit.state.lock().evictable.remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn p6_b_the_oldest_connection_without_credentials_makes_room() {
        let limit = Limit::new(3);
        let confirmed = limit.clone().admit().await;
        confirmed.confirm();
        let (older, newer) = (limit.clone().admit().await, limit.clone().admit().await);
        let leave = async move { older.evicted().await };
        tokio::join!(limit.admit(), leave);
        assert!(confirmed.evicted().now_or_never().is_none());
        assert!(newer.evicted().now_or_never().is_none());
    }

    #[tokio::test]
    async fn p6_b_a_connection_that_has_sent_nothing_gets_no_permit() {
        let listener = TcpListener::bind(([127, 0, 0, 1], 0).into(), 8).unwrap();
        let address = listener.local_addr().unwrap();
        let _silent = tokio::net::TcpStream::connect(address).await.unwrap();
        let mut speaking = tokio::net::TcpStream::connect(address).await.unwrap();
        speaking.write_all(b"x").await.unwrap();
        let mut incoming = Box::pin(accept(listener, 8, Duration::MAX));
        assert_eq!(incoming.next().await.unwrap().address, speaking.local_addr().unwrap());
    }
}

//! The side that dials, and opens streams.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use keelhaul_wire::{ALPN, Balance, Content, Frame, MAX_MESSAGE, Violation};
use parking_lot::Mutex;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::time::{Instant, timeout};

use crate::budget::{Account, Budget, Buffer, OpenLink, Purpose};
use crate::carrier::Carrier;
use crate::driver::Driver;
use crate::local::LocalAddress;
use crate::socket::Socket;
use crate::state::{Shared, Signals};
use crate::tls::Dialect;
use crate::{ClientStream, Config, Error, Loss, Open, task};

/// What the dialling side is charged for an open stream's state.
const STREAM_BYTES: u64 = 1024;

/// Makes connections.
#[derive(Clone, Debug)]
pub struct Dialer {
    /// From [`tls::client_config`](crate::tls::client_config).
    pub tls: Arc<ClientConfig>,
    /// What the connections and their streams are charged to.
    pub budget: Budget,
    /// Their settings.
    pub config: Config,
}

impl Dialer {
    /// Connects to `address` (host:port), checks that its certificate is for `server_name`, and
    /// says `hello`. Returns the connection and the server's welcome.
    ///
    /// A server's refusal is [`Error::Closed`]; every other failure is [`Error::Unsent`].
    pub async fn dial(
        &self,
        address: &str,
        server_name: &str,
        hello: Bytes,
    ) -> Result<(Connection, Bytes), Error> {
        self.connect(|| self.exchange_hello(address, server_name, hello)).await
    }

    /// Like [`dial`](Self::dial), for a server of this process.
    pub async fn dial_local(
        &self,
        address: &LocalAddress,
        hello: Bytes,
    ) -> Result<(Connection, Bytes), Error> {
        let exchange =
            || address.connect(hello).map_ok(|(pipe, reply)| (Carrier::Local(pipe), reply));
        self.connect(exchange).await
    }

    async fn connect<F>(&self, exchange: impl FnOnce() -> F) -> Result<(Connection, Bytes), Error>
    where
        F: Future<Output = Result<(Carrier, Content<Buffer>), Loss>>,
    {
        let (charge, carrier, welcome) = self.handshake(exchange).await?;
        let signals = Arc::new(Signals::new());
        let shared = Shared::client(&self.budget, &self.config, signals.clone());
        let charge = Arc::new(Mutex::new(charge));
        let link = Arc::downgrade(&charge);
        task::spawn(Driver::new(shared.clone(), carrier, charge).run(drop));
        Ok((Connection(Arc::new(Handle { shared, signals, link })), welcome))
    }

    /// Also gives the link's memory, and the server's welcome.
    pub(crate) async fn handshake<F>(
        &self,
        exchange: impl FnOnce() -> F,
    ) -> Result<(OpenLink, Carrier, Bytes), Error>
    where
        F: Future<Output = Result<(Carrier, Content<Buffer>), Loss>>,
    {
        // Boxed, because a TLS handshake is large and callers keep this future for each stream.
        let handshake = Box::pin(async {
            let charge = self.budget.open_link().await;
            let (carrier, reply) = exchange().await?;
            Ok((charge, carrier, reply))
        });
        let result = timeout(self.config.handshake_timeout, handshake).await;
        let (charge, carrier, reply) =
            result.unwrap_or(Err(Loss::Silent)).map_err(Error::Unsent)?;
        match reply {
            Content::Welcome(welcome) => Ok((charge, carrier, welcome)),
            Content::GoAway { code, payload, .. } => Err(Error::Closed { code, payload }),
            _ => Err(Error::Unsent(Violation::UnexpectedFrame.into())),
        }
    }

    /// Waits for the memory with which a connection that [rests](Connection::rest) can be used again.
    pub async fn wake(&self, connection: &Connection) {
        let working = self.budget.open_link().await;
        if let Some(link) = connection.0.link.upgrade() {
            *link.lock() = working;
        }
    }

    pub(crate) async fn exchange_hello(
        &self,
        address: &str,
        server_name: &str,
        hello: Bytes,
    ) -> Result<(Carrier, Content<Buffer>), Loss> {
        let invalid = |what: &str| io::Error::new(io::ErrorKind::InvalidInput, what);
        let name = ServerName::try_from(server_name).map_err(|_| invalid("bad server name"))?;
        if hello.len() > MAX_MESSAGE {
            return Err(invalid("the credentials are too long").into());
        }
        let connecting = Socket::connect(address, name.to_owned(), self.tls.clone());
        let (mut socket, protocol) = connecting.await.map(|it| (Box::new(it.0), it.1))?;
        let unspoken = self.tls.alpn_protocols.first();
        let unspoken =
            unspoken.filter(|own| **own != protocol && !Dialect::is_acceptable(&protocol));
        let hello = if unspoken.is_some() { Bytes::new() } else { hello };
        socket.write_one(Frame::connection(Content::Hello(hello))).await?;
        let reply = socket.read_one().await?.content;
        let is_refused = protocol != ALPN && crate::foreign::refusal_in(&reply).is_some();
        match unspoken.or(self.tls.alpn_protocols.first().filter(|_| is_refused)) {
            Some(own) => Err(crate::foreign::loss(own, &protocol, &reply)),
            None => Ok((Carrier::Socket(socket), reply)),
        }
    }
}

/// A connection to a server. It closes when its last clone and its last stream have gone.
#[derive(Clone, Debug)]
pub struct Connection(Arc<Handle>);

#[derive(Debug)]
struct Handle {
    shared: Arc<Shared>,
    signals: Arc<Signals>,
    /// Its charge, which the driver owns.
    link: Weak<Mutex<OpenLink>>,
}

impl Connection {
    /// Gives back most of its memory. It must have no stream until [`Dialer::wake`].
    pub fn rest(&self) {
        if let Some(link) = self.0.link.upgrade() {
            link.lock().rest();
        }
    }

    /// Says that all its later streams are bulk, and holds that back while the network has a queue. The
    /// server should prepare blocks [ahead of its credit](crate::Stream::ready), which comes as they can go.
    pub fn pace(&self) {
        self.shared().pace(self.account().budget(), keelhaul_wire::policy::Pacer::dialled);
    }

    /// Whether its bulk has lately been waiting at this end, for the pacer or for the socket, and is moving.
    pub fn is_held_back(&self) -> bool {
        self.shared().with(|state| state.is_held_back())
    }

    /// If the server says that its network is full, how long this connection's bulk waits for each turn (T-72).
    pub fn turn_wait(&self) -> Option<Duration> {
        self.shared().with(|state| state.turn_wait())
    }

    /// Opens a stream, waiting behind earlier callers for a slot. If it fails or is cancelled,
    /// nothing has been sent.
    pub async fn open(&self, open: Open) -> Result<ClientStream, Error> {
        self.open_with(|| open, false).await
    }

    /// Like [`open`](Self::open), for a request that is expected to end soon. If the server has no
    /// ordinary slot for it, it takes one of those that are reserved for such requests (T-19).
    pub async fn open_small(&self, open: Open) -> Result<ClientStream, Error> {
        self.open_with(|| open, true).await
    }

    /// Either of those, for a request that is made only once it can leave.
    pub async fn open_with(
        &self,
        open: impl FnOnce() -> Open,
        is_small: bool,
    ) -> Result<ClientStream, Error> {
        let Handle { shared, signals, .. } = &*self.0;
        let ((slot, is_reserved), _caller) = match signals.slots.try_acquire() {
            Ok(slot) => ((Ok(slot), false), None),
            Err(_) => {
                let caller = SlotWaiter::new(shared, 1);
                // Boxed, so that the many streams that never wait do not carry room for waiting.
                let slot = Box::pin(async {
                    tokio::select! {
                        biased;
                        slot = signals.slots.acquire() => (slot, false),
                        slot = signals.reserved_slots.acquire(), if is_small => (slot, true),
                    }
                });
                (slot.await, Some(caller))
            }
        };
        let Ok(slot) = slot else {
            return Err(Error::Unsent(
                shared.with(|state| state.refusal()).unwrap_or(Loss::Closed),
            ));
        };
        let charge = shared.account.budget().wait_for(Purpose::Essential, STREAM_BYTES).await;
        slot.forget();
        let open = open();
        let id = shared.with(|state| state.open(open, is_reserved, charge))?;
        Ok(ClientStream::new(shared.clone(), id))
    }

    /// Asks for slots for so many `callers` that wait elsewhere, for as long as the result lives.
    pub fn expect(&self, callers: u16) -> impl Sized + '_ {
        SlotWaiter::new(self.shared(), callers.into())
    }

    /// How many streams are open.
    pub fn open_streams(&self) -> usize {
        self.shared().with(|state| state.wire().open_streams())
    }

    /// How many more could be opened without asking. A server gives slots out as they are needed,
    /// so zero does not mean that the connection is full.
    pub fn free_slots(&self) -> usize {
        self.0.signals.slots.available_permits()
    }

    /// How many callers are waiting for a slot.
    pub fn waiting(&self) -> usize {
        self.shared().with(|state| state.count_callers(0)) as usize
    }

    /// Whether new streams can be opened: it is neither closed nor going away.
    pub fn is_usable(&self) -> bool {
        !self.0.signals.slots.is_closed()
    }

    /// Waits until it is no longer [usable](Self::is_usable).
    pub async fn unusable(&self) {
        let changed = self.0.signals.on_end.notified();
        if self.is_usable() {
            changed.await;
        }
    }

    /// How long a ping has gone unanswered with nothing else heard.
    pub fn silence(&self) -> Duration {
        self.shared().with(|state| state.liveness.silence(Instant::now()))
    }

    /// Pings the server at once, unless a ping is unanswered.
    pub fn ping(&self) {
        self.shared().with(|state| state.ping_at_once());
    }

    /// How long the link itself may keep the server from being heard, by its recent round trips.
    pub fn slack(&self) -> Duration {
        self.shared().with(|state| state.liveness.slack())
    }

    /// When a block's worth of bytes last crossed it, in either direction.
    pub fn moved_at(&self) -> Option<Instant> {
        self.shared().with(|state| state.moved_at())
    }

    /// The bytes that it has carried in the last second or two. `None` unless its blocks are moving
    /// now, and the server is being heard.
    pub fn moving_bytes(&self) -> Option<u64> {
        self.shared().with(|state| state.moving_bytes(Instant::now()))
    }

    /// How much longer than the best ever the latest ping has taken, or is taking. `None` unless a
    /// ping is out, or was answered `within` this long ago.
    pub fn lag(&self, within: Duration) -> Option<Duration> {
        self.shared().with(|state| state.liveness.lag(within, Instant::now()))
    }

    /// The shortest time that a ping has taken.
    pub fn best_round_trip(&self) -> Option<Duration> {
        self.shared().with(|state| state.liveness.round_trip)
    }

    /// Asks for one more ping as soon as a busy connection would have it, even if this one is idle.
    pub fn probe(&self) {
        self.shared().with(|state| state.probe());
    }

    /// Whether the server says that it is cut off from what it needs for its work (T-53).
    pub fn is_cut_off(&self) -> bool {
        self.shared().with(|state| state.wire().is_cut_off())
    }

    /// Cancels the streams that are [repeatable](ClientStream::set_repeatable). To their holders it looks
    /// as if the connection was lost.
    pub fn give_up(&self) {
        self.shared().with(|state| state.give_up());
    }

    /// The connection's credit ledger.
    pub fn balance(&self) -> Balance {
        self.shared().with(|state| state.wire().balance())
    }

    /// The account that its streams' pages are charged under.
    pub fn account(&self) -> &Account {
        &self.shared().account
    }

    /// Waits until the connection has ended, and says why.
    pub async fn closed(&self) -> Error {
        loop {
            let lost = self.0.signals.on_end.notified();
            match self.shared().with(|state| state.loss()) {
                Some(loss) => return Error::Lost(loss),
                None => lost.await,
            }
        }
    }

    /// Drops the connection and its streams, with no GOAWAY.
    pub fn abort(&self) {
        self.shared().lose(Loss::Closed);
    }

    fn shared(&self) -> &Arc<Shared> {
        &self.0.shared
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.shared.with(|state| state.leave());
    }
}

/// Counts as so many callers waiting for a slot, for as long as it lives.
struct SlotWaiter<'a>(&'a Shared, i32);

impl<'a> SlotWaiter<'a> {
    fn new(shared: &'a Shared, callers: i32) -> Self {
        shared.with(|state| state.count_callers(callers));
        Self(shared, callers)
    }
}

impl Drop for SlotWaiter<'_> {
    fn drop(&mut self) {
        self.0.with(|state| state.count_callers(-self.1));
    }
}

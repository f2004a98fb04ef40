//! A connection or a line to a storage node that is dialled when needed, redialled when lost, and closed
//! when idle. It rests, or closes, when another needs its memory.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelhaul_model::limits::MAX_LINK_STREAMS;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Code, Dialer};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use crate::channel::Channel;
use crate::link_limit::LinkLimit;
use crate::timers::{DEAD_AFTER, POLL, RECHECK, SUSPECT_AFTER};

pub(crate) fn mux_config() -> keelhaul_mux::Config {
    keelhaul_mux::Config {
        max_streams: MAX_LINK_STREAMS,
        ping_after: SUSPECT_AFTER,
        dead_after: DEAD_AFTER,
        handshake_timeout: DEAD_AFTER,
        ..Default::default()
    }
}

/// What all of a process's links share.
pub(crate) struct Linker {
    pub(crate) dialer: Dialer,
    pub(crate) link_limit: LinkLimit,
    /// A link that has not been used for this long is closed.
    pub(crate) close_after: Duration,
}

pub(crate) struct Link<C> {
    linker: Arc<Linker>,
    name: String,
    address: String,
    state: watch::Sender<State<C>>,
    /// A request found no usable connection.
    needed: Notify,
    /// A request has come since the last check.
    used: AtomicBool,
    /// The checks have slowed down, and the next request must say that it has come.
    dozing: AtomicBool,
    /// The last dial failed, or the connection has gone silent.
    down: AtomicBool,
}

enum State<C> {
    /// No task looks after the link.
    Idle,
    Dialling,
    Open(C),
    /// It is open, but has no memory to work with.
    Resting,
    Failed(Error),
}

impl<C: Channel> Link<C> {
    pub(crate) fn new(linker: Arc<Linker>, name: &str, address: &str) -> Arc<Self> {
        Arc::new(Self {
            linker,
            name: name.to_owned(),
            address: address.to_owned(),
            state: watch::Sender::new(State::Idle),
            needed: Notify::new(),
            used: AtomicBool::new(false),
            dozing: AtomicBool::new(false),
            down: AtomicBool::new(false),
        })
    }

    pub(crate) fn is_down(&self) -> bool {
        self.down.load(Relaxed)
    }

    pub(crate) fn is_open(&self) -> bool {
        matches!(*self.state.borrow(), State::Open(_) | State::Resting)
    }

    /// The open connection, or the result of the next dial.
    pub(crate) async fn connection(self: &Arc<Self>) -> Result<C, Error> {
        match self.open_connection() {
            Some(connection) => Ok(connection),
            None => Box::pin(self.await_dial()).await,
        }
    }

    /// The same, for a request that is not worth a dial.
    pub(crate) fn open_connection(&self) -> Option<C> {
        self.used.store(true, Relaxed);
        if self.dozing.load(Relaxed) {
            self.needed.notify_one();
        }
        self.peek()
    }

    /// The same, which does not count as a use.
    pub(crate) fn peek(&self) -> Option<C> {
        match &*self.state.borrow() {
            State::Open(connection) if connection.is_usable() => Some(connection.clone()),
            _ => None,
        }
    }

    async fn await_dial(self: &Arc<Self>) -> Result<C, Error> {
        let mut state = self.state.subscribe();
        let mut waited = false;
        loop {
            match &*state.borrow_and_update() {
                State::Open(connection) if waited || connection.is_usable() => {
                    return Ok(connection.clone());
                }
                State::Failed(error) if waited => return Err(error.clone()),
                _ => self.needed.notify_one(),
            }
            self.state.send_if_modified(|state| {
                if matches!(state, State::Idle) {
                    *state = State::Dialling;
                    tokio::spawn(self.clone().maintain());
                }
                false
            });
            // This cannot fail: `self` holds the sender.
            let _ = state.changed().await;
            waited = true;
        }
    }

    /// Keeps the link open for as long as it is used. A node that is down is found to be back
    /// here, so no request has to risk its time on finding out.
    async fn maintain(self: Arc<Self>) {
        let (mut last_used, mut resting) = (Instant::now(), None);
        while !self.is_idle(&mut last_used) {
            let permit = self.linker.link_limit.acquire().await;
            let connection = match resting.take() {
                Some((connection, _permits)) => Some(self.wake(connection).await),
                None => self.dial().await,
            };
            sleep(POLL).await;
            match connection {
                Some(connection) if self.watch(&connection, &mut last_used).await => {
                    self.state.send_replace(State::Resting);
                    connection.rest();
                    match permit.and_then(|it| self.linker.link_limit.rest(it)) {
                        Some(permits) if self.is_needed_again(&connection).await => {
                            resting = Some((connection, permits));
                        }
                        _ => break,
                    }
                }
                Some(_) => {}
                None => {
                    drop(permit);
                    self.pause(SUSPECT_AFTER / 2).await;
                }
            }
        }
        self.down.store(false, Relaxed);
        self.state.send_replace(State::Idle);
    }

    async fn is_needed_again(&self, resting: &C) -> bool {
        tokio::select! {
            biased;
            _ = resting.closed() => false,
            () = self.needed.notified() => resting.is_usable(),
            () = sleep(self.linker.close_after) => false,
        }
    }

    async fn wake(&self, connection: C) -> C {
        connection.wake(&self.linker.dialer).await;
        self.state.send_replace(State::Open(connection.clone()));
        connection
    }

    async fn dial(&self) -> Option<C> {
        match self.until_admitted().await {
            Ok(connection) => {
                self.set_down(None);
                self.state.send_replace(State::Open(connection.clone()));
                Some(connection)
            }
            Err(error) => {
                let reason = format!("cannot reach {}: {error}", self.name);
                self.set_down(Some(&reason));
                self.state.send_replace(State::Failed(Error::new(ErrorKind::Unavailable, reason)));
                None
            }
        }
    }

    /// A node that is full of requests has no room for a link until some have ended. It is not down, so
    /// it gets as long as a slow handshake would.
    async fn until_admitted(&self) -> Result<C, keelhaul_mux::Error> {
        let server_name = format!("{}.storage.keelhaul", self.name);
        let deadline = Instant::now() + DEAD_AFTER;
        loop {
            match C::dial(&self.linker.dialer, &self.address, &server_name).await {
                Err(keelhaul_mux::Error::Closed { code: Code::BUSY, .. })
                    if Instant::now() < deadline =>
                {
                    sleep(POLL).await
                }
                dialled => return dialled,
            }
        }
    }

    /// Returns when `connection` can take no more requests, or is no longer wanted. Says whether it
    /// is making room for another link.
    async fn watch(&self, connection: &C, last_used: &mut Instant) -> bool {
        let mut makes_room = false;
        while !makes_room && connection.is_usable() && !self.is_idle(last_used) {
            let is_silent = || connection.silence() > SUSPECT_AFTER;
            // The start of a pause of ours counts as silence, and the answer may be in the socket.
            if is_silent() && !self.is_down() {
                sleep(POLL).await;
            }
            self.set_down(is_silent().then_some("no answer to a ping"));
            let is_quiet = connection.open_requests() == 0 && connection.silence().is_zero();
            let dozes = is_quiet && last_used.elapsed() >= SUSPECT_AFTER / 2;
            self.dozing.store(dozes, Relaxed);
            let pause = if dozes && !self.used.load(Relaxed) { RECHECK } else { SUSPECT_AFTER / 2 };
            tokio::select! {
                _ = connection.closed() => break,
                () = self.linker.link_limit.wanted(), if is_quiet => match connection.open_requests() {
                    0 => makes_room = true,
                    _ => self.linker.link_limit.want(),
                },
                () = self.pause(pause.min(self.linker.close_after)) => {}
            }
        }
        self.dozing.store(false, Relaxed);
        makes_room
    }

    async fn pause(&self, longest: Duration) {
        let _ = tokio::time::timeout(longest, self.needed.notified()).await;
    }

    fn is_idle(&self, last_used: &mut Instant) -> bool {
        if self.used.swap(false, Relaxed) {
            *last_used = Instant::now();
        }
        last_used.elapsed() > self.linker.close_after
    }

    fn set_down(&self, reason: Option<&str>) {
        match (self.down.swap(reason.is_some(), Relaxed), reason) {
            (false, Some(reason)) => {
                tracing::warn!(node = self.name, reason, "storage link is down")
            }
            (true, None) => tracing::info!(node = self.name, "storage link is back"),
            _ => {}
        }
    }
}

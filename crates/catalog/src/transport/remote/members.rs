//! Which member of a shard to talk to.
//!
//! A wrong choice gets a refusal and never a wrong answer, so this is only about speed. The members
//! are *probed* for their status when a request fails or is slow, and a healthy shard sees no probes.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::level;
use keelhaul_model::{ShardId, Term};
use keelhaul_mux::{Connection, Dialer, Health, Line, await_peer};
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::memory::Memory;
use super::protocol::{Hello, Proof, Request, Response, Status, explain};
use super::round_trip::RoundTrip;
use super::trial::Trials;
use crate::timers::{POLL, SILENT_AFTER, SUSPECT_AFTER};
use crate::transport::Fault;

/// Every member's certificate has this name, whatever its address.
const SERVER_NAME: &str = "catalog.keelhaul";
/// Trying a slow witness again delays a few reads by a millisecond, and nothing is gained by it.
const COOLDOWNS: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(60);
/// The times after which a leader is doubted suit round trips up to this long. Beyond it they grow in proportion, up
/// to so many times.
const SHORT_TRIP: Duration = Duration::from_micros(2500);
const MOST_STRETCH: f64 = 5.0;

pub(super) struct Members {
    dialer: Dialer,
    hello: Bytes,
    pub(super) all: Vec<Member>,
    route: watch::Sender<Option<Route>>,
    /// When a request first found no route, unless there has been one since.
    sought_since: Mutex<Option<Instant>>,
    pub(super) memory: Memory,
    pub(super) trials: Trials,
    /// To the witnesses of reads, so that a slow leader does not lengthen it.
    pub(super) round_trip: RoundTrip,
}

pub(super) struct Member {
    pub(super) address: String,
    /// As a witness of reads. The leader is asked however slow it is, until it fails its trial.
    pub(super) health: Health,
    line: Mutex<Option<Line>>,
    /// For spans and subscriptions. It is dialled when one needs it.
    connection: Arc<tokio::sync::Mutex<Option<Connection>>>,
    /// What it said last, unless it has failed to answer since.
    status: Mutex<Option<Status>>,
    /// Why it could not be dialled, if that was so at the last attempt.
    dial_failure: Mutex<Option<String>>,
    is_probing: AtomicBool,
    /// Another probe has been asked for since the last one began.
    is_probe_due: AtomicBool,
}

/// Where requests go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Route {
    /// An index into [`Members::all`].
    pub(super) member: usize,
    pub(super) term: Term,
    /// The leader does not answer us, so this is a follower that passes requests on.
    pub(super) is_relay: bool,
}

impl Member {
    pub(super) fn is_reachable(&self) -> bool {
        self.status.lock().is_some()
    }

    fn line(&self) -> Option<Line> {
        self.line.lock().clone().filter(Line::is_usable)
    }

    fn describe(&self, why: &str) -> String {
        format!("{}: {why}", self.address)
    }
}

impl Members {
    pub(super) fn new(
        shard: ShardId,
        addresses: &[String],
        dialer: Dialer,
        memory: Memory,
    ) -> Arc<Self> {
        let member = |address: &String| Member {
            address: address.clone(),
            health: Health::new(COOLDOWNS),
            line: Mutex::default(),
            connection: Arc::default(),
            status: Mutex::default(),
            dial_failure: Mutex::default(),
            is_probing: AtomicBool::default(),
            is_probe_due: AtomicBool::default(),
        };
        let (all, hello) = (
            addresses.iter().map(member).collect(),
            Hello { shard, is_client: true, brings_notes: false }.encode_to_vec(),
        );
        let ((route, sought_since, trials, round_trip), hello) = (Default::default(), hello.into());
        Arc::new(Self { dialer, hello, all, route, sought_since, memory, trials, round_trip })
    }

    /// How many members the shard has, by the word of one. The list of addresses may have others.
    pub(super) fn size(&self, index: usize) -> usize {
        self.all[index].status.lock().as_ref().map_or(self.all.len(), |it| it.size as usize)
    }

    /// A `time` that suits a fast network, for this one. Where all members are far, it shows no fault that the leader is.
    pub(super) fn stretch(&self, time: Duration) -> Duration {
        time.mul_f64(self.round_trip.get().div_duration_f64(SHORT_TRIP).clamp(1.0, MOST_STRETCH))
    }

    pub(super) fn current_route(&self) -> Option<Route> {
        *self.route.borrow()
    }

    pub(super) fn reaches_leader(&self) -> bool {
        self.route.borrow().is_some_and(|route| !route.is_relay)
    }

    /// Whether there has been no member to ask for longer than an election takes.
    pub(super) fn is_down(&self) -> bool {
        let is_long = self.sought_since.lock().is_some_and(|it| it.elapsed() >= SILENT_AFTER);
        is_long && self.route.borrow().is_none()
    }

    /// The best member to ask, as soon as there is one. It does not wait for a shard that is down.
    pub(super) async fn route(self: &Arc<Self>) -> Result<Route, Fault> {
        let mut routes = self.route.subscribe();
        loop {
            let route = *routes.borrow_and_update();
            if route.is_none_or(|route| route.is_relay) {
                self.probe_all();
            }
            match route {
                Some(route) => return Ok(route),
                None if self.sought_since.lock().get_or_insert_with(Instant::now).elapsed()
                    >= SILENT_AFTER =>
                {
                    return Err(self.unavailable("a shard has no leader that answers"));
                }
                None => drop(timeout(POLL, routes.changed()).await),
            }
        }
    }

    /// A request for `route` that lacks only its operation.
    pub(super) fn request(&self, route: Route, deadline: Instant, proof: Proof) -> Request {
        let time_left = deadline.saturating_duration_since(Instant::now());
        let time_left_ms = u32::try_from(time_left.as_millis()).unwrap_or(u32::MAX);
        let (relay, shown) = (route.is_relay, self.memory.show());
        Request {
            time_left_ms,
            relay,
            shown,
            proof: proof.into(),
            levels: Some(level::known()),
            ..Request::default()
        }
    }

    /// Returns when requests go to another member than `route`'s.
    pub(super) async fn moved_from(&self, route: Route) {
        let is_elsewhere = |now: &Option<Route>| now.is_some_and(|now| now.member != route.member);
        // `self` holds the sender, so the wait cannot fail.
        let _ = self.route.subscribe().wait_for(is_elsewhere).await;
    }

    /// The fault for a request that was not sent. It also names the members that cannot be dialled.
    pub(super) fn unavailable(&self, why: &str) -> Fault {
        let failures = self.all.iter().filter_map(|member| member.dial_failure.lock().clone());
        Fault::Unavailable(failures.fold(why.to_owned(), |all, next| format!("{all}; {next}")))
    }

    /// Waits for `work` that was sent along `route`, until `deadline` or until the route is of no
    /// further use.
    pub(super) async fn supervise<T>(
        self: &Arc<Self>,
        route: Route,
        deadline: Instant,
        work: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let began = Instant::now();
        let watch = async {
            let suspect_at = began + self.stretch(SUSPECT_AFTER);
            sleep(POLL).await;
            // A follower that takes over still waits for the leader to which it passed the work.
            let has_moved = |now: &Option<Route>| {
                now.is_some_and(|it| {
                    it.term > route.term && (it.member != route.member || route.is_relay)
                })
            };
            let mut routes = self.route.subscribe();
            loop {
                self.is_late(route, began.elapsed());
                let is_suspect = Instant::now() >= suspect_at;
                if is_suspect {
                    self.probe_all();
                }
                if timeout(POLL, routes.wait_for(has_moved)).await.is_ok() {
                    return "the leader changed";
                } else if is_suspect && !self.all[route.member].is_reachable() {
                    return "the member does not answer";
                }
            }
        };
        let why = tokio::select! {
            biased;
            result = work => {
                if result.is_ok() {
                    self.trials.answered(began.elapsed());
                } else {
                    self.probe_all();
                    self.doubt_leader(route);
                }
                return result;
            }
            why = timeout_at(deadline, watch) => why.unwrap_or("no answer in time"),
        };
        Err(Fault::Unknown(format!("{}: {why}", self.all[route.member].address)))
    }

    /// A member's connection. A dial goes on without the caller, who may not stay for a slow one.
    pub(super) async fn connection(&self, index: usize) -> Result<Connection, Fault> {
        let member = &self.all[index];
        let mut kept = member.connection.clone().lock_owned().await;
        if let Some(connection) = kept.clone().filter(Connection::is_usable) {
            return Ok(connection);
        }
        let (dialer, address, hello) =
            (self.dialer.clone(), member.address.clone(), self.hello.clone());
        let dial = tokio::spawn(async move {
            let dialled = dialer.dial(&address, SERVER_NAME, hello).await;
            dialled.map(|it| kept.insert(it.0).clone()).map_err(|error| explain(&error))
        });
        let dialled = dial.await.unwrap_or_else(|error| Err(error.to_string()));
        dialled.map_err(|why| Fault::Unavailable(member.describe(&why)))
    }

    /// One request to one member. Only probes dial its line, since a caller may not stay for a slow dial.
    pub(super) async fn send(&self, index: usize, request: &Request) -> Result<Response, Fault> {
        let member = &self.all[index];
        let result = match member.line() {
            Some(_) if request.has_span() => {
                let connection = Box::pin(self.connection(index)).await?;
                Box::pin(request.send(&connection)).await
            }
            Some(line) => request.call(&line).await,
            None => Err(Fault::Unavailable("there is no connection".into())),
        };
        result.iter().for_each(|response| self.memory.learn(request, response));
        self.learn(index, result.as_ref().ok().map(|response| &response.status));
        match result.and_then(|mut it| it.failure.take().map_or(Ok(it), |it| Err(it.into()))) {
            Ok(response) => Ok(response),
            Err(Fault::Unavailable(why)) => Err(Fault::Unavailable(member.describe(&why))),
            Err(Fault::Unknown(why)) => Err(Fault::Unknown(member.describe(&why))),
        }
    }

    /// A member's status, through a new line if need be.
    pub(super) async fn probe(&self, index: usize) -> Result<Status, Fault> {
        self.probe_with(index, Request { levels: Some(level::known()), ..Request::default() }).await
    }

    async fn probe_with(&self, index: usize, request: Request) -> Result<Status, Fault> {
        let member = &self.all[index];
        let mut probe = std::pin::pin!(async {
            if member.line().is_none() {
                let dialled =
                    self.dialer.dial_line(&member.address, SERVER_NAME, self.hello.clone()).await;
                let dialled = dialled.map_err(|error| member.describe(&explain(&error)));
                *member.dial_failure.lock() = dialled.as_ref().err().cloned();
                let line = dialled.map_err(|why| {
                    self.learn(index, None);
                    Fault::Unavailable(why)
                })?;
                *member.line.lock() = Some(line);
            }
            self.send(index, &request).await.map(|response| response.status)
        });
        if let Ok(result) = await_peer(SILENT_AFTER, &mut probe).await {
            return result;
        }
        self.learn(index, None);
        // The transport ends the wait, and the connection, if the member stays silent.
        probe.await
    }

    pub(super) fn probe_all(self: &Arc<Self>) {
        for (index, member) in self.all.iter().enumerate() {
            member.is_probe_due.store(true, Ordering::Relaxed);
            if !member.is_probing.swap(true, Ordering::Relaxed) {
                tokio::spawn(self.clone().keep_probing(index));
            }
        }
    }

    /// The pause between two probes is spent at the member, which ends it with news of a new leader.
    async fn keep_probing(self: Arc<Self>, index: usize) {
        let member = &self.all[index];
        while member.is_probe_due.swap(false, Ordering::Relaxed) {
            let next = |it: &Status| if it.leader == 0 { it.term } else { it.term.next() };
            let until_led_in = member.status.lock().as_ref().map(|it| next(it).0);
            let (time_left_ms, pause) = (POLL.as_millis() as u32, sleep(POLL));
            _ = self
                .probe_with(index, Request { until_led_in, time_left_ms, ..Request::default() })
                .await;
            pause.await;
        }
        member.is_probing.store(false, Ordering::Relaxed);
    }

    fn learn(&self, index: usize, status: Option<&Status>) {
        let view = |status: &Status| (status.term, status.leader);
        let mut known = self.all[index].status.lock();
        if known.as_ref().map(view) == status.map(view) {
            return;
        }
        *known = status.cloned();
        drop(known);
        self.route.send_if_modified(|route| {
            let best = self.choose();
            let has_changed = std::mem::replace(route, best) != best;
            if has_changed {
                *self.sought_since.lock() = None;
            }
            has_changed
        });
    }

    /// The leader of the latest term that has one, or else one of its followers.
    fn choose(&self) -> Option<Route> {
        let routes = self.all.iter().enumerate().filter_map(|(member, it)| {
            let status = it.status.lock().clone().filter(|status| status.leader != 0)?;
            Some(Route { member, term: status.term, is_relay: !status.leads() })
        });
        routes.max_by_key(|route| (route.term, !route.is_relay))
    }
}

//! Serves the requests of gateways, keepers, storage nodes and the other members.
//!
//! Reads are answered here, from the store, and never wait for the driver or for a sync.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_catalog::is_for_a_load;
use keelhaul_catalog::transport::Fault;
use keelhaul_catalog::transport::remote::protocol::{
    self, Found, Gauge, Operation, Proof, Query, Read, Request, Response,
};
use keelhaul_model::Term;
use keelhaul_model::chunk::Program;
use keelhaul_model::level;
use keelhaul_model::note::{HISTORY_KEY, Mark, Order};
use keelhaul_mux::{Admitted, Charge, Code, Hello, ServerStream, Service};
use keelhaul_node::{LinkThreads, Peer, Role};
use prost::Message as _;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use super::{Caller, Event, Run, blocking};
use crate::engine::{Database, Engine, ReadError, Tier};
use crate::member::{Call, CallError, MemberId, Prefetched, Status, Waiting};
use crate::timers::RETRY_AFTER;

/// The most threads that read the disk for one batch of queries. More shorten the wait for a cold
/// store, and each costs a wake-up.
const THREADS_PER_BATCH: usize = 4;
/// The rows of a span end with the one that takes them past the first, or when memory is short, past
/// the second. That is about what its stream's pages take anyway.
const MOST_ROWS_BYTES: u32 = 1 << 20;
const LEAST_ROWS_BYTES: u32 = 32 << 10;

/// One connection.
pub(super) struct Session {
    caller: Caller,
    /// The leader has answered a call that [came first](Call::is_first) on it.
    is_known: AtomicBool,
    /// What it reads may reach a client. A keeper must go on with repair while nothing is confirmed.
    serves_clients: bool,
}

/// What a request asks of the leader's proof. The fields are those of a [`Call`].
#[derive(Clone, Copy)]
struct Terms {
    proof: Proof,
    shown: Option<Mark>,
    is_first: bool,
    deadline: Instant,
}

impl<E: Engine> Service for Run<E> {
    type Session = Session;

    fn admit(&self, hello: &Hello) -> Result<Admitted<Session>, (Code, Bytes)> {
        let refuse = |reason: String| (Code::UNAUTHENTICATED, Bytes::from(reason));
        let certificate = hello.certificate.as_ref().ok_or_else(|| refuse(String::new()))?;
        let peer = Peer::from_certificate(certificate).map_err(|it| refuse(it.to_string()))?;
        let own = self.server.settings.shard;
        let introduction =
            protocol::Hello::decode(&*hello.payload).ok().filter(|it| it.shard == own);
        let is_client = introduction.as_ref().is_some_and(|it| it.is_client);
        let is_operator =
            is_client && self.server.config.members.iter().any(|member| member.name == peer.name);
        let caller = match peer.role {
            Role::Catalog if is_operator => Caller::Operator,
            Role::Catalog if is_client => Caller::Courier,
            Role::Catalog if introduction.as_ref().is_some_and(|it| it.brings_notes) => {
                Caller::Neighbour
            }
            Role::Catalog => self.recognise(&peer.name, hello.payload.clone()).map_err(refuse)?,
            _ if introduction.is_none() => {
                return Err(refuse(format!("this is a member of shard {own}")));
            }
            Role::Gateway => {
                Caller::Writer(self.server.threads.links.as_ref().and_then(LinkThreads::assign))
            }
            Role::Keeper => Caller::Writer(None),
            Role::Storage => Caller::Reader,
            Role::S3 | Role::Mirror => {
                return Err(refuse("that role is a client of the gateways".into()));
            }
        };
        let serves_clients = peer.role != Role::Keeper;
        let session = Session { caller, is_known: AtomicBool::new(false), serves_clients };
        Ok(Admitted { tenant: peer.role.to_string(), session, welcome: Bytes::new() })
    }

    fn runtime(session: &Session) -> Option<&Handle> {
        match &session.caller {
            Caller::Member(.., raft_thread) => raft_thread.as_ref(),
            Caller::Writer(thread) => thread.as_deref(),
            Caller::Reader | Caller::Operator | Caller::Courier | Caller::Neighbour => None,
        }
    }

    async fn serve(self: Arc<Self>, session: Arc<Session>, opening: Bytes, stream: ServerStream) {
        let Ok(mut request) = protocol::receive::<Request>(opening, &stream).await else { return };
        let _room = self.make_room(&mut request);
        match (&request.operation, &session.caller) {
            (_, Caller::Neighbour) => {}
            (Some(Operation::Link(())), Caller::Member(id, member, _)) => {
                self.receive_messages(*id, member, stream).await;
            }
            (Some(Operation::CopyStore(at_least)), Caller::Member(..)) => {
                self.send_store(*at_least, &stream).await;
            }
            (Some(Operation::Subscribe(())), Caller::Writer(_)) => {
                // It joins first, since the driver dismisses subscribers after the leader changes.
                let subscriber = self.subscribers.join();
                if self.status.read().leader.is_some() {
                    subscriber.serve(&stream).await;
                }
            }
            _ => protocol::respond(&self.respond(request, &session).await, &stream).await,
        }
    }

    async fn serve_call(
        self: Arc<Self>,
        session: Arc<Session>,
        request: Bytes,
        call: keelhaul_mux::Call,
    ) {
        if matches!(session.caller, Caller::Neighbour) {
            return Box::pin(self.serve_neighbour(request, call)).await;
        }
        let Ok(mut request) = Request::decode(request) else { return };
        let _room = self.make_room(&mut request);
        if !(matches!(session.caller, Caller::Reader) && asks_for_many_keys(&request)) {
            return call
                .finish(Code::OK, self.respond(request, &session).await.encode_to_vec().into());
        }
        let response = match self.map_turns.clone().try_acquire_owned() {
            Ok(_turn) => {
                let bytes = Box::pin(self.respond(request, &session)).await.encode_to_vec();
                Bytes::from_owner(InTurn { bytes, _turn })
            }
            Err(_) => self.put_off(&request).encode_to_vec().into(),
        };
        call.finish(Code::OK, response);
    }
}

/// A response that keeps its turn until it has been sent.
struct InTurn {
    bytes: Vec<u8>,
    _turn: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for InTurn {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl<E: Engine> Run<E> {
    async fn respond(&self, request: Request, session: &Session) -> Response {
        let told = request
            .levels
            .filter(|_| matches!(session.caller, Caller::Writer(_) | Caller::Member(..)));
        let generation = self.server.config.node.generation;
        let result = match (&request.operation, &session.caller) {
            _ if let Some(Err(misfit)) = told.map(level::learn) => {
                Err(Fault::Unavailable(misfit.to_string()))
            }
            (None, _) => {
                if let Some(term) = request.until_led_in.map(Term) {
                    let longest =
                        Duration::from_millis(request.time_left_ms.into()).min(RETRY_AFTER);
                    _ = Box::pin(tokio::time::timeout(longest, self.until_led_in(term))).await;
                }
                let mut response = self.response(&self.status.read());
                let floor = self.kept_floor.load(std::sync::atomic::Ordering::SeqCst);
                response.status.program = told.map(|_| Program { floor, ..Program::own() }.into());
                Ok(response)
            }
            (Some(Operation::Reach(list)), Caller::Member(..)) => {
                let answers = self.reach(list).await;
                Ok(Response { answers, ..self.response(&self.status.read()) })
            }
            (Some(Operation::Trial(trial)), Caller::Writer(_)) => {
                let passed = Box::pin(self.stand_trial(trial.clone())).await;
                passed.map(|lag| Response {
                    lag_us: lag.as_micros() as u64,
                    strain_us: self.strain_after(lag).as_micros() as u64,
                    ..self.response(&self.status.read())
                })
            }
            (Some(Operation::Read(read)), Caller::Reader) if is_for_anybody(&read.queries) => {
                // A mark can stop the shard, and this role may change nothing.
                self.carry_out(Request { shown: None, ..request }, session).await
            }
            (Some(Operation::Execute(execute)), Caller::Courier | Caller::Operator)
                if execute.commands.iter().all(|it| is_for_a_load(it, generation)) =>
            {
                self.carry_out(Request { shown: None, ..request }, session).await
            }
            // It can do no more harm with this than with a note.
            (
                &Some(Operation::Order(Order { must_have: must_have @ Some(_), .. })),
                Caller::Reader,
            ) => {
                let operation = Some(Operation::Order(Order { must_have, ..Order::default() }));
                self.carry_out(Request { operation, ..request }, session).await
            }
            (
                Some(Operation::Read(_) | Operation::Execute(_) | Operation::Order(_)),
                Caller::Writer(_) | Caller::Member(..),
            )
            | (Some(Operation::Order(_)), Caller::Operator) => {
                self.carry_out(request, session).await
            }
            _ => Err(Fault::Unavailable("this node's role does not allow that request".into())),
        };
        let failed = |fault: Fault| Response {
            failure: Some(fault.into()),
            ..self.response(&self.status.read())
        };
        result.unwrap_or_else(failed)
    }

    /// Charges for the rows that a request may be answered with. If the budget is short, it asks for
    /// fewer instead of waiting, so a caller that does not read its answers holds up no other.
    fn make_room(&self, request: &mut Request) -> Option<Charge> {
        let Some(Operation::Read(read)) = &mut request.operation else { return None };
        let spans = read.queries.iter_mut().filter_map(|query| query.span.as_mut());
        let mut spans = Vec::from_iter(spans.filter(|span| span.limit > Some(0)));
        if spans.is_empty() {
            return None;
        }
        // The rows are held once as they were read, and once as they are sent.
        let bytes = 2 * spans.len() as u64 * u64::from(MOST_ROWS_BYTES);
        let charge = self.server.node.budget().try_charge(bytes);
        let most = if charge.is_some() { MOST_ROWS_BYTES } else { LEAST_ROWS_BYTES };
        spans.iter_mut().for_each(|it| it.max_bytes = Some(it.max_bytes.unwrap_or(most).min(most)));
        charge
    }

    /// A failure would have the caller look for another leader.
    fn put_off(&self, request: &Request) -> Response {
        let found = vec![Found { is_put_off: true, ..Found::default() }; queries_of(request).len()];
        Response { found, ..self.response(&self.status.read()) }
    }

    fn response(&self, status: &Status) -> Response {
        let settings = &self.server.settings;
        let status = protocol::Status {
            shard: settings.shard,
            member: settings.id.0,
            size: settings.size as u32,
            term: status.term,
            leader: status.leader.map_or(0, |id| id.0),
            applied: status.applied.position.index,
            waiting: status.waiting.map(|reason| self.explain(reason)),
            creation: self.creation.digest(),
            is_full: status.is_full,
            unheard: status.unheard.into(),
            is_slow: status.is_slow,
            may_grow: self.server.listed.borrow().members.len() > settings.size,
            has_served: self.creation.has_served(),
            wall_ms: keelhaul_model::now_ms(),
            boot_id: keelhaul_node::machine::boot_id().into(),
            start_obstacle: keelhaul_node::next_start::obstacle(),
            program: None,
        };
        Response { status, ..Response::default() }
    }

    /// Waits until this member knows a leader of `term`, or of a later one.
    async fn until_led_in(&self, term: Term) {
        loop {
            let (changed, status) = (self.status_changed.notified(), *self.status.read());
            if status.leader.is_some() && status.term >= term {
                return;
            }
            changed.await;
        }
    }

    /// Waits until this member, as the leader of `term`, has [secured](Status::secured) `index`.
    async fn until_secured(&self, term: Term, index: u64, deadline: Instant) -> Result<(), Fault> {
        loop {
            let (changed, status) = (self.status_changed.notified(), *self.status.read());
            if status.term != term || status.leader != Some(self.server.settings.id) {
                return Err(CallError::NotLeader.into());
            } else if status.secured >= index {
                return Ok(());
            } else if tokio::time::timeout_at(deadline.into(), changed).await.is_err() {
                return Err(Fault::Unavailable(CallError::Unconfirmed.to_string()));
            }
        }
    }

    fn explain(&self, reason: Waiting) -> String {
        if reason == Waiting::Word {
            return format!(
                "{reason}. If none was put back from a copy or a snapshot, run `touch '{}'` on its \
                 machine. If one was, that may serve old data and lose confirmed writes",
                self.override_file()
            );
        }
        let names = self.creation.strangers().into_iter().map(|id| self.member(id).name);
        match Vec::from_iter(names).join(", ") {
            names if names.is_empty() => reason.to_string(),
            names => {
                format!("{reason}; its folder is of another creation of the shard than {names}")
            }
        }
    }

    async fn carry_out(&self, request: Request, session: &Session) -> Result<Response, Fault> {
        let deadline = Instant::now() + Duration::from_millis(request.time_left_ms.into());
        let leader = self.status.read().leader;
        match leader {
            Some(leader) if leader == self.server.settings.id => {}
            Some(leader) if request.relay => return self.relay(leader, request).await,
            _ => return Err(CallError::NotLeader.into()),
        }
        let shown = request.shown.filter(|it| it.creation == self.creation.digest());
        let is_first = !session.is_known.load(Ordering::Relaxed);
        let terms =
            Terms { proof: request.proof(), shown: shown.map(|it| it.mark), is_first, deadline };
        let response = match request.operation {
            Some(Operation::Read(read)) => self.read(read, terms, session).await?,
            Some(Operation::Execute(execute)) => {
                let answers = self.execute(execute.commands, terms).await?;
                let status = *self.status.read();
                Response { answers, mark: status.secured_mark, ..self.response(&status) }
            }
            Some(Operation::Order(mut order)) => {
                let links_to_try = order.links_to_try.take();
                let mut standing = self.order(order).await.ok_or(CallError::NotLeader)?;
                if let Some(list) = links_to_try {
                    standing.broken_links = Box::pin(self.broken_links(&list)).await;
                }
                let standing = Some(standing);
                return Ok(Response { standing, ..self.response(&self.status.read()) });
            }
            _ => return Ok(self.response(&self.status.read())),
        };
        session.is_known.store(true, Ordering::Relaxed);
        Ok(response)
    }

    /// Passes a request on as any client would send it. It is never passed on twice.
    async fn relay(&self, leader: MemberId, request: Request) -> Result<Response, Fault> {
        let connection = self.peers.connection(leader).ok_or(CallError::NotLeader)?;
        let mut request = Request { relay: false, ..request };
        if let Some(Operation::Read(read)) = &mut request.operation {
            read.through_log = true;
        }
        let response = request.send(&connection).await?;
        Ok(Response { status: self.response(&self.status.read()).status, ..response })
    }

    async fn execute(&self, commands: Vec<Bytes>, terms: Terms) -> Result<Vec<Bytes>, Fault> {
        let Terms { proof, shown, is_first, deadline } = terms;
        let (server, commands) = (self.server.clone(), Arc::<[Bytes]>::from(commands));
        let (index, to_read) = (self.status.read().applied.position.index, commands.clone());
        let prefetch = move |store: &E::Database, tier| {
            Prefetched::read(&server.settings, &to_read, index, |key| store.get_from(tier, key))
        };
        let prefetched = self.look_up(Tier::Memory, deadline, prefetch).await?;
        self.heat.add(prefetched.keys(), Gauge::READS_PER_WRITE);
        for file in prefetched.files.clone().into_iter().filter(|file| !file.is_empty()) {
            let check =
                move |store: &E::Database, _| store.can_ingest(&file).map_err(ReadError::Disk);
            if !self.look_up(Tier::Disk, deadline, check).await? {
                return Err(Fault::Unavailable("a file to be ingested is damaged".into()));
            }
        }

        let (caller, answer) = oneshot::channel();
        let commands = commands.to_vec();
        let call = Call { commands, deadline, prefetched, proof, shown, is_first, caller };
        self.tell(Event::Call(call)).await;
        let answers = driver_answer(&self.inbox, answer).await.ok_or(CallError::Unknown)??;
        self.server.metrics.commands.inc_by(answers.len() as u64);
        Ok(answers)
    }

    /// Most reads need nothing of the driver. The rest go through the log first, as a command that
    /// changes nothing.
    async fn read(&self, read: Read, terms: Terms, session: &Session) -> Result<Response, Fault> {
        let Status { is_serving, mark, secured_mark, .. } = *self.status.read();
        let is_passed = |shown: Mark| {
            [mark, secured_mark]
                .iter()
                .flatten()
                .any(|own| own.reign_id == shown.reign_id && own.write >= shown.write)
        };
        if read.through_log || !is_serving || terms.is_first || !terms.shown.is_none_or(is_passed) {
            self.execute(Vec::new(), Terms { proof: Proof::None, ..terms }).await?;
        }
        // The status is taken first, so the store is at least as new as it says.
        let status = *self.status.read();
        if !status.is_serving {
            return Err(CallError::NotLeader.into());
        }
        let mut found = self.find(&read.queries, terms.deadline).await?;
        for (found, query) in found.iter_mut().zip(&read.queries) {
            self.heat.add(query.keys.iter(), 1);
            if let Some((span, gauge)) = query.span.as_ref().zip(found.gauge.as_mut()) {
                self.heat.read(&span.start, gauge);
            }
        }
        // This one is taken last, so it knows of every write that was read.
        let Status { is_all_confirmed, mut is_confirmed, last_unawaited, .. } = *self.status.read();
        let lacks_witnesses = status.mark.is_none() && terms.proof != Proof::None;
        if lacks_witnesses || terms.proof == Proof::Confirmed && !is_all_confirmed {
            self.execute(Vec::new(), Terms { shown: None, is_first: false, ..terms }).await?;
            is_confirmed = true;
        } else if terms.proof == Proof::None {
            let is_affected = |(found, query): (&Found, &Query)| {
                self.unsecured.affects(&Query { incidental: 0, ..query.clone() }, found)
            };
            let awaited =
                if found.iter().zip(&read.queries).any(is_affected) { last_unawaited } else { 0 };
            self.until_secured(status.term, awaited, terms.deadline).await?;
        } else if terms.proof == Proof::Usual && session.serves_clients {
            // To wait here would hold up the rest of the batch, and the batches behind it.
            for (found, query) in found.iter_mut().zip(&read.queries) {
                if self.unconfirmed.affects(query, found)
                    && !(query.may_precede
                        && self.unconfirmed.rewind(&status.applied, query, found))
                {
                    *found = Found { is_withheld: true, ..Found::default() };
                }
            }
        }
        let clock_ms = status.applied.clock_ms;
        let period_ms = self.server.settings.clock_period.as_millis() as u64;
        let found = found.into_iter().map(|it| Found { clock_ms, period_ms, is_confirmed, ..it });
        self.server.metrics.queries.inc_by(found.len() as u64);
        Ok(Response { found: found.collect(), mark: status.secured_mark, ..self.response(&status) })
    }

    /// Answers `queries` together if they need no disk. Otherwise they are divided among several
    /// threads, so that their waits for the disk overlap.
    async fn find(&self, queries: &[Query], deadline: Instant) -> Result<Vec<Found>, Fault> {
        let first = if has_span(queries) { Tier::Disk } else { Tier::Memory };
        if first == Tier::Memory
            && let Ok(found) = self.store().query(first, queries)
        {
            return Ok(found);
        }
        let parts = queries.chunks(queries.len().div_ceil(THREADS_PER_BATCH).max(1)).map(|part| {
            let part = part.to_vec();
            self.look_up(first, deadline, move |store, tier| {
                let mut found = store.query(tier, &part)?;
                for (found, query) in found.iter_mut().zip(&part) {
                    if let Some(sieve) = &query.sieve {
                        found.rows.retain(|row| sieve.passes_row(&row.key, &row.value));
                    }
                }
                Ok(found)
            })
        });
        let parts = join_all(parts).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        Ok(parts.into_iter().flatten().collect())
    }

    /// Runs `read` here if all that it needs is in memory, and otherwise on a thread that may block.
    pub(super) async fn look_up<T: Send + 'static>(
        &self,
        first: Tier,
        deadline: Instant,
        read: impl Fn(&E::Database, Tier) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Fault> {
        let store = self.store();
        if first == Tier::Memory
            && let Ok(found) = read(&store, Tier::Memory)
        {
            return Ok(found);
        }
        let reads = self.reads.clone();
        let read = move || reads.time(|| read(&store, Tier::Disk));
        let from_disk = move || match (Instant::now() < deadline).then(read) {
            Some(Err(ReadError::Disk(error))) => Err(error),
            result => Ok(result.and_then(Result::ok)),
        };
        match blocking(from_disk).await {
            Ok(Some(found)) => Ok(found),
            Ok(None) => {
                self.server.metrics.dropped_requests.inc();
                Err(CallError::Overloaded.into())
            }
            Err(error) => {
                self.tell(Event::Failed(error.clone())).await;
                Err(Fault::Unavailable(error.to_string()))
            }
        }
    }
}

/// `None` if the driver has ended. A call that is put in the inbox at that very moment stays there for
/// as long as the run does. Its caller holds the run, so it must not wait for the call to be dropped.
pub(super) async fn driver_answer<E, T>(
    inbox: &mpsc::Sender<E>,
    answer: oneshot::Receiver<T>,
) -> Option<T> {
    tokio::select! {
        biased;
        answer = answer => answer.ok(),
        () = inbox.closed() => None,
    }
}

fn queries_of(request: &Request) -> &[Query] {
    match &request.operation {
        Some(Operation::Read(read)) => &read.queries,
        _ => &[],
    }
}

fn asks_for_many_keys(request: &Request) -> bool {
    queries_of(request).iter().any(|it| it.keys.len() > protocol::MANY_KEYS)
}

fn has_span(queries: &[Query]) -> bool {
    queries.iter().any(|query| query.span.is_some())
}

/// The history has the key with which tails are signed.
fn is_for_anybody(queries: &[Query]) -> bool {
    !has_span(queries) && queries.iter().flat_map(|query| &query.keys).all(|key| key != HISTORY_KEY)
}

impl From<CallError> for Fault {
    fn from(error: CallError) -> Self {
        match error {
            CallError::NotLeader | CallError::Overloaded | CallError::Unproven => {
                Self::Unavailable(error.to_string())
            }
            CallError::Unknown | CallError::Unconfirmed => Self::Unknown(error.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_call_that_reaches_the_inbox_as_the_driver_ends_is_not_waited_for() {
        let ((inbox, events), (caller, answer)) = (mpsc::channel(1), oneshot::channel::<()>());
        // These are the two halves of a `send`.
        let place = inbox.reserve().await.unwrap();
        drop(events);
        place.send(caller);
        let waited = tokio::time::timeout(Duration::from_secs(5), driver_answer(&inbox, answer));
        assert_eq!(waited.await, Ok(None), "the caller keeps the run's files open");
    }
}

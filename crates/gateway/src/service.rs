//! Admits connections, and hands each request to the code for its operation.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, TryFutureExt};
use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Request, Via, Welcome};
use keelhaul_model::{Error, ErrorKind, Outcome, now_ms};
use keelhaul_mux::{Admitted, Budget, Code, Hello, Probe, ServerStream, Service};
use keelhaul_queue::RequestContext;
use prost::Message;
use tracing::Instrument;

use crate::access_log::{self, Entry};
use crate::admission::Admission;
use crate::call::{Answer, Call, CallParts, encode, gone};
use crate::cpu_queue::Step;
use crate::memory::{Footprint, REQUEST_EXPANSION};
use crate::metrics::{Activity, Kind};

use crate::clock::Reading;
use crate::session::Session;
use crate::state::Gateway;
use crate::timers::CHECK_EVERY;
use crate::{
    admin, clock, context, copy, follow, get, multipart, names, price, put, revoking, settings,
    trial, validate, versions, wait,
};

/// How much of a WELCOME the gateways' addresses may take, which is enough for about 400. A client takes
/// any that it is told of later for new ones, and moves connections to them.
const MAX_WELCOME_BYTES: usize = keelhaul_mux::MAX_MESSAGE - 1024;

/// For each connection that asks. With this many, a put that waits for a disk holds up no get.
const RESERVED_SLOTS: u32 = 4;

/// Shorter logs more of an outage's failures, and fills the log sooner.
const WARNING_SPACING_MS: u64 = 100;

impl Call<'_> {
    async fn admit(self) -> Result<(), Error> {
        revoking::check(self).await?;
        let step = match self.activity.kind() {
            // An operator who is only watching is not refused, and does not count as a second tenant.
            Kind::Admin => return Ok(()),
            _ if self.is_resumed_download => Step::BeginDownload,
            _ if !self.context.priority.is_small() => Step::BeginUpload,
            Kind::Get
            | Kind::WaitingGet
            | Kind::Follow
            | Kind::Head
            | Kind::Trial
            | Kind::Rejected => Step::Lookup,
            _ => Step::Write,
        };
        self.gateway.standing.check().await?;
        // A gateway that has just started may only now have heard the storage nodes' date.
        clock::check_unexpired(self.gateway, &self.session.pass.claims)?;
        let gone = || self.stream.closed().map(gone);
        let ticket = self.gateway.cpu.admit(self.context, step, gone).await?;
        ticket.into_iter().for_each(|it| self.ticket.set(it));
        if !self.context.priority.is_small() {
            self.become_transfer();
        }
        Ok(())
    }

    fn finish(self, answer: Answer) {
        let (code, payload) = match answer {
            Ok(payload) => {
                log_success(self.context, self.activity);
                (Code::OK, payload)
            }
            Err(error) => {
                note_failure(self, &error);
                error.encode()
            }
        };
        match self.activity.kind() {
            // A small download is answered while its blocks are still queued.
            Kind::Get | Kind::WaitingGet => self.stream.finish_repeatable(code, payload),
            _ => self.stream.finish(code, payload),
        }
    }
}

impl Service for Gateway {
    type Session = Session;

    fn admit(&self, hello: &Hello) -> Result<Admitted<Session>, (Code, Bytes)> {
        let now = Reading::now(self);
        let session = Session::authenticate(&hello.payload, hello.address, &self.access, now)
            .map_err(|error| {
                tracing::debug!(address = %hello.address, %error, "refused a connection");
                error.encode()
            })?;
        let welcome = self.welcome(&session);
        Ok(Admitted { tenant: session.pass.claims.tenant.clone(), session, welcome })
    }

    fn reserved_slots(session: &Session) -> u32 {
        if session.wants_reserved_slots { RESERVED_SLOTS } else { 0 }
    }

    fn own_budget(&self, session: &Session) -> Option<&Budget> {
        self.memory.for_an_operator().filter(|_| session.pass.is_for_operator)
    }

    fn connected(&self, session: &Session, probe: Probe) {
        self.access.watch(session.pass.clone(), probe.clone());
        self.standing.add(probe.clone());
        self.welcomes.add(session.began, probe.clone());
        self.observer.add(session.client(), probe);
    }

    fn refused(self: &Arc<Self>, session: &Arc<Session>, request: Bytes) {
        let (id, _, via, Ok(operation)) = decode(request) else { return };
        let meter = self.metrics.usage.begin(&session.pass.claims.tenant, None);
        let activity = Arc::new(Activity::new(id, Some(&operation), meter));
        if let Some(mut entry) = Entry::begin(self, (session, &activity), &operation, via) {
            entry.end(&Err(ErrorKind::Draining.into()));
        }
    }

    /// What lives across an await here is part of what every parked stream costs.
    #[allow(clippy::manual_async_fn, reason = "an async fn keeps two copies of its arguments")]
    fn serve(
        self: Arc<Self>,
        session: Arc<Session>,
        mut request: Bytes,
        stream: ServerStream,
    ) -> impl Future<Output = ()> + Send + 'static {
        async move {
            if keelhaul_model::defect::Defect::Panics.is_planted() {
                use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
                static REQUESTS: AtomicU64 = AtomicU64::new(0);
                assert!(REQUESTS.fetch_add(1, Relaxed) % 50 != 49, "a planted panic");
            }
            let (context, activity, parts, mut entry);
            let footprint = Footprint::default();
            let work = {
                let request_bytes = request.len();
                let (id, time_left_ms, via, operation) = decode(mem::take(&mut request));
                let whose = (session.tenant, session.turn(via.as_deref()));
                context = context::of(id, whose, time_left_ms, operation.as_ref().ok());
                let known = operation.as_ref().ok();
                let meter = self.metrics.usage.begin(&session.pass.claims.tenant, known);
                activity = Arc::new(Activity::new(id, known, meter));
                entry = known.and_then(|it| Entry::begin(&self, (&session, &activity), it, via));
                parts = CallParts {
                    gateway: &self,
                    session: &session,
                    stream: &stream,
                    activity: &activity,
                    footprint: &footprint,
                    context: &context,
                    is_resumed_download: known.is_some_and(context::is_resumed_download),
                    is_transfer: false.into(),
                    ticket: Default::default(),
                };
                let call = Call(&parts);
                let work = operation.and_then(|it| dispatch(call, it, request_bytes));
                let work = work.unwrap_or_else(|error| ready(Err(error)).boxed());
                // Even a disabled span would make every parked stream larger.
                let span = context.debug_span();
                if span.is_disabled() { work } else { work.instrument(span).boxed() }
            };
            stream.set_label(activity.clone());
            let in_flight = self.metrics.begin(activity.kind());
            self.metrics.hot_names.count(&session.pass.claims.tenant, activity.object());
            let answer = Call(&parts).admit().and_then(|()| work).await;
            if let Some(ticket) = parts.ticket.take() {
                let is_small = context.deadline.is_some() && activity.moved_bytes() <= SMALL_BYTES;
                self.cpu.end(ticket, is_small);
            }
            in_flight
                .end(answer.as_ref().map_or_else(Error::outcome, |_| Outcome::Done), &activity);
            self.metrics.usage.end(&session.pass.claims.tenant, &activity, answer.is_ok());
            // The record is made before the client can have its answer.
            if let Some(mut entry) = entry.take() {
                entry.end(&answer);
            }
            Call(&parts).finish(answer);
        }
    }
}

impl Gateway {
    /// Fetches the map whenever a storage node's answer casts doubt on it. Never returns.
    pub(crate) async fn refresh_map_when_doubted(&self) {
        loop {
            self.storage.map_doubted().await;
            if let Err(error) = self.catalog.refresh_map().await {
                tracing::debug!(%error, "could not refresh the cluster map");
            }
            // However many requests doubt the map, the root shard is asked no more often than this.
            tokio::time::sleep(CHECK_EVERY / 4).await;
        }
    }

    /// Assigns gateways round-robin. Each welcome rotates the list by the number of connections that
    /// the previous client asked for, so clients that take the first entries spread evenly (O-2).
    fn welcome(&self, session: &Session) -> Bytes {
        let map = self.maps.borrow().clone();
        let mut bytes = 0;
        let next_gateway =
            self.next_gateway.fetch_add(session.wanted_gateways.into(), Ordering::Relaxed);
        let first = next_gateway.checked_rem(map.gateways.len() as u64).unwrap_or(0);
        let (before, after) = map.gateways.split_at(first as usize);
        let gateways = (after.iter().chain(before))
            .map(|gateway| gateway.address.clone())
            .take_while(|address| {
                bytes += prost::encoding::string::encoded_len(1, address);
                bytes <= MAX_WELCOME_BYTES
            })
            .collect();
        let (gateway, stripe_bytes) = (self.node.name().to_owned(), self.storage.stripe_bytes());
        let cut_off = self.standing.is_cut_off();
        encode(&Welcome {
            gateway,
            time_ms: session.began.date_ms,
            skipped_ms: session.began.skipped_ms,
            gateways,
            stripe_bytes,
            cut_off,
            origin: Some(session.began.origin),
            max_streams: self.max_streams,
            grace_ms: map.keeper.grace_ms,
        })
    }
}

/// The request's id and time left, or 0 if they are not to be had, whom it is for, and its operation.
fn decode(request: Bytes) -> (u64, u32, Option<Box<Via>>, Result<Operation, Error>) {
    let unknown = || Error::new(ErrorKind::Unsupported, "this gateway does not know the operation");
    match Request::decode(request) {
        Ok(Request { id, time_left_ms, via, operation }) => {
            (id, time_left_ms, via, operation.ok_or_else(unknown))
        }
        Err(error) => (0, 0, None, Err(validate::undecodable(error))),
    }
}

/// Each operation's future is boxed, so that a parked stream pays only for its own.
fn dispatch(
    call: Call<'_>,
    operation: Operation,
    request_bytes: usize,
) -> Result<BoxFuture<'_, Answer>, Error> {
    if call.session.pass.is_for_operator
        && !matches!(call.activity.kind(), Kind::Admin | Kind::Trial)
    {
        return Err(validate::invalid("this connection is only for an operator's requests"));
    }
    // Blocks that nobody reads would keep their pages for as long as the client liked (O-4).
    let takes_body = matches!(operation, Operation::Put(_) | Operation::AdminApply(_));
    if !takes_body && !call.stream.decline_body() {
        return Err(validate::invalid("this request has no body"));
    }
    let admission = Admission::on_arrival();
    admission
        .insist(call.try_hold(REQUEST_EXPANSION * request_bytes as u64 + price::of(&operation)))?;
    Ok(match operation {
        Operation::Put(put) => put::put(call, Box::new(put)).boxed(),
        Operation::Get(get) if get.wait_ms > 0 => wait::get(call, admission, get).boxed(),
        Operation::Get(get) => get::get(call, admission, get).boxed(),
        Operation::Follow(it) => follow::follow(call, admission, it).boxed(),
        Operation::Copy(copy) => copy::copy(call, copy).boxed(),
        Operation::Head(head) => call.work(move || names::head(call, head)).boxed(),
        Operation::Probe(probe) => call.work(move || names::probe(call, probe)).boxed(),
        Operation::Trial(it) => call.work(move || trial::stand(call, it)).boxed(),
        Operation::Delete(delete) => call.work(move || names::delete(call, delete)).boxed(),
        Operation::List(list) => names::list(call, list).boxed(),
        Operation::Set(it) => versions::set(call, it).boxed(),
        Operation::RemoveVersion(it) => versions::remove(call, it).boxed(),
        Operation::ListVersions(it) => versions::list(call, it).boxed(),
        Operation::Watch(watch) => wait::watch(call, admission, watch).boxed(),
        Operation::CreateBucket(create) => names::create_bucket(call, create).boxed(),
        Operation::DeleteBucket(delete) => names::delete_bucket(call, delete).boxed(),
        Operation::ConfigureBucket(it) => settings::configure(call, it).boxed(),
        Operation::MirrorPlaces(it) => crate::mirrors::places(call, it).boxed(),
        Operation::ReportRefusal(it) => {
            ready(access_log::setting::report_refusal(call, &it)).boxed()
        }
        Operation::ListBuckets(list) => names::list_buckets(call, list).boxed(),
        Operation::ListUsage(list) => crate::quotas::list_usage(call, list).boxed(),
        Operation::CreateMultipart(it) => call.work(move || multipart::create(call, it)).boxed(),
        Operation::CompleteMultipart(it) => multipart::complete(call, it).boxed(),
        Operation::AbortMultipart(it) => call.work(move || multipart::abort(call, it)).boxed(),
        Operation::ListParts(it) => multipart::list_parts(call, it).boxed(),
        Operation::ListMultiparts(it) => multipart::list(call, it).boxed(),
        Operation::AdminStatus(_) => admin::status(call).boxed(),
        Operation::AdminView(view) => admin::view(call, view).boxed(),
        Operation::AdminPolicy(it) => admin::policy(call, it).boxed(),
        Operation::AdminApply(apply) => admin::apply(call, admission, apply).boxed(),
    })
}

fn log_success(context: &RequestContext, activity: &Activity) {
    let _span = context.debug_span().entered();
    tracing::debug!(

        operation = activity.kind().name(),
        bytes = activity.moved_bytes(),
        took = ?activity.started.elapsed(),
        "served a request"
    );
}

/// The cluster's own failures are an operator's business; a client's mistakes are not. An outage
/// fails thousands of requests a second, so only a sample gets a warning.
fn note_failure(call: Call<'_>, error: &Error) {
    use ErrorKind::{Busy, Cancelled, Internal, OutcomeUnknown, StorageFull, Unavailable};
    static WARNED_IN: AtomicU64 = AtomicU64::new(0);
    let (metrics, context, kind) = (&call.gateway.metrics, call.context, call.activity.kind());
    let period = now_ms() / WARNING_SPACING_MS;

    // It has cost its client nothing.
    if matches!(kind, Kind::Trial) {
        return;
    }
    let has_timed_out = error.kind == Cancelled
        && context.is_expired()
        && !call.is_transfer.load(Ordering::Relaxed);
    let is_ours = has_timed_out
        || matches!(error.kind, Internal | OutcomeUnknown | StorageFull | Unavailable)
            && !error.over_quota;
    metrics.refusals.inc_by((error.kind == Busy).into());
    metrics.failures.inc_by(is_ours.into());
    if is_ours && WARNED_IN.swap(period, Ordering::Relaxed) != period {
        let _span = context.span().entered();
        tracing::warn!(operation = kind.name(), %error, "a request failed");
    } else {
        let _span = context.debug_span().entered();
        tracing::debug!(operation = kind.name(), %error, "a request failed");
    }
}

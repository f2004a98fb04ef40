//! Admits connections, and hands each request to the code for its operation.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use keelhaul_catalog::Catalog;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Request, Welcome};
use keelhaul_model::{Error, ErrorKind, Outcome};
use keelhaul_mux::{Admitted, Code, Hello, Service, Stream};
use keelhaul_node::Node;
use keelhaul_node::token::Verifier;
use keelhaul_replicas::Replicas;
use prost::Message;
use tokio::sync::watch;

use crate::metrics::{Kind, Metrics};
use crate::session::Session;
use crate::{admin, copy, get, multipart, names, put, validate};

/// How many other gateways a WELCOME names, and how many bytes of it they may take.
const MAX_WELCOME_GATEWAYS: usize = 64;
const MAX_WELCOME_BYTES: usize = 4096;

/// The least time between two refreshes of the map, however many requests doubt it.
const MAP_REFRESH_SPACING: Duration = Duration::from_millis(100);

const WARNING_SPACING_MS: u64 = 100;

/// What all of a gateway's streams share.
pub(crate) struct Gateway {
    pub(crate) node: Node,
    pub(crate) verifier: Verifier,
    pub(crate) catalog: Catalog,
    pub(crate) maps: watch::Receiver<Arc<ClusterMap>>,
    pub(crate) replicas: Replicas,
    pub(crate) metrics: Metrics,
    /// How far round the list of gateways this one has dealt.
    pub(crate) dealt: AtomicU64,
}

/// One request that is being served.
#[derive(Clone, Copy)]
pub(crate) struct Call<'a> {
    pub(crate) gateway: &'a Gateway,
    pub(crate) session: &'a Session,
    pub(crate) stream: &'a Stream,
    /// The client's name for it, for logs.
    pub(crate) id: u64,
}

/// The payload of a successful CLOSE, or why there is none.
pub(crate) type Answer = Result<Bytes, Error>;

impl Service for Gateway {
    type Session = Session;

    fn admit(&self, hello: &Hello) -> Result<Admitted<Session>, (Code, Bytes)> {
        let session = Session::authenticate(&hello.payload, &self.verifier).map_err(|error| {
            tracing::debug!(address = %hello.address, %error, "refused a connection");
            error.encode()
        })?;
        let welcome = self.welcome(session.homes);
        Ok(Admitted { tenant: session.claims.tenant.clone(), session, welcome })
    }

    async fn serve(self: Arc<Self>, session: Arc<Session>, request: Bytes, stream: Stream) {
        let started = Instant::now();
        let (id, (kind, work)) = match decode(request, &session) {
            Ok((id, operation)) => (
                id,
                dispatch(
                    Call { gateway: &self, session: &session, stream: &stream, id },
                    operation,
                ),
            ),
            Err(error) => (0, (Kind::Rejected, ready(Err(error)).boxed())),
        };
        let in_flight = self.metrics.begin(kind);
        let answer = work.await;
        in_flight.end(answer.as_ref().map_or_else(Error::outcome, |_| Outcome::Done), started);
        let (code, payload) = match answer {
            Ok(payload) => (Code::OK, payload),
            Err(error) => {
                log_failure(id, kind, &error);
                error.encode()
            }
        };
        stream.finish(code, payload);
    }
}

impl Gateway {
    /// Fetches the map whenever a storage node's answer casts doubt on it. Never returns.
    pub(crate) async fn refresh_map_when_doubted(&self) {
        loop {
            self.replicas.map_doubted().await;
            if let Err(error) = self.catalog.refresh_map().await {
                tracing::debug!(%error, "could not refresh the cluster map");
            }
            tokio::time::sleep(MAP_REFRESH_SPACING).await;
        }
    }

    /// Clients that know nothing of each other spread evenly if each takes its `homes` from the head
    /// of the list, since the list starts where the last such client's homes ended (O-2).
    fn welcome(&self, homes: u32) -> Bytes {
        let map = self.maps.borrow().clone();
        let mut bytes = 0;
        let dealt = self.dealt.fetch_add(homes.into(), Ordering::Relaxed);
        let first = dealt.checked_rem(map.gateways.len() as u64).unwrap_or(0);
        let (before, after) = map.gateways.split_at(first as usize);
        let gateways = (after.iter().chain(before).take(MAX_WELCOME_GATEWAYS))
            .map(|gateway| gateway.address.clone())
            .take_while(|address| {
                bytes += address.len();
                bytes <= MAX_WELCOME_BYTES
            })
            .collect();
        encode(&Welcome { gateway: self.node.name().to_owned(), time_ms: now_ms(), gateways })
    }
}

fn decode(request: Bytes, session: &Session) -> Result<(u64, Operation), Error> {
    session.check_expiry()?;
    let Request { id, operation } = Request::decode(request).map_err(validate::undecodable)?;
    let unknown = || Error::new(ErrorKind::Unsupported, "this gateway does not know the operation");
    Ok((id, operation.ok_or_else(unknown)?))
}

/// Each operation's future is boxed, so that a parked stream pays only for its own.
fn dispatch(call: Call<'_>, operation: Operation) -> (Kind, BoxFuture<'_, Answer>) {
    match operation {
        Operation::Put(put) => (Kind::Put, put::put(call, put).boxed()),
        Operation::Get(get) => (Kind::Get, get::get(call, get).boxed()),
        Operation::Copy(copy) => (Kind::Copy, copy::copy(call, copy).boxed()),
        Operation::Head(head) => (Kind::Head, names::head(call, head).boxed()),
        Operation::Delete(delete) => (Kind::Delete, names::delete(call, delete).boxed()),
        Operation::List(list) => (Kind::List, names::list(call, list).boxed()),
        Operation::CreateBucket(create) => {
            (Kind::Bucket, names::create_bucket(call, create).boxed())
        }
        Operation::DeleteBucket(delete) => {
            (Kind::Bucket, names::delete_bucket(call, delete).boxed())
        }
        Operation::ListBuckets(list) => (Kind::Bucket, names::list_buckets(call, list).boxed()),
        Operation::CreateMultipart(it) => (Kind::Multipart, multipart::create(call, it).boxed()),
        Operation::CompleteMultipart(it) => {
            (Kind::Multipart, multipart::complete(call, it).boxed())
        }
        Operation::AbortMultipart(it) => (Kind::Multipart, multipart::abort(call, it).boxed()),
        Operation::ListParts(it) => (Kind::Multipart, multipart::list_parts(call, it).boxed()),
        Operation::ListMultiparts(it) => (Kind::Multipart, multipart::list(call, it).boxed()),
        Operation::AdminStatus(_) => (Kind::Admin, admin::status(call).boxed()),
        Operation::AdminApply(apply) => (Kind::Admin, admin::apply(call, apply).boxed()),
    }
}

/// The cluster's own failures are an operator's business; a client's mistakes are not. An outage
/// fails thousands of requests a second, so only a sample gets a warning.
fn log_failure(id: u64, kind: Kind, error: &Error) {
    use ErrorKind::{Internal, OutcomeUnknown, StorageFull, Unavailable};
    static WARNED_IN: AtomicU64 = AtomicU64::new(0);
    let period = now_ms() / WARNING_SPACING_MS;
    let request = format_args!("{id:016x}");
    if matches!(error.kind, Internal | OutcomeUnknown | StorageFull | Unavailable)
        && WARNED_IN.swap(period, Ordering::Relaxed) != period
    {
        tracing::warn!(%request, operation = kind.name(), %error, "a request failed");
    } else {
        tracing::debug!(%request, operation = kind.name(), %error, "a request failed");
    }
}

pub(crate) fn encode(message: &impl Message) -> Bytes {
    message.encode_to_vec().into()
}

/// The error that stands for the client's having cancelled the stream, or gone.
pub(crate) fn gone(error: keelhaul_mux::Error) -> Error {
    Error::new(ErrorKind::Cancelled, error.to_string())
}

pub(crate) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}

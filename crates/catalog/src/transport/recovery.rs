//! What `keelhaul recover` asks of members and storage nodes, whatever their generation or state.
//!
//! A request travels in a stream's opening message if it fits, and its answer as the stream's body.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either};
use futures::{Stream, TryStreamExt, stream};
use keelhaul_model::chunk::Chunk;
use keelhaul_model::cluster::Shard;
use keelhaul_model::note::archive::Frames;
use keelhaul_model::note::{Author, KeptNote, Shelf, Volume};
use keelhaul_mux::tls::Dialect;
use keelhaul_mux::{
    Admitted, Call, Code, Connection, Credit, Dialer, Hello, ServerStream, Service,
};
use keelhaul_node::{Peer, Role};
use prost::Message;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::remote::protocol::{self, Found, Query};
use crate::format::guard::{Dates, Guard};
use crate::format::records::BucketState;
use crate::format::usage::Sums;

/// A member's first answer waits for it to apply its whole log. Longer only delays the news that a
/// disk hangs.
const PATIENCE: Duration = Duration::from_secs(120);

/// The generation that a data folder belongs to.
#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Tenure {
    /// It is 0 in a folder that has never been told of another.
    #[prost(uint64, tag = "1")]
    pub generation: u64,
    /// The node has been retired from it, for good.
    #[prost(bool, tag = "2")]
    pub has_ended: bool,
}

impl Tenure {
    /// That of a folder which has just joined `generation`.
    pub fn new(generation: u64) -> Self {
        Self { generation, has_ended: false }
    }

    /// Logs why a node whose config has `generation` serves nothing from this folder.
    pub fn explain(self, generation: u64) {
        let advice = "it serves only `keelhaul recover`, until it is started with the config that the last recovery wrote";
        match self.generation {
            own if own == generation => tracing::warn!("this node has been retired; {advice}"),
            own => tracing::error!(
                "this node's config is of generation {generation}, and its data of the later generation {own}; {advice}"
            ),
        }
    }
}

/// With nothing set, it only asks a node who it is.
#[derive(Clone, PartialEq, Message)]
pub struct Request {
    /// Record that the generation has ended, and stop serving it.
    #[prost(bool, tag = "1")]
    pub retire: bool,
    /// Of a member: read from its store as that would be with its whole log applied. All the queries
    /// on one connection see the same store.
    #[prost(message, optional, tag = "2")]
    pub query: Option<Query>,
    /// Of a member: set the store that queries see aside under this number, until an operator removes it.
    #[prost(uint64, optional, tag = "3")]
    pub set_aside: Option<u64>,
    /// Of a member: report on this job.
    #[prost(uint64, optional, tag = "4")]
    pub job_id: Option<u64>,
    /// Begin that job first.
    #[prost(message, optional, boxed, tag = "5")]
    pub job: Option<Box<Job>>,
    /// Of a storage node: read its successions from here on.
    #[prost(message, optional, tag = "20")]
    pub successions: Option<Place>,
    /// Of a storage node: read some of this volume of its archive, from the offset `bytes` on.
    #[prost(message, optional, tag = "21")]
    pub volume: Option<Volume>,
    /// Of a storage node: list those volumes.
    #[prost(bool, tag = "22")]
    pub shelf: bool,
    /// Of a storage node: say which of these it has. Each has only its id and its column.
    #[prost(message, repeated, tag = "23")]
    pub chunks: Vec<Chunk>,
    /// Of a storage node: read the first block of this, which is given in the same way.
    #[prost(message, optional, tag = "24")]
    pub first_block: Option<Chunk>,
}

impl Request {
    /// So many chunks fit in one.
    pub const MAX_CHUNKS: usize = 128;
}

/// Some positions of a store that has been set aside.
#[derive(Clone, PartialEq, Message)]
pub struct Contents {
    /// Its number.
    #[prost(uint64, tag = "1")]
    pub store: u64,
    /// The first.
    #[prost(bytes = "bytes", tag = "2")]
    pub start: Bytes,
    /// The first after them.
    #[prost(bytes = "bytes", optional, tag = "3")]
    pub end: Option<Bytes>,
    /// That of the range which had them.
    #[prost(message, required, tag = "4")]
    pub guard: Guard,
}

/// A pass over some records, which a member makes by itself.
#[derive(Clone, PartialEq, Message)]
pub struct Job {
    /// Which.
    #[prost(message, required, tag = "1")]
    pub contents: Contents,
    /// How many groups the map has.
    #[prost(uint32, tag = "2")]
    pub known_groups: u32,
    /// Where to load them. With none, they are only checked.
    #[prost(message, optional, tag = "3")]
    pub destination: Option<Destination>,
}

/// A range of a new generation that is being loaded.
#[derive(Clone, PartialEq, Message)]
pub struct Destination {
    /// Its number.
    #[prost(uint64, tag = "1")]
    pub generation: u64,
    /// Who has the range.
    #[prost(message, required, tag = "2")]
    pub shard: Shard,
    /// Its first position.
    #[prost(bytes = "bytes", tag = "3")]
    pub range_start: Bytes,
    /// Its guard, which no other loader knows.
    #[prost(message, required, tag = "4")]
    pub guard: Guard,
    /// Of every bucket, by id.
    #[prost(btree_map = "uint64, message", tag = "5")]
    pub states: BTreeMap<u64, BucketState>,
    /// What has been loaded there so far.
    #[prost(message, required, tag = "6")]
    pub carried: Carried,
    /// The largest table file that its members have the memory for, or 0.
    #[prost(uint32, tag = "7")]
    pub max_file_bytes: u32,
    /// How long to wait for each command.
    #[prost(uint64, tag = "8")]
    pub timeout_ms: u64,
}

/// What a pass over records has added up.
#[derive(Clone, PartialEq, Message)]
pub struct Carried {
    /// In a load: what each bucket has.
    #[prost(message, required, tag = "1")]
    pub tallies: Sums,
    /// Likewise: the next number in each bucket's feed.
    #[prost(btree_map = "uint64, uint64", tag = "2")]
    pub feed_ends: BTreeMap<u64, u64>,
    /// Likewise: the records' dates, in case every clock in the new generation is behind the gateways'.
    #[prost(message, required, tag = "3")]
    pub dates: Dates,
    /// In a check: the scheme of each group that a record names, and that the map lacks.
    #[prost(btree_map = "uint32, int32", tag = "4")]
    pub schemes: BTreeMap<u32, i32>,
}

/// How a job stands.
#[derive(Clone, PartialEq, Message)]
pub struct Report {
    /// How many it has dealt with.
    #[prost(uint64, tag = "1")]
    pub objects: u64,
    /// Set once it has ended.
    #[prost(message, optional, tag = "2")]
    pub outcome: Option<Carried>,
}

/// A place among a storage node's successions. The default is their beginning.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Place {
    /// A file's number.
    #[prost(uint64, tag = "1")]
    pub file: u64,
    /// In that file.
    #[prost(uint64, tag = "2")]
    pub offset: u64,
}

/// Some of the records that the keeper of storage format 6 left on a storage node before it collected a version.
#[derive(Clone, PartialEq, Message)]
pub struct Successions {
    /// There may be none before the end.
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub pages: Vec<Bytes>,
    /// Where to go on, unless this was the end.
    #[prost(message, optional, tag = "2")]
    pub next: Option<Place>,
}

/// What a node has.
#[derive(Clone, PartialEq, Message)]
pub struct Account {
    /// Why the request failed. Nothing else is then set.
    #[prost(string, optional, tag = "1")]
    pub failure: Option<String>,
    /// The node's.
    #[prost(string, tag = "2")]
    pub name: String,
    /// Its folder's.
    #[prost(message, required, tag = "3")]
    pub tenure: Tenure,
    /// It had stopped serving when this connection was made.
    #[prost(bool, tag = "4")]
    pub has_stopped: bool,
    /// The answer to the query.
    #[prost(message, optional, tag = "5")]
    pub found: Option<Found>,
    /// Of a member: its shard, and which creation of that it belongs to.
    #[prost(message, required, tag = "6")]
    pub author: Author,
    /// Of a member that was queried: the index of its last entry that changed any key.
    #[prost(uint64, tag = "7")]
    pub last_write: u64,
    /// Those that it keeps, if a member then for other shards. Their tails say only how far they go.
    #[prost(message, repeated, tag = "10")]
    pub notes: Vec<KeptNote>,
    /// Of a member that was asked about a job.
    #[prost(message, optional, boxed, tag = "11")]
    pub report: Option<Box<Report>>,
    /// Of a member that was asked to set its store aside: it has.
    #[prost(bool, tag = "12")]
    pub is_set_aside: bool,
    /// Of a storage node: the ids of the columns that it has chunks of.
    #[prost(uint32, repeated, tag = "8")]
    pub columns: Vec<u32>,
    /// For each of those, the `Scheme` that its records name.
    #[prost(int32, repeated, tag = "40")]
    pub schemes: Vec<i32>,
    /// Of a storage node: the latest epoch of the cluster map that it knows of.
    #[prost(uint64, tag = "9")]
    pub epoch: u64,
    /// Of a storage node that was asked for them.
    #[prost(message, optional, tag = "20")]
    pub successions: Option<Successions>,
    /// Likewise. It is empty at the volume's end.
    #[prost(bytes = "bytes", tag = "21")]
    pub volume: Bytes,
    /// Likewise.
    #[prost(message, optional, tag = "22")]
    pub shelf: Option<Shelf>,
    /// Likewise, for each chunk.
    #[prost(bool, repeated, tag = "23")]
    pub held: Vec<bool>,
    /// Likewise. It is empty if the node has no sound one.
    #[prost(bytes = "bytes", optional, tag = "24")]
    pub first_block: Option<Bytes>,
}

/// A node's end of one connection from `recover`.
pub trait Host: Send + Sync + 'static {
    /// Carries out `request`, or says why it cannot.
    fn answer(&self, request: Request) -> BoxFuture<'_, Result<Account, String>>;
}

/// A node's service, which also answers `recover`.
pub struct Recoverable<S> {
    own: Option<Arc<S>>,
    host: Box<dyn Fn() -> Box<dyn Host> + Send + Sync>,
}

/// Who is at the other end of a connection to a [`Recoverable`].
pub enum Caller<S> {
    /// A node, with its session in the node's own service.
    Node(Arc<S>),
    /// `keelhaul recover`.
    Recover(Box<dyn Host>),
}

impl<S> Recoverable<S> {
    /// Without its `own` service, the node refuses everyone else.
    pub fn new<H: Host>(
        own: Option<Arc<S>>,
        host: impl Fn() -> H + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self { own, host: Box::new(move || Box::new(host())) })
    }
}

impl<S: Service> Service for Recoverable<S> {
    type Session = Caller<S::Session>;

    fn admit(&self, hello: &Hello) -> Result<Admitted<Self::Session>, (Code, Bytes)> {
        if Dialect::Recovery.names().all(|it| it != hello.protocol) {
            let retired =
                (Code::DRAINING, Bytes::from("it has been retired by `keelhaul recover`"));
            let Admitted { tenant, session, welcome } =
                self.own.as_ref().ok_or(retired)?.admit(hello)?;
            return Ok(Admitted { tenant, session: Caller::Node(Arc::new(session)), welcome });
        }
        let peer = hello.certificate.as_ref().and_then(|it| Peer::from_certificate(it).ok());
        if peer.is_none_or(|peer| peer.role != Role::Keeper) {
            return Err((Code::UNAUTHENTICATED, "recovery needs a keeper's certificate".into()));
        }
        let session = Caller::Recover((self.host)());
        Ok(Admitted { tenant: "recover".into(), session, welcome: Bytes::new() })
    }

    fn runtime(caller: &Self::Session) -> Option<&Handle> {
        match caller {
            Caller::Node(session) => S::runtime(session),
            Caller::Recover(_) => None,
        }
    }

    fn serve_call(
        self: Arc<Self>,
        caller: Arc<Self::Session>,
        request: Bytes,
        call: Call,
    ) -> impl Future<Output = ()> + Send + 'static {
        match (&self.own, &*caller) {
            (Some(own), Caller::Node(session)) => {
                Either::Left(own.clone().serve_call(session.clone(), request, call))
            }
            _ => Either::Right(async {}),
        }
    }

    fn serve(
        self: Arc<Self>,
        caller: Arc<Self::Session>,
        request: Bytes,
        stream: ServerStream,
    ) -> impl Future<Output = ()> + Send + 'static {
        if let (Some(own), Caller::Node(session)) = (&self.own, &*caller) {
            return Either::Left(own.clone().serve(session.clone(), request, stream));
        }
        Either::Right(Box::pin(async move {
            let Caller::Recover(host) = &*caller else { return };
            let Ok(request) = protocol::receive(request, &stream).await else { return };
            let account = match host.answer(request).await {
                Ok(account) => Account { has_stopped: self.own.is_none(), ..account },
                Err(reason) => Account { failure: Some(reason), ..Account::default() },
            };
            if protocol::send_body(&stream, &account.encode_to_vec()).await.is_ok() {
                stream.finish(Code::OK, Bytes::new());
            }
        }))
    }
}

/// `recover`'s end of a connection to a node. Its errors are for people.
#[derive(Clone)]
pub struct Visit {
    visited: Arc<Visited>,
    /// The node's answer to the first request.
    pub account: Account,
}

enum Visited {
    Node(Connection),
    Local(Box<dyn Host>),
}

impl Visit {
    /// Connects to whichever node of `role` is at `address`, and makes the `first` request.
    pub async fn begin(
        dialer: &Dialer,
        role: Role,
        address: &str,
        first: &Request,
    ) -> Result<Self, String> {
        let dialled = dialer.dial(address, &role.dns_name(), Bytes::new()).await;
        let (connection, _) = dialled.map_err(|error| protocol::explain(&error))?;
        let visit = Self { visited: Visited::Node(connection).into(), account: Account::default() };
        Ok(Self { account: visit.ask(first).await?, ..visit })
    }

    /// One to something in this process, which stands for a member.
    pub fn local(host: impl Host, account: Account) -> Self {
        Self { visited: Visited::Local(Box::new(host)).into(), account }
    }

    /// Whether the two are clones.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.visited, &other.visited)
    }

    /// The sound frames of one of a storage node's volumes, a few at a time.
    pub fn frames(&self, volume: &Volume) -> impl Stream<Item = Result<Vec<Bytes>, String>> {
        let read = move |(mut volume, mut frames): (Volume, Frames)| async move {
            let request = Request { volume: Some(volume.clone()), ..Request::default() };
            let answer = self.ask(&request).await;
            let answer =
                answer.map_err(|why| format!("cannot read from {}: {why}", self.account.name));
            let bytes = answer?.volume;
            volume.bytes += bytes.len() as u64;
            Ok((!bytes.is_empty()).then(|| (frames.feed(&bytes), (volume, frames))))
        };
        let start = Volume { bytes: 0, label: None, ..*volume };
        stream::try_unfold((start, Frames::default()), read)
    }

    /// Reads from a member.
    pub async fn read(&self, query: Query) -> Result<Found, String> {
        let answer = self.ask(&Request { query: Some(query), ..Request::default() }).await;
        let found = answer.map_err(|why| format!("cannot read from {}: {why}", self.account.name));
        found?.found.ok_or_else(|| format!("{} is no catalog member", self.account.name))
    }

    /// Every page of successions that a storage node has.
    pub fn successions(&self) -> impl Stream<Item = Result<Bytes, String>> {
        let read = move |place: Option<Place>| async move {
            if place.is_none() {
                return Ok::<_, String>(None);
            }
            let answer = self.ask(&Request { successions: place, ..Request::default() }).await;
            let answer =
                answer.map_err(|why| format!("cannot read from {}: {why}", self.account.name));
            let Successions { pages, next } = answer?.successions.unwrap_or_default();
            Ok(Some((stream::iter(pages.into_iter().map(Ok)), next)))
        };
        stream::try_unfold(Some(Place::default()), read).try_flatten()
    }

    /// Makes another request.
    pub async fn ask(&self, request: &Request) -> Result<Account, String> {
        let connection = match &*self.visited {
            Visited::Node(connection) => connection,
            Visited::Local(host) => return host.answer(request.clone()).await,
        };
        let exchange = async {
            let stream = protocol::open(request, Credit::Window, connection).await?;
            let body = protocol::receive_body(&stream).await?;
            stream.answer().await.map(|_| body)
        };
        let body = timeout(PATIENCE, exchange).await.map_err(|_| "no answer in time")?;
        let account = Account::decode(body.map_err(|error| error.to_string())?);
        let mut account = account.map_err(|error| error.to_string())?;
        account.failure.take().map_or(Ok(account), Err)
    }
}

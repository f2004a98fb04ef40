//! The store under test, behind one face: a Keelhaul cluster, or anything that speaks S3.

mod keelhaul;
mod s3;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use keelhaul_client::{ChangePage, WatchFrom};

pub use self::s3::S3Config;
use crate::Error;
use crate::body::{Consumer, Follower, Producer};
use crate::failure::Failure;
use crate::history::Trace;
use crate::meter::StreamGauge;
use crate::object::{Condition, Object, Page};

const NO_FEED: &str = "S3 has no feed of changes";

/// What to run against.
#[derive(Clone)]
pub enum Target {
    /// A Keelhaul cluster. Each client of the workload gets a copy of these settings, with its own
    /// label and the workload's number of connections.
    Keelhaul(keelhaul_client::Config),
    /// S3 endpoints.
    S3(S3Config),
}

/// What every operation tells the store. S3 has no use for `key`, `condition`, `wait` and `live`.
#[derive(Clone, Default)]
pub(crate) struct Request<'a> {
    pub name: &'a str,
    pub key: Option<keelhaul_client::Key>,
    pub condition: Option<Condition>,
    pub wait: Duration,
    pub live: bool,
    pub trace: Option<Arc<Trace>>,
}

/// What a client needs to know of its workload. Streams are counted for one connection.
pub(crate) struct Shape {
    pub number: u32,
    pub places: u32,
    pub streams: u32,
    pub slow_downloads: u32,
    /// Uploads of unknown length.
    pub pipes: u32,
}

/// One of a workload's clients.
pub(crate) struct Client {
    /// Among the clients of all parts.
    pub number: u32,
    pub connections: Vec<Connection>,
}

/// One of a client's connections. Against S3 it stands for as many sockets as it has streams.
#[derive(Clone)]
pub(crate) struct Connection {
    pub client: u32,
    pub place: u32,
    backend: Backend,
}

#[derive(Clone)]
enum Backend {
    Keelhaul(Arc<keelhaul::Connection>),
    S3(Arc<s3::Connection>),
}

/// Makes the clients of one process.
pub(crate) struct Connector {
    service: Service,
    bucket: Arc<str>,
    gauge: Arc<StreamGauge>,
}

enum Service {
    Keelhaul(keelhaul_client::Config),
    S3(Arc<s3::Service>),
}

impl Connector {
    pub(crate) fn new(
        target: &Target,
        bucket: &str,
        gauge: Arc<StreamGauge>,
    ) -> Result<Self, Error> {
        let service = match target {
            Target::Keelhaul(config) => Service::Keelhaul(config.clone()),
            Target::S3(config) => Service::S3(Arc::new(s3::Service::new(config)?)),
        };
        Ok(Self { service, bucket: bucket.into(), gauge })
    }

    /// Its connections will run on the current runtime.
    pub(crate) fn client(&self, shape: &Shape) -> Result<Client, Error> {
        let Shape { number, places, .. } = *shape;
        let Self { bucket, gauge, .. } = self;
        let backends: Vec<_> = match &self.service {
            Service::Keelhaul(config) => keelhaul::connect(config, shape, bucket, gauge)?
                .map(|connection| Backend::Keelhaul(Arc::new(connection)))
                .collect(),
            Service::S3(service) => (0..places)
                .map(|place| service.connection(shape, place, bucket, gauge))
                .map(|connection| Backend::S3(Arc::new(connection)))
                .collect(),
        };
        let connection = |(place, backend)| Connection { client: number, place, backend };
        Ok(Client { number, connections: (0..).zip(backends).map(connection).collect() })
    }
}

impl Client {
    /// Drops every connection with no goodbye. Each future tells when one is back.
    pub(crate) fn reconnect(&self) -> Vec<BoxFuture<'static, Instant>> {
        let returns = self.connections.iter().flat_map(|connection| match &connection.backend {
            Backend::Keelhaul(keelhaul) => vec![keelhaul.next_welcome()],
            Backend::S3(s3) => s3.reconnect(),
        });
        let returns = returns.collect();
        if let Some(Backend::Keelhaul(keelhaul)) = self.connections.first().map(|c| &c.backend) {
            keelhaul.drop_whole_pool();
        }
        returns
    }
}

/// The S3 futures are boxed, so that they do not weigh on each of several hundred thousand
/// Keelhaul streams.
macro_rules! on_backend {
    ($self:ident.$method:ident($($argument:expr),*)) => {
        match &$self.backend {
            Backend::Keelhaul(keelhaul) => keelhaul.$method($($argument),*).await,
            Backend::S3(s3) => Box::pin(s3.$method($($argument),*)).await,
        }
    };
}

impl Connection {
    /// Waits until no stream has to wait for a handshake.
    pub(crate) async fn ready(&self) -> Result<(), Failure> {
        on_backend!(self.ready())
    }

    /// Says whether the bucket is new.
    pub(crate) async fn make_bucket(&self, feed: bool) -> Result<bool, Failure> {
        match &self.backend {
            Backend::Keelhaul(keelhaul) => keelhaul.make_bucket(feed).await,
            Backend::S3(_) if feed => Err(Failure::error(NO_FEED)),
            Backend::S3(s3) => s3.make_bucket().await,
        }
    }

    /// One page of the bucket's feed. A refusal that another try would not mend counts as wrong.
    pub(crate) async fn changes(
        &self,
        prefix: &str,
        from: &WatchFrom,
        wait: Duration,
    ) -> Result<ChangePage, Failure> {
        match &self.backend {
            Backend::Keelhaul(keelhaul) => keelhaul.changes(prefix, from, wait).await,
            Backend::S3(_) => Err(Failure::Wrong(NO_FEED.to_owned())),
        }
    }

    /// An idempotency key to use twice, if the store has such things.
    pub(crate) async fn new_key(&self) -> Result<Option<keelhaul_client::Key>, Failure> {
        match &self.backend {
            Backend::Keelhaul(keelhaul) => keelhaul.new_key().await.map(Some),
            Backend::S3(_) => Ok(None),
        }
    }

    /// Stores `body`, with `write` as its attribute.
    pub(crate) async fn put(
        &self,
        request: &Request<'_>,
        write: &str,
        body: &mut Producer<'_>,
    ) -> Result<Object, Failure> {
        on_backend!(self.put(request, write, body))
    }

    pub(crate) async fn get(
        &self,
        request: &Request<'_>,
        range: Option<Range<u64>>,
        body: &mut Consumer<'_>,
    ) -> Result<(), Failure> {
        on_backend!(self.get(request, range, body))
    }

    pub(crate) async fn follow(
        &self,
        request: &Request<'_>,
        body: &mut Follower<'_>,
    ) -> Result<(), Failure> {
        match &self.backend {
            Backend::Keelhaul(keelhaul) => keelhaul.follow(request, body).await,
            Backend::S3(_) => Err(Failure::error("S3 cannot follow an upload")),
        }
    }

    /// The address of the gateway that it was last connected to. S3 has none.
    pub(crate) fn gateway(&self) -> String {
        match &self.backend {
            Backend::Keelhaul(keelhaul) => keelhaul.gateway(),
            Backend::S3(_) => String::new(),
        }
    }

    pub(crate) async fn head(&self, request: &Request<'_>) -> Result<Object, Failure> {
        on_backend!(self.head(request))
    }

    /// Says which version was removed, if the store tells.
    pub(crate) async fn delete(&self, request: &Request<'_>) -> Result<Option<u64>, Failure> {
        on_backend!(self.delete(request))
    }

    /// The names that start with `prefix` and come after the request's.
    pub(crate) async fn list(
        &self,
        request: &Request<'_>,
        prefix: &str,
        limit: u32,
    ) -> Result<Page, Failure> {
        on_backend!(self.list(request, prefix, limit))
    }
}

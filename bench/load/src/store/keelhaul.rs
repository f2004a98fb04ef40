//! Keelhaul, through the client library that any application would use.

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use keelhaul_client as client;
use keelhaul_client::{AttemptOutcome, Client, ErrorKind, ObjectInfo, Observer, Pages, Source};
use tokio::sync::watch;

use super::{Request, Shape};
use crate::Error;
use crate::body::{Consumer, Follower, Producer};
use crate::content::WRITE_ATTRIBUTE;
use crate::failure::Failure;
use crate::history::{Attempt, Outcome, Trace};
use crate::meter::StreamGauge;
use crate::object::{Condition, Entry, Object, Page};

/// What a pipe needs to be sent a stripe at a time.
const MEMORY_FOR_A_PIPE: u64 = 1 << 20;

/// A slow follower's read-ahead is less than a segment, so that its gateway sees it stall.
const SLOW_FOLLOWER_BYTES: u64 = 64 << 10;

/// When a connection was welcomed, and by which gateway.
type Welcome = (Instant, String);

pub(super) struct Connection {
    /// Pinned to one place in its pool.
    client: Client,
    bucket: Arc<str>,
    gauge: Arc<StreamGauge>,
    welcomed: watch::Receiver<Welcome>,
    /// For paced and stalled downloads, in bytes.
    read_ahead: u64,
    /// Whether a body of unknown length is a pipe, which the library must keep until it is saved.
    has_pipes: bool,
}

/// The connections of one client.
pub(super) fn connect(
    config: &client::Config,
    &Shape { number, places, slow_downloads, pipes, .. }: &Shape,
    bucket: &Arc<str>,
    gauge: &Arc<StreamGauge>,
) -> Result<impl Iterator<Item = Connection>, Error> {
    let label = format!("bench-{number}");
    let config = client::Config { label, connections: places as usize, ..config.clone() };
    // Slow downloads share a quarter of the memory. If they took what they liked, small ones would
    // be short of credit, and the library would close stalled streams that the workload wants open.
    // A read-ahead also keeps the library from taking memory back, so it must never be unlimited.
    let read_ahead = config.memory / 4 / u64::from((places * slow_downloads).max(1));
    // A process that stands for hundreds of machines has far less memory than they would.
    let has_pipes = config.memory >= u64::from(places * pipes) * MEMORY_FOR_A_PIPE;
    let (welcomes, receivers): (_, Vec<_>) =
        (0..places).map(|_| watch::channel((Instant::now(), String::new()))).unzip();
    let watcher = Watcher { gauge: gauge.clone(), welcomes, trace: None };
    let client = Client::builder(config).observer(Arc::new(watcher)).build()?;
    Ok(receivers.into_iter().enumerate().map(move |(place, welcomed)| Connection {
        client: client.on_connection(place),
        bucket: bucket.clone(),
        gauge: gauge.clone(),
        welcomed,
        read_ahead,
        has_pipes,
    }))
}

impl Connection {
    pub(super) async fn ready(&self) -> Result<(), Failure> {
        Ok(self.client.ready().await?)
    }

    pub(super) fn next_welcome(&self) -> BoxFuture<'static, Instant> {
        let mut welcomed = self.welcomed.clone();
        welcomed.mark_unchanged();
        Box::pin(async move {
            if welcomed.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
            welcomed.borrow().0
        })
    }

    pub(super) fn drop_whole_pool(&self) {
        self.client.drop_connections();
    }

    pub(super) async fn make_bucket(&self, feed: bool) -> Result<bool, Failure> {
        let options = client::BucketOptions { feed, ..Default::default() };
        match self.client.create_bucket_with(&self.bucket, options).await {
            Ok(_) => Ok(true),
            Err(error) if error.kind() == ErrorKind::BucketExists => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    pub(super) async fn changes(
        &self,
        prefix: &str,
        from: &client::WatchFrom,
        wait: Duration,
    ) -> Result<client::ChangePage, Failure> {
        match self.client.changes(&self.bucket, prefix, from, wait).await {
            Err(error) if error.is_lasting() => Err(Failure::Wrong(error.to_string())),
            page => Ok(page?),
        }
    }

    pub(super) async fn new_key(&self) -> Result<client::Key, Failure> {
        Ok(self.client.new_key().await?)
    }

    pub(super) async fn put(
        &self,
        request: &Request<'_>,
        write: &str,
        body: &mut Producer<'_>,
    ) -> Result<Object, Failure> {
        let mut options = client::PutOptions {
            key: request.key.clone(),
            condition: request.condition.map(Into::into),
            live: request.live,
            ..Default::default()
        };
        options.metadata.attributes.insert(WRITE_ATTRIBUTE, write);
        let source = Body { is_pipe: self.has_pipes && body.unknown_length, producer: body };
        let result = self.view(request).put(&self.bucket, request.name, source, options).await;
        let written = result.map_err(|error| body.halted.take().unwrap_or_else(|| error.into()))?;
        Ok(Object {
            version: Some(written.version),
            size: written.size,
            checksum: Some(written.checksum),
            modified_ms: Some(written.modified_ms),
            write: None,
        })
    }

    pub(super) async fn get(
        &self,
        request: &Request<'_>,
        range: Option<Range<u64>>,
        body: &mut Consumer<'_>,
    ) -> Result<(), Failure> {
        let (range, wait) = (range.map(Into::into), request.wait);
        let options = client::GetOptions { range, wait, ..Default::default() };
        let mut client = self.view(request);
        if body.is_slow() {
            client = Cow::Owned(client.with_read_ahead(self.read_ahead));
        }
        let mut download = client.get(&self.bucket, request.name, options).await?;
        body.begin(download.info().into())?;
        // Once the object has been found, not even "not found" is an answer.
        while let Some(chunk) = download.next().await.map_err(Failure::error)? {
            body.check(&chunk)?;
            drop(chunk);
            body.consume().await?;
        }
        body.end()
    }

    pub(super) async fn follow(
        &self,
        request: &Request<'_>,
        body: &mut Follower<'_>,
    ) -> Result<(), Failure> {
        let mut client = self.view(request);
        if body.consumer.is_slow() {
            client = Cow::Owned(client.with_read_ahead(self.read_ahead.min(SLOW_FOLLOWER_BYTES)));
        }
        let options = client::FollowOptions { offset: 0, wait: request.wait };
        let mut follow = client.follow(&self.bucket, request.name, options).await?;
        body.begin(follow.metadata().attributes.get(WRITE_ATTRIBUTE))?;
        // Once the upload has been found, not even "not found" is an answer.
        let failure = |error: client::Error| match error.kind() {
            ErrorKind::UploadAborted => Failure::Aborted,
            _ => Failure::error(error),
        };
        while let Some(chunk) = follow.next().await.map_err(failure)? {
            body.check(&chunk)?;
            drop(chunk);
            body.consumer.consume().await?;
        }
        body.end(follow.info().map(Into::into).unwrap_or_default())
    }

    pub(super) fn gateway(&self) -> String {
        self.welcomed.borrow().1.clone()
    }

    pub(super) async fn head(&self, request: &Request<'_>) -> Result<Object, Failure> {
        Ok((&self.view(request).head(&self.bucket, request.name, None).await?).into())
    }

    pub(super) async fn delete(&self, request: &Request<'_>) -> Result<Option<u64>, Failure> {
        let (key, condition) = (request.key.clone(), request.condition.map(Into::into));
        let options = client::DeleteOptions { key, condition, ..Default::default() };
        Ok(self.view(request).delete(&self.bucket, request.name, options).await?)
    }

    pub(super) async fn list(
        &self,
        request: &Request<'_>,
        prefix: &str,
        limit: u32,
    ) -> Result<Page, Failure> {
        let (prefix, start_after) = (prefix.to_owned(), request.name.to_owned());
        let options = client::ListOptions { prefix, start_after, limit, ..Default::default() };
        let page = self.view(request).list_page(&self.bucket, &options).await?;
        let entries = page.entries.into_iter().map(|entry| Entry {
            name: entry.name,
            object: entry.object.as_ref().map(Into::into).unwrap_or_default(),
        });
        Ok(Page { entries: entries.collect(), more: !page.next.is_empty() })
    }

    /// The client to use for `request`: one that reports its attempts, if they are wanted.
    fn view(&self, request: &Request<'_>) -> Cow<'_, Client> {
        let Some(trace) = request.trace.clone() else { return Cow::Borrowed(&self.client) };
        let watcher = Watcher { gauge: self.gauge.clone(), welcomes: vec![], trace: Some(trace) };
        Cow::Owned(self.client.with_observer(Arc::new(watcher)))
    }
}

struct Body<'a, 'b> {
    producer: &'a mut Producer<'b>,
    is_pipe: bool,
}

impl Source for Body<'_, '_> {
    fn size(&self) -> Option<u64> {
        (!self.producer.unknown_length).then(|| self.producer.length())
    }

    fn is_replayable(&self) -> bool {
        !self.is_pipe
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        self.producer.ready(offset).await.map_err(io::Error::other)
    }

    async fn fill(&mut self, offset: u64, mut pages: Pages) -> io::Result<Pages> {
        self.producer.fill(offset, pages.slices());
        Ok(pages)
    }
}

struct Watcher {
    gauge: Arc<StreamGauge>,
    /// When each of the pool's connections was last welcomed.
    welcomes: Vec<watch::Sender<Welcome>>,
    trace: Option<Arc<Trace>>,
}

impl Observer for Watcher {
    fn attempt_ended(&self, attempt: &client::Attempt) {
        let Some(trace) = &self.trace else { return };
        let (outcome, error) = match attempt.outcome {
            AttemptOutcome::Success => (Outcome::Success, None),
            AttemptOutcome::Failed(kind) => (Outcome::Failure, Some(kind)),
            AttemptOutcome::Unknown(kind) => (Outcome::Unknown, Some(kind)),
            _ => (Outcome::Unknown, None),
        };
        trace.add(Attempt {
            connection: attempt.connection as u32,
            gateway: Some(attempt.gateway.to_string()),
            request_id: Some(format!("{:016x}", attempt.request_id)),
            idempotency_key: attempt.key.as_ref().map(ToString::to_string),
            start_ns: attempt.started.into(),
            last_byte_ns: attempt.last_byte_sent.map(Into::into),
            end_mark_ns: attempt.end_sent.map(Into::into),
            end_ns: attempt.ended.into(),
            bytes_sent: attempt.bytes_sent,
            outcome,
            error: error.map(|kind| format!("{kind:?}")),
            version: attempt.version,
        });
    }

    fn stream_opened(&self) {
        self.gauge.opened();
    }

    fn stream_closed(&self) {
        self.gauge.closed();
    }

    fn connected(&self, connection: usize, gateway: &str) {
        if let Some(welcome) = self.welcomes.get(connection) {
            welcome.send_replace((Instant::now(), gateway.to_owned()));
        }
    }
}

impl From<client::Error> for Failure {
    fn from(error: client::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound => Self::NotFound,
            ErrorKind::ConditionFailed => Self::ConditionFailed,
            ErrorKind::UploadAborted => Self::Aborted,
            _ => Self::Error {
                reason: error.to_string(),
                outcome_unknown: error.is_outcome_unknown(),
            },
        }
    }
}

impl From<Condition> for client::Condition {
    fn from(condition: Condition) -> Self {
        match condition {
            Condition::Absent => Self::Absent,
            Condition::Version(version) => Self::Version(version),
        }
    }
}

impl From<&ObjectInfo> for Object {
    fn from(info: &ObjectInfo) -> Self {
        let write = info.metadata.as_ref().and_then(|data| data.attributes.get(WRITE_ATTRIBUTE));
        Self {
            version: Some(info.version),
            size: info.size,
            checksum: Some(info.checksum),
            modified_ms: Some(info.modified_ms),
            write: write.map(str::to_owned),
        }
    }
}

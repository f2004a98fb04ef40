//! A catalog with one bucket, and as many gateways on it as a test wants.

mod relay;
mod shards;
mod tap;

use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::evaluate::Clock;
use keelhaul_catalog::transport::{Answer, AttemptContext, Query, ShardSet};
use keelhaul_catalog::{
    Body, BucketName, Catalog, Checkpoint, Cursor, Error, Garbage, Options, Purged, Retention,
    Sample, Write, WriteKey, WriteRequest,
};
use keelhaul_lab::one_minute::eventually_some;
use keelhaul_model::GroupId;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Chunk, ChunkId, Extent, Layout, UploadId};
use keelhaul_model::cluster::{ClusterMap, Topology};
use keelhaul_model::note::{Order, Phase};
pub(crate) use keelhaul_model::now_ms;
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{Condition, Deleted, IdempotencyKey, Written};
use keelhaul_queue::{RequestContext, Tenant};
pub(crate) use shards::Shards;
pub(crate) use tap::{Counts, Pause, Tap};
use tokio::time::Instant;

pub(crate) const BUCKET: BucketName<'static> = BucketName { tenant: "farm", name: "media" };
/// Long enough for a busy machine, and only ever reached by a test that is failing.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct World {
    pub(crate) shards: Shards,
}

impl World {
    /// Two shards, with no map or bucket yet. They have one member each, since only the tests in
    /// `failures` are about what members do among themselves.
    pub(crate) fn empty() -> Self {
        Self { shards: Shards::start(2, 1) }
    }

    /// The same, with a map and a bucket.
    pub(crate) async fn start() -> Self {
        Self::on(Self::empty().shards).await
    }

    pub(crate) async fn on(shards: Shards) -> Self {
        let world = Self { shards };
        // A shard that had no list yet would be given neighbours by the first map.
        for shard in world.shards.map() {
            let client = world.shards.connect().shard(&shard);
            let list = async || client.order(Order::default(), attempt()).await.ok()?.witnesses;
            eventually_some("the shard has its empty list of witnesses", list).await;
        }
        let keeper = world.gateway();
        keeper.create_map(world.map()).await.unwrap();
        keeper.buckets().create(BUCKET, key("first")).await.unwrap();
        world
    }

    pub(crate) fn map(&self) -> ClusterMap {
        ClusterMap::from(Topology {
            cluster_id: "test".into(),
            shards: self.shards.map(),
            ..Topology::default()
        })
    }

    /// Loads `backup` into a new generation. Gives a process of that, and how many objects came back.
    pub(crate) async fn restore(&self, backup: Vec<u8>) -> (Gateway, u64) {
        let generation = now_ms() * 1000;
        self.shards.renew(generation);
        self.load(backup, generation).await
    }

    pub(crate) async fn load(&self, backup: Vec<u8>, generation: u64) -> (Gateway, u64) {
        let mut backup = keelhaul_catalog::Backup::inspect(std::io::Cursor::new(backup)).unwrap();
        backup.map.shards = self.shards.map();
        let (restorer, progress) = (self.gateway(), keelhaul_catalog::Progress::default());
        restorer.restore(backup, generation, &progress).await.unwrap();
        (restorer, progress.objects())
    }

    /// A new process.
    pub(crate) fn gateway(&self) -> Gateway {
        self.gateway_with_timeout(TIMEOUT)
    }

    pub(crate) fn gateway_with_timeout(&self, timeout: Duration) -> Gateway {
        self.gateway_with(Options {
            timeout,
            map_poll: Duration::from_millis(50),
            ..Options::default()
        })
    }

    pub(crate) fn gateway_that_never_polls(&self) -> Gateway {
        self.gateway_with(Options {
            timeout: TIMEOUT,
            map_poll: 100 * TIMEOUT,
            ..Options::default()
        })
    }

    pub(crate) fn gateway_with(&self, options: Options) -> Gateway {
        let (inner, tap) = (Arc::new(self.shards.connect()), Arc::<Tap>::default());
        let cluster = Arc::new(tap::Tapped::<dyn ShardSet> { inner, tap: tap.clone() });
        Gateway { catalog: Catalog::new(cluster, options), tap }
    }

    /// All that a shard stores in the spaces with these letters, whether it owns that or not.
    pub(crate) async fn rows(&self, shard: usize, letters: Range<u8>) -> BTreeMap<Bytes, Bytes> {
        let (mut rows, mut start) = (BTreeMap::new(), Bytes::from(vec![letters.start]));
        loop {
            let query = Query::span(start, vec![letters.end].into(), Some(u32::MAX));
            let answer = self.read(shard, query).await;
            rows.extend(answer.rows);
            let Some(next) = answer.next else { return rows };
            start = next;
        }
    }

    /// Waits until a process that has seen more of `shard` has shown that to it.
    pub(crate) async fn until_stopped(&self, shard: usize) {
        let client = self.shards.connect().shard(&self.shards.map()[shard]);
        let standing = async || client.order(Order::default(), attempt()).await.ok();
        let is_stopped = async || standing().await.filter(|it| it.phase() == Phase::Stopped);
        eventually_some("the shard stops", is_stopped).await;
    }

    pub(crate) async fn clock(&self, shard: usize) -> Clock {
        self.read(shard, Query::keys(["any".into()])).await.clock
    }

    /// Waits until every record that there is has an age of `time` or more.
    pub(crate) async fn pass(&self, time: Duration) {
        for shard in 0..self.shards.map().len() {
            let until_ms = self.clock(shard).await.stamp_ms() + time.as_millis() as u64;
            let has_passed = async || (self.clock(shard).await.now_ms >= until_ms).then_some(());
            eventually_some("the shard's clock advances", has_passed).await;
        }
    }

    /// A shard's client makes one attempt, which a busy machine can spoil.
    async fn read(&self, shard: usize, query: Query) -> Answer {
        let client = self.shards.connect().shard(&self.shards.map()[shard]);
        let read = async || client.read(query.clone(), attempt()).await.ok();
        eventually_some("the shard answers", read).await
    }
}

/// Whether `call` fails, or is still being turned away after many attempts.
pub(crate) async fn is_refused<T>(call: impl Future<Output = Result<T, Error>>) -> bool {
    !matches!(tokio::time::timeout(Duration::from_secs(1), call).await, Ok(Ok(_)))
}

/// For one attempt on a shard.
pub(crate) fn attempt() -> AttemptContext {
    AttemptContext {
        tenant: Tenant::default(),
        client: Default::default(),
        deadline: Instant::now() + TIMEOUT,
        proof: Default::default(),
    }
}

#[derive(Clone)]
pub(crate) struct Gateway {
    catalog: Catalog,
    pub(crate) tap: Arc<Tap>,
}

impl Deref for Gateway {
    type Target = Catalog;

    fn deref(&self) -> &Catalog {
        &self.catalog
    }
}

impl Gateway {
    /// The same process, working for a request that has this much time left.
    pub(crate) fn with_time_left(&self, time_left: Duration) -> Self {
        let deadline = Some(Instant::now() + time_left);
        let catalog = self.for_request(RequestContext { deadline, ..RequestContext::default() });
        Self { catalog, tap: self.tap.clone() }
    }

    /// The same process, working for `author`.
    pub(crate) fn for_author(&self, author: impl keelhaul_catalog::Author + 'static) -> Self {
        Self { catalog: self.catalog.clone().on_behalf_of(Arc::new(author)), tap: self.tap.clone() }
    }

    pub(crate) async fn start(&self, request: WriteRequest<'_>) -> Upload {
        let write = self.objects().begin(request).await.unwrap();
        Upload { write, id: request.upload, sum: BodySum::default(), layout: Layout::default() }
    }

    /// An attempt whose chunks are written, and that has only to commit.
    pub(crate) async fn upload(&self, name: &str, key: WriteKey, bytes: &str) -> Upload {
        self.start(request(name, key)).await.with(bytes)
    }

    pub(crate) async fn put(
        &self,
        name: &str,
        key: WriteKey,
        bytes: &str,
    ) -> Result<Written, Error> {
        self.upload(name, key, bytes).await.finish().await
    }

    pub(crate) async fn put_if(
        &self,
        name: &str,
        key: WriteKey,
        test: Test,
    ) -> Result<Written, Error> {
        let condition = Some(Condition { test: Some(test) });
        self.start(WriteRequest { condition, ..request(name, key) }).await.with("if").finish().await
    }

    pub(crate) async fn remove(&self, name: &str, key: WriteKey) -> Result<Option<u64>, Error> {
        self.objects().delete(BUCKET, name, key, None).await.map(|Deleted { version, .. }| version)
    }

    pub(crate) async fn version(&self, name: &str) -> Option<u64> {
        self.objects().get(BUCKET, name).await.unwrap().map(|object| object.info.version)
    }

    pub(crate) async fn notes(&self) -> Vec<Garbage> {
        let (mut notes, mut next) = (Vec::new(), Some(Cursor::default()));
        while let Some(cursor) = next {
            let page = self.scanner().garbage(&cursor).await.unwrap();
            notes.extend(page.items);
            next = page.next;
        }
        notes
    }

    /// Purges all that there is, and lets the wall clock pass the dates that are now refused.
    pub(crate) async fn purge_all(&self) -> Purged {
        self.purge_keeping(Duration::ZERO).await
    }

    /// The same, for only what is brief.
    pub(crate) async fn purge_brief(&self) -> Purged {
        self.purge_keeping(Duration::MAX).await
    }

    async fn purge_keeping(&self, lasting: Duration) -> Purged {
        let purged = self
            .purge_forgetting(Retention { brief: Duration::ZERO, lasting }, Some(lasting))
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_millis(3)).await;
        purged
    }
}

/// An attempt, and the chunks that it would have written.
#[derive(Clone)]
pub(crate) struct Upload {
    pub(crate) write: Write,
    pub(crate) id: UploadId,
    pub(crate) sum: BodySum,
    pub(crate) layout: Layout,
}

impl Upload {
    /// Adds a chunk.
    pub(crate) fn with(mut self, bytes: &str) -> Self {
        let id = ChunkId { upload: Some(self.id), sequence: self.layout.extents.len() as u32 };
        let (size, checksum, salt) = (bytes.len() as u32, rand::random(), rand::random());
        let chunk = Chunk {
            id: Some(id),
            group: GroupId(200),
            size,
            checksum,
            salt,
            origin: self.sum.size,
            scheme: 0,
        };
        self.layout.extents.push(Extent { chunk: Some(chunk), ..Extent::default() });
        self.sum.update(bytes.as_bytes());
        self
    }

    pub(crate) fn progress(&self) -> Checkpoint {
        Checkpoint { sum: self.sum, salt: 7, layout: self.layout.clone() }
    }

    pub(crate) async fn finish(self) -> Result<Written, Error> {
        self.write.commit(Body { sum: self.sum, layout: self.layout, ..Body::default() }).await
    }
}

pub(crate) fn request(name: &str, key: WriteKey) -> WriteRequest<'_> {
    let upload = UploadId { started_ms: now_ms(), random: rand::random() };
    WriteRequest {
        bucket: BUCKET,
        name,
        key,
        condition: None,
        metadata: None,
        source: None,
        based_on: None,
        retention: None,
        upload,
    }
}

/// A key that an application chose.
pub(crate) fn key(id: &str) -> WriteKey {
    WriteKey::new(
        &["encoder"],
        &IdempotencyKey { id: id.into(), issued_ms: 0, ..Default::default() },
    )
    .unwrap()
}

/// A key that a library has just made.
pub(crate) fn new_key() -> WriteKey {
    let key = IdempotencyKey {
        id: rand::random::<[u8; 16]>().into(),
        issued_ms: now_ms(),
        ..Default::default()
    };
    WriteKey::new(&["encoder"], &key).unwrap()
}

/// The rows of a catalog that has these objects, in order. Its map lists no member, so a process
/// goes on using the ones that it was given.
pub(crate) fn sample_rows(
    partitions: u32,
    names: impl Iterator<Item = String>,
) -> Vec<(Bytes, Bytes)> {
    let sample =
        Sample::new(ClusterMap::from(Topology { partitions, ..Topology::default() }), BUCKET);
    let mut rows = sample.base_rows();
    rows.extend(names.map(|name| sample.object_row(&name)));
    rows.sort();
    rows
}

/// Has this process, and so its shards, work as in a cluster whose upgrade has been finished.
pub(crate) fn take_newest_level() {
    use keelhaul_model::level;
    level::learn(keelhaul_model::chunk::Levels { level: level::OWN, floor: level::OWN }).unwrap();
}

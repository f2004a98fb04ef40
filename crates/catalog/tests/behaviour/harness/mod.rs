//! A catalog with one bucket, and as many gateways on it as a test wants.

mod relay;
mod shards;
mod tap;

use std::ops::Deref;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use keelhaul_catalog::engine::{Cluster, Embedded, Engine, Etcd, Query, Span};
use keelhaul_catalog::{
    Body, BucketName, Catalog, Checkpoint, Cursor, Cutoffs, Error, Garbage, Options, Pace, Write,
    WriteKey, WriteRequest,
};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Chunk, ChunkId, Extent, Layout, UploadId};
use keelhaul_model::cluster::{ClusterMap, Shard};
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{Condition, Deleted, IdempotencyKey, Written};
use parking_lot::Mutex;
pub(crate) use shards::Shards;
pub(crate) use tap::{Counts, Pause, Tap};

pub(crate) const BUCKET: BucketName<'static> = BucketName { tenant: "farm", name: "media" };

pub(crate) struct World {
    backend: Backend,
    namespace: [u8; 8],
}

enum Backend {
    Embedded { engine: Arc<dyn Cluster>, _folder: Option<tempfile::TempDir> },
    Etcd(Arc<Shards>),
}

impl World {
    pub(crate) async fn embedded() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let engine = Arc::new(Embedded::open(&folder.path().join("catalog")).unwrap());
        Self::on(Backend::Embedded { engine, _folder: Some(folder) }).await
    }

    pub(crate) async fn on_engine(engine: Arc<dyn Cluster>) -> Self {
        Self::on(Backend::Embedded { engine, _folder: None }).await
    }

    /// Tests that overlap in time use the same processes.
    pub(crate) async fn shared_etcd() -> Self {
        static RUNNING: Mutex<Weak<Shards>> = Mutex::new(Weak::new());
        let shards = {
            let mut running = RUNNING.lock();
            let shards = running.upgrade().unwrap_or_else(|| Arc::new(Shards::start(2)));
            *running = Arc::downgrade(&shards);
            shards
        };
        Self::etcd(shards).await
    }

    pub(crate) async fn etcd(shards: Arc<Shards>) -> Self {
        Self::on(Backend::Etcd(shards)).await
    }

    async fn on(backend: Backend) -> Self {
        let world = Self { backend, namespace: rand::random() };
        let keeper = world.gateway();
        keeper.create_map(world.map()).await.unwrap();
        keeper.create_bucket(BUCKET, key("first")).await.unwrap();
        world
    }

    /// The same servers, with no map or bucket yet.
    pub(crate) fn emptied(self) -> Self {
        Self { namespace: rand::random(), ..self }
    }

    pub(crate) fn map(&self) -> ClusterMap {
        let shards = match &self.backend {
            Backend::Embedded { .. } => [0, 1].map(|id| Shard { id, ..Shard::default() }).into(),
            Backend::Etcd(shards) => shards.map(),
        };
        ClusterMap { cluster_id: "test".into(), shards, ..ClusterMap::default() }
    }

    /// A new process, patient enough to be paused on a busy machine.
    pub(crate) fn gateway(&self) -> Gateway {
        self.gateway_with_patience(Duration::from_secs(60))
    }

    pub(crate) fn gateway_with_patience(&self, patience: Duration) -> Gateway {
        let tap = Arc::new(Tap::default());
        let options = Options { patience, map_poll: Duration::from_millis(50) };
        Gateway { catalog: Catalog::new(self.cluster(tap.clone()), options), tap }
    }

    pub(crate) fn cluster(&self, tap: Arc<Tap>) -> Arc<dyn Cluster> {
        let inner: Arc<dyn Cluster> = match &self.backend {
            Backend::Embedded { engine, .. } => engine.clone(),
            Backend::Etcd(it) => Arc::new(Etcd::new(it.map().remove(0).endpoints, &it.tls)),
        };
        Arc::new(tap::Tapped { inner, tap, namespace: self.namespace })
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
    pub(crate) async fn start(&self, request: WriteRequest<'_>) -> Upload {
        let write = self.begin(request).await.unwrap();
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
        self.delete(BUCKET, name, key, None).await.map(|Deleted { version }| version)
    }

    pub(crate) async fn version(&self, name: &str) -> Option<u64> {
        self.get(BUCKET, name).await.unwrap().map(|object| object.info.version)
    }

    pub(crate) async fn notes(&self) -> Vec<Garbage> {
        let (mut notes, mut next) = (Vec::new(), Some(Cursor::default()));
        while let Some(cursor) = next {
            let page = self.garbage(&cursor).await.unwrap();
            notes.extend(page.items);
            next = page.next;
        }
        notes
    }

    pub(crate) async fn drop_versions(
        &self,
        notes: &[Garbage],
    ) -> Result<(usize, Vec<Layout>), Error> {
        self.collect_versions(notes, &mut Pace::default()).await
    }

    /// Purges all that there is, and lets the clock pass the new horizon.
    pub(crate) async fn purge_all(&self) -> keelhaul_catalog::Purged {
        self.purge_up_to(now_ms() + 1).await
    }

    /// The same, for only what is brief.
    pub(crate) async fn purge_brief(&self) -> keelhaul_catalog::Purged {
        self.purge_up_to(0).await
    }

    async fn purge_up_to(&self, long_ms: u64) -> keelhaul_catalog::Purged {
        let purged =
            self.purge(Cutoffs { brief_ms: now_ms() + 1, lead_ms: 0, long_ms }).await.unwrap();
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
        let chunk = Chunk { id: Some(id), group: 200, size, checksum, salt, origin: self.sum.size };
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

/// What a shard stores. An engine makes one attempt, which a busy machine can spoil.
pub(crate) async fn rows(engine: &dyn Engine, span: Span) -> Vec<(Bytes, Bytes)> {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match engine.read(Query { keys: Vec::new(), span: Some(span.clone()) }).await {
            Ok(answer) => return answer.rows,
            Err(fault) => assert!(Instant::now() < deadline, "{fault}"),
        }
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
        upload,
    }
}

/// A key that an application chose.
pub(crate) fn key(id: &str) -> WriteKey {
    WriteKey::new(&["encoder"], &IdempotencyKey { id: id.into(), issued_ms: 0 }).unwrap()
}

/// A key that a library has just made.
pub(crate) fn new_key() -> WriteKey {
    let key = IdempotencyKey { id: rand::random::<[u8; 16]>().into(), issued_ms: now_ms() };
    WriteKey::new(&["encoder"], &key).unwrap()
}

pub(crate) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

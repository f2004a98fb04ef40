//! Real nodes on real folders, and callers that reach them over TLS.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use keelhaul_model::checksum::{BlockPosition, ChunkSum};
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{
    Append, Chunk, ChunkId, Holding, NodeStatus, Owner, Read, Request, Seal, Status, UploadId,
};
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::units::Size;
use keelhaul_model::{
    BLOCK_SIZE, BucketId, ColumnId, Epoch, Error, ErrorKind, GroupId, NodeId, Priority,
};
use keelhaul_mux::{Account, Answer, Block, Connection, Credit, Lease, Line, Open};
use keelhaul_node::pki::Authority;
use keelhaul_node::{Node, Role, Shutdown};
use keelhaul_storage::{Config, Storage};
use prost::Message;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub(crate) struct Site {
    pub(crate) folder: TempDir,
    authority: Authority,
    pub(crate) map: watch::Sender<Arc<ClusterMap>>,
}

pub(crate) struct Running {
    pub(crate) id: NodeId,
    pub(crate) data_dir: PathBuf,
    name: String,
    address: String,
    shutdown: Shutdown,
    task: JoinHandle<()>,
}

impl Site {
    pub(crate) fn new() -> Self {
        Self {
            folder: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
            authority: Authority::generate("test").unwrap(),
            map: watch::Sender::default(),
        }
    }

    pub(crate) fn config(&self, name: &str) -> Config {
        Config::new(self.identity(Role::Storage, name), self.folder.path().join(name).join("data"))
    }

    pub(crate) async fn start(&self, config: Config) -> Running {
        let (name, data_dir) = (config.node.name.clone(), config.data_dir.to_path_buf());
        let storage = Storage::start(config).await.unwrap();
        let address = storage.address().to_string();
        let id = self.map.borrow().storage_nodes.len() as u32;
        self.map.send_modify(|map| {
            let (name, address, map) = (name.clone(), address.clone(), Arc::make_mut(map));
            map.epoch = map.epoch.next();
            map.storage_nodes.push(StorageNode {
                id: NodeId(id),
                name,
                address,
                ..StorageNode::default()
            });
        });
        let shutdown = Shutdown::new();
        let maps = std::future::ready(self.map.subscribe());
        let task = tokio::spawn(storage.serve(maps, shutdown.clone()));
        Running { id: NodeId(id), data_dir, name, address, shutdown, task }
    }

    pub(crate) async fn call(&self, role: Role, node: &Running) -> Caller {
        self.try_call(role, node).await.unwrap()
    }

    pub(crate) async fn try_call(&self, role: Role, node: &Running) -> Result<Caller, ErrorKind> {
        self.dial(role, node, matches!(role, Role::Gateway | Role::Catalog)).await
    }

    /// A gateway that sends even small chunks as bulk.
    pub(crate) async fn call_in_bulk(&self, node: &Running) -> Caller {
        self.dial(Role::Gateway, node, false).await.unwrap()
    }

    async fn dial(
        &self,
        role: Role,
        node: &Running,
        makes_calls: bool,
    ) -> Result<Caller, ErrorKind> {
        let identity =
            keelhaul_node::Config { memory: Some(Size::gib(1)), ..self.identity(role, "caller") };
        let caller = Node::start(&identity, role).await.unwrap();
        let dialer = caller.dialer(keelhaul_mux::Config::default());
        let name = Role::Storage.node_dns_name(&node.name);
        let (link, _) = dialer.dial(&node.address, &name, Bytes::new()).await.map_err(kind)?;
        let line = dialer.dial_line(&node.address, &name, Bytes::new()).await.map_err(kind)?;
        Ok(Caller { link, line, makes_calls, account: caller.budget().account("") })
    }

    fn identity(&self, role: Role, name: &str) -> keelhaul_node::Config {
        let listen = "127.0.0.1:0".parse().unwrap();
        self.authority.provision(self.folder.path(), role, name, listen).unwrap()
    }
}

impl Running {
    pub(crate) async fn stop(self) {
        self.shutdown.cancel();
        self.task.await.unwrap();
    }
}

/// A chunk of random bytes.
pub(crate) struct Sample {
    pub(crate) chunk: Chunk,
    pub(crate) bytes: Arc<[u8]>,
    checksums: Vec<u32>,
}

impl Sample {
    pub(crate) fn new(number: u64, size: usize) -> Self {
        let mut bytes = vec![0; size];
        SmallRng::seed_from_u64(number).fill_bytes(&mut bytes);
        Self::of(number, bytes.into())
    }

    pub(crate) fn of(number: u64, bytes: Arc<[u8]>) -> Self {
        let position = BlockPosition { salt: number * 77, offset: 5 << 30 };
        let blocks = bytes.chunks(BLOCK_SIZE).zip((0..).step_by(BLOCK_SIZE));
        let checksums: Vec<_> =
            blocks.map(|(block, at)| position.advance(at).checksum(block)).collect();
        let mut sum = ChunkSum::default();
        checksums.iter().for_each(|&checksum| sum.update(checksum));
        let chunk = Chunk {
            scheme: 0,
            id: Some(ChunkId {
                upload: Some(UploadId { started_ms: number, random: 1 }),
                sequence: 2,
            }),
            group: GroupId(3),
            size: bytes.len() as u32,
            checksum: sum.0,
            salt: position.salt,
            origin: position.offset,
        };
        Self { chunk, bytes, checksums }
    }

    pub(crate) fn blocks(&self) -> u32 {
        self.checksums.len() as u32
    }

    pub(crate) fn holding(&self) -> Holding {
        let owner = Owner { bucket_id: BucketId(4), name: format!("thumbs/{}", self.chunk.salt) };
        Holding { chunk: Some(self.chunk), owner: Some(owner), damaged: false }
    }

    fn block(&self, number: u32) -> (&[u8], u32) {
        let rest = &self.bytes[number as usize * BLOCK_SIZE..];
        (&rest[..rest.len().min(BLOCK_SIZE)], self.checksums[number as usize])
    }
}

pub(crate) struct Caller {
    pub(crate) link: Connection,
    line: Line,
    /// For small chunks.
    makes_calls: bool,
    account: Account,
}

impl Caller {
    /// Sends some blocks, and a seal if there is an `epoch` for it.
    pub(crate) async fn append(
        &self,
        sample: &Sample,
        blocks: Range<u32>,
        epoch: Option<Epoch>,
    ) -> Result<(), ErrorKind> {
        let Chunk { id, salt, origin, .. } = sample.chunk;
        let Holding { chunk, owner, .. } = sample.holding();
        let seal = epoch.map(|epoch| Seal { chunk, owner, epoch, ..Seal::default() });
        let append = Append { id, first_block: blocks.start, salt, origin, seal };
        let mut body = Vec::new();
        for (bytes, checksum) in blocks.map(|number| sample.block(number)) {
            let mut page = self.account.child().lease(1).await.page().unwrap();
            page.extend(bytes);
            body.push(page.into_block(checksum));
        }
        if self.calls_for(sample) {
            return self.call(Operation::Append(append), body, None).await.map(drop);
        }
        self.exchange(Operation::Append(append), body, Credit::None).await.map(drop)
    }

    /// Appends the first blocks of several chunks, in one request each, a block from each in turn.
    pub(crate) async fn append_by_turns(&self, samples: &[Sample], blocks: u32) {
        let mut streams = Vec::new();
        for Chunk { id, salt, origin, .. } in samples.iter().map(|sample| sample.chunk) {
            let append = Append { id, salt, origin, ..Append::default() };
            let request =
                Request { operation: Some(Operation::Append(append)), ..Request::default() };
            streams.push(self.link.open(Open::new(request.encode_to_vec())).await.unwrap());
        }
        for number in 0..blocks {
            for (sample, stream) in samples.iter().zip(&streams) {
                let (bytes, checksum) = sample.block(number);
                let mut page = self.account.child().lease(1).await.page().unwrap();
                page.extend(bytes);
                while stream.room(1).await.unwrap() == 0 {
                    stream.flushed().await.unwrap();
                }
                stream.send(page.into_block(checksum)).unwrap();
                self.status().await;
            }
        }
        for stream in streams {
            stream.end(Bytes::new());
            stream.answer().await.unwrap();
        }
    }

    /// Writes a chunk, with its seal on the last append.
    pub(crate) async fn put(&self, sample: &Sample) -> Result<(), ErrorKind> {
        let last = sample.blocks().saturating_sub(1) / 64 * 64;
        for first in (0..last).step_by(64) {
            self.append(sample, first..first + 64, None).await?;
        }
        self.append(sample, last..sample.blocks(), Some(Epoch(1))).await
    }

    /// Reads up to 64 blocks. An error is passed on, and a wrong byte panics.
    pub(crate) async fn read(&self, sample: &Sample, blocks: Range<u32>) -> Result<(), ErrorKind> {
        let (Chunk { id, group, .. }, count) = (sample.chunk, blocks.len() as u32);
        let read = Read {
            id,
            column: ColumnId(group.0),
            first_block: blocks.start,
            blocks: count,
            urgent: false,
        };
        let mut lease = self.account.empty_lease();
        while lease.pages() < count {
            lease.merge(self.account.child().lease(count - lease.pages()).await);
        }
        let body = match self.calls_for(sample) {
            true => self.call(Operation::Read(read), Vec::new(), Some(lease)).await?.blocks,
            false => {
                self.exchange(Operation::Read(read), Vec::new(), Credit::Exactly(lease)).await?
            }
        };
        let expected = (blocks.start..blocks.end.min(sample.blocks())).map(|n| sample.block(n));
        assert!(body.iter().map(|block| (&block[..], block.checksum())).eq(expected));
        Ok(())
    }

    pub(crate) async fn get(&self, sample: &Sample) -> Result<(), ErrorKind> {
        for first in (0..sample.blocks()).step_by(64) {
            self.read(sample, first..sample.blocks().min(first + 64)).await?;
        }
        Ok(())
    }

    /// A request whose result, if it has one, is its body.
    pub(crate) async fn ask<M: Message + Default>(
        &self,
        operation: Operation,
    ) -> Result<M, ErrorKind> {
        let mut bytes = Vec::new();
        for block in self.exchange(operation, Vec::new(), Credit::Window).await? {
            let position = BlockPosition { salt: 0, offset: bytes.len() as u64 };
            assert_eq!(position.checksum(&block), block.checksum());
            bytes.extend_from_slice(&block);
        }
        Ok(M::decode(&bytes[..]).unwrap())
    }

    pub(crate) async fn status(&self) -> NodeStatus {
        let status = Operation::Status(Status { digests: true, ..Status::default() });
        NodeStatus::decode(self.call(status, Vec::new(), None).await.unwrap().bytes).unwrap()
    }

    fn calls_for(&self, sample: &Sample) -> bool {
        self.makes_calls && Priority::of_size(sample.bytes.len() as u64).is_small()
    }

    pub(crate) async fn call(
        &self,
        operation: Operation,
        body: Vec<Block>,
        pages: Option<Lease>,
    ) -> Result<Answer, ErrorKind> {
        let request = Request { operation: Some(operation), ..Request::default() };
        self.line.call(request.encode_to_vec().into(), body, pages).await.map_err(kind)
    }

    async fn exchange(
        &self,
        operation: Operation,
        body: Vec<Block>,
        credit: Credit,
    ) -> Result<Vec<Block>, ErrorKind> {
        let request =
            Request { id: 1, tenant: 0, client: 0, time_left_ms: 0, operation: Some(operation) }
                .encode_to_vec()
                .into();
        let open = Open { request, body, end: Some(Bytes::new()), credit };
        let stream = self.link.open(open).await.map_err(kind)?;
        let mut blocks = Vec::new();
        while stream.recv_many(&mut blocks, 64).await.map_err(kind)? > 0 {}
        stream.answer().await.map_err(kind)?;
        Ok(blocks)
    }
}

pub(crate) fn kind(error: keelhaul_mux::Error) -> ErrorKind {
    match error {
        keelhaul_mux::Error::Closed { code, payload } => Error::decode(code, &payload).kind,
        _ => ErrorKind::Unavailable,
    }
}

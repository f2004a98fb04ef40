//! A client written straight from `docs/spec/requests.md`, with no retries to hide anything.

use bytes::Bytes;
use keelhaul_model::checksum::{BlockPosition, BodySum};
use keelhaul_model::object::range::Kind;
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{
    CreateBucket, Get, GetStart, IdempotencyKey, Put, PutEnd, Range, Request, Written,
};
use keelhaul_model::{BLOCK_SIZE, ErrorKind};
use keelhaul_mux::{Block, Budget, ClientStream, Connection, Credit, Open};
use prost::Message;

pub(crate) const BUCKET: &str = "media";
pub(crate) const MIB: usize = 1 << 20;

pub(crate) struct Peer {
    pub(crate) connection: Connection,
    pub(crate) budget: Budget,
    /// What each request says.
    pub(crate) time_left_ms: u32,
}

impl Peer {
    fn request(&self, operation: Operation) -> Bytes {
        let (id, time_left_ms) = (rand::random(), self.time_left_ms);
        Request { id, time_left_ms, via: None, operation: Some(operation) }.encode_to_vec().into()
    }

    pub(crate) async fn open(&self, operation: Operation, credit: Credit) -> ClientStream {
        self.connection.open(Open { credit, ..Open::new(self.request(operation)) }).await.unwrap()
    }

    pub(crate) async fn ask(&self, operation: Operation) -> Result<Bytes, ErrorKind> {
        self.open(operation, Credit::None).await.answer().await.map_err(kind)
    }

    pub(crate) async fn create_bucket(&self) {
        let create = CreateBucket { bucket: BUCKET.into(), key: fresh_key(), ..Default::default() };
        self.ask(Operation::CreateBucket(create)).await.unwrap();
    }

    /// The body of an answer that is not an object.
    pub(crate) async fn page(&self, operation: Operation) -> Result<Bytes, ErrorKind> {
        let stream = self.open(operation, Credit::Window).await;
        Ok(receive(&stream, BlockPosition { salt: 0, offset: 0 }).await?.into())
    }

    pub(crate) async fn begin(&self, put: Put) -> Upload<'_> {
        let salt = put.salt;
        let stream = self.open(Operation::Put(put), Credit::None).await;
        Upload { peer: self, stream, salt, sum: BodySum::default() }
    }

    /// Sends the request, the body and the end mark all at once.
    pub(crate) async fn put_as(&self, put: Put, body: &[u8]) -> Result<Written, ErrorKind> {
        let blocks = self.blocks(BlockPosition { salt: put.salt, offset: 0 }, body).await;
        let end = Some(end_mark(sum(body)));
        let open = Open { body: blocks, end, ..Open::new(self.request(Operation::Put(put))) };
        written(&self.connection.open(open).await.unwrap()).await
    }

    pub(crate) async fn put(&self, name: &str, body: &[u8]) -> Result<Written, ErrorKind> {
        self.put_as(Put { size: Some(body.len() as u64), ..put(name) }, body).await
    }

    /// The selected bytes, verified and trimmed.
    pub(crate) async fn get_as(&self, get: Get) -> Result<Vec<u8>, ErrorKind> {
        self.start(get).await?.read().await
    }

    /// A download that has its head, and stalls until it is read.
    pub(crate) async fn start(&self, get: Get) -> Result<Download, ErrorKind> {
        let stream = self.open(Operation::Get(get), Credit::Window).await;
        let head = GetStart::decode(stream.head().await.map_err(kind)?.unwrap()).unwrap();
        Ok(Download { stream, head })
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Vec<u8>, ErrorKind> {
        self.get_as(get(name)).await
    }

    pub(crate) async fn range(&self, name: &str, kind: Kind) -> Result<Vec<u8>, ErrorKind> {
        self.get_as(Get { range: Some(Range { kind: Some(kind) }), ..get(name) }).await
    }

    /// Panics, without printing megabytes, unless the object has these bytes.
    pub(crate) async fn expect(&self, name: &str, body: &[u8]) {
        assert_eq!(self.get(name).await.map(|got| sum(&got)), Ok(sum(body)), "{name}");
    }

    pub(crate) async fn blocks(&self, mut position: BlockPosition, bytes: &[u8]) -> Vec<Block> {
        let mut blocks = Vec::new();
        for piece in bytes.chunks(BLOCK_SIZE) {
            let mut page = self.budget.account("").child().lease(1).await.page().unwrap();
            page.extend(piece);
            blocks.push(page.into_block(position.checksum(piece)));
            position = position.advance(piece.len() as u64);
        }
        blocks
    }
}

/// An upload that a test feeds piece by piece.
pub(crate) struct Upload<'a> {
    peer: &'a Peer,
    pub(crate) stream: ClientStream,
    pub(crate) salt: u64,
    pub(crate) sum: BodySum,
}

impl Upload<'_> {
    /// Queues `bytes`. If the gateway has ended the stream, `end` will say why.
    pub(crate) async fn send(&mut self, bytes: &[u8]) {
        let position = BlockPosition { salt: self.salt, offset: self.sum.size };
        for block in self.peer.blocks(position, bytes).await {
            let _ = self.stream.send(block);
        }
        self.sum.update(bytes);
    }

    pub(crate) async fn end(&self) -> Result<Written, ErrorKind> {
        self.stream.end(end_mark(self.sum));
        written(&self.stream).await
    }
}

pub(crate) struct Download {
    stream: ClientStream,
    pub(crate) head: GetStart,
}

impl Download {
    pub(crate) async fn read(&self) -> Result<Vec<u8>, ErrorKind> {
        let Self { stream, head } = self;
        let first = head.first_block_offset;
        let bytes = receive(stream, BlockPosition { salt: head.salt, offset: first }).await?;
        assert!(first + bytes.len() as u64 - head.end < BLOCK_SIZE as u64, "too many blocks");
        Ok(bytes[(head.start - first) as usize..(head.end - first) as usize].to_vec())
    }
}

async fn receive(stream: &ClientStream, first: BlockPosition) -> Result<Vec<u8>, ErrorKind> {
    let mut bytes = Vec::new();
    while let Some(block) = stream.recv().await.map_err(kind)? {
        assert_eq!(first.advance(bytes.len() as u64).checksum(&block), block.checksum());
        bytes.extend_from_slice(&block);
    }
    stream.answer().await.map_err(kind)?;
    Ok(bytes)
}

async fn written(stream: &ClientStream) -> Result<Written, ErrorKind> {
    Ok(Written::decode(stream.answer().await.map_err(kind)?).unwrap())
}

pub(crate) fn kind(error: keelhaul_mux::Error) -> ErrorKind {
    match error {
        keelhaul_mux::Error::Closed { code, .. } => ErrorKind::from_code(code),
        other => panic!("the connection failed: {other}"),
    }
}

fn end_mark(BodySum { size, checksum }: BodySum) -> Bytes {
    PutEnd { size, checksum, tag: None }.encode_to_vec().into()
}

/// A put of unknown size, with a key of its own.
pub(crate) fn put(name: &str) -> Put {
    let (bucket, name) = (BUCKET.to_owned(), name.to_owned());
    Put { bucket, name, key: fresh_key(), salt: rand::random(), ..Put::default() }
}

pub(crate) fn get(name: &str) -> Get {
    Get { bucket: BUCKET.to_owned(), name: name.to_owned(), ..Get::default() }
}

pub(crate) fn fresh_key() -> Option<IdempotencyKey> {
    Some(IdempotencyKey { id: random_bytes(16), issued_ms: 0, ..Default::default() })
}

pub(crate) fn random_bytes(size: usize) -> Vec<u8> {
    keelhaul_lab::random_bytes(rand::random(), size).into()
}

pub(crate) fn sum(bytes: &[u8]) -> BodySum {
    let mut sum = BodySum::default();
    sum.update(bytes);
    sum
}

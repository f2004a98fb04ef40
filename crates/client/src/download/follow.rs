//! Follows: reading an upload while it is written.

use std::fmt;
use std::future::poll_fn;

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, Stream, stream};
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::{BlockPosition, BodySum};
use keelhaul_model::object::{self, FollowStart, request};
use keelhaul_mux::Block;
use prost::Message;
use tokio::io::AsyncBufRead;
use tokio::time::Instant;

use super::inflow::{Arrival, EARLY_END, Inflow, reader_of};
use super::stand_in::{KnownBy, stand_in};
use super::{Chunk, PIECE_BYTES};
use crate::error::Fault;
use crate::hedge::Goal;
use crate::operation::{Opening, Operation, WAIT_IS_PROGRESS};
use crate::timing::ANSWER_TIME;
use crate::{Client, Error, ErrorKind, FollowOptions, Metadata, ObjectInfo, Result};

impl Client {
    /// Follows the name's [live](crate::PutOptions::live) upload, or reads its object if it has none.
    /// It returns once it is known which.
    pub async fn follow(&self, bucket: &str, name: &str, options: FollowOptions) -> Result<Follow> {
        let mut follow = Follow {
            operation: Operation::waiting(self, options.wait),
            bucket: bucket.into(),
            name: name.into(),
            upload: Vec::new(),
            metadata: Metadata::default(),
            object: None,
            next: BlockPosition { salt: 0, offset: options.offset },
            sum: (options.offset == 0).then(BodySum::default),
            inflow: Inflow::new(self, None, None),
            ending: None,
        };
        follow.open().await?;
        let upload = KnownBy::Upload(follow.upload[..].into());
        follow.inflow.set_stand_in(stand_in(self, bucket.into(), name.into(), upload));
        follow.operation.retry.progress();
        Ok(follow)
    }
}

/// The bytes of one upload, as they are written.
///
/// Each is verified before it is handed over, but none is saved until the follow has ended well. If the
/// upload is not committed, it fails with [`UploadAborted`](ErrorKind::UploadAborted). It waits for
/// its writer for any time, and may be read as slowly as the application likes. Dropping it cancels it.
pub struct Follow {
    operation: Operation,
    bucket: Box<str>,
    name: Box<str>,
    /// What the gateways call the upload.
    upload: Vec<u8>,
    metadata: Metadata,
    object: Option<ObjectInfo>,
    /// Of the next byte.
    next: BlockPosition,
    /// Of all that has been handed over, if that is to be the whole object.
    sum: Option<BodySum>,
    inflow: Inflow,
    ending: Option<Result<()>>,
}

impl Follow {
    /// The content type and attributes that the object has, or will have.
    pub fn metadata(&self) -> &Metadata {
        &self.metadata
    }

    /// The object, if it was committed before the follow began, or once the follow has ended well.
    pub fn info(&self) -> Option<&ObjectInfo> {
        self.object.as_ref()
    }

    /// The offset of the next byte.
    pub fn offset(&self) -> u64 {
        self.next.offset
    }

    /// The next bytes, with no copy. `None` says that the upload has been committed, and that the bytes
    /// were the saved ones.
    ///
    /// If the future is dropped before it completes, no bytes are lost.
    #[allow(clippy::should_implement_trait)]
    pub async fn next(&mut self) -> Result<Option<Chunk>> {
        loop {
            if let Some(ending) = &self.ending {
                return ending.clone().map(|()| None);
            }
            let fault = match self.receive().await {
                Ok(Arrival::Block(block)) => match self.take(block) {
                    Ok(chunk) => return Ok(Some(chunk)),
                    Err(fault) => Some(fault),
                },
                Ok(Arrival::Answer(answer)) => match self.conclude(answer) {
                    Ok(()) => continue,
                    Err(fault) => Some(fault),
                },
                Ok(Arrival::NoStream) => None,
                Err(fault) => Some(fault),
            };
            // Boxed, so that the many follows that never resume do not carry room for it.
            self.ending = Box::pin(self.resume(fault)).await.err().map(Err);
        }
    }

    /// The remaining bytes as a stream. They are copies, so they can be kept for any time.
    pub fn into_stream(self) -> impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static {
        self.into_pieces(PIECE_BYTES)
    }

    /// Like [`into_stream`](Self::into_stream), in pieces of up to `max_bytes`, or of one block. No
    /// piece waits to be filled.
    pub fn into_pieces(
        self,
        max_bytes: usize,
    ) -> impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static {
        Box::pin(stream::try_unfold(self, move |mut follow| async move {
            let Some(first) = follow.next().await? else { return Ok(None) };
            let mut piece = BytesMut::from(&first[..]);
            while piece.len() + BLOCK_SIZE <= max_bytes
                && let Some(chunk) = follow.try_next()
            {
                piece.extend_from_slice(&chunk);
            }
            Ok(Some((piece.freeze(), follow)))
        }))
    }

    /// The remaining bytes as a reader.
    pub fn into_reader(self) -> impl AsyncBufRead + Send + Unpin + 'static {
        reader_of(self.into_stream())
    }

    /// The next bytes, if they have arrived already. Errors are left for [`next`](Self::next).
    pub fn try_next(&mut self) -> Option<Chunk> {
        self.inflow.has_block().then(|| self.next().now_or_never()?.ok()?)?
    }

    async fn receive(&mut self) -> Result<Arrival, Fault> {
        let arrival = poll_fn(|cx| self.inflow.poll(cx));
        if self.object.is_some() {
            return self.operation.wait("the next bytes", arrival).await;
        }
        let since = Instant::now();
        let arrival = match self.operation.retry.is_failing() {
            // The wait has no end either way, but gateways that go on refusing must use up the timeout.
            true => {
                self.operation.wait_behind("the writer", arrival, || Some(Instant::now())).await
            }
            false => self.operation.wait_without_timeout("the writer", arrival).await,
        };
        // As for the writer, gateways that are lost while it rests do not add up.
        let lost_gateway = arrival.as_ref().is_err_and(Fault::has_lost_gateway);
        if since.elapsed() >= if lost_gateway { ANSWER_TIME } else { WAIT_IS_PROGRESS } {
            self.operation.retry.progress();
        }
        arrival
    }

    fn take(&mut self, block: Block) -> Result<Chunk, Fault> {
        if self.next.checksum(&block) != block.checksum() {
            return Err(Fault::Garbled("a block is damaged, or belongs elsewhere"));
        }
        self.next = self.next.advance(block.len() as u64);
        self.sum.iter_mut().for_each(|sum| sum.update(&block));
        // The last bytes are held back, so a reader that counts bytes still gets the error.
        self.object
            .iter()
            .filter(|it| self.next.offset >= it.size)
            .try_for_each(|it| self.compare(it))?;
        self.operation.retry.progress();
        Ok(Chunk { wanted: 0..block.len(), block })
    }

    /// Fails unless what has come is all of `object` (O-165).
    fn compare(&self, object: &ObjectInfo) -> Result<(), Fault> {
        if self.next.offset < object.size {
            return Err(EARLY_END);
        }
        if self.next.offset > object.size
            || self.sum.is_some_and(|sum| sum.checksum != object.checksum)
        {
            let reason = "the bytes that were followed are not those that were saved";
            return Err(Error::new(ErrorKind::ChecksumMismatch, reason).into());
        }
        Ok(())
    }

    fn conclude(&mut self, answer: Bytes) -> Result<(), Fault> {
        let object = ObjectInfo::decode(answer)?;
        self.compare(&object)?;
        let exchange = self.inflow.take();
        if let Some(mut exchange) = exchange {
            exchange.set_version(Some(object.version));
            self.operation.succeed(exchange);
        }
        self.object = Some(ObjectInfo { metadata: Some(self.metadata.clone()), ..object });
        self.ending = Some(Ok(()));
        Ok(())
    }

    /// Opens a new stream for the rest of the same upload (O-166).
    async fn resume(&mut self, fault: Option<Fault>) -> Result<()> {
        self.inflow.recover(&mut self.operation, fault).await?;
        self.open().await
    }

    /// Makes attempts until one brings a head.
    async fn open(&mut self) -> Result<()> {
        let Self { operation, bucket, name, upload, next, .. } = self;
        let request = |_| {
            request::Operation::Follow(object::Follow {
                bucket: bucket.to_string(),
                name: name.to_string(),
                offset: next.offset,
                upload: upload.clone(),
                ..Default::default()
            })
        };
        let (mut exchange, start) = loop {
            let mut exchange = operation.open(request, Opening::without_body(true, false)).await?;
            let head = operation.race("an answer", &mut exchange, Goal::Head).await;
            let start = head.and_then(|head| {
                let start =
                    FollowStart::decode(head.ok_or(Fault::Garbled("the answer has no head"))?)?;
                let is_right =
                    !start.upload.is_empty() && (upload.is_empty() || start.upload == *upload);
                is_right
                    .then_some(start)
                    .ok_or(Fault::Garbled("the gateway offered another upload"))
            });
            match start {
                Ok(start) => break (exchange, start),
                Err(fault) => operation.recover(exchange, fault).await?,
            }
        };
        (self.upload, self.next.salt) = (start.upload, start.salt);
        self.object = start.object.map(|it| ObjectInfo { metadata: start.metadata.clone(), ..it });
        self.metadata = start.metadata.unwrap_or_default();
        exchange.begin_body(false);
        self.inflow.set(exchange);
        Ok(())
    }
}

impl fmt::Debug for Follow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Follow")
            .field("name", &self.name)
            .field("offset", &self.next.offset)
            .finish_non_exhaustive()
    }
}

//! Downloads: a stream of verified bytes that outlives any one connection.

mod cursor;
mod file;
mod follow;
mod inflow;
mod memory;
mod overtake;
mod ranges;
mod reclaim;
mod stand_in;

use std::fmt;
use std::ops::{self, Deref};
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, Stream, stream};
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_model::object::{Get, GetStart, request};
use keelhaul_mux::Block;
use prost::Message;
use tokio::io::AsyncBufRead;

use self::cursor::Cursor;
pub use self::follow::Follow;
use self::inflow::{Arrival, EARLY_END, Inflow, reader_of};
pub use self::ranges::Sink;
pub(crate) use self::reclaim::Downloads;
pub use self::stand_in::KeptVersion;
use self::stand_in::{KnownBy, stand_in};
use crate::error::Fault;
use crate::exchange::Exchange;
use crate::hedge::Goal;
use crate::operation::{Opening, Operation};
use crate::{Client, Condition, Error, GetOptions, ObjectInfo, Range, Result};

/// How much [`Download::into_stream`] gathers into one piece, if it has arrived.
const PIECE_BYTES: usize = 8 * BLOCK_SIZE;

impl Client {
    /// Starts to read an object, and returns once its description has come.
    pub async fn get(&self, bucket: &str, name: &str, options: GetOptions) -> Result<Download> {
        let (bucket, name) = (bucket.into(), name.into());
        let mut fetcher =
            Fetcher { operation: Operation::waiting(self, options.wait), bucket, name };
        let accept = |start| Cursor::new(start, &options);
        // An application that limits its read-ahead has said that it reads slowly.
        let may_be_small = self.read_ahead.is_none();
        let (exchange, cursor) = fetcher.open(&options, may_be_small, accept).await?;
        fetcher.operation.retry.progress();
        let mut download = Download::new(fetcher, cursor, Some(exchange));
        download.close_if_done();
        Ok(download)
    }
}

/// An object, or a range of one, on its way.
///
/// All its bytes are of one version, and each is verified before it is handed over. It can be
/// read as slowly as the application likes, and dropping it cancels it. If the object is replaced
/// or deleted meanwhile, its gateway keeps that version for it, within the tenant's limit.
pub struct Download {
    fetcher: Fetcher,
    cursor: Cursor,
    inflow: Inflow,
    /// It has asked the connection that relieved its own, and in vain.
    has_asked_relief: bool,
    /// Once there has been an error, there is never anything else.
    error: Option<Error>,
}

impl Download {
    fn new(fetcher: Fetcher, cursor: Cursor, exchange: Option<Exchange>) -> Self {
        let Fetcher { operation: Operation { client, .. }, bucket, name } = &fetcher;
        let stand_in =
            stand_in(client, bucket.clone(), name.clone(), KnownBy::Number(cursor.object.version));
        let inflow = Inflow::new(client, exchange, Some(stand_in));
        Self { fetcher, cursor, inflow, has_asked_relief: false, error: None }
    }

    /// Lets others have its memory and its slot until it is next read.
    pub(crate) fn rest(&self) {
        self.inflow.rest();
    }

    /// The object that is being read.
    pub fn info(&self) -> &ObjectInfo {
        &self.cursor.object
    }

    /// Which of its bytes.
    pub fn range(&self) -> ops::Range<u64> {
        self.cursor.range.clone()
    }

    /// The next bytes, with no copy, or `None` after the last. A download that is cut short ends
    /// with an error, never with `None`.
    ///
    /// If the future is dropped before it completes, no bytes are lost.
    #[allow(clippy::should_implement_trait)]
    pub async fn next(&mut self) -> Result<Option<Chunk>> {
        if let Some(error) = &self.error {
            return Err(error.clone());
        }
        while !self.cursor.rest().is_empty() {
            let fault = match self.receive().await {
                Ok(Some(chunk)) if chunk.is_empty() => continue,
                Ok(Some(chunk)) => {
                    self.fetcher.operation.retry.progress();
                    self.close_if_done();
                    return Ok(Some(chunk));
                }
                Ok(None) => None,
                Err(fault) => Some(fault),
            };
            // Boxed, so that the many downloads that never resume do not carry room for it.
            if let Err(error) = Box::pin(self.resume(fault)).await {
                return Err(self.error.insert(error).clone());
            }
        }
        Ok(None)
    }

    /// The remaining bytes as a stream. They are copies, so they can be kept for any time.
    pub fn into_stream(self) -> impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static {
        self.into_pieces(PIECE_BYTES)
    }

    /// Like [`into_stream`](Self::into_stream), in pieces of up to `max_bytes`, or of one block.
    pub fn into_pieces(
        self,
        max_bytes: usize,
    ) -> impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static {
        Box::pin(stream::try_unfold(self, move |mut download| async move {
            let Some(first) = download.next().await? else { return Ok(None) };
            let capacity = (first.len() as u64 + download.remaining()).min(max_bytes as u64);
            let mut piece = BytesMut::with_capacity(capacity as usize);
            piece.extend_from_slice(&first);
            while piece.len() + BLOCK_SIZE <= max_bytes
                && let Some(chunk) = download.try_next()
            {
                piece.extend_from_slice(&chunk);
            }
            Ok(Some((piece.freeze(), download)))
        }))
    }

    /// Like [`into_stream`](Self::into_stream), a block at a time. A whole block is not copied: its
    /// memory leaves the budget instead.
    pub fn into_blocks(self) -> impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static {
        Box::pin(stream::try_unfold(Box::new(self), |mut download| async move {
            let Some(chunk) = download.next().await? else { return Ok(None) };
            let bytes = match chunk.len() {
                BLOCK_SIZE => Bytes::from_owner(chunk.block.share()),
                _ => Bytes::copy_from_slice(&chunk),
            };
            Ok(Some((bytes, download)))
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

    /// How many bytes are still to come.
    pub fn remaining(&self) -> u64 {
        let rest = self.cursor.rest();
        rest.end.saturating_sub(rest.start)
    }

    /// The next block's bytes, or `None` if the download has no stream.
    async fn receive(&mut self) -> Result<Option<Chunk>, Fault> {
        let arrival = match self.fetcher.operation.wait_briefly(self.inflow.next()).await {
            Some(arrival) => arrival,
            // Boxed, so that the many downloads that never wait long do not carry room for it.
            None => Box::pin(self.wait_or_move()).await,
        };
        let block = match arrival? {
            Arrival::Block(block) => block,
            Arrival::Answer(_) => return Err(EARLY_END),
            Arrival::NoStream => return Ok(None),
        };
        let wanted = self.cursor.take(&block, block.checksum())?;
        Ok(Some(Chunk { block, wanted }))
    }

    /// Opens a new stream for the rest, after a `fault` or after the reclaiming task has taken the old one.
    async fn resume(&mut self, fault: Option<Fault>) -> Result<()> {
        self.inflow.recover(&mut self.fetcher.operation, fault).await?;
        let options = self.options_for_rest();
        let is_small =
            self.fetcher.operation.client.read_ahead.is_none() && self.remaining() <= SMALL_BYTES;
        let accept = |start| self.cursor.resume(&start);
        let (exchange, ()) = self.fetcher.open(&options, is_small, accept).await?;
        self.inflow.set(exchange);
        Ok(())
    }

    fn options_for_rest(&self) -> GetOptions {
        GetOptions {
            range: Some(Range::Bounded(self.cursor.rest())),
            version: Some(self.cursor.object.version),
            ..GetOptions::default()
        }
    }

    /// Once every byte is verified, the gateway's last word could add nothing.
    fn close_if_done(&mut self) {
        if self.cursor.rest().is_empty() {
            let exchange = self.inflow.take();
            exchange.into_iter().for_each(|exchange| self.fetcher.operation.succeed(exchange));
        }
    }
}

impl fmt::Debug for Download {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Download")
            .field("name", &self.fetcher.name)
            .field("rest", &self.cursor.rest())
            .finish_non_exhaustive()
    }
}

/// Opens streams for one object.
struct Fetcher {
    operation: Operation,
    bucket: Arc<str>,
    name: Arc<str>,
}

impl Fetcher {
    /// Makes attempts until one brings a head that `accept` takes.
    async fn open<T>(
        &mut self,
        options: &GetOptions,
        mut may_be_small: bool,
        mut accept: impl FnMut(GetStart) -> Result<T, Fault>,
    ) -> Result<(Exchange, T)> {
        let Self { operation, bucket, name } = self;
        let uncached = operation.client.is_uncached;
        let request = |_| request_for((bucket, name), options, uncached);
        // Only the head tells whether a download is small, which here means that its first credit
        // covers all of it. One that turns out larger leaves its reserved slot, and waits again.
        loop {
            let opening = Opening::without_body(true, may_be_small);
            let mut exchange = operation.open(request, opening).await?;
            let head = operation.race("an answer", &mut exchange, Goal::Head).await;
            let start = head.and_then(|head| {
                Ok(GetStart::decode(head.ok_or(Fault::Garbled("the answer has no head"))?)?)
            });
            if let Ok(start) = &start {
                may_be_small &= start.end.saturating_sub(start.first_block_offset) <= SMALL_BYTES;
                if !may_be_small && exchange.stream.is_in_reserved_slot() {
                    continue;
                }
                exchange.begin_body(may_be_small);
                exchange.set_version(start.object.as_ref().map(|object| object.version));
            }
            match start.and_then(&mut accept) {
                Ok(accepted) => return Ok((exchange, accepted)),
                Err(fault) => operation.recover(exchange, fault).await?,
            }
        }
    }
}

fn request_for(
    (bucket, name): (&str, &str),
    options: &GetOptions,
    uncached: bool,
) -> request::Operation {
    request::Operation::Get(Get {
        bucket: bucket.to_owned(),
        name: name.to_owned(),
        range: options.range.as_ref().map(Range::to_wire),
        condition: options.condition.map(Condition::to_wire),
        version: options.version,
        version_id: options.version_id,
        uncached,
        ..Get::default()
    })
}

/// Up to 16 KiB of a download, verified, still in the page that it arrived in.
///
/// Until it is dropped, it counts against the budget and against its download's credit. So use
/// it and drop it: a reader that hoards chunks will find that no more come.
pub struct Chunk {
    block: Block,
    wanted: ops::Range<usize>,
}

impl Deref for Chunk {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.block[self.wanted.clone()]
    }
}

impl fmt::Debug for Chunk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Chunk({} bytes)", self.len())
    }
}

//! Uploads: the attempts of one put, and what they carry over from one to the next.

mod backlog;
mod bind;
mod burst;
mod cadence;
mod checksum;
mod handle;
mod reader;
mod send;
mod stuck;

use std::mem;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_model::object::{IdempotencyKey, PartId, Put, PutEnd, PutStart, request};
use keelhaul_model::{BLOCK_SIZE, ErrorKind};
use keelhaul_mux::{Account, Block, Lease};
use prost::Message;
use tokio::time::{Instant, timeout_at};

use self::backlog::Backlog;
pub(crate) use self::cadence::Cadence;
use self::checksum::{RunningChecksum, SourceChanged};
pub use self::handle::Upload;
use self::reader::Reader;
use self::send::Sender;
use crate::error::Fault;
use crate::exchange::Exchange;
use crate::operation::{Opening, Operation};
use crate::requests::written;
use crate::{Client, Error, ObjectInfo, PutOptions, Result, Source, Written, memory};

/// A small body leaves with its request, and so takes one round trip.
const OPENING_BLOCKS: u32 = (SMALL_BYTES / BLOCK_SIZE as u64) as u32;

/// How long a request waits for the source of a body that may be that small. Longer saves more
/// small uploads a round trip, and delays the start of every large one whose size is unknown.
const LINGER: Duration = Duration::from_millis(5);

/// With less than this sent and no checkpoint heard of, asking where to resume is not worth its
/// round trip.
const WORTH_RESUMING: u64 = 4 << 20;

impl Client {
    /// Stores `source` as an object, all at once or not at all.
    ///
    /// It returns when the bytes are durable. Dropping the future aborts the upload, unless the
    /// source has ended already: then it may be saved.
    pub async fn put(
        &self,
        bucket: &str,
        name: &str,
        source: impl Source,
        options: PutOptions,
    ) -> Result<Written> {
        self.put_body((bucket, name), None, source, options, None).await.map(written)
    }

    /// The same as [`put`](Self::put), with the tag that was stored in the result, but not the
    /// metadata. After a repeat, that is the first call's tag.
    pub async fn put_and_describe(
        &self,
        (bucket, name): (&str, &str),
        source: impl Source,
        options: PutOptions,
    ) -> Result<ObjectInfo> {
        self.put_body((bucket, name), None, source, options, None).await
    }

    /// Stores `source` as an object, or as a `part` of one.
    pub(crate) async fn put_body(
        &self,
        (bucket, name): (&str, &str),
        part: Option<PartId>,
        source: impl Source,
        mut options: PutOptions,
        cadence: Option<Box<Cadence>>,
    ) -> Result<ObjectInfo> {
        let size = source.size();
        if part.is_none() && !bind::is_left_to_the_gateway(&options, size) {
            self.bind_put(bucket, name, &mut options.key).await?;
        }
        let is_key_kept = options.key.is_some();
        let mut operation = Operation::put(self, options.key.take());
        let mut body = Body { cadence, ..Body::new(source, self, options.resume, options.live) };
        operation.doubt.body_may_change = body.backlog.is_none();
        let mut is_small = false;
        loop {
            let (resume, salt, live) = (body.should_resume(), rand::random(), body.live);
            let start_over = body.checkpoint == Checkpoint::Useless;
            let request = |key, resume, start_over| {
                request::Operation::Put(Put {
                    key,
                    size,
                    salt,
                    resume,
                    start_over,
                    live,
                    part: part.clone(),
                    ..options.to_wire(bucket, name)
                })
            };
            let (attempt, resumption) =
                (|key| request(key, resume, start_over), |key| request(key, true, false));
            let opened =
                body.open(&mut operation, attempt, (!resume).then_some(salt), &mut is_small);
            let (mut exchange, first_blocks) = opened.await?;
            let sender = Sender::new(&mut operation, &mut body, &mut exchange, &resumption);
            let fault = match sender.run(resume, first_blocks).await {
                Ok(written) => {
                    exchange.set_version(Some(written.version));
                    operation.succeed(exchange);
                    return Ok(written);
                }
                Err(stop @ Stop::SourceChanged) if resume && body.backlog.is_none() => {
                    operation.end_attempt(exchange, &stop.into_fault());
                    body.checkpoint = Checkpoint::Useless;
                    continue;
                }
                // A pipe's bytes cannot have changed, so it is the key that has other bytes.
                Err(stop @ Stop::SourceChanged) if resume => {
                    let differs = stop.into_fault();
                    operation.end_attempt(exchange, &differs);
                    let left =
                        Box::pin(discard(&mut operation, |key| request(key, true, true))).await?;
                    return Err(operation.give_up(left.explain(differs)));
                }
                Err(Stop::Fault(fault))
                    if fault.is_of_damaged_source() && is_key_kept && body.should_resume() =>
                {
                    operation.end_attempt(exchange, &fault);
                    // If this fails, the next call finds the damage as above.
                    _ = Box::pin(discard(&mut operation, |key| request(key, true, true))).await;
                    return Err(operation.give_up(fault));
                }
                Err(stop) => stop.into_fault(),
            };
            body.note_failure(&exchange, &fault);
            let recovered = body.reader.beside(operation.recover(exchange, fault)).await;
            recovered.map_err(|error| operation.give_up(error.into()))??;
        }
    }
}

/// What a key has, once its checkpoint has been thrown away.
enum Left {
    Nothing,
    Result,
}

impl Left {
    /// Why a call fails whose source `differs` from what the key had.
    fn explain(self, differs: Fault) -> Fault {
        let reason = "an unfinished call had other bytes, which are now gone: try again";
        match self {
            Self::Nothing => Error::new(ErrorKind::Superseded, reason).into(),
            Self::Result => Fault::Impossible(differs.into_error()),
        }
    }
}

/// Throws away the key's checkpoint, by a `request` that starts over and resumes, and sends no body.
async fn discard(
    operation: &mut Operation,
    request: impl Fn(Option<IdempotencyKey>) -> request::Operation,
) -> Result<Left> {
    loop {
        let exchange = operation.open(&request, Opening::default()).await?;
        let head = operation.wait("the checkpoint", exchange.stream.head()).await;
        match head.and_then(|head| Ok(PutStart::decode(head.ok_or(send::EARLY_ANSWER)?)?)) {
            Ok(PutStart { saved, .. }) => {
                let reason = "it only threw a checkpoint away";
                operation.end_attempt(exchange, &Error::new(ErrorKind::Cancelled, reason).into());
                let has_bytes = saved.is_some_and(|saved| saved.size > 0);
                return Ok(if has_bytes { Left::Result } else { Left::Nothing });
            }
            Err(fault) => operation.recover(exchange, fault).await?,
        }
    }
}

/// The first blocks of an attempt's body, before its stream is open.
enum Start {
    /// They are all of it, and this is its end mark.
    Whole(Vec<Block>, Bytes),
    /// It may yet turn out small.
    Unsure(Vec<Block>),
    Long(Vec<Block>),
}

/// Why an attempt stopped.
enum Stop {
    Fault(Fault),
    /// The source does not match the checkpoint, or what it gave an earlier attempt.
    SourceChanged,
}

impl Stop {
    fn into_fault(self) -> Fault {
        let reason = "the source differs from what was sent with it before";
        match self {
            Self::Fault(fault) => fault,
            Self::SourceChanged => Error::new(ErrorKind::KeyReused, reason).into(),
        }
    }
}

impl<F: Into<Fault>> From<F> for Stop {
    fn from(fault: F) -> Self {
        Self::Fault(fault.into())
    }
}

impl From<SourceChanged> for Stop {
    fn from(_: SourceChanged) -> Self {
        Self::SourceChanged
    }
}

/// An upload's bytes, as blocks that can be produced again from any checkpoint.
struct Body<S> {
    reader: Reader<S>,
    sums: RunningChecksum,
    /// There is one if the source cannot be read again, or must not be: it might give other bytes than
    /// followers have seen (O-160).
    backlog: Option<Backlog>,
    /// The request's `live`, which is 0 unless the upload is.
    live: u64,
    account: Account,
    /// It stands in place of `account` while the source is slow.
    slow_account: Option<Account>,
    checkpoint: Checkpoint,
    cadence: Option<Box<Cadence>>,
}

/// What is known of the upload's checkpoint.
#[derive(Clone, Copy, PartialEq)]
enum Checkpoint {
    NotHeardOf,
    Expected,
    /// It is of other bytes.
    Useless,
}

impl<S: Source> Body<S> {
    fn new(source: S, client: &Client, resume: bool, is_live: bool) -> Self {
        let may_read_again = source.is_replayable() && !is_live;
        let account = match may_read_again {
            true => client.shared.uploads.child(),
            false => memory::pipe_account(client.budget()),
        };
        Self {
            backlog: (!may_read_again).then(Backlog::new),
            live: if is_live { rand::random_range(1..=u64::MAX) } else { 0 },
            reader: Reader::new(source),
            sums: RunningChecksum::default(),
            account,
            slow_account: None,
            checkpoint: if resume { Checkpoint::Expected } else { Checkpoint::NotHeardOf },
            cadence: None,
        }
    }

    /// If the commit was begun, the next attempt asks what became of it before it sends anything again (O-78).
    fn note_failure(&mut self, exchange: &Exchange, fault: &Fault) {
        let may_have_begun = exchange.has_ended_write()
            && !matches!(fault.kind(), ErrorKind::Busy | ErrorKind::Draining)
            && self.checkpoint != Checkpoint::Useless;
        if may_have_begun || self.live != 0 || fault.kind() == ErrorKind::Superseded {
            self.checkpoint = Checkpoint::Expected;
        }
        // Two processes that both kept asking would take the checkpoint from each other for ever (O-28).
        self.cadence.take_if(|_| fault.kind() == ErrorKind::Superseded);
    }

    fn should_resume(&self) -> bool {
        match self.checkpoint {
            Checkpoint::NotHeardOf => self.sums.furthest.size >= WORTH_RESUMING,
            known => known == Checkpoint::Expected,
        }
    }

    /// Makes the next block the one after `from`.
    fn rewind(&mut self, salt: u64, from: BodySum) -> Result<(), Stop> {
        self.sums.restart(salt, from)?;
        match self.backlog.as_mut().map(|backlog| backlog.rewind(from.size)) {
            None => self.reader.seek(from.size),
            // Followers would see this body's bytes after another's, before the sums showed it.
            Some(true) if self.live != 0 && self.sum_with_backlog(from) != self.sums.furthest => {
                return Err(Stop::SourceChanged);
            }
            Some(true) => {}
            Some(false) => {
                let reason = "its checkpoint is gone, and its source cannot be read again";
                return Err(Error::new(ErrorKind::Superseded, reason).into());
            }
        }
        Ok(())
    }

    /// The sum of the bytes that come to `start`, and of all that the backlog has after them.
    fn sum_with_backlog(&self, mut start: BodySum) -> BodySum {
        while let Some(block) = self.backlog.as_ref().and_then(|it| it.get(start.size)) {
            start.update(block);
        }
        start
    }

    /// Opens an attempt's stream. With a `salt` it starts from the beginning, and a body that is
    /// small leaves with the request. Otherwise it also gives the blocks that have been read.
    async fn open(
        &mut self,
        operation: &mut Operation,
        request: impl Fn(Option<IdempotencyKey>) -> request::Operation,
        salt: Option<u64>,
        is_small: &mut bool,
    ) -> Result<(Exchange, Option<Vec<Block>>)> {
        let mut start = match salt {
            Some(salt) => self.start(salt).await,
            None => Ok(Start::Long(Vec::new())),
        };
        // Only an open stream keeps a key that has been dated (O-18), or shows a live upload to its followers.
        let mut may_step_aside = start.is_ok()
            && self.reader.is_untouched_pipe()
            && operation.key().is_none()
            && self.live == 0;
        let pool = operation.client.pool().clone();
        let mut has_stepped_aside = false;
        let whole = 'queue: loop {
            if has_stepped_aside {
                let ready = operation.wait_without_timeout("the source", self.reader.ready()).await;
                start = ready.map_err(Stop::from).and(start);
            }
            // A retry may hold its body back (O-78), but is no larger for that.
            let opening = Opening { is_small: *is_small, ..Opening::default() };
            let mut opened = pin!(operation.open(&request, opening));
            // Its bytes may be to come from a download that is behind it in the queue (P5.j).
            if mem::take(&mut may_step_aside) {
                let ready = tokio::select! {
                    biased;
                    exchange = &mut opened => return Ok((exchange?, Some(Vec::new()))),
                    ready = self.reader.ready() => ready,
                    // Lazily boxed, since most uploads get a slot at once.
                    () = async { Box::pin(pool.until_crowded()).await } => {
                        has_stepped_aside = true;
                        continue;
                    }
                };
                start = ready.map_err(Stop::from).and(start);
            }
            // A body that ends while it waits for a slot may take a reserved one after all (P5.m).
            // If its first stream is opened at that moment, it gets no end mark, and has no effect.
            loop {
                start = match start {
                    Ok(Start::Whole(body, end)) => break 'queue Ok((body, Some(end))),
                    Err(stop) => break 'queue Err(stop.into_fault()),
                    Ok(Start::Long(blocks)) => match self.reader.beside(&mut opened).await {
                        Ok(exchange) => return Ok((exchange?, Some(blocks))),
                        Err(error) => break 'queue Err(error.into()),
                    },
                    Ok(Start::Unsure(blocks)) => tokio::select! {
                        biased;
                        exchange = &mut opened => return Ok((exchange?, Some(blocks))),
                        ready = self.reader.ready() => self.go_on(blocks, ready).await,
                    },
                };
            }
        };
        let (body, end) = whole.map_err(|fault| operation.give_up(fault))?;
        // Its source has only just ended, if this is the first attempt to have all of it.
        if !mem::replace(is_small, true) {
            operation.retry.progress();
        }
        let opening = Opening { body, end, is_small: true, ..Opening::default() };
        Ok((operation.open(&request, opening).await?, None))
    }

    /// Starts from the beginning, and reads what the source has at once of a body that may be small.
    async fn start(&mut self, salt: u64) -> Result<Start, Stop> {
        self.rewind(salt, BodySum::default())?;
        if self.live != 0 || self.reader.size().is_some_and(|size| size > SMALL_BYTES) {
            return Ok(Start::Long(Vec::new()));
        }
        let blocks = self.replay(OPENING_BLOCKS)?;
        let mut start = if self.has_replay() { Start::Long(blocks) } else { Start::Unsure(blocks) };
        let linger_until = Instant::now() + LINGER;
        while let Start::Unsure(blocks) = &mut start
            && let Ok(ready) = timeout_at(linger_until, self.reader.ready()).await
        {
            start = self.go_on(mem::take(blocks), ready).await?;
        }
        Ok(start)
    }

    /// Adds what the source has `ready` to the first `blocks` of a body that may be small.
    async fn go_on(&mut self, mut blocks: Vec<Block>, ready: Result<u64>) -> Result<Start, Stop> {
        let ready = ready?;
        // Only surplus memory: the request may yet have to wait for a slot, and must not
        // keep pages from the streams that would free one.
        let lease = self.try_lease(ready, OPENING_BLOCKS.saturating_sub(blocks.len() as u32));
        if lease.is_none() && self.reader.needs_page(ready) {
            return Ok(Start::Long(blocks));
        }
        blocks.extend(self.read(ready, lease).await?);
        Ok(if ready == 0 { Start::Whole(blocks, self.trailer()?) } else { Start::Unsure(blocks) })
    }

    /// Whether the next block comes from the backlog.
    fn has_replay(&self) -> bool {
        self.backlog.as_ref().is_some_and(|backlog| backlog.get(self.sums.sent.size).is_some())
    }

    /// The next blocks, as far as the backlog has them.
    fn replay(&mut self, max_blocks: u32) -> Result<Vec<Block>, SourceChanged> {
        let mut blocks = Vec::new();
        while blocks.len() < max_blocks as usize
            && let Some(block) = self.backlog.as_ref().and_then(|b| b.get(self.sums.sent.size))
        {
            blocks.push(block.clone().with_checksum(self.sums.add(block)?));
        }
        Ok(blocks)
    }

    fn try_lease(&self, ready: u64, max_blocks: u32) -> Option<Lease> {
        let pages = self.reader.pages_needed(ready, max_blocks);
        let may_grow = pages > 0 && !self.backlog.as_ref().is_some_and(Backlog::is_full);
        may_grow.then(|| self.account().try_lease(pages)).flatten()
    }

    fn account(&self) -> &Account {
        self.slow_account.as_ref().unwrap_or(&self.account)
    }

    /// The next blocks from the source, which has `ready` bytes. It must not be cancelled.
    async fn read(&mut self, ready: u64, lease: Option<Lease>) -> Result<Vec<Block>, Stop> {
        let pages = self.reader.read(ready, lease).await?;
        let mut blocks = Vec::with_capacity(pages.len());
        for page in pages {
            let checksum = self.sums.add(&page)?;
            let block = page.into_block(checksum);
            if let Some(backlog) = &mut self.backlog {
                backlog.push(block.clone());
            }
            blocks.push(block);
        }
        if ready == 0 {
            self.reader.confirm(self.sums.finish()?.checksum).await?;
        }
        Ok(blocks)
    }

    /// The end mark, once the source has ended.
    fn trailer(&self) -> Result<Bytes, SourceChanged> {
        let BodySum { size, checksum } = self.sums.finish()?;
        Ok(PutEnd { size, checksum, tag: self.reader.tag() }.encode_to_vec().into())
    }
}

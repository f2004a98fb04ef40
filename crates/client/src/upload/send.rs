//! One attempt of an upload, from its open stream to its answer.

use std::convert::Infallible;
use std::mem;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::object::{CheckpointWanted, IdempotencyKey, Progress, PutStart, request};
use keelhaul_mux::{Account, Block, ClientStream, Lease, Page};
use prost::Message;
use tokio::time::{Instant, sleep};

use super::backlog::Backlog;
use super::burst::Burst;
use super::reader::Reader;
use super::stuck::unless_stuck;
use super::{Body, Checkpoint, Stop};
use crate::error::Fault;
use crate::exchange::Exchange;
use crate::hedge::Goal;
use crate::operation::{Opening, Operation};
use crate::retry::at_least;
use crate::timing::{ANSWER_TIME, SETTLE_TIME};
use crate::{Client, ObjectInfo, Source, memory};

/// The most blocks to read from the source at once.
const BATCH_BLOCKS: u32 = 64;

/// How many blocks may be queued ahead of their credit. They show the gateway how much is wanted,
/// so a fast upload starts with a full window.
const BLOCKS_AHEAD: u32 = 16;

/// After a source has given nothing for this long, the rest of its stripe is no longer waited for. It is
/// longer than the gaps between a live encoder's fragments. Shorter frees the memory sooner, and has
/// more stripes stored as copies.
const STOPPED_AFTER: Duration = Duration::from_secs(15);

/// An upload is slow if it waits this long for its source to give one stripe. It is short, since
/// what the upload has read until then does not count against the limit on slow ones.
const SLOW_AFTER: Duration = Duration::from_millis(100);

/// A slow pipe keeps what it has sent only while it could have so many times as much again. If it
/// waited until it ran short, others would run short too, in the middle of their stripes.
const SPARE_FOR_BACKLOG: u64 = 8;

pub(super) struct Sender<'a, S> {
    operation: &'a mut Operation,
    body: &'a mut Body<S>,
    exchange: &'a mut Exchange,
    resumption: Resumption<'a>,
    burst: Burst,
    /// For the source, since the last whole stripe.
    waited: Duration,
    /// Where this attempt's last preview ended.
    previewed: u64,
}

impl<'a, S: Source> Sender<'a, S> {
    pub(super) fn new(
        operation: &'a mut Operation,
        body: &'a mut Body<S>,
        exchange: &'a mut Exchange,
        resumption: Resumption<'a>,
    ) -> Self {
        let (burst, waited) = (Burst::new(0), Duration::ZERO);
        Self { operation, body, exchange, resumption, burst, waited, previewed: 0 }
    }

    /// `first_blocks` have been read and not sent. `None` says that the whole body left with the
    /// request.
    pub(super) async fn run(
        mut self,
        resume: bool,
        first_blocks: Option<Vec<Block>>,
    ) -> Result<ObjectInfo, Stop> {
        if resume {
            // Boxed, so that the many uploads that never resume do not carry room for it.
            Box::pin(self.resume()).await?;
            self.burst = Burst::new(self.body.sums.sent.size);
        }
        self.body.cadence.iter_mut().for_each(|it| it.rewind(self.burst.sent()));
        if let Some(blocks) = first_blocks {
            self.burst.add(blocks);
            self.send_body().await?;
            let (operation, listener, _) = self.parts();
            operation.wait("credit", listener.unless_stuck(listener.stream.flushed())).await?;
            self.exchange.end(self.body.trailer()?);
        }
        let written = ObjectInfo::decode(self.answer().await?)?;
        if (BodySum { size: written.size, checksum: written.checksum }) != self.body.sums.sent {
            return Err(Fault::Garbled("the gateway confirmed other bytes than were sent").into());
        }
        Ok(written)
    }

    async fn answer(&mut self) -> Result<Bytes, Fault> {
        if self.exchange.entrant.is_none() {
            let (operation, listener, _) = self.parts();
            let answer = listener.unless_stuck(listener.stream.answer());
            return operation.wait("the commit", answer).await;
        }
        let answer = self.operation.race("the commit", self.exchange, Goal::Answer).await?;
        Ok(answer.unwrap_or_default())
    }

    /// Moves the body to the end of what the gateway says is saved.
    async fn resume(&mut self) -> Result<(), Stop> {
        let upload = (&self.operation.client, self.resumption);
        let head = unless_stuck(upload, self.exchange, self.exchange.stream.head());
        let head = self.body.reader.beside(self.operation.wait("the checkpoint", head)).await??;
        let start = PutStart::decode(head.ok_or(EARLY_ANSWER)?)?;
        let Progress { size, checksum, .. } = start.saved.unwrap_or_default();
        let (saved, furthest) = (BodySum { size, checksum }, self.body.sums.furthest);
        if size < furthest.size && size.is_multiple_of(BLOCK_SIZE as u64) {
            return self.body.rewind(start.salt, saved);
        }

        // An earlier process got further than this one. Read up to there, and compare.
        self.previewed = size;
        self.body.rewind(start.salt, furthest)?;
        while self.body.sums.sent.size < size {
            let left = (size - self.body.sums.sent.size).div_ceil(BLOCK_SIZE as u64);
            let ready = self.ready().await?;
            let lease = self.lease(ready, left.min(BATCH_BLOCKS.into()) as u32).await?;
            self.read(ready, lease).await?;
            self.body.backlog.iter_mut().for_each(|backlog| backlog.release(size));
            if ready == 0 {
                break;
            }
        }
        if self.body.sums.sent == saved { Ok(()) } else { Err(Stop::SourceChanged) }
    }

    async fn send_body(&mut self) -> Result<(), Stop> {
        while self.body.has_replay() {
            let room = self.room().await?;
            let blocks = self.body.replay(room)?;
            self.gather(blocks, self.body.backlog.as_ref().map_or(0, Backlog::end))?;
        }
        loop {
            let asked_at = Instant::now();
            let ready = self.ready().await?;
            self.note_wait(asked_at.elapsed());
            let at_hand = self.body.reader.offset_after(ready);
            // The source comes first, so an upload that is stalled asks for no credit or memory.
            let room = if self.body.reader.fills_block(ready) { self.room().await? } else { 1 };
            let lease = self.lease(ready, room).await?;
            let blocks = self.read(ready, lease).await?;
            self.gather(blocks, at_hand)?;
            if ready == 0 {
                return Ok(self.flush()?);
            }
        }
    }

    async fn read(&mut self, ready: u64, lease: Option<Lease>) -> Result<Vec<Block>, Stop> {
        let Self { operation, exchange, resumption, .. } = self;
        let (furthest, mut stand_in) = (self.body.sums.furthest.size, None);
        let blocks = tokio::select! {
            biased;
            blocks = self.body.read(ready, lease) => blocks?,
            // Lazily boxed, since most reads are over before their stream is.
            never = async {
                exchange.stream.closed().await;
                Box::pin(keep_key(operation, *resumption, &mut stand_in)).await
            } => match never {},
        };
        stand_in.inspect(|it| it.stream.cancel_to_repeat());
        // Only room on the stream lets it read on.
        if self.body.sums.furthest.size > furthest {
            self.operation.retry.progress();
        }
        Ok(blocks)
    }

    /// The means to wait for the gateway.
    fn parts(&mut self) -> (&Operation, Listener<'_>, &mut Reader<S>) {
        let Body { reader, backlog, checkpoint, .. } = &mut *self.body;
        let upload = (&self.operation.client, self.resumption);
        (self.operation, Listener::new(upload, self.exchange, backlog, checkpoint), reader)
    }

    fn note_wait(&mut self, waited: Duration) {
        self.waited += waited;
        if self.waited >= SLOW_AFTER && self.body.slow_account.is_none() {
            let budget = self.operation.client.budget();
            self.body.slow_account = Some(memory::slow_upload_account(budget));
        }
    }

    /// Sends as much as makes whole stripes, now that the source has the body up to `at_hand`.
    fn gather(&mut self, blocks: Vec<Block>, at_hand: u64) -> Result<(), Fault> {
        if let Some(cadence) = &mut self.body.cadence {
            let stripe_bytes = self.operation.client.pool().stripe_size().bytes();
            ask(&self.exchange.stream, cadence.due(self.burst.sent(), stripe_bytes));
        }
        self.burst.add(blocks);
        if self.body.reader.ends_at(at_hand) {
            return self.flush();
        }
        let stripe_bytes = match self.body.live != 0 {
            true => BLOCK_SIZE as u64,
            false => self.operation.client.pool().stripe_size().bytes(),
        };
        let stripes = self.burst.take_stripes(at_hand, stripe_bytes);
        if stripes.is_empty() {
            return Ok(());
        }
        self.exchange.send(stripes)?;
        let Body { backlog, slow_account, .. } = &mut *self.body;
        if mem::take(&mut self.waited) < SLOW_AFTER {
            *slow_account = None;
        }
        let Some(backlog) = backlog else { return Ok(()) };
        let wanted_pages = SPARE_FOR_BACKLOG * backlog.bytes() / BLOCK_SIZE as u64;
        let size = match slow_account.as_ref().is_some_and(|it| it.available() < wanted_pages) {
            true => backlog.ask_for(self.burst.sent()),
            false => backlog.due(self.burst.sent(), stripe_bytes),
        };
        ask(&self.exchange.stream, size);
        Ok(())
    }

    /// Sends what there is.
    fn flush(&mut self) -> Result<(), Fault> {
        if self.burst.is_empty() { Ok(()) } else { self.exchange.send(self.burst.take_all()) }
    }

    /// Shows followers what they have not seen of the unfinished block (O-162).
    fn preview(&mut self, mut page: Page) -> Result<(), Fault> {
        let start = self.body.sums.position();
        let shown = self.previewed.saturating_sub(start.offset);
        let bytes = &self.body.reader.partial()[shown as usize..];
        page.extend(bytes);
        self.previewed = start.offset + shown + bytes.len() as u64;
        let checksum = start.advance(shown).for_preview().checksum(bytes);
        Ok(self.exchange.stream.send(page.into_block(checksum))?)
    }

    /// Waits for the source, however long it takes. Meanwhile an upload that is idle does not sit on
    /// memory that others need.
    async fn ready(&mut self) -> Result<u64, Fault> {
        let since = Instant::now();
        let ready = self.wait_for_source().await;
        // An attempt that has caught up with its source, and then lasted a while, has got as far as
        // it could. So the connections that are lost during a long stall do not add up.
        let is_interrupted = ready.as_ref().is_err_and(|it| !matches!(it, Fault::Fatal(_)));
        if is_interrupted && self.body.sums.sent == self.body.sums.furthest {
            self.body.reader.rest(self.operation.clock());
            if since.elapsed() >= ANSWER_TIME {
                self.operation.retry.progress();
            }
        }
        ready
    }

    async fn wait_for_source(&mut self) -> Result<u64, Fault> {
        loop {
            let Body { reader, backlog, checkpoint, account, sums, live, .. } = &mut *self.body;
            let shown = self.previewed.max(sums.sent.size);
            let is_unflushed = *live != 0 && sums.sent.size + reader.partial().len() as u64 > shown;
            let stream = &self.exchange.stream;
            let is_gathering = !self.burst.is_empty();
            let holds_memory = is_gathering || backlog.as_ref().is_some_and(Backlog::has_unasked);
            let client = &self.operation.client;
            let ready = async {
                tokio::select! {
                    biased;
                    ready = reader.ready() => ready.map(Wake::Ready).map_err(Fault::from),
                    page = async { Box::pin(page_to_send(stream, account)).await }, if is_unflushed => page.map(Wake::Flush),
                    // Lazily boxed, since a fast source never gets this far.
                    wake = async { Box::pin(idle(client, is_gathering)).await }, if holds_memory => Ok(wake),
                }
            };
            let mut listener =
                Listener::new((client, self.resumption), self.exchange, backlog, checkpoint);
            let wake =
                self.operation.wait_without_timeout("the source", listener.during(ready)).await;
            match wake? {
                Wake::Ready(ready) => return Ok(ready),
                Wake::Flush(page) => self.preview(page)?,
                Wake::Stopped => self.flush()?,
                Wake::ShortOfMemory => {
                    self.flush()?;
                    let backlog = self.body.backlog.as_mut();
                    ask(&self.exchange.stream, backlog.and_then(|it| it.ask_for(it.end())));
                }
            }
        }
    }

    /// Waits until more blocks could leave soon, and says how many to read.
    async fn room(&mut self) -> Result<u32, Fault> {
        let (operation, mut listener, reader) = self.parts();
        let room = listener.unless_stuck(listener.stream.ready(BLOCKS_AHEAD));
        Ok(reader.beside(operation.wait("credit", listener.during(room))).await??.min(BATCH_BLOCKS))
    }

    /// Waits until some of the `ready` bytes can be read, into `max_blocks` blocks at most.
    async fn lease(&mut self, ready: u64, max_blocks: u32) -> Result<Option<Lease>, Fault> {
        loop {
            let lease = self.body.try_lease(ready, max_blocks);
            if lease.is_some() || !self.body.reader.needs_page(ready) {
                return Ok(lease);
            }
            // A stripe is cut short only if nothing else that this upload holds can be freed.
            if !self.body.backlog.as_ref().is_some_and(|it| it.holds_before(self.burst.sent())) {
                self.flush()?;
            }
            let (account, sent) = (self.body.account().clone(), self.burst.sent());
            let pages = self.body.reader.pages_needed(ready, max_blocks);
            let (operation, mut listener, _) = self.parts();
            let Some(held) = listener.backlog.as_mut().filter(|backlog| !backlog.is_empty()) else {
                let lease = async { Ok::<_, Fault>(Some(account.lease(pages).await)) };
                // Its holders may be on any connection.
                let moved_at = || operation.client.pool().moved_at();
                return operation.wait_behind("memory", listener.during(lease), moved_at).await;
            };
            // Waiting for memory while holding the backlog could deadlock. A checkpoint needs
            // no memory of ours, so waiting for one cannot.
            ask(listener.stream, held.ran_short(sent));
            let before = held.bytes();
            listener.on_note(
                operation.wait("a checkpoint", listener.unless_stuck(listener.stream.note())).await,
            )?;
            if listener.backlog.as_ref().is_some_and(|backlog| backlog.bytes() < before) {
                self.operation.retry.progress();
            }
        }
    }
}

/// Makes the request that would resume an upload.
pub(super) type Resumption<'a> = &'a (dyn Fn(Option<IdempotencyKey>) -> request::Operation + Sync);

/// Keeps a stream open for an upload that has lost its own in the middle of a read, which cannot be
/// cancelled. Without one its key would expire (O-18), and its checkpoint too (O-29).
async fn keep_key(
    upload: &Operation,
    resumption: Resumption<'_>,
    stand_in: &mut Option<Box<Exchange>>,
) -> Infallible {
    loop {
        sleep(at_least(SETTLE_TIME)).await;
        if let Ok(exchange) = upload.stand_in().open(resumption, Opening::default()).await {
            stand_in.insert(Box::new(exchange)).stream.closed().await;
            *stand_in = None;
        }
    }
}

pub(super) const EARLY_ANSWER: Fault =
    Fault::Garbled("the gateway answered before the body had ended");

/// Why an upload has stopped waiting for its source.
enum Wake {
    /// The source has so many bytes.
    Ready(u64),
    /// It is live, and a preview in this page could leave now.
    Flush(Page),
    Stopped,
    ShortOfMemory,
}

/// Waits for credit and for a page. The backlog has pages of `account`, but a new child is sure of one.
async fn page_to_send(stream: &ClientStream, account: &Account) -> Result<Page, Fault> {
    stream.ready(BLOCKS_AHEAD).await?;
    Ok(account.child().lease(1).await.page().expect("a new lease has a page"))
}

/// Resolves when an upload whose source gives nothing should let go of what it holds.
async fn idle(client: &Client, is_gathering: bool) -> Wake {
    // A source that is flowing pauses all the time, and must not ask for a checkpoint at each pause.
    let idle_after = 5 * SLOW_AFTER;
    sleep(idle_after).await;
    tokio::select! {
        () = memory::shortage_or(client.budget(), client.shared.release_after) => Wake::ShortOfMemory,
        () = sleep(STOPPED_AFTER - idle_after), if is_gathering => Wake::Stopped,
    }
}

/// Keeps an ear on the gateway while the upload waits for something else.
struct Listener<'a> {
    client: &'a Client,
    resumption: Resumption<'a>,
    exchange: &'a Exchange,
    stream: &'a ClientStream,
    backlog: &'a mut Option<Backlog>,
    checkpoint: &'a mut Checkpoint,
}

impl<'a> Listener<'a> {
    fn new(
        (client, resumption): (&'a Client, Resumption<'a>),
        exchange: &'a Exchange,
        backlog: &'a mut Option<Backlog>,
        checkpoint: &'a mut Checkpoint,
    ) -> Self {
        Self { client, resumption, exchange, stream: &exchange.stream, backlog, checkpoint }
    }

    fn unless_stuck<T, F: Future<Output = Result<T, keelhaul_mux::Error>>>(
        &self,
        future: F,
    ) -> impl Future<Output = Result<T, Fault>> + use<'a, T, F> {
        unless_stuck((self.client, self.resumption), self.exchange, future)
    }

    /// Runs `future` until it completes or the stream ends.
    async fn during<T, E: Into<Fault>>(
        &mut self,
        future: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Fault> {
        let mut future = pin!(future);
        loop {
            tokio::select! {
                biased;
                note = self.stream.note() => self.on_note(note.map_err(Fault::from))?,
                result = &mut future => return result.map_err(Into::into),
            }
        }
    }

    fn on_note(&mut self, note: Result<Bytes, Fault>) -> Result<(), Fault> {
        let saved = Progress::decode(note?)?;
        self.client.pool().stripe_size().update(saved.stripe_bytes);
        *self.checkpoint = Checkpoint::Expected;
        self.backlog.iter_mut().for_each(|backlog| backlog.release(saved.size));
        Ok(())
    }
}

/// Asks for a checkpoint at `size`, if there is one.
fn ask(stream: &ClientStream, size: Option<u64>) {
    if let Some(size) = size {
        stream.send_note(CheckpointWanted { size }.encode_to_vec().into());
    }
}

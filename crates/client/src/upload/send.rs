//! One attempt of an upload, from its open stream to its answer.

use std::future::pending;
use std::pin::pin;

use bytes::Bytes;
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::object::{CheckpointWanted, Progress, PutStart};
use keelhaul_mux::{Block, Budget, Lease, Stream};
use prost::Message;

use super::backlog::Backlog;
use super::{Body, Checkpoint, Stop};
use crate::error::Fault;
use crate::exchange::Exchange;
use crate::operation::Operation;
use crate::{Source, Written};

/// The most blocks to read from the source at once.
const BATCH_BLOCKS: u32 = 64;

/// How many blocks may be queued ahead of their credit. They show the gateway how much is wanted,
/// so a fast upload starts with a full window.
const BLOCKS_AHEAD: u32 = 16;

pub(super) struct Sender<'a, S> {
    pub(super) operation: &'a mut Operation,
    pub(super) body: &'a mut Body<S>,
    pub(super) exchange: &'a mut Exchange,
}

impl<S: Source> Sender<'_, S> {
    /// `has_ended` says that the whole body left with the request.
    pub(super) async fn run(&mut self, resume: bool, has_ended: bool) -> Result<Written, Stop> {
        if resume {
            // Boxed, so that the many uploads that never resume do not carry room for it.
            Box::pin(self.resume()).await?;
        }
        if !has_ended {
            self.send_body().await?;
            self.operation.wait("credit", self.exchange.stream.flushed()).await?;
            self.exchange.end(self.body.trailer()?);
            self.operation.retry.restart_clock();
        }
        let answer = self.operation.wait("the commit", self.exchange.stream.answer()).await?;
        let written = Written::decode(answer)?;
        if (BodySum { size: written.size, checksum: written.checksum }) != self.body.tally.sent {
            return Err(Fault::Garbled("the gateway confirmed other bytes than were sent").into());
        }
        Ok(written)
    }

    /// Moves the body to the end of what the gateway says is saved.
    async fn resume(&mut self) -> Result<(), Stop> {
        let head = self.operation.wait("the checkpoint", self.exchange.stream.head()).await?;
        let start = PutStart::decode(head.ok_or(EARLY_ANSWER)?)?;
        let Progress { size, checksum, .. } = start.saved.unwrap_or_default();
        let (saved, furthest) = (BodySum { size, checksum }, self.body.tally.furthest);
        if size < furthest.size && size.is_multiple_of(BLOCK_SIZE as u64) {
            return self.body.rewind(start.salt, saved);
        }

        // An earlier process got further than this one. Read up to there, and compare.
        self.body.rewind(start.salt, furthest)?;
        while self.body.tally.sent.size < size {
            let left = (size - self.body.tally.sent.size).div_ceil(BLOCK_SIZE as u64);
            let ready = self.ready().await?;
            let lease = self.lease(ready, left.min(BATCH_BLOCKS.into()) as u32).await?;
            self.body.read(ready, lease).await?;
            self.body.backlog.iter_mut().for_each(|backlog| backlog.release(size));
            if ready == 0 {
                break;
            }
        }
        if self.body.tally.sent == saved { Ok(()) } else { Err(Stop::Differs) }
    }

    async fn send_body(&mut self) -> Result<(), Stop> {
        while self.body.has_replay() {
            let room = self.room().await?;
            let blocks = self.body.replay(room)?;
            self.send(blocks)?;
        }
        loop {
            let ready = self.ready().await?;
            // The source comes first, so an upload that is stalled asks for no credit or memory.
            let room = if self.body.reader.fills_block(ready) { self.room().await? } else { 1 };
            let lease = self.lease(ready, room).await?;
            let furthest = self.body.tally.furthest.size;
            let blocks = self.body.read(ready, lease).await?;
            self.send(blocks)?;
            if self.body.tally.furthest.size > furthest {
                self.operation.retry.forget_failures();
            }
            if ready == 0 {
                return Ok(());
            }
        }
    }

    fn send(&mut self, blocks: Vec<Block>) -> Result<(), Fault> {
        self.exchange.send(blocks)?;
        let sent = self.body.tally.sent.size;
        ask(&self.exchange.stream, self.body.backlog.as_mut().and_then(|b| b.due(sent)));
        Ok(())
    }

    /// Waits for the source, however long it takes.
    async fn ready(&mut self) -> Result<u64, Fault> {
        let budget = self.operation.client.budget().clone();
        let Body { reader, backlog, checkpoint, .. } = &mut *self.body;
        let mut listener = Listener { stream: &self.exchange.stream, backlog, checkpoint };
        let ready = listener.during(reader.ready(), Some(&budget));
        self.operation.wait_patiently("the source", ready).await
    }

    /// Waits until more blocks could leave soon, and says how many to read.
    async fn room(&mut self) -> Result<u32, Fault> {
        let stream = &self.exchange.stream;
        let Body { backlog, checkpoint, .. } = &mut *self.body;
        let mut listener = Listener { stream, backlog, checkpoint };
        let room = listener.during(stream.ready(BLOCKS_AHEAD), None);
        let room = self.operation.wait("credit", room).await?.min(BATCH_BLOCKS);
        self.operation.retry.restart_clock();
        Ok(room)
    }

    /// Waits until some of the `ready` bytes can be read, into `max_blocks` blocks at most.
    async fn lease(&mut self, ready: u64, max_blocks: u32) -> Result<Option<Lease>, Fault> {
        let stream = &self.exchange.stream;
        loop {
            let lease = self.body.try_lease(ready, max_blocks);
            if lease.is_some() || ready == 0 || self.body.reader.has_room() {
                return Ok(lease);
            }
            stream.push();
            let Body { reader, backlog, checkpoint, account, .. } = &mut *self.body;
            let Some(held) = backlog.as_mut().filter(|backlog| !backlog.is_empty()) else {
                let pages = reader.pages_needed(ready, max_blocks);
                let lease = async { Ok::<_, Fault>(Some(account.lease(pages).await)) };
                let mut listener = Listener { stream, backlog, checkpoint };
                return self.operation.wait("memory", listener.during(lease, None)).await;
            };
            // Waiting for memory while holding the backlog could deadlock. A checkpoint needs
            // no memory of ours, so waiting for one cannot.
            ask(stream, held.ran_short());
            let note = self.operation.wait("a checkpoint", stream.note()).await;
            Listener { stream, backlog, checkpoint }.hear(note)?;
            self.operation.retry.restart_clock();
        }
    }
}

const EARLY_ANSWER: Fault = Fault::Garbled("the gateway answered before the body had ended");

/// Keeps an ear on the gateway while the upload waits for something else.
struct Listener<'a> {
    stream: &'a Stream,
    backlog: &'a mut Option<Backlog>,
    checkpoint: &'a mut Checkpoint,
}

impl Listener<'_> {
    /// Runs `future` until it completes or the stream ends. If `budget` runs short meanwhile, it
    /// asks for a checkpoint, so that an idle pipe does not sit on memory that others need.
    async fn during<T, E: Into<Fault>>(
        &mut self,
        future: impl Future<Output = Result<T, E>>,
        budget: Option<&Budget>,
    ) -> Result<T, Fault> {
        let mut future = pin!(future);
        loop {
            let holds_memory = self.backlog.as_ref().is_some_and(Backlog::has_unasked);
            let pressure = async {
                match budget.filter(|_| holds_memory) {
                    Some(budget) => Box::pin(idle_under_pressure(budget)).await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                note = self.stream.note() => self.hear(note.map_err(Fault::from))?,
                result = &mut future => return result.map_err(Into::into),
                () = pressure => ask(self.stream, self.backlog.as_mut().and_then(Backlog::ask_for_all)),
            }
        }
    }

    fn hear(&mut self, note: Result<Bytes, Fault>) -> Result<(), Fault> {
        let saved = Progress::decode(note?)?;
        *self.checkpoint = Checkpoint::Expected;
        self.backlog.iter_mut().for_each(|backlog| backlog.release(saved.size));
        Ok(())
    }
}

/// A pipe that is flowing pauses all the time, and must not ask for a checkpoint at each pause.
async fn idle_under_pressure(budget: &Budget) {
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    budget.pressure().await;
}

/// Asks for a checkpoint at `size`, if there is one.
fn ask(stream: &Stream, size: Option<u64>) {
    if let Some(size) = size {
        stream.send_note(CheckpointWanted { size }.encode_to_vec().into());
    }
}

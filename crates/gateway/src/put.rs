//! An upload: verify blocks and pass them on as they come, then commit after the end mark.
//!
//! Nothing is visible before the commit, and the commit is the last step. So an error from any
//! earlier step truthfully says "no effect", and only the catalog's can say "unknown" (O-12).

use std::mem;
use std::pin::pin;
use std::time::Duration;

use keelhaul_catalog::{Body, Catalog, Resume, Write, WriteRequest};
use keelhaul_chunks::{Saved, Upload, Writer};
use keelhaul_model::checksum::{BlockPosition, BodySum};
use keelhaul_model::chunk::{Layout, UploadId};
use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_model::object::{CheckpointWanted, Metadata, Progress, Put, PutEnd, PutStart, Tag};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind};
use keelhaul_mux::{Block, Charge};
use keelhaul_node::token::Verb;
use keelhaul_queue::RequestContext;
use prost::Message;
use tokio::time::timeout;

use crate::call::{Answer, Call, encode, gone};
use crate::checkpoints::{self, Checkpoints};
use crate::commit::{Checked, Saver};
use crate::cpu_queue::Step;
use crate::live::{self, Previews};
use crate::memory::WORK_BYTES;
use crate::quotas::{self, Adding};
use crate::timers::PEER_TIMEOUT;
use crate::{lost, validate};

/// How long a body's last blocks wait for the end mark, so that they can travel with the seal.
/// The upload could not end sooner anyway, and without this a small one from a slow source costs a
/// tenth more. The first blocks of a small body wait as long for the rest.
const END_MARK_LINGER: Duration = Duration::from_millis(10);

/// What lives across the wait for the body is part of what every parked upload costs. So the rest of
/// the request is dropped first, and the other steps have futures of their own.
#[allow(clippy::manual_async_fn, reason = "an async fn keeps two copies of its arguments")]
pub(crate) fn put(call: Call<'_>, mut put: Box<Put>) -> impl Future<Output = Answer> {
    small(async move {
        if call.context.priority.is_small() {
            call.stream.expect_small_body();
        }
        let (write, mut writer) = {
            let (write, start) = {
                let (put, is_slow) = (&*put, is_slow(call, &put).await);
                call.work(move || start(call, put, is_slow)).await?
            };
            match start {
                Start::Writing(writer) => (write, writer),
                Start::Committed(sum) => return Box::pin(replay(call, *put, write, sum)).await,
            }
        };
        let (blocks, previews) = (Vec::new(), (put.live != 0).then(Box::default));
        let mut intake =
            Intake { call, declared: put.size, next: writer.position(), blocks, previews };
        let mut checkpoints = Checkpoints::new(call, &write, writer.saved());
        if put.live != 0 {
            Box::pin(checkpoints.go_live(&put, &mut writer)).await?;
        }
        // Encoded, it is one allocation in place of four.
        let metadata = put.metadata.take().map(|it| it.encode_to_vec().into_boxed_slice());
        drop(put);
        // A result that was matched on would live across the next wait, and so be in every parked upload.
        let work = 'work: {
            if let Err(error) = intake.forward(&mut writer, &mut checkpoints).await {
                break 'work Err(error);
            }
            driving(&mut writer, checkpoints.beside(call.charge_work())).await
        };
        Box::pin(async {
            let stored = async {
                let (work, (sum, tag)) = (work?, end_mark(call, intake.declared)?);
                let metadata = metadata.as_deref().map(Metadata::decode).transpose();
                let metadata = metadata.map_err(validate::undecodable)?;
                let (written, ()) =
                    tokio::join!(writer.finish_early(intake.blocks, sum), checkpoints.settle());
                let (layout, last_copies) = written?;
                let body = Body { sum, layout, metadata, tag, copied_from: 0 };
                Ok((work, Saver::of(call).check(body).await?, last_copies))
            };
            let stored = stored.await;
            let answer = match stored {
                Ok((work, body, last_copies)) => {
                    last_copies.beside(pin!(commit(call, &write, body, work))).await
                }
                Err(error) => Err(unless_decided(&write, error).await),
            };
            if let Some(error) = answer.as_ref().err().filter(|_| checkpoints.is_live()) {
                let interrupt = checkpoints.interrupt(live::interruption(call, error));
                _ = Box::pin(timeout(PEER_TIMEOUT, interrupt)).await;
            }
            answer
        })
        .await
    })
}

/// Fails the build if `future` needs the allocator's next size, which every parked upload would pay (P5.l).
fn small<F>(future: F) -> F {
    const { assert!(size_of::<F>() <= 640) };
    future
}

/// Whether the body is slow to follow its request. The deadline then does not apply (O-75).
async fn is_slow(call: Call<'_>, put: &Put) -> bool {
    if call.context.deadline.is_none() || put.resume {
        // With no size, it only asks for its bucket's generation.
        return put.size.is_some();
    }
    Box::pin(timeout(END_MARK_LINGER, call.stream.arrived())).await.is_err()
}

/// Commits in `work`, the memory that all tenants share for waiting on other nodes. If a later
/// attempt has taken over, the wait is for a client, and the tenant must pay for it instead.
async fn commit(call: Call<'_>, write: &Write, body: Checked<'_>, work: Charge) -> Answer {
    let mut work = Some(work);
    let may_wait = move || call.try_hold(WORK_BYTES).then(|| drop(work.take())).is_some();
    Ok(encode(&write.describe(body.commit(write, may_wait).await?)))
}

/// What to answer when a body could not be stored. A repeat needs no room: the client resumes, and
/// then gets its key's result (O-17).
async fn unless_decided(write: &Write, error: Error) -> Error {
    if error.kind != ErrorKind::StorageFull {
        return error;
    }
    match write.lookup().await {
        Ok(None) => error,
        Ok(Some(_)) => Error::new(ErrorKind::Superseded, "this key has a result: resume it"),
        Err(other) => other.into(),
    }
}

/// What is left for an attempt to do.
enum Start {
    Writing(Box<Writer>),
    /// An earlier attempt has committed a body with this sum.
    Committed(BodySum),
}

async fn start(call: Call<'_>, put: &Put, is_slow: bool) -> Result<(Write, Start), Error> {
    let context = || {
        let deadline = call.context.deadline.filter(|_| !is_slow);
        RequestContext { deadline, ..*call.context }
    };
    let (id, catalog) = (call.new_upload_id(), call.catalog_with(context()));
    let write = begin(call, &catalog, put, id).await?;
    let (mut salt, mut saved) = (put.salt, Saved::default());
    if put.start_over {
        write.start_over().await?;
    }
    if put.resume {
        let Some(resume) = Box::pin(lost::resume_unless_lost(call, &write)).await? else {
            // To throw the checkpoint away fences its holder, so that takes a new attempt.
            let afresh = Box::new(Put { start_over: true, ..put.clone() });
            return Box::pin(start(call, &afresh, is_slow)).await;
        };
        match resume {
            Resume::Afresh => {}
            Resume::From(checkpoint) => {
                salt = checkpoint.salt;
                saved = Saved { sum: checkpoint.sum, layout: checkpoint.layout };
            }
            Resume::Committed(written) => {
                let sum = BodySum { size: written.size, checksum: written.checksum };
                return Ok((write, Start::Committed(sum)));
            }
        }
    }
    let goes_on = put.part.is_some() || saved.sum.size > 0;
    let adding = if goes_on { Adding::Bytes } else { Adding::Object };
    if let Err(error) = quotas::check_write(call, &write, adding) {
        return Err(Box::pin(unless_decided(&write, error)).await);
    } else if put.resume {
        send_start(call, saved.sum, salt);
    }
    let upload = Upload { id, owner: write.owner(), salt };
    let mut writer = Writer::new(&call.storage(context()), upload, saved);
    checkpoints::pay_for_first_layout(call, &mut writer).await?;
    if put.live != 0 {
        writer = writer.live(call.stream.small_account())?;
    } else if put.size.is_none_or(|size| size > SMALL_BYTES) {
        writer = writer.coding_bursts(call.stream.account(), put.size.is_some());
    }
    Ok((write, Start::Writing(Box::new(writer))))
}

/// Waits until so many more blocks of a bulk body may be written.
pub(crate) async fn pay_for_blocks(
    call: Call<'_>,
    blocks: usize,
    writer: &mut Writer,
) -> Result<(), Error> {
    let (cpu, count) = (&call.gateway.cpu, blocks as u32);
    let is_flush = writer.is_live() && (blocks * BLOCK_SIZE) as u64 <= SMALL_BYTES;
    let step = if is_flush { Step::WriteFlush(count) } else { Step::WriteBlocks(count) };
    if call.context.priority.is_small() || blocks == 0 || cpu.try_spend(call.context, step) {
        return Ok(());
    }
    driving(writer, Box::pin(cpu.spend(call.context, step))).await
}

/// Waits for `future`. The writer's appends keep moving meanwhile, since they hold permits and pages
/// that other requests need.
pub(crate) async fn driving<F: Future + Unpin>(
    writer: &mut Writer,
    mut future: F,
) -> Result<F::Output, Error> {
    loop {
        tokio::select! {
            biased;
            output = &mut future => return Ok(output),
            result = writer.progress() => result?,
        }
    }
}

async fn begin(
    call: Call<'_>,
    catalog: &Catalog,
    put: &Put,
    upload: UploadId,
) -> Result<Write, Error> {
    validate::metadata(put.metadata.as_ref())?;
    validate::object_size(put.size.unwrap_or(0))?;
    if put.live != 0 && put.part.is_some() {
        return Err(validate::invalid("a part cannot be live"));
    }
    let request = WriteRequest {
        bucket: call.session.object(Verb::Write, &put.bucket, &put.name)?,
        name: &put.name,
        key: call.key(put.key.as_ref())?,
        condition: put.condition,
        metadata: put.metadata.as_ref(),
        source: None,
        based_on: None,
        retention: call.retention(&put.bucket, put.retention.as_deref())?,
        upload,
    };
    Ok(match &put.part {
        None => catalog.objects().begin(request).await?,
        Some(part) => catalog.multiparts().begin_part(request, part).await?,
    })
}

/// Resumes a write that has been committed already. The client sends no blocks, but its end mark
/// must still match the receipt (O-31).
async fn replay(call: Call<'_>, put: Put, write: Write, committed: BodySum) -> Answer {
    send_start(call, committed, put.salt);
    if call.stream.recv().await.map_err(gone)?.is_some() {
        return Err(Error::new(ErrorKind::KeyReused, "the body is longer than the one committed"));
    }
    let (sum, tag) = end_mark(call, put.size)?;
    let body = Body { sum, layout: Layout::default(), metadata: put.metadata, tag, copied_from: 0 };
    if body.sum != committed {
        return Err(Error::new(ErrorKind::KeyReused, "the body differs from the one committed"));
    }
    let work = call.charge_work().await;
    Box::pin(async { commit(call, &write, Saver::of(call).check(body).await?, work).await }).await
}

fn send_start(call: Call<'_>, saved: BodySum, salt: u64) {
    let saved = Some(Progress { size: saved.size, checksum: saved.checksum, stripe_bytes: 0 });
    call.stream.send_head(encode(&PutStart { saved, salt }));
}

/// What the client says that the whole body comes to (O-21).
fn end_mark(call: Call<'_>, declared: Option<u64>) -> Result<(BodySum, Option<Tag>), Error> {
    let trailer = call.stream.trailer().ok_or(ErrorKind::Cancelled)?;
    let PutEnd { size, checksum, tag } = PutEnd::decode(trailer).map_err(validate::undecodable)?;
    validate::tag(tag.as_ref())?;
    match declared {
        Some(declared) if declared != size => {
            Err(Error::new(ErrorKind::SizeMismatch, format!("{size} bytes, of {declared}")))
        }
        _ => Ok((BodySum { size, checksum }, tag)),
    }
}

/// The client's side of an upload.
struct Intake<'a> {
    call: Call<'a>,
    declared: Option<u64>,
    /// Where the next block belongs.
    next: BlockPosition,
    /// Taken from the client, and not yet given to the writer.
    blocks: Vec<Block>,
    /// Of a live upload.
    previews: Option<Box<Previews>>,
}

impl Intake<'_> {
    /// Moves the body to `writer`, until the end mark has come. The blocks that came with that are
    /// left in `self.blocks`, so that a small object is one request to each replica.
    ///
    /// Blocks are taken only when storage has room for them, and the client's credit is renewed
    /// only when every replica's socket has taken them. That is all the backpressure there is.
    #[allow(clippy::manual_async_fn, reason = "an async fn keeps two copies of its arguments")]
    fn forward(
        &mut self,
        writer: &mut Writer,
        checkpoints: &mut Checkpoints<'_>,
    ) -> impl Future<Output = Result<(), Error>> {
        async move {
            let stream = self.call.stream;
            loop {
                checkpoints.follow(writer);
                writer.stripe_room().into_iter().for_each(|blocks| stream.expect_blocks(blocks));
                let room = writer.room() as usize;
                let has_received = tokio::select! {
                    biased;
                    result = writer.progress_for(stream) => result.map(|()| false)?,
                    result = checkpoints.keep() => result.map(|()| false)?,
                    note = stream.note() => {
                        let wanted = CheckpointWanted::decode(note.map_err(gone)?);
                        checkpoints.want(wanted.map_err(validate::undecodable)?.size);
                        false
                    }
                    received = stream.recv_many(&mut self.blocks, room), if room > 0 => {
                        received.map(|_| true).map_err(gone)?
                    }
                };
                if has_received {
                    pay_for_blocks(self.call, self.blocks.len(), writer).await?;
                    self.verify(0)?;
                    checkpoints.note_growth();
                    if self.has_ended().await? {
                        return Ok(());
                    }
                    writer.announce(|| stream.peer_wants());
                    if !self.blocks.is_empty() {
                        writer.write(mem::take(&mut self.blocks))?;
                    }
                    self.previews.iter().for_each(|previews| writer.preview(previews.bytes()));
                }
            }
        }
    }

    /// Whether the end mark has come. If it is near, it is given a moment.
    async fn has_ended(&mut self) -> Result<bool, Error> {
        let stream = self.call.stream;
        if self.is_end_near() && stream.trailer().is_none() {
            let rest = async {
                while self.is_end_near() && stream.trailer().is_none() {
                    let verified = self.blocks.len();
                    stream.recv_many(&mut self.blocks, 1).await.map_err(gone)?;
                    self.verify(verified)?;
                }
                Ok::<_, Error>(())
            };
            Box::pin(timeout(END_MARK_LINGER, rest)).await.unwrap_or(Ok(()))?;
        }
        let has_ended = stream.trailer().is_some();
        if has_ended && self.previews.as_ref().is_some_and(|it| !it.bytes().is_empty()) {
            return Err(validate::invalid("the body lacks bytes that were previewed"));
        }
        Ok(has_ended)
    }

    /// No more blocks can come, or the body is small, and its client needs no more credit for the rest.
    fn is_end_near(&self) -> bool {
        let stream = self.call.stream;
        let left = self
            .declared
            .map(|size| size.saturating_sub(self.next.offset).div_ceil(BLOCK_SIZE as u64));
        let is_paid_for = |left| left <= u64::from(stream.peer_credit() + stream.unread());
        left == Some(0)
            || !self.is_aligned()
            || self.call.context.priority.is_small() && left.is_some_and(is_paid_for)
    }

    /// Checks the blocks from index `from` on (O-19, O-20).
    fn verify(&mut self, from: usize) -> Result<(), Error> {
        let start = self.next.offset;
        if let Some(previews) = &mut self.previews {
            previews.take_from(&mut self.blocks, from, self.next)?;
        }
        for block in &self.blocks[from..] {
            let end = self.next.offset + block.len() as u64;
            if let Some(declared) = self.declared.filter(|declared| end > *declared) {
                return Err(Error::new(ErrorKind::SizeMismatch, format!("over {declared} bytes")));
            }
            if !self.is_aligned() {
                return Err(validate::invalid("only a body's last block may be short"));
            }
            if self.next.checksum(block) != block.checksum() {
                let reason = format!("in the block at offset {}", self.next.offset);
                return Err(Error::new(ErrorKind::ChecksumMismatch, reason));
            }
            self.next.offset = end;
        }
        self.call.gateway.metrics.uploaded.inc_by(self.next.offset - start);
        self.call.activity.moved(self.next.offset - start);
        validate::object_size(self.next.offset)
    }

    fn is_aligned(&self) -> bool {
        self.next.offset.is_multiple_of(BLOCK_SIZE as u64)
    }
}

//! A download: look the name up once, then read from storage only what can be sent.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use keelhaul_catalog::{Object, holds};
use keelhaul_chunks::{Guess, Reader};
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_model::object::range::{Bounded, Kind};
use keelhaul_model::object::{Condition, Get, GetStart};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind, NameHash, Priority, Version};
use keelhaul_mux::Block;
use keelhaul_node::token::Verb;
use keelhaul_queue::RequestContext;
use prost::Message;
use tokio::time::sleep;

use crate::admission::Admission;
use crate::call::{Answer, Call, encode, gone};
use crate::cpu_queue::Step;
use crate::renewal::{Reading, keep_despite};

/// While one read is in flight, another is worth its request only for this many blocks, or for all
/// that it could have: a small range may lie across two cells.
const MIN_READ_AHEAD: u32 = 16;

/// If a download queued for the CPU before every read, its client's credit would lie idle and be taken
/// back, and its reads would stay short.
const READS_PAID_AT_ONCE: u32 = 8;

/// How long a large download's head waits for its first blocks. Longer has more downloads that cannot be read
/// fail before their head, and shorter keeps clients from asking another gateway for it.
const HEAD_LINGER: Duration = Duration::from_millis(100);

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

pub(crate) async fn get(call: Call<'_>, admission: Admission, get: Get) -> Answer {
    let find = || async {
        let guess = guess(call, &get);
        let (name, version) = ((&*get.bucket, &*get.name), (get.version, get.version_id));
        find(call, name, version, get.condition).await.map(|object| (object, guess))
    };
    let start = Box::pin(Download::start(call, admission, call.work(find).await?, &get));
    let (mut download, reading) = start.await?;
    download.run_on(&reading).await
}

/// Asks storage for the name's bytes already, if the get is for all of whatever the name has now.
fn guess(call: Call<'_>, get: &Get) -> Option<Guess> {
    let is_whole = get.range.is_none_or(|range| range.kind.is_none());
    if !is_whole || get.version.or(get.version_id).is_some() || get.condition.is_some() {
        return None;
    }
    let bucket = call.session.object(Verb::Read, &get.bucket, &get.name).ok()?;
    let name = NameHash::new(call.gateway.catalog.buckets().last_known_id(bucket)?, &get.name);
    Some(call.storage(*call.context).guess(name, call.stream.account()))
}

/// Sends an object that has been found already.
pub(crate) async fn send(
    call: Call<'_>,
    admission: Admission,
    object: Object,
    get: &Get,
) -> Answer {
    let (mut download, reading) =
        Box::pin(Download::start(call, admission, (object, None), get)).await?;
    download.run_on(&reading).await
}

/// The object that a read means, if it exists and meets the read's condition (O-34, O-35).
pub(crate) async fn find(
    call: Call<'_>,
    (bucket, name): (&str, &str),
    (version, version_id): (Option<u64>, Option<u64>),
    condition: Option<Condition>,
) -> Result<Object, Error> {
    let bucket = call.session.object(Verb::Read, bucket, name)?;
    let catalog = &call.catalog();
    let objects = catalog.objects();
    let object = match (version, version_id) {
        (None, None) => objects.get(bucket, name).await?.ok_or(ErrorKind::NotFound)?,
        (Some(version), None) => {
            let found = Box::pin(objects.get_version(bucket, name, Version(version))).await;
            let keep = |error: &Error| keep_despite(call, error, (bucket, name), Version(version));
            found.map_err(Error::from).inspect_err(keep)?
        }
        (None, Some(id)) => Box::pin(objects.get_listed(bucket, name, id)).await?,
        (Some(_), Some(_)) => {
            return Err(crate::validate::invalid("a get can name only one version"));
        }
    };
    check(condition, &object)?;
    Ok(object)
}

/// Fails unless `object` meets a read's condition.
pub(crate) fn check(condition: Option<Condition>, object: &Object) -> Result<(), Error> {
    if !holds(condition.as_ref(), Some(&object.info)) {
        let reason = format!("the object has version {}", object.info.version);
        return Err(Error::new(ErrorKind::ConditionFailed, reason));
    }
    Ok(())
}

/// The bytes that `range` selects from an object of `size` bytes (O-36).
fn select(range: Option<Kind>, size: u64) -> Result<Range<u64>, Error> {
    let (start, end) = match range {
        None => return Ok(0..size),
        Some(Kind::Suffix(length)) => return Ok(size.saturating_sub(length)..size),
        Some(Kind::From(start)) => (start, size),
        Some(Kind::Bounded(Bounded { start, end })) => (start, end.min(size)),
    };
    if start >= end {
        return Err(Error::new(ErrorKind::BadRange, format!("the object has {size} bytes")));
    }
    Ok(start..end)
}

struct Download<'a> {
    call: Call<'a>,
    reader: Reader,
    /// The HEAD, while it waits to share a write with the first blocks.
    head: Option<Bytes>,
    /// Then the body leaves in one write with its CLOSE, unless memory is short.
    is_small: bool,
    /// The offset up to which it has spent permits of the gateway's CPU, and the one at which it ends.
    paid_to: u64,
    end: u64,
}

impl<'a> Download<'a> {
    async fn start(
        call: Call<'a>,
        admission: Admission,
        (object, guess): (Object, Option<Guess>),
        get: &'a Get,
    ) -> Result<(Self, Reading<'a>), Error> {
        let Object { info, layout } = object;
        call.activity.reads(info.version);
        let Range { start, end } = select(get.range.and_then(|range| range.kind), info.size)?;
        // The description is held decoded until the head is made, and then as the head.
        admission
            .insist(call.try_hold(3 * info.encoded_len() as u64 + Reader::layout_bytes(&layout)))?;
        // A small part of a large object is a small operation.
        let priority = Priority::of_size(end - start);
        let is_small = priority.is_small();
        if !is_small {
            call.stream.mark_bulk();
            call.become_transfer();
        }
        // Once a download has to wait for its client, the client's deadline has been met (O-75).
        let can_send = || call.stream.room(0).now_or_never().is_some();
        let deadline = call.context.deadline.filter(|_| is_small && can_send());
        let storage = &call
            .storage(RequestContext { priority, deadline, ..*call.context })
            .uncached_if(get.uncached);
        let account = if is_small { &call.stream.small_account() } else { call.stream.account() };
        call.activity.located(account);
        let guess = guess.filter(|_| is_small);
        let mut reader = Reader::new(storage, layout, start..end, account).await?;
        if guess.is_some()
            && let Some(Ok(room @ 1..)) = call.stream.room(0).now_or_never()
        {
            reader.start(room, guess);
        }
        let bucket = call.0.session.object(Verb::Read, &get.bucket, &get.name)?;
        let mut reading = Reading::of(bucket, &get.name, &info);
        reading.may_be_old = get.version.or(get.version_id).is_some();
        let first = reader.position();
        let head = GetStart {
            object: Some(info),
            start,
            end,
            first_block_offset: first.offset,
            salt: first.salt,
        };
        let head = Some(encode(&head));
        Ok((Self { call, reader, head, is_small, paid_to: first.offset, end }, reading))
    }

    /// Sends the body, and keeps its version from being collected meanwhile.
    async fn run_on(&mut self, reading: &Reading<'_>) -> Answer {
        let call = self.call;
        tokio::select! {
            biased;
            result = self.run() => result.map(|()| Bytes::new()),
            error = reading.keep(call) => Err(error),
        }
    }

    /// Returns when the body has left. If it is small and memory is not short, it is enough that all
    /// of it is queued.
    async fn run(&mut self) -> Result<(), Error> {
        let stream = self.call.stream;
        // A client that has given no credit may be waiting to see the head first (O-38).
        // One that has put a large download in a reserved slot should learn so at once (O-57).
        let is_misplaced = !self.is_small && stream.is_in_reserved_slot();
        if self.reader.is_done() || is_misplaced || stream.room(0).now_or_never().is_none() {
            self.send_head();
        }
        if self.head.is_some() && !self.is_small {
            Box::pin(self.begin_bulk()).await?;
        }
        loop {
            while !self.reader.is_done() {
                self.step().await?;
            }
            // After the CLOSE, blocks that lose their credit could not be read again. While memory is
            // short, those on a slow link do lose it, and every attempt would end as busy.
            let may_close = self.is_small && !self.call.gateway.node.budget().is_short();
            tokio::select! {
                biased;
                stranded = stream.stranded() => stranded.map_err(gone)?,
                () = async {}, if may_close => return Ok(()),
                flushed = stream.flushed() => return flushed.map_err(gone),
            }
            self.drop_read_ahead();
        }
    }

    /// Sends the head with the first blocks, or ahead of them if they are slow. Those may wait for the CPU, for
    /// memory and for the network, behind all other bulk (O-38).
    async fn begin_bulk(&mut self) -> Result<(), Error> {
        let mut linger = pin!(sleep(HEAD_LINGER));
        while self.head.is_some() {
            tokio::select! {
                biased;
                stepped = self.step() => stepped?,
                () = &mut linger => self.send_head(),
            }
        }
        Ok(())
    }

    /// Cancel-safe.
    async fn step(&mut self) -> Result<(), Error> {
        match self.reader.promised() {
            0 => self.fetch().await,
            _ => self.forward().await,
        }
    }

    /// Starts a read for the least of the client's credit, the room in its socket, and this
    /// stream's share of memory (P5.a). A slow or stalled download is parked here, holding nothing.
    async fn fetch(&mut self) -> Result<(), Error> {
        let stream = self.call.stream;
        let room = stream.room(0).await.map_err(gone)?;
        if room > 0 && !self.has_paid() && !self.try_pay(room) {
            // By then the room may be gone, so the caller comes back to ask again.
            let (step, paid_to) = self.payment(room);
            tokio::select! {
                () = self.call.gateway.cpu.spend(self.call.context, step) => self.paid_to = paid_to,
                error = stream.closed() => return Err(gone(error)),
            }
            return Ok(());
        }
        if room > 0 {
            tokio::select! {
                biased;
                started = self.reader.fetch(room) => return started,
                stranded = stream.stranded() => stranded.map_err(gone)?,
            }
        }
        self.drop_read_ahead();
        Ok(())
    }

    /// Sends the oldest read's blocks when they come, and meanwhile starts more reads if there is
    /// room and memory to spare.
    async fn forward(&mut self) -> Result<(), Error> {
        let mut may_read_ahead = true;
        loop {
            may_read_ahead &= self.reader.can_fetch_ahead();
            let least = self.reader.next_read_blocks().clamp(1, MIN_READ_AHEAD);
            let spoken_for = self.reader.promised() + least - 1;
            let room = tokio::select! {
                biased;
                blocks = self.reader.next() => return self.send(blocks?),
                room = self.call.stream.room(spoken_for), if may_read_ahead => room.map_err(gone)?,
            };
            if room == 0 {
                self.drop_read_ahead();
                return Ok(());
            }
            let room = room + least - 1;
            may_read_ahead =
                (self.has_paid() || self.try_pay(room)) && self.reader.fetch_ahead(room);
        }
    }

    fn has_paid(&self) -> bool {
        self.is_small || self.asked_to() < self.paid_to
    }

    fn asked_to(&self) -> u64 {
        self.reader.position().offset + u64::from(self.reader.promised()) * BLOCK_BYTES
    }

    /// What to spend for the next few reads of `room` blocks, and how far that pays.
    fn payment(&self, room: u32) -> (Step, u64) {
        let blocks = room.saturating_mul(READS_PAID_AT_ONCE).min(MAX_TRANSFER_BLOCKS);
        let paid_to = self.end.min(self.asked_to() + u64::from(blocks) * BLOCK_BYTES);
        let blocks = paid_to.saturating_sub(self.paid_to).div_ceil(BLOCK_BYTES);
        (Step::ReadBlocks(blocks as u32), paid_to)
    }

    fn try_pay(&mut self, room: u32) -> bool {
        let (step, paid_to) = self.payment(room);
        let is_paid = self.call.gateway.cpu.try_spend(self.call.context, step);
        if is_paid {
            self.paid_to = paid_to;
        }
        is_paid
    }

    fn send(&mut self, blocks: Vec<Block>) -> Result<(), Error> {
        self.send_head();
        let bytes = blocks.iter().map(|block| block.len() as u64).sum();
        self.call.gateway.metrics.downloaded.inc_by(bytes);
        self.call.activity.moved(bytes);
        self.call.stream.send_all(blocks).map_err(gone)
    }

    fn send_head(&mut self) {
        if let Some(head) = self.head.take() {
            self.call.stream.send_head(head);
        }
    }

    /// The client has taken its credit back, or its socket is too slow. What was read can be read again.
    fn drop_read_ahead(&mut self) {
        let bytes = self.call.stream.retract();
        self.call.gateway.metrics.dropped_read_ahead.inc_by(bytes);
        self.reader.rewind(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ends_are_clamped_and_starts_are_not() {
        let bounded = |start, end| Some(Kind::Bounded(Bounded { start, end }));
        let selected = |range, size| select(range, size).map_err(|error| error.kind);
        assert_eq!(selected(None, 0), Ok(0..0));
        assert_eq!(selected(bounded(9, u64::MAX), 10), Ok(9..10));
        assert_eq!(selected(Some(Kind::Suffix(11)), 10), Ok(0..10));
        assert_eq!(selected(Some(Kind::Suffix(3)), 0), Ok(0..0));
        for range in [bounded(10, 11), bounded(4, 4), bounded(5, 4), Some(Kind::From(10))] {
            assert_eq!(selected(range, 10), Err(ErrorKind::BadRange));
        }
    }
}

//! A follow: sends a live upload's bytes as they come, and answers after its commit (O-163 to O-168).
//!
//! Like a download, it takes a page only for a block that can leave at once. So a follower that has
//! stalled holds none, and nobody waits for it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::Either;
use keelhaul_catalog::{
    Answers, BucketName, Followable, LiveState, LiveUpload, NotFollowable, Waiter,
};
use keelhaul_chunks::Tail;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_model::object::{Follow, FollowStart};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind, Priority, Version};
use keelhaul_mux::{Account, Block, Page};
use keelhaul_node::token::Verb;
use keelhaul_queue::RequestContext;
use prost::Message;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::admission::Admission;
use crate::call::{Answer, Call, encode, gone};
use crate::cpu_queue::Step;
use crate::relay::{self, Means, News, Payment, Placed, Relay, Source, Subject};
use crate::renewal::Reading;
use crate::{clock, validate, wait};

/// How soon a follower asks again for bytes of an open chunk that no node could give, unless there are
/// news first. Shorter costs more reads while an upload is moving to another gateway.
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// So many followers' reads may go on above the budget's ceilings, at about 26 KiB each.
pub(crate) const SPARE_READS: usize = 4;

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

pub(crate) async fn follow(call: Call<'_>, admission: Admission, follow: Follow) -> Answer {
    let bucket = call.0.session.object(Verb::Read, &follow.bucket, &follow.name)?;
    let mut follower = Box::pin(Follower::start(call, admission, bucket, &follow)).await?;
    let source = loop {
        let source = follower.source().await?;
        if source.object.is_some() {
            break source;
        }
        follower.step(source).await?;
    };
    tokio::select! {
        () = call.gateway.access.informed() => {}
        error = call.stream.closed() => return Err(gone(error)),
    }
    let object = source.object.as_ref().expect("it has been committed");
    call.activity.reads(object.version);
    if follower.next.offset > object.size {
        return Err(Error::new(
            ErrorKind::BadRange,
            format!("the object has {} bytes", object.size),
        ));
    }
    let mut reading = Reading::of(bucket, &follow.name, object);
    reading.may_be_old = !follow.upload.is_empty();
    tokio::select! {
        biased;
        sent = follower.finish(&source, object.size) => sent.map(|()| encode(object)),
        error = reading.keep(call) => Err(error),
    }
}

/// The content of `FollowStart.upload`: a live upload, or else a version.
#[derive(Message)]
struct Ticket {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    #[prost(fixed64, tag = "2")]
    id: u64,
    #[prost(uint64, tag = "3")]
    version: u64,
    /// A version's number can come round again, if the catalog is restored from a backup.
    #[prost(fixed64, tag = "4")]
    checksum: u64,
}

/// What the request is to read, once there is something.
async fn find(
    call: Call<'_>,
    admission: &Admission,
    bucket: BucketName<'_>,
    follow: &Follow,
) -> Result<Followable, Error> {
    let until = wait::end_of_wait(call, follow.wait_ms)?;
    let (_charge, mut waiter) =
        (admission.require(call.try_charge(2 * Waiter::BYTES))?, Waiter::default());
    let mut answer_by = None;
    loop {
        let (is_last, waiting) = (Instant::now() >= until, &mut waiter);
        let answers = match answer_by.is_some_and(|it| Instant::now() >= it) {
            true => Answers::Overdue,
            false if is_last => Answers::Presumed,
            false => Answers::Awaited,
        };
        let read = || async move {
            let (name, date_ms) = ((bucket, &follow.name[..]), clock::date_ms(call.gateway));
            call.catalog().objects().followable(name, date_ms, answers, waiting).await
        };
        let until = match call.work(read).await? {
            Ok(found) => return Ok(found),
            Err(NotFollowable::Challenged) => {
                until.min(*answer_by.get_or_insert(Instant::now() + Answers::WITHIN))
            }
            Err(NotFollowable::Absent) if is_last => return Err(ErrorKind::NotFound.into()),
            Err(NotFollowable::Absent) => until,
        };
        wait::park(call, until, waiter.changed()).await?;
    }
}

/// What an earlier request was reading (O-166).
async fn find_again(
    call: Call<'_>,
    bucket: BucketName<'_>,
    follow: &Follow,
) -> Result<Followable, Error> {
    let ticket = Ticket::decode(&follow.upload[..]).map_err(validate::undecodable)?;
    match (ticket.key.try_into(), ticket.id, Version(ticket.version)) {
        (Ok(key), id @ 1.., _) => Ok(Followable::Upload(LiveUpload { key, id })),
        (_, _, Version::NONE) => Err(validate::invalid("no follow has had that upload")),
        (_, _, version) => {
            let read = || async {
                call.catalog().objects().get_version(bucket, &follow.name, version).await
            };
            let object = Box::new(call.work(read).await?);
            let is_same = object.info.checksum == ticket.checksum;
            is_same.then_some(Followable::Object(object)).ok_or(ErrorKind::VersionGone.into())
        }
    }
}

fn join_relay(
    call: Call<'_>,
    admission: &Admission,
    bucket: BucketName<'_>,
    name: &str,
    upload: LiveUpload,
) -> Result<Arc<Relay>, Error> {
    let (tenant, gateway) = (bucket.tenant, call.gateway);
    let subject =
        Subject { tenant: tenant.into(), bucket: bucket.name.into(), name: name.into(), upload };
    gateway.relays.join(subject, admission, || Means {
        catalog: call.catalog(),
        storage: gateway.storage.for_request(*call.context, Default::default()),
        account: gateway.node.budget().account(tenant),
        shutdown: gateway.shutdown.clone(),
    })
}

struct Follower<'a> {
    call: Call<'a>,
    news: watch::Receiver<News>,
    relay: Option<Arc<Relay>>,
    /// Of the next block to send.
    next: BlockPosition,
    /// For the pages of a follower that has nearly caught up, which must not wait behind bulk.
    small_account: Account,
}

impl<'a> Follower<'a> {
    /// Finds what to follow, and sends the HEAD.
    async fn start(
        call: Call<'a>,
        admission: Admission,
        bucket: BucketName<'_>,
        follow: &Follow,
    ) -> Result<Self, Error> {
        if call.stream.is_in_reserved_slot() {
            return Err(validate::invalid("a follow may not use a reserved slot"));
        }
        let found = match follow.upload.is_empty() {
            true => find(call, &admission, bucket, follow).await?,
            false => find_again(call, bucket, follow).await?,
        };
        let small_account = call.stream.small_account();
        let (ticket, news, relay) = match found {
            Followable::Upload(upload) => {
                let relay = join_relay(call, &admission, bucket, &follow.name, upload)?;
                let ticket = Ticket { key: upload.key.into(), id: upload.id, ..Ticket::default() };
                (ticket, relay.news.clone(), Some(relay))
            }
            Followable::Object(object) => {
                let (version, checksum) = (object.info.version, object.info.checksum);
                let payment = &mut Payment::Due(admission.delegate());
                let source = Source::new(LiveState::Committed(*object), payment, &small_account)?;
                (Ticket { version, checksum, ..Ticket::default() }, relay::final_news(source), None)
            }
        };
        let next = BlockPosition { salt: rand::random(), offset: follow.offset };
        let mut follower = Self { call, news, relay, next, small_account };
        let source = follower.source().await?;
        let (metadata, object) = (source.metadata.clone(), source.object.clone());
        let head = encode(&FollowStart {
            // The version may have a higher number by now.
            upload: if follow.upload.is_empty() {
                ticket.encode_to_vec()
            } else {
                follow.upload.clone()
            },
            salt: next.salt,
            metadata,
            object,
        });
        admission.insist(call.try_hold(head.len() as u64))?;
        call.stream.send_head(head);
        call.activity.located(&follower.small_account);
        Ok(follower)
    }

    /// The latest word on where the bytes are. The news so far count as seen.
    async fn source(&mut self) -> Result<Arc<Source>, Error> {
        let news = self.news.wait_for(|news| news.source.is_some()).await;
        news.ok().and_then(|news| news.source.clone()).unwrap_or(Err(ErrorKind::Draining.into()))
    }

    /// Returns when all of an object of `size` bytes has left.
    async fn finish(&mut self, source: &Arc<Source>, size: u64) -> Result<(), Error> {
        let stream = self.call.stream;
        loop {
            while self.next.offset < size {
                self.send_some(source, size).await?;
            }
            tokio::select! {
                biased;
                stranded = stream.stranded() => stranded.map_err(gone)?,
                flushed = stream.flushed() => return flushed.map_err(gone),
            }
            self.retract();
        }
    }

    /// Sends some of an upload that goes on, or returns when there are news.
    async fn step(&mut self, source: Arc<Source>) -> Result<(), Error> {
        let (stream, size) = (self.call.stream, self.news.borrow().size);
        if self.next.offset >= size {
            self.relay.iter().for_each(|relay| relay.want_more());
            tokio::select! {
                biased;
                _ = self.news.changed() => {}
                stranded = stream.stranded() => stranded.map(|()| self.retract()).map_err(gone)?,
            }
            return Ok(());
        }
        // One that has stalled must still hear of the upload's end, to keep its version or to fail.
        let is_outdated =
            |news: &News| !matches!(&news.source, Some(Ok(it)) if Arc::ptr_eq(it, &source));
        tokio::select! {
            biased;
            room = stream.room(0) => room.map_err(gone)?,
            () = async { _ = self.news.wait_for(is_outdated).await } => return Ok(()),
        };
        self.send_some(&source, size).await
    }

    /// Waits for credit, and sends as much of the first `size` bytes as it covers, or less.
    async fn send_some(&mut self, source: &Source, size: u64) -> Result<(), Error> {
        let (call, offset) = (self.call, self.next.offset);
        let room = call.stream.room(0).await.map_err(gone)?.min(MAX_TRANSFER_BLOCKS);
        if room == 0 {
            self.retract();
            return Ok(());
        }
        let count = (size.div_ceil(BLOCK_BYTES) - offset / BLOCK_BYTES).min(room.into()) as u32;
        let blocks = tokio::select! {
            biased;
            blocks = self.blocks(source, count, Priority::of_size(size - offset)) => blocks?,
            stranded = call.stream.stranded() => return stranded.map(|()| self.retract()).map_err(gone),
        };
        let bytes = blocks.iter().map(|block| block.len() as u64).sum();
        self.next = self.next.advance(bytes);
        call.gateway.metrics.downloaded.inc_by(bytes);
        call.activity.moved(bytes);
        call.stream.send_all(blocks).map_err(gone)
    }

    /// Up to `count` blocks to send next: from the relay if it has them, and else from storage.
    async fn blocks(
        &mut self,
        source: &Source,
        count: u32,
        priority: Priority,
    ) -> Result<Vec<Block>, Error> {
        let (call, next) = (self.call, self.next);
        let is_flush = self.relay.is_some() && priority.is_small();
        let step = if is_flush { Step::ReadFlush(count) } else { Step::ReadBlocks(count) };
        if !call.gateway.cpu.try_spend(call.context, step) {
            Box::pin(call.gateway.cpu.spend(call.context, step)).await;
        }
        if self.news.borrow().recent_from(next.offset).len() > 0 {
            let mut lease = match self.small_account.try_lease(count) {
                Some(lease) => lease,
                None => Box::pin(self.small_account.lease(count)).await,
            };
            // Copies, since a shared page would be held for as long as the slowest socket took.
            let news = self.news.borrow();
            let copies =
                news.recent_from(next.offset).map_while(|it| Some(copy(it, next, lease.page()?)));
            return Ok(copies.collect());
        }
        let _memory = match call.try_charge(source.reading_bytes()) {
            Some(charge) => Either::Left(charge),
            None => Either::Right(Box::pin(spare_read(call)).await?),
        };
        Box::pin(self.read(source, count, priority)).await
    }

    async fn read(
        &mut self,
        source: &Source,
        count: u32,
        priority: Priority,
    ) -> Result<Vec<Block>, Error> {
        let (call, next) = (self.call, self.next);
        let account = if priority.is_small() { &self.small_account } else { call.stream.account() };
        let storage = call.storage(RequestContext { priority, ..*call.context });
        let tail = &mut Tail::new(storage.clone());
        let stored = source.read((&storage, tail), next.offset, count, account).await?;
        let rebind = |(at, block): Placed| {
            let checksum = at.rebind(block.checksum(), BlockPosition { salt: next.salt, ..at });
            block.with_checksum(checksum)
        };
        match stored.first() {
            None => {
                _ = timeout(RETRY_AFTER, self.news.changed()).await;
                Ok(Vec::new())
            }
            Some((at, _)) if at.offset == next.offset => {
                Ok(stored.into_iter().map(rebind).collect())
            }
            Some((at, begun)) => {
                let bytes = begun[(next.offset - at.offset) as usize..].to_vec();
                let mut blocks = Vec::from_iter(stored.into_iter().skip(1).map(rebind));
                let mut lease = match account.try_lease(1) {
                    Some(lease) => lease,
                    None => {
                        // A stream that holds pages must not wait for more (P5.g).
                        blocks.clear();
                        account.lease(1).await
                    }
                };
                let mut page = lease.page().expect("a new lease has a page");
                page.extend(&bytes);
                blocks.insert(0, page.into_block(next.checksum(&bytes)));
                Ok(blocks)
            }
        }
    }

    /// The client has taken its credit back, or its socket is too slow. What was queued can be read again.
    fn retract(&mut self) {
        let bytes = self.call.stream.retract();
        self.call.gateway.metrics.dropped_read_ahead.inc_by(bytes);
        self.next.offset -= bytes;
    }
}

/// A turn for a read that finds the budget full. A stream that holds no page is sure to get one, so the
/// turn does not depend on any client (P5.g).
async fn spare_read(call: Call<'_>) -> Result<impl Sized, Error> {
    call.stream.flushed().await.map_err(gone)?;
    Ok(call.0.gateway.spare_reads.acquire().await)
}

/// Copies a block into `page`, without what lies before `from`, and binds it to that one's salt.
fn copy((at, block): &Placed, from: BlockPosition, mut page: Page) -> Block {
    let to = BlockPosition { offset: at.offset.max(from.offset), ..from };
    let bytes = &block[(to.offset - at.offset) as usize..];
    page.extend(bytes);
    let is_whole = to.offset == at.offset;
    page.into_block(if is_whole { at.rebind(block.checksum(), to) } else { to.checksum(bytes) })
}

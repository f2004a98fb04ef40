//! Writing a body of any size, as it arrives.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_model::checksum::{BlockPosition, BodySum};
use keelhaul_model::chunk::{Chunk, Layout, UploadId};
use keelhaul_model::limits::{MAX_TRANSFER_BLOCKS, SMALL_BYTES};
use keelhaul_model::{Error, ErrorKind, Priority};
use keelhaul_mux::{Account, Block};

use crate::chunk::{Destination, OpenChunk, Upload};
use crate::client::{StorageClient, for_client};
use crate::coded::{Batch, Stripe, Striper};
use crate::layout::{self, MAX_EXTENTS};
use crate::live::LiveChunks;
use crate::quorum::LastCopies;
use crate::source::{OwnSource, Source};

/// A prefix of a body that is durable.
#[derive(Clone, Debug, Default)]
pub struct Saved {
    /// Its size and checksum.
    pub sum: BodySum,
    /// Where it is.
    pub layout: Layout,
}

/// Forwards a body's blocks to storage nodes, without collecting more than a stripe of them first.
///
/// It has no task of its own. Its owner waits for [`progress`](Self::progress) beside whatever
/// else it waits for, calls [`write`](Self::write) when there is [`room`](Self::room), and ends
/// with [`finish`](Self::finish). One chunk is filled while the one before it syncs.
pub struct Writer {
    destination: Arc<Destination>,
    /// How many bytes have been written.
    size: u64,
    /// Of those that are in chunks, durable or not.
    sum: BodySum,
    saved: Saved,
    open: Option<OpenChunk>,
    sealing: Option<BoxFuture<'static, Result<Saved, Error>>>,
    coding: Option<Box<Coding>>,
    live: Option<Box<LiveChunks>>,
}

// Every parked upload holds one, and the allocator's next size would take it past its 4 KiB (P5.l).
const _: () = assert!(size_of::<Writer>() <= 320 && size_of::<Coding>() <= 128);

/// What stands between the body and its chunks, if some of them may be coded.
struct Coding {
    striper: Striper,
    /// It waits for a chunk of its kind that has room.
    next: Option<Box<Batch>>,
    /// The whole body has been written.
    is_ending: bool,
}

impl Writer {
    /// A writer that goes on after `saved`, which is empty unless the upload is being resumed.
    pub fn new(storage: &StorageClient, upload: Upload, saved: Saved) -> Self {
        let destination = Arc::new(Destination::new(storage.clone(), upload));
        let (size, sum) = (saved.sum.size, saved.sum);
        Self { destination, size, sum, saved, open: None, sealing: None, coding: None, live: None }
    }

    /// Whether the upload can be followed.
    pub fn is_live(&self) -> bool {
        self.live.is_some()
    }

    /// Keeps the layout to `most` extents from the next chunk on, by folding it into manifests
    /// sooner. So a body of any length can be written in the memory that its owner has.
    pub fn limit_extents(&mut self, most: usize) {
        self.destination.most_extents.store(most.min(MAX_EXTENTS) as u8, Relaxed);
    }

    /// Folds the layout that it was resumed with to `most` extents. Call it before any write.
    pub async fn fold_to(&mut self, most: usize) -> Result<(), Error> {
        layout::fold(&mut self.saved.layout, most, &self.destination).await.map_err(for_client)
    }

    /// Has blocks that come fast enough erasure-coded, if the cluster can do that. The memory for it
    /// is charged to the parent of `account`. A body that `is_large` need not show its speed first (O-92).
    #[must_use]
    pub fn coding_bursts(mut self, account: &Account, is_large: bool) -> Self {
        if self.destination.storage.stripe_bytes() > 0 {
            let has_coded = layout::has_coded(&self.saved.layout.extents);
            let striper = Striper::new(account.clone(), has_coded, is_large);
            self.coding = Some(Box::new(Coding { striper, next: None, is_ending: false }));
        }
        self
    }

    /// Lets the body be read while it is written. It must not be [coded](Self::coding_bursts).
    /// The pages of its previews come from `account`.
    pub fn live(mut self, account: Account) -> Result<Self, Error> {
        self.live =
            Some(Box::new(LiveChunks::new(self.destination.clone(), account, self.position())?));
        Ok(self)
    }

    /// The chunks in which a live body goes on after what is [saved](Self::saved). They have no sizes:
    /// each ends at the next one's origin. The last is named before it has any bytes.
    pub fn unsaved(&self) -> &[Chunk] {
        self.live.as_ref().map_or(&[], |live| live.unsaved())
    }

    /// Shows followers of a live body how its next block begins.
    pub fn preview(&mut self, bytes: Bytes) {
        let position = self.position();
        self.live.iter_mut().for_each(|live| live.preview(position, bytes.clone()));
    }

    /// Notes that the body's sender has so many more blocks ready, which may make a burst.
    pub fn announce(&mut self, blocks: impl FnOnce() -> u32) {
        if let Some(coding) = &mut self.coding {
            coding.striper.announce(blocks());
        }
    }

    /// How many blocks its stripe lacks, for which it has the memory already. `None` if it makes no stripes.
    pub fn stripe_room(&self) -> Option<u32> {
        self.coding.as_ref().map(|it| it.striper.stripe_room())
    }

    /// The attempt that it writes for.
    pub fn upload(&self) -> UploadId {
        self.destination.upload.id
    }

    /// Where the next block belongs.
    pub fn position(&self) -> BlockPosition {
        BlockPosition { salt: self.destination.upload.salt, offset: self.size }
    }

    /// How much of the body is durable.
    pub fn saved(&self) -> &Saved {
        &self.saved
    }

    /// How many blocks may be written now. It is 0 while storage is behind.
    pub fn room(&self) -> u32 {
        match self.coding.as_deref() {
            None => self.room_in_chunk(),
            Some(Coding { next: Some(_), .. }) => 0,
            Some(Coding { striper, .. }) => striper.room(self.room_in_chunk()),
        }
    }

    /// Sends on the next blocks: at most as many as there was room for after the last write.
    /// The caller has verified them, and only the last may be short.
    pub fn write(&mut self, blocks: Vec<Block>) -> Result<(), Error> {
        self.size += blocks.iter().map(|block| block.len() as u64).sum::<u64>();
        match &mut self.coding {
            Some(coding) => coding.striper.push(blocks),
            None => self.append_copies(blocks)?,
        }
        Ok(())
    }

    /// Makes the first `size` bytes durable soon, without waiting for their chunk to fill. It must
    /// be called again after each `progress`, until they are.
    pub fn flush(&mut self, size: u64) {
        if let Some(coding) = self.coding.as_mut().filter(|_| self.sum.size < size) {
            coding.striper.flush();
        } else if let Some(open) = self.open.as_mut().filter(|open| open.origin() < size) {
            open.cut_short();
        }
    }

    /// Does the writer's work, for an owner that is not waiting for the body's sender, and returns when there
    /// may be more room or more saved. Cancel-safe. After an error, the writer is of no more use.
    pub async fn progress(&mut self) -> Result<(), Error> {
        self.progress_for(&OwnSource(false)).await
    }

    /// The same, for one that would take more blocks from `source`.
    pub fn progress_for(
        &mut self,
        source: &impl Source,
    ) -> impl Future<Output = Result<(), Error>> {
        poll_fn(move |context| match self.drive(source, context) {
            Ok(false) => Poll::Pending,
            result => Poll::Ready(result.map(drop).map_err(for_client)),
        })
    }

    /// Writes the `last` blocks, if any, and makes the whole body durable, provided that it comes
    /// to `expected`.
    pub async fn finish(self, last: Vec<Block>, expected: BodySum) -> Result<Layout, Error> {
        let (layout, last_copies) = self.finish_early(last, expected).await?;
        last_copies.wait().await;
        Ok(layout)
    }

    /// The same, but it returns as soon as a small body has its quorum.
    pub async fn finish_early(
        mut self,
        mut last: Vec<Block>,
        expected: BodySum,
    ) -> Result<(Layout, LastCopies), Error> {
        if self.coding.is_some() {
            last = Box::pin(self.drain(last)).await?;
        }
        // Nothing drives it from here on, and its preview holds a page.
        self.live.iter_mut().for_each(|live| live.end_previews());
        let origin = self.chunks_end();
        last.iter().for_each(|block| self.sum.update(block));
        compare(self.sum, expected)?;
        // A body that declared no size has only now shown whether it is small.
        let priority = Priority::of_size(expected.size);
        // Blocks that carry their seal would arrive seconds apart, and the keeper would repair the last.
        if self.open.is_none()
            && !last.is_empty()
            && !priority.is_small()
            && self.destination.storage.is_behind()
        {
            self.open = Some(OpenChunk::new(self.destination.clone(), origin).map_err(for_client)?);
        }
        let earlier = async {
            match self.sealing {
                Some(sealing) => Ok(sealing.await?.layout),
                None => Ok(self.saved.layout),
            }
        };
        let mut last_copies = LastCopies::default();
        let last = async {
            match self.open {
                Some(mut open) => {
                    open.append(last);
                    Box::pin(open.seal()).await.map(Some)
                }
                None if last.is_empty() => Ok(None),
                None => {
                    let is_new_work = origin.offset == 0 && priority.is_small();
                    let whole = self.destination.write_whole(origin, last, priority, is_new_work);
                    let (chunk, rest) = whole.await?;
                    match is_new_work {
                        true => last_copies = rest,
                        false => rest.wait().await,
                    }
                    Ok(Some(chunk))
                }
            }
        };
        let (mut layout, last) = futures::try_join!(earlier, last).map_err(for_client)?;
        if let Some(chunk) = last {
            let end = chunk.origin + u64::from(chunk.size);
            assert_eq!(end, expected.size, "the last chunk does not end where the body does");
            layout::push(&mut layout, chunk);
            layout::fold(&mut layout, MAX_EXTENTS, &self.destination).await.map_err(for_client)?;
        }
        Ok((layout, last_copies))
    }

    /// Puts the rest of the body into chunks. It gives back blocks that are best written whole.
    async fn drain(&mut self, last: Vec<Block>) -> Result<Vec<Block>, Error> {
        self.write(last)?;
        self.coding.iter_mut().for_each(|coding| coding.is_ending = true);
        while let Some(Coding { striper, next, .. }) = self.coding.as_deref_mut()
            && !(striper.is_empty() && next.is_none())
        {
            let starts_chunk = self.open.is_none() && next.is_none();
            if let Some(blocks) = starts_chunk.then(|| striper.take_if_small()).flatten() {
                return Ok(blocks);
            }
            striper.flush();
            self.progress().await?;
        }
        Ok(Vec::new())
    }

    /// Where the blocks that are in chunks end.
    fn chunks_end(&self) -> BlockPosition {
        BlockPosition { offset: self.sum.size, ..self.position() }
    }

    fn room_in_chunk(&self) -> u32 {
        self.open.as_ref().map_or(MAX_TRANSFER_BLOCKS, OpenChunk::room)
    }

    fn append_copies(&mut self, blocks: Vec<Block>) -> Result<(), Error> {
        let origin = self.chunks_end();
        blocks.iter().for_each(|block| self.sum.update(block));
        let open = match &mut self.open {
            Some(open) => open,
            none => none.insert(match &mut self.live {
                Some(live) => live.open()?,
                None => OpenChunk::new(self.destination.clone(), origin)?,
            }),
        };
        open.append(blocks);
        Ok(())
    }

    /// Adds as much of `batch` to a chunk as there is room for, and gives back the rest.
    fn place(&mut self, batch: Batch) -> Result<Option<Batch>, Error> {
        if let Some(open) = self.open.as_mut().filter(|open| open.scheme() != batch.scheme()) {
            open.cut_short();
        }
        match (batch, self.room_in_chunk() as usize) {
            (batch, 0) => Ok(Some(batch)),
            (Batch::Copies(mut blocks), room) => {
                let rest = blocks.split_off(room.min(blocks.len()));
                self.append_copies(blocks)?;
                Ok((!rest.is_empty()).then_some(Batch::Copies(rest)))
            }
            (Batch::Stripe(stripe), _) => {
                if self.open.is_none() {
                    self.open = OpenChunk::coded(
                        self.destination.clone(),
                        stripe.scheme,
                        self.chunks_end(),
                    );
                }
                let Some(open) = &mut self.open else {
                    return self.place(Batch::Copies(stripe.blocks));
                };
                let is_short = stripe.is_short();
                let Stripe { blocks, lease, reservation, .. } = *stripe;
                blocks.iter().for_each(|block| self.sum.update(block));
                // Nothing can follow a short stripe in its chunk, so that needs no end mark.
                let is_last = self.sum.size == self.size
                    && self.coding.as_ref().is_some_and(|it| it.is_ending)
                    || is_short && self.sealing.is_none();
                open.append_stripe(blocks, lease, Some(reservation), is_last);
                Ok(None)
            }
        }
    }

    /// Moves a batch from the striper to a chunk, if both are ready. Returns whether that, or the
    /// striper's own progress, has changed anything.
    fn drive_coding(
        &mut self,
        source: &impl Source,
        context: &mut Context<'_>,
    ) -> Result<bool, Error> {
        let before = (self.sum.size, self.room());
        let open = (self.open.as_ref().map(OpenChunk::scheme), self.room_in_chunk() > 0);
        let Some(Coding { striper, next, .. }) = self.coding.as_deref_mut() else {
            return Ok(false);
        };
        let batch = match next.take() {
            Some(batch) => Poll::Ready(*batch),
            None => striper.poll_next(&self.destination.storage, open, source, context),
        };
        if let Poll::Ready(batch) = batch
            && let Some(rest) = self.place(batch)?
            && let Some(coding) = &mut self.coding
        {
            coding.next = Some(Box::new(rest));
        }
        Ok(before != (self.sum.size, self.room()))
    }

    /// Returns whether anything has changed.
    fn drive(&mut self, source: &impl Source, context: &mut Context<'_>) -> Result<bool, Error> {
        let mut progressed = false;
        if let Some(sealing) = &mut self.sealing
            && let Poll::Ready(saved) = sealing.as_mut().poll(context)
        {
            self.sealing = None;
            self.saved = saved?;
            self.live.iter_mut().for_each(|live| live.note_saved(self.saved.sum.size));
            progressed = true;
        }
        // A few blocks cannot be held up often enough for the waits to be worth adding up.
        let (is_long, is_full) = (self.size >= SMALL_BYTES, self.room() == 0);
        if let Some(open) = &mut self.open {
            progressed |= open.drive(|| is_long && (is_full || source.is_blocked()), context)?;
            self.live.iter_mut().for_each(|live| live.check(open, context));
        }
        if self.coding.is_some() {
            progressed |= self.drive_coding(source, context)?;
        }
        if self.sealing.is_none()
            && let Some(open) = self.open.take_if(|open| open.is_due())
        {
            let saved = Saved { sum: self.sum, layout: self.saved.layout.clone() };
            let destination = self.destination.clone();
            let most = MAX_EXTENTS.min(destination.most_extents.load(Relaxed).into());
            self.sealing = Some(Box::pin(save(open.seal(), saved, most, destination)));
            let next = self.chunks_end();
            self.live.iter_mut().try_for_each(|live| live.plan(next))?;
            progressed = true;
        }
        self.live.iter_mut().for_each(|live| live.drive(context));
        Ok(progressed)
    }
}

/// Completes `saved` with the chunk that is being sealed.
async fn save(
    seal: impl Future<Output = Result<Chunk, Error>>,
    mut saved: Saved,
    most_extents: usize,
    destination: Arc<Destination>,
) -> Result<Saved, Error> {
    let chunk = seal.await?;
    let end = chunk.origin + u64::from(chunk.size);
    assert_eq!(end, saved.sum.size, "a checkpoint would vouch for bytes that are in no chunk");
    layout::push(&mut saved.layout, chunk);
    layout::fold(&mut saved.layout, most_extents, &destination).await?;
    Ok(saved)
}

fn compare(got: BodySum, expected: BodySum) -> Result<(), Error> {
    if got.size != expected.size {
        let reason = format!("{} bytes came, of {}", got.size, expected.size);
        return Err(Error::new(ErrorKind::SizeMismatch, reason));
    }
    if got.checksum != expected.checksum {
        let reason =
            format!("the body sums to {:016x}, not {:016x}", got.checksum, expected.checksum);
        return Err(Error::new(ErrorKind::ChecksumMismatch, reason));
    }
    Ok(())
}

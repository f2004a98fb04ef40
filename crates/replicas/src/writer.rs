//! Writing a body of any size, as it arrives.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use keelhaul_model::checksum::{BodySum, Position};
use keelhaul_model::chunk::{Chunk, Layout, Owner, UploadId};
use keelhaul_model::limits::MAX_TRANSFER_BLOCKS;
use keelhaul_model::{Error, ErrorKind, Priority};
use keelhaul_mux::Block;

use crate::chunk::{Destination, OpenChunk};
use crate::{Replicas, for_client, layout};

/// One attempt to write a body.
#[derive(Clone, Debug)]
pub struct Upload {
    /// Names its chunks. It must never be used again.
    pub id: UploadId,
    /// The object that the chunks are for.
    pub owner: Owner,
    /// What the blocks' checksums are bound to, with their offsets in the body.
    pub salt: u64,
}

/// A prefix of a body that is durable.
#[derive(Clone, Debug, Default)]
pub struct Saved {
    /// Its size and checksum.
    pub sum: BodySum,
    /// Where it is.
    pub layout: Layout,
}

/// Forwards a body's blocks to storage nodes, without collecting them first.
///
/// It has no task of its own. Its owner waits for [`progress`](Self::progress) beside whatever
/// else it waits for, calls [`write`](Self::write) when there is [`room`](Self::room), and ends
/// with [`finish`](Self::finish). One chunk is filled while the one before it syncs.
pub struct Writer {
    destination: Arc<Destination>,
    /// Of all that has been written, durable or not.
    sum: BodySum,
    saved: Saved,
    open: Option<OpenChunk>,
    sealing: Option<BoxFuture<'static, Result<Saved, Error>>>,
}

impl Writer {
    /// A writer that goes on after `saved`, which is empty unless the upload is being resumed.
    pub fn new(replicas: &Replicas, upload: Upload, saved: Saved) -> Self {
        let destination = Arc::new(Destination::new(replicas.clone(), upload));
        Self { destination, sum: saved.sum, saved, open: None, sealing: None }
    }

    /// Where the next block belongs.
    pub fn position(&self) -> Position {
        Position { salt: self.destination.upload.salt, offset: self.sum.size }
    }

    /// How much of the body is durable.
    pub fn saved(&self) -> &Saved {
        &self.saved
    }

    /// How many blocks may be written now. It is 0 while storage is behind.
    pub fn room(&self) -> u32 {
        self.open.as_ref().map_or(MAX_TRANSFER_BLOCKS, OpenChunk::room)
    }

    /// Sends on the next blocks: at most as many as there was room for after the last write.
    /// The caller has verified them, and only the last may be short.
    pub fn write(&mut self, blocks: Vec<Block>) -> Result<(), Error> {
        let origin = self.position();
        blocks.iter().for_each(|block| self.sum.update(block));
        let open = match &mut self.open {
            Some(open) => open,
            none => none.insert(OpenChunk::new(self.destination.clone(), origin)?),
        };
        open.append(blocks);
        Ok(())
    }

    /// Makes the first `size` bytes durable soon, without waiting for their chunk to fill.
    pub fn flush(&mut self, size: u64) {
        if let Some(open) = self.open.as_mut().filter(|open| open.origin() < size) {
            open.cut_short();
        }
    }

    /// Does the writer's work, and returns when there may be more room or more saved.
    /// Cancel-safe. After an error, the writer is of no more use.
    pub async fn progress(&mut self) -> Result<(), Error> {
        poll_fn(|context| match self.drive(context) {
            Ok(false) => Poll::Pending,
            result => Poll::Ready(result.map(drop).map_err(for_client)),
        })
        .await
    }

    /// Writes the `last` blocks, if any, and makes the whole body durable, provided that it comes
    /// to `expected`.
    pub async fn finish(mut self, last: Vec<Block>, expected: BodySum) -> Result<Layout, Error> {
        let origin = self.position();
        last.iter().for_each(|block| self.sum.update(block));
        compare(self.sum, expected)?;
        let earlier = async {
            match self.sealing {
                Some(sealing) => Ok(sealing.await?.layout),
                None => Ok(self.saved.layout),
            }
        };
        let last = async {
            match self.open {
                Some(mut open) => {
                    open.append(last);
                    Box::pin(open.seal()).await.map(Some)
                }
                None if last.is_empty() => Ok(None),
                None => {
                    // A body that declared no size has only now shown whether it is small.
                    let priority = Priority::of_size(expected.size);
                    let is_new_work = origin.offset == 0 && priority.is_small();
                    let whole = self.destination.write_whole(origin, last, priority, is_new_work);
                    whole.await.map(Some)
                }
            }
        };
        let (mut layout, last) = futures::try_join!(earlier, last).map_err(for_client)?;
        if let Some(chunk) = last {
            layout::push(&mut layout, chunk, &self.destination).await.map_err(for_client)?;
        }
        Ok(layout)
    }

    /// Returns whether anything has changed.
    fn drive(&mut self, context: &mut Context<'_>) -> Result<bool, Error> {
        let mut progressed = false;
        if let Some(sealing) = &mut self.sealing
            && let Poll::Ready(saved) = sealing.as_mut().poll(context)
        {
            self.sealing = None;
            self.saved = saved?;
            progressed = true;
        }
        if let Some(open) = &mut self.open {
            progressed |= open.drive(context)?;
        }
        if self.sealing.is_none()
            && let Some(open) = self.open.take_if(|open| open.is_due())
        {
            let saved = Saved { sum: self.sum, layout: self.saved.layout.clone() };
            self.sealing = Some(Box::pin(save(open.seal(), saved, self.destination.clone())));
            progressed = true;
        }
        Ok(progressed)
    }
}

/// Completes `saved` with the chunk that is being sealed.
async fn save(
    seal: impl Future<Output = Result<Chunk, Error>>,
    mut saved: Saved,
    destination: Arc<Destination>,
) -> Result<Saved, Error> {
    layout::push(&mut saved.layout, seal.await?, &destination).await?;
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

//! Sends a spool to the cluster in parts while it is still being written. Nobody sees them until
//! the upload is completed, and a part that is rewritten is sent again.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use keelhaul_client::{Client, CompleteOptions, Multipart, PartInfo, Written};
use keelhaul_model::limits::MAX_PARTS;
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::{OnceCell, Semaphore, oneshot};
use tokio_util::sync::CancellationToken;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use crate::spool::Span;
use crate::{Result, Spool};

/// How many parts there are of each size. Small ones leave little to send at the close, and large
/// ones reach the largest object.
const LAYOUT: [(u64, u64); 3] = [(32, 8 << 20), (2016, 32 << 20), (7900, 128 << 20)];

pub(crate) const FIRST_PART_BYTES: u64 = LAYOUT[0].1;

/// How many parts are sent at once, of one file and of all.
const PARTS_OF_ONE: usize = 8;
const PARTS_OF_ALL: usize = 64;

/// An upload that rests expires after `abandon_after`, so that a mount which is killed leaves none.
const RENEW_EVERY: Duration = Duration::from_secs(60);

/// Where a volume's files go.
pub(crate) struct Bucket {
    pub(crate) client: Client,
    pub(crate) name: String,
    pub(crate) content_type: fn(&str) -> Option<&'static str>,
    /// What must end before the process does.
    pub(crate) errands: TaskTracker,
    turns: Semaphore,
}

impl Bucket {
    pub(crate) fn new(
        client: Client,
        name: String,
        content_type: fn(&str) -> Option<&'static str>,
    ) -> Self {
        let (errands, turns) = (TaskTracker::new(), Semaphore::new(PARTS_OF_ALL));
        Self { client, name, content_type, errands, turns }
    }
}

/// One upload of one spool under one name.
pub(crate) struct Parts {
    bucket: Arc<Bucket>,
    name: String,
    spool: Arc<dyn Spool>,
    upload: OnceCell<Multipart>,
    parts: Mutex<Vec<Arc<Part>>>,
    turns: Semaphore,
    ended: CancellationToken,
    is_complete: AtomicBool,
}

#[derive(Default)]
struct Part {
    /// Counts each change once it is in the spool.
    edits: AtomicU64,
    is_queued: AtomicBool,
    /// What the cluster has, and the count from before it was read. Held while the part is sent.
    sent: tokio::sync::Mutex<Option<(u64, PartInfo)>>,
}

impl Parts {
    pub(crate) fn new(bucket: Arc<Bucket>, name: String, spool: Arc<dyn Spool>) -> Arc<Self> {
        let (upload, parts, ended, is_complete) = Default::default();
        let turns = Semaphore::new(PARTS_OF_ONE);
        Arc::new(Self { bucket, name, spool, upload, parts, turns, ended, is_complete })
    }

    /// Notes that these bytes of the spool have changed.
    pub(crate) fn touch(&self, range: Range<u64>) {
        let parts = self.parts.lock();
        let touched = parts.iter().take(count(range.end)).skip(index_at(range.start));
        touched.for_each(|part| _ = part.edits.fetch_add(1, SeqCst));
    }

    /// Starts to send these parts of a file of `size` bytes. One that fails is left for `send_all`.
    pub(crate) fn send_ahead(self: &Arc<Self>, indices: Range<usize>, size: u64) {
        for index in indices {
            if !self.part(index).is_queued.swap(true, SeqCst) {
                tokio::spawn(
                    self.ended.clone().run_until_cancelled_owned(self.clone().send(index, size)),
                );
            }
        }
    }

    /// Sends whatever the cluster lacks of a file of `size` bytes.
    pub(crate) async fn send_all(self: &Arc<Self>, size: u64) -> Result<Vec<PartInfo>> {
        let sends = (0..count(size)).map(|index| {
            let send = self.ended.clone().run_until_cancelled_owned(self.clone().send(index, size));
            async {
                AbortOnDropHandle::new(tokio::spawn(send)).await.ok().flatten().ok_or(Errno::IO)?
            }
        });
        try_join_all(sends).await
    }

    /// Makes the object.
    pub(crate) async fn complete(
        self: &Arc<Self>,
        client: &Client,
        parts: &[PartInfo],
        options: CompleteOptions,
    ) -> Result<Written> {
        let upload = client.multipart(&self.bucket.name, &self.name, self.upload().await?.id());
        let written = upload.complete(parts, options).await?;
        self.is_complete.store(true, SeqCst);
        Ok(written)
    }

    /// Stops sending, and frees what was sent unless that has become the object.
    pub(crate) fn abandon(&self) {
        self.ended.cancel();
    }

    fn part(&self, index: usize) -> Arc<Part> {
        let mut parts = self.parts.lock();
        let len = parts.len().max(index + 1);
        parts.resize_with(len, Arc::default);
        parts[index].clone()
    }

    async fn send(self: Arc<Self>, index: usize, size: u64) -> Result<PartInfo> {
        let (part, range) = (self.part(index), start_of(index)..size.min(start_of(index + 1)));
        let mut sent = part.sent.lock().await;
        if let Some((edits, info)) = &*sent
            && (*edits, info.size) == (part.edits.load(SeqCst), range.end - range.start)
        {
            part.is_queued.store(false, SeqCst);
            return Ok(info.clone());
        }
        let _turns = (self.turns.acquire().await, self.bucket.turns.acquire().await);
        part.is_queued.store(false, SeqCst);
        *sent = None;
        let (upload, edits) = (self.upload().await?, part.edits.load(SeqCst));
        let body = Span { spool: self.spool.clone(), range };
        let info = upload.put_part(index as u32 + 1, body, None).await?;
        *sent = Some((edits, info.clone()));
        Ok(info)
    }

    async fn upload(self: &Arc<Self>) -> Result<&Multipart> {
        let begin = async || {
            let (sender, begun) = oneshot::channel();
            self.bucket.errands.spawn(self.clone().look_after_upload(sender));
            begun.await.map_err(|_| Errno::IO)?
        };
        self.upload.get_or_try_init(begin).await
    }

    /// A task of its own, so that an upload which is abandoned as it begins is ended too.
    async fn look_after_upload(self: Arc<Self>, begun: oneshot::Sender<Result<Multipart>>) {
        let upload = self.bucket.client.begin_staging(&self.bucket.name, &self.name).await;
        _ = begun.send(upload.clone().map_err(Into::into));
        let Ok(upload) = upload else { return };
        self.ended.run_until_cancelled(renew(&upload)).await;
        self.ended.cancelled().await;
        if !self.is_complete.load(SeqCst) {
            // If this fails, the upload expires.
            _ = upload.abort(None).await;
        }
    }
}

/// The completion drops the empty part that this saves.
async fn renew(upload: &Multipart) {
    loop {
        tokio::time::sleep(RENEW_EVERY).await;
        if upload.put_part(MAX_PARTS, Bytes::new(), None).await.is_err_and(|it| it.is_lasting()) {
            return;
        }
    }
}

/// The part that holds the byte at `offset`. All those before it are full in a file of that size.
pub(crate) fn index_at(mut offset: u64) -> usize {
    let mut index = 0;
    for (count, size) in LAYOUT {
        let passed = count.min(offset / size);
        (index, offset) = (index + passed, offset - passed * size);
        if passed < count {
            break;
        }
    }
    index as usize
}

/// How many parts a file of `size` bytes has.
pub(crate) fn count(size: u64) -> usize {
    size.checked_sub(1).map_or(0, |last| index_at(last) + 1)
}

fn start_of(index: usize) -> u64 {
    let mut left = index as u64;
    let bytes = LAYOUT.map(|(count, size)| {
        let passed = count.min(left);
        left -= passed;
        passed * size
    });
    bytes.iter().sum()
}

#[cfg(test)]
mod tests {
    use keelhaul_model::limits::MAX_OBJECT_BYTES;

    use super::*;

    #[test]
    fn the_parts_cover_the_largest_object_with_no_gap_and_leave_a_number_free() {
        let most = count(MAX_OBJECT_BYTES);
        assert!(most < MAX_PARTS as usize && start_of(most) >= MAX_OBJECT_BYTES);
        for index in 0..most {
            let (start, end) = (start_of(index), start_of(index + 1));
            assert_eq!((index_at(start), index_at(end - 1)), (index, index));
            assert_eq!((count(start), count(start + 1)), (index, index + 1));
        }
    }
}

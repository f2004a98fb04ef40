//! A relay's work: it watches the upload's checkpoint, and reads each new byte once.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::{BucketName, Catalog, LiveUpload, Waiter};
use keelhaul_chunks::{StorageClient, Tail};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind};
use keelhaul_mux::Account;
use keelhaul_node::Shutdown;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use super::news::{News, RECENT_BLOCKS, STEP_BLOCKS};
use super::source::{Payment, Placed, Source};
use crate::timers::CHECK_EVERY;

/// A block is kept for between one and two of these. Longer lets slower followers share it, and
/// holds more pages for each upload.
const KEEP_FOR: Duration = Duration::from_millis(200);

/// How soon to ask again for bytes that a node has announced, and then not given.
const RETRY_AFTER: Duration = Duration::from_millis(2);

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

/// One live upload, among all the tenants'.
#[derive(PartialEq, Eq, Hash)]
pub(crate) struct Subject {
    pub(crate) tenant: String,
    pub(crate) bucket: String,
    pub(crate) name: String,
    pub(crate) upload: LiveUpload,
}

/// What a relay works with. Each is for the upload's tenant.
pub(crate) struct Means {
    pub(crate) catalog: Catalog,
    pub(crate) storage: StorageClient,
    pub(crate) account: Account,
    pub(crate) shutdown: Shutdown,
}

pub(super) struct Task {
    pub(super) subject: Arc<Subject>,
    pub(super) means: Means,
    pub(super) news: watch::Sender<News>,
    /// A follower has had all that is known of.
    pub(super) wanted: Arc<Notify>,
}

impl Task {
    /// Returns when the last follower has gone, or has been given an error.
    pub(super) async fn run(&self, payment: Payment) {
        let error = tokio::select! {
            biased;
            () = self.news.closed() => return,
            Err(error) = self.relay(payment) => error,
            () = self.forget_old_blocks() => return,
            // The upload may last for hours, and can as well be followed on another gateway.
            () = self.means.shutdown.cancelled() => ErrorKind::Draining.into(),
        };
        self.news.send_replace(News { source: Some(Err(error)), ..News::default() });
    }

    /// Returns once the upload has been committed.
    async fn relay(&self, mut payment: Payment) -> Result<(), Error> {
        let Subject { tenant, bucket, name, upload } = &*self.subject;
        let (bucket, objects) = (BucketName { tenant, name: bucket }, self.means.catalog.objects());
        let (mut waiter, mut tail) = (Waiter::default(), Tail::new(self.means.storage.clone()));
        loop {
            let state = Box::pin(objects.live_state((bucket, name), *upload, &mut waiter)).await?;
            let source = Arc::new(Source::new(state, &mut payment, &self.means.account)?);
            if source.object.is_some() {
                // Or every follower would read the last bytes for itself, as it does if this fails.
                while let Ok(Some(last)) = self.read_up_to(source.saved, &source, &mut tail).await
                    && !last.is_empty()
                {
                    self.share(last);
                }
                self.news.send_modify(|news| news.set_source(source));
                return Ok(());
            }
            // The shard's clock bars one that its client has given up, and that changes no key.
            let is_given_up = source.interruption.is_some_and(|it| !it.may_resume);
            self.news.send_modify(|news| news.set_source(source.clone()));
            tokio::select! {
                biased;
                Err(error) = self.read_new_bytes(&source, &mut tail) => return Err(error),
                changed = waiter.changed() => changed?,
                () = sleep(CHECK_EVERY), if is_given_up => {}
            }
        }
    }

    /// Reads only while a follower is waiting, so an upload whose followers have all stalled costs nothing.
    async fn read_new_bytes(&self, source: &Source, tail: &mut Tail) -> Result<Infallible, Error> {
        loop {
            self.wanted.notified().await;
            let known = self.news.borrow().size;
            let Some(chunk) = source.unsaved_at(known) else { return pending().await };
            let size = Box::pin(tail.grown(chunk, known)).await?;
            match self.read_up_to(size, source, tail).await? {
                None => self.news.send_modify(|news| news.size = size),
                Some(blocks) if blocks.is_empty() => {
                    sleep(RETRY_AFTER).await;
                    self.wanted.notify_one();
                }
                Some(blocks) => self.share(blocks),
            }
        }
    }

    fn share(&self, blocks: Vec<Placed>) {
        // The relay has a receiver of its own.
        let followers = self.news.receiver_count().saturating_sub(1);
        self.news.send_modify(|news| news.add(blocks, followers));
    }

    /// The first blocks that have grown, now that the upload has `size` bytes. `None` if they are too many to
    /// keep: followers read those for themselves, as bulk.
    async fn read_up_to(
        &self,
        size: u64,
        source: &Source,
        tail: &mut Tail,
    ) -> Result<Option<Vec<Placed>>, Error> {
        let (Means { storage, account, .. }, known) = (&self.means, self.news.borrow().size);
        let count = size.div_ceil(BLOCK_BYTES).saturating_sub(known / BLOCK_BYTES);
        if size <= known || count > RECENT_BLOCKS as u64 {
            return Ok(None);
        }
        // A flush's preview comes just after its whole blocks.
        let count = count as u32 + u32::from(size.is_multiple_of(BLOCK_BYTES));
        let count = count.min(STEP_BLOCKS as u32);
        Box::pin(source.read((storage, tail), known, count, &account.child())).await.map(Some)
    }

    /// Returns when the upload has been committed, and no block is left.
    async fn forget_old_blocks(&self) {
        loop {
            let (size, is_whole) = {
                let news = self.news.borrow();
                (news.size, matches!(&news.source, Some(Ok(source)) if source.object.is_some()))
            };
            sleep(KEEP_FOR).await;
            self.news.send_if_modified(|news| {
                news.forget(size);
                false
            });
            if is_whole {
                return;
            }
        }
    }
}

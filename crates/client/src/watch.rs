//! Following a bucket's feed of changes.

use std::collections::VecDeque;
use std::time::Duration;

use futures::{Stream, stream};
use keelhaul_model::object::{self, request, watch};

use crate::operation::Operation;
use crate::requests::Reply;
use crate::{Change, ChangePage, Client, Result};

/// How long one request waits. Its answer renews the cursor, which would otherwise grow old while
/// only other names change.
const WAIT_PER_REQUEST: Duration = Duration::from_secs(60);

/// Where to begin in a feed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum WatchFrom {
    /// With the next change.
    #[default]
    Now,
    /// With the oldest change that is still kept.
    Start,
    /// After the change, or the page, that had this cursor.
    Cursor(String),
}

impl Client {
    /// Follows the changes to names that start with `prefix`, in a bucket that
    /// [has a feed](crate::BucketOptions::feed). It returns once its place in the feed is fixed, so
    /// it sees every write that begins after that.
    pub async fn watch(&self, bucket: &str, prefix: &str, from: WatchFrom) -> Result<Watch> {
        let page = self.changes(bucket, prefix, &from, Duration::ZERO).await?;
        Ok(Watch {
            client: self.clone(),
            bucket: bucket.to_owned(),
            prefix: prefix.to_owned(),
            unread: page.changes.into(),
            cursor: page.cursor,
        })
    }

    /// Reads one page of a feed. If there is no change yet, it waits up to `wait` for one.
    pub async fn changes(
        &self,
        bucket: &str,
        prefix: &str,
        from: &WatchFrom,
        wait: Duration,
    ) -> Result<ChangePage> {
        // A retry of "now" would mean a later time, and miss what had happened during the wait.
        let fixed;
        let from = if *from == WatchFrom::Now && !wait.is_zero() {
            let page = Box::pin(self.changes(bucket, prefix, from, Duration::ZERO)).await?;
            if !page.changes.is_empty() {
                return Ok(page);
            }
            fixed = WatchFrom::Cursor(page.cursor);
            &fixed
        } else {
            from
        };
        self.page_of_changes(bucket, prefix, from, wait, false).await
    }

    /// The same from a cursor, but it goes on while a catalog shard is down. Its page then says that it is
    /// [`partial`](ChangePage::partial), and that shard's changes come in later ones.
    pub async fn reachable_changes(
        &self,
        bucket: &str,
        prefix: &str,
        cursor: &str,
        wait: Duration,
    ) -> Result<ChangePage> {
        self.page_of_changes(bucket, prefix, &WatchFrom::Cursor(cursor.into()), wait, true).await
    }

    async fn page_of_changes(
        &self,
        bucket: &str,
        prefix: &str,
        from: &WatchFrom,
        wait: Duration,
        allow_partial: bool,
    ) -> Result<ChangePage> {
        let request = |_| {
            request::Operation::Watch(object::Watch {
                bucket: bucket.to_owned(),
                prefix: prefix.to_owned(),
                from: match from {
                    WatchFrom::Now => None,
                    WatchFrom::Start => Some(watch::From::Start(true)),
                    WatchFrom::Cursor(cursor) => Some(watch::From::Cursor(cursor.clone())),
                },
                allow_partial,
                ..Default::default()
            })
        };
        Operation::waiting(self, wait).call(request, Reply::Body, |_| None).await
    }
}

/// A place in a feed, which outlives any connection or gateway.
///
/// It gives every change, and those of one name in the order of their commits. While it is not being
/// read it has no stream, and costs the cluster nothing. If it is left for longer than the cluster
/// keeps changes, it fails with [`CursorExpired`](crate::ErrorKind::CursorExpired).
#[derive(Debug)]
pub struct Watch {
    client: Client,
    bucket: String,
    prefix: String,
    unread: VecDeque<Change>,
    /// The place after all of `unread`.
    cursor: String,
}

impl Watch {
    /// Waits for the next change. To go on later, keep its `cursor` once it has been dealt with.
    ///
    /// Nothing is lost if the future is dropped or fails, so it may be called again.
    #[allow(clippy::should_implement_trait)]
    pub async fn next(&mut self) -> Result<Change> {
        loop {
            if let Some(change) = self.unread.pop_front() {
                return Ok(change);
            }
            let from = WatchFrom::Cursor(self.cursor.clone());
            let page =
                self.client.changes(&self.bucket, &self.prefix, &from, WAIT_PER_REQUEST).await?;
            (self.unread, self.cursor) = (page.changes.into(), page.cursor);
        }
    }

    /// The changes as a stream, which ends only after an error.
    pub fn into_stream(self) -> impl Stream<Item = Result<Change>> + Send + 'static {
        stream::try_unfold(self, |mut watch| async { Ok(Some((watch.next().await?, watch))) })
    }
}

//! Reading a feed, and knowing how far behind that is.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use keelhaul_client::{Change, Client, Result, WatchFrom};
use tokio::time::Instant;

/// How long a request waits for a change. While nothing changes, the lag is up to twice this.
const WAIT: Duration = Duration::from_millis(250);

/// A place in a feed. It goes on after an error, and without a shard that is down.
pub struct Pages {
    /// Of the bucket's cluster.
    pub client: Client,
    /// The bucket's name.
    pub bucket: String,
    /// Only names that begin with this.
    pub prefix: String,
    /// After the last page that was read.
    pub cursor: String,
}

/// Some changes, or none.
pub struct Page {
    /// Those of one name are in order.
    pub changes: Vec<Change>,
    /// After all of them.
    pub cursor: String,
    /// When it was asked for, if it shows that the feed has nothing more from before then.
    pub passed: Option<Instant>,
}

impl Pages {
    /// The next page. It waits a little for a change.
    pub async fn next_page(&mut self) -> Result<Page> {
        self.read(WAIT).await
    }

    /// The next page, which waits up to `wait` for a change.
    pub async fn read(&mut self, wait: Duration) -> Result<Page> {
        let (asked, Self { client, bucket, prefix, cursor }) = (Instant::now(), self);
        let page = client.reachable_changes(bucket, prefix, cursor, wait).await?;
        cursor.clone_from(&page.cursor);
        let passed = (!page.more && !page.partial).then_some(asked);
        Ok(Page { changes: page.changes, cursor: page.cursor, passed })
    }

    /// Every page in turn, with no end.
    pub fn into_stream(self) -> BoxStream<'static, Result<Page>> {
        stream::unfold(self, |mut pages| async { Some((pages.next_page().await, pages)) }).boxed()
    }
}

/// The place after every write that has succeeded so far.
pub async fn cursor_from_now(client: &Client, bucket: &str, prefix: &str) -> Result<String> {
    Ok(client.changes(bucket, prefix, &WatchFrom::Now, Duration::ZERO).await?.cursor)
}

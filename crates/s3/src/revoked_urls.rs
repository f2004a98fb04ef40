//! The front's copy of each bucket's revoked URLs (O-126).
//!
//! Each read of a bucket's settings brings those that are new, so no request waits for a read of its own.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use keelhaul_client::{BucketSettings, Result, UrlCursor};
use parking_lot::{Mutex, RwLock};

/// A copy only grows. It is made anew, without the URLs that have expired, when it has doubled and has
/// so many more.
const SLACK_URLS: usize = 4096;

#[derive(Default)]
pub(crate) struct RevokedUrls {
    ids: HashSet<u64>,
    /// It has all that come before this.
    next: UrlCursor,
    /// How many it had when it had first caught up.
    first_count: Option<usize>,
}

impl RevokedUrls {
    pub(crate) fn contains(&self, id: u64) -> bool {
        self.ids.contains(&id)
    }

    fn is_bloated(&self) -> bool {
        self.first_count.is_some_and(|count| self.ids.len() > 2 * count + SLACK_URLS)
    }
}

/// By bucket, for those that have any.
#[derive(Default)]
pub(crate) struct Copies(Mutex<HashMap<String, Arc<RwLock<RevokedUrls>>>>);

impl Copies {
    /// The bucket's settings, and every URL that had been revoked when they were read.
    pub(crate) async fn read<F: Future<Output = Result<BucketSettings>>>(
        &self,
        bucket: &str,
        fetch: impl Fn(UrlCursor) -> F,
    ) -> Result<(BucketSettings, Arc<RwLock<RevokedUrls>>)> {
        let copy = self.0.lock().get(bucket).cloned();
        let copy = copy.filter(|it| !it.read().is_bloated()).unwrap_or_default();
        loop {
            let after = copy.read().next;
            let settings = fetch(after).await?;
            if !settings.revoked_urls.is_empty() || after == UrlCursor::default() {
                let mut copies = self.0.lock();
                match settings.revoked_urls.is_empty() {
                    true => copies.remove(bucket),
                    false => copies.insert(bucket.to_owned(), copy.clone()),
                };
            }
            let mut urls = copy.write();
            urls.ids.extend(settings.revoked_urls.iter().map(|url| url.id));
            urls.next = settings.urls_next.unwrap_or_default();
            if !settings.more_urls {
                urls.first_count = urls.first_count.or(Some(urls.ids.len()));
                drop(urls);
                return Ok((settings, copy));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_client::RevokedUrl;

    use super::*;

    const PAGE: u64 = 1000;

    /// Reads from a cluster that has revoked the URLs with these ids. Says how many it was sent.
    async fn read(copies: &Copies, ids: std::ops::Range<u64>) -> (Arc<RwLock<RevokedUrls>>, u64) {
        let sent = Mutex::new(0);
        let fetch = |after: UrlCursor| {
            let start = after.number.max(ids.start);
            let end = ids.end.min(start + PAGE);
            *sent.lock() += end - start;
            std::future::ready(Ok(BucketSettings {
                revoked_urls: (start..end).map(|id| RevokedUrl { id, expires: 0 }).collect(),
                urls_next: Some(UrlCursor { origin: 0, number: end }),
                more_urls: end < ids.end,
                ..BucketSettings::default()
            }))
        };
        let copy = copies.read("media", fetch).await.unwrap().1;
        assert!(ids.into_iter().all(|id| copy.read().contains(id)));
        (copy, sent.into_inner())
    }

    #[tokio::test]
    async fn o_126_a_front_reads_each_revocation_once_and_in_time_forgets_the_expired() {
        let copies = Copies::default();
        assert_eq!(read(&copies, 0..2500).await.1, 2500);
        assert_eq!(read(&copies, 0..2500).await.1, 0);
        assert_eq!(read(&copies, 2000..10_000).await.1, 7500);
        let (copy, sent) = read(&copies, 9000..10_000).await;
        assert_eq!((copy.read().ids.len(), sent), (1000, 1000));
    }
}

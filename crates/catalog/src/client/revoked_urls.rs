//! A bucket's revoked URLs (O-126): one row in the root shard for each, numbered in the order of their commits.
//!
//! So there can be any number, and a front that keeps them reads only those that are new to it.

use keelhaul_model::object::{BucketSettings, RevokedUrl, UrlCursor};

use super::buckets::{BucketName, Buckets};
use super::router::Destination;
use crate::format::commands::{Action, Entry, RevokeUrl};
use crate::format::keys::{self, Space};
use crate::format::records::UrlLog;
use crate::transport::{Answer, Query};
use crate::{Error, Result, format};

/// About 50 KiB of an answer.
const PAGE_URLS: u32 = 2560;

/// Each revocation looks at so many of the oldest, and removes those that have expired.
const PURGE_URLS: u32 = 64;

/// Some of a bucket's revoked URLs.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct UrlPage {
    /// In order of expiry. One may be in several pages.
    pub urls: Vec<RevokedUrl>,
    /// Stands for these, and all before them.
    pub next: UrlCursor,
    /// There were more already.
    pub more: bool,
}

impl Buckets<'_> {
    /// Records a revocation, and forgets some whose URLs had expired by `past`, in Unix seconds.
    pub async fn revoke_url(
        self,
        bucket: BucketName<'_>,
        url: RevokedUrl,
        past: u64,
    ) -> Result<()> {
        let (name, retry) = (bucket.tuple(), &mut self.router.retry());
        let oldest =
            self.router.maps.root.shard.read(rows_after(&name, 0, PURGE_URLS), retry).await?;
        let mut expired = Vec::new();
        for (key, value) in oldest.rows {
            if format::decode::<RevokedUrl>(&value)?.expires < past {
                expired.push(Entry { key, value: Some(value) });
            }
        }
        let revoke = Action::RevokeUrl(RevokeUrl { bucket: name, url, expired });
        let is_done = self.router.execute(Destination::Root, revoke, retry).await?.is_done()?;
        if is_done { Ok(()) } else { Err(retry.failure(Error::BucketNotFound)) }
    }

    /// The revocations that follow `after`. If that is from before a recovery, it begins with the first.
    pub async fn revoked_urls(self, bucket: BucketName<'_>, after: UrlCursor) -> Result<UrlPage> {
        let (name, retry) = (bucket.tuple(), &mut self.router.retry());
        let keys = |_: &_| Query::keys([Space::UrlLog, Space::Settings].map(|it| it.key(&name)));
        let (root, guard, Answer { values, .. }) =
            self.router.read(Destination::Root, retry, keys).await?;
        let log: UrlLog = format::decode_value(&values[0])?.unwrap_or_default();
        let origin = guard.restored.map_or(0, |it| it.origin);
        let number = if after.origin == origin { after.number } else { 0 };
        // Those from before catalog format 5 are in the settings, until the bucket's first row is written.
        let urls =
            format::decode_value::<BucketSettings>(&values[1])?.unwrap_or_default().revoked_urls;
        let mut page = UrlPage { urls, next: UrlCursor { origin, number }, more: false };
        if number < log.last {
            let Answer { rows, next, .. } =
                root.shard.read(rows_after(&name, number, PAGE_URLS), retry).await?;
            for (key, value) in rows {
                page.urls.push(format::decode(&value)?);
                page.next.number = key.last_chunk().map_or(number, |it| u64::from_be_bytes(*it));
            }
            page.more = next.is_some();
        }
        page.urls.sort_by_key(|url| (url.expires, url.id));
        page.urls.dedup();
        Ok(page)
    }
}

fn rows_after(name: &[u8], number: u64, limit: u32) -> Query {
    let (start, end) = (keys::revoked_url(name, number + 1), keys::revoked_url(name, u64::MAX));
    Query::span(start, end, Some(limit))
}

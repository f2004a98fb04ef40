//! A bucket's revoked URLs: a log in the root shard, which outlives the bucket (O-126).

use keelhaul_model::object::BucketSettings;

use super::view::View;
use crate::Result;
use crate::format::commands::RevokeUrl;
use crate::format::keys::{self, Space};
use crate::format::records::UrlLog;
use crate::format::replies::Reply;

/// How many more each bucket may revoke while the root shard is full. They take about 100 KiB of the
/// shard's reserve, which a tenant must not be able to use up.
const OVERDRAFT_URLS: u32 = 1024;

/// It is declined if there is no such bucket. A repeat adds a row that changes nothing.
pub(super) fn revoke(view: &mut View<'_>, command: RevokeUrl) -> Result<Reply> {
    let RevokeUrl { bucket, url, expired } = command;
    if !view.has(&Space::Bucket.key(&bucket)) {
        return Ok(Reply::DECLINED);
    }
    let mut log = view.get::<UrlLog>(&Space::UrlLog.key(&bucket))?.unwrap_or_default();
    log.overdraft = if view.no_room.is_some() { log.overdraft.saturating_add(1) } else { 0 };
    if log.overdraft > OVERDRAFT_URLS {
        view.need_room()?;
    }
    // A recovery numbers the rows anew, so one goes only if it is still what its sender saw.
    for (key, value) in expired.into_iter().map(|row| (row.key, row.value)) {
        if view.bytes(&key) == value {
            view.remove(key);
        }
    }

    // Before catalog format 5, they were in the settings.
    let mut settings =
        view.get::<BucketSettings>(&Space::Settings.key(&bucket))?.unwrap_or_default();
    let earlier = std::mem::take(&mut settings.revoked_urls);
    if !earlier.is_empty() {
        settings.revision = settings.revision.saturating_add(1);
        view.put(Space::Settings.key(&bucket), &settings);
    }
    for url in earlier.into_iter().chain([url]) {
        log.last = log.last.saturating_add(1).max(view.context.wall_ms);
        view.put(keys::revoked_url(&bucket, log.last), &url);
    }
    view.put(Space::UrlLog.key(&bucket), &log);
    Ok(Reply::DONE)
}

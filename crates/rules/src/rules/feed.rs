//! A bucket's feed in one range: a log of its changes, numbered without gaps.

use keelhaul_model::defect::Defect;
use keelhaul_model::object::ChangeKind;

use super::view::View;
use crate::Result;
use crate::format::commands::TrimFeed;
use crate::format::keys::{self, NamePosition};
use crate::format::records::{BucketState, FeedEntry, Receipt};
use crate::format::replies::Reply;

/// What a commit has done to a name.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Change {
    Put,
    /// Its object has a new number, and may have other tags or a longer retention.
    InPlace,
    Delete,
}

/// Appends the change that `receipt` describes, if the bucket has a feed.
pub(super) fn record(
    view: &mut View<'_>,
    position: &NamePosition,
    mut bucket: BucketState,
    change: Change,
    receipt: &Receipt,
) -> Result<()> {
    if !bucket.has_feed || (change == Change::Delete && Defect::NoDeleteInFeed.is_planted()) {
        return Ok(());
    }
    let owner = keys::owner_at(position.as_bytes())?;
    let kind = if change == Change::Delete { ChangeKind::Delete } else { ChangeKind::Put };
    let entry = FeedEntry {
        stamp_ms: receipt.stamp_ms,
        name: owner.name,
        kind: kind.into(),
        version: receipt.version,
        size: receipt.size,
        modified_ms: view.sent_ms,
        in_place: change == Change::InPlace,
    };
    view.put(view.feed_entry_key(owner.bucket_id, bucket.feed_end), &entry);
    bucket.feed_end = bucket.feed_end.saturating_add(1);
    view.put(view.bucket_state_key(owner.bucket_id), &bucket);
    Ok(())
}

/// Removes entries, and in the same commit makes every cursor that needs them invalid.
pub(super) fn trim(view: &mut View<'_>, trim: &TrimFeed) -> Result<Reply> {
    let mut bucket = view.bucket_state(trim.bucket_id, true)?;
    for &number in &trim.numbers {
        view.remove(view.feed_entry_key(trim.bucket_id, number));
        bucket.feed_start = bucket.feed_start.max(number.saturating_add(1));
    }
    view.put(view.bucket_state_key(trim.bucket_id), &bucket);
    Ok(Reply::DONE)
}

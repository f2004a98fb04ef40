//! How a range takes the [`Terms`] over. It writes nothing if it has them already.

use super::view::View;
use crate::Result;
use crate::format::guard::AuditFence;
use crate::format::records::Counter;
use crate::format::replies::Reply;
use crate::format::terms::{BucketTerms, Terms};

/// It is declined if the bucket's versioning or feed does not suit this range: a delete has begun since
/// they were read, or the range's lock forbids the versioning. The other parts are taken all the same.
pub(super) fn adopt(view: &mut View<'_>, terms: Terms) -> Result<Reply> {
    let Terms { revoked_in, audit_fence, lost_fences, bucket } = terms;
    let (guard, before) = (&view.guard, (view.guard.revoked_in, view.guard.audit_fence));
    let is_later = |new: &AuditFence| {
        guard.audit_fence.is_none_or(|old| old.epoch < new.epoch || lost_fences.contains(&old))
    };
    let after = (revoked_in.max(guard.revoked_in), audit_fence.filter(is_later).or(before.1));
    if after != before {
        (view.guard.revoked_in, view.guard.audit_fence) = after;
        view.save_guard();
    }
    let suits = bucket.map_or(Ok(true), |terms| adopt_bucket(view, &terms))?;
    Ok(if suits { Reply::DONE } else { Reply::DECLINED })
}

fn adopt_bucket(view: &mut View<'_>, terms: &BucketTerms) -> Result<bool> {
    let BucketTerms { record, versioning, revision, adds_feed, fences_expiry, undo_number } =
        *terms;
    let before = view.bucket_state(record.id, record.has_feed)?;
    let (mut state, mut generation) = (before, view.count(&view.generation_key(record.id))?);

    if record.deleter.is_some() {
        if state.closings < record.closings {
            (state.closings, state.is_reopened) = (record.closings, false);
        }
    } else if state.is_closed() && state.closings <= record.closings {
        (state.closings, state.is_reopened, state.has_feed) =
            (record.closings, true, record.has_feed);
        if !record.has_feed {
            // Changes go unrecorded from here on, so no earlier cursor may be good in a later feed.
            state.feed_end = state.feed_end.saturating_add(1);
            state.feed_start = state.feed_end;
        }
        if generation != record.generation {
            (generation, state.versioning) = (record.generation, None);
            view.put(view.generation_key(record.id), &Counter { value: generation });
        }
    }

    let mut suits = true;
    if adds_feed {
        suits = !state.is_closed() && state.closings <= record.closings;
        state.has_feed |= suits;
    }
    if let Some(versioning) = versioning {
        let is_later = state.revision < revision;
        let is_forbidden =
            is_later && state.versioning.unwrap_or_default().forbids(&versioning).is_some();
        if state.is_closed() || generation != record.generation || is_forbidden {
            suits = false;
        } else if is_later {
            (state.versioning, state.revision) = (Some(versioning), revision);
        }
    }
    state.undo_number = state.undo_number.max(undo_number);
    state.expiry_fence = state.expiry_fence.wrapping_add(fences_expiry.into());

    if state != before {
        view.put(view.bucket_state_key(record.id), &state);
    }
    Ok(suits)
}

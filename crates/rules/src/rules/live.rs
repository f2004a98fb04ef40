//! What a live upload's checkpoints and its commit do for followers (O-165).
//!
//! Calls that share an idempotency key share a checkpoint, and may have different bytes. So a
//! follower keeps to one [`Live::id`](crate::format::live::Live::id), which lasts only as long as the
//! checkpoint stays with one writer.
//!
//! Calls with different keys are rivals. A rival is often the replacement of a writer that has died with
//! its gateway, which nobody has recorded. So it *challenges* the others, as does any write of the name,
//! and those that are alive answer with a checkpoint (O-163).

use bytes::Bytes;

use super::view::View;
use crate::format::commands::Intent;
use crate::format::keys::NamePosition;
use crate::format::live::{Listed, Roster};
use crate::format::records::{Progress, Receipt};
use crate::{Error, Result};

/// More lets more rivals be found, and makes each one's start and end cost more checkpoints.
const MAX_LISTED: usize = 16;

/// Whether `next` has been overtaken by `old`, which the same attempt holds.
pub(super) fn is_later(old: &Progress, next: &Progress) -> bool {
    let both = old.live.as_ref().zip(next.live.as_ref());
    both.is_some_and(|(old, live)| old.attempt == next.holder && old.revision > live.revision)
}

/// Completes `next`, which is to replace `old`. If it begins a live upload, new followers get that.
pub(super) fn publish(
    view: &mut View<'_>,
    intent: &Intent,
    old: Option<&Progress>,
    next: &mut Progress,
) -> Result<()> {
    let (at, digest) = (&intent.position, intent.key.digest());
    let Some(live) = &mut next.live else {
        return old.map_or(Ok(()), |old| withdraw(view, at, &digest, old));
    };
    let earlier = old.and_then(|old| old.live.as_ref()).filter(|old| old.writer == live.writer);
    let has_expired = |reservation: Receipt| reservation.live_id == live.writer;
    if earlier.is_none() && view.get(&at.receipt(&digest))?.is_some_and(has_expired) {
        return Err(Error::UploadNotFound);
    }
    live.id = earlier.map_or(next.holder.random.max(1), |earlier| earlier.id);
    live.attempt = next.holder;
    let own = Listed {
        key: Bytes::copy_from_slice(&digest),
        id: live.id,
        generation: next.generation,
        interruption: live.interruption,
        writer: live.writer,
        attempt: live.attempt,
        stamp_ms: next.stamp_ms,
        ..Listed::default()
    };
    edit_roster(view, at, |uploads| {
        if earlier.is_none() {
            uploads.retain(|it| it.key != own.key);
            if uploads.len() >= MAX_LISTED {
                let stopped = uploads.iter().position(|it| it.interruption.is_some());
                let silent = uploads.iter().position(|it| it.is_challenged);
                uploads.remove(stopped.or(silent).unwrap_or(0));
            }
            challenge(uploads);
            uploads.push(own);
        } else if let Some(listed) = uploads.iter_mut().find(|it| it.key == own.key) {
            let is_stale = listed.is_stale && !live.has_grown;
            *listed = Listed { is_overtaken: listed.is_overtaken, is_stale, ..own };
        } else if uploads.len() < MAX_LISTED {
            // The name may have been written while it was not listed.
            uploads.insert(0, Listed { is_stale: true, ..own });
        }
    })
}

/// Must go with removing `progress`, or replacing it by a checkpoint that is not live.
pub(super) fn withdraw(
    view: &mut View<'_>,
    at: &NamePosition,
    digest: &[u8],
    progress: &Progress,
) -> Result<()> {
    if progress.live.is_none() {
        return Ok(());
    }
    edit_roster(view, at, |uploads| {
        uploads.retain(|it| it.key != digest);
        challenge(uploads);
    })
}

/// Must go with any change of the name's current version. A rule does not read its own changes, so this
/// comes after a withdrawal, and repeats it.
pub(super) fn overtake(view: &mut View<'_>, intent: &Intent) -> Result<()> {
    edit_roster(view, &intent.position, |uploads| {
        uploads.retain(|it| *it.key != intent.key.digest());
        uploads.iter_mut().for_each(|it| (it.is_overtaken, it.is_stale) = (true, true));
        challenge(uploads);
    })
}

fn challenge(uploads: &mut [Listed]) {
    uploads.iter_mut().for_each(|upload| upload.is_challenged = true);
}

/// It writes only a change, since each write wakes those who watch the roster.
fn edit_roster(
    view: &mut View<'_>,
    at: &NamePosition,
    edit: impl FnOnce(&mut Vec<Listed>),
) -> Result<()> {
    let old = view.get::<Roster>(&at.live())?;
    let mut roster = old.clone().unwrap_or_default();
    edit(&mut roster.uploads);
    match Some(roster).filter(|it| !it.uploads.is_empty()) {
        new if new == old => {}
        Some(roster) => view.put(at.live(), &roster),
        None => view.remove(at.live()),
    }
    Ok(())
}

/// The id of the live upload whose bytes this attempt is committing, or 0.
pub(super) fn committed_id(intent: &Intent, progress: Option<&Progress>) -> u64 {
    let live = progress.and_then(|progress| progress.live.as_ref());
    live.filter(|live| Some(live.attempt) == intent.upload).map_or(0, |live| live.id)
}

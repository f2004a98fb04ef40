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
use keelhaul_model::Stamp;

use super::view::View;
use crate::format::commands::Intent;
use crate::format::keys::NamePosition;
use crate::format::live::{Displaced, Listed, Live, Roster};
use crate::format::records::{Progress, Receipt};
use crate::{Error, Result};

/// More lets more rivals be found in one read, and makes each one's start and end cost more checkpoints.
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
    if earlier.is_some_and(|it| is_barred(view, it)) {
        return Err(Error::UploadNotFound);
    }
    // By the present tick, which is one period before the stamp.
    let now_ms = next.stamp_ms.0.saturating_sub(view.context.clock.period_ms);
    let given_up = live.interruption.filter(|it| !it.may_resume);
    live.barred_ms = given_up.map(|it| Stamp(now_ms + u64::from(it.patience_ms)));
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
    let renewed = |old: &Listed| Listed {
        is_overtaken: old.is_overtaken,
        is_stale: old.is_stale && !live.has_grown,
        ..own.clone()
    };
    edit_roster(view, at, |view, roster| {
        if earlier.is_none() {
            strike(view, at, roster, &digest);
            roster.uploads.push(own.clone());
            if roster.uploads.len() > MAX_LISTED {
                (roster.displaced, roster.revision) = (roster.displaced + 1, roster.revision + 1);
                // It has owed no regular checkpoints so far.
                let upload = Listed { stamp_ms: view.stamp_ms(), ..roster.uploads.remove(0) };
                let (key, rank, writes) =
                    (at.displaced(&upload.key), roster.revision, roster.writes);
                view.put(key, &Displaced { upload, rank, writes });
            }
        } else if let Some(listed) = roster.uploads.iter_mut().find(|it| it.key == own.key) {
            *listed = renewed(listed);
        } else {
            let record = view.get::<Displaced>(&at.displaced(&digest))?;
            roster.displaced += u64::from(record.is_none());
            // Format 3 kept nothing of such an upload, and the name may have been written since.
            let forgotten = (0, Listed { is_stale: true, ..Listed::default() });
            let (rank, old) = record.map_or(forgotten, |it| (it.rank, it.as_of(roster)));
            let upload = renewed(&old);
            roster.revision += u64::from(upload != Listed { stamp_ms: upload.stamp_ms, ..old });
            view.put(at.displaced(&digest), &Displaced { upload, rank, writes: roster.writes });
        }
        Ok(())
    })
}

fn is_barred(view: &View<'_>, live: &Live) -> bool {
    live.is_barred(|stamp| view.guard.age(view.context.clock, stamp))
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
    edit_roster(view, at, |view, roster| {
        strike(view, at, roster, digest);
        Ok(())
    })
}

/// Must go with any change of the name's current version. A rule does not read its own changes, so this
/// comes after a withdrawal, and repeats it.
pub(super) fn overtake(view: &mut View<'_>, intent: &Intent) -> Result<()> {
    edit_roster(view, &intent.position, |view, roster| {
        strike(view, &intent.position, roster, &intent.key.digest());
        roster.uploads.iter_mut().for_each(|it| (it.is_overtaken, it.is_stale) = (true, true));
        roster.writes += 1;
        Ok(())
    })
}

/// Forgets the upload whose key has this digest, if there is one, and challenges the others.
fn strike(view: &mut View<'_>, at: &NamePosition, roster: &mut Roster, digest: &[u8]) {
    roster.uploads.retain(|it| it.key != digest);
    if roster.displaced > 0 && view.has(&at.displaced(digest)) {
        view.remove(at.displaced(digest));
        roster.displaced -= 1;
    }
    for upload in roster.uploads.iter_mut().filter(|it| !it.is_challenged) {
        (upload.is_challenged, upload.challenged_ms) = (true, view.stamp_ms());
    }
}

/// It writes only a change, since each write wakes those who watch the roster.
fn edit_roster(
    view: &mut View<'_>,
    at: &NamePosition,
    edit: impl FnOnce(&mut View<'_>, &mut Roster) -> Result<()>,
) -> Result<()> {
    let old = view.get::<Roster>(&at.live())?;
    let mut roster = old.clone().unwrap_or_default();
    edit(view, &mut roster)?;
    match Some(roster).filter(|it| !it.uploads.is_empty() || it.displaced > 0) {
        new if new == old => {}
        Some(roster) => view.put(at.live(), &roster),
        None => view.remove(at.live()),
    }
    Ok(())
}

/// The id of the live upload whose bytes this attempt is committing, or 0.
pub(super) fn committed_id(
    view: &View<'_>,
    intent: &Intent,
    progress: Option<&Progress>,
) -> Result<u64> {
    let live = progress.and_then(|progress| progress.live.as_ref());
    match live.filter(|live| Some(live.attempt) == intent.upload) {
        Some(live) if is_barred(view, live) => Err(Error::UploadNotFound),
        live => Ok(live.map_or(0, |live| live.id)),
    }
}

//! The steps of a long upload that come before its commit.
//!
//! A checkpoint has one holder. Whoever removes it or takes it over fences that holder in the same
//! command, so an attempt that is not fenced still has all the chunks that it inherited.

use super::view::View;
use super::write::{State, check_layout};
use super::{collect, live, multipart};
use crate::format::commands::{ExpireCheckpoint, Intent};
use crate::format::keys::{NamePosition, Note};
use crate::format::records::{Progress, Receipt};
use crate::format::replies::Reply;
use crate::{Error, Result};

/// Keeps a dated key from expiring.
pub(super) fn reserve(view: &mut View<'_>, intent: &Intent, state: &State) -> Reply {
    if intent.key.is_dated() && !state.is_reserved {
        let reservation = Receipt::reservation(view.stamp_ms());
        view.put(intent.position.receipt(&intent.key.digest()), &reservation);
    }
    Reply::DONE
}

/// Makes this attempt the holder of the key's checkpoint, if there is one.
pub(super) fn resume(view: &mut View<'_>, intent: &Intent, state: State) -> Result<Reply> {
    let (position, digest) = (&intent.position, intent.key.digest());
    let upload = intent.upload.ok_or_else(|| Error::Invalid("a delete cannot resume".into()))?;
    let Some(mut progress) = state.progress else { return Ok(Reply::DONE) };
    if progress.generation != view.generation(position)? {
        give_up(view, position, &digest, progress)?;
        return Ok(Reply::DONE);
    }
    if progress.holder != upload {
        collect::fence(view, position, progress.holder);
        (progress.holder, progress.stamp_ms) = (upload, view.stamp_ms());
        view.put(position.checkpoint(&digest), &progress);
    }
    Ok(Reply::Resumed(progress))
}

/// Throws away the key's checkpoint, if another attempt holds one.
pub(super) fn start_over(view: &mut View<'_>, intent: &Intent, state: State) -> Result<Reply> {
    if let Some(progress) = state.progress.filter(|old| Some(old.holder) != intent.upload) {
        give_up(view, &intent.position, &intent.key.digest(), progress)?;
    }
    Ok(Reply::DONE)
}

/// Records a checkpoint, unless another attempt holds the key's.
pub(super) fn save(
    view: &mut View<'_>,
    intent: &Intent,
    state: State,
    mut next: Progress,
) -> Result<Reply> {
    let position = &intent.position;
    check_layout(&next.layout, next.size)?;
    // A long copy that can no longer commit stops here, and not at its end.
    state.check_basis(intent)?;
    if let Some(part) = intent.part {
        multipart::keep_alive(view, position, part.multipart)?;
    }
    match &state.progress {
        Some(old) if old.holder != next.holder => return Ok(Reply::DECLINED),
        Some(old) if old.size > next.size || live::is_later(old, &next) => return Ok(Reply::DONE),
        Some(_) => {}
        None => view.need_room()?,
    }
    (next.stamp_ms, next.generation) = (view.stamp_ms(), view.generation(position)?);
    live::publish(view, intent, state.progress.as_ref(), &mut next)?;
    view.put(position.checkpoint(&intent.key.digest()), &next);
    Ok(Reply::DONE)
}

pub(super) fn expire(view: &mut View<'_>, seen: &ExpireCheckpoint) -> Result<Reply> {
    match view.get::<Progress>(&seen.position.checkpoint(&seen.digest))? {
        Some(now) if (now.holder, now.stamp_ms) == (seen.holder, seen.stamp_ms) => {
            let writer = now.live.as_ref().map(|live| live.writer);
            give_up(view, &seen.position, &seen.digest, now)?;
            // Its followers are about to hear that it will not be saved, so that call may not begin again.
            if let Some(live_id) = writer {
                let reservation = Receipt { live_id, ..Receipt::reservation(view.stamp_ms()) };
                view.put(seen.position.receipt(&seen.digest), &reservation);
            }
            Ok(Reply::DONE)
        }
        _ => Ok(Reply::DECLINED),
    }
}

/// Removes the checkpoint of a key that has no result, and keeps the key usable.
fn give_up(
    view: &mut View<'_>,
    at: &NamePosition,
    digest: &[u8],
    progress: Progress,
) -> Result<()> {
    remove(view, at, digest, &progress)?;
    view.put(at.receipt(digest), &Receipt::reservation(view.stamp_ms()));
    evict(view, at, progress);
    Ok(())
}

pub(super) fn remove(
    view: &mut View<'_>,
    at: &NamePosition,
    digest: &[u8],
    progress: &Progress,
) -> Result<()> {
    view.remove(at.checkpoint(digest));
    live::withdraw(view, at, digest, progress)
}

/// Must go with removing a checkpoint from under its holder.
pub(super) fn evict(view: &mut View<'_>, at: &NamePosition, progress: Progress) {
    collect::fence(view, at, progress.holder);
    collect::discard(view, at, Note::Checkpoint(progress.holder), progress.layout);
}

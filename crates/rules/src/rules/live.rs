//! What a live upload's checkpoints and its commit do for followers (O-165).
//!
//! Calls that share an idempotency key share a checkpoint, and may have different bytes. So a
//! follower keeps to one [`Live::id`](crate::format::live::Live::id), which lasts only as long as the
//! checkpoint stays with one writer.

use bytes::Bytes;

use super::view::View;
use crate::Result;
use crate::format::commands::Intent;
use crate::format::keys::NamePosition;
use crate::format::live::LivePointer;
use crate::format::records::Progress;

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
    live.id = earlier.map_or(next.holder.random.max(1), |earlier| earlier.id);
    live.attempt = next.holder;
    let pointer = LivePointer {
        key: Bytes::copy_from_slice(&digest),
        id: live.id,
        generation: next.generation,
        interruption: live.interruption,
    };
    let gives_way = |other: LivePointer| match other.key == pointer.key {
        true => other != pointer,
        false => earlier.is_none() || other.interruption.is_some() && live.interruption.is_none(),
    };
    if view.get(&at.live())?.is_none_or(gives_way) {
        view.put(at.live(), &pointer);
    }
    Ok(())
}

/// Must go with removing `progress`, or replacing it by a checkpoint that is not live.
pub(super) fn withdraw(
    view: &mut View<'_>,
    at: &NamePosition,
    digest: &[u8],
    progress: &Progress,
) -> Result<()> {
    if progress.live.is_some()
        && view.get::<LivePointer>(&at.live())?.is_some_and(|pointer| pointer.key == digest)
    {
        view.remove(at.live());
    }
    Ok(())
}

/// The id of the live upload whose bytes this attempt is committing, or 0.
pub(super) fn committed_id(intent: &Intent, progress: Option<&Progress>) -> u64 {
    let live = progress.and_then(|progress| progress.live.as_ref());
    live.filter(|live| Some(live.attempt) == intent.upload).map_or(0, |live| live.id)
}

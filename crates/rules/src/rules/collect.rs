//! Fences and garbage notes.

use keelhaul_model::Version;
use keelhaul_model::chunk::{Extent, Layout, UploadId};
use keelhaul_model::defect::Defect;
use keelhaul_model::limits::SMALL_BYTES;

use super::versions;
use super::view::View;
use crate::Result;
use crate::format::commands::{Collect, RenewVersion, Suspect};
use crate::format::guard::Overdraft;
use crate::format::keys::{NamePosition, Note};
use crate::format::records::{Fence, GarbageRecord};
use crate::format::replies::Reply;

/// How many suspects each range of a full shard may note. Each later becomes a fence, so with the
/// longest names they take about 2 MiB of the shard's reserve. Only half may be small chunks, since
/// each put that the shard refuses leaves one.
const OVERDRAFT_NOTES: u32 = 1024;

pub(super) fn is_fenced(view: &mut View<'_>, at: &NamePosition, upload: UploadId) -> bool {
    view.guard.expired_uploads.contains(upload.started_ms) || view.has(&at.fence(upload))
}

/// Stops `upload` from ever naming a chunk again.
pub(super) fn fence(view: &mut View<'_>, at: &NamePosition, upload: UploadId) {
    if !Defect::NoFence.is_planted() {
        put_fence(view, at, upload, false);
    }
}

fn put_fence(view: &mut View<'_>, at: &NamePosition, upload: UploadId, brief: bool) {
    let fence = Fence { stamp_ms: view.stamp_ms(), started_ms: upload.started_ms, brief };
    view.put(at.fence(upload), &fence);
}

/// Notes that the chunks of `layout` are probably garbage.
pub(super) fn discard(view: &mut View<'_>, at: &NamePosition, note: Note, layout: Layout) {
    if !layout.extents.is_empty() {
        let stamp_ms = view.stamp_ms();
        view.put(at.garbage(note), &GarbageRecord { stamp_ms, layout, ..GarbageRecord::default() });
    }
}

pub(super) fn renew_version(view: &mut View<'_>, renew: &RenewVersion) -> Result<Reply> {
    let key = renew.position.garbage(Note::Version(Version(renew.version)));
    if let Some(note) = view.get::<GarbageRecord>(&key)? {
        let stamp_ms = view.stamp_ms();
        view.put(key, &GarbageRecord { stamp_ms, ..note });
    }
    Ok(Reply::DONE)
}

pub(super) fn suspect(view: &mut View<'_>, Suspect { position, chunk }: &Suspect) -> Reply {
    let key = position.garbage(Note::Suspect(chunk.id.unwrap_or_default()));
    // A later sweep finds again those that get no note.
    if !view.has(&key) && take_room_for_note(view, chunk.size) {
        let extents = vec![Extent { chunk: Some(*chunk), ..Extent::default() }];
        let (layout, stamp_ms) = (Layout { extents, ..Layout::default() }, view.stamp_ms());
        view.put(
            key,
            &GarbageRecord { stamp_ms, layout, suspect: true, ..GarbageRecord::default() },
        );
    }
    Reply::DONE
}

/// A full shard must still free the bytes of abandoned uploads, and must not grow without bound.
fn take_room_for_note(view: &mut View<'_>, chunk_bytes: u32) -> bool {
    if !view.context.is_full {
        if view.guard.overdraft.take().is_some() {
            view.save_guard();
        }
        return true;
    }
    let notes = view.guard.overdraft.unwrap_or_default().notes + 1;
    let is_small = u64::from(chunk_bytes) <= SMALL_BYTES;
    let has_room = notes <= if is_small { OVERDRAFT_NOTES / 2 } else { OVERDRAFT_NOTES };
    if has_room {
        view.guard.overdraft = Some(Overdraft { notes, last_ms: view.stamp_ms() });
        view.save_guard();
    }
    has_room
}

pub(super) fn collect(view: &mut View<'_>, command: Collect) -> Result<Reply> {
    for upload in command.uploads {
        if command.brief {
            put_fence(view, &command.position, upload, true);
        } else {
            fence(view, &command.position, upload);
        }
    }
    command.notes.into_iter().for_each(|key| view.remove(key));
    versions::release(view, command.sharing_notes).map(|()| Reply::DONE)
}

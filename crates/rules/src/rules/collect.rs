//! Fences and garbage notes.

use keelhaul_model::chunk::{Extent, Layout, UploadId};
use keelhaul_model::defect::Defect;

use super::view::View;
use crate::format::commands::{Collect, SetAuditFence, Suspect};
use crate::format::keys::{NamePosition, Note};
use crate::format::records::{Fence, GarbageRecord};
use crate::format::replies::Reply;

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

pub(super) fn set_audit_fence(
    view: &mut View<'_>,
    SetAuditFence { fence, lost }: SetAuditFence,
) -> Reply {
    if view.guard.audit_fence.is_none_or(|old| old.epoch < fence.epoch || Some(old) == lost) {
        view.guard.audit_fence = Some(fence);
        view.save_guard();
    }
    Reply::DONE
}

/// Notes that the chunks of `layout` are probably garbage.
pub(super) fn discard(view: &mut View<'_>, at: &NamePosition, note: Note, layout: Layout) {
    if !layout.extents.is_empty() {
        let stamp_ms = view.stamp_ms();
        view.put(at.garbage(note), &GarbageRecord { stamp_ms, layout, ..GarbageRecord::default() });
    }
}

pub(super) fn suspect(view: &mut View<'_>, Suspect { position, chunk }: &Suspect) -> Reply {
    let key = position.garbage(Note::Suspect(chunk.id.unwrap_or_default()));
    // Each put that a full shard refuses leaves an orphan. A later sweep finds those again.
    if !view.has(&key) && !view.context.is_full {
        let extents = vec![Extent { chunk: Some(*chunk), ..Extent::default() }];
        let (layout, stamp_ms) = (Layout { extents, ..Layout::default() }, view.stamp_ms());
        view.put(
            key,
            &GarbageRecord { stamp_ms, layout, suspect: true, ..GarbageRecord::default() },
        );
    }
    Reply::DONE
}

pub(super) fn collect(view: &mut View<'_>, command: Collect) -> Reply {
    for upload in command.uploads {
        if command.brief {
            put_fence(view, &command.position, upload, true);
        } else {
            fence(view, &command.position, upload);
        }
    }
    command.notes.into_iter().for_each(|key| view.remove(key));
    Reply::DONE
}

//! Compare-and-swap, for the cluster map, leadership, moves and restores.

use super::view::View;
use crate::context::Effect;
use crate::format::commands::{Entry, KeySpan, Swap};
use crate::format::replies::Reply;
use crate::{Error, Result, format};

pub(super) fn swap(view: &mut View<'_>, command: Swap) -> Result<Reply> {
    let Swap { checks, writes, files, removals, needs_room } = command;
    if removals.iter().any(|span| span.start >= span.end) {
        return Err(Error::Invalid("a span of keys must end after it starts".into()));
    }
    let holds = |it: &Entry| format::is_same(view.bytes(&it.key).as_deref(), it.value.as_deref());
    if !checks.iter().all(holds) {
        return Ok(Reply::DECLINED);
    }
    if needs_room || !files.is_empty() {
        view.need_room()?;
    }
    let removal = |KeySpan { start, end }| Effect::DeleteSpan(start, end);
    let write = |Entry { key, value }| match value {
        Some(value) => Effect::Put(key, value),
        None => Effect::Delete(key),
    };
    view.effects.extend(removals.into_iter().map(removal));
    view.effects.extend(files.into_iter().map(Effect::Ingest));
    view.effects.extend(writes.into_iter().map(write));
    Ok(Reply::DONE)
}

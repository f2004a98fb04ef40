//! Keeps a range's tallies and indexes true to its records.
//!
//! No other rule does anything for them. This one looks at each command's effects afterwards.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelhaul_model::BucketId;
use keelhaul_model::object::Usage;

use super::view::View;
use crate::Result;
use crate::context::Effect;
use crate::format::commands::Entry;
use crate::format::footprint::{Birth, Footprint};
use crate::format::index::{IndexKeys, IndexList, Reindex};
use crate::format::keys;
use crate::format::replies::Reply;
use crate::format::usage::{Census, Count, Sums, Tally, TallyKeys};

/// Adds to a command's effects those that they call for.
pub(super) fn settle(view: &mut View<'_>) -> Result<()> {
    let mut changes = BTreeMap::new();
    for effect in &view.effects {
        let (key, value) = match effect {
            Effect::Put(key, value) => (key, Some(value)),
            Effect::Delete(key) => (key, None),
            Effect::DeleteSpan(..) | Effect::Ingest(_) => continue,
        };
        if Footprint::space_of(key).is_some() {
            changes.insert(key.clone(), value.cloned());
        }
    }
    let (mut sums, mut has_drifted) = (Sums::default(), false);
    for (key, value) in changes {
        let old = Footprint::of(&key, view.bytes(&key).as_ref())?;
        let new = Footprint::of(&key, value.as_ref())?;
        let bucket_id = keys::bucket_id_at(&key[1..]).unwrap_or_default();
        if old.birth != new.birth {
            move_entry(view, bucket_id, &key, [old.birth, new.birth])?;
        }
        match &mut view.guard.census {
            None if !view.guard.is_counted => {}
            Some(census) if key >= census.until => {}
            Some(census) if key >= census.from => {
                census.drift.add(bucket_id, new.usage - old.usage);
                has_drifted = true;
            }
            _ => sums.add(bucket_id, new.usage - old.usage),
        }
    }
    if has_drifted {
        view.save_guard();
    }
    sums.iter().try_for_each(|(bucket_id, usage)| add(view, bucket_id, usage))
}

fn move_entry(
    view: &mut View<'_>,
    bucket_id: BucketId,
    key: &[u8],
    births: [Option<Birth>; 2],
) -> Result<()> {
    let list_key = IndexKeys(view.range_start()).list(bucket_id);
    let Some(list) = view.get::<IndexList>(&list_key)? else { return Ok(()) };
    let [old, new] = births.map(|birth| IndexKeys(view.range_start()).entry(&list, key, birth?));
    view.effects.extend(old.map(|entry| Effect::Delete(entry.key)));
    view.effects.extend(new.map(put));
    Ok(())
}

fn put(Entry { key, value }: Entry) -> Effect {
    Effect::Put(key, value.unwrap_or_default())
}

fn add(view: &mut View<'_>, bucket_id: BucketId, usage: Usage) -> Result<()> {
    let key = TallyKeys(view.range_start()).tally(bucket_id);
    let (old, changed_ms) = (view.get::<Tally>(&key)?, view.stamp_ms().0);
    view.put(key, &Tally { usage: old.unwrap_or_default().usage + usage, changed_ms });
    if old.is_none_or(|old| old.changed_ms != changed_ms) {
        let keys = TallyKeys(view.range_start());
        let listing = |changed_ms| keys.change(changed_ms, bucket_id);
        let (old, new): (Option<Bytes>, _) =
            (old.map(|it| listing(it.changed_ms)), listing(changed_ms));
        view.effects.extend(old.map(Effect::Delete));
        view.put(new, &());
    }
    Ok(())
}

pub(super) fn count(view: &mut View<'_>, Count { window, found, until }: Count) -> Result<Reply> {
    let old = view.guard.census.clone().unwrap_or_default();
    if view.guard.is_counted || old.window != window {
        return Ok(Reply::DECLINED);
    }
    let from = if let Some(mut sums) = found {
        old.drift.iter().for_each(|(bucket_id, usage)| sums.add(bucket_id, usage));
        sums.iter().try_for_each(|(bucket_id, usage)| add(view, bucket_id, usage))?;
        old.until
    } else {
        old.from
    };
    let (window, until) = (window.wrapping_add(1), until.max(from.clone()));
    let next = Census { window, from, until, drift: Sums::default() };
    view.guard.is_counted = next.space().is_none();
    view.guard.census = Some(next).filter(|_| !view.guard.is_counted).map(Box::new);
    view.save_guard();
    Ok(Reply::DONE)
}

pub(super) fn reindex(view: &mut View<'_>, command: Reindex) -> Result<Reply> {
    let Reindex { bucket_id, revision, list: next, entries, records, needs_room } = command;
    let list_key = IndexKeys(view.range_start()).list(bucket_id);
    let list = view.get::<IndexList>(&list_key)?.unwrap_or_default();
    if list.revision != revision {
        return Ok(Reply::DECLINED);
    } else if needs_room {
        view.need_room()?;
    }
    view.effects.extend(entries.into_iter().map(Effect::Delete));
    for key in records {
        let birth = Footprint::of(&key, view.bytes(&key).as_ref())?.birth;
        let entry = birth.and_then(|it| IndexKeys(view.range_start()).entry(&list, &key, it));
        view.effects.extend(entry.map(put));
    }
    match next {
        Some(next) if next.indexes.is_empty() => view.remove(list_key),
        Some(next) => view.put(list_key, &next),
        None => {}
    }
    Ok(Reply::DONE)
}

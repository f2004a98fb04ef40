//! The writes that work on the versions which a name already has: a set, and a removal.

use keelhaul_model::Version;
use keelhaul_model::limits::MAX_METADATA_BYTES;
use keelhaul_model::object::{Edit, Metadata, ObjectInfo, Retention};
use prost::Message;

use super::feed::Change;
use super::versions::{Versions, share};
use super::view::View;
use super::{feed, retention};
use crate::format::commands::Removal;
use crate::format::keys::NamePosition;
use crate::format::records::{BucketState, Kept, Outcome, Receipt, Record};
use crate::{Error, Result};

/// The version that was written or removed, or why none was.
pub(super) type Decision<T> = std::result::Result<T, Outcome>;

/// Makes a version of another one's bytes, or changes one in place (O-134).
pub(super) fn set(
    view: &mut View<'_>,
    (at, bucket): (&NamePosition, BucketState),
    object: Option<Record>,
    (edit, alias): (&Edit, u64),
    asked: Option<&Retention>,
) -> Result<Decision<ObjectInfo>> {
    if edit.in_place && !edit.only_tags() {
        return Err(Error::Invalid("only tags and the retention can be changed in place".into()));
    }
    let versions = Versions { at, versioning: bucket.versioning };
    let latest = versions.latest(view, object.clone())?;
    if edit.if_latest.is_some_and(|it| it != latest.as_ref().map_or(0, |it| it.record.info.version))
    {
        return Ok(Err(Outcome::ConditionFailed));
    }
    let mut source =
        match edit.version_id.map_or(Ok(latest.clone()), |id| find(view, at, latest, id))? {
            Some(source) if !source.is_marker => source,
            None if edit.version_id.is_some() => return Ok(Err(Outcome::VersionGone)),
            _ => return Ok(Err(Outcome::NotFound)),
        };
    let mut info = match edited(versions, &source, edit, view) {
        Ok(info) => info,
        Err(outcome) => return Ok(Err(outcome)),
    };
    if let Some(refusal) = retention::refusal(versions, asked) {
        return Ok(Err(refusal));
    } else if let Some(asked) = asked {
        if edit.in_place && Some(asked.until_ms) < info.retained_until_ms() {
            return Ok(Err(Outcome::Locked));
        }
        let written = if edit.in_place { source.record.stamp_ms } else { view.stamp_ms() };
        retention::raise(view, &mut info, written, asked);
    }
    let is_current = source.replaced.is_none();
    let is_undo = edit.if_latest.is_some() && !is_current && !edit.in_place;
    if is_undo && object.as_ref().is_some_and(|it| !versions.would_keep(it)) {
        return Ok(Err(Outcome::NotKept));
    }
    view.need_room()?;

    let copied_from =
        if source.record.info.versioned { source.record.info.alias_or_id() } else { 0 };
    if edit.in_place && !is_current {
        source.record.info = info;
        view.put(at.kept(source.record.info.id()), &source);
        return Ok(Ok(source.record.info));
    }
    let mut new = share(view, at, &mut source.record)?;
    if edit.in_place {
        info.renumber(Version(info.version).next().0);
        if !has_same_metadata(&info, &source.record.info) {
            new.undo_number = new.undo_number.max(bucket.undo_number);
        }
        let old = versions.vacate(view, source);
        versions.note(view, old.record)?;
    } else {
        if !is_current {
            view.put(at.kept(source.record.info.id()), &source);
        }
        let old = if is_current { Some(source.record) } else { object };
        let (Version(version), former_ms) = versions.advance(view, old)?;
        (info.version, new.stamp_ms) = (version, view.stamp_ms());
        info.follow(former_ms);
        new.undo_number = bucket.undo_number;
        info.set_alias(super::alias::take(view, at, alias));
    }
    new.info = info;
    view.put(at.object(), &new);
    let change = if edit.in_place { Change::InPlace } else { Change::Put };
    announce(view, (at, bucket), change, &new.info)?;
    Ok(Ok(ObjectInfo { copied_from, ..new.info }))
}

fn has_same_metadata(a: &ObjectInfo, b: &ObjectInfo) -> bool {
    let none = Metadata::default();
    a.metadata.as_ref().unwrap_or(&none) == b.metadata.as_ref().unwrap_or(&none)
}

/// What `edit` makes of `source`, but for its number.
fn edited(
    versions: Versions<'_>,
    source: &Kept,
    edit: &Edit,
    view: &View<'_>,
) -> Decision<ObjectInfo> {
    let old = &source.record.info;
    // A set of the current version puts nothing back, and must not pass for an undo.
    let origin = if source.replaced.is_some() { old.id() } else { old.restored_from };
    let before = old.metadata.clone().unwrap_or_default();
    let metadata =
        edited_metadata(if edit.clear { Metadata::default() } else { before.clone() }, edit);
    if metadata.encoded_len() > MAX_METADATA_BYTES {
        return Err(Outcome::MetadataTooLarge);
    }
    let (is_same, tag) = (metadata == before, edit.tag.clone().or_else(|| old.tag.clone()));
    let mut info = ObjectInfo { metadata: Some(metadata), tag, past: old.past.clone(), ..*old };
    if !edit.in_place {
        info = ObjectInfo {
            modified_ms: view.sent_ms,
            past: view.new_past(),
            first_version: 0,
            versioned: versions.are_kept(),
            retention_ms: versions.retention_ms(),
            retain_until_ms: 0,
            restored_from: if is_same && info.tag == old.tag { origin } else { 0 },
            ..info
        };
    }
    match edit.retention_ms {
        None => Ok(info),
        Some(_) if !versions.take_retention() => Err(Outcome::NoRetention),
        Some(retention_ms) if retention_ms < info.retention_ms => Err(Outcome::Locked),
        Some(retention_ms) => {
            let is_outlasted =
                info.retain_until_ms <= info.modified_ms.saturating_add(retention_ms);
            let retain_until_ms = if is_outlasted { 0 } else { info.retain_until_ms };
            Ok(ObjectInfo { retention_ms, retain_until_ms, ..info })
        }
    }
}

fn edited_metadata(Metadata { content_type, attributes }: Metadata, edit: &Edit) -> Metadata {
    let is_removed =
        |name| edit.remove.as_ref().is_some_and(|it| it.attributes.get(name).is_some());
    let staying = attributes.iter().filter(|(name, _)| !is_removed(name));
    let all = staying.chain(edit.add.iter().flat_map(|it| it.attributes.iter()));
    Metadata {
        content_type: edit.content_type.clone().unwrap_or(content_type),
        attributes: all.map(|(name, value)| (name.to_owned(), value.to_owned())).collect(),
    }
}

/// Removes a version or a marker for good. If it was the latest, the next takes its place (O-135).
pub(super) fn remove(
    view: &mut View<'_>,
    (at, bucket): (&NamePosition, BucketState),
    object: Option<Record>,
    removal: Removal,
) -> Result<Decision<Option<Kept>>> {
    let versions = Versions { at, versioning: bucket.versioning };
    let latest = versions.latest(view, object)?;
    let Some(old) = find(view, at, latest, removal.id)? else { return Ok(Ok(None)) };
    if versions.is_locked(view, &old) {
        return Ok(Err(Outcome::Locked));
    } else if old.replaced.is_some() {
        versions.discard(view, old.clone())?;
        return Ok(Ok(Some(old)));
    }

    let last = old.record.info.version;
    let next = removal.next.map(|id| view.get::<Kept>(&at.kept(id))).transpose()?;
    if removal.latest != last || next == Some(None) {
        return Err(Error::SourceChanged);
    }
    let (old, next) = (versions.vacate(view, old), next.flatten());
    versions.discard(view, old.clone())?;
    if !old.is_marker && next.as_ref().is_none_or(|next| next.is_marker) {
        view.remove(at.object());
        let gone = ObjectInfo { version: last, ..ObjectInfo::default() };
        announce(view, (at, bucket), Change::Delete, &gone)?;
    }
    match next {
        Some(next) => promote(view, (at, bucket), next, last)?,
        None => versions.bury(view, last),
    }
    Ok(Ok(Some(old)))
}

/// Makes a kept version or marker the latest, with the number that follows `last`.
fn promote(
    view: &mut View<'_>,
    (at, bucket): (&NamePosition, BucketState),
    mut next: Kept,
    last: u64,
) -> Result<()> {
    let key = at.kept(next.record.info.id());
    if !next.is_marker {
        let under_old_number = share(view, at, &mut next.record)?;
        Versions { at, versioning: bucket.versioning }.note(view, under_old_number)?;
    }
    next.record.info.renumber(Version(last).next().0);
    next.record.undo_number = bucket.undo_number;
    if let Some(replaced) = next.replaced.take() {
        next.record.info.end_absence(replaced.date_ms, view.sent_ms);
    }
    view.put(key, &next);
    if next.is_marker {
        view.put(at.marker(), &next);
        return Ok(());
    }
    view.put(at.object(), &next.record);
    announce(view, (at, bucket), Change::Put, &next.record.info)
}

fn find(
    view: &mut View<'_>,
    at: &NamePosition,
    latest: Option<Kept>,
    id: u64,
) -> Result<Option<Kept>> {
    match latest.filter(|latest| latest.record.info.answers_to(id)) {
        Some(latest) => Ok(Some(latest)),
        None => Ok(view.get::<Kept>(&at.kept(id))?.filter(|kept| kept.replaced.is_some())),
    }
}

fn announce(
    view: &mut View<'_>,
    (at, bucket): (&NamePosition, BucketState),
    change: Change,
    info: &ObjectInfo,
) -> Result<()> {
    let (stamp_ms, version) = (view.stamp_ms(), Version(info.version));
    feed::record(
        view,
        at,
        bucket,
        change,
        &Receipt { stamp_ms, version, size: info.size, ..Receipt::default() },
    )
}

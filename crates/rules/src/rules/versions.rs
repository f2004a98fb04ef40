//! What becomes of a version that stops being current: it is kept, or it is discarded.
//!
//! A version that is discarded always leaves a garbage note, which takes its place among the users
//! of a shared layout. So only [`share`] raises that count, and only [`release`] lowers it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::object::{ObjectInfo, Versioning};
use keelhaul_model::{Stamp, Version};

use super::view::View;
use crate::format::keys::{NamePosition, Note};
use crate::format::records::{GarbageRecord, Kept, Record, Replaced, SharedLayout, Tombstone};
use crate::{Error, Result};

/// One name, and how its bucket keeps versions.
#[derive(Clone, Copy)]
pub(super) struct Versions<'a> {
    pub(super) at: &'a NamePosition,
    pub(super) versioning: Option<Versioning>,
}

impl Kept {
    /// The latest date that a read of its name can have shown so far.
    fn last_date_ms(&self) -> u64 {
        let own = (!self.is_marker).then_some(self.record.info.modified_ms);
        own.max(self.record.info.former_ms()).unwrap_or(0)
    }
}

impl Versions<'_> {
    /// Whether what is written now will be kept.
    pub(super) fn are_kept(self) -> bool {
        self.versioning.is_some_and(|it| !it.suspended)
    }

    /// Whether a version may be given a retention.
    pub(super) fn take_retention(self) -> bool {
        self.versioning.is_some_and(|it| it.retention_ms.is_some())
    }

    /// Whether the name's `latest` would be kept if it were replaced now.
    pub(super) fn would_keep(self, latest: &Record) -> bool {
        self.are_kept() || latest.info.versioned
    }

    /// That of a version which is written now.
    pub(super) fn retention_ms(self) -> u64 {
        self.versioning.and_then(|it| it.retention_ms).unwrap_or(0)
    }

    /// The name's `object`, or else its delete marker.
    pub(super) fn latest(
        self,
        view: &mut View<'_>,
        object: Option<Record>,
    ) -> Result<Option<Kept>> {
        match object {
            Some(record) => Ok(Some(Kept { record, is_marker: false, replaced: None })),
            None if self.versioning.is_some() => view.get(&self.at.marker()),
            None => Ok(None),
        }
    }

    /// Makes way for a new object or marker, and gives the number for it, and the latest date before it.
    pub(super) fn advance(
        self,
        view: &mut View<'_>,
        object: Option<Record>,
    ) -> Result<(Version, u64)> {
        let Some(latest) = self.latest(view, object)? else {
            let key = self.at.tombstone();
            let tombstone = view.get::<Tombstone>(&key)?.inspect(|_| view.remove(key));
            let (last, former_ms) = tombstone
                .map_or((view.guard.floor, view.guard.former_ms_at(view.context.wall_ms)), |it| {
                    (it.version, it.former_ms)
                });
            return Ok((last.next(), former_ms));
        };
        let (version, former_ms) = (Version(latest.record.info.version), latest.last_date_ms());
        let old = self.vacate(view, latest);
        if self.would_keep(&old.record) {
            let replaced = Some(Replaced { stamp_ms: view.stamp_ms(), date_ms: view.sent_ms });
            view.put(self.at.kept(old.record.info.id()), &Kept { replaced, ..old });
        } else {
            self.discard(view, old)?;
        }
        Ok((version.next(), former_ms))
    }

    /// Removes the latest if it is a marker, and gives its receipt a new home if it is an object. The
    /// caller overwrites or removes an object's record.
    pub(super) fn vacate(self, view: &mut View<'_>, latest: Kept) -> Kept {
        if latest.is_marker {
            view.remove(self.at.marker());
        } else if !latest.record.key.is_empty() {
            let receipt = latest.record.receipt();
            if !view.guard.covers(&receipt) {
                view.put(self.at.receipt(&latest.record.key), &receipt);
            }
        }
        Kept { record: latest.record.without_receipt(), ..latest }
    }

    /// Ends a version that is kept, or that has been vacated.
    pub(super) fn discard(self, view: &mut View<'_>, old: Kept) -> Result<()> {
        // One that has become current again has a row among the kept ones too.
        if old.replaced.is_some() || old.record.info.first_version != 0 {
            view.remove(self.at.kept(old.record.info.id()));
        }
        if old.is_marker { Ok(()) } else { self.note(view, old.record) }
    }

    /// Lets those who are reading `old` by its number go on for the grace time.
    pub(super) fn note(self, view: &mut View<'_>, old: Record) -> Result<()> {
        let generation = Some(view.generation(self.at)?);
        let Record { info, layout, shared, .. } = old;
        let (key, stamp_ms) =
            (self.at.garbage(Note::Version(Version(info.version))), view.stamp_ms());
        view.put(
            key,
            &GarbageRecord {
                stamp_ms,
                layout,
                info: Some(info),
                shared,
                generation,
                ..GarbageRecord::default()
            },
        );
        Ok(())
    }

    /// Deletes the name's `object`, and gives the id of the marker that takes its place, or 0.
    pub(super) fn delete(self, view: &mut View<'_>, object: Option<Record>) -> Result<u64> {
        if object.is_some() {
            view.remove(self.at.object());
        }
        let (Version(version), former_ms) = self.advance(view, object)?;
        if self.versioning.is_none() {
            self.bury_dated(view, version.saturating_sub(1), former_ms);
            return Ok(0);
        }
        let (modified_ms, versioned) = (view.sent_ms, self.are_kept());
        let mut info = ObjectInfo {
            version,
            modified_ms,
            versioned,
            past: view.new_past(),
            ..ObjectInfo::default()
        };
        info.follow(former_ms);
        let mut record = Record::bare(info, view.stamp_ms());
        record.undo_number = view.bucket_state(self.at.bucket_id(), false)?.undo_number;
        view.put(self.at.marker(), &Kept { record, is_marker: true, replaced: None });
        Ok(version)
    }

    /// Keeps the last `version` of a name that has no latest from being used again.
    pub(super) fn bury(self, view: &mut View<'_>, version: u64) {
        self.bury_dated(view, version, view.sent_ms);
    }

    fn bury_dated(self, view: &mut View<'_>, version: u64, former_ms: u64) {
        let tombstone =
            Tombstone { stamp_ms: view.stamp_ms(), version: Version(version), former_ms };
        view.put(self.at.tombstone(), &tombstone);
    }

    /// Whether the bucket's lock or the version's retention still protects it (O-136).
    pub(super) fn is_locked(self, view: &View<'_>, version: &Kept) -> bool {
        let has_passed = |since: Stamp, time_ms| {
            view.guard.age(view.context.clock, since) >= Duration::from_millis(time_ms)
        };
        let is_retained = !has_passed(version.record.stamp_ms, version.record.info.retention_ms);
        let is_held = self.versioning.is_some_and(|bucket| {
            bucket.locked
                && !version.replaced.is_some_and(|it| has_passed(it.stamp_ms, bucket.keep_ms))
        });
        !version.is_marker && (is_retained || is_held)
    }
}

/// Gives a second record with the chunks of `source`, which the caller must store again too. A command
/// may call it only once, since it does not see its own changes.
pub(super) fn share(view: &mut View<'_>, at: &NamePosition, source: &mut Record) -> Result<Record> {
    let users = match source.shared {
        Some(number) => shared_layout(view, &at.shared(number))?.users,
        None => 1,
    };
    let number = *source.shared.get_or_insert(source.info.id());
    let (layout, users) = (source.layout.clone(), users.saturating_add(1));
    view.put(at.shared(number), &SharedLayout { layout, users });
    Ok(source.clone().without_receipt())
}

/// Removes garbage notes that have shared layouts. A layout that loses its last user gets a note of its
/// own, which is due at once.
pub(super) fn release(view: &mut View<'_>, notes: Vec<Bytes>) -> Result<()> {
    let mut leavers = BTreeMap::<_, (u64, _, _)>::new();
    for key in BTreeSet::from_iter(notes).into_iter().filter(|key| !key.is_empty()) {
        // A repeat of the command finds no note, and so counts nothing.
        if let Some(GarbageRecord { shared: Some(number), .. }) = view.get(&key)? {
            let at = NamePosition::within(&key.slice(1..));
            leavers.entry(at.shared(number)).or_insert((0, at, number)).0 += 1;
            view.remove(key);
        }
    }
    for (key, (count, at, number)) in leavers {
        let SharedLayout { layout, users } = shared_layout(view, &key)?;
        if users > count {
            view.put(key, &SharedLayout { layout, users: users - count });
        } else {
            view.remove(key);
            let note = GarbageRecord {
                layout,
                info: Some(ObjectInfo::default()),
                ..GarbageRecord::default()
            };
            view.put(at.garbage(Note::Shared(number)), &note);
        }
    }
    Ok(())
}

fn shared_layout(view: &mut View<'_>, key: &[u8]) -> Result<SharedLayout> {
    view.get(key)?.ok_or_else(|| Error::Corrupt("a shared layout is missing".into()))
}

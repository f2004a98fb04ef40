//! Kept versions in a backup.

use std::collections::HashMap;
use std::time::Duration;

use keelhaul_model::Stamp;

use super::file::Row;
use crate::format::encode;
use crate::format::keys::NamePosition;
use crate::format::records::{Kept, SharedLayout};

/// Writes the rows of versions, which must come name by name.
///
/// A backup is no snapshot, so the catalog's counts of a layout's users would not fit it. They are
/// counted afresh. Each user is followed by its layout's row, and the last of those is the one that stays.
#[derive(Default)]
pub(super) struct VersionRows {
    name: NamePosition,
    users: HashMap<u64, u64>,
}

impl VersionRows {
    /// The rows of the next versions, and how many of those are current objects.
    pub(super) fn of_all(
        &mut self,
        versions: Vec<(NamePosition, Kept)>,
        age: impl Fn(Stamp) -> Duration,
    ) -> (Vec<Row>, u64) {
        let (mut rows, mut objects) = (Vec::with_capacity(versions.len()), 0);
        for (at, version) in versions {
            objects += u64::from(version.replaced.is_none() && !version.is_marker);
            let age = age(version.record.stamp_ms);
            rows.extend(self.of(at, version, age));
        }
        (rows, objects)
    }

    /// The rows of the next version.
    pub(super) fn of(
        &mut self,
        at: NamePosition,
        version: Kept,
        age: Duration,
    ) -> impl Iterator<Item = Row> + use<> {
        let (key, value) = match version.replaced {
            Some(_) => (at.kept(version.record.info.id()), encode(&version)),
            None if version.is_marker => (at.marker(), encode(&version)),
            None => (at.object(), encode(&version.record)),
        };
        let shared = version.record.shared.map(|number| {
            if self.name != at {
                *self = Self { name: at, users: HashMap::new() };
            }
            let users = *self.users.entry(number).and_modify(|users| *users += 1).or_insert(1);
            let value = encode(&SharedLayout { layout: version.record.layout, users });
            Row { key: self.name.shared(number), value, age_ms: 0 }
        });
        [Row { key, value, age_ms: age.as_millis() as u64 }].into_iter().chain(shared)
    }
}

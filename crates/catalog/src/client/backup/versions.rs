//! Kept versions, and buckets' versioning, in a backup.

use std::collections::HashMap;
use std::io::{self, Write};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::object::{BucketSettings, Versioning};
use keelhaul_model::{BucketId, Stamp};

use super::file::{Row, Writer};
use crate::Result;
use crate::format::keys::{NamePosition, Space};
use crate::format::records::{Bucket, BucketState, Kept, SharedLayout};
use crate::format::{decode, encode};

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
    /// Says how many of them are current objects.
    pub(super) fn add(
        &mut self,
        writer: &mut Writer<impl Write>,
        versions: Vec<(NamePosition, Kept)>,
        age: impl Fn(Stamp) -> Duration,
    ) -> io::Result<u64> {
        let mut objects = 0;
        for (at, version) in versions {
            let (key, value) = match version.replaced {
                Some(_) => (at.kept(version.record.info.id()), encode(&version)),
                None if version.is_marker => (at.marker(), encode(&version)),
                None => {
                    objects += 1;
                    (at.object(), encode(&version.record))
                }
            };
            writer.add(Row {
                key,
                value,
                age_ms: age(version.record.stamp_ms).as_millis() as u64,
            })?;
            let Some(number) = version.record.shared else { continue };
            if self.name != at {
                *self = Self { name: at, users: HashMap::new() };
            }
            let users = *self.users.entry(number).and_modify(|users| *users += 1).or_insert(1);
            let value = encode(&SharedLayout { layout: version.record.layout, users });
            writer.add(Row { key: self.name.shared(number), value, age_ms: 0 })?;
        }
        Ok(objects)
    }
}

/// What every range of a restored catalog is to know of each bucket.
#[derive(Default)]
pub(super) struct BucketStates {
    ids: HashMap<Bytes, BucketId>,
    pub(super) states: HashMap<BucketId, BucketState>,
}

impl BucketStates {
    /// Takes note of a backup's next row.
    pub(super) fn observe(&mut self, key: &Bytes, value: &Bytes) -> Result<()> {
        if key[0] == Space::Bucket as u8 {
            // Of a bucket's two rows, the later one is restored.
            let Bucket { id, has_feed, .. } = decode(value)?;
            self.ids.insert(key.slice(1..), id);
            self.states.entry(id).or_default().has_feed = has_feed;
        } else if key[0] == Space::Settings as u8 {
            let BucketSettings { revision, versioning, pending_versioning, .. } = decode(value)?;
            self.offer(
                self.ids.get(&key[1..]).copied(),
                revision,
                pending_versioning.or(versioning),
            );
        } else if key[0] == Space::BucketState as u8 {
            // A salvage has these, since the root may have lost a lock that a range still has.
            let BucketState { revision, versioning, .. } = decode(value)?;
            self.offer(
                key.last_chunk().map(|id| BucketId(u64::from_be_bytes(*id))),
                revision,
                versioning,
            );
        }
        Ok(())
    }

    fn offer(&mut self, id: Option<BucketId>, revision: u64, versioning: Option<Versioning>) {
        if let Some(state) =
            id.and_then(|id| self.states.get_mut(&id)).filter(|it| it.revision < revision)
        {
            (state.revision, state.versioning) = (revision, versioning);
        }
    }

    /// What to store for the `settings` of the bucket with this name's tuple.
    pub(super) fn settings(&self, name: &[u8], settings: BucketSettings) -> BucketSettings {
        match self.ids.get(name).map(|id| self.states[id]) {
            Some(BucketState { revision, versioning, .. }) => {
                BucketSettings { revision, versioning, pending_versioning: None, ..settings }
            }
            // As when a bucket is deleted: a later one of this name is private and expires nothing.
            None => {
                let BucketSettings { revision, revoked_urls, .. } = settings;
                BucketSettings { revision, revoked_urls, ..BucketSettings::default() }
            }
        }
    }

    /// The tuple of the name, the id and the state of each bucket that has versioning.
    pub(super) fn with_versioning(&self) -> impl Iterator<Item = (&Bytes, BucketId, BucketState)> {
        let all = self.ids.iter().map(|(name, id)| (name, *id, self.states[id]));
        all.filter(|(.., state)| state.versioning.is_some())
    }
}

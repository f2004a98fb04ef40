//! The number of a name that has no object, by which a write can tell that it has had none since (O-108).

use keelhaul_model::Version;

use super::versions::Versions;
use super::view::View;
use crate::Result;
use crate::format::keys::NamePosition;
use crate::format::records::{Kept, Tombstone};

pub(super) fn number(view: &mut View<'_>, at: &NamePosition) -> Result<u64> {
    let (marker, tombstone) = (view.bytes(&at.marker()), view.bytes(&at.tombstone()));
    Tombstone::last_version(&marker, &tombstone, &view.guard)
}

/// Uses up one version, so that every write fails which counts on the present number.
pub(super) fn raise(view: &mut View<'_>, versions: Versions<'_>) -> Result<()> {
    let (last, key) = (number(view, versions.at)?, versions.at.marker());
    match view.get::<Kept>(&key)? {
        Some(mut marker) => {
            marker.record.info.renumber(Version(last).next().0);
            view.put(key, &marker);
        }
        None => versions.bury(view, Version(last).next().0),
    }
    Ok(())
}

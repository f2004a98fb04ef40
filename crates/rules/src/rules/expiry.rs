//! Deletes, in one command, many records that have outlived an expiry rule.

use keelhaul_model::cluster::ExpiryTarget;

use super::versions::Versions;
use super::view::View;
use super::{multipart, purge, write};
use crate::format::commands::{ExpireMultipart, PurgeLimits};
use crate::format::decode;
use crate::format::footprint::Footprint;
use crate::format::index::{Expire, Indexed};
use crate::format::keys::NamePosition;
use crate::format::records::{Kept, Multipart};
use crate::format::replies::Reply;
use crate::{Error, Result};

pub(super) fn expire(view: &mut View<'_>, command: Expire) -> Result<Reply> {
    let Expire { bucket_id, has_feed, entries, revision, brief_ms, lasting_ms, fence } = command;
    let state = view.bucket_state(bucket_id, has_feed)?;
    if state.is_closed() {
        return Ok(Reply::CLOSED);
    } else if (state.revision, state.expiry_fence) != (revision, fence) {
        return Ok(Reply::DECLINED);
    }
    let mut removed = 0;
    view.one_by_one(entries, |view, entry| {
        let malformed = || Error::Invalid(format!("{} is in no index", entry.escape_ascii()));
        let indexed = Indexed::parse(&entry).ok_or_else(malformed)?;
        let (key, at) = (indexed.record_key(), NamePosition::within(indexed.position));
        let value = view.bytes(&key);
        let birth = Footprint::of(&key, value.as_ref())?.birth;
        let is_same =
            birth.is_some_and(|it| (it.target, it.stamp_ms) == (indexed.target, indexed.stamp_ms));
        if let Some(value) = value.filter(|_| is_same) {
            match indexed.target {
                ExpiryTarget::Objects => {
                    let bucket = view.bucket_state(bucket_id, has_feed)?;
                    write::remove_current(view, &at, decode(&value)?, bucket)?;
                }
                ExpiryTarget::OldVersions | ExpiryTarget::Markers => {
                    let (versions, kept) = (
                        Versions { at: &at, versioning: state.versioning },
                        decode::<Kept>(&value)?,
                    );
                    if versions.is_locked(view, &kept) {
                        return Ok(());
                    } else if kept.replaced.is_some() {
                        versions.discard(view, kept)?;
                    } else {
                        versions.bury(view, kept.record.info.version);
                        let marker = versions.vacate(view, kept);
                        versions.discard(view, marker)?;
                    }
                }
                ExpiryTarget::Uploads => {
                    let Multipart { id, stamp_ms, .. } = decode(&value)?;
                    multipart::expire(view, &ExpireMultipart { position: at, id, stamp_ms })?;
                }
            }
            removed += 1;
        }
        view.remove(entry);
        Ok(())
    })?;
    purge::forestall(view, &PurgeLimits { brief_ms, lasting_ms, ..PurgeLimits::default() })?;
    Ok(Reply::Removed(removed))
}

//! What one record adds to its bucket's usage, and how it ages.
//!
//! Both follow from the record alone. So a commit, a restore and a recount all come to the same.

use bytes::Bytes;
use keelhaul_model::Stamp;
use keelhaul_model::cluster::ExpiryTarget;
use keelhaul_model::object::Usage;

use super::decode;
use super::keys::{Space, kept_suffix};
use super::records::{Kept, Multipart, Progress, Record, Replaced, StoredPart};
use crate::Result;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Footprint {
    pub usage: Usage,
    /// None if no expiry rule can apply to it.
    pub birth: Option<Birth>,
}

/// The moment from which expiry rules count a record's age.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Birth {
    /// The rules that apply to it.
    pub target: ExpiryTarget,
    pub stamp_ms: Stamp,
    pub date_ms: u64,
}

impl Footprint {
    /// The space of `key`, if its records have one.
    pub fn space_of(key: &[u8]) -> Option<Space> {
        Space::COUNTED.into_iter().find(|&space| key.first() == Some(&(space as u8)))
    }

    pub fn of(key: &[u8], value: Option<&Bytes>) -> Result<Self> {
        let of_upload = |upload_bytes| Self::ageless(Usage { upload_bytes, ..Usage::default() });
        Ok(match Self::space_of(key).zip(value) {
            Some((Space::Object, value)) => Self::of_object(&decode(value)?),
            Some((Space::Kept, value)) => Self::of_kept(key, &decode(value)?),
            Some((Space::Multipart, value)) => Self::of_multipart(&decode(value)?),
            Some((Space::Part, value)) => of_upload(decode::<StoredPart>(value)?.info.size),
            Some((Space::Checkpoint, value)) => of_upload(decode::<Progress>(value)?.size),
            _ => Self::default(),
        })
    }

    fn ageless(usage: Usage) -> Self {
        Self { usage, birth: None }
    }

    fn born(usage: Usage, target: ExpiryTarget, stamp_ms: Stamp, date_ms: u64) -> Self {
        Self { usage, birth: Some(Birth { target, stamp_ms, date_ms }) }
    }

    fn of_object(record: &Record) -> Self {
        let usage = Usage { objects: 1, object_bytes: record.info.size, ..Usage::default() };
        Self::born(usage, ExpiryTarget::Objects, record.stamp_ms, record.info.modified_ms)
    }

    fn of_kept(key: &[u8], Kept { record, is_marker, replaced, .. }: &Kept) -> Self {
        let (old_versions, old_bytes) = (u64::from(!is_marker), record.info.size);
        let usage = Usage { old_versions, old_bytes, ..Usage::default() };
        match *replaced {
            Some(Replaced { stamp_ms, date_ms }) => {
                Self::born(usage, ExpiryTarget::OldVersions, stamp_ms, date_ms)
            }
            None if *is_marker && key.ends_with(&kept_suffix(u64::MAX)) => {
                Self::born(usage, ExpiryTarget::Markers, record.stamp_ms, record.info.modified_ms)
            }
            // The name's object or marker is this same version.
            None => Self::default(),
        }
    }

    fn of_multipart(upload: &Multipart) -> Self {
        if upload.used.is_some() {
            // Parts that have become an object would count twice until they are cleared.
            let upload_bytes = upload.joined_bytes.wrapping_neg();
            return Self::ageless(Usage { upload_bytes, ..Usage::default() });
        }
        let usage = Usage { uploads: 1, ..Usage::default() };
        let begun_ms = upload.begun_ms.map_or(upload.stamp_ms, Stamp);
        Self::born(usage, ExpiryTarget::Uploads, begun_ms, upload.id.started_ms)
    }
}

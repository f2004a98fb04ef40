//! Objects, lists and conditions, in the terms that every store has in common.

use serde::Serialize;

use crate::content::OpId;
use crate::failure::Failure;
use crate::keys::Key;

/// An object, as the store describes it. S3 tells less than Keelhaul.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct Object {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    pub size: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checksum: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub modified_ms: Option<u64>,
    /// The attribute that names the write. Puts and lists do not return it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub write: Option<String>,
}

impl Object {
    /// Checks that this can be the object at `key`, and says which write made it.
    pub(crate) fn check(&self, key: &Key<'_>) -> Result<OpId, Failure> {
        self.check_size(key)?;
        let write = self.write.as_ref().and_then(|write| write.parse().ok());
        write.ok_or_else(|| Failure::Wrong("the object does not name a write".to_owned()))
    }

    pub(crate) fn check_size(&self, key: &Key<'_>) -> Result<(), Failure> {
        if self.size == key.size {
            return Ok(());
        }
        Err(Failure::Wrong(format!("the size is {}, and should be {}", self.size, key.size)))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Page {
    pub entries: Vec<Entry>,
    /// There may be names after the last.
    pub more: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Entry {
    pub name: String,
    #[serde(flatten)]
    pub object: Object,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Condition {
    Absent,
    Version(u64),
}

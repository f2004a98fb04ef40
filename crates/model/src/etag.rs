//! ETags, for objects that are reached over HTTP.

use std::borrow::Cow;

use crate::checksum::BodySum;
use crate::object::ObjectInfo;

impl ObjectInfo {
    /// The latest date that another version of its name may have shown, if its own does not come after that.
    pub fn former_ms(&self) -> Option<u64> {
        let past = self.past.as_ref()?;
        past.former_ms.max(past.absences.last().map(|it| it.returned_ms))
    }

    /// Notes that its name's earlier versions have dates up to `former_ms`.
    pub fn follow(&mut self, former_ms: u64) {
        if former_ms != 0 && former_ms / 1000 >= self.modified_ms / 1000 {
            self.past.get_or_insert_default().former_ms = Some(former_ms);
        }
    }

    /// The ETag that the object's writer gave it, or else one made from its checksum and size.
    ///
    /// A made one ends as those of multipart objects do, so that no S3 client takes it for an MD5.
    pub fn etag(&self) -> Cow<'_, str> {
        match &self.tag {
            Some(tag) if !tag.etag.is_empty() => Cow::Borrowed(&tag.etag),
            _ => format!("{:016x}{:016x}-1", self.checksum, self.size).into(),
        }
    }
}

/// What stands for an ETag in a condition.
pub fn etag_digest(etag: &str) -> u64 {
    let mut sum = BodySum::default();
    sum.update(etag.as_bytes());
    sum.checksum
}

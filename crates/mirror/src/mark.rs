//! The mark by which a mirror knows its own copies, and which version of the source's each is of.

use keelhaul_client::{Metadata, ObjectInfo, Tag};
use keelhaul_model::checksum::BodySum;

/// All that is copied beside the bytes.
pub(crate) fn labels(object: &ObjectInfo) -> (Metadata, Tag) {
    let tag = Tag { copy_of: Vec::new(), ..object.tag.clone().unwrap_or_default() };
    (object.metadata.clone().unwrap_or_default(), tag)
}

/// A name in its bucket.
#[derive(Clone, Copy)]
pub(crate) struct End<'a> {
    pub(crate) bucket: &'a str,
    pub(crate) name: &'a str,
    /// Of its cluster. Each recovery gives a new one to every object as its version.
    pub(crate) origins: &'a [u64],
}

/// The marks of the copies from one name to another.
///
/// A tag outlasts a move, an undo and a change of metadata, and a mark must not. So it has a digest of
/// both ends and of the content, and the id of the one version that the mirror wrote.
#[derive(Clone, Copy)]
pub(crate) struct Marks<'a> {
    pub(crate) from: End<'a>,
    pub(crate) to: End<'a>,
}

impl Marks<'_> {
    /// Those of a mirror in the other direction.
    pub(crate) fn back(self) -> Self {
        Self { from: self.to, to: self.from }
    }

    /// The tag for a copy of `original` that is written only if `last` is still its name's last version.
    pub(crate) fn tag_for(self, original: &ObjectInfo, last: u64) -> Tag {
        let (version, id) = (original.version.to_be_bytes(), short(last + 1));
        Tag { copy_of: [&version[..], &self.seal(original), &id].concat(), ..labels(original).1 }
    }

    /// The version that `object` is a copy of, if it is just as such a mirror wrote it.
    pub(crate) fn original_of(self, object: &ObjectInfo) -> Option<u64> {
        let (version, rest) = object.tag.as_ref()?.copy_of.split_first_chunk()?;
        let id = rest.strip_prefix(&self.seal(object))?;
        (id == short(object.id()) || self.to.origins.contains(&object.id()))
            .then_some(u64::from_be_bytes(*version))
    }

    fn seal(self, object: &ObjectInfo) -> [u8; 4] {
        let Metadata { content_type, attributes } = labels(object).0;
        let mut attributes = Vec::from_iter(attributes.iter());
        attributes.sort_unstable();
        let mut sum = BodySum { size: object.size, checksum: object.checksum };
        let texts = [self.from.bucket, self.from.name, self.to.bucket, self.to.name, &content_type];
        for text in texts.into_iter().chain(attributes.into_iter().flat_map(<[_; 2]>::from)) {
            sum.update(&(text.len() as u64).to_be_bytes());
            sum.update(text.as_bytes());
        }
        short(sum.checksum)
    }
}

fn short(number: u64) -> [u8; 4] {
    (number as u32).to_be_bytes()
}

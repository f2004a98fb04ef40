//! The mark by which a mirror knows its own copies, and which version of the source's each is of.

use keelhaul_client::{Metadata, ObjectInfo, Tag};
use keelhaul_model::checksum::BodySum;

/// All that is copied beside the bytes.
pub(crate) fn labels(object: &ObjectInfo) -> (Metadata, Tag) {
    let tag = Tag { copy_of: Vec::new(), ..object.tag.clone().unwrap_or_default() };
    (object.metadata.clone().unwrap_or_default(), tag)
}

/// The tag for a copy of `original` that is to have `name`.
pub(crate) fn tag_for(name: &str, original: &ObjectInfo) -> Tag {
    let copy_of = [original.version, seal(name, original)].map(u64::to_be_bytes).concat();
    Tag { copy_of, ..labels(original).1 }
}

/// The version that `object` is a copy of, if it is just as a mirror wrote it.
pub(crate) fn original_of(name: &str, object: &ObjectInfo) -> Option<u64> {
    let (version, rest) = object.tag.as_ref()?.copy_of.split_first_chunk()?;
    (rest == seal(name, object).to_be_bytes()).then_some(u64::from_be_bytes(*version))
}

/// A tag outlasts a copy to another name, and a change of metadata. A mark must not.
fn seal(name: &str, object: &ObjectInfo) -> u64 {
    let Metadata { content_type, attributes } = labels(object).0;
    let mut attributes = Vec::from_iter(attributes.iter());
    attributes.sort_unstable();
    let mut sum = BodySum { size: object.size, checksum: object.checksum };
    for text in
        [name, &content_type].into_iter().chain(attributes.into_iter().flat_map(<[_; 2]>::from))
    {
        sum.update(&(text.len() as u64).to_be_bytes());
        sum.update(text.as_bytes());
    }
    sum.checksum
}

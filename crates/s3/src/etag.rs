//! ETags, as S3 clients see them.
//!
//! A native client may store any text as an ETag, and `s3s` writes it into headers and XML just as
//! it is. So the front percent-encodes what does not belong there, and decodes the ETags in
//! conditions. Those that the front makes are hexadecimal, and are not changed.

use keelhaul_client::{Condition, ObjectInfo};
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use s3s::dto::{ETag, ETagCondition};

/// What would end an ETag or spoil XML, and the escape character itself.
const ESCAPED: &AsciiSet =
    &CONTROLS.add(b' ').add(b'"').add(b',').add(b'\\').add(b'&').add(b'<').add(b'>').add(b'%');

pub(crate) fn escape(stored: &str) -> String {
    utf8_percent_encode(stored, ESCAPED).to_string()
}

pub(crate) fn of(object: &ObjectInfo) -> ETag {
    ETag::Strong(escape(&object.etag()))
}

/// Holds for an object whose ETag was shown as `shown`.
pub(crate) fn condition(shown: &str) -> Condition {
    Condition::etag(&percent_decode_str(shown).decode_utf8_lossy())
}

/// Reads `*`, or one or more ETags with commas between them. As in S3, they need no quotes.
pub(crate) fn list(text: &str) -> Option<Vec<ETagCondition>> {
    let mut is_quoted = false;
    let ends_member = |character| {
        is_quoted ^= character == '"';
        character == ',' && !is_quoted
    };
    let parse = |member: &str| {
        let member: ETagCondition = member.parse().ok()?;
        member.as_etag().is_none_or(|it| !it.value().contains('"')).then_some(member)
    };
    let members = text.split(ends_member).map(str::trim).filter(|it| !it.is_empty());
    let list: Vec<_> = members.map(parse).collect::<Option<_>>()?;
    (list.len() == 1 || !list.is_empty() && !list.contains(&ETagCondition::Any)).then_some(list)
}

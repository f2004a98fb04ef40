//! Between `object_store`'s types and ours.

use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;
use chrono::DateTime;
use keelhaul_model::TAGS_ATTRIBUTE;
use object_store::path::Path;
use object_store::{
    Attribute, Attributes, Error, GetRange, ListResult, ObjectMeta, PutPayload, PutResult, Result,
    TagSet, UpdateVersion,
};

use crate::{
    Condition, Entry, ErrorKind, ListOptions, Metadata, ObjectInfo, Pages, Range, Source, Written,
};

/// The attributes under which the S3 front keeps the same headers.
const HEADERS: [(Attribute, &str); 4] = [
    (Attribute::CacheControl, "http:cache-control"),
    (Attribute::ContentDisposition, "http:content-disposition"),
    (Attribute::ContentEncoding, "http:content-encoding"),
    (Attribute::ContentLanguage, "http:content-language"),
];

/// The source is always our own error, so a caller can ask it whether the outcome is unknown.
pub(super) fn error(error: crate::Error, path: impl fmt::Display) -> Error {
    let (kind, path, source) = (error.kind(), path.to_string(), Box::new(error));
    match kind {
        ErrorKind::NotFound | ErrorKind::BucketNotFound | ErrorKind::UploadNotFound => {
            Error::NotFound { path, source }
        }
        ErrorKind::ConditionFailed | ErrorKind::SourceChanged => {
            Error::Precondition { path, source }
        }
        ErrorKind::Forbidden => Error::PermissionDenied { path, source },
        ErrorKind::Unauthenticated => Error::Unauthenticated { path, source },
        ErrorKind::Unsupported => Error::NotSupported { source },
        _ => Error::Generic { store: "Keelhaul", source },
    }
}

pub(super) fn write_error(cause: crate::Error, path: &Path, condition: Option<Condition>) -> Error {
    match error(cause, path) {
        Error::Precondition { path, source } if condition == Some(Condition::Absent) => {
            Error::AlreadyExists { path, source }
        }
        error => error,
    }
}

pub(super) fn invalid(reason: &str) -> Error {
    error(crate::Error::new(ErrorKind::Invalid, reason), "")
}

pub(super) fn put_result(written: Written) -> PutResult {
    let e_tag = Some(written.version.to_string());
    PutResult { e_tag, version: None, extensions: Default::default() }
}

/// The version that an update expects to replace.
pub(super) fn version(old: &UpdateVersion, path: &Path) -> Result<u64> {
    let e_tag = old.e_tag.as_ref().ok_or_else(|| invalid("an update needs an ETag"))?;
    let not_ours = crate::Error::new(ErrorKind::ConditionFailed, "no object has that ETag");
    e_tag.parse().map_err(|_| error(not_ours, path))
}

pub(super) fn meta(location: Path, object: &ObjectInfo) -> ObjectMeta {
    let modified = object.modified_ms.try_into().ok().and_then(DateTime::from_timestamp_millis);
    ObjectMeta {
        location,
        last_modified: modified.unwrap_or_default(),
        size: object.size,
        e_tag: Some(object.version.to_string()),
        // Giving one would promise that it can be read for ever.
        version: None,
    }
}

pub(super) fn metadata(attributes: &Attributes, tags: &TagSet) -> Result<Metadata> {
    let mut metadata = Metadata::default();
    for (attribute, value) in attributes {
        let name = match (attribute, HEADERS.iter().find(|(header, _)| header == attribute)) {
            (Attribute::ContentType, _) => {
                metadata.content_type = value.to_string();
                continue;
            }
            (Attribute::Metadata(name), _) => name.to_string(),
            (_, Some((_, name))) => (*name).to_owned(),
            (_, None) => {
                let operation = format!("storing {attribute:?}");
                return Err(Error::NotImplemented { operation, implementer: "Keelhaul".into() });
            }
        };
        metadata.attributes.insert(&name, value);
    }
    if !tags.is_empty() {
        metadata.attributes.insert(TAGS_ATTRIBUTE, tags.encoded());
    }
    Ok(metadata)
}

pub(super) fn attributes(Metadata { content_type, attributes }: Metadata) -> Attributes {
    let content_type = (!content_type.is_empty()).then_some((Attribute::ContentType, content_type));
    let others = attributes.to_map::<Vec<_>>().into_iter().map(|(name, value)| {
        let header = HEADERS.into_iter().find(|(_, header)| *header == name);
        (header.map_or(Attribute::Metadata(name.into()), |(attribute, _)| attribute), value)
    });
    others.chain(content_type).collect()
}

pub(super) fn range(range: GetRange) -> Range {
    match range {
        GetRange::Bounded(range) => Range::Bounded(range),
        GetRange::Offset(start) => Range::From(start),
        GetRange::Suffix(length) => Range::Suffix(length),
    }
}

/// Lists what is under `prefix`, which counts in whole segments.
pub(super) fn folder(prefix: Option<&Path>) -> ListOptions {
    let prefix = prefix.filter(|path| !path.as_ref().is_empty()).map(|path| format!("{path}/"));
    ListOptions { prefix: prefix.unwrap_or_default(), ..ListOptions::default() }
}

/// `None` for the empty object with which some tools mark a folder.
pub(super) fn listed(Entry { name, object }: Entry) -> Result<Option<ObjectMeta>> {
    let object = object.filter(|it| it.size > 0 || !name.ends_with('/'));
    object.map(|object| Ok(meta(exact_path(&name)?, &object))).transpose()
}

pub(super) fn list_result(entries: Vec<Entry>) -> Result<ListResult> {
    let (mut common_prefixes, mut objects) = (Vec::new(), Vec::new());
    for entry in entries {
        match entry.object {
            Some(_) => objects.extend(listed(entry)?),
            None => common_prefixes
                .push(exact_path(entry.name.strip_suffix('/').unwrap_or(&entry.name))?),
        }
    }
    Ok(ListResult { common_prefixes, objects, extensions: Default::default() })
}

/// Parsing drops a slash at either end, and the result would be another object's name.
fn exact_path(name: &str) -> Result<Path> {
    let path = Path::parse(name).ok().filter(|path| !name.is_empty() && path.as_ref() == name);
    path.ok_or_else(|| invalid(&format!("the list has {name:?}, which cannot be a `Path`")))
}

pub(super) fn page_token(cursor: Bytes) -> Option<String> {
    (!cursor.is_empty()).then(|| format!("{cursor:x}"))
}

pub(super) fn cursor(token: &str) -> Result<Bytes> {
    let byte = |at| u8::from_str_radix(token.get(at..at + 2)?, 16).ok();
    let cursor: Option<Bytes> = (0..token.len()).step_by(2).map(byte).collect();
    cursor.ok_or_else(|| invalid("that is not a page token"))
}

/// A payload as a source, without joining its pieces.
#[derive(Clone)]
pub(super) struct Payload {
    pieces: PutPayload,
    /// The offset at which each piece ends.
    ends: Arc<[u64]>,
}

impl Payload {
    pub(super) fn new(pieces: PutPayload) -> Self {
        let ends = pieces.iter().scan(0, |end, piece| {
            *end += piece.len() as u64;
            Some(*end)
        });
        Self { ends: ends.collect(), pieces }
    }

    fn len(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }

    /// From `offset` to the end of the piece that it is in.
    fn at(&self, offset: u64) -> &[u8] {
        let index = self.ends.partition_point(|end| *end <= offset);
        let piece = &self.pieces.as_ref()[index];
        &piece[piece.len() - (self.ends[index] - offset) as usize..]
    }
}

impl Source for Payload {
    fn size(&self) -> Option<u64> {
        Some(self.len())
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        Ok(self.len().saturating_sub(offset))
    }

    async fn fill(&mut self, mut offset: u64, mut pages: Pages) -> io::Result<Pages> {
        for mut slice in pages.slices() {
            while !slice.is_empty() {
                offset += io::Write::write(&mut slice, self.at(offset))? as u64;
            }
        }
        Ok(pages)
    }
}

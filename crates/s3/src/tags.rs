//! S3's tags. An object's are one attribute of its metadata, written as in `x-amz-tagging`.

use std::collections::BTreeMap;

use http::HeaderMap;
use keelhaul_client::Metadata;
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use s3s::dto::Tag;
use s3s::{S3Result, s3_error};

use crate::headers::{self, TAGGING};
use crate::query::{is_utf8, pairs};

/// No header's name has a colon, so no user metadata can be mistaken for it.
pub(crate) const ATTRIBUTE: &str = keelhaul_client::TAGS_ATTRIBUTE;

pub(crate) const MAX_OBJECT_TAGS: usize = 10;
pub(crate) const MAX_BUCKET_TAGS: usize = 50;
const MAX_KEY_CHARS: usize = 128;
const MAX_VALUE_CHARS: usize = 256;

const ESCAPED: &AsciiSet = &CONTROLS.add(b'%').add(b'&').add(b'+').add(b'=');

/// A valid set of tags, in order of key.
#[derive(Default, PartialEq)]
pub(crate) struct Tags(BTreeMap<String, String>);

impl Tags {
    pub(crate) fn new(set: Vec<Tag>, most: usize) -> S3Result<Self> {
        let pairs =
            set.into_iter().map(|it| (it.key.unwrap_or_default(), it.value.unwrap_or_default()));
        Self::check(pairs, most)
    }

    pub(crate) fn from_headers(headers: &HeaderMap) -> S3Result<Self> {
        let text = headers::text(headers, TAGGING).unwrap_or_default();
        if !is_utf8(&text) {
            return Err(s3_error!(InvalidTag, "Tags are percent-encoded UTF-8."));
        }
        Self::check(pairs(&text), MAX_OBJECT_TAGS)
    }

    /// A native client may have stored anything, and what is not valid counts as no tags.
    pub(crate) fn of(metadata: Option<&Metadata>) -> Self {
        let text = metadata.and_then(|it| it.attributes.get(ATTRIBUTE)).unwrap_or_default();
        Self::check(pairs(text), MAX_OBJECT_TAGS).unwrap_or_default()
    }

    /// `metadata`, with these tags in place of its own.
    pub(crate) fn stored_in(&self, metadata: Metadata) -> Metadata {
        let encode = |text| utf8_percent_encode(text, ESCAPED);
        let pairs = self.0.iter().map(|(key, value)| format!("{}={}", encode(key), encode(value)));
        let mut attributes: BTreeMap<_, _> = metadata.attributes.to_map();
        match pairs.collect::<Vec<_>>().join("&") {
            text if text.is_empty() => attributes.remove(ATTRIBUTE),
            text => attributes.insert(ATTRIBUTE.into(), text),
        };
        Metadata { attributes: attributes.into_iter().collect(), ..metadata }
    }

    pub(crate) fn into_set(self) -> Vec<Tag> {
        self.0.into_iter().map(|(key, value)| Tag { key: Some(key), value: Some(value) }).collect()
    }

    fn check(pairs: impl Iterator<Item = (String, String)>, most: usize) -> S3Result<Self> {
        let mut tags = BTreeMap::new();
        for (key, value) in pairs {
            let fits =
                |text: &str, most| text.chars().count() <= most && !text.contains(char::is_control);
            if key.is_empty() || !fits(&key, MAX_KEY_CHARS) || !fits(&value, MAX_VALUE_CHARS) {
                return Err(s3_error!(
                    InvalidTag,
                    "A key has 1 to 128 characters, a value up to 256."
                ));
            }
            if tags.insert(key, value).is_some() || tags.len() > most {
                return Err(s3_error!(
                    InvalidTag,
                    "There may be {most} tags, with different keys."
                ));
            }
        }
        Ok(Self(tags))
    }
}

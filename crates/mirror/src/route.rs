//! What a mirror copies, and where to.

use std::fmt;
use std::str::FromStr;

use keelhaul_model::checksum::crc32c;
use serde::Deserialize;

/// What a mirror copies, and where to.
#[derive(Clone, Debug)]
pub struct Route {
    /// In a bucket that has a feed.
    pub source: Folder,
    /// In a bucket that exists.
    pub dest: Folder,
    /// This mirror's share of the names.
    pub part: Part,
    /// Whether to remove what the source lacks.
    pub deletes: bool,
}

/// A bucket, or a folder in one: `kh://BUCKET[/FOLDER]`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Folder {
    pub(crate) bucket: String,
    /// Empty, or with a slash at its end.
    pub(crate) prefix: String,
}

impl Folder {
    /// Whether they would have a name in common, if they were in one cluster.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.bucket == other.bucket
            && (self.prefix.starts_with(&other.prefix) || other.prefix.starts_with(&self.prefix))
    }

    pub(crate) fn full_name(&self, name: &str) -> String {
        [&self.prefix, name].concat()
    }
}

impl FromStr for Folder {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let rest = text.strip_prefix("kh://").unwrap_or_default();
        let (bucket, folder) = rest.split_once('/').unwrap_or((rest, ""));
        if bucket.is_empty() {
            return Err("expected kh://BUCKET or kh://BUCKET/FOLDER".into());
        }
        let slash = if folder.is_empty() || folder.ends_with('/') { "" } else { "/" };
        Ok(Self { bucket: bucket.into(), prefix: [folder, slash].concat() })
    }
}

impl TryFrom<String> for Folder {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "kh://{}/{}", self.bucket, self.prefix.escape_debug())
    }
}

/// One of several equal shares of the names, written `I/N` with `I` from 1 to `N`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Part {
    number: u32,
    of: u32,
}

impl Part {
    /// All the names.
    pub const WHOLE: Self = Self { number: 1, of: 1 };

    /// Each part reads the whole feed and the whole list.
    const MOST: u32 = 32;

    /// Whether they may have a name in common.
    pub(crate) fn overlaps(self, other: Self) -> bool {
        self.of != other.of || self.number == other.number
    }

    pub(crate) fn count(self) -> u32 {
        self.of
    }

    /// Saved places depend on this, so it must never change.
    pub(crate) fn has(self, name: &str) -> bool {
        crc32c(name.as_bytes()) % self.of == self.number - 1
    }
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(number, of): (&str, &str)| {
            Some(Self { number: number.parse().ok()?, of: of.parse().ok()? })
        };
        let part = text.split_once('/').and_then(parse);
        part.filter(|it| (1..=it.of).contains(&it.number) && it.of <= Self::MOST).ok_or_else(|| {
            format!("expected I/N, with I from 1 to N, and N at most {}", Self::MOST)
        })
    }
}

impl TryFrom<String> for Part {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.number, self.of)
    }
}

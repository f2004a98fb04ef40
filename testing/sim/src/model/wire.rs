//! How the model's labels, tags and answers are written in the product's own messages.

use std::time::Duration;

use keelhaul_model::TAGS_ATTRIBUTE;
use keelhaul_model::object::{
    Change, ChangeKind, Edit, Metadata, PartInfo, Retention, VersionEntry,
};

use super::{Answer, Call, Listed, Op, Seen, Sum};

const LABEL: &str = "label";
/// The date of every retention, which is only shown.
const UNTIL_MS: u64 = 4_000_000_000_000;

fn attribute(name: &str, text: String) -> Metadata {
    Metadata { attributes: [(name.to_owned(), text)].into(), ..Metadata::default() }
}

impl Call {
    /// Its label.
    pub fn metadata(&self) -> Metadata {
        attribute(LABEL, self.number.to_string())
    }

    /// That of a put which has one.
    pub fn retention(&self) -> Option<Retention> {
        let Op::Put { retention, .. } = self.op else { return None };
        Some(Retention { until_ms: UNTIL_MS, left_ms: retention?.as_millis() as u64 })
    }

    /// What it does, if it is a set.
    pub fn edit(&self) -> Option<Edit> {
        let of = |version_id, in_place| Edit { version_id, in_place, ..Edit::default() };
        Some(match self.op {
            Op::Relabel { id } => Edit { add: Some(self.metadata()), ..of(id, false) },
            Op::Tag { id } => {
                let tag = attribute(TAGS_ATTRIBUTE, format!("call={}", self.number));
                Edit { add: Some(tag), ..of(id, true) }
            }
            Op::Retain { id, time } => {
                Edit { retention_ms: Some(time.as_millis() as u64), ..of(Some(id), true) }
            }
            Op::Undo { id, latest, .. } => Edit { if_latest: Some(latest), ..of(Some(id), false) },
            _ => return None,
        })
    }
}

impl Answer {
    /// That of a get.
    pub fn read(bytes: &[u8], Metadata { attributes, .. }: &Metadata) -> Self {
        let number = |name| attributes.get(name)?.trim_start_matches("call=").parse().ok();
        let (label, tag) = (number(LABEL).unwrap_or(0), Some(number(TAGS_ATTRIBUTE).unwrap_or(0)));
        Self::Read(Seen { sum: Sum::of(bytes), label, tag })
    }

    /// That of a list of parts.
    pub fn parts(parts: Vec<PartInfo>) -> Self {
        Self::Parts(parts.into_iter().map(|it| (it.number, Sum(it.size, it.checksum))).collect())
    }

    /// That of a feed.
    pub fn changes(changes: &[Change]) -> Self {
        let size = |it: &Change| (it.kind() == ChangeKind::Put).then_some(it.size);
        Self::Changes(changes.iter().map(size).collect())
    }
}

impl From<VersionEntry> for Listed {
    fn from(VersionEntry { object, marker, replaced_ms, .. }: VersionEntry) -> Self {
        let info = object.unwrap_or_default();
        Self {
            id: info.id(),
            number: info.version,
            sum: (!marker).then_some(Sum(info.size, info.checksum)),
            versioned: info.versioned,
            is_latest: replaced_ms.is_none(),
            retention: Duration::from_millis(info.retention_ms),
        }
    }
}

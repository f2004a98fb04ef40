//! Options on their way in, and results and errors on their way out.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use keelhaul_client::{
    Change, ChangeKind, Condition, Error, Key, Metadata, ObjectInfo, PutOptions, SetOptions,
    Written,
};
use pyo3::prelude::*;
use tokio::task::JoinError;

/// `keelhaul._core.Options`
#[derive(FromPyObject)]
pub(crate) struct Options {
    idempotency_key: Option<String>,
    /// In seconds.
    age: f64,
    if_absent: bool,
    if_version: Option<u64>,
    content_type: Option<String>,
    attributes: Option<BTreeMap<String, String>>,
}

impl Options {
    pub(crate) fn subject(&self, url: String) -> Subject {
        Subject { url, if_absent: self.if_absent }
    }

    pub(crate) fn key(&self) -> Option<Key> {
        let (id, now) = (self.idempotency_key.clone()?, Instant::now());
        let age = Duration::try_from_secs_f64(self.age).unwrap_or_default();
        Some(Key::new(id).begun_at(now.checked_sub(age).unwrap_or(now)))
    }

    pub(crate) fn condition(&self) -> Option<Condition> {
        self.if_version.map(Condition::Version).or(self.if_absent.then_some(Condition::Absent))
    }

    pub(crate) fn metadata(self) -> Option<Metadata> {
        (self.content_type.is_some() || self.attributes.is_some()).then(|| Metadata {
            content_type: self.content_type.unwrap_or_default(),
            attributes: self.attributes.into_iter().flatten().collect(),
        })
    }

    pub(crate) fn for_set(self) -> SetOptions {
        let (key, condition) = (self.key(), self.condition());
        let (content_type, attributes) = (self.content_type, self.attributes.unwrap_or_default());
        SetOptions { key, condition, content_type, attributes, ..SetOptions::default() }
    }

    pub(crate) fn for_put(self) -> PutOptions {
        let (key, condition) = (self.key(), self.condition());
        let metadata = self.metadata().unwrap_or_default();
        PutOptions { key, condition, metadata, ..PutOptions::default() }
    }
}

/// Version, size, checksum, time in milliseconds, content type and attributes.
pub(crate) type Info = (u64, u64, u64, u64, String, BTreeMap<String, String>);

pub(crate) fn info(object: ObjectInfo) -> Info {
    let Metadata { content_type, attributes } = object.metadata.unwrap_or_default();
    let attributes = attributes.to_map();
    (object.version, object.size, object.checksum, object.modified_ms, content_type, attributes)
}

pub(crate) fn written(new: Written) -> (u64, u64, u64, u64) {
    (new.version, new.size, new.checksum, new.modified_ms)
}

/// Name, kind, version, size, time in milliseconds and cursor.
pub(crate) fn change(change: Change) -> (String, &'static str, u64, u64, u64, String) {
    let kind = match change.kind() {
        ChangeKind::Put => "put",
        ChangeKind::Delete => "delete",
    };
    (change.name, kind, change.version, change.size, change.modified_ms, change.cursor)
}

/// What a call is about, for its exception.
#[derive(Clone)]
pub(crate) struct Subject {
    url: String,
    /// Whether a failed condition means that the object exists.
    if_absent: bool,
}

impl From<String> for Subject {
    fn from(url: String) -> Self {
        Self { url, if_absent: false }
    }
}

/// Why a call failed. It becomes an exception once the GIL is held.
pub(crate) enum Failure {
    Store(Error),
    /// Of a local file.
    Io(io::Error),
    /// A task panicked, perhaps after its write took effect.
    Crashed(JoinError),
    Closed,
}

impl Failure {
    pub(crate) fn into_exception(self, py: Python, subject: Subject) -> PyErr {
        let (kind, message) = match self {
            Self::Store(error) if error.is_over_quota() && !error.is_outcome_unknown() => {
                ("QuotaExceeded".to_owned(), error.to_string())
            }
            Self::Store(error) => match std::error::Error::source(&error) {
                Some(cause) => (format!("{:?}", error.kind()), format!("{error}: {cause}")),
                None => (format!("{:?}", error.kind()), error.to_string()),
            },
            Self::Crashed(error) => ("OutcomeUnknown".to_owned(), error.to_string()),
            Self::Io(error) => return error.into(),
            Self::Closed => return crate::process::closed(),
        };
        let errors = py.import("keelhaul.errors");
        let made = errors.and_then(|it| {
            it.call_method1("_from_kind", (kind, message, subject.url, subject.if_absent))
        });
        made.map_or_else(|error| error, PyErr::from_value)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Store(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl From<JoinError> for Failure {
    fn from(error: JoinError) -> Self {
        Self::Crashed(error)
    }
}

//! What can be done to a name, and what can come of it.

use std::ops::Range;
use std::time::Duration;

use super::{Content, Feature, Setting, Sum};

/// An operation on one name. An `id` is a version's. An `upload` is the number of the call that began it.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Op {
    /// Its call's number is its *label*, which is stored as an attribute.
    Put {
        content: Content,
        sending: Sending,
        test: Test,
        retention: Option<Duration>,
    },
    Delete {
        test: Test,
        always_mark: bool,
    },
    /// A new version with the bytes of one that the name has, and a new label.
    Relabel {
        id: Option<u64>,
    },
    /// Changes a version's S3 tag, in place, to its call's number.
    Tag {
        id: Option<u64>,
    },
    /// Raises a version's retention, in place.
    Retain {
        id: u64,
        time: Duration,
    },
    /// Puts a version back, if the name still has the `latest` number. With `by_library`, the library
    /// finds that out by itself.
    Undo {
        id: u64,
        latest: u64,
        by_library: bool,
    },
    Remove {
        id: u64,
    },

    Begin,
    Part {
        upload: u64,
        number: u32,
        content: Content,
    },
    Complete {
        upload: u64,
        parts: Vec<(u32, Sum)>,
        test: Test,
    },
    Abort {
        upload: u64,
    },
    ListParts {
        upload: u64,
    },

    Get {
        id: Option<u64>,
        range: Option<Range<u64>>,
    },
    /// Lists the name's versions.
    List {
        limit: u32,
    },
    /// Reads the name's changes up to the end of the feed.
    ReadFeed,
    /// Reads the name's copy.
    ReadMirror,

    /// Changes the whole bucket.
    Configure(Setting),
    /// Leaves the bucket no room, for so long.
    Squeeze {
        by_count: bool,
        time: Duration,
    },
}

/// Where a put's bytes come from.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Sending {
    Plain,
    Live,
    /// From [`Content::original`].
    Copied,
}

/// A write's condition.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Test {
    None,
    Absent,
    Number(u64),
}

/// The way that a call takes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Via {
    /// The Rust client.
    Native,
    /// An S3 front, with an `Idempotency-Key`.
    S3,
    /// An S3 front, with the headers of AWS's SDKs.
    Sdk,
    /// The Rust client, with a token that is revoked meanwhile. It is sent only once.
    Guest,
}

/// An operation, as it is sent.
#[derive(Clone, Debug)]
pub struct Call {
    /// No other call has it. It is also its key.
    pub number: u64,
    /// What it does.
    pub op: Op,
    /// How it gets there.
    pub via: Via,
    /// If it has been sent and answered before, that answer.
    pub first: Option<Answer>,
}

/// What came of a call.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Answer {
    /// With the id of the version or marker that it made, if that was said.
    Done(Option<u64>),
    /// It has taken effect, or never will.
    Settled,
    /// An undo had nothing to do.
    Unchanged,
    ConditionFailed,
    /// There is no such object, version or upload.
    NotFound,
    Locked,
    Invalid,
    Read(Seen),
    /// Newest first.
    Versions(Vec<Listed>),
    Parts(Vec<(u32, Sum)>),
    /// For each change, the size that was put, or `None` for a delete.
    Changes(Vec<Option<u64>>),
    /// The feed's reader has begun again, at the next change.
    NewCursor,
}

/// What a read has given.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct Seen {
    pub sum: Sum,
    pub label: u64,
    /// `None` if the read does not tell, and 0 if there is none.
    pub tag: Option<u64>,
}

/// An entry in a list of versions.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct Listed {
    pub id: u64,
    pub number: u64,
    /// A marker has none.
    pub sum: Option<Sum>,
    pub versioned: bool,
    pub is_latest: bool,
    pub retention: Duration,
}

impl Op {
    /// Whether it has a key, and may change its name.
    pub fn is_write(&self) -> bool {
        self.changes_versions()
            || matches!(self, Self::Begin | Self::Part { .. } | Self::Abort { .. })
    }

    pub(super) fn changes_versions(&self) -> bool {
        use Op::{Complete, Delete, Put, Relabel, Remove, Retain, Tag, Undo};
        matches!(self, Put { .. } | Delete { .. } | Relabel { .. } | Tag { .. })
            || matches!(self, Retain { .. } | Undo { .. } | Remove { .. } | Complete { .. })
    }

    pub(super) fn kind(&self) -> String {
        first_word(format!("{self:?}"))
    }
}

impl Answer {
    pub(super) fn kind(&self) -> String {
        first_word(format!("{self:?}"))
    }
}

fn first_word(text: String) -> String {
    text.chars().take_while(char::is_ascii_alphanumeric).collect()
}

impl Call {
    /// Whether a quota may refuse it (O-141).
    pub fn needs_room(&self) -> bool {
        let adds =
            matches!(self.op, Op::Put { .. } | Op::Relabel { .. } | Op::Begin | Op::Part { .. });
        adds && !matches!(self.first, Some(Answer::Done(_)))
    }

    pub(super) fn features(&self) -> impl Iterator<Item = Feature> + use<> {
        let of_op = match self.op {
            Op::Put { sending: Sending::Live, .. } => Some(Feature::Live),
            Op::Undo { .. } => Some(Feature::Undo),
            Op::Part { .. } | Op::Complete { .. } => Some(Feature::Parts),
            Op::ReadFeed => Some(Feature::Feeds),
            Op::ReadMirror => Some(Feature::Mirror),
            _ => None,
        };
        of_op.into_iter().chain(match self.via {
            Via::Native => None,
            Via::S3 | Via::Sdk => Some(Feature::S3),
            Via::Guest => Some(Feature::Revocations),
        })
    }
}

//! What the lines of a history hold.

use std::collections::BTreeSet;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::content::OpId;
use crate::failure::Failure;
use crate::object::{Condition, Object, Page};
use crate::timeline::unix_time;
use crate::workload::{Op, Part};

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub(crate) enum Line<'a> {
    Start(&'a Header),
    Attempt {
        #[serde(flatten)]
        subject: &'a Subject<'a>,
        attempt: usize,
        #[serde(flatten)]
        details: &'a Attempt,
        /// On the last attempt of a call.
        #[serde(skip_serializing_if = "Option::is_none")]
        result: Option<&'a Verdict<'a>>,
    },
    Clock(ClockBounds),
    Feed(&'a FeedPage<'a>),
    End,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub format: u32,
    pub bucket: String,
    /// Nothing was in the bucket before.
    pub new_bucket: bool,
    pub part: Part,
    pub seed: u64,
    /// The text of the workload file.
    pub workload: String,
    /// Names the process whose clock gave the section's times.
    #[serde(default)]
    pub clock: String,
    /// The clocks of the sections that had ended before this one began.
    #[serde(default)]
    pub follows: BTreeSet<String>,
    /// How many readers follow the bucket's feed in this section.
    #[serde(default)]
    pub feed_readers: u32,
}

/// One answer to a reader of the feed.
#[derive(Serialize)]
pub(crate) struct FeedPage<'a> {
    pub reader: u32,
    pub prefix: &'a str,
    pub start_ns: Moment,
    pub end_ns: Moment,
    pub changes: Vec<Change>,
    pub more: bool,
    /// How many of the reader's requests have got no answer since its last page.
    pub failures: u32,
    /// The reader was refused for good.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

#[derive(Serialize)]
pub(crate) struct Change {
    pub name: String,
    pub kind: &'static str,
    pub version: u64,
    pub size: u64,
}

/// When this process's clock showed `at_ns`, it was ahead of the first part's by at least `low_ns`,
/// and at most `high_ns`.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct ClockBounds {
    at_ns: u64,
    low_ns: i64,
    high_ns: i64,
}

impl ClockBounds {
    /// `answered` is by the first part's clock, and the other two are by ours.
    pub(crate) fn of_ping(sent: u64, answered: u64, returned: u64) -> Self {
        let ahead = |ours: u64| ours.wrapping_sub(answered).cast_signed();
        Self { at_ns: sent.midpoint(returned), low_ns: ahead(sent), high_ns: ahead(returned) }
    }

    pub(crate) fn width_ns(&self) -> u64 {
        self.high_ns.abs_diff(self.low_ns)
    }
}

/// What the application asked for.
#[derive(Serialize)]
pub(crate) struct Subject<'a> {
    pub id: OpId,
    pub resend: bool,
    pub class: &'a str,
    pub client: u32,
    pub op: Op,
    pub key: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub range: Option<[u64; 2]>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prefix: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub condition: Option<Condition>,
    /// Word of this put's success had come before the call began.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<OpId>,
    /// For how long a get was to wait for its name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait_ns: Option<u64>,
    pub intended_ns: Moment,
}

/// One try, on one stream.
#[derive(Serialize)]
pub(crate) struct Attempt {
    pub connection: u32,
    pub gateway: Option<String>,
    pub request_id: Option<String>,
    pub idempotency_key: Option<String>,
    pub start_ns: Moment,
    pub last_byte_ns: Option<Moment>,
    pub end_mark_ns: Option<Moment>,
    pub end_ns: Moment,
    pub bytes_sent: u64,
    pub outcome: Outcome,
    pub error: Option<String>,
    pub version: Option<u64>,
}

impl Attempt {
    /// An attempt that ends now, without having reached a gateway.
    pub(crate) fn never_sent(connection: u32, started: Instant) -> Self {
        Self {
            connection,
            gateway: None,
            request_id: None,
            idempotency_key: None,
            start_ns: started.into(),
            last_byte_ns: None,
            end_mark_ns: None,
            end_ns: Instant::now().into(),
            bytes_sent: 0,
            outcome: Outcome::Failure,
            error: Some("NotSent".to_owned()),
            version: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Outcome {
    Success,
    Failure,
    Unknown,
}

/// What the application learned. A download that fails may still have learned something.
#[derive(Debug, Default, PartialEq, Serialize)]
pub(crate) struct Answer {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub object: Option<Object>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes_checked: Option<u64>,
    /// The put whose bytes a follow got, however it ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub followed: Option<OpId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub removed: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page: Option<Page>,
}

/// How a call ended, after all its attempts.
#[derive(Serialize)]
pub(crate) struct Verdict<'a> {
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
    end_ns: Moment,
    #[serde(flatten)]
    answer: &'a Answer,
}

impl<'a> Verdict<'a> {
    pub(crate) fn new(failure: Option<&'a Failure>, answer: &'a Answer) -> Self {
        let (status, reason) = match failure {
            None => ("ok", None),
            Some(Failure::NotFound) => ("not_found", None),
            Some(Failure::ConditionFailed) => ("condition_failed", None),
            Some(Failure::Aborted) => ("aborted", None),
            Some(Failure::Cancelled) => ("cancelled", None),
            Some(Failure::Unfinished) => ("unfinished", None),
            Some(Failure::Error { reason, outcome_unknown: false }) => ("failed", Some(&**reason)),
            Some(Failure::Error { reason, outcome_unknown: true }) => ("unknown", Some(&**reason)),
            Some(Failure::Wrong(reason)) => ("wrong", Some(&**reason)),
        };
        Self { status, reason, end_ns: Instant::now().into(), answer }
    }
}

/// Nanoseconds since 1970.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) struct Moment(u64);

impl From<Instant> for Moment {
    fn from(moment: Instant) -> Self {
        Self(unix_time(moment).as_nanos() as u64)
    }
}

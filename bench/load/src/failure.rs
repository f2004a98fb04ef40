//! How an operation can fail. Failures are counted, and do not end a run.

/// Why an operation did not do all that its kind can do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Failure {
    #[error("not found")]
    NotFound,
    #[error("condition failed")]
    ConditionFailed,
    /// The workload gave up in mid-body, or the upload that was being followed was not saved.
    #[error("aborted")]
    Aborted,
    /// It was paced or stalled when its time was up.
    #[error("cancelled")]
    Cancelled,
    #[error("unfinished 10 s after the end of the run")]
    Unfinished,
    #[error("{reason}")]
    Error { reason: String, outcome_unknown: bool },
    /// The store gave an answer that cannot be right.
    #[error("WRONG: {0}")]
    Wrong(String),
}

impl Failure {
    pub(crate) fn error(reason: impl ToString) -> Self {
        Self::Error { reason: reason.to_string(), outcome_unknown: false }
    }

    /// Whether the store is to blame.
    pub(crate) fn is_fault(&self) -> bool {
        matches!(self, Self::Unfinished | Self::Error { .. } | Self::Wrong(_))
    }
}

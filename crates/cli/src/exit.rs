//! The exit codes that scripts rely on.

use std::io;

use keelhaul_model::ErrorKind::{
    self, BucketNotFound, ConditionFailed, KeyReused, NotFound, UploadNotFound, VersionGone,
};

/// 3 for "not found", 4 for a failed condition or a reused idempotency key, and otherwise 1.
pub(crate) fn code(error: &anyhow::Error) -> u8 {
    if error.is::<Interrupted>() {
        return 130;
    }
    if let Some(JobFailed { code, .. }) = error.downcast_ref() {
        return *code;
    }
    match error.chain().find_map(kind) {
        Some(NotFound | BucketNotFound | UploadNotFound | VersionGone) => 3,
        Some(ConditionFailed | KeyReused) => 4,
        _ => 1,
    }
}

fn kind(cause: &(dyn std::error::Error + 'static)) -> Option<ErrorKind> {
    let of_client = cause.downcast_ref().map(keelhaul_client::Error::kind);
    of_client.or(cause.downcast_ref::<keelhaul_model::Error>().map(|error| error.kind))
}

/// What a shell reports for a program that SIGPIPE has ended.
pub(crate) const BROKEN_PIPE: u8 = 141;

/// Whether the reader of standard output has gone, as `head` does. That needs no message.
pub(crate) fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

/// A signal has ended the command, after it cleaned up.
#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub(crate) struct Interrupted;

/// The job of `keelhaul run` has failed, and the command ends with its code.
#[derive(Debug, thiserror::Error)]
#[error("the job failed ({status}), so nothing was saved")]
pub(crate) struct JobFailed {
    pub(crate) status: std::process::ExitStatus,
    pub(crate) code: u8,
}

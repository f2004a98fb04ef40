//! The exit codes that scripts rely on.

use std::process::ExitCode;

use keelhaul_model::ErrorKind;

/// 3 for "not found", 4 for a failed condition or a reused idempotency key, and otherwise 1.
pub(crate) fn code(error: &anyhow::Error) -> ExitCode {
    match error.chain().find_map(kind) {
        Some(ErrorKind::NotFound | ErrorKind::BucketNotFound) => 3.into(),
        Some(ErrorKind::ConditionFailed | ErrorKind::KeyReused) => 4.into(),
        _ => ExitCode::FAILURE,
    }
}

fn kind(cause: &(dyn std::error::Error + 'static)) -> Option<ErrorKind> {
    cause.downcast_ref::<keelhaul_model::Error>().map(|error| error.kind)
}

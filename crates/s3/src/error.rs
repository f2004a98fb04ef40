//! Keelhaul's errors, as S3's.

use http::StatusCode;
use keelhaul_client::{Error, ErrorKind};
use s3s::{S3Error, S3ErrorCode as Code};

/// An error that S3 has, and `s3s` has no name for.
pub(crate) fn custom(status: StatusCode, code: &'static str, message: String) -> S3Error {
    let mut error = S3Error::with_message(Code::Custom(code.into()), message);
    error.set_status_code(status);
    error
}

/// S3 clients retry a 500 or a 503, and take any other status to mean that nothing happened.
pub(crate) fn to_s3(error: Error) -> S3Error {
    // Some clients go by the wording of the commonest errors.
    let message = match error.kind() {
        ErrorKind::NotFound => "The specified key does not exist.".into(),
        ErrorKind::BucketNotFound => "The specified bucket does not exist".into(),
        ErrorKind::UploadNotFound => "The specified upload does not exist.".into(),
        _ => error.to_string(),
    };
    let code = match error.kind() {
        ErrorKind::NotFound => Code::NoSuchKey,
        ErrorKind::BucketNotFound => Code::NoSuchBucket,
        ErrorKind::UploadNotFound => Code::NoSuchUpload,
        ErrorKind::BucketExists => Code::BucketAlreadyOwnedByYou,
        ErrorKind::BucketNotEmpty => Code::BucketNotEmpty,
        ErrorKind::Unauthenticated | ErrorKind::Forbidden => Code::AccessDenied,
        ErrorKind::Invalid | ErrorKind::KeyExpired => Code::InvalidArgument,
        ErrorKind::Unsupported => Code::NotImplemented,
        ErrorKind::BadRange => Code::InvalidRange,
        ErrorKind::ConditionFailed => Code::PreconditionFailed,
        ErrorKind::PartMismatch => Code::InvalidPart,
        ErrorKind::SizeMismatch => Code::IncompleteBody,
        ErrorKind::KeyReused => {
            return custom(StatusCode::BAD_REQUEST, "IdempotencyParameterMismatch", message);
        }
        ErrorKind::StorageFull => {
            return custom(StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage", message);
        }
        ErrorKind::Busy => Code::SlowDown,
        ErrorKind::Draining
        | ErrorKind::Unavailable
        | ErrorKind::Superseded
        | ErrorKind::SourceChanged
        | ErrorKind::VersionGone
        | ErrorKind::TimedOut => Code::ServiceUnavailable,
        _ => Code::InternalError,
    };
    if code.status_code().is_some_and(|status| status.is_server_error()) {
        tracing::warn!(%error, "a request failed");
    }
    S3Error::with_message(code, message)
}

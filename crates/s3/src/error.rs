//! Keelhaul's errors, as S3's.

use http::header::CONTENT_RANGE;
use http::{HeaderMap, StatusCode};
use keelhaul_client::{Error, ErrorKind};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use s3s::{HttpResponse, S3Error, S3ErrorCode as Code, s3_error};

const NOT_IN_XML: &AsciiSet = &CONTROLS.add(b'&').add(b'<').add(b'>');

/// `s3s` calls all of these `InvalidRequest`, and only the start of its message tells them apart.
const S3S_MESSAGES: &[(&str, Code)] = &[
    ("invalid amz date", Code::AccessDenied),
    ("invalid credential region", Code::AuthorizationHeaderMalformed),
    ("invalid header: authorization", Code::AuthorizationHeaderMalformed),
    ("invalid header: x-amz-date", Code::AccessDenied),
    ("missing date", Code::AccessDenied),
    ("missing header: x-amz-date", Code::AccessDenied),
    ("missing presigned url v2", Code::AccessDenied),
    ("missing presigned url v4", Code::AuthorizationQueryParametersError),
    ("missing required multipart fields", Code::InvalidArgument),
];

/// Gives an error that `s3s` has written the code and the fields that S3's would have.
pub(crate) fn complete(
    (mut status, headers): (StatusCode, &HeaderMap),
    xml: &str,
    (id, path): (u64, &str),
) -> (StatusCode, String) {
    let mut xml = printable(xml);
    let is_meant = |start| xml.contains(&format!("<Code>InvalidRequest</Code><Message>{start}"));
    if let Some((_, code)) = S3S_MESSAGES.iter().find(|(start, _)| is_meant(start)) {
        status = code.status_code().unwrap_or(status);
        xml = xml.replacen("InvalidRequest", code.as_str(), 1);
    }
    let reason = status.canonical_reason().filter(|_| !xml.contains("<Message>"));
    let message = reason.map(|it| format!("<Message>{it}</Message>")).unwrap_or_default();
    let path = utf8_percent_encode(path, NOT_IN_XML);
    // By this, AWS's CRT client knows an empty object.
    let size = headers.get(CONTENT_RANGE).and_then(|it| it.to_str().ok()?.strip_prefix("bytes */"));
    let size =
        size.map(|it| format!("<ActualObjectSize>{it}</ActualObjectSize>")).unwrap_or_default();
    let end =
        format!("{message}{size}<Resource>{path}</Resource><RequestId>{id}</RequestId></Error>");
    (status, xml.replace("</Error>", &end))
}

/// A message may quote a name, with characters that XML cannot carry, or that a terminal would obey.
fn printable(text: &str) -> String {
    let mut printable = String::with_capacity(text.len());
    for it in text.chars() {
        if it.is_control() || matches!(it, '\u{fffe}' | '\u{ffff}') {
            printable.extend(utf8_percent_encode(it.encode_utf8(&mut [0; 4]), CONTROLS));
        } else {
            printable.push(it);
        }
    }
    printable
}

/// The code of the error that `answer` is.
pub(crate) fn code_in(answer: &HttpResponse) -> Option<String> {
    let xml = answer.body().bytes()?;
    str::from_utf8(&xml).ok()?.split_once("<Code>")?.1.split('<').next().map(str::to_owned)
}

/// An error that S3 has, and `s3s` has no name for.
pub(crate) fn custom(status: StatusCode, code: &'static str, message: String) -> S3Error {
    let mut error = S3Error::with_message(Code::Custom(code.into()), message);
    error.set_status_code(status);
    error
}

pub(crate) fn condition_failed() -> S3Error {
    s3_error!(PreconditionFailed, "At least one of the pre-conditions you specified did not hold")
}

pub(crate) fn key_reused(message: String) -> S3Error {
    custom(StatusCode::BAD_REQUEST, "IdempotencyParameterMismatch", message)
}

/// S3 clients retry a 500 or a 503, and take any other status to mean that nothing happened.
pub(crate) fn is_unknown(error: &S3Error) -> bool {
    error.status_code().is_some_and(|it| it.is_server_error())
}

/// The same for a write that may have taken effect.
pub(crate) fn in_doubt(error: S3Error) -> S3Error {
    if is_unknown(&error) {
        return error;
    }
    s3_error!(InternalError, "The outcome is unknown: {}", error.message().unwrap_or_default())
}

/// The cluster's error that `error` stands for. There is none if the front has decided by itself.
pub(crate) fn cause_of(error: &S3Error) -> Option<&Error> {
    error.source()?.downcast_ref()
}

pub(crate) fn caused_by(mut error: S3Error, cause: Error) -> S3Error {
    error.set_source(Box::new(cause));
    error
}

pub(crate) fn to_s3(error: Error) -> S3Error {
    caused_by(translate(&error), error)
}

fn translate(error: &Error) -> S3Error {
    // S3 answers an If-Match that finds no object with a 404.
    let kind = if error.found_nothing() { ErrorKind::NotFound } else { error.kind() };
    // Some clients go by the wording of the commonest errors.
    let message = match kind {
        ErrorKind::ConditionFailed => return condition_failed(),
        ErrorKind::NotFound => "The specified key does not exist.".into(),
        ErrorKind::BucketNotFound => "The specified bucket does not exist".into(),
        ErrorKind::UploadNotFound => "The specified upload does not exist.".into(),
        _ => error.to_string(),
    };
    let code = match kind {
        ErrorKind::NotFound => Code::NoSuchKey,
        ErrorKind::BucketNotFound => Code::NoSuchBucket,
        ErrorKind::UploadNotFound => Code::NoSuchUpload,
        ErrorKind::BucketExists => Code::BucketAlreadyOwnedByYou,
        ErrorKind::BucketNotEmpty => Code::BucketNotEmpty,
        ErrorKind::Unauthenticated | ErrorKind::Forbidden => Code::AccessDenied,
        ErrorKind::Invalid | ErrorKind::KeyExpired => Code::InvalidArgument,
        ErrorKind::Unsupported => Code::NotImplemented,
        ErrorKind::BadRange => Code::InvalidRange,
        ErrorKind::PartMismatch => Code::InvalidPart,
        ErrorKind::SizeMismatch => Code::IncompleteBody,
        ErrorKind::KeyReused => return key_reused(message),
        ErrorKind::StorageFull if error.is_over_quota() => {
            return custom(StatusCode::FORBIDDEN, "QuotaExceeded", message);
        }
        ErrorKind::StorageFull => {
            return custom(StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage", message);
        }
        // Neither of the next two says whether a write took effect.
        _ if error.cause_kind() == ErrorKind::Busy => Code::SlowDown,
        _ if is_passing(error.cause_kind()) => Code::ServiceUnavailable,
        _ => Code::InternalError,
    };
    if code.status_code().is_some_and(|status| status.is_server_error()) {
        tracing::warn!(%error, "a request failed");
    }
    S3Error::with_message(code, message)
}

fn is_passing(kind: ErrorKind) -> bool {
    use ErrorKind::{Draining, SourceChanged, Superseded, TimedOut, Unavailable, VersionGone};
    matches!(kind, Draining | SourceChanged | Superseded | TimedOut | Unavailable | VersionGone)
}

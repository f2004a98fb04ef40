//! The model's operations, through an S3 front.

use std::io;
use std::net::SocketAddr;

use keelhaul_model::limits::ALIASES;
use keelhaul_sim::model::{Answer, Call, Op, Seen, Sending, Sum, Test, Via};
use tokio::time::timeout;

use super::native::Target;
use super::{BUCKET, Failure, ORIGINAL};
use crate::cluster::load::http::{Request, Response};
use crate::cluster::load::scripts;
use crate::cluster::operator::PATIENCE;

/// Makes the attempt that has this number.
pub(super) async fn send(
    front: SocketAddr,
    target: &Target,
    call: &Call,
    attempt: u32,
) -> Result<Answer, Failure> {
    if let Op::Complete { upload, parts, .. } = &call.op
        && !target.etags.lock().contains_key(&call.number)
    {
        let after = ("part-number-marker", (parts[0].0 - 1).to_string());
        let query = [upload_id(target, *upload), after].into();
        let list = Request { method: "GET", path: path(target), query, ..Request::default() };
        let parts = exchange(front, list).await?;
        let etag = element(&parts, "ETag").or(has_code(&parts, "NoSuchUpload").then(|| "0".into()));
        target.etags.lock().insert(call.number, etag.ok_or_else(|| failure(&parts))?);
    }
    let mut request = request(target, call);
    if call.via == Via::Sdk {
        request.headers.insert("amz-sdk-invocation-id", format!("{:032x}", call.number));
        request.headers.insert("amz-sdk-request", format!("attempt={attempt}; max=100000"));
    } else if call.op.is_write() {
        request.headers.insert("idempotency-key", call.number.to_string());
    }
    let response = exchange(front, request).await?;
    let answer = match element(&response, "UploadId").filter(|_| call.op == Op::Begin) {
        Some(id) => id.parse().ok().map(|id| target.note_upload(call, id)),
        None => answer(&call.op, &response),
    };
    answer.ok_or_else(|| failure(&response))
}

async fn exchange(front: SocketAddr, request: Request) -> Result<Response, Failure> {
    let result = timeout(PATIENCE / 3, request.send(front)).await;
    let failure = |error: io::Error| Failure { reason: error.to_string(), ..Failure::default() };
    result.unwrap_or_else(|late| Err(late.into())).map_err(failure)
}

fn failure(response: &Response) -> Failure {
    let reason = format!("{} {}", response.status, response.text());
    Failure { is_over_quota: reason.contains("quota"), is_excused: false, reason }
}

fn path(target: &Target) -> String {
    format!("/{BUCKET}/{}", target.name)
}

fn upload_id(target: &Target, upload: u64) -> (&'static str, String) {
    ("uploadId", target.uploads.lock()[&upload].to_string())
}

/// The text of the first that has this name.
fn element(response: &Response, name: &str) -> Option<String> {
    Some(response.text().split_once(&format!("<{name}>"))?.1.split_once("</")?.0.to_owned())
}

fn has_code(response: &Response, code: &str) -> bool {
    element(response, "Code").is_some_and(|it| it == code)
}

fn request(target: &Target, call: &Call) -> Request {
    let mut request = Request { method: "PUT", path: path(target), ..Request::default() };
    let Request { method, query, headers, body, .. } = &mut request;
    let label = ("x-amz-meta-label", call.number.to_string());
    let copy =
        |source| [("x-amz-copy-source", source), ("x-amz-metadata-directive", "REPLACE".into())];
    let version = |id: Option<u64>| id.map(|id| ("versionId", id.to_string()));
    let condition = |test| (test == Test::Absent).then(|| ("if-none-match", "*".into()));
    match call.op.clone() {
        Op::Put { content, sending, test, .. } => {
            headers.extend(condition(test));
            headers.extend([label]);
            match sending {
                Sending::Copied => headers.extend(copy(format!("{}/{ORIGINAL}", scripts::BUCKET))),
                _ => *body = content.piece().into(),
            }
        }
        Op::Relabel { id } => {
            let suffix = id.map(|id| format!("?versionId={id}")).unwrap_or_default();
            headers.extend(copy(path(target) + &suffix).into_iter().chain([label]));
        }
        Op::Tag { id } => {
            query.extend(version(id).into_iter().chain([("tagging", String::new())]));
            let tag = format!("<Tag><Key>call</Key><Value>{}</Value></Tag>", call.number);
            *body = format!("<Tagging><TagSet>{tag}</TagSet></Tagging>").into();
        }
        Op::Delete { .. } => *method = "DELETE",
        Op::Remove { id } => {
            *method = "DELETE";
            query.extend(version(Some(id)));
        }
        Op::Begin => {
            *method = "POST";
            query.insert("uploads", String::new());
            headers.extend([label]);
        }
        Op::Part { upload, number, content } => {
            query.extend([upload_id(target, upload), ("partNumber", number.to_string())]);
            *body = content.piece().into();
        }
        Op::Complete { upload, parts, test } => {
            *method = "POST";
            query.extend([upload_id(target, upload)]);
            headers.extend(condition(test));
            let (number, etag) = (parts[0].0, target.etags.lock()[&call.number].clone());
            let part = format!("<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>");
            *body = format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>").into();
        }
        Op::Abort { upload } => {
            *method = "DELETE";
            query.extend([upload_id(target, upload)]);
        }
        Op::Get { id, range } => {
            *method = "GET";
            query.extend(version(id));
            headers.extend(range.map(|it| ("range", format!("bytes={}-{}", it.start, it.end - 1))));
        }
        _ => unreachable!("it is not drawn for S3"),
    }
    request
}

fn answer(op: &Op, response: &Response) -> Option<Answer> {
    let number = |header| response.header(header).and_then(|it| it.parse().ok());
    let has_code = |code| has_code(response, code);
    Some(match (response.status, op) {
        (200 | 206, Op::Get { .. }) => {
            let label = number("x-amz-meta-label").unwrap_or(0);
            Answer::Read(Seen { sum: Sum::of(&response.body), label, tag: None })
        }
        // A long copy has its error in the body, and is cut short if the front dies.
        (
            200,
            Op::Put { sending: Sending::Copied, .. } | Op::Relabel { .. } | Op::Complete { .. },
        ) if !response.text().contains("Result>") => {
            return None;
        }
        (200 | 204, Op::Tag { .. } | Op::Remove { .. }) => Answer::Done(None),
        // A copy's id is an alias, which tells nothing of its number (O-139).
        (200 | 204, _) => {
            Answer::Done(number("x-amz-version-id").filter(|it| !ALIASES.contains(it)))
        }
        (412, _) => Answer::ConditionFailed,
        (404, _) if ["NoSuchKey", "NoSuchVersion", "NoSuchUpload"].into_iter().any(has_code) => {
            Answer::NotFound
        }
        (403, Op::Remove { .. }) if has_code("AccessDenied") => Answer::Locked,
        _ => return None,
    })
}

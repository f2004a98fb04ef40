//! What is logged of one request (O-181).

use std::borrow::Cow;
use std::fmt::{self, Display};
use std::net::SocketAddr;
use std::sync::Arc;

use heck::ToSnakeCase;
use keelhaul_model::limits::MAX_NAME_BYTES;
use keelhaul_model::log_batch::timestamp;
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Deleted, Via, Written};
use prost::Message;
use serde::{Serialize, Serializer};

use super::buffer::Log;
use crate::call::Answer;
use crate::clock;
use crate::metrics::Activity;
use crate::session::Session;
use crate::state::Gateway;
use crate::target::Target;

/// No real address, method or error is longer.
const MAX_WORD_BYTES: usize = 64;
const MAX_ACCESS_KEY_BYTES: usize = 128;

/// A request that is to be logged. That happens when this is dropped, however the request ends.
pub(crate) struct Entry {
    gateway: Arc<Gateway>,
    session: Arc<Session>,
    activity: Arc<Activity>,
    via: Option<Box<Via>>,
    /// A copy is logged for its source too.
    lines: [Option<Line>; 2],
    result: Cow<'static, str>,
    /// The method and the error of a request that an S3 front has refused.
    refusal: Option<(String, String)>,
}

struct Line {
    log: Arc<Log>,
    operation: &'static str,
    name: Box<str>,
    /// That which was written or removed. Otherwise the line has the one that was read.
    version: Option<u64>,
    bytes: Option<u64>,
}

#[derive(Serialize)]
struct Record<'a> {
    #[serde(serialize_with = "as_time")]
    time: u64,
    subject: &'a str,
    operation: &'a str,
    bucket: &'a str,
    name: &'a str,
    version: Option<u64>,
    bytes: u64,
    result: &'a str,
    address: SocketAddr,
    tenant: &'a str,
    token_id: &'a str,
    gateway: &'a str,
    #[serde(serialize_with = "as_hex")]
    request: u64,
    duration_ms: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    method: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    via: Option<ViaRecord<'a>>,
}

#[derive(Serialize)]
struct ViaRecord<'a> {
    address: &'a str,
    access_key: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    url_id: Option<String>,
}

impl Entry {
    /// There is none unless a bucket that `operation` names has a log.
    pub(crate) fn begin(
        gateway: &Arc<Gateway>,
        (session, activity): (&Arc<Session>, &Arc<Activity>),
        operation: &Operation,
        via: Option<Box<Via>>,
    ) -> Option<Box<Self>> {
        let version = match operation {
            Operation::RemoveVersion(it) => Some(it.version_id),
            _ => None,
        };
        let lines = [Target::of(operation), Target::source_of(operation)].map(|target| {
            let Target { operation, bucket, name } = target?;
            let log = gateway.logs.of(&session.pass.claims.tenant, bucket)?;
            Some(Line { log, operation, name: name.into(), version, bytes: None })
        });
        lines.iter().any(Option::is_some).then(|| {
            let refusal = match operation {
                Operation::ReportRefusal(it) => Some((it.method.clone(), it.error.clone())),
                _ => None,
            };
            let (gateway, session, activity) = (gateway.clone(), session.clone(), activity.clone());
            Box::new(Self {
                gateway,
                session,
                activity,
                via,
                lines,
                result: "outcome_unknown".into(),
                refusal,
            })
        })
    }

    pub(crate) fn end(&mut self, answer: &Answer) {
        self.result = match (answer, &self.refusal) {
            (Ok(_), None) => "ok".into(),
            (Ok(_), Some((_, error))) => error.to_snake_case().into(),
            // The client has only learnt its bucket's generation, and sends the write again (O-72).
            (Err(error), _) if error.generation.is_some() => "resend".into(),
            (Err(error), _) => format!("{:?}", error.kind).to_snake_case().into(),
        };
        let Ok(answer) = answer.as_deref() else { return };
        let written = || Written::decode(answer).ok();
        for line in self.lines.iter_mut().flatten() {
            match line.operation {
                "put" | "set" => line.version = written().map(|it| it.version),
                "copy" | "complete_multipart" => {
                    (line.version, line.bytes) = written().map(|it| (it.version, it.size)).unzip();
                }
                "copy_from" => line.bytes = written().map(|it| it.size),
                "delete" => line.version = Deleted::decode(answer).ok().and_then(|it| it.version),
                _ => {}
            }
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let (claims, activity) = (&self.session.pass.claims, &self.activity);
        let duration_ms = activity.started.elapsed().as_millis() as u64;
        for line in self.lines.iter().flatten() {
            let read = activity.version_read().filter(|_| line.operation != "copy");
            let record = Record {
                time: clock::wall_ms(&self.gateway).saturating_sub(duration_ms),
                subject: &claims.subject,
                operation: line.operation,
                bucket: &line.log.rule.bucket,
                name: cut(&line.name, MAX_NAME_BYTES),
                version: line.version.or(read),
                bytes: line.bytes.unwrap_or_else(|| activity.moved_bytes()),
                result: cut(&self.result, MAX_WORD_BYTES),
                address: self.session.address,
                tenant: &claims.tenant,
                token_id: &claims.id,
                gateway: self.gateway.node.name(),
                request: activity.id,
                duration_ms,
                method: self.refusal.as_ref().map(|(method, _)| cut(method, MAX_WORD_BYTES)),
                via: self.via.as_ref().map(|via| ViaRecord {
                    address: cut(&via.address, MAX_WORD_BYTES),
                    access_key: cut(&via.access_key, MAX_ACCESS_KEY_BYTES),
                    url_id: via.url_id.map(|id| hex(id).to_string()),
                }),
            };
            line.log.append(&json_line(&record));
        }
    }
}

/// A request is logged even if it is refused, so nothing has checked the length of what it says.
fn cut(text: &str, bytes: usize) -> &str {
    &text[..text.floor_char_boundary(bytes)]
}

pub(super) fn json_line(record: &impl Serialize) -> Vec<u8> {
    let mut line = Vec::with_capacity(512);
    serde_json::to_writer(&mut line, record).expect("a record has only text and numbers");
    line.push(b'\n');
    line
}

/// Many JSON readers would round a 64-bit number.
fn hex(id: u64) -> impl Display {
    fmt::from_fn(move |f| write!(f, "{id:016x}"))
}

fn as_hex<S: Serializer>(id: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&hex(*id))
}

fn as_time<S: Serializer>(unix_ms: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&timestamp(*unix_ms))
}

//! What the clients saw, in the format of `keelhaul bench --history`, and the checker's word on it.
//!
//! It is kept outside the clients' processes, so that the calls of one that dies are in it too.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use keelhaul_client::{Attempt, AttemptOutcome, Client, Observer};
use serde_json::{Value, json};

use super::BUCKET;
use crate::cluster::verdict::{Check, count, require};
use crate::kernel::{self, Pid};

static HISTORY: Mutex<History> = Mutex::new(History {
    lines: Vec::new(),
    open: BTreeMap::new(),
    written_names: BTreeSet::new(),
    last_number: 0,
});

/// The writes of which two attempts have been under way at once.
pub(crate) const RACES: [&str; 3] = ["race: put", "race: delete", "race: with a condition"];

struct History {
    lines: Vec<u8>,
    open: BTreeMap<u64, OpenCall>,
    written_names: BTreeSet<String>,
    last_number: u64,
}

struct OpenCall {
    process: Pid,
    request: Value,
    start_ns: u64,
    attempts: Vec<Value>,
}

/// A call that has begun. Dropping it records that it was cancelled, unless it has ended.
pub(super) struct Call(u64);

/// A number that no other operation or call has.
pub(super) fn next_number() -> u64 {
    let mut history = history();
    history.last_number += 1;
    history.last_number
}

impl Call {
    /// Also gives a view of `client` whose attempts count as this call's.
    pub(super) fn begin(client: &Client, request: Value) -> (Self, Client) {
        let (number, mut history) = (next_number(), history());
        if is_write(&request) {
            history.written_names.extend(request["key"].as_str().map(str::to_owned));
        }
        let (process, start_ns) = (Pid::current(), now_ns());
        history.open.insert(number, OpenCall { process, request, start_ns, attempts: Vec::new() });
        (Self(number), client.with_observer(Arc::new(Attempts(number))))
    }

    /// One that the checker is not told of, and that must only end.
    pub(super) fn unrecorded(description: String) -> Self {
        let (number, process, start_ns) = (next_number(), Pid::current(), now_ns());
        let call =
            OpenCall { process, request: description.into(), start_ns, attempts: Vec::new() };
        history().open.insert(number, call);
        Self(number)
    }

    /// `result` has the `status`, and whatever else the application has learnt.
    pub(super) fn end(&self, result: Value) {
        history().end(self.0, result);
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        // The task that makes its attempts may be dropped only later.
        history().abandon(self.0);
    }
}

struct Attempts(u64);

impl Observer for Attempts {
    fn attempt_ended(&self, attempt: &Attempt) {
        let (outcome, error) = match attempt.outcome {
            AttemptOutcome::Success => ("success", None),
            AttemptOutcome::Failed(kind) => ("failure", Some(format!("{kind:?}"))),
            AttemptOutcome::Unknown(kind) => ("unknown", Some(format!("{kind:?}"))),
            _ => ("unknown", None),
        };
        let ns = |time: Instant| now_ns() - time.elapsed().as_nanos() as u64;
        let line = json!({
            "gateway": &*attempt.gateway,
            "idempotency_key": attempt.key.as_ref().map(ToString::to_string),
            "start_ns": ns(attempt.started),
            "end_mark_ns": attempt.end_sent.map(ns),
            "end_ns": ns(attempt.ended),
            "outcome": outcome,
            "error": error,
            "version": attempt.version,
        });
        history()
            .open
            .get_mut(&self.0)
            .into_iter()
            .for_each(|call| call.attempts.push(line.clone()));
    }
}

impl History {
    fn end(&mut self, number: u64, mut result: Value) {
        let Some(OpenCall { request, start_ns, mut attempts, .. }) = self.open.remove(&number)
        else {
            return;
        };
        if request.is_string() {
            return;
        }
        count(format!("call: {}", result["status"].as_str().unwrap_or_default()));
        tracing::debug!("CALL {request} {result} {}", json!(attempts));
        attempts.sort_by_key(|attempt| attempt["start_ns"].as_u64());
        let overlap = |pair: &[Value]| {
            pair[1]["start_ns"]
                .as_u64()
                .is_some_and(|it| Some(it + 1000) < pair[0]["end_ns"].as_u64())
        };
        if is_write(&request) && result["status"] != "cancelled" && attempts.windows(2).any(overlap)
        {
            count(RACES[usize::from(request["op"] == "delete")]);
            request.get("condition").inspect(|_| count(RACES[2]));
        }
        if attempts.is_empty() {
            attempts.push(json!({"start_ns": start_ns, "end_ns": now_ns(), "outcome": "failure"}));
        }
        result["end_ns"] = now_ns().into();
        attempts.last_mut().expect("there is one")["result"] = result;
        for (mut line, number) in attempts.into_iter().zip(1..) {
            (line["type"], line["attempt"]) = ("attempt".into(), number.into());
            for (field, value) in request.as_object().into_iter().flatten() {
                line[field] = value.clone();
            }
            serde_json::to_writer(&mut self.lines, &line).expect("a line is plain data");
            self.lines.push(b'\n');
        }
    }

    /// Ends a call of which one more attempt may be under way, with its end mark sent.
    fn abandon(&mut self, number: u64) {
        if let Some(OpenCall { start_ns, attempts, .. }) = self.open.get_mut(&number) {
            let (start, now) = (*start_ns, now_ns());
            attempts.push(
                json!({"start_ns": start, "end_mark_ns": now, "end_ns": now, "outcome": "unknown"}),
            );
            self.end(number, json!({"status": "cancelled"}));
        }
    }
}

/// Ends the calls of a process that has died.
pub(crate) fn end_calls_of(process: Pid) {
    let mut history = history();
    let open = history.open.iter().filter(|(_, call)| call.process == process);
    Vec::from_iter(open.map(|(number, _)| *number)).into_iter().for_each(|it| history.abandon(it));
}

pub(crate) fn unfinished_call() -> Option<Value> {
    history().open.values().next().map(|call| call.request.clone())
}

pub(super) fn written_names() -> BTreeSet<String> {
    history().written_names.clone()
}

/// Writes the history to `path`, and runs the checker on it, which must be beside this program.
pub(crate) fn judge(path: &Path) {
    let lines = history().lines.clone();
    let start = json!({"type": "start", "format": 1, "bucket": BUCKET, "new_bucket": true});
    let text = [format!("{start}\n").as_bytes(), &lines, b"{\"type\":\"end\"}\n"].concat();
    std::fs::write(path, text).expect("a temporary file");
    let program = std::env::current_exe().expect("its own path").with_file_name("keelhaul-check");
    let mut checker = Command::new(program);
    // How many calls are answered among the faults is the plan's doing. The calm has its own check.
    checker.arg(path).args(["--min-success=0", "--read-backs=2"]).env("GOMAXPROCS", "1");
    let output = checker.output().expect("keelhaul-check, which `make sim` builds");
    let findings = String::from_utf8_lossy(&output.stdout);
    require!(output.status.success(), Check::History, "{}", findings.trim_end());
    tracing::info!("JUDGED {}", findings.trim_end());
}

fn is_write(request: &Value) -> bool {
    request["op"] == "put" || request["op"] == "delete"
}

pub(super) fn now_ns() -> u64 {
    kernel::now().as_nanos() as u64
}

fn history() -> MutexGuard<'static, History> {
    HISTORY.try_lock().expect("no thread blocks while it has the history")
}

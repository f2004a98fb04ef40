//! Random calls on names that all clients share.

use std::ops::Range;
use std::time::Duration;

use keelhaul_client::{
    Client, CompleteOptions, Condition, DeleteOptions, Error, ErrorKind, FollowOptions, GetOptions,
    Key, ListOptions, Metadata, MultipartOptions, ObjectInfo, PutOptions, Written,
};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::body::{Body, content, draw_size, draw_stall};
use super::history::{Call, next_number};
use super::{BUCKET, Phase, is_in};
use crate::cluster::plan::Load;
use crate::cluster::verdict::{Check, require};
use crate::kernel;

/// Each object has the number of its write under this name.
const WRITE_ATTRIBUTE: &str = "write";
/// A client whose timeout is shorter may give up on a cluster that is well.
const FAIR_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Worker {
    client: Client,
    number: usize,
    /// The name and the version that it last heard of, for conditions that may hold.
    last_seen: Option<(String, u64)>,
}

/// A put, or with no `size` a delete.
#[derive(Clone)]
struct Write {
    id: u64,
    name: String,
    size: Option<usize>,
    condition: Option<Condition>,
    key: Option<Key>,
}

impl Worker {
    pub(super) fn new(client: Client, number: usize) -> Self {
        Self { client, number, last_seen: None }
    }

    pub(super) async fn work(mut self, load: Load) {
        loop {
            sleep(load.rest.mul_f64(kernel::fraction())).await;
            if is_in(Phase::Lull) && kernel::chance(0.8) {
                continue;
            }
            if is_in(Phase::Ending) {
                return;
            }
            let name = match &self.last_seen {
                Some((name, _)) if kernel::chance(0.3) => name.clone(),
                _ => format!("name-{}", (kernel::fraction() * f64::from(load.names)) as u32),
            };
            let patience = if kernel::chance(0.03) { draw_stall() / 100 } else { Duration::MAX };
            let result = timeout(patience, self.call(name.clone(), load)).await.unwrap_or_default();
            self.last_seen = result["object"]["version"].as_u64().map(|version| (name, version));
        }
    }

    pub(super) async fn read_back(&self, name: String) {
        self.get(&name, None, "read-back").await;
    }

    async fn call(&self, name: String, load: Load) -> Value {
        let (size, below) =
            (draw_size(load.large_share), |most| (kernel::fraction() * most) as u64);
        match below(20.0) {
            0..7 => self.write(name, Some(size)).await,
            7 => self.put_in_parts(name, size).await,
            8 | 9 => self.write(name, None).await,
            10..14 => self.get(&name, None, "load").await,
            14 => self.follow(&name, below(size as f64) * below(2.0)).await,
            15 | 16 => {
                let start = below(size as f64);
                self.get(&name, Some(start..start + 1 + below(size as f64)), "load").await
            }
            17 | 18 => self.head(&name).await,
            _ => self.list(&name).await,
        }
    }

    /// Some are sent again later, when other writes may have come between.
    async fn write(&self, name: String, size: Option<usize>) -> Value {
        // A guess may name a version that only a write in doubt has made.
        let guess = kernel::pick(&[0, 0, 0, 1, 2]);
        let condition = match &self.last_seen {
            Some((seen, version)) if *seen == name => Some(Condition::Version(version + guess)),
            _ => size.map(|_| Condition::Absent),
        };
        let condition = condition.filter(|_| kernel::chance(0.3));
        let (id, is_resent) = (next_number(), kernel::chance(0.15));
        let key = match is_resent {
            true if kernel::chance(0.5) => self.client.new_key().await.ok(),
            true => Some(Key::new(id.to_string())),
            false => None,
        };
        let write = Write { id, name, size, condition, key };
        let result = self.send(&write, false).await;
        if write.key.is_some() {
            sleep(draw_stall()).await;
            if !is_in(Phase::Ending) {
                self.send(&write, true).await;
            }
        }
        result
    }

    async fn send(&self, write: &Write, is_resent: bool) -> Value {
        let Write { id, name, size, condition, key } = write.clone();
        let mut request = self.request(id, if size.is_some() { "put" } else { "delete" }, &name);
        (request["resend"], request["size"]) = (is_resent.into(), size.into());
        match condition {
            Some(Condition::Version(version)) => request["condition"] = json!({"version": version}),
            Some(_) => request["condition"] = "absent".into(),
            None => {}
        }
        let Some(size) = size else {
            return self
                .record(request, is_resent, async |client| {
                    let removed = client
                        .delete(
                            BUCKET,
                            &name,
                            DeleteOptions { key, condition, ..Default::default() },
                        )
                        .await?;
                    Ok(json!({"removed": removed}))
                })
                .await;
        };
        let body = Body::draw(content(id, size));
        let options = PutOptions {
            retention: None,
            key,
            condition,
            metadata: metadata(id),
            resume: is_resent,
            live: kernel::chance(0.15),
        };
        self.record(request, is_resent || body.may_fail(), async |client| {
            Ok(written(&client.put(BUCKET, &name, body, options).await?))
        })
        .await
    }

    /// Only the completion can change the object, so that is the call which is recorded.
    async fn put_in_parts(&self, name: String, size: usize) -> Value {
        let id = next_number();
        let send_parts = async {
            let options = MultipartOptions { metadata: metadata(id), ..Default::default() };
            let (upload, mut parts) =
                (self.client.create_multipart(BUCKET, &name, options).await?, vec![]);
            for (bytes, number) in content(id, size).chunks(size / 3 + 1).zip(1..) {
                // The first is replaced, and so becomes garbage.
                if number == 1 && kernel::chance(0.3) {
                    upload.put_part(number, Body::plain(content(id + 1, 100)), None).await?;
                }
                parts.push(upload.put_part(number, Body::draw(bytes), None).await?);
            }
            Ok::<_, Error>((upload.id(), parts))
        };
        let Ok((upload, parts)) = send_parts.await else { return Value::Null };
        if parts.is_empty() || is_in(Phase::Ending) {
            return Value::Null;
        }
        let mut request = self.request(id, "put", &name);
        request["size"] = size.into();
        self.record(request, true, async |client| {
            let upload = client.multipart(BUCKET, &name, upload);
            Ok(written(&upload.complete(&parts, CompleteOptions::default()).await?))
        })
        .await
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>, class: &str) -> Value {
        let mut request =
            self.request(next_number(), if range.is_some() { "range" } else { "get" }, name);
        (request["range"], request["class"]) =
            (json!(range.clone().map(|it| [it.start, it.end])), class.into());
        let mut stall = (class == "load" && kernel::chance(0.1)).then(draw_stall);
        // A version that is replaced goes after a grace that is very short here.
        self.record(request, stall.is_some(), async |client| {
            let options = GetOptions { range: range.map(Into::into), ..Default::default() };
            let mut download = client.get(BUCKET, name, options).await?;
            let (info, start) = (download.info().clone(), download.range().start as usize);
            let write = write_of(&info).and_then(|id| id.parse().ok()).unwrap_or(0);
            let (expected, mut checked) = (&content(write, info.size as usize)[start..], 0);
            let mut result = json!({"object": object(&info)});
            loop {
                match download.next().await {
                    Ok(Some(chunk)) if expected[checked..].starts_with(&chunk) => {
                        checked += chunk.len()
                    }
                    Ok(Some(_)) => {
                        (result["status"], result["reason"]) =
                            ("wrong".into(), "wrong bytes".into())
                    }
                    Err(error) => {
                        (result["status"], result["reason"]) =
                            ("failed".into(), error.to_string().into())
                    }
                    Ok(None) => result["status"] = "ok".into(),
                }
                if !result["status"].is_null() {
                    result["bytes_checked"] = checked.into();
                    return Ok(result);
                }
                if let Some(time) = stall.take() {
                    sleep(time).await;
                }
            }
        })
        .await
    }

    async fn follow(&self, name: &str, offset: u64) -> Value {
        let mut request = self.request(next_number(), "follow", name);
        request["range"] = json!([offset, u64::MAX]);
        // It fails if the upload that it finds does.
        self.record(request, true, async |client| {
            let options = FollowOptions { offset, ..Default::default() };
            let mut follow = client.follow(BUCKET, name, options).await?;
            let write = follow.metadata().attributes.get(WRITE_ATTRIBUTE);
            let expected = content(write.and_then(|id| id.parse().ok()).unwrap_or(0), usize::MAX);
            let (mut result, mut checked) = (json!({"followed": write}), 0);
            let (status, reason) = loop {
                match follow.next().await {
                    Ok(Some(chunk))
                        if expected[offset as usize + checked..].starts_with(&chunk) =>
                    {
                        checked += chunk.len()
                    }
                    Ok(Some(_)) => break ("wrong", "wrong bytes".to_owned()),
                    Err(error) => break ("failed", error.to_string()),
                    Ok(None) => break ("ok", String::new()),
                }
            };
            (result["status"], result["reason"]) = (status.into(), reason.into());
            (result["object"], result["bytes_checked"]) =
                (follow.info().map(object).into(), checked.into());
            Ok(result)
        })
        .await
    }

    async fn head(&self, name: &str) -> Value {
        self.record(self.request(next_number(), "head", name), false, async |client| {
            Ok(json!({"object": object(&client.head(BUCKET, name, None).await?)}))
        })
        .await
    }

    async fn list(&self, after: &str) -> Value {
        let options = ListOptions { start_after: after.into(), limit: 10, ..Default::default() };
        self.record(self.request(next_number(), "list", after), false, async |client| {
            let page = client.list_page(BUCKET, &options).await?;
            let entries = page.entries.iter().filter_map(|entry| {
                let mut fields = object(entry.object.as_ref()?);
                fields["name"] = entry.name.as_str().into();
                Some(fields)
            });
            Ok(json!({"page": {"entries": Vec::from_iter(entries), "more": !page.next.is_empty()}}))
        })
        .await
    }

    fn request(&self, id: u64, op: &str, name: &str) -> Value {
        json!({"id": id.to_string(), "class": "load", "client": self.number, "op": op, "key": name})
    }

    /// Makes a call, and records it. In the calm it must get an answer, unless it `may_fail`.
    async fn record(
        &self,
        request: Value,
        may_fail: bool,
        call: impl AsyncFnOnce(Client) -> Result<Value, Error>,
    ) -> Value {
        let must_answer = !may_fail && is_in(Phase::Calm);
        let (record, client) = Call::begin(&self.client, request.clone());
        let client = if must_answer { client.with_timeout(FAIR_TIMEOUT) } else { client };
        let result = call(client).await;
        let is_bad_range = result.as_ref().is_err_and(|error| error.kind() == ErrorKind::BadRange);
        let mut result = result.unwrap_or_else(|error| {
            let status = match error.kind() {
                ErrorKind::NotFound => "not_found",
                ErrorKind::ConditionFailed => "condition_failed",
                _ if error.is_outcome_unknown() => "unknown",
                _ => "failed",
            };
            json!({"status": status, "reason": error.to_string()})
        });
        if result["status"].is_null() {
            result["status"] = "ok".into();
        }
        record.end(result.clone());
        let is_answered = result["status"] != "failed" && result["status"] != "unknown";
        require!(
            is_answered || is_bad_range || !must_answer,
            Check::Recovery,
            "in the calm, {request} got {result}"
        );
        result
    }
}

fn metadata(write: u64) -> Metadata {
    let mut metadata = Metadata::default();
    metadata.attributes.insert(WRITE_ATTRIBUTE, &write.to_string());
    metadata
}

fn write_of(info: &ObjectInfo) -> Option<&str> {
    info.metadata.as_ref()?.attributes.get(WRITE_ATTRIBUTE)
}

fn written(Written { version, size, checksum, modified_ms, .. }: &Written) -> Value {
    json!({"object": {"version": version, "size": size, "checksum": checksum, "modified_ms": modified_ms}})
}

fn object(info: &ObjectInfo) -> Value {
    let ObjectInfo { version, size, checksum, modified_ms, .. } = info;
    json!({"version": version, "size": size, "checksum": checksum, "modified_ms": modified_ms, "write": write_of(info)})
}

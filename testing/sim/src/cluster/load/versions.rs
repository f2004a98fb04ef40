//! Names in buckets that keep versions: one for ever, and one for a few seconds under a lock.
//!
//! A name has one writer, which repeats each write with its key until it has the result. So the checker
//! knows exactly which versions the name must have.

use std::time::Duration;

use futures::TryStreamExt;
use keelhaul_client::{
    Client, DeleteOptions, ErrorKind, GetOptions, Key, PutOptions, SetOptions, UndoOptions,
    UndoOutcome, UndoTo, Undone, VersionEntry, VersionOptions, Versioning,
};
use keelhaul_model::checksum::BodySum;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::body::{Body, content, draw_size};
use super::history::{add_line, next_number, now_ns};
use super::{Phase, is_in};
use crate::cluster::operator::{PATIENCE, POLL};
use crate::cluster::verdict::{Check, count, require};
use crate::kernel;

/// The counts that any long run must have.
pub(crate) const EVENTS: [&str; 4] = [
    "versions: undo ok",
    "versions: set condition_failed",
    "versions: remove ok",
    "versions: remove locked",
];

const FOREVER: &str = "kept";
const LOCKED: &str = "locked";
const LOCK_TIME: Duration = Duration::from_secs(8);

pub(crate) async fn make_buckets(client: &Client) {
    for (bucket, keep_ms) in
        [(FOREVER, Versioning::FOREVER), (LOCKED, LOCK_TIME.as_millis() as u64)]
    {
        let make = async {
            client.create_bucket(bucket).await?;
            client
                .set_versioning(bucket, |it| (it.keep_ms, it.locked) = (keep_ms, bucket == LOCKED))
                .await
        };
        let made = make.await;
        require!(made.is_ok(), Check::Recovery, "a new cluster keeps no versions: {made:?}");
    }
}

/// Works on one name after another until the calm, and gives them all.
pub(crate) async fn write(client: Client, number: usize) -> Vec<Name> {
    let mut names = Vec::new();
    let goes_on = || is_in(Phase::Faults) || is_in(Phase::Lull);
    while goes_on() {
        let name =
            Name { bucket: [FOREVER, LOCKED][number % 2], name: format!("name-{}", next_number()) };
        while goes_on() && name.step(&client).await && kernel::chance(0.97) {
            sleep(Duration::from_millis(kernel::pick(&[0, 100, 500, 2000]))).await;
        }
        names.push(name);
    }
    names
}

/// Waits until the locked bucket has nothing left that could expire.
pub(crate) async fn await_expiry(client: &Client) {
    let deadline = Instant::now() + PATIENCE;
    let is_current = |it: VersionEntry| async move { !it.marker && it.replaced_ms.is_none() };
    while !client
        .list_versions(LOCKED, VersionOptions::default())
        .try_all(is_current)
        .await
        .unwrap_or(false)
    {
        require!(Instant::now() < deadline, Check::Garbage, "some old versions never expire");
        sleep(POLL).await;
    }
}

/// Removes the versions that are kept for ever, and waits for the others to go by themselves.
pub(crate) async fn empty_buckets(client: &Client, names: &[Name]) {
    for name in names {
        name.delete(client).await;
        for entry in name.list(client).await.iter().filter(|_| name.bucket == FOREVER) {
            name.remove(client, id_of(entry)).await;
        }
    }
    let deadline = Instant::now() + PATIENCE;
    for bucket in [FOREVER, LOCKED] {
        while let Err(error) = client.delete_bucket(bucket).await {
            require!(
                Instant::now() < deadline,
                Check::Garbage,
                "{bucket} cannot be removed: {error}"
            );
            sleep(POLL).await;
        }
    }
}

pub(crate) struct Name {
    bucket: &'static str,
    name: String,
}

impl Name {
    /// Lists its versions, and reads each.
    pub(crate) async fn read_back(&self, client: &Client) {
        for entry in self.list(client).await.iter().filter(|entry| !entry.marker) {
            self.read(client, id_of(entry)).await;
        }
    }

    /// Says whether the name's state is still known.
    async fn step(&self, client: &Client) -> bool {
        let entries = self.list(client).await;
        let sources = Vec::from_iter(entries.iter().filter(|it| !it.marker).map(id_of));
        let Some(latest) =
            entries.first().and_then(|it| it.object.as_ref()).filter(|_| !sources.is_empty())
        else {
            self.put(client).await;
            return true;
        };
        let source = kernel::pick(&sources);
        match (kernel::fraction() * 12.0) as u32 {
            0 | 1 => self.put(client).await,
            2 => self.delete(client).await,
            3 => self.set(client, source, false, None).await,
            4 => self.set(client, source, true, None).await,
            5 => return self.undo(client, source).await,
            6 => {
                // The two halves of an undo, with a write between them.
                self.put(client).await;
                self.set(client, source, false, Some((latest.id(), latest.version))).await;
            }
            7 if self.bucket == FOREVER => self.remove(client, latest.id()).await,
            7..=9 => self.remove(client, source).await,
            _ => self.read(client, source).await,
        }
        true
    }

    async fn put(&self, client: &Client) {
        let bytes = content(next_number(), draw_size(0.01));
        let put = |key| async move {
            let options = PutOptions { key, ..PutOptions::default() };
            let written = client.put(self.bucket, &self.name, Body::plain(bytes), options).await?;
            Ok((json!({"id": written.version, "checksum": checksum(bytes)}), ()))
        };
        self.record(json!({"op": "put"}), put).await;
    }

    async fn delete(&self, client: &Client) {
        let delete = |key| async move {
            let options = DeleteOptions { key, always_mark: true, condition: None };
            let marker = client.delete_and_describe(self.bucket, &self.name, options).await?.marker;
            Ok((json!({"id": marker.map(|it| it.id()), "marker": true}), ()))
        };
        self.record(json!({"op": "delete"}), delete).await;
    }

    /// `latest` is the id and the version that the name's latest must have.
    async fn set(&self, client: &Client, source: u64, in_place: bool, latest: Option<(u64, u64)>) {
        let (latest_id, if_latest) = latest.unzip();
        let set = |key| async move {
            let options = SetOptions {
                key,
                version_id: Some(source),
                in_place,
                if_latest,
                ..SetOptions::default()
            };
            let new = client.set(self.bucket, &self.name, options).await?;
            Ok((json!({"id": new.id(), "checksum": new.checksum}), ()))
        };
        self.record(json!({"op": "set", "source": source, "if_latest": latest_id}), set).await;
    }

    /// Says whether it had an answer. It makes its own keys, so a repeat would be another write.
    async fn undo(&self, client: &Client, source: u64) -> bool {
        let undo = |_| async move {
            let (name, to) = (self.name.clone(), UndoTo::Version(source));
            let steps = client
                .undo(self.bucket, UndoOptions { name, to, recursive: false, dry_run: false });
            Ok(match steps.try_collect::<Vec<Undone>>().await.map(|steps| steps[0].outcome) {
                Ok(UndoOutcome::Restored(id)) => (json!({"id": id}), true),
                Ok(UndoOutcome::Unchanged) => (json!({}), true),
                Ok(UndoOutcome::Gone) => (json!({"status": "gone"}), true),
                Ok(_) => (json!({"status": "condition_failed"}), true),
                Err(_) => (json!({"status": "unknown"}), false),
            })
        };
        self.record(json!({"op": "undo", "source": source}), undo).await
    }

    async fn remove(&self, client: &Client, source: u64) {
        let remove = |key| async move {
            let found = client.remove_version(self.bucket, &self.name, source, key).await?.found;
            Ok((json!({"status": if found { "ok" } else { "gone" }}), ()))
        };
        self.record(json!({"op": "remove", "source": source}), remove).await;
    }

    async fn read(&self, client: &Client, source: u64) {
        let read = |_| async move {
            let options = GetOptions { version_id: Some(source), ..GetOptions::default() };
            let bytes = client.get(self.bucket, &self.name, options).await?.bytes().await?;
            Ok((json!({"checksum": checksum(&bytes)}), ()))
        };
        self.record(json!({"op": "get", "source": source}), read).await;
    }

    async fn list(&self, client: &Client) -> Vec<VersionEntry> {
        let list = |_| async move {
            let (prefix, limit) = (self.name.clone(), kernel::pick(&[3, 20]));
            let options =
                VersionOptions { prefix, limit, exact: true, ..VersionOptions::default() };
            let entries: Vec<VersionEntry> =
                client.list_versions(self.bucket, options).try_collect().await?;
            let version = |it: &VersionEntry| json!({"id": id_of(it), "marker": it.marker, "checksum": it.object.as_ref().map(|it| it.checksum)});
            Ok((json!({"versions": Vec::from_iter(entries.iter().map(version))}), entries))
        };
        self.record(json!({"op": "list"}), list).await
    }

    /// Repeats `call` with one key until it is answered, and adds the fields that it gives to `step`.
    async fn record<T: Default, F>(&self, mut step: Value, call: impl Fn(Option<Key>) -> F) -> T
    where
        F: Future<Output = keelhaul_client::Result<(Value, T)>>,
    {
        let (key, start_ns) = (Key::new(next_number().to_string()), now_ns());
        let mut deadline = Instant::now() + PATIENCE;
        let (fields, result) = loop {
            let error = match call(Some(key.clone())).await {
                Ok(answer) => break answer,
                Err(error) => error,
            };
            match error.cause_kind() {
                ErrorKind::VersionGone => break (json!({"status": "gone"}), T::default()),
                ErrorKind::Forbidden => break (json!({"status": "locked"}), T::default()),
                ErrorKind::ConditionFailed => {
                    break (json!({"status": "condition_failed"}), T::default());
                }
                _ if is_in(Phase::Faults) || is_in(Phase::Lull) => {
                    deadline = Instant::now() + PATIENCE
                }
                _ => require!(
                    Instant::now() < deadline,
                    Check::NoLoss,
                    "{}: {step} fails: {error}",
                    self.name
                ),
            }
            sleep(POLL).await;
        };
        step["status"] = "ok".into();
        fields
            .as_object()
            .into_iter()
            .flatten()
            .for_each(|(name, value)| step[name] = value.clone());
        count(format!("versions: {} {}", step["op"], step["status"]).replace('"', ""));
        if self.bucket == LOCKED {
            (step["keep_ns"], step["locked"]) = ((LOCK_TIME.as_nanos() as u64).into(), true.into());
        }
        add_line(
            &json!({"type": "version", "key": self.name, "start_ns": start_ns, "end_ns": now_ns(), "step": step}),
        );
        result
    }
}

fn id_of(entry: &VersionEntry) -> u64 {
    entry.object.as_ref().map_or(0, |info| info.id())
}

fn checksum(bytes: &[u8]) -> u64 {
    let mut sum = BodySum::default();
    sum.update(bytes);
    sum.checksum
}

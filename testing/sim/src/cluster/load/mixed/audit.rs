//! What must come to pass once the faults have stopped.

use futures::TryStreamExt;
use futures::future::join_all;
use keelhaul_client::{
    Condition, Entry, ErrorKind, GetOptions, ListOptions, PutOptions, Usage, Versioning,
};
use keelhaul_node::Role;
use keelhaul_sim::model::{Answer, Feature, Op, Setting};
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::{Actor, BUCKET, Body, Helper, LOGS, Mixed, persist};
use crate::cluster::machine::Program;
use crate::cluster::operator::{PATIENCE, POLL};
use crate::cluster::verdict::{Check, count, counted, require};
use crate::kernel;

pub(super) const EMPTY_SOURCE: &str = "model: a mirror refused an empty source";
const UNWRITTEN: &str = "unwritten";

impl Mixed<'_> {
    /// Waits until all that can expire has done so, and holds every other account against the model.
    /// Nothing writes by itself afterwards.
    pub(crate) async fn come_to_rest(&self) {
        self.bucket.borrow_mut().is_open_to_change = false;
        let terms = self.bucket.borrow().latest().clone();
        // Or little would be left to go through a recovery.
        if kernel::chance(0.6) {
            self.configure(Setting::Lifecycle(None)).await;
            if let Some(old) = terms.versioning.filter(|it| !it.locked) {
                let keep_ms = Versioning::FOREVER;
                self.configure(Setting::Versioning(Versioning { keep_ms, ..old })).await;
            }
        }
        join_all(self.actors.iter().map(|actor| self.await_rest(actor))).await;
        self.check_usage().await;
        if self.has(Feature::Mirror) {
            self.await_mirror().await;
        }
        if self.has(Feature::Quotas) {
            self.check_quota().await;
            self.check_full_shards().await;
        }
        if self.has(Feature::Log) {
            self.configure(Setting::Log(false)).await;
            self.check_log().await;
        }
    }

    /// Reads every version of every name.
    pub(crate) async fn read_back(&self) {
        let read_back = async |actor: &Actor| {
            self.await_rest(actor).await;
            let versions = actor.model.borrow().versions();
            for id in versions.iter().map(|it| Some(it.0)).chain([None]) {
                self.run(actor, Op::Get { id, range: None }).await;
            }
            if self.bucket.borrow().latest().has_feed {
                self.run(actor, Op::ReadFeed).await;
            }
        };
        join_all(self.actors.iter().map(read_back)).await;
        self.check_usage().await;
    }

    /// Removes every version as soon as no lock holds it, and then the bucket.
    pub(crate) async fn empty(&self) {
        let empty = async |actor: &Actor| {
            let is_empty = async || {
                while let Some(op) = { actor.model.borrow().next_to_empty() } {
                    if self.run(actor, op).await == Answer::Locked {
                        return false;
                    }
                }
                true
            };
            eventually(Check::Garbage, "some versions cannot be removed", is_empty).await;
        };
        join_all(self.actors.iter().map(empty)).await;
        let (client, what) = (self.operator.client(), "the bucket cannot be removed");
        eventually(Check::Garbage, what, async || client.delete_bucket(BUCKET).await.is_ok()).await;
    }

    async fn configure(&self, setting: Setting) {
        self.run(&self.actors[0], Op::Configure(setting)).await;
    }

    async fn await_rest(&self, actor: &Actor) {
        let is_at_rest = async || {
            let upload = actor.model.borrow().upload();
            if let Some(upload) = upload {
                self.run(actor, Op::Abort { upload }).await;
            }
            self.run(actor, Op::List { limit: 0 }).await;
            actor.model.borrow().is_at_rest(&self.bucket.borrow())
        };
        let what = format!("some of {} never expires", actor.target.name);
        eventually(Check::Garbage, &what, is_at_rest).await;
    }

    async fn check_usage(&self) {
        let mut right = Usage::default();
        self.actors.iter().for_each(|actor| right += actor.model.borrow().usage());
        let all = persist("usage", async || Ok(self.operator.client().usage().await?)).await;
        let usage = all.buckets.iter().find(|it| it.name == BUCKET).map(|it| it.usage);
        // Parts and checkpoints count until they are collected.
        let usage = usage.map(|it| Usage { upload_bytes: 0, ..it });
        require!(usage == Some(right), Check::Usage, "the usage is {usage:?}, and not {right:?}");
    }

    async fn await_mirror(&self) {
        let refusals = counted(EMPTY_SOURCE);
        for actor in &self.actors {
            let has_caught_up = async || {
                let copy = self.run(actor, Op::ReadMirror).await;
                actor.model.borrow().has(&copy) || counted(EMPTY_SOURCE) > refusals
            };
            let what = format!("the mirror of {} stays behind", actor.target.name);
            eventually(Check::Model, &what, has_caught_up).await;
        }
        count("model: a mirror caught up");
        for machine in self.world.with_role(None) {
            let program = machine.program.borrow().clone();
            if matches!(program, Some(Program::Helper(it)) if matches!(*it, Helper::Mirror(_))) {
                self.world.retire(&machine);
            }
        }
    }

    async fn check_log(&self) {
        let starts = self.gateway_starts();
        // Each gateway saves its last batch.
        sleep(5 * POLL).await;
        let records = self.read_log().await;
        for (name, id, _) in self.logged.take().into_iter().filter(|it| it.2 == starts) {
            let is_its = |it: &Value| {
                let is_write = it["operation"] == "put" || it["operation"] == "copy";
                is_write && it["name"] == name && it["version"] == id && it["result"] == "ok"
            };
            require!(
                records.iter().any(is_its),
                Check::Model,
                "the log lacks version {id} of {name}"
            );
            count("model: a put was in the log");
        }
    }

    async fn check_quota(&self) {
        let is_refused = async || self.try_put().await.is_over_quota();
        self.squeeze(Some(kernel::chance(0.5))).await;
        eventually(Check::Model, "a quota refuses nothing", is_refused).await;
        if self.bucket.borrow().latest().has_log {
            let is_refusal = |it: &Value| it["name"] == UNWRITTEN && it["result"] == "storage_full";
            let is_logged = async || self.read_log().await.iter().any(is_refusal);
            eventually(Check::Model, "a quota stops the log", is_logged).await;
        }
        self.squeeze(None).await;
        eventually(Check::Model, "a quota outlasts itself", async || !is_refused().await).await;
        count("model: a quota held");
    }

    /// A client that is told anything else sends its bytes again and again.
    async fn check_full_shards(&self) {
        let members = self.world.with_role(Some(Role::Catalog));
        let fill = |is_full| {
            members.iter().for_each(|it| it.device().condition().is_nearly_full = is_full)
        };
        let ends_with = async |kind| self.try_put().await.cause_kind() == kind;
        fill(true);
        let what = "a full shard does not say so";
        eventually(Check::Model, what, async || ends_with(ErrorKind::StorageFull).await).await;
        fill(false);
        let what = "a shard stays full";
        eventually(Check::Recovery, what, async || ends_with(ErrorKind::ConditionFailed).await)
            .await;
        self.operator.await_healthy().await;
    }

    /// Its condition is false, so it changes nothing if it gets that far.
    async fn try_put(&self) -> keelhaul_client::Error {
        let options = PutOptions { condition: Some(Condition::Present), ..PutOptions::default() };
        let client = self.operator.client();
        client
            .put(BUCKET, UNWRITTEN, Body::plain(b"x"), options)
            .await
            .expect_err("it has no object")
    }

    async fn read_log(&self) -> Vec<Value> {
        let client = self.operator.client();
        let read = async |batch: Entry| {
            client.get(LOGS, &batch.name, GetOptions::default()).await?.bytes().await
        };
        let read_all = async || {
            let batches = client.list(LOGS, ListOptions::default()).map_ok(read).try_buffered(16);
            Ok(batches.try_collect::<Vec<_>>().await?.concat())
        };
        let lines = persist("the log", read_all).await;
        let records = serde_json::Deserializer::from_slice(&lines).into_iter();
        records.map(|record| record.expect("the log is JSON")).collect()
    }
}

async fn eventually(check: Check, what: &str, holds: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        require!(Instant::now() < deadline, check, "{what}");
        sleep(POLL).await;
    }
}

//! The model's operations, through the Rust client.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use keelhaul_client::{
    Client, CompleteOptions, Condition, CopyOptions, DeleteOptions, ErrorKind, FollowOptions,
    GetOptions, Key, LifecycleRule, Metadata, Multipart, MultipartId, MultipartOptions, PartInfo,
    PutOptions, Result, SetOptions, UndoOptions, UndoOutcome, UndoTo, Undone, VersionOptions,
    WatchFrom,
};
use keelhaul_model::object::Edit;
use keelhaul_sim::model::{Answer, Call, Listed, Op, Sending, Setting, Sum, Test, Via};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{BUCKET, Failure, LOGS, MIRRORED, ORIGINAL};
use crate::cluster::load::body::{Body, draw_stall};
use crate::cluster::load::scripts;
use crate::kernel;

/// A name, and what an application remembers of it.
#[derive(Clone)]
pub(super) struct Target {
    pub(super) name: &'static str,
    /// By the number of the call that began each.
    pub(super) uploads: Arc<Mutex<BTreeMap<u64, MultipartId>>>,
    /// That of the one part of each completion through S3, by its call.
    pub(super) etags: Arc<Mutex<BTreeMap<u64, String>>>,
    cursor: Arc<Mutex<Option<String>>>,
}

impl Target {
    pub(super) fn new(name: &'static str) -> Self {
        Self { name, uploads: Arc::default(), etags: Arc::default(), cursor: Arc::default() }
    }

    /// Makes the attempt that has this number.
    pub(super) async fn send(
        &self,
        client: &Client,
        call: &Call,
        attempt: u32,
    ) -> Result<Answer, Failure> {
        let body = match &call.op {
            Op::Put { content, sending: Sending::Live, .. } => Body::trickling(content.piece()),
            Op::Put { content, .. } if call.via == Via::Guest && kernel::chance(0.5) => {
                Body::stalling_at_its_end(content.piece())
            }
            Op::Put { content, .. } | Op::Part { content, .. } => Body::draw(content.piece()),
            _ => Body::plain(&[]),
        };
        let is_excused = body.may_fail();
        let result = match call.op {
            Op::Undo { id, by_library: true, .. } if attempt == 1 => {
                let undone = self.undo(client, id).await;
                return undone.map_err(|error| Failure { is_excused: true, ..error.into() });
            }
            _ if call.op.is_write() => self.write(client, call, body).await,
            _ => self.ask(client, &call.op).await,
        };
        let answer = result.or_else(|error| {
            refusal(&call.op, &error).ok_or_else(|| Failure { is_excused, ..error.into() })
        });
        // The library's own undo may still be on its way. This one has the same condition.
        let is_fence = matches!(call.op, Op::Undo { by_library: true, .. });
        answer.map(|answer| if is_fence { Answer::Settled } else { answer })
    }

    async fn write(&self, client: &Client, call: &Call, body: Body) -> Result<Answer> {
        let (name, key) = (self.name, Some(Key::new(call.number.to_string())));
        let (metadata, retention) = (call.metadata(), call.retention());
        Ok(Answer::Done(match call.op.clone() {
            Op::Put { sending, test, .. } => {
                let condition = condition(test);
                Some(if sending == Sending::Copied {
                    let metadata = Some(metadata);
                    let options =
                        CopyOptions { key, condition, metadata, retention, ..Default::default() };
                    client.copy(scripts::BUCKET, ORIGINAL, BUCKET, name, options).await?.version
                } else {
                    let (live, resume) = (sending == Sending::Live, false);
                    let options = PutOptions { key, condition, metadata, resume, live, retention };
                    client.put(BUCKET, name, body, options).await?.version
                })
            }
            Op::Delete { test, always_mark } => {
                let options = DeleteOptions { key, condition: condition(test), always_mark };
                client.delete_and_describe(BUCKET, name, options).await?.marker.map(|it| it.id())
            }
            Op::Relabel { .. } | Op::Tag { .. } | Op::Retain { .. } | Op::Undo { .. } => {
                let edit = call.edit().expect("it is a set");
                let Edit { version_id, if_latest, in_place, retention_ms, .. } = edit;
                let attributes = edit.add.unwrap_or_default().attributes.to_map();
                let options =
                    SetOptions { key, version_id, if_latest, attributes, ..Default::default() };
                let options = SetOptions { in_place, retention_ms, ..options };
                Some(client.set(BUCKET, name, options).await?.id()).filter(|_| !in_place)
            }
            Op::Remove { id }
                if client.remove_version(BUCKET, name, id, key.clone()).await?.found =>
            {
                None
            }
            Op::Remove { .. } => return Ok(Answer::NotFound),
            _ => return self.write_parts(client, call, (key, metadata), body).await,
        }))
    }

    async fn write_parts(
        &self,
        client: &Client,
        call: &Call,
        (key, metadata): (Option<Key>, Metadata),
        body: Body,
    ) -> Result<Answer> {
        Ok(Answer::Done(match call.op.clone() {
            Op::Begin => {
                let options = MultipartOptions { key, metadata, ..Default::default() };
                let id = client.create_multipart(BUCKET, self.name, options).await?.id();
                return Ok(self.note_upload(call, id));
            }
            Op::Part { upload, number, .. } => {
                self.upload(client, upload).put_part(number, body, key).await.map(|_| None)?
            }
            Op::Complete { upload, parts, test } => {
                let part = |(number, Sum(size, checksum))| PartInfo {
                    number,
                    size,
                    checksum,
                    ..PartInfo::default()
                };
                let parts = Vec::from_iter(parts.into_iter().map(part));
                let options =
                    CompleteOptions { key, condition: condition(test), ..Default::default() };
                Some(self.upload(client, upload).complete(&parts, options).await?.version)
            }
            Op::Abort { upload } => self.upload(client, upload).abort(key).await.map(|()| None)?,
            _ => unreachable!("it is no write"),
        }))
    }

    /// A repeat that is given another upload has not had the first answer.
    pub(super) fn note_upload(&self, call: &Call, id: MultipartId) -> Answer {
        let is_same = *self.uploads.lock().entry(call.number).or_insert(id) == id;
        if is_same { Answer::Done(None) } else { Answer::Invalid }
    }

    async fn ask(&self, client: &Client, op: &Op) -> Result<Answer> {
        Ok(match op.clone() {
            Op::Get { id: version_id, range } => {
                let range = range.map(Into::into);
                self.get(client, BUCKET, GetOptions { version_id, range, ..Default::default() })
                    .await?
            }
            Op::ReadMirror => self.get(client, MIRRORED, GetOptions::default()).await?,
            Op::List { limit } => {
                let prefix = self.name.into();
                let options = VersionOptions { prefix, limit, exact: true, ..Default::default() };
                let entries = client.list_versions(BUCKET, options);
                Answer::Versions(entries.map_ok(Listed::from).try_collect().await?)
            }
            Op::ListParts { upload } => Answer::parts(self.upload(client, upload).parts().await?),
            Op::ReadFeed => self.read_feed(client).await?,
            Op::Configure(setting) => {
                configure(client, setting).await.map(|()| Answer::Done(None))?
            }
            _ => unreachable!("it is a write, or the operator's"),
        })
    }

    async fn get(&self, client: &Client, bucket: &str, options: GetOptions) -> Result<Answer> {
        let download = client.get(bucket, self.name, options).await?;
        let metadata = download.info().metadata.clone().unwrap_or_default();
        Ok(Answer::read(&download.bytes().await?, &metadata))
    }

    /// Reads or follows the name, slowly perhaps, and gives what it has seen if that ends well.
    pub(super) async fn glimpse(&self, client: &Client, follows: bool) -> Option<Answer> {
        sleep(draw_stall() / 100).await;
        if !follows {
            let download = client.get(BUCKET, self.name, GetOptions::default()).await;
            let download = match download {
                Err(error) => {
                    return (error.kind() == ErrorKind::NotFound).then_some(Answer::NotFound);
                }
                Ok(download) => download,
            };
            let metadata = download.info().metadata.clone().unwrap_or_default();
            sleep(draw_stall() / 4).await;
            return Some(Answer::read(&download.bytes().await.ok()?, &metadata));
        }
        let options = FollowOptions { wait: draw_stall() / 4, offset: 0 };
        let follow = client.follow(BUCKET, self.name, options).await.ok()?;
        let metadata = follow.metadata().clone();
        let pieces: Vec<_> = follow.into_stream().try_collect().await.ok()?;
        Some(Answer::read(&pieces.concat(), &metadata))
    }

    async fn undo(&self, client: &Client, id: u64) -> Result<Answer> {
        let (name, to) = (self.name.into(), UndoTo::Version(id));
        let steps = client.undo(BUCKET, UndoOptions { name, to, recursive: false, dry_run: false });
        Ok(match steps.try_collect::<Vec<Undone>>().await?.first().map(|it| it.outcome) {
            Some(UndoOutcome::Restored(id)) => Answer::Done(Some(id)),
            Some(UndoOutcome::Unchanged) => Answer::Unchanged,
            Some(UndoOutcome::Gone) => Answer::NotFound,
            _ => Answer::Settled,
        })
    }

    async fn read_feed(&self, client: &Client) -> Result<Answer> {
        let page = async |from| client.changes(BUCKET, self.name, &from, Duration::ZERO).await;
        let (mut changes, mut next) = (Vec::new(), self.cursor.lock().clone());
        while let Some(cursor) = next.take() {
            let page = match page(WatchFrom::Cursor(cursor)).await {
                Err(error) if error.kind() == ErrorKind::CursorExpired => break,
                page => page?,
            };
            changes.extend(page.changes);
            if !page.more {
                *self.cursor.lock() = Some(page.cursor);
                return Ok(Answer::changes(&changes));
            }
            next = Some(page.cursor);
        }
        let cursor = page(WatchFrom::Now).await?.cursor;
        *self.cursor.lock() = Some(cursor);
        Ok(Answer::NewCursor)
    }

    fn upload(&self, client: &Client, number: u64) -> Multipart {
        client.multipart(BUCKET, self.name, self.uploads.lock()[&number])
    }
}

async fn configure(client: &Client, setting: Setting) -> Result<()> {
    match setting {
        Setting::Versioning(new) => client.set_versioning(BUCKET, |it| *it = new).await,
        Setting::Lifecycle(rule) => {
            client.set_lifecycle(BUCKET, Vec::<LifecycleRule>::from_iter(rule)).await
        }
        Setting::Feed => client.add_feed(BUCKET).await,
        Setting::Log(is_on) => client.log_to(BUCKET, is_on.then_some((LOGS, ""))).await,
    }
}

/// The answer that an error stands for, if it is one.
fn refusal(op: &Op, error: &keelhaul_client::Error) -> Option<Answer> {
    Some(match error.cause_kind() {
        // An upload that has ended never returns, so no earlier attempt can take effect either.
        ErrorKind::UploadNotFound if !matches!(op, Op::Put { .. }) => Answer::NotFound,
        ErrorKind::Forbidden if matches!(op, Op::Configure(_)) => Answer::Locked,
        _ if error.is_outcome_unknown() => return None,
        // A download may lose a version that has just expired.
        ErrorKind::VersionGone if matches!(op, Op::Get { id: None, .. } | Op::ReadMirror) => {
            return None;
        }
        ErrorKind::NotFound | ErrorKind::VersionGone => Answer::NotFound,
        ErrorKind::ConditionFailed => Answer::ConditionFailed,
        ErrorKind::Forbidden if error.is_locked() => Answer::Locked,
        ErrorKind::Invalid => Answer::Invalid,
        _ => return None,
    })
}

fn condition(test: Test) -> Option<Condition> {
    match test {
        Test::None => None,
        Test::Absent => Some(Condition::Absent),
        Test::Number(number) => Some(Condition::Version(number)),
    }
}

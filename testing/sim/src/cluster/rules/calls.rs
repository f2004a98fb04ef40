//! The model's operations, as a gateway asks them of the catalog.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::BoxFuture;
use keelhaul_catalog::{
    Body, Catalog, Checkpoint, Error, Holders, MultipartName, Resume, SetRequest, Write, WriteKey,
    WriteRequest,
};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Chunk, ChunkId, Extent, Layout, Owner, UploadId};
use keelhaul_model::object::condition::Test as Wire;
use keelhaul_model::object::watch::From;
use keelhaul_model::object::{
    Condition, CreateMultipart, Edit, IdempotencyKey, List, ListVersions, PartId,
};
use keelhaul_model::{PartSet, Version, now_ms};
use keelhaul_sim::model::{Answer, Call, Content, Listed, Op, Sending, Setting, Sum, Test};
use tokio::time::sleep;

use super::BUCKET;
use crate::cluster::verdict::{Check, require};
use crate::kernel;

type Result<T> = std::result::Result<T, Error>;

/// Stands for the storage nodes. A chunk's checksum is a number that no other has.
#[derive(Clone, Default)]
pub(super) struct Storage(Rc<RefCell<BTreeMap<u64, Stored>>>);

type Stored = (Owner, Chunk, &'static [u8]);

impl Storage {
    pub(super) fn count(&self) -> usize {
        self.0.borrow().len()
    }

    pub(super) fn some(&self) -> Vec<Stored> {
        self.0.borrow().values().filter(|_| kernel::chance(0.3)).cloned().collect()
    }

    pub(super) fn delete(&self, chunk: &Chunk) {
        self.0.borrow_mut().remove(&chunk.checksum);
    }

    fn add(&self, write: &Write, id: ChunkId, bytes: &'static [u8]) -> Extent {
        let (size, checksum) = (bytes.len() as u32, kernel::fraction().to_bits());
        let chunk = Chunk { id: Some(id), size, checksum, ..Chunk::default() };
        self.0.borrow_mut().insert(checksum, (write.owner(), chunk, bytes));
        Extent { chunk: Some(chunk), ..Extent::default() }
    }

    fn read(&self, layout: &Layout) -> Option<Vec<u8>> {
        let bytes = |it: &Extent| Some(self.0.borrow().get(&it.chunk?.checksum)?.2);
        Some(layout.extents.iter().map(bytes).collect::<Option<Vec<_>>>()?.concat())
    }
}

/// No disk loses a chunk here.
struct SoundDisks;

impl Holders for SoundDisks {
    fn have<'a>(
        &'a self,
        _: &'a [Extent],
        _: &'a (dyn Fn(&Extent) -> bool + Sync),
    ) -> BoxFuture<'a, bool> {
        Box::pin(std::future::ready(true))
    }
}

pub(super) struct Gateway {
    pub(super) catalog: Catalog,
    storage: Storage,
    /// Of the bucket. It is part of each key.
    life: u64,
    /// By the number of the call that began each.
    uploads: RefCell<BTreeMap<u64, [u8; 16]>>,
    cursors: RefCell<BTreeMap<String, String>>,
}

pub(super) fn key(id: String) -> WriteKey {
    let key = IdempotencyKey { id: id.into(), ..IdempotencyKey::default() };
    WriteKey::new(&["model"], &key).expect("it is valid")
}

fn new_upload() -> UploadId {
    UploadId { started_ms: now_ms(), random: kernel::fraction().to_bits() }
}

fn condition(test: Test) -> Option<Condition> {
    let test = match test {
        Test::None => return None,
        Test::Absent => Wire::Absent(true),
        Test::Number(number) => Wire::Version(number),
    };
    Some(Condition { test: Some(test) })
}

impl Gateway {
    pub(super) fn new(catalog: Catalog, storage: Storage, life: u64) -> Self {
        Self { catalog, storage, life, uploads: RefCell::default(), cursors: RefCell::default() }
    }

    /// Makes one attempt.
    pub(super) async fn send(&self, name: &str, call: &Call) -> Result<Answer> {
        let result = match call.op.is_write() {
            true => self.write(name, call).await,
            false => self.ask(name, &call.op).await,
        };
        result.or_else(|error| match error {
            Error::ConditionFailed | Error::NothingToTest if call.op.is_write() => {
                Ok(Answer::ConditionFailed)
            }
            Error::NotFound | Error::VersionGone | Error::UploadNotFound => Ok(Answer::NotFound),
            Error::Locked => Ok(Answer::Locked),
            Error::Invalid(_) => Ok(Answer::Invalid),
            error => Err(error),
        })
    }

    async fn write(&self, name: &str, call: &Call) -> Result<Answer> {
        let (objects, multiparts) = (self.catalog.objects(), self.catalog.multiparts());
        let (key, metadata) = (key(format!("{} {}", self.life, call.number)), call.metadata());
        let retention = call.retention();
        let request = |test, metadata| WriteRequest {
            bucket: BUCKET,
            name,
            key,
            condition: condition(test),
            metadata,
            source: None,
            based_on: None,
            retention: retention.as_ref(),
            upload: new_upload(),
        };
        let id_of = |upload| self.uploads.borrow()[&upload];
        Ok(Answer::Done(match call.op.clone() {
            Op::Put { content, sending, test, .. } => {
                let request = request(test, Some(&metadata));
                let (write, is_long) = (objects.begin(request).await?, sending == Sending::Live);
                Some(self.store(&write, request, &content, is_long).await?)
            }
            Op::Delete { test, always_mark } => {
                let deleted = objects.delete_with(BUCKET, name, key, condition(test), always_mark);
                deleted.await?.marker.map(|it| it.id())
            }
            Op::Remove { id } if objects.remove_version(BUCKET, name, key, id).await?.found => None,
            Op::Remove { .. } => return Ok(Answer::NotFound),
            Op::Begin => {
                let (bucket, name, metadata) =
                    (BUCKET.name.into(), name.into(), Some(metadata.clone()));
                let create = CreateMultipart { bucket, name, metadata, ..Default::default() };
                let id = multiparts.create(BUCKET.tenant, &create, key, new_upload()).await?;
                let first =
                    *self.uploads.borrow_mut().entry(call.number).or_insert(id.unwrap_or_default());
                require!(id == Some(first), Check::Model, "{call:?} has begun two uploads");
                None
            }
            Op::Part { upload, number, content } => {
                let (request, multipart) = (request(Test::None, None), id_of(upload).into());
                let write = multiparts.begin_part(request, &PartId { multipart, number }).await?;
                self.store(&write, request, &content, kernel::chance(0.2)).await.map(|_| None)?
            }
            Op::Complete { upload, parts, test } => {
                let write = objects.begin(request(test, None)).await?;
                let upload = MultipartName { bucket: BUCKET, name, id: &id_of(upload) };
                Some(self.complete(&write, upload, parts.iter().map(|it| it.0).collect()).await?)
            }
            Op::Abort { upload } => {
                let upload = MultipartName { bucket: BUCKET, name, id: &id_of(upload) };
                multiparts.abort(upload, key).await.map(|()| None)?
            }
            _ => {
                let edit: Edit = call.edit().expect("every other write is a set");
                let is_new = !edit.in_place;
                let set = objects.set(BUCKET, name, SetRequest { key, edit, ..Default::default() });
                Some(set.await?.id()).filter(|_| is_new)
            }
        }))
    }

    /// One that `is_long` goes on from its checkpoint, makes another, and may stall or die after that.
    async fn store(
        &self,
        write: &Write,
        request: WriteRequest<'_>,
        content: &Content,
        is_long: bool,
    ) -> Result<u64> {
        let (bytes, mut layout, mut saved) = (content.piece(), Layout::default(), 0);
        if is_long && kernel::chance(0.2) {
            write.start_over().await?;
        }
        match is_long.then_some(write.resume()) {
            None => {}
            Some(resume) => match resume.await? {
                Resume::Committed(written) => return Ok(written.version),
                Resume::From(checkpoint) => {
                    (layout, saved) = (checkpoint.layout, checkpoint.sum.size as usize)
                }
                Resume::Afresh => {}
            },
        }
        let halfway = saved.midpoint(bytes.len());
        for (sequence, end) in (0..).zip([halfway, bytes.len()]) {
            if end > saved {
                let id = ChunkId { upload: Some(request.upload), sequence };
                layout.extents.push(self.storage.add(write, id, &bytes[saved..end]));
                saved = end;
            }
            if is_long && end < bytes.len() {
                let Sum(size, checksum) = Sum::of(&bytes[..end]);
                let sum = BodySum { size, checksum };
                write.checkpoint(Checkpoint { sum, salt: 0, layout: layout.clone() }).await?;
                sleep(Duration::from_millis(kernel::pick(&[0, 100, 3000]))).await;
                kernel::chance(0.7).then_some(()).ok_or(Error::Superseded)?;
            }
        }
        let (Sum(size, checksum), metadata) = (content.sum, request.metadata.cloned());
        let body = Body { sum: BodySum { size, checksum }, layout, metadata, ..Body::default() };
        Ok(write.commit_with(body, None, &SoundDisks, || true).await?.version)
    }

    async fn complete(
        &self,
        write: &Write,
        upload: MultipartName<'_>,
        used: PartSet,
    ) -> Result<u64> {
        let complete = async {
            let mut assembly = self.catalog.multiparts().assemble(upload).await?;
            let (mut sum, mut layout) = (BodySum::default(), Layout::default());
            while let parts = assembly.next(2).await?
                && !parts.is_empty()
            {
                for part in parts.into_iter().filter(|part| used.contains(part.info.number)) {
                    sum = sum.then(BodySum { size: part.info.size, checksum: part.info.checksum });
                    layout.extents.extend(part.layout.extents);
                }
            }
            let (body, parts) =
                (Body { sum, layout, ..Body::default() }, Box::new((assembly, used)));
            write.commit_with(body, Some(parts), &SoundDisks, || true).await
        };
        let written = match complete.await {
            // An earlier attempt may be what has ended it.
            Err(Error::UploadNotFound) => write.lookup().await?.ok_or(Error::UploadNotFound),
            result => result,
        };
        Ok(written?.version)
    }

    async fn ask(&self, name: &str, op: &Op) -> Result<Answer> {
        let objects = self.catalog.objects();
        Ok(match op.clone() {
            Op::Get { id, range } => {
                let object = match id {
                    Some(id) => objects.get_listed(BUCKET, name, id).await?,
                    None => objects.get(BUCKET, name).await?.ok_or(Error::NotFound)?,
                };
                let bytes = self.storage.read(&object.layout);
                // As for a long download, whose version may be replaced meanwhile.
                let (catalog, owner) = (self.catalog.clone(), name.to_owned());
                tokio::spawn(async move {
                    sleep(Duration::from_secs(1)).await;
                    catalog
                        .objects()
                        .renew_version(BUCKET, &owner, Version(object.info.version))
                        .await
                });
                require!(bytes.is_some(), Check::NoLoss, "{name} has lost a chunk: {op:?}");
                let bytes = bytes.unwrap_or_default();
                let range = range.map_or(0..bytes.len(), |it| it.start as usize..it.end as usize);
                Answer::read(
                    bytes.get(range).unwrap_or_default(),
                    &object.info.metadata.unwrap_or_default(),
                )
            }
            Op::List { limit } => {
                let mut list = List {
                    bucket: BUCKET.name.into(),
                    prefix: name.into(),
                    limit,
                    ..List::default()
                };
                let mut versions = Vec::new();
                loop {
                    let request = ListVersions {
                        list: Some(list.clone()),
                        exact: true,
                        ..Default::default()
                    };
                    let page = objects.list_versions(BUCKET.tenant, &request).await?;
                    versions.extend(page.entries.into_iter().map(Listed::from));
                    if page.next.is_empty() {
                        break Answer::Versions(versions);
                    }
                    list.cursor = page.next;
                }
            }
            Op::ListParts { upload } => {
                let id = &{ self.uploads.borrow()[&upload] };
                let upload = MultipartName { bucket: BUCKET, name, id };
                Answer::parts(self.catalog.multiparts().list_parts(upload, 0, 100).await?.parts)
            }
            Op::ReadFeed => self.read_feed(name).await?,
            Op::Configure(setting) => self.configure(setting).await?,
            _ => unreachable!("it is not drawn for the rules"),
        })
    }

    async fn read_feed(&self, name: &str) -> Result<Answer> {
        let page = async |cursor: Option<String>| {
            let from = cursor.map(From::Cursor);
            self.catalog.feeds().open(BUCKET, name.into(), from.as_ref()).await?.read(1 << 16).await
        };
        let (mut changes, mut next) = (Vec::new(), self.cursors.borrow().get(name).cloned());
        while let Some(cursor) = next.take() {
            let page = match page(Some(cursor)).await {
                Err(Error::CursorExpired) => break,
                page => page?,
            };
            changes.extend(page.changes);
            if !page.more {
                self.cursors.borrow_mut().insert(name.into(), page.cursor);
                return Ok(Answer::changes(&changes));
            }
            next = Some(page.cursor);
        }
        let cursor = page(None).await?.cursor;
        self.cursors.borrow_mut().insert(name.into(), cursor);
        Ok(Answer::NewCursor)
    }

    pub(super) async fn configure(&self, setting: Setting) -> Result<Answer> {
        let buckets = self.catalog.buckets();
        let mut settings = buckets.settings(BUCKET).await?;
        match setting {
            Setting::Versioning(new)
                if settings.versioning.is_some_and(|it| it.forbids(&new).is_some()) =>
            {
                return Ok(Answer::Locked);
            }
            Setting::Versioning(new) => settings.pending_versioning = Some(new),
            Setting::Lifecycle(rule) => settings.lifecycle = rule.into_iter().collect(),
            Setting::Feed => settings.pending_feed = true,
            Setting::Log(_) => unreachable!("it is not drawn for the rules"),
        }
        buckets.replace_settings(BUCKET, settings).await?;
        buckets.finish_pending(BUCKET).await?;
        buckets.fence_expiry(BUCKET).await.map(|()| Answer::Done(None))
    }
}

//! One attempt at a put, a copy, a part or a completion, as a gateway drives it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keelhaul_model::PartSet;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Layout, Owner};
use keelhaul_model::limits::FIRST_QUESTION;
use keelhaul_model::object::{Edit, Metadata, ObjectInfo, Tag, Written};
use prost::Message;

use super::audit_fence::{Claims, Holders, Naming, Unasked};
use super::buckets::Known;
use super::commit::{Commit, Patience};
use super::request::request_digest;
use super::router::Destination;
use crate::format::commands::{self, Action, Completion, Content, Intent, PartNumber, WriteStep};
use crate::format::decode_value;
use crate::format::keys;
use crate::format::live::Live;
use crate::format::records::{Multipart, Outcome, Progress, Receipt};
use crate::format::replies::Reply;
use crate::shard::retry::Retry;
use crate::transport::Query;
use crate::transport::Work;
use crate::{Assembly, Catalog, Error, Result, WriteRequest};

/// What a put or a copy stores. Its chunks must be durable already.
#[derive(Clone, Debug, Default)]
pub struct Body {
    /// Of all the bytes.
    pub sum: BodySum,
    /// Where they are.
    pub layout: Layout,
    /// What to keep beside them.
    pub metadata: Option<Metadata>,
    /// What their writer says about them.
    pub tag: Option<Tag>,
    /// See [`ObjectInfo::copied_from`].
    pub copied_from: u64,
}

/// A durable prefix of a body, from which any gateway can go on.
#[derive(Clone, Debug, PartialEq)]
pub struct Checkpoint {
    /// Of the prefix.
    pub sum: BodySum,
    /// What the block checksums are bound to.
    pub salt: u64,
    /// Where the prefix is. Every later layout of the upload must name all of these bytes.
    pub layout: Layout,
}

/// What earlier attempts with the same key achieved.
#[derive(Clone, Debug, PartialEq)]
pub enum Resume {
    /// Nothing.
    Afresh,
    /// A prefix, which is now this attempt's.
    From(Checkpoint),
    /// Everything. [`Write::commit`], given an empty layout, checks that the body is the same.
    Committed(Written),
}

/// Why a copy cannot be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// There is no such source.
    SourceNotFound,
    /// The source's bucket does not exist.
    BucketNotFound,
    /// The source's condition is false.
    ConditionFailed,
}

/// One attempt at a put or a copy. Dropping it changes nothing in the catalog.
#[derive(Clone, Debug)]
pub struct Write(Arc<Attempt>);

#[derive(Debug)]
struct Attempt {
    catalog: Catalog,
    bucket: Known,
    /// An encoded [`Intent`], which is half the size.
    intent: Box<[u8]>,
    claims: Claims,
    /// Whether a replay must bring the same bytes. A copy's source may have changed since.
    same_body: bool,
    /// An earlier call to commit may yet take effect.
    in_doubt: AtomicBool,
    /// The key's, if a step has seen it. A slow replay can outlast the receipt.
    result: OnceLock<Box<Receipt>>,
}

// Every parked upload holds one, and the allocator's next size would take it too near its 4 KiB (P5.l).
// An `Arc` adds its two counts.
const _: () = assert!(size_of::<Attempt>() + 2 * size_of::<usize>() <= 224);

impl Write {
    /// With `part`, the body is to be that part of a multipart upload.
    pub(super) async fn begin(
        catalog: &Catalog,
        request: WriteRequest<'_>,
        part: Option<PartNumber>,
    ) -> Result<Self> {
        let WriteRequest { bucket, name, mut key, condition, based_on, retention, upload, .. } =
            request;
        let retry = &mut catalog.router.retry();
        let (bucket, position) = catalog.buckets().locate_write(bucket, name, &key, retry).await?;
        catalog.buckets().bind(&bucket, &mut key);
        // Before any bytes are written. The commit itself is never refused for overload.
        catalog.router.admit(Work::Command, &position, retry).await?;
        let (same_body, alias) =
            (request.source.is_none(), request.source.map_or(0, |it| it.alias));
        let request = match part {
            Some(part) => request_digest(&[b"part", &part.encode_to_vec()]),
            None => request.digest(),
        };
        let has_feed = bucket.has_feed;
        let write = Self(Arc::new(Attempt {
            catalog: catalog.clone(),
            bucket,
            intent: Intent {
                position,
                key,
                request,
                condition,
                based_on,
                upload: Some(upload),
                alias,
                part,
                has_feed,
                retention: retention.copied().map(Box::new),
            }
            .encode_to_vec()
            .into(),
            claims: Claims::new(&catalog.router.maps.known()),
            same_body,
            in_doubt: AtomicBool::default(),
            result: OnceLock::new(),
        }));
        if write.0.bucket.is_gone || key.may_bind && key.generation == Some(FIRST_QUESTION) {
            // Only a replay can succeed, and no other should send its bytes first.
            Box::pin(write.step(WriteStep::Lookup(()))).await?;
        }
        Ok(write)
    }

    /// An attempt in the place of this one, which is [based on](WriteRequest::based_on) `version`. It
    /// keeps the bucket that this one found: a version that was read since means nothing in another.
    #[must_use]
    pub fn based_on(&self, version: Option<u64>) -> Self {
        let Attempt { catalog, bucket, same_body, in_doubt, result, .. } = &*self.0;
        Self(Arc::new(Attempt {
            catalog: catalog.clone(),
            bucket: bucket.clone(),
            intent: Intent { based_on: version, ..self.intent() }.encode_to_vec().into(),
            claims: Claims::new(&catalog.router.maps.known()),
            same_body: *same_body,
            in_doubt: in_doubt.load(Ordering::Relaxed).into(),
            result: result.clone(),
        }))
    }

    /// What this attempt's chunks must be sealed with.
    pub fn owner(&self) -> Owner {
        keys::owner_at(self.intent().position.as_bytes()).expect("a position names its owner")
    }

    /// Whether its bucket has this name.
    pub fn is_in_bucket(&self, name: &str) -> bool {
        keys::bucket_in(&self.0.bucket.name).is_ok_and(|(_, own)| own == name)
    }

    /// The result that the key has, if any. A put's body is not compared until its commit.
    pub async fn lookup(&self) -> Result<Option<Written>> {
        match self.step(WriteStep::Lookup(())).await? {
            Reply::Decided(receipt) => self.written(receipt).map(Some),
            _ => Ok(None),
        }
    }

    /// What the key has saved, whichever request had it.
    pub async fn recall(&self) -> Result<Option<ObjectInfo>> {
        Ok(match self.step(WriteStep::Lookup(())).await? {
            Reply::Decided(receipt) if receipt.outcome() == Outcome::Done => {
                let Receipt { version, size, checksum, modified_ms, versioned, .. } = receipt;
                let written =
                    Written { version: version.0, size, checksum, modified_ms, versioned };
                Some(ObjectInfo { first_version: receipt.marker, ..self.describe(written) })
            }
            _ => None,
        })
    }

    /// Goes on from what earlier attempts achieved, and fences the one that held the checkpoint.
    pub async fn resume(&self) -> Result<Resume> {
        match self.step(WriteStep::Resume(())).await? {
            Reply::Done(()) => Ok(Resume::Afresh),
            Reply::Resumed(Progress { size, checksum, salt, layout, .. }) => {
                Ok(Resume::From(Checkpoint { sum: BodySum { size, checksum }, salt, layout }))
            }
            Reply::Decided(receipt) => self.written(receipt).map(Resume::Committed),
            _ => Err(Error::Superseded),
        }
    }

    /// Throws away what earlier attempts achieved, so that this one can make checkpoints of its own.
    pub async fn start_over(&self) -> Result<()> {
        self.step(WriteStep::StartOver(())).await.map(drop)
    }

    /// How many bytes the key's checkpoint covers, whoever holds it.
    pub async fn checkpoint_size(&self) -> Result<Option<u64>> {
        let (router, Intent { position, key, .. }) = (&self.0.catalog.router, self.intent());
        let query = |_: &_| Query::keys([position.checkpoint(&key.digest())]);
        let place = Destination::At(position.as_bytes());
        let (.., answer) = router.read(place, &mut router.retry(), query).await?;
        Ok(decode_value::<Progress>(&answer.values[0])?.map(|it| it.size))
    }

    /// How long ago a library made the key. An application's key has no age.
    pub fn key_age(&self) -> Duration {
        let key = self.intent().key;
        let now_ms = self.0.catalog.wall_clock().now_ms();
        let age_ms = if key.is_dated() { now_ms.saturating_sub(key.issued_ms) } else { 0 };
        Duration::from_millis(age_ms)
    }

    /// Keeps the key from expiring, for a slow upload that has nothing to make a checkpoint of.
    pub async fn reserve(&self) -> Result<()> {
        self.step(WriteStep::Reserve(())).await.map(drop)
    }

    /// Makes a prefix durable. False means that another attempt holds the key's checkpoint, or
    /// has committed: carry on, and the commit will report whichever wins.
    ///
    /// Repeating a checkpoint renews its stamp, which tells the keeper that the upload is alive.
    pub async fn checkpoint(&self, checkpoint: Checkpoint) -> Result<bool> {
        self.checkpoint_with(checkpoint, None, &Unasked).await
    }

    /// The same. With `live`, the upload can be followed. `holders` are asked if it meets the audit's fence.
    pub async fn checkpoint_with(
        &self,
        checkpoint: Checkpoint,
        live: Option<Box<Live>>,
        holders: &dyn Holders,
    ) -> Result<bool> {
        let Checkpoint { sum: BodySum { size, checksum }, salt, layout } = checkpoint;
        let holder = self.intent().upload.expect("every attempt has one");
        let next = Progress { holder, size, checksum, salt, layout, live, ..Progress::default() };
        Ok(self.step_with(WriteStep::Checkpoint(next), holders).await? == Reply::DONE)
    }

    /// The commit point: stores `body`, or replays the result that the key had.
    ///
    /// If a later attempt took over from this one, it waits for that one's result for as long as
    /// that one makes progress. Chunks that lose are noted as garbage; the caller never deletes any.
    pub async fn commit(&self, body: Body) -> Result<Written> {
        self.commit_with(body, None, &Unasked, || true).await
    }

    /// Like [`commit`](Self::commit). `holders` are asked if it meets the audit's fence.
    ///
    /// With `parts`, the body joins those of a multipart upload, and has its metadata. That upload then ends.
    ///
    /// A client can make the wait for a later attempt last as long as it likes, so `may_wait` is asked
    /// first. If it says no, this one fails as superseded.
    pub async fn commit_with(
        &self,
        body: Body,
        parts: Option<Box<(Assembly, PartSet)>>,
        holders: &dyn Holders,
        may_wait: impl FnMut() -> bool + Send,
    ) -> Result<Written> {
        let Body { sum: BodySum { size, checksum }, layout, metadata, tag, copied_from } = body;
        let completes = None;
        let mut content =
            Box::new(Content { size, checksum, layout, metadata, tag, completes, copied_from });
        if let Some((parts, used)) = parts.map(|it| *it) {
            let Multipart { id, replacements, additions, metadata, .. } = parts.upload;
            let additions = parts.is_read_whole.then_some(additions);
            content.completes = Some(Completion { id, replacements, used: used.0, additions });
            content.metadata = metadata;
        }
        let receipt = self.finish(WriteStep::Store(content), holders, may_wait).await?;
        if self.0.same_body && (receipt.size, receipt.checksum) != (size, checksum) {
            return Err(Error::KeyReused);
        }
        self.written(receipt)
    }

    /// The commit point of a copy onto its source's own name, which shares that one's chunks.
    pub async fn set(&self, edit: Edit, may_grow: bool) -> Result<Written> {
        self.written(self.finish(WriteStep::set(edit, may_grow), &Unasked, || true).await?)
    }

    /// Makes `refusal` the key's result, and returns it; or the result that the key already had.
    pub async fn refuse(&self, refusal: Refusal) -> Result<Written> {
        let outcome = match refusal {
            Refusal::SourceNotFound => Outcome::SourceNotFound,
            Refusal::BucketNotFound => Outcome::SourceBucketNotFound,
            Refusal::ConditionFailed => Outcome::ConditionFailed,
        };
        self.written(self.finish(WriteStep::Refuse(outcome.into()), &Unasked, || true).await?)
    }

    /// `written`, which a call on this attempt has returned, with the rest of its result.
    pub fn describe(&self, written: Written) -> ObjectInfo {
        let Written { version, size, checksum, modified_ms, versioned } = written;
        let stored =
            self.0.result.get().map(|it| (it.tag.as_deref().cloned(), it.copied_from, it.alias));
        let (tag, copied_from, alias) = stored.unwrap_or_default();
        let mut info = ObjectInfo {
            version,
            size,
            checksum,
            modified_ms,
            versioned,
            tag,
            copied_from,
            ..ObjectInfo::default()
        };
        info.set_alias(alias);
        info
    }

    /// Gives the key a result, unless it has one.
    async fn finish(
        &self,
        step: WriteStep,
        holders: &dyn Holders,
        mut may_wait: impl FnMut() -> bool + Send,
    ) -> Result<Receipt> {
        let patience = Patience::new(&self.0.catalog.router, &mut may_wait, &self.0.result);
        let retry = &mut patience.retry();
        // Set while we wait, in case this call is dropped.
        retry.in_doubt = self.0.in_doubt.swap(true, Ordering::Relaxed);
        let result = match self.execute(&step, holders, Some(patience), retry).await {
            Ok(Reply::Decided(receipt)) => Ok(receipt),
            Ok(other) => Err(other.unexpected()),
            Err(error) => self.0.result.get().map(|it| Receipt::clone(it)).ok_or(error),
        };
        self.0.in_doubt.store(retry.in_doubt, Ordering::Relaxed);
        result.map_err(|error| retry.failure(error))
    }

    /// Takes a step that comes before the commit point. Whatever became of that step, the write
    /// has had no effect, so its outcome is never unknown.
    fn step(&self, step: WriteStep) -> impl Future<Output = Result<Reply>> {
        self.step_with(step, &Unasked)
    }

    async fn step_with(&self, step: WriteStep, holders: &dyn Holders) -> Result<Reply> {
        if let Some(receipt) = self.0.result.get() {
            return Ok(Reply::Decided(Receipt::clone(receipt)));
        }
        match self.execute(&step, holders, None, &mut self.0.catalog.router.retry()).await {
            Ok(Reply::Decided(receipt)) => {
                Ok(Reply::Decided(Receipt::clone(self.0.result.get_or_init(|| Box::new(receipt)))))
            }
            Err(Error::Unknown(reason)) => Err(Error::Unavailable(reason)),
            reply => reply,
        }
    }

    async fn execute<'a>(
        &'a self,
        step: &WriteStep,
        holders: &dyn Holders,
        patience: Option<Patience<'a>>,
        retry: &mut Retry,
    ) -> Result<Reply> {
        let Attempt { catalog, bucket, claims, .. } = &*self.0;
        let intent = &*Box::new(self.intent());
        let action = |claim| {
            let (intent, step) = (intent.clone(), Some(step.clone()));
            Action::Write(commands::Write { intent, step, claim })
        };
        let layout = match step {
            WriteStep::Store(content) => Some(&content.layout),
            WriteStep::Checkpoint(progress) => Some(&progress.layout),
            _ => None,
        };
        let mut commit = Commit::new(catalog.buckets(), bucket, &intent.position, &intent.key);
        commit.naming =
            layout.map(|layout| Naming { claims, upload: intent.upload, layout, holders });
        commit.patience = patience;
        let reply = commit.run(action, retry).await?;
        if let (WriteStep::Checkpoint(progress), Reply::Done(())) = (step, &reply) {
            claims.record(intent.upload, &progress.layout);
        }
        Ok(reply)
    }

    fn intent(&self) -> Intent {
        Intent::decode(&*self.0.intent).expect("this attempt has encoded it")
    }

    fn written(&self, receipt: Receipt) -> Result<Written> {
        if receipt.tag.is_some() || receipt.copied_from != 0 || receipt.alias != 0 {
            self.0.result.get_or_init(|| Box::new(receipt.clone()));
        }
        let Receipt { version, size, checksum, modified_ms, versioned, .. } =
            self.intent().answer(receipt)?;
        Ok(Written { version: version.0, size, checksum, modified_ms, versioned })
    }
}

//! Puts, copies and deletes, as a gateway drives them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Layout, Owner, UploadId};
use keelhaul_model::object::{Condition, Deleted, Metadata, ObjectInfo, Tag, Written};
use parking_lot::Mutex;
use prost::Message;
use tokio::time::Instant;

use crate::buckets::Known;
use crate::intent::{Intent, request_digest};
use crate::keys::Position;
use crate::lanes::Hope;
use crate::records::{Outcome, Progress, Receipt};
use crate::routes::Place;
use crate::rules::{self, Applied, Change, Verdict};
use crate::transact::Patience;
use crate::view::{Snapshot, View};
use crate::{BucketName, Catalog, Error, Result, WriteKey, WriteRequest, holds, now_ms};

/// How often an attempt that was overtaken looks for its successor's result.
const SUCCESSOR_POLL: Duration = Duration::from_millis(50);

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
    /// The source's condition is false.
    ConditionFailed,
}

impl Catalog {
    /// Begins an attempt at a put or a copy. It costs no round trip once the bucket is known.
    pub async fn begin(&self, request: WriteRequest<'_>) -> Result<Write> {
        self.begin_write(request, None).await
    }

    /// With `part`, the body is to be that part of that multipart upload.
    pub(crate) async fn begin_write(
        &self,
        request: WriteRequest<'_>,
        part: Option<(UploadId, u32)>,
    ) -> Result<Write> {
        let patience = &mut self.patience();
        let bucket = self.resolve(request.bucket, patience).await?;
        let intent = Intent {
            position: self.position(bucket.id, request.name, patience).await?,
            bucket_id: bucket.id,
            key: request.key,
            request: part.map_or_else(
                || request.digest(),
                |(id, number)| {
                    request_digest(&[b"part", &id.encode_to_vec(), &number.to_be_bytes()])
                },
            ),
            condition: request.condition,
            based_on: request.based_on,
            upload: Some(request.upload),
            same_body: request.source.is_none(),
            part,
        };
        Ok(Write(Arc::new(Attempt {
            catalog: self.clone(),
            bucket,
            name: request.name.to_owned(),
            upload: request.upload,
            intent: Arc::new(intent),
            began: Instant::now(),
            read_ahead: Mutex::default(),
            in_doubt: AtomicBool::default(),
            result: OnceLock::new(),
        })))
    }

    /// Deletes an object, or replays the result that `key` had.
    pub async fn delete(
        &self,
        bucket: BucketName<'_>,
        name: &str,
        key: WriteKey,
        condition: Option<Condition>,
    ) -> Result<Deleted> {
        let patience = &mut self.patience();
        let request = request_digest(&[b"delete", &condition.unwrap_or_default().encode_to_vec()]);
        let change = Arc::new(Change::Delete);
        loop {
            let known = self.resolve(bucket, patience).await.map_err(|e| patience.blame(e))?;
            let intent = Arc::new(Intent {
                position: self.position(known.id, name, patience).await?,
                bucket_id: known.id,
                key,
                request,
                condition,
                based_on: None,
                upload: None,
                same_body: false,
                part: None,
            });
            if let Verdict::Proceed(Applied { receipt, .. }) | Verdict::Decided(receipt) =
                self.submit(&intent, &change, None, patience).await?
            {
                let version = receipt.answer(request)?.version;
                return Ok(Deleted { version: (version != 0).then_some(version) });
            }
            let settled = self.settle(&known, &intent.position, patience).await;
            settled.map_err(|error| patience.blame(error))?;
        }
    }

    pub(crate) async fn position(
        &self,
        bucket_id: u64,
        name: &str,
        patience: &mut Patience,
    ) -> Result<Position> {
        Ok(Position::new(self.routes(patience).await?.stripes, bucket_id, name))
    }
}

/// One attempt at a put or a copy. Dropping it changes nothing in the catalog.
#[derive(Clone, Debug)]
pub struct Write(Arc<Attempt>);

#[derive(Debug)]
struct Attempt {
    catalog: Catalog,
    bucket: Arc<Known>,
    name: String,
    upload: UploadId,
    intent: Arc<Intent>,
    began: Instant,
    /// The commit's best guess at the records. A wrong one costs a round trip.
    read_ahead: Mutex<Option<Snapshot>>,
    /// An earlier call to commit may yet take effect.
    in_doubt: AtomicBool,
    /// The key's, if a step has seen it. A slow replay can outlast the receipt.
    result: OnceLock<Receipt>,
}

impl Write {
    /// What this attempt's chunks must be sealed with.
    pub fn owner(&self) -> Owner {
        Owner { bucket_id: self.0.bucket.id, name: self.0.name.clone() }
    }

    /// Reads what the commit will need, if the name probably has a record. Run it while the
    /// chunks are being written. A fresh upload is better off with no read, so it gets none.
    pub async fn prepare(&self) {
        let Attempt { catalog, bucket, intent, .. } = &*self.0;
        let expected = match intent.condition.as_ref() {
            condition if !holds(condition, None) => true,
            condition if !holds(condition, Some(&ObjectInfo::default())) => false,
            _ => bucket.expects_overwrites(),
        };
        let Some(routes) = catalog.0.router.current().filter(|_| expected) else { return };
        let (range, nothing) = (routes.range_at(intent.position.as_bytes()), Snapshot::new());
        let mut view = View::new(range, &nothing);
        let _ = rules::admit(&mut view, intent);
        let keys = view.into_transaction().checks.into_iter().map(|(key, _)| key).collect();
        if let Ok((_, read)) = catalog.snapshot(self.place(), &mut catalog.patience(), keys).await {
            *self.0.read_ahead.lock() = Some(read);
        }
    }

    /// The result that the key has, if any. A put's body is not compared until its commit.
    pub async fn lookup(&self) -> Result<Option<Written>> {
        match self.step(|view| rules::admit(view, &self.0.intent)).await? {
            Verdict::Decided(receipt) => self.written(receipt).map(Some),
            _ => Ok(None),
        }
    }

    /// Goes on from what earlier attempts achieved, and fences the one that held the checkpoint.
    pub async fn resume(&self) -> Result<Resume> {
        let Attempt { intent, upload, .. } = &*self.0;
        match self.step(|view| rules::resume(view, intent, *upload, now_ms())).await? {
            Verdict::Proceed(checkpoint) => Ok(checkpoint.map_or(Resume::Afresh, Resume::From)),
            Verdict::Decided(receipt) => self.written(receipt).map(Resume::Committed),
            Verdict::Closed | Verdict::Overtaken { .. } => Err(Error::Superseded),
        }
    }

    /// Throws away what earlier attempts achieved, so that this one can make checkpoints of its own.
    pub async fn start_over(&self) -> Result<()> {
        self.step(|view| rules::start_over(view, &self.0.intent, now_ms())).await.map(drop)
    }

    /// How long ago a library made the key. An application's key has no age.
    pub fn key_age(&self) -> Duration {
        let key = self.0.intent.key;
        let age_ms = if key.is_dated() { now_ms().saturating_sub(key.issued_ms) } else { 0 };
        Duration::from_millis(age_ms)
    }

    /// Keeps the key from expiring, for a slow upload that has nothing to make a checkpoint of.
    pub async fn reserve(&self) -> Result<()> {
        self.step(|view| rules::reserve(view, &self.0.intent, now_ms())).await.map(drop)
    }

    /// Makes a prefix durable. False means that another attempt holds the key's checkpoint, or
    /// has committed: carry on, and the commit will report whichever wins.
    ///
    /// Repeating a checkpoint renews its time, which tells the keeper that the upload is alive.
    pub async fn checkpoint(&self, checkpoint: Checkpoint) -> Result<bool> {
        let Checkpoint { sum, salt, layout } = checkpoint;
        rules::check_layout(&layout, sum)?;
        let BodySum { size, checksum } = sum;
        let holder = self.0.upload;
        let next = Progress {
            holder,
            updated_ms: now_ms(),
            size,
            checksum,
            salt,
            layout,
            ..Progress::default()
        };
        let verdict = self.step(|view| rules::checkpoint(view, &self.0.intent, &next)).await?;
        Ok(matches!(verdict, Verdict::Proceed(true)))
    }

    /// The commit point: stores `body`, or replays the result that the key had.
    ///
    /// If a later attempt took over from this one, it waits for that one's result for as long as
    /// that one makes progress. Chunks that lose are noted as garbage; the caller never deletes any.
    pub async fn commit(&self, body: Body) -> Result<Written> {
        self.store(body.sum, Change::Store(body)).await
    }

    pub(crate) async fn store(&self, sum: BodySum, change: Change) -> Result<Written> {
        let receipt = self.finish(change).await?;
        if self.0.intent.same_body && (receipt.size, receipt.checksum) != (sum.size, sum.checksum) {
            return Err(Error::KeyReused);
        }
        self.written(receipt)
    }

    /// Makes `refusal` the key's result, and returns it; or the result that the key already had.
    pub async fn refuse(&self, refusal: Refusal) -> Result<Written> {
        let outcome = match refusal {
            Refusal::SourceNotFound => Outcome::SourceNotFound,
            Refusal::ConditionFailed => Outcome::ConditionFailed,
        };
        self.written(self.finish(Change::Refuse(outcome)).await?)
    }

    async fn finish(&self, change: Change) -> Result<Receipt> {
        let Attempt { catalog, bucket, intent, .. } = &*self.0;
        let change = Arc::new(change);
        let patience = &mut catalog.patience();
        // Set while we wait, in case this call is dropped.
        patience.in_doubt = self.0.in_doubt.swap(true, Ordering::Relaxed);
        let mut hope = self.0.read_ahead.lock().take().or_else(|| {
            let fresh = holds(intent.condition.as_ref(), None) && intent.part.is_none();
            fresh.then(Snapshot::new)
        });
        let mut successor = None;
        let result = loop {
            match catalog
                .submit(
                    intent,
                    &change,
                    hope.take().map(|snapshot| Hope { snapshot, as_of: self.0.began }),
                    patience,
                )
                .await
            {
                Ok(Verdict::Proceed(Applied { receipt, fresh })) => {
                    bucket.note_write(fresh);
                    break Ok(receipt);
                }
                Ok(Verdict::Decided(receipt)) => break Ok(receipt),
                Ok(Verdict::Closed) => {
                    if let Err(error) = catalog.settle(bucket, &intent.position, patience).await {
                        break Err(error);
                    }
                }
                Ok(Verdict::Overtaken { size }) => {
                    if successor.replace(size) != Some(size) {
                        patience.deadline = catalog.patience().deadline;
                    } else if Instant::now() + 4 * SUCCESSOR_POLL >= patience.deadline {
                        break Err(Error::Superseded);
                    }
                    tokio::time::sleep(SUCCESSOR_POLL).await;
                }
                Err(error) => break self.0.result.get().copied().ok_or(error),
            }
        };
        self.0.in_doubt.store(patience.in_doubt, Ordering::Relaxed);
        result.map_err(|error| patience.blame(error))
    }

    /// Runs a rule that comes before the commit point, once the bucket is known to be open.
    async fn step<T>(
        &self,
        rule: impl Fn(&mut View<'_>) -> Result<Verdict<T>>,
    ) -> Result<Verdict<T>> {
        let Attempt { catalog, bucket, intent, .. } = &*self.0;
        let patience = &mut catalog.patience();
        loop {
            if let Some(&receipt) = self.0.result.get() {
                return Ok(Verdict::Decided(receipt));
            }
            match catalog.transact(self.place(), patience, &rule).await? {
                Verdict::Decided(receipt) => _ = self.0.result.set(receipt),
                Verdict::Closed => catalog.settle(bucket, &intent.position, patience).await?,
                verdict => return Ok(verdict),
            }
        }
    }

    fn place(&self) -> Place<'_> {
        Place::At(self.0.intent.position.as_bytes())
    }

    fn written(&self, receipt: Receipt) -> Result<Written> {
        let Receipt { version, size, checksum, modified_ms, .. } =
            receipt.answer(self.0.intent.request)?;
        Ok(Written { version, size, checksum, modified_ms })
    }
}

//! Finding a live upload, and what has become of it.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::Stamp;
use keelhaul_model::chunk::{Layout, UploadId};

use super::router::Destination;
use crate::format::decode_value;
use crate::format::keys::{self, NamePosition};
use crate::format::live::{Interruption, Listed, Live, Roster};
use crate::format::records::{BucketState, Counter, Progress, Receipt, Record};
use crate::map::routes::Range;
use crate::transport::{Query, Work};
use crate::{BucketName, Object, Objects, Result, Waiter};

/// An upload whose checkpoint is older no longer hides the name's object. Shorter costs more checkpoints.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);

/// Names one live upload among those of an object's name, through all its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LiveUpload {
    /// The digest of its idempotency key.
    pub key: [u8; 16],
    /// See [`Live::id`]. Not 0.
    pub id: u64,
}

/// What a new follower of a name is to read.
#[derive(Debug, PartialEq)]
pub enum Followable {
    /// The name's newest live upload.
    Upload(LiveUpload),
    /// It has none, but it has this.
    Object(Box<Object>),
}

/// Why a new follower of a name has nothing to read yet.
#[derive(Debug, PartialEq)]
pub enum NotFollowable {
    /// It has neither a live upload nor an object.
    Absent,
    /// Its live upload has yet to show that it is alive.
    Challenged,
}

/// The checkpoints that a live upload owes (O-163).
#[derive(Debug, PartialEq)]
pub struct Challenge {
    /// To show that its gateway is alive, or to learn that another attempt of its own call has taken over.
    pub at_once: bool,
    /// To show that its client still writes.
    pub at_next_bytes: bool,
    /// To go on hiding the name's object.
    pub after: Option<Duration>,
}

/// How far a live upload has come.
#[derive(Debug, PartialEq)]
pub enum LiveState {
    /// It has a checkpoint.
    Writing {
        /// How many bytes are durable.
        saved: u64,
        /// Where those are.
        layout: Layout,
        /// Where the rest are.
        live: Live,
    },
    /// It has become this version, which may have been replaced since.
    Committed(Object),
    /// It will never be committed, or its version was replaced so long ago that its receipt has gone.
    Gone,
}

impl Objects<'_> {
    /// The name's live upload or else its object, in one linearizable read (O-163). Otherwise, `waiter` can
    /// wait until there may be one. An upload that nobody is expected to resume by `date_ms` is passed over.
    /// So is one that has been challenged, or hides an object and is stale or silent, unless the caller `awaits_answers`.
    pub async fn followable(
        self,
        (bucket, name): (BucketName<'_>, &str),
        date_ms: u64,
        awaits_answers: bool,
        waiter: &mut Waiter,
    ) -> Result<Result<Followable, NotFollowable>> {
        let keys = |at: &NamePosition| vec![at.live(), at.object()];
        let (generation, values, age) =
            self.read_and_watch((bucket, name), keys, 2, waiter).await?;
        let is_awaited = |it: Interruption| {
            it.may_resume && date_ms.abs_diff(it.date_ms) < it.patience_ms.into()
        };
        let roster = decode_value::<Roster>(&values[0])?.unwrap_or_default();
        let yields = |it: &Listed| it.is_stale || age(it.stamp_ms) > SILENCE_LIMIT;
        let is_doubted = |it: &Listed| it.is_challenged || values[1].is_some() && yields(it);
        let chosen = (roster.uploads.iter())
            .filter(|it| it.generation == generation)
            .filter(|it| match it.interruption {
                Some(interruption) => is_awaited(interruption) && !it.is_overtaken,
                None => awaits_answers || !is_doubted(it),
            })
            // Of equals, it takes the last.
            .max_by_key(|it| it.interruption.is_none());
        if let Some(upload) = chosen
            && let Ok(key) = upload.key[..].try_into()
        {
            return Ok(match is_doubted(upload) && upload.interruption.is_none() {
                false => Ok(Followable::Upload(LiveUpload { key, id: upload.id })),
                true => Err(NotFollowable::Challenged),
            });
        }
        let object = values[1].as_ref().map(Object::decode).transpose()?;
        Ok(object.map(|it| Followable::Object(Box::new(it))).ok_or(NotFollowable::Absent))
    }

    /// When this attempt of a live upload must record a checkpoint. `waiter` can then wait until that may have changed.
    pub async fn challenge(
        self,
        (bucket, name): (BucketName<'_>, &str),
        (writer, attempt): (u64, UploadId),
        waiter: &mut Waiter,
    ) -> Result<Challenge> {
        let (_, values, age) = self
            .read_and_watch((bucket, name), |at| vec![at.live(), at.object()], 1, waiter)
            .await?;
        let roster = decode_value::<Roster>(&values[0])?.unwrap_or_default();
        let after = values[1].is_some().then_some(SILENCE_LIMIT / 3);
        let is_old = |it: &Listed| after.is_some_and(|after| age(it.stamp_ms) >= after);
        let is_due = |it: &Listed| it.is_challenged || it.attempt != attempt || is_old(it);
        let own = || roster.uploads.iter().filter(|it| it.writer == writer);
        Ok(Challenge {
            at_once: own().any(is_due),
            at_next_bytes: own().any(|it| it.is_stale),
            after,
        })
    }

    /// The state of `upload`, in one linearizable read. `waiter` can then wait until it may have changed.
    pub async fn live_state(
        self,
        (bucket, name): (BucketName<'_>, &str),
        LiveUpload { key, id }: LiveUpload,
        waiter: &mut Waiter,
    ) -> Result<LiveState> {
        let keys = |at: &NamePosition| vec![at.checkpoint(&key), at.object(), at.receipt(&key)];
        let (generation, values, _) = self.read_and_watch((bucket, name), keys, 1, waiter).await?;
        let progress = decode_value::<Progress>(&values[0])?;
        if let Some(Progress { size, layout, live: Some(live), .. }) =
            progress.filter(|it| it.generation == generation)
            && live.id == id
        {
            return Ok(LiveState::Writing { saved: size, layout, live: *live });
        }
        let record = decode_value::<Record>(&values[1])?;
        if let Some(Record { info, layout, .. }) = record.filter(|it| it.live_id == id) {
            return Ok(LiveState::Committed(Object { info, layout }));
        }
        match decode_value::<Receipt>(&values[2])?.filter(|it| it.live_id == id) {
            Some(Receipt { version, .. }) => {
                Box::pin(self.get_version(bucket, name, version)).await.map(LiveState::Committed)
            }
            None => Ok(LiveState::Gone),
        }
    }

    /// Reads the bucket's generation and some `keys` of a name, of which `waiter` gets the first `watched`.
    /// It also gives the ages of their stamps.
    async fn read_and_watch(
        self,
        (bucket, name): (BucketName<'_>, &str),
        keys: impl FnOnce(&NamePosition) -> Vec<Bytes>,
        watched: usize,
        waiter: &mut Waiter,
    ) -> Result<(u64, Vec<Option<Bytes>>, impl Fn(Stamp) -> Duration)> {
        let buckets = self.0.buckets();
        let retry = &mut buckets.router.retry();
        let (bucket, position) = buckets.locate(bucket, name, retry).await?;
        buckets.router.admit(Work::Read, &position, retry).await?;
        let own = keys(&position);
        let query = |range: &Range| {
            let of_bucket =
                [keys::bucket_state, keys::generation].map(|key| key(&range.start, bucket.id));
            Query::keys(of_bucket.into_iter().chain(own.iter().cloned()))
        };
        let (range, guard, mut answer) =
            buckets.router.read(Destination::At(position.as_bytes()), retry, query).await?;
        waiter.follow_all(&range, own[..watched].to_vec());
        if BucketState::shows_closed(&answer.values[0])? {
            buckets.current_record(&bucket, retry).await?;
        }
        let generation = decode_value::<Counter>(&answer.values[1])?.unwrap_or_default().value;
        Ok((generation, answer.values.split_off(2), move |it| guard.age(answer.clock, it)))
    }
}

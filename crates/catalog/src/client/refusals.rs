//! What lets a missing bucket be a certain failure, though it is no key's result (O-74).
//!
//! An earlier call with the same key may still be on its way, and would bind to a bucket that is made
//! later. So the root notes when the key was last refused, and a call that asks for a generation is
//! also told how long ago that was. It goes on only if it has been running for less.
//!
//! A caller that cannot know for how long it has been running has the root keep its refusal instead.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::limits::{FIRST_QUESTION, SETTINGS_NAME};
use keelhaul_model::{Stamp, now_ms};
use tokio::time::Instant;

use super::buckets::{BucketName, Buckets, Known};
use super::router::Destination;
use crate::format::commands::{Action, NoteRefusal};
use crate::format::keys::{self, NamePosition, Space};
use crate::format::records::Counter;
use crate::format::replies::Reply;
use crate::format::{self, clock::Clock};
use crate::shard::retry::Retry;
use crate::transport::{Proof, Query};
use crate::{Error, Result, WriteKey};

/// For so long after a refusal, each write to that bucket whose key keeps refusals asks the root.
const KEPT_FOR: Duration = Duration::from_hours(24);

/// What the root had of a bucket when it was asked to note a refusal.
#[derive(PartialEq)]
pub(super) enum Found {
    Nothing,
    Former,
    /// It exists, so nothing was noted.
    Current,
}

impl Buckets<'_> {
    /// Notes that a write of `object` is about to be refused, unless its bucket exists by now.
    pub(super) async fn note_refusal(
        self,
        bucket: &[u8],
        object: &str,
        key: &WriteKey,
        retry: &Retry,
    ) -> Result<Found> {
        // These only look for receipts (O-43), and a note would hold up the creation that follows.
        if object == SETTINGS_NAME && key.passing && !key.keeps_refusal {
            return Ok(Found::Nothing);
        }
        let (bucket, object) = (Bytes::copy_from_slice(bucket), object.to_owned());
        let note = Action::NoteRefusal(NoteRefusal { bucket, object, key: *key });
        // Doubts about the note are not doubts about the caller's write.
        let own = &mut Retry::new(retry.attempt());
        match self.router.execute(Destination::Root, note, own).await {
            Ok(Reply::Done(())) => Ok(Found::Nothing),
            Ok(Reply::Bucket(_)) => Ok(Found::Former),
            Ok(Reply::Declined(())) => Ok(Found::Current),
            Ok(other) => Err(other.unexpected()),
            Err(Error::Unknown(reason)) => Err(retry.failure(Error::Unavailable(reason))),
            Err(error) => Err(retry.failure(error)),
        }
    }

    /// Binds a key that asks for its bucket's generation, if it allows that and its caller would take any
    /// answer. The cache may be stale: the commit then fails, and tells the true generation.
    pub(super) fn bind(self, known: &Known, key: &mut WriteKey) {
        let is_past = |refusal: Age| key.keeps_refusal && refusal.now() > KEPT_FOR;
        if key.may_bind
            && key.generation == Some(FIRST_QUESTION)
            && let Some(cached) = self.cache.get(&known.name).filter(|_| !known.is_gone)
            && cached.since_refusal.is_none_or(is_past)
        {
            key.generation = Some(cached.generation);
        }
    }

    /// A time that has surely passed since `key` was last refused, before its bucket got this
    /// `generation`. It is `None` if the key never was. This fails if the key keeps its refusal.
    pub(super) async fn since_refusal(
        self,
        (known, generation): (&Known, u64),
        position: &NamePosition,
        key: &WriteKey,
        retry: &mut Retry,
    ) -> Result<Option<Duration>> {
        // What is cached is about any key. That nearly always does, and needs no root.
        if key.generation == Some(FIRST_QUESTION)
            && let Some(cached) = self.cache.get(&known.name)
            && cached.generation == generation
        {
            let Some(of_any_key) = cached.since_refusal else { return Ok(None) };
            if key.keeps_refusal {
                return self
                    .check_kept(known, position, key, of_any_key, retry)
                    .await
                    .map(|()| None);
            }
            return Ok(Some(of_any_key.now()));
        }
        let (_, Some(of_any_key)) = self.refresh(&known.name, Proof::Usual, retry).await? else {
            return Ok(None);
        };
        if key.keeps_refusal {
            return self.check_kept(known, position, key, of_any_key, retry).await.map(|()| None);
        }
        let object = keys::owner_at(position.as_bytes())?.name;
        let row = keys::refusal(&known.name, Some((&object, &key.digest())));
        let answer = self.router.maps.root.shard.read(Query::keys([row]), retry).await?;
        let noted = format::decode_value::<Counter>(&answer.values[0])?;
        // A later stamp than the bucket's is that of a write to another, which shares the row.
        Ok(noted.map(|it| age(Stamp(it.value), answer.clock).max(of_any_key.now())))
    }

    async fn check_kept(
        self,
        known: &Known,
        position: &NamePosition,
        key: &WriteKey,
        of_any_key: Age,
        retry: &mut Retry,
    ) -> Result<()> {
        if of_any_key.now() > KEPT_FOR {
            return Ok(());
        }
        let object = keys::owner_at(position.as_bytes())?.name;
        match self.is_kept(&known.name, key.of_refusal(&object), retry).await? {
            true => Err(Error::BucketNotFound),
            false => Ok(()),
        }
    }

    async fn is_kept(self, bucket: &[u8], refusal: WriteKey, retry: &mut Retry) -> Result<bool> {
        let row = Space::BucketReceipt.suffixed(bucket, &refusal.digest());
        let [receipt] = self.router.maps.root.shard.values([row], retry).await?;
        Ok(receipt.is_some())
    }

    /// Keeps the want of its bucket as the result of a change of settings (O-125). It says whether no
    /// attempt with `key` can have taken effect, which is so if the name has never had a bucket.
    pub async fn refuse_change(self, bucket: BucketName<'_>, key: WriteKey) -> Result<bool> {
        let retry = self.router.retry();
        Ok(self.note_refusal(&bucket.tuple(), "", &key, &retry).await? == Found::Nothing)
    }

    /// Whether [`Self::refuse_change`] has kept that for `key`.
    pub async fn has_refused_change(self, bucket: BucketName<'_>, key: WriteKey) -> Result<bool> {
        self.is_kept(&bucket.tuple(), key.of_refusal(""), &mut self.router.retry()).await
    }
}

/// The age of one of the root's stamps, which goes on growing after it has been read.
#[derive(Clone, Copy)]
pub(super) struct Age {
    when_read: Duration,
    read_at: Instant,
    read_at_ms: u64,
}

impl Age {
    /// The root must have answered with `clock` already.
    pub(super) fn of(stamp_ms: Stamp, clock: Clock) -> Self {
        Self { when_read: age(stamp_ms, clock), read_at: Instant::now(), read_at_ms: now_ms() }
    }

    /// It goes by the slower of this machine's clocks, in case one of them is fast.
    fn now(self) -> Duration {
        let by_wall = Duration::from_millis(now_ms().saturating_sub(self.read_at_ms));
        self.when_read + self.read_at.elapsed().min(by_wall)
    }
}

/// At least this much time has passed since the root gave `stamp_ms`.
fn age(stamp_ms: Stamp, clock: Clock) -> Duration {
    Duration::from_millis(clock.now_ms.saturating_sub(stamp_ms.0))
}

/// Whether a call that begins now can show that it is later than a refusal. The clock moves in
/// steps, so that takes one period to spare, and another in case a step comes late.
pub(super) fn is_past(stamp_ms: Stamp, clock: Clock) -> bool {
    age(stamp_ms, clock) >= 2 * Duration::from_millis(clock.period_ms)
}

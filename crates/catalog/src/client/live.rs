//! Finding a live upload, and what has become of it.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::Stamp;
use keelhaul_model::chunk::{Layout, UploadId};

use super::router::{Bounds, Destination};
use crate::format::keys::{self, NamePosition, Space};
use crate::format::live::{Displaced, Interruption, Listed, Live, Roster};
use crate::format::records::{BucketState, Counter, Progress, Receipt, Record};
use crate::format::{decode, decode_value};
use crate::map::routes::Range;
use crate::transport::{Query, Work};
use crate::{BucketName, Object, Objects, Result, Waiter};

/// An upload that hides an object or is displaced counts as dead if its checkpoint is older. Shorter costs more checkpoints.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);

/// So many displaced uploads are read at once, which fit a request's working memory.
const DISPLACED_PER_READ: usize = 8;

/// Where a new follower stands with the uploads that have yet to show that they go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answers {
    /// It can wait for them.
    Awaited,
    /// It has no time to, so those whose answers are not yet late count as alive.
    Presumed,
    /// It has waited for [long enough](Self::WITHIN).
    Overdue,
}

impl Answers {
    /// How long an upload has to answer a challenge. Longer bears a slower gateway, and keeps followers
    /// waiting for longer when a dead writer is replaced.
    pub const WITHIN: Duration = Duration::from_secs(2);
}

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
    /// The name's live upload or else its object, linearizably (O-163). Otherwise, `waiter` can wait until
    /// there may be one. An upload that nobody is expected to resume by `date_ms` is passed over.
    pub async fn followable(
        self,
        object: (BucketName<'_>, &str),
        date_ms: u64,
        answers: Answers,
        waiter: &mut Waiter,
    ) -> Result<Result<Followable, NotFollowable>> {
        loop {
            let keys = |at: &NamePosition| vec![at.live(), at.object()];
            let (at, generation, values, age) =
                self.read_and_watch(object, keys, 2, waiter).await?;
            let roster = decode_value::<Roster>(&values[0])?.unwrap_or_default();
            let is_silent = |it: &Listed| age(it.stamp_ms) > SILENCE_LIMIT;
            let yields = |it: &Listed| values[1].is_some() && (it.is_stale || is_silent(it));
            let is_doubted = |it: &Listed| it.is_challenged || yields(it);
            let is_late =
                |it: &Listed| it.is_challenged && age(it.challenged_ms) >= Answers::WITHIN;
            let is_awaited = |it: Interruption| {
                it.may_resume && date_ms.abs_diff(it.date_ms) < it.patience_ms.into()
            };
            let will_do = |it: &Listed| match (it.interruption, answers) {
                _ if it.generation != generation => false,
                (Some(interruption), _) => is_awaited(interruption) && !it.is_overtaken,
                (None, Answers::Awaited) => true,
                (None, Answers::Presumed) => !is_late(it) && !yields(it),
                (None, Answers::Overdue) => !is_doubted(it),
            };
            // Of equals, it takes the last.
            let mut chosen =
                roster.uploads.iter().filter(|it| will_do(it)).cloned().max_by_key(goes_on);
            if roster.displaced > 0 && !chosen.as_ref().is_some_and(goes_on) {
                let will_do = |it: &Listed| will_do(it) && !is_silent(it);
                let (best, count) = Box::pin(self.best_displaced(&at, &roster, will_do)).await?;
                // One that has gone meanwhile may have replaced the object that was read.
                if count < roster.displaced && !best.as_ref().is_some_and(goes_on) {
                    continue;
                }
                chosen = best.into_iter().chain(chosen).max_by_key(goes_on);
            }
            if let Some(upload) = &chosen
                && let Ok(key) = upload.key[..].try_into()
            {
                return Ok(
                    match answers == Answers::Awaited && is_doubted(upload) && goes_on(upload) {
                        false => Ok(Followable::Upload(LiveUpload { key, id: upload.id })),
                        true => Err(NotFollowable::Challenged),
                    },
                );
            }
            let object = values[1].as_ref().map(Object::decode).transpose()?;
            return Ok(object
                .map(|it| Followable::Object(Box::new(it)))
                .ok_or(NotFollowable::Absent));
        }
    }

    /// The best that `will_do` of the uploads which `roster` had displaced, and how many of those are left.
    async fn best_displaced(
        self,
        at: &NamePosition,
        roster: &Roster,
        will_do: impl Fn(&Listed) -> bool,
    ) -> Result<(Option<Listed>, u64)> {
        let (mut next, until) =
            (Some(keys::just_after(at.as_bytes())), keys::successor(at.as_bytes()));
        let (mut best, mut count) = (None, 0);
        while let Some(from) = next {
            let (space, until, limit) = (Space::Live, until.as_deref(), DISPLACED_PER_READ);
            let bounds = Bounds { space, from: &from, until, limit };
            let scan = self.0.router.scan(bounds, &mut self.0.router.retry()).await?;
            for (_, value) in &scan.rows {
                let record: Displaced = decode(value)?;
                count += u64::from(record.rank <= roster.revision);
                let found = Some((record.rank, record.as_of(roster))).filter(|(_, it)| will_do(it));
                best = best.into_iter().chain(found).max_by_key(|(rank, it)| (goes_on(it), *rank));
            }
            next = scan.next;
        }
        Ok((best.map(|(_, upload)| upload), count))
    }

    /// When this attempt of a live upload must record a checkpoint. `waiter` can then wait until that may have changed.
    pub async fn challenge(
        self,
        (bucket, name): (BucketName<'_>, &str),
        (key, writer, attempt): ([u8; 16], u64, UploadId),
        waiter: &mut Waiter,
    ) -> Result<Challenge> {
        let keys = |at: &NamePosition| vec![at.live(), at.object(), at.displaced(&key)];
        let (.., values, age) = self.read_and_watch((bucket, name), keys, 1, waiter).await?;
        let roster = decode_value::<Roster>(&values[0])?.unwrap_or_default();
        let displaced = decode_value::<Displaced>(&values[2])?.map(|it| it.as_of(&roster));
        let after = (values[1].is_some() || displaced.is_some()).then_some(SILENCE_LIMIT / 3);
        let is_old = |it: &Listed| after.is_some_and(|after| age(it.stamp_ms) >= after);
        let is_due = |it: &Listed| it.is_challenged || it.attempt != attempt || is_old(it);
        let own = || roster.uploads.iter().chain(&displaced).filter(|it| it.writer == writer);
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
        let (_, generation, values, age) =
            self.read_and_watch((bucket, name), keys, 1, waiter).await?;
        let progress = decode_value::<Progress>(&values[0])?;
        if let Some(Progress { size, layout, live: Some(live), .. }) =
            progress.filter(|it| it.generation == generation)
            && live.id == id
        {
            return Ok(match live.is_barred(age) {
                true => LiveState::Gone,
                false => LiveState::Writing { saved: size, layout, live: *live },
            });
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
    /// It also gives the name's position, and the ages of their stamps.
    async fn read_and_watch(
        self,
        (bucket, name): (BucketName<'_>, &str),
        keys: impl FnOnce(&NamePosition) -> Vec<Bytes>,
        watched: usize,
        waiter: &mut Waiter,
    ) -> Result<(NamePosition, u64, Vec<Option<Bytes>>, impl Fn(Stamp) -> Duration)> {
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
        Ok((position, generation, answer.values.split_off(2), move |it| {
            guard.age(answer.clock, it)
        }))
    }
}

fn goes_on(upload: &Listed) -> bool {
    upload.interruption.is_none()
}

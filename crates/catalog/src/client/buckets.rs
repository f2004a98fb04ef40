//! Making, deleting and finding buckets.

use std::collections::HashMap;

use bytes::Bytes;
use keelhaul_model::object::{BucketInfo, BucketPage, BucketSettings, List};
use keelhaul_model::{BucketId, Stamp};
use parking_lot::RwLock;
use prost::Message;
use tokio::time::{Instant, sleep};

use super::history::History;
use super::list::Merge;
use super::refusals::{self, Age, Found};
use super::router::{Bounds, Destination, Router};
use super::terms;
use crate::format::clock::Clock;
use crate::format::commands::{Action, BeginBucketDelete, BucketRequest, DecideBucketDelete};
use crate::format::keys::{self, NamePosition, Space};
use crate::format::placement::depth_of;
use crate::format::records::{Bucket, DELETE_BUCKET, Receipt};
use crate::format::replies::Reply;
use crate::format::terms::BucketTerms;
use crate::shard::retry::Retry;
use crate::timers::SUSPECT_AFTER;
use crate::transport::{Proof, Query};
use crate::{Error, Result, WriteKey, format};

/// More spares the root shard reads when many buckets are in use, and costs each process memory.
const MAX_CACHED: usize = 16_384;
const PAGE_BUCKETS: usize = 1000;

/// Bucket names are per tenant.
#[derive(Clone, Copy, Debug)]
pub struct BucketName<'a> {
    /// Whose bucket it is.
    pub tenant: &'a str,
    /// What they call it.
    pub name: &'a str,
}

impl BucketName<'_> {
    /// What stands for it in keys.
    pub(crate) fn tuple(self) -> Bytes {
        keys::tuple(&[self.tenant.as_bytes(), self.name.as_bytes()]).into()
    }
}

/// What a bucket is to be made with.
#[derive(Clone, Debug, Default)]
pub struct NewBucket {
    /// It keeps a [feed](crate::Feeds) of its changes.
    pub has_feed: bool,
    /// Its first ones, which are stored in the same commit.
    pub settings: Option<Box<BucketSettings>>,
    /// How many of a name's first folders place its records (O-50).
    pub together: Option<u32>,
}

/// The buckets that were found, by their names' tuples. An entry may be stale, but never silently.
///
/// It has only confirmed records. The root could lose any other, and give its id to another bucket.
#[derive(Default)]
pub(super) struct Cache(RwLock<HashMap<Bytes, Cached>>);

impl Cache {
    pub(super) fn get(&self, name: &[u8]) -> Option<Cached> {
        self.0.read().get(name).cloned()
    }
}

#[derive(Clone)]
pub(super) struct Cached {
    id: BucketId,
    has_feed: bool,
    pub(super) generation: u64,
    /// That of [`Bucket::refused_ms`].
    pub(super) since_refusal: Option<Age>,
}

/// A bucket as it was when this process last looked.
#[derive(Clone, Debug)]
pub(super) struct Known {
    pub(super) name: Box<[u8]>,
    pub(super) id: BucketId,
    /// If this is stale, every range knows better.
    pub(super) has_feed: bool,
    /// It had been deleted.
    pub(super) is_gone: bool,
}

/// What the root has under a bucket's name.
struct Lookup {
    /// The root's.
    clock: Clock,
    current: Option<Bytes>,
    former: Option<Bytes>,
    is_confirmed: bool,
}

/// The catalog's buckets. Get it from [`Catalog::buckets`](crate::Catalog::buckets).
///
/// A bucket is a record in the root shard that gives a name an id, which no other name will have.
///
/// A delete must stop writes on every shard, with no command that spans them. So it marks the
/// root's record, closes its state in every range, looks for objects, and only then removes or
/// unmarks the record. Any writer that meets such a *closure* finishes that work, so a crash at any step
/// strands nobody. A deleted bucket's closures stay, which is how a stale cache is noticed.
///
/// A bucket that is made again gets its old id, and with that its receipts and its versions. So a
/// write that is resent after the delete is still known (P3.e). But it has the next *generation*,
/// which each range copies when its closure is lifted. Multipart uploads and checkpoints name their
/// generation, so those of the deleted bucket are of no use in the new one.
#[derive(Clone, Copy)]
pub struct Buckets<'a> {
    pub(super) router: &'a Router,
    pub(super) cache: &'a Cache,
}

impl Buckets<'_> {
    /// Makes a bucket, or replays the result that `key` had.
    pub async fn create(self, bucket: BucketName<'_>, key: WriteKey) -> Result<BucketInfo> {
        self.create_with(bucket, key, NewBucket::default()).await
    }

    /// The same, for a bucket that keeps a [feed](crate::Feeds) of its changes.
    pub async fn create_with_feed(
        self,
        bucket: BucketName<'_>,
        key: WriteKey,
    ) -> Result<BucketInfo> {
        self.create_with(bucket, key, NewBucket { has_feed: true, ..NewBucket::default() }).await
    }

    /// The same, with every choice.
    pub async fn create_with(
        self,
        bucket: BucketName<'_>,
        key: WriteKey,
        NewBucket { has_feed, settings, together }: NewBucket,
    ) -> Result<BucketInfo> {
        let name = bucket.tuple();
        let request = BucketRequest { name: name.clone(), key, has_feed, settings, together };
        let (digest, create) = (request.creation(), Action::CreateBucket(request));
        let retry = &mut self.router.retry();
        let receipt = loop {
            match self.router.execute(Destination::Root, create.clone(), retry).await? {
                Reply::Decided(receipt) => break receipt,
                Reply::Declined(()) => {
                    retry.pause("a bucket of that name has just been deleted").await?
                }
                other => return Err(other.unexpected()),
            }
        };
        self.cache.0.write().remove(&name);
        let retry = &mut self.router.retry();
        while let Ok(Lookup { clock, current: record, .. }) =
            self.look_up(&name, Proof::Confirmed, retry).await
            && let Ok(Some(record)) = format::decode_value::<Bucket>(&record)
        {
            // A key that has just been refused must work as soon as the caller hears of the bucket.
            let is_ready = record.refused_ms.is_none_or(|it| refusals::is_past(Stamp(it), clock));
            if is_ready || Instant::now() + 3 * SUSPECT_AFTER >= retry.deadline {
                self.reopen(record).await;
                break;
            }
            sleep(SUSPECT_AFTER).await;
        }
        let Receipt { modified_ms: created_ms, size: id, .. } = receipt.answer(digest)?;
        let together = depth_of(BucketId(id)).unwrap_or(0);
        Ok(BucketInfo { name: bucket.name.to_owned(), created_ms, feed: has_feed, together })
    }

    /// Removes an empty bucket, or replays the result that `key` had.
    pub async fn delete(self, bucket: BucketName<'_>, key: WriteKey) -> Result<()> {
        let (name, retry) = (bucket.tuple(), &mut self.router.retry());
        let request = BucketRequest { name: name.clone(), key, ..BucketRequest::default() };
        let mut begin = BeginBucketDelete { request, examined: None, was_empty: false };
        loop {
            let action = Action::BeginBucketDelete(begin.clone());
            let step = match self.router.execute(Destination::Root, action, retry).await? {
                Reply::Decided(receipt) => {
                    self.cache.0.write().remove(&name);
                    return receipt.answer(DELETE_BUCKET).map(drop);
                }
                Reply::Bucket(marked) if marked.deleter.is_some() => {
                    retry.in_doubt = true;
                    self.finish_delete(&name, marked).await
                }
                Reply::Bucket(Bucket { id, .. }) => {
                    let is_empty = self.is_empty(id).await;
                    is_empty.map(|empty| (begin.examined, begin.was_empty) = (Some(id.0), empty))
                }
                other => Err(other.unexpected()),
            };
            step.map_err(|error| retry.failure(error))?;
        }
    }

    /// A page of the tenant's buckets, in order of name.
    pub async fn list(self, tenant: &str, start_after: &str) -> Result<BucketPage> {
        let prefix = keys::tuple(&[tenant.as_bytes()]);
        let from = keys::just_after(&BucketName { tenant, name: start_after }.tuple());
        let (until, limit) = (keys::successor(&prefix), PAGE_BUCKETS + 1);
        let bounds = Bounds { space: Space::Bucket, from: &from, until: until.as_deref(), limit };
        let rows = self.router.first_rows(bounds).await?;
        let info = |(position, record): &(Bytes, Bytes)| {
            let name = keys::unescape(&position[prefix.len()..]);
            let name = name.ok_or_else(|| Error::Corrupt("a bucket's name".into()))?;
            let Bucket { id, created_ms, has_feed, .. } = format::decode(record)?;
            Ok(BucketInfo { name, created_ms, feed: has_feed, together: depth_of(id).unwrap_or(0) })
        };
        let buckets = rows.iter().take(PAGE_BUCKETS).map(info).collect::<Result<_>>()?;
        Ok(BucketPage { buckets, more: rows.len() > PAGE_BUCKETS })
    }

    /// The tenant and the name of each bucket whose id is `wanted`. It reads every bucket's record.
    pub async fn names(
        self,
        wanted: impl Fn(BucketId) -> bool,
    ) -> Result<HashMap<BucketId, (String, String)>> {
        let mut names = HashMap::new();
        self.each_record(Space::Bucket, PAGE_BUCKETS, |bucket, Bucket { id, .. }| {
            names.extend(wanted(id).then(|| (id, (bucket.tenant.into(), bucket.name.into()))));
        })
        .await?;
        Ok(names)
    }

    /// Shows `visit` each record of a space whose keys begin with a bucket's name. It reads `limit` at a time.
    pub(super) async fn each_record<T: Message + Default>(
        self,
        space: Space,
        limit: usize,
        mut visit: impl FnMut(BucketName<'_>, T),
    ) -> Result<()> {
        let mut next = Some(Vec::new());
        while let Some(from) = next {
            let bounds = Bounds { space, from: &from, until: None, limit };
            let scan = self.router.scan(bounds, &mut self.router.retry()).await?;
            for (position, record) in scan.rows {
                let (tenant, name) = &keys::bucket_in(&position)?;
                visit(BucketName { tenant, name }, format::decode(&record)?);
            }
            next = scan.next;
        }
        Ok(())
    }

    /// How many buckets of this name have been deleted, as far as that is confirmed.
    pub async fn generation(self, bucket: BucketName<'_>) -> Result<u64> {
        let (root, retry) =
            (self.router.maps.root.shard.with(Proof::Confirmed), &mut self.router.retry());
        let former = root.get::<Bucket>(Space::FormerBucket.key(&bucket.tuple()), retry).await?;
        Ok(former.unwrap_or_default().generation)
    }

    /// The id that the bucket had when this process last looked, if it remembers. It may be stale.
    pub fn last_known_id(self, bucket: BucketName<'_>) -> Option<BucketId> {
        Some(self.cache.get(&bucket.tuple())?.id)
    }

    pub(super) async fn resolve(self, bucket: BucketName<'_>, retry: &mut Retry) -> Result<Known> {
        Some(self.resolve_ever(bucket, Proof::Usual, retry).await?)
            .filter(|it| !it.is_gone)
            .ok_or(Error::BucketNotFound)
    }

    /// The same, but it also finds a bucket that has been deleted.
    pub(super) async fn resolve_ever(
        self,
        bucket: BucketName<'_>,
        proof: Proof,
        retry: &mut Retry,
    ) -> Result<Known> {
        let name = bucket.tuple();
        if let Some(Cached { id, has_feed, .. }) = self.cache.get(&name) {
            return Ok(Known { name: name[..].into(), id, has_feed, is_gone: false });
        }
        Ok(self.refresh(&name, proof, retry).await?.0)
    }

    /// The same, but never from the cache, and with the age of [`Bucket::refused_ms`].
    pub(super) async fn refresh(
        self,
        name: &[u8],
        proof: Proof,
        retry: &mut Retry,
    ) -> Result<(Known, Option<Age>)> {
        let Lookup { clock, current, former, is_confirmed } =
            self.look_up(name, proof, retry).await?;
        let is_gone = current.is_none();
        let Bucket { id, has_feed, generation, refused_ms, .. } =
            format::decode_value(&current.or(former))?.ok_or(Error::BucketNotFound)?;
        let since_refusal = refused_ms.map(|it| Age::of(Stamp(it), clock));
        if is_confirmed && !is_gone {
            let mut cache = self.cache.0.write();
            if cache.len() >= MAX_CACHED {
                cache.clear();
            }
            let cached = Cached { id, has_feed, generation, since_refusal };
            cache.insert(Bytes::copy_from_slice(name), cached);
        }
        Ok((Known { name: name.into(), id, has_feed, is_gone }, since_refusal))
    }

    /// Like [`Self::locate`], for a write. Its receipt outlives its bucket (P3.e), so only the range
    /// can say that it has failed, as it does to every write that has none.
    pub(super) async fn locate_write(
        self,
        bucket: BucketName<'_>,
        name: &str,
        key: &WriteKey,
        retry: &mut Retry,
    ) -> Result<(Known, NamePosition)> {
        let known = loop {
            match self.resolve_ever(bucket, Proof::Confirmed, retry).await {
                Err(Error::BucketNotFound) if key.generation.is_some() => {
                    let tuple = bucket.tuple();
                    let noted = Box::pin(self.note_refusal(&tuple, name, key, retry)).await?;
                    // If there has been a bucket meanwhile, the key may have a result in it.
                    if noted == Found::Nothing {
                        return Err(Error::BucketNotFound);
                    }
                }
                known => break known?,
            }
        };
        let position = self.router.position(known.id, name, retry).await?;
        Ok((known, position))
    }

    /// The bucket, and the position of an object's name in it.
    pub(super) async fn locate(
        self,
        bucket: BucketName<'_>,
        name: &str,
        retry: &mut Retry,
    ) -> Result<(Known, NamePosition)> {
        let known = self.resolve(bucket, retry).await?;
        let position = self.router.position(known.id, name, retry).await?;
        Ok((known, position))
    }

    /// For a write that met a closure at `position`: whether it may be refused for want of its bucket.
    pub(super) async fn is_gone(
        self,
        known: &Known,
        position: &NamePosition,
        key: &WriteKey,
        retry: &Retry,
    ) -> Result<bool> {
        match self.settle(known, position, retry).await {
            Err(Error::BucketNotFound) if key.generation.is_some() => {
                let object = keys::owner_at(position.as_bytes())?.name;
                Ok(self.note_refusal(&known.name, &object, key, retry).await? != Found::Current)
            }
            Err(Error::BucketNotFound) => Ok(true),
            settled => settled.map(|()| false),
        }
    }

    /// For a writer that met a closure at `position`: succeeds if it is worth trying again.
    pub(super) async fn settle(
        self,
        known: &Known,
        position: &NamePosition,
        retry: &Retry,
    ) -> Result<()> {
        let record = self.record(known, Proof::Confirmed, &mut Retry::new(retry.attempt())).await;
        let record = record.map_err(|error| retry.failure(error))?;
        let helped = match record.deleter {
            Some(_) => self.finish_delete(&Bytes::copy_from_slice(&known.name), record).await,
            None => {
                let (place, open) =
                    (Destination::At(position.as_bytes()), BucketTerms::from(record));
                self.router
                    .execute(place, Action::Adopt(open.into()), &mut self.router.retry())
                    .await
                    .map(drop)
            }
        };
        // Doubts about this work are not doubts about the caller's write.
        helped.map_err(|error| {
            retry.failure(Error::Unavailable(format!("the bucket is being deleted: {error}")))
        })
    }

    /// Fails if the bucket is gone. Otherwise, what a reader found beside a closure stands.
    pub(super) async fn current_record(self, known: &Known, retry: &mut Retry) -> Result<Bucket> {
        self.record(known, Proof::Usual, retry).await
    }

    async fn record(self, known: &Known, proof: Proof, retry: &mut Retry) -> Result<Bucket> {
        let record = self.look_up(&known.name, proof, retry).await?.current;
        format::decode_value(&record)?.ok_or_else(|| {
            self.cache.0.write().remove(&*known.name);
            Error::BucketNotFound
        })
    }

    /// What is to be acted on in other shards needs [`Proof::Confirmed`]. A missing bucket is not waited for.
    async fn look_up(self, name: &[u8], proof: Proof, retry: &mut Retry) -> Result<Lookup> {
        let query = Query::keys([Space::Bucket.key(name), Space::FormerBucket.key(name)]);
        let root = &self.router.maps.root.shard;
        let mut answer = root.read(query.clone(), retry).await?;
        let must_wait =
            proof == Proof::Confirmed && !answer.is_confirmed && answer.values[0].is_some();
        if must_wait {
            answer = root.with(proof).read(query, retry).await?;
        }
        let (clock, mut values) = (answer.clock, answer.values.into_iter());
        let [current, former] = std::array::from_fn(|_| values.next().flatten());
        Ok(Lookup { clock, current, former, is_confirmed: must_wait || answer.is_confirmed })
    }

    /// Decides the delete that marked `marked`. Any number of processes may do so at once.
    pub(super) async fn finish_delete(self, name: &Bytes, marked: Bucket) -> Result<()> {
        self.spread(marked.into()).await?;
        let was_empty = self.is_empty(marked.id).await?;
        let decide = DecideBucketDelete { name: name.clone(), marked, was_empty };
        let (decide, retry) = (Action::DecideBucketDelete(decide), &mut self.router.retry());
        if let Reply::Bucket(record) = self.router.execute(Destination::Root, decide, retry).await?
        {
            self.reopen(record).await;
        }
        Ok(())
    }

    /// See [`terms::spread`].
    pub(super) async fn spread(self, terms: BucketTerms) -> Result<bool> {
        terms::spread(self.router, terms.into(), None).await
    }

    /// A closure that this misses is lifted by the first writer to meet it.
    async fn reopen(self, record: Bucket) {
        if record.closings > 0 && record.deleter.is_none() {
            let _ = self.spread(record.into()).await;
        }
    }

    /// Whether it has no object, no kept version and no delete marker.
    async fn is_empty(self, bucket_id: BucketId) -> Result<bool> {
        let request = &List { limit: 1, ..List::default() };
        let merge = Merge { request, from: Vec::new(), suffix: Vec::new(), exact: false };
        let page = merge.page::<History>(self.router, bucket_id, &mut self.router.retry()).await?;
        Ok(page.entries.is_empty())
    }
}

//! Buckets: a record in the root shard that gives a name an id, which no other name will have.
//!
//! A delete must stop writes on every shard, with no transaction that spans them. So it marks the
//! root's record, puts a [`Closure`] in every range, looks for objects, and only then removes or
//! unmarks the record. Any writer that meets a closure finishes that work, so a crash at any step
//! strands nobody. A deleted bucket's closures stay, which is how a stale cache is noticed.
//!
//! A bucket that is made again gets its old id, and with that its receipts and its versions. So a
//! write that is resent after the delete is still known (P3.e). But it has the next
//! *generation*, which each range copies when its closure is lifted. Multipart uploads and
//! checkpoints name their generation, so those of the deleted bucket are of no use in the new one.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use keelhaul_model::object::{BucketInfo, BucketPage, List};
use parking_lot::RwLock;

use crate::intent::request_digest;
use crate::keys::{self, Position, Space};
use crate::records::{self, Bucket, Closure, Counter, Deleter, Outcome, Receipt};
use crate::routes::Place;
use crate::transact::{Bounds, Patience};
use crate::view::View;
use crate::{Catalog, Error, Result, WriteKey, now_ms};

pub(crate) const LAST_ID: &[u8] = b"last bucket id";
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
    fn key(self) -> Bytes {
        Space::Bucket.key(&keys::tuple(&[self.tenant.as_bytes(), self.name.as_bytes()]))
    }
}

/// Bucket ids by the keys of their records. An entry may be stale, but never silently.
#[derive(Default)]
pub(crate) struct Cache(RwLock<HashMap<Bytes, Arc<Known>>>);

/// A bucket that existed when this process last looked.
#[derive(Debug)]
pub(crate) struct Known {
    key: Bytes,
    pub(crate) id: u64,
    /// A bit for each of the last eight writes, set if its name had been used before.
    overwrites: AtomicU8,
}

impl Known {
    pub(crate) fn note_write(&self, fresh: bool) {
        let history = self.overwrites.load(Ordering::Relaxed);
        self.overwrites.store(history << 1 | u8::from(!fresh), Ordering::Relaxed);
    }

    /// A rejected commit costs several times what a needless read does, hence the low bar.
    pub(crate) fn expects_overwrites(&self) -> bool {
        self.overwrites.load(Ordering::Relaxed).count_ones() >= 2
    }
}

/// Where a delete of a bucket stands.
enum Deleting {
    Decided(Receipt),
    /// Some delete, this one or another, has marked the record.
    Marked(Bucket),
    /// Nothing has been done to the bucket with this id, and it may hold objects.
    Unexamined(u64),
}

impl Catalog {
    /// Makes a bucket, or replays the result that `key` had.
    pub async fn create_bucket(&self, bucket: BucketName<'_>, key: WriteKey) -> Result<BucketInfo> {
        let (bucket_key, request) = (bucket.key(), request_digest(&[b"create bucket"]));
        let create = |view: &mut View<'_>| {
            if let Some(receipt) = earlier_result(view, &bucket_key, key)? {
                return Ok(receipt);
            }
            let mut receipt = receipt(request, key.issued_ms, Outcome::BucketExists);
            if !view.has(&bucket_key) {
                let record =
                    Bucket { created_ms: receipt.modified_ms, ..identity(view, &bucket_key)? };
                view.put(bucket_key.clone(), &record);
                receipt.set_outcome(Outcome::Done);
            }
            view.put(receipt_key(&bucket_key, &key.digest), &receipt);
            Ok(receipt)
        };
        let receipt = self.transact(Place::Root, &mut self.patience(), create).await?;
        self.0.buckets.0.write().remove(&bucket_key);
        let created_ms = receipt.answer(request)?.modified_ms;
        if let Ok(Some(record)) = self.bucket_record(&bucket_key, &mut self.patience()).await {
            self.reopen_everywhere(&record).await;
        }
        Ok(BucketInfo { name: bucket.name.to_owned(), created_ms })
    }

    /// Removes an empty bucket, or replays the result that `key` had.
    pub async fn delete_bucket(&self, bucket: BucketName<'_>, key: WriteKey) -> Result<()> {
        let (bucket_key, patience) = (bucket.key(), &mut self.patience());
        let mut examined = None;
        loop {
            let begin = |view: &mut View<'_>| begin_delete(view, &bucket_key, key, examined);
            let step = match self.transact(Place::Root, patience, begin).await? {
                Deleting::Decided(receipt) => {
                    self.0.buckets.0.write().remove(&bucket_key);
                    return receipt.answer(delete_digest()).map(drop);
                }
                Deleting::Unexamined(id) => {
                    self.is_empty(id).await.map(|empty| examined = Some((id, empty)))
                }
                Deleting::Marked(record) => {
                    patience.in_doubt = true;
                    self.finish_delete(&bucket_key, &record).await
                }
            };
            step.map_err(|error| patience.blame(error))?;
        }
    }

    /// A page of the tenant's buckets, in order of name.
    pub async fn list_buckets(&self, tenant: &str, start_after: &str) -> Result<BucketPage> {
        let prefix = keys::tuple(&[tenant.as_bytes()]);
        let from = keys::just_after(&keys::tuple(&[tenant.as_bytes(), start_after.as_bytes()]));
        let (until, limit) = (keys::successor(&prefix), PAGE_BUCKETS + 1);
        let bounds = Bounds { space: Space::Bucket, from: &from, until: until.as_deref(), limit };
        let rows = self.scan(bounds, None, &mut self.patience()).await?.rows;
        let info = |(position, record): &(Bytes, Bytes)| {
            let name = keys::unescape(&position[prefix.len()..]);
            let name = name.ok_or_else(|| Error::Corrupt("a bucket's name".into()))?;
            Ok(BucketInfo { name, created_ms: records::decode::<Bucket>(record)?.created_ms })
        };
        let buckets = rows.iter().take(PAGE_BUCKETS).map(info).collect::<Result<_>>()?;
        Ok(BucketPage { buckets, more: rows.len() > PAGE_BUCKETS })
    }

    /// The tenant and the name of each bucket whose id is `wanted`. It reads every bucket's record.
    pub async fn bucket_names(
        &self,
        wanted: impl Fn(u64) -> bool,
    ) -> Result<HashMap<u64, (String, String)>> {
        let parse = |position: &[u8]| {
            let tenant = keys::unescape(position)?;
            let name = keys::unescape(&position[keys::tuple(&[tenant.as_bytes()]).len()..])?;
            Some((tenant, name))
        };
        let (mut names, mut next) = (HashMap::new(), Some(Vec::new()));
        while let Some(from) = next {
            let bounds =
                Bounds { space: Space::Bucket, from: &from, until: None, limit: PAGE_BUCKETS };
            let scan = self.scan(bounds, None, &mut self.patience()).await?;
            for (position, record) in scan.rows {
                let id = records::decode::<Bucket>(&record)?.id;
                names.extend(parse(&position).filter(|_| wanted(id)).map(|name| (id, name)));
            }
            next = scan.next;
        }
        Ok(names)
    }

    pub(crate) async fn resolve(
        &self,
        bucket: BucketName<'_>,
        patience: &mut Patience,
    ) -> Result<Arc<Known>> {
        let key = bucket.key();
        if let Some(known) = self.0.buckets.0.read().get(&key) {
            return Ok(known.clone());
        }
        let record = self.bucket_record(&key, patience).await?;
        let id = record.ok_or_else(|| patience.blame(Error::BucketNotFound))?.id;
        let known = Arc::new(Known { key: key.clone(), id, overwrites: AtomicU8::default() });
        let mut cache = self.0.buckets.0.write();
        if cache.len() >= MAX_CACHED {
            cache.clear();
        }
        cache.insert(key, known.clone());
        Ok(known)
    }

    /// For a writer that met a closure at `position`: succeeds if it is worth trying again.
    pub(crate) async fn settle(
        &self,
        known: &Known,
        position: &Position,
        patience: &Patience,
    ) -> Result<()> {
        // Doubts about this work are not doubts about the caller's write.
        let own = &mut Patience::until(patience.deadline);
        let record = self.current_record(known, own).await?;
        let helped = match record.deleter {
            Some(_) => self.finish_delete(&known.key, &record).await,
            None => self.reopen(position.as_bytes(), &record).await,
        };
        helped.map_err(|error| Error::Unavailable(format!("the bucket is being deleted: {error}")))
    }

    /// Fails if the bucket is gone. Otherwise, what a reader found beside a closure stands.
    pub(crate) async fn current_record(
        &self,
        known: &Known,
        patience: &mut Patience,
    ) -> Result<Bucket> {
        let record = self.bucket_record(&known.key, patience).await?;
        record.ok_or_else(|| {
            self.0.buckets.0.write().remove(&known.key);
            Error::BucketNotFound
        })
    }

    async fn bucket_record(&self, key: &Bytes, patience: &mut Patience) -> Result<Option<Bucket>> {
        self.transact(Place::Root, patience, |view| view.get(key)).await
    }

    /// Decides the delete that marked `marked`. Any number of processes may do so at once.
    async fn finish_delete(&self, bucket_key: &Bytes, marked: &Bucket) -> Result<()> {
        let Some(deleter) = &marked.deleter else { return Ok(()) };
        self.close_everywhere(marked).await?;
        let empty = self.is_empty(marked.id).await?;
        let decide = |view: &mut View<'_>| {
            // Closures are lifted only after the mark, so if it is still there they all held.
            if view.get::<Bucket>(bucket_key)?.as_ref() == Some(marked) {
                let outcome = if empty { Outcome::Done } else { Outcome::BucketNotEmpty };
                let receipt = receipt(delete_digest(), deleter.issued_ms, outcome);
                view.put(receipt_key(bucket_key, &deleter.key), &receipt);
                let unmarked = Bucket { deleter: None, ..marked.clone() };
                if empty {
                    view.remove(bucket_key.clone());
                    let generation = marked.generation + 1;
                    view.put(former_key(bucket_key), &Bucket { generation, ..unmarked });
                } else {
                    view.put(bucket_key.clone(), &unmarked);
                }
            }
            view.get::<Bucket>(bucket_key)
        };
        let record = self.transact(Place::Root, &mut self.patience(), decide).await?;
        if let Some(record) = record {
            self.reopen_everywhere(&record).await;
        }
        Ok(())
    }

    /// A closure that this misses is lifted by the first writer to meet it.
    async fn reopen_everywhere(&self, record: &Bucket) {
        if record.closings > 0
            && record.deleter.is_none()
            && let Ok(routes) = self.routes(&mut self.patience()).await
        {
            join_all(routes.ranges.iter().map(|range| self.reopen(&range.start, record))).await;
        }
    }

    async fn close_everywhere(&self, marked: &Bucket) -> Result<()> {
        let close = |view: &mut View<'_>| {
            let key = view.range().closure_key(marked.id);
            if view.get::<Closure>(&key)?.is_none_or(|old| old.closing < marked.closings) {
                view.put(key, &Closure { closing: marked.closings });
            }
            Ok(())
        };
        let mut closed = Vec::new();
        // Closing may reveal a newer map, with other ranges.
        loop {
            let routes = self.routes(&mut self.patience()).await?;
            let starts: Vec<_> = routes.ranges.iter().map(|range| range.start.clone()).collect();
            if starts == closed {
                return Ok(());
            }
            let closings = starts.iter().map(|start| async {
                self.transact(Place::At(start), &mut self.patience(), close).await
            });
            try_join_all(closings).await?;
            closed = starts;
        }
    }

    /// Lifts the closure of a delete that `open`, an unmarked record, shows to be over: it failed,
    /// or the bucket has been made again.
    async fn reopen(&self, position: &[u8], open: &Bucket) -> Result<()> {
        let lift = |view: &mut View<'_>| {
            let key = view.range().closure_key(open.id);
            if view.get::<Closure>(&key)?.is_some_and(|old| old.closing <= open.closings) {
                view.remove(key);
                // A closure that a paused deleter put late is lifted with an old record.
                let key = view.range().generation_key(open.id);
                if view.get::<Counter>(&key)?.unwrap_or_default().value < open.generation {
                    view.put(key, &Counter { value: open.generation });
                }
            }
            Ok(())
        };
        self.transact(Place::At(position), &mut self.patience(), lift).await
    }

    async fn is_empty(&self, bucket_id: u64) -> Result<bool> {
        let first = List { limit: 1, ..List::default() };
        let (page, _) = self.list_by_id(bucket_id, &first, &mut self.patience()).await?;
        Ok(page.entries.is_empty())
    }
}

/// `examined` is a bucket id, and whether that bucket looked empty. One that did not is refused
/// without being closed, so a mistaken delete does not disturb its writers.
fn begin_delete(
    view: &mut View<'_>,
    bucket_key: &Bytes,
    key: WriteKey,
    examined: Option<(u64, bool)>,
) -> Result<Deleting> {
    if let Some(receipt) = earlier_result(view, bucket_key, key)? {
        return Ok(Deleting::Decided(receipt));
    }
    let outcome = match view.get::<Bucket>(bucket_key)? {
        None => Outcome::BucketNotFound,
        Some(record) if record.deleter.is_some() => return Ok(Deleting::Marked(record)),
        Some(record) if examined == Some((record.id, false)) => Outcome::BucketNotEmpty,
        Some(mut record) if examined == Some((record.id, true)) => {
            record.closings += 1;
            record.deleter = Some(Deleter { key: key.digest.to_vec(), issued_ms: key.issued_ms });
            view.put(bucket_key.clone(), &record);
            return Ok(Deleting::Marked(record));
        }
        Some(record) => return Ok(Deleting::Unexamined(record.id)),
    };
    let receipt = receipt(delete_digest(), key.issued_ms, outcome);
    view.put(receipt_key(bucket_key, &key.digest), &receipt);
    Ok(Deleting::Decided(receipt))
}

/// The record that the name had when it was last deleted, or else one with a new id.
fn identity(view: &mut View<'_>, bucket_key: &Bytes) -> Result<Bucket> {
    if let Some(former) = view.get(&former_key(bucket_key))? {
        return Ok(former);
    }
    let last_id = Space::Single.key(LAST_ID);
    let id = view.get::<Counter>(&last_id)?.unwrap_or_default().value + 1;
    view.put(last_id, &Counter { value: id });
    Ok(Bucket { id, ..Bucket::default() })
}

fn former_key(bucket_key: &[u8]) -> Bytes {
    Space::FormerBucket.key(&bucket_key[1..])
}

fn earlier_result(
    view: &mut View<'_>,
    bucket_key: &Bytes,
    key: WriteKey,
) -> Result<Option<Receipt>> {
    match view.get(&receipt_key(bucket_key, &key.digest))? {
        None if key.is_behind(view.guard()?.horizon_ms) => Err(Error::KeyExpired),
        receipt => Ok(receipt),
    }
}

fn receipt(request: u64, issued_ms: u64, outcome: Outcome) -> Receipt {
    let modified_ms = now_ms();
    let stamp_ms = modified_ms.max(issued_ms);
    Receipt { stamp_ms, request, outcome: outcome.into(), modified_ms, ..Receipt::default() }
}

fn receipt_key(bucket_key: &[u8], digest: &[u8]) -> Bytes {
    Space::BucketReceipt.suffixed(&bucket_key[1..], digest)
}

fn delete_digest() -> u64 {
    request_digest(&[b"delete bucket"])
}

//! Rows for filling a shard's store directly, which is much quicker than committing each object.

use bytes::Bytes;
use keelhaul_model::chunk::{Chunk, ChunkId, Extent, Layout, UploadId};
use keelhaul_model::cluster::{ClusterMap, ExpiryRule};
use keelhaul_model::object::{Metadata, Usage};
use keelhaul_model::{BucketId, GroupId, ShardId, Stamp, Version};
use rand::Rng;

use crate::format::commands::Entry;
use crate::format::footprint::Footprint;
use crate::format::guard::Guard;
use crate::format::index::{Index, IndexKeys, IndexList};
use crate::format::keys::{self, LAST_BUCKET_ID, NamePosition, Space};
use crate::format::records::{Bucket, Counter, Receipt, Record};
use crate::format::usage::TallyKeys;
use crate::map;
use crate::{BucketName, WriteKey, format};

const BUCKET_ID: BucketId = BucketId(1);
const OBJECT_BYTES: std::ops::Range<u32> = 4_000..256_000;
const GROUPS: u32 = 256;
const DAY_MS: u64 = 86_400_000;
const ROOT: ShardId = ShardId(0);
/// The start of 2026. It is fixed, so that members which are filled apart agree.
const MADE_MS: u64 = 1_767_225_600_000;

/// A new catalog with one bucket, as one of its shards holds it. It is for benchmarks.
#[derive(Debug)]
pub struct Sample {
    map: ClusterMap,
    bucket: Bytes,
    shard: ShardId,
    /// How many empty objects the whole catalog has. With no figure, the keeper counts them.
    objects: Option<u64>,
}

impl Sample {
    /// The root shard's part. The partitions and ranges of `map` are filled in, if they are missing.
    pub fn new(map: ClusterMap, bucket: BucketName<'_>) -> Self {
        Self { map: map::complete(map), bucket: bucket.tuple(), shard: ROOT, objects: None }
    }

    /// The part of the shard that has this id.
    #[must_use]
    pub fn for_shard(self, shard: ShardId) -> Self {
        Self { shard, ..self }
    }

    /// A catalog whose usage has been counted, and is so many empty objects.
    #[must_use]
    pub fn counted(self, objects: u64) -> Self {
        Self { objects: Some(objects), ..self }
    }

    /// The ranges' time begins here, so that an object can be older than the map's expiry rule.
    fn start_ms(&self) -> u64 {
        self.map.policy.expiry_rules.first().map_or(0, |rule| rule.after_ms)
    }

    /// Those of the map's rules, which must all be for the bucket.
    fn indexes(&self) -> IndexList {
        let filled =
            |it: &ExpiryRule| Index { cursor: None, ..Index::new(it.target(), &it.prefix) };
        let indexes = self.map.policy.expiry_rules.iter().map(filled).collect();
        IndexList { revision: 1, bucket: self.bucket.clone(), indexes }
    }

    /// What the indexes have for these objects' rows, in no order.
    pub fn index_rows(&self, objects: &[(Bytes, Bytes)]) -> Vec<(Bytes, Bytes)> {
        let list = self.indexes();
        let row = |(key, value): &(Bytes, Bytes)| {
            let range = self.map.ranges.iter().rfind(|range| *range.start <= key[1..])?;
            let birth = Footprint::of(key, Some(value)).ok()?.birth?;
            let entry = IndexKeys(&range.start).entry(&list, key, birth)?;
            Some((entry.key, entry.value?))
        };
        objects.iter().filter(|_| !list.indexes.is_empty()).filter_map(row).collect()
    }

    /// Whether `name` is in one of the shard's ranges.
    pub fn owns(&self, name: &str) -> bool {
        let position = NamePosition::new(self.map.partitions, BUCKET_ID, name);
        let range = self.map.ranges.iter().rfind(|range| *range.start <= *position.as_bytes());
        range.is_some_and(|range| range.shard == self.shard)
    }

    /// The rows that the shard needs beside its objects: its ranges' guards, and if it is the
    /// root, the map and the bucket.
    pub fn base_rows(&self) -> Vec<(Bytes, Bytes)> {
        let bucket = Bucket { id: BUCKET_ID, created_ms: MADE_MS, ..Bucket::default() };
        let mut entries = map::entries(&self.map);
        entries.push(Entry::new(Space::Bucket.key(&self.bucket), Some(&bucket)));
        entries.push(Entry::new(LAST_BUCKET_ID, Some(&Counter { value: BUCKET_ID.0 })));
        let usage = self.objects.map(|objects| Usage { objects, ..Usage::default() });
        entries.extend(usage.into_iter().flat_map(|it| TallyKeys(&[]).first_rows(BUCKET_ID, it)));
        entries.retain(|_| self.shard == ROOT);
        for range in self.map.ranges.iter().filter(|range| range.shard == self.shard) {
            let list = Some(self.indexes()).filter(|list| !list.indexes.is_empty());
            entries.push(Entry::new(IndexKeys(&range.start).list(BUCKET_ID), list.as_ref()));
            let (offset_ms, is_counted) = (self.start_ms().cast_signed(), self.objects.is_some());
            let guard = Guard { epoch: range.epoch, offset_ms, is_counted, ..Guard::default() };
            entries.push(Entry::new(keys::guard(&range.start, range.epoch), Some(&guard)));
        }
        entries.into_iter().filter_map(|entry| Some((entry.key, entry.value?))).collect()
    }

    /// The row that a library's put of a small object would have left, though its chunk does not exist.
    /// Its ids and checksums are random, so it compresses no better than a real one.
    ///
    /// A key's second byte is the name's partition. Within a partition, keys are in the order of names.
    pub fn object_row(&self, name: &str) -> (Bytes, Bytes) {
        let since_ms = rand::random_range(0..DAY_MS);
        let (modified_ms, size) = (MADE_MS + since_ms, rand::random_range(OBJECT_BYTES));
        let upload = UploadId { started_ms: modified_ms - 10, random: rand::random() };
        let chunk = Chunk {
            scheme: 0,
            id: Some(ChunkId { upload: Some(upload), sequence: 0 }),
            group: GroupId(rand::random_range(0..GROUPS)),
            size,
            checksum: rand::random(),
            salt: rand::random(),
            origin: 0,
        };
        let extents = vec![Extent { chunk: Some(chunk), ..Extent::default() }];
        let key = WriteKey::from_digest(rand::random(), upload.started_ms);
        let receipt = Receipt {
            request: rand::random(),
            version: Version(1),
            size: size.into(),
            checksum: rand::random(),
            modified_ms,
            brief: true,
            ..Receipt::lasting(&key, Stamp(0), 0)
        };
        let record =
            Record::new(&key, &receipt, Layout { extents, ..Layout::default() }, None, None);
        (NamePosition::new(self.map.partitions, BUCKET_ID, name).object(), format::encode(&record))
    }

    /// The row of an object that has no bytes, and so can be read, and passes an audit. It is new,
    /// unless it `is_due` by the map's expiry rule.
    pub fn empty_object_row(
        &self,
        name: &str,
        metadata: Metadata,
        is_due: bool,
        random: &mut impl Rng,
    ) -> (Bytes, Bytes) {
        let modified_ms = MADE_MS + random.random_range(0..DAY_MS);
        let key = WriteKey::from_digest(random.random(), modified_ms - 10);
        let receipt = Receipt {
            request: random.random(),
            version: Version(1),
            modified_ms,
            brief: true,
            ..Receipt::lasting(&key, Stamp(if is_due { 0 } else { self.start_ms() }), 0)
        };
        let record = Record::new(&key, &receipt, Layout::default(), Some(metadata), None);
        (NamePosition::new(self.map.partitions, BUCKET_ID, name).object(), format::encode(&record))
    }
}
